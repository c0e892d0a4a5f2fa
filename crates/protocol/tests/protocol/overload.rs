//! What a replica leaves out when it is late, so that an overload does not sustain itself.

use crate::fixture::{EPOCH, Node, TIMING, create_checkpoint, create_fetch, create_input};
use quorumloop_wire::{Body, Status};

/// Replica 0 observes `hop_count` hops after the tick, in a slot that a peer has contested.
fn start_with_delayed_observation(hop_count: i64) -> Node {
    let mut node = Node::start_voting(0);
    node.set_time(EPOCH + 1, hop_count);
    node.receive_frame(EPOCH + 1, b"true");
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

/// The replica has fetched for long enough that only every fourth period has a `FETCH`.
#[test]
fn a_stalled_loop_wakes_only_for_its_timers() {
    let mut node = start_with_delayed_observation(0);
    let mut wake_counts = [0; 8];
    while node.replica.get_wake_time() < TIMING.get_tick(EPOCH + 16) {
        let elapsed = node.replica.get_wake_time() - TIMING.get_tick(EPOCH + 8);
        if elapsed >= 0 {
            wake_counts[(elapsed / TIMING.delay_bound_ns % 8) as usize] += 1;
        }
        node.set_late_time(EPOCH + 8, 0, elapsed);
        node.apply_rules();
    }
    assert_eq!([0, 3, 4, 5].map(|hop_count| wake_counts[hop_count]), [8; 4]);
    assert!(wake_counts.iter().sum::<i32>() <= 4 * 8 + 2, "wake_counts={wake_counts:?}");
}

#[test]
fn the_slot_after_a_stall_starts_its_first_ballot() {
    let mut node = start_with_delayed_observation(0);
    node.set_time(EPOCH + 5, 0);
    node.receive_decision(1, EPOCH + 1);
    node.apply_rules();
    node.observe_slot(6);
    node.advance_time(EPOCH + 6, 3);
    assert!(node.has_sent(2, |body| matches!(body, Body::Status(ballot, _) if ballot == EPOCH + 6)));
}

#[test]
fn a_reply_after_the_decision_causes_no_message() {
    let (mut node, input) = (Node::start_voting(0), create_input(EPOCH + 1, b"true"));
    node.receive_frame(EPOCH + 1, b"true");
    node.receive_observation(&[1, 2], 1, input);
    node.receive_message(&[1, 2], 1, Body::CommitObserved);
    node.apply_rules();
    node.recorder.sent.clear();
    node.receive_decision(1, EPOCH + 1);
    node.apply_rules();
    assert_eq!((node.recorder.output_periods, node.recorder.sent), (vec![EPOCH + 1], vec![]));
}

#[test]
fn the_votes_of_a_settled_slot_are_not_resent() {
    for (announcers, expected) in [(&[1][..], true), (&[1, 2], false)] {
        let (mut node, input) = (start_with_delayed_observation(0), create_input(EPOCH + 1, b"true"));
        node.receive_message(&[1, 2, 3], 1, Body::Commit(0, input.compute_value()));
        node.receive_message(announcers, 1, Body::Logged(input));
        node.receive_message(&[3], 1, create_fetch(create_checkpoint(0).id));
        node.apply_rules();
        node.recorder.sent.clear();
        node.replica.answer_requests(3, usize::MAX, &mut node.recorder);
        assert!(node.has_sent(1, |body| matches!(body, Body::Logged(_))));
        assert_eq!(node.has_voted(1), expected, "announcers={announcers:?}");
    }
}
