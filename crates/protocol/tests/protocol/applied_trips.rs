//! An actuator runs no state that lacks a trip which it has applied, and a trip's vote does not wait for its step.

use crate::fixture::{EPOCH, Node, create_certificate, create_clock, create_settings};
use quorumloop_protocol::{Action, Actuator, FrameLayout, Replica, SetpointKind, Settings};
use quorumloop_wire::{Body, CommandHistory, Epoch, Input, OutputStatement, Period, TripHistory};
use std::sync::Arc;

const START: Period = 5000;

fn create_history(trip_count: u16, is_tripped: bool) -> TripHistory {
    TripHistory::new(trip_count.into(), is_tripped, [trip_count, trip_count.saturating_sub(1)])
}

/// Delivers the votes of replicas 0 and 1, and then any of 2 and 3. Returns the index of the quorum that is applied.
fn deliver_quorums(actuator: &mut Actuator, period: Period, quorums: &[TripHistory]) -> Option<u8> {
    deliver_in_epoch(actuator, (1, period), quorums)
}

pub fn deliver_in_epoch(
    actuator: &mut Actuator,
    (epoch, period): (Epoch, Period),
    quorums: &[TripHistory],
) -> Option<u8> {
    let (clock, mut applied_index) = (create_clock(period, 4), None);
    for (index, &trips) in quorums.iter().enumerate() {
        let setpoints = &[index as u8; 4];
        let vote = OutputStatement { loop_id: 0, epoch, period, trips, early_slot: None, setpoints };
        (2 * index..2 * index + 2).for_each(|replica| _ = actuator.store_vote(replica, &vote, clock).unwrap());
        while let Some(action) = actuator.poll_action(clock) {
            if let Action::Apply { setpoints, .. } = action {
                assert_eq!(applied_index.replace(setpoints[0]), None);
            }
        }
    }
    applied_index
}

fn create_actuator() -> Actuator {
    Actuator::new(&create_settings(), create_clock(START - 2, 0))
}

#[test]
fn a_state_without_the_applied_trip_is_refused_until_a_new_trip() {
    let mut actuator = create_actuator();
    let steps = [(0, false), (1, true), (1, false), (2, true), (1, false), (0, false)];
    let histories = steps.map(|(trip_count, is_tripped)| create_history(trip_count, is_tripped));
    let new_histories = [true, false].map(|is_tripped| TripHistory::new(1, is_tripped, [99, 0]));
    let results = (START..).zip(histories.into_iter().chain(new_histories)).map(|(period, history)| {
        let is_applied = deliver_quorums(&mut actuator, period, &[history]).is_some();
        assert_eq!(actuator.find_refused_period(), (!is_applied).then_some(period));
        is_applied
    });
    assert_eq!(Vec::from_iter(results), [true, true, true, true, false, false, true, true]);
}

#[test]
fn a_state_from_within_the_preceding_trip_does_not_erase_the_last_trip() {
    for kept in [true, false].map(|is_tripped| create_history(2, is_tripped)) {
        let mut actuator = create_actuator().with_saved_trips(kept);
        assert_eq!(deliver_quorums(&mut actuator, START, &[create_history(1, true)]), Some(0));
        assert_eq!(actuator.get_trips(), kept);
        assert_eq!(deliver_quorums(&mut actuator, START + 1, &[create_history(1, false)]), None);
        for (period, is_tripped) in [(START + 2, true), (START + 3, false)] {
            assert_eq!(deliver_quorums(&mut actuator, period, &[TripHistory::new(2, is_tripped, [99, 1])]), Some(0));
        }
    }
}

#[test]
fn late_votes_from_within_the_preceding_trip_do_not_erase_the_last_trip() {
    let (mut actuator, quorums) = (create_actuator(), [create_history(2, false), create_history(1, true)]);
    assert_eq!(deliver_quorums(&mut actuator, START, &quorums), Some(0));
    assert_eq!(deliver_quorums(&mut actuator, START + 1, &[create_history(1, false)]), None);
}

/// Returns whether a new process of a controller with trips applies each of `quorums`, and its trips after those.
fn start_process(saved: TripHistory, quorums: &[(CommandHistory, SetpointKind)]) -> (Vec<bool>, TripHistory) {
    use SetpointKind::*;
    const KINDS: [SetpointKind; 4] = [UnknownState, FullTrip, Trip, Untripped];
    let mut actuator = create_actuator()
        .with_saved_trips(saved)
        .with_classifier(Some(Arc::new(|setpoints| KINDS[usize::from(setpoints[0])])));
    let results = (START..).zip(quorums).map(|(period, &(commands, kind))| {
        let (clock, setpoints) = (create_clock(period, 4), &[kind as u8; 4]);
        let trips = TripHistory::from_commands(commands);
        let vote = OutputStatement { loop_id: 0, epoch: 1, period, trips, early_slot: None, setpoints };
        (0..2).for_each(|replica| _ = actuator.store_vote(replica, &vote, clock).unwrap());
        std::iter::from_fn(|| actuator.poll_action(clock).map(|it| matches!(it, Action::Apply { .. }))).any(|it| it)
    });
    (results.collect(), actuator.get_trips())
}

#[test]
fn a_new_process_refuses_a_first_start_of_a_loop_that_has_had_a_command() {
    use CommandHistory::*;
    use SetpointKind::*;
    for (saved, quorums, expected) in [
        (Empty, vec![(Empty, UnknownState), (Empty, Untripped), (InEpoch, Untripped)], vec![true; 3]),
        (Empty, vec![(InEpoch, UnknownState), (InEpoch, Untripped)], vec![true; 2]),
        (InEpoch, vec![(Empty, UnknownState), (Empty, FullTrip), (InEpoch, Untripped)], vec![false, true, false]),
        (BeforeEpoch, vec![(InEpoch, UnknownState), (InEpoch, Untripped), (InEpoch, Trip)], vec![true, false, false]),
        (InEpoch, vec![(InEpoch, UnknownState), (InEpoch, Trip), (InEpoch, Untripped)], vec![true; 3]),
        (InEpoch, vec![(BeforeEpoch, UnknownState), (BeforeEpoch, Untripped)], vec![true; 2]),
        (InEpoch, vec![(InEpoch, Untripped), (Empty, Untripped)], vec![true; 2]),
    ] {
        let (results, _) = start_process(TripHistory::from_commands(saved), &quorums);
        assert_eq!(results, expected, "saved={saved:?}, quorums={quorums:?}");
    }
}

#[test]
#[should_panic(expected = "the trip is lost")]
fn known_issue_a_trip_before_the_first_command_outlasts_empty_disks_and_a_new_process() {
    let (_, saved) = start_process(TripHistory::default(), &[(CommandHistory::Empty, SetpointKind::Trip)]);
    let quorums = [SetpointKind::UnknownState, SetpointKind::Untripped].map(|kind| (CommandHistory::Empty, kind));
    assert!(!start_process(saved, &quorums).0[1], "the trip is lost");
}

#[test]
fn a_saved_trip_counts_after_a_restart() {
    let mut actuator = create_actuator().with_saved_trips(create_history(1, true));
    assert_eq!(deliver_quorums(&mut actuator, START, &[TripHistory::default()]), None);
    assert_eq!(deliver_quorums(&mut actuator, START + 1, &[create_history(1, false)]), Some(0));
}

#[test]
fn the_trip_of_a_second_history_prevails_although_its_votes_come_later() {
    let (mut actuator, quorums) = (create_actuator(), [TripHistory::default(), create_history(1, true)]);
    let applied_indexes = [0, 1, 2].map(|index| deliver_quorums(&mut actuator, START + index, &quorums));
    assert_eq!(applied_indexes, [Some(0), Some(1), Some(1)]);
}

#[test]
fn the_false_trip_of_one_replica_blocks_nothing() {
    let mut actuator = create_actuator();
    for period in START..START + 3 {
        assert_eq!(deliver_quorums(&mut actuator, period, &[TripHistory::default()]), Some(0));
        let trips = create_history(9, true);
        let vote = OutputStatement { loop_id: 0, epoch: 1, period, trips, early_slot: None, setpoints: b"liar" };
        actuator.store_vote(3, &vote, create_clock(period, 5)).unwrap();
    }
}

#[test]
fn a_tripped_loop_votes_before_its_steps_unless_one_of_them_has_a_command() {
    for is_tripped in [false, true] {
        let (mut node, clock) = (Node::start_voting(0), create_clock(EPOCH - 2, 0));
        let settings = Settings { frame_layout: FrameLayout::new(&[4, 0, 0, 0, 4], 1), ..create_settings() };
        node.replica = Replica::new(&settings, 0..1, 0, 0, |_, state| state.fill(0), clock);
        node.receive_certificate(&[1, 2], &create_certificate(0));
        node.apply_rules();
        node.recorder.trip_setpoints = is_tripped.then_some([7.0]);
        let outputs = [1, 2, 3, 4].map(|slot| {
            let command: &[u8] = if slot == 3 { b"cmnd" } else { &[] };
            let input = Input { period: EPOCH + slot, frames: [b"true", &[], &[], &[], command] };
            node.set_time(EPOCH + slot, 2);
            node.receive_message(&[1, 2], slot, Body::Logged(input));
            node.replica.apply_rules(&mut node.recorder);
            assert_eq!(node.replica.get_head(0).0.slot, slot);
            node.replica.find_output(0).map(|output| (output.period - EPOCH, output.setpoints[0]))
        });
        assert_eq!(outputs, [Some((1, 7.0)), Some((2, 7.0)), None, None].map(|it| it.filter(|_| is_tripped)));
    }
}
