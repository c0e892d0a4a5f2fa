//! The checks of a loop with two sensor nodes and two actuator nodes fail on planted violations.

use crate::fixture::{Trace, flip_bit, format_scenario};
use quorumloop_analysis::report::Check::*;
use quorumloop_engine::Record;
use quorumloop_files::entry::Entry;
use quorumloop_scenario::ACTUATOR_NODE;
use quorumloop_wire::NodeId;

const PERIOD: i64 = 20;
const SECOND_SENSOR_NODE: NodeId = 6;
const SECOND_ACTUATOR_NODE: NodeId = 7;

/// The setpoints change in every period, because they ramp towards the command.
fn simulate_pairs(faults: &[&str]) -> Trace {
    let keys = "sensor_node_count = 2\nactuator_node_count = 2\ncommand = [{ values = [1000, 0, 1] }]";
    let trace = Trace::simulate_text(&(format_scenario(100, 1, faults) + keys));
    trace.expect_clean();
    trace
}

#[test]
fn two_values_for_one_period_are_a_violation() {
    let trace = simulate_pairs(&[]).edit_records(|origin, record| match record {
        Record::Applied { setpoints, .. } if (origin.node, origin.period) == (SECOND_ACTUATOR_NODE, PERIOD) => {
            *setpoints = flip_bit(setpoints, 0)
        }
        _ => {}
    });
    let violations = trace.create_report().violations;
    assert!(violations.iter().any(|it| it.detail.contains("two different setpoints")), "{violations:?}");
}

#[test]
fn a_stopped_actuator_node_explains_no_miss_of_the_other() {
    for fault in ["kind = 'crash', node = 'actuator0'", "kind = 'link', to = ['actuator0'], loss = 1.0"] {
        let trace = simulate_pairs(&[fault]).ignore_feedback();
        let is_application = |record: &Record| matches!(record, Record::Applied { .. });
        let report =
            trace.remove_records(|origin, record| origin.period == PERIOD && is_application(record)).create_report();
        assert!(report.violations.iter().any(|violation| violation.check == UnexplainedMiss), "{report}");
        assert!(report.to_string().contains("last stage Application on "), "{report}");
    }
}

/// A loss excuses the findings of 3 times 4,096 periods. The pauses make the run longer than that at little cost.
fn simulate_long_run() -> Trace {
    let names = ["replica0", "replica1", "replica2", "replica3", "sensors", "actuators"];
    let pauses =
        names.map(|name| format!("kind = 'pause', node = '{name}', at_ms = 100, duration_ms = 8300, repeat_ms = 8320"));
    let text = format_scenario(25_070, 1, &pauses.each_ref().map(String::as_str));
    Trace::simulate_text(
        &(text + "sensor_node_count = 2\nactuator_node_count = 2\ncommand = [{ values = [1000, 0, 1] }]"),
    )
}

#[test]
fn a_reported_loss_of_records_is_no_violation_however_long_the_run_goes_on() {
    let trace = simulate_long_run();
    let mut entries = trace.get_entries();
    for entry in &mut entries {
        if let Entry::Block { node, shard, bytes } = *entry
            && (node == ACTUATOR_NODE || node == SECOND_ACTUATOR_NODE)
            && (PERIOD..PERIOD + 4).contains(&trace.get_origin(node, bytes).period)
        {
            *entry = Entry::Lost { node, shard, block_count: 1 };
        }
    }
    assert!(trace.replace_entries(entries).expect_violations(&[]).unverified_count > 0);
}

fn insert_outdated_feedback(trace: Trace) -> Trace {
    let mut readings = std::collections::HashMap::new();
    trace.edit_records(|origin, record| match record {
        Record::Frame { sample, .. } if origin.period == PERIOD => {
            readings.insert(sample.source, &*sample.values.to_vec().leak());
        }
        Record::Frame { sample, .. } if (origin.node, origin.period) == (SECOND_SENSOR_NODE, 2 * PERIOD) => {
            sample.values = readings[&sample.source]
        }
        _ => {}
    })
}

#[test]
fn outdated_feedback_of_the_second_sensor_node_is_a_violation() {
    insert_outdated_feedback(simulate_pairs(&[])).expect_violations(&[StaleFeedback]);
}

#[test]
fn a_much_later_loss_of_records_does_not_excuse_outdated_feedback() {
    let trace = insert_outdated_feedback(simulate_long_run());
    let mut entries = trace.get_entries();
    let last_block_index = entries.iter().rposition(|entry| matches!(entry, Entry::Block { .. })).unwrap();
    entries.insert(last_block_index, Entry::Lost { node: ACTUATOR_NODE, shard: 0, block_count: 1 });
    trace.replace_entries(entries).expect_violations(&[StaleFeedback]);
}
