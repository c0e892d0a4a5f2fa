//! Follows the processes of a shard's nodes: when they were stopped, faulty or slow.

use super::{ShardChecker, Visit};
use crate::checker::faults::get_faulty_loops;
use crate::checker::late_hops::LateHops;
use crate::checker::node_state::NodeState;
use crate::checker::roles::{
    ACTUATOR_ROLE, RoleIndex, SENSOR_ROLE, find_role, get_pair_index, list_device_roles, select_replicas, split_role,
};
use crate::checker::statistics::Statistics;
use crate::checker::timeline::PeriodFacts;
use crate::checker::timing_evidence::{ASYNCHRONY_PERIODS, Delay, TimingEvidence};
use crate::manifest::Driver;
use crate::report::HostStalls;
use quorumloop_engine::{Block, DropReason, REFUSAL_STARTUP_PERIODS, Role, WITNESS_PERIODS};
use quorumloop_files::entry::ProcessChange;
use quorumloop_protocol::{CLOCK_REQUEST_PERIODS, LoopSet};
use quorumloop_scenario::FaultKind;
use quorumloop_wire::{NodeId, Period, REPLICA_COUNT, ReplicaSet, Time};
use std::ops::RangeInclusive;

/// A process that records nothing for this long, and never again, has hung. A shorter silence may be a stall.
const HANG_TIME: Time = 2_000_000_000;
/// A running actuator node is heard within this many periods, even if one round of its clock requests is lost.
const ACTUATOR_SILENCE_PERIODS: Period = 2 * CLOCK_REQUEST_PERIODS;

impl ShardChecker {
    pub(super) fn is_simulated(&self) -> bool {
        self.reporter.setup.manifest.driver == Driver::Simulate
    }

    pub fn note_process_change(&mut self, node: NodeId, change: ProcessChange, at: Time, statistics: &mut Statistics) {
        let Some(role) = find_role(&self.shard, node) else { return };
        self.advance_time(at, statistics);
        let (is_simulated, is_actuator) = (self.is_simulated(), split_role(role).0 == ACTUATOR_ROLE);
        let is_deployment = self.reporter.setup.manifest.deployment.is_some();
        if change == ProcessChange::Created {
            self.end_actuator_silence(role, at, at);
        }
        let state = &mut self.nodes[role];
        match change {
            // Only its records end, and a miss that it has signalled has another cause.
            ProcessChange::Killed if is_deployment && is_actuator => {
                let indexes = self.get_loop_indexes(role);
                self.loops[indexes].iter_mut().for_each(|state| state.get_actuation(role).is_latch_known = false);
            }
            ProcessChange::Killed | ProcessChange::Paused => {
                // A stall that the signal interrupts leaves no evidence, and a miss is signalled after its period.
                let at = at.min(state.created_at.unwrap_or(if is_simulated { at } else { state.last_block_at }));
                state.down_since.get_or_insert(if is_actuator { at - self.timing.period_ns } else { at });
            }
            ProcessChange::Created | ProcessChange::Resumed => {
                if change == ProcessChange::Created {
                    state.created_at = Some(at);
                }
                if let Some(down_since) = state.down_since.take() {
                    self.mark_stop(role, self.timing.get_period(down_since)..=self.timing.get_period(at));
                }
            }
            ProcessChange::DiskAlarm => {}
        }
    }

    /// A deployed node that has no records counts as stopped only once its peers have not heard it for this long.
    fn get_silence_duration(&self) -> Option<Time> {
        self.reporter.setup.manifest.deployment.as_ref().map(|_| self.timing.get_tick(2 * WITNESS_PERIODS))
    }

    /// Returns the periods until `now` in which a deployed actuator node was down, if it has given no sign of life. Its own
    /// records may merely be missing, but the replicas record its clock requests, except in a recording of version 5 or earlier.
    fn find_actuator_silence(&self, role: RoleIndex, now: Time) -> Option<RangeInclusive<Period>> {
        let NodeState { last_block_at, heard_at, .. } = self.nodes[role];
        let is_actuator = split_role(role).0 == ACTUATOR_ROLE;
        self.reporter.setup.manifest.deployment.as_ref().filter(|_| is_actuator && heard_at > 0)?;
        let first_period = self.timing.get_period(last_block_at.max(heard_at));
        // Records that end before the last request are incomplete, so the node may have run until the next one was due.
        let is_complete = heard_at <= last_block_at + self.timing.period_ns;
        let period = self.timing.get_period(now);
        (period > first_period + ACTUATOR_SILENCE_PERIODS)
            .then(|| first_period + if is_complete { 0 } else { ACTUATOR_SILENCE_PERIODS }..=period)
    }

    /// The node has given a sign of life at `now`, and cannot have been running before `started_at`.
    fn end_actuator_silence(&mut self, role: RoleIndex, now: Time, started_at: Time) {
        if let Some(periods) = self.find_actuator_silence(role, now) {
            let periods = *periods.start()..=self.timing.get_period(started_at);
            self.timeline.update_periods(periods, |facts| facts.silent_roles.add_member(role));
        }
    }

    pub(super) fn note_heard_peer(&mut self, visit: &Visit, peer: NodeId) {
        let Some((duration, role)) = self.get_silence_duration().zip(find_role(&self.shard, peer)) else { return };
        let started_at = visit.clock.now - self.timing.get_tick(ACTUATOR_SILENCE_PERIODS);
        self.end_actuator_silence(role, visit.clock.now, started_at);
        self.nodes[role].heard_at = self.nodes[role].heard_at.max(visit.clock.now);
        let (Some(down_since), now) = (self.nodes[role].down_since, visit.clock.now) else { return };
        let first_period = self.timing.get_period(down_since).max(self.reporter.periods.start);
        if now - self.timing.get_tick(first_period) > duration {
            self.mark_stop(role, first_period..=visit.period);
        } else if role < REPLICA_COUNT {
            self.timeline.update_periods(first_period..=visit.period, |facts| facts.outputs[role] = LoopSet::ALL);
        }
        self.nodes[role].down_since = Some(now.max(down_since));
    }

    pub(super) fn mark_stop(&mut self, role: RoleIndex, periods: RangeInclusive<Period>) {
        self.timeline.update_periods(periods, |facts| facts.mark_stop(role, true));
    }

    /// True if evidence of `period` belongs to the start of a real run.
    fn precedes_real_run(&self, period: Period) -> bool {
        !self.is_simulated() && (self.liveness.is_empty() || period < self.reporter.periods.start)
    }

    fn open_earlier_evidence(&mut self, period: Period) -> &mut (TimingEvidence, LateHops) {
        if self.earlier_evidence.len() > ASYNCHRONY_PERIODS as usize {
            self.earlier_evidence.pop_first();
        }
        self.earlier_evidence.entry(period).or_default()
    }

    fn update_late_hops(&mut self, periods: RangeInclusive<Period>, update: impl Fn(&mut LateHops)) {
        if self.precedes_real_run(*periods.end()) {
            update(&mut self.open_earlier_evidence(*periods.end()).1);
        }
        if !self.is_simulated() {
            self.timeline.update_periods(periods, |facts| update(&mut facts.late_hops));
        }
    }

    /// On a real machine, the evidence of a late hop comes from [`LateHops`] instead.
    pub(super) fn mark_delay(&mut self, delay: Delay, roles: [RoleIndex; 2], periods: RangeInclusive<Period>) {
        let (involved, is_evidence) = (select_replicas(roles), delay != Delay::LateHop || self.is_simulated());
        if is_evidence && self.precedes_real_run(*periods.end()) {
            self.open_earlier_evidence(*periods.end()).0.add_delay(delay, involved);
        }
        self.timeline.update_periods(periods, |facts| {
            if is_evidence {
                facts.add_delay(delay, roles);
            }
            involved
                .iter()
                .for_each(|replica| facts.delay_counts[replica] = facts.delay_counts[replica].saturating_add(1));
        });
    }

    /// Adds the stops and stalls that cover `period` and have not ended.
    pub(super) fn add_open_stops(&self, period: Period, facts: &mut PeriodFacts) {
        let (deadline, now) = (self.timing.get_tick(period + 1), self.timing.get_tick(self.timeline.current_period));
        let device_roles = self.shard.devices.iter().enumerate().flat_map(|(index, device)| {
            [SENSOR_ROLE, ACTUATOR_ROLE].into_iter().flat_map(move |role| list_device_roles(device, index, role))
        });
        let roles = (0..self.shard.replicas.len()).chain(device_roles);
        for (role, state) in roles.map(|role| (role, &self.nodes[role])) {
            let is_silent = |since: Time| self.get_silence_duration().is_none_or(|duration| now - since > duration);
            let is_down = state.down_since.is_some_and(|down_since| down_since < deadline && is_silent(down_since))
                || split_role(role).0 == ACTUATOR_ROLE
                    && state.created_at.is_some_and(|at| at < deadline && now - at < HANG_TIME)
                || state.disconnected_since.is_some_and(|since| since < deadline)
                || self.suspended_periods.contains(&period);
            facts.mark_stop(role, is_down);
            let silence = self.find_actuator_silence(role, now);
            if silence.is_some_and(|periods| periods.contains(&period)) {
                facts.silent_roles.add_member(role);
            }
            if !self.is_simulated() && state.last_block_at < deadline {
                let has_hung = now - state.last_block_at.max(state.created_at.unwrap_or(0)) > HANG_TIME;
                if role >= REPLICA_COUNT {
                    facts.mark_stop(role, !has_hung && state.down_since.is_none());
                } else if state.down_since.is_none() && !(has_hung && state.created_at.is_some()) {
                    facts.timing_evidence.add_delay(Delay::NodeStall, select_replicas([role]));
                }
            }
        }
    }

    #[inline]
    pub(super) fn start_visit(&mut self, role: RoleIndex, block: &Block, time: Time) -> Visit {
        let clock = block.clock;
        let state = &mut self.nodes[role];
        let previous_time = std::mem::replace(&mut state.last_block_at, time);
        let (period, previous_period) = (self.timing.get_period(time), self.timing.get_period(previous_time));
        let clock_offset = self.step_meter.measure_block(block);
        if (clock.now - clock_offset - time).abs() > self.timing.delay_bound_ns {
            // The machine's own clock was stepped, so periods no longer match true time.
            state.has_true_clock = false;
            self.reporter.findings.note_gap();
        }
        let period_shift = if clock_offset == 0 { 0 } else { self.timing.round_to_periods(clock_offset) };
        let visit = Visit { role, clock, period, previous_period, clock_offset, period_shift };
        let created_at = state.created_at.take_if(|created_at| *created_at <= time);
        if clock_offset != state.clock_offset {
            self.note_timeline_move(&visit);
        }
        if let (ACTUATOR_ROLE, Some(index)) = split_role(role)
            && self.shard.devices[index].second_actuator.is_some()
        {
            let indexes = self.get_loop_indexes(role);
            self.reporter.period_shifts[indexes].fill(period_shift);
        }
        if let Some(created_at) = created_at {
            self.start_process(&visit, self.timing.get_period(created_at));
        }
        if !self.reporter.periods.is_empty() {
            let start_time = self.timing.get_tick(self.reporter.periods.start);
            // Datagrams that a fault affected arrive after it has ended.
            let interval = previous_time - start_time - 2 * self.timing.period_ns..time - start_time + 1;
            let started = self.nodes[role].faults.enter_interval(&self.reporter.setup.scenario, interval);
            if started.is_some() || created_at.is_some() {
                self.update_faults(role, if created_at.is_some() { 0 } else { started.unwrap_or_default().start });
            }
        }
        visit
    }

    #[cold]
    fn note_timeline_move(&mut self, visit: &Visit) {
        let state = &mut self.nodes[visit.role];
        let distance = visit.clock_offset - std::mem::replace(&mut state.clock_offset, visit.clock_offset);
        state.stepped_period = visit.period;
        if split_role(visit.role).0 != ACTUATOR_ROLE {
            let first_period = self.reporter.periods.start + visit.period_shift;
            if !self.reporter.first_periods.contains(&first_period) {
                self.reporter.first_periods.push(first_period);
            }
            return;
        }
        let indexes = self.get_loop_indexes(visit.role);
        let previous_shift = self.timing.round_to_periods(visit.clock_offset - distance);
        self.reporter.period_shifts[indexes.clone()].fill(visit.period_shift);
        if visit.period_shift != previous_shift || distance.abs() > self.timing.delay_bound_ns {
            // A move renumbers each loop's open period, which after a stall is long before the visit. The node rounds each
            // move and the checker their sum, so the next true periods may have none of the node's periods.
            for index in indexes {
                let open_period = self.loops[index].get_actuation(visit.role).open_period;
                self.timeline.update_periods(open_period..=open_period + 1, |facts| {
                    facts.signalled[get_pair_index(visit.role)].add_member(index)
                });
            }
        }
    }

    #[cold]
    fn start_process(&mut self, visit: &Visit, created_period: Period) {
        let (cluster, indexes) = (&self.reporter.setup.cluster, self.get_loop_indexes(visit.role));
        let earliest_creation = self.nodes[visit.role].earliest_creation.take();
        let fenced_period = earliest_creation.map_or(created_period, |at| self.timing.get_period(at));
        for state in &mut self.loops[indexes] {
            match split_role(visit.role).0 {
                SENSOR_ROLE => {}
                ACTUATOR_ROLE => state.get_actuation(visit.role).note_new_process(cluster),
                replica => {
                    state.replicas[replica].note_restart(fenced_period);
                    state.aborts[replica] = Default::default();
                    state.history.positions[replica] = Default::default();
                }
            }
        }
        if visit.role >= REPLICA_COUNT {
            // The process skips each period that starts before its request can have reached the replicas, and an
            // actuator node also those in which it listens for a simulated sensor node.
            let startup_duration = match split_role(visit.role).0 {
                ACTUATOR_ROLE => self.timing.get_tick(REFUSAL_STARTUP_PERIODS),
                _ => self.timing.delay_bound_ns,
            };
            let started_at = visit.clock.now - visit.clock_offset + startup_duration;
            return self.mark_stop(visit.role, created_period..=self.timing.get_period(started_at));
        }
        self.timeline
            .update_periods(created_period..=created_period, |facts| facts.restarts[visit.role] = LoopSet::ALL);
        if !self.is_simulated() {
            self.mark_external_delay(visit.role, created_period..=visit.period);
        }
    }

    /// Faults from `first_new_index` on have just started for this process.
    #[cold]
    fn update_faults(&mut self, role: RoleIndex, first_new_index: usize) {
        let (scenario, shard, state) = (&*self.reporter.setup.scenario, &self.shard, &mut self.nodes[role]);
        (state.lying_loops, state.corrupted_loops, state.flipped_loops) = Default::default();
        state.has_false_times.fill(false);
        let mut new_flips = LoopSet::EMPTY;
        for (index, fault) in state.faults.get_indexes().iter().map(|&index| (index, &scenario.faults[index])) {
            let fault_role = fault.node.and_then(|node| find_role(shard, node));
            let own_loops = if fault_role == Some(role) { get_faulty_loops(shard, fault) } else { LoopSet::EMPTY };
            match (&fault.kind, fault_role) {
                (FaultKind::CorruptState { interval_periods: Some(_) }, _) => state.corrupted_loops |= own_loops,
                (FaultKind::FailStep(failure), _) if !failure.is_abort() => state.corrupted_loops |= own_loops,
                (FaultKind::CorruptState { .. }, _) => {
                    state.flipped_loops |= own_loops;
                    new_flips |= if index >= first_new_index { own_loops } else { LoopSet::EMPTY };
                }
                (
                    FaultKind::Replay
                    | FaultKind::Flood { .. }
                    | FaultKind::VoteFlood { .. }
                    | FaultKind::BudgetFlood { .. },
                    Some(peer),
                ) => state.has_false_times[peer] = true,
                (FaultKind::Link(link), _) if link.delay + link.jitter > 0 => {
                    let is_sensor = |&node: &NodeId| matches!(scenario.find_device(node), Some((Role::Sensor, _)));
                    let roles = link.senders.iter().filter_map(|&sender| find_role(shard, sender));
                    for sensor_role in roles.filter(|_| link.senders.iter().all(is_sensor)) {
                        state.has_false_times[sensor_role] = true;
                    }
                }
                _ => {}
            }
            state.lying_loops |= if fault.kind.is_lie() { own_loops } else { LoopSet::EMPTY };
        }
        if role < REPLICA_COUNT {
            self.note_corruption(role, new_flips, self.timing.get_period(self.nodes[role].last_block_at));
        }
    }

    pub(super) fn note_late_hop(&mut self, visit: &Visit, peer: NodeId, caused_at: Time) {
        let Some(peer) = find_role(&self.shard, peer) else { return };
        let NodeState { clock_offset: peer_offset, stepped_period: peer_stepped_period, .. } = self.nodes[peer];
        let state = &mut self.nodes[visit.role];
        let is_timeline_shared = (peer_offset - visit.clock_offset).abs() < self.timing.period_ns;
        if state.has_false_times[peer] || state.has_false_times[visit.role] || !is_timeline_shared {
            return;
        }
        // A datagram from before a jump of the timeline seems late by that jump.
        let caused_period = self.timing.get_period(caused_at - visit.clock_offset);
        let (first_period, last_period) =
            (caused_period.max(state.stepped_period).max(peer_stepped_period), visit.period);
        // A link that is always late repeats most of its last interval.
        let first_new_period = match state.late_periods[peer].replace(first_period..=last_period) {
            Some(covered) if covered.contains(&first_period) => covered.end() + 1,
            _ => first_period,
        };
        self.mark_delay(Delay::LateHop, [visit.role, peer], first_new_period..=last_period);
        let duration = visit.clock.now.saturating_sub(caused_at);
        self.update_late_hops(first_new_period.min(last_period)..=last_period, |hops| {
            hops.add_hop([visit.role, peer], duration)
        });
    }

    fn mark_external_delay(&mut self, role: RoleIndex, periods: RangeInclusive<Period>) {
        self.mark_delay(Delay::NodeStall, [role; 2], periods.clone());
        self.timeline.update_periods(periods, |facts| {
            facts.external_delays.add_delay(Delay::NodeStall, select_replicas([role]))
        });
    }

    /// The stall has ended between the node's previous block and this one.
    pub(super) fn note_host_stall(&mut self, visit: &Visit, duration: Time, statistics: &mut Statistics) {
        let duration = duration.clamp(0, HANG_TIME);
        let first_period = self.timing.get_period(self.nodes[visit.role].last_block_at - duration);
        self.mark_external_delay(visit.role, first_period..=visit.period);
        self.timeline.update_periods(first_period..=visit.period, |facts| {
            facts.stalled_replicas = facts.stalled_replicas.add_replicas(select_replicas([visit.role]))
        });
        if self.reporter.periods.contains(&visit.period) {
            let stalled_time = &mut self.nodes[visit.role].stalled_time;
            *stalled_time += duration;
            statistics
                .host_stalls
                .add_stalls(HostStalls { longest_us: duration / 1000, total_us: *stalled_time / 1000 });
        }
    }

    /// It is not known which nodes ran on that core, so the stall is no delay by itself. It only excuses those that nodes record.
    pub fn note_core_stall(&mut self, times: RangeInclusive<Time>) {
        // The stall may have begun at any time since the previous wake-up.
        let first_period = self.timing.get_period(times.start() - self.timing.period_ns / 2);
        let periods = first_period..=self.timing.get_period(*times.end());
        self.timeline.update_periods(periods, |facts| facts.stalled_replicas = ReplicaSet::ALL);
    }

    /// The work may have ended with the node's previous block.
    pub(super) fn note_busy_worker(&mut self, visit: &Visit, duration: Time) {
        let period_count = (duration / self.timing.period_ns).clamp(0, ASYNCHRONY_PERIODS);
        for period in (visit.period - period_count).min(visit.previous_period.max(visit.period - 1))..=visit.period {
            self.update_late_hops(period..=period, |hops| hops.add_busy_worker(visit.role, duration));
        }
    }

    /// A drop is recorded with the node's next block.
    pub(super) fn note_drop(&mut self, visit: &Visit, peer: NodeId, reason: DropReason) {
        let (periods, peer) = (visit.previous_period..=visit.period, find_role(&self.shard, peer));
        match (reason, peer) {
            (DropReason::Backlog, _) if visit.previous_period + 1 < visit.period => self.mark_stop(visit.role, periods),
            (DropReason::Backlog | DropReason::ShardLocked, _) => {
                self.mark_delay(Delay::Dropped, [visit.role; 2], periods)
            }
            (DropReason::Overflow, Some(peer)) => self.mark_delay(Delay::Dropped, [visit.role, peer], periods),
            _ => {}
        }
    }
}
