//! Who may vote: this replica's fence, and which peers claim to be voting.

use crate::{Clock, STALL_PERIODS, Timing};
use quorumloop_wire::{Period, REPLICA_COUNT, ReplicaSet, Time};

/// A correct replica sends a message within this many periods while its peers decide, even if it skips them.
const RECENT_PERIODS: Period = 2;

#[derive(Clone)]
pub struct Membership {
    timing: Timing,
    index: usize,
    /// The middle of the fence period on the monotonic clock, so that the fence moves with every clock step.
    fence_at: Time,
    /// The same for the fence of the restart alone, which a `RESET` does not raise.
    restart_fence_at: Time,
    /// Per peer: the monotonic time until which it counts as a voter.
    voting_until: [Time; REPLICA_COUNT],
    /// The peers for which that time had not passed at the last [`Self::expire_voters`].
    peer_voters: ReplicaSet,
}

impl Membership {
    /// A process may have voted before it started, in any slot up to one that follows the next period.
    pub fn new(timing: Timing, index: usize, clock: Clock) -> Self {
        let voting_until = [clock.monotonic + STALL_PERIODS * timing.period_ns; _];
        let mut membership = Self {
            timing,
            index,
            fence_at: Time::MIN,
            restart_fence_at: Time::MIN,
            voting_until,
            peer_voters: ReplicaSet::ALL.remove_replica(index),
        };
        membership.raise_restart_fence(timing.get_period(clock.now) + 2, clock);
        membership
    }

    /// The replica casts no vote in a slot whose previous period is below the fence.
    #[inline]
    pub fn get_fence(&self, clock: Clock) -> Period {
        self.timing.get_period(self.fence_at + clock.get_offset())
    }

    fn get_fence_time(&self, fence: Period, clock: Clock) -> Time {
        self.timing.get_tick(fence) + self.timing.period_ns / 2 - clock.get_offset()
    }

    pub fn raise_fence(&mut self, fence: Period, clock: Clock) {
        self.fence_at = self.fence_at.max(self.get_fence_time(fence, clock));
    }

    /// The replica may have forgotten votes in a slot whose previous period is below this.
    pub fn get_restart_fence(&self, clock: Clock) -> Period {
        self.timing.get_period(self.restart_fence_at + clock.get_offset())
    }

    pub fn raise_restart_fence(&mut self, fence: Period, clock: Clock) {
        self.raise_fence(fence, clock);
        self.restart_fence_at = self.restart_fence_at.max(self.get_fence_time(fence, clock));
    }

    /// Keeps the periods of both fences across a forward step of the clock by `step`.
    pub fn exclude_step(&mut self, step: Time) {
        self.fence_at -= step;
        self.restart_fence_at -= step;
    }

    /// True if [`Self::store_report`] would change the voters.
    #[inline]
    pub fn is_report_new(&self, peer: usize, voters: ReplicaSet) -> bool {
        voters.contains(peer) && !self.peer_voters.contains(peer)
    }

    #[inline]
    pub fn store_report(&mut self, peer: usize, voters: ReplicaSet, clock: Clock) {
        if voters.contains(peer) {
            self.voting_until[peer] = clock.monotonic + STALL_PERIODS * self.timing.period_ns;
            self.peer_voters = self.peer_voters.add_replica(peer);
        }
    }

    pub fn expire_voters(&mut self, clock: Clock) {
        self.peer_voters = ReplicaSet::from_predicate(|i| i != self.index && clock.monotonic < self.voting_until[i]);
    }

    #[inline]
    pub fn get_voters(&self, is_voting: bool) -> ReplicaSet {
        if is_voting { self.peer_voters.add_replica(self.index) } else { self.peer_voters }
    }

    /// The peers that claimed to vote in the last [`RECENT_PERIODS`].
    pub fn get_recent_voters(&self, clock: Clock) -> ReplicaSet {
        let voting_until_min = clock.monotonic + (STALL_PERIODS - RECENT_PERIODS) * self.timing.period_ns;
        ReplicaSet::from_predicate(|i| i != self.index && self.voting_until[i] > voting_until_min)
    }
}
