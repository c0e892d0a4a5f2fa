//! A replica's fence protects the votes of its earlier process only if it is set on that process's timeline.

use super::TimelineFollower;
use crate::{Clock, ExecutionMode, Replica, Settings, Timing};
use quorumloop_wire::{Period, ReplicaSet, WEAK_QUORUM_SIZE};

/// Tells a new process when to call [`Replica::renew_fence`]: in every period until it has evidence that its clock is
/// not behind the timeline.
#[derive(Clone)]
pub struct FenceGuard {
    timing: Timing,
    /// The peers that have sent a message while their timeline was their wall clock.
    unshifted_peers: ReplicaSet,
    period: Period,
    /// The clock may have been behind at the last check.
    was_in_doubt: bool,
    is_active: bool,
}

impl FenceGuard {
    pub fn new(settings: &Settings, clock: Clock) -> Self {
        Self {
            timing: settings.timing,
            unshifted_peers: ReplicaSet::EMPTY,
            period: settings.timing.get_period(clock.now),
            was_in_doubt: true,
            is_active: settings.mode != ExecutionMode::Unreplicated,
        }
    }

    /// False once a loop votes. The other methods then have no effect.
    #[inline]
    pub fn is_active(&self) -> bool {
        self.is_active
    }

    /// Two such peers stand in for an actuator node that is down, or that does not keep a timeline.
    pub fn note_unshifted_peer(&mut self, peer: usize) {
        self.unshifted_peers = self.unshifted_peers.add_replica(peer);
    }

    /// Call with each reading of the shard's clock, before `replicas` get it.
    pub fn needs_renewal(&mut self, timeline: &TimelineFollower, clock: Clock, replicas: &[Replica]) -> bool {
        if !self.is_active {
            return false;
        }
        let last_period = std::mem::replace(&mut self.period, self.timing.get_period(clock.now));
        let is_log_ahead = replicas.iter().any(|replica| replica.get_log_period() > last_period + 1);
        let needs_renewal = (self.was_in_doubt || is_log_ahead) && self.period != last_period;
        self.is_active = self.was_in_doubt || is_log_ahead || !replicas.iter().any(Replica::is_voting);
        let has_evidence = timeline.is_confirmed() || self.unshifted_peers.len() >= WEAK_QUORUM_SIZE;
        self.was_in_doubt = !has_evidence;
        needs_renewal
    }
}
