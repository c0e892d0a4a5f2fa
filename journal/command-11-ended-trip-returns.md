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

## Tests

`a_loop_returns_neither_to_an_ended_latching_command_nor_to_one_before_it`.

## Cost

After the expiry the loop has no command. A conversion applies the rule to a history of 0.3.0
(`an_ended_trip_in_a_converted_state_of_release_0_3_0_stays_ended`). One that needs no conversion, because the controller is
unchanged, keeps its behavior until its next command: its steps must give the states that recordings of 0.3.0 have.
