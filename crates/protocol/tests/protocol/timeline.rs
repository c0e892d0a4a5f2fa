//! The owner of a timeline and its followers, under clock steps, restarts, delay and a liar.

use crate::fixture::{TIMING, create_clock, create_settings};
use quorumloop_protocol::{Clock, FenceGuard, FollowerKind, Replica, TimelineFollower, TimelineOwner};
use quorumloop_wire::{ClockMessage, NUMBER_MAX, Period, REPLICA_COUNT, Time};

const START: Period = 10_000_000;
const PERIOD: Time = TIMING.period_ns;
const HOUR: Time = 2_000_000 * PERIOD;
/// Node indexes that follow the replicas'.
const SENSOR: usize = REPLICA_COUNT;
const ACTUATOR: usize = REPLICA_COUNT + 1;

struct Shard {
    true_clock: Clock,
    clock_errors: [Time; ACTUATOR + 1],
    owner: TimelineOwner,
    followers: [TimelineFollower; SENSOR + 1],
    log_period: Period,
    /// Replaces each request of replica 3.
    lie: Option<ClockMessage>,
    delay: Time,
    /// The arrival time, the follower, whether the message is a request, and the message.
    messages: Vec<(Time, usize, bool, ClockMessage)>,
}

fn create_follower(node: usize) -> TimelineFollower {
    TimelineFollower::new(TIMING, if node == SENSOR { FollowerKind::Sensor } else { FollowerKind::Replica(1) })
}

impl Shard {
    fn start() -> Self {
        let clock = create_clock(START, 0);
        let mut shard = Self {
            true_clock: clock,
            clock_errors: [0; _],
            owner: TimelineOwner::new(&create_settings(), clock),
            followers: std::array::from_fn(create_follower),
            log_period: 0,
            lie: None,
            delay: TIMING.delay_bound_ns,
            messages: Vec::new(),
        };
        shard.run_periods(20);
        shard
    }

    fn read_wall_clock(&self, node: usize) -> Clock {
        Clock { now: self.true_clock.now + self.clock_errors[node], ..self.true_clock }
    }

    fn restart_node(&mut self, node: usize) {
        match node {
            ACTUATOR => self.owner = TimelineOwner::new(&create_settings(), self.read_wall_clock(node)),
            _ => self.followers[node] = create_follower(node),
        }
    }

    /// Each node's shard time minus true time.
    fn get_offsets(&mut self) -> [Time; ACTUATOR + 1] {
        std::array::from_fn(|node| {
            let wall = self.read_wall_clock(node);
            let clock = match node {
                ACTUATOR => self.owner.convert_clock(wall),
                _ => self.followers[node].convert_clock(wall),
            };
            clock.now - self.true_clock.now
        })
    }

    fn run_periods(&mut self, period_count: Period) {
        let step = TIMING.delay_bound_ns;
        for _ in 0..period_count * PERIOD / step {
            self.true_clock = Clock { now: self.true_clock.now + step, monotonic: self.true_clock.monotonic + step };
            self.exchange_messages();
        }
    }

    fn exchange_messages(&mut self) {
        let (now, owner_wall) = (self.true_clock.now, self.read_wall_clock(ACTUATOR));
        let arrived: Vec<_> = self.messages.extract_if(.., |(arrives_at, ..)| *arrives_at <= now).collect();
        for (_, node, is_request, message) in arrived {
            if !is_request {
                let wall = self.read_wall_clock(node);
                self.followers[node].store_message(0, &message, wall);
                continue;
            }
            if node != SENSOR {
                self.owner.store_report(node, &self.lie.filter(|_| node == 3).unwrap_or(message), owner_wall);
            }
            let clock = self.owner.convert_clock(owner_wall);
            let answer = self.owner.create_answer(&message, clock);
            self.messages.extend(answer.map(|answer| (now + self.delay, node, false, answer)));
        }
        let clock = self.owner.convert_clock(owner_wall);
        let announcement = self.owner.take_announcement(clock);
        for node in 0..=SENSOR {
            let wall = self.read_wall_clock(node);
            let clock = self.followers[node].convert_clock(wall);
            let request = self.followers[node].take_request(clock, || self.log_period).map(|(_, request)| request);
            self.messages.extend(request.map(|request| (now + self.delay, node, true, request)));
            self.messages.extend(announcement.map(|message| (now + self.delay, node, false, message)));
        }
    }
}

#[test]
fn a_backward_step_by_whole_periods_of_any_clocks_changes_no_timeline() {
    for stepped_nodes in 0..1 << (ACTUATOR + 1) {
        let mut shard = Shard::start();
        shard.clock_errors = std::array::from_fn(|node| -HOUR * (stepped_nodes >> node & 1));
        assert_eq!(shard.get_offsets(), [0; _], "stepped_nodes={stepped_nodes:b}");
        shard.run_periods(40);
        assert_eq!(shard.get_offsets(), [0; _], "stepped_nodes={stepped_nodes:b}");
    }
}

#[test]
fn a_forward_step_moves_the_timeline_for_good_only_if_two_replicas_make_it() {
    for stepped_nodes in 0..1_i64 << (ACTUATOR + 1) {
        let mut shard = Shard::start();
        shard.clock_errors = std::array::from_fn(|node| HOUR * (stepped_nodes >> node & 1));
        shard.run_periods(2);
        shard.clock_errors = [0; _];
        shard.run_periods(2);
        let expected = if (stepped_nodes & 0b1111).count_ones() >= 2 { HOUR } else { 0 };
        assert_eq!(shard.get_offsets(), [expected; _], "stepped_nodes={stepped_nodes:b}");
    }
}

#[test]
fn after_a_common_step_by_part_of_a_period_all_nodes_have_one_timeline() {
    for step in (-40..=40).map(|twentieths| twentieths * PERIOD / 20) {
        let mut shard = Shard::start();
        shard.clock_errors = [step; _];
        shard.run_periods(2);
        // Ticks that still differ matter only if they cost misses.
        (0..16).for_each(|_| shard.owner.note_miss());
        shard.run_periods(2);
        let offsets = shard.get_offsets();
        assert_eq!(offsets, [offsets[ACTUATOR]; _], "step={step}");
        assert!((-PERIOD / 4..=step.max(PERIOD)).contains(&offsets[ACTUATOR]), "step={step}: {offsets:?}");
    }
}

#[test]
fn clocks_that_disagree_by_parts_of_a_period_do_not_drive_the_timeline_on() {
    for (spacing, delay) in (1..40).flat_map(|twentieths| [0, PERIOD].map(|delay| (twentieths * PERIOD / 20, delay))) {
        let mut shard = Shard::start();
        shard.clock_errors = [0, 1, 2, 3, 0, 2].map(|factor| -factor * spacing);
        (shard.delay, shard.lie) = (delay, Some(ClockMessage { time: 2 << 60, token: 1, ..ClockMessage::default() }));
        shard.run_periods(200);
        assert!(shard.get_offsets().iter().all(|&offset| offset < 2 * PERIOD), "spacing={spacing}, delay={delay}");
    }
}

#[test]
fn one_replica_cannot_move_the_timeline() {
    let (past, future) = (ClockMessage { token: 1, ..ClockMessage::default() }, TIMING.get_tick(2 * START));
    let lies = [
        past,
        ClockMessage { time: future, ..past },
        ClockMessage { time: future, shift: future / 2, ..past },
        ClockMessage { log_period: 2 * START, ..past },
        ClockMessage { time: NUMBER_MAX, shift: NUMBER_MAX, log_period: NUMBER_MAX, ..past },
    ];
    for lie in lies {
        let mut shard = Shard::start();
        shard.lie = Some(lie);
        shard.run_periods(40);
        shard.restart_node(ACTUATOR);
        shard.run_periods(40);
        assert_eq!(shard.get_offsets(), [0; _], "{lie:?}");
    }
}

#[test]
fn a_restarted_node_learns_the_timeline_even_from_delayed_messages() {
    for node in 0..=ACTUATOR {
        let mut shard = Shard::start();
        shard.clock_errors = [-HOUR; _];
        shard.run_periods(2);
        // The actuator node applies setpoints, so a delay must not leave it behind.
        shard.delay = if node == ACTUATOR { 5 * PERIOD } else { PERIOD / 2 };
        shard.restart_node(node);
        shard.run_periods(12);
        assert_eq!(shard.get_offsets(), [0; _], "node={node}");
    }
}

#[test]
fn an_owner_that_starts_ahead_moves_the_timeline_only_once() {
    let mut shard = Shard::start();
    shard.clock_errors[ACTUATOR] = HOUR;
    for _ in 0..3 {
        shard.restart_node(ACTUATOR);
        shard.run_periods(20);
        assert_eq!(shard.get_offsets(), [HOUR; _]);
    }
}

#[test]
fn after_a_restart_of_all_nodes_the_timeline_passes_the_saved_logs() {
    let mut shard = Shard::start();
    (shard.clock_errors, shard.log_period) = ([-HOUR; _], START);
    (0..=ACTUATOR).for_each(|node| shard.restart_node(node));
    shard.run_periods(3);
    let offsets = shard.get_offsets();
    assert_eq!(offsets, [offsets[ACTUATOR]; _]);
    assert!((1_500_000_000..2_500_000_000).contains(&offsets[ACTUATOR]), "{offsets:?}");
}

#[test]
fn old_or_slow_messages_do_not_move_a_follower() {
    let mut shard = Shard::start();
    shard.delay = 100 * PERIOD;
    shard.run_periods(150);
    let old_messages = shard.messages.clone();
    assert!(old_messages.iter().any(|&(_, _, is_request, _)| !is_request));
    (shard.delay, shard.clock_errors) = (TIMING.delay_bound_ns, [HOUR; _]);
    shard.run_periods(2);
    (shard.delay, shard.clock_errors) = (7 * PERIOD, [0; _]);
    for _ in 0..200 {
        shard.messages.extend(&old_messages);
        shard.run_periods(1);
        assert_eq!(shard.get_offsets(), [HOUR; _]);
    }
}

#[test]
fn a_new_process_stays_fenced_until_the_actuator_or_two_unshifted_peers_confirm_its_clock() {
    for is_actuator_heard in [false, true] {
        let (settings, clock) = (&create_settings(), create_clock(START, 0));
        let replica = Replica::new(settings, 0..1, 0, 0, |_, state| state.fill(0), clock);
        let (mut guard, mut follower) = (FenceGuard::new(settings, clock), create_follower(0));
        let (_, request) = follower.take_request(clock, || 0).unwrap();
        guard.note_peer(3, true, clock.now, clock);
        guard.note_peer(2, true, clock.now + 2 * PERIOD, clock);
        for period in START + 1..START + 10 {
            assert!(guard.needs_renewal(&follower, create_clock(period, 0), &replica));
        }
        let clock = create_clock(START + 10, 0);
        match is_actuator_heard {
            true => follower.store_message(0, &ClockMessage { time: clock.now, ..request }, clock),
            false => guard.note_peer(1, true, clock.now, clock),
        }
        assert!(guard.needs_renewal(&follower, clock, &replica));
        assert!(!guard.needs_renewal(&follower, create_clock(START + 11, 0), &replica));
        // The peers' word was for the clock before this step.
        for period in START + 12..START + 15 {
            let clock = Clock { now: TIMING.get_tick(period - 5), ..create_clock(period, 0) };
            assert!(guard.needs_renewal(&follower, clock, &replica) || is_actuator_heard);
        }
    }
}

#[test]
fn with_several_actuators_a_new_process_needs_most_of_them_or_one_and_two_peers() {
    for (answer_count, peer_count, is_fenced) in [(2, 1, true), (0, 3, true), (3, 0, false), (1, 2, false)] {
        let (settings, clock) = (&create_settings(), create_clock(START, 0));
        let mut guard = FenceGuard::new(settings, clock);
        let replica = Replica::new(settings, 0..1, 0, 0, |_, state| state.fill(0), clock);
        let mut follower = TimelineFollower::new(TIMING, FollowerKind::Replica(5));
        let (_, request) = follower.take_request(clock, || 0).unwrap();
        (0..answer_count).for_each(|index| follower.store_message(index, &request, clock));
        // An answer that is ahead confirms nothing.
        follower.store_message(4, &ClockMessage { time: clock.now + HOUR, ..request }, clock);
        (1..=peer_count).for_each(|peer| guard.note_peer(peer, false, clock.now, clock));
        let renewals =
            (START + 1..START + 12).map(|period| guard.needs_renewal(&follower, create_clock(period, 0), &replica));
        assert_eq!(Vec::from_iter(renewals).pop(), Some(is_fenced), "{answer_count} answers, {peer_count} peers");
    }
}
