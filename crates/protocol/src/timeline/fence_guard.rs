//! A replica's fence protects the votes of its earlier process only if it is set on that process's timeline.

use super::{TimelineFollower, get_unused_time};
use crate::{CLOCK_STARTUP_PERIODS, Clock, LoopSet, Replica, Settings, Timing};
use quorumloop_wire::{Period, ReplicaSet, Time, WEAK_QUORUM_SIZE};

/// Tells a new process when to call [`Replica::renew_fences`]: in every period until it has evidence that its clock is
/// not behind the timeline.
#[derive(Clone)]
pub struct FenceGuard {
    timing: Timing,
    /// The peers that were not ahead of this process, and those of them whose timeline is their wall clock.
    reached_peers: ReplicaSet,
    confirming_peers: ReplicaSet,
    /// The monotonic time from which those count. Peers that have restarted too know no more than this process.
    peers_count_at: Time,
    /// Of the last check.
    period: Period,
    offset: Time,
    /// The clock may have been behind at the last check.
    was_in_doubt: bool,
    /// At the last check, the clock had passed every period that the earlier process can have used.
    was_past_logs: bool,
    /// The loops that have not voted yet. One that stalls needs the guard for longer than its neighbours.
    guarded_loops: LoopSet,
}

impl FenceGuard {
    pub fn new(settings: &Settings, clock: Clock) -> Self {
        Self {
            timing: settings.timing,
            reached_peers: ReplicaSet::EMPTY,
            confirming_peers: ReplicaSet::EMPTY,
            peers_count_at: clock.monotonic + settings.timing.get_tick(CLOCK_STARTUP_PERIODS),
            period: settings.timing.get_period(clock.now),
            offset: clock.get_offset(),
            was_in_doubt: true,
            was_past_logs: false,
            guarded_loops: LoopSet::ALL,
        }
    }

    /// False once every loop has voted. The other methods then have no effect.
    #[inline]
    pub fn is_active(&self) -> bool {
        !self.guarded_loops.is_empty()
    }

    pub fn get_guarded_loops(&self) -> LoopSet {
        self.guarded_loops
    }

    /// True while this process must not tell its peers that its wall clock is the timeline. Otherwise restarted replicas
    /// that cannot hear the actuator node would confirm each other's clocks, although the timeline is ahead of them all.
    #[inline]
    pub fn may_be_shifted(&self) -> bool {
        self.is_active() && self.was_in_doubt && !self.was_past_logs
    }

    /// `peer` sent a message at its time `sent_at`. Two peers that are not ahead of `clock` stand in for actuator nodes
    /// that are down or keep no timeline: for all if their timelines are their wall clocks, and otherwise for all but one.
    pub fn note_peer(&mut self, peer: usize, is_unshifted: bool, sent_at: Time, clock: Clock) {
        if sent_at < clock.now + self.timing.period_ns {
            self.reached_peers = self.reached_peers.add_replica(peer);
            if is_unshifted {
                self.confirming_peers = self.confirming_peers.add_replica(peer);
            }
        }
    }

    /// Call with each reading of the shard's clock, before `replica` gets it.
    pub fn needs_renewal(&mut self, timeline: &TimelineFollower, clock: Clock, replica: &Replica) -> bool {
        if !self.is_active() {
            return false;
        }
        if std::mem::replace(&mut self.offset, clock.get_offset()) > clock.get_offset() {
            // The fence has moved back too. That is right only if the peers' timelines have not gone on.
            (self.reached_peers, self.confirming_peers, self.was_in_doubt) =
                (ReplicaSet::EMPTY, ReplicaSet::EMPTY, true);
        }
        let last_period = std::mem::replace(&mut self.period, self.timing.get_period(clock.now));
        let log_period = replica.get_log_period();
        let is_log_ahead = log_period > last_period + 1;
        self.was_past_logs = log_period == 0 || clock.now >= get_unused_time(self.timing, log_period);
        let needs_renewal = (self.was_in_doubt || is_log_ahead) && self.period != last_period;
        if !self.was_in_doubt && !is_log_ahead {
            self.guarded_loops &= replica.get_fenced_loops();
        }
        let (confirmation_count, other_count) = timeline.count_confirmations(clock);
        let peers = if confirmation_count > 0 { self.reached_peers } else { self.confirming_peers };
        let have_peers_confirmed = peers.len() >= WEAK_QUORUM_SIZE && clock.monotonic >= self.peers_count_at;
        self.was_in_doubt = confirmation_count <= other_count && !have_peers_confirmed;
        needs_renewal
    }
}
