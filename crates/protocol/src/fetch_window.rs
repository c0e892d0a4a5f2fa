//! Limits the `FETCH`es whose replies can hold a certificate and a log, so that these fit the receiver's buffers. Each reply
//! admits the next request, so a transfer runs as fast as the network and the replicas allow. The window shrinks while replies
//! queue for over a period, because the votes behind them would make the loops that have caught up lag again.

use crate::{CHECKPOINT_PERIODS, LoopSet, TRANSFER_COUNT_MAX};
use quorumloop_wire::{Period, REPLICA_COUNT, ReplicaSet, WEAK_QUORUM_SIZE};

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
}

impl FetchWindow {
    /// A new process has heard no votes yet, and presumes that its peers lead.
    pub fn new() -> Self {
        Self {
            admitted_loops: LoopSet::EMPTY,
            next_index: 0,
            has_moved: false,
            size: TRANSFER_COUNT_MAX,
            waiting_loops: LoopSet::EMPTY,
            sending_peers: ReplicaSet::EMPTY,
            unmoved_periods: 0,
            leading_loops: [[LoopSet::ALL; _]; _],
        }
    }

    /// `was_stopped` tells that the process did not run in the last period, and so knows as little as a new one.
    pub fn enter_period(&mut self, was_stopped: bool) {
        let is_receiving = std::mem::take(&mut self.sending_peers).len() >= WEAK_QUORUM_SIZE;
        self.size = match (is_receiving, self.waiting_loops.is_empty()) {
            (true, false) => self.size.div_ceil(2),
            (true, true) => self.size + 1,
            (false, _) => 2 * self.size,
        }
        .min(TRANSFER_COUNT_MAX);
        // After a whole period without a reply, the rest are lost, unless they can be queued behind other certificates.
        self.unmoved_periods = if std::mem::take(&mut self.has_moved) { 0 } else { self.unmoved_periods + 1 };
        let timeout_periods = if is_receiving { CHECKPOINT_PERIODS } else { 1 };
        self.admitted_loops = self.admitted_loops.keep_if(self.unmoved_periods < timeout_periods);
        self.waiting_loops = self.admitted_loops;
        for loops in &mut self.leading_loops {
            *loops = if was_stopped { [LoopSet::ALL; _] } else { [LoopSet::EMPTY, loops[0]] };
        }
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

    /// The loops in which 2 peers lead. A loop that has stalled everywhere gets no reply, and would block the window.
    pub fn get_overtaken_loops(&self) -> LoopSet {
        let peer_loops = self.leading_loops.iter().map(|&[current, last]| current | last);
        let unite = |(once, twice), loops: LoopSet| (once | loops, twice | (once & loops));
        peer_loops.fold((LoopSet::EMPTY, LoopSet::EMPTY), unite).1
    }

    /// Returns false if the window is full, also for an admitted loop: repeating its request would repeat the reply.
    pub fn admit_request(&mut self, index: usize) -> bool {
        let has_room = self.admitted_loops.count_members() < self.size;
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
