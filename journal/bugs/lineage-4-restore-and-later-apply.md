# A node that returned after a `restore` and a later `apply` stopped its site

An independent test of 9714d959 found it. The node refused the loop, and its healthy partner took over its abandoned trip.

**Cause.** The node read the restore's trip from the start state, which the next `apply` drops. It then kept its old history under the new restore id.

**Fix.** The tag of that trip is [derived from the restore id](../applied-trips.md#bounds).

**Tests.** `a_node_that_returns_after_a_restore_and_a_later_change_stops_neither_node` and `a_node_that_has_missed_a_restore_of_any_backup_follows_the_restored_loop`.

**Cost.** The node no longer knows the count of the restore's trip.
