# One false "late" gave a wrong report or a second execution

## Found by

An independent test of dispatch.

## Symptom

`dispatch` reported a command in force as refused, or both attempts took effect.

## Cause

The client forgot its first attempt, which a liar and one correct replica could still offer.

## Fix

Attempts share their time of issue. The step executes at most one, and replicas report the progress of whichever took effect. The
outcome is "refused" only if every attempt was.

## Tests

`only_one_attempt_of_a_command_takes_effect` and `exit_statuses_and_the_command_in_force_match_a_sequential_model`.

## Cost

If an attempt takes effect only after the activation of the next, `dispatch` prints the default number of the next.
