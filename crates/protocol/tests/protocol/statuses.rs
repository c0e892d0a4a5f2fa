//! Which statuses and relays a ballot uses, and how much room they have.

use crate::fixture::{EPOCH, Node, create_input, create_value, encode_status};
use quorumloop_protocol::{LONG_BALLOT_INTERVAL, LONG_TIMEOUT_PERIODS};
use quorumloop_wire::{Ballot, Body, Digest, History, LoopId, STATUS_SIZE_MAX, Status, Value};

const BALLOT: Ballot = EPOCH + 1;

fn start_contested(loop_count: LoopId) -> Node {
    let mut node = Node::start_voting_shard(0..loop_count, 0);
    node.receive_message(&[1], 1, Body::Contested);
    node.observe_slot(1);
    node
}

fn has_relayed(node: &Node, ballot: Ballot) -> bool {
    node.has_sent(1, |body| matches!(body, Body::Relay(sent, _) if sent == ballot))
}

/// A status of an earlier ballot lacks the commits that its sender has cast since.
#[test]
fn a_status_counts_only_in_its_own_ballot() {
    for (period, ballot, is_counted) in [(0, 0, false), (1, 0, false), (1, 2, false), (1, 1, true), (0, 1, true)] {
        let mut node = start_contested(1);
        node.set_time(BALLOT + period, 2);
        node.receive_message(&[1, 2, 3], 1, Body::Status(BALLOT + ballot, Status::UNKNOWN));
        node.advance_time(BALLOT + 1, 4);
        assert_eq!(has_relayed(&node, BALLOT + 1), is_counted, "period={period}, ballot={ballot}");
    }
}

#[test]
fn a_relay_counts_only_in_its_own_ballot() {
    let bytes = encode_status(create_value(BALLOT, b"true"));
    let status = Status::from_bytes(&bytes);
    for (period, ballot, is_counted) in [(0, 0, false), (1, 0, false), (1, 2, false), (1, 1, true), (0, 1, true)] {
        let mut node = start_contested(1);
        node.set_time(BALLOT + period, 2);
        node.receive_message(&[1, 2, 3], 1, Body::Relay(BALLOT + ballot, [Some(status); 2]));
        node.set_time(BALLOT + 1, 3);
        node.receive_message(&[1, 2, 3], 1, Body::Status(BALLOT + 1, status));
        node.apply_rules();
        assert_eq!(node.get_prepares().len(), usize::from(is_counted), "period={period}, ballot={ballot}");
    }
}

/// A peer may have committed any of them, and needs this replica's support.
#[test]
fn a_status_supports_every_earlier_prepare() {
    let mut node = start_contested(1);
    // The peers' statuses would otherwise count as their observations.
    (1..=3).for_each(|peer| node.receive_message(&[peer], 1, Body::Prepare(0, create_value(BALLOT, &[peer as u8; 4]))));
    let prepares = [(BALLOT, b"left"), (BALLOT + 1, b"rite"), (BALLOT + 2, b"true")];
    for (ballot, readings) in prepares {
        let bytes = encode_status(create_value(BALLOT, readings));
        node.set_time(ballot, 3);
        node.receive_message(&[1], 1, Body::Readings(create_input(BALLOT, readings)));
        node.receive_message(&[1, 2, 3], 1, Body::Status(ballot, Status::from_bytes(&bytes)));
        node.receive_message(&[1, 2, 3], 1, Body::Relay(ballot, [Some(Status::from_bytes(&bytes)); 2]));
        node.apply_rules();
    }
    node.advance_time(BALLOT + 3, 0);
    let is_complete = |history: History| {
        prepares.iter().all(|&(ballot, readings)| history.supports_commit(ballot, &create_value(BALLOT, readings)))
    };
    assert!(node.has_sent(
        1,
        |body| matches!(body, Body::Status(_, status) if status.decode_history().is_some_and(is_complete))
    ));
}

/// Slots 1 and 3 use the same memory, and are in the same ballot.
#[test]
fn a_status_ends_with_its_slot() {
    let (mut node, ballot) = (start_contested(1), EPOCH + 3);
    node.set_time(ballot, 3);
    node.receive_message(&[1, 2, 3], 1, Body::Status(ballot, Status::UNKNOWN));
    (1..=2).for_each(|slot| node.receive_decision(slot, EPOCH + slot));
    node.apply_rules();
    node.receive_frame(ballot, b"true");
    node.receive_message(&[1, 2, 3], 3, Body::Commit(0, create_value(ballot, b"true")));
    node.receive_message(&[1], 3, Body::Status(ballot, Status::UNKNOWN));
    node.apply_rules();
    assert!(node.has_sent(3, |body| matches!(body, Body::Status(..))));
    assert!(!node.has_sent(3, |body| matches!(body, Body::Relay(..))));
}

/// A status that arrives after the relay is not in it, so the peers cannot count this replica's copy.
#[test]
fn a_repeated_relay_equals_the_first() {
    let mut node = start_contested(1);
    node.receive_message(&[1, 2], 1, Body::Status(BALLOT, Status::UNKNOWN));
    node.advance_time(BALLOT, 4);
    node.receive_message(&[3], 1, Body::Status(BALLOT, Status::UNKNOWN));
    node.set_time(BALLOT, 5);
    node.receive_message(&[1], 1, Body::Fetch(Default::default()));
    node.recorder.sent.clear();
    node.replica.answer_requests(1, 1, &mut node.recorder);
    assert!(node.has_sent(1, |body| body == Body::Relay(BALLOT, [Some(Status::UNKNOWN), None])));
}

#[test]
fn the_statuses_of_a_long_ballot_outlast_those_of_short_ones() {
    let (mut node, ballot) = (start_contested(2), EPOCH + LONG_BALLOT_INTERVAL);
    let bytes = encode_status(create_value(BALLOT, b"true"));
    node.set_time(ballot, 1);
    node.loop_ids = 1..2;
    node.receive_decision(1, ballot);
    node.apply_rules();
    node.loop_ids = 0..1;
    node.receive_message(&[1], 1, Body::Status(ballot, Status::from_bytes(&bytes)));
    node.loop_ids = 1..2;
    for period in ballot + 1..=ballot + LONG_TIMEOUT_PERIODS {
        node.set_time(period, 1);
        let filler = Status::from_bytes(&[0; STATUS_SIZE_MAX]);
        node.receive_message(&[1], ballot - EPOCH + 1, Body::Status(period, filler));
        node.receive_message(&[1], ballot - EPOCH + 1, Body::Relay(period, [Some(filler); 2]));
    }
    node.loop_ids = 0..1;
    node.receive_message(&[1, 2], 1, Body::Relay(ballot, [Some(Status::from_bytes(&[0; 40])); 2]));
    node.receive_message(&[2], 1, Body::Status(ballot, Status::UNKNOWN));
    node.advance_time(ballot + LONG_TIMEOUT_PERIODS, 4);
    assert!(
        node.has_sent(1, |body| body == Body::Relay(ballot, [Some(Status::from_bytes(&bytes)), Some(Status::UNKNOWN)]))
    );
}

/// Replica 3 fills its own buffer, and the correct peers relay its status in every loop.
#[test]
fn statuses_of_the_largest_size_from_a_liar_delay_no_loop() {
    let (mut node, value) = (start_contested(100), create_value(BALLOT, b"true"));
    let bytes = encode_status(value);
    let (status, lie) = (Status::from_bytes(&bytes), Status::from_bytes(&[1; STATUS_SIZE_MAX]));
    // Only after 4 ballots can a correct replica's status have that size.
    for ballot in BALLOT + 4..BALLOT + 7 {
        node.set_time(ballot, 5);
        node.recorder.sent.clear();
        node.receive_message(&[3], 1, Body::Status(ballot, lie));
        node.receive_message(&[3], 1, Body::Relay(ballot, [Some(lie); 2]));
        node.receive_message(&[1, 2], 1, Body::Status(ballot, status));
        node.receive_message(&[1, 2], 1, Body::Relay(ballot, [Some(status), Some(lie)]));
        node.apply_rules();
        // Two groups of late loops take turns.
        assert_eq!(node.get_prepares(), [value; 50], "ballot={ballot}");
        let copy = Status::create_reference(false);
        assert!(node.has_sent(1, |body| body == Body::Relay(ballot, [Some(copy), Some(lie)])));
    }
}

/// Both slots of each loop run the same ballot, as after a decision that missed its deadline.
#[test]
fn a_liar_cannot_overflow_the_status_buffer_of_a_correct_peer() {
    let count_prepares = |lie_size: usize| {
        let (mut node, ballot, lie) = (Node::start_voting_shard(0..100, 0), EPOCH + 3, vec![1; lie_size]);
        node.run_slots(1..=1);
        node.observe_slot(2);
        node.set_time(ballot, 3);
        node.receive_frame(ballot, b"true");
        for slot in 2..=3 {
            let value = create_value(EPOCH + slot, b"true");
            let bytes = encode_status(value);
            let (status, lie) = (Status::from_bytes(&bytes), Status::from_bytes(&lie));
            node.recorder.sent.clear();
            node.receive_message(&[1, 2], slot, Body::Status(ballot, status));
            node.receive_message(&[1, 2], slot, Body::Relay(ballot, [Some(status), Some(lie)]));
            node.apply_rules();
            node.advance_time(ballot, 5);
            if slot == 2 {
                // With a late join, the next slot observes at once.
                node.receive_message(&[1, 2, 3], slot, Body::Commit(ballot, value));
                node.apply_rules();
            }
        }
        let messages = node.get_sent_messages().filter(|message| message.slot.previous_period == EPOCH + 2);
        messages.filter(|message| matches!(message.body, Body::Prepare(1.., _))).count()
    };
    assert_eq!(count_prepares(30), 100, "a small lie");
    assert_eq!(count_prepares(STATUS_SIZE_MAX), 100, "a lie of STATUS_SIZE_MAX bytes");
}

/// The largest history of a correct replica: every frame is present, and each ballot has prepared other frames.
fn encode_largest_status(ballot_count: u8) -> Vec<u8> {
    let create_value = |number: u8| Value { period: EPOCH + i64::from(number), frames: [Digest([number; _]); _] };
    let mut history =
        History { observation: create_value(1), commit: Some((0, create_value(2))), ..History::default() };
    (0..ballot_count)
        .for_each(|index| history.prepared.record_prepare(BALLOT + i64::from(index), &create_value(3 + index)));
    let mut bytes = Vec::new();
    history.encode(&mut bytes);
    bytes
}

#[test]
fn a_status_is_relayed_only_if_a_correct_replica_can_have_sent_one_of_its_size() {
    for (earlier_ballot_count, prepared_count) in
        [(0, 0), (0, 1), (0, 4), (1, 1), (1, 2), (2, 2), (3, 3), (4, 4), (9, 9)]
    {
        let (mut node, ballot) = (start_contested(1), BALLOT + i64::from(earlier_ballot_count));
        let bytes = encode_largest_status(prepared_count);
        node.set_time(ballot, 3);
        node.receive_message(&[1, 2, 3], 1, Body::Status(ballot, Status::from_bytes(&bytes)));
        node.apply_rules();
        let expected =
            if prepared_count <= earlier_ballot_count { Status::from_bytes(&bytes) } else { Status::UNKNOWN };
        let is_relayed = node.has_sent(1, |body| body == Body::Relay(ballot, [Some(expected); 2]));
        assert!(is_relayed, "earlier_ballot_count={earlier_ballot_count}, prepared_count={prepared_count}");
    }
}
