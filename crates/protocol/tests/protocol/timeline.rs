//! The timelines of a shard's nodes, under clock steps, restarts, lies and delayed messages.

use crate::fixture::{
    EPOCH, Node, PROOF, TIMING, create_certificate, create_checkpoint, create_clock, create_input, create_settings,
};
use quorumloop_protocol::{
    ANSWER_TIME_MAX, Clock, FenceGuard, LoopSet, Replica, START_TIME_MAX, SavedTimeline, Settings, Timeline,
    TimelineRole, UsedPeriods,
};
use quorumloop_wire::{
    Body, Checkpoint, CheckpointId, ClockMessage, Digest, EpochProposal, NUMBER_MAX, Period, Report, SlotId, SlotIndex,
    Status, Time,
};
use std::collections::VecDeque;
use std::ops::Range;

const START: Time = 1_800_000_000_000_000_000;
const SECOND: Time = 1_000_000_000;
const HOUR: Time = 3600 * SECOND;
/// From `START` to the year 2099.
const ABSURD_ERROR: Time = 2_270_000_000 * SECOND;
const PERIOD: Time = TIMING.period_ns;
const HOP: Time = TIMING.delay_bound_ns;
const SENSOR: usize = 4;
const ACTUATOR: usize = 5;
const NODE_COUNT: usize = 6;
const LIAR: usize = 3;

/// Times are true times.
struct Shard {
    now: Time,
    /// `None` for a node that is down.
    timelines: [Option<Timeline>; NODE_COUNT],
    wall_errors: [Time; NODE_COUNT],
    /// What the monotonic clock, and so the wall clock too, has gained.
    drifts: [Time; NODE_COUNT],
    /// The rate at which a time service adds to `drifts`, in parts per million, and what it has added.
    slews: [(Time, Time); NODE_COUNT],
    used_periods: [UsedPeriods; NODE_COUNT],
    /// By recipient.
    delays: [Time; NODE_COUNT],
    liar: usize,
    /// What `liar` adds to its time and its shift.
    lie: Time,
    /// Arrival time, sender and recipient.
    messages: VecDeque<(Time, usize, usize, ClockMessage)>,
    start_count: u64,
    /// The kernels report a bounded clock error, whether or not that is true.
    are_clocks_synchronized: bool,
}

impl Shard {
    fn start() -> Self {
        let mut shard = Self {
            now: START,
            timelines: Default::default(),
            wall_errors: [0; _],
            drifts: [0; _],
            slews: [(0, 0); _],
            used_periods: Default::default(),
            delays: [HOP / 4; _],
            liar: LIAR,
            lie: 0,
            messages: VecDeque::new(),
            start_count: 0,
            are_clocks_synchronized: true,
        };
        (0..NODE_COUNT).for_each(|node| shard.restart_node(node, SavedTimeline::default()));
        shard.run_periods(40);
        assert_eq!(shard.get_errors(), [Some(0); _]);
        shard
    }

    fn read_wall_clock(&self, node: usize) -> Clock {
        let now = self.now + self.drifts[node];
        Clock { now: now + self.wall_errors[node], monotonic: now - START + node as Time * HOUR }
    }

    fn get_timeline(&mut self, node: usize) -> &mut Timeline {
        self.timelines[node].as_mut().unwrap()
    }

    fn restart_node(&mut self, node: usize, saved: SavedTimeline) {
        let role = [TimelineRole::Replica(node), TimelineRole::Sensor, TimelineRole::Actuator][node.saturating_sub(3)];
        self.start_count += 1;
        let (wall, seed) = (self.read_wall_clock(node), self.start_count.wrapping_mul(0x9e37_79b9_7f4a_7c15));
        let timeline = self.timelines[node].insert(Timeline::new(&create_settings(), role, wall, seed, node as Period));
        if node < SENSOR {
            timeline.restore_saved_timeline(saved, wall);
            if self.are_clocks_synchronized && timeline.is_blank() {
                timeline.accept_synchronized_clock(wall);
            }
        }
    }

    /// Returns what the node's disk holds for a start after the next boot.
    fn save_timeline(&mut self, node: usize) -> SavedTimeline {
        let wall = self.read_wall_clock(node);
        let now = self.get_timeline(node).convert_clock(wall).now;
        SavedTimeline { period: TIMING.get_period(now), shift: now - wall.now, offset: None }
    }

    /// Returns each node's time minus true time, unless that is tentative.
    fn get_errors(&self) -> [Option<Time>; NODE_COUNT] {
        std::array::from_fn(|node| {
            let timeline = self.timelines[node].as_ref().filter(|timeline| !timeline.is_tentative())?;
            Some(timeline.convert_clock(self.read_wall_clock(node)).now - self.now)
        })
    }

    /// Returns the error that all running nodes have.
    #[track_caller]
    fn get_common_error(&self) -> Time {
        let errors = self.get_errors();
        assert!((0..NODE_COUNT).all(|node| self.timelines[node].is_none() || errors[node] == errors[0]), "{errors:?}");
        errors[0].unwrap()
    }

    fn send_message(&mut self, sender: usize, recipient: usize, mut message: ClockMessage) {
        if sender == self.liar {
            message.has_stored_timeline |= self.lie != 0;
            (message.time, message.shift) = ((message.time + self.lie).clamp(0, NUMBER_MAX), message.shift + self.lie);
        }
        self.messages.push_back((self.now + self.delays[recipient], sender, recipient, message));
    }

    fn run_periods(&mut self, period_count: Period) {
        for _ in 0..period_count * PERIOD / (HOP / 4) {
            self.now += HOP / 4;
            for node in 0..NODE_COUNT {
                let gain = self.slews[node].0 * HOP / 4 / 1_000_000;
                (self.drifts[node], self.slews[node].1) = (self.drifts[node] + gain, self.slews[node].1 + gain);
                let wall = self.read_wall_clock(node);
                if let Some(timeline) = self.timelines[node].as_mut().filter(|it| it.is_slew_check_due(wall)) {
                    timeline.store_clock_lead(self.slews[node].1, wall);
                }
            }
            let messages = std::mem::take(&mut self.messages).into_iter();
            let due_messages: VecDeque<_>;
            (due_messages, self.messages) = messages.partition(|message| message.0 <= self.now);
            for (_, sender, recipient, message) in due_messages {
                let (wall, used_periods) = (self.read_wall_clock(recipient), self.used_periods[recipient]);
                let Some(timeline) = &mut self.timelines[recipient] else { continue };
                if message.is_request() {
                    let answer = timeline.create_answer(&message, wall);
                    self.send_message(recipient, sender, answer);
                } else {
                    timeline.store_message(sender, &message, wall, || used_periods);
                }
            }
            for node in 0..NODE_COUNT {
                let wall = self.read_wall_clock(node);
                let Some(timeline) = &mut self.timelines[node] else { continue };
                let (announcement, request) = (timeline.take_announcement(wall), timeline.take_request(wall));
                for peer in (0..NODE_COUNT).filter(|&peer| peer != node) {
                    let request = request.filter(|(replicas, _)| replicas.iter().any(|replica| replica == peer));
                    let messages = announcement.into_iter().chain(request.map(|(_, request)| request));
                    messages.for_each(|message| self.send_message(node, peer, message));
                }
            }
        }
    }

    fn counts_votes(&mut self, replica: usize) -> bool {
        let (timeline_id, now) = (self.get_timeline(replica).get_id(), self.read_wall_clock(ACTUATOR).monotonic);
        self.get_timeline(ACTUATOR).check_voter(replica, timeline_id, now)
    }
}

#[test]
fn no_step_of_any_wall_clocks_moves_a_timeline() {
    for nodes in 1..1 << NODE_COUNT {
        for step in [HOP / 2, 3 * HOP, PERIOD, HOUR + 1234, ABSURD_ERROR, -HOP / 2, -SECOND, -HOUR - 1234] {
            let mut shard = Shard::start();
            shard.wall_errors = std::array::from_fn(|node| step * (nodes >> node & 1));
            shard.run_periods(70);
            assert_eq!(shard.get_common_error(), 0, "nodes={nodes:b}, step={step}");
        }
    }
}

#[test]
fn a_restarted_node_learns_the_exact_timeline_within_a_period() {
    for node in 0..NODE_COUNT {
        for step in [0, 3 * HOP, -SECOND, HOUR + 1234, ABSURD_ERROR] {
            let mut shard = Shard::start();
            shard.wall_errors = [step; _];
            shard.restart_node(node, SavedTimeline::default());
            assert_eq!(shard.get_errors()[node], None);
            shard.run_periods(1);
            assert_eq!(shard.get_common_error(), 0, "node={node}, step={step}");
        }
    }
}

#[test]
fn a_node_that_starts_with_a_wrong_clock_beside_a_liar_moves_no_other() {
    for node in (0..NODE_COUNT).filter(|&node| node != LIAR) {
        for error in [3 * HOP, -3 * HOP, HOUR, -HOUR, ABSURD_ERROR] {
            for lie in [0, error, -error / 2] {
                let mut shard = Shard::start();
                (shard.wall_errors[node], shard.lie) = (error, lie);
                shard.restart_node(node, SavedTimeline::default());
                shard.run_periods(100);
                let mut errors = shard.get_errors();
                assert!(errors[node].replace(0).is_some_and(|error| error.abs() <= HOP), "node={node}, {error}, {lie}");
                assert_eq!(errors, [Some(0); _], "node={node}, error={error}, lie={lie}");
            }
        }
    }
}

#[test]
fn one_replica_moves_no_timeline_even_while_another_is_down() {
    for lie in [2 * HOP, -2 * HOP, PERIOD, HOUR, -HOUR, NUMBER_MAX - START, -START] {
        for is_replica_down in [false, true] {
            let mut shard = Shard::start();
            shard.lie = lie;
            shard.timelines[2].take_if(|_| is_replica_down);
            shard.run_periods(200);
            assert_eq!(shard.get_common_error(), 0, "lie={lie}, is_replica_down={is_replica_down}");
        }
    }
}

#[test]
fn the_last_answer_of_a_failed_liar_expires() {
    let mut shard = Shard::start();
    shard.drifts[2] = HOUR;
    shard.run_periods(17);
    shard.timelines[2] = None;
    shard.run_periods(160);
    shard.lie = HOUR;
    shard.run_periods(100);
    assert_eq!(shard.get_common_error(), 0);

    // A replica whose clock has jumped corrects itself before it fails. The last answer of a liar stays false.
    let mut shard = Shard::start();
    shard.lie = HOUR;
    shard.run_periods(17);
    shard.timelines[LIAR] = None;
    shard.run_periods(160);
    shard.liar = 2;
    shard.run_periods(100);
    assert_eq!(shard.get_common_error(), 0);
}

#[test]
fn the_answers_of_successive_liars_do_not_add_up() {
    for (lie, gap_periods) in [HOUR, SECOND, -HOUR].into_iter().flat_map(|lie| [4, 10, 100].map(|gap| (lie, gap))) {
        let mut shard = Shard::start();
        shard.lie = lie;
        shard.run_periods(17);
        shard.timelines[LIAR] = None;
        shard.run_periods(gap_periods);
        shard.liar = 2;
        shard.run_periods(100);
        assert_eq!(shard.get_errors()[..3], [Some(0); 3], "lie={lie}, gap_periods={gap_periods}");
        assert!(shard.get_errors().iter().flatten().all(|error| error.abs() <= HOP), "{lie}, {gap_periods}");
    }
}

#[test]
fn no_answers_move_a_node_to_the_end_of_the_time_range() {
    let mut shard = Shard::start();
    shard.drifts[2..4].fill(NUMBER_MAX - START - 3 * SECOND);
    shard.run_periods(40);
    assert_eq!([0, 1, SENSOR, ACTUATOR].map(|node| shard.get_errors()[node]), [Some(0); 4]);
}

#[test]
fn two_replicas_that_boot_with_one_wrong_clock_follow_the_only_established_one() {
    for (error, is_restarted) in
        [HOUR, 10 * SECOND, -HOUR].into_iter().flat_map(|error| [(error, false), (error, true)])
    {
        let mut shard = Shard::start();
        let (saved, offset) = (shard.save_timeline(1), Some(shard.read_wall_clock(0).get_offset()));
        shard.now += 5 * SECOND;
        shard.timelines[3] = None;
        shard.wall_errors[1..3].fill(error);
        (1..3).for_each(|replica| shard.restart_node(replica, saved));
        if is_restarted {
            shard.restart_node(0, SavedTimeline { offset, ..saved });
        }
        shard.run_periods(150);
        let errors = shard.get_errors();
        assert!(errors[..3].iter().all(|error| error.is_some_and(|error| error.abs() <= HOP)), "{error}: {errors:?}");
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Start {
    KeptRunning,
    Restarted,
    Booted,
    /// The wall clock has lost an hour.
    BootedBehind,
}

/// Replica 3 stopped an hour ago, and the others have since counted that hour as 2 s. Replica 0 is down.
#[test]
fn a_replica_that_missed_a_backward_move_joins_its_two_peers() {
    let starts = [Start::KeptRunning, Start::Restarted, Start::Booted, Start::BootedBehind];
    let pairs = starts.into_iter().flat_map(|first| starts.map(|second| [first, second]));
    for peer_starts in pairs {
        let mut shard = Shard::start();
        let old_saved = shard.save_timeline(3);
        shard.now += 3 * SECOND;
        (shard.timelines[0], shard.wall_errors) = (None, [HOUR; _]);
        let offset = Some(shard.read_wall_clock(3).get_offset());
        shard.restart_node(3, SavedTimeline { offset, ..old_saved });
        for (start, replica) in peer_starts.into_iter().zip(1..).filter(|(start, _)| *start != Start::KeptRunning) {
            let saved = shard.save_timeline(replica);
            let offset = (start == Start::Restarted).then_some(shard.read_wall_clock(replica).get_offset() - HOUR);
            shard.wall_errors[replica] -= if start == Start::BootedBehind { HOUR } else { 0 };
            shard.restart_node(replica, SavedTimeline { offset, ..saved });
        }
        shard.run_periods(150);
        let errors = shard.get_errors();
        let is_common =
            |error: &Option<Time>| error.zip(errors[1]).is_some_and(|(own, first)| (own - first).abs() <= HOP);
        // Hosts that have booted take replica 3 for the only one that knows the time, unless another node does.
        let is_time_known = peer_starts.contains(&Start::KeptRunning) || peer_starts == [Start::Restarted; 2];
        let is_continuous = errors[1].is_some_and(|error| (-HOP..3 * SECOND).contains(&error));
        let message = format!("peer_starts={peer_starts:?}: {errors:?}");
        assert!(errors[1..4].iter().all(is_common) && (is_continuous || !is_time_known), "{message}");
    }
}

/// Replicas 1 and 2 boot after `outage` with `wall_error`. Replica 0 has not booted, and replica 3 is down.
#[track_caller]
fn assert_booted_pair_follows_third(outage: Time, wall_error: Time, is_third_restarted: bool) {
    let mut shard = Shard::start();
    let (saved, offset) = (shard.save_timeline(0), Some(shard.read_wall_clock(0).get_offset()));
    shard.now += outage;
    shard.timelines[3] = None;
    shard.wall_errors[1..3].fill(wall_error);
    if is_third_restarted {
        shard.restart_node(0, SavedTimeline { offset, ..saved });
    }
    (1..3).for_each(|replica| shard.restart_node(replica, saved));
    shard.run_periods(100);
    let errors = shard.get_errors();
    assert!(errors[..3].iter().all(|error| error.is_some_and(|error| error.abs() <= HOP)), "{errors:?}");
}

#[test]
fn two_replicas_that_boot_with_clocks_behind_follow_one_that_restarted_without_a_boot() {
    assert_booted_pair_follows_third(30 * SECOND, -HOUR, true);
}

#[test]
fn three_replicas_confirm_an_actuator_with_any_small_clock_error() {
    for twentieths in -40..40 {
        let mut shard = Shard::start();
        (shard.timelines[3], shard.drifts[0]) = (None, HOP * 2 / 5);
        shard.wall_errors[ACTUATOR] = twentieths * HOP / 20;
        shard.restart_node(ACTUATOR, SavedTimeline::default());
        shard.run_periods(4);
        assert!(shard.counts_votes(1), "twentieths={twentieths}");
    }
}

#[test]
fn a_device_node_ignores_a_wall_clock_past_the_time_range() {
    for node in [SENSOR, ACTUATOR] {
        let mut shard = Shard::start();
        shard.wall_errors[node] = NUMBER_MAX - START + HOUR;
        shard.restart_node(node, SavedTimeline::default());
        let wall = shard.read_wall_clock(node);
        assert!(shard.get_timeline(node).convert_clock(wall).now < NUMBER_MAX);
        shard.run_periods(2);
        assert!(shard.get_errors()[node].is_some_and(|error| error.abs() <= HOP), "node={node}");
    }
}

#[test]
fn a_replica_drops_the_clock_error_of_its_start_once_its_clock_is_corrected() {
    for error in [HOP * 7 / 10, -HOP * 7 / 10] {
        let mut shard = Shard::start();
        (shard.delays, shard.wall_errors[1]) = ([HOP * 3 / 4; _], error);
        shard.restart_node(1, SavedTimeline::default());
        shard.run_periods(10);
        assert_eq!(shard.get_errors()[1], Some(error));
        shard.wall_errors[1] = 0;
        shard.run_periods(20);
        assert_eq!(shard.get_common_error(), 0, "error={error}");
    }
}

/// Restarts `replicas` with the timeline that was saved `outage` earlier. `edit` runs before the restart.
fn restart_after_outage(replicas: Range<usize>, outage: Time, edit: impl FnOnce(&mut Shard)) -> Shard {
    let mut shard = Shard::start();
    let saved = shard.save_timeline(0);
    shard.now += outage;
    edit(&mut shard);
    replicas.for_each(|replica| shard.restart_node(replica, saved));
    shard
}

#[test]
fn a_replica_that_boots_with_a_correct_clock_stays_with_the_established_one() {
    let mut shard = restart_after_outage(0..3, 5 * SECOND, |shard| shard.wall_errors[..2].fill(HOUR));
    shard.run_periods(150);
    let errors = shard.get_errors();
    assert!(errors.iter().all(|error| error.is_some_and(|error| error.abs() <= HOP)), "{errors:?}");
}

#[test]
fn two_replicas_whose_clocks_stood_still_in_an_outage_follow_the_third() {
    for is_third_restarted in [false, true] {
        assert_booted_pair_follows_third(600 * SECOND, -570 * SECOND, is_third_restarted);
    }
}

#[test]
fn a_node_whose_monotonic_clock_has_drifted_returns_to_the_others() {
    for node in 0..NODE_COUNT {
        for drift in [3 * HOP, -3 * HOP, SECOND, -10 * PERIOD] {
            let mut shard = Shard::start();
            shard.drifts[node] = drift;
            shard.run_periods(100);
            let mut errors = shard.get_errors();
            assert!(errors[node].replace(0).is_some_and(|error| error.abs() <= HOP / 4), "node={node}, drift={drift}");
            assert_eq!(errors, [Some(0); _], "node={node}, drift={drift}");
        }
    }
}

#[test]
fn an_actuator_keeps_the_replicas_time_while_any_clocks_are_slewed() {
    for nodes in [ACTUATOR..NODE_COUNT, 0..1, 0..4, 0..NODE_COUNT] {
        for rate_ppm in [-100_000, -83_333, -5_000, 5_000, 100_000] {
            let mut shard = Shard::start();
            shard.slews[nodes.clone()].fill((rate_ppm, 0));
            for _ in 0..200 {
                shard.run_periods(1);
                let errors = shard.get_errors().map(Option::unwrap);
                let lag = errors[1] - errors[ACTUATOR];
                assert!(lag.abs() <= 2 * HOP, "nodes={nodes:?}, rate_ppm={rate_ppm}: {errors:?}");
            }
        }
    }
}

#[test]
fn the_votes_of_three_replicas_count_while_any_of_their_clocks_are_slewed_forward() {
    for slewed_replicas in [0..1, 0..2, 0..3] {
        for rate_ppm in [5_000, 10_000, 83_333, 100_000] {
            let mut shard = Shard::start();
            shard.timelines[3] = None;
            shard.slews[slewed_replicas.clone()].fill((rate_ppm, 0));
            for period in 0..400 {
                shard.slews.iter_mut().filter(|_| period == 300).for_each(|slew| slew.0 = 0);
                shard.run_periods(1);
                let errors = shard.get_errors();
                let is_timely = |replica| shard.counts_votes(replica) && errors[replica].unwrap().abs() <= HOP;
                assert!((0..3).all(is_timely), "{slewed_replicas:?}, rate_ppm={rate_ppm}, period={period}: {errors:?}");
            }
        }
    }
}

#[test]
#[should_panic(expected = "the votes of a replica do not count")]
fn known_issue_a_backward_slew_of_two_of_three_replicas_costs_deadlines() {
    let mut shard = Shard::start();
    shard.timelines[3] = None;
    shard.slews[..2].fill((-83_333, 0));
    for period in 0..300 {
        shard.run_periods(1);
        assert!(
            (0..3).all(|replica| shard.counts_votes(replica)),
            "the votes of a replica do not count: period={period}"
        );
    }
}

#[test]
fn a_replica_counts_the_time_for_which_its_host_was_suspended() {
    let mut shard = Shard::start();
    shard.now += HOUR;
    shard.slews[..SENSOR].iter_mut().for_each(|slew| slew.1 += HOUR);
    shard.run_periods(2);
    assert_eq!(shard.get_common_error(), 0);
}

#[test]
fn an_actuator_whose_clock_is_slowed_counts_no_vote_once_it_may_lag() {
    let mut shard = Shard::start();
    (shard.slews[ACTUATOR].0, shard.delays[ACTUATOR]) = (-100_000, HOUR);
    for _ in 0..100 {
        shard.run_periods(1);
        assert!(!shard.counts_votes(0) || shard.get_errors()[ACTUATOR] >= Some(-HOP - HOP / 4));
    }
}

#[test]
fn of_two_pairs_of_replicas_only_the_earlier_one_moves() {
    let mut shard = Shard::start();
    shard.drifts[..2].fill(SECOND);
    shard.run_periods(200);
    assert!(shard.get_errors().iter().all(|error| (error.unwrap() - SECOND).abs() <= HOP), "{:?}", shard.get_errors());
}

#[test]
fn clocks_that_disagree_by_parts_of_a_period_do_not_drive_the_timeline_on() {
    for (spacing, delay) in
        (1..40).flat_map(|twentieths| [HOP / 4, PERIOD].map(|delay| (twentieths * PERIOD / 20, delay)))
    {
        let mut shard = Shard::start();
        shard.drifts = [0, 1, 2, 3, 0, 2].map(|factor| -factor * spacing);
        (shard.delays, shard.lie) = ([delay; _], HOUR);
        shard.run_periods(200);
        let errors = shard.get_errors();
        assert!(errors.iter().all(|error| error.unwrap() < 2 * PERIOD), "spacing={spacing}, delay={delay}: {errors:?}");
        shard.run_periods(200);
        assert_eq!(shard.get_errors()[..SENSOR], errors[..SENSOR], "spacing={spacing}, delay={delay}");
    }
}

#[test]
fn old_or_slow_messages_move_no_timeline() {
    let mut shard = Shard::start();
    shard.delays = [50 * PERIOD; _];
    shard.run_periods(75);
    let old_messages = shard.messages.clone();
    assert!(old_messages.iter().any(|(.., message)| !message.is_request()));
    shard.delays = [HOP / 4; _];
    shard.wall_errors = [HOUR; _];
    (0..SENSOR).for_each(|replica| shard.restart_node(replica, SavedTimeline::default()));
    shard.run_periods(20);
    (shard.delays, shard.wall_errors) = ([7 * PERIOD; _], [0; _]);
    for _ in 0..200 {
        shard.messages.extend(&old_messages);
        shard.run_periods(1);
        assert_eq!(shard.get_common_error(), HOUR);
    }
}

#[test]
fn an_outage_of_all_replicas_counts_on_a_shifted_timeline() {
    for step in [HOUR + 1234, -HOUR - 1234, ABSURD_ERROR] {
        let mut shard = Shard::start();
        shard.wall_errors = [step; _];
        let saved = [0, 1, 2, 3].map(|replica| shard.save_timeline(replica));
        shard.now += 20 * SECOND;
        (0..4).for_each(|replica| shard.restart_node(replica, saved[replica]));
        shard.run_periods(2);
        assert_eq!(shard.get_common_error(), 0, "step={step}");
    }
}

#[test]
fn replicas_that_restart_without_a_boot_need_no_wall_clock() {
    let mut shard = Shard::start();
    for replica in 0..4 {
        let offset = Some(shard.read_wall_clock(replica).get_offset());
        let saved = SavedTimeline { offset, ..shard.save_timeline(replica) };
        shard.wall_errors[replica] = [HOUR, -HOUR, ABSURD_ERROR, HOUR][replica];
        shard.restart_node(replica, saved);
    }
    shard.run_periods(2);
    assert_eq!(shard.get_common_error(), 0);
}

#[test]
fn replicas_that_boot_with_clocks_behind_or_absurd_skip_the_periods_that_no_disk_holds() {
    for error in [0, -SECOND / 4, -HOUR, -START, ABSURD_ERROR] {
        for is_replica_down in [false, true] {
            let mut shard = Shard::start();
            // Only replica 2 has saved a recent period.
            let old_saved = shard.save_timeline(0);
            shard.run_periods(40);
            let saved = [old_saved, old_saved, shard.save_timeline(2), old_saved];
            shard.wall_errors = [error; _];
            (0..4).for_each(|replica| shard.restart_node(replica, saved[replica]));
            shard.timelines[3].take_if(|_| is_replica_down);
            shard.run_periods(150);
            assert!((SECOND..3 * SECOND).contains(&shard.get_common_error()), "error={error}");
            assert_eq!(shard.get_common_error() % PERIOD, 0, "error={error}");
        }
    }
}

#[test]
fn a_replica_does_not_return_to_a_saved_period_for_tentative_peers() {
    for first_logging_replica in [0, 2] {
        let mut shard = Shard::start();
        let saved = shard.save_timeline(2);
        (shard.wall_errors, shard.timelines[3]) = ([-HOUR; _], None);
        [Default::default(), Default::default(), saved]
            .into_iter()
            .zip(0..)
            .for_each(|(saved, node)| shard.restart_node(node, saved));
        shard.run_periods(200);
        assert_eq!(shard.get_errors()[..3], [None; 3]);
        // The certificates of replica 2 reach the others, which may only hold them as offers.
        shard.used_periods = [UsedPeriods { logged: 0, offered: Some(saved.period) }; _];
        shard.used_periods[first_logging_replica..].iter_mut().for_each(|used| used.logged = saved.period);
        shard.run_periods(200);
        assert!((0..3 * SECOND).contains(&shard.get_common_error()));
    }
}

/// The saved period is older than the last one that the earlier process used.
#[test]
fn a_replica_that_restarts_without_a_boot_does_not_return_to_a_used_period_for_tentative_peers() {
    let mut shard = Shard::start();
    let offset = Some(shard.read_wall_clock(2).get_offset());
    let saved = SavedTimeline { offset, ..shard.save_timeline(2) };
    shard.run_periods(200);
    (shard.wall_errors, shard.timelines[3]) = ([-150 * PERIOD; _], None);
    shard.used_periods[2].logged = saved.period;
    (0..2).for_each(|replica| shard.restart_node(replica, SavedTimeline::default()));
    shard.restart_node(2, saved);
    shard.run_periods(149);
    assert_eq!(shard.get_errors()[..3], [None; 3]);
    shard.run_periods(50);
    assert_eq!(shard.get_common_error(), -150 * PERIOD);
}

#[test]
fn one_wrong_clock_does_not_decide_a_cold_start() {
    for error in [HOUR, -HOUR, ABSURD_ERROR] {
        for is_replica_down in [false, true] {
            let mut shard = Shard::start();
            shard.wall_errors[1] = error;
            (0..NODE_COUNT).for_each(|node| shard.restart_node(node, SavedTimeline::default()));
            shard.timelines[3].take_if(|_| is_replica_down);
            shard.run_periods(100);
            assert!(shard.get_errors()[1].is_some_and(|error| error.abs() <= HOP), "error={error}");
            assert_eq!([0, 2].map(|replica| shard.get_errors()[replica]), [Some(0); 2], "error={error}");
        }
    }
}

#[test]
fn an_offered_certificate_moves_only_replicas_that_started_a_timeline() {
    let offered = Some(TIMING.get_period(START + HOUR));
    for restart_count in [2, 3] {
        let mut shard = Shard::start();
        (0..restart_count).for_each(|replica| shard.restart_node(replica, SavedTimeline::default()));
        shard.used_periods[..restart_count].fill(UsedPeriods { logged: 0, offered });
        shard.delays[..restart_count].fill(HOP / 2);
        shard.run_periods(200);
        assert_eq!(shard.get_common_error() > HOUR, restart_count == 3);
    }
}

#[test]
fn an_actuator_counts_no_vote_before_3_replicas_have_answered_this_process() {
    let mut shard = Shard::start();
    assert!(shard.counts_votes(0));
    shard.delays[ACTUATOR] = 20 * PERIOD;
    shard.run_periods(20);
    let old_answers = shard.messages.clone();
    shard.timelines[2..4].fill(None);
    // The monotonic clock repeats after a boot.
    (shard.drifts[ACTUATOR], shard.delays[ACTUATOR]) = (-20 * PERIOD, HOP / 4);
    shard.restart_node(ACTUATOR, SavedTimeline::default());
    shard.run_periods(18);
    shard.messages.extend(old_answers);
    shard.run_periods(10);
    assert!(!shard.counts_votes(0));
    shard.restart_node(2, SavedTimeline::default());
    shard.run_periods(2);
    assert!(shard.counts_votes(0));
}

#[test]
fn an_actuator_with_slow_answers_is_never_behind_the_replicas() {
    for error in [-10 * SECOND, -5 * PERIOD, -PERIOD, -2 * HOP, HOUR] {
        for slow_nodes in [ACTUATOR..NODE_COUNT, 0..4] {
            let mut shard = Shard::start();
            shard.wall_errors[ACTUATOR] = error;
            shard.delays[slow_nodes].fill(5 * PERIOD);
            shard.restart_node(ACTUATOR, SavedTimeline::default());
            for _ in 0..40 {
                shard.run_periods(1);
                assert!(shard.get_errors()[ACTUATOR].is_none_or(|error| error >= -HOP), "error={error}");
            }
            assert!(shard.counts_votes(0), "error={error}");
            shard.delays = [HOP / 4; _];
            shard.run_periods(40);
            assert!(shard.get_errors()[ACTUATOR].is_some_and(|error| error.abs() <= HOP), "error={error}");
        }
    }
}

#[test]
fn an_actuator_counts_no_vote_from_a_timeline_that_is_ahead_or_unknown() {
    let mut shard = Shard::start();
    shard.lie = 2 * HOP;
    shard.run_periods(20);
    assert_eq!([0, 1, 2, 3].map(|replica| shard.counts_votes(replica)), [true, true, true, false]);
    // All replicas move by as much as their datagrams are late. The bounds of old and new answers then overlap.
    (shard.lie, shard.delays[ACTUATOR]) = (0, 5 * PERIOD);
    for replica in 0..4 {
        shard.restart_node(replica, SavedTimeline { shift: 5 * PERIOD, ..SavedTimeline::default() });
    }
    shard.run_periods(2);
    assert!(!shard.counts_votes(0));
    shard.run_periods(30);
    assert!(shard.get_errors()[ACTUATOR].is_some_and(|error| error >= 5 * PERIOD - HOP) && shard.counts_votes(0));
}

/// Starts a replica of 2 loops, of which the first decides 5 slots. A replica without peers is never tentative.
fn run_guarded_node(replica_count: usize) -> (Node, FenceGuard, Timeline) {
    let (settings, clock) = (Settings { replica_count, ..create_settings() }, create_clock(EPOCH + 1, 0));
    let timeline = Timeline::new(&settings, TimelineRole::Replica(0), clock, 1, 0);
    let (mut node, mut guard) = (Node::start_shard(0..2, 0, clock), FenceGuard::new(&timeline, clock));
    node.loop_ids = 0..1;
    for slot in 1..=5 {
        guard.set_clock(&timeline, create_clock(EPOCH + slot, 0), &mut node.replica, &mut node.recorder);
        node.run_slots(slot..=slot);
    }
    (node, guard, timeline)
}

#[test]
fn a_tentative_replica_stays_fenced() {
    assert_eq!([4, 1].map(|replica_count| run_guarded_node(replica_count).0.replica.is_voting(0)), [false, true]);
}

#[test]
fn a_loop_that_has_not_voted_is_fenced_again_while_the_log_is_ahead() {
    for is_log_ahead in [false, true] {
        let (mut node, mut guard, timeline) = run_guarded_node(1);
        if is_log_ahead {
            node.receive_certificate(&[1, 2], &create_certificate(100));
        }
        guard.set_clock(&timeline, create_clock(EPOCH + 6, 0), &mut node.replica, &mut node.recorder);
        node.loop_ids = 1..2;
        node.run_slots(1..=5);
        assert_eq!([0, 1].map(|index| node.replica.is_voting(index)), [true, !is_log_ahead]);
    }
}

/// Replica 0 restarts in a stalled slot, with its wall clock 4 periods behind. Its peers confirm the true time. Then their
/// answers expire, and the next ones are so late that their bounds include the wall clock, to which the timeline moves.
#[test]
fn a_backward_move_of_a_confirmed_timeline_lifts_no_restart_fence() {
    for has_saved_offset in [true, false] {
        let mut shard = Shard::start();
        let offset = has_saved_offset.then_some(shard.read_wall_clock(0).get_offset());
        shard.wall_errors[0] = -4 * PERIOD;
        shard.restart_node(0, SavedTimeline { offset, ..SavedTimeline::default() });
        let fixture_shift = TIMING.get_tick(EPOCH + 1) - shard.now;
        let read_clock = |shard: &mut Shard| {
            let wall = shard.read_wall_clock(0);
            Clock { now: shard.get_timeline(0).convert_clock(wall).now + fixture_shift, ..wall }
        };
        let clock = read_clock(&mut shard);
        let (mut node, mut guard) = (Node::start_shard(0..1, 0, clock), FenceGuard::new(shard.get_timeline(0), clock));
        for (delay, period_count, expected_error) in [(HOP / 4, 4, 0), (HOUR, 160, 0), (4 * PERIOD, 100, -4)] {
            shard.delays[0] = delay;
            for _ in 0..period_count {
                shard.run_periods(1);
                let clock = read_clock(&mut shard);
                guard.set_clock(shard.get_timeline(0), clock, &mut node.replica, &mut node.recorder);
                node.replica.apply_rules(&mut node.recorder);
                assert!(node.replica.has_forgotten_votes(0), "has_saved_offset={has_saved_offset}, delay={delay}");
            }
            assert_eq!(shard.get_errors()[0].map(|error| TIMING.round_to_periods(error)), Some(expected_error));
        }
        assert_eq!((node.replica.get_head(0).1, node.replica.is_voting(0)), (EPOCH, false));
    }
}

/// Replica 0 restarts a loop whose state has diverged, and its timeline then moves back by 8 periods.
#[test]
fn a_backward_move_lifts_no_fence_of_a_loop_that_restarted_itself() {
    let mut node = Node::start_voting(0);
    node.run_slots(1..=16);
    let checkpoint = node.take_unsigned_checkpoint().unwrap();
    node.observe_slot(17);
    assert!(node.has_voted(17));
    let other_checkpoint = Checkpoint { state_digest: Digest::compute(&[b"other"]), ..checkpoint };
    (1..3).for_each(|signer| node.replica.store_signature(signer, other_checkpoint, &PROOF).unwrap());
    node.apply_rules();
    assert_eq!(node.replica.get_head(0).0.slot, 0);

    let read_clock = |period| Clock { monotonic: create_clock(period + 8, 1).monotonic, ..create_clock(period, 1) };
    node.replica.keep_fences(read_clock(EPOCH + 9), LoopSet::EMPTY);
    node.replica.set_clock(read_clock(EPOCH + 9), &mut node.recorder);
    node.replica.set_clock(read_clock(EPOCH + 17), &mut node.recorder);
    for slot in 1..=16 {
        node.receive_decision(slot, EPOCH + slot);
        node.apply_rules();
    }
    assert_eq!((node.replica.get_head(0).0.slot, node.replica.has_forgotten_votes(0)), (16, true));
}

/// Replica 0 with its guard, on a shard's timeline.
struct GuardedNode {
    shard: Shard,
    node: Node,
    guard: FenceGuard,
    /// The fixture's time minus the timeline.
    fixture_shift: Time,
}

impl GuardedNode {
    /// Replicas 0 and 1 lose their disks in the fixture's period `period`, and boot with clocks that are `lag_periods` behind.
    /// The liar confirms those clocks, and replica 2 is cut off. Returns that replica's timeline too.
    fn start_behind(period: Period, lag_periods: Period) -> (Self, Option<Timeline>) {
        let mut shard = Shard::start();
        let (fixture_shift, third_timeline) = (TIMING.get_tick(period) - shard.now, shard.timelines[2].take());
        shard.lie = -lag_periods * PERIOD;
        shard.wall_errors[..2].fill(shard.lie);
        (0..2).for_each(|replica| shard.restart_node(replica, SavedTimeline::default()));
        let wall = shard.read_wall_clock(0);
        let clock = Clock { now: wall.now + fixture_shift, ..wall };
        let (mut node, guard) = (Node::start_shard(0..1, 0, clock), FenceGuard::new(shard.get_timeline(0), clock));
        node.replica = Replica::new(&create_settings(), 0..1, 0, 0, |_, state| state.fill(0), clock);
        (Self { shard, node, guard, fixture_shift }, third_timeline)
    }

    fn read_clock(&mut self) -> Clock {
        let wall = self.shard.read_wall_clock(0);
        Clock { now: self.shard.get_timeline(0).convert_clock(wall).now + self.fixture_shift, ..wall }
    }

    /// Returns the period that replica 0 has then reached.
    fn run_periods(&mut self, period_count: Period) -> Period {
        for _ in 0..period_count {
            self.shard.run_periods(1);
            let clock = self.read_clock();
            self.guard.set_clock(self.shard.get_timeline(0), clock, &mut self.node.replica, &mut self.node.recorder);
            self.node.apply_rules();
        }
        TIMING.get_period(self.read_clock().now)
    }

    /// Replica 1 and the liar report a stall, and propose the fixture's epoch. Returns true if replica 0 signs its `RESET`.
    fn signs_first_epoch(&mut self) -> bool {
        let Checkpoint { id, state_digest, .. } = create_checkpoint(0);
        let mut period = self.run_periods(1);
        while period <= EPOCH {
            let proposal = (period >= EPOCH - 4).then_some(EpochProposal { base: id, state_digest });
            let (status, certified) = (Status::UNKNOWN, CheckpointId::default());
            let report = Report { status, is_voting: false, certified, proposal, checkpoints: &[], tags: &[], period };
            self.node.receive_named_message(&[1, LIAR], SlotId::default(), Body::Report(report));
            period = self.run_periods(1);
        }
        self.node.replica.get_signing_time() < Time::MAX
    }

    /// Replica 2 and the liar offer the checkpoint of `slot`. Returns true if replica 0 then votes in the next slot.
    fn votes_after_checkpoint(&mut self, slot: SlotIndex) -> bool {
        self.node.receive_certificate(&[2, LIAR], &create_certificate(slot));
        let period = self.run_periods(1);
        assert_eq!(self.node.replica.get_head(0).0.slot, slot);
        self.node.receive_observation(&[2, LIAR], slot + 1, create_input(period, b"true"));
        self.node.apply_rules();
        self.node.has_voted(slot + 1)
    }
}

/// The earlier process has voted in every slot up to 30.
#[test]
fn a_replica_that_lost_its_disk_and_its_time_casts_no_second_vote() {
    let (mut replica, third_timeline) = GuardedNode::start_behind(EPOCH + 30, 25);
    replica.run_periods(40);
    assert_eq!(replica.shard.get_errors()[..2], [Some(-25 * PERIOD); 2]);
    assert!(!replica.votes_after_checkpoint(16));

    replica.shard.timelines[2] = third_timeline;
    replica.run_periods(100);
    assert!(!replica.votes_after_checkpoint(29));
    let period = replica.run_periods(1);
    assert!(replica.votes_after_checkpoint(period - EPOCH), "it must rejoin once all peers are on its timeline");
}

/// The liar has claimed a later time since the first start, so no replica is verified.
#[test]
fn a_restarted_replica_joins_the_epoch_of_two_steady_peers() {
    for (voters, has_moved_back, expected) in [([1, 2], false, true), ([2, LIAR], false, false), ([1, 2], true, false)]
    {
        let (mut replica, third_timeline) = GuardedNode::start_behind(EPOCH + 30, 0);
        let shard = &mut replica.shard;
        (shard.lie, shard.timelines[2]) = (HOUR, third_timeline);
        shard.restart_node(2, SavedTimeline::default());
        replica.run_periods(20);
        replica.shard.drifts[2] += Time::from(has_moved_back) * 10 * PERIOD;
        let period = replica.run_periods(100);
        assert!(replica.shard.get_errors()[..3].iter().all(|error| error.is_some_and(|error| error.abs() <= HOP)));
        replica.node.receive_certificate(&[1, 2], &create_certificate(period - EPOCH - 1));
        let first_slot = replica.run_periods(1) - EPOCH - 1;
        for slot in first_slot..first_slot + 6 {
            replica.node.receive_observation(&voters, slot, create_input(EPOCH + slot, b"true"));
            replica.node.receive_decision(slot, EPOCH + slot);
            replica.run_periods(1);
        }
        assert_eq!(replica.node.replica.is_voting(0), expected, "voters={voters:?}, has_moved_back={has_moved_back}");
    }
}

#[test]
fn a_replica_that_has_saved_a_later_time_alone_joins_only_all_three_peers() {
    for is_peer_down in [false, true] {
        let mut shard = Shard::start();
        let saved = shard.save_timeline(0);
        shard.wall_errors = [-HOUR; _];
        (0..3).for_each(|replica| shard.restart_node(replica, saved));
        shard.timelines[3] = None;
        shard.run_periods(20);
        shard.timelines[2].take_if(|_| is_peer_down);
        let period = saved.period + TIMING.get_period(40 * SECOND);
        shard.restart_node(3, SavedTimeline { period, ..saved });
        shard.run_periods(20);
        let errors = shard.get_errors();
        assert_eq!(
            errors[3].is_some_and(|error| (error - errors[0].unwrap()).abs() <= HOP),
            !is_peer_down,
            "{errors:?}"
        );
    }
}

/// Replica 3 is down, and the clock of replica 0 has stood still.
#[test]
fn a_replica_that_is_behind_follows_two_peers_that_cannot_go_back() {
    for (restart_count, has_booted) in [(1, false), (1, true), (2, false), (2, true)] {
        let mut shard = Shard::start();
        let offsets = [1, 2].map(|replica| (!has_booted).then_some(shard.read_wall_clock(replica).get_offset()));
        shard.now += 8 * SECOND;
        let saved = shard.save_timeline(1);
        (shard.timelines[3], shard.drifts[0]) = (None, -8 * SECOND);
        (0..restart_count)
            .for_each(|index| shard.restart_node(1 + index, SavedTimeline { offset: offsets[index], ..saved }));
        // Of the 250 periods, this leaves 90 for the new epoch.
        shard.run_periods(160);
        let errors = shard.get_errors();
        let is_common =
            |error: &Option<Time>| error.zip(errors[0]).is_some_and(|(own, first)| (own - first).abs() <= HOP);
        assert!(
            errors[..3].iter().all(is_common),
            "restart_count={restart_count}, has_booted={has_booted}: {errors:?}"
        );
    }
}

#[test]
fn a_replica_gives_up_a_later_epoch_only_while_all_peers_keep_running_an_earlier_one() {
    for (signers, interval, expected) in [(1..4, 32, true), (1..3, 32, false), (1..4, 1, false)] {
        let mut node = Node::start_voting(0);
        for index in 0..3 {
            node.set_time(EPOCH + 1 + index * interval, 0);
            let id = CheckpointId { epoch: 100, slot: index + 1 };
            let checkpoint = Checkpoint { id, period: 200 + index * interval, ..create_checkpoint(1) };
            signers.clone().for_each(|signer| node.replica.store_signature(signer, checkpoint, &PROOF).unwrap());
            node.apply_rules();
        }
        assert_eq!(node.replica.get_log_period() == 0, expected, "signers={signers:?}, interval={interval}");
    }
}

#[test]
fn a_tentative_replica_signs_no_reset() {
    for is_tentative in [false, true] {
        let (mut replica, _) = GuardedNode::start_behind(EPOCH + 30, 200);
        replica.shard.timelines[LIAR].take_if(|_| is_tentative);
        assert_eq!(replica.signs_first_epoch(), !is_tentative);
    }
}

/// The clocks are behind the start of the old epoch, and the liar lets the new one start in the same period. The slots of both
/// then have the same names.
#[test]
#[should_panic(expected = "the replica voted in a slot of its earlier process")]
fn stated_limit_a_new_epoch_on_a_lost_timeline_can_get_the_number_of_the_old_one() {
    let (mut replica, _) = GuardedNode::start_behind(EPOCH + 30, 200);
    assert!(replica.signs_first_epoch());
    replica.node.receive_certificate(&[1, LIAR], &create_certificate(0));
    replica.run_periods(20);
    assert!(replica.node.replica.is_voting(0));
    assert!(!replica.votes_after_checkpoint(16), "the replica voted in a slot of its earlier process");
}

/// The false time is 5 s below `ANSWER_TIME_MAX`, from which no node accepts an answer.
#[test]
fn a_single_peer_does_not_move_the_timeline_to_the_end_of_the_time_range() {
    for has_disks in [true, false] {
        let mut shard = Shard::start();
        let saved = if has_disks { shard.save_timeline(0) } else { SavedTimeline::default() };
        shard.now += 8 * SECOND;
        (shard.timelines[2], shard.are_clocks_synchronized) = (None, false);
        shard.lie = ANSWER_TIME_MAX - 5 * SECOND - shard.now;
        shard.wall_errors[..2].fill(-HOUR);
        (0..2).for_each(|replica| shard.restart_node(replica, saved));
        shard.run_periods(150);
        let wall = shard.read_wall_clock(0);
        assert!(shard.get_timeline(0).convert_clock(wall).now <= shard.now, "has_disks={has_disks}");
    }
}

#[test]
fn a_single_peer_can_report_an_outage_on_a_timeline_past_the_latest_start_time() {
    let mut shard = Shard::start();
    let drift = START_TIME_MAX + HOUR - shard.now;
    shard.drifts = [drift; _];
    let saved = shard.save_timeline(0);
    shard.now += HOUR;
    (shard.timelines[3], shard.timelines[SENSOR]) = (None, None);
    (0..2).for_each(|replica| shard.restart_node(replica, saved));
    shard.run_periods(150);
    let errors = shard.get_errors();
    assert!(errors[..3].iter().all(|error| error.is_some_and(|error| (error - drift).abs() <= HOP)), "{errors:?}");
}

/// Replicas 1 to 3 lose their disks, and boot with unsynchronized clocks that have `wall_error`. Replica 0 has a stored timeline.
fn restart_blank_replicas(wall_error: Time, start: Start) -> Shard {
    let mut shard = Shard::start();
    shard.used_periods[0].logged = shard.save_timeline(0).period;
    shard.run_periods(20);
    let (saved, offset) = (shard.save_timeline(0), Some(shard.read_wall_clock(0).get_offset()));
    shard.now += 5 * SECOND;
    shard.are_clocks_synchronized = false;
    shard.wall_errors[1..4].fill(wall_error);
    if start != Start::KeptRunning {
        shard.restart_node(0, SavedTimeline { offset: offset.filter(|_| start == Start::Restarted), ..saved });
    }
    (1..4).for_each(|replica| shard.restart_node(replica, SavedTimeline::default()));
    shard
}

#[test]
fn blank_replicas_confirm_only_the_timeline_of_the_peer_that_has_stored_one() {
    for start in [Start::KeptRunning, Start::Restarted, Start::Booted] {
        for (wall_error, is_replica_down) in [-HOUR, -SECOND, 0, HOUR].into_iter().flat_map(|e| [(e, false), (e, true)])
        {
            let mut shard = restart_blank_replicas(wall_error, start);
            shard.timelines[3].take_if(|_| is_replica_down);
            for _ in 0..80 {
                shard.run_periods(1);
                let errors = shard.get_errors();
                let is_stored_time = errors[..4].iter().flatten().all(|error| error.abs() <= HOP);
                assert!(is_stored_time, "start={start:?}, wall_error={wall_error}: {errors:?}");
            }
            assert!(shard.get_errors()[..3].iter().all(Option::is_some), "start={start:?}, wall_error={wall_error}");
        }
    }
}

#[test]
fn blank_replicas_leave_the_false_timeline_of_a_liar_for_a_correct_one() {
    for lie in [HOUR, -2 * HOUR] {
        let mut shard = restart_blank_replicas(-HOUR, Start::Booted);
        for _ in 0..150 {
            // The liar confirms no time, because each of its answers has another one.
            shard.lie = if shard.lie == 0 { lie } else { shard.lie + 10 * SECOND };
            shard.run_periods(1);
        }
        let errors = shard.get_errors();
        assert!(errors[..3].iter().all(|error| error.is_some_and(|error| error.abs() <= HOP)), "{lie}: {errors:?}");
    }
}

#[test]
fn blank_replicas_start_a_timeline_once_no_stored_one_answers_or_their_clocks_are_synchronized() {
    for is_synchronized in [false, true] {
        let mut shard = Shard::start();
        (shard.are_clocks_synchronized, shard.lie) = (false, HOUR);
        shard.wall_errors[1..3].fill(if is_synchronized { -HOUR } else { 0 });
        (0..3).for_each(|replica| shard.restart_node(replica, SavedTimeline::default()));
        shard.timelines[LIAR].take_if(|_| !is_synchronized);
        shard.wall_errors = [0; _];
        for replica in (0..3).filter(|_| is_synchronized) {
            let wall = shard.read_wall_clock(replica);
            shard.get_timeline(replica).accept_synchronized_clock(wall);
        }
        shard.run_periods(2);
        assert_eq!(shard.get_errors()[..3], [Some(0); 3], "is_synchronized={is_synchronized}");
    }
}

/// Replica 0 votes. The monotonic clocks of its peers then jump, and its timeline follows them.
#[test]
fn a_move_of_over_1_s_ends_the_voting_until_a_later_slot() {
    for (distance, expected_is_voting) in [(SECOND - PERIOD, true), (SECOND + PERIOD, false)] {
        let (mut replica, third_timeline) = GuardedNode::start_behind(EPOCH + 30, 0);
        replica.shard.timelines[2] = third_timeline;
        let period = replica.run_periods(40);
        assert!(replica.votes_after_checkpoint(period - EPOCH));
        replica.node.receive_decision(period - EPOCH + 1, period + 1);
        replica.run_periods(2);
        assert!(replica.node.replica.is_voting(0));

        replica.shard.drifts[1..4].fill(distance);
        replica.run_periods(20);
        assert!(replica.shard.get_errors()[0].is_some_and(|error| (error - distance).abs() <= HOP));
        assert_eq!(replica.node.replica.is_voting(0), expected_is_voting, "distance={distance}");
        assert!(!replica.node.replica.has_forgotten_votes(0));
        let period = replica.run_periods(1);
        assert!(replica.votes_after_checkpoint(period - EPOCH), "distance={distance}");
    }
}

#[test]
fn a_replica_adopts_no_observation_whose_period_is_over_1_s_old() {
    for (age, expected_is_adopted) in [(SECOND / PERIOD, true), (SECOND / PERIOD + 1, false)] {
        let mut node = Node::start_voting(0);
        node.replica.set_clock(create_clock(EPOCH + 1 + age, 0), &mut node.recorder);
        node.receive_observation(&[1, 2], 1, create_input(EPOCH + 1, b"true"));
        node.apply_rules();
        assert_eq!(node.has_voted(1), expected_is_adopted, "age={age}");
    }
}

/// Its peers may have decided that period.
#[test]
fn a_committed_period_counts_as_used() {
    let mut node = Node::start_voting(0);
    node.replica.set_clock(create_clock(EPOCH + 900, 0), &mut node.recorder);
    node.receive_observation(&[1, 2], 1, create_input(EPOCH + 900, b"true"));
    node.apply_rules();
    assert_eq!((node.replica.get_head(0).1, node.replica.get_used_periods().logged), (EPOCH, EPOCH + 900));
}
