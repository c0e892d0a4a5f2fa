//! The time and the bytes that reading from one node may cost.
//!
//! A deadline grows with the bytes that arrive, so that a slow link works. A faulty replica could use that to delay its reader,
//! so the growth ends soon after the other replicas have finished.

use anyhow::{Result, ensure};
use quorumloop_wire::{NodeId, QUORUM_SIZE};
use std::collections::{BTreeMap, BTreeSet};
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

/// Replicas that are read at once, and that have similar amounts to send.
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

/// Returns the groups of each of the replicas `node_ids`. An idle shard says nothing about the time that a busy one needs, so each of
/// `member_lists` is a group, if enough of its members are read. All replicas form a further one.
pub(crate) fn create_groups(
    node_ids: &[NodeId],
    member_lists: &[Vec<NodeId>],
) -> BTreeMap<NodeId, Vec<Arc<ReadGroup>>> {
    let mut groups = BTreeMap::from_iter(node_ids.iter().map(|&id| (id, Vec::new())));
    let select_members =
        |members: &Vec<NodeId>| BTreeSet::from_iter(members.iter().copied().filter(|id| groups.contains_key(id)));
    for members in BTreeSet::from_iter(member_lists.iter().map(select_members)) {
        if members.len() >= QUORUM_SIZE {
            let group = Arc::new(ReadGroup::new(members.len()));
            members.iter().for_each(|id| groups.entry(*id).or_default().push(group.clone()));
        }
    }
    let common_group = Arc::new(ReadGroup::new(node_ids.len()));
    groups.values_mut().for_each(|groups| groups.push(common_group.clone()));
    groups
}

pub(crate) struct ReadBudget {
    /// The last cutoff of these counts. A device node has none, since it is trusted.
    groups: Vec<Arc<ReadGroup>>,
    limits: ReadLimits,
    started_at: Instant,
    received_size: AtomicUsize,
}

impl ReadBudget {
    pub fn new(groups: Vec<Arc<ReadGroup>>, limits: ReadLimits) -> Self {
        Self { groups, limits, started_at: Instant::now(), received_size: 0.into() }
    }

    /// Returns the latest deadline that a wait which starts now can have.
    fn get_deadline_max(&self) -> Instant {
        let now = Instant::now();
        let cutoff = self.groups.iter().map(|group| group.cutoff.get().map_or(now, |&cutoff| cutoff.min(now))).max();
        cutoff.unwrap_or(now).max(self.started_at) + self.limits.timeout
    }

    /// Notes that the node has finished or failed.
    pub fn note_completion(&self) {
        self.groups.iter().for_each(|group| group.note_completion());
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idle_shards_set_no_cutoff_for_the_members_of_a_busy_one() {
        let node_ids = Vec::from_iter(0..16);
        let groups = create_groups(&node_ids, &Vec::from_iter(node_ids.chunks(4).map(Vec::from)));
        let finish_node = |node_id| groups[&node_id].iter().for_each(|group| group.note_completion());
        let has_cutoff = |node_id| groups[&node_id].iter().all(|group| group.cutoff.get().is_some());
        (2..16).for_each(finish_node);
        assert!(!has_cutoff(0) && has_cutoff(4));
        finish_node(1);
        assert!(has_cutoff(0));
    }
}
