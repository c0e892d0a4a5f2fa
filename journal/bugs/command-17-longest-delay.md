# `--delay-ms 60000` was refused with some periods

## Found by

An independent test of the core and dispatch under load.

## Symptom

With a period of 35 ms, the documented maximum was refused.

## Cause

`dispatch` rounded the delay up to periods, and the replicas rounded the limit down.

## Fix

Both round up.

## Tests

`the_longest_delay_is_accepted_with_a_period_that_does_not_divide_it`.

## Cost

None.
