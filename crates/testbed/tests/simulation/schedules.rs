//! A loop follows its schedule, whose rows the replicas offer as frames.

use crate::fixture::*;
use quorumloop_controller::commands::{Action, Command};
use quorumloop_engine::Record;
use quorumloop_scenario::get_replica_node;
use quorumloop_wire::Period;

const STANDBY: f32 = 0.0;
const RUN: f32 = 1.0;
const CEASE: f32 = 2.0;
const TRIP: f32 = 3.0;

/// The rows start in the periods 100, 600, 1100 and 1600. Before them, a command without an expiry is in force.
fn format_schedule(keys: &str) -> String {
    let rows = "rows = [[200, 0, 0, 0], [1200, 0, 0, 1], [2200, 0, 0, 2], [3200, 0, 0, 1]]";
    format!(
        "controller = 'inverter'; duration_ms = 3600; command = [{{ at_ms = 10, values = [0, 0, 1] }}]; \
         schedule = [{{ at_ms = 40, {rows}, {keys} }}]"
    )
}

const EXPECTED_CHANGES: [(Period, f32); 4] = [(100, STANDBY), (600, RUN), (1100, CEASE), (1600, RUN)];

/// Returns each period in which the applied mode changes, with the new mode.
fn list_mode_changes(run: &Run, loop_id: u32) -> Vec<(Period, f32)> {
    let mut changes =
        Vec::from_iter(run.get_setpoints(loop_id).into_iter().map(|(period, values)| (period, values[2])));
    changes.dedup_by_key(|(_, mode)| *mode);
    changes.split_off(1)
}

fn count_row_offers(run: &Run, replica: usize) -> usize {
    let is_offer = |record: &Record| {
        let Record::Command(sample) = record else { return false };
        Command::decode(sample.values).is_some_and(|command| matches!(command.action, Action::ScheduleRows(_)))
    };
    run.get_records(get_replica_node(replica)).filter(|(_, record)| is_offer(record)).count()
}

#[test]
fn each_row_starts_in_its_period_on_all_loops_with_one_frame_per_row() {
    let run = Run::simulate(&(format_schedule("") + "; loop_count = 3"), &[""; 0]).expect_no_miss();
    (0..3).for_each(|loop_id| assert_eq!(list_mode_changes(&run, loop_id), EXPECTED_CHANGES, "{run}"));
    assert_eq!(count_row_offers(&run, 0), 3 * 4);
}

#[test]
fn a_replica_without_the_schedule_signs_its_outputs_beside_a_liar() {
    let keys = format_schedule("to = ['replica1', 'replica2', 'replica3']");
    for fault in
        ["kind = 'equivocate', node = 'replica3', duration_ms = 1e6", "kind = 'crash', node = 'replica3', at_ms = 50"]
    {
        let run = Run::simulate(&keys, &[fault]).expect_no_miss();
        assert_eq!(list_mode_changes(&run, 0), EXPECTED_CHANGES, "{run}");
        assert_eq!(count_row_offers(&run, 0), 0);
        assert!(run.get_output_periods(0, 0).filter(|period| (100..1700).contains(period)).eq(100..1700), "{run}");
    }
}

#[test]
fn a_timed_command_overrides_the_schedule_and_a_trip_removes_it() {
    let commands = "command = [{ at_ms = 1000, duration_ms = 400, values = [0, 0, 2] }, { at_ms = 10,";
    let keys = format_schedule("").replace("command = [{ at_ms = 10,", commands);
    let run = Run::simulate(&(keys + "; trip = [{ at_ms = 2000 }]; reset = [{ at_ms = 2100 }]"), &[""; 0]);
    let changes = list_mode_changes(&run, 0);
    assert_eq!(changes[..4], [(100, STANDBY), (500, CEASE), (700, RUN), (1000, TRIP)], "{run}");
    assert!(changes[4..].iter().all(|&(_, mode)| ![RUN, CEASE].contains(&mode)), "changes={changes:?}");
}

#[test]
fn after_an_outage_that_outlasts_the_rows_in_the_state_the_loop_continues_with_the_present_row() {
    let format_faults = |replica| {
        [("crash", 400), ("restart", 2300)]
            .map(|(kind, at_ms)| format!("kind = '{kind}', node = 'replica{replica}', at_ms = {at_ms}"))
    };
    let run = Run::simulate(&format_schedule(""), &Vec::from_iter((0..4).flat_map(format_faults)));
    let changes = list_mode_changes(&run, 0);
    assert!(
        matches!(changes[..], [(100, STANDBY), .., (1150..1300, CEASE), (1600, RUN)]),
        "changes={changes:?}\n{run}"
    );
    assert!(changes.iter().all(|&(period, mode)| mode != RUN || period == 1600), "changes={changes:?}");
}

#[test]
fn a_loop_without_time_gets_no_row_until_its_slots_prove_that_the_last_has_started() {
    let restarts = (0..4).map(|replica| format!("kind = 'restart', node = 'replica{replica}', at_ms = 1400"));
    let clock_faults = (0..3).map(|replica| {
        format!("kind = 'clock_offset', node = 'replica{replica}', offset_us = 3.6e9, at_ms = 1401, duration_ms = 1e6")
    });
    let run = Run::simulate(&format_schedule(""), &Vec::from_iter(restarts.chain(clock_faults)));
    let changes = list_mode_changes(&run, 0);
    assert!(
        matches!(changes[..], [(100, STANDBY), (600, RUN), (700..900, STANDBY), (1600.., RUN)]),
        "changes={changes:?}\n{run}"
    );
}

#[test]
fn a_replica_that_alone_has_the_schedule_soon_offers_its_rows_only_in_turns() {
    let keys = format_schedule("to = ['replica2', 'replica3']");
    let run = Run::simulate(&keys, &["kind = 'crash', node = 'replica3', at_ms = 100"]).expect_no_miss();
    // The state's next row still starts, and none follows it.
    assert_eq!(list_mode_changes(&run, 0), EXPECTED_CHANGES[..1], "{run}");
    assert!((17..=17 + 1800 / 64).contains(&count_row_offers(&run, 2)), "{}", count_row_offers(&run, 2));
}

/// A second has 64 of these periods, so the turns of the rows and of the time offers coincide.
#[test]
fn a_loop_without_the_time_leaves_the_period_of_its_time_offer_free() {
    let keys = format_schedule("to = ['replica2', 'replica3']") + "; period_us = 15625; duration_ms = 12000";
    let mut faults =
        Vec::from_iter((0..3).map(|replica| format!("kind = 'restart', node = 'replica{replica}', at_ms = 1000")));
    faults.push("kind = 'crash', node = 'replica3', at_ms = 1000".into());
    faults.extend((0..2).map(|replica| {
        format!("kind = 'clock_offset', node = 'replica{replica}', offset_us = 3.6e9, at_ms = 1001, duration_ms = 1e6")
    }));
    let run = Run::simulate(&keys, &faults);
    let is_time_offer = |(period, record): &(Period, Record)| {
        let Record::Command(sample) = record else { return false };
        *period > 400 && Command::decode(sample.values).is_some_and(|it| matches!(it.action, Action::TimeOffer(_)))
    };
    assert!(run.get_records(get_replica_node(2)).filter(is_time_offer).count() >= 4, "{run}");
}

#[test]
fn after_an_outage_the_present_row_precedes_a_command_that_has_waited() {
    let commands = "command = [{ at_ms = 2000, delay_ms = 30000, values = [0, 0, 1] }, { at_ms = 10,";
    let keys = format_schedule("").replace("command = [{ at_ms = 10,", commands);
    let pauses =
        [0, 1].map(|replica| format!("kind = 'pause', node = 'replica{replica}', at_ms = 1100, duration_ms = 1200"));
    let run = Run::simulate(&keys, &pauses);
    let find_action = |(period, record): (Period, Record)| {
        let Record::Command(sample) = record else { return None };
        Some(Command::decode(sample.values)?.action).filter(|_| period > 1140)
    };
    let mut actions = Vec::from_iter(run.get_records(get_replica_node(2)).filter_map(find_action));
    actions.dedup();
    assert!(matches!(actions[..], [Action::ScheduleRows(_), Action::Set(_), ..]), "{actions:?}");
}
