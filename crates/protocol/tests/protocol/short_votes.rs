//! Short votes that cannot be expanded when they arrive.

use crate::fixture::{EPOCH, Node, create_input};
use crate::readings::{get_readings_recipients, get_value, observe_slot, start_with_digests};
use quorumloop_wire::{Body, ShortValue};

/// Returns a replica with the fast path and one without, before they have the frames of slot 1.
fn start_nodes() -> [Node; 2] {
    let mut nodes = [start_with_digests(), start_with_digests()];
    nodes[1].replica.disable_fast_path();
    for node in &mut nodes {
        node.replica.set_short_votes(true);
        node.apply_rules();
    }
    nodes
}

fn create_short_observation(readings: &[u8; 4]) -> Body<'static> {
    Body::ShortObservation(ShortValue::compute(&get_value(1, readings)))
}

fn deliver_message(node: &mut Node, senders: &[usize], body: Body) {
    node.receive_message(senders, 1, body);
    node.apply_rules();
}

fn has_decided(node: &Node) -> bool {
    node.recorder.output_periods == [EPOCH + 1]
}

#[test]
fn a_short_commit_counts_once_its_observation_arrives() {
    for node in &mut start_nodes() {
        observe_slot(node, 1);
        deliver_message(node, &[1, 2, 3], Body::ShortCommit);
        assert!(!has_decided(node));
        deliver_message(node, &[1, 2], create_short_observation(b"true"));
        assert!(has_decided(node));
    }
}

#[test]
fn an_early_short_commit_counts_only_for_the_observation_of_its_sender() {
    for node in &mut start_nodes() {
        observe_slot(node, 1);
        deliver_message(node, &[1, 2], Body::ShortCommit);
        deliver_message(node, &[2], Body::Observation(create_input(EPOCH + 1, b"else")));
        deliver_message(node, &[1, 3], create_short_observation(b"true"));
        assert!(!has_decided(node));
        deliver_message(node, &[3], Body::ShortCommit);
        assert!(has_decided(node));
    }
}

#[test]
fn a_differing_short_observation_contests_the_slot_and_gets_the_readings() {
    for node in &mut start_nodes() {
        observe_slot(node, 1);
        deliver_message(node, &[1], create_short_observation(b"true"));
        assert!(!node.has_sent(1, |body| body == Body::Contested));
        deliver_message(node, &[3], create_short_observation(b"else"));
        assert!(node.has_sent(1, |body| body == Body::Contested));
        assert_eq!(get_readings_recipients(node, 1), [3]);
    }
}

#[test]
fn differing_short_votes_count_once_their_readings_arrive() {
    for node in &mut start_nodes() {
        observe_slot(node, 1);
        deliver_message(node, &[1, 2, 3], create_short_observation(b"else"));
        deliver_message(node, &[1, 2, 3], Body::ShortCommit);
        let observation = Body::Observation(create_input(EPOCH + 1, b"else"));
        deliver_message(node, &[1, 2], observation);
        assert!(!has_decided(node));
        deliver_message(node, &[3], observation);
        assert!(has_decided(node));
        assert!(node.has_sent(1, |body| body == Body::Decided(get_value(1, b"else"))));
    }
}

#[test]
fn short_votes_before_the_frames_count_if_they_name_those_frames() {
    for (readings, is_match) in [(b"true", true), (b"else", false)] {
        for node in &mut start_nodes() {
            deliver_message(node, &[1, 2], create_short_observation(readings));
            deliver_message(node, &[1, 2], Body::ShortCommit);
            assert!(!node.has_sent(1, |body| !matches!(body, Body::Fetch(_))));
            observe_slot(node, 1);
            assert_eq!(has_decided(node), is_match);
            assert_eq!(node.has_sent(1, |body| body == Body::ShortCommit), is_match);
            assert_eq!(node.has_sent(1, |body| body == Body::Contested), !is_match);
        }
    }
}

#[test]
fn a_second_observation_does_not_replace_a_short_one_that_names_the_frames() {
    for node in &mut start_nodes() {
        deliver_message(node, &[3], create_short_observation(b"true"));
        node.replica.store_frame(EPOCH + 1, 0, b"true").unwrap();
        deliver_message(node, &[3], Body::Observation(create_input(EPOCH + 1, b"else")));
        deliver_message(node, &[1], create_short_observation(b"true"));
        assert!(node.has_sent(1, |body| body == Body::ShortCommit));
    }
}

/// The peers would count a short `COMMIT` for the sender's observation.
#[test]
fn a_commit_for_another_value_than_the_observation_is_not_short() {
    for node in &mut start_nodes() {
        observe_slot(node, 1);
        assert!(node.has_sent(1, |body| body == create_short_observation(b"true")));
        deliver_message(node, &[1, 2, 3], Body::Observation(create_input(EPOCH + 1, b"else")));
        assert!(node.has_sent(1, |body| body == Body::Commit(0, get_value(1, b"else"))));
        assert!(!node.has_sent(1, |body| body == Body::ShortCommit));
    }
}
