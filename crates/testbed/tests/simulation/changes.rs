//! Scenarios that add, rename and remove loops and devices while the nodes run.

use crate::fixture::*;
use quorumloop_analysis::report::MissCause;
use quorumloop_engine::Record;
use quorumloop_scenario::{ACTUATOR_NODE, Scenario, get_replica_node};
use quorumloop_wire::{LoopId, Period, decode_floats};

const LIAR: [&str; 2] = ["kind = 'equivocate', node = 'replica3'", "kind = 'false_output', node = 'replica3'"];
const NO_FAULTS: [&str; 0] = [];

fn list_applications(run: &Run, selected: LoopId) -> Vec<(Period, Vec<f32>)> {
    let convert_record = |(_, record)| match record {
        Record::Applied { loop_id, period, setpoints, .. } if loop_id == selected && period >= run.first_period => {
            Some((period - run.first_period, decode_floats(setpoints).collect()))
        }
        _ => None,
    };
    run.get_records(ACTUATOR_NODE).filter_map(convert_record).collect()
}

/// Every 100 periods a loop is added, the one before it is removed with its shard, and loop 0 is renamed.
#[test]
fn fifty_changes_beside_a_liar_leave_the_other_loops_every_setpoint_and_their_trip() {
    let format_change = |index: u32| {
        let at_ms = 50 + 200 * index;
        format!(
            "{{ at_ms = {at_ms}, add_loop_count = 1, remove_loops = [{}], rename = {{ 0 = 'name{index}' }} }}",
            2 + index
        )
    };
    let keys = "controller = 'inverter'; loop_count = 3; shard_count = 1; duration_ms = 10060; \
                command = [{ at_ms = 10, values = [900, 0, 1] }]; trip = [{ at_ms = 30, loops = [1] }]";
    let changes = Vec::from_iter((0..50).map(format_change)).join(", ");
    let run = Run::simulate(&format!("{keys}; change = [{changes}]"), &LIAR).expect_no_miss();
    assert!(run.report.changes.iter().all(|change| change.start_period.is_some()), "{run}");
    assert_eq!((run.report.changes.len(), run.report.epoch_change_count), (50, 0));

    let unchanged = Run::simulate(keys, &LIAR);
    for loop_id in [0, 1] {
        assert!(list_applications(&run, loop_id) == list_applications(&unchanged, loop_id), "loop {loop_id}");
    }
}

#[test]
fn a_new_loop_has_no_command_of_the_other_loops_and_takes_its_own() {
    let keys = "duration_ms = 600; change = [{ at_ms = 100, add_loop_count = 1 }]; \
                command = [{ at_ms = 10, values = [100, 0, 1] }, { at_ms = 500, values = [200, 0, 1] }]";
    let run = Run::simulate(keys, &NO_FAULTS).expect_no_miss();
    let list_saved = |selected| {
        Vec::from_iter(run.get_records(get_replica_node(0)).filter_map(|(_, record)| match record {
            Record::CommandSaved { loop_id, sequence, .. } if loop_id == selected => Some(sequence),
            _ => None,
        }))
    };
    assert_eq!([0, 1].map(list_saved), [vec![1, 2], vec![2]]);
}

#[test]
fn a_new_loop_that_all_replicas_have_does_not_wait_for_a_stall_to_end() {
    let run = Run::simulate("duration_ms = 300; change = [{ add_loop_count = 2 }]", &NO_FAULTS).expect_no_miss();
    assert!(run.report.changes[0].start_period.is_some_and(|period| period < 32), "{run}");
}

#[test]
fn a_new_loop_starts_without_one_replica_which_then_rejoins_in_time() {
    let keys = "duration_ms = 800; change = [{ add_loop_count = 2, device = 1, delays_ms = { replica0 = 400 } }]";
    let run = Run::simulate(keys, &["at_ms = 600, kind = 'crash', node = 'replica1'"]).expect_no_miss();
    assert!(run.report.changes[0].start_period.is_some_and(|period| period < 100), "{run}");
    assert!((1..=REJOIN_PERIODS_MAX).contains(&run.report.rejoin_periods_max), "{run}");
}

#[test]
fn a_node_that_loses_its_generation_serves_its_former_shards_and_gets_the_others_again() {
    let keys =
        "loop_count = 2; shard_count = 1; duration_ms = 700; change = [{ add_loop_count = 1, remove_loops = [1] }]";
    for disk in ["empty", "old"] {
        let restart = format!("at_ms = 300, kind = 'restart', node = 'replica0', disk = '{disk}'");
        let run = Run::simulate(keys, &[&restart, "at_ms = 500, kind = 'crash', node = 'replica1'"]).expect_no_miss();
        let find_rejoin = |selected| {
            let is_rejoin =
                |record: &Record| matches!(*record, Record::Rejoined { loop_id, .. } if loop_id == selected);
            run.get_records(get_replica_node(0)).find(|(period, record)| *period > 150 && is_rejoin(record)).unwrap().0
        };
        assert!(find_rejoin(0) < 175 && find_rejoin(2) >= 175, "{run}");

        let run = Run::simulate(keys, &[restart.replace("replica0", "actuators")]);
        assert_eq!(Vec::from_iter(run.report.miss_causes.into_keys()), [MissCause::ActuatorDown]);
    }
}

#[test]
fn a_loop_gets_no_setpoint_from_an_actuator_node_that_alone_has_its_removal() {
    let delays = "replica0 = 200, replica1 = 200, replica2 = 200, replica3 = 200, sensors = 200";
    let change = format!("change = [{{ at_ms = 41, remove_loops = [1], delays_ms = {{ {delays} }} }}]");
    let run = Run::simulate(&format!("loop_count = 2; shard_count = 1; duration_ms = 100; {change}"), &NO_FAULTS);
    assert_eq!(list_applications(&run.expect_no_miss(), 1).last().unwrap().0, 20);
}

#[test]
fn an_invalid_change_is_refused_with_its_table_and_its_cause() {
    for (tables, expected) in [
        ("{ remove_loops = [2] }", "number 1: remove_loops lists loop 2, which does not exist"),
        ("{ remove_loops = [1] }, { remove_loops = [1] }", "number 2: remove_loops lists loop 1, which does not"),
        ("{ remove_loops = [0, 1] }", "remove_loops leaves no loop"),
        ("{ at_ms = 9 }, { at_ms = 8 }", "number 2: at_ms = 8 is before that of the previous table"),
        ("{ rename = { 0 = '1' } }", "another loop has the name \"1\""),
        ("{ rename = { 0 = '2' } }, { add_loop_count = 1 }", "number 2: another loop has the name \"2\""),
        ("{ rename = { west = 'a' } }", "rename has the key \"west\", expected a loop number"),
        ("{ rename = { 0 = 'a/b' } }", "the name \"a/b\", which is empty or contains '/'"),
        ("{ add_loop_count = 1, device = 2 }", "device = 2 is out of range: expected 0 to 1"),
        ("{ add_loop_count = 99999 }", "add_loop_count = 99999 is out of range: expected 0 to 99998"),
        ("{ device = 0 }", "the key device needs add_loop_count"),
        ("{ delays_ms = { replica4 = 1 } }", "delays_ms = \"replica4\" is not a node"),
        ("{ delays_ms = { replica0 = -1 } }", "delays_ms = -1 is out of range"),
        ("{ add_loops = 1 }", "add_loops"),
    ] {
        let text = format!("loop_count = 2\nchange = [{tables}]");
        let error = Scenario::parse(&text, "site.toml", &create_registry()).unwrap_err().to_string();
        assert!(error.contains(expected), "{tables}: {error}");
    }
}
