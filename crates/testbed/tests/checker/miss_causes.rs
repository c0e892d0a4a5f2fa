//! A miss is a violation unless a fault or a delay explains it. In virtual time the scenario must inject the delay.

use crate::fixture::{PERIOD_NS, Trace, format_scenario};
use quorumloop_analysis::manifest::{Deployment, Driver};
use quorumloop_analysis::monitor::Monitor;
use quorumloop_analysis::report::{Check, MissCause, MissedPeriod, Report, Stage};
use quorumloop_engine::{Clock, Decision, DropReason, Record, RestartCause, StepFailure};
use quorumloop_files::entry::Entry;
use quorumloop_scenario::{ACTUATOR_NODE, get_replica_node};
use quorumloop_wire::{Period, decode_floats, encode_floats};
use std::collections::BTreeSet;

const MISSED_PERIOD: Period = 60;

/// Replaces the application of [`MISSED_PERIOD`] by a correct signal at its deadline.
fn plant_miss(trace: &Trace) -> Trace {
    let mut held = Vec::new();
    trace.clone().ignore_feedback().rewrite_records(|origin, record, writer| match record {
        Record::Applied { loop_id, period, .. } if origin.period == MISSED_PERIOD => {
            let mut setpoints = Vec::new();
            trace.setup.cluster.program.write_safe_setpoints(&mut held);
            encode_floats(&held, &mut setpoints);
            let wait = PERIOD_NS - origin.clock.now % PERIOD_NS;
            writer.start_block(Clock { now: origin.clock.now + wait, monotonic: origin.clock.monotonic + wait });
            writer.push_record(&Record::Missed {
                loop_id,
                first_period: period,
                period_count: 1,
                setpoints: &setpoints,
            });
        }
        _ => {
            if let Record::Applied { setpoints, .. } = record {
                held = decode_floats(setpoints).collect();
            }
            writer.push_record(&record);
        }
    })
}

/// Adds a record to the decision of replica 0 in `period`.
fn plant_evidence(trace: &Trace, period: Period, create_record: impl Fn(Clock) -> Record<'static>) -> Trace {
    trace.rewrite_records(|origin, record, writer| {
        if (origin.node, origin.period) == (get_replica_node(0), period) && matches!(record, Record::Decision(_)) {
            writer.push_record(&create_record(origin.clock));
        }
        writer.push_record(&record);
    })
}

fn plant_late_hop(trace: &Trace, period: Period, peer: usize, delay: i64) -> Trace {
    plant_evidence(trace, period, |now| Record::LateHop { peer: get_replica_node(peer), caused_at: now.now - delay })
}

fn relabel_as_real_run(trace: &Trace) -> Trace {
    trace.edit_manifest(|manifest| manifest.driver = Driver::Run)
}

fn get_causes(report: &Report) -> Vec<MissCause> {
    report.miss_causes.keys().copied().collect()
}

#[test]
fn nothing_within_the_fault_limit_explains_a_miss() {
    let faults = [
        "at_ms = 0, kind = 'full_disk', node = 'replica1'",
        "at_ms = 10, kind = 'crash', node = 'replica1'",
        "at_ms = 10, kind = 'equivocate', node = 'replica1'",
        "at_ms = 10, kind = 'clock_offset', node = 'replica1', offset_us = -1000",
        "at_ms = 10, kind = 'partition', sides = [['replica1'], ['replica0', 'replica2', 'replica3', 'actuators']]",
        "at_ms = 10, kind = 'link', from = ['replica1'], delay_us = 900",
        "at_ms = 10, kind = 'link', from = ['sensors'], loss = 0.3",
        "at_ms = 10, kind = 'link', from = ['sensors'], jitter_us = 900",
        "at_ms = 10, kind = 'divergent_sensor'",
        "at_ms = 10, kind = 'restart', node = 'replica1'",
        "at_ms = 10, kind = 'pause', node = 'replica1', duration_ms = 90",
    ];
    for fault in faults {
        let report = plant_miss(&Trace::simulate(140, &[fault])).create_report();
        let violations: Vec<_> =
            report.violations.iter().map(|violation| (violation.check, violation.period)).collect();
        assert_eq!(violations, [(Check::UnexplainedMiss, MISSED_PERIOD)], "{fault}\n{report}");
        assert_eq!(report.missed_periods, [MissedPeriod { period: MISSED_PERIOD, loop_count: 1 }]);
        assert_eq!(report.miss_histogram_ms, [(100, 1)].into());
    }
}

#[test]
fn a_late_hop_explains_its_own_periods_and_the_next_24_unless_all_replicas_serve_4() {
    let complete = relabel_as_real_run(&plant_miss(&Trace::simulate(200, &[])));
    let incomplete = complete.rewrite_records(|origin, record, writer| match record {
        Record::Decision(decision)
            if origin.node == get_replica_node(3)
                && (30..MISSED_PERIOD).contains(&origin.period)
                && origin.period % 3 == 0 =>
        {
            writer.push_record(&Record::Decision(Decision { is_output: false, ..decision }))
        }
        _ => writer.push_record(&record),
    });
    for (trace, age_max) in [(complete, 4), (incomplete, 24)] {
        for (period, delay, cause) in [
            (MISSED_PERIOD - age_max, 201_000, MissCause::LateHop),
            (MISSED_PERIOD + 30, 30 * PERIOD_NS, MissCause::LateHop),
            (MISSED_PERIOD - age_max - 1, 201_000, MissCause::Unexplained),
            (MISSED_PERIOD + 30, 29 * PERIOD_NS, MissCause::Unexplained),
        ] {
            let report = plant_late_hop(&trace, period, 1, delay).create_report();
            let is_violation = report.violations.iter().any(|violation| violation.check == Check::UnexplainedMiss);
            assert_eq!((get_causes(&report), is_violation), (vec![cause], cause == MissCause::Unexplained), "{report}");
        }
    }
}

#[test]
fn a_late_hop_before_time_0_explains_the_next_24_periods_only_on_a_real_machine() {
    let trace = plant_miss(&Trace::simulate(300, &[]));
    let delay_start = |trace: Trace, driver| {
        let entries = trace.get_entries().into_iter().map(|entry| match entry {
            Entry::Start { first_period } => Entry::Start { first_period: first_period + MISSED_PERIOD },
            _ => entry,
        });
        trace.replace_entries(entries).edit_manifest(|manifest| {
            manifest.driver = driver;
            manifest.scenario = format_scenario(100, 1, &[]);
        })
    };
    let [recent, old] = [24, 25].map(|age| plant_late_hop(&trace, MISSED_PERIOD - age, 1, 201_000));
    assert_eq!(get_causes(&delay_start(recent.clone(), Driver::Run).expect_clean()), [MissCause::LateHop]);
    delay_start(recent, Driver::Simulate).expect_violations(&[Check::UnexplainedMiss]);
    delay_start(old, Driver::Run).expect_violations(&[Check::UnexplainedMiss]);
}

#[test]
fn a_late_hop_from_the_faulty_replica_explains_nothing() {
    let trace = plant_miss(&Trace::simulate(140, &["at_ms = 10, kind = 'withhold', node = 'replica1'"]));
    let trace = relabel_as_real_run(&trace);
    plant_late_hop(&trace, MISSED_PERIOD, 1, 201_000).expect_violations(&[Check::UnexplainedMiss]);
    plant_late_hop(&trace, MISSED_PERIOD, 2, 201_000).expect_clean();
}

#[test]
fn a_fault_and_its_late_hops_explain_no_miss_from_the_fifth_period_after_its_end() {
    let simulate_handover = |gap_periods: Period| {
        let end_ms = 2 * (MISSED_PERIOD - gap_periods);
        let first = format!("at_ms = 10, duration_ms = {}, kind = 'withhold', node = 'replica1'", end_ms - 10);
        let second = format!("at_ms = {}, kind = 'withhold', node = 'replica2'", 2 * MISSED_PERIOD);
        let trace = relabel_as_real_run(&plant_miss(&Trace::simulate(140, &[&first, &second])));
        plant_late_hop(&trace, MISSED_PERIOD - gap_periods - 1, 1, 201_000)
    };
    assert_eq!(get_causes(&simulate_handover(3).expect_clean()), [MissCause::Recovery]);
    simulate_handover(4).expect_violations(&[Check::UnexplainedMiss]);
}

#[test]
fn only_drops_of_valid_datagrams_explain_a_miss() {
    let trace = relabel_as_real_run(&plant_miss(&Trace::simulate(140, &[])));
    let plant_drop =
        |reason| plant_evidence(&trace, MISSED_PERIOD, |_| Record::Dropped { peer: ACTUATOR_NODE, reason, count: 3 });
    let report = plant_drop(DropReason::Overflow).expect_clean();
    assert_eq!((get_causes(&report), report.dropped["overflow"]), (vec![MissCause::Dropped], 3));
    plant_drop(DropReason::Malformed).expect_violations(&[Check::UnexplainedMiss]);
}

#[test]
fn in_virtual_time_a_delay_or_a_drop_of_the_product_is_an_overload_and_a_violation() {
    let trace = plant_miss(&Trace::simulate(140, &[]));
    let overflow = |_| Record::Dropped { peer: ACTUATOR_NODE, reason: DropReason::Overflow, count: 3 };
    for trace in
        [plant_late_hop(&trace, MISSED_PERIOD - 1, 1, 201_000), plant_evidence(&trace, MISSED_PERIOD, overflow)]
    {
        assert_eq!(get_causes(&trace.expect_violations(&[Check::Overload])), [MissCause::Overload]);
    }
}

/// A hop of the simulator takes up to 60 us, and the delay bound is 200 us.
#[test]
fn in_virtual_time_only_an_injected_delay_among_correct_nodes_explains_a_miss() {
    let link = |delay_us| format!("{{ kind = 'link', from = ['replica1'], to = ['replica0'], delay_us = {delay_us} }}");
    let liar = "{ kind = 'withhold', node = 'replica1' }";
    let cases = [
        (format!("fault = [{}]", link(140)), None),
        (format!("fault = [{}]", link(141)), Some(MissCause::LateHop)),
        (format!("fault = [{}, {}]", link(71), link(70)), Some(MissCause::LateHop)),
        (format!("fault = [{}, {liar}]", link(141)), None),
        ("fault = [{ kind = 'link', from = ['sensors'], delay_us = 190 }]".into(), None),
        ("fault = [{ kind = 'link', delay_us = 150, duration_ms = 60 }]".into(), None),
        ("load = [{ extra_step_us = 1200 }]".into(), None),
        ("load = [{ extra_step_us = 1201 }]".into(), Some(MissCause::SlowStep)),
        ("worker_count = 1\nload = [{ extra_step_us = 300 }]".into(), Some(MissCause::Overload)),
    ];
    for (keys, expected) in cases {
        let trace = plant_miss(&Trace::simulate_text(&format!("duration_ms = 140\nloop_count = 1\n{keys}")));
        let report = plant_late_hop(&trace, MISSED_PERIOD, 2, 201_000).create_report();
        let outcome = (get_causes(&report), report.violation_count);
        assert_eq!(
            outcome,
            (vec![expected.unwrap_or(MissCause::Overload)], expected.is_none().into()),
            "{keys}\n{report}"
        );
    }
}

#[test]
fn a_stall_that_lasts_until_the_end_explains_misses_only_on_a_real_machine() {
    let faults = [1, 2].map(|number| format!("at_ms = 51, kind = 'pause', node = 'replica{number}'"));
    let trace = Trace::simulate(100, &faults.each_ref().map(String::as_str));
    let entries = trace.get_entries().into_iter();
    let entries = entries.filter(|entry| !matches!(entry, Entry::Process { .. }));
    let trace = trace.replace_entries(entries);
    trace.expect_violations(&[Check::UnexplainedMiss]);
    let report = trace.edit_manifest(|manifest| manifest.driver = Driver::Run).expect_clean();
    assert_eq!(get_causes(&report), [MissCause::NodeStall]);
}

#[test]
fn on_a_real_machine_only_a_step_that_exceeds_its_time_is_slow() {
    // The overload causes recovery ballots, after which a step has 400 us.
    for (loop_count, step_us, cause) in [(24, 390, MissCause::Overload), (1, 1950, MissCause::SlowStep)] {
        let keys = format!("worker_count = 1\nload = [{{ extra_step_us = {step_us} }}]");
        let trace = Trace::simulate_text(&(format_scenario(40, loop_count, &[]) + &keys));
        let report = relabel_as_real_run(&trace).expect_clean();
        let step_causes: Vec<_> =
            get_causes(&report).into_iter().filter(|&cause| cause != MissCause::LateHop).collect();
        assert_eq!(step_causes, [cause], "{report}");
    }
}

#[test]
fn on_a_real_machine_a_short_step_that_waits_without_a_load_is_a_violation() {
    let load = "load = [{ extra_step_us = 1950 }]";
    let trace = Trace::simulate_text(&(format_scenario(40, 1, &[]) + load));
    let trace = trace.rewrite_records(|_, record, writer| match record {
        Record::LateStep { loop_id, period, .. } => {
            writer.push_record(&Record::LateStep { loop_id, period, duration: 1000 })
        }
        Record::LateHop { .. } => {}
        _ => writer.push_record(&record),
    });
    let trace = trace.edit_manifest(|manifest| manifest.scenario = manifest.scenario.replace(load, ""));
    assert_eq!(get_causes(&relabel_as_real_run(&trace).expect_violations(&[Check::Overload])), [MissCause::Overload]);
}

/// The simulator's hops take at most 60 us, so only the workers' own load makes them late.
#[test]
fn a_late_hop_of_a_busy_worker_excuses_no_miss_on_a_real_machine() {
    let keys = "worker_count = 1\nshard_count = 1\nshard_size = 512";
    let faults = ["kind = 'divergent_sensor'", "kind = 'equivocate', node = 'replica3'"];
    let mut violation_count = 0;
    for seed in 1..=8 {
        let trace = Trace::simulate_text(&format!("{}seed = {seed}\n{keys}", format_scenario(6, 256, &faults)));
        let report = relabel_as_real_run(&trace).create_report();
        assert!(!get_causes(&report).contains(&MissCause::LateHop), "no delay came from outside the nodes: {report}");
        violation_count += report.violation_count;
    }
    assert!(violation_count > 0, "no seed overloads the nodes");
}

/// A worker without busy polling has no [`Record::Busy`].
#[test]
fn a_miss_after_a_late_hop_of_a_busy_worker_on_a_shared_core_is_inconclusive() {
    let mut inconclusive_count = 0;
    let faults = ["kind = 'divergent_sensor'", "kind = 'equivocate', node = 'replica3'"];
    for seed in 1..=8 {
        let keys = format!("seed = {seed}\nworker_count = 1\nshard_count = 1\nshard_size = 512");
        let trace = Trace::simulate_text(&(format_scenario(6, 256, &faults) + &keys));
        let trace = trace.rewrite_records(|_, record, writer| match record {
            Record::Busy { .. } => {}
            _ => writer.push_record(&record),
        });
        let report = relabel_as_real_run(&trace).create_report();
        assert!(report.inconclusive_count + report.violation_count >= report.missed_count, "{report}");
        inconclusive_count += report.inconclusive_count;
    }
    assert!(inconclusive_count > 0, "no seed overloads the nodes");
}

#[test]
fn only_a_recent_measured_stall_of_the_host_excuses_a_late_hop() {
    let trace = relabel_as_real_run(&plant_miss(&Trace::simulate(140, &[])));
    let trace = plant_late_hop(&trace, MISSED_PERIOD, 1, 500_000);
    let plant_stall =
        |trace: &Trace, period| plant_evidence(trace, period, |_| Record::HostStall { duration: 1_500_000 });
    for trace in [&trace, &plant_stall(&trace, MISSED_PERIOD - 30)] {
        let report = trace.expect_clean();
        assert!(report.inconclusive_count == 1 && report.to_string().contains("Inconclusive: 1 of"), "{report}");
    }
    let report = plant_stall(&trace, MISSED_PERIOD).expect_clean();
    assert!(report.inconclusive_count == 0 && report.to_string().contains("took at least 1.5 ms"), "{report}");

    // The work that piles up during a stall is no violation, but a later overload is.
    let busy = plant_evidence(&trace, MISSED_PERIOD, |_| Record::Busy { duration: 300_000 });
    plant_stall(&busy, MISSED_PERIOD - 1).expect_clean();
    plant_stall(&busy, MISSED_PERIOD - 30).expect_violations(&[Check::Overload]);
}

#[test]
fn a_late_hop_without_a_measured_stall_is_inconclusive_in_a_deployment() {
    let trace = relabel_as_real_run(&plant_miss(&Trace::simulate(140, &[])));
    let trace = plant_late_hop(&trace, MISSED_PERIOD, 1, 500_000);
    let shards = trace.setup.cluster.get_shards_of(0).cloned().collect();
    let deployment = Deployment { shards, ..Deployment::default() };
    let trace = trace.edit_manifest(|manifest| manifest.deployment = Some(deployment));
    assert_eq!(trace.create_report().inconclusive_count, 1);
    let trace = plant_evidence(&trace, MISSED_PERIOD, |_| Record::HostStall { duration: 1_500_000 });
    let report = trace.create_report();
    assert_eq!((report.missed_count, report.inconclusive_count), (1, 0), "{report}");
}

#[test]
fn a_hop_that_is_late_beyond_the_work_of_its_nodes_is_no_violation_on_a_real_machine() {
    let trace = relabel_as_real_run(&plant_miss(&Trace::simulate(140, &[])));
    let trace = plant_evidence(&trace, MISSED_PERIOD, |_| Record::Busy { duration: 300_000 });
    let plant_hop = |duration| plant_late_hop(&trace, MISSED_PERIOD, 1, duration);
    assert_eq!(get_causes(&plant_hop(500_000).expect_violations(&[Check::Overload])), [MissCause::Overload]);
    assert_eq!(get_causes(&plant_hop(501_000).expect_clean()), [MissCause::LateHop]);
}

#[test]
fn a_long_time_without_entries_counts_as_unrecorded() {
    let trace = Trace::simulate(100, &[]);
    for day_count in [7_u64, 400] {
        let duration = format!("duration_ms = {}", day_count * 86_400_000);
        let edited = trace
            .edit_manifest(|manifest| manifest.scenario = manifest.scenario.replace("duration_ms = 100", &duration));
        let mut monitor = Monitor::new(&edited.setup, None, 0).unwrap();
        edited.get_entries().into_iter().for_each(|entry| monitor.push_entry(entry).unwrap());
        let report = monitor.finish_report().unwrap();
        assert_eq!(report.applied_count + report.missed_count + report.unrecorded_count, day_count * 43_200_000);
        assert!(report.missed_count < 40_000 && report.violation_count > 0, "{report}");
    }
}

#[test]
fn a_step_that_does_not_fit_is_attributed_to_the_execution() {
    let trace = Trace::simulate_text(&(format_scenario(40, 1, &[]) + "load = [{ extra_step_us = 1950 }]"));
    let report = trace.expect_clean();
    assert_eq!(get_causes(&report), [MissCause::SlowStep]);
    assert!(
        report.miss_attribution.iter().all(|attribution| attribution.stage == Stage::Execution),
        "{:?}",
        report.miss_attribution
    );
}

#[test]
fn a_second_faulty_replica_and_a_stopped_actuator_are_named() {
    let faults = [
        "at_ms = 0, kind = 'crash', node = 'replica0'",
        "at_ms = 20, duration_ms = 20, kind = 'pause', node = 'replica2'",
        "at_ms = 100, duration_ms = 10, kind = 'pause', node = 'actuators'",
    ];
    let report = Trace::simulate(140, &faults).expect_clean();
    assert_eq!((report.miss_causes[&MissCause::FaultLimit], report.miss_causes[&MissCause::ActuatorDown]), (10, 5));
    let get_count = |node| {
        report
            .miss_attribution
            .iter()
            .filter(|attribution| attribution.node == node)
            .map(|attribution| attribution.missed_count)
            .sum()
    };
    assert_eq!((get_count("replica2"), get_count("actuators")), (10u64, 5u64), "{:?}", report.miss_attribution);
    assert_eq!(report.consecutive_miss_max, 10);
}

/// The partition makes the stall, and the edited manifest hides it. Two replicas repeat one step every 10 periods.
#[test]
fn repeated_aborts_of_one_step_do_not_explain_a_stall_of_over_250_periods() {
    for failure in [StepFailure::Crash, StepFailure::Timeout] {
        let partition = "at_ms = 20, kind = 'partition', sides = [['replica0', 'replica1'], ['replica2', 'replica3']]";
        let trace = Trace::simulate(700, &[partition]);
        let trace = trace.edit_manifest(|manifest| manifest.scenario = format_scenario(700, 1, &[]));
        let mut planted_blocks = BTreeSet::new();
        let trace = trace.rewrite_records(|origin, record, writer| {
            writer.push_record(&record);
            let is_affected = origin.period >= 10 && [0, 1].map(get_replica_node).contains(&origin.node);
            if is_affected && planted_blocks.insert((origin.node, origin.period / 10)) {
                let period = trace.first_period + 10;
                writer.push_record(&Record::StepFailed { loop_id: 0, period, failure, cause: b"" });
                writer.push_record(&Record::Restarted { loop_id: 0, cause: RestartCause::StepFailed });
            }
        });
        assert!(planted_blocks.len() > 4, "{planted_blocks:?}");
        for trace in [relabel_as_real_run(&trace), trace] {
            let report = trace.create_report();

            assert!(
                report.violations.iter().any(|violation| violation.check == Check::RecoveryTime),
                "{failure:?}\n{report}"
            );
            assert!(report.miss_causes[&MissCause::StepFailed] >= 250, "{failure:?}\n{report}");
        }
    }
}

/// A step that never finishes keeps the loop from starting, and time 0 then falls between two of its failures.
#[test]
fn a_step_that_timed_out_before_time_0_explains_the_first_misses() {
    let trace = Trace::simulate(700, &["kind = 'fail_step', failure = 'timeout'"]);
    let mut entries = trace.get_entries();
    entries.retain(|entry| !matches!(entry, Entry::Start { .. }));
    let is_late = |entry: &Entry| matches!(*entry, Entry::Block { node, bytes, .. } if trace.get_origin(node, bytes).period >= 199);
    entries.insert(entries.iter().position(is_late).unwrap(), Entry::Start { first_period: trace.first_period + 200 });
    let trace =
        trace.replace_entries(entries).edit_manifest(|manifest| manifest.scenario = format_scenario(300, 1, &[]));
    assert_eq!(Vec::from_iter(trace.expect_clean().miss_causes), [(MissCause::StepFailed, 150)]);
}

#[test]
fn a_stall_of_a_shared_core_excuses_only_a_recent_recorded_delay() {
    let missed = relabel_as_real_run(&plant_miss(&Trace::simulate(140, &[])));
    let plant_stall = |trace: &Trace, period| {
        let (mut entries, at) = (trace.get_entries(), (trace.first_period + period) * PERIOD_NS + 1_600_000);
        entries.insert(entries.len() - 1, Entry::HostStall { core: 3, duration: 1_500_000, at });
        trace.replace_entries(entries)
    };
    plant_stall(&missed, MISSED_PERIOD).expect_violations(&[Check::UnexplainedMiss]);

    let late = plant_late_hop(&missed, MISSED_PERIOD, 1, 500_000);
    assert_eq!(plant_stall(&late, MISSED_PERIOD - 30).expect_clean().inconclusive_count, 1);
    let report = plant_stall(&late, MISSED_PERIOD).expect_clean();
    assert_eq!((report.inconclusive_count, report.host_stalls.total_us), (0, 1500));
    assert!(report.to_string().contains("The host stalled: it took at least 1.5 ms"), "{report}");

    let busy = plant_evidence(&late, MISSED_PERIOD, |_| Record::Busy { duration: 400_000 });
    plant_stall(&busy, MISSED_PERIOD - 30).expect_violations(&[Check::Overload]);
    assert_eq!(get_causes(&plant_stall(&busy, MISSED_PERIOD).expect_clean()), [MissCause::NodeStall]);
}

#[test]
fn the_pause_of_an_actuator_node_does_not_count_towards_the_replicas_recovery() {
    // With early votes, the node's backlog costs a period directly after the pause.
    let pause = "{ at_ms = 172.7, duration_ms = 600, kind = 'pause', node = 'actuators' }";
    let scenario = format!("duration_ms = 1000\nloop_count = 5\nearly_votes = true\nfault = [{pause}]");
    let report = Trace::simulate_text(&scenario).create_report();
    assert!(report.missed_count > report.miss_causes[&MissCause::ActuatorDown], "{report}");
    assert!(report.violations.iter().all(|violation| violation.check != Check::RecoveryTime), "{report}");
}

/// The partition lasts for more periods than the checker keeps frames.
#[test]
fn a_time_offer_from_before_a_long_stall_is_no_forged_command() {
    let faults = [
        "kind = 'link', at_ms = 10, from = ['sensors'], loss = 1",
        "kind = 'link', at_ms = 100, loss = 0.7",
        "kind = 'restart', at_ms = 245, repeat_ms = 882, node = 'replica0'",
        "kind = 'restart', at_ms = 537, node = 'replica3'",
        "kind = 'partition', at_ms = 2228, duration_ms = 9000, sides = [['replica0', 'replica1'], ['replica2', 'replica3']]",
    ];
    for seed in 1..=6 {
        let faults = faults.map(|fault| format!("{{ {fault} }}")).join(",");
        let settings =
            "duration_ms = 13000\nloop_count = 16\ncontroller = 'droop'\nload = [{ at_ms = 50, extra_step_us = 300 }]";
        let report = Trace::simulate_text(&format!("seed = {seed}\n{settings}\nfault = [{faults}]")).create_report();
        assert!(
            report.violations.iter().all(|violation| violation.check != Check::FrameOrigin),
            "seed={seed}\n{report}"
        );
    }
}
