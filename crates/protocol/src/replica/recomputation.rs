//! Rule L: a stalled replica accepts a peer's later state once it has computed the same state from frames that it has
//! itself received. The peer's tags only say which frames to try, so nothing depends on their truth.
//! `LaterStates` in `verification/model/Protocol.tla` specifies it. See `journal/later-states.md`.

use super::Replica;
use crate::executor::EagerResult;
use crate::stall::{Run, Stage};
use crate::step::StepResult;
use crate::{
    EVIDENCE_PERIODS, Effects, Event, Execution, Milestones, Priority, REPORT_INTERVAL_PERIODS, SHARD_SIZE_MAX,
    StepFailure, StepJob,
};
use arrayvec::ArrayVec;
use quorumloop_wire::{
    Checkpoint, CheckpointId, Digest, EpochProposal, Input, LoopId, Period, REPLICA_COUNT, ReplicaSet, Value, ValueTag,
};

impl Replica {
    /// Brings the loop's tags up to date with its log.
    fn tag_logged_slots(&mut self, index: usize) {
        let (head, recomputation) = (self.log.heads[index], &mut self.recoveries[index].recomputation);
        recomputation.own_tags.retain(|tag| tag.period <= head.period);
        let slots = head.position.slot + 1 - recomputation.own_tags.capacity() as i64..=head.position.slot;
        for slot in slots.filter(|&slot| self.log.find_entry(index, slot).is_some()) {
            let input = self.log.get_input(index, slot);
            if recomputation.own_tags.last().is_none_or(|tag| tag.period < input.period) {
                recomputation.push_tag(ValueTag::from_value(&input.compute_value()));
            }
        }
    }

    /// Call before a certificate of `period` replaces the log. Every quorum includes this replica or any one peer, so a peer
    /// can lag behind that slot without a commit in it only if this replica has one.
    pub(super) fn tag_replaced_slots(&mut self, index: usize, period: Period) {
        let commit = self.agreement.find_own_commit(self.agreement.get_open_slot(index));
        if let Some(commit) = commit.filter(|commit| commit.period == period) {
            self.tag_logged_slots(index);
            self.recoveries[index].recomputation.push_tag(ValueTag::from_value(&commit));
        }
    }

    /// Appends the tags of the loop's last slots to the buffer, and then that of the value that rule N carries.
    pub(super) fn encode_tags(&mut self, index: usize) {
        self.tag_logged_slots(index);
        let recovery = &self.recoveries[index];
        let carried_value = recovery.epoch_change.find_carried_value(self.log.heads[index].position);
        let carried_tag = carried_value.as_ref().map(ValueTag::from_value);
        recovery.recomputation.own_tags.iter().chain(&carried_tag).for_each(|tag| tag.encode(&mut self.buffer));
    }

    /// Returns the proposal of `peer` if it includes the open slot, and another replica is among `restarted`. That replica
    /// has either really restarted, or it is the liar and `peer` has lost no decided slot.
    fn find_later_proposal(&self, index: usize, peer: usize, restarted: ReplicaSet) -> Option<EpochProposal> {
        let proposal = self.recoveries[index].epoch_change.reports.find_report(peer)?.proposal?;
        (proposal.base > self.log.heads[index].position && !restarted.remove_replica(peer).is_empty())
            .then_some(proposal)
    }

    /// Returns the latest proposal among `members` that rule L accepts, and starts to verify another. Call once per period,
    /// with the last decided slot executed.
    pub(super) fn apply_later_state_rule(
        &mut self,
        index: usize,
        members: ReplicaSet,
        restarted: ReplicaSet,
        effects: &mut impl Effects,
    ) -> Option<EpochProposal> {
        self.finish_run(index, effects);
        let proposals: [_; REPLICA_COUNT] =
            std::array::from_fn(|peer| self.find_later_proposal(index, peer, restarted));
        let recomputation = &self.recoveries[index].recomputation;
        let find_verified = |peer: usize| {
            let state_digest = proposals[peer]?.state_digest;
            recomputation.verified_proposals[peer].filter(|verified| verified.state_digest == state_digest)
        };
        let accepted = members.iter().filter_map(|peer| Some((proposals[peer]?.base, find_verified(peer)?)));
        let accepted = accepted.max_by_key(|&(claimed_base, _)| claimed_base).map(|(_, verified)| verified);
        // One run per round of reports limits the steps that a state which cannot be verified costs.
        if recomputation.run.is_none() && (self.period + 1) % REPORT_INTERVAL_PERIODS == 0 {
            let reports = &self.recoveries[index].epoch_change.reports;
            let is_base_too_old = |verified: EpochProposal| {
                !reports.select_peers(|report| report.has_restarted && report.certified > verified.base).is_empty()
            };
            let is_pending = |peer: usize| proposals[peer].is_some() && find_verified(peer).is_none_or(is_base_too_old);
            let pending = ReplicaSet::from_predicate(is_pending);
            self.start_run(index, pending, &proposals);
        }
        accepted
    }

    /// Drops what derives from an earlier slot and a run whose step was lost, and stores the result of one that has matched.
    fn finish_run(&mut self, index: usize, effects: &mut impl Effects) {
        let (loop_id, head, period) = (self.get_loop_id(index), self.log.heads[index].position, self.period);
        let recomputation = &mut self.recoveries[index].recomputation;
        if std::mem::replace(&mut recomputation.head, head) != head {
            (recomputation.verified_proposals, recomputation.run) = Default::default();
        }
        let run = recomputation.run.take_if(|run| match run.stage {
            Stage::Queued => false,
            Stage::Running(claimed_in) => (period - claimed_in).abs() > EVIDENCE_PERIODS,
            Stage::Matched(_) => true,
        });
        if let Some(Run { peer, proposal, position, value, stage: Stage::Matched(failure), .. }) = run {
            recomputation.verified_proposals[peer] = Some(proposal);
            let StepResult { state, setpoints } = &recomputation.result;
            report_carried_step(effects, loop_id, position, &value, (state, failure.map_or(Ok(setpoints), Err)));
        }
    }

    /// Takes turns among `peers`, each with its own tags and with this replica's commit as the first value.
    fn start_run(&mut self, index: usize, peers: ReplicaSet, proposals: &[Option<EpochProposal>; REPLICA_COUNT]) {
        let commit = self.agreement.find_own_commit(self.agreement.get_open_slot(index));
        let first_tags = [None].into_iter().chain(commit.map(|commit| Some(ValueTag::from_value(&commit))));
        let tries: ArrayVec<_, { 2 * REPLICA_COUNT }> =
            first_tags.flat_map(|first_tag| peers.iter().map(move |peer| (peer, first_tag))).collect();
        let (execution, recomputation) = (&self.executor.loops[index], &mut self.recoveries[index].recomputation);
        let Some(&(peer, first_tag)) = tries.get(recomputation.run_count % tries.len().max(1)) else { return };
        let (position, value) = (execution.position, Value::create_empty(execution.period));
        recomputation.run = proposals[peer].map(|proposal| Run {
            peer,
            proposal: EpochProposal { base: position, ..proposal },
            claimed_base: proposal.base,
            first_tag,
            position,
            value,
            stage: Stage::Queued,
        });
        recomputation.run_count += 1;
        recomputation.result.state.copy_from_slice(self.executor.get_state(index));
        self.recomputing_loops.add_member(index);
    }

    /// Returns the frames that `tag` names, if this replica has received them from their sources or has voted for them.
    fn find_tagged_input(&self, index: usize, tag: ValueTag) -> Option<Input<'_>> {
        let own_values = self.agreement.get_own_values(self.agreement.get_open_slot(index));
        let own_values = own_values.into_iter().flatten().filter(|value| value.period == tag.period);
        let own_inputs = own_values.map(|value| self.agreement.frames.get_input(index, &value).0);
        tag.select_frames(own_inputs.chain([self.recoveries[index].retained_frames.get_input(tag.period)]))
    }

    /// Copies the next step of the loop's run into `job`. If there is none, the run ends without a result.
    #[cold]
    pub(super) fn claim_recomputed_step(&mut self, index: usize, job: &mut StepJob) -> bool {
        self.recomputing_loops.set_member(index, false);
        let run = self.recoveries[index].recomputation.run.take();
        let recovery = &self.recoveries[index];
        let Some(run) = run.filter(|_| recovery.recomputation.head == self.log.heads[index].position) else {
            return false;
        };
        let peer_tags =
            recovery.epoch_change.reports.find_report(run.peer).into_iter().flat_map(|report| report.get_tags());
        let tag = run.first_tag.into_iter().chain(peer_tags).find(|tag| tag.period > run.value.period);
        let Some(input) =
            tag.filter(|tag| tag.period <= self.period).and_then(|tag| self.find_tagged_input(index, tag))
        else {
            return false;
        };
        job.set_input(&input);
        let (value, recomputation) = (input.compute_value(), &mut self.recoveries[index].recomputation);
        recomputation.step_id -= SHARD_SIZE_MAX as u64;
        (job.candidate_id, job.priority, job.failure) = (recomputation.step_id, Priority::Carried, None);
        (job.previous_period, job.is_state_lost) = (run.value.period, run.position.slot == 0);
        job.result.state.copy_from_slice(&recomputation.result.state);
        let position = CheckpointId { slot: run.position.slot + 1, ..run.position };
        recomputation.run = Some(Run { position, value, stage: Stage::Running(self.period), ..run });
        true
    }

    /// Ignores `job` unless it is the running step of the loop's run.
    #[cold]
    pub(super) fn complete_recomputed_step(&mut self, index: usize, job: &mut StepJob) {
        let recovery = &mut self.recoveries[index];
        let recomputation = &mut recovery.recomputation;
        let run =
            recomputation.run.take_if(|run| run.stage != Stage::Queued && job.candidate_id == recomputation.step_id);
        let Some(mut run) = run.filter(|_| !job.failure.is_some_and(StepFailure::is_abort)) else { return };
        std::mem::swap(&mut recomputation.result, &mut job.result);
        let state_digest = Digest::compute(&[&recomputation.result.state]);
        let checkpoint = Checkpoint { loop_id: job.loop_id, id: run.position, period: run.value.period, state_digest };
        if !recovery.epoch_change.reports.find_vouchers(&checkpoint).remove_replica(run.peer).is_empty() {
            run.proposal.base = run.position.min(run.claimed_base);
        }
        let is_matched = state_digest == run.proposal.state_digest;
        recomputation.run =
            Some(Run { stage: if is_matched { Stage::Matched(job.failure) } else { Stage::Queued }, ..run });
        self.recomputing_loops.set_member(index, !is_matched);
    }
}

/// Tells the caller about a state that may start a new epoch, although this replica has not decided its slot.
pub(super) fn report_carried_step(
    effects: &mut impl Effects,
    loop_id: LoopId,
    position: CheckpointId,
    value: &Value,
    (state, result): EagerResult,
) {
    let execution = Execution {
        evidence: None,
        loop_id,
        position,
        input: Input { period: value.period, ..Input::default() },
        setpoints: result.unwrap_or_default(),
        failure: result.err(),
        state,
        is_output: false,
        was_candidate: false,
        execution_count: 1,
        milestones: Milestones::default(),
    };
    effects.report_event(loop_id, Event::Carried(&execution, value));
}
