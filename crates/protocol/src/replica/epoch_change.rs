//! The way out of a stall in which too few replicas can vote: 3 of them sign one state as the start of a new epoch.
//! See `journal/epoch-change.md`.

use super::Replica;
use crate::reports::{Reports, StoredReport};
use crate::{
    CarryContext, EVIDENCE_PERIODS, Effects, Event, Execution, LocalFrames, Milestones, REPORT_LIFETIME_PERIODS,
    RESET_PERIODS, RestartCause, STALL_PERIODS, allocate_vector,
};
use arrayvec::ArrayVec;
use quorumloop_wire::{
    Body, Checkpoint, CheckpointId, Digest, EpochProposal, History, PAYLOAD_SIZE_MAX, Period, REPLICA_COUNT,
    ReplicaSet, Report, Status, Time, Value, WEAK_QUORUM_SIZE,
};

/// Periods in one slot after which a replica checkpoints its state, and retains its local values before they are overwritten.
const IDLE_PERIODS: Period = 5;
/// Periods without a decision after which a replica reports.
const REPORT_DELAY_PERIODS: Period = 8;
/// Two reports precede each attempt.
const REPORT_INTERVAL_PERIODS: Period = RESET_PERIODS / 2;
/// Periods for which a quorum must have reported before an attempt. After an outage, voters resume within them.
const QUORUM_DELAY_PERIODS: Period = 16;
/// Replaces [`STALL_PERIODS`] beside a replica that has signed a `RESET`. One last decision may have ended the earlier stall.
const RESUMED_STALL_PERIODS: Period = STALL_PERIODS / 2;
/// The first attempt leaves out no replica, and the next 4 each leave out one.
const ROTATION_PERIODS: Period = (REPLICA_COUNT as Period + 1) * RESET_PERIODS;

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
}

#[derive(Clone)]
pub struct EpochChange {
    pub reports: Reports,
    /// The last period in which the rules ran.
    period: Period,
    /// The periods for which attempts have been allowed.
    attempt_periods: Period,
    /// The last decided slot when `local_values` were retained.
    idle_head: Option<CheckpointId>,
    local_values: ArrayVec<Value, { LocalFrames::CAPACITY }>,
    buffer: Vec<u8>,
}

impl EpochChange {
    pub fn new() -> Self {
        let (reports, local_values) = Default::default();
        Self {
            reports,
            period: 0,
            attempt_periods: 0,
            idle_head: None,
            local_values,
            buffer: allocate_vector(PAYLOAD_SIZE_MAX),
        }
    }

    pub fn clear(&mut self) {
        (self.reports, self.period, self.attempt_periods, self.idle_head) = Default::default();
    }
}

impl Replica {
    /// Whole periods since the monotonic time `time`.
    pub(super) fn count_periods_since(&self, time: Time) -> Period {
        self.settings.timing.get_period(self.clock.monotonic - time)
    }

    pub(super) fn is_stalled(&self) -> bool {
        self.count_periods_since(self.stalled_since) >= REPORT_DELAY_PERIODS
    }

    /// A delayed or repeated report from an earlier stall could claim a restart that its sender has long recovered from.
    pub(super) fn is_report_current(&self, report: &Report) -> bool {
        self.is_stalled()
            && report.period > self.window.head_period
            && (report.period - self.period).abs() <= REPORT_LIFETIME_PERIODS
    }

    /// Has an effect once per period.
    #[cold]
    pub(super) fn apply_epoch_rules(&mut self, effects: &mut impl Effects) {
        if std::mem::replace(&mut self.epoch_change.period, self.period) == self.period {
            return;
        }
        self.preserve_idle_slot();
        if !self.is_stalled() {
            self.epoch_change.attempt_periods = 0;
            return;
        }
        self.leave_fast_path();
        self.epoch_change.reports.expire_reports(self.settings.timing, self.clock.monotonic);
        let history = (!self.has_forgotten_votes()).then(|| self.window.get_open_slot().get_history(self.index));
        let attempt = self.find_attempt();
        let proposal = attempt.and_then(|attempt| self.find_proposal(attempt, history.as_ref(), effects));
        if self.period % REPORT_INTERVAL_PERIODS == REPORT_INTERVAL_PERIODS / 2 {
            self.send_report(history.as_ref(), proposal, effects);
        }
        if let Some(attempt) = attempt.filter(|&attempt| self.may_sign_reset(attempt)) {
            let followed_state = self.find_followed_state(attempt);
            if let Some(state_digest) = followed_state.or_else(|| self.confirm_proposal(attempt, proposal?)) {
                self.sign_reset(state_digest, followed_state.is_some(), effects);
            }
        }
    }

    fn preserve_idle_slot(&mut self) {
        let head = self.window.head;
        if self.count_periods_since(self.head_moved_at) < IDLE_PERIODS || self.executor.position != head {
            return;
        }
        if self.epoch_change.idle_head.replace(head) != Some(head) {
            self.epoch_change.local_values = self.local_frames.get_values().collect();
            // A peer that has missed the last decision checkpoints the slot before it, and its offer needs a second voucher.
            if let Some((period, state)) = self.executor.find_previous_state() {
                self.checkpoints.vouch_for_state(CheckpointId { slot: head.slot - 1, ..head }, period, state);
            }
            if head > self.checkpoints.get_newest_id() && !self.has_forgotten_votes() {
                self.checkpoints.store_snapshot(
                    head,
                    self.executor.period,
                    self.executor.get_state(),
                    true,
                    self.clock,
                );
            }
        }
    }

    /// Returns how many periods remain until attempts may begin, if a quorum reports.
    fn find_attempt_delay(&self) -> Option<Period> {
        let reports = &self.epoch_change.reports;
        // Once a replica has signed a `RESET`, the others may be too few to resume.
        let has_begun = !reports.select_peers(|report| !report.is_voting && report.history.is_some()).is_empty()
            || !(self.is_voting() || self.has_forgotten_votes());
        let quorum_age =
            self.count_periods_since(reports.find_quorum_time()?) - if has_begun { 0 } else { QUORUM_DELAY_PERIODS };
        // A replica that was stopped for most of the stall takes the word of 2 peers for its length.
        let is_stall_confirmed = reports.select_peers(|report| report.proposal.is_some()).len() >= WEAK_QUORUM_SIZE;
        let stall_delay = if has_begun { RESUMED_STALL_PERIODS } else { STALL_PERIODS };
        let stall_age = self.count_periods_since(self.stalled_since) - stall_delay;
        Some(-if is_stall_confirmed && has_begun { 0 } else { quorum_age.min(stall_age).min(0) })
    }

    /// A proposal is prepared from one attempt before the first.
    fn find_attempt(&mut self) -> Option<Attempt> {
        let delay = self.find_attempt_delay();
        self.epoch_change.attempt_periods = if delay == Some(0) { self.epoch_change.attempt_periods + 1 } else { 0 };
        let age = delay.filter(|&delay| delay <= RESET_PERIODS).map(|_| self.epoch_change.attempt_periods)?;
        let exclusion = match age / ROTATION_PERIODS {
            0 => Exclusion::Commit,
            1 => Exclusion::Report,
            _ => Exclusion::Certificate,
        };
        let reports = &self.epoch_change.reports;
        let (peers, own) = (reports.select_peers(|_| true), ReplicaSet::from_replica(self.index));
        let excluded = ((self.period + RESET_PERIODS - 1) / RESET_PERIODS) as usize % REPLICA_COUNT;
        let members = if age <= RESET_PERIODS { peers } else { peers.remove_replica(excluded) };
        let reporters = if exclusion >= Exclusion::Report { members } else { peers };
        let restarted = reports.select_peers(|report| report.history.is_none());
        let restarted = if self.has_forgotten_votes() { restarted.add_replica(self.index) } else { restarted };
        let survivor_count = reporters.remove_replicas(restarted).len() + own.remove_replicas(restarted).len();
        let is_log_lost = survivor_count < WEAK_QUORUM_SIZE;
        (reporters.len() >= WEAK_QUORUM_SIZE).then_some(Attempt {
            members,
            reporters,
            restarted,
            exclusion,
            is_log_lost,
        })
    }

    fn get_reports(&self, peers: ReplicaSet) -> impl Iterator<Item = &StoredReport> + Clone {
        peers.iter().filter_map(|peer| self.epoch_change.reports.find_report(peer))
    }

    /// Returns `None` while the state is being fetched or computed.
    fn find_proposal(
        &mut self,
        attempt: Attempt,
        history: Option<&History>,
        effects: &mut impl Effects,
    ) -> Option<EpochProposal> {
        if attempt.is_log_lost {
            return self.find_certified_proposal(attempt);
        }
        let base = self.window.head;
        if self.executor.position != base || self.checkpoints.certified.id > base {
            return None;
        }
        let (reports, open_slot) = (&self.epoch_change.reports, CheckpointId { slot: base.slot + 1, ..base });
        let find_history =
            |peer| reports.find_report(peer).filter(|report| report.open_slot == open_slot)?.history.as_ref();
        let slot = &mut self.window.slots[0];
        let value = slot.choose_carried_value(&CarryContext {
            index: self.index,
            period: self.period,
            histories: std::array::from_fn(
                |replica| if replica == self.index { history } else { find_history(replica) },
            ),
            restarted: attempt.restarted,
            claimants: attempt.members,
            local_values: &self.epoch_change.local_values,
        });
        slot.carried_value = value.or(slot.carried_value);
        let state = match &value {
            None => self.executor.get_state(),
            Some(value) if value.period > self.period || !slot.frames.complete_value(value, &self.local_frames) => {
                return None;
            }
            Some(value) => {
                // The candidates that this replaces need not be selected again.
                slot.has_new_prepare = false;
                self.executor.schedule_carried_value(value);
                match self.executor.find_eager_result(value)? {
                    (_, Err(failure)) if failure.is_abort() => {
                        self.restart(RestartCause::StepFailed, effects);
                        return None;
                    }
                    (state, _) => state,
                }
            }
        };
        Some(EpochProposal { base, state_digest: Digest::compute(&[state]) })
    }

    /// Only a restarted replica takes a certificate on the word of one peer, because no second replica may hold it.
    fn find_certified_proposal(&self, attempt: Attempt) -> Option<EpochProposal> {
        let mut newest = self.checkpoints.certified;
        if attempt.restarted.contains(self.index) {
            let senders = if attempt.exclusion >= Exclusion::Certificate { attempt.members } else { self.get_peers() };
            let offers = senders
                .iter()
                .filter_map(|peer| self.checkpoints.vouchers.find_offer(peer, EVIDENCE_PERIODS, self.clock.monotonic));
            newest =
                offers.fold(newest, |newest, offer| std::cmp::max_by_key(offer, newest, |checkpoint| checkpoint.id));
            let is_offer_pending = self.get_reports(attempt.reporters).any(|report| report.certified > newest.id);
            if is_offer_pending && attempt.exclusion == Exclusion::Commit {
                return None;
            }
        }
        Some(EpochProposal { base: newest.id, state_digest: newest.state_digest })
    }

    fn send_report(&mut self, history: Option<&History>, proposal: Option<EpochProposal>, effects: &mut impl Effects) {
        let mut buffer = std::mem::take(&mut self.epoch_change.buffer);
        buffer.clear();
        self.checkpoints.vouchers.get_own_checkpoints().iter().for_each(|checkpoint| checkpoint.encode(&mut buffer));
        let status_offset = buffer.len();
        history.inspect(|history| history.encode(&mut buffer));
        let (checkpoints, status) = buffer.split_at(status_offset);
        let status = history.map_or(Status::UNKNOWN, |_| Status::from_trusted_bytes(status));
        let report =
            Report { status, certified: self.checkpoints.certified.id, proposal, checkpoints, period: self.period };
        effects.send_message(self.get_peers(), &self.create_message(self.window.head.slot + 1, Body::Report(report)));
        self.epoch_change.buffer = buffer;
    }

    /// A voter gives up its epoch only for a peer that cannot vote in it.
    fn may_sign_reset(&self, attempt: Attempt) -> bool {
        // A peer may not have installed this epoch yet.
        let is_epoch_new = self.count_periods_since(self.head_moved_at) < STALL_PERIODS / 2;
        let is_unable = |report: &StoredReport| {
            let is_outdated = is_epoch_new && report.open_slot.epoch < self.window.head.epoch;
            !report.is_voting && !is_outdated
        };
        self.period % RESET_PERIODS == 0
            && self.period >= self.fence.max(self.window.head_period + 1)
            && self.epoch_change.attempt_periods > 0
            && (!self.is_voting() || self.get_reports(attempt.reporters).any(is_unable))
    }

    /// Returns the state that 2 peers propose, if this replica has no votes to protect and loses no certified slot.
    fn find_followed_state(&self, attempt: Attempt) -> Option<Digest> {
        let certified = self.checkpoints.certified;
        let proposals = self.get_reports(attempt.reporters).filter_map(|report| report.proposal);
        let proposals = proposals
            .filter(|proposal| proposal.base >= certified.id || proposal.state_digest == certified.state_digest);
        let digests: ArrayVec<_, REPLICA_COUNT> = proposals.map(|proposal| proposal.state_digest).collect();
        let may_follow = attempt.is_log_lost || attempt.restarted.contains(self.index);
        crate::quorum::filter_repeated(&digests, |digest| digest).next().copied().filter(|_| may_follow)
    }

    /// Signing ends this replica's voting in the epoch, so it signs no state that it alone proposes.
    fn confirm_proposal(&self, attempt: Attempt, proposal: EpochProposal) -> Option<Digest> {
        let mut proposals = self.get_reports(attempt.reporters).filter_map(|report| report.proposal);
        proposals.any(|other| other.state_digest == proposal.state_digest).then_some(proposal.state_digest)
    }

    fn sign_reset(&mut self, state_digest: Digest, is_followed: bool, effects: &mut impl Effects) {
        let (period, head) = (self.period, self.window.head);
        // The replica must not vote in the old epoch for a period that the new one may decide.
        self.raise_voting_fence(period);
        let is_signed = |state: &&[u8]| Digest::compute(&[state]) == state_digest;
        let carried_value = self.window.get_open_slot().carried_value;
        let position = CheckpointId { slot: head.slot + 1, ..head };
        let carried = carried_value.as_ref().and_then(|value| {
            let (state, result) = self.executor.find_eager_result(value).filter(|(state, _)| is_signed(state))?;
            Some(Execution {
                evidence: None,
                loop_id: self.loop_id,
                position,
                value,
                setpoints: result.unwrap_or_default(),
                failure: result.err(),
                state,
                is_output: false,
                was_candidate: false,
                execution_count: 1,
                milestones: Milestones::default(),
            })
        });
        carried.inspect(|execution| effects.report_event(self.loop_id, Event::Carried(execution)));
        let state = carried.map(|execution| execution.state).or(Some(self.executor.get_state()).filter(is_signed));
        let id = CheckpointId { epoch: period, slot: 0 };
        let reset = Checkpoint { loop_id: self.loop_id, id, period, state_digest };
        // A state that only one peer has offered may be false, so this replica is no voucher for it yet.
        let is_known = is_followed || state.is_some() || state_digest == self.checkpoints.certified.state_digest;
        self.checkpoints.vouchers.store_own_reset(period, state_digest, is_known);
        self.checkpoints.propose_reset(reset, state);
    }
}
