//! Two actuator nodes and two sensor nodes for the same loops.

use crate::fixture::*;
use quorumloop_analysis::report::MissCause;
use quorumloop_engine::Record;
use quorumloop_scenario::Scenario;

pub const PAIR_KEYS: &str = "actuator_node_count = 2; sensor_node_count = 2";
const NODE_NAMES: [&str; 8] =
    ["replica0", "replica1", "replica2", "replica3", "sensor0", "sensor1", "actuator0", "actuator1"];

pub fn format_liar(replica: usize) -> [String; 2] {
    ["equivocate", "false_output"].map(|kind| format!("kind = '{kind}', node = 'replica{replica}'"))
}

/// `kind` is `crash`, `pause`, `restart`, `cut`, `cut_from` or `cut_to`.
pub fn format_outage(kind: &str, node: &str, at_ms: f64, duration_ms: f64) -> String {
    let times = format!("at_ms = {at_ms}, duration_ms = {duration_ms}");
    let others = Vec::from_iter(NODE_NAMES.into_iter().filter(|&name| name != node));
    match kind {
        "restart" => format!("kind = 'restart', node = '{node}', at_ms = {at_ms}"),
        "cut" => format!("kind = 'partition', sides = [['{node}'], {others:?}], {times}"),
        "cut_from" => format!("kind = 'link', from = ['{node}'], loss = 1.0, {times}"),
        "cut_to" => format!("kind = 'link', to = ['{node}'], loss = 1.0, {times}"),
        _ => format!("kind = '{kind}', node = '{node}', {times}"),
    }
}

pub const OUTAGE_KINDS: [&str; 6] = ["crash", "pause", "restart", "cut", "cut_from", "cut_to"];

/// Each node of the pair fails in turn, the first before a period's application and the second after one.
fn simulate_outages(role: &str, kind: &str) -> Run {
    let mut faults = format_liar(1).to_vec();
    faults.push(format_outage(kind, &format!("{role}0"), 20.05, 60.0));
    faults.push(format_outage(kind, &format!("{role}1"), 200.9, 60.0));
    let keys = format!("{PAIR_KEYS}; controller = 'inverter'; loop_count = 3; duration_ms = 320");
    Run::simulate(&keys, &faults).expect_no_miss()
}

#[test]
fn the_loss_of_either_actuator_node_beside_a_liar_costs_no_deadline() {
    for kind in OUTAGE_KINDS {
        let run = simulate_outages("actuator", kind);
        assert_eq!((run.report.applied_count, run.report.stale_input_count), (3 * 160, 0), "{run}");
        // The first actuator node has the id 1, and the second one the last id.
        for node in [1, 7].into_iter().filter(|_| kind != "cut_from") {
            let applications = run.get_records(node).filter(|(_, record)| matches!(record, Record::Applied { .. }));
            let periods = Vec::from_iter(applications.map(|(period, _)| period).filter(|&period| period < 160));
            assert!(periods.len() < 3 * 160 && periods.contains(&159), "node {node} did not fail or return\n{run}");
        }
    }
}

#[test]
fn the_loss_of_either_sensor_node_beside_a_liar_costs_no_deadline_and_no_input() {
    for kind in OUTAGE_KINDS {
        let run = simulate_outages("sensor", kind);
        assert_eq!(run.report.stale_input_count, 0, "{run}");
    }
}

#[test]
fn a_healthy_pair_of_sensor_nodes_causes_no_recovery_ballot() {
    let keys = format!("{PAIR_KEYS}; controller = 'inverter'; loop_count = 20; duration_ms = 300");
    // The frames of either node can arrive first, and in a different order at each replica.
    let run = Run::simulate(&keys, &["kind = 'link', from = ['sensors'], jitter_us = 120"]).expect_no_miss();
    assert_eq!((run.report.recovery_ballot_count, run.report.stale_input_count), (0, 0), "{run}");
    let [first, second] = [0, 6].map(|node| {
        let mut frames = run.get_records(node).filter(|&(period, _)| period == 50);
        frames.find_map(|(_, record)| if let Record::Frame { sample, .. } = record { Some(sample) } else { None })
    });
    assert!(first.is_some() && second.is_some() && first != second, "the readings must differ by noise");
}

#[test]
fn the_loss_and_the_return_of_a_sensor_node_cause_no_recovery_ballot() {
    let faults = [format_outage("crash", "sensor0", 20.5, 60.0), format_outage("cut", "sensor1", 200.9, 60.0)];
    let run = Run::simulate(&format!("{PAIR_KEYS}; loop_count = 5; duration_ms = 320"), &faults).expect_no_miss();
    assert_eq!((run.report.recovery_ballot_count, run.report.stale_input_count), (0, 0), "{run}");
}

#[test]
fn a_first_sensor_node_that_is_late_or_lossy_makes_no_input_stale() {
    for impairment in ["delay_us = 900", "loss = 0.5", "loss = 1.0, to = ['replica0', 'replica2']"] {
        let mut faults = format_liar(3).to_vec();
        faults.push(format!("kind = 'link', from = ['sensor0'], {impairment}"));
        let run = Run::simulate(&format!("{PAIR_KEYS}; duration_ms = 300"), &faults).expect_no_miss();
        assert_eq!(run.report.stale_input_count, 0, "{run}");
    }
}

#[test]
fn the_replicas_use_the_sensor_node_that_has_feedback() {
    let keys = format!("{PAIR_KEYS}; controller = 'inverter'; duration_ms = 100");
    let cut = "kind = 'link', from = ['actuators'], to = ['sensor0'], loss = 1.0, at_ms = 10";
    let run = Run::simulate(&keys, &[cut]).expect_no_miss();
    let decision = run.get_decisions(0).find(|(period, _)| *period == 40).unwrap().1;
    let frames = run.get_records(6).filter_map(|(_, record)| match record {
        Record::Frame { sample, .. } if sample.period == decision.period => Some(sample),
        _ => None,
    });
    let is_decided = |frame: quorumloop_wire::Sample| {
        decision.frames[frame.source] == quorumloop_wire::hash_frame(frame.period, frame.source, frame.values)
    };
    assert!(frames.into_iter().any(is_decided), "{run}");
    assert_eq!(run.report.recovery_ballot_count, 0, "{run}");
}

#[test]
fn a_period_is_missed_only_while_both_actuator_nodes_are_down() {
    let faults = [format_outage("pause", "actuator0", 20.0, 60.0), format_outage("pause", "actuator1", 60.0, 60.0)];
    let run = Run::simulate(&format!("{PAIR_KEYS}; duration_ms = 200"), &faults);
    assert_eq!(run.expect_misses(MissCause::ActuatorDown, 30..41).report.missed_count, 10);
}

#[test]
fn several_devices_can_each_have_pairs() {
    let faults = ["kind = 'crash', node = 'actuator1', at_ms = 10", "kind = 'crash', node = 'sensor2', at_ms = 10"];
    for device_count in [3, 32] {
        let keys = format!("{PAIR_KEYS}; device_count = {device_count}; loop_count = {device_count}; duration_ms = 40");
        assert_eq!(Run::simulate(&keys, &faults).expect_no_miss().report.stale_input_count, 0);
    }
}

#[test]
fn a_scenario_refuses_what_a_pair_cannot_do() {
    for (text, expected) in [
        ("actuator_node_count = 3", "actuator_node_count = 3 is out of range"),
        ("sensor_node_count = 0", "sensor_node_count = 0 is out of range"),
        ("actuator_node_count = 2\n[ride_through]", "cannot share the latch"),
        ("sensor_node_count = 2\nexecution = 'unreplicated'", "needs sensor_node_count = 1"),
        ("sensor_node_count = 2\n[[fault]]\nkind = 'crash'\nnode = 'actuator1'", "actuator0 to actuator0"),
    ] {
        let error = Scenario::parse(text, "test", &create_registry()).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

/// From the fifth miss on the feedback is invalid, as it is while a single actuator node is silent.
#[test]
fn after_misses_beside_a_dead_actuator_node_the_power_resumes_no_faster_than_after_a_silent_one() {
    let keys = "controller = 'inverter'; duration_ms = 2700; command = [{ values = [1000, 0, 1] }]";
    let get_resumed_power = |run: Run| run.get_setpoints(0).range(1000..).next().unwrap().1[0];
    for (duration_ms, single_kind) in [(4.0, "cut_to"), (20.0, "pause"), (100.0, "pause"), (600.0, "pause")] {
        let [single_fault, cut] =
            [single_kind, "cut_to"].map(|kind| format_outage(kind, "actuator0", 2000.0, duration_ms));
        let single_kw = get_resumed_power(Run::simulate(keys, &[single_fault]));
        let faults = [&cut, "kind = 'crash', node = 'actuator1'"];
        let paired_kw = get_resumed_power(Run::simulate(&format!("{keys}; actuator_node_count = 2"), &faults));
        assert!(paired_kw < single_kw + 10.0, "duration_ms={duration_ms}: {paired_kw} kW, and {single_kw} kW alone");
    }
}

#[test]
fn a_replica_that_has_stalled_prefers_the_same_sensor_node_as_its_peers() {
    for duration_ms in [3.8, 5.8, 9.8, 99.8] {
        // Without replica3, each decision needs the observation of the replica that has stalled.
        let resumed_ms = 20.0 + duration_ms;
        let faults = [
            format_outage("pause", "replica0", 20.3, duration_ms),
            format!("kind = 'withhold', node = 'replica3', at_ms = {}", resumed_ms - 1.0),
        ];
        let [single, paired] = ["sensor_node_count = 1", "sensor_node_count = 2"].map(|keys| {
            let report = Run::simulate(&format!("{keys}; duration_ms = 200"), &faults).report;
            (report.recovery_ballot_count, report.missed_count)
        });
        assert_eq!(paired, single, "duration_ms={duration_ms}");
    }
}
