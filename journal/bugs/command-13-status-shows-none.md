# `status` showed no command while a trip was stored

## Found by

An independent test of storage.

## Symptom

With one replica that had missed the trip and one with an empty disk, `status` said "none".

## Cause

Any 2 reports without a command sufficed.

## Fix

"none" needs 2 such replicas that vote, or 3 and no report of a command. Otherwise the command is "unknown".

## Tests

`status_does_not_take_the_word_of_replicas_that_lag_for_the_absence_of_a_command`.

## Cost

"unknown" appears more often during an outage.
