# Sequence numbers above the time in microseconds were never refused

## Found by

An independent test of dispatch.

## Symptom

With nanosecond timestamps as `--sequence`, a duplicate and an hour-old command both took effect.

## Cause

The last number was clamped to its activation time, so that it could not lock out default numbers.

## Fix

Default numbers are marked and exempt, and explicit ones are compared in full. A mistaken high number would then lock out
`--sequence` for good, and resetting it with each default number would let an outdated timestamp end an operator's trip. So after
a default number, only a number below half of the highest starts a new numbering.

## Tests

`a_step_ignores_an_outdated_or_repeated_sequence_of_any_size` and
`the_highest_sequence_outlasts_its_record_and_locks_out_no_other_numbering`.

## Cost

A number that is too high by less than a factor of 2 refuses the lower ones of its numbering. Commands without `--sequence` always
pass.
