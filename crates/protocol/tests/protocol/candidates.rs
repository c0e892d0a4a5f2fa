//! When a replica runs the step of a frame that only one peer reports.

use crate::fixture::{EPOCH, Node, create_input, create_value};
use quorumloop_wire::Body;

/// The replica and `agreeing_peers` observe one frame. Peer 2 observes another, and contests the slot.
fn start_contest(agreeing_peers: &[usize]) -> Node {
    let mut node = Node::start_voting(0);
    node.observe_slot(1);
    node.receive_observation(agreeing_peers, 1, create_input(EPOCH + 1, b"true"));
    node.receive_observation(&[2], 1, create_input(EPOCH + 1, b"rare"));
    node.receive_message(&[2], 1, Body::Contested);
    node.advance_time(EPOCH + 1, 2);
    assert_eq!(node.step_count, 1);
    node
}

#[test]
fn the_frame_of_one_peer_runs_when_the_recovery_ballot_starts() {
    let mut node = start_contest(&[1]);
    node.advance_time(EPOCH + 1, 3);
    assert_eq!(node.step_count, 2);

    node.receive_message(&[1, 2], 1, Body::Decided(create_value(EPOCH + 1, b"rare")));
    node.apply_rules();
    assert_eq!((node.recorder.output_periods, node.step_count), (vec![EPOCH + 1], 2));
}

#[test]
fn three_equal_observations_leave_one_candidate() {
    let mut node = start_contest(&[1, 3]);
    node.advance_time(EPOCH + 1, 3);
    assert!(node.has_sent(1, |body| matches!(body, Body::Status(..))));
    assert_eq!(node.step_count, 1);
}

#[test]
fn an_outvoted_replica_runs_the_merge_and_then_each_frame_that_arrives() {
    let mut node = Node::start_voting(0);
    node.observe_slot(1);
    node.receive_message(&[1], 1, Body::Prepare(0, create_value(EPOCH + 1, b"left")));
    node.receive_message(&[2], 1, Body::Prepare(0, create_value(EPOCH + 1, b"rare")));
    node.apply_rules();
    assert_eq!(node.step_count, 2);

    node.receive_message(&[2], 1, Body::Readings(create_input(EPOCH + 1, b"rare")));
    node.apply_rules();
    assert_eq!(node.step_count, 3);
}
