//! Which votes prove a peer faulty, and for how long it is then ignored.

use crate::fixture::{EPOCH, Node, create_input};
use quorumloop_wire::{Body, Message, ReplicaSet, Status, Value};

fn get_first_value(readings: &[u8; 4]) -> Value {
    create_input(EPOCH + 1, readings).compute_value()
}

/// Replicas 0 to 2 observe and decide slot 1, replica 3 sends `bodies`, and the next period starts.
fn run_first_slot(bodies: &[Body]) -> Node {
    let (mut node, input) = (Node::start_voting(0), create_input(EPOCH + 1, b"true"));
    node.replica.store_frame(EPOCH + 1, 0, b"true").unwrap();
    node.receive_message(&[1, 2], 1, Body::Observation(input));
    bodies.iter().for_each(|&body| node.receive_message(&[3], 1, body));
    node.run_slots(1..=1);
    node.set_time(EPOCH + 2, 0);
    node
}

#[test]
fn a_liar_cannot_contest_a_slot_for_four_periods() {
    for lie in [Body::Commit(0, get_first_value(b"fake")), Body::Decided(get_first_value(b"fake"))] {
        let mut node = run_first_slot(&[lie]);
        for slot in 2..=6 {
            let input = create_input(EPOCH + slot, b"fake");
            node.set_time(EPOCH + slot, 0);
            node.replica.store_frame(EPOCH + slot, 0, b"true").unwrap();
            node.receive_message(&[3], slot, Body::Contested);
            node.receive_message(&[3], slot, Body::Status(EPOCH + slot, Status::UNKNOWN));
            node.receive_message(&[3], slot, Body::Prepare(0, input.compute_value()));
            node.receive_message(&[3], slot, Body::Observation(input));
            node.run_slots(slot..=slot);
            assert_eq!(node.has_sent(slot, |body| body == Body::Contested), slot == 6, "slot={slot}, lie={lie:?}");
        }
    }
}

/// Otherwise a stalled loop would never hear the repaired peer that it needs.
#[test]
fn suspicion_ends_while_no_slot_is_decided() {
    let mut node = run_first_slot(&[Body::Decided(get_first_value(b"fake"))]);
    for period in EPOCH + 2..=EPOCH + 6 {
        node.set_time(period, 0);
        assert_eq!(node.replica.get_suspects().contains(3), period < EPOCH + 6, "period={period}");
    }
}

/// A correct peer can observe another frame, and prepare and commit another value in a ballot that does not decide.
#[test]
fn the_dissent_of_a_correct_peer_is_no_proof() {
    let (ballot, other) = (EPOCH + 1, get_first_value(b"else"));
    let node = run_first_slot(&[
        Body::Prepare(0, other),
        Body::Contested,
        Body::Prepare(ballot, other),
        Body::Commit(ballot, other),
        Body::Decided(get_first_value(b"true")),
    ]);
    assert_eq!(node.replica.get_suspects(), ReplicaSet::EMPTY);
}

#[test]
fn a_recovery_round_does_not_wait_for_a_suspect() {
    for (bodies, is_suspect) in [(&[Body::Decided(get_first_value(b"fake"))][..], true), (&[], false)] {
        let mut node = run_first_slot(bodies);
        node.set_time(EPOCH + 2, 3);
        node.receive_message(&[1, 2], 2, Body::Status(EPOCH + 2, Status::UNKNOWN));
        node.apply_rules();
        assert_eq!(node.has_sent(2, |body| matches!(body, Body::Relay { .. })), is_suspect);
    }
}

/// Replica 3 lies in slots 1 and 2, and the next period starts.
fn run_two_lies() -> Node {
    let mut node = run_first_slot(&[Body::Decided(get_first_value(b"fake"))]);
    node.receive_message(&[3], 2, Body::Decided(get_first_value(b"fake")));
    node.run_slots(2..=2);
    node.set_time(EPOCH + 3, 0);
    node
}

#[test]
fn a_repeated_liar_stays_a_suspect_for_64_periods_unless_the_loop_stalls() {
    for (is_stalled, last_slot) in [(false, 66), (true, 6)] {
        let mut node = run_two_lies();
        for slot in 3..=67 {
            node.set_time(EPOCH + slot, 0);
            assert_eq!(
                node.replica.get_suspects().contains(3),
                slot <= last_slot,
                "slot={slot}, is_stalled={is_stalled}"
            );
            if !is_stalled {
                node.run_slots(slot..=slot);
            }
        }
    }
}

#[test]
fn a_vote_for_the_decision_or_a_restart_ends_the_longer_suspicion() {
    let commit = Body::Commit(0, create_input(EPOCH + 3, b"true").compute_value());
    for (voters, body) in [(ReplicaSet::ALL, commit), (ReplicaSet::ALL.remove_replica(3), Body::Contested)] {
        let mut node = run_two_lies();
        node.replica.store_message(3, &Message { loop_id: 0, voters, epoch: EPOCH, slot: 3, body }).unwrap();
        node.run_slots(3..=3);
        for period in EPOCH + 4..=EPOCH + 7 {
            node.set_time(period, 0);
            assert_eq!(node.replica.get_suspects().contains(3), period < EPOCH + 7, "period={period}, body={body:?}");
            node.run_slots(period - EPOCH..=period - EPOCH);
        }
    }
}
