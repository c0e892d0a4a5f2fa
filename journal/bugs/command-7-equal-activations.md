# A correction for the same period lost at random

## Found by

An independent test of dispatch.

## Symptom

Of two commands with one `--activation-period`, the earlier stayed in force on 3 of 12 loops.

## Cause

The default number added the phase of the issue within its own period, which says nothing across periods.

## Fix

The default number is the time of issue plus the default delay, clamped to the activation period. Among equal numbers the later
issue wins.

## Tests

`a_correction_with_the_same_activation_stays_in_force`.

## Cost

Two commands can have the same default number.
