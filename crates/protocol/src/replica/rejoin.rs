//! Catching up and helping peers to: checkpoints, restarts, new epochs and replies to `FETCH`.

use super::Replica;
use crate::membership::{DEGRADED_VOTER_COUNT, Membership};
use crate::retransmission::Retransmission;
use crate::transfer::split_certificate;
use crate::{ALARM_PERIODS, Effects, Event, OpenedCertificate, RESET_PERIODS, Rejection, RestartCause, SLOT_WINDOW};
use quorumloop_wire::{Body, Checkpoint, Message, Period, ReplicaSet, SlotIndex};
use std::ops::Range;

/// After a larger backward step, the ballots that the replica has promised would block the slot for too long.
const CLOCK_REGRESSION_PERIODS_MAX: Period = 16;

impl Replica {
    /// Stores `signer`'s verified proof of `checkpoint`. The signer may be this replica.
    pub fn store_signature(&mut self, signer: usize, checkpoint: Checkpoint, proof: &[u8]) -> Result<(), Rejection> {
        if checkpoint.is_reset() && (checkpoint.period > self.period + 1 || checkpoint.period != checkpoint.id.epoch) {
            return Err(Rejection::OutOfRange);
        }
        self.needs_rejoin_rules = true;
        self.checkpoints.store_signature(signer, checkpoint, proof)
    }

    /// Ends this replica's voting for good, before an orderly stop. It still learns and executes decisions.
    pub fn stop_voting(&mut self) {
        self.set_fence(self.period + Period::from(i32::MAX));
    }

    /// Stores a certificate from peer `_sender`, or from this replica's disk if there is no sender.
    pub fn store_certificate(
        &mut self,
        _sender: Option<usize>,
        certificate: OpenedCertificate,
    ) -> Result<(), Rejection> {
        self.needs_rejoin_rules = true;
        self.checkpoints.store_certificate(certificate)
    }

    pub fn has_unsigned_checkpoint(&self) -> bool {
        self.checkpoints.has_unsigned_checkpoint()
    }

    /// The caller signs the result, sends it to the peers and passes it to [`Self::store_signature`].
    pub fn take_unsigned_checkpoint(&mut self) -> Option<Checkpoint> {
        self.checkpoints.take_unsigned_checkpoint()
    }

    pub fn has_unverified_certificate(&self, peer: usize) -> bool {
        self.transfers[peer].is_complete() && self.transfers[peer].id > self.checkpoints.certified.id
    }

    /// The caller verifies the result and passes it to [`Self::store_certificate`].
    pub fn take_unverified_certificate(&mut self, peer: usize) -> Option<&[u8]> {
        self.has_unverified_certificate(peer).then(|| self.transfers[peer].take_certificate())?
    }

    /// Offers a newly certified checkpoint to `save`, and again later if that returns false.
    #[inline]
    pub fn save_certificate(&mut self, save: impl FnOnce(&[u8]) -> bool) {
        if self.checkpoints.is_unsaved {
            self.checkpoints.is_unsaved = self.checkpoints.find_certificate().is_some_and(|bytes| !save(bytes));
        }
    }

    pub fn has_request(&self, peer: usize) -> bool {
        self.retransmission.has_request(peer)
    }

    /// Replies to the last `FETCH` of `peer`. The caller decides when, so that replies never delay a deadline.
    pub fn answer_request(&mut self, peer: usize, effects: &mut impl Effects) {
        let Some(request) = self.retransmission.take_request(peer) else { return };
        self.checkpoints.repeat_signature(self.period);
        let (recipient, certified) = (ReplicaSet::from_replica(peer), self.checkpoints.certified.id);
        if let Some(certificate) = self.checkpoints.find_certificate().filter(|_| certified > request.certified) {
            for part in split_certificate(certificate) {
                let message = self.create_message(certified.slot, Body::Checkpoint(part));
                effects.send_message(recipient, &Message { epoch: certified.epoch, ..message });
            }
        }
        if request.open_slot.epoch == self.window.head.epoch {
            let slots = request.open_slot.slot..request.open_slot.slot + SLOT_WINDOW;
            for (slot, entry) in slots.clone().filter_map(|slot| Some((slot, self.log.find_entry(slot)?))) {
                effects.send_message(recipient, &self.create_message(slot, Body::Logged(entry.input.get_input())));
            }
            self.resend_votes(peer, slots, effects);
        }
    }

    fn resend_votes(&self, peer: usize, slots: Range<SlotIndex>, effects: &mut impl Effects) {
        let head_slot = self.window.head.slot;
        for (index, slot) in [(head_slot, self.window.previous.as_ref()), (head_slot + 1, self.window.slots.front())] {
            if slots.contains(&index) {
                let send = &mut |body: Body| {
                    effects.send_message(ReplicaSet::from_replica(peer), &self.create_message(index, body));
                };
                self.resend_unanimous_votes(index, send);
                slot.inspect(|slot| slot.resend_votes(self.index, peer, send));
            }
        }
    }

    #[inline(never)]
    pub(super) fn apply_rejoin_rules(&mut self, effects: &mut impl Effects) {
        if self.checkpoints.has_diverged {
            self.restart(RestartCause::StateDiverged, effects);
        }
        // Until its period has ended, the replica must still be able to sign that period's output.
        let certified = self.checkpoints.certified;
        if certified.is_reset() || certified.period < self.period {
            if certified.id > self.executor.position {
                self.install_checkpoint(effects);
            } else if certified.id.epoch == self.window.head.epoch {
                self.log.truncate_through(certified.id.slot);
            }
        }
        self.apply_reset_rules();
        let has_background_work = self.checkpoints.is_unsaved || self.checkpoints.has_unsigned_checkpoint();
        self.has_new_background_work |= has_background_work;
        self.has_deferred_rejoin_rule = has_background_work || certified.period >= self.period;
    }

    #[cold]
    fn install_checkpoint(&mut self, effects: &mut impl Effects) {
        self.leave_fast_path();
        let Checkpoint { id, period, .. } = self.checkpoints.certified;
        self.executor.install_state(id, period, self.checkpoints.get_certified_state());
        if id > self.window.head {
            self.window.move_head(id, period);
            self.log.clear(id.slot);
            (self.milestones, self.has_voted_early) = Default::default();
        }
        self.log.truncate_through(id.slot);
        (self.origin, self.has_rejoined, self.has_output) = ((period, self.checkpoints.signers), false, false);
        if let Some(certificate) = self.checkpoints.find_certificate() {
            effects.report_event(self.loop_id, Event::Installed(certificate));
        }
    }

    /// With fewer than 2 voters no fenced slot can be decided, so the replicas start a new epoch.
    #[inline]
    fn apply_reset_rules(&mut self) {
        if self.get_voters().len() >= DEGRADED_VOTER_COUNT || self.is_unreplicated() {
            return;
        }
        let head_period = self.window.head_period;
        if self.is_voting() {
            if self.checkpoints.has_reset_pair(head_period) {
                self.set_fence(self.period.max(head_period) + 1);
            }
        } else if self.period % RESET_PERIODS == 0
            && self.period >= self.fence.max(head_period + 1)
            && self.checkpoints.propose_reset(self.period)
        {
            // The replica must not vote in the old epoch for a period that the new one may decide.
            self.set_fence(self.period);
        }
    }

    pub(super) fn set_fence(&mut self, fence: Period) {
        self.leave_fast_path();
        self.membership.set_fence(fence, self.clock);
        self.fence = fence;
    }

    #[inline]
    pub(super) fn has_clock_stepped_back(&self) -> bool {
        self.highest_time - self.clock.now > CLOCK_REGRESSION_PERIODS_MAX * self.settings.timing.period_ns
            && self.period >= self.window.head_period
    }

    #[cold]
    pub(super) fn restart(&mut self, cause: RestartCause, effects: &mut impl Effects) {
        effects.report_event(self.loop_id, Event::Restarted(cause));
        self.forget_volatile_state();
    }

    /// Leaves the replica as a new process would find it. The next rules install the certified checkpoint.
    pub(super) fn forget_volatile_state(&mut self) {
        self.highest_time = self.clock.now;
        self.membership = Membership::new(self.settings.timing, self.index, self.clock);
        self.fence = self.membership.get_fence(self.clock);
        self.retransmission = Retransmission::new(self.settings.timing);
        self.checkpoints.clear();
        self.fast_path.clear();
        self.window.clear();
        self.log.clear(0);
        self.executor.install_state(self.window.head, 0, self.checkpoints.get_certified_state());
        (self.milestones, self.has_rejoined, self.has_output) = Default::default();
        self.postpone_alarm(0);
    }

    /// Counts from `age` periods ago. Otherwise a faulty replica could stall the loop and suppress the alarm, by
    /// letting a slot for an old period be decided now and then.
    #[inline]
    pub(super) fn postpone_alarm(&mut self, age: Period) {
        let period_count = ALARM_PERIODS - age.clamp(0, ALARM_PERIODS);
        self.alarm_at = self.alarm_at.max(self.clock.monotonic + period_count * self.settings.timing.period_ns);
    }

    #[inline]
    pub(super) fn report_liveness(&mut self, effects: &mut impl Effects) {
        let is_voting = self.is_voting();
        if is_voting && !self.has_rejoined {
            let (checkpoint_period, signers) = self.origin;
            effects.report_event(self.loop_id, Event::Rejoined { checkpoint_period, signers });
        }
        self.has_rejoined = is_voting;
        if self.clock.monotonic >= self.alarm_at {
            self.postpone_alarm(0);
            let (last_period, voters) = (self.window.head_period, self.get_voters());
            effects.report_event(self.loop_id, Event::Stalled { last_period, voters });
        }
    }
}
