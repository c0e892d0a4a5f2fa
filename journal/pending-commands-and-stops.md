# Nested commands, delayed responses and stops beside a stalled replica

## Nested commands

A replica checked a new command only against the certified ones, so four pending ones passed, and the step evicted the permanent
command. Checking against the pending ones too is not enough: with four parallel clients, 2 replicas accepted the last command and 2
refused it. So the step itself now ignores a command that has no room, and `dispatch` reports it as not confirmed. The check at submission
remains for the clear refusal. The test `nesting_beyond_the_history_ends_in_no_command_instead_of_another_one` pinned the eviction, and is replaced
by `a_command_that_would_evict_one_to_which_the_loop_returns_is_ignored` with the same input.

## Delayed responses

A submission that timed out was repeated, and refused as a replay of itself. Accepting every repetition of a stored command would report success
for a scheduler's duplicate, which `--sequence` promises to refuse. Instead a refusal carries the command's progress, and the client counts it
as an acceptance only if its own previous request failed. For the same reason, `dispatch` no longer sends a second command while 2 replicas may have
accepted the first.

## Stops

A replica counted as voting after one timely vote in 32 periods. Beside one that was stopped for 50 ms of every 100, 20 of 20 stops were
approved, and the stop cost 33 % of the periods. The actuator node now keeps 30 s of witness periods, and a replica that was late in 2 % of them, and
in at least 3, blocks the stop of the others: 0 of 20 are approved. Its 2 longest interruptions do not count, or each step of a rolling
restart would wait 30 s. The first version recomputed the witness periods from the node's secret seed, which an observer of a simulation does not have; a
period with a recorded surplus vote identifies them as well.
