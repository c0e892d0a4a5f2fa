//! The actuator's promises, under duplicates, clock steps and restarts.

use crate::fixture::{TIMING, create_clock, create_settings};
use quorumloop_protocol::{ACTUATOR_SUSPICION_PERIODS, Action, Actuator, Clock, Rejection, Timeline, TimelineRole};
use quorumloop_wire::{OutputStatement, Period, ReplicaSet, Time};
use std::ops::RangeInclusive;

const START: Period = 10_000_000;
const HOUR: Time = 3_600_000_000_000;

struct Device {
    timeline: Timeline,
    actuator: Actuator,
    clock_error: Time,
    /// How far the timeline has moved.
    jump: Time,
    applied: Vec<Period>,
    missed: Vec<Period>,
}

impl Device {
    fn start_at(period: Period, hop_count: i64) -> Self {
        let (settings, clock) = (&create_settings(), create_clock(period, hop_count));
        let (timeline, actuator) =
            (Timeline::new(settings, TimelineRole::Actuator, clock, 1, 0), Actuator::new(settings, clock));
        Self { timeline, actuator, clock_error: 0, jump: 0, applied: Vec::new(), missed: Vec::new() }
    }

    /// Delivers each replica's setpoints for `period` at `hop_count` hops after its true tick, then polls.
    fn deliver_votes(&mut self, period: Period, hop_count: i64, votes: &[(usize, &[u8; 4])]) {
        let clock = create_clock(period, hop_count);
        let clock = self.timeline.convert_clock(Clock { now: clock.now + self.clock_error, ..clock });
        let (clock, period) = (Clock { now: clock.now + self.jump, ..clock }, period + TIMING.get_period(self.jump));
        for &(replica, setpoints) in votes {
            let vote = OutputStatement {
                loop_id: 0,
                epoch: 1,
                period,
                trips: Default::default(),
                early_slot: None,
                setpoints,
            };
            self.actuator.store_vote(replica, &vote, clock).unwrap();
        }
        while let Some(action) = self.actuator.poll_action(clock) {
            match action {
                Action::Apply { period, setpoints, .. } => {
                    assert_eq!(setpoints, b"true");
                    self.applied.push(period);
                }
                Action::SignalMiss { first_period, period_count } => {
                    self.missed.extend(first_period..first_period + period_count);
                }
            }
        }
        assert!(self.actuator.get_wake_time(clock) > clock.monotonic);
    }

    fn deliver_quorums(&mut self, periods: RangeInclusive<Period>, hop_count: i64) {
        periods.for_each(|period| self.deliver_votes(period, hop_count, &[(0, b"true"), (1, b"true")]));
    }
}

#[test]
fn the_vote_of_a_replaced_member_does_not_count_beside_that_of_a_later_liar() {
    let mut device = Device::start_at(START, 0);
    device.deliver_votes(START + 1, 3, &[(3, b"fake"), (0, b"true")]);
    device.actuator.discard_votes(3);
    device.deliver_votes(START + 1, 4, &[(2, b"fake")]);
    device.deliver_votes(START + 1, 4, &[(3, b"true")]);
    assert_eq!(device.applied, [START + 1]);
}

#[test]
fn only_the_latest_differing_voter_is_suspected_and_only_until_a_miss_or_the_expiry() {
    let mut device = Device::start_at(START, 0);
    let mut deliver_votes = |period, votes: &[(usize, &[u8; 4])]| {
        device.deliver_votes(period, 4, votes);
        device.actuator.get_suspects()
    };
    let create_votes = |liar| [(liar, b"fake"), (0, b"true"), (1, b"true")];
    assert_eq!(deliver_votes(START + 1, &[(3, b"true"), (0, b"true"), (1, b"true")]), ReplicaSet::EMPTY);
    assert_eq!(deliver_votes(START + 2, &create_votes(3)), ReplicaSet::from_replica(3));
    assert_eq!(deliver_votes(START + 3, &create_votes(2)), ReplicaSet::from_replica(2));
    assert_eq!(deliver_votes(START + 5, &[]), ReplicaSet::EMPTY);
    assert_eq!(deliver_votes(START + 5, &create_votes(2)), ReplicaSet::from_replica(2));
    for age in 1..=ACTUATOR_SUSPICION_PERIODS {
        let suspects = deliver_votes(START + 5 + age, &[(0, b"true"), (1, b"true")]);
        assert_eq!(suspects.is_empty(), age == ACTUATOR_SUSPICION_PERIODS, "age={age}");
    }
}

#[test]
fn one_replica_cannot_apply_by_repeating_or_changing_its_vote() {
    let mut device = Device::start_at(START, 0);
    device.deliver_votes(START + 1, 4, &[(3, b"fake"), (3, b"fake"), (0, b"true"), (3, b"true")]);
    assert_eq!(device.applied, []);
    device.deliver_votes(START + 1, 5, &[(1, b"true"), (2, b"true")]);
    device.deliver_quorums(START + 1..=START + 1, 6);
    assert_eq!((device.applied, device.missed), (vec![START + 1], vec![]));
}

#[test]
fn votes_of_different_epochs_or_sizes_do_not_match() {
    let (mut device, clock) = (Device::start_at(START, 0), create_clock(START + 1, 1));
    let vote = OutputStatement {
        loop_id: 0,
        epoch: 2,
        period: START + 1,
        trips: Default::default(),
        early_slot: None,
        setpoints: b"true",
    };
    device.actuator.store_vote(0, &vote, clock).unwrap();
    let long_vote = OutputStatement { setpoints: b"truetrue", ..vote };
    assert_eq!(device.actuator.store_vote(2, &long_vote, clock), Err(Rejection::Malformed));
    device.deliver_votes(START + 1, 4, &[(1, b"true")]);
    assert_eq!(device.applied, []);
}

#[test]
fn a_quorum_at_the_deadline_is_a_miss_and_an_early_one_waits_for_the_tick() {
    let mut device = Device::start_at(START, 0);
    device.deliver_quorums(START + 1..=START + 1, 8);
    device.deliver_quorums(START + 3..=START + 3, -1);
    assert_eq!((&device.applied, &device.missed), (&vec![], &vec![START + 1]));
    device.deliver_votes(START + 3, 0, &[]);
    assert_eq!((device.applied, device.missed), (vec![START + 3], vec![START + 1, START + 2]));
}

#[test]
fn a_pause_signals_every_period_that_it_covered() {
    let mut device = Device::start_at(START, 0);
    device.deliver_quorums(START + 151..=START + 151, 4);
    assert_eq!((device.applied, device.missed), (vec![START + 151], Vec::from_iter(START + 1..=START + 150)));
}

#[test]
fn a_restart_does_not_apply_the_current_period_again() {
    let mut device = Device::start_at(START, 5);
    device.deliver_quorums(START - 1..=START - 1, 14);
    device.deliver_quorums(START..=START + 1, 6);
    assert_eq!(device.applied, [START + 1]);
}

#[test]
fn a_backward_step_neither_extends_a_deadline_nor_repeats_a_period() {
    for step in [TIMING.period_ns / 2, 3 * TIMING.period_ns, HOUR] {
        let mut device = Device::start_at(START, 0);
        device.deliver_quorums(START + 1..=START + 2, 4);
        device.clock_error = -step;
        device.deliver_quorums(START + 2..=START + 3, 5);
        device.deliver_quorums(START + 4..=START + 4, 9);
        device.deliver_quorums(START + 5..=START + 5, 4);
        assert_eq!(device.applied, [1, 2, 3, 5].map(|index| START + index), "step={step}");
        assert_eq!(device.missed, [START + 4], "step={step}");
    }
}

#[test]
fn a_step_of_the_actuators_clock_alone_and_its_correction_cost_no_period() {
    for step in [TIMING.period_ns / 2, 3 * TIMING.period_ns, HOUR].into_iter().flat_map(|step| [step, -step]) {
        let mut device = Device::start_at(START, 0);
        for (index, error) in (0..).zip([0, step, 0]) {
            device.clock_error = error;
            device.deliver_quorums(START + 1 + 200 * index..=START + 200 * (index + 1), 4);
        }
        assert_eq!((device.applied, device.missed), (Vec::from_iter(START + 1..=START + 600), vec![]), "step={step}");
    }
}

#[test]
fn every_elapsed_period_is_signalled_once_across_a_jump_of_the_timeline() {
    let mut device = Device::start_at(START, 0);
    (START + 1..=START + 3).for_each(|period| device.deliver_votes(period, 4, &[]));
    let jump = 1000;
    device.jump = TIMING.get_tick(jump);
    (START + 4..=START + 5).for_each(|period| device.deliver_votes(period, 4, &[]));
    assert_eq!(device.missed, [1, 2, jump + 3, jump + 4].map(|index| START + index));
}

#[test]
fn a_timeline_that_moves_back_repeats_misses_but_no_application() {
    let mut device = Device::start_at(START, 0);
    device.deliver_quorums(START + 1..=START + 3, 4);
    device.jump = -TIMING.get_tick(2);
    device.deliver_quorums(START + 4..=START + 6, 4);
    assert_eq!(device.applied, [1, 2, 3, 4].map(|index| START + index));
    assert_eq!(device.missed, [START + 2, START + 3]);
}

#[test]
fn a_restart_just_before_a_tick_skips_that_period_too() {
    // The replicas' time may be Δ ahead, so the earlier process may have applied it.
    let mut device = Device::start_at(START + 1, -1);
    device.deliver_quorums(START + 1..=START + 2, 4);
    assert_eq!((device.applied, device.missed), (vec![START + 2], vec![START + 1]));
}

#[test]
fn a_move_by_most_of_a_period_skips_none() {
    let mut device = Device::start_at(START, 0);
    device.jump = TIMING.period_ns * 5 / 8;
    (START..=START + 2).for_each(|period| device.deliver_votes(period, 1, &[]));
    assert_eq!(device.missed, [START + 1]);
}

#[test]
fn the_next_period_gets_a_call_after_any_move_at_any_start() {
    let hop_count_max = TIMING.period_ns / TIMING.delay_bound_ns;
    for (start_hop_count, jump_hop_count) in
        (0..hop_count_max).flat_map(|start| (-40..=40).map(move |jump| (start, jump)))
    {
        let mut device = Device::start_at(START, start_hop_count);
        device.jump = jump_hop_count * TIMING.delay_bound_ns;
        let next_period = TIMING.get_period(create_clock(START, start_hop_count).now + device.jump) + 1;
        (START..=START + 2).for_each(|period| device.deliver_votes(period, start_hop_count, &[]));
        assert_eq!(device.missed.last(), Some(&next_period), "start={start_hop_count}, jump={jump_hop_count}");
    }
}

#[test]
fn a_move_back_across_a_tick_signals_no_miss_for_an_applied_period() {
    let mut device = Device::start_at(START, 0);
    device.deliver_quorums(START + 1..=START + 1, 1);
    device.jump = -2 * TIMING.delay_bound_ns;
    (START + 1..=START + 3).for_each(|period| device.deliver_votes(period, 1, &[]));
    assert_eq!((device.applied, device.missed), (vec![START + 1], vec![START + 2]));
}

#[test]
fn a_move_back_delays_no_miss_beyond_two_periods_after_the_last_call() {
    for jump_hop_count in -40..0 {
        let mut device = Device::start_at(START, 0);
        device.deliver_quorums(START + 1..=START + 1, 1);
        device.jump = jump_hop_count * TIMING.delay_bound_ns;
        device.deliver_votes(START + 3, 0, &[]);
        let clock = create_clock(START + 3, 0);
        let wake_at = device.actuator.get_wake_time(Clock { now: clock.now + device.jump, ..clock });
        assert!(!device.missed.is_empty() || wake_at <= create_clock(START + 3, 1).monotonic, "jump={jump_hop_count}");
        device.deliver_votes(START + 3, 1, &[]);
        assert_eq!(device.missed.len(), 1, "jump={jump_hop_count}");
    }
}

#[test]
fn a_restart_applies_nothing_up_to_the_saved_period() {
    for (saved_period, expected) in [(START, START + 2), (START + 10, START + 11)] {
        let mut device = Device::start_at(START, 0);
        device.actuator = device.actuator.with_saved_period(saved_period);
        device.deliver_quorums(START + 2..=expected, 4);
        assert_eq!((device.applied, device.missed), (vec![expected], Vec::from_iter(START + 1..expected)));
    }
}
