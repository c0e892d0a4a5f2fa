//! What a replica leaves out when it is late, so that an overload does not sustain itself.

use crate::fixture::{EPOCH, Node, TIMING, create_checkpoint, create_input};
use quorumloop_wire::{Body, Status};

/// Replica 0 observes `hop_count` hops after the tick, in a slot that a peer has contested.
fn start_with_delayed_observation(hop_count: i64) -> Node {
    let mut node = Node::start_voting(0);
    node.set_time(EPOCH + 1, hop_count);
    node.replica.store_frame(EPOCH + 1, 0, b"true").unwrap();
    node.receive_message(&[1], 1, Body::Contested);
    node.apply_rules();
    node
}

fn has_sent_status(node: &Node) -> bool {
    node.has_sent(1, |body| matches!(body, Body::Status(..)))
}

#[test]
fn a_late_observer_starts_a_ballot_only_after_a_peer() {
    for (hop_count, is_timely) in [(1, true), (2, false)] {
        let mut node = start_with_delayed_observation(hop_count);
        node.set_time(EPOCH + 1, 3);
        node.apply_rules();
        assert_eq!(has_sent_status(&node), is_timely, "hop_count={hop_count}");
        node.receive_message(&[1], 1, Body::Status(EPOCH + 1, Status::UNKNOWN));
        node.apply_rules();
        assert!(has_sent_status(&node), "hop_count={hop_count}");
    }
}

/// Otherwise no replica would start the ballot if the workers of all were busy at the cutoff.
#[test]
fn an_observation_within_a_hop_of_the_cutoff_is_not_late() {
    let mut node = Node::start_voting(0);
    node.set_late_time(EPOCH + 1, 1, TIMING.delay_bound_ns - 1);
    node.receive_message(&[1], 1, Body::Contested);
    node.apply_rules();
    node.set_time(EPOCH + 1, 3);
    node.apply_rules();
    assert!(has_sent_status(&node));
}

#[test]
fn a_stalled_loop_is_silent_until_it_may_retry() {
    let mut node = start_with_delayed_observation(2);
    node.recorder.sent.clear();
    for (period, may_retry) in [(EPOCH + 2, false), (EPOCH + 3, false), (EPOCH + 4, true)] {
        node.replica.set_retries_allowed(may_retry);
        node.set_time(period, 0);
        node.apply_rules();
        assert_eq!((has_sent_status(&node), node.recorder.sent.is_empty()), (may_retry, !may_retry), "period={period}");
    }
}

#[test]
fn a_stalled_loop_wakes_only_for_its_timers() {
    let mut node = start_with_delayed_observation(0);
    node.replica.set_retries_allowed(false);
    let mut wake_times = Vec::new();
    node.set_time(EPOCH + 2, 0);
    while node.replica.get_wake_time() < TIMING.get_tick(EPOCH + 3) {
        node.apply_rules();
        let hop_count = (node.replica.get_wake_time() - TIMING.get_tick(EPOCH + 2)) / TIMING.delay_bound_ns;
        wake_times.push(hop_count);
        node.set_time(EPOCH + 2, hop_count);
    }
    assert_eq!(wake_times, [3, 4, 5, 8]);
}

#[test]
fn the_slot_after_a_stall_starts_its_first_ballot_without_a_turn() {
    let mut node = start_with_delayed_observation(0);
    node.set_time(EPOCH + 5, 0);
    node.receive_decision(1, EPOCH + 1);
    node.apply_rules();
    node.replica.set_retries_allowed(false);
    node.set_time(EPOCH + 6, 0);
    node.replica.store_frame(EPOCH + 6, 0, b"true").unwrap();
    node.apply_rules();
    for (period, expected) in [(EPOCH + 6, true), (EPOCH + 7, false)] {
        node.set_time(period, 3);
        node.apply_rules();
        let has_started = node.has_sent(2, |body| matches!(body, Body::Status(ballot, _) if ballot == period));
        assert_eq!(has_started, expected, "period={period}");
    }
}

#[test]
fn a_reply_after_the_decision_does_not_end_the_fast_path() {
    let (mut node, input) = (Node::start_voting(0), create_input(EPOCH + 1, b"true"));
    node.replica.store_frame(EPOCH + 1, 0, b"true").unwrap();
    node.receive_message(&[1, 2], 1, Body::Observation(input));
    node.receive_message(&[1, 2], 1, Body::ShortCommit);
    node.apply_rules();
    assert!(node.replica.is_in_fast_path());
    node.receive_decision(1, EPOCH + 1);
    node.apply_rules();
    assert!(node.replica.is_in_fast_path());
}

#[test]
fn the_votes_of_a_settled_slot_are_not_resent() {
    for (announcers, expected) in [(&[1][..], true), (&[1, 2], false)] {
        let (mut node, input) = (start_with_delayed_observation(0), create_input(EPOCH + 1, b"true"));
        node.receive_message(&[1, 2, 3], 1, Body::Commit(0, input.compute_value()));
        node.receive_message(announcers, 1, Body::Logged(input));
        node.receive_message(&[3], 1, Body::Fetch(create_checkpoint(0).id));
        node.apply_rules();
        node.recorder.sent.clear();
        node.replica.answer_request(3, &mut node.recorder);
        assert!(node.has_sent(1, |body| matches!(body, Body::Logged(_))));
        assert_eq!(node.has_voted(1), expected, "announcers={announcers:?}");
    }
}
