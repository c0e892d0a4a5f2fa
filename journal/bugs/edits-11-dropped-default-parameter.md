# edits-11: a controller without a parameter that the file had stated at its default failed every step

- **Found by** an independent test of ffcf00ea. It was a regression from the fix of programs-7.
- **How it showed:** with `gain = 1` in the file, `set limit=300` and an offline change to a controller without `gain`, the loop had its safe setpoints until a second `apply`.
- **Cause:** a `set` now stores the file's stated defaults too, and a controller refuses every unknown name.
- **Fix:** the artifact records which values are stated defaults, and the configured controller ignores those that it does not declare. Ignoring every unknown value of the file would have lifted a limit whose parameter was renamed.
- **Test:** `parameter_edits::a_controller_may_drop_a_parameter_only_if_a_loop_with_a_set_has_its_default`.
- **Cost:** version 2 of the artifact, which no release has, holds those values in place of a flag.

**Later.** `apply` now [reads the states of stopped replicas](../changes-of-stopped-nodes.md), and refuses before anything changes. `stopped_changes.rs` has the tests, also this one.
