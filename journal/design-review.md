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

## The code after 0.1.0

A second model read the source changes from `75e0dbc` to `08c409a`, and part of their tests. The code was frozen for
measurement, so it only moved, renamed and commented. It found no defect in behaviour, and so missed the one that
the [audit](audit.md) found meanwhile: a worker that slept beside a throttled link watched no other link.

| Finding | Change |
|---|---|
| `protocol`'s `replica/mod.rs` (507 lines) held timers, input and agreement | Each has its file, and `Output` is beside the code that returns it |
| `slot.rs` (443) held state, storage and rules; the engine's `shard.rs` (383) state, input and task selection | Each is a directory with a file per job |
| A bare 2 meant `f + 1` in some rules and the voters of degraded mode in others, and a bare 3 `2f + 1` | `WEAK_QUORUM_SIZE`, `DEGRADED_VOTER_COUNT` and `QUORUM_SIZE` |
| Suspicion was named in moral terms | `lying` is `proven_faulty`, `truthful` is `agreeing`, `forgive_lies` is `reset_proof_counts`, `find_dissenter` is `find_differing_voter` |
| A *waiver* ([late-decisions.md](late-decisions.md)) did not say what it permits | It is a *late join*, and `Lateness` is `LateJoinBudget` |
| Vague verbs and adjectives | `warm_cache` is `prefetch_*`, `costly_loops` is `slow_path_loops`, `review_*` is `update_*` or `refill_*` |
| `RootCache`, `Plan` and `Origin` each named two unrelated types | The new ones are `DigestCache`, `RewritePlan` and `ValueOrigin` |
| The loops per checker thread and per replica worker were each written twice | One constant each |
| A comment still had timers polled at every Δ, and others were cryptic or over 120 columns | Rewritten or reflowed. Nothing was left of lane demotion or of reading a liar's link last |
| The manual lacked the 2-period readings window of large shards and the retry limit in the ballot rules, misstated when speculation is narrow, and quoted an instruction count of an older build | Corrected |

At `08c409a`, the release binaries from before and after have the same sizes of all 10,164 functions. They
write the same recording and report for a simulation with a liar, divergent sensors, jitter, a restart and a pause. Every
mutation still applies and compiles.

A search for repeated runs of 6 lines found 4 pairs, all lists of fields. A search by name found no unused public item.

One wrong guess: a restarted replica has all its loops outside the fast path, so the retry limit for overload was
suspected of delaying its rejoin past 50 periods. With 100 loops per worker, which is above that limit, `simulate` showed
at most 12 periods after a restart and after a pause.

## Left

| Finding | Why |
|---|---|
| `take_outputs` and `take_early_outputs`, and their flush times, are near copies | They are on the 2 ms path, and merging them needs a measurement |
| Scenarios and configurations each have a `check_range`, and their own limits on timing and `candidate_limit` | Their error messages differ, and tests assert them |
| `Injector`'s nonce streams start at 128 and 256, as literals in two files | Correct for at most 64 workers, which validation enforces |
| Record types are bare numbers in both the writer and the reader | On the 2 ms path |
| The checker repeats protocol constants and the Ed25519 equation | An independent checker should not import what it checks |
| The testbed has three unrelated modules named `probe` | Each is private to its parent |
| The fast path repeats rules O, C and D | The swarm runs each schedule with and without it, and compares the messages |
| The actuator and the checker each have a `DigestCache` | The checker must catch the actuator's errors |
| `get_faulty_loops` in the checker nearly equals `Loops::select_in_shard` | The checker iterates over its result, and the other may contain indexes beyond the shard |
| `advance_agreement` has about 60 lines, and `store_unanimous_vote` about 40 | On the 2 ms path, and splitting them needs a measurement |
| Mutation names keep `waivers`, `forgiven`, `dissent` and `chore` | `pinned-seeds.txt` and `docs/verification.md` cite them, and both were under audit |
