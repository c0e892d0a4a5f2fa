//! What a replica leaves out when it is late, so that an overload does not sustain itself.

use crate::fixture::{EPOCH, Node, TIMING, create_checkpoint, create_fetch, create_input, create_value, encode_status};
use quorumloop_wire::{Ballot, Body, Request, Status};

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

const REFERENCE: Status = Status::create_reference(false);
const RELAY: Body = Body::Relay(EPOCH + 1, [Some(REFERENCE); 2]);

fn has_started_ballot(node: &Node, expected: Ballot) -> bool {
    node.has_sent(1, |body| matches!(body, Body::Status(ballot, _) if ballot == expected))
}

/// Replica 0 has sent its status and its relay in the first ballot.
fn start_relayed_ballot() -> Node {
    let mut node = start_with_delayed_observation(0);
    node.receive_message(&[1, 2, 3], 1, Body::Status(EPOCH + 1, REFERENCE));
    node.advance_time(EPOCH + 1, 3);
    node
}

#[test]
fn a_slow_ballot_outlasts_the_tick_while_it_advances() {
    for has_relays in [true, false] {
        let mut node = start_relayed_ballot();
        node.advance_time(EPOCH + 2, 0);
        node.receive_message(if has_relays { &[1, 2] } else { &[] }, 1, RELAY);
        node.advance_time(EPOCH + 2, 1);
        assert_eq!((node.get_prepares().len(), has_started_ballot(&node, EPOCH + 2)), (has_relays.into(), false));
        node.advance_time(EPOCH + 3, 0);
        assert!(has_started_ballot(&node, EPOCH + 3), "has_relays={has_relays}");
    }
}

#[test]
fn the_next_ballot_replaces_a_continued_one_with_all_its_statuses() {
    let mut node = start_relayed_ballot();
    node.advance_time(EPOCH + 2, 0);
    node.receive_message(&[3], 1, Body::Status(EPOCH + 2, REFERENCE));
    node.receive_message(&[1, 2, 3], 1, Body::Relay(EPOCH + 2, [None; 2]));
    node.advance_time(EPOCH + 2, 5);
    assert!(has_started_ballot(&node, EPOCH + 2) && node.get_prepares().is_empty());
}

#[test]
fn one_peer_does_not_end_a_prepared_ballot_before_the_next_is_due() {
    for (starters, hop_count, expected) in [(&[3][..], 2, true), (&[3], 3, false), (&[2, 3], 2, false)] {
        let mut node = start_relayed_ballot();
        node.receive_message(&[1, 2, 3], 1, RELAY);
        node.advance_time(EPOCH + 1, 7);
        node.set_time(EPOCH + 2, hop_count);
        node.receive_message(starters, 1, Body::Status(EPOCH + 2, REFERENCE));
        node.apply_rules();
        node.receive_message(&[1, 2], 1, Body::PrepareShared(EPOCH + 1));
        node.apply_rules();
        assert_eq!(node.has_committed(1), expected, "starters={starters:?}, hop_count={hop_count}");
    }
}

#[test]
fn a_decided_slot_starts_a_later_ballot_only_after_a_peer() {
    let mut node = start_with_delayed_observation(0);
    node.receive_message(&[1, 2, 3], 1, Body::Commit(0, create_value(EPOCH + 1, b"true")));
    node.advance_time(EPOCH + 2, 3);
    assert!(!has_sent_status(&node));
    node.receive_message(&[1], 1, Body::Status(EPOCH + 2, REFERENCE));
    node.apply_rules();
    assert!(has_started_ballot(&node, EPOCH + 2));
}

/// Replica 0 has observed "true" in a contested slot of a loop without alternatives. Its peers have observed `readings`.
fn start_with_quick_step(readings: [&[u8; 4]; 3]) -> Node {
    let mut node = start_with_delayed_observation(0);
    node.replica.set_speculation(0, false);
    for (peer, readings) in (1..).zip(readings) {
        node.receive_message(&[peer], 1, Body::Observed(create_input(EPOCH + 1, readings).compute_digest()));
    }
    node
}

fn has_sent_readings(node: &Node) -> bool {
    node.has_sent(1, |body| matches!(body, Body::Readings(_) | Body::Logged(_)))
}

#[test]
fn a_quick_step_sends_readings_only_on_request() {
    let mut node = start_with_quick_step([b"true", b"true", b"else"]);
    node.advance_time(EPOCH + 1, 2);
    assert!(!has_sent_readings(&node));
    node.receive_message(&[3], 1, Body::Missing);
    node.apply_rules();
    assert!(has_sent_readings(&node));
}

#[test]
fn only_a_frame_that_has_not_arrived_is_requested() {
    for (readings, expected) in [(b"true", false), (b"else", true)] {
        let mut node = Node::start_voting(0);
        node.advance_time(EPOCH + 1, 1);
        node.receive_frame(EPOCH + 1, readings);
        node.receive_message(&[1, 2], 1, Body::Observed(create_input(EPOCH + 1, b"true").compute_digest()));
        node.apply_rules();
        assert_eq!(node.has_sent(1, |body| body == Body::Missing), expected, "readings={readings:?}");
    }
}

#[test]
fn unshared_readings_wait_for_the_choice_or_the_fourth_hop() {
    for has_choice in [false, true] {
        let readings = [b"left", b"rite", b"else"];
        let mut node = start_with_quick_step(readings);
        node.receive_message(&[1, 2, 3], 1, Body::Missing);
        for (peer, readings) in (1..).zip(readings).filter(|_| has_choice) {
            let status = encode_status(create_value(EPOCH + 1, readings));
            node.receive_message(&[peer], 1, Body::Status(EPOCH + 1, Status::from_bytes(&status)));
            node.receive_message(&[peer], 1, Body::Relay(EPOCH + 1, [None; 2]));
        }
        node.advance_time(EPOCH + 1, 3);
        assert!(!has_sent_readings(&node), "has_choice={has_choice}");
        node.advance_time(EPOCH + 1, 4);
        assert_eq!(has_sent_readings(&node), !has_choice, "has_choice={has_choice}");
    }
}

#[test]
fn a_requester_that_has_since_observed_the_decision_gets_no_readings() {
    for is_current in [true, false] {
        let mut node = start_with_quick_step([b"true"; 3]);
        node.receive_message(&[1, 2], 1, Body::CommitObserved);
        node.apply_rules();
        node.advance_time(EPOCH + 1, 2);
        node.recorder.sent.clear();
        node.receive_message(
            &[3],
            1,
            Body::Fetch(Request { certified: create_checkpoint(0).id, is_current, ..Request::default() }),
        );
        node.replica.answer_requests(3, usize::MAX, &mut node.recorder);
        let has_digest = node.has_sent(1, |body| matches!(body, Body::Observed(_)));
        assert_eq!((has_digest, has_sent_readings(&node)), (is_current, !is_current), "is_current={is_current}");
    }
}
