# An outdated sequence number ended a trip

## Found by

Independent tests of dispatch, of the core and of configuration changes.

## Symptom

`--sequence 9`, sent 0.1 s after a trip with `--sequence 10`, ended the trip, and both exited with 0. So did an outdated number
after a conversion, or when two replicas lagged.

## Cause

Each replica compared the number at arrival with its own newest certified command. The step never looked at it.

## Fix

The frame now has a signed time of issue and marks explicit numbers. The state keeps the highest explicit number with its time of
issue, and the step applies one rule (`CommandHistory::check_order`). The check at arrival calls the same rule, and also looks at
pending commands. A replica publishes converted commands when it loads them.

A larger state was considered and not built: every stored certificate and recording would have needed a conversion. The new fields
use the upper bytes of the period numbers instead, and a frame or state of 0.3.0 is decoded and executed as before. The first
version counted a higher number with an equal time of issue as earlier, which would have refused one of two scenario tables with
the same time.

An outdated command that activates before the pending higher one is refused only at arrival, from memory. So a replica that starts
asks its peers for their pending commands, and lets submissions wait up to 200 ms for that. It takes a command with the operator's
signature that 2 peers hold, or one with a resubmission signature; `dispatch` cannot have reported either as refused. 
With two restarted replicas and peers that answered later or not at all, the outdated command still ran until the higher one
activated. So a replica now keeps asking, and refuses an explicit number as late until 2 peers of the loop have answered, or until
every earlier command is due, after 61 s. A command needs 2 holders to take effect, so one of them is among any 2 peers. A signed
command that only one peer reports does not become pending, but counts for the comparison. A latching command does not wait,
because an outdated trip is safer than a delayed one.

## Tests

`replicas_that_restart_beside_silent_peers_accept_no_outdated_sequence`,
`an_outdated_sequence_does_not_replace_a_command_that_was_pending_at_its_arrival`,
`restarted_replicas_recover_a_pending_command_and_refuse_an_outdated_sequence`,
`status_shows_a_converted_command_before_the_loop_resumes`, and the seeded
`exit_statuses_and_the_command_in_force_match_a_sequential_model`. `a_trip_takes_effect_whatever_is_issued_while_it_is_pending`
relied on number 1 following number 2; it now numbers its commands in the order of issue.

## Cost

The signed format changes. Each step decodes the records up to the one in force, where it used to read the headers of expired
ones; that was not measured.
A replica that starts while 2 peers are unreachable accepts no `--sequence` for up to 61 s, except on a trip.
