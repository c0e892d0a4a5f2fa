# `report.html` hid misses, and drew false ones

An independent test of cd37a280 found it: 0 of 100 misses with two actuator nodes, and 272 of none with an added loop.

**Cause.** The page derived misses from the number of latency samples.

**Fix.** It draws the misses that the checker counts.

**Test.** `the_timeline_has_the_reported_misses_with_two_actuator_nodes_and_with_an_added_loop`.
