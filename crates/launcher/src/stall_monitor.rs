//! Measures when the host runs nothing on a core, for workers that share cores and so cannot tell that from each other's work.

use quorumloop_engine::Timing;
use quorumloop_files::entry::Entry;
use quorumloop_node::{pin_thread, read_system_clock, set_fifo_policy};
use quorumloop_wire::Time;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::Sender;
use std::time::Duration;

/// Above that of every node.
const PRIORITY: i32 = 98;

/// Sends an entry for each wake-up on `core` that is late by over the delay bound, until `is_finished`. Without the privilege for
/// real-time priority it measures nothing, because the nodes could then delay it.
pub fn monitor_core(core: usize, timing: Timing, clock_offset: Time, entries: Sender<Entry>, is_finished: &AtomicBool) {
    if set_fifo_policy(PRIORITY).and_then(|()| pin_thread(core)).is_err() {
        return;
    }
    let interval = timing.period_ns / 2;
    let mut woken_at = read_system_clock().monotonic;
    while !is_finished.load(Relaxed) {
        std::thread::sleep(Duration::from_nanos(interval as u64));
        let previous_time = std::mem::replace(&mut woken_at, read_system_clock().monotonic);
        let duration = woken_at - previous_time - interval;
        if duration > timing.delay_bound_ns {
            _ = entries.send(Entry::HostStall { core: core as u16, duration, at: woken_at + clock_offset });
        }
    }
}
