//! What a faulty peer leaves behind must not help the next one.

use crate::fixture::{
    EPOCH, Node, PROOF, create_certificate, create_checkpoint, create_fetch, create_input, encode_certificate,
};
use quorumloop_protocol::{EVIDENCE_PERIODS, OFFER_PERIODS};
use quorumloop_wire::{Body, Checkpoint, CheckpointId, Digest, NUMBER_MAX};

#[test]
fn a_certificate_from_one_peer_is_not_installed() {
    let mut node = Node::start_voting(0);
    node.run_slots(1..=40);
    let id = CheckpointId { epoch: EPOCH + 20, slot: 16 };
    let certificate =
        encode_certificate(&Checkpoint { id, period: EPOCH + 36, ..create_checkpoint(99) }, &99_i64.to_le_bytes());
    node.receive_certificate(&[3, 3], &certificate);
    node.run_slots(41..=41);
    assert_eq!(node.recorder.executions.last(), Some(&(41, EPOCH + 41, 41)));

    node.receive_certificate(&[2], &certificate);
    node.apply_rules();
    assert_eq!(node.replica.get_head(0).0, id);
}

#[test]
fn an_offer_ends_with_time_or_when_its_sender_names_an_older_checkpoint() {
    for (delay, fetched_slot, expected_slot) in [(OFFER_PERIODS, 16, 16), (OFFER_PERIODS + 1, 16, 0), (1, 0, 0)] {
        let mut node = Node::start_at(0, EPOCH + 20, 0);
        node.receive_certificate(&[3], &create_certificate(16));
        node.set_time(EPOCH + 20 + delay, 0);
        node.receive_message(&[3], 1, create_fetch(create_checkpoint(fetched_slot).id));
        node.receive_certificate(&[2], &create_certificate(16));
        node.apply_rules();
        assert_eq!(node.replica.get_head(0).0.slot, expected_slot, "delay={delay}, fetched_slot={fetched_slot}");
    }
}

#[test]
fn a_signature_for_a_distant_slot_does_not_block_its_signer() {
    let mut node = Node::start_voting(0);
    node.run_slots(1..=8);
    for peer in 1..4 {
        let id = CheckpointId { epoch: NUMBER_MAX, slot: NUMBER_MAX };
        node.replica.store_signature(peer, Checkpoint { id, ..create_checkpoint(9) }, &PROOF).unwrap();
    }
    node.run_slots(9..=16);
    for peer in [2, 3] {
        let checkpoint = Checkpoint { state_digest: Digest([9; _]), ..create_checkpoint(16) };
        node.replica.store_signature(peer, checkpoint, &PROOF).unwrap();
    }
    node.apply_rules();
    assert!(!node.replica.is_voting(0), "the replica has not noticed that its state differs");
}

#[test]
fn signatures_that_are_far_apart_make_no_pair() {
    for (delay, is_voting) in [(EVIDENCE_PERIODS, false), (EVIDENCE_PERIODS + 1, true)] {
        let mut node = Node::start_voting(0);
        node.run_slots(1..=16);
        let checkpoint = Checkpoint { state_digest: Digest([9; _]), ..create_checkpoint(16) };
        node.replica.store_signature(3, checkpoint, &PROOF).unwrap();
        node.set_time(EPOCH + 16 + delay, 1);
        node.replica.store_signature(2, checkpoint, &PROOF).unwrap();
        node.apply_rules();
        assert_eq!(node.replica.is_voting(0), is_voting, "delay={delay}");
    }
}

#[test]
fn a_vote_in_a_slot_that_stays_open_expires() {
    for (last_period, expected_slot) in [(EPOCH + 20, 1), (EPOCH + 1 + EVIDENCE_PERIODS, 0)] {
        let (mut node, vote) = (Node::start_voting(0), Body::Logged(create_input(EPOCH + 1, b"fake")));
        node.receive_message(&[3], 1, vote);
        for period in EPOCH + 1..=last_period {
            node.set_time(period, 1);
            node.apply_rules();
        }
        node.receive_message(&[2], 1, vote);
        node.apply_rules();
        assert_eq!(node.replica.get_head(0).0.slot, expected_slot, "last_period={last_period}");
    }
}

#[test]
fn a_vote_for_a_slot_that_cannot_have_opened_is_dropped() {
    let (mut node, vote) = (Node::start_voting(0), Body::Logged(create_input(EPOCH + 5, b"fake")));
    node.receive_message(&[3], 5, vote);
    node.run_slots(1..=4);
    node.set_time(EPOCH + 5, 1);
    node.receive_message(&[2], 5, vote);
    node.apply_rules();
    assert_eq!(node.replica.get_head(0).0.slot, 4);
}

/// Slot 9 of the log decides period `EPOCH + 20`, and so has the name of slot 20 of an undisturbed one.
#[test]
fn the_end_of_a_stall_drops_the_votes_for_distant_slots() {
    let (mut node, vote) = (Node::start_voting(0), Body::Logged(create_input(EPOCH + 20, b"fake")));
    node.set_time(EPOCH + 12, 1);
    [9, 20].into_iter().for_each(|slot| node.receive_message(&[3], slot, vote));
    node.receive_decision(1, EPOCH + 12);
    node.run_slots(13..=19);
    node.set_time(EPOCH + 20, 1);
    node.receive_message(&[2], 20, vote);
    node.apply_rules();
    assert_eq!(node.replica.get_head(0).0.slot, 8);
}
