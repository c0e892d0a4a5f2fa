//! Validates and stores frames and messages. It applies no rule, and only notes which ones may now be enabled.

use super::Replica;
use crate::retransmission::Request;
use crate::{FRAME_PERIODS, Rejection};
use quorumloop_wire::{Body, CheckpointId, Digest, Message, Period, ReplicaSet};

impl Replica {
    pub fn store_frame(&mut self, period: Period, source: usize, readings: &[u8]) -> Result<(), Rejection> {
        self.store_hashed_frame(period, source, readings, &Digest::compute_for_frame(period, source, readings))
    }

    /// For a caller that hashes many frames at once, which is faster.
    #[inline(always)]
    pub fn store_hashed_frame(
        &mut self,
        period: Period,
        source: usize,
        readings: &[u8],
        digest: &Digest,
    ) -> Result<(), Rejection> {
        self.settings.frame_layout.check_frame(source, readings)?;
        if period <= self.period - FRAME_PERIODS || period > self.period + 1 {
            return Err(Rejection::OutOfRange);
        }
        if self
            .fast_path
            .find_readings_period()
            .is_some_and(|stored| self.local_frames.would_change(stored, period, source))
        {
            self.leave_fast_path();
        }
        self.local_frames.store_hashed_frame(period, source, readings, digest);
        if self.fast_path.is_active {
            self.fast_path.expand_short_value(&self.local_frames);
        } else {
            self.window.expand_local_values(&self.local_frames);
        }
        self.needs_agreement = true;
        Ok(())
    }

    /// `sender` must be an authenticated peer.
    #[inline(always)]
    pub fn store_message(&mut self, sender: usize, message: &Message) -> Result<(), Rejection> {
        if !self.fast_path.is_active {
            self.needs_agreement |= self.membership.is_report_new(sender, message.voters);
        }
        self.membership.store_report(sender, message.voters, self.clock);
        if !message.voters.contains(sender) {
            // A peer that is not voting has restarted, and may have been repaired.
            self.suspicion.reset_proof_counts(ReplicaSet::from_replica(sender));
        }
        let is_unanimous = self.fast_path.is_active && message.slot != self.window.head.slot;
        let is_ignored = self.suspicion.is_ignored(sender, &message.body, &self.local_frames, || {
            !is_unanimous && self.window.is_contested(message.slot)
        });
        if is_ignored || (self.fast_path.is_active && self.store_unanimous_vote(sender, message)) {
            return Ok(());
        }
        self.store_other_message(sender, message)
    }

    #[inline(never)]
    fn store_other_message(&mut self, sender: usize, message: &Message) -> Result<(), Rejection> {
        let position = CheckpointId { epoch: message.epoch, slot: message.slot };
        match &message.body {
            Body::Fetch(certified) => {
                let request = Request { open_slot: position, certified: *certified };
                self.checkpoints.vouchers.note_certified_id(sender, *certified);
                self.retransmission.store_request(sender, request, self.clock);
                self.has_new_background_work = true;
                return Ok(());
            }
            Body::Checkpoint(part) if position > self.checkpoints.certified.id => {
                self.has_new_background_work = true;
                return self.transfers[sender].store_part(position, part);
            }
            Body::Checkpoint(_) => return Ok(()),
            Body::Report(report) if !self.is_report_current(report) => return Ok(()),
            Body::Report(report) => {
                let (reports, now) = (&mut self.epoch_change.reports, self.clock.monotonic);
                reports.expire_reports(self.settings.timing, now);
                reports.store_report(sender, position, message.voters.contains(sender), report, now);
                return Ok(());
            }
            // A reply that came too late must not end the fast path. If the slot becomes contested, `DECIDED` follows.
            Body::Logged(_) if position == self.window.head && !self.window.is_contested(message.slot) => return Ok(()),
            // The local value may be gone by the time that the slot opens.
            Body::ShortObservation(short_value) => {
                if let Some(&value) = self.local_frames.expand_value(short_value) {
                    return self.store_other_message(sender, &Message { body: Body::Prepare(0, value), ..*message });
                }
            }
            Body::Observation(input) | Body::Logged(input) | Body::Readings(input) => {
                self.settings.frame_layout.check_frames(&input.frames)?;
            }
            body if body.get_ballot() > Some(self.period + 1) => return Err(Rejection::OutOfRange),
            _ => {}
        }
        let distance = self.window.get_distance(message, self.period)?;
        self.leave_fast_path();
        self.needs_agreement |= self.window.store_message(self.index, sender, distance, &message.body);
        self.needs_execution |= self.window.get_open_slot().has_new_prepare;
        Ok(())
    }
}
