# edits-5: `--keep commands` dropped the `set` of a loop with a deployed controller

- **Found by** an independent test of ffcf00ea. It also shows in cd37a280.
- **How it showed:** after `deploy`, `set limit=500` and `apply --keep commands` on stopped nodes, or deferred before the `set`, the loop ran its command of 700 kW under the file's limit.
- **Cause:** a conversion has no artifact, so it gives such a loop the file's program. Only `apply` refused that, and only for the states that running nodes showed it.
- **Fix:** a replica reads the artifact from its own disk at its start, and refuses to start if the conversion drops a value of a `set`. No state changes, so another `apply` recovers. edits-3 closes the deferred case.
  The conversion cannot read the artifact itself, because it must give the same bytes on a replica that lacks it. A trip of every loop that loses a deployed controller would have lost the values too, and stopped loops without any.
- **Test:** `parameter_edits::replicas_refuse_an_offline_conversion_that_would_discard_the_values_of_a_set`.
- **Cost:** the nodes stay stopped until the operator has corrected the change.

**Later.** `apply` now [reads the states of stopped replicas](../changes-of-stopped-nodes.md), and refuses before anything changes. `stopped_changes.rs` has the tests, also that of the replicas' refusal.
