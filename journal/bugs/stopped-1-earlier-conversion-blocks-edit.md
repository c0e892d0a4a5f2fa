# An earlier conversion blocked an edit of other loops' parameters

- **Found by:** An independent test of 9714d959.
- **How it showed:** After a change of the period, an outage of one site's replicas made `apply` refuse an edit of another site's parameters. On stopped nodes it refused any such edit without a data directory.
- **Cause:** The check for a skipped `adapt_state` needed the state of every loop that the plan lists as converted or restored, and the plan lists those until the next `apply` on running nodes.
- **Fix:** It needs only those of the loops whose values the file edits. An `apply` on running nodes also waits up to 3 s until 3 members have saved each converted or restored state, and signs that into the workstation's file as `settled_generation`. Extending the replicas' own check at their start was rejected: it would stop a replica that returns with an old state after a correct edit.
- **Test:** `an_earlier_conversion_concerns_only_the_loops_whose_parameters_are_edited`, `an_edit_of_parameters_needs_no_state_after_a_conversion_that_the_loops_have_run`.
- **Cost:** That wait. If no `apply` of this release has seen the loops run, an edit on stopped nodes still needs the copy, because nothing else shows that it is safe.
