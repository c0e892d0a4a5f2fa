//! The renewal of the replicas' challenges.

use crate::cluster::{Faults, TestCluster};
use quorumloop_engine::Record;

#[test]
fn no_challenge_expires_after_a_partition_has_ended() {
    for period_count in (16..40).step_by(2) {
        let mut nodes = TestCluster::with_loops(1, 0);
        nodes.run_periods(150, &Faults::default());
        nodes.run_periods(
            period_count,
            &Faults { is_lost: |sender, recipient| sender == 2 && recipient < 4, ..Faults::default() },
        );
        nodes.run_periods(3, &Faults::default());
        nodes.take_records(|_| true);
        nodes.run_periods(20, &Faults { paused: Some(3), ..Faults::default() });
        assert!(!nodes.take_records(|record| matches!(record, Record::Missed { .. })), "period_count={period_count}");
    }
}
