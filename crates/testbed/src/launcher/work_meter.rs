//! Measures the time that a worker spends on work. The CPU time of a polling worker says nothing about its load.

use quorumloop_engine::{Host, Poll, Worker};
use quorumloop_node::SystemHost;
use quorumloop_wire::Time;
use std::sync::atomic::Ordering::Relaxed;

/// The mailbox word with the nanoseconds of work of all the node's workers. No other word in its cache line is used.
pub(super) const WORK_TIME_WORD: usize = 24;
/// A worker adds to the shared word only once it has this much to add.
const UNPUBLISHED_TIME_MAX: Time = 1_000_000;

/// Sums the polls that found work, at the cost of one clock reading per poll.
pub(super) struct WorkMeter {
    inner: Box<dyn Worker>,
    mailbox_host: SystemHost,
    /// The start of the last poll, if that found work.
    busy_since: Option<Time>,
    unpublished_time: Time,
}

impl WorkMeter {
    pub fn wrap_worker(inner: Box<dyn Worker>, host: &SystemHost) -> Box<dyn Worker> {
        Box::new(Self { inner, mailbox_host: host.clone(), busy_since: None, unpublished_time: 0 })
    }
}

impl Worker for WorkMeter {
    fn poll(&mut self, host: &mut dyn Host) -> Poll {
        let now = host.read_clock().monotonic;
        self.unpublished_time += self.busy_since.map_or(0, |since| now - since);
        let result = self.inner.poll(host);
        self.busy_since = (result == Poll::Busy).then_some(now);
        if self.unpublished_time >= UNPUBLISHED_TIME_MAX {
            let time = std::mem::take(&mut self.unpublished_time);
            self.mailbox_host.get_rings().get_mailbox()[WORK_TIME_WORD].fetch_add(time as u64, Relaxed);
        }
        result
    }
}
