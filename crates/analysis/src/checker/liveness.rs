//! Checks one device's periods in order: counts each miss under its cause, and reports those that have none.

use super::attribution::Attributor;
use super::condition::Condition;
use super::faults::FaultCursor;
use super::findings::Context;
use super::injected_delays::InjectedDelays;
use super::lifetime::Lifetime;
use super::probe::Miss;
use super::recovery::{LoopPeriod, Phase, RECOVERY_PERIODS_MAX, Recovery};
use super::roles::{ACTUATOR_ROLE, ROLE_COUNT, SENSOR_ROLE, list_device_roles};
use super::timeline::{PeriodFacts, select_loop};
use super::timing_evidence::{ASYNCHRONY_PERIODS, Delay, EvidenceWindow, TimingEvidence};
use crate::manifest::{Driver, Setup};
use crate::report::{Check, MissCause};
use quorumloop_engine::Shard;
use quorumloop_scenario::{Load, Scenario, ScheduledCommand};
use quorumloop_wire::{Period, REPLICA_COUNT, ReplicaSet};

/// A replica that is cut off raises the stall alarm too, while its peers serve the loop. So an alarm counts for
/// the loop only after this many consecutive misses, which is half of the periods that the alarm is about.
const STALL_MISS_COUNT_MIN: u64 = 64;

struct LoopState {
    condition: Condition,
    has_inconsistent_sources: bool,
    recovery: Recovery,
    evidence: EvidenceWindow,
    /// The last delay among correct nodes that the scenario must inject to excuse a miss, with its period.
    overload: Option<(Period, MissCause)>,
    /// The last period whose miss an injected delay or a measured stall of the host can explain.
    excused_until: Period,
    consecutive_miss_count: u64,
    /// Those of them in which the actuator node was down.
    actuator_down_count: u64,
    /// The last period of the current series of misses that a failed step explains.
    step_failure_until: Period,
    attributor: Attributor,
}

/// The methods take the shard from [`Shard::select_device`], and the facts of the whole shard.
pub struct Liveness {
    device_index: usize,
    /// The index of the device's first loop in the whole shard.
    first_index: usize,
    first_period: Period,
    loops: Vec<LoopState>,
    faults: FaultCursor,
    injected_delays: InjectedDelays,
    /// A pair of nodes is down only if both are.
    is_down: [bool; ROLE_COUNT],
    /// By actuator node.
    are_actuators_down: [bool; 2],
    /// The conditions and the injected delays are those of other replica nodes, or of none yet.
    has_new_members: bool,
    /// The last period that a stopped sensor node affects.
    sensor_down_until: Period,
    /// The last period in which an interruption is attributed to a new generation.
    changed_until: Period,
    /// The last period whose delays a stall of a shared core can explain.
    stalled_until: Period,
}

/// The loads under which a step that starts in `period`, from time 0, takes longer than a period. Its record may never come.
fn select_overlong_loads(scenario: &Scenario, period: Period) -> impl Iterator<Item = &Load> + Clone {
    let (tick, period_ns) = (scenario.timing.get_tick(period), scenario.timing.period_ns);
    let loads = scenario.loads.iter().filter(move |load| load.extra_step_time > period_ns);
    loads.filter(move |load| load.interval.start < tick + period_ns && tick - load.extra_step_time < load.interval.end)
}

fn misses_a_replica(command: &ScheduledCommand, shard: &Shard) -> bool {
    let lacks_program = |node| command.program.as_ref().is_some_and(|program| program.delays.contains_key(node));
    shard.replicas.iter().any(|node| !command.recipients.contains(node) || lacks_program(node))
}

impl Liveness {
    pub fn new(whole_shard: &Shard, device_index: usize, first_period: Period) -> Self {
        let loops = &whole_shard.devices[device_index].loops;
        let first_index = (loops.start - whole_shard.loops.start) as usize;
        let loops = loops.clone().map(|_| LoopState {
            condition: Condition::HEALTHY,
            has_inconsistent_sources: false,
            recovery: Recovery::new(),
            evidence: EvidenceWindow::default(),
            overload: None,
            excused_until: Period::MIN,
            consecutive_miss_count: 0,
            actuator_down_count: 0,
            step_failure_until: Period::MIN,
            attributor: Attributor::default(),
        });
        Self {
            device_index,
            first_index,
            first_period,
            loops: loops.collect(),
            faults: FaultCursor::default(),
            injected_delays: InjectedDelays::default(),
            is_down: [false; _],
            are_actuators_down: [false; _],
            has_new_members: true,
            sensor_down_until: 0,
            changed_until: Period::MIN,
            stalled_until: Period::MIN,
        }
    }

    /// The loop `shard_index`, if it is one of this device, has aborted too many steps by `period`, which is before time 0.
    pub fn note_earlier_abort(&mut self, shard_index: usize, period: Period) {
        if let Some(state) = shard_index.checked_sub(self.first_index).and_then(|index| self.loops.get_mut(index)) {
            state.step_failure_until = period + RECOVERY_PERIODS_MAX;
        }
    }

    pub fn note_new_member(&mut self) {
        self.has_new_members = true;
    }

    /// Adds the evidence of periods before time 0. Call it before the first period is checked.
    pub fn note_earlier_evidence(&mut self, periods: impl IntoIterator<Item = (Period, TimingEvidence)>) {
        let recent_periods = self.first_period - ASYNCHRONY_PERIODS..self.first_period;
        for (period, evidence) in periods.into_iter().filter(|(period, _)| recent_periods.contains(period)) {
            self.loops.iter_mut().for_each(|state| state.evidence.push_period(period, evidence, ReplicaSet::ALL));
        }
    }

    /// Returns whether each actuator node was down while a replica, which would have recorded its clock requests, was recording.
    /// A second node that does not exist counts as silent.
    fn find_silent_actuators(&self, shard: &Shard, facts: &PeriodFacts) -> [bool; 2] {
        let mut roles = list_device_roles(&shard.devices[0], self.device_index, ACTUATOR_ROLE);
        facts.signalled.each_ref().map(|signalled| {
            roles.next().is_none_or(|role| {
                facts.silent_roles.contains(role)
                    && !facts.applied.contains(self.first_index)
                    && !signalled.contains(self.first_index)
                    && facts.outputs.iter().any(|loops| !loops.is_empty())
            })
        })
    }

    fn update_conditions(&mut self, setup: &Setup, shard: &Shard, period: Period, facts: &PeriodFacts) {
        let list_stops = |role| {
            list_device_roles(&shard.devices[0], self.device_index, role).map(|role| facts.down_roles.contains(role))
        };
        let mut are_actuators_down = self.find_silent_actuators(shard, facts);
        are_actuators_down.iter_mut().zip(list_stops(ACTUATOR_ROLE)).for_each(|(is_down, is_stop)| *is_down |= is_stop);
        let mut is_down = std::array::from_fn(|role| list_stops(role).all(|is_stop| is_stop));
        is_down[ACTUATOR_ROLE] = are_actuators_down == [true; 2];
        let (scenario, timing) = (&*setup.scenario, setup.scenario.timing);
        let tick = timing.get_tick(period - self.first_period);
        let interval = tick..tick + timing.period_ns;
        let has_other_faults = self.faults.enter_interval(scenario, interval.clone()).is_some()
            | std::mem::take(&mut self.has_new_members);
        if setup.manifest.deployment.is_none() {
            self.injected_delays.update_delays(setup, shard, &self.faults, interval, has_other_faults);
        }
        if has_other_faults || (is_down, are_actuators_down) != (self.is_down, self.are_actuators_down) {
            (self.is_down, self.are_actuators_down) = (is_down, are_actuators_down);
            for (state, loop_id) in self.loops.iter_mut().zip(shard.loops.clone()) {
                // One actuator node suffices, so the best condition among the running ones counts.
                let conditions =
                    shard.devices[0].get_actuators().zip(are_actuators_down).map(|(actuator, is_stopped)| {
                        (is_stopped, Condition::new(scenario, (shard, actuator), loop_id, &self.faults, is_down))
                    });
                let best = conditions.max_by_key(|(is_stopped, condition)| (!is_stopped, condition.suspects.len()));
                state.condition = best.expect("a device has an actuator node").1;
                state.has_inconsistent_sources = self.faults.has_inconsistent_sources(scenario, loop_id)
                    || scenario
                        .commands
                        .iter()
                        .any(|command| command.loops.contains(loop_id) && misses_a_replica(command, shard));
            }
        }
        if is_down[SENSOR_ROLE] {
            self.sensor_down_until = period + ASYNCHRONY_PERIODS;
        }
    }

    /// Call once for each period, in order. `lifetimes` are those of the whole shard. Returns the number of misses.
    pub fn check_period(
        &mut self,
        setup: &Setup,
        shard: &Shard,
        period: Period,
        facts: &PeriodFacts,
        lifetimes: &mut [Lifetime],
        context: &mut Context,
    ) -> u64 {
        self.update_conditions(setup, shard, period, facts);
        if facts.has_new_generation {
            self.changed_until = period + RECOVERY_PERIODS_MAX;
        }
        if facts.stalled_replicas == ReplicaSet::ALL {
            self.stalled_until = period + ASYNCHRONY_PERIODS;
        }
        let mut missed_count = 0;
        let mut evidence = facts.timing_evidence.unite_evidence(facts.device_evidence[self.device_index]);
        let overlong_loads = select_overlong_loads(&setup.scenario, period - self.first_period);
        if overlong_loads.clone().next().is_some() {
            evidence.add_delay(Delay::SlowStep, ReplicaSet::EMPTY);
        }
        let are_actuators_silent = self.find_silent_actuators(shard, facts);
        let has_delay = evidence != TimingEvidence::default();
        let needs_injection = has_delay && setup.manifest.driver == Driver::Simulate;
        let late_hops = Some(evidence.remove_slow_steps()).filter(|hops| *hops != Default::default());
        for (index, loop_id) in shard.loops.clone().enumerate() {
            let shard_index = self.first_index + index;
            let lifetime = &mut lifetimes[shard_index];
            let phase = lifetime.follow_application(period, facts.applied.contains(shard_index), context.statistics);
            if period >= lifetime.periods.end {
                context.statistics.probe.note_uncounted_period(loop_id, period);
                continue;
            }
            let select = |sets| select_loop(sets, shard_index);
            let mut condition = self.loops[index].condition;
            select(&facts.corruptions).iter().for_each(|replica| condition.add_faulty_replica(shard, replica));
            let (mut recorded, mut evidence) = (evidence, evidence);
            if needs_injection {
                let is_recorded = recorded.find_cause(condition.suspects).is_some();
                evidence =
                    if is_recorded { self.injected_delays.get_evidence(index) } else { TimingEvidence::default() };
            } else if has_delay {
                // A real machine can cause any other delay, but the nodes decide which step or datagram waits for their own work.
                recorded = evidence.select_delay(Delay::Overload).unite_evidence(evidence.select_delay(Delay::BusyHop));
                evidence = evidence.remove_delay(Delay::Overload).remove_delay(Delay::BusyHop);
                if !facts.slow_steps.contains(shard_index)
                    && !overlong_loads.clone().any(|load| load.loops.contains(loop_id))
                {
                    evidence = evidence.convert_slow_steps();
                }
                if recorded.find_cause(condition.suspects).is_some() {
                    evidence =
                        evidence.unite_evidence(self.injected_delays.get_evidence(index).select_delay(Delay::Overload));
                }
            }
            let loop_period = LoopPeriod {
                period,
                phase,
                condition,
                outputs: select(&facts.outputs),
                restarts: select(&facts.restarts),
                stalled_replicas: facts.stalled_replicas,
                has_stall_alarm: facts.stall_alarms.contains(shard_index),
                is_missed: !facts.applied.contains(shard_index),
                is_disturbed: self.loops[index].has_inconsistent_sources
                    || self.is_down[SENSOR_ROLE]
                    || (has_delay && evidence.find_cause(condition.suspects).is_some()),
                timing_evidence: self.loops[index].evidence.unite_evidence(period, evidence),
            };
            context.loop_id = loop_id;
            let state = &mut self.loops[index];
            state.recovery.check_period(shard, &loop_period, context);
            let suspects = state.recovery.get_suspects(condition);
            state.evidence.push_period(period, evidence, suspects);
            let is_redundant = loop_period.outputs.add_replicas(condition.faulty).len() >= shard.replicas.len();
            state.evidence.note_service(period, is_redundant && !loop_period.is_missed);
            if has_delay && let Some(cause) = recorded.find_cause(suspects) {
                state.overload = Some((period, cause));
            }
            let external_delays = facts.external_delays.unite_evidence(self.injected_delays.get_evidence(index));
            if external_delays.find_cause(suspects).is_some() {
                state.excused_until = period + ASYNCHRONY_PERIODS;
            }
            if lifetime.select_counted_periods(&(period..period + 1)).is_empty() {
                if phase == Phase::Starting && !facts.is_signalled(shard_index) && !self.is_down[ACTUATOR_ROLE] {
                    context.report_absence(Check::MissSignal, period, format_args!("not signalled during the start"));
                }
                context.statistics.probe.note_uncounted_period(loop_id, period);
                continue;
            }
            if period <= self.changed_until && state.recovery.is_undisturbed(&loop_period) {
                for replica in select(&facts.installations).iter() {
                    let detail =
                        format_args!("replica {replica} had to replace its state after a change of other loops");
                    context.report_absence(Check::UntouchedLoop, period, detail);
                }
            }
            let late_cause = late_hops.and_then(|hops| hops.find_cause(suspects));
            context.statistics.late_count += u64::from(late_cause.is_some());
            if loop_period.has_stall_alarm && state.consecutive_miss_count >= STALL_MISS_COUNT_MIN {
                context.statistics.stalled_loops.insert(loop_id);
            }
            // In a deployment, only each actuator's own record or its silence shows that a period was missed.
            let is_unrecorded = loop_period.is_missed
                && setup.manifest.deployment.is_some()
                && (0..2).any(|node| !facts.signalled[node].contains(shard_index) && !are_actuators_silent[node]);
            if is_unrecorded {
                context.statistics.count_unrecorded_periods(period..period + 1, 1);
            }
            let is_missed = loop_period.is_missed && !is_unrecorded;
            missed_count += u64::from(is_missed);
            context.statistics.applied_count += u64::from(!loop_period.is_missed);
            if !is_missed {
                (state.consecutive_miss_count, state.actuator_down_count, state.step_failure_until) =
                    (0, 0, Period::MIN);
                state.attributor.note_application(loop_period.outputs);
            }
            let miss = is_missed.then(|| self.check_miss(shard, index, facts, &loop_period, context));
            let has_unknown_origin = |miss: Miss| {
                matches!(miss.cause, MissCause::NodeStall | MissCause::Dropped | MissCause::LateHop)
                    && setup.manifest.driver == Driver::Run
                    && period > self.loops[index].excused_until.max(self.stalled_until)
            };
            context.statistics.inconclusive_count += u64::from(miss.is_some_and(has_unknown_origin));
            context.statistics.probe.note_verdict(loop_id, period, miss);
        }
        missed_count
    }

    fn check_miss(
        &mut self,
        shard: &Shard,
        index: usize,
        facts: &PeriodFacts,
        loop_period: &LoopPeriod,
        context: &mut Context,
    ) -> Miss {
        let LoopPeriod { period, condition, .. } = *loop_period;
        let shard_index = self.first_index + index;
        let failed_replicas = select_loop(&facts.failed_steps, shard_index);
        let unavailable_count = failed_replicas.iter().fold(condition.faulty, ReplicaSet::add_replica).len();
        let step_failure_until = &mut self.loops[index].step_failure_until;
        if !failed_replicas.is_empty() && unavailable_count > usize::from(shard.replicas.len() == REPLICA_COUNT) {
            *step_failure_until =
                period + if facts.aborted_steps.contains(shard_index) { RECOVERY_PERIODS_MAX } else { 0 };
        }
        let step_failure =
            (period <= *step_failure_until && !self.is_down[ACTUATOR_ROLE]).then_some(MissCause::StepFailed);
        let latch = facts.latched.contains(shard_index).then_some(MissCause::Latched);
        let cause = latch.or(step_failure).or_else(|| self.find_cause(shard, &self.loops[index].recovery, loop_period));
        let state = &mut self.loops[index];
        let overload = state.overload.filter(|&(at, _)| cause.is_none() && period <= at + ASYNCHRONY_PERIODS);
        // The work that piles up during a stall is not the nodes' fault.
        let cause = cause.or(overload.filter(|_| period <= self.stalled_until).map(|_| MissCause::NodeStall));
        state.consecutive_miss_count += 1;
        state.actuator_down_count += u64::from(cause == Some(MissCause::ActuatorDown));
        if !facts.is_signalled(shard_index) && cause != Some(MissCause::ActuatorDown) {
            context.report_absence(Check::MissSignal, period, format_args!("neither applied nor signalled as missed"));
        }
        let quorum = context.cluster.settings.get_vote_quorum();
        let attribution =
            state.attributor.attribute_miss(shard, shard_index, facts, condition, quorum, self.is_down[ACTUATOR_ROLE]);
        // The recording may have ended before this period, so a violation has what its diagnosis needs.
        let excused_until = state.excused_until.max(self.stalled_until);
        let describe_period = || {
            let (outputs, votes) = (loop_period.outputs, select_loop(&facts.votes, shard_index));
            let (stage, node) = (attribution.0, context.scenario.get_node_name(attribution.1));
            let delay = loop_period.timing_evidence.find_cause(ReplicaSet::ALL);
            let stall_age = (excused_until > Period::MIN).then(|| period - (excused_until - ASYNCHRONY_PERIODS));
            format!(
                "timely outputs {outputs:?}, stored votes {votes:?}, last stage {stage:?} on {node}, recent delay {delay:?}, \
                 periods since a measured stall {stall_age:?}"
            )
        };
        let is_long_stall = state.consecutive_miss_count > RECOVERY_PERIODS_MAX as u64;
        match cause {
            Some(MissCause::UnverifiableCommit) if is_long_stall && !state.recovery.has_recent_alarm(period) => {
                context.report_absence(Check::StallAlarm, period, format_args!("the loop is stalled without an alarm"))
            }
            Some(_) => {}
            None if loop_period.phase == Phase::Starting => {
                let detail =
                    format_args!("a new loop has no setpoint {RECOVERY_PERIODS_MAX} periods after its nodes got it");
                context.report_absence(Check::StartTime, period, detail)
            }
            None if state.recovery.suspects.is_empty()
                || state.consecutive_miss_count - state.actuator_down_count >= RECOVERY_PERIODS_MAX as u64 =>
            {
                let detail =
                    format_args!("still missed {RECOVERY_PERIODS_MAX} periods after 3 replicas were available");
                context.report_absence(Check::RecoveryTime, period, detail)
            }
            None => match overload.map(|(_, symptom)| symptom.get_description()) {
                Some(symptom) => {
                    let description = describe_period();
                    let detail = format_args!(
                        "missed in an overload that the scenario does not inject: {symptom}; {description}"
                    );
                    context.report_absence(Check::Overload, period, detail)
                }
                None if period <= self.changed_until => {
                    let detail = format_args!("missed after a change, with faulty replicas {:?}", condition.faulty);
                    context.report_absence(Check::UntouchedLoop, period, detail)
                }
                None => {
                    let (faulty, description) = (condition.faulty, describe_period());
                    let detail =
                        format_args!("missed within all bounds, with faulty replicas {faulty:?}; {description}");
                    context.report_absence(Check::UnexplainedMiss, period, detail)
                }
            },
        }

        let fallback = if context.findings.has_gaps() { MissCause::Unverified } else { MissCause::Unexplained };
        let cause = cause.or(overload.map(|_| MissCause::Overload));
        let statistics = &mut *context.statistics;
        *statistics.miss_causes.entry(cause.unwrap_or(fallback)).or_default() += 1;
        *statistics.miss_attribution.entry(attribution).or_default() += 1;
        statistics.consecutive_miss_max = statistics.consecutive_miss_max.max(state.consecutive_miss_count);
        Miss { cause: cause.unwrap_or(fallback), stage: attribution.0, node: attribution.1 }
    }

    fn find_cause(&self, shard: &Shard, recovery: &Recovery, loop_period: &LoopPeriod) -> Option<MissCause> {
        let LoopPeriod { period, condition, timing_evidence, .. } = *loop_period;
        let is_past_limit = condition.suspects.is_empty();
        let tolerated_count = usize::from(shard.replicas.len() == REPLICA_COUNT);
        let causes = [
            self.is_down[ACTUATOR_ROLE].then_some(MissCause::ActuatorDown),
            (condition.faulty.len() > tolerated_count).then_some(MissCause::FaultLimit),
            is_past_limit.then_some(MissCause::LinkFault),
            (recovery.is_recovering() && recovery.suspects.is_empty()).then_some(MissCause::Recovery),
            timing_evidence.find_cause(recovery.get_suspects(condition)),
            recovery.is_recovering().then_some(MissCause::Recovery),
            (period <= self.sensor_down_until).then_some(MissCause::SensorDown),
            recovery.may_have_unverifiable_commit(condition).then_some(MissCause::UnverifiableCommit),
        ];
        causes.into_iter().flatten().next()
    }
}
