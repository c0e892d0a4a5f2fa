//! The event loop of one schedule.

use super::adversary::{Adversary, SystemView};
use super::clocks::{Clocks, MONOTONIC_ORIGIN, read_true_clock};
use super::early_votes::EarlyVoteTraffic;
use super::liveness::LivenessChecker;
use super::network::Network;
use super::packet::{Class, LOOP_ID, Packet, find_observation};
use super::process::{Effect, Job, Process};
use super::safety::SafetyChecker;
use super::scenario::NodeFault;
use super::schedule::{ACTUATOR, Fault, HOP, NODE_COUNT, SENSOR, Schedule};
use super::sensors::Sensors;
use super::{Ending, Outcome};
use crate::Violation;
use crate::proposal::{ABSENT, get_readings};
use crate::random::Random;
use crate::violation::check_property;
use quorumloop_protocol::{Action, Actuator, Replica, RestartCause};
use quorumloop_wire::{CheckpointId, Kind, Period, REPLICA_COUNT, ReplicaSet, Sample, Time};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

enum Event {
    Tick(Period),
    Arrival(usize, Packet),
    Completion(usize, Job),
    Fault(Fault),
}

macro_rules! trace {
    ($simulation:expr, $($text:tt)+) => {
        if $simulation.is_tracing {
            let timing = $simulation.schedule.settings.timing;
            let (period, phase) = (timing.get_period($simulation.now), $simulation.now % timing.period_ns);
            println!("{period}+{:.6} {}", phase as f64 / HOP as f64, format_args!($($text)+));
        }
    };
}

pub struct Simulation<'a> {
    schedule: &'a Schedule<'a>,
    is_tracing: bool,
    random: Random,
    now: Time,
    /// By time, then in order of creation.
    events: BTreeMap<(Time, u64), Event>,
    event_count: u64,
    clocks: Clocks<'a>,
    /// None for a crashed or Byzantine replica.
    processes: [Option<Process<'a>>; REPLICA_COUNT],
    /// The replicas that have had a reason to stop voting.
    disrupted: ReplicaSet,
    actuator: Actuator,
    actuator_due_at: Time,
    sensors: Sensors<'a>,
    network: Network<'a>,
    early_traffic: EarlyVoteTraffic,
    adversary: Option<Adversary<'a>>,
    /// The adversary while it controls no replica.
    evicted_adversary: Option<Adversary<'a>>,
    safety: SafetyChecker<'a>,
    liveness: LivenessChecker<'a>,
    ending: Option<Ending>,
    packet_hash: u64,
}

impl<'a> Simulation<'a> {
    pub fn new(schedule: &'a Schedule, is_tracing: bool) -> Self {
        let (mut random, now) = (Random::new(schedule.seed), schedule.started_at);
        let byzantine = schedule.find_byzantine_replica();
        let processes = std::array::from_fn(|index| {
            let clock = read_true_clock(schedule, index, now);
            (Some(index) != byzantine).then(|| Process::start_voting(schedule, index, clock, random.fork()))
        });
        let mut simulation = Self {
            schedule,
            is_tracing,
            now,
            events: BTreeMap::new(),
            event_count: 0,
            clocks: Clocks::new(schedule),
            processes,
            disrupted: ReplicaSet::EMPTY,
            actuator: Actuator::new(&schedule.settings, read_true_clock(schedule, ACTUATOR, now)),
            actuator_due_at: now,
            sensors: Sensors::new(schedule, random.fork()),
            network: Network::new(schedule, random.fork()),
            early_traffic: EarlyVoteTraffic::new(schedule),
            adversary: byzantine.map(|index| Adversary::new(schedule, index, random.fork())),
            evicted_adversary: None,
            safety: SafetyChecker::new(schedule),
            liveness: LivenessChecker::new(schedule),
            ending: None,
            packet_hash: 0,
            random,
        };
        schedule.faults.iter().for_each(|&(time, fault)| simulation.push_event(time, Event::Fault(fault)));
        simulation.push_tick(schedule.first_period);
        simulation
    }

    /// Every node reads all input of an instant before it applies a rule.
    pub fn run_to_end(mut self) -> Result<Outcome, Violation> {
        let Schedule { settings, roles, clock_offsets, step_duration_max, .. } = self.schedule;
        trace!(self, "roles={roles:?} offsets={clock_offsets:?} step_ns={step_duration_max} {settings:?}");
        trace!(self, "faults end in period {}", settings.timing.get_period(self.schedule.faults_end_at));
        loop {
            while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let event = entry.remove();
                self.handle_event(event)?;
            }
            self.clocks.exchange_messages(self.now, &mut self.processes);
            for replica in 0..REPLICA_COUNT {
                self.poll_process(replica)?;
            }
            self.poll_actuator()?;
            if let Some(ending) = self.ending {
                let period_count = settings.timing.get_period(self.now) - self.schedule.first_period;
                return Ok(Outcome {
                    ending,
                    period_count,
                    packet_hash: self.packet_hash,
                    maxima: self.liveness.maxima,
                });
            }
            let due_times = self.processes.iter().flatten().map(Process::get_due_time);
            let next_event_at = self.events.first_key_value().map(|(key, _)| key.0);
            self.now = due_times
                .chain(next_event_at)
                .fold(self.actuator_due_at.min(self.clocks.get_due_time()), Time::min)
                .max(self.now);
        }
    }

    fn push_event(&mut self, time: Time, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    fn push_tick(&mut self, period: Period) {
        let time = self.schedule.settings.timing.get_tick(period) - self.schedule.clock_offsets[SENSOR];
        self.push_event(time, Event::Tick(period));
    }

    fn handle_event(&mut self, event: Event) -> Result<(), Violation> {
        match event {
            Event::Tick(period) => return self.start_period(period),
            Event::Fault(fault) => self.inject_fault(fault),
            Event::Arrival(ACTUATOR, vote) => {
                self.safety.record_vote(&vote);
                let clock = self.clocks.read_clock(ACTUATOR, self.now);
                _ = self.actuator.store_vote(vote.sender, &vote.decode_vote(), clock);
                self.actuator_due_at = self.now;
            }
            Event::Arrival(replica, packet) => {
                self.clocks.note_packet(packet.sender, replica, self.now);
                trace!(self, "receive to={replica} {packet:?}");
                self.processes[replica].iter_mut().for_each(|process| process.receive_packet(self.now, packet.clone()));
            }
            Event::Completion(_, Job::Verify(_, bytes)) if !self.safety.verify_certificate(&bytes) => {}
            Event::Completion(replica, job) => {
                if let Some(process) = &mut self.processes[replica] {
                    process.finished_jobs.push(job);
                }
            }
        }
        Ok(())
    }

    fn start_period(&mut self, true_period: Period) -> Result<(), Violation> {
        self.push_tick(true_period + 1);
        let [sensor_shift, period_shift] =
            [SENSOR, ACTUATOR].map(|node| self.clocks.read_shift(node, self.now) / self.schedule.get_period_ns());
        let (period, frames) = (true_period + sensor_shift, self.sensors.draw_frames());
        // A source sends the same frames if its timeline returns to a period.
        let frames = *self.safety.frames.entry(period).or_insert(frames);
        for (source, frames) in frames.iter().enumerate() {
            for (replica, frame) in frames.iter().enumerate().filter(|(_, frame)| frame.variant != ABSENT) {
                let sample = Sample { loop_id: LOOP_ID, period, source, values: get_readings(frame.variant) };
                let packet = Packet::new(Kind::Frames, None, SENSOR, |bytes| sample.encode(bytes));
                let delay = self.sensors.draw_send_delay() + frame.lateness;
                self.send_packet(replica, &packet, delay);
            }
        }
        if true_period < self.schedule.first_period + 2 {
            return Ok(());
        }
        let running = ReplicaSet::from_predicate(|replica| self.processes[replica].is_some());
        let is_healthy = |process: &Process| process.replica.is_voting() && !process.outbox.corrupts_steps;
        let are_all_voting = self.processes.iter().flatten().all(is_healthy);
        let (health, was_repaired) = ((are_all_voting, self.may_stall()), self.liveness.is_repair_due);
        self.liveness.period_shift = period_shift;
        self.ending =
            self.liveness.check_period(self.now, true_period + period_shift - 2, running, health, &self.safety)?;
        if self.liveness.is_repair_due && !was_repaired {
            self.inject_fault(Fault::RepairByzantine);
        }
        Ok(())
    }

    fn may_stall(&self) -> bool {
        let replicas = self.processes.each_ref().map(|process| process.as_ref().map(|process| &process.replica));
        let restarted = ReplicaSet::from_predicate(|i| replicas[i].is_some_and(Replica::has_forgotten_votes));
        let heads = replicas.map(|replica| replica.map(|replica| replica.get_head().0));
        self.schedule.scenario.may_withhold_frames() && self.safety.epochs.has_unverifiable_commit(heads, restarted)
    }

    fn inject_fault(&mut self, fault: Fault) {
        trace!(self, "fault {fault:?}");
        match fault {
            Fault::Crash(replica) => self.processes[replica] = None,
            Fault::Restart(replica) => self.restart_process(replica),
            Fault::Pause { replica, until } => {
                self.processes[replica].iter_mut().for_each(|process| process.paused_until = until);
            }
            Fault::StepClock { node, error } => {
                self.clocks.errors[node] = error;
                self.disrupted = self.disrupted.iter().chain((node < REPLICA_COUNT).then_some(node)).collect();
            }
            Fault::CorruptSteps(replica) | Fault::FailSteps(replica) => {
                let outbox = &mut self.processes[replica].as_mut().expect("the affected replica runs").outbox;
                let is_failure = matches!(fault, Fault::FailSteps(_));
                (outbox.fails_steps, outbox.corrupts_steps) = (is_failure, !is_failure);
                self.disrupted = self.disrupted.add_replica(replica);
            }
            Fault::RestartActuator => {
                self.actuator = Actuator::new(&self.schedule.settings, self.clocks.restart_node(ACTUATOR, self.now));
                self.liveness.record_actuator_restart();
                if self.schedule.scenario.has_timeline() {
                    // A move of the timeline that only one replica has heard of is taken back.
                    self.disrupted = ReplicaSet::ALL;
                }
            }
            Fault::RepairByzantine => {
                let Some(replica) = self.processes.iter().position(Option::is_none) else { return };
                let (clock, random) = (self.clocks.restart_node(replica, self.now), self.random.fork());
                let process = Process::start_from_first_checkpoint(self.schedule, replica, clock, random);
                (self.evicted_adversary, self.processes[replica]) = (self.adversary.take(), Some(process));
                self.disrupted = self.disrupted.add_replica(replica);
                self.safety.record_restart(replica);
                let period = self.schedule.settings.timing.get_period(self.now);
                self.safety.repaired_in = self.safety.repaired_in.min(period);
            }
            // A replica counts as faulty until it has caught up.
            Fault::TurnByzantine(_) if self.processes.iter().flatten().any(|x| x.replica.has_forgotten_votes()) => {}
            Fault::TurnByzantine(replica) => {
                self.adversary = self.evicted_adversary.take().map(|adversary| adversary.move_to(replica));
                (self.processes[replica], self.safety.liars) = (None, self.safety.liars.add_replica(replica));
                self.events.retain(|_, event| !matches!(event, Event::Completion(owner, _) if *owner == replica));
            }
            Fault::ExpectRejoin(replica) => self.liveness.expect_rejoin(self.now, replica),
        }
    }

    /// The old process loses its jobs, and stops between any two sends of its last broadcasts.
    fn restart_process(&mut self, replica: usize) {
        let clock = self.clocks.restart_node(replica, self.now);
        self.processes[replica].iter_mut().for_each(|process| process.restart(clock));
        self.disrupted = self.disrupted.add_replica(replica);
        self.safety.record_restart(replica);
        self.events.retain(|_, event| match event {
            Event::Completion(owner, _) => *owner != replica,
            Event::Arrival(_, packet) if packet.kind == Kind::EarlyOutputs => true,
            Event::Arrival(_, packet) => packet.sender != replica || self.random.draw_chance(50),
            _ => true,
        });
    }

    fn hash_packet(&mut self, recipient: usize, packet: &Packet) {
        let route = (self.now as u64) << 8 | (packet.sender * NODE_COUNT + recipient) as u64;
        self.packet_hash = xxh3_64_with_seed(&packet.bytes, self.packet_hash ^ route);
    }

    fn send_packet(&mut self, recipient: usize, packet: &Packet, extra_delay: Time) {
        self.hash_packet(recipient, packet);
        if recipient == ACTUATOR || self.processes[recipient].is_some() {
            for delay in self.network.draw_delays(self.now, recipient, packet).into_iter().flatten() {
                self.push_event(self.now + delay + extra_delay, Event::Arrival(recipient, packet.clone()));
            }
        }
    }

    fn poll_process(&mut self, replica: usize) -> Result<(), Violation> {
        let (now, clock) = (self.now, self.clocks.read_clock(replica, self.now));
        let Some(process) = self.processes[replica].as_mut().filter(|process| process.get_due_time() <= now) else {
            return Ok(());
        };
        self.clocks.prepare_process(replica, process, clock);
        process.poll(now, clock);
        check_property!(process.wake_at > now, "future wake time", "replica={replica}, clock={clock:?}");
        let (effects, (head, head_period)) = (std::mem::take(&mut process.outbox.effects), process.replica.get_head());
        let (early_vote, suspects) = (process.take_early_vote(), process.replica.get_suspects());
        let voters = process.replica.get_voters();
        let may_stop_voting = self.disrupted.contains(replica) || self.schedule.scenario.allows_new_epoch();
        check_property!(voters.contains(replica) || may_stop_voting, "keeps voting", "replica={replica}");
        self.safety.check_head(replica, head, head_period)?;
        self.safety.check_suspects(replica, suspects)?;

        let mut send_count = self.draw_stall(replica, effects.len());
        for effect in effects {
            self.apply_effect(replica, effect, &mut send_count)?;
        }
        if let Some(vote) = early_vote {
            check_property!(voters.contains(replica), "no early vote before rejoin", "{vote:?}");
            self.send_early_vote(vote);
        }
        self.run_adversary(|adversary, view| adversary.poll_timers(view));
        Ok(())
    }

    fn send_early_vote(&mut self, vote: Packet) {
        self.hash_packet(ACTUATOR, &vote);
        trace!(self, "send to=actuator {vote:?}");
        let byzantine = self.adversary.as_ref().map(|adversary| adversary.index);
        for (delay, packet) in self.early_traffic.draw_arrivals(vote, byzantine) {
            self.push_event(self.now + delay, Event::Arrival(ACTUATOR, packet));
        }
    }

    /// May pause the replica. Returns how many packets it sends before that.
    fn draw_stall(&mut self, replica: usize, effect_count: usize) -> usize {
        let rested_at = self.now - 2 * self.schedule.get_period_ns();
        let is_stalling = self.schedule.scenario.node_fault == NodeFault::Stalls
            && self.now + 20 * HOP < self.schedule.faults_end_at
            && self.processes.iter().flatten().all(|process| process.paused_until < rested_at)
            && self.random.draw_chance(4);
        if !is_stalling {
            return usize::MAX;
        }
        let until = self.now + self.random.draw_number(HOP / 2..=20 * HOP);
        self.inject_fault(Fault::Pause { replica, until });
        self.random.draw_index(3 * effect_count + 1)
    }

    fn apply_effect(&mut self, replica: usize, effect: Effect, send_count: &mut usize) -> Result<(), Violation> {
        match effect {
            Effect::Send(recipients, packet) => {
                trace!(self, "send to={recipients:?} {packet:?}");
                self.inspect_packet(&packet)?;
                let paused_until = self.processes[replica].as_ref().map_or(0, |process| process.paused_until);
                for recipient in recipients.iter() {
                    self.send_packet(recipient, &packet, if *send_count == 0 { paused_until - self.now } else { 0 });
                    *send_count = send_count.saturating_sub(1);
                }
                self.run_adversary(|adversary, view| adversary.observe_packet(view, recipients, &packet));
            }
            Effect::Vote(vote) => {
                self.send_packet(ACTUATOR, &vote, 0);
                self.run_adversary(|adversary, view| adversary.observe_vote(view, &vote));
            }
            Effect::Start(delay, job) => self.push_event(self.now + delay, Event::Completion(replica, job)),
            Effect::Claimed(proposal) => self.safety.check_frames(proposal)?,
            Effect::Executed(executed) => {
                trace!(self, "execute replica={replica} {executed:?}");
                self.safety.check_execution(self.now + self.clocks.shift_max, replica, executed)?;
                self.liveness.record_execution(self.now, replica, executed);
            }
            Effect::Carried(executed) => {
                trace!(self, "carry replica={replica} {executed:?}");
                self.safety.check_frames(executed.proposal)?;
                self.safety.epochs.record_carried_step(executed);
            }
            Effect::Installed(checkpoint, state_hash) => {
                trace!(self, "install replica={replica} {checkpoint:?}");
                self.safety.epochs.check_installation(checkpoint, state_hash)?;
                self.liveness.record_advance(self.now, replica);
            }
            Effect::Restarted(cause) => {
                trace!(self, "restart replica={replica} cause={cause:?}");
                let is_expected = match self.schedule.scenario.node_fault {
                    NodeFault::Corruption => cause == RestartCause::StateDiverged,
                    NodeFault::FailedSteps => cause == RestartCause::StepFailed,
                    _ => cause == RestartCause::ClockSteppedBack,
                } && self.disrupted.contains(replica);
                check_property!(is_expected, "no needless restart", "replica={replica}, cause={cause:?}");
                self.safety.record_restart(replica);
            }
            Effect::Stalled => self.liveness.record_alarm(self.now),
        }
        Ok(())
    }

    fn inspect_packet(&mut self, packet: &Packet) -> Result<(), Violation> {
        let sender = packet.sender;
        if packet.kind == Kind::Messages
            && matches!(packet.class, Some(Class::Observation | Class::Prepare | Class::Commit))
        {
            self.safety.epochs.record_message(sender, &packet.decode_message());
        }
        match packet.class {
            Some(Class::Signature) => self.safety.record_signature(sender, packet.decode_checkpoint()),
            Some(Class::Observation) => {
                let message = packet.decode_message();
                let slot = CheckpointId { epoch: message.epoch, slot: message.slot };
                let value = find_observation(&message.body).expect("the packet is an observation");
                let is_common_step = matches!(self.schedule.scenario.node_fault, NodeFault::CommonClockStep(_));
                let has_true_clock = is_common_step || self.clocks.errors[sender] == 0;
                self.safety.check_observation(sender, slot, value, has_true_clock)?;
            }
            Some(Class::Status) => {
                let is_stall = self.schedule.scenario.node_fault == NodeFault::Stalls;
                check_property!(!is_stall, "no recovery ballot after a stall", "{packet:?}");
            }
            _ => {}
        }
        Ok(())
    }

    /// The adversary's packets bypass the network: each arrives when the adversary chooses.
    fn run_adversary(&mut self, act: impl FnOnce(&mut Adversary, &SystemView)) {
        let Some(adversary) = &mut self.adversary else { return };
        let replicas = self.processes.each_ref().map(|process| process.as_ref().map(|process| &process.replica));
        let shift = self.clocks.read_shift(ACTUATOR, self.now);
        act(adversary, &SystemView { now: self.now + shift, replicas, history: &self.safety });
        for (time, recipient, packet) in std::mem::take(&mut adversary.outbox) {
            self.push_event(time - shift, Event::Arrival(recipient, packet));
        }
    }

    fn poll_actuator(&mut self) -> Result<(), Violation> {
        if self.now < self.actuator_due_at {
            return Ok(());
        }
        let clock = self.clocks.read_clock(ACTUATOR, self.now);
        let true_time = self.now + self.schedule.clock_offsets[ACTUATOR] + self.clocks.read_shift(ACTUATOR, self.now);
        while let Some(action) = self.actuator.poll_action(clock) {
            trace!(self, "actuator {action:?}");
            match action {
                Action::Apply { epoch, period, setpoints, voters } => {
                    self.safety.check_application(true_time, epoch, period, setpoints, voters)?;
                    self.liveness.check_device_call(self.now, period)?;
                    self.liveness.record_application(period, true_time);
                }
                Action::SignalMiss { first_period, period_count } => {
                    self.liveness.check_device_call(self.now, first_period)?;
                    (first_period..first_period + period_count).for_each(|period| self.liveness.record_miss(period));
                }
            }
        }
        self.actuator_due_at = self.actuator.get_wake_time(clock) + MONOTONIC_ORIGIN;
        check_property!(self.actuator_due_at > self.now, "future wake time", "actuator, clock={clock:?}");
        Ok(())
    }
}
