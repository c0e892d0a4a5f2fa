# One command held back all later ones for 256 periods

## Found by

An independent test of dispatch.

## Symptom

After commands that had each reached one replica, a trip came 140 to 213 periods late. After a command that crashed the step, it
never took effect.

## Cause

A replica offered only its first due command until that expired. Different first commands never got 2 offers, and a crashing one
ended each new epoch.

## Fix

`OfferQueue` passes over a command after 4 slots that were decided without any. If only such commands remain, replicas try them in
an order that a hash of the period gives, so that they meet on a shared one. A command whose step aborts is not offered again; a
latching one gets a second try. After an abort a due latching command goes first, and
after two the newest, because several aborts in a row would outlast its 256 periods.

Dropping a command after a count of a replica's own offers was considered and not built: replicas with different numbers of stray
commands would offer a shared one at different times, and lose it.

## Tests

`commands_that_reached_one_replica_each_do_not_hold_back_another` and
`a_command_on_which_the_step_crashes_does_not_drop_the_trip_after_it`. With one replica down and 40 clients on one loop, 8 of 8
trips took effect at their activation.

## Cost

A passed-over command can be overtaken by a later one, and is then not confirmed. Each crashing command still costs one new epoch.
The choice runs on a worker, but only for loops with a due command.
