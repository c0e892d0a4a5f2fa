//! The event loop of one schedule. An `index` argument selects one of the simulated loops.

mod effects;
mod faults;

use super::adversary::{Adversary, SystemView};
use super::clocks::{Clocks, read_true_clock};
use super::control_loop::ControlLoop;
use super::outbox::Job;
use super::outcome::{Maxima, Outcome};
use super::packet::Packet;
use super::process::Process;
use super::scenario::Expectation;
use super::schedule::{ACTUATOR, Fault, HOP, SENSOR, Schedule};
use crate::Violation;
use crate::proposal::{ABSENT, get_readings};
use crate::random::Random;
use crate::violation::check_property;
use quorumloop_protocol::Action;
use quorumloop_wire::{Period, REPLICA_COUNT, Sample, Time};
use std::collections::BTreeMap;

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
use trace;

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
            is_correct.then(|| Process::start_voting(schedules, replica, clock, random.fork_generator()))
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
            if true_period < this.schedule.first_period + 2 {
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

    fn poll_process(&mut self, replica: usize) -> Result<(), Violation> {
        let (now, clock) = (self.now, self.clocks.read_clock(replica, self.now));
        let Some(process) = self.processes[replica].as_mut().filter(|process| process.get_due_time() <= now) else {
            return Ok(());
        };
        self.clocks.prepare_process(replica, process, now);
        process.poll_replica(now, clock);
        check_property!(process.get_due_time() > now, "future wake time", "replica={replica}, clock={clock:?}");
        let (effects, jobs) =
            (std::mem::take(&mut process.outbox.effects), std::mem::take(&mut process.outbox.started_jobs));
        let state_events = std::mem::take(&mut process.outbox.state_events);
        self.visit_loops(|this, index| {
            let process = this.processes[replica].as_ref().expect("the replica runs");
            this.loops[index].check_replica(replica, &process.replica)
        })?;

        let mut send_count = self.draw_stall(replica, effects.len());
        for (index, effect) in effects {
            self.apply_effect(index, replica, effect, &mut send_count)
                .map_err(|violation| self.attribute_violation(index, violation))?;
        }
        for (index, event) in state_events {
            let safety = &mut self.loops[index].safety;
            let result = safety.durability.check_event(replica, event, safety.liars);
            result.map_err(|violation| self.attribute_violation(index, violation))?;
        }
        jobs.into_iter().for_each(|(delay, job)| self.push_event(now + delay, Event::Completion(replica, job)));
        (0..self.loops.len())
            .for_each(|index| self.run_adversary(index, |adversary, view| adversary.poll_timers(view)));
        let noisy_index = self.random.draw_index(self.loops.len());
        self.run_adversary(noisy_index, |adversary, view| adversary.send_noise(view));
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
