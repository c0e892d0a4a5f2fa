//! The way out of a stall in which too few replicas can vote: 3 of them sign one state as the start of a new epoch.
//! These rules run once per period, and only for the loops that have stalled. See `journal/epoch-change.md`, and
//! `SignReset` in `verification/model/Protocol.tla`.

use super::Replica;
use super::recomputation::report_carried_step;
use crate::agreement::CarryContext;
use crate::epoch_evidence::EpochEvidence;
use crate::quorum::filter_repeated;
use crate::reports::{Reports, StoredReport};
use crate::stall::EpochChange;
use crate::{
    ALARM_PERIODS, DEADLOCK_PERIODS, Effects, Event, FRAME_PERIODS, IDLE_PERIODS, Priority, QUORUM_DELAY_PERIODS,
    REPORT_DELAY_PERIODS, REPORT_INTERVAL_PERIODS, REPORT_LIFETIME_PERIODS, RESET_PERIODS, RESUMED_STALL_PERIODS,
    ROTATION_PERIODS, RestartCause, STALL_PERIODS, STORED_FRAME_PERIODS, StepFailure,
};
use arrayvec::ArrayVec;
use quorumloop_wire::{
    Body, Checkpoint, CheckpointId, Digest, EpochProposal, History, Period, REPLICA_COUNT, ReplicaSet, Report, SlotId,
    Status, Time, Value, WEAK_QUORUM_SIZE,
};

/// What an attempt ignores of the replica that it leaves out. A faulty one can make the proposals differ in each of these
/// ways, but ignoring more of a correct one loses more slots. So each level is tried for a whole rotation first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Exclusion {
    Commit,
    Report,
    Certificate,
}

/// The epoch that would start in the next period that is a multiple of [`RESET_PERIODS`].
#[derive(Clone, Copy)]
struct Attempt {
    /// The reporting peers without the one that is left out, unless that is this replica.
    members: ReplicaSet,
    /// The peers whose reports count.
    reporters: ReplicaSet,
    /// The replicas that claim to have restarted, this one included.
    restarted: ReplicaSet,
    exclusion: Exclusion,
    /// Fewer than 2 of the replicas that count remember their votes. So one has really restarted, and the epoch starts from
    /// the newest certificate.
    is_log_lost: bool,
    /// This replica and the only other one that remembers its votes have not agreed, so it signs what both its peers propose.
    is_deadlocked: bool,
    /// That has not helped either, so it proposes the newest certificate.
    is_log_abandoned: bool,
}

impl Replica {
    /// Whole periods since the monotonic time `time`.
    fn count_periods_since(&self, time: Time) -> Period {
        self.settings.timing.get_period(self.clock.monotonic - time)
    }

    /// Whole periods for which the loop has decided nothing while this process was running.
    pub(super) fn count_stalled_periods(&self, index: usize) -> Period {
        self.count_periods_since(self.progress[index].stalled_since + self.stopped_duration)
    }

    pub(super) fn is_stalled(&self, index: usize) -> bool {
        self.count_stalled_periods(index) >= REPORT_DELAY_PERIODS
    }

    /// A delayed or repeated report from an earlier stall could claim a restart that its sender has long recovered from.
    pub(super) fn store_report(&mut self, sender: usize, index: usize, open_slot: SlotId, report: &Report) {
        let is_current = report.period > self.log.heads[index].period
            && (report.period - self.period).abs() <= REPORT_LIFETIME_PERIODS;
        if is_current && self.is_stalled(index) {
            let reports = &mut self.recoveries[index].epoch_change.reports;
            reports.expire_reports(self.settings.timing, self.clock.monotonic);
            let is_ahead = open_slot > self.log.heads[index].get_open_slot_id();
            reports.store_report(sender, open_slot, is_ahead, report, self.clock.monotonic);
        }
    }

    /// The reports of all late loops would prolong an overload. No new epoch needs them early, or while every replica votes.
    /// The stall alarm does.
    fn defers_reports(&self, index: usize) -> bool {
        let has_only_voters = || self.get_reports(index).select_peers(|report| !report.is_voting).is_empty();
        let stalled_periods = self.count_stalled_periods(index);
        let is_early = stalled_periods < RESUMED_STALL_PERIODS
            || stalled_periods < ALARM_PERIODS - REPORT_LIFETIME_PERIODS && has_only_voters();
        self.overload.is_active && self.is_voting(index) && is_early
    }

    pub(super) fn apply_stall_rules(&mut self, index: usize, effects: &mut impl Effects) {
        // An aborted step restarts the loop once the replica could vote again.
        self.executable_loops.add_member(index);
        self.retain_local_frames(index);
        // The checkpoints of all late loops would take about a period, just when a peer or this replica resumes.
        let has_turn = self.is_stalled(index) && self.checkpoint_schedule.has_turn(index, self.period);
        if has_turn || !self.overload.is_active {
            self.preserve_idle_slot(index);
        }
        if !self.is_stalled(index) {
            let epoch_change = &mut self.recoveries[index].epoch_change;
            (epoch_change.attempt_periods, epoch_change.deadlock_periods) = (0, 0);
            self.minimal_quorum_loops.set_member(index, false);
            return;
        }
        if self.defers_reports(index) {
            return;
        }
        self.recoveries[index].epoch_change.reports.expire_reports(self.settings.timing, self.clock.monotonic);
        let history =
            (!self.has_forgotten_votes(index)).then(|| self.agreement.get_history(self.agreement.get_open_slot(index)));
        let attempt = self.find_attempt(index);
        let has_minimal_quorum = self.recoveries[index].epoch_change.attempt_periods > 0
            && self.get_reports(index).select_peers(|_| true).len() == WEAK_QUORUM_SIZE;
        self.minimal_quorum_loops.set_member(index, has_minimal_quorum);
        let proposal = attempt.and_then(|attempt| self.find_proposal(index, attempt, history.as_ref(), effects));
        if self.period % REPORT_INTERVAL_PERIODS == REPORT_INTERVAL_PERIODS / 2 {
            self.send_report(index, history.as_ref(), proposal, effects);
        }
        if let Some(attempt) = attempt.filter(|&attempt| self.may_sign_reset(index, attempt)) {
            let followed_state = self.find_followed_state(index, attempt, effects);
            if let Some(state_digest) = followed_state.or_else(|| self.confirm_proposal(index, attempt, proposal?)) {
                self.sign_reset(index, state_digest, followed_state.is_some(), effects);
            }
        }
        self.note_checkpoint_change(index);
        self.raise_stall_alarm(index, effects);
        self.count_deadlock_period(index, proposal);
    }

    /// True during attempts if a peer has restarted, and one that has not has another open slot or commit.
    fn may_be_deadlocked(&self, index: usize) -> bool {
        let reports = self.get_reports(index);
        let open_slot = self.log.heads[index].get_open_slot_id();
        let own_commit = self.agreement.find_own_commit(self.agreement.get_open_slot(index));
        let has_other_votes = |report: &StoredReport| {
            let commit = report.decode_history().and_then(|history| history.commit);
            report.open_slot != open_slot || commit.map(|(_, value)| value) != own_commit
        };
        self.recoveries[index].epoch_change.attempt_periods > 0
            && !self.has_forgotten_votes(index)
            && !reports.select_peers(|report| report.has_restarted).is_empty()
            && !reports.select_peers(|report| !report.has_restarted && has_other_votes(report)).is_empty()
    }

    /// True if only one reporting peer remembers its votes, so that no third replica can confirm a commit or a state.
    fn has_single_witness(&self, index: usize) -> bool {
        self.get_reports(index).select_peers(|report| !report.has_restarted).len() == 1
    }

    /// Counts the periods with a single witness for as long as [`Self::may_be_deadlocked`] holds and the proposals differ. Equal
    /// proposals do not end a deadlock, because they may be its result.
    fn count_deadlock_period(&mut self, index: usize, proposal: Option<EpochProposal>) {
        let has_same_state = |report: &StoredReport| {
            !report.has_restarted
                && report.proposal.zip(proposal).is_some_and(|(other, own)| other.state_digest == own.state_digest)
        };
        let is_counted = self.may_be_deadlocked(index)
            && (self.is_deadlocked(index) || self.get_reports(index).select_peers(has_same_state).is_empty());
        let increment = Period::from(self.has_single_witness(index));
        let period_count = &mut self.recoveries[index].epoch_change.deadlock_periods;
        *period_count = if is_counted { *period_count + increment } else { 0 };
    }

    fn is_deadlocked(&self, index: usize) -> bool {
        self.recoveries[index].epoch_change.deadlock_periods > DEADLOCK_PERIODS && self.has_single_witness(index)
    }

    fn raise_stall_alarm(&mut self, index: usize, effects: &mut impl Effects) {
        let quiet_since = self.progress[index].stalled_since.max(self.recoveries[index].alarmed_at);
        if self.count_periods_since(quiet_since + self.stopped_duration) >= ALARM_PERIODS {
            self.recoveries[index].alarmed_at = self.get_running_time();
            let peers = self.get_reports(index).select_peers(|report| report.is_voting);
            let voters = if self.is_voting(index) { peers.add_replica(self.replica_index) } else { peers };
            let conflicting_peers = self.get_epoch_evidence(index, ReplicaSet::EMPTY).select_conflicting_peers(effects);
            effects.report_conflicting_peers(self.get_loop_id(index), conflicting_peers);
            effects.report_event(
                self.get_loop_id(index),
                Event::Stalled { last_period: self.log.heads[index].period, voters },
            );
        }
    }

    /// Offers each undecided period that gets no more frames once. After a pause, the frames from before it are still stored.
    fn retain_local_frames(&mut self, index: usize) {
        let (decided_period, recovery) = (self.log.heads[index].period, &self.recoveries[index]);
        // When a certificate arrives says nothing about when the peers opened the slot after it.
        let opening_period = match self.log.find_entry(index, self.log.heads[index].position.slot) {
            Some(_) => self.period - self.count_periods_since(self.progress[index].opened_at),
            None => decided_period,
        };
        let first_period = recovery.epoch_change.retained_period.max(decided_period) + 1;
        let (last_period, recovery) = (self.period - FRAME_PERIODS, &mut self.recoveries[index]);
        recovery.epoch_change.retained_period = last_period;
        for period in (first_period..=last_period).take(STORED_FRAME_PERIODS) {
            let local_row = self.agreement.frames.get_local_row(index, period);
            recovery.retained_frames.offer_row(local_row, decided_period, opening_period);
        }
    }

    fn preserve_idle_slot(&mut self, index: usize) {
        let (head, has_forgotten_votes) = (self.log.heads[index].position, self.has_forgotten_votes(index));
        let is_idle = self.count_periods_since(self.progress[index].opened_at) >= IDLE_PERIODS;
        let (execution, recovery) = (&self.executor.loops[index], &mut self.recoveries[index]);
        if !is_idle || execution.position != head || recovery.epoch_change.idle_head.replace(head) == Some(head) {
            return;
        }
        // A peer that has missed the last decision checkpoints the slot before it, and its offer needs a second voucher.
        if let Some((period, state)) = self.executor.find_previous_state(index) {
            recovery.checkpoints.vouch_for_state(CheckpointId { slot: head.slot - 1, ..head }, period, state);
        }
        if head > recovery.checkpoints.get_newest_id() && !has_forgotten_votes {
            recovery.checkpoints.store_snapshot(
                head,
                execution.period,
                self.executor.get_state(index),
                true,
                self.clock,
            );
            self.note_checkpoint_change(index);
        }
    }

    fn get_reports(&self, index: usize) -> &Reports {
        &self.recoveries[index].epoch_change.reports
    }

    /// Call at the start of a shard that a change of the configuration adds to a running node. Its first epoch then does not wait
    /// for a stall to end, or for a certificate, if no replica has any.
    pub fn mark_loops_as_added(&mut self) {
        self.recoveries.iter_mut().for_each(|recovery| recovery.epoch_change.is_added = true);
    }

    /// True if the loop has been added, and all 4 replicas claim that it has never run.
    fn has_never_run(&self, index: usize) -> bool {
        let (recovery, initial_id) = (&self.recoveries[index], CheckpointId::default());
        let is_blank = |report: &StoredReport| report.has_restarted && report.certified == initial_id;
        recovery.epoch_change.is_added
            && recovery.checkpoints.certified.id == initial_id
            && self.get_reports(index).select_peers(is_blank) == self.get_peers()
    }

    /// Returns how many periods remain until attempts may begin, if a quorum reports.
    fn find_attempt_delay(&self, index: usize) -> Option<Period> {
        if self.has_never_run(index) {
            return Some(0);
        }
        let reports = self.get_reports(index);
        // Once a replica has signed a `RESET`, the others may be too few to resume.
        let has_begun = !reports.select_peers(|report| !report.is_voting && !report.has_restarted).is_empty()
            || !(self.is_voting(index) || self.has_forgotten_votes(index));
        let quorum_age =
            self.count_periods_since(reports.find_quorum_time()?) - if has_begun { 0 } else { QUORUM_DELAY_PERIODS };
        // A replica that was stopped for most of the stall takes the word of 2 peers for its length.
        let is_stall_confirmed = reports.select_peers(|report| report.proposal.is_some()).len() >= WEAK_QUORUM_SIZE;
        let stall_age =
            self.count_stalled_periods(index) - if has_begun { RESUMED_STALL_PERIODS } else { STALL_PERIODS };
        Some(-if is_stall_confirmed && has_begun { 0 } else { quorum_age.min(stall_age).min(0) })
    }

    /// A proposal is prepared from one attempt before the first.
    fn find_attempt(&mut self, index: usize) -> Option<Attempt> {
        let delay = self.find_attempt_delay(index);
        let attempt_periods = &mut self.recoveries[index].epoch_change.attempt_periods;
        *attempt_periods = if delay == Some(0) { *attempt_periods + 1 } else { 0 };
        let age = delay.filter(|&delay| delay <= RESET_PERIODS).map(|_| *attempt_periods)?;
        let exclusion = match age / ROTATION_PERIODS {
            0 => Exclusion::Commit,
            1 => Exclusion::Report,
            _ => Exclusion::Certificate,
        };
        let (reports, own) = (self.get_reports(index), ReplicaSet::from_replica(self.replica_index));
        let peers = reports.select_peers(|_| true);
        let excluded = ((self.period + RESET_PERIODS - 1) / RESET_PERIODS) as usize % REPLICA_COUNT;
        let members = if age <= RESET_PERIODS { peers } else { peers.remove_replica(excluded) };
        let reporters = if exclusion >= Exclusion::Report { members } else { peers };
        let restarted = reports.select_peers(|report| report.has_restarted);
        let restarted = if self.has_forgotten_votes(index) { restarted.add_replicas(own) } else { restarted };
        let is_log_lost = reporters.add_replicas(own).remove_replicas(restarted).len() < WEAK_QUORUM_SIZE;
        (reporters.len() >= WEAK_QUORUM_SIZE).then_some(Attempt {
            members,
            reporters,
            restarted,
            exclusion,
            is_log_lost,
            is_deadlocked: self.is_deadlocked(index),
            is_log_abandoned: self.is_deadlocked(index)
                && self.recoveries[index].epoch_change.deadlock_periods > DEADLOCK_PERIODS + ROTATION_PERIODS,
        })
    }

    /// Returns `None` while the state is being fetched or computed.
    fn find_proposal(
        &mut self,
        index: usize,
        attempt: Attempt,
        history: Option<&History>,
        effects: &mut impl Effects,
    ) -> Option<EpochProposal> {
        if attempt.is_log_lost || attempt.is_log_abandoned {
            return self.find_certified_proposal(index, attempt, effects);
        }
        let head = self.log.heads[index].position;
        if self.executor.loops[index].position != head || self.recoveries[index].checkpoints.certified.id > head {
            return None;
        }
        self.apply_later_state_rule(index, attempt.members, attempt.restarted, effects)
            .or_else(|| self.find_carried_proposal(index, attempt, history, effects))
    }

    /// Returns the state after the last decided slot, and after the value that rule N carries.
    fn find_carried_proposal(
        &mut self,
        index: usize,
        attempt: Attempt,
        history: Option<&History>,
        effects: &mut impl Effects,
    ) -> Option<EpochProposal> {
        let (head, slot, recovery) =
            (self.log.heads[index], self.agreement.get_open_slot(index), &mut self.recoveries[index]);
        let EpochChange { reports, carried_value, .. } = &mut recovery.epoch_change;
        let get_local_value = &|period| recovery.retained_frames.get_input(period).compute_value();
        let find_history = |replica| match replica == self.replica_index {
            true => history.cloned(),
            false => reports
                .find_report(replica)
                .filter(|report| report.open_slot == head.get_open_slot_id())?
                .decode_history(),
        };
        let (histories, restarted, claimants) = (std::array::from_fn(find_history), attempt.restarted, attempt.members);
        let value = self
            .agreement
            .choose_carried_value(slot, &CarryContext { histories, restarted, claimants, get_local_value });
        *carried_value = value.map(|value| (head.position, value)).or(*carried_value);
        let state = match value {
            None => self.executor.get_state(index),
            Some(value) => self.execute_carried_value(index, &value, effects)?,
        };
        Some(EpochProposal { base: head.position, state_digest: Digest::compute(&[state]) })
    }

    /// Returns the state after `value`, or schedules its step once its readings are here.
    fn execute_carried_value(&mut self, index: usize, value: &Value, effects: &mut impl Effects) -> Option<&[u8]> {
        let candidate = &self.agreement.to_candidate_value(self.agreement.get_open_slot(index), value);
        let has_result = self.executor.find_eager_result(index, candidate).is_some();
        if value.period > self.period || !(has_result || self.agreement.frames.has_readings(index, value)) {
            return None;
        }
        // The candidates that this replaces need not be selected again.
        self.agreement.discard_candidates(self.agreement.get_open_slot(index));
        self.executor.promote_value(index, candidate, Priority::Carried, true);
        if self.executor.find_eager_result(index, candidate)?.1.is_err_and(|failure| failure.is_abort()) {
            // A restart would renew the fence and the stall clock. A replica that has restarted can sign what 2 peers propose.
            if !self.has_forgotten_votes(index) {
                self.restart_loop(index, RestartCause::StepFailed, effects);
            }
            return None;
        }
        self.executor.find_eager_result(index, candidate).map(|(state, _)| state)
    }

    /// The certificates of `senders` count.
    fn get_epoch_evidence(&self, index: usize, senders: ReplicaSet) -> EpochEvidence<'_> {
        let (checkpoints, reports) = (&self.recoveries[index].checkpoints, self.get_reports(index));
        EpochEvidence { checkpoints, reports, peers: self.get_peers(), senders, now: self.clock.monotonic }
    }

    fn select_senders(&self, attempt: Attempt) -> ReplicaSet {
        if attempt.exclusion >= Exclusion::Certificate { attempt.members } else { self.get_peers() }
    }

    /// Only a restarted or deadlocked replica takes a certificate on the word of one peer, because no second replica may hold it.
    fn find_certified_proposal(&self, index: usize, attempt: Attempt, effects: &impl Effects) -> Option<EpochProposal> {
        let checkpoints = &self.recoveries[index].checkpoints;
        let mut newest = checkpoints.certified;
        if attempt.restarted.contains(self.replica_index) || attempt.is_log_abandoned {
            let evidence = self.get_epoch_evidence(index, self.select_senders(attempt));
            let conflicting_peers = evidence.select_conflicting_peers(effects);
            let senders = evidence.senders.remove_replicas(conflicting_peers);
            let offers = senders.iter().filter_map(|peer| Some(evidence.find_newer_offer(peer)?.checkpoint));
            // The timeline first moves past an offer of the future.
            let offers = offers.filter(|offer| offer.period <= self.period + 1);
            newest = offers.max_by_key(|offer| offer.id).unwrap_or(newest);
            let reporters = attempt.reporters.remove_replicas(conflicting_peers);
            let is_offer_pending =
                self.get_reports(index).get_reports(reporters).any(|report| report.certified > newest.id);
            if is_offer_pending && attempt.exclusion == Exclusion::Commit {
                return None;
            }
        }
        effects.may_start_epoch(&newest).then_some(EpochProposal { base: newest.id, state_digest: newest.state_digest })
    }

    fn send_report(
        &mut self,
        index: usize,
        history: Option<&History>,
        proposal: Option<EpochProposal>,
        effects: &mut impl Effects,
    ) {
        self.buffer.clear();
        let open_slot = self.log.heads[index].get_open_slot_id();
        if proposal.is_some() && !self.get_reports(index).select_peers(|report| report.open_slot < open_slot).is_empty()
        {
            self.encode_tags(index);
        }
        let (tags_size, checkpoints) = (self.buffer.len(), &self.recoveries[index].checkpoints);
        let (certified, vouchers) = (checkpoints.certified.id, &checkpoints.vouchers);
        vouchers.get_own_checkpoints().iter().for_each(|checkpoint| checkpoint.encode(&mut self.buffer));
        let status_offset = self.buffer.len();
        history.inspect(|history| history.encode(&mut self.buffer));
        let (checkpoints, status) = self.buffer.split_at(status_offset);
        let (tags, checkpoints) = checkpoints.split_at(tags_size);
        let status = history.map_or(Status::UNKNOWN, |_| Status::from_bytes(status));
        let report = Report {
            status,
            is_voting: self.is_voting(index),
            certified,
            proposal,
            checkpoints,
            tags,
            period: self.period,
        };
        self.send_message(self.get_peers(), index, Body::Report(report), effects);
    }

    /// A voter gives up its epoch only for a peer that cannot vote in it.
    fn may_sign_reset(&self, index: usize, attempt: Attempt) -> bool {
        let (head, progress) = (self.log.heads[index], &self.progress[index]);
        let fence = self.recoveries[index].fence.get_voting_fence(self.settings.timing, self.clock);
        // A peer may not have installed this epoch yet.
        let is_epoch_new = self.count_periods_since(progress.opened_at) < STALL_PERIODS / 2;
        let is_unable = |report: &StoredReport| {
            let is_outdated = is_epoch_new && report.open_slot.epoch < head.position.epoch;
            !report.is_voting && !is_outdated
        };
        self.period % RESET_PERIODS == 0
            && self.period >= fence.max(head.period + 1)
            && self.recoveries[index].epoch_change.attempt_periods > 0
            && (!self.is_voting(index) || self.get_reports(index).get_reports(attempt.reporters).any(is_unable))
    }

    fn get_proposals(&self, index: usize, attempt: Attempt) -> impl Iterator<Item = EpochProposal> {
        self.get_reports(index).get_reports(attempt.reporters).filter_map(|report| report.proposal)
    }

    /// Returns the state that 2 peers propose, if this replica loses no certified slot by it, and no vote that it can protect.
    fn find_followed_state(&self, index: usize, attempt: Attempt, effects: &impl Effects) -> Option<Digest> {
        let certified = self.recoveries[index].checkpoints.certified;
        let may_lose_votes =
            attempt.is_log_lost || attempt.is_deadlocked || attempt.restarted.contains(self.replica_index);
        // Its peers may carry a commit that it cannot verify. Without a commit of its own, it protects only its decided slots.
        let has_commit = self.agreement.find_own_commit(self.agreement.get_open_slot(index)).is_some();
        let head = self.log.heads[index].position;
        let may_follow_carried = attempt.exclusion == Exclusion::Certificate && !has_commit && certified.id == head;
        // A peer may instead propose a certificate. Its own can lack a decided slot, and a later one may be a false offer.
        let is_carried = |report: &StoredReport, proposal: EpochProposal| {
            proposal.base == head && report.certified == head && proposal.state_digest != certified.state_digest
        };
        let evidence = self.get_epoch_evidence(index, self.select_senders(attempt));
        let has_lost_log = attempt.is_log_lost || attempt.restarted.contains(self.replica_index);
        // A peer without this replica's commands can propose an abandoned state beside its holder. With this replica's epoch
        // number, that is an offered certificate, which a restarted peer proposes once the log is lost.
        let is_credible = |report: &StoredReport, proposal: &EpochProposal| {
            let may_be_abandoned = proposal.base.epoch > certified.id.epoch || report.has_restarted && has_lost_log;
            !may_be_abandoned || evidence.is_credible_state(proposal.state_digest, effects)
        };
        let find_digest = |report: &StoredReport| {
            let proposal = report.proposal.filter(|proposal| is_credible(report, proposal))?;
            let keeps_certificate = proposal.base >= certified.id || proposal.state_digest == certified.state_digest;
            (may_lose_votes && keeps_certificate || may_follow_carried && is_carried(report, proposal))
                .then_some(proposal.state_digest)
        };
        let digests: ArrayVec<_, REPLICA_COUNT> =
            self.get_reports(index).get_reports(attempt.reporters).filter_map(find_digest).collect();
        filter_repeated(&digests, |digest| digest).next().copied()
    }

    /// Signing ends this replica's voting in the epoch, so it signs no state that it alone proposes.
    fn confirm_proposal(&self, index: usize, attempt: Attempt, proposal: EpochProposal) -> Option<Digest> {
        self.get_proposals(index, attempt)
            .any(|other| other.state_digest == proposal.state_digest)
            .then_some(proposal.state_digest)
    }

    fn sign_reset(&mut self, index: usize, state_digest: Digest, is_followed: bool, effects: &mut impl Effects) {
        let (loop_id, period, head) = (self.get_loop_id(index), self.period, self.log.heads[index].position);
        // The replica must not vote in the old epoch for a period that the new one may decide.
        self.raise_voting_fence(index, period);
        self.reset_loops.add_member(index);
        self.starting_loops.add_member(index);
        self.postponed_loops.set_member(index, false);
        let recovery = &mut self.recoveries[index];
        let is_signed = |state: &&[u8]| Digest::compute(&[state]) == state_digest;
        let carried_value = recovery.epoch_change.find_carried_value(head);
        let carried = carried_value.as_ref().and_then(|value| {
            let candidate = self.agreement.to_candidate_value(self.agreement.get_open_slot(index), value);
            let result = self.executor.find_eager_result(index, &candidate);
            let result =
                result.filter(|(state, result)| is_signed(state) && !result.is_err_and(StepFailure::is_abort))?;
            report_carried_step(effects, loop_id, CheckpointId { slot: head.slot + 1, ..head }, value, result);
            Some(result.0)
        });
        let state = carried.or(Some(self.executor.get_state(index)).filter(is_signed));
        let reset = Checkpoint { loop_id, id: CheckpointId { epoch: period, slot: 0 }, period, state_digest };
        // A state that only one peer has offered may be false, so this replica is no voucher for it yet.
        let is_known = is_followed
            || state.is_some()
            || recovery.recomputation.has_verified(state_digest)
            || state_digest == recovery.checkpoints.certified.state_digest;
        recovery.checkpoints.vouchers.store_own_reset(period, state_digest, is_known);
        recovery.checkpoints.propose_reset(reset, state);
    }
}
