//! Measures the machine's own stalls, with a thread that shares nothing with the nodes.

use quorumloop_node::read_system_clock;
use quorumloop_wire::Time;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

/// Reads the clock until `is_finished`, and returns each gap of at least `duration_min`, on the shared clock.
pub fn record_stalls(duration_min: Time, is_finished: &AtomicBool) -> Vec<Range<Time>> {
    let (mut stalls, mut last) = (Vec::with_capacity(1 << 12), read_system_clock().now);
    while !is_finished.load(Relaxed) {
        let now = read_system_clock().now;
        if now - last >= duration_min {
            stalls.push(last..now);
        }
        last = now;
    }
    stalls
}
