//! One peer's `FETCH`es that wait for a reply.

use crate::LoopSet;
use quorumloop_wire::{CheckpointId, Request, SlotId, Time};

#[derive(educe::Educe)]
#[educe(Clone)]
pub struct Requests {
    /// By loop: the newest request, and the peer's open slot.
    pub requests: Box<[(SlotId, Request)]>,
    pub unanswered_loops: LoopSet,
    /// These have had a request since `accepted_at`, and take no other until Δ after that monotonic time.
    pub accepted_loops: LoopSet,
    pub accepted_at: Time,
    /// The loop after the last one answered, so that none starves.
    pub next_index: usize,
    pub partial_reply: Option<PartialReply>,
}

/// A certificate of which only the first parts have been sent.
#[derive(Clone, Copy)]
pub struct PartialReply {
    pub index: usize,
    pub id: CheckpointId,
    pub part_count: usize,
    /// How often a newer certificate has made the reply start again.
    pub restart_count: usize,
}

impl Requests {
    pub fn new(loop_count: usize) -> Self {
        let (unanswered_loops, accepted_loops, accepted_at, next_index) = Default::default();
        Self {
            requests: vec![Default::default(); loop_count].into(),
            unanswered_loops,
            accepted_loops,
            accepted_at,
            next_index,
            partial_reply: None,
        }
    }
}
