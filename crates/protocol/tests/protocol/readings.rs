//! Observations as digests, and the push of their readings.

use crate::fixture::{EPOCH, Node, create_input, decode_message};
use quorumloop_wire::{Body, SlotIndex, Value};

const READINGS_PERIODS: u32 = 2;

pub fn observe_slot(node: &mut Node, slot: SlotIndex) {
    node.set_time(EPOCH + slot, 1);
    node.replica.store_frame(EPOCH + slot, 0, b"true").unwrap();
    node.apply_rules();
}

/// Returns a replica that is old enough to send digests, before it has observed.
pub fn start_with_digests() -> Node {
    let mut node = Node::start_with_readings_periods(0, EPOCH - 2, 0, READINGS_PERIODS);
    (EPOCH - 1..=EPOCH + 1).for_each(|period| node.set_time(period, 0));
    node
}

pub fn get_value(slot: SlotIndex, readings: &[u8; 4]) -> Value {
    create_input(EPOCH + slot, readings).compute_value()
}

/// A peer occurs once for each observation with readings that was sent to it.
pub fn get_readings_recipients(node: &Node, slot: SlotIndex) -> Vec<usize> {
    let sent = node.recorder.sent.iter().map(|(recipients, bytes)| (recipients, decode_message(bytes)));
    let sent = sent.filter(|(_, message)| message.slot == slot && matches!(message.body, Body::Observation(_)));
    sent.flat_map(|(recipients, _)| recipients.iter()).collect()
}

fn decide_slot(node: &mut Node, slot: SlotIndex) {
    node.receive_message(&[1, 2], slot, Body::Prepare(0, get_value(slot, b"true")));
    node.receive_message(&[1, 2], slot, Body::Commit(0, get_value(slot, b"true")));
    node.apply_rules();
    assert_eq!(node.recorder.output_periods.last(), Some(&(EPOCH + slot)));
}

#[test]
fn an_uncontested_slot_is_decided_without_readings() {
    let mut node = start_with_digests();
    observe_slot(&mut node, 1);
    decide_slot(&mut node, 1);
    assert!(node.has_sent(1, |body| body == Body::Prepare(0, get_value(1, b"true"))));
    assert_eq!(get_readings_recipients(&node, 1), []);
}

#[test]
fn a_dissenter_gets_the_readings_once() {
    let mut node = start_with_digests();
    observe_slot(&mut node, 1);
    node.receive_message(&[1], 1, Body::Prepare(0, get_value(1, b"true")));
    for _ in 0..2 {
        node.receive_message(&[3], 1, Body::Prepare(0, get_value(1, b"else")));
        node.apply_rules();
        assert_eq!(get_readings_recipients(&node, 1), [3]);
    }
}

#[test]
fn a_differing_observer_gets_readings_for_readings_periods() {
    let mut node = start_with_digests();
    node.receive_message(&[3], 1, Body::Prepare(0, get_value(1, b"else")));
    for slot in 1..=4 {
        observe_slot(&mut node, slot);
        decide_slot(&mut node, slot);
        let expected: &[usize] = if slot <= 1 + i64::from(READINGS_PERIODS) { &[3] } else { &[] };
        assert_eq!(get_readings_recipients(&node, slot), expected, "slot={slot}");
    }
}

/// It skipped the period, so it never dissents, and may lack a frame of the decision.
#[test]
fn a_peer_without_an_observation_gets_the_readings_of_a_contested_slot() {
    let mut node = start_with_digests();
    observe_slot(&mut node, 1);
    node.receive_message(&[3], 1, Body::Contested);
    node.apply_rules();
    assert_eq!(get_readings_recipients(&node, 1), []);
    decide_slot(&mut node, 1);
    assert_eq!(get_readings_recipients(&node, 1), [3]);
}

#[test]
fn a_dissenter_decides_once_the_readings_are_pushed() {
    let mut node = start_with_digests();
    observe_slot(&mut node, 1);
    node.receive_message(&[1, 2, 3], 1, Body::Prepare(0, get_value(1, b"else")));
    node.receive_message(&[1, 2, 3], 1, Body::Commit(0, get_value(1, b"else")));
    node.apply_rules();
    assert_eq!(node.recorder.output_periods, []);
    node.receive_message(&[1], 1, Body::Observation(create_input(EPOCH + 1, b"else")));
    node.apply_rules();
    assert_eq!(node.recorder.output_periods, [EPOCH + 1]);
}

/// The readings are equal, but a peer that gets them computes another value than the digests name.
#[test]
fn the_digest_of_another_period_is_not_adopted() {
    let mut node = start_with_digests();
    node.receive_message(&[3], 1, Body::Prepare(0, Value { period: EPOCH + 1, ..get_value(0, b"true") }));
    node.receive_message(&[3], 1, Body::Observation(create_input(EPOCH, b"true")));
    observe_slot(&mut node, 1);
    assert!(node.has_sent(1, |body| body == Body::Prepare(0, get_value(1, b"true"))));
}
