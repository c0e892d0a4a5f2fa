# An ended trip came back

## Found by

An independent test of dispatch.

## Symptom

When the timed commands after a trip had expired, the trip was in force again.

## Cause

The history treated a latching command like any permanent one.

## Fix

A new command marks a latching one, and all before it, as ended. That includes a latching fallback whose command has expired. The
records stay, so that `dispatch` can still confirm them.

A step cannot apply that rule to a history of 0.3.0, because it must give the states that recordings of 0.3.0 have. So a replica
applies it whenever it opens a certificate, with or without a conversion, and the first epoch after the upgrade starts from the
result. It leaves a trip that had already returned at the checkpoint; the first version removed that one in a conversion.

## Tests

`a_loop_returns_neither_to_an_ended_latching_command_nor_to_one_before_it`,
`a_trip_that_release_0_3_0_has_ended_stays_ended_unless_it_has_returned_before_the_upgrade`.

## Cost

After the expiry the loop has no command. Opening a certificate decodes its commands.
