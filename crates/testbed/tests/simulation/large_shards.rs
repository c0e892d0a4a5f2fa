//! Shards whose statements fill several signed batches.

use crate::fixture::*;
use quorumloop_analysis::report::{Check, MissCause};
use quorumloop_engine::{DropReason, Record};
use quorumloop_scenario::{ACTUATOR_NODE, Scenario, get_replica_node};
use quorumloop_testbed::simulator::Simulator;

/// With one replica down, every batch of outputs and checkpoints of the others is needed.
#[test]
fn correct_replicas_of_a_large_shard_stay_within_all_budgets() {
    for (loop_count, controller) in [(129, "droop"), (512, "inverter")] {
        let keys = format!(
            "controller = '{controller}'; loop_count = {loop_count}; shard_size = 512; shard_count = 1; \
             period_us = 20_000; delay_bound_us = 2_000; duration_ms = 1_000"
        );
        let run = Run::simulate(&keys, &["kind = 'crash', node = 'replica3', at_ms = 100"]).expect_no_miss();
        for node in (0..3).map(get_replica_node).chain([ACTUATOR_NODE]) {
            for (period, record) in run.get_records(node) {
                if let Record::Dropped { reason, .. } = record {
                    assert_eq!(reason, DropReason::OutOfRange, "node={node}, period={period}\n{run}");
                }
            }
        }
    }
}

#[test]
fn a_shard_that_cannot_hold_its_period_is_reported_as_an_overload_and_a_violation() {
    let keys = "loop_count = 512; shard_size = 512; shard_count = 1; duration_ms = 20";
    let (text, registry) = (format_scenario(keys, &["kind = 'divergent_sensor'"]), create_registry());
    let simulator = Simulator::new(&Scenario::parse(&text, "test", &registry).unwrap(), &registry).unwrap();
    let report = simulator.run_and_check(None, |_| ()).unwrap();
    assert_eq!(Vec::from_iter(report.miss_causes.keys()), [&MissCause::Overload], "{report}");
    assert_eq!((report.violation_count, report.violations[0].check), (report.missed_count, Check::Overload));
}
