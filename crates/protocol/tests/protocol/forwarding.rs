//! A replica that lacks frames in many loops asks one peer for the readings, and observes what 2 peers have.

use crate::fixture::{EPOCH, Node, create_input, decode_message, get_slot_id};
use quorumloop_protocol::OVERLOAD_LOOP_COUNT;
use quorumloop_wire::{Body, LoopId, ReplicaSet, SlotIndex};

const LOOP_COUNT: LoopId = OVERLOAD_LOOP_COUNT as LoopId + 1;

/// The replica gets no frame in `slot`, which decides what replicas 1 and 2 have observed.
fn decide_without_frames(node: &mut Node, slot: SlotIndex) {
    node.advance_time(EPOCH + slot, 1);
    node.receive_observation(&[1, 2], slot, create_input(EPOCH + slot, b"true"));
    node.receive_message(&[1, 2], slot, Body::DecidedObserved);
    node.apply_rules();
    assert_eq!(node.replica.get_head(0).1, EPOCH + slot);
}

fn get_suppliers(node: &Node, slot: SlotIndex) -> ReplicaSet {
    let requests = node.recorder.sent.iter().filter(|(_, bytes)| {
        let message = decode_message(bytes);
        (message.slot, message.body) == (get_slot_id(slot), Body::Missing)
    });
    requests.fold(ReplicaSet::EMPTY, |suppliers, (recipients, _)| suppliers.add_replicas(*recipients))
}

/// Returns a replica at the tick of slot 2, for which it has asked replica 1.
fn start_without_frames() -> Node {
    let mut node = Node::start_voting_shard(0..LOOP_COUNT, 0);
    decide_without_frames(&mut node, 1);
    assert_eq!(get_suppliers(&node, 2), ReplicaSet::from_replica(1));
    node.advance_time(EPOCH + 2, 0);
    node
}

#[test]
fn forwarded_readings_are_observed_only_if_two_peers_have_sent_their_digest() {
    for (observers, readings, is_expected) in
        [(&[1, 2][..], b"true", true), (&[1], b"true", false), (&[1, 2], b"fake", false)]
    {
        let (mut node, digest) = (start_without_frames(), create_input(EPOCH + 2, b"true").compute_digest());
        node.receive_message(observers, 2, Body::Observed(digest));
        node.receive_message(&[1], 2, Body::Readings(create_input(EPOCH + 2, readings)));
        node.apply_rules();
        assert_eq!(node.has_voted(2), is_expected, "observers={observers:?}, readings={readings:?}");
        assert_eq!(node.has_sent(2, |body| body == Body::Observed(digest)) && node.has_committed(2), is_expected);
        node.advance_time(EPOCH + 2, 1);
        assert!(node.has_voted(2), "the request has delayed the observation");
    }
}

#[test]
fn the_supplier_changes_only_if_its_readings_were_not_observed() {
    let (mut node, input) = (start_without_frames(), create_input(EPOCH + 2, b"true"));
    node.receive_message(&[1, 2], 2, Body::Observed(input.compute_digest()));
    node.receive_message(&[1], 2, Body::Readings(input));
    node.receive_message(&[1, 2], 2, Body::CommitObserved);
    node.apply_rules();
    assert_eq!(node.recorder.values.last(), Some(&(LOOP_COUNT - 1, input.compute_value())));
    assert_eq!(get_suppliers(&node, 3), ReplicaSet::from_replica(1));
    decide_without_frames(&mut node, 3);
    assert_eq!(get_suppliers(&node, 4), ReplicaSet::from_replica(2));
}

#[test]
fn a_few_loops_without_frames_ask_for_no_readings() {
    let mut node = Node::start_voting_shard(0..LOOP_COUNT - 1, 0);
    (1..=3).for_each(|slot| decide_without_frames(&mut node, slot));
    assert!((2..=4).all(|slot| get_suppliers(&node, slot).is_empty()));
}

#[test]
fn a_request_gets_the_readings_once() {
    let mut node = Node::start_voting(0);
    node.receive_message(&[2], 1, Body::Missing);
    node.observe_slot(1);
    node.receive_message(&[2], 1, Body::Missing);
    node.apply_rules();
    let readings =
        node.recorder.sent.iter().filter(|(_, bytes)| matches!(decode_message(bytes).body, Body::Readings(_)));
    assert_eq!(Vec::from_iter(readings.map(|(recipients, _)| *recipients)), [ReplicaSet::from_replica(2)]);
}
