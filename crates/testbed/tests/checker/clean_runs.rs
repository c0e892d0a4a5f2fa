//! Runs that keep the promises give no violation, and their figures match their scenarios.

use crate::fixture::{Trace, format_scenario};
use quorumloop_analysis::report::{MissCause, Report, Stage};
use quorumloop_files::entry::Entry;
use quorumloop_scenario::{ACTUATOR_NODE, SENSOR_NODE, get_replica_node};

#[test]
fn no_single_fault_gives_a_violation_or_a_miss() {
    let kinds = [
        "'crash'",
        "'pause'",
        "'clock_offset', offset_us = 3600e6",
        "'clock_offset', offset_us = -50000",
        "'corrupt_state'",
        "'corrupt_state', interval_periods = 10",
        "'panic_step'",
        "'slow_disk'",
        "'equivocate'",
        "'withhold'",
        "'false_output'",
        "'false_checkpoint'",
        "'replay'",
        "'flood', rate_per_s = 10000",
    ];
    for kind in kinds {
        let fault = format!("at_ms = 20.3, duration_ms = 80, node = 'replica2', kind = {kind}");
        let report = Trace::simulate(240, &[&fault]).expect_clean();
        assert_eq!((report.missed_count, report.stale_input_count), (0, 0), "{fault}\n{report}");
        assert_eq!(report.self_repair_count > 0, kind.contains("corrupt") || kind.contains("panic"), "{fault}");
    }
}

#[test]
fn no_fault_of_a_sensor_or_an_actuator_node_gives_a_violation() {
    let kinds = ["'crash'", "'pause'", "'clock_offset', offset_us = 3600e6", "'clock_offset', offset_us = -3000"];
    for (node, kind) in ["sensors", "actuators"].into_iter().flat_map(|node| kinds.map(|kind| (node, kind))) {
        let fault = format!("at_ms = 20.3, duration_ms = 40, node = '{node}', kind = {kind}");
        let report = Trace::simulate(400, &[&fault]).expect_clean();
        assert_eq!(report.stale_input_count > 0, node == "sensors" && !kind.contains("clock"), "{fault}\n{report}");
        assert_eq!(report.healthy_stale_input_count, 0);
    }
}

#[test]
fn an_actuator_that_is_killed_while_it_starts_is_down_throughout() {
    let report =
        Trace::simulate(60, &["at_ms = 20, repeat_ms = 4.9, kind = 'restart', node = 'actuators'"]).expect_clean();
    assert_eq!(report.miss_causes, [(MissCause::ActuatorDown, report.missed_count)].into());
}

#[test]
fn the_figures_of_a_healthy_run_are_consistent() {
    let report = Trace::simulate_text(&format_scenario(100, 3, &[])).expect_clean();
    assert_eq!((report.applied_count, report.latency_histogram_us.values().sum()), (150, 150));
    assert_eq!((report.eager_hit_ratio, report.candidate_count_max, report.recovery_ballot_count), (1.0, 1, 0));
    assert_eq!((report.rejoin_periods_max, report.epoch_change_count, report.is_complete), (0, 0, true));
    let stage_sum: u64 = Stage::ALL.iter().map(|stage| report.stage_latency_us[stage].p50).sum();
    assert!(stage_sum.abs_diff(report.latency_us.p50) < 30, "{report:#?}");
    assert_eq!(serde_json::from_str::<Report>(&serde_json::to_string(&report).unwrap()).unwrap(), report);
}

#[test]
fn stale_inputs_and_recovery_ballots_are_counted_by_loop() {
    let faults = [
        "at_ms = 20, duration_ms = 20, kind = 'link', from = ['sensors'], loss = 1, loops = [0]",
        "at_ms = 60, duration_ms = 10, kind = 'divergent_sensor', loops = [1]",
    ];
    let report = Trace::simulate_text(&format_scenario(100, 3, &faults)).expect_clean();
    assert!((10..=15).contains(&report.stale_input_count), "{report}");
    assert_eq!((report.healthy_stale_input_count, report.recovery_ballot_count), (0, 5));
}

#[test]
fn a_power_loss_is_reported_with_the_periods_that_it_lost() {
    let restarts =
        [0, 1, 2, 3].map(|replica| format!("at_ms = 100, kind = 'restart', node = 'replica{replica}', disk = 'empty'"));
    let report = Trace::simulate(400, &restarts.each_ref().map(String::as_str)).expect_clean();
    assert_eq!(report.epoch_change_count, 1);
    // The loop has also run for 16 periods before time 0.
    assert!((66..76).contains(&report.discontinuities[0].lost_periods), "{:?}", report.discontinuities);
}

#[test]
fn faults_longer_than_the_history_are_verified() {
    let partition = "kind = 'partition', sides = [['replica0', 'replica1'], ['replica2', 'replica3']]";
    for kind in [partition, "kind = 'pause', node = 'replica3'"] {
        let report = Trace::simulate(8700, &[&format!("at_ms = 20.1, duration_ms = 8500, {kind}")]).expect_clean();
        assert!((1..=50).contains(&report.rejoin_periods_max), "{report}");
    }
}

fn simulate_faulty_run() -> Trace {
    let faults = [
        "at_ms = 10, kind = 'corrupt_state', node = 'replica0'",
        "at_ms = 100, duration_ms = 100, kind = 'pause', node = 'replica1'",
        "at_ms = 300, kind = 'restart', node = 'replica0', disk = 'empty'",
        "at_ms = 400, kind = 'equivocate', node = 'replica3'",
    ];
    Trace::simulate(500, &faults)
}

#[test]
fn reading_the_nodes_in_cycles_changes_no_verdict() {
    let trace = simulate_faulty_run();
    let expected = trace.expect_clean();
    for cycle_size in [50, 700] {
        let mut entries = trace.get_entries();
        for cycle in entries.chunks_mut(cycle_size) {
            cycle.sort_by_key(|entry| match *entry {
                Entry::Block { node: ACTUATOR_NODE, .. } | Entry::End(_) => get_replica_node(4),
                Entry::Block { node, .. } => node,
                _ => SENSOR_NODE,
            });
        }
        let report = trace.replace_entries(entries).expect_clean();
        assert_eq!((report.latency_us, report.rejoin_periods_max), (expected.latency_us, expected.rejoin_periods_max));
    }
}

#[test]
fn missing_blocks_are_unverified_only_if_their_loss_is_reported() {
    let trace = simulate_faulty_run();
    for lost_node in [SENSOR_NODE, ACTUATOR_NODE, get_replica_node(2)] {
        let mut entries = trace.get_entries();
        entries.retain(|entry| match *entry {
            Entry::Block { node, bytes, .. } if node == lost_node => {
                !(60..70).contains(&trace.get_origin(node, bytes).period)
            }
            _ => true,
        });
        let with_gap = trace.replace_entries(entries.clone());
        assert!(with_gap.create_report().violation_count > 0);

        entries.push(Entry::Lost { node: lost_node, shard: 0, block_count: 10 });
        let report = trace.replace_entries(entries).expect_violations(&[]);
        assert!(report.unverified_count > 0 && report.lost_block_count == 10, "{report}");
        let on_separate_machines = with_gap.edit_manifest(|manifest| manifest.monotonic_offset = None);
        assert!(on_separate_machines.expect_violations(&[]).unverified_count > 0);
    }
}

#[test]
fn a_step_of_the_machines_own_clock_gives_no_violation() {
    let nodes = ["sensors", "actuators", "replica0", "replica1", "replica2", "replica3"];
    for offset_us in [-30_000, 1_000_000] {
        let faults =
            nodes.map(|node| format!("at_ms = 20, kind = 'clock_offset', node = '{node}', offset_us = {offset_us}"));
        let trace = Trace::simulate(500, &faults.each_ref().map(String::as_str));
        trace.expect_violations(&[]);
        trace.edit_manifest(|manifest| manifest.scenario = format_scenario(500, 1, &[])).expect_violations(&[]);
    }
}

#[test]
fn a_loop_recovers_when_a_liar_that_it_depends_on_stops_lying() {
    let faults = [
        "at_ms = 0, kind = 'crash', node = 'replica0'",
        "at_ms = 10, duration_ms = 300, kind = 'replay', node = 'replica1'",
    ];
    Trace::simulate_text(&(format_scenario(900, 4, &faults) + "shard_count = 1")).expect_clean();
}

#[test]
fn a_shard_of_128_loops_takes_commands_and_a_restarted_replica_rejoins_it() {
    let faults = ["at_ms = 20, kind = 'restart', node = 'replica0', disk = 'empty'"];
    let settings = "shard_count = 1\nshard_size = 128\ncommand = [{ at_ms = 140, loops = [127], values = [0, 0, 0] }]";
    let trace = Trace::simulate_text(&(format_scenario(160, 128, &faults) + settings));
    assert_eq!(trace.setup.cluster.shards.len(), 1);
    assert_eq!(trace.expect_clean().missed_count, 0);
    let actuations = trace.get_actuations();
    let in_standby = actuations.iter().filter(|actuation| actuation.period == 75 && actuation.setpoints[2] == 0.0);
    assert_eq!(in_standby.count(), 1);
}
