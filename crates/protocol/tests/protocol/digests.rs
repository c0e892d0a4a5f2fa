//! An observation that arrives as a digest counts only for the value that has this digest.

use crate::fixture::{EPOCH, Node, create_input, create_value};
use quorumloop_wire::{Body, Input, MessageType, Value, ValueDigest};

fn create_digest(readings: &[u8; 4]) -> ValueDigest {
    create_input(EPOCH + 1, readings).compute_digest()
}

fn get_decided_values(node: &Node) -> Vec<Value> {
    node.recorder.values.iter().map(|(_, value)| *value).collect()
}

#[test]
fn equal_digests_decide_whether_they_arrive_before_or_after_the_frame() {
    for is_frame_first in [true, false] {
        let mut node = Node::start_voting(0);
        if is_frame_first {
            node.observe_slot(1);
        }
        node.receive_message(&[1, 2], 1, Body::Observed(create_digest(b"true")));
        node.receive_message(&[1, 2], 1, Body::CommitObserved);
        node.apply_rules();
        node.observe_slot(1);
        assert_eq!(get_decided_values(&node), [create_value(EPOCH + 1, b"true")], "is_frame_first={is_frame_first}");
    }
}

#[test]
fn a_digest_that_differs_in_any_field_is_no_vote_for_the_observation() {
    let digest = create_digest(b"true");
    let others =
        [create_digest(b"else"), ValueDigest { period: EPOCH + 2, ..digest }, ValueDigest { sources: 2, ..digest }];
    for (other, is_frame_first) in others.into_iter().flat_map(|other| [(other, true), (other, false)]) {
        let mut node = Node::start_voting(0);
        if is_frame_first {
            node.observe_slot(1);
        }
        node.receive_message(&[1], 1, Body::Observed(digest));
        node.receive_message(&[2], 1, Body::Observed(other));
        node.observe_slot(1);
        assert!(!node.has_committed(1), "other={other:?}, is_frame_first={is_frame_first}");
    }
}

#[test]
fn an_outvoted_replica_contests_at_once_and_commits_only_when_it_has_the_value() {
    let mut node = Node::start_voting(0);
    node.observe_slot(1);
    node.receive_message(&[1, 2, 3], 1, Body::Observed(create_digest(b"else")));
    node.receive_message(&[1, 2, 3], 1, Body::CommitObserved);
    node.apply_rules();
    assert!(node.has_sent(1, |body| body == Body::Contested));
    assert!(node.has_sent(1, |body| body == Body::Prepare(0, create_value(EPOCH + 1, b"true"))));
    assert!(!node.has_committed(1) && node.recorder.values.is_empty());
    node.receive_observation(&[1, 2, 3], 1, create_input(EPOCH + 1, b"else"));
    node.apply_rules();
    assert_eq!(get_decided_values(&node), [create_value(EPOCH + 1, b"else")]);
}

#[test]
fn a_frame_that_arrives_after_the_observation_resolves_the_digests() {
    let mut node = Node::start_voting(0);
    node.advance_time(EPOCH + 1, 1);
    node.receive_message(&[1, 2, 3], 1, Body::Observed(create_digest(b"true")));
    node.receive_message(&[1, 2, 3], 1, Body::CommitObserved);
    node.apply_rules();
    assert!(node.recorder.values.is_empty());
    node.observe_slot(1);
    assert_eq!(get_decided_values(&node), [create_value(EPOCH + 1, b"true")]);
}

#[test]
fn a_replica_adopts_the_value_without_a_frame_that_two_peers_have_observed() {
    let (mut node, digest) = (Node::start_voting(0), Input { period: EPOCH + 1, ..Input::default() }.compute_digest());
    node.receive_message(&[1, 2], 1, Body::Observed(digest));
    node.observe_slot(1);
    assert!(node.has_sent(1, |body| body == Body::Observed(digest)));
}

#[test]
fn a_differing_digest_takes_only_its_own_loop_out_of_lockstep() {
    let mut node = Node::start_voting_shard(0..100, 0);
    node.observe_slot(1);
    for (loop_ids, readings) in [(0..70, b"true"), (70..71, b"else"), (71..100, b"true")] {
        node.loop_ids = loop_ids;
        node.receive_message(&[1, 2], 1, Body::Observed(create_digest(readings)));
        node.receive_message(&[1, 2], 1, Body::CommitObserved);
    }
    node.loop_ids = 0..100;
    node.apply_rules();
    assert_eq!(node.recorder.values.len(), 99);
    let is_usual = |body: Body| matches!(body.get_type(), MessageType::Observed | MessageType::CommitObserved);
    assert!(node.get_sent_messages().all(|message| message.loop_id == 70 || is_usual(message.body)));
}

/// The frames of an observation stay where they were received, until later periods need that memory.
#[test]
fn an_observation_keeps_its_readings_when_later_frames_arrive() {
    for periods in [Vec::from_iter(2..=20), vec![9], vec![2, 8, 9]] {
        let mut node = Node::start_voting(0);
        node.observe_slot(1);
        for &period in &periods {
            node.set_time(EPOCH + period, 0);
            node.receive_frame(EPOCH + period, b"late");
        }
        node.receive_message(&[1, 2], 1, Body::Decided(create_value(EPOCH + 1, b"true")));
        node.apply_rules();
        assert_eq!(get_decided_values(&node), [create_value(EPOCH + 1, b"true")], "periods={periods:?}");
    }
}

#[test]
fn a_second_digest_does_not_replace_the_first() {
    let mut node = Node::start_voting(0);
    node.receive_message(&[3], 1, Body::Observed(create_digest(b"true")));
    node.receive_message(&[3], 1, Body::Observed(create_digest(b"else")));
    node.receive_message(&[1], 1, Body::Observed(create_digest(b"true")));
    node.observe_slot(1);
    assert!(node.has_committed(1));
}

/// The status has told the peers that this replica has no commit of ballot 0.
#[test]
fn a_quorum_of_digests_after_the_status_causes_no_commit() {
    for (hop_count, has_status) in [(2, false), (3, true)] {
        let mut node = Node::start_voting(0);
        node.observe_slot(1);
        node.receive_message(&[3], 1, Body::Contested);
        node.advance_time(EPOCH + 1, hop_count);
        assert_eq!(node.has_sent(1, |body| matches!(body, Body::Status(..))), has_status, "hop_count={hop_count}");
        node.receive_message(&[1, 2], 1, Body::Observed(create_digest(b"true")));
        node.apply_rules();
        assert_eq!(node.has_committed(1), !has_status, "hop_count={hop_count}");
    }
}

#[test]
fn a_digest_that_names_local_frames_counts_only_if_they_have_that_hash() {
    let (mut node, digest) = (Node::start_voting(0), ValueDigest { sources: 0, ..create_digest(b"true") });
    node.receive_message(&[1, 2], 1, Body::Observed(digest));
    node.apply_rules();
    assert!(!node.has_voted(1));
}
