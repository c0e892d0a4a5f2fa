//! Nothing leaks between the loops of a shard, or from a slot to the next one that uses its memory.

use crate::fixture::{
    EPOCH, Node, create_certificate, create_input, create_value, decode_message, encode_status, get_slot_id,
};
use quorumloop_protocol::{Rejection, SHARD_SIZE_MAX};
use quorumloop_wire::{Body, GroupHeader, LoopId, MessageGroup, MessageType, ReplicaSet, SlotIndex, Status};

/// Plays the peers of one slot, in which the replica gets the frame "true".
type Script = fn(&mut Node, SlotIndex, i64);

/// Each takes the hop count. Together they set every mask of a slot.
const SCRIPTS: [Script; 7] = [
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
    // The observations arrive as digests, and that of the dissenter is never resolved.
    |node, slot, hop_count| {
        let create_body = |readings| Body::Observed(create_input(EPOCH + slot, readings).compute_digest());
        match hop_count {
            1 => node.receive_message(&[1], slot, create_body(b"else")),
            2 => node.receive_message(&[2, 3], slot, create_body(b"true")),
            3 => node.receive_message(&[2, 3], slot, Body::CommitObserved),
            _ => {}
        }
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

/// Runs one slot in every loop, each with the script that `select_script` returns for its id. Returns the number of
/// steps in each hop.
fn run_slot(node: &mut Node, slot: SlotIndex, select_script: impl Fn(LoopId) -> usize) -> [usize; 8] {
    let loop_ids = node.loop_ids.clone();
    [0, 1, 2, 3, 4, 5, 6, 7].map(|hop_count| {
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
        std::mem::take(&mut node.step_count)
    })
}

/// Returns the steps and the messages of slot 3, except `FETCH`, which names the certified checkpoint.
fn run_third_slot(mut node: Node, script: usize) -> ([usize; 8], Vec<(ReplicaSet, Vec<u8>)>) {
    node.recorder.sent.clear();
    let step_counts = run_slot(&mut node, 3, |_| script);
    assert_eq!(node.recorder.output_periods.last(), Some(&(EPOCH + 3)), "script={script}");
    node.recorder.sent.retain(|(_, bytes)| !matches!(decode_message(bytes).body, Body::Fetch(_)));
    (step_counts, node.recorder.sent)
}

#[test]
fn a_slot_does_not_depend_on_the_slots_before_it() {
    let indexes = 0..SCRIPTS.len();
    for third in indexes.clone() {
        let mut unused = Node::start_voting(0);
        unused.receive_certificate(&[1, 2], &create_certificate(2));
        unused.advance_time(EPOCH + 3, 0);
        let expected = run_third_slot(unused, third);
        for (first, second) in indexes.clone().flat_map(|first| indexes.clone().map(move |second| (first, second))) {
            let mut node = Node::start_voting(0);
            run_slot(&mut node, 1, |_| first);
            run_slot(&mut node, 2, |_| second);
            assert_eq!(run_third_slot(node, third), expected, "scripts={:?}", [first, second, third]);
        }
    }
}

#[test]
fn each_loop_of_a_full_shard_acts_as_it_would_alone() {
    let select_script = |loop_id: LoopId, slot| (loop_id as usize / SCRIPTS.len().pow(slot as u32 - 1)) % SCRIPTS.len();
    let run_shard = |loop_ids| {
        let mut node = Node::start_voting_shard(loop_ids, 0);
        (1..=3).for_each(|slot| _ = run_slot(&mut node, slot, |loop_id| select_script(loop_id, slot)));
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
    (1..=40).for_each(|slot| _ = run_slot(&mut node, slot, |_| slot as usize % SCRIPTS.len()));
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
