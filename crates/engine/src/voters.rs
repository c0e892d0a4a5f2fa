//! The members whose votes an actuator node counts. Its former and its new workers share a shard's state for a moment.

use crate::lane::Link;
use crate::{Role, Shard};
use quorumloop_wire::{NodeId, ReplicaSet};

pub struct Voters {
    member_generation: u32,
    /// By replica index.
    replicas: Vec<NodeId>,
}

impl Voters {
    pub fn new(shard: &Shard) -> Self {
        Self { member_generation: shard.member_generation, replicas: shard.replicas.clone() }
    }

    /// Takes the members of `shard` unless they are of an earlier generation. Returns the replaced ones, whose stored votes must be
    /// discarded.
    #[inline]
    pub fn follow_members(&mut self, shard: &Shard) -> ReplicaSet {
        if shard.member_generation <= self.member_generation {
            return ReplicaSet::EMPTY;
        }
        let replaced = ReplicaSet::from_predicate(|replica| self.replicas.get(replica) != shard.replicas.get(replica));
        self.member_generation = shard.member_generation;
        self.replicas.copy_from_slice(&shard.replicas);
        replaced
    }

    /// False for a former worker's link to a replaced member.
    #[inline]
    pub fn has_voter(&self, link: &Link) -> bool {
        matches!(link.role, Role::Replica(replica) if self.replicas[replica] == link.peer)
    }
}
