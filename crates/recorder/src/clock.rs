//! The time by which a node cuts, matches and ages its recording. It is on the timeline, so no host's wall clock affects it.

use quorumloop_engine::{Node, Shard};
use quorumloop_node::read_system_clock;
use quorumloop_wire::{NodeId, Time};

const SECOND_NS: Time = 1_000_000_000;

/// Follows the timeline of the node's first shard.
#[derive(Clone)]
pub struct RecordingClock(pub Node);

impl RecordingClock {
    fn get_offset(&self, shard: &Shard) -> Time {
        self.0.timelines[usize::from(shard.id)].get_offset()
    }

    /// Its time minus the monotonic clock. A node without shards has only its wall clock.
    pub fn read_offset(&self) -> Time {
        self.0.get_shards().next().map_or_else(|| read_system_clock().get_offset(), |shard| self.get_offset(shard))
    }

    pub fn read_time_s(&self) -> i64 {
        (read_system_clock().monotonic + self.read_offset()) / SECOND_NS
    }

    /// Returns `None` until the replicas have confirmed the time.
    pub fn read_confirmed_time_s(&self) -> Option<i64> {
        let shard = self.0.get_shards().next()?;
        self.0.timelines[usize::from(shard.id)].is_confirmed().then(|| self.read_time_s())
    }

    /// True if the replicas of any shard have confirmed a time within `error_max` of this clock at `offset`.
    pub fn is_offset_confirmed(&self, offset: Time, error_max: Time) -> bool {
        self.0.get_shards().any(|shard| {
            self.0.timelines[usize::from(shard.id)].is_confirmed()
                && (self.get_offset(shard) - offset).abs() <= error_max
        })
    }

    /// Returns the time of the first shard that the node shares with `peer`, minus this clock's. Notices use that time.
    pub fn get_shared_shift_s(&self, peer: NodeId) -> i64 {
        let shared = self.0.get_shards().find(|shard| shard.find_role(peer).is_some());
        let shards = shared.zip(self.0.get_shards().next());
        let shift = shards.map_or(0, |(shared, first)| self.get_offset(shared) - self.get_offset(first));
        (shift + SECOND_NS / 2).div_euclid(SECOND_NS)
    }
}
