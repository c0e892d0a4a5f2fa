//! Loops in lockstep are handled as one range. Any of them can leave it and return, without an effect on the others.

use crate::fixture::{EPOCH, Node, create_certificate, create_input, get_slot_id};
use quorumloop_wire::{Body, GroupWriter, LoopId, Message, MessageGroup, Sample, SlotIndex};
use std::collections::BTreeSet;

const LOOP_IDS: std::ops::Range<LoopId> = 7..207;

/// Differs between loops and slots, so that a row in a wrong position matches nothing.
fn get_readings(loop_id: LoopId, slot: SlotIndex) -> [u8; 4] {
    (loop_id + 1000 * slot as u32).to_le_bytes()
}

fn receive_frames(node: &mut Node, slot: SlotIndex) {
    node.set_time(EPOCH + slot, 1);
    for loop_id in LOOP_IDS {
        let values = &get_readings(loop_id, slot);
        node.replica.store_frame(&Sample { loop_id, period: EPOCH + slot, source: 0, values }).unwrap();
    }
    node.apply_rules();
}

/// Two peers observe and commit in the loops that `is_selected` accepts. Their groups start at no multiple of 64.
fn receive_votes(node: &mut Node, slot: SlotIndex, is_selected: impl Fn(LoopId) -> bool) {
    let observe = |loop_id| Body::Observed(create_input(EPOCH + slot, &get_readings(loop_id, slot)).compute_digest());
    let (mut writer, mut payload) = (GroupWriter::default(), Vec::new());
    for is_commit in [false, true] {
        for loop_id in LOOP_IDS.filter(|&loop_id| is_selected(loop_id)) {
            let body = if is_commit { Body::CommitObserved } else { observe(loop_id) };
            writer.push_message(&Message { loop_id, slot: get_slot_id(slot), body }, |group| payload.extend(group));
            if loop_id == 20 {
                writer.finish_group(|group| payload.extend(group));
            }
        }
    }
    writer.finish_group(|group| payload.extend(group));
    for sender in [1, 2] {
        MessageGroup::decode_all(&payload).for_each(|group| _ = node.replica.store_messages(sender, &group));
    }
    node.apply_rules();
}

fn get_executed_loops(node: &Node, slot: SlotIndex) -> BTreeSet<LoopId> {
    let values = node.recorder.values.iter().filter(|(_, value)| value.period == EPOCH + slot);
    let check_value = |&(loop_id, value): &(LoopId, _)| {
        assert_eq!(
            value,
            create_input(EPOCH + slot, &get_readings(loop_id, slot)).compute_value(),
            "loop_id={loop_id}"
        );
        loop_id
    };
    values.map(check_value).collect()
}

#[test]
fn loops_that_lose_votes_leave_the_range_and_join_it_again() {
    let mut node = Node::start_voting_shard(LOOP_IDS, 0);
    let is_timely = |loop_id: LoopId| loop_id % 3 != 1 && !(60..80).contains(&loop_id);
    for slot in 1..=2 {
        receive_frames(&mut node, slot);
        // The peers decide every loop, so their groups of slot 2 span loops in two different slots.
        receive_votes(&mut node, slot, |loop_id| slot == 2 || is_timely(loop_id));
        assert_eq!(get_executed_loops(&node, slot), LOOP_IDS.filter(|&loop_id| is_timely(loop_id)).collect());
    }
    // The lost votes arrive in two parts, and each part releases the deferred votes of its own loops.
    for parity in 0..2 {
        receive_votes(&mut node, 1, |loop_id| loop_id % 2 == parity);
        let expected = LOOP_IDS.filter(|&loop_id| is_timely(loop_id) || loop_id % 2 <= parity).collect();
        assert_eq!(get_executed_loops(&node, 2), expected, "parity={parity}");
    }
    receive_frames(&mut node, 3);
    receive_votes(&mut node, 3, |_| true);
    assert_eq!(get_executed_loops(&node, 3), LOOP_IDS.collect());
}

#[test]
fn a_vote_for_a_cleared_slot_does_not_count_in_the_slot_that_reuses_its_memory() {
    let mut node = Node::start_voting_shard(0..2, 0);
    node.run_slots(1..=2);
    // Loop 0 replaces its open slot 3, whose id loop 1 still has.
    node.set_time(EPOCH + 6, 1);
    node.receive_certificate(&[1, 2], &create_certificate(5));
    node.apply_rules();
    node.receive_message(&[3], 3, Body::Contested);
    node.apply_rules();
    let contests = node.get_sent_messages().filter(|message| message.body == Body::Contested);
    assert_eq!(Vec::from_iter(contests.map(|message| (message.loop_id, message.slot))), [(1, get_slot_id(3))]);
}
