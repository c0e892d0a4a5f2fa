//! Which votes one lane of an actuator node still needs, for workers that do not hold its lock.
//!
//! It only saves work: whether a vote counts is decided under the lock.

use quorumloop_protocol::Actuator;
use quorumloop_wire::{Period, ReplicaSet};
use std::sync::atomic::{AtomicI64, AtomicU8, Ordering::Relaxed};

#[derive(Default)]
struct LoopDemand {
    applied_period: AtomicI64,
    /// The bits of [`Actuator::get_suspects`].
    suspects: AtomicU8,
}

impl LoopDemand {
    #[inline]
    fn get_needed_replicas(&self, period: Period) -> ReplicaSet {
        if period <= self.applied_period.load(Relaxed) {
            return ReplicaSet::EMPTY;
        }
        ReplicaSet::from_bits(!self.suspects.load(Relaxed))
    }
}

pub struct VoteDemand {
    loops: Box<[LoopDemand]>,
    /// The bits of the replicas whose vote any loop needs in the current period.
    needed_replicas: AtomicU8,
}

impl VoteDemand {
    pub fn new(loop_count: usize) -> Self {
        let loops = (0..loop_count).map(|_| LoopDemand::default()).collect();
        Self { loops, needed_replicas: ReplicaSet::ALL.to_bits().into() }
    }

    #[inline]
    pub fn needs_vote(&self, loop_index: usize, replica: usize, period: Period) -> bool {
        self.loops[loop_index].get_needed_replicas(period).contains(replica)
    }

    #[inline]
    pub fn needs_replica(&self, replica: usize) -> bool {
        ReplicaSet::from_bits(self.needed_replicas.load(Relaxed)).contains(replica)
    }

    #[inline]
    pub fn publish_loop(&self, loop_index: usize, actuator: &Actuator) {
        self.loops[loop_index].applied_period.store(actuator.get_applied_period(), Relaxed);
        self.loops[loop_index].suspects.store(actuator.get_suspects().to_bits(), Relaxed);
    }

    /// No vote is needed for the loop any more.
    pub fn mask_loop(&self, loop_index: usize) {
        self.loops[loop_index].applied_period.store(Period::MAX, Relaxed);
    }

    /// Call after [`Self::publish_loop`], and at each tick.
    pub fn publish_needed_replicas(&self, period: Period) {
        let bits = self.loops.iter().fold(0, |bits, demand| bits | demand.get_needed_replicas(period).to_bits());
        self.needed_replicas.store(bits, Relaxed);
    }
}
