//! Ignores the dissent of a peer that has just been caught lying.
//!
//! Any conflict contests a slot, and a contested slot abandons ballot 0 at 3Δ. A persistent liar would so turn every
//! late hop between correct replicas into a recovery ballot. Once its own vote proves it faulty, dropping its messages
//! is as harmless as if it had not sent them, and it then costs no more than a crashed replica.

use crate::{LocalFrames, Slot};
use quorumloop_wire::{Body, Period, REPLICA_COUNT, ReplicaSet};

/// Short, because the peer may be repaired and then needed. A liar that goes on renews the proof in every period.
const SUSPICION_PERIODS: Period = 4;

#[derive(Clone, Default)]
pub struct Suspicion {
    /// Per peer: the last period in which it is a suspect.
    suspect_until: [Period; REPLICA_COUNT],
    pub suspects: ReplicaSet,
}

impl Suspicion {
    /// The slot that decided `decided_period` proves that `replicas` are faulty. Takes effect with the next review.
    #[inline]
    pub fn add_suspects(&mut self, replicas: ReplicaSet, decided_period: Period) {
        for replica in replicas.iter() {
            self.suspect_until[replica] = decided_period + SUSPICION_PERIODS;
        }
    }

    /// Call once per period, with the last decided slot.
    pub fn review_slot(&mut self, slot: Option<&Slot>, period: Period) {
        if let Some((slot, decision)) = slot.and_then(|slot| Some((slot, slot.find_decision()?))) {
            self.add_suspects(slot.votes.find_faulty_replicas(), decision.period);
        }
        let is_suspect = |peer: usize| (0..SUSPICION_PERIODS).contains(&(self.suspect_until[peer] - period));
        self.suspects = ReplicaSet::from_predicate(is_suspect);
    }

    /// True if `body` comes from a suspect and could contest a slot or disturb its recovery. Comparing digests would
    /// take hashing, so only an observation with readings is kept for agreeing with this replica.
    #[inline]
    pub fn is_ignored(
        &self,
        sender: usize,
        body: &Body,
        local_frames: &LocalFrames,
        is_contested: impl FnOnce() -> bool,
    ) -> bool {
        self.suspects.contains(sender)
            && match body {
                Body::Observation(input) => *input != local_frames.get_input(input.period) && !is_contested(),
                Body::Prepare(0, _) | Body::ShortObservation(_) => !is_contested(),
                Body::Contested | Body::Status(..) | Body::Relay { .. } => true,
                _ => false,
            }
    }
}
