//! Operator commands in simulated runs, and trips that must outlast restarts.

use crate::fixture::{Trace, create_registry, format_scenario};
use quorumloop_analysis::report::Check;
use quorumloop_scenario::Scenario;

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
fn a_recorded_scenario_may_have_a_fractional_mode() {
    let text = format_commands(60, &[], &["values = [0, 0, 0.5]"]);
    let scenario = Scenario::parse_recorded(&text, create_registry().get("inverter").unwrap()).unwrap();
    assert_eq!(scenario.commands.len(), 1);
}

#[test]
fn an_invalid_command_in_a_scenario_is_named() {
    for (command, expected) in [
        ("values = [2501, 0, 1]", "active_power_kw = 2501 is out of range"),
        ("values = [0, 0, 1], fallback = [0]", "fallback = [0.0]: expected one number for each of"),
        ("values = [0, 0, 0.5]", "mode = 0.5 is not an integer"),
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
    // Of a state without the trip, the actuator node applies only trips. Once both have forgotten it, it continues as that of the unknown state.
    for (faults, epoch_count, last_call) in [
        (replicas.to_vec(), 1, (true, TRIP)),
        (actuator.to_vec(), 0, (true, TRIP)),
        ([&replicas[..], &actuator].concat(), 1, (true, 4.0)),
    ] {
        let trace = Trace::simulate_text(&format_commands(700, &faults, &[command]));
        let report = trace.expect_clean();
        assert!(report.missed_count > 0 && report.discontinuities.len() == epoch_count, "{report}");
        let actuations = trace.get_actuations();
        for actuation in actuations.iter().filter(|actuation| actuation.period >= 10) {
            assert!(actuation.setpoints[..2] == [0.0; 2] && actuation.setpoints[2] != RUN, "{actuation:?}");
        }
        let last = actuations.last().unwrap();
        assert_eq!((last.is_applied, last.setpoints[2]), last_call);
    }
}

/// Kills all replicas at `at_ms`. Each restarts with its entry of `disks`.
fn format_power_loss(at_ms: u32, disks: [&str; 4]) -> Vec<String> {
    let format_restart =
        |(replica, disk)| format!("kind = 'restart', node = 'replica{replica}', at_ms = {at_ms}, disk = '{disk}'");
    disks.into_iter().enumerate().map(format_restart).collect()
}

fn simulate_commands(duration_ms: u32, faults: &[String], commands: &[&str]) -> Trace {
    Trace::simulate_text(&format_commands(
        duration_ms,
        &faults.iter().map(String::as_str).collect::<Vec<_>>(),
        commands,
    ))
}

/// Returns the distinct modes that the actuator applied from `first_period` on.
fn list_applied_modes(trace: &Trace, first_period: i64) -> Vec<f32> {
    let actuations = trace.get_actuations();
    let applied = actuations.iter().filter(|actuation| actuation.is_applied && actuation.period >= first_period);
    let mut modes: Vec<_> = applied.map(|actuation| actuation.setpoints[2]).collect();
    modes.dedup();
    modes
}

const STANDBY_AT_40_MS: &str = "at_ms = 40, values = [0, 0, 0]";

#[test]
fn a_command_survives_a_power_loss_12_ms_later_with_one_lost_disk() {
    for disk in ["intact", "empty", "old", "corrupt"] {
        let trace =
            simulate_commands(500, &format_power_loss(52, [disk, "intact", "intact", "intact"]), &[STANDBY_AT_40_MS]);
        assert_eq!(trace.expect_clean().discontinuities.len(), 1, "{disk}");
        assert_eq!(list_applied_modes(&trace, 27), [STANDBY], "{disk}");
    }
}

#[test]
fn standby_stays_in_force_after_all_replicas_were_down_for_1_s() {
    let faults =
        [0, 1, 2, 3].map(|index| format!("kind = 'crash', node = 'replica{index}', at_ms = 1100, duration_ms = 1000"));
    let trace = simulate_commands(3000, &faults, &["at_ms = 1010, values = [0, 0, 0]"]);
    trace.expect_clean();
    assert_eq!(list_applied_modes(&trace, 0), [RUN, STANDBY]);
    assert_eq!(list_applied_modes(&trace, 1050 + 250), [STANDBY]);
}

#[test]
fn a_lost_command_is_not_delivered_again_and_is_a_violation_if_the_disks_were_intact() {
    let trace = simulate_commands(500, &format_power_loss(52, ["old"; 4]), &[STANDBY_AT_40_MS]);
    trace.expect_clean();
    assert_eq!(list_applied_modes(&trace, 27).last(), Some(&RUN));
    let edited = trace.edit_manifest(|manifest| manifest.scenario = manifest.scenario.replacen("'old'", "'intact'", 3));
    assert_eq!(edited.expect_violations(&[Check::CommandLost]).violation_count, 1);
    for version in 0..=trace.setup.cluster.program.get_description().version {
        let of_other_controller = edited.edit_manifest(|manifest| {
            manifest.controller_fingerprint[0] ^= 1;
            manifest.controller.as_mut().unwrap().version = version;
        });
        assert_eq!(of_other_controller.create_report().violation_count, 1, "version {version}");
    }
}

#[test]
fn a_command_that_no_disk_has_saved_was_never_confirmed() {
    let full_disks = (0..4).map(|replica| format!("kind = 'full_disk', node = 'replica{replica}', duration_ms = 100"));
    let faults: Vec<_> = full_disks.chain(format_power_loss(52, ["intact"; 4])).collect();
    let trace = simulate_commands(500, &faults, &[STANDBY_AT_40_MS]);
    trace.expect_clean();
    assert_eq!(list_applied_modes(&trace, 27).last(), Some(&RUN));
}

#[test]
fn an_expired_command_returns_to_the_one_before_it() {
    let commands = ["at_ms = 20, values = [0, 0, 0]", "at_ms = 40, duration_ms = 30, values = [-200, 0, 1]"];
    assert_eq!(find_mode_changes(100, &[], &commands), [(0, RUN), (10, STANDBY), (20, RUN), (35, STANDBY)]);
}

#[test]
fn a_trip_takes_effect_whatever_is_issued_while_it_is_pending() {
    let trip = "at_ms = 40, sequence = 2, values = [0, 0, 3]";
    for (at_ms, sequence) in [(38, 1), (40, 3), (42, 3)] {
        let other = format!("at_ms = {at_ms}, sequence = {sequence}, values = [100, 0, 1]");
        let changes = find_mode_changes(100, &[], &[trip, &other]);
        assert_eq!(changes, [(0, RUN), (20, TRIP)], "{at_ms}");
    }
}

#[test]
fn a_command_takes_effect_after_all_clocks_have_stepped_back() {
    let nodes = ["sensors", "actuators", "replica0", "replica1", "replica2", "replica3"];
    let faults = nodes.map(|node| format!("kind = 'clock_offset', node = '{node}', at_ms = 20, offset_us = -1000000"));
    let trace = simulate_commands(2200, &faults, &["at_ms = 2000, values = [0, 0, 0]"]);
    trace.expect_clean();
    assert_eq!(list_applied_modes(&trace, 0).last(), Some(&STANDBY));
}

#[test]
fn a_later_table_overrides_an_earlier_one_of_the_same_time() {
    let commands = ["at_ms = 40, values = [100, 0, 1]", "at_ms = 40, loops = [0], values = [0, 0, 0]"];
    assert_eq!(find_mode_changes(60, &[], &commands), [(0, RUN), (20, STANDBY)]);
}

#[test]
fn no_sequence_number_locks_out_a_command_without_one() {
    let commands = ["at_ms = 20, sequence = 9223372036854775807, values = [0, 0, 0]", "at_ms = 40, values = [0, 0, 1]"];
    assert_eq!(find_mode_changes(60, &[], &commands), [(0, RUN), (10, STANDBY), (20, RUN)]);
}

#[test]
fn an_outdated_sequence_does_not_replace_a_command_that_was_pending_at_its_arrival() {
    // The second command reaches only replicas that do not have the first.
    let commands = [
        "at_ms = 40, sequence = 10, values = [0, 0, 0], to = ['replica0', 'replica1']",
        "at_ms = 42, sequence = 9, values = [100, 0, 1], to = ['replica2', 'replica3']",
    ];
    assert_eq!(find_mode_changes(100, &[], &commands), [(0, RUN), (20, STANDBY)]);
}

#[test]
fn commands_that_reached_one_replica_each_do_not_hold_back_another() {
    // The other command is after all of them, after those of its own activation, or between them.
    let cases = [([20, 22], TRIP, 0), ([20, 22], STANDBY, 16), ([40, 40], TRIP, 7), ([40, 42], STANDBY, 16)];
    for (activations_ms, mode, delay_max) in cases {
        for (faults, replica_count) in [(&[][..], 4), (&["kind = 'crash', node = 'replica3'"], 3)] {
            let format_command = |index: usize| {
                let (at_ms, sequence, replica) = (activations_ms[index % 2], 1 + index, index / 2);
                format!("at_ms = {at_ms}, sequence = {sequence}, values = [{index}, 0, 1], to = ['replica{replica}']")
            };
            let mut commands: Vec<_> = (0..2 * replica_count).map(format_command).collect();
            commands.push(format!("at_ms = 40, values = [0, 0, {mode}]"));
            let changes = find_mode_changes(100, faults, &Vec::from_iter(commands.iter().map(String::as_str)));
            let is_on_time =
                matches!(changes[..], [_, (period, new_mode)] if new_mode == mode && period <= 20 + delay_max);
            assert!(is_on_time, "{activations_ms:?}, {faults:?}: {changes:?}");
        }
    }
}

#[test]
fn a_new_epoch_without_readings_keeps_the_held_trip_and_starts_none() {
    let restart = |replica| format!("at_ms = 100, kind = 'restart', node = 'replica{replica}', disk = 'empty'");
    let outage = "at_ms = 100, duration_ms = 400, kind = 'link', from = ['sensors'], loss = 1".to_owned();
    let faults: Vec<_> = (0..4).map(restart).chain([outage]).collect();
    for mode in [RUN, TRIP] {
        let command = format!("at_ms = 20, values = [500, 0, {mode}]");
        let trace = Trace::simulate_text(&format_commands(
            700,
            &Vec::from_iter(faults.iter().map(String::as_str)),
            &[&command],
        ));
        trace.expect_clean();
        let actuations = trace.get_actuations();
        assert!(actuations[10..].iter().all(|actuation| (actuation.setpoints[2] == TRIP) == (mode == TRIP)));
        assert!(!actuations[240].is_applied, "the unknown-state setpoints have replaced what the actuator held");
        assert_eq!(actuations.last().map(|last| (last.is_applied, last.setpoints[2])), Some((true, mode)));
    }
}

#[test]
fn a_trip_and_a_fallback_outlast_an_outage_of_400_periods() {
    let faults = [0, 1].map(|index| format!("kind = 'pause', node = 'replica{index}', at_ms = 39, duration_ms = 800"));
    let timed = "at_ms = 42, duration_ms = 20, values = [100, 0, 1], fallback = [0, 0, 0]";
    for command in ["at_ms = 42, values = [0, 0, 3]", timed] {
        let trace = simulate_commands(1400, &faults, &[command]);
        trace.expect_clean();
        assert_eq!(list_applied_modes(&trace, 420).last(), Some(if command == timed { &STANDBY } else { &TRIP }));
    }
}

#[test]
fn a_trip_removes_a_pending_command_and_outlasts_a_power_loss_until_its_reset() {
    let commands = [
        "at_ms = 10, delay_ms = 50, values = [900, 0, 1]",
        "at_ms = 80, values = [800, 0, 1]",
        "at_ms = 600, values = [700, 0, 1]",
        "at_ms = 720, values = [600, 0, 1]",
    ];
    let faults = Vec::from_iter(format_power_loss(100, ["intact", "empty", "intact", "intact"]));
    let text = format_commands(900, &Vec::from_iter(faults.iter().map(String::as_str)), &commands);
    let tables = "trip = [{ at_ms = 40 }]\nreset = [{ at_ms = 700 }]\nparameters = { enter_service_delay_s = 0 }";
    let trace = Trace::simulate_text(&(text + tables));
    trace.expect_clean();
    let actuations = Vec::from_iter(trace.get_actuations().into_iter().filter(|actuation| actuation.period >= 20));
    let first_untripped = actuations.iter().find(|actuation| actuation.setpoints[2] != TRIP).unwrap();
    assert!(first_untripped.period >= 360 && actuations.last().unwrap().setpoints[2] == RUN, "{first_untripped:?}");
}

#[test]
fn the_checker_rejects_decided_rows_that_the_schedule_does_not_have() {
    let text = format_commands(60, &[], &[]) + "\n[[schedule]]\nat_ms = 20\nrows = [[30, 500, 0, 1], [2000, 0, 0, 0]]";
    let trace = Trace::simulate_text(&text);
    trace.expect_violations(&[]);
    let edited = trace.edit_manifest(|manifest| manifest.scenario = manifest.scenario.replace("500", "501"));
    let report = edited.expect_violations(&[Check::FrameOrigin]);
    // The command that loads it, its first rows, and the next ones.
    let periods = Vec::from_iter(report.violations.iter().map(|violation| violation.period));
    assert!(matches!(periods[..], [10, 11, (15..)]), "{periods:?}");
}
