//! The time by which a node cuts, matches and ages its recording. It is on the timeline, so no host's wall clock affects it.

use quorumloop_engine::{Node, Shard};
use quorumloop_node::read_system_clock;
use quorumloop_wire::{NodeId, Time};
use std::sync::{Arc, Mutex, PoisonError};

const SECOND_NS: Time = 1_000_000_000;

fn get_offset(node: &Node, shard: &Shard) -> Time {
    node.timelines[usize::from(shard.id)].get_offset()
}

/// Follows the timeline of the node's first shard.
#[derive(Clone)]
pub struct RecordingClock(Arc<Mutex<Arc<Node>>>);

impl RecordingClock {
    pub fn new(node: &Node) -> Self {
        Self(Arc::new(Arc::new(node.clone()).into()))
    }

    /// All clones continue with the successor `node`.
    pub fn replace_node(&self, node: &Node) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = node.clone().into();
    }

    pub(crate) fn get_node(&self) -> Arc<Node> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Its time minus the monotonic clock. A node without shards has only its wall clock.
    pub fn read_offset(&self) -> Time {
        let node = &self.get_node();
        node.get_shards().next().map_or_else(|| read_system_clock().get_offset(), |shard| get_offset(node, shard))
    }

    pub fn read_time_s(&self) -> i64 {
        (read_system_clock().monotonic + self.read_offset()) / SECOND_NS
    }

    /// Returns `None` until the replicas have confirmed the time.
    pub fn read_confirmed_time_s(&self) -> Option<i64> {
        let node = &self.get_node();
        let shard = node.get_shards().next()?;
        node.timelines[usize::from(shard.id)].is_confirmed().then(|| self.read_time_s())
    }

    /// True if the replicas of any shard have confirmed a time within `error_max` of this clock at `offset`.
    pub fn is_offset_confirmed(&self, offset: Time, error_max: Time) -> bool {
        let node = &self.get_node();
        node.get_shards().any(|shard| {
            node.timelines[usize::from(shard.id)].is_confirmed()
                && (get_offset(node, shard) - offset).abs() <= error_max
        })
    }

    /// Returns the time of the first shard that the node shares with `peer`, minus this clock's. Notices use that time.
    pub fn get_shared_shift_s(&self, peer: NodeId) -> i64 {
        let node = &self.get_node();
        let shared = node.get_shards().find(|shard| shard.find_role(peer).is_some());
        let shards = shared.zip(node.get_shards().next());
        let shift = shards.map_or(0, |(shared, first)| get_offset(node, shared) - get_offset(node, first));
        (shift + SECOND_NS / 2).div_euclid(SECOND_NS)
    }
}
