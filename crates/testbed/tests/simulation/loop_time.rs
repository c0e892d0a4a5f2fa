//! What a new epoch does to a loop's commands and to its time.

use crate::fixture::*;
use quorumloop_controller::commands::{Action, Command};
use quorumloop_engine::Record;
use quorumloop_scenario::get_replica_node;
use quorumloop_wire::{Certificate, Period, QUORUM_SIZE};

const STANDBY: f32 = 0.0;

/// The inverter runs from period 5 for `duration_ms`. It stands by after that, and whenever it gets no command.
fn format_timed_command(duration_ms: u32) -> String {
    let command = format!("at_ms = 10, duration_ms = {duration_ms}, values = [0, 0, 1], fallback = [0, 0, 0]");
    format!("controller = 'inverter'; duration_ms = 1000; command = [{{ {command} }}]")
}

/// Restarts all replicas in period 20. `unsynchronized_count` of them have clocks that are an hour off.
fn format_outage(unsynchronized_count: usize, clock_fault_ms: u32) -> Vec<String> {
    let step_clock = |replica| {
        format!(
            "kind = 'clock_offset', node = 'replica{replica}', offset_us = 3.6e9, at_ms = 41, duration_ms = {clock_fault_ms}"
        )
    };
    let restarts = (0..4).map(|replica| format!("kind = 'restart', node = 'replica{replica}', at_ms = 40"));
    restarts.chain((0..unsynchronized_count).map(step_clock)).collect()
}

/// Returns each period in which a step of the new epoch starts or ends the standby, with true for a start.
fn list_standby_changes(run: &Run) -> Vec<(Period, bool)> {
    let setpoints = run.get_setpoints(0).into_iter().filter(|(period, _)| *period > 25);
    let mut changes = Vec::from_iter(setpoints.map(|(period, setpoints)| (period, setpoints[2] == STANDBY)));
    changes.dedup_by_key(|(_, is_standby)| *is_standby);
    changes
}

fn list_offer_periods(run: &Run, replica: usize) -> Vec<Period> {
    let records = run.get_records(get_replica_node(replica));
    let offers = records.filter_map(|(period, record)| {
        let Record::Command(sample) = record else { return None };
        matches!(Command::decode(sample.values)?.action, Action::TimeOffer(_)).then_some(period)
    });
    offers.collect()
}

#[test]
fn two_synchronized_replicas_give_the_first_step_of_an_epoch_its_time() {
    let liar = "kind = 'equivocate', node = 'replica3', duration_ms = 1e6".to_owned();
    for (unsynchronized_count, has_liar) in [(0, false), (0, true), (1, true), (2, false)] {
        let mut faults = format_outage(unsynchronized_count, 1_000_000);
        faults.extend(has_liar.then(|| liar.clone()));
        let run = Run::simulate(&format_timed_command(800), &faults);
        let changes = list_standby_changes(&run);
        assert!(matches!(changes[..], [(_, false), (405, true)]), "changes={changes:?}\n{run}");
        let last_offer = list_offer_periods(&run, 2).last().copied();
        assert!(last_offer.is_some_and(|period| period <= changes[0].0), "last_offer={last_offer:?}\n{run}");
    }
}

#[test]
fn one_synchronized_replica_gives_no_time_and_repeats_its_offer_once_a_second() {
    let keys = format_timed_command(10_000) + "; duration_ms = 3400";
    let run = Run::simulate(&keys, &format_outage(3, 2000));
    let changes = list_standby_changes(&run);
    assert!(matches!(changes[..], [(_, true), (1020..1530, false)]), "changes={changes:?}\n{run}");
    let repetitions = Vec::from_iter(list_offer_periods(&run, 3).into_iter().filter(|&period| period > 200));
    assert!(
        repetitions.len() >= 2 && repetitions.array_windows().all(|[first, next]| next - first == 500),
        "{repetitions:?}"
    );
    assert!(run.report.missed_periods.iter().all(|missed| missed.period < 200), "{run}");
}

/// Replica 1 decides slots that replica 2 never sees, and no second replica is left to confirm them.
#[test]
fn rule_y_drops_no_confirmed_command_or_trip() {
    let program = create_registry().get("inverter").unwrap().program.clone();
    for (table, disk) in [("trip", "intact"), ("trip", "empty"), ("command", "intact"), ("command", "empty")] {
        let faults = [
            "kind = 'partition', sides = [['replica2'], ['replica0', 'replica1', 'replica3', 'sensors']], at_ms = 20, duration_ms = 20",
            "kind = 'crash', node = 'replica0', at_ms = 39, duration_ms = 1e6",
            &format!("kind = 'restart', node = 'replica3', at_ms = 39, disk = '{disk}'"),
        ];
        let (mut confirmed_count, mut dropped_count) = (0, 0);
        for at_ms in [10, 22, 30, 34, 36, 38] {
            let values = if table == "command" { ", values = [0, 0, 0]" } else { "" };
            let keys = format!("controller = 'inverter'; duration_ms = 560; {table} = [{{ at_ms = {at_ms}{values} }}]");
            let run = Run::simulate(&keys, &faults);
            let first_state = run.get_records(get_replica_node(2)).find_map(|(period, record)| {
                let Record::Installed { certificate } = record else { return None };
                let certificate = Certificate::parse(certificate).ok().filter(|it| it.checkpoint.is_reset())?;
                Some((period, program.get_command_state(certificate.state)))
            });
            let (epoch_period, commands) = first_state.unwrap_or_else(|| panic!("no new epoch\n{run}"));
            let has_saved = |&replica: &usize| {
                let mut records = run.get_records(get_replica_node(replica));
                records.any(|(period, record)| period < epoch_period && matches!(record, Record::CommandSaved { .. }))
            };
            let (is_confirmed, is_kept) =
                ((0..4).filter(has_saved).count() >= QUORUM_SIZE, commands.find_last_change().is_some());
            let has_lost_steps = run.report.discontinuities.iter().any(|epoch| epoch.lost_periods > 0);
            assert!(is_kept || !is_confirmed, "{run}");
            confirmed_count += usize::from(is_confirmed && has_lost_steps);
            dropped_count += usize::from(!is_kept && has_lost_steps);
        }
        assert!(confirmed_count > 0 && dropped_count > 0, "{table}, {disk}: {confirmed_count}, {dropped_count}");
    }
}
