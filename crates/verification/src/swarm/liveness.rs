//! The properties that depend on the scenario: hop bounds, rejoin, progress under overload and recovery.

use super::outbox::Executed;
use super::outcome::{Ending, Maxima};
use super::safety::SafetyChecker;
use super::scenario::{Expectation, NetworkFault, NodeFault};
use super::schedule::{HOP, REJOIN_PERIODS_MAX, Schedule};
use crate::Violation;
use crate::proposal::ABSENT;
use crate::violation::check_property;
use quorumloop_protocol::{ExecutionMode, STALL_PERIODS};
use quorumloop_wire::{Period, REPLICA_COUNT, ReplicaSet, Time};
use std::collections::BTreeMap;

const RECOVERY_PERIODS_MAX: Period = 250;
/// A loop has recovered after this many consecutive healthy periods. They include a checkpoint.
const HEALTHY_PERIODS: Period = 20;
const OVERLOAD_GAP_PERIODS_MAX: Period = 130;

#[derive(Default)]
struct PeriodRecord {
    outputs: [Option<Executed>; REPLICA_COUNT],
    /// On the actuator's clock.
    applied_at: Option<Time>,
    is_signalled: bool,
}

pub struct LivenessChecker<'a> {
    schedule: &'a Schedule<'a>,
    pub maxima: Maxima,
    /// How far the actuator's timeline is ahead of true time.
    pub period_shift: Period,
    /// The time and the period of the last call of the actuator's device.
    last_call: Option<(Time, Period)>,
    periods: BTreeMap<Period, PeriodRecord>,
    rejoining_since: [Option<Time>; REPLICA_COUNT],
    /// When each replica last executed a slot or installed a checkpoint.
    advanced_at: [Time; REPLICA_COUNT],
    /// The remaining fields count from the end of the faults.
    has_alarm: bool,
    /// An unverifiable commit has caused the alarm, so the faulty replica is restarted.
    pub is_repair_due: bool,
    /// An unverifiable commit has outlasted the usual attempts, so the loop needs further rotations.
    pub has_deadlocked: bool,
    /// The repair has ended a stall of this loop.
    is_repaired: bool,
    /// The last period that was judged, if it had an unverifiable commit.
    stalled_until: Option<Period>,
    /// The periods with an unverifiable commit.
    stalled_count: i64,
    /// The period of that repair, or 0.
    repaired_in: Period,
    miss_count: i64,
    healthy_count: i64,
}

impl<'a> LivenessChecker<'a> {
    pub fn new(schedule: &'a Schedule) -> Self {
        Self {
            schedule,
            maxima: Maxima::default(),
            period_shift: 0,
            last_call: None,
            periods: BTreeMap::new(),
            rejoining_since: [None; _],
            advanced_at: [schedule.started_at; _],
            has_alarm: false,
            is_repair_due: false,
            has_deadlocked: false,
            is_repaired: false,
            stalled_until: None,
            stalled_count: 0,
            repaired_in: 0,
            miss_count: 0,
            healthy_count: 0,
        }
    }

    fn count_periods(&self, duration: Time) -> Period {
        (duration + self.schedule.get_period_ns() - 1) / self.schedule.get_period_ns()
    }

    pub fn expect_rejoin(&mut self, now: Time, replica: usize) {
        self.rejoining_since[replica] = Some(now);
    }

    pub fn record_alarm(&mut self, now: Time) {
        self.has_alarm |= now > self.schedule.faults_end_at;
    }

    /// The faulty replica is restarted because of a stall in any loop. The limits of a stalled loop count from here.
    pub fn record_repair(&mut self) {
        if let Some(elapsed) = self.stalled_until {
            (self.is_repaired, self.repaired_in, self.miss_count) = (true, elapsed, 0);
        }
    }

    pub fn record_advance(&mut self, now: Time, replica: usize) {
        self.advanced_at[replica] = now;
    }

    pub fn record_execution(&mut self, now: Time, replica: usize, executed: Executed) {
        self.record_advance(now, replica);
        self.maxima.record_value("steps_per_slot", executed.step_count as i64);
        if executed.is_output && !executed.is_corrupt {
            self.periods.entry(executed.proposal.period).or_default().outputs[replica] = Some(executed);
            if let Some(since) = self.rejoining_since[replica].take() {
                self.maxima.record_value("rejoin_periods", self.count_periods(now - since));
            }
        }
    }

    /// An application comes at most a period early, and the next miss a period after that one's deadline.
    pub fn check_device_call(&mut self, now: Time, period: Period) -> Result<(), Violation> {
        let Some((called_at, last_period)) = self.last_call.replace((now, period)) else { return Ok(()) };
        // A slow answer takes the actuator's timeline ahead and back, so the number of a miss can repeat.
        let is_ordered = period > last_period || self.schedule.scenario.has_multiple_clock_steps();
        let is_regular = now - called_at <= 2 * self.schedule.get_period_ns() && is_ordered;
        check_property!(
            is_regular,
            "a call per period",
            "period={period} follows {last_period} after {} ns",
            now - called_at
        );
        Ok(())
    }

    pub fn record_actuator_restart(&mut self) {
        self.last_call = None;
    }

    pub fn record_application(&mut self, period: Period, applied_at: Time) {
        self.periods.entry(period).or_default().applied_at = Some(applied_at);
    }

    pub fn record_miss(&mut self, period: Period) {
        self.periods.entry(period).or_default().is_signalled = true;
    }

    /// Judges a period that has ended on every correct clock, and returns how the run ends if it does.
    ///
    /// `running` holds the correct replicas that have not crashed. `are_all_voting` is about those. With `may_stall`, they
    /// hold a commit that they cannot verify.
    pub fn check_period(
        &mut self,
        now: Time,
        period: Period,
        running: ReplicaSet,
        (are_all_voting, may_stall): (bool, bool),
        safety: &SafetyChecker,
    ) -> Result<Option<Ending>, Violation> {
        let (schedule, record) = (self.schedule, self.periods.remove(&period).unwrap_or_default());
        let elapsed = period - self.period_shift - schedule.settings.timing.get_period(schedule.faults_end_at);
        if !matches!(schedule.scenario.node_fault, NodeFault::Actuator | NodeFault::ClockSkew)
            && !schedule.scenario.has_multiple_clock_steps()
        {
            let is_exclusive = record.applied_at.is_some() != record.is_signalled;
            check_property!(is_exclusive, "applied or signalled", "period={period}, signalled={}", record.is_signalled);
        }
        if schedule.scenario.network_fault == NetworkFault::Overload && now < schedule.faults_end_at {
            self.check_progress(now, running)?;
        }
        match schedule.scenario.expectation {
            Expectation::Masked => {
                let correct = ReplicaSet::ALL.remove_replica(schedule.get_exempt_replica(period));
                self.check_rejoin(now)?;
                self.check_bounds(period, &record, correct)?;
                check_property!(
                    has_timely_frames(schedule, period, correct, safety),
                    "timely frames included",
                    "period={period}"
                );
                let is_rejoin_expected =
                    self.maxima.0.contains_key("rejoin_periods") || self.rejoining_since != [None; _];
                let last_period = if is_rejoin_expected { REJOIN_PERIODS_MAX + 4 } else { HEALTHY_PERIODS };
                Ok((elapsed >= last_period).then_some(Ending::Completed))
            }
            Expectation::Disturbed => Ok(Some(Ending::Completed)),
            _ if elapsed <= 0 => Ok(None),
            Expectation::SafetyOnly => Ok((elapsed >= 4).then_some(Ending::Completed)),
            Expectation::Unsafe => Ok((elapsed >= RECOVERY_PERIODS_MAX).then_some(Ending::Completed)),
            Expectation::Recovers(miss_count_max) => {
                let is_served = record.applied_at.is_some() && has_timely_frames(schedule, period, running, safety);
                self.stalled_until = (may_stall && !self.is_repaired).then_some(elapsed);
                if self.stalled_until.is_some() {
                    return self.check_alarm(is_served);
                }
                let is_current = |replica: usize| now - self.advanced_at[replica] < 6 * schedule.get_period_ns();
                self.check_recovery(
                    elapsed,
                    if self.has_deadlocked { RECOVERY_PERIODS_MAX } else { miss_count_max },
                    is_served,
                    are_all_voting && running.iter().all(is_current),
                )
            }
        }
    }

    fn check_rejoin(&self, now: Time) -> Result<(), Violation> {
        let pending = self.rejoining_since.iter().flatten().map(|since| self.count_periods(now - since));
        let period_count = pending.chain(self.maxima.0.get("rejoin_periods").copied()).max().unwrap_or(0);
        check_property!(period_count <= REJOIN_PERIODS_MAX, "rejoin", "period_count={period_count}");
        Ok(())
    }

    fn check_bounds(&mut self, period: Period, record: &PeriodRecord, correct: ReplicaSet) -> Result<(), Violation> {
        let schedule = self.schedule;
        let (tick, is_consistent) =
            (schedule.settings.timing.get_tick(period), schedule.scenario.has_consistent_sources);
        let decision_delay_max =
            schedule.settings.timing.sensor_delay_ns + if is_consistent { 3 * HOP } else { 7 * HOP };
        for replica in correct.iter() {
            let output = record.outputs[replica].filter(|output| output.decided_at - tick <= decision_delay_max);
            let Some(output) = output else {
                let detail = format!("period={period}, replica={replica}, output={:?}", record.outputs[replica]);
                return Err(Violation { property: "hop bound", detail });
            };
            check_property!(!is_consistent || output.step_count == 1, "one candidate", "replica={replica}, {output:?}");
            self.maxima.record_value("decision_us", (output.decided_at - tick) / 1000);
        }
        // A step is shorter than the 2 hops of agreement, so eager execution hides it.
        let is_hidden = is_consistent && schedule.settings.mode == ExecutionMode::Eager;
        let latency_max = decision_delay_max + HOP + if is_hidden { 0 } else { schedule.step_duration_max };
        let latency = record.applied_at.map(|applied_at| applied_at - tick);
        let is_timely = latency.is_some_and(|latency| latency <= latency_max);
        check_property!(is_timely, "actuation latency", "period={period}, latency_ns={latency:?}, max={latency_max}");
        Ok(())
    }

    fn check_progress(&mut self, now: Time, running: ReplicaSet) -> Result<(), Violation> {
        let gap = running.iter().map(|replica| self.count_periods(now - self.advanced_at[replica])).max().unwrap_or(0);
        let restart_periods = if self.schedule.scenario.allows_new_epoch() { 2 * STALL_PERIODS } else { 0 };
        check_property!(gap <= OVERLOAD_GAP_PERIODS_MAX + restart_periods, "progress under overload", "gap={gap}");
        self.maxima.record_value("decision_gap_periods", gap);
        Ok(())
    }

    /// If the replicas resolve the commit without a repair, the usual limits apply to the whole stall. Otherwise they
    /// must raise the alarm, and the limits count from the repair.
    fn check_alarm(&mut self, is_served: bool) -> Result<Option<Ending>, Violation> {
        self.stalled_count += 1;
        (self.miss_count, self.healthy_count) = (self.miss_count + i64::from(!is_served), 0);
        if self.stalled_count > RECOVERY_PERIODS_MAX {
            check_property!(self.has_alarm, "stall alarm", "stalled_count={}", self.stalled_count);
            self.is_repair_due = true;
        }
        Ok(None)
    }

    fn check_recovery(
        &mut self,
        elapsed: Period,
        miss_count_max: Period,
        is_served: bool,
        is_redundant: bool,
    ) -> Result<Option<Ending>, Violation> {
        self.miss_count += i64::from(!is_served);
        self.healthy_count = if is_served && is_redundant { self.healthy_count + 1 } else { 0 };
        let (miss_count, recovery_periods) = (self.miss_count, elapsed - self.healthy_count - self.repaired_in);
        check_property!(miss_count <= miss_count_max, "bounded misses", "miss_count={miss_count}");
        check_property!(recovery_periods <= RECOVERY_PERIODS_MAX, "recovery", "miss_count={miss_count}");
        if self.healthy_count < HEALTHY_PERIODS {
            return Ok(None);
        }
        if self.is_repaired {
            self.maxima.record_value("recovery_periods_after_repair", recovery_periods);
            return Ok(Some(Ending::Alarmed));
        }
        self.maxima.record_value("missed_periods", miss_count);
        self.maxima.record_value("recovery_periods", recovery_periods);
        Ok(Some(Ending::Completed))
    }
}

/// True if the period's result includes every sensor frame that all of `replicas` received in time.
fn has_timely_frames(schedule: &Schedule, period: Period, replicas: ReplicaSet, safety: &SafetyChecker) -> bool {
    let (Some(result), Some(frames)) = (safety.results.get(&period), safety.frames.get(&period)) else { return false };
    frames[..schedule.sensor_count].iter().zip(result.proposal.variants).all(|(frames, decided)| {
        let mut received = replicas.iter().map(|i| if frames[i].lateness == 0 { frames[i].variant } else { ABSENT });
        let first = received.next().unwrap_or(ABSENT);
        first == ABSENT || first == decided || received.any(|variant| variant != first)
    })
}
