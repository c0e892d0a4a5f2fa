# A pending command with `--sequence` was lost in a rolling restart

## Found by

Independent tests of dispatch and of the core.

## Symptom

If another command took effect meanwhile, restarted replicas refused the resubmission, and the output said "accepted it".

## Cause

The resubmission was compared with commands that were issued after it.

## Fix

A number is compared only with those issued before it, so the answer is the same at every time. The output names the refusal of a
resubmission.

## Tests

`a_command_that_is_issued_later_does_not_cancel_a_pending_sequence` and `the_refusal_of_a_resubmission_is_reported`.

## Cost

None.
