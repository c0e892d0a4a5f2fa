# A former host's `stopped_loops` ruled out a later trip

**Found by.** An independent test of stored state.

**How it showed.** The actuator node moved to a spare host, and the site tripped. In one stop, the node returned to the first host's data directory
and the controller changed with `carry_over` `"commands"`. The site delivered 400 kW, 13 s after the trip.

**Cause.** The file did not say under which key it was written.

**Fix.** It has the writer's public key in an optional field. Under another key its trips still count, but it rules out none.

**Test.** `the_file_of_a_former_actuator_host_rules_out_no_trip`, `a_file_of_another_key_keeps_its_trips_and_rules_out_none`.

**Cost.** If an actuator node gets a new key while all replicas are stopped, its inverters that have had a command wait 300 s, also on the same
host: the node cannot tell whether another host has run in between. A replacement while the replicas run costs no wait.

**Limit.** A file of an earlier release has no key and is trusted, or each upgrade would trip. So is that of a former host that returns with its former key.
