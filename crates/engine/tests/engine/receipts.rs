//! A sensor device gets a receipt for exactly the frames that steps have consumed, whatever the actuator node reports.

use crate::cluster::{ACTUATOR, Faults, SENSORS, TestCluster};
use quorumloop_engine::SHARD_SIZE_MAX;
use quorumloop_wire::NodeId;
use std::sync::atomic::Ordering::Relaxed;

#[test]
fn a_receipt_needs_a_consumed_frame_and_two_replicas_but_no_actuator_node() {
    let mut cluster = TestCluster::new(0);
    cluster.run_periods(150, &Faults::default());
    type IsLost = fn(NodeId, NodeId) -> bool;
    let cases: [(&str, bool, IsLost, usize); _] = [
        ("no request", false, |_, _| false, 0),
        ("no fault", true, |_, _| false, 4),
        ("no feedback", true, |sender, _| sender == ACTUATOR, 4),
        ("two replicas answer", true, |sender, recipient| sender < 2 && recipient == SENSORS, 4),
        ("one replica answers", true, |sender, recipient| sender < 3 && recipient == SENSORS, 0),
        ("frames are lost", true, |sender, recipient| sender == SENSORS && recipient > 0, 0),
        ("frames return", true, |_, _| false, 4),
        ("no agreement", true, |sender, recipient| sender < SENSORS && recipient < SENSORS, 0),
    ];
    for (name, is_requesting, is_lost, expected) in cases {
        let faults = &Faults { is_lost, ..Faults::default() };
        cluster.receipts.is_requesting.store(is_requesting, Relaxed);
        assert_eq!(cluster.run_periods(6, faults).count_total, 0, "{name}");
        cluster.receipts.count.store(0, Relaxed);
        cluster.run_periods(4, faults);
        assert_eq!(cluster.receipts.count.load(Relaxed), expected * SHARD_SIZE_MAX, "{name}");
    }
}

#[test]
fn a_failed_step_gives_no_receipt() {
    let mut cluster = TestCluster::with_loops(2, 0);
    cluster.receipts.is_requesting.store(true, Relaxed);
    cluster.run_periods(150, &Faults::default());
    for (has_failing_controller, expected) in [(true, 0), (false, 8)] {
        let faults = &Faults { has_failing_controller, ..Faults::default() };
        cluster.run_periods(6, faults);
        cluster.receipts.count.store(0, Relaxed);
        cluster.run_periods(4, faults);
        assert_eq!(cluster.receipts.count.load(Relaxed), expected, "has_failing_controller={has_failing_controller}");
    }
}
