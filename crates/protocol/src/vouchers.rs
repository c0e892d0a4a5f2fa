//! Who vouches for a checkpoint now.
//!
//! Signatures outlive the fault of their signer, so replicas that are faulty one after the other could assemble a false
//! certificate. A certificate therefore counts only while 2 replicas stand behind it. See `journal/expiring-evidence.md`.

use crate::lineage::Offer;
use crate::{OFFER_PERIODS, RESET_STATE_COUNT_MAX};
use arrayvec::ArrayVec;
use quorumloop_wire::{
    Checkpoint, CheckpointId, Digest, Period, PrefetchRange, REPLICA_COUNT, REPORT_CHECKPOINT_COUNT_MAX, ReplicaSet,
    Time,
};
use std::ops::RangeInclusive;

#[derive(Clone)]
pub struct Vouchers {
    period_ns: Time,
    /// Per peer: the last valid certificate that it sent, and the monotonic time of that.
    offers: [Option<(Offer, Time)>; REPLICA_COUNT],
    /// The last checkpoints that this replica computed or adopted, the newest last.
    own_checkpoints: ArrayVec<Checkpoint, REPORT_CHECKPOINT_COUNT_MAX>,
    /// The states and periods of the `RESET`s that this replica has signed and that may still take effect, and whether it
    /// knew each state to be true.
    reset_states: ArrayVec<(Digest, bool), RESET_STATE_COUNT_MAX>,
    reset_periods: RangeInclusive<Period>,
}

/// Makes room by removing the oldest item other than `kept`.
fn push_distinct<T: PartialEq, const CAPACITY: usize>(items: &mut ArrayVec<T, CAPACITY>, item: T, kept: T) {
    if !items.contains(&item) {
        if items.is_full() {
            items.remove(usize::from(items[0] == kept));
        }
        items.push(item);
    }
}

impl Vouchers {
    pub fn new(period_ns: Time) -> Self {
        let (offers, own_checkpoints, reset_states) = Default::default();
        Self { period_ns, offers, own_checkpoints, reset_states, reset_periods: 0..=0 }
    }

    pub fn store_offer(&mut self, peer: usize, offer: Offer, now: Time) {
        self.offers[peer] = Some((offer, now));
    }

    /// `peer` has named its newest certified checkpoint. That withdraws its offer of a later one, as after a repair.
    pub fn note_certified_id(&mut self, peer: usize, certified: CheckpointId) {
        self.offers[peer].take_if(|(offer, _)| offer.checkpoint.id > certified);
    }

    /// Returns the offer of `peer` if it is at most `age_max` periods old.
    pub fn find_offer(&self, peer: usize, age_max: Period, now: Time) -> Option<&Offer> {
        let (offer, received_at) = self.offers[peer].as_ref()?;
        (now - received_at <= age_max * self.period_ns).then_some(offer)
    }

    pub fn store_own_checkpoint(&mut self, checkpoint: Checkpoint, certified: Checkpoint) {
        push_distinct(&mut self.own_checkpoints, checkpoint, certified);
    }

    /// The memory that a certificate of this replica's own checkpoint reads.
    #[inline]
    pub fn get_own_ranges(&self) -> [PrefetchRange; 2] {
        [PrefetchRange::from_value(&self.own_checkpoints), PrefetchRange::from_value(&self.reset_periods)]
    }

    pub fn get_own_checkpoints(&self) -> &[Checkpoint] {
        &self.own_checkpoints
    }

    pub fn store_own_reset(&mut self, period: Period, state_digest: Digest, is_known: bool) {
        let first_period = if self.reset_states.is_empty() { period } else { *self.reset_periods.start() };
        self.reset_periods = first_period..=period;
        push_distinct(&mut self.reset_states, (state_digest, is_known), (state_digest, is_known));
    }

    pub fn get_last_reset_period(&self) -> Period {
        *self.reset_periods.end()
    }

    /// A log that has reached `head_period` shows that no `RESET` up to it is still to take effect.
    pub fn forget_resets(&mut self, head_period: Period) {
        if head_period >= *self.reset_periods.end() {
            self.reset_states.clear();
        }
    }

    /// True if `checkpoint` is a `RESET` with a state that this replica has signed in one of its last attempts.
    pub fn has_signed_reset(&self, checkpoint: &Checkpoint) -> bool {
        checkpoint.is_reset()
            && self.reset_periods.contains(&checkpoint.period)
            && self.reset_states.iter().any(|&(digest, _)| digest == checkpoint.state_digest)
    }

    /// The replicas that offer `checkpoint`, and replica `index` if it has computed or signed it. `is_confirmed` tells
    /// that 2 peers vouch for its state, in any checkpoints.
    pub fn find_vouchers(&self, index: usize, checkpoint: &Checkpoint, is_confirmed: bool, now: Time) -> ReplicaSet {
        let is_true = |&(digest, is_known)| checkpoint.state_digest == digest && (is_known || is_confirmed);
        let is_own_reset = self.has_signed_reset(checkpoint) && self.reset_states.iter().any(is_true);
        let is_own = is_own_reset || self.own_checkpoints.contains(checkpoint);
        let has_offered =
            |peer| self.find_offer(peer, OFFER_PERIODS, now).is_some_and(|it| it.checkpoint == *checkpoint);
        ReplicaSet::from_predicate(|i| if i == index { is_own } else { has_offered(i) })
    }
}
