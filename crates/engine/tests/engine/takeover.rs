//! Another worker serves the lanes of one that has stalled, but not those of one that is merely slow.

use crate::cluster::{ACTUATOR, Faults, SENSORS, TIMING, TestCluster};
use quorumloop_engine::Record;
use quorumloop_wire::{NodeId, Time};
use std::panic::{AssertUnwindSafe, catch_unwind};

const SENSOR_DELAY: Time = 300_000;

/// With one replica paused, every other node is needed in every period.
fn create_faults(stalled_worker: Option<NodeId>) -> Faults {
    Faults { paused: Some(3), stalled_worker, ..Faults::default() }
}

/// Returns a cluster in its steady state, at a tick.
fn start_cluster(sensor_delay: Time) -> TestCluster {
    let mut cluster = TestCluster::new(sensor_delay);
    cluster.run_periods(100, &Faults::default());
    assert!(cluster.take_records(|record| matches!(record, Record::Applied { .. })));
    cluster
}

#[track_caller]
fn assert_no_miss(cluster: &mut TestCluster, faults: &Faults) {
    cluster.run_periods(5, faults);
    assert!(!cluster.take_records(|record| matches!(record, Record::Missed { .. })));
    cluster.run_periods(1, faults);
    assert!(cluster.take_records(|record| matches!(record, Record::Applied { .. })));
}

#[test]
fn a_stalled_worker_costs_no_deadline() {
    for sensor_delay in [0, SENSOR_DELAY] {
        for node_id in [0, SENSORS, ACTUATOR] {
            assert_no_miss(&mut start_cluster(sensor_delay), &create_faults(Some(node_id)));
        }
    }
}

#[test]
fn a_worker_that_stalls_before_it_has_read_a_link_costs_no_deadline() {
    let cluster = &mut start_cluster(SENSOR_DELAY);
    let faults = Faults { panics_on_receive: Some(0), ..create_faults(None) };
    assert!(catch_unwind(AssertUnwindSafe(|| cluster.run_for(TIMING.period_ns, &faults))).is_err());
    assert_no_miss(cluster, &create_faults(Some(0)));
}

#[test]
fn the_sensor_delay_extends_the_lease_of_a_replica_worker() {
    for (sensor_delay, expected) in [(0, true), (SENSOR_DELAY, false)] {
        let cluster = &mut start_cluster(sensor_delay);
        cluster.run_for(500_000, &create_faults(Some(0)));
        let has_decided = cluster.take_records(|record| matches!(record, Record::Decision(_)));
        assert_eq!(has_decided, expected, "sensor_delay={sensor_delay}");
    }
}
