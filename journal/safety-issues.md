# The safety issues of version 0.4.0, and what ended each

The README of d6454b4 listed 15 issues that could lose a command or a trip or give a wrong setpoint, and 13 stalls and wrong reports, besides those of SunSpec. W and S number them in that order.
A model that wrote none of the fixes compared each with the code, the tests and `docs/promises.md`.

A test's name alone does not show that it fails without the fix. The last column therefore names a patch of `crates/verification/mutations.toml` that takes the rule out and must fail a test.
Fourteen of those are new. Where it is empty, the fix deleted a mechanism, or its test runs the whole program, which the mutations do not build.

## Fixed

| Issue | Rule | Test | Mutation |
|---|---|---|---|
| W1: a restored `stopped_loops` hides a trip | Trips | `a_restored_data_directory_of_the_actuator_node_rules_out_no_trip` | `new-actuator-claims-no-trip`, `unknown-actuator-rules-out-trip` |
| W2: wrong clocks prolong a command | Time | `a_timed_command_waits_for_the_operators_time_after_a_boot_with_wrong_clocks`, and the command campaign | `campaign-keeps-offset`, `timeline-counts-as-utc`, `command-in-force-at-unknown-time` |
| W3: a false time of the actuator nodes | Time | `an_actuator_node_with_a_false_time_ends_no_timed_command` | |
| W4: an outage counts as 2 s | Time | `a_timed_command_keeps_its_expiry_through_short_outages_with_synchronized_clocks` | `new-epoch-keeps-offset`, `unknown-gap-is-short` |
| W7: undetected renumbering | Stable ids | `a_device_node_with_an_empty_disk_never_gets_another_id_for_its_loop` | `descriptor-moved-id`, `interface-hash-ignored` |
| W8: a step corrupts other loops | Modules | `no_defect_of_a_discarded_candidate_changes_a_replica_or_another_loop` | `module-keeps-stray-writes` |
| W9: a value outside the parameter hash | Modules | `a_replica_rejoins_with_a_damaged_or_lost_cache_but_not_with_another_module`; `each_refusal_names_its_cause` for imports | |
| W10: a poisoned trial run | Identity | `the_identity_of_a_library_takes_no_step` | |
| W11: a power loss ends a trip | Trips | `a_trip_that_has_reached_no_disk_outlasts_a_crash_and_a_power_loss` | `new-actuator-claims-no-trip`, `feedback-before-epoch-counts` |
| W12: the age of readings | Local | `a_period_above_half_the_age_limit_is_refused_until_that_limit_is_raised` | `period-exceeds-age-limit` |
| W12: the droop adds to the ramp | A parameter | `the_droop_keeps_the_enter_service_ramp_unless_droop_during_ramp_is_set` | `droop-always-adds-to-ramp` |
| S3: a slow table delays a trip | Modules | `a_trip_that_first_needs_a_slow_table_takes_effect_in_its_period` | `trip-needs-a-step` |
| S4: a trip takes effect twice | Commands | `a_trip_takes_effect_once_although_its_client_is_cut_off_…` | `trip-executed-twice`, `command-repeated-without-receipt` |
| S5: a cleared trip returns | Trips | `a_trip_that_has_ended_beside_a_full_disk_does_not_return_after_a_boot` | |
| S6: `--sequence` locks out | Commands | `a_counter_resumes_after_a_default_number_and_restarts_after_one_that_was_too_high` | `command-sequence-unchecked-in-step` |
| S7: the checker excuses own load | Local | `a_late_hop_without_a_measured_stall_is_inconclusive_in_a_deployment`, `a_late_hop_of_a_busy_worker_excuses_no_miss_on_a_real_machine` | `unexplained-delay-is-conclusive` |
| S8: `save-recording` misses a gap | Local | `a_gap_is_reported_after_a_restart_and_a_time_correction_if_the_data_directory_was_unwritable` | `restart-is-no-gap` |
| S9: `check` omits a timeline | Local | `check_counts_a_former_timeline_that_is_ahead_of_the_end_of_the_new_one` | |
| S10: `--safe-to-stop` misses slight loss | Local | `a_link_with_a_small_loss_blocks_a_stop` | `lost-datagrams-not-counted` |
| S11: `preflight` misses slow steps and outages | Local | `a_slow_processor_shared_cores_and_many_shards_each_overload_a_host`, `an_outage_longer_than_a_period_fails_a_link_with_few_lost_probes` | `preflight-budgets-one-slow-step`, `preflight-ignores-outages` |
| S12: thousands separators | Local | `a_mark_that_may_separate_thousands_needs_decimal_mark` | `decimal-mark-guessed` |
| Seed 4 of `wide-async` | Local | `a_loop_that_is_one_slot_behind_does_not_wait_for_the_certificate_window` | `next-slot-counts-as-lead` |

Eight further bugs were found in that version's procedures and reports. Six of their scripts, two of them adapted, also ran again at 87ffbafe, and showed the right result.
The other two need `carry_over`, which is gone.

| Bug | Test | Mutation |
|---|---|---|
| A delayed command replaces a later trip | `a_trip_removes_a_pending_command_and_only_a_reset_lets_the_loop_take_another` | `trip-keeps-pending-commands` |
| Removing a loop shifts the commands | `the_removal_of_the_first_loop_gives_its_command_to_no_other` | `descriptor-removed-loops-certificate` |
| An undo replaces a trip | `no_undo_of_a_change_replaces_a_later_trip` | `descriptor-older-checkpoints` |
| An expired command is confirmed | `a_command_that_expires_in_an_outage_is_not_confirmed` | `expired-command-confirmed` |
| `status --wait-s` succeeds on a tripped site | `a_trip_degrades_the_fleet_before_any_replica_reports_it` | `tripped-site-is-healthy` |
| The HTML report omits a trip's cause | `the_page_names_the_cause_of_a_trip_in_any_loop` | `page-omits-conditions` |
| An edited `loop_count` blames the replicas | `a_loop_that_only_the_file_has_does_not_count_against_the_replicas` | `file-decides-running-loops` |
| 301 misses in a window of 200 periods | `the_recent_misses_of_an_outage_or_a_downtime_are_those_of_the_last_10_s` | `outage-counts-as-recent` |

## Stated in the promises

[stated-limits](stated-limits.md) has each argument, its test and the first review. This is a second attempt to refute them, by reading.

| Issue | Sentence of `docs/promises.md` | Attempt | Result |
|---|---|---|---|
| W5 | "A liar counts until 80 periods after its repair" | A signature does not expire, so a later liar could add its own to the first one's | Holds. A correct replica keeps none for longer, so the two must share an attacker, and the sentence then requires a new key |
| W6 | "If a liar also gives a new epoch the number of an old one" | A random part in each epoch's name | It would work, so the limit is a cost. It needs two faults |
| W8, W9, native | "For a native Rust or C controller we assume" | A process per loop, or a module | A cost, as stated |
| W13 | "Promise 4 ends at its last clock reading" | A timer signal that aborts the device call | Holds. A stall of the host delays the signal too |
| W14 | "It can so apply a number twice only if" | The actuator node's host returns from a snapshot, like the replicas | **Refuted.** It wrote `periods`, but has an older one. The sentence now names a lost file |
| W15, seed 621 | "The loop can lose the steps since its newest checkpoint" | A controller's own trip, which no client confirms, is among those steps | Holds. The actuator node's feedback restores it, and a new actuator process trips the loop |
| S1 | "The loop can stall, with an alarm, until you stop the liar" | The sensor node could repeat the frame | Holds. It may send each replica something else, so a different answer proves nothing |
| S2 | "The start can wait until you stop the liar" | Requiring the claimed certificate within a timeout | Holds. A slow link with the only copy looks the same |
| S13 | "Each address in a SunSpec mapping is a device of its own" | The first review called a write no safe probe, but commissioning already writes a twentieth of the limit, and could read the other address meanwhile | **A cost, and not an impossibility.** An empty or repeated serial number fails until the user confirms it (`test_an_identity_that_cannot_be_told_apart_fails_until_it_is_confirmed`) |

## What remains

These three are known issues with expected failures. They are neither fixed nor stated in the promises.

- **S3, for native controllers.** The known issue said that a trip waits for the table. On real nodes at 20 ms, with a table of 4 s, `dispatch` of a trip and `quorumloop trip` took effect 74 and 76 periods late, in one run each.
  The step times out, the loop misses, and the next epoch outputs the trip setpoints without that step. Skipping the step in a trip's first period would end the delay, but would change the states that stored recordings replay.
- **S8, without a data directory.** Such a node cannot tell its start from its first one. A gap at every first start would fail `save-recording` on every new site and host.
- **S11, beyond the timed steps.** No sample bounds a native step. A module's fuel does.

## Lines

The counts are of Rust files outside `tests/`, with their unit tests, from `git show --numstat`. Later corrections are not included.

| Rule | Commits | Deleted | Added |
|---|---|---|---|
| Time; [by part](loop-time.md#lines) | 3dec6fad, 532862fe, b1cc4eae, 73ee4b3e | 537 | 974 |
| Trips, in one commit with the inverter's parameters; [alone](trip-rule.md#costs) 1,187 and 357 | 514a0931 | 1,517 | 1,832 |
| Commands | 24569b0e | 3,174 | 3,309 |
| Stable ids and descriptors, with `apply` | 54b173b1, 5eb303b2, 80a42dc5 | 2,522 | 3,527 |
| Identity without a trial run | 96127edd | 889 | 318 |
| Modules | 6870ecb2 | 115 | 3,279 |
| S7 and S9 | c72b31f9, 45827ab5 | 16 | 203 |
| S8 | e5010bce | 65 | 22 |
| S10 | 9401f000 | 12 | 100 |
| S11 | 140286db, e8349353, 24ae0bd4 | 66 | 91 |
| S12 | a5e65f68 | 40 | 69 |
| The three reports of `status` | 6c1de42d | 20 | 109 |
| An actuator node's downtime | 45600591 | 6 | 61 |
