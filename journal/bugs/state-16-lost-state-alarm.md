# Lost state was reported as Healthy

An independent test of the operator's tools found it. There was no `state_lost` with recording off, or after another
restart.

**Cause.** Only a recording counted as evidence of an earlier run, and the alarm was only in memory.

**Fix.** `periods` counts too. `checkpoints` lists the lost loops and the recent starts from the initial state.

**Test.** `lost_state_is_reported_without_a_recording_and_after_further_restarts`.

**Cost.** None.
