# An outage at the activation discarded an accepted trip

## Found by

An independent test of the core and dispatch under load.

## Symptom

After a pause of two replicas for 270 periods, the loop resumed at 900 kW. A timed command that expired in the pause lost its
fallback too.

## Cause

A command could enter only until its expiry and for 256 periods, whether or not a slot was decided.

## Fix

A step accepts a command for 30,000 periods, and past its expiry if it has a fallback. A replica abandons it after 256 decided
slots instead.

## Tests

`a_trip_and_a_fallback_outlast_an_outage_of_400_periods`.

## Cost

A command that is not confirmed can take effect up to 30,000 periods late, unless a later one has. A longer outage still discards
it.
