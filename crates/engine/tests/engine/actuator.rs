//! What an actuator records when a visit outlasts the deadline.

use crate::cluster::{Faults, TIMING, TestCluster};
use quorumloop_engine::Record;

#[test]
fn a_miss_is_recorded_with_a_time_after_its_deadline() {
    let mut cluster = TestCluster::new(0);
    cluster.run_periods(100, &Faults::default());
    assert!(cluster.take_records(|record| matches!(record, Record::Applied { .. })));
    // The deadline passes while the second replica's votes are stored.
    cluster.run_periods(1, &Faults { actuator_delay: 250_000, ..Faults::default() });
    let mut miss_count = 0;
    for block in cluster.get_blocks() {
        let period = TIMING.get_period(block.clock.now);
        for record in block {
            if let Record::Missed { first_period, period_count, .. } = record.unwrap() {
                assert!(first_period + period_count <= period, "first_period={first_period}, period={period}");
                miss_count += 1;
            }
        }
    }
    assert!(miss_count > 0);
}
