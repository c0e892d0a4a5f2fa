//! The standby copy of a shard covers a stalled worker, and delays no rejoin.

use crate::cluster::{Faults, SENSORS, STANDBY_LOOP_COUNT, TestCluster};
use allocation_counter::measure;
use quorumloop_engine::Record;

/// Returns the messages and frames that replica 0 replays in `period_count` periods.
fn count_replayed_messages(cluster: &mut TestCluster, period_count: i64, faults: &Faults) -> usize {
    cluster.replayed_count = 0;
    cluster.run_periods(period_count, faults);
    cluster.replayed_count
}

fn start_cluster() -> TestCluster {
    let mut cluster = TestCluster::with_loops(STANDBY_LOOP_COUNT, 0);
    cluster.allocate_standbys();
    cluster.run_periods(100, &Faults::default());
    assert!(cluster.take_records(|record| matches!(record, Record::Applied { .. })));
    cluster
}

#[test]
fn a_replica_rejoins_before_its_standby_is_allocated() {
    let cluster = &mut start_cluster();
    cluster.restart_node(0);
    assert_eq!(count_replayed_messages(cluster, 6, &Faults::default()), 0);
    assert!(cluster.take_records(|record| matches!(record, Record::Rejoined { .. })));
    assert!(measure(|| cluster.allocate_standbys()).bytes_total > 1 << 20);
    assert!(count_replayed_messages(cluster, 2, &Faults::default()) >= STANDBY_LOOP_COUNT);
}

#[test]
fn a_worker_that_holds_the_lock_costs_no_deadline_while_all_loops_need_recovery_ballots() {
    let cluster = &mut start_cluster();
    let is_lost = |sender, recipient| sender == SENSORS && recipient == 2;
    let faults = Faults { is_lost, paused: Some(3), ..Faults::default() };
    for period_count in [8, 60, 8] {
        // Without replays, these visits would overflow the log.
        cluster.run_periods(100, &faults);
        cluster.stall_inside_lock(0, period_count, &faults);
        cluster.run_periods(2, &faults);
        assert!(!cluster.take_records(|record| matches!(record, Record::Missed { .. })), "period_count={period_count}");
    }
}

/// The log is full after about 20 periods, and the queue of blocks that wait for a stalled visit after about 200.
#[test]
fn a_worker_that_holds_either_copy_for_long_costs_no_deadline() {
    let (cluster, faults) = (&mut start_cluster(), Faults { paused: Some(3), ..Faults::default() });
    for (worker_index, period_count, expected_loss_count) in
        [(0, 2, 0), (0, 60, 0), (0, 600, 1), (1, 600, 0), (0, 2, 0)]
    {
        cluster.stall_inside_lock(worker_index, period_count, &faults);
        cluster.run_periods(2, &faults);
        assert!(count_replayed_messages(cluster, 1, &faults) >= STANDBY_LOOP_COUNT);
        assert_eq!(cluster.take_loss_count(), expected_loss_count, "period_count={period_count}");
        assert!(!cluster.take_records(|record| matches!(record, Record::Missed { .. })), "period_count={period_count}");
    }
}
