//! When a replica offers an early vote, and which votes an actuator combines.

use crate::fixture::{EPOCH, Node, create_clock, create_input, create_settings};
use quorumloop_protocol::{Action, Actuator, Rejection, Settings};
use quorumloop_wire::{OutputStatement, Period, SlotIndex};

const PERIOD: Period = EPOCH + 1;

/// The replica, the slot if the vote is early, and the setpoints.
type Vote = (usize, Option<SlotIndex>, &'static [u8; 4]);

fn create_statement((_, early_slot, setpoints): Vote) -> OutputStatement<'static> {
    OutputStatement { loop_id: 0, epoch: EPOCH, period: PERIOD, trips: Default::default(), early_slot, setpoints }
}

/// Returns the voters of the application, or none.
fn apply_votes(votes: &[Vote]) -> Vec<usize> {
    let (mut actuator, clock) = (Actuator::new(&create_settings(), create_clock(EPOCH, 0)), create_clock(PERIOD, 3));
    votes.iter().for_each(|&vote| _ = actuator.store_vote(vote.0, &create_statement(vote), clock).unwrap());
    let has_quorum = actuator.has_quorum();
    let Some(Action::Apply { setpoints, voters, .. }) = actuator.poll_action(clock) else { return Vec::new() };
    assert!(has_quorum && setpoints == b"true");
    voters.iter().collect()
}

#[test]
fn three_replicas_apply_if_some_votes_are_early() {
    let (first, second) = ((0, Some(1), b"true"), (1, Some(1), b"true"));
    assert_eq!(apply_votes(&[first, second, (3, Some(1), b"true")]), [0, 1, 3]);
    assert_eq!(apply_votes(&[(3, Some(1), b"fake"), first, second, (2, None, b"true")]), [0, 1, 2]);
    assert_eq!(apply_votes(&[first, second, (0, None, b"true"), (1, None, b"true")]), [0, 1]);

    assert_eq!(apply_votes(&[first, second]), []);
    assert_eq!(apply_votes(&[first, second, second, (1, None, b"true")]), []);
    assert_eq!(apply_votes(&[first, second, (3, Some(1), b"fake"), (3, Some(1), b"true")]), []);
}

/// Different states and inputs often give equal setpoints, such as a limit.
#[test]
fn early_votes_of_different_slots_do_not_match() {
    for third in [(3, Some(1), b"true"), (3, Some(2), b"true"), (3, None, b"true")] {
        assert_eq!(apply_votes(&[(0, Some(1), b"true"), (1, Some(2), b"true"), third]), []);
    }
}

#[test]
fn an_actuator_without_the_setting_rejects_early_votes() {
    let mut actuator = Actuator::new(&Settings { early_votes: false, ..create_settings() }, create_clock(EPOCH, 0));
    let vote = create_statement((0, Some(1), b"true"));
    assert_eq!(actuator.store_vote(0, &vote, create_clock(PERIOD, 3)), Err(Rejection::Malformed));
}

/// Slot `slot` of an undisturbed log gets its frame and the observations of `peers`.
fn receive_observations(node: &mut Node, slot: SlotIndex, peers: &[usize]) {
    node.set_time(EPOCH + slot, 1);
    node.receive_frame(EPOCH + slot, b"true");
    node.receive_observation(peers, slot, create_input(EPOCH + slot, b"true"));
}

fn take_early_vote(node: &mut Node) -> Option<(Option<SlotIndex>, Period)> {
    node.replica.take_early_output(0).map(|output| (output.early_slot, output.period))
}

#[test]
fn an_early_vote_follows_the_commit_once_per_slot() {
    let mut node = Node::start_voting(0);
    for slot in 1..=2 {
        receive_observations(&mut node, slot, &[1]);
        node.apply_rules();
        assert_eq!((node.step_count, take_early_vote(&mut node)), (slot as usize, None));
        receive_observations(&mut node, slot, &[2]);
        node.apply_rules();
        assert_eq!(take_early_vote(&mut node), Some((Some(slot), EPOCH + slot)));
        assert_eq!(take_early_vote(&mut node), None);
        node.run_slots(slot..=slot);
    }
    assert_eq!(node.recorder.output_periods, [EPOCH + 1, EPOCH + 2]);
}

#[test]
fn an_early_vote_waits_for_the_step_and_is_dropped_by_the_decision() {
    let mut node = Node::start_voting(0);
    receive_observations(&mut node, 1, &[1, 2]);
    node.replica.apply_rules(&mut node.recorder);
    assert!(node.has_committed(1) && node.replica.get_early_output_loops().is_empty());
    node.apply_rules();
    assert!(node.replica.get_early_output_loops().contains(0));
    node.run_slots(1..=1);
    assert_eq!(take_early_vote(&mut node), None);
}

#[test]
fn a_replica_that_is_not_voting_offers_no_early_vote() {
    let mut node = Node::start_at(0, EPOCH + 1, 0);
    node.run_slots(1..=3);
    receive_observations(&mut node, 4, &[1, 2]);
    node.apply_rules();
    assert!(node.has_committed(4) && !node.replica.is_voting(0));
    assert_eq!(take_early_vote(&mut node), None);
}

/// The value is a finished candidate of slot 1, which decides an earlier period. Slot 2 then commits it.
#[test]
fn a_result_from_the_state_before_the_previous_slot_is_not_offered() {
    let (mut node, period) = (Node::start_voting(0), EPOCH + 2);
    node.set_time(period, 1);
    node.receive_frame(period, b"true");
    node.apply_rules();
    node.receive_decision(1, EPOCH + 1);
    receive_observations(&mut node, 2, &[1, 2]);
    node.replica.apply_rules(&mut node.recorder);
    assert!(node.step_count == 1 && node.has_committed(2));
    assert_eq!(take_early_vote(&mut node), None);
    node.apply_rules();
    assert_eq!((take_early_vote(&mut node), node.step_count), (Some((Some(2), period)), 3));
}
