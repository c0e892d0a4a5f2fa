//! Operator commands in simulated runs, and trips that must outlast restarts.

use crate::fixture::{Trace, create_registry, format_scenario};
use quorumloop_testbed::report::Check;
use quorumloop_testbed::scenario::Scenario;

const STANDBY: f32 = 0.0;
const RUN: f32 = 1.0;
const TRIP: f32 = 3.0;
const LIAR: [&str; 2] = ["kind = 'equivocate', node = 'replica1'", "kind = 'false_output', node = 'replica1'"];

/// Each of `commands` is the content of an inline TOML table.
fn format_commands(duration_ms: u32, faults: &[&str], commands: &[&str]) -> String {
    let commands: String = commands.iter().map(|command| format!("{{ {command} }},")).collect();
    format!("{}command = [{commands}]\n", format_scenario(duration_ms, 1, faults))
}

/// Returns each period in which the mode at the actuator changes, and the new mode. The run must have no miss.
fn find_mode_changes(duration_ms: u32, faults: &[&str], commands: &[&str]) -> Vec<(i64, f32)> {
    let trace = Trace::simulate_text(&format_commands(duration_ms, faults, commands));
    assert_eq!(trace.expect_clean().missed_count, 0, "{faults:?}");
    let mut modes: Vec<_> =
        trace.get_actuations().iter().map(|actuation| (actuation.period, actuation.setpoints[2])).collect();
    modes.dedup_by_key(|(_, mode)| *mode);
    modes
}

#[test]
fn a_command_takes_effect_at_its_activation_and_expires_whatever_one_replica_does() {
    let command = "at_ms = 40, duration_ms = 60, values = [0, 0, 0], fallback = [100, 0, 1]";
    let crash = ["kind = 'crash', node = 'replica2'"];
    for faults in [&[][..], &LIAR, &crash, &["kind = 'withhold', node = 'replica0'"]] {
        assert_eq!(find_mode_changes(140, faults, &[command]), [(0, RUN), (20, STANDBY), (50, RUN)], "{faults:?}");
    }
}

#[test]
fn a_command_that_only_one_replica_reports_has_no_effect() {
    let command = "at_ms = 20, values = [0, 0, 3], to = ['replica1']";
    for faults in [&[][..], &LIAR, &["kind = 'crash', node = 'replica2'"]] {
        assert_eq!(find_mode_changes(600, faults, &[command]), [(0, RUN)], "{faults:?}");
    }
}

#[test]
fn an_old_sequence_number_has_no_effect_after_every_replica_has_restarted() {
    let restart =
        |index: u32| format!("at_ms = {}, kind = 'restart', node = 'replica{index}', disk = 'empty'", 60 + 150 * index);
    let restarts = [0, 1, 2, 3].map(restart);
    let commands = ["at_ms = 20, sequence = 7, values = [0, 0, 0]", "at_ms = 700, sequence = 7, values = [0, 0, 1]"];
    assert_eq!(find_mode_changes(760, &restarts.each_ref().map(String::as_str), &commands), [(0, RUN), (10, STANDBY)]);
}

#[test]
fn a_command_that_is_due_in_an_outage_takes_effect_after_it() {
    let outage = "at_ms = 20, duration_ms = 60, kind = 'partition', sides = [['replica0', 'replica1'], ['replica2', 'replica3']]";
    let trace = Trace::simulate_text(&format_commands(300, &[outage], &["at_ms = 40, values = [0, 0, 3]"]));
    assert!(trace.expect_clean().missed_count >= 30);
    let first_applied =
        trace.get_actuations().into_iter().find(|actuation| actuation.period > 20 && actuation.is_applied).unwrap();
    assert_eq!(first_applied.setpoints[2], TRIP);
}

#[test]
fn the_checker_rejects_a_decided_command_that_the_operator_did_not_issue() {
    let trace = Trace::simulate_text(&format_commands(60, &[], &["at_ms = 20, values = [500, 0, 1]"]));
    let edited = trace.edit_manifest(|manifest| manifest.scenario = manifest.scenario.replace("500", "501"));
    assert_eq!(edited.expect_violations(&[Check::FrameOrigin]).violations[0].period, 10);
}

#[test]
fn an_invalid_command_in_a_scenario_is_named() {
    for (command, expected) in [
        ("values = [2501, 0, 1]", "active_power_kw = 2501 is out of range"),
        ("values = [0, 0, 1], fallback = [0]", "fallback = [0.0]: expected one number for each of"),
        ("values = [0, 0, 1], sequence = 0", "sequence = 0"),
        ("values = [0, 0, 1], to = ['sensors']", "not a replica"),
    ] {
        let error = Scenario::parse(&format_commands(60, &[], &[command]), "test", &create_registry()).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn a_trip_stays_latched_through_a_new_epoch_from_old_disks_and_an_actuator_restart() {
    let replicas =
        [0, 1, 2, 3].map(|replica| format!("at_ms = 100, kind = 'restart', node = 'replica{replica}', disk = 'old'"));
    let replicas = replicas.each_ref().map(String::as_str);
    let actuator = ["at_ms = 100, kind = 'restart', node = 'actuators'"];
    // After its expiry the command asks for power again, so only the latch keeps the site off.
    let command = "at_ms = 20, duration_ms = 20, values = [0, 0, 3], fallback = [500, 0, 1]";
    for (faults, epoch_count) in
        [(replicas.to_vec(), 1), (actuator.to_vec(), 0), ([&replicas[..], &actuator].concat(), 1)]
    {
        let trace = Trace::simulate_text(&format_commands(700, &faults, &[command]));
        let report = trace.expect_clean();
        assert!(report.missed_count > 0 && report.discontinuities.len() == epoch_count, "{report}");
        let actuations = trace.get_actuations();
        for actuation in actuations.iter().filter(|actuation| actuation.period >= 10) {
            assert!(actuation.setpoints[..2] == [0.0; 2] && actuation.setpoints[2] != RUN, "{actuation:?}");
        }
        let last = actuations.last().unwrap();
        assert!(last.is_applied && last.setpoints[2] == TRIP, "{last:?}");
    }
}
