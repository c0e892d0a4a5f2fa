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

After the expiry the loop has no command. A history stored by 0.3.0 keeps its behavior until its next command.
