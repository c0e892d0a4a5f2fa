# `rollback` changed nothing after the `apply` of a deployed controller

It was a known issue of cd37a280. The rollback was confirmed.

**Cause.** The switch to the configured controller became the last change.

**Fix.** A switch that changes no value keeps the earlier last change. If that was the `deploy` itself, `rollback` is refused.

**Test.** `an_apply_that_changes_no_value_keeps_the_rollback_target`, which replaces the expected failure.

**Cost.** None.
