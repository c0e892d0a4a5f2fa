//! What a replica leaves out when it is late, so that an overload does not sustain itself.

use crate::fixture::{EPOCH, Node, TIMING, create_checkpoint, create_fetch, create_input};
use quorumloop_protocol::{Load, OVERLOAD_LOOP_COUNT};
use quorumloop_wire::{Body, Request, Status};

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

/// Every loop has sent its status at 3Δ, and has heard nothing by the next tick.
fn start_unfinished_ballots(loop_count: u32) -> Node {
    let mut node = Node::start_voting_shard(0..loop_count, 0);
    node.receive_message(&[1], 1, Body::Contested);
    node.observe_slot(1);
    node.advance_time(EPOCH + 1, 3);
    node.advance_time(EPOCH + 2, 0);
    node
}

fn has_started_ballot(node: &Node, expected_ballot: i64) -> bool {
    node.has_sent(1, |body| matches!(body, Body::Status(ballot, _) if ballot == expected_ballot))
}

#[test]
fn the_ballots_of_many_loops_outlast_one_tick() {
    assert!(has_started_ballot(&start_unfinished_ballots(32), EPOCH + 2));
    let (mut node, status) = (start_unfinished_ballots(33), Status::create_reference(false));
    node.receive_message(&[1, 2], 1, Body::Status(EPOCH + 1, status));
    node.receive_message(&[1, 2], 1, Body::Relay(EPOCH + 1, [Some(status); 2]));
    node.apply_rules();
    assert_eq!((node.get_prepares().len(), has_started_ballot(&node, EPOCH + 2)), (33, false));
    node.advance_time(EPOCH + 3, 0);
    assert!(has_started_ballot(&node, EPOCH + 3));
}

/// A liar can send its status after the timeouts, which spoils that ballot.
#[test]
fn a_status_ends_the_extension_and_its_ballot_gets_none() {
    let mut node = start_unfinished_ballots(33);
    node.receive_message(&[3], 1, Body::Status(EPOCH + 2, Status::UNKNOWN));
    node.advance_time(EPOCH + 2, 6);
    assert!(has_started_ballot(&node, EPOCH + 2));
    node.advance_time(EPOCH + 3, 0);
    assert!(has_started_ballot(&node, EPOCH + 3));
}

#[test]
fn the_commit_of_an_outdated_observation_has_its_value() {
    let (mut node, input) = (Node::start_voting(0), create_input(EPOCH + 1, b"true"));
    node.observe_slot(1);
    node.set_time(EPOCH + 5, 0);
    node.receive_message(&[1, 2], 1, Body::Observed(input.compute_digest()));
    node.apply_rules();
    assert!(node.has_sent(1, |body| body == Body::Commit(0, input.compute_value())));
}

#[test]
fn a_voting_peer_gets_no_certificate_of_a_slot_that_it_has_executed() {
    for (slot, has_state, is_sent) in [(1, true, false), (1, false, true), (0, true, true)] {
        let mut node = Node::start_voting(0);
        node.receive_message(&[1], slot, Body::Fetch(Request { has_state, ..Request::default() }));
        node.replica.answer_requests(1, 1, &mut node.recorder);
        let has_certificate = node.has_sent(1, |body| matches!(body, Body::Checkpoint(_)));
        assert_eq!(has_certificate, is_sent, "slot={slot}, has_state={has_state}");
    }
}

/// Replica 0 has decided slot 1 at 1Δ of the next period, and has then observed in slot 2. Replica 1 asks for slot 1 at `hop_count`.
fn answer_late_request(hop_count: i64, is_busy: bool) -> Node {
    let mut node = Node::start_voting(0);
    node.replica.set_worker_load(Load { late_count: OVERLOAD_LOOP_COUNT + 1 }, is_busy);
    [0, 1].into_iter().for_each(|offset| node.set_time(EPOCH + offset, 0));
    node.receive_frame(EPOCH + 1, b"true");
    node.receive_message(&[1, 2], 1, Body::Observed(create_input(EPOCH + 1, b"true").compute_digest()));
    node.receive_message(&[1, 2], 1, Body::CommitObserved);
    node.observe_slot(2);
    node.set_time(EPOCH + 2, hop_count);
    node.receive_message(&[1], 1, Body::Fetch(Request { is_current: true, ..Request::default() }));
    node.apply_rules();
    node.recorder.sent.clear();
    node.replica.answer_requests(1, usize::MAX, &mut node.recorder);
    node
}

#[test]
fn a_busy_worker_takes_a_request_within_half_a_period_as_crossed() {
    for (hop_count, is_busy, expected) in
        [(3, false, [true; 2]), (3, true, [false; 2]), (5, true, [true, false]), (7, true, [true; 2])]
    {
        let node = answer_late_request(hop_count, is_busy);
        let replies = [
            node.has_sent(1, |body| matches!(body, Body::Logged(_))),
            node.has_sent(2, |body| matches!(body, Body::Readings(_))),
        ];
        assert_eq!(replies, expected, "hop_count={hop_count}, is_busy={is_busy}");
    }
}
