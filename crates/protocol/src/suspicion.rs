//! Keeps a peer that is proven faulty from contesting slots.
//!
//! Any conflict contests a slot, and a contested slot abandons ballot 0 at 3Δ. A persistent liar would so turn every
//! late hop between correct replicas into a recovery ballot. Once its own vote proves it faulty, dropping its messages
//! is as harmless as if it had not sent them, and it then costs no more than a crashed replica.

use crate::{LocalFrames, STALL_PERIODS};
use quorumloop_wire::{Body, Period, REPLICA_COUNT, ReplicaSet};

/// Short, because the peer may be repaired and then needed.
const SUSPICION_PERIODS: Period = 4;
/// After a second proof, until the peer votes for a decided value or restarts. One that lags yields a proof only in
/// some periods.
const REPEATED_SUSPICION_PERIODS: Period = STALL_PERIODS;

/// What a decided slot shows about the replicas.
#[derive(Clone, Copy, Debug, Default)]
pub struct Evidence {
    /// Cast a vote that no correct replica could have cast.
    pub faulty: ReplicaSet,
    /// Committed or announced the decided value.
    pub agreeing: ReplicaSet,
}

#[derive(Clone, Default)]
#[repr(C)]
pub struct Suspicion {
    pub suspects: ReplicaSet,
    /// The peers that have neither voted for a decided value nor restarted since their last proof.
    proven_faulty: ReplicaSet,
    /// Those of `proven_faulty` with proofs in more than one slot.
    proven_faulty_twice: ReplicaSet,
    /// What all slots since [`Self::take_recent_evidence`] have shown. It changes no rule.
    recent_evidence: Evidence,
    /// Per peer: the period of the last slot that proved it faulty.
    proof_periods: [Period; REPLICA_COUNT],
}

impl Suspicion {
    /// Takes effect with the next [`Self::update_suspects`]. A slot may be reported more than once.
    #[inline]
    pub fn store_evidence(&mut self, evidence: Evidence, decided_period: Period) {
        self.recent_evidence.faulty = self.recent_evidence.faulty.add_replicas(evidence.faulty);
        self.recent_evidence.agreeing = self.recent_evidence.agreeing.add_replicas(evidence.agreeing);
        self.reset_proof_counts(evidence.agreeing.remove_replicas(evidence.faulty));
        for peer in evidence.faulty.iter() {
            let is_new_proof = std::mem::replace(&mut self.proof_periods[peer], decided_period) != decided_period;
            if is_new_proof && self.proven_faulty.contains(peer) {
                self.proven_faulty_twice = self.proven_faulty_twice.add_replica(peer);
            }
            self.proven_faulty = self.proven_faulty.add_replica(peer);
        }
    }

    pub fn take_recent_evidence(&mut self) -> Evidence {
        std::mem::take(&mut self.recent_evidence)
    }

    /// `peers` may have been repaired, so their suspicion ends [`SUSPICION_PERIODS`] after their last proof.
    #[inline]
    pub fn reset_proof_counts(&mut self, peers: ReplicaSet) {
        self.proven_faulty = self.proven_faulty.remove_replicas(peers);
        self.proven_faulty_twice = self.proven_faulty_twice.remove_replicas(peers);
    }

    /// Call once per period. `head_period` is the last decided one: a loop that has stalled may need the peer.
    #[inline]
    pub fn update_suspects(&mut self, period: Period, head_period: Period) {
        let is_stalled = period - head_period > SUSPICION_PERIODS;
        self.suspects = ReplicaSet::from_predicate(|peer| {
            let is_repeated = self.proven_faulty_twice.contains(peer) && !is_stalled;
            let period_count = if is_repeated { REPEATED_SUSPICION_PERIODS } else { SUSPICION_PERIODS };
            (1..=period_count).contains(&(period - self.proof_periods[peer]))
        });
    }

    /// True if `body` comes from a suspect and could contest a slot or disturb its recovery.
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
                Body::Prepare(0, value) => *value != local_frames.get_value(value.period) && !is_contested(),
                Body::ShortObservation(value) => local_frames.expand_value(value).is_none() && !is_contested(),
                Body::Contested | Body::Status(..) | Body::Relay { .. } => true,
                _ => false,
            }
    }
}
