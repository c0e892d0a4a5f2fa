//! The records of a replica node, other than its decisions.

use super::{ShardChecker, Visit};
use crate::checker::commands::needs_recorded_frame;
use crate::checker::outcome::Outcome;
use crate::checker::statistics::Statistics;
use crate::checker::timing_evidence::Delay;
use crate::manifest::Setup;
use crate::recorded_controller::ControllerMatch;
use crate::report::Check;
use anyhow::{Result, bail};
use quorumloop_engine::{Record, RestartCause, StepFailure};
use quorumloop_protocol::LoopSet;
use quorumloop_wire::{Certificate, LoopId, Period};
use std::ops::RangeInclusive;

impl ShardChecker {
    #[inline]
    pub(super) fn check_replica_record(
        &mut self,
        visit: &Visit,
        record: &Record,
        statistics: &mut Statistics,
    ) -> Result<()> {
        match *record {
            Record::Carried(ref decision) => {
                let index = self.get_loop_index(decision.loop_id)?;
                self.loops[index].history.store_carried_slot(decision.position, Outcome::new(decision));
            }
            // A scenario lists its commands, which is better evidence than a replica's word.
            Record::Command(sample)
                if self.reporter.setup.manifest.deployment.is_none()
                    && !needs_recorded_frame(
                        &self.reporter.setup.scenario,
                        &self.reporter.first_periods,
                        sample.loop_id,
                        sample.values,
                    ) => {}
            Record::CommandSaved { loop_id, effect_period, sequence } => {
                let (index, peers) = (self.get_loop_index(loop_id)?, self.list_matching_replicas(visit.role));
                self.loops[index].commands.note_saved_command(visit.role, peers, effect_period, sequence);
            }
            Record::Command(sample) => {
                let index = self.get_loop_index(sample.loop_id)?;
                self.loops[index].history.frames.store_frame(&sample);
            }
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
            Record::LateStep { loop_id, period, duration } => {
                let index = self.get_loop_index(loop_id)?;
                self.loops[index].late_steps[visit.role] = Some((period, duration));
            }
            Record::Stalled { loop_id, .. } => {
                let index = self.get_loop_index(loop_id)?;
                if let Some(facts) = self.timeline.find_facts(visit.period) {
                    facts.stall_alarms.add_member(index);
                }
            }
            Record::TripOutput { loop_id, epoch, period } => {
                let index = self.get_loop_index(loop_id)?;
                let context = &mut self.reporter.open_context(loop_id, statistics);
                self.loops[index].history.store_trip_output(visit.role, (epoch, period), context);
            }
            Record::Health { .. } => {}
            _ => bail!("a replica node cannot record {record:?}"),
        }
        Ok(())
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
                state.commands.check_installation(&certificate, &self.members.members, context);
                state.history.store_certificate(&certificate, context);
                self.check_inheritance(visit, &certificate, statistics);
                self.timeline.update_periods(visit.period..=visit.period, |facts| {
                    facts.installations[replica].add_member(index)
                });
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
        if failure.is_abort() {
            let aborts = &mut self.loops[index].aborts[visit.role];
            aborts.last_period = Some(period);
            if aborts.restarted_period == Some(period) {
                return Ok(());
            }
        }
        let last_period = if failure.is_abort() { visit.period.max(period) } else { period };
        self.timeline.update_periods(period..=last_period, |facts| {
            facts.failed_steps[visit.role].add_member(index);
            if failure.is_abort() {
                facts.aborted_steps.add_member(index);
            }
        });
        if failure == StepFailure::Timeout {
            self.mark_slow_step(visit, index, period..=last_period);
        }
        Ok(())
    }

    pub(super) fn mark_slow_step(&mut self, visit: &Visit, index: usize, periods: RangeInclusive<Period>) {
        self.timeline.update_periods(periods.clone(), |facts| facts.slow_steps.add_member(index));
        self.mark_delay(Delay::SlowStep, [visit.role; 2], periods);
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
        let aborts = &mut self.loops[index].aborts[visit.role];
        let is_repeated = cause == RestartCause::StepFailed
            && aborts.last_period.is_some_and(|period| aborts.restarted_period.replace(period) == Some(period));
        if let Some(facts) = self.timeline.find_facts(visit.period) {
            if !is_repeated {
                facts.restarts[visit.role].add_member(index);
            }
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
