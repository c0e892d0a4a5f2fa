//! When a restarted replica may vote again.

use crate::fixture::{EPOCH, Node, PROOF, create_certificate, create_checkpoint, create_input, get_slot_id};
use quorumloop_protocol::{Rejection, StepFailure};
use quorumloop_wire::{Body, Checkpoint, CheckpointId, SlotId};

/// Peers may still need a third voter in the last decided slot.
#[test]
fn a_replica_votes_once_neither_running_slot_is_fenced() {
    let mut node = Node::start_at(0, EPOCH + 1, 0);
    node.run_slots(1..=3);
    assert!(!node.replica.is_voting(0));
    assert!(!(1..=3).any(|slot| node.has_voted(slot)));
    node.run_slots(4..=4);
    assert!(node.replica.is_voting(0));
    assert_eq!(node.recorder.output_periods, [EPOCH + 4]);
}

/// If its step crashes everywhere, restarted replicas would pass the decision on for ever.
#[test]
fn a_fenced_replica_announces_no_decision() {
    for (mut node, is_announced) in [(Node::start_voting(0), true), (Node::start_at(0, EPOCH + 1, 0), false)] {
        node.receive_message(&[1], 1, Body::Contested);
        node.run_slots(1..=1);
        assert_eq!(node.has_sent(1, |body| matches!(body, Body::Decided(_) | Body::DecidedObserved)), is_announced);
    }
}

#[test]
fn a_fenced_replica_passes_a_decision_on_only_after_its_step() {
    for (mut node, is_voting) in [(Node::start_voting(0), true), (Node::start_at(0, EPOCH + 1, 0), false)] {
        node.receive_decision(1, EPOCH + 1);
        node.replica.apply_rules(&mut node.recorder);
        for (hop_count, is_expected) in [(1, is_voting), (3, true)] {
            node.set_time(EPOCH + 1, hop_count);
            node.receive_message(&[3], 1, crate::fixture::create_fetch(create_checkpoint(0).id));
            node.replica.answer_requests(3, 1, &mut node.recorder);
            assert_eq!(node.has_sent(1, |body| matches!(body, Body::Logged(_))), is_expected, "hop_count={hop_count}");
            node.apply_rules();
        }
    }
}

#[test]
fn an_epoch_needs_three_distinct_signers() {
    let (mut node, period) = (Node::start_at(0, EPOCH + 8, 0), EPOCH + 8);
    let reset = Checkpoint { id: CheckpointId { epoch: period, slot: 0 }, period, ..create_checkpoint(0) };
    for (signer, expected_epoch) in [(1, EPOCH), (1, EPOCH), (2, EPOCH), (2, EPOCH), (3, period)] {
        node.replica.store_signature(signer, reset, &PROOF).unwrap();
        node.apply_rules();
        assert_eq!(node.replica.get_head(0).0.epoch, expected_epoch);
    }
}

#[test]
fn a_catch_up_target_from_one_peer_is_ignored() {
    let (mut node, number_max) = (Node::start_at(0, EPOCH + 5, 0), (1 << 62) - 1);
    let input = create_input(number_max, b"fake");
    let far_id = CheckpointId { epoch: number_max, slot: number_max };
    for body in [
        Body::Logged(input),
        Body::Readings(input),
        Body::Prepare(0, input.compute_value()),
        Body::Commit(number_max, input.compute_value()),
    ] {
        for slot in [
            SlotId { epoch: number_max, previous_period: number_max },
            SlotId { epoch: number_max, ..get_slot_id(1) },
            get_slot_id(1),
        ] {
            node.receive_named_message(&[3], slot, body);
        }
    }
    let far_checkpoint = Checkpoint { id: far_id, period: number_max, ..create_checkpoint(0) };
    assert_eq!(node.replica.store_signature(3, far_checkpoint, &PROOF), Err(Rejection::OutOfRange));
    node.apply_rules();
    assert_eq!(node.replica.get_head(0), (create_checkpoint(0).id, EPOCH));

    (1..=5).for_each(|slot| node.receive_decision(slot, EPOCH + slot));
    node.run_slots(6..=8);
    assert_eq!(node.recorder.output_periods, [EPOCH + 8]);
}

/// A faulty replica can let a slot for an old period be decided now and then, while the loop misses every deadline.
#[test]
fn decisions_for_old_periods_do_not_postpone_the_stall_alarm() {
    let mut node = Node::start_voting(0);
    for age in 1..=150 {
        node.set_time(EPOCH + age, 1);
        if age % 30 == 0 {
            node.receive_decision(age / 30, EPOCH + age / 30);
        }
        node.apply_rules();
    }
    assert_eq!((node.replica.get_head(0).0.slot, node.recorder.stall_alarm_count), (5, 1));
}

#[test]
fn an_abandoned_epoch_yields_to_a_later_period_that_two_peers_sign_in_a_lower_epoch() {
    let mut node = Node::start_at(0, EPOCH + 20, 0);
    let id = CheckpointId { epoch: EPOCH - 8, slot: 5 };
    for (signer, period, expected_epoch) in
        [(1, EPOCH, EPOCH), (2, EPOCH, EPOCH), (1, EPOCH + 16, EPOCH), (2, EPOCH + 16, 0)]
    {
        node.replica.store_signature(signer, Checkpoint { id, period, ..create_checkpoint(0) }, &PROOF).unwrap();
        node.apply_rules();
        assert_eq!(node.replica.get_head(0).0.epoch, expected_epoch);
    }
}

/// Replica 3 is silent, so no slot is decided without this replica. Replicas 1 and 2 certify every 16th.
#[test]
fn a_replica_without_an_artifact_keeps_voting_and_signs_nothing() {
    let mut node = Node::start_voting(0);
    node.step_failure = Some(StepFailure::MissingArtifact);
    for slot in 1..=70 {
        if slot == 60 {
            assert_eq!((node.recorder.output_periods.len(), node.take_unsigned_checkpoint()), (0, None));
            assert!(node.step_count < 70, "step_count={}", node.step_count);
            node.step_failure = None;
        }
        node.observe_slot(slot);
        assert!(node.has_voted(slot), "slot={slot} has no observation before those of the peers");
        node.receive_observation(&[1, 2], slot, create_input(EPOCH + slot, b"true"));
        node.receive_message(&[1, 2], slot, Body::CommitObserved);
        if slot % 16 == 2 && slot > 16 {
            node.receive_certificate(&[1, 2], &create_certificate(slot - 2));
        }
        node.apply_rules();
        assert!(node.has_committed(slot) && node.replica.is_voting(0), "slot={slot}");
    }
    assert_eq!(node.recorder.output_periods, Vec::from_iter(EPOCH + 60..=EPOCH + 70));
    assert_eq!(node.recorder.executions.last(), Some(&(70, EPOCH + 70, 70)));
}

#[test]
fn a_replica_without_an_artifact_fetches_the_checkpoint_that_two_peers_have_signed() {
    let mut node = Node::start_voting(0);
    node.step_failure = Some(StepFailure::MissingArtifact);
    node.run_slots(1..=17);
    let needs_certificate =
        |body: Body| matches!(body, Body::Fetch(request) if !request.is_current && !request.has_state);
    assert!(!node.has_sent(18, needs_certificate));
    [1, 2].into_iter().for_each(|signer| node.replica.store_signature(signer, create_checkpoint(16), &PROOF).unwrap());
    node.advance_time(EPOCH + 17, 5);
    assert!(node.has_sent(18, needs_certificate));
}
