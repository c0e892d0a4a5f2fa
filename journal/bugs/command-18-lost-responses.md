# Lost responses made a command take effect twice

## Found by

An independent test of the core and dispatch under load.

## Symptom

When the responses to a submission were lost, both it and its repetition were executed.

## Cause

A repetition was an unrelated new command.

## Fix

That of `command-9-false-late-answer.md`: the step executes at most one attempt.

## Tests

`only_one_attempt_of_a_command_takes_effect`.

## Cost

None.
