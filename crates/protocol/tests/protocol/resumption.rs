//! The first periods after a stall of a large shard have no work that can wait, and contest no slot.

use crate::fixture::{COMMAND_READINGS, EPOCH, Node, TIMING, create_input, get_slot_id};
use quorumloop_protocol::{CHECKPOINT_PERIODS, FRAME_PERIODS, FrameLayout, OVERLOAD_LOOP_COUNT};
use quorumloop_wire::{Body, Input, LoopId, Period, ReplicaSet, Request, SlotId, StoredVotes};
use std::ops::Range;

const LOOP_COUNT: usize = 192;
const GROUP_SIZE: usize = 64;

fn start_shard(loop_count: usize) -> Node {
    let mut node = Node::start_voting_shard(0..loop_count as LoopId, 0);
    node.run_slots(1..=1);
    node
}

/// Returns the number of checkpoints that the replica signs in each of `periods`.
fn count_signed_checkpoints(node: &mut Node, periods: Range<Period>) -> Vec<usize> {
    let count_checkpoints = |period| {
        node.advance_time(period, 2);
        node.advance_time(period, 7);
        let mut checkpoint_count = 0;
        while node.replica.get_signing_time() < i64::MAX {
            node.replica.take_unsigned_checkpoints(|_| checkpoint_count += 1);
        }
        checkpoint_count
    };
    periods.map(count_checkpoints).collect()
}

/// Stops the replica after slot 1, and lets its peers decide `period` in slot 2.
fn decide_after_stop(loop_count: usize, period: Period) -> Node {
    let mut node = start_shard(loop_count);
    node.set_time(period, 1);
    node.receive_decision(2, period);
    node.apply_rules();
    node
}

#[test]
fn the_checkpoints_after_a_gap_are_signed_one_group_per_period_within_half_an_interval() {
    let period = EPOCH + CHECKPOINT_PERIODS + 3;
    let counts = count_signed_checkpoints(&mut decide_after_stop(LOOP_COUNT, period), period..period + 9);
    assert_eq!((counts.iter().max(), counts.iter().sum()), (Some(&GROUP_SIZE), LOOP_COUNT), "counts={counts:?}");
}

#[test]
fn the_checkpoints_of_a_small_shard_or_after_a_long_gap_are_signed_at_once() {
    for (loop_count, period) in [(OVERLOAD_LOOP_COUNT, EPOCH + 19), (LOOP_COUNT, EPOCH + 67)] {
        let counts = count_signed_checkpoints(&mut decide_after_stop(loop_count, period), period..period + 1);
        assert_eq!(counts, [loop_count]);
    }
}

#[test]
fn the_checkpoint_of_a_command_after_a_gap_is_signed_at_once() {
    let frame_layout = FrameLayout::new(&[4, 0, 0, 0, 4], 1);
    let (mut node, period) = (Node::start_with_layout(0..LOOP_COUNT as LoopId, frame_layout), EPOCH + 19);
    node.set_time(period, 1);
    let input = Input { period, frames: [b"true", &[], &[], &[], COMMAND_READINGS] };
    node.receive_message(&[1, 2], 1, Body::Logged(input));
    node.apply_rules();
    assert_eq!(count_signed_checkpoints(&mut node, period..period + 1), [LOOP_COUNT]);
}

#[test]
fn the_groups_of_a_stalled_shard_take_their_idle_checkpoints_in_turns() {
    let counts = count_signed_checkpoints(&mut start_shard(LOOP_COUNT), EPOCH + 2..EPOCH + 18);
    assert_eq!((counts.iter().max(), counts.iter().sum()), (Some(&GROUP_SIZE), LOOP_COUNT), "counts={counts:?}");
}

#[test]
fn a_stop_of_the_process_causes_no_idle_checkpoint() {
    for period in EPOCH + 20..EPOCH + 28 {
        assert_eq!(count_signed_checkpoints(&mut start_shard(LOOP_COUNT), period..period + 4), [0; 4]);
    }
}

#[test]
fn the_outdated_observation_of_two_peers_is_adopted_beside_the_readings_of_a_liar() {
    for liar in 1..=3 {
        let mut node = start_shard(LOOP_COUNT);
        node.set_time(EPOCH + 20, 1);
        for peer in 1..=3 {
            let input = if peer == liar { create_input(EPOCH + 3, b"else") } else { create_input(EPOCH + 2, b"true") };
            node.receive_observation(&[peer], 2, input);
        }
        node.apply_rules();
        let expected = Body::Observed(create_input(EPOCH + 2, b"true").compute_digest());
        assert_eq!(node.get_sent_messages().filter(|message| message.body == expected).count(), LOOP_COUNT);
    }
}

/// Returns the periods after a stop until the loops propose their local values, if `peers` send `body` meanwhile.
fn count_periods_until_proposal(peers: &[usize], body: Body) -> Option<Period> {
    let (mut node, first_period) = (start_shard(LOOP_COUNT), EPOCH + 30);
    node.advance_time(first_period, 1);
    node.receive_message(peers, 2, body);
    (1..10).find(|period_count| {
        node.set_time(first_period + period_count, 0);
        node.receive_frame(first_period + period_count, b"true");
        node.apply_rules();
        node.has_voted(2)
    })
}

#[test]
fn a_resumed_loop_proposes_once_two_peers_have_no_observation_or_have_sent_readings_or_after_a_timeout() {
    let stored_votes = StoredVotes { observations: ReplicaSet::ALL, ..StoredVotes::default() };
    let [unobserved, observed] = [Request::default(), Request { stored_votes, ..Request::default() }].map(Body::Fetch);
    let input = create_input(EPOCH + 2, b"else");
    let (readings, digest) = (Body::Readings(input), Body::Observed(input.compute_digest()));
    let cases = [
        (&[1, 2][..], unobserved),
        (&[1, 2], readings),
        (&[1, 2], digest),
        (&[1], unobserved),
        (&[1], readings),
        (&[1, 2], observed),
    ];
    let timeout = FRAME_PERIODS + 1;
    assert_eq!(
        cases.map(|(peers, body)| count_periods_until_proposal(peers, body)),
        [1, 1, timeout, timeout, timeout, timeout].map(Some)
    );
}

/// After a stall of a whole log, each request asks for a certificate.
#[test]
fn a_request_of_a_voting_peer_is_obsolete_once_that_has_observed_in_a_later_slot() {
    for has_state in [true, false] {
        let mut node = start_shard(1);
        let (previous_slot, request) = (get_slot_id(1), Request { has_state, ..Request::default() });
        node.set_late_time(EPOCH + 2, 0, TIMING.delay_bound_ns);
        node.receive_named_message(&[1], previous_slot, Body::Fetch(request));
        let later_slot = SlotId { previous_period: EPOCH + 1, ..previous_slot };
        node.receive_named_message(&[1], later_slot, Body::Observed(create_input(EPOCH + 2, b"true").compute_digest()));
        node.apply_rules();
        assert_eq!(node.replica.has_request(1), !has_state);
    }
}

/// In a contested slot each tick brings a `STATUS`, which has no readings.
#[test]
fn a_recent_vote_does_not_answer_a_peer_that_lacks_the_readings_of_an_outdated_slot() {
    let mut node = start_shard(1);
    node.observe_slot(2);
    node.receive_message(&[2], 2, Body::Contested);
    (EPOCH + 3..=EPOCH + 10).for_each(|period| node.advance_time(period, 0));
    node.recorder.sent.clear();
    node.receive_message(&[1], 2, Body::Fetch(Request { is_current: true, ..Request::default() }));
    node.apply_rules();
    node.replica.answer_requests(1, 1, &mut node.recorder);
    assert!(node.has_sent(2, |body| body == Body::Readings(create_input(EPOCH + 2, b"true"))));
}

#[test]
fn a_resumed_loop_proposes_in_the_period_of_its_late_decision_only_after_a_peer() {
    let (mut node, period) = (start_shard(LOOP_COUNT), EPOCH + 20);
    node.set_time(period, 0);
    node.receive_frame(period, b"true");
    node.receive_decision(2, EPOCH + 2);
    node.apply_rules();
    assert!(!node.has_voted(3));
    node.receive_message(&[1], 3, Body::Observed(create_input(period, b"true").compute_digest()));
    node.apply_rules();
    assert!(node.has_voted(3));
}
