//! Which votes prove a peer faulty. The proof changes no rule.

use crate::fixture::{EPOCH, Node, create_input, create_value};
use quorumloop_wire::{Body, ReplicaSet, Status};

/// Replicas 0 to 2 observe and decide slot 1, and replica 3 sends `bodies`. Returns the replicas that the first two
/// checkpoint intervals prove faulty.
fn find_faulty_replicas(bodies: &[Body]) -> Vec<ReplicaSet> {
    let mut node = Node::start_voting(0);
    node.receive_frame(EPOCH + 1, b"true");
    node.receive_observation(&[1, 2], 1, create_input(EPOCH + 1, b"true"));
    bodies.iter().for_each(|&body| node.receive_message(&[3], 1, body));
    node.run_slots(1..=32);
    node.recorder.evidence.iter().map(|evidence| evidence.faulty).collect()
}

#[test]
fn a_vote_against_the_decision_is_reported_once() {
    let forged = create_value(EPOCH + 1, b"fake");
    for lie in [Body::Commit(0, forged), Body::Decided(forged)] {
        assert_eq!(find_faulty_replicas(&[lie]), [ReplicaSet::from_replica(3), ReplicaSet::EMPTY], "lie={lie:?}");
    }
}

/// Slots 1 and 3 use the same memory. A settled slot ignores only a peer's second `DECIDED`.
#[test]
fn a_false_decided_is_proof_after_a_true_one_in_an_earlier_slot() {
    let mut node = Node::start_voting(0);
    node.receive_message(&[3], 1, Body::Decided(create_value(EPOCH + 1, b"true")));
    node.run_slots(1..=3);
    node.receive_message(&[3], 3, Body::Decided(create_value(EPOCH + 3, b"fake")));
    node.run_slots(4..=16);
    assert_eq!(node.recorder.evidence[0].faulty, ReplicaSet::from_replica(3));
}

/// A correct peer can observe another frame, and prepare and commit another value in a ballot that does not decide.
#[test]
fn the_dissent_of_a_correct_peer_is_no_proof() {
    let (ballot, other) = (EPOCH + 1, create_value(EPOCH + 1, b"else"));
    let decided = Body::Decided(create_value(EPOCH + 1, b"true"));
    let bodies =
        [Body::Prepare(0, other), Body::Contested, Body::Prepare(ballot, other), Body::Commit(ballot, other), decided];
    for count in 1..=bodies.len() {
        assert_eq!(find_faulty_replicas(&bodies[..count]), [ReplicaSet::EMPTY; 2], "count={count}");
    }
}

#[test]
fn a_liar_that_contests_every_slot_costs_no_ballot_and_no_step() {
    let mut node = Node::start_voting(0);
    for slot in 1..=70 {
        let (period, forged) = (EPOCH + slot, create_input(EPOCH + slot, b"fake"));
        node.set_time(period, 0);
        node.receive_observation(&[3], slot, forged);
        for lie in [Body::Contested, Body::Status(period, Status::UNKNOWN), Body::Decided(forged.compute_value())] {
            node.receive_message(&[3], slot, lie);
        }
        node.observe_slot(slot);
        node.receive_observation(&[1, 2], slot, create_input(period, b"true"));
        node.advance_time(period, 2);
        node.receive_message(&[1, 2], slot, Body::CommitObserved);
        node.apply_rules();
        node.receive_message(&[1, 2], slot, Body::DecidedObserved);
        node.advance_time(period, 3);
        assert_eq!((node.recorder.output_periods.last(), node.step_count), (Some(&period), slot as usize));
        assert!(!node.has_sent(slot, |body| matches!(body, Body::Status(..))), "slot={slot}");
    }
}
