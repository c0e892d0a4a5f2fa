//! Checkpoints, restarts and fences.

use super::{Progress, Replica};
use crate::fence::Fence;
use crate::lineage::Offer;
use crate::transfer::Transfers;
use crate::{Clock, Effects, Event, LoopSet, OpenedCertificate, Rejection, RestartCause, SlotSet};
use quorumloop_wire::{
    BATCH_SIZE_MAX, Certificate, Checkpoint, CheckpointId, Digest, Period, ReplicaSet, Time, WEAK_QUORUM_SIZE,
};

/// A peer signs the checkpoints of consecutive loops. This many fill the lanes of a vector.
const HASHED_SNAPSHOT_COUNT: usize = 16;

impl Replica {
    /// Call after anything that may have changed the loop's checkpoints.
    #[inline]
    pub(super) fn note_checkpoint_change(&mut self, index: usize) {
        let checkpoints = &self.recoveries[index].checkpoints;
        if checkpoints.has_unsigned_checkpoint() && !self.postponed_loops.contains(index) {
            if self.unsigned_loops.is_empty() {
                // After the outputs, and 3 hops before the tick: the signature, a lagging peer's `FETCH`, and the certificate
                // then reach that peer in time for its next step. Checkpoints within Δ of each other share a signature.
                let timing = self.settings.timing;
                // The replicas take turns, so that no signature waits while its recipient signs and verifies the other three.
                let lead = self.replica_index as Time * timing.delay_bound_ns / 2;
                let delay = timing.get_hop_time(self.period + 1, -3) - lead - self.clock.now;
                self.signing_at = self.clock.monotonic + delay.max(timing.delay_bound_ns);
            }
            self.unsigned_loops.add_member(index);
        }
        self.unsaved_loops.set_member(index, checkpoints.is_unsaved);
        if self.backlog.lasting_loops.contains(index) {
            self.fetch_check_at = Time::MIN;
        }
        if checkpoints.has_diverged || checkpoints.certified.id > self.executor.loops[index].position {
            self.rejoining_loops.add_member(index);
        }
    }

    /// Call at each tick.
    pub(super) fn release_postponed_checkpoints(&mut self) {
        let loops = self.postponed_loops.select_members(|index| self.checkpoint_schedule.has_turn(index, self.period));
        self.postponed_loops -= loops;
        loops.into_iter().for_each(|index| self.note_checkpoint_change(index));
    }

    /// Stores `signer`'s verified proof of `checkpoint`. The signer may be this replica.
    pub fn store_signature(&mut self, signer: usize, checkpoint: Checkpoint, proof: &[u8]) -> Result<(), Rejection> {
        let index = self.find_index(checkpoint.loop_id)?;
        if checkpoint.period > self.period + 1 || (checkpoint.is_reset() && checkpoint.period != checkpoint.id.epoch) {
            return Err(Rejection::OutOfRange);
        }
        // A batch has the signatures of consecutive loops.
        self.recoveries.get(index + 3).inspect(|later| later.checkpoints.prefetch_proof(signer));
        if self.recoveries[index].checkpoints.needs_digest_for(signer, &checkpoint) {
            let later_loops = self.unsigned_loops.into_iter().filter(|&other| other >= index);
            self.hash_snapshots(later_loops.take(HASHED_SNAPSHOT_COUNT).collect());
        }
        self.recoveries[index].checkpoints.store_signature(signer, checkpoint, proof, self.clock)?;
        self.incomplete_loops.set_member(index, self.recoveries[index].checkpoints.lacks_spare_signature());
        self.note_checkpoint_change(index);
        Ok(())
    }

    /// Stores a certificate from this replica's disk.
    pub fn store_certificate(&mut self, certificate: OpenedCertificate) -> Result<(), Rejection> {
        let index = self.accept_certificate(&certificate)?;
        self.recoveries[index].checkpoints.adopt_certificate(certificate, true);
        self.note_checkpoint_change(index);
        Ok(())
    }

    /// Stores a certificate from the peer `sender`. It is adopted only if a second replica vouches for it.
    pub fn store_offered_certificate(
        &mut self,
        sender: usize,
        certificate: OpenedCertificate,
        effects: &impl Effects,
    ) -> Result<(), Rejection> {
        let index = self.accept_certificate(&certificate)?;
        let offer = Offer { checkpoint: certificate.checkpoint, lineage: effects.read_lineage(certificate.state) };
        if self.store_offer(sender, index, offer).len() >= WEAK_QUORUM_SIZE {
            self.recoveries[index].checkpoints.adopt_certificate(certificate, false);
            self.note_checkpoint_change(index);
        }
        Ok(())
    }

    /// Notes that the period of `certificate` has been used, and returns its loop's index.
    fn accept_certificate(&mut self, certificate: &OpenedCertificate) -> Result<usize, Rejection> {
        let index = self.find_index(certificate.checkpoint.loop_id)?;
        self.recoveries[index].checkpoints.check_certificate(certificate)?;
        self.offered_period = self.offered_period.max(certificate.checkpoint.period);
        Ok(index)
    }

    /// Returns the replicas that vouch for `offer`.
    fn store_offer(&mut self, sender: usize, index: usize, offer: Offer) -> ReplicaSet {
        let checkpoint = offer.checkpoint;
        // No second peer may have the certificate, so one offer answers the request.
        if self.fetch_window.admitted_loops.contains(index) && self.awaits_reported_certificate(index) {
            self.fetch_window.release_loops(LoopSet::from_iter([index]));
            self.fetch_check_at = Time::MIN;
        }
        let (recovery, now) = (&mut self.recoveries[index], self.clock.monotonic);
        let (vouchers, reports) = (&mut recovery.checkpoints.vouchers, &mut recovery.epoch_change.reports);
        vouchers.store_offer(sender, offer, now);
        vouchers.forget_resets(self.log.heads[index].period);
        reports.expire_reports(self.settings.timing, now);
        let is_confirmed = !reports.find_state_vouchers(checkpoint.state_digest).remove_replica(sender).is_empty();
        vouchers
            .find_vouchers(self.replica_index, &checkpoint, is_confirmed, now)
            .add_replicas(reports.find_vouchers(&checkpoint))
    }

    /// The monotonic time from which [`Self::take_unsigned_checkpoints`] has some; [`Time::MAX`] if there is none.
    pub fn get_signing_time(&self) -> Time {
        if self.unsigned_loops.is_empty() { Time::MAX } else { self.signing_at }
    }

    /// Hashes the unsigned snapshots of at most [`BATCH_SIZE_MAX`] `loops` together, which is faster than one by one.
    fn hash_snapshots(&mut self, loops: LoopSet) {
        let find_state = |index: usize| self.recoveries[index].checkpoints.find_unhashed_state();
        let (unhashed_loops, mut digests) =
            (loops.select_members(|index| find_state(index).is_some()), [Digest::ABSENT; BATCH_SIZE_MAX]);
        Digest::compute_each(&[], unhashed_loops.into_iter().filter_map(find_state), &mut digests);
        for (index, digest) in unhashed_loops.into_iter().zip(digests) {
            self.recoveries[index].checkpoints.set_snapshot_digest(digest);
        }
    }

    /// Passes at most one batch of checkpoints to `sign`. The caller sends the signatures to the peers, and passes them
    /// to [`Self::store_signature`].
    pub fn take_unsigned_checkpoints(&mut self, mut sign: impl FnMut(Checkpoint)) {
        if self.clock.monotonic < self.get_signing_time() {
            return;
        }
        let loops = LoopSet::from_iter(self.unsigned_loops.into_iter().take(BATCH_SIZE_MAX));
        self.hash_snapshots(loops);
        for index in loops {
            let checkpoints = &mut self.recoveries[index].checkpoints;
            checkpoints.take_unsigned_checkpoint().map(&mut sign);
            self.unsigned_loops.set_member(index, checkpoints.has_unsigned_checkpoint());
        }
    }

    /// Lets peers send certificates with states of `state_size` bytes, which the caller converts. It may allocate.
    pub fn accept_stored_state_size(&mut self, state_size: usize) {
        if state_size > self.settings.state_size {
            self.transfers.fill(Transfers::new(self.progress.len(), Certificate::get_size_max(state_size)));
        }
    }

    pub fn has_unverified_certificate(&self, peer: usize) -> bool {
        !self.transfers[peer].complete_loops.is_empty()
    }

    /// Returns a certificate with its loop's index. The caller verifies it and passes it to [`Self::store_offered_certificate`].
    pub fn take_unverified_certificate(&mut self, peer: usize) -> Option<(usize, &[u8])> {
        self.transfers[peer].take_certificate()
    }

    /// Offers each newly certified checkpoint to `save` with its loop's index, and again later if that returns false. A
    /// certificate that lacks its spare signature waits for that until the next tick, so that it is usually saved once.
    #[inline]
    pub fn save_certificates(&mut self, mut save: impl FnMut(usize, &[u8]) -> bool) {
        self.unsaved_loops -= (self.unsaved_loops - self.incomplete_loops).select_members(|index| {
            let checkpoints = &mut self.recoveries[index].checkpoints;
            checkpoints.is_unsaved &= checkpoints.find_certificate().is_some_and(|bytes| !save(index, bytes));
            !checkpoints.is_unsaved
        });
    }

    pub(super) fn apply_rejoin_rules(&mut self, effects: &mut impl Effects) {
        for index in std::mem::take(&mut self.rejoining_loops) {
            let recovery = &mut self.recoveries[index];
            if std::mem::take(&mut recovery.checkpoints.is_abandoned) {
                // The loop continues as after the loss of the disk. Its periods must not keep the timeline ahead.
                (recovery.fence, recovery.known_epoch) = (Fence::new(self.settings.timing, self.clock), None);
                self.log.move_head(index, CheckpointId::default(), 0);
                self.offered_period = 0;
            }
            if self.recoveries[index].checkpoints.has_diverged {
                self.restart_loop(index, RestartCause::StateDiverged, effects);
            }
            let certified = self.recoveries[index].checkpoints.certified;
            if certified.id <= self.executor.loops[index].position {
                continue;
            }
            // Until its period has ended, the replica must still be able to sign that period's output.
            match certified.is_reset() || certified.period < self.period {
                true => self.install_checkpoint(index, effects),
                false => self.installing_loops.add_member(index),
            }
        }
        std::mem::take(&mut self.stalled_loops).into_iter().for_each(|index| self.apply_stall_rules(index, effects));
    }

    fn install_checkpoint(&mut self, index: usize, effects: &mut impl Effects) {
        let (loop_id, head, recovery) = (self.get_loop_id(index), self.log.heads[index], &mut self.recoveries[index]);
        let Checkpoint { id, period, .. } = recovery.checkpoints.certified;
        self.executor.install_state(index, id, period, recovery.checkpoints.get_certified_state());
        recovery.origin = (period, recovery.checkpoints.signers);
        recovery.checkpoints.find_certificate().inspect(|bytes| effects.report_event(loop_id, Event::Installed(bytes)));
        if id > head.position {
            if recovery.checkpoints.vouchers.has_signed_reset(&recovery.checkpoints.certified) {
                recovery.known_epoch = Some(id.epoch);
            }
            // The signers of a `RESET` keep trying until a slot is decided, because one of them may have signed a later one.
            if recovery.checkpoints.vouchers.get_last_reset_period() <= head.period {
                self.note_progress(LoopSet::from_iter([index]), self.period - period);
            }
            self.starting_loops |= LoopSet::from_iter([index]).keep_if(id.slot == 0);
            self.tag_replaced_slots(index, period);
            self.move_head(index, id, period);
            self.restart_fetch_timers(LoopSet::from_iter([index]), id.epoch > head.position.epoch);
            self.replay_deferred_messages(LoopSet::from_iter([index]), |header| header.slot.previous_period == period);
        }
        self.start_next_decision(index);
        self.voting_loops.set_member(index, false);
    }

    /// Forgets the loop's votes and its log, and opens the slot after `position`.
    fn move_head(&mut self, index: usize, position: CheckpointId, period: Period) {
        self.log.move_head(index, position, period);
        self.steady_votes.iter_mut().for_each(|loops| loops.set_member(index, false));
        self.agreement.clear_slots(LoopSet::from_iter([index]).to_slots());
        self.update_fence(index);
        let progress = &mut self.progress[index];
        let id = self.log.heads[index].get_open_slot_id();
        self.agreement.open_slots(SlotSet::from_iter([index]), id, 0, |_| progress.fence);
        (progress.opened_at, self.needs_agreement) = (self.clock.monotonic, true);
        self.timely_loops.set_member(index, false);
        self.overload.remove_loops(LoopSet::from_iter([index]));
        self.undecided_loops.set_member(index, period < self.period);
        self.early_voted_loops.set_member(index, false);
    }

    pub(super) fn restart_loop(&mut self, index: usize, cause: RestartCause, effects: &mut impl Effects) {
        effects.report_event(self.get_loop_id(index), Event::Restarted(cause));
        self.forget_volatile_state(index);
    }

    /// Leaves the loop as a new process would find it. The next rules install the certified checkpoint.
    pub(super) fn forget_volatile_state(&mut self, index: usize) {
        let recovery = &mut self.recoveries[index];
        recovery.fence.restart(self.log.heads[index].period, self.settings.timing, self.clock);
        recovery.epoch_change = Default::default();
        recovery.checkpoints.clear();
        self.evidence.take_evidence(index);
        self.executor.install_state(index, CheckpointId::default(), 0, recovery.checkpoints.get_certified_state());
        self.progress[index] =
            Progress { highest_period: self.period, stalled_since: Time::MIN, ..Progress::default() };
        self.move_head(index, CheckpointId::default(), 0);
        self.start_next_decision(index);
        self.restart_fetch_timers(LoopSet::from_iter([index]), true);
        self.note_progress(LoopSet::from_iter([index]), 0);
        self.note_checkpoint_change(index);
        self.voting_loops.set_member(index, false);
    }

    pub(super) fn report_rejoins(&mut self, effects: &mut impl Effects) {
        let voting_loops = self.get_voting_loops();
        for index in voting_loops - std::mem::replace(&mut self.voting_loops, voting_loops) {
            let (checkpoint_period, signers) = self.recoveries[index].origin;
            effects.report_event(self.get_loop_id(index), Event::Rejoined { checkpoint_period, signers });
        }
    }

    /// True if the replica may have voted in the loop's open slot before a restart.
    pub fn has_forgotten_votes(&self, index: usize) -> bool {
        self.log.heads[index].period < self.get_restart_fence(index)
    }

    /// The replica may have forgotten a vote or a `RESET` of any period below the result.
    fn get_restart_fence(&self, index: usize) -> Period {
        let restart_fence = self.recoveries[index].fence.get_restart_fence(self.settings.timing, self.clock);
        restart_fence.max(self.get_epoch_fence(index))
    }

    /// An earlier process may have voted in the loop's epoch, in any slot whose previous period is below the result.
    fn get_epoch_fence(&self, index: usize) -> Period {
        if self.recoveries[index].known_epoch == Some(self.log.heads[index].position.epoch) {
            0
        } else {
            self.epoch_fence
        }
    }

    /// Call when the clock may have fallen behind that of an earlier process by any amount. A loop then votes only in an
    /// epoch in which it has already passed its fence, or whose `RESET` it signs.
    pub fn fence_unknown_epochs(&mut self) {
        for index in self.loops.select_members(|index| !self.has_forgotten_votes(index)) {
            self.recoveries[index].known_epoch = Some(self.log.heads[index].position.epoch);
        }
        self.set_epoch_fence(Period::MAX);
    }

    /// Call when the clock is known to have reached every slot that a correct replica holds.
    pub fn lower_epoch_fence(&mut self) {
        let (timing, clock) = (self.settings.timing, self.clock);
        self.set_epoch_fence(self.epoch_fence.min(Fence::new(timing, clock).get_restart_fence(timing, clock)));
    }

    /// Call while the clock is not known to have reached every slot, with the peers that are at its time and have not gone back to it.
    pub fn set_steady_peers(&mut self, peers: ReplicaSet) {
        if std::mem::replace(&mut self.steady_peers, peers) != peers {
            self.steady_votes = Default::default();
        }
    }

    /// Notes that the steady peer `sender` has voted in the open slots of `loops`. One of 2 such peers is correct, so the clock has
    /// reached every slot of that epoch. A liar that claims a later time could otherwise keep this replica out of it.
    #[cold]
    pub(super) fn note_steady_votes(&mut self, sender: usize, loops: LoopSet) {
        self.steady_votes[sender] |= loops;
        for index in loops & self.get_fenced_loops() {
            let voter_count = self.steady_votes.iter().filter(|voted_loops| voted_loops.contains(index)).count();
            if voter_count >= WEAK_QUORUM_SIZE && self.get_epoch_fence(index) == Period::MAX {
                self.recoveries[index].known_epoch = Some(self.log.heads[index].position.epoch);
                self.renew_fences(LoopSet::from_iter([index]));
            }
        }
    }

    fn set_epoch_fence(&mut self, epoch_fence: Period) {
        (self.epoch_fence, self.needs_agreement) = (epoch_fence, true);
        (0..self.progress.len()).for_each(|index| self.update_fence(index));
    }

    /// Call after a change of the loop's fence or of the clock's offset.
    pub(super) fn update_fence(&mut self, index: usize) {
        let voting_fence = self.recoveries[index].fence.get_voting_fence(self.settings.timing, self.clock);
        self.progress[index].fence = voting_fence.max(self.get_epoch_fence(index));
        self.agreement.set_fence(index, self.progress[index].fence);
        self.recoveries[index].checkpoints.restart_fence = self.get_restart_fence(index);
    }

    pub(super) fn raise_voting_fence(&mut self, index: usize, fence: Period) {
        self.recoveries[index].fence.raise_voting_fence(fence);
        self.update_fence(index);
    }

    /// Call after a large move of a confirmed timeline. The loops vote again only after a slot that the other 3 replicas decide on the
    /// new timeline, or in a new epoch. They forget no vote.
    pub fn fence_moved_loops(&mut self) {
        for index in self.loops {
            self.raise_voting_fence(index, self.period.max(self.log.heads[index].period) + 2);
        }
    }

    /// Ends this replica's voting for good, before an orderly stop. It still learns and executes decisions.
    pub fn stop_voting(&mut self) {
        (0..self.progress.len()).for_each(|index| self.raise_voting_fence(index, Period::MAX));
    }

    /// The highest period that this replica knows to be used. Its peers may have decided one that it has only committed.
    pub fn get_log_period(&self) -> Period {
        let get_used_period = |index: usize| {
            let commit = self.agreement.find_own_commit(self.agreement.get_open_slot(index));
            let decided_period = self.log.heads[index].period.max(self.recoveries[index].checkpoints.certified.period);
            commit.map_or(decided_period, |value| value.period.max(decided_period))
        };
        self.loops.into_iter().map(get_used_period).fold(0, Period::max)
    }

    pub fn get_used_periods(&self) -> crate::UsedPeriods {
        let is_stalled = self.get_voting_loops().into_iter().all(|index| self.is_stalled(index));
        let offered = is_stalled.then_some(self.offered_period);
        crate::UsedPeriods { logged: self.get_log_period(), offered }
    }

    /// Sets the fences of `guarded_loops` as a start in the current period would. The caller repeats this in every period while the
    /// clock may be behind that of the process before a restart.
    pub fn renew_fences(&mut self, guarded_loops: LoopSet) {
        for index in self.loops & guarded_loops {
            self.recoveries[index].fence.renew(self.settings.timing, self.clock);
            self.update_fence(index);
        }
    }

    /// Call before [`Self::set_clock`] with the first reading after the clock's offset has changed. A fence moves with
    /// a step in case that the clock was wrong at the start. That no longer concerns a loop that votes and is not among
    /// `guarded_loops`, and a jump of the timeline beyond the age of the processes would fence them all.
    ///
    /// Late answers can move a correct clock back, so a backward step lowers a fenced loop's fence only to that of a
    /// start at `clock`.
    pub fn keep_fences(&mut self, clock: Clock, guarded_loops: LoopSet) {
        let step = clock.get_offset() - self.clock.get_offset();
        if step < 0 {
            for index in self.loops & self.get_fenced_loops() {
                if self.epoch_fence == Period::MAX && self.has_forgotten_votes(index) {
                    // The steady peers have vouched only for the time before the step.
                    self.recoveries[index].known_epoch = None;
                }
                self.recoveries[index].fence.exclude_backward_step(step, self.settings.timing, clock);
            }
            return;
        }
        for index in self.get_voting_loops() - guarded_loops {
            self.recoveries[index].fence.exclude_step(step);
        }
    }
}
