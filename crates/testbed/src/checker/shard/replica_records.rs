//! The records of a replica node.

use super::{LoopState, ShardChecker, Visit};
use crate::checker::attribution::{get_early_lead, get_stage_durations, is_slow_step};
use crate::checker::commands::is_shifted_command;
use crate::checker::outcome::Outcome;
use crate::checker::statistics::Statistics;
use crate::checker::timing_evidence::Delay;
use crate::manifest::Setup;
use crate::recorded_controller::ControllerMatch;
use crate::report::Check;
use anyhow::{Result, bail};
use quorumloop_engine::{Decision, Record, RestartCause, StepFailure};
use quorumloop_protocol::LoopSet;
use quorumloop_wire::{Certificate, LoopId, Period};

impl ShardChecker {
    #[inline]
    pub(super) fn check_replica_record(
        &mut self,
        visit: &Visit,
        record: &Record,
        statistics: &mut Statistics,
    ) -> Result<()> {
        match *record {
            Record::Decision(ref decision) => self.check_decision(visit, decision, statistics)?,
            Record::Carried(ref decision) => {
                let index = self.get_loop_index(decision.loop_id)?;
                self.loops[index].history.store_carried_slot(decision.position, Outcome::new(decision));
            }
            // A scenario lists its commands, which is better evidence than a replica's word.
            Record::Command(sample)
                if self.reporter.setup.manifest.deployment.is_none()
                    && !is_shifted_command(&self.reporter.setup.scenario, sample.loop_id, sample.values) => {}
            Record::CommandSaved { loop_id, effect_period, sequence } => {
                let index = self.get_loop_index(loop_id)?;
                self.loops[index].commands.note_saved_command(visit.role, effect_period, sequence);
            }
            Record::Command(sample) | Record::Frame { sample, .. } => self.store_frame(&sample)?,
            Record::Installed { certificate } => self.check_installation(visit, certificate, statistics)?,
            Record::Certified { certificate } => self.resume_execution(certificate, statistics)?,
            Record::Rejoined { loop_id, checkpoint_period, signers } => {
                let (index, origin) = (self.get_loop_index(loop_id)?, (checkpoint_period, signers));
                let context = &mut self.reporter.open_context(loop_id, statistics);
                self.loops[index].replicas[visit.role].check_rejoin(origin, visit.period, context);
            }
            Record::Restarted { loop_id, cause } => self.note_restart(visit, loop_id, cause, statistics)?,
            Record::StepFailed { loop_id, period, failure, .. } => {
                self.note_failed_step(visit, loop_id, period, failure)?
            }
            Record::Stalled { loop_id, .. } => {
                let index = self.get_loop_index(loop_id)?;
                if let Some(facts) = self.timeline.find_facts(visit.period) {
                    facts.stall_alarms.add_member(index);
                }
            }
            Record::Health { .. } => {}
            _ => bail!("a replica node cannot record {record:?}"),
        }
        Ok(())
    }

    #[inline]
    fn check_decision(&mut self, visit: &Visit, decision: &Decision, statistics: &mut Statistics) -> Result<()> {
        let (index, replica, outcome) = (self.get_loop_index(decision.loop_id)?, visit.role, Outcome::new(decision));
        let is_trusted = self.update_trust(visit, index, decision, outcome);
        if decision.is_output && self.nodes[replica].get_output_offset(decision.period) != visit.clock_offset {
            self.nodes[replica].output_offsets.insert(decision.period, visit.clock_offset);
        }
        let (state, context) = (&mut self.loops[index], &mut self.reporter.open_context(decision.loop_id, statistics));
        let previous = std::mem::replace(&mut state.history.positions[replica], decision.position);
        let has_true_clock = self.nodes[replica].has_true_clock;
        if state.replicas[replica].check_sequence(replica, previous, decision, has_true_clock, context) {
            self.outputs_before_rejoin.add_member(index);
        }
        if !is_trusted {
            return Ok(());
        }
        let is_counted = context.periods.contains(&decision.period);
        if let Some(slot) = state.history.check_decision(replica, decision.position, outcome, context) {
            if decision.is_output {
                let lead =
                    if context.cluster.settings.early_votes { get_early_lead(decision, visit.clock.now) } else { 0 };
                slot.note_output(replica, visit.clock.now - lead - self.timing.get_tick(decision.period));
            }
            if decision.milestones.needed_recovery && !std::mem::replace(&mut slot.needed_recovery, true) && is_counted
            {
                context.statistics.count_recovery_ballots(decision.period, 1);
            }
        }
        state.history.match_application(decision.position, decision.period, context);
        let actuator_offset = self.nodes[state.actuator_role].clock_offset;
        if is_counted && (visit.clock_offset - actuator_offset).abs() < self.timing.delay_bound_ns {
            self.measure_decision(visit, index, decision, statistics);
        }
        Ok(())
    }

    /// Returns true if the replica is neither lying about the loop nor has a corrupt state for it.
    #[inline]
    fn update_trust(&mut self, visit: &Visit, index: usize, decision: &Decision, outcome: Outcome) -> bool {
        let (LoopState { history, replicas, .. }, node) = (&mut self.loops[index], &self.nodes[visit.role]);
        let state = &mut replicas[visit.role];
        if node.corrupted_loops.contains(index) {
            state.note_corruption(visit.period);
        }
        let may_be_corrupt = state.may_be_corrupt();
        if may_be_corrupt && decision.is_output {
            state.compare_untrusted_decision(decision.position, outcome, history);
        }
        if let Some(facts) = self.timeline.find_facts(visit.period) {
            // A failed step leaves nothing to sign, but the replica has voted in time all the same.
            let has_voted = decision.milestones.observed_at != 0 && decision.period == visit.period;
            if decision.is_output || decision.setpoints.is_empty() && has_voted {
                facts.outputs[visit.role].add_member(index);
            }
            if may_be_corrupt {
                facts.corruptions[visit.role].add_member(index);
            }
        }
        // The unreplicated baseline has no other replica to define the history.
        self.shard.replicas.len() == 1 || !may_be_corrupt && !node.lying_loops.contains(index)
    }

    #[inline]
    fn measure_decision(&mut self, visit: &Visit, index: usize, decision: &Decision, statistics: &mut Statistics) {
        statistics.candidate_count_max = statistics.candidate_count_max.max(decision.execution_count.into());
        if !decision.is_output && decision.milestones.observed_at == 0 {
            // The replica is only catching up.
            return;
        }
        statistics.decision_count += 1;
        statistics.eager_hit_count += u64::from(decision.was_candidate);
        let (period, executed_at) = (decision.period, visit.clock.now);
        let get_durations = || get_stage_durations(decision, self.timing.get_tick(period), executed_at);
        get_durations().for_each(|(stage, duration)| statistics.stage_latencies[stage as usize].add_sample(duration));
        if executed_at <= self.timing.get_hop_time(period + 1, -1) {
            return;
        }
        let late_stage =
            get_durations().max_by_key(|&(_, duration)| duration).map(|(stage, _)| (stage, visit.role as u8));
        if let Some(facts) = self.timeline.find_facts(period - visit.period_shift) {
            facts.late_stages[index] = facts.late_stages[index].into_iter().chain(late_stage).min();
        }
        if is_slow_step(self.timing, decision, executed_at) {
            self.mark_delay(Delay::SlowStep, [visit.role; 2], period - visit.period_shift..=visit.period);
        }
    }

    fn parse_certificate<'a>(&self, bytes: &'a [u8]) -> Option<Certificate<'a>> {
        let Setup { cluster, controller_match, .. } = &self.reporter.setup;
        Certificate::parse(bytes).ok().filter(|Certificate { checkpoint, state, .. }| {
            *controller_match != ControllerMatch::Same || cluster.has_current_binding(checkpoint.loop_id, state)
        })
    }

    fn check_installation(&mut self, visit: &Visit, bytes: &[u8], statistics: &mut Statistics) -> Result<()> {
        let certificate = self.parse_certificate(bytes);
        let loop_id = certificate.map_or(self.shard.loops.start, |certificate| certificate.checkpoint.loop_id);
        let (index, replica) = (self.get_loop_index(loop_id)?, visit.role);
        let is_deployment = self.reporter.setup.manifest.deployment.is_some();
        let (state, context) = (&mut self.loops[index], &mut self.reporter.open_context(loop_id, statistics));
        if let Some(certificate) = &certificate {
            state.replicas[replica].note_installation(certificate);
            state.history.positions[replica] = certificate.checkpoint.id;
        }
        match certificate.filter(|certificate| self.verifier.verify_certificate(certificate)) {
            Some(certificate) => {
                state.commands.check_installation(&certificate, &self.shard.replicas, context);
                state.history.store_certificate(&certificate, context)
            }
            // It may have been signed with keys that no recorded configuration has.
            None if is_deployment
                && certificate.is_some_and(|stored| !context.periods.contains(&stored.checkpoint.period)) =>
            {
                context.count_unverified()
            }
            None => {
                let detail = format_args!("replica {replica} installed a checkpoint without a valid certificate");
                context.report_violation(Check::Certificate, visit.period, detail);
            }
        }
        Ok(())
    }

    /// Gives re-execution a state if it has none. An invalid certificate is ignored, since no replica acted on it.
    fn resume_execution(&mut self, bytes: &[u8], statistics: &mut Statistics) -> Result<()> {
        let Some(certificate) = self.parse_certificate(bytes) else { return Ok(()) };
        let loop_id = certificate.checkpoint.loop_id;
        let index = self.get_loop_index(loop_id)?;
        let history = &mut self.loops[index].history;
        if history.is_state_unknown(certificate.checkpoint.id.epoch) && self.verifier.verify_certificate(&certificate) {
            history.store_certificate(&certificate, &mut self.reporter.open_context(loop_id, statistics));
        }
        Ok(())
    }

    fn note_failed_step(&mut self, visit: &Visit, loop_id: LoopId, period: Period, failure: StepFailure) -> Result<()> {
        let index = self.get_loop_index(loop_id)?;
        let last_period = if failure.is_abort() { visit.period.max(period) } else { period };
        self.timeline.update_periods(period..=last_period, |facts| {
            facts.failed_steps[visit.role].add_member(index);
            if failure.is_abort() {
                facts.aborted_steps.add_member(index);
            }
        });
        if failure == StepFailure::Timeout {
            self.mark_delay(Delay::SlowStep, [visit.role; 2], period..=last_period);
        }
        Ok(())
    }

    fn note_restart(
        &mut self,
        visit: &Visit,
        loop_id: LoopId,
        cause: RestartCause,
        statistics: &mut Statistics,
    ) -> Result<()> {
        let index = self.get_loop_index(loop_id)?;
        self.loops[index].replicas[visit.role].note_restart(visit.period);
        self.loops[index].history.positions[visit.role] = Default::default();
        if self.nodes[visit.role].flipped_loops.contains(index) {
            self.loops[index].replicas[visit.role].note_corruption(visit.period);
        }
        if let Some(facts) = self.timeline.find_facts(visit.period) {
            facts.restarts[visit.role].add_member(index);
            statistics.self_repair_count += u64::from(cause != RestartCause::ClockSteppedBack);
        }
        Ok(())
    }

    pub(super) fn note_corruption(&mut self, replica: usize, loops: LoopSet, period: Period) {
        loops.into_iter().for_each(|index| self.loops[index].replicas[replica].note_corruption(period));
    }

    /// A replica records that it has rejoined after the first output that it may sign, in the same block.
    #[inline]
    pub(super) fn end_replica_block(&mut self, visit: &Visit, statistics: &mut Statistics) {
        for index in std::mem::take(&mut self.outputs_before_rejoin) {
            let context = &mut self.reporter.open_context(self.shard.loops.start + index as LoopId, statistics);
            self.loops[index].replicas[visit.role].end_block(visit.role, context);
        }
    }
}
