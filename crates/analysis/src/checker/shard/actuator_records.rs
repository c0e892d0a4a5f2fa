//! The records of an actuator node.

use super::{ShardChecker, Visit};
use crate::checker::history::Application;
use crate::checker::roles::get_pair_index;
use crate::checker::statistics::Statistics;
use crate::checker::timing_evidence::Delay;
use crate::checker::votes::PendingVote;
use crate::checker::votes::{Support, Vote, hash_output};
use crate::report::Check;
use anyhow::{Result, bail};
use quorumloop_engine::{ApplicationRow, ApplicationRun, Record};
use quorumloop_protocol::LoopSet;
use quorumloop_wire::{LoopId, Period, ReplicaSet, SignedBatch};
use std::ops::Range;

impl ShardChecker {
    #[inline]
    pub(super) fn check_actuator_record(
        &mut self,
        visit: &Visit,
        record: &Record,
        statistics: &mut Statistics,
    ) -> Result<()> {
        match *record {
            Record::Votes { replica, payload } => {
                self.check_votes(visit, replica, SignedBatch::parse(payload)?, statistics)
            }
            Record::Missed { loop_id, first_period, period_count, setpoints } => {
                self.check_miss(visit, loop_id, first_period..first_period + period_count, setpoints, statistics)?
            }
            Record::LateOutput { period, .. } => {
                let period = period - visit.period_shift;
                self.mark_delay(Delay::NodeStall, [visit.role; 2], period..=period + 1);
            }
            Record::Latched { loop_id } => {
                let index = self.create_loop_indexer(visit)(loop_id)?;
                self.loops[index].get_actuation(visit.role).has_recorded_latch = true;
            }
            Record::TripMissing { loop_id, trips, assumes_trip } => {
                let index = self.create_loop_indexer(visit)(loop_id)?;
                self.loops[index].get_actuation(visit.role).missing_trips = Some((trips, assumes_trip));
            }
            _ => bail!("an actuator node cannot record {record:?}"),
        }
        Ok(())
    }

    fn check_votes(&mut self, visit: &Visit, replica: usize, batch: SignedBatch, statistics: &mut Statistics) {
        let generation = self.generations.nodes[visit.role].generation.map_or(0, |(generation, _)| generation);
        let member_index = self.members.members.get_member_index(replica, generation);
        if !self.verifier.queue_votes(replica, member_index, visit.period, &batch) {
            return self.report_false_votes(replica, visit.period, statistics);
        }
        if self.verifier.is_queue_full() {
            self.verify_queued_votes(statistics);
        }
        let current_period = self.timing.get_period(visit.clock.now);
        let (indexes, is_always_correct) = (self.get_loop_indexes(visit.role), self.nodes[replica].is_always_correct);
        for statement in batch.get_votes() {
            let Some(index) = self.shard.find_loop_index(statement.loop_id).filter(|index| indexes.contains(index))
            else {
                continue;
            };
            let state = &mut self.loops[index];
            let vote = state.get_actuation(visit.role).store_vote(replica, &statement, current_period);
            if statement.early_slot.is_some() {
                // A correct replica can vote early for a value that is never decided.
                continue;
            }
            if let Some(facts) =
                self.timeline.find_facts(vote.period - visit.period_shift).filter(|_| vote.period >= current_period)
            {
                facts.votes[replica].add_member(index);
            }
            if is_always_correct && !state.history.is_vote_recorded(replica, vote) {
                let stored_at = self.nodes[visit.role].last_block_at;
                self.pending_votes.push(PendingVote { replica, loop_index: index, vote, stored_at });
            }
        }
    }

    pub(super) fn verify_queued_votes(&mut self, statistics: &mut Statistics) {
        for invalid in self.verifier.take_invalid_roots() {
            self.report_false_votes(invalid.replica, invalid.period, statistics);
        }
    }

    /// A batch concerns the whole shard, so the violation names the first loop.
    fn report_false_votes(&mut self, replica: usize, period: Period, statistics: &mut Statistics) {
        let context = &mut self.reporter.open_context(self.shard.loops.start, statistics);
        let detail = format_args!("the actuator accepted votes that replica {replica} did not sign");
        context.report_violation(Check::VoteSignature, period, detail);
    }

    pub(super) fn check_applications(
        &mut self,
        visit: &Visit,
        run: ApplicationRun,
        statistics: &mut Statistics,
    ) -> Result<()> {
        let (ApplicationRun { period, voters, .. }, get_index) = (run, self.create_loop_indexer(visit));
        // The actuator's timeline may be behind, so the elapsed time counts from the tick of the voters.
        let voter_offsets = voters.iter().map(|voter| self.nodes[voter].get_output_offset(period));
        let lag = voter_offsets.min().filter(|_| self.knows_deadlines).map_or(0, |offset| offset - visit.clock_offset);
        let possible_liars = ReplicaSet::from_predicate(|replica| !self.nodes[replica].is_always_correct);
        let (mut loops, mut count, mut early_count) = (LoopSet::EMPTY, 0, 0);
        for ApplicationRow { loop_id, epoch, delay, setpoints } in run {
            let (index, vote) = (get_index(loop_id)?, Vote { period, epoch, output_hash: hash_output(setpoints) });
            let (state, context) = (&mut self.loops[index], &mut self.reporter.open_context(loop_id, statistics));
            let latency = (visit.clock.now + delay).saturating_sub(self.timing.get_tick(period));
            let Support { signers, early_slot } = state.get_actuation(visit.role).check_quorum(vote, voters, context);
            state.get_actuation(visit.role).check_application(
                period,
                setpoints,
                self.knows_deadlines.then_some(latency),
                context,
            );
            state.get_actuation(visit.role).check_elapsed_time(period, latency, lag, context);
            state.get_actuation(visit.role).open_period = period + 1 - visit.period_shift;
            if let Some(feedback) = &mut state.feedback {
                feedback.note_report(&self.feedback_layout, period, setpoints, context);
            }
            let has_correct_voter = signers.is_empty() || signers.to_bits() & !possible_liars.to_bits() != 0;
            let is_repeat = state.equipment.as_mut().is_some_and(|it| it.check_application(vote, context));
            let application = Application { vote, voters, early_slot, latency, has_correct_voter, is_repeat };
            state.history.check_application(application, context);
            if let Some(reused_periods) = state.reused_periods.get_mut(get_pair_index(visit.role)) {
                reused_periods.note_application(period, context.statistics);
            }
            loops.add_member(index);
            count += u64::from(!is_repeat);
            early_count += u64::from(!is_repeat && early_slot.is_some());
        }
        self.check_removals(visit, period, loops, statistics);
        if let Some(facts) = self.timeline.find_facts(period - visit.period_shift) {
            facts.applied |= loops;
            statistics.progress.applied_count += count;
            statistics.early_applied_count += early_count;
        }
        Ok(())
    }

    fn check_miss(
        &mut self,
        visit: &Visit,
        loop_id: LoopId,
        periods: Range<Period>,
        setpoints: &[u8],
        statistics: &mut Statistics,
    ) -> Result<()> {
        let (index, Range { start, end }) = (self.create_loop_indexer(visit)(loop_id)?, periods);
        let context = &mut self.reporter.open_context(loop_id, statistics);
        let is_latched = self.loops[index].get_actuation(visit.role).note_refusal(start, setpoints, context);
        self.loops[index].get_actuation(visit.role).check_miss(start, end - start, setpoints, context);
        if let Some(feedback) = &mut self.loops[index].feedback {
            feedback.note_report(&self.feedback_layout, end - 1, setpoints, context);
        }
        let (true_start, true_end) = (start - visit.period_shift, end - visit.period_shift);
        self.loops[index].get_actuation(visit.role).open_period = true_end;
        let mut ordered_count = 0;
        self.timeline.update_periods(true_start..=true_end - 1, |facts| {
            ordered_count += u64::from(!facts.is_signalled(index) && !facts.applied.contains(index));
            facts.signalled[get_pair_index(visit.role)].add_member(index);
            if is_latched {
                facts.latched.add_member(index);
            }
        });
        statistics.progress.missed_count += ordered_count;
        if let Some(reused_periods) = self.loops[index].reused_periods.get_mut(get_pair_index(visit.role)) {
            reused_periods.note_misses(start..end, ordered_count, self.timing, statistics);
        }
        // The node stalled for a whole period before this visit, or within the visit until after a deadline. A latched
        // actuator signals the miss as soon as it refuses the setpoints.
        let is_stalled = end - start > 1 || (!is_latched && visit.clock.now < self.timing.get_hop_time(end, -1));
        if is_stalled {
            self.mark_delay(Delay::NodeStall, [visit.role; 2], true_start..=true_end);
        }
        Ok(())
    }
}
