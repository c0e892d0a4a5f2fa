//! A replica's decisions. What the loops of a run have in common is evaluated once.

use super::{LoopState, ShardChecker, Visit};
use crate::checker::attribution::{get_early_lead, get_stage_durations, get_step_time_max, is_slow_step};
use crate::checker::outcome::Outcome;
use crate::checker::statistics::Statistics;
use crate::checker::timing_evidence::Delay;
use anyhow::Result;
use quorumloop_engine::DecisionRun;
use quorumloop_protocol::LoopSet;

impl ShardChecker {
    pub(super) fn check_decisions(
        &mut self,
        visit: &Visit,
        run: DecisionRun,
        statistics: &mut Statistics,
    ) -> Result<()> {
        let (DecisionRun { period, is_output, milestones, .. }, replica) = (run, visit.role);
        if is_output && self.nodes[replica].get_output_offset(period) != visit.clock_offset {
            self.nodes[replica].output_offsets.insert(period, visit.clock_offset);
        }
        let (get_index, node) = (self.create_loop_indexer(visit), &self.nodes[replica]);
        let has_early_votes = self.reporter.setup.cluster.settings.early_votes;
        let lead = if has_early_votes { get_early_lead(milestones, visit.clock.now) } else { 0 };
        let output_delay = is_output.then(|| visit.clock.now - lead - self.timing.get_tick(period));
        let [mut loops, mut corrupt_loops, mut measured_loops] = [LoopSet::EMPTY; _];
        let mut recovery_count = 0;
        for decision in run {
            let (index, position) = (get_index(decision.loop_id)?, decision.position);
            let LoopState { history, replicas, actuator_role, .. } = &mut self.loops[index];
            let (state, context) =
                (&mut replicas[replica], &mut self.reporter.open_context(decision.loop_id, statistics));
            loops.add_member(index);
            if node.corrupted_loops.contains(index) {
                state.note_corruption(visit.period);
            }
            let may_be_corrupt = state.may_be_corrupt();
            if may_be_corrupt {
                corrupt_loops.add_member(index);
                if is_output {
                    state.compare_untrusted_decision(position, Outcome::new(&decision), history);
                }
            }
            let previous = std::mem::replace(&mut history.positions[replica], position);
            if state.check_sequence(
                replica,
                previous,
                &decision,
                node.has_true_clock.then_some(visit.period_shift),
                context,
            ) {
                self.outputs_before_rejoin.add_member(index);
            }
            // The unreplicated baseline has no other replica to define the history.
            if (may_be_corrupt || node.lying_loops.contains(index)) && self.shard.replicas.len() > 1 {
                continue;
            }
            let is_counted = context.periods.contains(&period);
            if let Some(slot) = history.check_decision(replica, position, &Outcome::new(&decision), context) {
                output_delay.inspect(|&delay| slot.note_output(replica, delay));
                let is_first_recovery =
                    milestones.needed_recovery && !std::mem::replace(&mut slot.needed_recovery, true);
                recovery_count += u64::from(is_first_recovery && is_counted);
            }
            history.match_application(position, period, context);
            let actuator_offset = self.nodes[*actuator_role].clock_offset;
            if is_counted && (visit.clock_offset - actuator_offset).abs() < self.timing.delay_bound_ns {
                measured_loops.add_member(index);
            }
        }
        if let Some(facts) = self.timeline.find_facts(visit.period) {
            // A failed step leaves nothing to sign, but the replica has voted in time all the same.
            let has_voted = milestones.observed_at != 0 && period == visit.period;
            facts.outputs[replica] |= loops.keep_if(is_output || run.setpoint_size == 0 && has_voted);
            facts.corruptions[replica] |= corrupt_loops;
        }
        if recovery_count > 0 {
            statistics.count_recovery_ballots(period, recovery_count);
        }
        if !measured_loops.is_empty() {
            self.measure_decisions(visit, measured_loops, &run, statistics);
        }
        Ok(())
    }

    fn measure_decisions(&mut self, visit: &Visit, loops: LoopSet, run: &DecisionRun, statistics: &mut Statistics) {
        let (DecisionRun { period, milestones, .. }, executed_at) = (*run, visit.clock.now);
        statistics.candidate_count_max = statistics.candidate_count_max.max(run.execution_count.into());
        if !run.is_output && milestones.observed_at == 0 {
            // The replica is only catching up.
            return;
        }
        let count = loops.into_iter().count() as u64;
        statistics.decision_count += count;
        statistics.eager_hit_count += count * u64::from(run.was_candidate);
        let get_durations = || get_stage_durations(milestones, self.timing.get_tick(period), executed_at);
        let mut end_time = 0;
        for (stage, duration) in get_durations() {
            end_time += duration;
            statistics.stage_end_times[stage as usize].add_samples(end_time, count);
            statistics.stage_latencies[stage as usize].add_samples(duration, count);
        }
        if executed_at <= self.timing.get_hop_time(period + 1, -1) {
            return;
        }
        let late_stage =
            get_durations().max_by_key(|&(_, duration)| duration).map(|(stage, _)| (stage, visit.role as u8));
        if let Some(facts) = self.timeline.find_facts(period - visit.period_shift) {
            for index in loops {
                facts.late_stages[index] = facts.late_stages[index].into_iter().chain(late_stage).min();
            }
        }
        if is_slow_step(self.timing, period, milestones.decided_at, executed_at) {
            let duration_max = get_step_time_max(self.timing, milestones.needed_recovery);
            for index in loops {
                // Recordings up to version 4 have no durations, and neither has an unreplicated node.
                let late_step = self.loops[index].late_steps[visit.role].filter(|step| step.0 == period);
                let periods = period - visit.period_shift..=visit.period;
                if late_step.is_none_or(|(_, duration)| duration > duration_max) {
                    self.mark_slow_step(visit, index, periods);
                } else {
                    self.mark_delay(Delay::Overload, [visit.role; 2], periods);
                }
            }
        }
    }
}
