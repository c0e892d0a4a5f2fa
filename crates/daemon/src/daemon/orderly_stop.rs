//! What a replica node does between SIGTERM and its last save.

use quorumloop_engine::Node;
use quorumloop_wire::Period;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Enough for a loop that has lost its quorum to certify its last slot, and for this node to get that certificate.
const STOP_PERIOD_COUNT: Period = 32;
const STOP_DURATION_MAX: Duration = Duration::from_secs(3);

/// Ends the voting of the node's replicas, and lets its workers run until no slot with their votes is uncertified.
pub fn stop_replicas(node: &Node) {
    node.is_stopping.store(true, Relaxed);
    let duration = Duration::from_nanos(node.cluster.settings.timing.get_tick(STOP_PERIOD_COUNT) as u64);
    std::thread::sleep(duration.min(STOP_DURATION_MAX));
}
