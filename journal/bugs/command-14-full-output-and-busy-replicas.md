# `dispatch` panicked on a full output, and `status` gave up on busy replicas

## Found by

Independent tests of dispatch and of the core.

## Symptom

`dispatch` exited with 101 although the command was in force. Beside 12 `dispatch` processes, `status` showed healthy replicas
without an answer.

## Cause

`println!` panics on a write error. Only `dispatch` repeated a request that a replica had closed at its connection limit.

## Fix

A write error no longer changes the exit status, and the line goes to standard error. `send_requests` repeats a closed request for
the length of its timeout.

## Tests

`a_full_standard_output_does_not_change_the_exit_status_of_dispatch` and
`status_asks_again_when_a_busy_replica_closes_the_connection`.

## Cost

A node that closes every connection delays `status` by about 1 s.
