# A repetition ended a newer trip, and a late trip was not repeated

## Found by

An independent test of dispatch.

## Symptom

A late command took effect 9 s after its issue, over a trip that had been confirmed meanwhile. A late trip was refused as
superseded.

## Cause

A repetition was an unrelated new command, and default numbers were checked before lateness.

## Fix

A repetition is marked and keeps the time of issue. The step ignores it after a command with a later issue, unless it is latching.
Default numbers are not checked. Since repeating is now harmless, `dispatch` waits only 250 ms and 8 periods for a doubtful
attempt.

## Tests

`a_late_command_is_repeated_over_a_newer_one_only_if_it_is_latching` and
`only_a_latching_repetition_passes_a_command_that_was_issued_after_its_first_attempt`.

## Cost

A late command on a loop with other traffic exits with 1 more often.
