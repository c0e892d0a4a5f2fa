//! Paces the frames that a replica offers by itself: a schedule's next rows, and a revocation.
//!
//! An offer that the peers do not share costs a recovery ballot, and one that is decided costs a checkpoint. So the loops take
//! turns, in the same periods on all replicas, unless an offer is urgent and new.

use crate::Timing;
use quorumloop_wire::{LoopId, Period, Time};

/// The time between the time offers for one loop. An offer that the peers do not share costs that loop a recovery ballot.
const TIME_OFFER_INTERVAL: Time = 1_000_000_000;
/// The same in periods, at least.
const TIME_OFFER_PERIOD_COUNT_MIN: Period = 4;

/// A loop has its turn once in this many periods.
pub(super) const TURN_PERIOD_COUNT: Period = 64;
/// After this many slots without an urgent offer's frame, the peers do not share it.
const URGENT_SLOT_COUNT_MAX: usize = 16;

/// Returns the periods between two time offers for one loop. Its index in its shard is the phase.
pub(crate) fn count_time_offer_periods(timing: Timing) -> Period {
    timing.get_period(TIME_OFFER_INTERVAL).max(TIME_OFFER_PERIOD_COUNT_MIN)
}

/// For one kind of frame on one loop.
#[derive(Default)]
pub(super) struct OfferPacer {
    /// The slots that were decided since the offer became urgent.
    idle_slot_count: usize,
}

impl OfferPacer {
    /// Returns the result of `create_offer` if it is due in `period`. `has_decided` says that a slot was decided since the last call.
    #[inline]
    pub fn pace_offer<Offer>(
        &mut self,
        (loop_id, period, has_decided): (LoopId, Period, bool),
        is_urgent: bool,
        create_offer: impl FnOnce() -> Option<Offer>,
    ) -> Option<Offer> {
        let is_turn = (period + Period::from(loop_id)) % TURN_PERIOD_COUNT == 0;
        let offer = (is_turn || is_urgent && self.idle_slot_count < URGENT_SLOT_COUNT_MAX).then(create_offer).flatten();
        self.idle_slot_count =
            if is_urgent { self.idle_slot_count + usize::from(has_decided && offer.is_some()) } else { 0 };
        offer
    }
}
