//! Faults of the sensor and actuator nodes. The checker shows that no period is applied twice or late.

use crate::fixture::*;
use quorumloop_analysis::report::MissCause;
use quorumloop_engine::{REFUSAL_STARTUP_PERIODS, Record};
use quorumloop_scenario::{ACTUATOR_NODE, SENSOR_NODE, get_node_name};

const OFFSETS_US: [i64; 8] = [700, -700, 5000, -5000, 100_000, -100_000, 3_600_000_000, -3_600_000_000];

fn format_clock_step(node: &str, offset_us: i64, times: &str) -> String {
    format!("kind = 'clock_offset', node = '{node}', offset_us = {offset_us}, {times}")
}

#[test]
fn a_sensor_restart_makes_inputs_stale_but_costs_no_deadline() {
    let run =
        Run::simulate("duration_ms = 100", &["kind = 'crash', node = 'sensors', at_ms = 10.01, duration_ms = 30"]);
    let run = run.expect_no_miss();
    // 15 periods, and 3 to 9 for the start of the process.
    assert!((17..=24).contains(&run.report.stale_input_count), "{run}");
}

#[test]
fn an_actuator_restart_costs_only_the_periods_in_which_it_is_down_or_starting() {
    // Before and after the period's application.
    for at_ms in [10.05, 10.9] {
        let run =
            Run::simulate("duration_ms = 60", &[format!("kind = 'restart', node = 'actuators', at_ms = {at_ms}")]);
        run.expect_misses(MissCause::ActuatorDown, 5..14 + REFUSAL_STARTUP_PERIODS);
    }
}

#[test]
fn a_paused_actuator_applies_none_of_the_votes_that_waited() {
    let run = Run::simulate("duration_ms = 80", &["kind = 'pause', node = 'actuators', at_ms = 10, duration_ms = 40"]);
    let run = run.expect_misses(MissCause::ActuatorDown, 5..26);
    let signals = run.get_records(ACTUATOR_NODE).filter_map(|(_, record)| match record {
        Record::Missed { period_count, .. } => Some(period_count),
        _ => None,
    });
    assert_eq!((signals.sum::<i64>() as u64, run.report.missed_count), (20, 20));
}

#[test]
fn a_step_of_the_sensors_clock_costs_no_deadline_and_almost_no_input() {
    for offset_us in OFFSETS_US {
        let fault = format_clock_step("sensors", offset_us, "at_ms = 10.3, duration_ms = 40");
        let run = Run::simulate("duration_ms = 100", &[fault]).expect_no_miss();
        assert!(run.get_clock_offsets(SENSOR_NODE).any(|offset| offset == 1000 * offset_us));
        assert!(run.report.stale_input_count <= u64::from(offset_us != 700), "{run}");
    }
}

#[test]
fn a_step_of_the_actuators_clock_never_repeats_a_period_or_extends_a_deadline() {
    for offset_us in OFFSETS_US {
        let fault = format_clock_step("actuators", offset_us, "at_ms = 10.3, duration_ms = 40");
        let run = Run::simulate("duration_ms = 200", &[fault]);
        assert!(run.get_clock_offsets(ACTUATOR_NODE).any(|offset| offset == 1000 * offset_us));
        assert!(run.report.latency_us.max < 2000);
        run.expect_no_miss();
    }
}

#[test]
fn an_actuator_that_starts_ahead_by_most_of_a_period_recovers_after_the_correction() {
    // The old clock's deadline then lies among the times at which quorums arrive.
    let faults = [
        format_clock_step("actuators", 1765, "duration_ms = 40"),
        "kind = 'restart', node = 'actuators', at_ms = 10".into(),
    ];
    let run = Run::simulate("duration_ms = 1600", &faults).expect_misses(MissCause::ActuatorDown, 5..60);
    assert!(run.report.missed_count <= 30, "{run}");
}

#[test]
fn all_nodes_recover_from_a_common_clock_step() {
    for offset_us in [-100_000, 100_000] {
        let format_step = |node| format_clock_step(&get_node_name(node), offset_us, "at_ms = 10, duration_ms = 600");
        let run = Run::simulate("duration_ms = 1240", &Vec::from_iter((0..6).map(format_step)));
        let recovered_period = 305 + RECOVERY_PERIODS_MAX;
        let applied_periods =
            run.get_records(ACTUATOR_NODE).filter(|(_, record)| matches!(record, Record::Applied { .. }));
        assert_eq!(
            applied_periods.filter(|(period, _)| (255..305).contains(period)).count(),
            50,
            "no service on the wrong clock"
        );
        assert!(run.report.missed_periods.iter().all(|missed| missed.period < recovered_period), "{run}");
    }
}
