//! Follows which generation each of a shard's nodes runs. A node without the shard counts as stopped, and one that gets
//! it as a new process, so all other checks apply to a new shard as they do after a restart of every node.

use super::generation_state::{Generations, NodeGeneration, Removal};
use super::{ShardChecker, Visit};
use crate::checker::roles::{ACTUATOR_ROLE, RoleIndex, find_role, split_role};
use crate::checker::statistics::Statistics;
use crate::checker::timing_evidence::ASYNCHRONY_PERIODS;
use crate::recorded_controller::ControllerMatch;
use crate::report::Check;
use quorumloop_files::entry::ProcessChange;
use quorumloop_protocol::LoopSet;
use quorumloop_wire::{Certificate, LoopId, NodeId, Period, QUORUM_SIZE, REPLICA_COUNT, Time};

impl ShardChecker {
    /// The nodes that a scenario's change adds have no entry until then.
    pub(super) fn mark_nodes_without_shard(&mut self) {
        if self.generations.adding_generation.is_some() && self.reporter.setup.manifest.deployment.is_none() {
            self.generations.nodes.iter_mut().for_each(|node| node.lacks_shard = true);
            self.nodes.iter_mut().for_each(|node| node.down_since = Some(0));
        }
    }

    /// Checks no period in which the shard does not exist, or time and memory would grow with the square of the changes.
    /// A node gets it in `period` at the earliest.
    pub(super) fn skip_absent_periods(&mut self, period: Period) {
        let Generations { adding_generation, nodes, removals } = &self.generations;
        if adding_generation.is_some() && !nodes.iter().any(|node| node.has_had_shard) {
            self.timeline.limit_periods(period - ASYNCHRONY_PERIODS..Period::MAX);
        } else if removals.len() == self.lifetimes.len() {
            let end = self.lifetimes.iter().map(|lifetime| lifetime.periods.end).max().unwrap_or(Period::MAX);
            if end < self.timeline.open_periods.end || self.timeline.open_periods.is_empty() {
                self.timeline.limit_periods(Period::MIN..end);
            }
        }
    }

    /// Passes on a change of a process, unless that process lacks the shard.
    pub fn follow_process(&mut self, node: NodeId, change: ProcessChange, at: Time, statistics: &mut Statistics) {
        let Some(role) = find_role(&self.shard, node) else { return };
        let state = &mut self.generations.nodes[role];
        if state.lacks_shard && !state.has_had_shard {
            state.lacked_shard_until = at;
        }
        if matches!(change, ProcessChange::Killed | ProcessChange::Created) {
            (state.generation, state.lacks_shard, state.awaits_admission) = (None, false, false);
        }
        if change == ProcessChange::Created {
            self.generations.removals.values_mut().for_each(|removal| removal.times[role] = Time::MAX);
        }
        if !state.lacks_shard {
            self.note_process_change(node, change, at, statistics);
        }
        self.update_disconnections(at, at);
    }

    pub fn note_generation(&mut self, node: NodeId, generation: u32, at: Time, statistics: &mut Statistics) {
        if let Some(replica) = self.members.note_generation(node, generation, at) {
            self.replace_member(replica, node, at, statistics);
        }
        let Some(role) = find_role(&self.shard, node) else { return };
        let state = &mut self.generations.nodes[role];
        let previous = state.generation.replace((generation, at));
        if previous.is_some_and(|(previous, _)| previous == generation) {
            return;
        }
        // The change has begun after the previous entry.
        let earliest_time = previous.map_or(at, |(_, time)| time);
        let is_member = role >= REPLICA_COUNT || self.members.find_replica_index(node, generation) == Some(role);
        if std::mem::take(&mut state.awaits_admission) && !is_member {
            let detail =
                format_args!("replica {role} ran the shard before the former members had acknowledged its replacement");
            let context = &mut self.reporter.open_context(self.shard.loops.start, statistics);
            context.report_absence(Check::VoteBeforeRejoin, self.timing.get_period(at), detail);
        }
        if is_member && Some(generation) >= self.generations.adding_generation {
            self.admit_node(node, role, at, statistics);
        } else if (previous.is_none() || !is_member) && !std::mem::replace(&mut state.lacks_shard, true) {
            self.note_process_change(node, ProcessChange::Killed, earliest_time, statistics);
        }
        self.advance_time(at, statistics);
        self.update_disconnections(earliest_time, at);
        let period = self.timing.get_period(earliest_time);
        if let Some(facts) = self.timeline.find_facts(period).filter(|_| previous.is_some()) {
            facts.has_new_generation = true;
        }
        for (&index, removal) in self.generations.removals.iter_mut().filter(|(_, it)| it.generation <= generation) {
            removal.times[role] = removal.times[role].min(at);
            // The deadlines are those of the actuator node, whose ticks can be up to half a period from the true ones.
            let offset = self.nodes[self.loops[index].actuator_role].clock_offset;
            let open_period = self.timing.get_period(earliest_time + offset) - self.timing.round_to_periods(offset);
            let periods = &mut self.lifetimes[index].periods;
            periods.end = periods.end.min(open_period);
        }
    }

    /// The node has the shard at `at`. A block can show that before the node's entry does.
    #[inline]
    pub(super) fn admit_node(&mut self, node: NodeId, role: RoleIndex, at: Time, statistics: &mut Statistics) {
        if self.generations.nodes[role].has_had_shard && !self.generations.nodes[role].lacks_shard {
            return;
        }
        self.skip_absent_periods(self.timing.get_period(at));
        let state = &mut self.generations.nodes[role];
        let is_first = !std::mem::replace(&mut state.has_had_shard, true);
        if std::mem::take(&mut state.lacks_shard) {
            state.lacked_shard_until = if is_first { at } else { state.lacked_shard_until };
            self.note_process_change(node, ProcessChange::Created, at, statistics);
        }
        if split_role(role).0 == ACTUATOR_ROLE {
            let (period, indexes) = (self.timing.get_period(at), self.get_loop_indexes(role));
            for lifetime in &mut self.lifetimes[indexes] {
                lifetime.periods.start = lifetime.periods.start.min(period);
            }
        }
    }

    /// Checks that none of `loops`, which the actuator node has applied for `period`, was removed before that period.
    #[inline]
    pub(super) fn check_removals(
        &mut self,
        visit: &Visit,
        period: Period,
        loops: LoopSet,
        statistics: &mut Statistics,
    ) {
        let tick = self.timing.get_tick(period - visit.period_shift);
        for (&index, Removal { times, .. }) in &self.generations.removals {
            // A replica can sign for the next period if its timeline is slightly ahead.
            let silent_count =
                times[..REPLICA_COUNT].iter().filter(|&&time| time <= tick - self.timing.period_ns).count();
            if loops.contains(index) && (times[visit.role] <= tick || silent_count >= QUORUM_SIZE) {
                let context = &mut self.reporter.open_context(self.shard.loops.start + index as LoopId, statistics);
                let detail = format_args!("applied a setpoint although the loop has been removed");
                context.report_violation(Check::RemovedLoop, period, detail);
            }
        }
    }

    /// Checks that the verified `certificate` of a new loop has no command from before that loop existed.
    pub(super) fn check_inheritance(&mut self, visit: &Visit, certificate: &Certificate, statistics: &mut Statistics) {
        let Some(generation) = self.generations.adding_generation else { return };
        let context = &mut self.reporter.open_context(certificate.checkpoint.loop_id, statistics);
        if context.controller_match != ControllerMatch::Same {
            return context.count_unverified();
        }
        let get_time = |node: &NodeGeneration| match node.lacks_shard && !node.has_had_shard {
            true => visit.clock.now - visit.clock_offset,
            false => node.lacked_shard_until,
        };
        let mut times = Vec::from_iter(self.generations.nodes[..REPLICA_COUNT].iter().map(get_time));
        // Until then fewer than a quorum had the shard, so no command can have been decided.
        let quorum_period = self.timing.get_period(*times.select_nth_unstable(QUORUM_SIZE - 1).1) + visit.period_shift;
        let last_change = context.cluster.program.get_command_state(certificate.state).find_last_change();
        if let Some((period, _)) = last_change.filter(|&(period, _)| period < quorum_period) {
            let age = quorum_period - period;
            let detail = format_args!("has a command from {age} periods before generation {generation} added the loop");
            context.report_violation(Check::NewLoopCommand, visit.period, detail);
        }
    }
}
