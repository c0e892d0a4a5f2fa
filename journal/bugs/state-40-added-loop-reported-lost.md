# A new loop was reported to have lost its state

An independent test of the operator's tools found it, on a replica whose `checkpoints` had been deleted for a move.

**Cause.** A replica without that file counted all of its present loops as lost.

**Fix.** It counts those that its file `periods` names, and all only without that file.

**Test.** `a_loop_that_is_added_while_the_checkpoints_are_deleted_has_lost_no_state`.

**Cost.** None.
