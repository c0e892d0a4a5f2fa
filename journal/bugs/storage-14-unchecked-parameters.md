# `restore` accepted a period under which every step failed

An independent test of cd37a280 found it. The loop had `set reading_age_max_ms=50`, and the period became 40 ms.

**Cause.** Only an `apply` on running nodes checked the values from `set`.

**Fix.** `restore` validates each program of the backup, and refuses. **An `apply` on stopped nodes still cannot:** the workstation has no state. It says so, and such a loop takes a `set`. Refusing every such change would end a documented procedure, and a replica that refused to start would stop the other loops.

**Test.** `a_restore_refuses_a_period_at_which_the_values_of_a_set_are_invalid`. An expected failure beside it shows the stopped nodes.

**Cost.** None.

**Later.** `apply` now [reads the states of stopped replicas](../changes-of-stopped-nodes.md), and refuses before anything changes. `stopped_changes.rs` has the tests, in place of the expected failure.
