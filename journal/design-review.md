# Design review

A model read the source of the crates (`wire`, `inverter` and the tests were only searched), and compared it with the
intended layering and vocabulary. The constraint was to change no behaviour and no assertion, and only to rename, move
and comment on the 2 ms path.

## Changed

| Finding | Change |
|---|---|
| `operations`, which runs in production, depended on `testbed`, which injects faults | The recording format and the TOML reader moved to the new crate `files`. Merging needs both a configuration and a manifest, so it moved to the root package |
| The engine's scheduler was named in metaphors | `Board` is `WorkerPool`, `Station` is `WorkerContext`, `Duty` is `LaneAssignment`, `Attendance` is `Lease`, `leave_lanes` is `release_lease` |
| So were parts of `operations` | `Blueprint` is `DeploymentParameters`, `Draft` is `DeploymentBuilder`, `Testimony` is `NodeReports`, `judge_*` is `evaluate_*` |
| So was the swarm's adversary | `shunned` is `omitted_recipients`, `Routine` is `PeriodicForgery`, `World` is `SystemView`, `Endorsement` is `SignedCheckpoint`. The swarm and the campaign share `run_seeds` |
| One word had several meanings | Of three modules named `timeline`, two are now `orchestration` and `time_series`. `early_votes` in the observer and `early_output` in the checker had nothing to do with early votes |
| About 150 closures called their parameter `x` | Named. Chart coordinates keep `x` |
| Three files had several jobs | The engine's records are split into types, writer and reader; `LoopSet` and the export's JSON format have their own files |
| Logic was written two to four times | One copy each of the core count, the default controller and loop count, a cluster's and a node's loop count, the votes of a batch, a recording's setup and shard lookup, the name of a polling mode and the socket limits |
| Some comments were stale, cryptic or over 120 columns | Rewritten or reflowed |

For the first finding, making `testbed` depend on `operations` would have needed no new crate. It was rejected because
the status tests of `operations` use the simulator, which would have closed a cycle.

A search for repeated runs of 6 lines found 41 pairs, 40 of them by shape alone and nearly all lists of constants or
fields. The real copies were one or two lines long and were found only by reading. One wrong guess: the recorder was
suspected of copying checkpoints beside the periodic certificate record, but that copy had already been removed. A
search by name found no public item without a user.

## Two races that the review found and did not fix

The process test with an 800 ms pause failed once, on its assertion that the resumed replica discards its backlog. It
had no miss and no violation. On the code from before the review, 14 of 160 such pauses discarded nothing, also without
a violation (2 loops, 10 ms period, one sleeping worker, a heavily loaded machine).

The likely cause, from reading: `receive_datagrams` compares the time at the start of the poll with `visited_at`. If the
pause begins after that reading and before `lock_state`, the comparison uses the old time and `lock_state` then stores
the new one, so no later poll sees the gap. The replica reads the old datagrams under its receive budget instead.

The rolling restart test failed once, on the metric `replica_absent_loops`. It waits for the alarm `redundancy lost
without replica2` anywhere in the log, so an alarm from an earlier, slow restart ends the wait before the evidence of
the killed replica has expired. The log of the failed run was not kept, but with restarts of 1.3 s the code from before
the review fails on the same assertion. The test should search only what was logged after the kill.

## Left

| Finding | Why |
|---|---|
| `take_outputs` and `take_early_outputs`, and their flush times, are near copies | They are on the 2 ms path, and merging them needs a measurement |
| Scenarios and configurations each have a `check_range`, and their own limits on timing and `candidate_limit` | Their error messages differ, and tests assert them |
| `Injector`'s nonce streams start at 128 and 256, as literals in two files | Correct for at most 64 workers, which validation enforces |
| Record types are bare numbers in both the writer and the reader | On the 2 ms path |
| The checker repeats protocol constants and the Ed25519 equation | An independent checker should not import what it checks |
| The testbed has three unrelated modules named `probe` | Each is private to its parent |
| `protocol`: `needs_upkeep`, `has_new_chores`, `take_chore_notice`, `find_dissenters`, `uninformed`, `find_liars`; quorums as the literals 2 and 3; `allocate_bytes` in `settings.rs` | Under verification at the time, and `mutations.toml` patches the source text |
