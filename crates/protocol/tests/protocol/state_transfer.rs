//! Checkpoints that are false, stale, early or lost.

use crate::fixture::{
    EPOCH, Node, PROOF, create_certificate, create_checkpoint, create_fetch, create_input, encode_certificate,
};
use quorumloop_protocol::{OpenedCertificate, Rejection, TRANSFER_COUNT_MAX};
use quorumloop_wire::{Body, CHECKPOINT_PART_SIZE, Checkpoint, CheckpointId, CheckpointPart, History, Status};

#[test]
fn only_signed_fields_of_a_transfer_are_adopted() {
    let (mut node, certificate) = (Node::start_at(0, EPOCH + 20, 0), create_certificate(16));
    let false_id = CheckpointId { epoch: 2 * EPOCH, slot: 999 };
    let part = CheckpointPart { id: false_id, index: 0, total_size: certificate.len() as u16, bytes: &certificate };
    node.receive_message(&[3], 999, Body::Checkpoint(part));
    node.apply_rules();
    assert_eq!(node.replica.get_head(0).0.slot, 0, "nothing is adopted before the verification");

    let received = node.replica.take_unverified_certificate(3).unwrap().1.to_vec();
    node.receive_certificate(&[1, 2], &received);
    node.apply_rules();
    assert_eq!(node.replica.get_head(0), (create_checkpoint(16).id, EPOCH + 16));
}

/// The first parts of all loops arrive before the second ones. A transfer that is never completed frees its buffer.
#[test]
fn a_transfer_keeps_its_buffer_for_one_period() {
    let loop_count = TRANSFER_COUNT_MAX as u32 + 8;
    let mut node = Node::start_voting_shard(0..loop_count, 0);
    node.replica.accept_stored_state_size(2 * CHECKPOINT_PART_SIZE);
    let mut receive_parts = |period, loop_ids, indexes: &[u8]| {
        let (id, total_size) = (create_checkpoint(16).id, 2 * CHECKPOINT_PART_SIZE as u16);
        node.set_time(period, 0);
        node.loop_ids = loop_ids;
        for &index in indexes {
            let part = CheckpointPart { id, index, total_size, bytes: &[0; CHECKPOINT_PART_SIZE] };
            node.receive_message(&[3], 1, Body::Checkpoint(part));
        }
        std::iter::from_fn(|| node.replica.take_unverified_certificate(3).map(drop)).count()
    };
    assert_eq!(receive_parts(EPOCH + 1, 0..loop_count, &[0, 1]), TRANSFER_COUNT_MAX);
    assert_eq!(receive_parts(EPOCH + 1, 0..loop_count, &[0]), 0);
    assert_eq!(receive_parts(EPOCH + 2, loop_count - 8..loop_count, &[0, 1]), 8);
}

#[test]
fn a_certificate_for_another_loop_or_state_is_rejected() {
    let (mut node, checkpoint) = (Node::start_at(0, EPOCH + 20, 0), create_checkpoint(16));
    let other_loop = encode_certificate(&Checkpoint { loop_id: 1, ..checkpoint }, &16_i64.to_le_bytes());
    let other_loop = OpenedCertificate::parse(&other_loop).unwrap();
    assert_eq!(node.replica.store_offered_certificate(1, other_loop, &node.recorder), Err(Rejection::OutOfRange));
    assert!(OpenedCertificate::parse(&encode_certificate(&checkpoint, &17_i64.to_le_bytes())).is_err());
}

#[test]
fn a_stale_checkpoint_rolls_nothing_back() {
    let mut node = Node::start_voting(0);
    node.run_slots(1..=40);
    node.recorder = Default::default();
    for slot in [32, 16, 0] {
        node.receive_certificate(&[1, 2], &create_certificate(slot));
        node.apply_rules();
    }
    assert_eq!((node.recorder.install_count, node.recorder.sent.len()), (0, 0));
    node.run_slots(41..=41);
    assert_eq!(node.recorder.executions, [(41, EPOCH + 41, 41)]);
}

#[test]
fn a_checkpoint_and_a_decision_for_one_slot_make_one_transition() {
    type Action = fn(&mut Node);
    let certify: Action = |node| node.receive_certificate(&[1, 2], &create_certificate(16));
    let decide: Action = |node| node.receive_decision(16, EPOCH + 16);
    let apply_without_steps: Action = |node| node.replica.apply_rules(&mut node.recorder);
    for (index, [first, second]) in [[certify, decide], [decide, certify]].into_iter().enumerate() {
        for between in [|_: &mut Node| {}, apply_without_steps, Node::apply_rules] {
            let mut node = Node::start_voting(0);
            node.run_slots(1..=15);
            node.set_time(EPOCH + 17, 0);
            [first, between, second].into_iter().for_each(|action| action(&mut node));
            node.run_slots(17..=17);
            assert_eq!(node.recorder.executions.last(), Some(&(17, EPOCH + 17, 17)), "order={index}");
        }
    }
}

/// Otherwise an early certificate would cost the actuator this replica's signature.
#[test]
fn a_checkpoint_is_installed_only_after_its_period() {
    let mut node = Node::start_voting(0);
    node.run_slots(1..=15);
    node.set_time(EPOCH + 16, 1);
    node.receive_certificate(&[1, 2], &create_certificate(16));
    node.apply_rules();
    node.run_slots(16..=16);
    assert_eq!(node.recorder.output_periods.last(), Some(&(EPOCH + 16)));
}

/// The replica is voting but far behind. It keeps the messages of later slots.
#[test]
fn votes_that_arrive_before_the_checkpoint_still_decide() {
    let (mut node, period) = (Node::start_voting(0), EPOCH + 17);
    let (input, mut status) = (create_input(period, b"true"), Vec::new());
    History { observation: input.compute_value(), ..History::default() }.encode(&mut status);
    node.set_time(period, 6);
    let (status, value) = (Status::from_bytes(&status), input.compute_value());
    for body in
        [Body::Prepare(0, value), Body::Readings(input), Body::Status(period, status), Body::Prepare(period, value)]
    {
        node.receive_message(&[1, 2, 3], 17, body);
    }
    node.receive_message(&[1, 2, 3], 17, Body::Commit(period, value));
    node.apply_rules();
    node.receive_certificate(&[1, 2], &create_certificate(16));
    node.apply_rules();
    assert_eq!(node.recorder.executions, [(17, period, 17)]);
}

#[test]
fn a_checkpoint_needs_two_distinct_signers() {
    let mut node = Node::start_voting(0);
    node.run_slots(1..=16);
    node.replica.save_certificates(|_, _| true);
    let mut certified = Vec::new();
    for (period, signer) in (EPOCH + 17..).zip([3, 3, 0]) {
        node.replica.store_signature(signer, create_checkpoint(16), &PROOF).unwrap();
        node.set_time(period, 0);
        node.replica.save_certificates(|_, _| {
            certified.push(signer);
            true
        });
    }
    assert_eq!(certified, [0]);
}

#[test]
fn a_certificate_is_saved_once_if_its_third_signature_arrives_within_the_period() {
    let mut node = Node::start_voting(0);
    node.run_slots(1..=16);
    node.replica.save_certificates(|_, _| true);
    let mut last_signers = Vec::new();
    for signer in 0..4 {
        node.replica.store_signature(signer, create_checkpoint(16), &PROOF).unwrap();
        node.replica.save_certificates(|_, _| {
            last_signers.push(signer);
            true
        });
    }
    assert_eq!(last_signers, [2]);
}

/// Otherwise a peer could wait forever for slots that have left the log.
#[test]
fn a_lost_checkpoint_signature_is_repeated_on_request() {
    let mut node = Node::start_voting(0);
    node.run_slots(1..=16);
    assert_eq!(node.take_unsigned_checkpoint(), Some(create_checkpoint(16)));
    node.run_slots(17..=19);
    assert_eq!(node.take_unsigned_checkpoint(), None);
    node.receive_message(&[3], 1, create_fetch(CheckpointId::default()));
    node.replica.answer_requests(3, usize::MAX, &mut node.recorder);
    assert_eq!(node.take_unsigned_checkpoint(), Some(create_checkpoint(16)));
}

#[test]
fn a_replayed_fetch_does_not_displace_one_that_needs_a_certificate() {
    let mut node = Node::start_at(0, EPOCH + 20, 0);
    node.receive_certificate(&[1, 2], &create_certificate(16));
    node.apply_rules();
    let replayed = Body::Fetch(quorumloop_wire::Request { is_current: true, ..Default::default() });
    node.receive_message(&[3], 10, replayed);
    node.receive_message(&[3], 1, create_fetch(CheckpointId::default()));
    node.set_time(EPOCH + 20, 2);
    node.receive_message(&[3], 10, replayed);
    node.replica.answer_requests(3, 1, &mut node.recorder);
    assert!(node.get_sent_messages().any(|message| matches!(message.body, Body::Checkpoint(_))));
}

/// Replica 3 lies once in a stalled slot, and replica 2 lies 10 periods later.
#[test]
#[should_panic(expected = "a forged value was executed")]
fn stated_limit_the_votes_of_successive_liars_add_up_within_their_lifetime() {
    let (mut node, lie) = (Node::start_voting(0), Body::Logged(create_input(EPOCH + 1, b"fake")));
    for (liar, period) in [(3, EPOCH + 1), (2, EPOCH + 11)] {
        node.advance_time(period, 1);
        node.receive_message(&[liar], 1, lie);
        node.apply_rules();
    }
    assert!(node.recorder.executions.is_empty(), "a forged value was executed");
}
