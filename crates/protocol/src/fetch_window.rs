//! Limits the `FETCH`es whose replies can hold a certificate and a log, so that these fit the receiver's buffers. Each reply
//! admits the next request, so a transfer runs as fast as the network and the replicas allow. The window shrinks while replies
//! queue for over a period, because the votes behind them would make the loops that have caught up lag again.
//!
//! The replies of other shards can fill that queue too. They show only as a delay of all datagrams, during which the window is frozen.

use crate::{CHECKPOINT_PERIODS, LOG_LENGTH, LoopSet, QUEUE_PERIODS_MAX, TRANSFER_COUNT_MAX};
use quorumloop_wire::{Period, REPLICA_COUNT, ReplicaSet, WEAK_QUORUM_SIZE};

/// A peer that leads has voted within this many periods.
const PRESUMPTION_PERIODS: Period = 2;

#[derive(Clone)]
pub struct FetchWindow {
    /// They wait for a reply.
    pub admitted_loops: LoopSet,
    /// The loop after the last one admitted, so that none starves.
    pub next_index: usize,
    /// A loop has entered or left `admitted_loops` since the last tick.
    has_moved: bool,
    /// The most members of `admitted_loops`.
    size: usize,
    /// They have been among `admitted_loops` since before the last tick.
    waiting_loops: LoopSet,
    /// The peers that have sent a part of a certificate since the last tick.
    sending_peers: ReplicaSet,
    /// Periods in a row that ended without `has_moved`.
    unmoved_periods: Period,
    /// By peer: the loops in which it has voted in a later slot than the open one, in this period and in the last.
    leading_loops: [[LoopSet; 2]; REPLICA_COUNT],
    /// The ticks for which the peers count as leading in all loops, because this process has not heard their votes.
    presumption_periods: Period,
    /// They have meanwhile voted in an open slot of this replica.
    stalled_peers: ReplicaSet,
    /// Only then can certificates fill a queue.
    has_large_states: bool,
    /// The ticks since a peer's datagram arrived within a period of its cause.
    delayed_periods: Period,
    /// The ticks since any arrived.
    silent_periods: Period,
    /// The ticks since the last one at which [`Self::is_frozen`].
    unfrozen_periods: Period,
}

impl FetchWindow {
    /// A new process has heard no votes yet, and presumes that its peers lead.
    pub fn new(has_large_states: bool) -> Self {
        Self {
            admitted_loops: LoopSet::EMPTY,
            next_index: 0,
            has_moved: false,
            size: TRANSFER_COUNT_MAX,
            waiting_loops: LoopSet::EMPTY,
            sending_peers: ReplicaSet::EMPTY,
            unmoved_periods: 0,
            leading_loops: Default::default(),
            presumption_periods: PRESUMPTION_PERIODS,
            stalled_peers: ReplicaSet::EMPTY,
            has_large_states,
            delayed_periods: 0,
            silent_periods: 0,
            unfrozen_periods: LOG_LENGTH,
        }
    }

    /// `was_stopped` tells that the process did not run in the last period, and so knows as little as a new one.
    pub fn enter_period(&mut self, was_stopped: bool) {
        self.delayed_periods = if was_stopped { 0 } else { self.delayed_periods + 1 };
        self.silent_periods += 1;
        self.unfrozen_periods = if self.is_frozen() { 0 } else { self.unfrozen_periods + 1 };
        let is_receiving = std::mem::take(&mut self.sending_peers).len() >= WEAK_QUORUM_SIZE;
        self.size = match (is_receiving, self.waiting_loops.is_empty()) {
            (true, false) => self.size.div_ceil(2),
            (true, true) => self.size + 1,
            (false, _) => 2 * self.size,
        }
        .min(TRANSFER_COUNT_MAX);
        // After a whole period without a reply, the rest are lost, unless they can be queued behind other certificates.
        let unmoved_periods = self.unmoved_periods + Period::from(!self.is_frozen());
        self.unmoved_periods = if std::mem::take(&mut self.has_moved) { 0 } else { unmoved_periods };
        // A queue that a large reply has just joined takes one more period to show.
        let timeout_periods = if is_receiving { CHECKPOINT_PERIODS } else { 1 + Period::from(self.has_large_states) };
        self.admitted_loops = self.admitted_loops.keep_if(self.unmoved_periods < timeout_periods);
        self.waiting_loops = self.admitted_loops;
        for loops in &mut self.leading_loops {
            *loops = [LoopSet::EMPTY, loops[0]];
        }
        (self.presumption_periods, self.stalled_peers) = match was_stopped {
            true => (PRESUMPTION_PERIODS, ReplicaSet::EMPTY),
            false => ((self.presumption_periods - 1).max(0), self.stalled_peers),
        };
    }

    /// Call when datagrams of peers have arrived. `is_timely`: one has within a period of its cause. Returns true if that ends a freeze.
    #[inline]
    pub fn note_datagrams(&mut self, is_timely: bool) -> bool {
        let was_frozen = self.is_frozen();
        (self.delayed_periods, self.silent_periods) = (if is_timely { 0 } else { self.delayed_periods }, 0);
        was_frozen && is_timely
    }

    /// True if no timely datagram has arrived since before the last period. A reply may then be queued, and not lost.
    /// The peers of a stalled loop are silent for most periods too, so a freeze may only postpone a request.
    #[inline]
    pub fn is_frozen(&self) -> bool {
        self.has_large_states && (2..=QUEUE_PERIODS_MAX).contains(&self.delayed_periods)
    }

    /// True if the peers' datagrams do arrive, but late. Any reply, also to a differing observation, would only lengthen their queue.
    pub fn is_queue_visible(&self) -> bool {
        self.is_frozen() && self.silent_periods <= 1
    }

    /// True if a queue can explain that a loop lags by `lag` periods, and the peers' logs cover them. A certificate would fill
    /// the queue again.
    pub fn prefers_log(&self, lag: Period) -> bool {
        self.unfrozen_periods < LOG_LENGTH && lag < LOG_LENGTH
    }

    /// True while replies queue on the way to this replica. A loop that lags only by that delay must not ask for a certificate.
    pub fn is_congested(&self) -> bool {
        self.size < TRANSFER_COUNT_MAX
    }

    /// A window of certificates of one part fills no queue. If those are late, the hops are slow, and fewer requests only cost time.
    pub fn note_certificate_part(&mut self, peer: usize, part_index: u8) {
        if part_index > 0 {
            self.sending_peers = self.sending_peers.add_replica(peer);
        }
    }

    pub fn note_later_votes(&mut self, peer: usize, loops: LoopSet) {
        self.leading_loops[peer][0] |= loops;
    }

    /// Call when `peer` has voted in an open slot of a loop that is late. Returns true if that can end the presumption. The
    /// certificates of large states always need the window.
    pub fn note_stalled_vote(&mut self, peer: usize) -> bool {
        let is_new = self.presumption_periods > 0 && !self.has_large_states && !self.stalled_peers.contains(peer);
        if is_new {
            self.stalled_peers = self.stalled_peers.add_replica(peer);
        }
        is_new
    }

    /// The loops in which 2 peers lead. A loop that has stalled everywhere gets no reply, and would block the window.
    pub fn get_overtaken_loops(&self) -> LoopSet {
        let peer_loops = self.leading_loops.iter().map(|&[current, last]| current | last);
        let is_waiting = |&peer: &usize| self.leading_loops[peer].iter().all(|loops| loops.is_empty());
        if self.presumption_periods > 0 && self.stalled_peers.iter().filter(is_waiting).count() < WEAK_QUORUM_SIZE {
            return LoopSet::ALL;
        }
        let unite = |(once, twice), loops: LoopSet| (once | loops, twice | (once & loops));
        peer_loops.fold((LoopSet::EMPTY, LoopSet::EMPTY), unite).1
    }

    /// Returns false if the window is full, also for an admitted loop: repeating its request would repeat the reply. With a large
    /// state, it never does so before its timeout.
    pub fn admit_request(&mut self, index: usize) -> bool {
        let has_room = self.admitted_loops.count_members() < self.size
            && !self.is_frozen()
            && !(self.has_large_states && self.admitted_loops.contains(index));
        if has_room && !self.admitted_loops.contains(index) {
            self.admitted_loops.add_member(index);
            (self.has_moved, self.next_index) = (true, index + 1);
        }
        has_room
    }

    pub fn release_loops(&mut self, loops: LoopSet) {
        self.has_moved |= !(self.admitted_loops & loops).is_empty();
        self.admitted_loops -= loops;
        self.waiting_loops -= loops;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the requests that the window admits after they have waited for a period in which `peers` sent certificates.
    fn count_requests_after_queue(peers: &[usize]) -> usize {
        let mut window = FetchWindow::new(true);
        assert!(window.admit_request(0));
        for _ in 0..2 {
            peers.iter().for_each(|&peer| window.note_certificate_part(peer, 1));
            window.enter_period(false);
            window.note_datagrams(true);
        }
        window.release_loops(LoopSet::ALL);
        (0..2 * TRANSFER_COUNT_MAX).filter(|&index| window.admit_request(index)).count()
    }

    #[test]
    fn the_window_halves_while_the_replies_of_2_peers_queue() {
        assert_eq!(count_requests_after_queue(&[1]), TRANSFER_COUNT_MAX);
        assert_eq!(count_requests_after_queue(&[1, 2]), TRANSFER_COUNT_MAX / 2);
    }
}
