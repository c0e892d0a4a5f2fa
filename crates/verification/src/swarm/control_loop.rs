//! What each simulated loop has of its own: sensors, links, an adversary, an actuator and the checkers.

use super::adversary::Adversary;
use super::clocks::{Clocks, read_true_clock};
use super::early_votes::EarlyVoteTraffic;
use super::liveness::LivenessChecker;
use super::network::Network;
use super::outcome::Ending;
use super::packet::{Class, Packet};
use super::process::Process;
use super::safety::SafetyChecker;
use super::scenario::NodeFault;
use super::schedule::{ACTUATOR, HOP, MONOTONIC_ORIGIN, Schedule};
use super::sensors::Sensors;
use crate::Violation;
use crate::random::Random;
use crate::violation::check_property;
use quorumloop_protocol::{Action, Actuator, DEADLOCK_PERIODS, RESUMED_STALL_PERIODS, Replica, RestartCause};
use quorumloop_wire::{Body, Period, REPLICA_COUNT, ReplicaSet, SlotId, Time};

pub struct ControlLoop<'a> {
    pub schedule: &'a Schedule<'a>,
    /// The replicas that have had a reason to stop voting.
    pub disrupted: ReplicaSet,
    /// The consecutive periods in which three correct replicas have had an unverifiable commit, and the fourth was down.
    deadlock_periods: Period,
    pub actuator: Actuator,
    pub actuator_due_at: Time,
    pub sensors: Sensors<'a>,
    pub network: Network<'a>,
    pub early_traffic: EarlyVoteTraffic,
    pub adversary: Option<Adversary<'a>>,
    /// The adversary while it controls no replica.
    pub evicted_adversary: Option<Adversary<'a>>,
    pub safety: SafetyChecker<'a>,
    pub liveness: LivenessChecker<'a>,
    /// Once this is set, the loop is checked for safety until the shard's other loops have ended too.
    pub ending: Option<Ending>,
}

impl<'a> ControlLoop<'a> {
    pub fn new(schedule: &'a Schedule) -> Self {
        let (mut random, now) = (Random::new(schedule.seed), schedule.started_at);
        Self {
            schedule,
            disrupted: ReplicaSet::EMPTY,
            deadlock_periods: 0,
            actuator: Actuator::new(&schedule.settings, read_true_clock(schedule, ACTUATOR, now - HOP)),
            actuator_due_at: now,
            sensors: Sensors::new(schedule, random.fork_generator()),
            network: Network::new(schedule),
            early_traffic: EarlyVoteTraffic::new(schedule),
            adversary: schedule
                .find_byzantine_replica()
                .map(|index| Adversary::new(schedule, index, random.fork_generator())),
            evicted_adversary: None,
            safety: SafetyChecker::new(schedule),
            liveness: LivenessChecker::new(schedule),
            ending: None,
        }
    }

    pub fn record_restart(&mut self, replica: usize) {
        self.disrupted = self.disrupted.add_replica(replica);
        self.safety.record_restart(replica);
    }

    /// Judges `period`, which has ended on every correct clock. `schedule_index` is that of this loop.
    pub fn check_period(
        &mut self,
        now: Time,
        period: Period,
        processes: &[Option<Process>; REPLICA_COUNT],
        schedule_index: usize,
    ) -> Result<(), Violation> {
        let index = self.schedule.loop_index;
        let replicas = processes.each_ref().map(|process| process.as_ref().map(|process| &process.replica));
        let running = ReplicaSet::from_predicate(|replica| replicas[replica].is_some());
        let is_healthy = |process: &Process| {
            process.replica.is_voting(index) && !process.outbox.loops[schedule_index].corrupts_steps
        };
        let restarted =
            ReplicaSet::from_predicate(|i| replicas[i].is_some_and(|replica| replica.has_forgotten_votes(index)));
        let heads = replicas.map(|replica| replica.map(|replica| replica.get_head(index)));
        let open_slots =
            heads.map(|head| head.map(|(head, previous_period)| SlotId { epoch: head.epoch, previous_period }));
        let has_unverifiable_commit = self.schedule.scenario.may_withhold_frames()
            && self.safety.epochs.has_unverifiable_commit(open_slots, restarted);
        let may_stall = has_unverifiable_commit && self.adversary.is_some();
        self.deadlock_periods = if has_unverifiable_commit && !may_stall { self.deadlock_periods + 1 } else { 0 };
        if self.deadlock_periods > RESUMED_STALL_PERIODS + DEADLOCK_PERIODS {
            self.liveness.has_deadlocked = true;
            self.safety.epochs.record_deadlock();
        }
        // A loop that has ended can still deadlock, and is still checked for safety.
        if self.ending.is_none() {
            let health = (processes.iter().flatten().all(is_healthy), may_stall);
            self.ending = self.liveness.check_period(now, period, running, health, &self.safety)?;
        }
        Ok(())
    }

    /// Applies after each poll of `replica`.
    pub fn check_replica(&mut self, replica_index: usize, replica: &Replica) -> Result<(), Violation> {
        let (is_voting, (head, period)) =
            (replica.is_voting(self.schedule.loop_index), replica.get_head(self.schedule.loop_index));
        let may_stop_voting = self.disrupted.contains(replica_index) || self.schedule.scenario.allows_new_epoch();
        check_property!(is_voting || may_stop_voting, "keeps voting", "replica={replica_index}");
        self.safety.check_head(replica_index, head, period)
    }

    pub fn check_restart(&mut self, replica: usize, cause: RestartCause) -> Result<(), Violation> {
        let is_expected = match self.schedule.scenario.node_fault {
            NodeFault::Corruption => cause == RestartCause::StateDiverged,
            NodeFault::FailedSteps => cause == RestartCause::StepFailed,
            _ => cause == RestartCause::ClockSteppedBack,
        } && self.disrupted.contains(replica);
        check_property!(is_expected, "no needless restart", "replica={replica}, cause={cause:?}");
        self.safety.record_restart(replica);
        Ok(())
    }

    /// Applies to each packet that a correct replica sends. `has_true_clock` is false if the sender's time may be wrong.
    pub fn check_packet(&mut self, packet: &Packet, has_true_clock: bool) -> Result<(), Violation> {
        let (sender, node_fault) = (packet.sender, self.schedule.scenario.node_fault);
        match packet.class {
            Some(Class::Signature) => self.safety.check_signature(sender, packet.decode_checkpoint())?,
            Some(Class::Fetch) => {
                if let Body::Report(report) = packet.decode_message().body {
                    self.safety.durability.record_certificate(sender, report.certified);
                }
            }
            Some(Class::Observation | Class::Prepare | Class::Commit) => {
                let message = packet.expand_message();
                self.safety.epochs.record_message(sender, &message);
                if let Body::Prepare(0, value) = message.body {
                    self.safety.check_observation(sender, message.slot, value, has_true_clock)?;
                }
            }
            Some(Class::Status) => {
                check_property!(node_fault != NodeFault::Stalls, "no recovery ballot after a stall", "{packet:?}");
            }
            _ => {}
        }
        Ok(())
    }

    /// `true_time` is the actuator's time without the error of a clock step. `trace` gets each action.
    pub fn poll_actuator(
        &mut self,
        now: Time,
        clocks: &Clocks,
        true_time: Time,
        trace: impl Fn(&Action),
    ) -> Result<(), Violation> {
        let clock = clocks.read_clock(ACTUATOR, now);
        while let Some(action) = self.actuator.poll_action(clock) {
            trace(&action);
            match action {
                Action::Apply { epoch, period, setpoints, voters } => {
                    self.safety.check_application(true_time, epoch, period, setpoints, voters)?;
                    clocks.check_elapsed_time(period, voters, now)?;
                    self.liveness.check_device_call(now, period)?;
                    self.liveness.record_application(period, true_time);
                }
                Action::SignalMiss { first_period, period_count } => {
                    self.liveness.check_device_call(now, first_period)?;
                    (first_period..first_period + period_count).for_each(|period| self.liveness.record_miss(period));
                }
            }
        }
        self.actuator_due_at = self.actuator.get_wake_time(clock) + MONOTONIC_ORIGIN;
        check_property!(self.actuator_due_at > now, "future wake time", "actuator, clock={clock:?}");
        Ok(())
    }
}
