//! When a restarted replica may vote again.

use crate::fixture::{EPOCH, Node, PROOF, create_checkpoint, create_input};
use quorumloop_protocol::STALL_PERIODS;
use quorumloop_wire::{Body, Checkpoint, CheckpointId, History, Message, ReplicaSet, Status};

/// Peers may still need this replica, in degraded mode, in the last decided slot.
#[test]
fn a_replica_votes_once_neither_running_slot_is_fenced() {
    let mut node = Node::start_at(0, EPOCH + 1, 0);
    node.run_slots(1..=3);
    assert!(!node.replica.is_voting());
    assert!(!(1..=3).any(|slot| node.has_voted(slot)));
    node.run_slots(4..=4);
    assert!(node.replica.is_voting());
    assert_eq!(node.recorder.output_periods, [EPOCH + 4]);
}

/// The new epoch may decide any period after the `RESET`, so the old one must not get this replica's vote for it.
#[test]
fn a_reset_fences_the_old_epoch() {
    let (mut node, reset_period) = (Node::start_at(0, EPOCH + 1, 0), EPOCH + STALL_PERIODS + 8);
    node.set_time(reset_period, 0);
    node.apply_rules();
    assert_eq!(node.replica.take_unsigned_checkpoint().unwrap().id, CheckpointId { epoch: reset_period, slot: 0 });

    node.set_time(reset_period + 1, 1);
    (1..=8).for_each(|slot| node.receive_decision(slot, EPOCH + slot));
    node.apply_rules();
    assert_eq!(node.replica.get_head().0.slot, 8);
    assert!(!node.has_voted(9));
}

/// Replicas 0 and 1 are the voters, 2 has restarted, and 3 has been silent but now reports a forged commit. Returns
/// whether replica 0 prepares the true value and the forged one.
fn run_degraded_ballot(has_voter_status: bool) -> [bool; 2] {
    let (mut node, ballot) = (Node::start_voting(0), EPOCH + STALL_PERIODS + 20);
    let inputs = [b"true", b"fake"].map(|readings| create_input(ballot, readings));
    let [true_value, forged_value] = inputs.map(|input| input.compute_value());
    let histories = [(true_value, None), (forged_value, Some((0, forged_value)))].map(|(observation, commit)| {
        let mut bytes = Vec::new();
        History { observation, commit, ..History::default() }.encode(&mut bytes);
        bytes
    });
    let [true_status, forged_status] = histories.each_ref().map(|bytes| Status::parse(bytes).unwrap());
    node.set_time(ballot, 5);
    node.replica.store_frame(ballot, 0, b"true").unwrap();
    let mut receive_message = |sender, body| {
        let message = Message { loop_id: 0, voters: ReplicaSet::from_bits(0b0011), epoch: EPOCH, slot: 1, body };
        node.replica.store_message(sender, &message).unwrap();
    };
    receive_message(3, Body::Observation(inputs[1]));
    let statuses = [has_voter_status.then_some(true_status), Some(Status::UNKNOWN), Some(forged_status)];
    for (origin, status) in (1..).zip(statuses) {
        status.into_iter().for_each(|status| receive_message(origin, Body::Status(ballot, status)));
        (1..4).for_each(|sender| receive_message(sender, Body::Relay { ballot, origin, status }));
    }
    node.apply_rules();
    [true_value, forged_value].map(|value| node.has_sent(1, |body| body == Body::Prepare(ballot, value)))
}

#[test]
fn degraded_mode_trusts_only_the_two_voters() {
    assert_eq!(run_degraded_ballot(true), [true, false]);
    assert_eq!(run_degraded_ballot(false), [false, false]);
}

#[test]
fn an_epoch_needs_three_distinct_signers() {
    let (mut node, period) = (Node::start_at(0, EPOCH + 8, 0), EPOCH + 8);
    let reset = Checkpoint { id: CheckpointId { epoch: period, slot: 0 }, period, ..create_checkpoint(0) };
    for (signer, expected_epoch) in [(1, EPOCH), (1, EPOCH), (2, EPOCH), (2, EPOCH), (3, period)] {
        node.replica.store_signature(signer, reset, &PROOF).unwrap();
        node.apply_rules();
        assert_eq!(node.replica.get_head().0.epoch, expected_epoch);
    }
}

#[test]
fn a_catch_up_target_from_one_peer_is_ignored() {
    let (mut node, number_max) = (Node::start_at(0, EPOCH + 5, 0), (1 << 62) - 1);
    let input = create_input(number_max, b"fake");
    let far_id = CheckpointId { epoch: number_max, slot: number_max };
    for body in [Body::Logged(input), Body::Observation(input), Body::Commit(number_max, input.compute_value())] {
        for CheckpointId { epoch, slot } in [far_id, CheckpointId { epoch: EPOCH, slot: 1 }] {
            _ = node.replica.store_message(3, &Message { loop_id: 0, voters: ReplicaSet::ALL, epoch, slot, body });
        }
    }
    let far_checkpoint = Checkpoint { id: far_id, period: number_max, ..create_checkpoint(0) };
    node.replica.store_signature(3, far_checkpoint, &PROOF).unwrap();
    node.apply_rules();
    assert_eq!(node.replica.get_head(), (create_checkpoint(0).id, EPOCH));

    (1..=5).for_each(|slot| node.receive_decision(slot, EPOCH + slot));
    node.run_slots(6..=8);
    assert_eq!(node.recorder.output_periods, [EPOCH + 8]);
}
