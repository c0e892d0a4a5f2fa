//! Nothing leaks between the loops of a shard, or from a slot to the next one that uses its memory.

use crate::fixture::{EPOCH, Node, create_input, create_value, encode_status, get_slot_id};
use quorumloop_protocol::{Rejection, SHARD_SIZE_MAX};
use quorumloop_wire::{Body, GroupHeader, LoopId, MessageGroup, MessageType, SlotIndex, Status};

/// Plays the peers of one slot, in which the replica gets the frame "true".
type Script = fn(&mut Node, SlotIndex, i64);

/// Each takes the hop count. Together they set every mask of a slot.
const SCRIPTS: [Script; 6] = [
    // Ballot 0 decides.
    |node, slot, hop_count| match hop_count {
        2 => node.receive_message(&[1, 2, 3], slot, Body::Prepare(0, create_value(EPOCH + slot, b"true"))),
        4 => node.receive_message(&[1, 2, 3], slot, Body::CommitObserved),
        _ => {}
    },
    // The same, with a dissenter.
    |node, slot, hop_count| match hop_count {
        1 => node.receive_observation(&[3], slot, create_input(EPOCH + slot, b"else")),
        2 => node.receive_observation(&[1, 2], slot, create_input(EPOCH + slot, b"true")),
        3 => node.receive_message(&[1, 2], slot, Body::CommitObserved),
        4 => node.receive_message(&[1, 2], slot, Body::DecidedObserved),
        _ => {}
    },
    // A recovery ballot decides another value.
    |node, slot, hop_count| {
        let (ballot, value) = (EPOCH + slot, create_value(EPOCH + slot, b"else"));
        let bytes = encode_status(value);
        match hop_count {
            2 => node.receive_observation(&[1, 2], slot, create_input(ballot, b"else")),
            3 => node.receive_message(&[1, 2, 3], slot, Body::Status(ballot, Status::from_bytes(&bytes))),
            4 => node.receive_message(&[1, 2, 3], slot, Body::Relay(ballot, [Some(Status::from_bytes(&bytes)); 2])),
            5 => node.receive_message(&[1, 2], slot, Body::Prepare(ballot, value)),
            6 => node.receive_message(&[1, 2], slot, Body::Commit(ballot, value)),
            7 => node.receive_message(&[1, 2], slot, Body::Decided(value)),
            _ => {}
        }
    },
    // The slot is decided before the replica observes.
    |node, slot, hop_count| {
        if hop_count == 0 {
            node.receive_message(&[1, 2], slot, Body::Logged(create_input(EPOCH + slot, b"else")));
        }
    },
    // A ballot starts, and the peers' commits of ballot 0 decide.
    |node, slot, hop_count| match hop_count {
        2 => node.receive_message(&[3], slot, Body::Contested),
        5 => node.receive_message(&[1, 2, 3], slot, Body::Commit(0, create_value(EPOCH + slot, b"true"))),
        6 => node.receive_message(&[2, 3], slot, Body::Decided(create_value(EPOCH + slot, b"true"))),
        _ => {}
    },
    // Votes name observations that never arrive.
    |node, slot, hop_count| match hop_count {
        2 => node.receive_message(&[1, 2], slot, Body::CommitObserved),
        3 => node.receive_message(&[3], slot, Body::DecidedObserved),
        4 => node.receive_decision(slot, EPOCH + slot),
        _ => {}
    },
];

/// Runs one slot in every loop, each with the script that `select_script` returns for its id.
fn run_slot(node: &mut Node, slot: SlotIndex, select_script: impl Fn(LoopId) -> usize) {
    let loop_ids = node.loop_ids.clone();
    for hop_count in 0..8 {
        node.set_time(EPOCH + slot, hop_count);
        if hop_count == 1 {
            node.receive_frame(EPOCH + slot, b"true");
        }
        for loop_id in loop_ids.clone() {
            node.loop_ids = loop_id..loop_id + 1;
            SCRIPTS[select_script(loop_id)](node, slot, hop_count);
        }
        node.loop_ids = loop_ids.clone();
        node.apply_rules();
    }
}

/// Runs one slot with each script. Returns the step count and the messages of the last slot.
fn run_last_slot(scripts: [usize; 3]) -> (usize, Vec<(quorumloop_wire::ReplicaSet, Vec<u8>)>) {
    let mut node = Node::start_voting(0);
    for (slot, script) in (1..).zip(scripts) {
        (node.step_count, node.recorder.sent) = Default::default();
        run_slot(&mut node, slot, |_| script);
    }
    assert_eq!(node.recorder.output_periods, [EPOCH + 1, EPOCH + 2, EPOCH + 3], "scripts={scripts:?}");
    (node.step_count, node.recorder.sent)
}

#[test]
fn a_slot_does_not_depend_on_the_slots_before_it() {
    let indexes = 0..SCRIPTS.len();
    for last in indexes.clone() {
        let mut node = Node::start_voting(0);
        node.set_time(EPOCH + 2, 1);
        node.receive_certificate(&[1, 2], &crate::fixture::create_certificate(2));
        node.set_time(EPOCH + 3, 0);
        node.apply_rules();
        node.recorder.sent.clear();
        run_slot(&mut node, 3, |_| last);
        // A `FETCH` names the certified checkpoint.
        let select_votes = |sent: Vec<(_, Vec<u8>)>| {
            Vec::from_iter(sent.into_iter().filter(|(_, bytes)| bytes[0] != MessageType::Fetch as u8))
        };
        let expected = (node.step_count, select_votes(node.recorder.sent));
        for (first, second) in indexes.clone().flat_map(|first| indexes.clone().map(move |second| (first, second))) {
            let (step_count, sent) = run_last_slot([first, second, last]);
            assert_eq!((step_count, select_votes(sent)), expected, "scripts={:?}", [first, second, last]);
        }
    }
}

#[test]
fn each_loop_of_a_full_shard_acts_as_it_would_alone() {
    let select_script = |loop_id: LoopId, slot| (loop_id as usize / SCRIPTS.len().pow(slot as u32 - 1)) % SCRIPTS.len();
    let run_shard = |loop_ids| {
        let mut node = Node::start_voting_shard(loop_ids, 0);
        (1..=3).for_each(|slot| run_slot(&mut node, slot, |loop_id| select_script(loop_id, slot)));
        node
    };
    let mut shard = run_shard(7..7 + SHARD_SIZE_MAX as LoopId);
    for loop_id in shard.loop_ids.clone() {
        let single = run_shard(loop_id..loop_id + 1);
        shard.loop_ids = single.loop_ids.clone();
        assert_eq!(Vec::from_iter(shard.get_sent_messages()), Vec::from_iter(single.get_sent_messages()));
        assert!(shard.recorder.values.iter().filter(|value| value.0 == loop_id).eq(&single.recorder.values));
    }
}

#[test]
fn a_stalled_loop_does_not_delay_the_others() {
    let mut node = Node::start_voting_shard(0..2, 0);
    node.loop_ids = 1..2;
    (1..=40).for_each(|slot| run_slot(&mut node, slot, |_| slot as usize % SCRIPTS.len()));
    assert_eq!(node.recorder.output_periods, Vec::from_iter(EPOCH + 1..=EPOCH + 40));
    assert_eq!(node.replica.get_head(0).0.slot, 0);
}

#[test]
fn a_group_with_a_loop_of_another_shard_is_rejected() {
    let mut node = Node::start_voting_shard(7..10, 0);
    let header = GroupHeader { message_type: MessageType::Contested, slot: get_slot_id(1), ballot: 0 };
    for (first_loop_id, mask) in [(6, 0b10), (7, 0b1001), (9, 0b11), (10, 1), (7, 1 << 63), (LoopId::MAX, 1 << 8)] {
        let result = node.replica.store_messages(3, &MessageGroup { header, first_loop_id, mask, rows: &[] });
        assert_eq!(result, Err(Rejection::OutOfRange), "first_loop_id={first_loop_id}, mask={mask:#b}");
    }
    node.replica.store_messages(3, &MessageGroup { header, first_loop_id: 7, mask: 0b100, rows: &[] }).unwrap();
    node.apply_rules();
    let contests = node.get_sent_messages().filter(|message| message.body == Body::Contested);
    assert_eq!(Vec::from_iter(contests.map(|message| message.loop_id)), [9]);
}
