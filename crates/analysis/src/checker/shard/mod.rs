//! Checks the entries of one shard.

mod actuator_records;
mod decisions;
mod generation_state;
mod generations;
mod members;
mod nodes;
mod pending_votes;
mod replica_records;
mod sensor_records;

use super::actuation::Actuation;
use super::commands::CommandDurability;
use super::coverage::{Coverage, StepMeter, get_true_time};
use super::equipment::EquipmentCheck;
use super::faults::affects_sensors;
use super::feedback::{FeedbackCheck, FeedbackLayout};
use super::findings::{Context, Findings};
use super::history::History;
use super::late_hops::LateHops;
use super::lifetime::Lifetime;
use super::liveness::Liveness;
use super::node_state::NodeState;
use super::replica::ReplicaState;
use super::reused_periods::ReusedPeriods;
use super::roles::{
    ACTUATOR_ROLE, RoleIndex, SENSOR_ROLE, get_device_role, get_pair_index, select_replicas, split_role,
};
use super::signatures::SignatureVerifier;
use super::statistics::Statistics;
use super::timeline::Timeline;
use super::timing_evidence::{Delay, TimingEvidence};
use crate::checker::votes::PendingVote;
use crate::manifest::Setup;
use crate::members::MemberTracker;
use anyhow::{Error, Result, anyhow, bail};
use generation_state::Generations;
use quorumloop_engine::{Block, Clock, Item, Record, Shard, Timing};
use quorumloop_protocol::LoopSet;
use quorumloop_scenario::{Fault, FaultKind};
use quorumloop_wire::{LoopId, NodeId, Period, REPLICA_COUNT, Time};
use std::collections::BTreeMap;
use std::ops::Range;

/// Deadlines are checked this many periods late. Evidence of a stall is recorded only when the stall ends.
const LAG_PERIODS: Period = 4096;
/// After this many periods without an entry from any node, the rest of the gap counts as unrecorded in one step.
const CHECKED_GAP_PERIODS_MAX: Period = 8 * LAG_PERIODS;

struct LoopState {
    actuator_role: RoleIndex,
    history: History,
    replicas: [ReplicaState; REPLICA_COUNT],
    /// These two are by actuator node. The second is empty unless the recording is of a deployment.
    actuations: Vec<Actuation>,
    reused_periods: Vec<ReusedPeriods>,
    /// `None` unless the loop has two actuator nodes.
    equipment: Option<EquipmentCheck>,
    commands: CommandDurability,
    /// By replica: the period and the duration of its last [`Record::LateStep`].
    late_steps: [Option<(Period, Time)>; REPLICA_COUNT],
    aborts: [AbortedSteps; REPLICA_COUNT],
    /// `None` if a fault of the scenario alters the frames, or separates their periods from the actuator's.
    feedback: Option<FeedbackCheck>,
}

impl LoopState {
    #[inline]
    fn get_actuation(&mut self, role: RoleIndex) -> &mut Actuation {
        &mut self.actuations[get_pair_index(role)]
    }
}

/// The periods of one replica's aborted steps. To repeat a step for which it has restarted the loop is no new fault.
#[derive(Default)]
struct AbortedSteps {
    last_period: Option<Period>,
    /// `last_period` at the last restart for a failed step.
    restarted_period: Option<Period>,
}

/// The origin of a block.
#[derive(Clone, Copy)]
struct Visit {
    role: RoleIndex,
    clock: Clock,
    /// The period of true time, and that of the node's previous block.
    period: Period,
    previous_period: Period,
    /// How far the scenario's clock steps have put `clock.now` from true time, and that in the nearest whole periods.
    clock_offset: Time,
    period_shift: Period,
}

/// The parts of a [`ShardChecker`] from which a [`Context`] is built.
struct Reporter {
    setup: Setup,
    /// Empty until the start.
    periods: Range<Period>,
    first_loop_id: LoopId,
    /// By loop index: that of its actuator's last block.
    period_shifts: Vec<Period>,
    first_periods: Vec<Period>,
    findings: Findings,
}

impl Reporter {
    #[inline]
    fn open_context<'a>(&'a mut self, loop_id: LoopId, statistics: &'a mut Statistics) -> Context<'a> {
        let cluster = &*self.setup.cluster;
        let period_shift = self.period_shifts[(loop_id - self.first_loop_id) as usize];
        let periods = self.periods.start + period_shift..self.periods.end + period_shift;
        Context {
            cluster,
            scenario: &self.setup.scenario,
            controller_match: self.setup.controller_match,
            loop_id,
            periods,
            first_periods: &self.first_periods,
            findings: &mut self.findings,
            statistics,
        }
    }
}

#[cold]
fn reject_loop(loop_id: LoopId, is_in_shard: bool) -> Error {
    anyhow!("loop {loop_id} {}", if is_in_shard { "belongs to another device" } else { "is not in the shard" })
}

pub struct ShardChecker {
    /// With the replicas whose records count now.
    shard: Shard,
    members: MemberTracker,
    timing: Timing,
    step_meter: StepMeter,
    /// The actuator's blocks have the times on which it acted.
    knows_deadlines: bool,
    reporter: Reporter,
    verifier: SignatureVerifier,
    feedback_layout: FeedbackLayout,
    loops: Vec<LoopState>,
    /// By loop index.
    lifetimes: Vec<Lifetime>,
    generations: Generations,
    /// By role.
    nodes: Vec<NodeState>,
    timeline: Timeline,
    /// For each device, with [`Shard::select_device`]; empty until the start.
    liveness: Vec<(Shard, Liveness)>,
    generation_started_at: Period,
    /// The last periods without any entry, if they were many: the whole machine was suspended.
    suspended_periods: Range<Period>,
    /// The last delays of a real machine before time 0. They explain the first misses.
    earlier_evidence: BTreeMap<Period, (TimingEvidence, LateHops)>,
    /// Loops with an output in the current block that needs a `Rejoined` record.
    outputs_before_rejoin: LoopSet,
    pending_votes: Vec<PendingVote>,
}

impl ShardChecker {
    pub fn new(setup: &Setup, shard: &Shard) -> Result<Self> {
        let (cluster, scenario) = (&setup.cluster, &setup.scenario);
        let loops = shard.loops.clone().map(|loop_id| {
            let has_healthy_sensors = !scenario.faults.iter().any(|fault| affects_sensors(scenario, fault, loop_id));
            let (device, is_deployment) = (shard.get_device(loop_id), setup.manifest.deployment.is_some());
            let actuators = device.get_actuators();
            LoopState {
                actuator_role: get_device_role(ACTUATOR_ROLE, shard.get_device_index(loop_id)),
                history: History::new(cluster, loop_id, scenario.loop_count, has_healthy_sensors),
                replicas: Default::default(),
                commands: CommandDurability::default(),
                late_steps: Default::default(),
                aborts: Default::default(),
                actuations: actuators.clone().map(|_| Actuation::new(cluster)).collect(),
                reused_periods: actuators.filter(|_| is_deployment).map(|_| ReusedPeriods::default()).collect(),
                equipment: device.second_actuator.map(|_| EquipmentCheck::default()),
                feedback: FeedbackCheck::for_loop(scenario, device, loop_id),
            }
        });
        let role_count = get_device_role(SENSOR_ROLE, shard.devices.len());
        let is_step = |fault: &Fault| matches!(fault.kind, FaultKind::ClockOffset(_));
        let knows_deadlines = setup.manifest.has_timeline || !scenario.faults.iter().any(is_step);
        let findings = Findings::new(setup.manifest.monotonic_offset.is_none() || !knows_deadlines);
        let generations = Generations::new(setup, shard, role_count);
        let create_lifetime =
            |loop_id| Lifetime::new(generations.adding_generation, shard.masked_loops.contains(&loop_id));
        let mut checker = Self {
            lifetimes: shard.loops.clone().map(create_lifetime).collect(),
            generations,
            shard: shard.clone(),
            members: MemberTracker::new(setup.get_members(shard.id), scenario.timing),
            timing: scenario.timing,
            knows_deadlines,
            step_meter: StepMeter::new(setup),
            reporter: Reporter {
                setup: setup.clone(),
                periods: 0..0,
                first_loop_id: shard.loops.start,
                period_shifts: vec![0; shard.loops.len()],
                first_periods: Vec::new(),
                findings,
            },
            verifier: SignatureVerifier::new(setup, shard)?,
            feedback_layout: FeedbackLayout::new(cluster.program.get_description()),
            loops: loops.collect(),
            nodes: (0..role_count).map(|role| NodeState::new(setup, shard, role, role_count)).collect(),
            timeline: Timeline::default(),
            liveness: Vec::new(),
            generation_started_at: 0,
            suspended_periods: 0..0,
            pending_votes: Vec::new(),
            earlier_evidence: BTreeMap::new(),
            outputs_before_rejoin: LoopSet::EMPTY,
        };
        checker.mark_nodes_without_shard();
        Ok(checker)
    }

    pub fn start_periods(&mut self, first_period: Period) {
        let setup = &self.reporter.setup;
        for (index, device) in self.shard.devices.iter().enumerate() {
            self.liveness.push((self.shard.select_device(device), Liveness::new(&self.shard, index, first_period)));
        }
        let tolerated_count = usize::from(self.shard.replicas.len() == REPLICA_COUNT);
        for (index, state) in self.loops.iter().enumerate() {
            let mut periods = state.aborts.each_ref().map(|aborts| aborts.last_period);
            if let Some(period) = *periods.select_nth_unstable(REPLICA_COUNT - 1 - tolerated_count).1 {
                self.liveness.iter_mut().for_each(|(_, liveness)| liveness.note_earlier_abort(index, period));
            }
        }
        self.reporter.periods = first_period..first_period + setup.scenario.get_period_count();
        self.reporter.first_periods.push(first_period);
        self.timeline.open_periods = self.reporter.periods.clone();
        // The timeline has facts from its first open period to its current one.
        self.timeline.current_period = self.timeline.current_period.min(first_period);
        // The driver sets time 0 after a timeout even if some replicas are not voting yet. In virtual time that is no fault.
        if !self.is_simulated()
            && let Some(facts) = self.timeline.find_facts(first_period)
        {
            for (index, state) in self.loops.iter().enumerate() {
                let replicas = facts.restarts.iter_mut().zip(&state.replicas).take(self.shard.replicas.len());
                replicas
                    .filter(|(_, replica)| !replica.has_rejoined)
                    .for_each(|(restarts, _)| restarts.add_member(index));
            }
        }
    }

    pub fn note_lost_blocks(&mut self) {
        self.reporter.findings.note_gap();
        let actuations = self.loops.iter_mut().flat_map(|state| &mut state.actuations);
        actuations.for_each(|actuation| actuation.is_latch_known = false);
    }

    pub fn get_violation_count(&self) -> u64 {
        self.reporter.findings.get_violation_count()
    }

    #[inline]
    fn get_loop_index(&self, loop_id: LoopId) -> Result<usize> {
        self.shard.find_loop_index(loop_id).ok_or_else(|| reject_loop(loop_id, false))
    }

    /// Returns a function like [`Self::get_loop_index`], but a sensor or actuator node may name only the loops of its device.
    #[inline]
    fn create_loop_indexer(&self, visit: &Visit) -> impl Fn(LoopId) -> Result<usize> + use<> {
        let (loops, indexes) = (self.shard.loops.clone(), self.get_loop_indexes(visit.role));
        move |loop_id| match loop_id.wrapping_sub(loops.start) as usize {
            index if indexes.contains(&index) => Ok(index),
            _ => Err(reject_loop(loop_id, loops.contains(&loop_id))),
        }
    }

    /// The loops in which the node of `role` takes part.
    #[inline]
    fn get_loop_indexes(&self, role: RoleIndex) -> Range<usize> {
        let loops = split_role(role).1.map_or(&self.shard.loops, |index| &self.shard.devices[index].loops);
        (loops.start - self.shard.loops.start) as usize..(loops.end - self.shard.loops.start) as usize
    }

    pub fn get_node_name(&self, node: NodeId) -> String {
        self.reporter.setup.get_node_name(node)
    }

    pub fn check_block(&mut self, node: NodeId, bytes: &[u8], statistics: &mut Statistics) -> Result<()> {
        let block = Block::parse(bytes)?;
        let time = get_true_time(&self.reporter.setup.manifest, block.clock);
        let Some(role) = self.find_recording_role(node, time, statistics) else { return Ok(()) };
        self.admit_node(node, role, time, statistics);
        self.advance_time(time, statistics);
        if role < REPLICA_COUNT && !self.pending_votes.is_empty() {
            self.check_pending_votes(role, time, self.nodes[role].created_at.is_some_and(|at| at <= time), statistics);
        }
        let visit = self.start_visit(role, &block, time);
        for item in block.read_items() {
            let item = item?;
            if let Some(time_series) = &mut statistics.time_series {
                time_series.note_item(node, block.clock.now, visit.period_shift, &item);
            }
            match (item, split_role(role).0) {
                (Item::Frames(run), ..ACTUATOR_ROLE) => self.check_frames(&visit, run, statistics)?,
                (Item::Decisions(run), ..REPLICA_COUNT) => self.check_decisions(&visit, run, statistics)?,
                (Item::Applications(run), ACTUATOR_ROLE) => self.check_applications(&visit, run, statistics)?,
                (Item::Record(record), _) => self.check_record(&visit, &record, statistics)?,
                (Item::Frames(_), _) => bail!("an actuator node cannot record a frame"),
                (Item::Decisions(_), _) => bail!("only a replica node can record a decision"),
                (Item::Applications(_), _) => bail!("only an actuator node can record an application"),
            }
        }
        if role < REPLICA_COUNT {
            self.end_replica_block(&visit, statistics);
        }
        Ok(())
    }

    #[inline]
    fn check_record(&mut self, visit: &Visit, record: &Record, statistics: &mut Statistics) -> Result<()> {
        match (record, split_role(visit.role).0) {
            (&Record::LateHop { peer, caused_at }, _) => self.note_late_hop(visit, peer, caused_at),
            (&Record::HostStall { duration }, _) => self.note_host_stall(visit, duration, statistics),
            (&Record::Busy { duration }, _) => self.note_busy_worker(visit, duration),
            (&Record::Dropped { peer, reason, count }, _) => {
                if self.reporter.periods.contains(&visit.period) {
                    *statistics.drop_counts.entry(reason).or_default() += u64::from(count);
                }
                self.note_drop(visit, peer, reason);
            }
            (Record::Heard { .. }, SENSOR_ROLE) => {}
            (&Record::Heard { peer }, _) => self.note_heard_peer(visit, peer),
            (Record::SurplusVotes { .. }, _) => {}
            (Record::Repeated, _) => {
                statistics.repeat_count += u64::from(self.reporter.periods.contains(&visit.period))
            }
            (_, SENSOR_ROLE) => bail!("a sensor node cannot record {record:?}"),
            (_, ACTUATOR_ROLE) => self.check_actuator_record(visit, record, statistics)?,
            _ => self.check_replica_record(visit, record, statistics)?,
        }
        Ok(())
    }

    #[inline]
    fn advance_time(&mut self, time: Time, statistics: &mut Statistics) {
        let (period, previous_period) = (self.timing.get_period(time), self.timeline.current_period);
        if period <= previous_period {
            return;
        }
        self.timeline.current_period = period;
        if period - previous_period > LAG_PERIODS / 2 && previous_period > 0 {
            self.suspended_periods = previous_period..period;
        }
        self.close_periods(previous_period, period - LAG_PERIODS, statistics);
        if period - self.generation_started_at >= LAG_PERIODS {
            self.generation_started_at = period;
            let end_period = self.reporter.periods.end.min(period - LAG_PERIODS);
            for (state, loop_id) in self.loops.iter_mut().zip(self.shard.loops.clone()) {
                let context = &mut self.reporter.open_context(loop_id, statistics);
                state.feedback.iter_mut().for_each(|feedback| feedback.close_periods(end_period, context));
            }
            self.reporter.findings.start_generation();
        }
    }

    /// Checks or skips all periods before `end_period`. None after `last_entry_period` has an entry.
    fn close_periods(&mut self, last_entry_period: Period, end_period: Period, statistics: &mut Statistics) {
        self.skip_absent_periods(end_period + LAG_PERIODS);
        let gap_start = last_entry_period.max(self.reporter.periods.start);
        self.check_periods(end_period.min(gap_start + CHECKED_GAP_PERIODS_MAX), statistics);
        let open_periods = &mut self.timeline.open_periods;
        let skipped_periods = open_periods.start..open_periods.end.min(end_period);
        if !skipped_periods.is_empty() {
            open_periods.start = skipped_periods.end;
            for lifetime in &self.lifetimes {
                statistics.count_unrecorded_periods(lifetime.select_counted_periods(&skipped_periods), 1);
            }
        }
    }

    /// Checks the deadlines of all periods before `end_period`.
    fn check_periods(&mut self, end_period: Period, statistics: &mut Statistics) {
        while let Some((period, mut facts)) = self.timeline.take_period(end_period) {
            self.add_open_stops(period, &mut facts);
            let delay_bound = self.timing.delay_bound_ns;
            std::mem::take(&mut facts.late_hops)
                .into_delays(delay_bound)
                .for_each(|(delay, roles)| facts.add_delay(delay, roles));
            if period == self.reporter.periods.start {
                let add_hops = |(period, (mut evidence, hops)): (Period, (TimingEvidence, LateHops))| {
                    hops.into_delays(delay_bound)
                        .for_each(|(delay, roles)| evidence.add_delay(delay, select_replicas(roles)));
                    (period, evidence.remove_delay(Delay::BusyHop))
                };
                let evidence = Vec::from_iter(std::mem::take(&mut self.earlier_evidence).into_iter().map(add_hops));
                self.liveness.iter_mut().for_each(|(_, liveness)| liveness.note_earlier_evidence(evidence.clone()));
            }
            let Reporter { setup, periods, findings, .. } = &mut self.reporter;
            let (cluster, periods) = (&*setup.cluster, periods.clone());
            let context = &mut Context {
                cluster,
                scenario: &setup.scenario,
                controller_match: setup.controller_match,
                loop_id: 0,
                first_periods: &[],
                periods,
                findings,
                statistics,
            };
            let mut missed_count = 0;
            for (shard, liveness) in &mut self.liveness {
                if !self.members.get_replicas(period).eq(shard.replicas.iter().copied()) {
                    shard.replicas = self.members.get_replicas(period).collect();
                    liveness.note_new_member();
                }
                missed_count += liveness.check_period(setup, shard, period, &facts, &mut self.lifetimes, context);
            }
            if missed_count > 0 {
                context.statistics.count_missed_period(period - context.periods.start, &setup.scenario, missed_count);
            }
        }
    }

    pub fn finish_checks(mut self, coverage: &Coverage, statistics: &mut Statistics) {
        self.verify_queued_votes(statistics);
        (0..self.shard.replicas.len())
            .for_each(|replica| self.check_pending_votes(replica, Time::MAX, true, statistics));
        self.close_periods(self.timeline.current_period, coverage.get_checked_periods().end, statistics);
        for (state, loop_id) in self.loops.iter_mut().zip(self.shard.loops.clone()) {
            let context = &mut self.reporter.open_context(loop_id, statistics);
            state.history.finish_checks(context);
            state.feedback.iter_mut().for_each(|feedback| feedback.finish_checks(context));
        }
        let periods = coverage.get_checked_periods();
        for (state, lifetime) in self.loops.iter().zip(&self.lifetimes) {
            let uncounted_count = lifetime.count_uncounted_periods(&periods);
            statistics.uncounted_count += uncounted_count;
            statistics.healthy_uncounted_count += uncounted_count * u64::from(state.history.has_healthy_sensors);
        }
        self.reporter.findings.finish_checks(statistics);
    }
}
