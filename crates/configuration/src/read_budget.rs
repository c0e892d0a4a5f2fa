//! The time and the bytes that reading from one node may cost.
//!
//! A deadline grows with the bytes that arrive, so that a slow link works. A faulty replica could use that to delay its reader,
//! so the growth ends soon after the other replicas have finished.

use anyhow::{Result, ensure};
use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

/// Without peers, nothing shows how long a correct replica would take.
const SINGLE_REPLICA_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the time that both ends allow for a message of `size` bytes, besides their timeouts. At a round trip of 600 ms and 2%
/// loss, TCP carries about 20 kB a second.
pub fn compute_transfer_time(size: usize) -> Duration {
    const BYTES_PER_SECOND: f64 = 8000.0;
    Duration::from_secs_f64(size as f64 / BYTES_PER_SECOND)
}

/// What reading from one node may cost.
#[derive(Clone, Copy)]
pub struct ReadLimits {
    /// The longest silence of the node, and its time for a small response.
    pub timeout: Duration,
    /// Of all its responses together, in bytes.
    pub size_max: usize,
}

impl ReadLimits {
    /// For one request, or for a caller that keeps only a bounded part of the responses.
    pub const fn from_timeout(timeout: Duration) -> Self {
        Self { timeout, size_max: usize::MAX }
    }
}

/// The replicas that are read at once.
pub(crate) struct ReadGroup {
    started_at: Instant,
    /// The replicas that finish even if one in four is faulty.
    required_count: usize,
    finished_count: AtomicUsize,
    /// From then on, the remaining replicas have one more timeout.
    cutoff: OnceLock<Instant>,
}

impl ReadGroup {
    pub fn new(replica_count: usize) -> Self {
        let required_count = replica_count.saturating_sub((replica_count / 4).max(1));
        let started_at = Instant::now();
        let cutoff =
            if replica_count == 1 { OnceLock::from(started_at + SINGLE_REPLICA_TIMEOUT) } else { OnceLock::new() };
        Self { started_at, required_count, finished_count: 0.into(), cutoff }
    }

    /// Notes that a replica has finished or failed. A correct one may take twice as long as the others.
    pub fn note_completion(&self) {
        if self.finished_count.fetch_add(1, Relaxed) + 1 >= self.required_count {
            self.cutoff.get_or_init(|| Instant::now() + self.started_at.elapsed());
        }
    }
}

pub(crate) struct ReadBudget {
    /// `None` for a device node, which is trusted.
    group: Option<Arc<ReadGroup>>,
    limits: ReadLimits,
    started_at: Instant,
    received_size: AtomicUsize,
}

impl ReadBudget {
    pub fn new(group: Option<Arc<ReadGroup>>, limits: ReadLimits) -> Self {
        Self { group, limits, started_at: Instant::now(), received_size: 0.into() }
    }

    /// Returns the latest deadline that a wait which starts now can have.
    fn get_deadline_max(&self) -> Instant {
        let now = Instant::now();
        let cutoff = self.group.as_ref().and_then(|group| group.cutoff.get());
        cutoff.map_or(now, |&cutoff| cutoff.max(self.started_at).min(now)) + self.limits.timeout
    }

    /// Returns the timeout of a request that starts now.
    pub fn get_timeout(&self) -> io::Result<Duration> {
        let timeout = self.get_deadline_max().checked_duration_since(Instant::now()).filter(|it| !it.is_zero());
        timeout.ok_or_else(|| io::Error::new(io::ErrorKind::TimedOut, "it is much slower than the other replicas"))
    }

    /// Returns the deadline of a connection that had `deadline` and has received `size` bytes.
    pub fn extend_deadline(&self, deadline: Instant, size: usize) -> Instant {
        (deadline + compute_transfer_time(size)).min(self.get_deadline_max()).max(deadline)
    }

    /// Counts a response of `size` bytes.
    pub fn add_response(&self, size: usize) -> Result<()> {
        let size_max = self.limits.size_max;
        ensure!(self.received_size.fetch_add(size, Relaxed) + size <= size_max, "it sends over {size_max} bytes");
        Ok(())
    }
}
