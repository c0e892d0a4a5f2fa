//! Catching up and helping peers to: checkpoints, restarts and replies to `FETCH`.

use super::Replica;
use crate::membership::Membership;
use crate::retransmission::Retransmission;
use crate::transfer::split_certificate;
use crate::{ALARM_PERIODS, Effects, Event, OpenedCertificate, Rejection, RestartCause, SLOT_WINDOW};
use quorumloop_wire::{Body, Checkpoint, Message, Period, ReplicaSet, SlotIndex, WEAK_QUORUM_SIZE};
use std::ops::Range;

/// After a larger backward step, the ballots that the replica has promised would block the slot for too long.
const CLOCK_REGRESSION_PERIODS_MAX: Period = 16;
/// A peer that lacks fewer slots before a certified checkpoint gets them beside the certificate.
const LOG_REPLY_SLOT_COUNT: SlotIndex = 4;

impl Replica {
    /// Stores `signer`'s verified proof of `checkpoint`. The signer may be this replica.
    pub fn store_signature(&mut self, signer: usize, checkpoint: Checkpoint, proof: &[u8]) -> Result<(), Rejection> {
        if checkpoint.period > self.period + 1 || (checkpoint.is_reset() && checkpoint.period != checkpoint.id.epoch) {
            return Err(Rejection::OutOfRange);
        }
        self.needs_rejoin_rules = true;
        self.checkpoints.store_signature(signer, checkpoint, proof, self.clock)
    }

    /// Ends this replica's voting for good, before an orderly stop. It still learns and executes decisions.
    pub fn stop_voting(&mut self) {
        self.raise_voting_fence(self.period + Period::from(i32::MAX));
    }

    /// Stores a certificate from this replica's disk if there is no `sender`. One from a peer is adopted only if a second
    /// replica vouches for it.
    pub fn store_certificate(
        &mut self,
        sender: Option<usize>,
        certificate: OpenedCertificate,
    ) -> Result<(), Rejection> {
        self.checkpoints.check_certificate(&certificate)?;
        if sender.is_none_or(|sender| self.store_offer(sender, certificate.checkpoint).len() >= WEAK_QUORUM_SIZE) {
            self.needs_rejoin_rules = true;
            self.checkpoints.adopt_certificate(certificate, sender.is_none());
        }
        Ok(())
    }

    /// Returns the replicas that vouch for `checkpoint`.
    fn store_offer(&mut self, sender: usize, checkpoint: Checkpoint) -> ReplicaSet {
        let (vouchers, reports, now) =
            (&mut self.checkpoints.vouchers, &mut self.epoch_change.reports, self.clock.monotonic);
        vouchers.store_offer(sender, checkpoint, now);
        vouchers.forget_resets(self.window.head_period);
        reports.expire_reports(self.settings.timing, now);
        let is_confirmed = !reports.find_state_vouchers(checkpoint.state_digest).remove_replica(sender).is_empty();
        vouchers
            .find_vouchers(self.index, &checkpoint, is_confirmed, now)
            .iter()
            .chain(reports.find_vouchers(&checkpoint).iter())
            .collect()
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
            // The certificate replaces the slots up to it, but only if another peer offers the same one.
            let is_replaced = certified.slot - slots.start >= LOG_REPLY_SLOT_COUNT && !self.is_stalled();
            let logged_slots = if is_replaced { certified.slot + 1..slots.end } else { slots.clone() };
            for (slot, entry) in logged_slots.filter_map(|slot| Some((slot, self.log.find_entry(slot)?))) {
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
        if (certified.is_reset() || certified.period < self.period) && certified.id > self.executor.position {
            self.install_checkpoint(effects);
        }
        self.apply_epoch_rules(effects);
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
            // The signers of a `RESET` keep trying until a slot is decided, because one of them may have signed a later one.
            if self.checkpoints.vouchers.get_last_reset_period() <= self.window.head_period {
                self.note_progress(self.period - period);
            }
            if id.epoch > self.window.head.epoch {
                self.retransmission.reset_backoff();
            }
            self.window.move_head(id, period);
            self.window.drop_unreachable_slots(self.period);
            self.log.clear(id.slot);
            self.head_moved_at = self.clock.monotonic;
            (self.milestones, self.has_voted_early) = Default::default();
        }
        (self.origin, self.has_rejoined, self.has_output) = ((period, self.checkpoints.signers), false, false);
        if let Some(certificate) = self.checkpoints.find_certificate() {
            effects.report_event(self.loop_id, Event::Installed(certificate));
        }
    }

    /// True if the replica may have voted in the open slot before a restart.
    pub fn has_forgotten_votes(&self) -> bool {
        self.window.head_period < self.membership.get_restart_fence(self.clock)
    }

    pub(super) fn raise_voting_fence(&mut self, fence: Period) {
        self.leave_fast_path();
        self.membership.raise_fence(fence, self.clock);
        self.fence = self.membership.get_fence(self.clock);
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
        self.checkpoints.clear(self.period);
        self.fast_path.clear();
        self.window.clear();
        self.log.clear(0);
        self.executor.install_state(self.window.head, 0, self.checkpoints.get_certified_state());
        (self.milestones, self.has_rejoined, self.has_output) = Default::default();
        self.epoch_change.clear();
        self.note_progress(0);
    }

    /// Notes a decision for the period `age` periods ago. A stall counts from that period. Otherwise a faulty replica could
    /// suppress the alarm and the new epoch, by letting a slot for an old period be decided now and then.
    #[inline]
    pub(super) fn note_progress(&mut self, age: Period) {
        let (now, period_ns) = (self.clock.monotonic, self.settings.timing.period_ns);
        self.head_moved_at = now;
        self.stalled_since = self.stalled_since.max(now - age.clamp(0, ALARM_PERIODS) * period_ns);
        self.alarm_at = self.alarm_at.max(self.stalled_since + ALARM_PERIODS * period_ns);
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
            self.alarm_at = self.clock.monotonic + ALARM_PERIODS * self.settings.timing.period_ns;
            let (last_period, voters) = (self.window.head_period, self.get_voters());
            effects.report_event(self.loop_id, Event::Stalled { last_period, voters });
        }
    }
}
