//! `COMMIT`s and `DECIDED`s that name their sender's observation, which may arrive later.

use crate::fixture::{EPOCH, Node, create_input, create_value};
use quorumloop_wire::Body;

fn start_observing() -> Node {
    let mut node = Node::start_voting(0);
    node.observe_slot(1);
    node
}

fn create_observation(readings: &[u8; 4]) -> Body<'static> {
    Body::Prepare(0, create_value(EPOCH + 1, readings))
}

fn deliver_message(node: &mut Node, senders: &[usize], body: Body) {
    node.receive_message(senders, 1, body);
    node.apply_rules();
}

fn has_decided(node: &Node) -> bool {
    node.recorder.output_periods == [EPOCH + 1]
}

#[test]
fn a_vote_counts_once_its_observation_arrives() {
    for vote in [Body::CommitObserved, Body::DecidedObserved] {
        let node = &mut start_observing();
        deliver_message(node, &[1, 2, 3], vote);
        assert!(!has_decided(node), "vote={vote:?}");
        deliver_message(node, &[1, 2], create_observation(b"true"));
        assert!(has_decided(node), "vote={vote:?}");
    }
}

#[test]
fn an_early_commit_counts_only_for_the_observation_of_its_sender() {
    let node = &mut start_observing();
    deliver_message(node, &[1, 2], Body::CommitObserved);
    deliver_message(node, &[2], create_observation(b"else"));
    deliver_message(node, &[1, 3], create_observation(b"true"));
    assert!(!has_decided(node));
    deliver_message(node, &[3], Body::CommitObserved);
    assert!(has_decided(node));
}

#[test]
fn a_commit_of_the_observation_is_no_decided() {
    for (vote, is_decided) in [(Body::CommitObserved, false), (Body::DecidedObserved, true)] {
        let node = &mut start_observing();
        node.receive_observation(&[1, 2], 1, create_input(EPOCH + 1, b"else"));
        deliver_message(node, &[1, 2], vote);
        assert_eq!(has_decided(node), is_decided, "vote={vote:?}");
    }
}

#[test]
fn a_delayed_commit_of_the_observation_does_not_replace_a_later_commit() {
    let (node, commit) = (&mut start_observing(), Body::Commit(EPOCH + 1, create_value(EPOCH + 1, b"true")));
    deliver_message(node, &[1, 2], commit);
    deliver_message(node, &[1], create_observation(b"true"));
    deliver_message(node, &[1], Body::CommitObserved);
    deliver_message(node, &[3], commit);
    assert!(has_decided(node));
}

#[test]
fn a_slot_is_contested_once_two_observations_differ_from_the_own_one() {
    let node = &mut start_observing();
    deliver_message(node, &[1], create_observation(b"true"));
    deliver_message(node, &[3], create_observation(b"else"));
    assert!(!node.has_sent(1, |body| body == Body::Contested));
    deliver_message(node, &[2], create_observation(b"more"));
    assert!(node.has_sent(1, |body| body == Body::Contested));
}

#[test]
fn one_differing_observation_contests_a_slot_in_the_next_period_unless_two_are_equal() {
    for (equal_peers, is_contested) in [(&[][..], true), (&[1], false)] {
        let node = &mut start_observing();
        deliver_message(node, equal_peers, create_observation(b"true"));
        deliver_message(node, &[3], create_observation(b"else"));
        node.advance_time(EPOCH + 2, 0);
        assert_eq!(node.has_sent(1, |body| body == Body::Contested), is_contested, "equal_peers={equal_peers:?}");
    }
}

#[test]
fn votes_before_the_frames_count_if_they_name_those_frames() {
    for (readings, is_match) in [(b"true", true), (b"else", false)] {
        let node = &mut Node::start_voting(0);
        deliver_message(node, &[1, 2], create_observation(readings));
        deliver_message(node, &[1, 2], Body::CommitObserved);
        assert!(!node.has_sent(1, |body| !matches!(body, Body::Fetch(_))));
        node.observe_slot(1);
        assert_eq!(has_decided(node), is_match);
        assert_eq!(node.has_sent(1, |body| body == Body::CommitObserved), is_match);
        assert_eq!(node.has_sent(1, |body| body == Body::Contested), !is_match);
    }
}

#[test]
fn a_second_observation_does_not_replace_the_first() {
    let node = &mut Node::start_voting(0);
    deliver_message(node, &[3], create_observation(b"true"));
    node.receive_frame(EPOCH + 1, b"true");
    deliver_message(node, &[3], create_observation(b"else"));
    deliver_message(node, &[1], create_observation(b"true"));
    assert!(node.has_sent(1, |body| body == Body::CommitObserved));
}

#[test]
fn votes_for_another_value_than_the_observation_name_that_value() {
    let (node, value) = (&mut start_observing(), create_value(EPOCH + 1, b"else"));
    deliver_message(node, &[1, 2, 3], create_observation(b"else"));
    deliver_message(node, &[1, 2, 3], Body::CommitObserved);
    assert!(!has_decided(node));
    deliver_message(node, &[1], Body::Readings(create_input(EPOCH + 1, b"else")));
    assert!(has_decided(node));
    assert!(
        node.has_sent(1, |body| body == Body::Commit(0, value))
            && node.has_sent(1, |body| body == Body::Decided(value))
    );
    assert!(!node.has_sent(1, |body| matches!(body, Body::CommitObserved | Body::DecidedObserved)));
}

/// Slots 1 and 3 use the same memory.
#[test]
fn a_vote_without_an_observation_ends_with_its_slot() {
    for vote in [Body::CommitObserved, Body::DecidedObserved] {
        let mut node = Node::start_voting(0);
        node.receive_message(&[1, 2, 3], 1, vote);
        node.run_slots(1..=2);
        node.observe_slot(3);
        node.receive_observation(&[1, 2, 3], 3, create_input(EPOCH + 3, b"true"));
        node.apply_rules();
        assert_eq!(node.recorder.output_periods, [EPOCH + 1, EPOCH + 2], "vote={vote:?}");
    }
}

#[test]
fn a_full_table_of_values_keeps_the_observation_of_a_peer() {
    for (readings, is_quorum) in [(b"else", true), (b"more", false)] {
        let node = &mut start_observing();
        deliver_message(node, &[1], create_observation(b"else"));
        for number in 0..64_u32 {
            deliver_message(node, &[3], Body::Decided(create_value(EPOCH + 1, &number.to_le_bytes())));
        }
        deliver_message(node, &[2, 3], create_observation(readings));
        assert_eq!(node.has_committed(1), is_quorum, "readings={readings:?}");
    }
}
