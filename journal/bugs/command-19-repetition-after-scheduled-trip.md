# A repetition ended a scheduled trip

A review of the code found it, and an independent test of dispatch showed it on real nodes.
A trip is scheduled, and then a command is issued that activates before it. If that
arrives late, its repetition activates after the trip and ends it.

**Cause.** The step compared only the times of issue.

**Fix.** A repetition keeps its sequence number, so a default one gives the activation of the first attempt. The step
ignores a repetition that is not latching after any command that was scheduled later. The frame has no room for that
time beside an explicit number, so the time of issue stands in for it. The first version compared with the actual
activation of the other command, which refused the later of two repetitions.

**Test.** `a_repetition_does_not_replace_a_command_that_was_scheduled_after_its_first_attempt`,
`two_repetitions_keep_the_order_of_their_first_attempts`, and a stricter sequential model.

**Cost.** A late command with `--sequence` exits with 1 if any other has activated since its issue.
