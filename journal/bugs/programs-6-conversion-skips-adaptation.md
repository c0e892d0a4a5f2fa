# An `apply` with a conversion skipped `adapt_state`

An independent test of cd37a280 found it. With another period and a rating of 4000 instead of 1000 kW, a loop that held 800 kW gave 3200.

**Cause.** `convert_parts` gave the state the new file's program, and kept its bytes.

**Fix.** `apply` refuses a conversion that changes a value of a controller with `adapt_state`, also through another default. `restore` adapts the start states. See [the programs' history](../program-history.md).

**Test.** `a_conversion_that_would_skip_the_adaptation_of_a_state_is_refused`.

**Cost.** Two changes instead of one. Two changes of stopped nodes in a row are not compared with each other.

**Later.** `apply` now [reads the states of stopped replicas](../changes-of-stopped-nodes.md), and refuses before anything changes. `stopped_changes.rs` has the tests.
