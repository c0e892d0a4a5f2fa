# `rollback` undid an older derating

An independent test of cd37a280 found it. The last `set` had skipped that loop, which already had the value.

**Cause.** Both loops had the same artifact, so nothing showed that their last changes differed.

**Fix.** An artifact has the time of its command, and `rollback` refuses loops with different ones, also across the sites of a fleet. See [the programs' history](../program-history.md).

**Test.** `a_rollback_of_different_changes_is_refused_unless_they_deploy_one_controller`, and `a_rollback_of_a_fleet_undoes_only_one_change`.

**Cost.** Each command writes new artifacts, also for values that a loop has had before.
