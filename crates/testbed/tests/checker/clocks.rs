//! The checker, `replay` and `export` on runs whose clocks step.

use crate::fixture::{PERIOD_NS, Trace, create_registry};
use quorumloop_analysis::export::export_directory;
use quorumloop_analysis::manifest::Driver;
use quorumloop_analysis::replay::{Request, replay_directory};
use quorumloop_analysis::report::{Check, MissCause, Violation};
use quorumloop_engine::{Clock, Record};
use quorumloop_scenario::{ACTUATOR_NODE, get_node_name};
use serde_json::Value;

/// Steps all clocks for good in period 10.
fn simulate_common_step(duration_ms: u32, offset_us: i64) -> Trace {
    let format_step =
        |node| format!("at_ms = 20, kind = 'clock_offset', node = '{}', offset_us = {offset_us}", get_node_name(node));
    let faults = Vec::from_iter((0..6).map(format_step));
    Trace::simulate(duration_ms, &Vec::from_iter(faults.iter().map(String::as_str)))
}

#[test]
fn an_actuator_that_is_silent_while_an_offset_persists_is_a_violation() {
    let actuator_step =
        Trace::simulate(700, &["at_ms = 20, kind = 'clock_offset', node = 'actuators', offset_us = -37e6"]);
    for trace in [simulate_common_step(700, -37_000_000), simulate_common_step(700, 37_000_000), actuator_step] {
        trace.expect_clean();
        let is_call = |record: &Record| matches!(record, Record::Applied { .. } | Record::Missed { .. });
        let silent = trace.remove_records(|origin, record| (140..150).contains(&origin.period) && is_call(record));
        let report = silent.ignore_feedback().expect_violations(&[Check::MissSignal, Check::UnexplainedMiss]);
        assert_eq!(report.violation_count, 20);
    }
}

#[test]
fn a_move_of_a_stalled_actuators_timeline_skips_a_period_at_the_start_of_the_stall() {
    let partition = "at_ms = 10, kind = 'partition', sides = [['replica0', 'replica1'], ['replica2', 'replica3']]";
    // Both moves are below half of a period, so the actuator renumbers no period, but their sum is above that.
    // It stalls after period 20, and signals the misses of the next 10 periods at once, after the second move.
    let trace = Trace::simulate(100, &[partition]).rewrite_records(|origin, record, writer| {
        if origin.node == ACTUATOR_NODE && origin.period >= 10 && writer.find_block().is_none() {
            let delay = if (21..30).contains(&origin.period) { (30 - origin.period) * PERIOD_NS } else { 0 };
            let shift = -PERIOD_NS * if origin.period <= 20 { 3 } else { 7 } / 10;
            let clock = Clock { now: origin.clock.now + delay + shift, monotonic: origin.clock.monotonic + delay };
            writer.start_shifted_block(clock, shift);
        }
        writer.push_record(&record);
    });
    let trace = trace.ignore_feedback();
    trace.expect_violations(&[]);
    // The move excuses no period at the end of the stall. Each rewritten block needs its shift again.
    let silent = trace.rewrite_records(|origin, record, writer| {
        let shift = origin.clock.get_offset() - trace.setup.manifest.monotonic_offset.unwrap();
        if origin.node == ACTUATOR_NODE && writer.find_block().is_none() {
            writer.start_shifted_block(origin.clock, shift);
        }
        if !matches!(record, Record::Missed { first_period, .. } if first_period == trace.first_period + 28) {
            writer.push_record(&record);
        }
    });
    assert_eq!(silent.expect_violations(&[Check::MissSignal]).violation_count, 1);
}

#[test]
fn a_miss_long_after_a_common_step_has_no_excuse() {
    let is_removed = |period, record: &Record| period == 340 && matches!(record, Record::Applied { .. });
    let trace =
        simulate_common_step(700, -37_000_000).remove_records(|origin, record| is_removed(origin.period, record));
    trace.ignore_feedback().expect_violations(&[Check::MissSignal, Check::UnexplainedMiss]);
}

#[test]
fn an_application_that_is_in_time_only_on_the_actuators_own_timeline_is_a_violation() {
    // The actuator's records are unchanged, but the ticks of its voters came 5 periods earlier in elapsed time.
    let trace = simulate_common_step(100, -1_000_000).rewrite_records(|origin, record, writer| {
        if origin.node > ACTUATOR_NODE && writer.find_block().is_none() {
            writer.start_block(Clock { monotonic: origin.clock.monotonic - 5 * PERIOD_NS, ..origin.clock });
        }
        writer.push_record(&record);
    });
    let report = trace.create_report();
    let is_late =
        |violation: &Violation| violation.check == Check::Deadline && violation.detail.contains("10000 us behind");
    assert!(report.violations.iter().any(is_late), "{report}");
}

#[test]
fn replay_and_export_count_elapsed_periods_across_a_jump() {
    // Replicas that all start without their disks take the time of their wall clocks.
    let faults = (0..4).flat_map(|replica| {
        let step = "at_ms = 10, duration_ms = 1e6, kind = 'clock_offset', offset_us = 3.6e9";
        [step, "at_ms = 20, kind = 'restart', disk = 'empty'"].map(|keys| format!("{keys}, node = 'replica{replica}'"))
    });
    let faults = Vec::from_iter(faults);
    let trace = Trace::simulate(400, &Vec::from_iter(faults.iter().map(String::as_str)));
    let (directory, report) = (trace.write_directory(), trace.expect_clean());
    let request = Request { loop_id: 0, period: Some(150), csv_path: None };
    let replay = replay_directory(directory.path(), &create_registry(), request).unwrap();
    // The steps that wait for feedback are executed, but not applied.
    let step_count = report.applied_count + report.miss_causes[&MissCause::Latched];
    assert!(replay.summary.reproduced_count.abs_diff(step_count) <= 2, "{}\n{report}", replay.summary);
    let explanation = replay.explanation.unwrap();
    assert!(explanation.contains("applied after 2") && explanation.contains("decided slot"), "{explanation}");

    let mut export = Vec::new();
    export_directory(directory.path(), &create_registry(), None, &mut export).unwrap();
    let lines = serde_json::Deserializer::from_slice(&export).into_iter::<Value>().map(Result::unwrap);
    let applied = Vec::from_iter(lines.filter(|line| line["type"] == "applied"));
    assert_eq!(applied.len() as u64, report.applied_count);
    assert!(
        applied.iter().all(|line| line["period"].as_i64() == line["time_us"].as_i64().map(|time_us| time_us / 2000))
    );
}

#[test]
fn replay_gives_the_time_of_day_of_the_wall_clock() {
    let explain_period = |trace: &Trace, period| {
        let deployment =
            trace.edit_manifest(|manifest| (manifest.driver, manifest.monotonic_offset) = (Driver::Run, None));
        let request = Request { loop_id: 0, period: Some(period), csv_path: None };
        let replay = replay_directory(deployment.write_directory().path(), &create_registry(), request).unwrap();
        replay.explanation.unwrap().split(['(', ')']).nth(1).unwrap().to_owned()
    };
    // After a step back by 50 periods, each time of day of those periods occurs again.
    let trace = simulate_common_step(200, -100_000);
    assert_eq!(explain_period(&trace, 55), explain_period(&trace, 5));
    assert_ne!(explain_period(&trace, 56), explain_period(&trace, 5));
}

#[test]
fn a_recording_with_wall_clock_times_has_unverified_deadlines_instead_of_violations() {
    let trace = Trace::simulate(100, &["at_ms = 20, kind = 'clock_offset', node = 'actuators', offset_us = -5000"]);
    let trace = trace.rewrite_records(|origin, record, writer| {
        if origin.node == ACTUATOR_NODE && origin.period >= 10 && writer.find_block().is_none() {
            writer.start_block(Clock { now: origin.clock.now - 5_000_000, ..origin.clock });
        }
        writer.push_record(&record);
    });
    assert!(trace.create_report().violation_count > 0);
    assert!(trace.edit_manifest(|manifest| manifest.has_timeline = false).expect_violations(&[]).unverified_count > 0);
}

#[test]
fn a_clock_fault_exempts_a_replica_from_no_check() {
    for offset_us in [0, -37_000_000, 37_000_000] {
        let format_step =
            |node| format!("kind = 'clock_offset', node = '{}', offset_us = {offset_us}", get_node_name(node));
        let mut faults = Vec::from_iter((0..6).map(format_step));
        faults.push("at_ms = 600, duration_ms = 10, kind = 'crash', node = 'replica0'".into());
        let trace = Trace::simulate(760, &Vec::from_iter(faults.iter().map(String::as_str)));
        trace.expect_clean();
        let expect_detail = |trace: Trace, expected: &str| {
            let report = trace.create_report();
            assert!(report.violations.iter().any(|it| it.detail.contains(expected)), "{offset_us}: {report}");
        };

        // The restarted replica claims the slots that it replays as its outputs.
        let early = trace.edit_records(|origin, record| match record {
            Record::Decision(decision) if origin.period > 300 => decision.is_output = true,
            _ => {}
        });
        expect_detail(early, "in which it may have voted before");
        let silent = trace.edit_records(|origin, record| match record {
            Record::Decision(decision) if origin.period == 290 => decision.is_output = false,
            _ => {}
        });
        expect_detail(silent, "for which it was not voting");
        // The order of slots has a check of its own, and the last periods have no slot after them.
        let undecided =
            trace.remove_records(|origin, record| origin.period >= 379 && matches!(record, Record::Decision(_)));
        expect_detail(undecided, "no correct replica decided this period");
    }
}
