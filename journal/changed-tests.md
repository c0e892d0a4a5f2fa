# Review of the tests that the bug fixes changed

An independent review, by a model that wrote none of the changes, read the difference between 392cc06 and 5f07cf1. It built and ran nothing,
so the replacements are untested. No existing seed, mutation, swarm scenario or fault generator changed.

## Weaker

| Test | What it now accepts | Replacement that is as strict |
|---|---|---|
| Swarm, "no decided slot lost" | Each `UnverifiableState` restart counts as a second faulty replica, which disables the check. A liar and a partition can thus lose decided steps without any process restart ([protocol-6](bugs/protocol-6-stall-after-pause.md)) | Count that restart in `check_origins` only if `has_unverifiable_commit` held |
| Swarm, "no needless restart" and "bounded misses" | That restart at any time while faults last, even without a network fault. It raises the limit of misses from the scenario's (mostly 70 or 150) to 250 | `may_deadlock = has_unverifiable_commit`. If the restart beside a cut link is unavoidable, still set `has_deadlocked` only with such a commit |
| SunSpec `expect_ramp` | A rise of any size within 1 s of a further dip to 0. Since [trip-20](bugs/trip-20-stale-readings.md), one period without a reading causes such a dip at the test's 200 ms | The former maximum over consecutive samples. First align the gateway's `get_age_limit`, which still grants 2 periods, with the controller |
| `an_unverifiable_commit_stalls_and_names_only_its_own_loop` | The other loop is checked for 180 periods instead of 500. Both tests of unverifiable commits now end before replica0 returns | Run the former 1,362 and 1,378 ms with the new limit of misses, and assert `range(100..660).count() == 560` |
| `device_nodes::run_device_node` | SIGKILL waits for `first_loop`, because a start now waits only 20 ms for the disk. A node killed in between can accept moved loop numbers at its next start | SIGKILL right after "is running". The file must then be visible before its `fsync` returns. DONE in 59fa2a4: wait removed, file written before its fsync, the undo check has a timeout |
| Checker, `safe_default` | For another controller version, any application under the latch is unverified, even full power | Done: unverified only if the setpoints contain a trip by the rule of 0.3.0. For a changed controller whose code is unavailable, any unramped setpoint that differs from its safe value may be one |
| Checker, `command_lost` | Unverified if the state cannot be converted, which includes every changed controller | Done: the commands are read from the recorded state, also for a changed controller |
| Inverter `random_faults` | A return to the ramp for 0.25 s. trip-14 requires it after misses, but it also follows wrong P, Q or cooling feedback without an interruption | Done: for `Channel`, also require in that period that it is the mode's feedback or that `get_mode(site) != Mode::Run` |
| `control_resumes_without_a_step_after_missed_periods` | One more period to settle. The first step's new reference is required by trip-14 | Done: `1..PERIODS_PER_S` in the second loop |

## Justified by a required change of behaviour

| Test | Change |
|---|---|
| `outages`, unverifiable commits | Recovery within 250 periods instead of the stall. The alarm's interval has its own test |
| Inverter: single miss, trip timers | They asserted trip-14 and trip-5. The dip is now under 10 %, and the trip's period is still exact |
| `first_step`, `lost_steps`, `after_lost_state_…`, `trips::restart_replicas`, the actuator of `random_faults` | Provisional standby precedes the decision on a trip (trip-13). A held or forgotten trip is still required |
| Golden digests, unknown versions, `saved_periods`, `storage` | New formats, same checks |
| `memory` | The limit rises from 49,500 to 49,950 bytes with the state. It is not a fault test |
| `the_latch_admits_a_trip`; the checker's refusals and provisional feedback | A latched trip is held (trip-8). Every later period is checked, and an unsigned trip is a violation |
| Checker: successive faulty replicas, command frames of 0.3.0 | An accusation now needs two witnesses, and overlapping faults remain violations |
| `a_trip_takes_effect_whatever_is_issued_while_it_is_pending`; `outcome` | Sequences follow the order of issue (command-1); a command in effect is answered as accepted. Same times and results |
| `logs` | Status 75 after a failed last write. Ancestors are synced before the first checkpoint instead of before the start |
| Operations `stored_state`, `flight_recorder`; checker `inverter` | `OutOfRange` instead of `Malformed`; files of an orderly stop, a confirmed time, a time unit. New tests cover the absence of each |
| SunSpec, a command beyond `limit` | Another alarm text; the same check of the clamp |
| `docs/promises.md` | A restarted actuator node also refuses reused periods, and a stall beside a silent replica ends. "Lost" datagrams now include those that a pause discarded. The loss of steps that a liar alone can cause is not stated |

## As strict or stricter

| Test | Change |
|---|---|
| Swarm, stalls | Excused only beside a liar |
| `seal_buffer`, `get_hop_times`, `wire_format`, the Python vector, the fault injector, commands with `issue` | They follow the header and the frame |
| `dispatch_races`, the rolling restart, `test_a_rust_device_…`, `run_command` | Waits for the same values, a shared proxy with the same delay, and a timeout that fails |
| `transient_errors_leave_the_power_unchanged` | Every second request of each connection fails. The shared count could fail all requests of one |
| `.ci/run`, `simulate_unchecked`, the sensor's unit test, other fixtures | The same tests and assertions |

## Gaps, and new tests that may fail intermittently

| Test | Finding | Remedy |
|---|---|---|
| Checker, `UnverifiableCommit` | It still excuses an unbounded stall beside a crashed replica, and no test expects this cause any more | Excuse more than 250 periods only beside a liar, and test that |
| SunSpec `expect_power` | Likely intermittent under load: one period without a poll now causes standby | As for `expect_ramp` |
| `a_refused_request_stays_refused_when_its_reason_has_gone` | `--delay-ms 61000` is valid after a stall of 1 s | Done: 65000, and 5500 for the trip |
| Known issue `long_manifest.py` | A strict expected failure that depends on a timeout of 30 s, so a fast host could fail CI | Done: the bug is fixed, and a test without a timeout replaces the script |
| `a_request_saves_the_recordings_whatever_…` | In the second iteration the count cannot fail: the first one's segments satisfy it | Done: a new site for each offset |
| `the_contactor_closes_only_at_the_safe_value` | It accepts 200 kW at the closing; only the campaigns require 0 | Assert that `704.WSet` is 0 |
| The undo in `device_nodes` | `wait()` hangs if the node does not refuse | `wait_until` with `try_wait` |
| `a_continuous_recording_is_split_at_a_stop_of_8_days` | It loads `host_faults.c`, which has x86-64 code | Done: `#[cfg(target_arch = "x86_64")]` |

gateway (9887660): rows `expect_ramp`, `expect_power` and `the_contactor_closes_only_at_the_safe_value` are done. The controller has its 2-period minimum again, like the gateway and the observer; expect_ramp is strict; the contactor test asserts WSet == 0.

# Second review: from 5f07cf1 to 4fa787d

Another model that wrote none of the changes read those to existing tests, the swarm, the checker and the mutations. It ran the two
tests that it tightened, but no test on real processes and no mutation. The replacements above for the swarm, the unverifiable
commits, `UnverifiableCommit` and the undo are in place, except as listed here.

## Weaker because [the host stalls](k28-host-stalls-other-tests.md)

The checker's verdict and the upper limits of the SunSpec power still always apply. A stall of any core counts, so the excuses are
widest on a host with many cores, and no test limits the share of its run that they cover.

| Test | What it now accepts | Coverage in virtual time |
|---|---|---|
| Every wait for health in `tests/deployment`, `user_binary` and the examples | Recurring misses, with or without a stall. Only scripts of known issues still use `status --wait-s` without `--safe-to-stop` | The verdict, in `operations/status.rs`, and the engine's deadlines. None for misses that the daemon's own threads cause |
| `tests/processes/faults.rs` | Misses during a stall of over 5 ms, and for 4 times its length after it, up to 1.2 s. The last decision may be that much earlier. One replay and one interval of decisions go unchecked if all their periods stalled | The same kinds of fault. None for a real thread that blocks on a disk |
| `the_default_run_works_unprivileged_…` | With a truncated recording, one application of any loop in the last 2 s and rejoins under 950 periods, instead of a decision by each replica | Service and rejoins, but not the truncation |
| Python `wait_until` | Up to almost one miss in three periods, with or without a stall | None for the Python devices |
| SunSpec `expect_power`, `compute_step_max_kw`, `expect_steady_operation` | Within 2.5 s after 50 ms of stalls: a dip of any depth, and a step back to the recent maximum plus the ramp during the stalls. After 200 ms of stalls: an alarm that clears. So `expect_ramp` is strict only without stalls | The gateway with the controller, without any excuse, in `crates/sunspec/src/simulation` |
| SunSpec `test_the_manual_leads_…`, `implausible_responses_…` | No write below 80 kW after 0.2 s of stalls. After 0.4 s the second is skipped, including its trip on a dead grid | The same |
| `test_known_issues.py` | Exit status 0 or an exception is a skip after one stall of 15 ms in the whole script. On such a host, a broken script or a fixed bug goes unnoticed | None |
| `a_loop_stands_by_before_its_first_command_…` | -320 instead of -310 kW after the first miss | `a_setpoint_leads_its_reference_by_at_most_20_kw` |
| `records_whose_synchronization_failed_…` | `save-recording` may report the injected failure, and the fault drops only unsynchronized bytes. The replay and the check are unchanged | None needed |
| `a_double_fault_is_saved_…`, `missing_records_are_neither_…`, `a_c_controller_runs_…` | One of five times, a sixth node's earlier incident, an undecided period on an untruncated replica, a later period | None needed: the assertions on their subjects are unchanged |

## Weaker for other reasons

| Test or promise | What it now accepts |
|---|---|
| `the_age_limit_holds_at_a_period_that_is_longer` | It is an expected failure, because that part of [trip-20](bugs/trip-20-stale-readings.md) was undone |
| `a_trip_passes_the_latch_without_the_power_…` | A mode that is both ramped and kept must declare its trip. Otherwise the latch blocks it, which is a known issue without an expected failure |
| Swarm, "no decided slot lost" and "bounded misses" | Lost slots and 250 misses after three correct replicas have held an unverifiable commit for 88 periods. That is narrower than at 5f07cf1. Tightened: the loss was excused for the rest of the schedule, and now only at the end of the deadlocked epoch |
| Mutations `no-alarm` and `later-state-ignored` | The swarm's pinned schedules no longer catch them, since rule Y ends those stalls. Scripted tests replace them, and the seed `restart-down 68` is gone |
| `docs/promises.md`, a restart beside a silent replica | Control resumes without the unverifiable commits, where it stalled and kept them. The page does not say that a false claim of a restart suffices; the README does. Tightened: `an_unverifiable_commit_raises_an_alarm_…` allows at most 16 lost periods |
| `docs/promises.md`, liars | A replica that lost its disk with the others and starts with its clock behind counts as one. At 392cc06 only the protocol's README said so. Undone after this review: it is a known issue |
| `docs/promises.md`, rejoins and reused periods | A rejoin gets about a quarter of a slow link. A restart of the actuator node no longer ends its refusal of reused periods. Both are costs of fixes |

## As strict or stricter

| Test | Change |
|---|---|
| Checker and `a_late_hop_explains_…` | A delay's excuse ends after 4 complete periods, another loop's slow step is an overload, and only a liar excuses a stall. One new allowance: after 32,768 periods without any entry, the rest is unrecorded instead of missed |
| Swarm, campaign, `dispatch_model` | No restart is excused, ended loops are still checked, accomplices need no gap of 36 periods, and fewer repetitions may win |
| `Protocol.tla` | The former instances keep all invariants. Only the new ones with rule Y omit `NoLostSlot` |
| `standby`, `failing_steps`, SunSpec alarm texts, `test_curtailment.c`, the revert timer of 0 s | They follow a required change of behaviour. The hang in `failing_steps` leaves no record now, so only its crash variant proves that the step ran |
| `a_restart_applies_nothing_up_to_the_saved_period` | The margin of 2 s moved to `saved_periods.rs`, with its test |
| `a_trip_is_reported_and_outlasts_a_crash_…` | It deletes the newly saved trip to keep its premise. A new test keeps the file |
| `device_nodes`, `wall_clock`, `controllers`, `commands/dispatch`, `stalls`, `check-sunspec` with 1,500 ms, other fixtures | Conditions replace sleeps and races; the same assertions |
| `test_each_fault_stops_only_…` | -900 instead of -90 kvar, with the same clamp. That avoids, and does not fix, the wrong alarm when one ramp step reaches the command. That was fixed separately (trip-28), and the test has -90 again |

# Third review: from 4fa787d to 4ac9421

A third model that wrote none of the changes read those to existing tests, the swarm, the checker, the model, the mutations and
`docs/promises.md`. Beside stalls of 5 to 80 ms on 4 cores, the new tests in `tests/deployment` passed 1 to 5 times each, and 6 scripts of known
issues showed their bugs. It ran no mutation, swarm or model, no test in `examples`, and no script that is marked `alone`.

## Weaker

| Test or promise | What it now accepts | Coverage |
|---|---|---|
| SunSpec `test_each_fault_stops_only_…` | A scale factor changes only just before a read, so the test avoids the open gateway-11. Same limits | `known-k9-limits.py` and `a_write_with_an_outdated_scale_factor_…` |
| `a_trip_outlasts_the_rollback_to_a_snapshot_…` | The restored file keeps its modification time. Without that, a file of 0.3.0 loses the trip | Added: the former case as an expected failure |
| `timeline.rs`, boots beside a running actuator node; `NeverMoved` | Four clocks that are ahead, and two beside a liar while a replica is down, move the timeline. The model has 2 boots instead of 3. All were new in this range | The first follows the promise. Added: an expected failure for the second |
| SunSpec, a short clamp | The replacement of the script also allows the ramp during twice the lag | An expected failure at a lag of 1 s |
| `known_issue_an_undeclared_contactor_…` | It is gone because such a controller is refused. `trip_setpoints` can still list a contactor | Tests of the refusal and of both settings |
| `tests/processes`, `read_outcome` | No start entry, if the report says that the recording is truncated. No stall is excused then | None needed |
| Checker, `Record::Latched` | After lost records it trusts the actuator node's own record of its latch, and the first setpoints that it held | `a_recorded_latch_does_not_excuse_misses_…` |
| Swarm, `clock-async` | It runs with the timeline and the fence guard, as a node does. That, and not the fix, may be why seed 5370 passes | The product's fault has its own test ([protocol-24](bugs/protocol-24-swarm-without-fence-guard.md)) |
| `several_shards_catch_up_…` | At 12 Mbit/s, 8 shards now rejoin but miss deadlines. The other cases have a limit of 50 periods instead of 190 | An expected failure |

## Justified, as strict, or stricter

| Test | Change |
|---|---|
| `the_saved_period_…_advances_during_misses` | Reversed by [state-39](bugs/state-39-missed-periods.md). Tightened: its successor requires an application |
| `wall_clock`, `timeline`, `flight_recorder` | Records on an unconfirmed clock are kept apart, and must exist |
| `trips`, `imports`, `stop_marker`, the digest of `inverter-50hz` | They follow the output mirror, the second witness, and the last bit of a constant power |
| The other removed expected failures and scripts | Each has a regression test with its trigger, or an expected failure for the remainder |
| Swarm, lost slots; checker, late hops; `ramps::run_sequence`; -90 kvar | Narrower excuses |
| `docs/promises.md` | A replica without its disk no longer counts as a liar. The clause on device nodes and the timeline was narrowed, and then restored |

## Repaired

| Test | Change |
|---|---|
| `test_known_issues.py` | Beside stalls, a defect in a script or a node's refusal to start fails, and so does a bug that is absent in 3 attempts. Only a failed setup is skipped |
| `Site::edit_configuration` | It replaces the file atomically, because a starting node could read a truncated one |
| `known_issue_replicas_with_new_disks_…` | It waits for the replicas, without which the node refuses nothing in any case |

The expected failure for the first periods after an outage calls nothing when its period is applied, so no fix could make it pass.

# Fourth review: from 4ac9421 to 13eaa9cd

A fourth model that wrote none of the changes read those to existing tests, the swarm, the checker, the model, the mutations and
`docs/promises.md`. It ran the tests of the protocol and the swarm, 21,100 further schedules and 6 mutations, but no test on real processes.
No limit, timing or workload of a fault test of 4ac9421 changed.

## Weaker

| Test or checker | What it now accepts | Coverage |
|---|---|---|
| `a_refused_model_with_the_length_of_a_battery_…` | It is an expected failure, as the cost of [gateway-42](bugs/gateway-42-refused-battery.md): equipment without a readable model 802 gets no write | A known issue. The variant `…_to_a_battery` passes |
| `a_panic_that_poisons_no_lock_keeps_its_process` | It was new in this range, and is an expected failure since [step-27](bugs/step-27-fork-per-panic.md) was undone. It no longer checks the warm-up's tables | Tests of poisoned locks |
| Preflight, `an_outage_of_a_link_…` | It was new in this range. It accepts a lost share of 0.15 to 0.95 for outages of 60%, instead of 0.15 to 0.85 for 40% | A new test of late answers |
| `check-controller`, stored NaN | A NaN before a constant `float` of 26 to 28 with over 3 decimals, as the cost of [step-20](bugs/step-20-finite-double-as-nan.md). The former expected failure is a passing case | Two cases next to the exemption must still fail |

## Justified, as strict, or stricter

| Test or checker | Change |
|---|---|
| Checker, a miss under the latch | It may hold a trip that a quorum signed for that period ([protocol-14](bugs/protocol-14-late-application.md)). The latch already explained that miss, so no further one is excused |
| Checker, reused periods | It adds `fault_limit` misses that it did not count before, only for deployments |
| Checker, repeated aborts of one step | They no longer excuse a stall |
| `known_issue_…_first_periods_after_an_outage_at_a_power_loss` | It moved to real processes, where a fix could make it pass. The outage is 5 s instead of 20 s, which still exceeds the 2 s that a node refuses |
| `known_issue_replicas_with_new_disks_…` | It now really waits for the replicas |
| `timeline.rs`, `test_curtailment.py`, `trips`, `actuator_restarts`, `device_input`, `status`, `terminate_nodes` | Shared setups with the same values and assertions |
| `repeat_steps(&[])` in the swarm, the fuzzer and `readings.rs` | It still repeats every running step |
| `create_simulation_without_battery_points` | It no longer sets a field of the parsed configuration by hand |

## Repaired

| Test or promise | Change |
|---|---|
| `known_issue_a_restart_beside_a_liar_can_stall_a_loop` | Its seeds had moved to 3600..5100, and seed 99 had become a regression test. The rule that ended that stall was [too wide](bugs/protocol-34-stall-beside-two-proposers.md). With the narrower one, seed 99 stalls again, and the seeds are 0..1500 again |
| `docs/promises.md`, a restart beside a liar | It had promised an end of the stall whenever the restarted replica can verify the commit. It has its former sentence again |
| `a_replica_follows_two_peers_neither_past_…` | The peers also propose a state other than the certified one, which the narrower rule refuses in any case |
| `known_issue_a_poisoned_lock_behind_a_pointer_…` | Removed, because the undoing of step-27 fixed its bug. `a_poisoned_lock_on_the_heap_…` is the regression test |

## From 13eaa9cd to 1411aea9

A fifth model that wrote none of these changes read them, up to and including 1411aea9. It ran none of the changed tests.

| Test | Change | Verdict |
|---|---|---|
| `a_new_shard_moves_the_timed_command_…` | It asserts that a replica asked for a `carry_over` line and that all then vote, instead of `check_promises` | Weaker, as the cost of [state-41](bugs/state-41-new-shard-on-wall-clock.md): nothing checks the timeline or the commands after that merge |
| `a_node_that_restarts_while_it_prepares_a_function_…` | It is an expected failure, since that part of [gateway-51](bugs/gateway-51-restart-during-preparation.md) was undone | Weaker. A known issue |
| `a_c_controller_runs_on_real_processes_with_a_lying_replica`, `real_processes_get_the_reading_…` | `polling = 'sleep'` | The assertions and limits are the same, but this changes the setup of two tests of 4ac9421, one of them a fault test. They no longer cover busy polling |
| `a_trip_is_not_repeated_after_later_commands_…` | It sets up again if the first attempt has no effect within 5 s | As strict on a trip that takes effect twice. It now accepts a first attempt that fails only sometimes |
| `preflight_does_not_count_a_table_of_3_s_…` | The table also ends after 5 to 6 s of elapsed time | As strict on an idle host. On a loaded one the table takes less than 3 s of processor time |
| `fail_on_readings` and `panics_and_non_finite_setpoints_are_errors` in `program.rs` (13eaa9cd) | The step unwinds with a `String`, without the panic hook | Slightly weaker, with the same assertions. `isolation.rs` and `host_failures.rs` still call `panic!("planted")` |
| `known_issue_the_state_refuses_the_repetition_…` | It unwinds without the panic hook | As strict: the same condition and message |

## Receipts, and successors of deleted SunSpec tests

| Test | Change |
|---|---|
| `a_sensor_device_is_told_of_reported_misses_…` | Deleted with `SensorDevice::signal_miss`. `a_receipt_needs_a_consumed_frame_…` covers its triggers under [the new rule](receipts.md) |
| Both gateways' tests with `missed_periods` in their names | A receipt replaces the signalled misses, with the same expected values. Their names now have `no_step_has_consumed` |
| Real-time tests of a pause, SIGTERM, a long timeout, a frozen heartbeat, local control of the battery, and silent models | They were deleted with the former gateway. `crates/sunspec/src/simulation/interruptions.rs` has their successors, in virtual time |
| `a_c_controller_gets_a_loop_in_its_running_processes_unless_it_has_new_parameters` | It expected a restart that new parameters no longer need. It now requires that none occurs, and checks for zombies after a change of the delay bound |

## From 8940238b to 4d81e026

A model that wrote none of these changes read them.

| Test | Change | Verdict |
|---|---|---|
| `move_loop` in `procedures.rs` | A live replacement, then a command and a stop of all nodes | As strict on the promises. A stop with a deferred member change no longer exists |
| `random_changes_keep_every_id_…` | Without running nodes no member may leave | Stricter on the members. Restored for replacements: 3 further runs sign each generation of the planned replacements, and check its ids and ports |
| `a_new_member_waits_until_…`, `no_peer_is_heard_…` | Deleted with their mechanism | `a_join_needs_each_acknowledgement_…` and the mutation `incoming-runs-before-admission` cover their trigger |
| `a_state_outlasts_the_removal_…` | Deleted | `the_outgoing_key_counts_…` and `an_incoming_member_restarts_…` cover it |
| `a_shard_changes_no_second_member_…` | Deleted | Restored: `a_replacement_starts_only_once_…` runs `check_start` with each member unsettled, and fails without `has_settled` |
| `each_loop_follows_its_rating_…` | It no longer restarted one replica with other parameters | Restored for the new rule: that replica must complete the quorum of its peers |
| `a_first_apply_does_not_replace_…` | Unchanged, but at generation 0 the guard now covers only values that the file omits | A value that both files state counts as an edit |
| The known issue of 128 loops (3b2e23cb) | Another seed | Right for an expected failure. The fixed seed needs a passing test |
| `late_loops.rs` (d996929f) | A limit of 4 periods instead of 12, and two expected failures pass | Stricter |
| `flood_beside_liar.py` (d996929f) | 60 ms of virtual time replace 5 s of real processes, and the injected liar does less work | Stricter on misses, and it requires the flood. No real process runs that case |
| The family `changes` (31ec2b3d) | It requires started loops instead of a miss | As strict: the checker still judges each miss |
| `a_deployment_goes_in_stages_…` | It repeats its last deployment after any failure | Weak: a failure that occurs only sometimes passes |

The same model replaced these, which were wrong on a loaded host:

| Test | Cause | Replacement |
|---|---|---|
| `a_replacement_waits_for_each_former_member_…` | Two kills stall the loop. If the new epoch starts after the actuator node's kill, the inverter must trip for 300 s | It recovers before that kill, and still allows no trip. `a_replacement_that_follows_a_stall_…` keeps the former timing, and allows only that trip |
| `records_whose_synchronization_failed_…` | It waited for the log line of an alarm that can end between two samples | It waits until `status` lacks the alarm |
| `test_a_falsified_record_is_reported[omitted_call]` | An omitted application beside a miss leaves a correct record | It omits one between two applications |

`a_rejoin_costs_no_deadline_on_links_that_are_too_slow_…` began to miss 7 deadlines. [About half of all seeds did so before](bugs/deadline-3-catch-up-congestion.md), and no fix held.
Its assertion of no miss is therefore an expected failure over 12 seeds again, which is weaker than the passing test. It still allows no violation but those misses, and requires a rejoin within 50 periods, on the same seed.
