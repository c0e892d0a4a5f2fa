# `check` hid the outage after a restart of all nodes

An independent test of the operator's tools restarted all nodes, the replicas 10 s after the device nodes. `status` counted 573
misses, `check` none, and `replay --time` did not cover them.

**Cause.** A part that begins with a cold start left out all periods before the first application, however many.

**Fix.** They are left out only if that application comes within 100 periods or 2 s of the first record. Otherwise the part starts with that
record.

Counting the 75 periods of every
plain start was tried: it gave each first recording misses and slow rejoins.

**Test.** `the_misses_of_a_long_cold_start_are_counted`.

**Cost.** The first recording of nodes that are started by hand shows the misses until the last had started.
