# Review of the tests that the bug fixes changed

An independent review, by a model that wrote none of the changes, read the difference between 392cc06 and 5f07cf1. It built and ran nothing,
so the replacements are untested. No existing seed, mutation, swarm scenario or fault generator changed.

## Weaker

| Test | What it now accepts | Replacement that is as strict |
|---|---|---|
| Swarm, "no decided slot lost" | Each `UnverifiableState` restart counts as a second faulty replica, which disables the check. A liar and a partition can thus lose decided steps without any process restart ([protocol-6](protocol-6-stall-after-pause.md)) | Count that restart in `check_origins` only if `has_unverifiable_commit` held |
| Swarm, "no needless restart" and "bounded misses" | That restart at any time while faults last, even without a network fault. It raises the limit of misses from the scenario's (mostly 70 or 150) to 250 | `may_deadlock = has_unverifiable_commit`. If the restart beside a cut link is unavoidable, still set `has_deadlocked` only with such a commit |
| SunSpec `expect_ramp` | A rise of any size within 1 s of a further dip to 0. Since [trip-20](trip-20-stale-readings.md), one period without a reading causes such a dip at the test's 200 ms | The former maximum over consecutive samples. First align the gateway's `get_age_limit`, which still grants 2 periods, with the controller |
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
