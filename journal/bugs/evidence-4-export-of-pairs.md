# With pairs of device nodes, `export` dropped votes and decided frames

An independent test of cd37a280 found it, and evidence-5: 484 of 1,000 applications had one vote, and 540 of 1,449 decided frames had no line.

**Cause.** The export kept one store of votes and one of frames per loop, so each node of a pair overwrote the other's.

**Fix.** Each node has its own.

**Test.** `pairs_of_device_nodes_lose_no_vote_and_no_decided_frame`.
