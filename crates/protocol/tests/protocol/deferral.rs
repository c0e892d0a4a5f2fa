//! Messages that arrive before their slot has opened.

use crate::fixture::{EPOCH, Node, create_input, create_value, get_slot_id};
use quorumloop_protocol::{DEFERRAL_PERIODS, LOG_LENGTH};
use quorumloop_wire::{Body, STATUS_SIZE_MAX, SlotId, SlotIndex, Status};

fn get_head_slot(node: &Node) -> SlotIndex {
    node.replica.get_head(0).0.slot
}

#[test]
fn a_whole_log_is_decided_in_any_order_of_arrival() {
    let mut node = Node::start_voting(0);
    node.set_time(EPOCH + LOG_LENGTH, 1);
    for slot in (1..=LOG_LENGTH).rev() {
        assert_eq!(get_head_slot(&node), 0);
        node.receive_decision(slot, EPOCH + slot);
        node.apply_rules();
    }
    assert_eq!(node.recorder.executions, Vec::from_iter((1..=LOG_LENGTH).map(|slot| (slot, EPOCH + slot, slot))));
}

#[test]
fn a_deferred_message_expires() {
    for (delay, expected_slot) in [(DEFERRAL_PERIODS, 2), (DEFERRAL_PERIODS + 1, 1)] {
        let mut node = Node::start_voting(0);
        node.set_time(EPOCH + 2, 1);
        node.receive_decision(2, EPOCH + 2);
        node.set_time(EPOCH + 2 + delay, 1);
        node.receive_decision(1, EPOCH + 1);
        node.apply_rules();
        assert_eq!(get_head_slot(&node), expected_slot, "delay={delay}");
    }
}

/// A small message fills the list of groups, and a large one the buffer of rows.
#[test]
fn an_overflow_drops_only_the_oldest_messages_of_its_sender() {
    let decision = Body::Logged(create_input(EPOCH + 2, b"true"));
    for filler in [Body::Contested, Body::Status(EPOCH + 2, Status::from_bytes(&[0; STATUS_SIZE_MAX]))] {
        for (filler_sender, is_repeated, expected_slot) in [(3, false, 2), (2, false, 1), (2, true, 2)] {
            let mut node = Node::start_voting(0);
            node.set_time(EPOCH + 2, 1);
            node.receive_message(&[1, 2], 2, decision);
            let allocations = allocation_counter::measure(|| node.receive_message(&[filler_sender; 5000], 3, filler));
            assert_eq!(allocations.count_total, 0);
            node.receive_message(if is_repeated { &[2] } else { &[] }, 2, decision);
            node.receive_message(&[filler_sender], 3, filler);
            node.receive_decision(1, EPOCH + 1);
            node.apply_rules();
            assert_eq!(get_head_slot(&node), expected_slot, "filler_sender={filler_sender}, is_repeated={is_repeated}");
        }
    }
}

#[test]
fn a_message_counts_only_in_the_slot_that_it_names() {
    let other_epochs = [EPOCH - 8, EPOCH + 8].map(|epoch| SlotId { epoch, ..get_slot_id(3) });
    for slot in other_epochs.into_iter().chain([get_slot_id(2), get_slot_id(4), get_slot_id(3)]) {
        let (mut node, decision) = (Node::start_voting(0), Body::Logged(create_input(EPOCH + 4, b"true")));
        node.set_time(EPOCH + 4, 1);
        // The first slot skips a period, so no slot follows `EPOCH + 1`. The message arrives before and after that.
        node.receive_decision(1, EPOCH + 2);
        for _ in 0..2 {
            node.receive_named_message(&[1, 2], slot, decision);
            node.apply_rules();
        }
        assert_eq!(get_head_slot(&node), 1 + i64::from(slot == get_slot_id(3)), "slot={slot:?}");
    }
}

/// Only 2 faulty replicas can cause this. The next slot would have the name of an earlier one.
#[test]
fn a_period_that_does_not_follow_the_previous_one_is_not_decided() {
    let mut node = Node::start_voting(0);
    node.run_slots(1..=1);
    node.receive_decision(2, EPOCH + 1);
    node.apply_rules();
    assert_eq!(get_head_slot(&node), 1);
}

#[test]
fn a_group_waits_separately_for_each_of_its_loops() {
    let mut node = Node::start_voting_shard(0..3, 0);
    node.set_time(EPOCH + 2, 1);
    node.receive_decision(2, EPOCH + 2);
    for loop_id in [1, 2, 0] {
        node.loop_ids = loop_id..loop_id + 1;
        node.receive_decision(1, EPOCH + 1);
        node.apply_rules();
        let expected = [1, 2].map(|slot| (loop_id, create_value(EPOCH + slot, b"true")));
        assert_eq!(std::mem::take(&mut node.recorder.values), expected);
    }
}
