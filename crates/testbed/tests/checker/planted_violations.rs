//! Each check fails on a run that is clean but for one planted violation.

use crate::fixture::{Origin, PERIOD_NS, Trace, flip_bit, flip_signatures, format_scenario};
use quorumloop_analysis::report::Check::*;
use quorumloop_engine::{Clock, Decision, Record};
use quorumloop_files::entry::{Entry, ProcessChange};
use quorumloop_scenario::{ACTUATOR_NODE, get_replica_node};
use quorumloop_wire::{Certificate, Checkpoint, ReplicaSet, TripHistory};
use std::sync::LazyLock;

/// The period in which most violations are planted.
const PERIOD: i64 = 20;
const PARTITION: &str = "at_ms = 20, kind = 'partition', sides = [['replica0', 'replica1'], ['replica2', 'replica3']]";

fn simulate_clean(duration_ms: u32, faults: &[&str]) -> Trace {
    let trace = Trace::simulate(duration_ms, faults);
    trace.expect_clean();
    trace
}

static HEALTHY: LazyLock<Trace> = LazyLock::new(|| simulate_clean(60, &[]));
static RESTART: LazyLock<Trace> =
    LazyLock::new(|| simulate_clean(200, &["at_ms = 50, kind = 'restart', node = 'replica1', disk = 'empty'"]));
static OUTAGE: LazyLock<Trace> = LazyLock::new(|| simulate_clean(700, &[PARTITION]));

fn edit_period(trace: &Trace, mut edit: impl FnMut(Origin, &mut Record)) -> Trace {
    trace.edit_records(|origin, record| {
        if origin.period == PERIOD {
            edit(origin, record)
        }
    })
}

fn edit_decisions(replicas: &[usize], edit: impl Fn(&mut Decision)) -> Trace {
    edit_period(&HEALTHY, |origin, record| match record {
        Record::Decision(decision) if replicas.iter().any(|&replica| get_replica_node(replica) == origin.node) => {
            edit(decision)
        }
        _ => {}
    })
}

#[test]
fn promise_1_rejects_an_invalid_signature() {
    let trace = edit_period(&HEALTHY, |_, record| {
        if let Record::Votes { payload, .. } = record {
            *payload = flip_bit(payload, payload.len() - 1);
        }
    });
    let violation = &trace.expect_violations(&[VoteSignature]).violations[0];
    assert_eq!((violation.promise, violation.loop_id, violation.period), (1, 0, PERIOD));
}

#[test]
fn promise_1_rejects_one_signature_under_two_names() {
    let mut first_payload = None;
    let trace = edit_period(&HEALTHY, |_, record| {
        if let Record::Votes { payload, .. } = record {
            *payload = *first_payload.get_or_insert(&*payload.to_vec().leak());
        }
    });
    trace.expect_violations(&[VoteSignature]);
}

#[test]
fn promise_1_rejects_a_single_voter() {
    let trace = edit_period(&HEALTHY, |_, record| {
        if let Record::Applied { voters, .. } = record {
            *voters = voters.iter().take(1).collect();
        }
    });
    assert_eq!(trace.expect_violations(&[VoteQuorum]).violation_count, 1);
}

#[test]
fn promise_1_rejects_a_value_that_nobody_signed() {
    let trace = edit_period(&HEALTHY, |_, record| {
        if let Record::Applied { setpoints, .. } = record {
            *setpoints = flip_bit(setpoints, 0);
        }
    });
    trace.expect_violations(&[VoteQuorum, DecidedOutput, StaleFeedback]);
}

#[test]
fn promise_1_rejects_a_signed_value_that_was_not_decided() {
    let scenario = format_scenario(20, 1, &["at_ms = 10, kind = 'false_output', node = 'replica0'"]);
    Trace::simulate_text(&(scenario + "execution = 'unreplicated'")).expect_violations(&[DecidedOutput]);
}

#[test]
fn promise_2_rejects_replicas_that_disagree() {
    let edits: [fn(&mut Decision); 3] = [
        |decision| decision.state_hash ^= 1,
        |decision| decision.setpoints = flip_bit(decision.setpoints, 0),
        |decision| decision.frames[1] ^= 1,
    ];
    let mut last_node = 0;
    edit_period(&HEALTHY, |origin, record| {
        if matches!(record, Record::Decision(_)) {
            last_node = origin.node;
        }
    });
    let last_replica = usize::from(last_node - get_replica_node(0));
    for edit in edits {
        assert_eq!(edit_decisions(&[last_replica], edit).expect_violations(&[Agreement]).violation_count, 1);
    }
}

#[test]
fn promise_2_rejects_a_state_or_output_that_all_replicas_got_wrong() {
    edit_decisions(&[0, 1, 2, 3], |decision| decision.state_hash ^= 1).expect_violations(&[Reexecution, Agreement]);
    edit_decisions(&[0, 1, 2, 3], |decision| decision.setpoints = flip_bit(decision.setpoints, 0))
        .expect_violations(&[Reexecution, Agreement]);
}

#[test]
fn promise_2_rejects_a_frame_that_no_sensor_sent() {
    let trace = edit_period(&HEALTHY, |_, record| match record {
        Record::Frame { sample, .. } if sample.source == 2 => sample.values = flip_bit(sample.values, 0),
        _ => {}
    });
    assert_eq!(trace.expect_violations(&[FrameOrigin]).violation_count, 1);
}

#[test]
fn promise_2_rejects_a_replica_that_skips_a_slot() {
    let trace = RESTART.remove_records(|origin, record| {
        matches!(record, Record::Decision(decision) if !decision.is_output && decision.position.slot % 2 == 0)
            && origin.period > PERIOD
    });
    trace.expect_violations(&[SlotOrder]);
}

#[test]
fn promise_2_rejects_two_results_for_one_period() {
    let report = edit_decisions(&[0, 1, 2, 3], |decision| decision.period -= 1).create_report();
    assert!(
        report.violations.iter().any(|violation| (violation.check, violation.period) == (ResultPerPeriod, PERIOD - 1)),
        "{report}"
    );
}

#[test]
fn promise_2_rejects_an_epoch_from_a_state_that_the_loop_never_had() {
    let restarts = [0, 1, 2, 3].map(|replica| format!("at_ms = 1200, kind = 'restart', node = 'replica{replica}'"));
    let trace = simulate_clean(1500, &restarts.each_ref().map(String::as_str));
    // Without the first epoch and the checkpoints on the disks, only the initial state is known.
    let trace = trace.remove_records(|origin, record| match record {
        Record::Installed { certificate } => !Certificate::parse(certificate).unwrap().checkpoint.is_reset(),
        Record::Decision(_) | Record::Votes { .. } | Record::Applied { .. } => origin.period < 600,
        Record::Frame { .. } => origin.period < 600,
        _ => false,
    });
    let entries = trace.get_entries().into_iter().filter_map(|entry| match entry {
        Entry::Start { first_period } => Some(Entry::Start { first_period: first_period + 600 }),
        // A new process without those applications would hold the unknown-state setpoints.
        Entry::Process { node: quorumloop_scenario::ACTUATOR_NODE, .. } => None,
        entry => Some(entry),
    });
    let trace =
        trace.replace_entries(entries).edit_manifest(|manifest| manifest.scenario = format_scenario(300, 1, &[]));
    trace.ignore_feedback().expect_violations(&[EpochOrigin]);
}

#[test]
fn promise_2_rejects_an_epoch_that_carries_a_false_slot() {
    let faults = ["kind = 'equivocate', node = 'replica0'", "at_ms = 20, kind = 'restart', node = 'replica1'"];
    let trace = simulate_clean(300, &faults);
    let edit_carried_slot = |edit: fn(&mut Decision)| {
        trace.edit_records(|_, record| {
            if let Record::Carried(decision) = record {
                edit(decision)
            }
        })
    };
    trace.remove_records(|_, record| matches!(record, Record::Carried(_))).expect_violations(&[EpochOrigin]);
    edit_carried_slot(|decision| decision.frames[0] ^= 1).expect_violations(&[FrameOrigin]);
    // The step of another input does not give the state from which the epoch starts.
    edit_carried_slot(|decision| decision.frames[0] = 0).expect_violations(&[EpochOrigin]);
}

#[test]
fn promise_3_rejects_a_period_applied_twice() {
    let trace = HEALTHY.rewrite_records(|origin, record, writer| {
        let is_repeated = origin.period == PERIOD && matches!(record, Record::Applied { .. });
        (0..1 + usize::from(is_repeated)).for_each(|_| writer.push_record(&record));
    });
    trace.expect_violations(&[PeriodOrder, VoteQuorum]);
}

#[test]
fn promise_3_rejects_an_old_period_after_an_actuator_restart() {
    let trace = simulate_clean(100, &["at_ms = 41, kind = 'restart', node = 'actuators'"]);
    let mut is_planted = false;
    let edited = trace.edit_records(|origin, record| match record {
        Record::Applied { period, .. } if origin.period > PERIOD && !is_planted => {
            (*period, is_planted) = (trace.first_period + PERIOD, true)
        }
        _ => {}
    });
    let report = edited.create_report();
    assert!(
        report.violations.iter().any(|violation| (violation.check, violation.period) == (PeriodOrder, PERIOD)),
        "{report}"
    );
}

#[test]
fn promise_4_rejects_an_application_at_the_deadline_but_not_just_before() {
    let apply_at = |time_in_period: i64| {
        edit_period(&HEALTHY, |origin, record| {
            if let Record::Applied { delay, .. } = record {
                *delay = time_in_period - origin.clock.now % PERIOD_NS;
            }
        })
    };
    assert_eq!(apply_at(PERIOD_NS - 1).expect_clean().latency_us.max, 1999);
    apply_at(PERIOD_NS).expect_violations(&[Deadline]);
}

#[test]
fn promise_4_rejects_an_application_before_its_tick() {
    let trace = HEALTHY.rewrite_records(|Origin { node, period, clock }, record, writer| {
        if (node, period) == (ACTUATOR_NODE, PERIOD) && writer.find_block().is_none() {
            writer.start_block(Clock { now: clock.now - PERIOD_NS / 2, monotonic: clock.monotonic - PERIOD_NS / 2 });
        }
        writer.push_record(&record);
    });
    trace.expect_violations(&[Deadline]);
}

#[test]
fn promise_4_rejects_a_miss_without_a_signal() {
    let trace =
        OUTAGE.remove_records(|origin, record| origin.period == PERIOD && matches!(record, Record::Missed { .. }));
    assert_eq!(trace.expect_violations(&[MissSignal]).violation_count, 1);
}

#[test]
fn promise_4_rejects_holding_another_value_than_the_safe_default() {
    let trace = edit_period(&OUTAGE, |_, record| {
        if let Record::Missed { setpoints, .. } = record {
            *setpoints = flip_bit(setpoints, 3);
        }
    });
    trace.expect_violations(&[SafeDefault]);
}

#[test]
fn promise_5_rejects_a_certificate_with_a_false_signature_or_state() {
    for falsify in [flip_signatures, |bytes: &[u8]| flip_bit(bytes, Checkpoint::ENCODED_SIZE - 1)] {
        let trace = RESTART.edit_records(|origin, record| match record {
            Record::Installed { certificate } if origin.period > 0 => *certificate = falsify(certificate),
            _ => {}
        });
        let report = trace.create_report();
        assert!(report.violations.iter().any(|violation| violation.check == Certificate), "{report}");
    }
}

#[test]
fn promise_5_rejects_a_rejoin_without_a_certificate() {
    let trace = RESTART.edit_records(|origin, record| match record {
        Record::Rejoined { signers, .. } if origin.period > 0 => *signers = ReplicaSet::EMPTY,
        _ => {}
    });
    trace.expect_violations(&[Certificate]);
}

#[test]
fn promise_5_rejects_an_output_before_the_rejoin() {
    let trace = RESTART.edit_records(|origin, record| match record {
        Record::Decision(decision) if origin.period > 0 => decision.is_output = true,
        _ => {}
    });
    trace.expect_violations(&[VoteBeforeRejoin]);
}

#[test]
fn promise_5_rejects_a_vote_of_a_replica_that_is_not_voting() {
    edit_decisions(&[0, 1, 2, 3], |decision| decision.is_output = false).expect_violations(&[VoteBeforeRejoin]);
}

#[test]
fn promise_5_allows_50_periods_for_a_rejoin() {
    // The scenario claims that the partition ended `lead_periods` before it did.
    let format_fault =
        |duration_ms| format!("at_ms = 10, duration_ms = {duration_ms}, kind = 'link', to = ['replica1'], loss = 1");
    let trace = Trace::simulate(300, &[&format_fault(161)]);
    let true_periods = trace.expect_clean().rejoin_periods_max;
    let claim_early_heal = |lead_periods: i64| {
        let scenario = format_scenario(300, 1, &[&format_fault(161 - 2 * lead_periods)]);
        trace.edit_manifest(|manifest| manifest.scenario = scenario)
    };
    assert_eq!(claim_early_heal(50 - true_periods).expect_clean().rejoin_periods_max, 50);
    assert_eq!(claim_early_heal(51 - true_periods).expect_violations(&[RejoinTime]).rejoin_periods_max, 51);
}

#[test]
fn promise_5_rejects_a_restarted_replica_that_never_returns() {
    let trace = Trace::simulate(200, &["at_ms = 50, kind = 'crash', node = 'replica1'"]);
    let entries = trace.get_entries().into_iter().flat_map(|entry| match entry {
        Entry::Process { node, change: ProcessChange::Killed, at } => {
            vec![entry, Entry::Process { node, change: ProcessChange::Created, at }]
        }
        _ => vec![entry],
    });
    let report = trace.replace_entries(entries).expect_violations(&[RejoinTime]);
    assert!(report.rejoin_periods_max > 70, "{report}");
}

#[test]
fn promise_5_rejects_a_loop_that_stays_down_after_an_outage() {
    let healed = format_scenario(700, 1, &[&format!("{PARTITION}, duration_ms = 100")]);
    let report =
        OUTAGE.edit_manifest(|manifest| manifest.scenario = healed).expect_violations(&[RecoveryTime, RejoinTime]);
    assert_eq!(report.violations[0].period, 60 + 250);
}

#[test]
fn promise_5_allows_a_stall_beside_a_liar_and_a_restart_only_with_inconsistent_sources_and_an_alarm() {
    let faults = ["at_ms = 0, kind = 'withhold', node = 'replica0'", "at_ms = 20, kind = 'restart', node = 'replica1'"];
    // A partition stalls the loop as the worst liar would.
    let trace = Trace::simulate(700, &[PARTITION, faults[1]]);
    let consistent = trace.edit_manifest(|manifest| manifest.scenario = format_scenario(700, 1, &faults));
    consistent.expect_violations(&[RecoveryTime, RejoinTime]);
    let faults = [faults[0], faults[1], "at_ms = 16, duration_ms = 4, kind = 'divergent_sensor'"];
    let crash_faults = ["at_ms = 0, duration_ms = 1e6, kind = 'crash', node = 'replica0'", faults[1], faults[2]];
    let crashed = Trace::simulate(700, &[PARTITION, crash_faults[0], faults[1]]);
    crashed
        .edit_manifest(|manifest| manifest.scenario = format_scenario(700, 1, &crash_faults))
        .expect_violations(&[RecoveryTime, RejoinTime]);
    let trace = trace.edit_manifest(|manifest| manifest.scenario = format_scenario(700, 1, &faults));
    assert_eq!(trace.expect_clean().alarms.stalled_loops, [0]);
    trace.remove_records(|_, record| matches!(record, Record::Stalled { .. })).expect_violations(&[StallAlarm]);
}

#[test]
fn a_new_process_that_refuses_a_state_must_hold_the_trip_setpoints() {
    let trace = simulate_clean(200, &["at_ms = 50, kind = 'restart', node = 'actuators'"]);
    let [earlier_trace, present_trace] = [false, true].map(|assumes_trip| {
        trace.rewrite_records(|_, record, writer| {
            if let Record::Missed { loop_id, .. } = record {
                let trips = TripHistory::new(1, true, [7, 0]);
                writer.push_record(&Record::TripMissing { loop_id, trips, assumes_trip });
            }
            writer.push_record(&record);
        })
    });
    earlier_trace.expect_clean();
    present_trace.expect_violations(&[SafeDefault]);
}
