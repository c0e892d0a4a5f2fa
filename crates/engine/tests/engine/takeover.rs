//! Another worker serves the lanes of one that has stalled, but not those of one that is merely slow.

use crate::cluster::{ACTUATOR, Faults, SENSORS, STANDBY_LOOP_COUNT, TIMING, TestCluster};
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

/// The worker stalls with the first of three votes, so its substitute reads the other two.
#[test]
fn a_stall_under_an_actuator_nodes_lock_costs_only_the_locked_loop_and_only_past_the_deadline() {
    for (duration, expected_count) in [(TIMING.period_ns / 2, 0), (TIMING.period_ns, 1)] {
        let (cluster, faults) = (&mut start_cluster(0), &create_faults(None));
        cluster.stall_worker((ACTUATOR, 0), duration, faults);
        cluster.run_periods(2, faults);
        let records = cluster.get_blocks().flatten();
        let miss_count = records.filter(|record| matches!(record, Ok(Record::Missed { .. }))).count();
        assert_eq!(miss_count, expected_count, "duration={duration}");
    }
}

#[test]
#[should_panic(expected = "an input is stale")]
fn known_issue_a_stall_under_a_sensor_nodes_lock_makes_no_input_stale() {
    let (cluster, faults) = (&mut start_cluster(0), &create_faults(None));
    cluster.stall_worker((SENSORS, 0), TIMING.period_ns / 2, faults);
    let is_stale = |record: &Record| matches!(record, Record::Decision(decision) if decision.frames[0] == 0);
    assert!(!cluster.take_records(is_stale), "an input is stale");
}

/// Returns the number of misses if `stalled_count` of the 3 workers of replica 0 stall at once, each under a lock.
fn count_misses_of_stalled_workers(stalled_count: usize) -> usize {
    let (cluster, faults) = (&mut TestCluster::with_loops(STANDBY_LOOP_COUNT, 0), &create_faults(None));
    cluster.worker_count = 3;
    cluster.restart_node(0);
    cluster.allocate_standbys();
    cluster.run_periods(100, &Faults::default());
    assert!(cluster.take_records(|record| matches!(record, Record::Applied { .. })));
    let run_stall = |cluster: &mut TestCluster| cluster.run_for(2 * TIMING.period_ns, faults);
    cluster.stall_worker_during((0, 0), faults, |cluster| match stalled_count {
        1 => run_stall(cluster),
        // The third worker runs only from the start of the second stall, so that the second one takes over.
        _ => cluster.stall_worker_during((0, 0), &create_faults(Some(0)), run_stall),
    });
    cluster.get_blocks().flatten().filter(|record| matches!(record, Ok(Record::Missed { .. }))).count()
}

#[test]
#[should_panic(expected = "misses beside a free worker")]
fn known_issue_two_workers_of_a_replica_that_stall_at_once_cost_no_deadline() {
    assert_eq!(count_misses_of_stalled_workers(1), 0, "one stalled worker has cost deadlines");
    assert_eq!(count_misses_of_stalled_workers(2), 0, "misses beside a free worker");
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
