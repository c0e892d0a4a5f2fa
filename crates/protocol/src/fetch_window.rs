//! Limits the `FETCH`es whose replies can hold a certificate and a log, so that these fit the receiver's buffers. Each reply
//! admits the next request, so a transfer runs as fast as the network and the replicas allow.

use crate::{LoopSet, TRANSFER_COUNT_MAX};
use quorumloop_wire::REPLICA_COUNT;

#[derive(Clone)]
pub struct FetchWindow {
    /// They wait for a reply.
    pub admitted_loops: LoopSet,
    /// The loop after the last one admitted, so that none starves.
    pub next_index: usize,
    /// A loop has entered or left `admitted_loops` since the last tick.
    has_moved: bool,
    /// By peer: the loops in which it has voted in a later slot than the open one, in this period and in the last.
    leading_loops: [[LoopSet; 2]; REPLICA_COUNT],
}

impl FetchWindow {
    /// A new process has heard no votes yet, and presumes that its peers lead.
    pub fn new() -> Self {
        Self { admitted_loops: LoopSet::EMPTY, next_index: 0, has_moved: false, leading_loops: [[LoopSet::ALL; _]; _] }
    }

    /// `was_stopped` tells that the process did not run in the last period, and so knows as little as a new one.
    pub fn enter_period(&mut self, was_stopped: bool) {
        // After a whole period without a reply, the rest are lost.
        self.admitted_loops = self.admitted_loops.keep_if(std::mem::take(&mut self.has_moved));
        for loops in &mut self.leading_loops {
            *loops = if was_stopped { [LoopSet::ALL; _] } else { [LoopSet::EMPTY, loops[0]] };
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
        let has_room = self.admitted_loops.count_members() < TRANSFER_COUNT_MAX;
        if has_room && !self.admitted_loops.contains(index) {
            self.admitted_loops.add_member(index);
            (self.has_moved, self.next_index) = (true, index + 1);
        }
        has_room
    }

    pub fn release_loops(&mut self, loops: LoopSet) {
        self.has_moved |= !(self.admitted_loops & loops).is_empty();
        self.admitted_loops -= loops;
    }
}
