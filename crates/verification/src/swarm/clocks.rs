//! The nodes' wall clocks, and the production timeline on top of them.
//!
//! Clock messages flow only in the scenarios that step several clocks. In the others a replica uses its wall clock, as
//! it does beside an actuator node that keeps no timeline.

use super::process::Process;
use super::scenario::NetworkFault;
use super::schedule::{ACTUATOR, HOP, NODE_COUNT, SENSOR, Schedule};
use crate::random::Random;
use quorumloop_protocol::{Clock, FenceGuard, FollowerKind, TimelineFollower, TimelineOwner};
use quorumloop_wire::{ClockMessage, NUMBER_MAX, REPLICA_COUNT, ReplicaSet, Time};
use std::collections::BTreeMap;

/// Monotonic clocks count from here, so that confusing the two clocks has a visible effect.
pub const MONOTONIC_ORIGIN: Time = 1_234_567_890_123;

/// The sender and the recipient, one of which is the actuator.
type Route = (usize, usize);

pub struct Clocks<'a> {
    schedule: &'a Schedule<'a>,
    random: Random,
    pub errors: [Time; NODE_COUNT],
    owner: TimelineOwner,
    /// By node. Empty if no clock messages flow.
    followers: Vec<TimelineFollower>,
    /// By replica: the guard of a restarted process, and the offset of the last clock reading that the process got.
    guards: [Option<FenceGuard>; REPLICA_COUNT],
    offsets: [Option<Time>; REPLICA_COUNT],
    /// By arrival time, then in order of creation.
    messages: BTreeMap<(Time, u64), (Route, ClockMessage)>,
    message_count: u64,
    /// These hear nothing from the actuator while the faults last.
    cut_replicas: ReplicaSet,
    /// The most by which any node's timeline has been ahead of true time.
    pub shift_max: Time,
}

fn create_follower(schedule: &Schedule, node: usize) -> TimelineFollower {
    let kind = if node == SENSOR { FollowerKind::Sensor } else { FollowerKind::Replica(1) };
    TimelineFollower::new(schedule.settings.timing, kind)
}

pub fn read_true_clock(schedule: &Schedule, node: usize, now: Time) -> Clock {
    Clock { now: now + schedule.clock_offsets[node], monotonic: now - MONOTONIC_ORIGIN }
}

impl<'a> Clocks<'a> {
    /// Every follower has had an answer before the first fault.
    pub fn new(schedule: &'a Schedule) -> Self {
        let (now, mut random) = (schedule.started_at, Random::new(schedule.seed.rotate_left(17)));
        let actuator_clock = read_true_clock(schedule, ACTUATOR, now);
        let mut owner = TimelineOwner::new(&schedule.settings, actuator_clock);
        let start_follower = |node| {
            let (mut follower, clock) = (create_follower(schedule, node), read_true_clock(schedule, node, now));
            let (_, request) = follower.take_request(clock, || 0).expect("a new follower has a request");
            follower.store_message(0, &ClockMessage { time: actuator_clock.now, ..request }, clock);
            if node != SENSOR {
                owner.store_report(node, &request, actuator_clock);
            }
            follower
        };
        let followers = (0..=SENSOR).filter(|_| schedule.scenario.has_timeline()).map(start_follower).collect();
        let cut_replicas = match (schedule.scenario.has_cut_actuator, random.draw_chance(30)) {
            (true, _) => ReplicaSet::ALL,
            (false, true) => ReplicaSet::from_replica(schedule.roles[1]),
            (false, false) => ReplicaSet::EMPTY,
        };
        Self {
            schedule,
            random,
            errors: [0; _],
            owner,
            followers,
            guards: Default::default(),
            offsets: [None; _],
            messages: BTreeMap::new(),
            message_count: 0,
            cut_replicas,
            shift_max: 0,
        }
    }

    fn read_wall_clock(&self, node: usize, now: Time) -> Clock {
        let clock = read_true_clock(self.schedule, node, now);
        Clock { now: clock.now + self.errors[node], ..clock }
    }

    /// Returns the clock that the node's state machines get.
    pub fn read_clock(&mut self, node: usize, now: Time) -> Clock {
        let wall = self.read_wall_clock(node, now);
        match self.followers.get_mut(node) {
            Some(follower) => follower.convert_clock(wall),
            None if node == ACTUATOR => self.owner.convert_clock(wall),
            None => wall,
        }
    }

    /// Returns how far clock steps have put the node's timeline from true time. It is 0 if no clock messages flow.
    pub fn read_shift(&mut self, node: usize, now: Time) -> Time {
        if self.followers.is_empty() {
            return 0;
        }
        self.read_clock(node, now).now - read_true_clock(self.schedule, node, now).now
    }

    /// Returns the first clock reading of the node's new process.
    pub fn restart_node(&mut self, node: usize, now: Time) -> Clock {
        let wall = self.read_wall_clock(node, now);
        if node == ACTUATOR {
            self.owner = TimelineOwner::new(&self.schedule.settings, wall);
        } else if let Some(follower) = self.followers.get_mut(node) {
            *follower = create_follower(self.schedule, node);
            (self.guards[node], self.offsets[node]) = (Some(FenceGuard::new(&self.schedule.settings, wall)), None);
        }
        wall
    }

    /// A Byzantine replica claims that its timeline is its wall clock, which is what misleads a restarted peer.
    pub fn note_packet(&mut self, sender: usize, recipient: usize, now: Time) {
        if sender == SENSOR || self.guards[recipient].is_none() {
            return;
        }
        let is_byzantine = self.schedule.find_byzantine_replica() == Some(sender);
        let sent_at = if is_byzantine { 0 } else { self.read_clock(sender, now).now };
        let clock = self.read_clock(recipient, now);
        let may_be_shifted = self.guards[sender].as_ref().is_some_and(FenceGuard::may_be_shifted);
        if is_byzantine || (self.followers[sender].get_shift() == 0 && !may_be_shifted) {
            self.guards[recipient].iter_mut().for_each(|guard| guard.note_peer(sender, true, sent_at, clock));
        }
    }

    /// Does what the engine does before a visit stores its input.
    pub fn prepare_process(&mut self, replica: usize, process: &mut Process, clock: Clock) {
        let Some(follower) = self.followers.get(replica) else { return };
        let guard = self.guards[replica].as_mut();
        if self.offsets[replica].replace(clock.get_offset()) != Some(clock.get_offset()) {
            process.replica.keep_fences(clock, guard.as_deref().map(FenceGuard::get_guarded_loops).unwrap_or_default());
        }
        process.replica.set_clock(clock, &mut process.outbox);
        if let Some(guard) = guard
            && guard.needs_renewal(follower, clock, &process.replica)
        {
            process.replica.renew_fences(guard.get_guarded_loops());
        }
    }

    pub fn get_due_time(&self) -> Time {
        self.messages.first_key_value().map_or(Time::MAX, |(key, _)| key.0)
    }

    /// Delivers and sends the messages that are due, and wakes the processes whose timeline has moved.
    pub fn exchange_messages(&mut self, now: Time, processes: &mut [Option<Process>; REPLICA_COUNT]) {
        if self.followers.is_empty() {
            return;
        }
        while let Some(entry) = self.messages.first_entry().filter(|entry| entry.key().0 <= now) {
            let (route, message) = entry.remove();
            self.deliver_message(now, route, message);
        }
        let clock = self.read_clock(ACTUATOR, now);
        let announcement = self.owner.take_announcement(clock);
        for node in 0..=SENSOR {
            announcement.inspect(|&message| self.send_message(now, (ACTUATOR, node), message));
            let (clock, process) = (self.read_clock(node, now), processes.get_mut(node).and_then(Option::as_mut));
            let log_period = process.as_ref().map_or(0, |process| process.replica.get_log_period());
            let is_running = process.as_ref().map_or(node == SENSOR, |process| process.paused_until <= now);
            if let Some(process) = process.filter(|_| self.offsets[node] != Some(clock.get_offset())) {
                process.wake_at = now;
            }
            let is_byzantine = self.schedule.find_byzantine_replica() == Some(node);
            let follower = Some(&mut self.followers[node]).filter(|_| is_running || is_byzantine);
            if let Some((_, request)) = follower.and_then(|follower| follower.take_request(clock, || log_period)) {
                let request = if is_byzantine { self.falsify_request(request) } else { request };
                self.send_message(now, (node, ACTUATOR), request);
            }
            self.shift_max = self.shift_max.max(self.read_shift(node, now));
        }
    }

    fn falsify_request(&mut self, request: ClockMessage) -> ClockMessage {
        let mut falsify = |number: i64| self.random.draw_item(&[number, 0, number + number / 8, NUMBER_MAX]);
        let (time, shift) = (falsify(request.time), falsify(request.shift));
        ClockMessage { time, shift, log_period: falsify(self.schedule.first_period), ..request }
    }

    fn deliver_message(&mut self, now: Time, (sender, recipient): Route, message: ClockMessage) {
        let wall = self.read_wall_clock(recipient, now);
        if recipient != ACTUATOR {
            return self.followers[recipient].store_message(0, &message, wall);
        }
        if sender != SENSOR {
            self.owner.store_report(sender, &message, wall);
        }
        let clock = self.owner.convert_clock(wall);
        self.owner.create_answer(&message, clock).inspect(|&answer| self.send_message(now, (ACTUATOR, sender), answer));
    }

    /// While a network fault lasts, a message may be lost, or arrive twice and late.
    fn send_message(&mut self, now: Time, route: Route, message: ClockMessage) {
        let is_faulty = self.schedule.scenario.network_fault != NetworkFault::None && now < self.schedule.faults_end_at;
        let copy_count = if is_faulty { self.random.draw_item(&[0, 1, 1, 2]) } else { 1 };
        for _ in (0..copy_count).filter(|_| !is_faulty || !self.cut_replicas.iter().any(|replica| replica == route.1)) {
            let is_late = is_faulty && self.random.draw_chance(30);
            let delay = self.random.draw_number(1..=if is_late { 7 * self.schedule.get_period_ns() } else { HOP / 2 });
            self.message_count += 1;
            self.messages.insert((now + delay, self.message_count), (route, message));
        }
    }
}
