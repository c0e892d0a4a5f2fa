//! What one replica of a loop must do by itself: execute slots in order, and sign only after it has rejoined.

use super::findings::Context;
use super::history::History;
use super::outcome::Outcome;
use crate::report::Check;
use quorumloop_engine::Decision;
use quorumloop_wire::{Certificate, CheckpointId, Period, ReplicaSet};

/// Matching slots after which a replica whose state was corrupted counts as correct again.
const CLEAN_SLOT_COUNT: u8 = 4;
/// A process may have forgotten votes for the period in which it starts and for this many more.
const FENCE_PERIODS: Period = 2;

#[derive(Default)]
pub struct ReplicaState {
    /// Period and signers of the last installed certificate.
    origin: (Period, ReplicaSet),
    pub has_rejoined: bool,
    /// The last period of true time for which the replica may not sign.
    fence: Period,
    /// An output that only a `Rejoined` record later in its block can justify.
    output_before_rejoin: Option<Period>,
    /// Matching slots that must follow before the state is trusted. 0 if it is.
    unconfirmed_slot_count: u8,
    /// Slots up to this period confirm nothing: a replay can pass them before it repeats the corrupted one.
    corrupted_period: Period,
    /// A decision of a replica with an untrusted state, until a correct one records that slot. It is rare and large.
    claim: Option<Box<(CheckpointId, Outcome)>>,
}

impl ReplicaState {
    /// The replica starts anew in `period`, as a new process or by itself.
    pub fn note_restart(&mut self, period: Period) {
        let Self { unconfirmed_slot_count, corrupted_period, .. } = *self;
        *self = Self { fence: period + FENCE_PERIODS, unconfirmed_slot_count, corrupted_period, ..Self::default() };
    }

    pub fn note_installation(&mut self, certificate: &Certificate) {
        self.origin = (certificate.checkpoint.period, certificate.get_signers());
    }

    pub fn check_rejoin(&mut self, origin: (Period, ReplicaSet), period: Period, context: &mut Context) {
        let is_unreplicated = context.cluster.settings.replica_count == 1;
        if !is_unreplicated && (origin.1.is_empty() || origin != self.origin) {
            let detail = format_args!("a replica rejoined from a checkpoint whose certificate it did not install");
            context.report_absence(Check::Certificate, period, detail);
        }
        (self.has_rejoined, self.output_before_rejoin) = (true, None);
    }

    /// `previous` is the replica's last executed or installed slot, and `period_shift` how far its timeline is ahead of true time,
    /// if that is known. Returns true if [`Self::end_block`] must follow.
    #[inline]
    pub fn check_sequence(
        &mut self,
        replica: usize,
        previous: CheckpointId,
        decision: &Decision,
        period_shift: Option<Period>,
        context: &mut Context,
    ) -> bool {
        let Decision { position, period, is_output, .. } = *decision;
        if position != (CheckpointId { slot: previous.slot + 1, ..previous }) {
            let (slot, previous_slot) = (position.slot, previous.slot);
            let detail = format_args!("replica {replica} executed slot {slot} after slot {previous_slot}");
            context.report_absence(Check::SlotOrder, period, detail);
        }
        if is_output
            && period_shift.is_some_and(|shift| period - shift <= self.fence)
            && context.cluster.settings.replica_count > 1
        {
            let detail = format_args!("replica {replica} signed for a period in which it may have voted before");
            context.report_violation(Check::VoteBeforeRejoin, period, detail);
        }
        if is_output && !self.has_rejoined {
            self.output_before_rejoin = Some(period);
        }
        self.output_before_rejoin.is_some()
    }

    pub fn end_block(&mut self, replica: usize, context: &mut Context) {
        if let Some(period) = self.output_before_rejoin.take() {
            let detail = format_args!("replica {replica} signed an output before it rejoined");
            context.report_absence(Check::VoteBeforeRejoin, period, detail);
            self.has_rejoined = true;
        }
    }

    pub fn note_corruption(&mut self, period: Period) {
        (self.unconfirmed_slot_count, self.corrupted_period, self.claim) = (CLEAN_SLOT_COUNT, period, None);
    }

    #[inline]
    pub fn may_be_corrupt(&self) -> bool {
        self.unconfirmed_slot_count > 0
    }

    /// A flipped bit ends with a self-repair, or earlier if a step overwrites it. Both show as matching slots.
    pub fn compare_untrusted_decision(&mut self, position: CheckpointId, outcome: Outcome, history: &mut History) {
        if outcome.period <= self.corrupted_period {
            return;
        }
        let (claimed_position, claimed) = **self.claim.get_or_insert_with(|| Box::new((position, outcome)));
        match history.find_slot(claimed_position) {
            Some(slot) if slot.outcome == claimed => self.unconfirmed_slot_count -= 1,
            Some(_) => self.unconfirmed_slot_count = CLEAN_SLOT_COUNT,
            None if position.epoch == claimed_position.epoch && position.slot - claimed_position.slot < 64 => return,
            None => {}
        }
        self.claim = (claimed_position != position).then(|| Box::new((position, outcome)));
    }
}
