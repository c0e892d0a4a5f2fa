//! The checks of what a change promises, each on a run that keeps the promise and on an edited one that breaks it.

use crate::fixture::{PERIOD_NS, Trace, create_registry, format_scenario};
use quorumloop_analysis::export::export_directory;
use quorumloop_analysis::monitor::check_directory;
use quorumloop_analysis::replay::{Request, replay_directory};
use quorumloop_analysis::report::{Check, MissCause, Report};
use quorumloop_engine::Record;
use quorumloop_files::entry::Entry;
use quorumloop_wire::Period;
use serde_json::Value;

/// Two loops in shard 0. `keys` are further lines of the scenario.
fn format_changes(duration_ms: u32, faults: &[&str], keys: &str) -> String {
    format_scenario(duration_ms, 2, faults) + "shard_count = 1\n" + keys
}

fn simulate_changes(duration_ms: u32, faults: &[&str], keys: &str) -> Trace {
    let trace = Trace::simulate_text(&format_changes(duration_ms, faults, keys));
    trace.expect_clean();
    trace
}

/// Makes every node seem to get generation 1 in `period`.
fn move_change(trace: &Trace, period: Period) -> Trace {
    let change_time = (trace.first_period + period) * PERIOD_NS;
    let get_time = |entry: &Entry| match *entry {
        Entry::Block { node, bytes, .. } => Some(trace.get_origin(node, bytes).clock.now),
        _ => None,
    };
    let mut entries = trace.get_entries();
    let start_index = entries.iter().position(|entry| matches!(entry, Entry::Start { .. })).unwrap();
    let mut later = entries.split_off(start_index);
    let mut previous_time = 0;
    later.retain(|entry| {
        previous_time = get_time(entry).unwrap_or(previous_time);
        match *entry {
            Entry::Generation { generation, .. } => generation > 0 && previous_time > change_time,
            Entry::Block { shard, .. } => shard == 0 || previous_time >= change_time,
            _ => true,
        }
    });
    let index = later.iter().position(|entry| get_time(entry) >= Some(change_time)).unwrap();
    later.splice(index..index, (0..6).map(|node| Entry::Generation { node, generation: 1, at: change_time }));
    trace.replace_entries(entries.into_iter().chain(later))
}

#[track_caller]
fn expect_violation(report: &Report, check: Check, loop_id: u32) {
    assert!(report.violations.iter().any(|it| (it.check, it.loop_id) == (check, loop_id)), "{:#?}", report.violations);
}

#[test]
fn a_setpoint_for_a_removed_loop_is_a_violation() {
    let removal = "change = [{ at_ms = 41, remove_loops = [1] }]";
    let report = simulate_changes(100, &[], removal).create_report();
    assert_eq!((report.loop_period_count, report.missed_count), (50 + 20, 0));

    // These nodes only rename the loop.
    let trace = simulate_changes(100, &[], "change = [{ at_ms = 41, rename = { 1 = 'west' } }]");
    let trace = trace.edit_manifest(|manifest| manifest.scenario = format_changes(100, &[], removal));
    let report = trace.expect_violations(&[Check::RemovedLoop]);
    assert!(report.violation_count >= 28 && report.violations.iter().all(|it| it.loop_id == 1), "{report}");
}

#[test]
fn a_setpoint_that_only_a_late_actuator_node_allows_for_a_removed_loop_is_a_violation() {
    let format_change =
        |keys| format!("change = [{{ at_ms = 41, {keys}, delays_ms = {{ actuators = 100, replica0 = 100 }} }}]");
    let removal = format_change("remove_loops = [1]");
    simulate_changes(100, &[], &removal);
    let trace = simulate_changes(100, &[], &format_change("rename = { 1 = 'west' }"));
    let trace = trace.edit_manifest(|manifest| manifest.scenario = format_changes(100, &[], &removal));
    trace.expect_violations(&[Check::RemovedLoop]);
}

#[test]
fn a_miss_of_an_untouched_loop_is_a_violation() {
    let trace = simulate_changes(100, &[], "change = [{ at_ms = 40, add_loop_count = 1, remove_loops = [1] }]");
    let trace = trace.remove_records(|origin, record| origin.period == 21 && matches!(record, Record::Applied { .. }));
    let report = trace.ignore_feedback().expect_violations(&[Check::UntouchedLoop, Check::MissSignal]);
    assert_eq!(report.missed_count, 1);
    expect_violation(&report, Check::UntouchedLoop, 0);
}

#[test]
fn a_replica_that_loses_an_untouched_state_in_a_change_is_a_violation() {
    let change = "change = [{ at_ms = 100, remove_loops = [1] }]";
    let trace = simulate_changes(200, &["at_ms = 102, kind = 'restart', node = 'replica2'"], change);
    // The replica seems to have rebuilt the shard while its process ran. The other three hide that from the equipment.
    let is_restart = |entry: &Entry| matches!(*entry, Entry::Process { at, .. } if at > trace.first_period * PERIOD_NS);
    let trace = trace.replace_entries(trace.get_entries().into_iter().filter(|entry| !is_restart(entry)));
    let trace = trace.edit_manifest(|manifest| manifest.scenario = format_changes(200, &[], change));
    let report = trace.expect_violations(&[Check::UntouchedLoop]);
    assert_eq!(report.missed_count, 0);
    expect_violation(&report, Check::UntouchedLoop, 0);
}

#[test]
fn a_new_loop_that_does_not_start_in_time_is_a_violation_unless_its_nodes_lack_it() {
    let trace = simulate_changes(
        900,
        &[],
        "change = [{ at_ms = 10, add_loop_count = 1, delays_ms = { replica0 = 700, replica1 = 700 } }]",
    );
    // From 250 periods after the actuator node has got the loop, its periods count whatever keeps it from starting.
    let report = trace.create_report();
    assert_eq!(report.missed_periods[0].period, report.changes[0].arrival_periods["actuators"] + 250);
    assert_eq!(Vec::from_iter(report.miss_causes.into_keys()), [MissCause::FaultLimit, MissCause::Recovery]);

    expect_violation(&move_change(&trace, 5).create_report(), Check::StartTime, 2);
}

#[test]
fn a_new_loop_whose_misses_are_not_signalled_is_a_violation() {
    let trace = simulate_changes(300, &[], "change = [{ at_ms = 10, add_loop_count = 1 }]");
    let period = trace.create_report().changes[0].start_period.unwrap() - 1;
    let trace =
        trace.remove_records(|origin, record| origin.period == period && matches!(record, Record::Missed { .. }));
    expect_violation(&trace.create_report(), Check::MissSignal, 2);
}

#[test]
fn a_new_loop_with_an_earlier_command_is_a_violation() {
    let keys = "change = [{ at_ms = 10, add_loop_count = 1 }]\ncommand = [{ at_ms = 300, values = [100, 0, 1] }]";
    let restarts =
        Vec::from_iter((0..4).map(|index| format!("at_ms = 400, kind = 'restart', node = 'replica{index}'")));
    let trace = simulate_changes(600, &Vec::from_iter(restarts.iter().map(String::as_str)), keys);
    // The loop seems to be added with the restart, and finds the checkpoint of another on the disks.
    let trace = move_change(&trace, 201);
    expect_violation(&trace.create_report(), Check::NewLoopCommand, 2);
}

#[test]
fn every_view_of_a_recording_follows_its_changes() {
    let keys = "change = [{ at_ms = 20, add_loop_count = 2, device = 1, rename = { 0 = '<b>' } }, \
                { at_ms = 401, remove_loops = [2], delays_ms = { replica1 = 20 } }]";
    let trace = simulate_changes(500, &[], keys);
    let (directory, report, registry) = (trace.write_directory(), trace.create_report(), &create_registry());
    assert_eq!(check_directory(directory.path(), registry).unwrap(), report);
    let start_period = report.changes[0].start_period.unwrap();
    assert!((20..50).contains(&start_period), "{start_period}");
    assert_eq!(report.loop_period_count as Period, 2 * 250 + (200 - start_period) + (250 - start_period));
    assert_eq!((report.missed_count, report.epoch_change_count, report.slow_rejoin_count), (0, 0, 0));
    assert_eq!(report.changes[1].find_arrival_periods(), Some(200..=210));
    assert!(report.to_string().contains("2; loops added 2, removed 1, renamed 1; longest start"), "{report}");

    let page = std::fs::read_to_string(directory.path().join("report.html")).unwrap();
    for text in ["added loops 2, 3", "removed loop 2", "renamed loop 0 to &lt;b&gt;"] {
        assert!(page.contains(text), "{text}");
    }

    let replay_loop =
        |period| replay_directory(directory.path(), registry, Request { loop_id: 2, period, csv_path: None });
    let summary = replay_loop(None).unwrap().summary;
    assert_eq!((summary.first_period, summary.period_count as Period), (start_period, 200 - start_period));
    assert_eq!((summary.reproduced_count, summary.missed_count), (summary.period_count, 0));
    let error = replay_loop(Some(220)).unwrap_err().to_string();
    assert!(error.contains("added in generation 1; removed in generation 2"), "{error}");

    let mut output = Vec::new();
    export_directory(directory.path(), registry, Some(&[2]), &mut output).unwrap();
    let lines = Vec::from_iter(output.split(|&byte| byte == b'\n').flat_map(serde_json::from_slice::<Value>));
    let select_lines = |kind: &'static str| lines.iter().filter(move |line| line["type"] == kind);
    assert_eq!(select_lines("generation").filter(|line| line["generation"] == 2).count(), 8);
    assert_eq!(select_lines("applied").next_back().unwrap()["period"], 200);
}
