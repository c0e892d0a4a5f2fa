# A loop that its actuator node had removed returned with its command

- **Found by:** An independent test of the fixes for 0.6.0.
- **How it showed:** The actuator node restarted into a deferred removal, which was then undone. The loop returned at 700 kW. It was a regression of
  changes-9.
- **Cause:** Only the replicas decided whether the deferred generation had run.
- **Fix:** If a running actuator node has given up a loop, the edit is planned from the deferred generation, so the loop returns tripped.
- **Test:** `a_loop_returns_tripped_once_its_actuator_node_has_run_the_deferred_removal`.
- **Cost:** The other losses of that generation then stand too, and the plan lists them. An actuator node that does not answer counts as having run it, unless its data directory shows an earlier generation
  (`a_loop_returns_tripped_if_its_actuator_node_has_stopped_again_after_the_deferred_removal`).
