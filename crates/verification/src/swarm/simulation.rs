//! The event loop of one schedule. An `index` argument selects one of the simulated loops.

use super::adversary::{Adversary, SystemView};
use super::clocks::{Clocks, read_true_clock};
use super::control_loop::ControlLoop;
use super::outbox::Effect;
use super::packet::Packet;
use super::process::{Job, Process};
use super::scenario::{Expectation, NodeFault};
use super::schedule::{ACTUATOR, Fault, HOP, NODE_COUNT, SENSOR, Schedule};
use super::{Maxima, Outcome};
use crate::Violation;
use crate::proposal::{ABSENT, get_readings};
use crate::random::Random;
use crate::violation::check_property;
use quorumloop_protocol::{Action, Actuator};
use quorumloop_wire::{Kind, Period, REPLICA_COUNT, ReplicaSet, Sample, Time};
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

enum Event {
    Tick(Period),
    Arrival { index: usize, recipient: usize, packet: Packet },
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
    schedules: &'a [Schedule<'a>],
    /// The first of them, which has the faults of the nodes.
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
    loops: Vec<ControlLoop<'a>>,
    /// A stall has led to the restart of the faulty replica.
    is_repaired: bool,
    packet_hash: u64,
}

impl<'a> Simulation<'a> {
    pub fn new(schedules: &'a [Schedule], is_tracing: bool) -> Self {
        let schedule = &schedules[0];
        let (mut random, now) = (Random::new(!schedule.seed), schedule.started_at);
        let processes = std::array::from_fn(|replica| {
            let (clock, is_correct) =
                (read_true_clock(schedule, replica, now), Some(replica) != schedule.find_byzantine_replica());
            is_correct.then(|| Process::start_voting(schedules, replica, clock, random.fork()))
        });
        let mut simulation = Self {
            schedules,
            schedule,
            is_tracing,
            now,
            events: BTreeMap::new(),
            event_count: 0,
            clocks: Clocks::new(schedule),
            processes,
            loops: schedules.iter().map(ControlLoop::new).collect(),
            is_repaired: false,
            packet_hash: 0,
            random,
        };
        schedule.faults.iter().for_each(|&(time, fault)| simulation.push_event(time, Event::Fault(fault)));
        simulation.push_tick(schedule.first_period);
        simulation
    }

    /// Every node reads all input of an instant before it applies a rule.
    pub fn run_to_end(mut self) -> Result<Outcome, Violation> {
        let Schedule { settings, roles, clock_offsets, step_duration_max, loop_count, .. } = self.schedule;
        trace!(self, "roles={roles:?} offsets={clock_offsets:?} step_ns={step_duration_max} {settings:?}");
        for schedule in self.schedules {
            let (loop_id, last_period) = (schedule.get_loop_id(), settings.timing.get_period(schedule.faults_end_at));
            trace!(
                self,
                "loop={loop_id} loop_count={loop_count}: faults end in period {last_period}, {:?}", schedule.scenario
            );
        }
        loop {
            while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= self.now) {
                let event = entry.remove();
                self.handle_event(event)?;
            }
            if self.clocks.exchange_messages(self.now, &mut self.processes) {
                trace!(self, "timelines {:?}", self.clocks.list_shifts(self.now));
                for control_loop in &mut self.loops {
                    control_loop.actuator_due_at = self.now;
                    control_loop.network.clock_offsets =
                        std::array::from_fn(|node| self.clocks.read_tick_offset(node, self.now));
                }
            }
            (0..REPLICA_COUNT).try_for_each(|replica| self.poll_process(replica))?;
            self.visit_loops(Self::poll_actuator)?;
            if self.loops.iter().all(|control_loop| control_loop.ending.is_some()) {
                return Ok(self.create_outcome());
            }
            let due_times = self.processes.iter().flatten().map(Process::get_due_time);
            let due_times = due_times.chain(self.loops.iter().map(|control_loop| control_loop.actuator_due_at));
            let next_event_at = self.events.first_key_value().map(|(key, _)| key.0);
            self.now = due_times.chain(next_event_at).fold(self.clocks.get_due_time(), Time::min).max(self.now);
        }
    }

    fn create_outcome(&self) -> Outcome {
        let mut maxima = Maxima::default();
        let bounded_loops = self
            .loops
            .iter()
            .filter(|control_loop| control_loop.schedule.scenario.expectation != Expectation::Disturbed);
        bounded_loops.for_each(|control_loop| maxima.record_maxima(&control_loop.liveness.maxima));
        Outcome {
            ending: self
                .loops
                .iter()
                .filter_map(|control_loop| control_loop.ending)
                .max()
                .expect("every loop has ended"),
            period_count: self.schedule.settings.timing.get_period(self.now) - self.schedule.first_period,
            packet_hash: self.packet_hash,
            maxima,
        }
    }

    /// Adds the loop's id to a violation.
    fn attribute_violation(&self, index: usize, violation: Violation) -> Violation {
        Violation { detail: format!("loop={}, {}", self.schedules[index].get_loop_id(), violation.detail), ..violation }
    }

    fn visit_loops(
        &mut self,
        mut visit: impl FnMut(&mut Self, usize) -> Result<(), Violation>,
    ) -> Result<(), Violation> {
        (0..self.loops.len())
            .try_for_each(|index| visit(self, index).map_err(|violation| self.attribute_violation(index, violation)))
    }

    fn push_event(&mut self, time: Time, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), event);
    }

    fn push_tick(&mut self, period: Period) {
        let time = self.schedule.settings.timing.get_tick(period) - self.clocks.read_tick_offset(SENSOR, self.now);
        self.push_event(time, Event::Tick(period));
    }

    fn handle_event(&mut self, event: Event) -> Result<(), Violation> {
        match event {
            Event::Tick(period) => return self.start_period(period),
            Event::Fault(fault) => self.inject_fault(fault),
            Event::Arrival { index, recipient: ACTUATOR, packet } => {
                let (clock, control_loop) = (self.clocks.read_clock(ACTUATOR, self.now), &mut self.loops[index]);
                control_loop.safety.record_vote(&packet);
                if self.clocks.check_voter(packet.sender, packet.decode_vote().period, self.now) {
                    _ = control_loop.actuator.store_vote(packet.sender, &packet.decode_vote(), clock);
                }
                control_loop.actuator_due_at = self.now;
            }
            Event::Arrival { recipient, packet, .. } => {
                trace!(self, "receive to={recipient} {packet:?}");
                if let Some(process) = &mut self.processes[recipient] {
                    process.receive_packet(self.now, packet);
                }
            }
            Event::Completion(_, Job::Verify { schedule_index, certificate, .. })
                if !self.loops[schedule_index].safety.verify_certificate(&certificate) => {}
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
        let [sensor_shift, period_shift] = [SENSOR, ACTUATOR]
            .map(|node| self.schedule.settings.timing.round_to_periods(self.clocks.read_shift(node, self.now)));
        self.visit_loops(|this, index| {
            this.send_frames(index, true_period + sensor_shift);
            let control_loop = &mut this.loops[index];
            if true_period < this.schedule.first_period + 2 || control_loop.ending.is_some() {
                return Ok(());
            }
            control_loop.liveness.period_shift = period_shift;
            control_loop.check_period(this.now, true_period + period_shift - 2, &this.processes, index)
        })?;
        let is_repair_due = self.loops.iter().any(|control_loop| control_loop.liveness.is_repair_due);
        if is_repair_due && !std::mem::replace(&mut self.is_repaired, true) {
            self.loops.iter_mut().for_each(|control_loop| control_loop.liveness.record_repair());
            self.inject_fault(Fault::RepairByzantine);
        }
        Ok(())
    }

    fn send_frames(&mut self, index: usize, period: Period) {
        let (loop_id, frames) = (self.schedules[index].get_loop_id(), self.loops[index].sensors.draw_frames());
        // A source sends the same frames if its timeline returns to a period.
        let frames = *self.loops[index].safety.frames.entry(period).or_insert(frames);
        for (source, frames) in frames.iter().enumerate() {
            for (replica, frame) in frames.iter().enumerate().filter(|(_, frame)| frame.variant != ABSENT) {
                let sample = Sample { loop_id, period, source, values: get_readings(frame.variant) };
                let packet = Packet::from_sample(&sample);
                let delay = self.loops[index].sensors.draw_send_delay() + frame.lateness;
                self.send_packet(index, replica, &packet, delay);
            }
        }
    }

    fn disrupt_replicas(&mut self, replicas: ReplicaSet) {
        self.loops
            .iter_mut()
            .for_each(|control_loop| control_loop.disrupted = control_loop.disrupted.add_replicas(replicas));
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
                self.disrupt_replicas(ReplicaSet::from_predicate(|replica| replica == node));
            }
            Fault::CorruptSteps(replica) | Fault::FailSteps(replica) => {
                let outbox = &mut self.processes[replica].as_mut().expect("the affected replica runs").outbox;
                for (state, control_loop) in outbox.loops.iter_mut().zip(&mut self.loops) {
                    let node_fault = control_loop.schedule.scenario.node_fault;
                    (state.fails_steps, state.corrupts_steps) =
                        (node_fault == NodeFault::FailedSteps, node_fault == NodeFault::Corruption);
                    if state.fails_steps || state.corrupts_steps {
                        control_loop.disrupted = control_loop.disrupted.add_replica(replica);
                    }
                    if state.corrupts_steps {
                        control_loop.safety.corrupted = ReplicaSet::from_replica(replica);
                    }
                }
            }
            Fault::RestartActuator => {
                let clock = self.clocks.restart_node(ACTUATOR, self.now);
                for control_loop in &mut self.loops {
                    control_loop.actuator = Actuator::new(&self.schedule.settings, clock);
                    control_loop.liveness.record_actuator_restart();
                }
            }
            Fault::RepairByzantine => self.repair_replica(),
            Fault::TurnByzantine(replica) => self.turn_byzantine(replica),
            Fault::ExpectRejoin(replica) => {
                self.loops.iter_mut().for_each(|control_loop| control_loop.liveness.expect_rejoin(self.now, replica));
            }
        }
    }

    fn repair_replica(&mut self) {
        let Some(replica) = self.processes.iter().position(Option::is_none) else { return };
        let (clock, random) = (self.clocks.restart_node(replica, self.now), self.random.fork());
        self.processes[replica] = Some(Process::start_from_first_checkpoint(self.schedules, replica, clock, random));
        let period = self.schedule.settings.timing.get_period(self.now);
        for control_loop in &mut self.loops {
            control_loop.evicted_adversary = control_loop.adversary.take();
            control_loop.safety.repaired_in = control_loop.safety.repaired_in.min(period);
            control_loop.record_restart(replica);
        }
    }

    /// A repaired replica counts as faulty until it has caught up, so this does nothing before that.
    fn turn_byzantine(&mut self, replica: usize) {
        let is_behind = |process: &Process| {
            self.schedules.iter().any(|schedule| process.replica.has_forgotten_votes(schedule.loop_index))
        };
        if self.processes.iter().flatten().any(is_behind) {
            return;
        }
        for control_loop in &mut self.loops {
            control_loop.adversary = control_loop.evicted_adversary.take().map(|adversary| adversary.move_to(replica));
            control_loop.safety.liars = control_loop.safety.liars.add_replica(replica);
        }
        self.processes[replica] = None;
        self.events.retain(|_, event| !matches!(event, Event::Completion(owner, _) if *owner == replica));
    }

    /// The old process loses its jobs, and stops between any two sends of its last broadcasts.
    fn restart_process(&mut self, replica: usize) {
        let clock = self.clocks.restart_node(replica, self.now);
        self.processes[replica].iter_mut().for_each(|process| process.restart(clock));
        self.loops.iter_mut().for_each(|control_loop| control_loop.record_restart(replica));
        self.events.retain(|_, event| match event {
            Event::Completion(owner, _) => *owner != replica,
            Event::Arrival { packet, .. } if packet.kind == Kind::EarlyOutputs => true,
            Event::Arrival { packet, .. } => packet.sender != replica || self.random.draw_chance(50),
            _ => true,
        });
    }

    fn hash_packet(&mut self, recipient: usize, packet: &Packet) {
        let route = (self.now as u64) << 8 | (packet.sender * NODE_COUNT + recipient) as u64;
        self.packet_hash = xxh3_64_with_seed(&packet.bytes, self.packet_hash ^ route);
    }

    fn send_packet(&mut self, index: usize, recipient: usize, packet: &Packet, extra_delay: Time) {
        self.hash_packet(recipient, packet);
        if recipient == ACTUATOR || self.processes[recipient].is_some() {
            for delay in self.loops[index].network.draw_delays(self.now, recipient, packet).into_iter().flatten() {
                self.push_event(
                    self.now + delay + extra_delay,
                    Event::Arrival { index, recipient, packet: packet.clone() },
                );
            }
        }
    }

    fn poll_process(&mut self, replica: usize) -> Result<(), Violation> {
        let (now, clock) = (self.now, self.clocks.read_clock(replica, self.now));
        let Some(process) = self.processes[replica].as_mut().filter(|process| process.get_due_time() <= now) else {
            return Ok(());
        };
        self.clocks.prepare_process(replica, process, now);
        process.poll(now, clock);
        check_property!(process.get_due_time() > now, "future wake time", "replica={replica}, clock={clock:?}");
        let (effects, jobs) =
            (std::mem::take(&mut process.outbox.effects), std::mem::take(&mut process.outbox.started_jobs));
        self.visit_loops(|this, index| {
            let process = this.processes[replica].as_ref().expect("the replica runs");
            this.loops[index].check_replica(replica, &process.replica)
        })?;

        let mut send_count = self.draw_stall(replica, effects.len());
        for (index, effect) in effects {
            self.apply_effect(index, replica, effect, &mut send_count)
                .map_err(|violation| self.attribute_violation(index, violation))?;
        }
        jobs.into_iter().for_each(|(delay, job)| self.push_event(now + delay, Event::Completion(replica, job)));
        (0..self.loops.len())
            .for_each(|index| self.run_adversary(index, |adversary, view| adversary.poll_timers(view)));
        let noisy_index = self.random.draw_index(self.loops.len());
        self.run_adversary(noisy_index, |adversary, view| adversary.send_noise(view));
        Ok(())
    }

    fn send_early_vote(&mut self, index: usize, vote: Packet) -> Result<(), Violation> {
        let loop_index = self.schedules[index].loop_index;
        let is_voting =
            self.processes[vote.sender].as_ref().is_some_and(|process| process.replica.is_voting(loop_index));
        check_property!(is_voting, "no early vote before rejoin", "{vote:?}");
        self.hash_packet(ACTUATOR, &vote);
        trace!(self, "send to=actuator {vote:?}");
        let byzantine = self.loops[index].adversary.as_ref().map(|adversary| adversary.index);
        for (delay, packet) in self.loops[index].early_traffic.draw_arrivals(vote, byzantine) {
            self.push_event(self.now + delay, Event::Arrival { index, recipient: ACTUATOR, packet });
        }
        Ok(())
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

    fn apply_effect(
        &mut self,
        index: usize,
        replica: usize,
        effect: Effect,
        send_count: &mut usize,
    ) -> Result<(), Violation> {
        let (loop_id, control_loop) = (self.schedules[index].get_loop_id(), &mut self.loops[index]);
        match effect {
            Effect::Send(recipients, packet) => {
                trace!(self, "send to={recipients:?} {packet:?}");
                control_loop.check_packet(&packet, self.clocks.errors[replica])?;
                let paused_until = self.processes[replica].as_ref().map_or(0, |process| process.paused_until);
                for recipient in recipients.iter() {
                    self.send_packet(
                        index,
                        recipient,
                        &packet,
                        if *send_count == 0 { paused_until - self.now } else { 0 },
                    );
                    *send_count = send_count.saturating_sub(1);
                }
                self.run_adversary(index, |adversary, view| adversary.observe_packet(view, recipients, &packet));
            }
            Effect::Vote(vote) => {
                self.send_packet(index, ACTUATOR, &vote, 0);
                self.run_adversary(index, |adversary, view| adversary.observe_vote(view, &vote));
            }
            Effect::EarlyVote(vote) => self.send_early_vote(index, vote)?,
            Effect::Claimed(proposal) => {
                trace!(self, "step replica={replica} loop={loop_id} {proposal:?}");
                control_loop.safety.check_frames(proposal)?;
            }
            Effect::Executed(executed) => {
                trace!(self, "execute replica={replica} loop={loop_id} {executed:?}");
                control_loop.safety.check_execution(self.now + self.clocks.shift_max, replica, executed)?;
                control_loop.liveness.record_execution(self.now, replica, executed);
                if executed.is_output {
                    self.clocks.note_output(replica, executed.proposal.period, self.now);
                }
            }
            Effect::Carried(executed) => {
                trace!(self, "carry replica={replica} loop={loop_id} {executed:?}");
                control_loop.safety.check_frames(executed.proposal)?;
                control_loop.safety.epochs.record_carried_step(executed);
            }
            Effect::Installed(checkpoint, state_hash) => {
                trace!(self, "install replica={replica} loop={loop_id} {checkpoint:?}");
                control_loop.safety.epochs.check_installation(checkpoint, state_hash)?;
                control_loop.liveness.record_advance(self.now, replica);
            }
            Effect::Restarted(cause) => {
                trace!(self, "restart replica={replica} loop={loop_id} cause={cause:?}");
                control_loop.check_restart(replica, cause)?;
            }
            Effect::Stalled => control_loop.liveness.record_alarm(self.now),
        }
        Ok(())
    }

    /// The adversary's packets bypass the network: each arrives when the adversary chooses.
    fn run_adversary(&mut self, index: usize, act: impl FnOnce(&mut Adversary, &SystemView)) {
        let ControlLoop { schedule, adversary: Some(adversary), safety, .. } = &mut self.loops[index] else { return };
        let replicas = self.processes.each_ref().map(|process| process.as_ref().map(|process| &process.replica));
        let shift = self.clocks.read_shift(ACTUATOR, self.now);
        act(
            adversary,
            &SystemView { now: self.now + shift, loop_index: schedule.loop_index, replicas, history: safety },
        );
        for (time, recipient, packet) in std::mem::take(&mut adversary.outbox) {
            self.push_event(time - shift, Event::Arrival { index, recipient, packet });
        }
    }

    fn poll_actuator(&mut self, index: usize) -> Result<(), Violation> {
        if self.now < self.loops[index].actuator_due_at {
            return Ok(());
        }
        let loop_id = self.schedules[index].get_loop_id();
        let true_time = self.now + self.schedule.clock_offsets[ACTUATOR] + self.clocks.read_shift(ACTUATOR, self.now);
        let trace_action = |action: &Action| trace!(self, "actuator loop={loop_id} {action:?}");
        self.loops[index].poll_actuator(self.now, &self.clocks, true_time, trace_action)
    }
}
