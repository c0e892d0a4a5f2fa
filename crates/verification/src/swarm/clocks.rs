//! The nodes' wall clocks, and the production timeline on top of them.
//!
//! Clock messages flow only if `Scenario::has_timeline` is true. Otherwise a replica uses its wall clock, which
//! stands for a timeline that moves in any way, and the actuator the monotonic clock.

use super::process::Process;
use super::scenario::NetworkFault;
use super::schedule::{ACTUATOR, CLOCK_STEP_MAX, HOP, MONOTONIC_ORIGIN, NODE_COUNT, SENSOR, Schedule};
use crate::random::Random;
use crate::violation::{Violation, check_property};
use quorumloop_protocol::{Clock, FenceGuard, SavedTimeline, Timeline, TimelineRole, UsedPeriods};
use quorumloop_wire::{ClockMessage, NUMBER_MAX, Period, REPLICA_COUNT, ReplicaSet, Time};
use std::collections::BTreeMap;

/// The sender and the recipient.
type Route = (usize, usize);

pub struct Clocks<'a> {
    schedule: &'a Schedule<'a>,
    random: Random,
    pub errors: [Time; NODE_COUNT],
    /// By node. Empty if no clock messages flow.
    timelines: Vec<Timeline>,
    /// By replica: the guard of the process, and what its disk holds of the timeline.
    guards: Vec<FenceGuard>,
    saved_timelines: [SavedTimeline; REPLICA_COUNT],
    /// The replicas whose restarts erase their saved timeline.
    erased_replicas: ReplicaSet,
    /// Each restart of a replica is a boot of its host, which takes no time here.
    has_boots: bool,
    /// By period and replica: the timeline id of its output, and the simulation time of the tick.
    outputs: BTreeMap<(Period, usize), (u32, Time)>,
    /// By arrival time, then in order of creation.
    messages: BTreeMap<(Time, u64), (Route, ClockMessage)>,
    message_count: u64,
    /// These get no clock message while the faults last.
    cut_replicas: ReplicaSet,
    /// The most by which any node's timeline has been ahead of true time.
    pub shift_max: Time,
}

pub fn read_true_clock(schedule: &Schedule, node: usize, now: Time) -> Clock {
    Clock { now: now + schedule.clock_offsets[node], monotonic: now - MONOTONIC_ORIGIN }
}

impl<'a> Clocks<'a> {
    /// Every node has had an answer from each replica before the first fault.
    pub fn new(schedule: &'a Schedule) -> Self {
        let (now, mut random) = (schedule.started_at, Random::new(schedule.seed.rotate_left(17)));
        let cut_replicas = match (schedule.scenario.has_cut_clock_links, random.draw_chance(30)) {
            (true, _) => ReplicaSet::ALL,
            (false, true) => ReplicaSet::from_replica(schedule.roles[1]),
            (false, false) => ReplicaSet::EMPTY,
        };
        let mut clocks = Self {
            schedule,
            has_boots: random.draw_chance(50) || schedule.scenario.has_confirmed_boot,
            random,
            errors: [0; _],
            timelines: Vec::new(),
            guards: Vec::new(),
            saved_timelines: std::array::from_fn(|replica| SavedTimeline {
                period: schedule.first_period - 1,
                shift: 0,
                offset: Some(read_true_clock(schedule, replica, now).get_offset()),
            }),
            erased_replicas: ReplicaSet::EMPTY,
            outputs: BTreeMap::new(),
            messages: BTreeMap::new(),
            message_count: 0,
            cut_replicas,
            shift_max: 0,
        };
        if schedule.scenario.has_timeline() {
            let sent_at = now - 2 * HOP;
            clocks.timelines = (0..NODE_COUNT).map(|node| clocks.create_timeline(node, sent_at)).collect();
            (0..NODE_COUNT).for_each(|node| clocks.exchange_first_messages(node, sent_at));
            let create_guard = |node| FenceGuard::new(&clocks.timelines[node], read_true_clock(schedule, node, now));
            clocks.guards = (0..REPLICA_COUNT).map(create_guard).collect();
        }
        clocks
    }

    /// Each hop takes Δ, so the bounds include every node's clock.
    fn exchange_first_messages(&mut self, node: usize, sent_at: Time) {
        let [sent, answered, received] = [0, 1, 2].map(|hop_count| sent_at + hop_count * HOP);
        let wall = self.read_wall_clock(node, sent);
        let (recipients, request) = self.timelines[node].take_request(wall).expect("a new timeline has a request");
        for replica in recipients.iter() {
            let wall = self.read_wall_clock(replica, answered);
            let answer = self.timelines[replica].create_answer(&request, wall);
            let wall = self.read_wall_clock(node, received);
            self.timelines[node].store_message(replica, &answer, wall, UsedPeriods::default);
        }
    }

    fn create_timeline(&mut self, node: usize, now: Time) -> Timeline {
        let role = match node {
            SENSOR => TimelineRole::Sensor,
            ACTUATOR => TimelineRole::Actuator,
            replica => TimelineRole::Replica(replica),
        };
        let seed = (self.random.draw_number(0..=NUMBER_MAX) as u64) << 2;
        Timeline::new(&self.schedule.settings, role, self.read_wall_clock(node, now), seed, node as Period)
    }

    fn read_wall_clock(&self, node: usize, now: Time) -> Clock {
        let clock = read_true_clock(self.schedule, node, now);
        Clock { now: clock.now + self.errors[node], ..clock }
    }

    /// Returns the clock that the node's state machines get.
    pub fn read_clock(&self, node: usize, now: Time) -> Clock {
        let wall = self.read_wall_clock(node, now);
        match self.timelines.get(node) {
            Some(timeline) => timeline.convert_clock(wall),
            None if node == ACTUATOR => read_true_clock(self.schedule, node, now),
            None => wall,
        }
    }

    /// Returns how far the node's timeline is from its true clock. It is 0 if no clock messages flow.
    pub fn read_shift(&self, node: usize, now: Time) -> Time {
        let true_clock = read_true_clock(self.schedule, node, now);
        self.timelines.get(node).map_or(0, |timeline| timeline.convert_clock(true_clock).now - true_clock.now)
    }

    /// Returns how far the node's ticks are ahead of the nearest true ones.
    pub fn read_tick_offset(&self, node: usize, now: Time) -> Time {
        let (timing, shift) = (self.schedule.settings.timing, self.read_shift(node, now));
        self.schedule.clock_offsets[node] + shift - timing.round_to_periods(shift) * timing.period_ns
    }

    /// Returns each node's shift, and whether its timeline is tentative.
    pub fn list_shifts(&self, now: Time) -> Vec<(Time, bool)> {
        self.timelines
            .iter()
            .zip(0..)
            .map(|(timeline, node)| (self.read_shift(node, now), timeline.is_tentative()))
            .collect()
    }

    /// Returns the first clock reading of the node's new process.
    pub fn restart_node(&mut self, node: usize, now: Time) -> Clock {
        if !self.timelines.is_empty() {
            let (wall, mut timeline) = (self.read_wall_clock(node, now), self.create_timeline(node, now));
            if let Some(saved) = self.saved_timelines.get_mut(node) {
                if self.schedule.scenario.has_empty_disks && self.erased_replicas.add_replica(node).len() <= 2 {
                    (*saved, self.erased_replicas) = (SavedTimeline::default(), self.erased_replicas.add_replica(node));
                }
                if self.schedule.scenario.has_confirmed_boot {
                    self.cut_replicas = ReplicaSet::from_replica(node);
                }
                let offset = saved.offset.filter(|_| !self.has_boots);
                timeline.restore_saved_timeline(SavedTimeline { offset, ..*saved }, wall);
                if timeline.is_blank() && self.errors[node] == 0 && self.random.draw_chance(50) {
                    timeline.accept_synchronized_clock(wall);
                }
                self.guards[node] = FenceGuard::new(&timeline, timeline.convert_clock(wall));
            }
            self.timelines[node] = timeline;
        }
        self.read_clock(node, now)
    }

    /// Does what the engine does before a visit stores its input, and what its disk thread does.
    pub fn prepare_process(&mut self, replica: usize, process: &mut Process, now: Time) {
        let (wall, clock) = (self.read_wall_clock(replica, now), self.read_clock(replica, now));
        let Some(timeline) = self.timelines.get(replica) else { return };
        self.guards[replica].set_clock(timeline, clock, &mut process.replica, &mut process.outbox);
        let saved = &mut self.saved_timelines[replica];
        if !timeline.is_tentative() && (saved.offset != Some(clock.get_offset()) || self.random.draw_chance(1)) {
            let period = saved.period.max(process.replica.get_log_period());
            *saved = SavedTimeline { period, shift: clock.now - wall.now, offset: Some(clock.get_offset()) };
        }
    }

    pub fn note_output(&mut self, replica: usize, period: Period, now: Time) {
        if let Some(timeline) = self.timelines.get(replica) {
            let tick = self.schedule.settings.timing.get_tick(period) - (self.read_clock(replica, now).now - now);
            self.outputs.insert((period, replica), (timeline.get_id(), tick));
        }
    }

    /// True if the actuator counts the vote of `replica` for `period`.
    pub fn check_voter(&mut self, replica: usize, period: Period, now: Time) -> bool {
        let Some(current_id) = self.timelines.get(replica).map(Timeline::get_id) else { return true };
        let timeline_id = self.outputs.get(&(period, replica)).map_or(current_id, |&(id, _)| id);
        self.timelines[ACTUATOR].check_voter(replica, timeline_id, now - MONOTONIC_ORIGIN)
    }

    /// Judges an application by the time since the tick of its correct voters, whatever the actuator's clock shows.
    pub fn check_elapsed_time(&self, period: Period, voters: ReplicaSet, now: Time) -> Result<(), Violation> {
        let tick = voters.iter().filter_map(|voter| Some(self.outputs.get(&(period, voter))?.1)).max();
        let elapsed = now - tick.unwrap_or(now);
        check_property!(
            elapsed < self.schedule.get_period_ns() + HOP,
            "never late",
            "period={period}, elapsed={elapsed}"
        );
        Ok(())
    }

    pub fn get_due_time(&self) -> Time {
        self.messages.first_key_value().map_or(Time::MAX, |(key, _)| key.0)
    }

    /// Delivers and sends the messages that are due, and wakes the processes whose timeline has changed. Returns true
    /// if any has.
    pub fn exchange_messages(&mut self, now: Time, processes: &mut [Option<Process>; REPLICA_COUNT]) -> bool {
        if self.timelines.is_empty() {
            return false;
        }
        let old_ids: [_; NODE_COUNT] = std::array::from_fn(|node| self.timelines[node].get_id());
        let byzantine = self.schedule.find_byzantine_replica();
        let is_running = |node: usize, processes: &[Option<Process>]| match processes.get(node) {
            Some(process) => process.as_ref().map_or(byzantine == Some(node), |process| process.paused_until <= now),
            None => true,
        };
        while let Some(entry) = self.messages.first_entry().filter(|entry| entry.key().0 <= now) {
            let (route, message) = entry.remove();
            if is_running(route.1, processes) {
                self.deliver_message(now, route, message, processes.get(route.1).and_then(Option::as_ref));
            }
        }
        for node in (0..NODE_COUNT).filter(|&node| is_running(node, processes)).collect::<Vec<_>>() {
            let wall = self.read_wall_clock(node, now);
            if let Some(announcement) = self.timelines[node].take_announcement(wall) {
                processes[node].iter_mut().for_each(|process| process.wake_at = now);
                let recipients = (0..NODE_COUNT).filter(|&recipient| recipient != node);
                recipients.for_each(|recipient| self.send_message(now, (node, recipient), announcement));
            }
            if let Some((replicas, request)) = self.timelines[node].take_request(wall) {
                replicas.iter().for_each(|replica| self.send_message(now, (node, replica), request));
            }
            self.shift_max = self.shift_max.max(self.read_shift(node, now));
        }
        self.timelines.iter().map(Timeline::get_id).ne(old_ids)
    }

    fn deliver_message(
        &mut self,
        now: Time,
        (sender, recipient): Route,
        message: ClockMessage,
        process: Option<&Process>,
    ) {
        let wall = self.read_wall_clock(recipient, now);
        if message.is_request() {
            let answer = self.timelines[recipient].create_answer(&message, wall);
            return self.send_message(now, (recipient, sender), answer);
        }
        let get_used_periods = || process.map(|process| process.replica.get_used_periods()).unwrap_or_default();
        self.timelines[recipient].store_message(sender, &message, wall, get_used_periods);
    }

    fn falsify_answer(&mut self, now: Time, answer: ClockMessage) -> ClockMessage {
        if self.schedule.scenario.has_confirmed_boot {
            let time = (0..REPLICA_COUNT).map(|replica| self.read_clock(replica, now).now).fold(answer.time, Time::max);
            return ClockMessage { time, shift: answer.shift + time - answer.time, ..answer };
        }
        let error_max = self.random.draw_item(&[0, 0, 2 * HOP, 40 * HOP, CLOCK_STEP_MAX]);
        let [time_error, shift_error] = [(); 2].map(|()| self.random.draw_number(0..=2 * error_max) - error_max);
        let time = self.random.draw_item(&[answer.time + time_error, answer.time + time_error, 0, NUMBER_MAX]);
        let shift = self.random.draw_item(&[answer.shift + time_error, shift_error, Time::MIN, Time::MAX]);
        let token = answer.token - self.random.draw_item(&[0, 0, 0, 40 * HOP]).min(answer.token);
        ClockMessage { time, shift, token, is_tentative: self.random.draw_chance(20), ..answer }
    }

    /// While a network fault lasts, a message may be lost, or arrive twice and late.
    fn send_message(&mut self, now: Time, route: Route, message: ClockMessage) {
        let is_lie = self.schedule.find_byzantine_replica() == Some(route.0) && !message.is_request();
        let message = if is_lie { self.falsify_answer(now, message) } else { message };
        let is_faulty = self.schedule.scenario.network_fault != NetworkFault::None && now < self.schedule.faults_end_at;
        let copy_count = if is_faulty { self.random.draw_item(&[0, 1, 1, 2]) } else { 1 };
        // Δ covers the offset between two clocks as well.
        let delay_max = HOP - self.schedule.clock_offsets.iter().max().expect("there are nodes");
        let is_cut = self.cut_replicas.iter().any(|replica| replica == route.1)
            && !(self.schedule.scenario.has_confirmed_boot && message.is_request());
        for _ in (0..copy_count).filter(|_| !is_faulty || !is_cut) {
            let is_late = is_faulty && self.random.draw_chance(30);
            let delay =
                self.random.draw_number(1..=if is_late { 7 * self.schedule.get_period_ns() } else { delay_max.max(1) });
            self.message_count += 1;
            self.messages.insert((now + delay, self.message_count), (route, message));
        }
    }
}
