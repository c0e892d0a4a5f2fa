# A finished step still counted as waiting

A code reading of the scheduling found it.

**Cause.** A step was repeated for a late worker, and the repetition was deferred, which queued the candidate again. The first worker's result
then left the loop marked as waiting, so workers polled it without a step to claim until its candidates changed.

**Fix.** A result updates the mark unless its candidate was running.

**Test.** `the_result_of_a_step_whose_repetition_was_deferred_leaves_no_waiting_step`. **Cost.** None.

**Also examined.** A loop whose step was once slow keeps its wide speculation. In simulations with a liar and divergent sensors, that cost no
deadline in shards of 100 to 370 loops, and some from 400, three times the documented size. An expiry after 512 periods removed only a
part of those, and would forget steps that are slow less often, so it was not kept.
