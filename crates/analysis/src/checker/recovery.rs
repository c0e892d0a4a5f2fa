//! Follows one loop through its faults: which replicas are catching up, and how long they and the loop may take.

use super::condition::Condition;
use super::findings::Context;
use super::timing_evidence::{ASYNCHRONY_PERIODS, TimingEvidence};
use crate::report::{Check, REJOIN_PERIODS_MAX};
use quorumloop_engine::Shard;
use quorumloop_wire::{Period, REPLICA_COUNT, ReplicaSet};

/// Periods from when 3 correct replicas are connected until a loop that was past the fault limit works again.
pub const RECOVERY_PERIODS_MAX: i64 = 250;

/// Periods for which a replica still counts as faulty after its fault has ended and it votes again.
const HANDOVER_PERIODS: Period = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// No actuator node has the loop yet, or a node has removed it.
    Absent,
    /// The loop is new, and has had no setpoint yet.
    Starting,
    Running,
}

/// What is known about one loop in one period.
pub struct LoopPeriod {
    pub period: Period,
    pub phase: Phase,
    pub condition: Condition,
    pub outputs: ReplicaSet,
    pub restarts: ReplicaSet,
    /// Those that the host may have kept from running.
    pub stalled_replicas: ReplicaSet,
    pub has_stall_alarm: bool,
    pub is_missed: bool,
    /// The replicas may have received different frames or commands, or a correct node was late in this period.
    pub is_disturbed: bool,
    pub timing_evidence: TimingEvidence,
}

/// A time limit that does not run while delays explain the wait.
#[derive(Clone, Copy)]
struct Timer {
    started_at: Period,
    undisturbed_count: i64,
}

impl Timer {
    fn start_timer(period: Period) -> Option<Self> {
        Some(Self { started_at: period, undisturbed_count: 0 })
    }
}

pub struct Recovery {
    /// By replica: runs until it signs a timely output.
    rejoins: [Option<Timer>; REPLICA_COUNT],
    /// Rejoining replicas that have forgotten their votes, and those whose slow rejoin has been reported.
    fenced: ReplicaSet,
    reported: ReplicaSet,
    /// By replica: the last period with a fault that it does not account for.
    excluded_at: [Period; REPLICA_COUNT],
    /// As [`Condition::suspects`], over the last [`HANDOVER_PERIODS`], and with rejoining replicas as faulty.
    pub suspects: ReplicaSet,
    /// Runs from the last change while the loop was past the fault limit.
    outage: Option<Timer>,
    previous_condition: Condition,
    stall_alarm_at: Period,
    /// The last periods with an application, with [`LoopPeriod::is_disturbed`], and in which each replica was impaired.
    applied_at: Period,
    disturbed_at: Period,
    impaired_at: [Period; REPLICA_COUNT],
}

impl Recovery {
    pub fn new() -> Self {
        Self {
            rejoins: [None; _],
            fenced: ReplicaSet::EMPTY,
            reported: ReplicaSet::EMPTY,
            excluded_at: [Period::MIN; _],
            suspects: ReplicaSet::ALL,
            outage: None,
            previous_condition: Condition::HEALTHY,
            stall_alarm_at: Period::MIN,
            applied_at: Period::MIN,
            disturbed_at: Period::MIN,
            impaired_at: [Period::MIN; _],
        }
    }

    pub fn is_recovering(&self) -> bool {
        self.outage.is_some()
    }

    /// True if no recent fault, delay or inconsistent input can have left a replica behind.
    pub fn is_undisturbed(&self, facts: &LoopPeriod) -> bool {
        self.suspects == ReplicaSet::ALL
            && !self.is_recovering()
            && self.disturbed_at < facts.period - ASYNCHRONY_PERIODS
    }

    /// The replicas whose delays say nothing about the correct nodes, if one of them is the faulty one.
    pub fn get_suspects(&self, condition: Condition) -> ReplicaSet {
        if self.suspects.is_empty() { condition.suspects } else { self.suspects }
    }

    pub fn has_recent_alarm(&self, period: Period) -> bool {
        self.stall_alarm_at >= period - RECOVERY_PERIODS_MAX
    }

    /// True if the loop may rightly stall: one replica has forgotten its votes, another lies, and a third
    /// disturbance may have left a commit that the remaining two cannot verify.
    pub fn may_have_unverifiable_commit(&self, condition: Condition) -> bool {
        let has_other_fault = |replica| !condition.liars.remove_replica(replica).is_empty();
        let first_period = self.applied_at.saturating_sub(ASYNCHRONY_PERIODS);
        let impaired_count = self.impaired_at.iter().filter(|&&period| period > first_period).count();
        self.fenced.iter().any(has_other_fault) && (impaired_count > 2 || self.disturbed_at > first_period)
    }

    /// Call once for each period, in order.
    #[inline]
    pub fn check_period(&mut self, shard: &Shard, facts: &LoopPeriod, context: &mut Context) {
        let (period, mut condition) = (facts.period, facts.condition);
        if facts.has_stall_alarm {
            self.stall_alarm_at = period;
        }
        let rejoining: ReplicaSet =
            (0..shard.replicas.len()).filter(|&replica| self.advance_rejoin(replica, facts, context)).collect();
        rejoining.iter().for_each(|replica| condition.add_faulty_replica(shard, replica));
        condition.get_impaired().iter().for_each(|replica| self.impaired_at[replica] = period);
        if facts.is_disturbed {
            self.disturbed_at = period;
        }
        if !facts.is_missed {
            self.applied_at = period;
        }
        for replica in (0..REPLICA_COUNT).filter(|&replica| !condition.suspects.contains(replica)) {
            self.excluded_at[replica] = period;
        }
        let was_within_limit = !self.suspects.is_empty();
        self.suspects = ReplicaSet::from_predicate(|replica| self.excluded_at[replica] < period - HANDOVER_PERIODS);
        self.advance_outage(facts, was_within_limit);
        rejoining.iter().for_each(|replica| self.check_rejoin_time(replica, facts, context));
    }

    /// Returns true if the replica could be voting and is not.
    #[inline]
    fn advance_rejoin(&mut self, replica: usize, facts: &LoopPeriod, context: &mut Context) -> bool {
        let (period, condition) = (facts.period, facts.condition);
        let (is_absent, has_restarted) = (condition.absent.contains(replica), facts.restarts.contains(replica));
        if is_absent || has_restarted {
            self.rejoins[replica] = Timer::start_timer(period);

            self.reported = self.reported.remove_replica(replica);
            // A clock step fences a replica without a record.
            if has_restarted || condition.liars.contains(replica) && condition.faulty.contains(replica) {
                self.fenced = self.fenced.add_replica(replica);
            }
            return !is_absent;
        }
        let Some(timer) = &mut self.rejoins[replica] else { return false };
        // A new loop has no state to rejoin from.
        if facts.phase != Phase::Running || condition.suspects.is_empty() || condition.liars.contains(replica) {
            *timer = Timer { started_at: period, undisturbed_count: 0 };
        }
        context.statistics.rejoin_periods_max = context.statistics.rejoin_periods_max.max(period - timer.started_at);
        context.statistics.slow_rejoin_count += u64::from(period - timer.started_at == REJOIN_PERIODS_MAX + 1);
        // The replica's own delays count, the start of its process among them, unless the host has stalled it.
        let excluded = ReplicaSet::from_replica(replica);
        let is_stalled = facts.stalled_replicas.contains(replica);
        timer.undisturbed_count += i64::from(!is_stalled && facts.timing_evidence.find_cause(excluded).is_none());
        if facts.outputs.contains(replica) {
            (self.rejoins[replica], self.fenced) = (None, self.fenced.remove_replica(replica));
        }
        self.rejoins[replica].is_some()
    }

    #[inline]
    fn advance_outage(&mut self, facts: &LoopPeriod, was_within_limit: bool) {
        let has_changed = std::mem::replace(&mut self.previous_condition, facts.condition) != facts.condition
            || !facts.restarts.is_empty();
        let is_past_limit = self.suspects.is_empty();
        if facts.condition.suspects.is_empty() || is_past_limit && (was_within_limit || has_changed) {
            self.outage = Timer::start_timer(facts.period);
        } else if let Some(timer) = &mut self.outage {
            timer.undisturbed_count += i64::from(facts.timing_evidence.find_cause(facts.condition.suspects).is_none());
            let is_disturbed = is_past_limit || facts.is_missed;
            let elapsed = if is_disturbed { timer.undisturbed_count } else { facts.period - timer.started_at };
            if elapsed >= RECOVERY_PERIODS_MAX {
                self.outage = None;
            }
        }
    }

    fn check_rejoin_time(&mut self, replica: usize, facts: &LoopPeriod, context: &mut Context) {
        let Some(timer) = self.rejoins[replica] else { return };
        let is_stalled = facts.is_missed || self.has_recent_alarm(facts.period);
        let is_excused = self.is_recovering() || is_stalled && self.may_have_unverifiable_commit(facts.condition);
        if timer.undisturbed_count >= REJOIN_PERIODS_MAX && !is_excused && !self.reported.contains(replica) {
            self.reported = self.reported.add_replica(replica);
            let elapsed = facts.period - timer.started_at;
            let detail = format_args!("replica {replica} has not signed a timely output after {elapsed} periods");
            context.report_absence(Check::RejoinTime, facts.period, detail);
        }
    }
}
