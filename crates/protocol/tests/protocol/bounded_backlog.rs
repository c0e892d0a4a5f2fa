//! Agreement does not outrun the execution of quick steps, and a late replica follows its peers.

use crate::fixture::{EPOCH, Node, PROOF, create_checkpoint, create_input};
use quorumloop_protocol::{EXECUTION_LAG_MAX, Load, OVERLOAD_LOOP_COUNT, Priority};
use quorumloop_wire::{Body, LoopId, Period, SlotIndex};

/// Every loop has decided `slot_count` slots in their periods, and has executed none. The next period has just begun.
fn start_lagging_shard(loop_count: usize, slot_count: SlotIndex, is_slow: bool, is_busy: bool) -> Node {
    let mut node = Node::start_voting_shard(0..loop_count as LoopId, 0);
    (0..loop_count).for_each(|index| node.replica.set_speculation(index, is_slow));
    node.replica.set_worker_load(Load::default(), is_busy);
    for slot in 1..=slot_count {
        node.set_time(EPOCH + slot, 1);
        node.receive_decision(slot, EPOCH + slot);
        apply_rules_without_steps(&mut node);
    }
    node.set_time(EPOCH + slot_count + 1, 0);
    node.receive_frame(EPOCH + slot_count + 1, b"true");
    node
}

fn apply_rules_without_steps(node: &mut Node) {
    node.replica.apply_rules(&mut node.recorder);
}

fn create_observation(period: Period, readings: &[u8; 4]) -> Body<'static> {
    Body::Observed(create_input(period, readings).compute_digest())
}

fn has_observed(node: &Node, slot: SlotIndex, period: Period) -> bool {
    node.has_sent(slot, |body| body == create_observation(period, b"true"))
}

#[test]
fn a_busy_worker_with_many_unexecuted_slots_adopts_no_observation() {
    let many = OVERLOAD_LOOP_COUNT + 1;
    for (loop_count, slot_count, is_busy, expected) in [
        (many, EXECUTION_LAG_MAX, true, false),
        (many - 1, EXECUTION_LAG_MAX, true, true),
        (many, EXECUTION_LAG_MAX - 1, true, true),
        (many, EXECUTION_LAG_MAX, false, true),
    ] {
        let (mut node, slot) = (start_lagging_shard(loop_count, slot_count, false, is_busy), slot_count + 1);
        node.receive_message(&[1, 2], slot, create_observation(EPOCH + slot, b"true"));
        apply_rules_without_steps(&mut node);
        let is_observed = has_observed(&node, slot, EPOCH + slot);
        assert_eq!(is_observed, expected, "loop_count={loop_count}, slot_count={slot_count}, is_busy={is_busy}");
        node.apply_rules();
        assert!(has_observed(&node, slot, EPOCH + slot), "the steps have ended the backlog");
    }
}

#[test]
fn a_throttled_loop_follows_a_slot_that_two_peers_have_committed() {
    let (mut node, slot) =
        (start_lagging_shard(OVERLOAD_LOOP_COUNT + 1, EXECUTION_LAG_MAX, false, true), EXECUTION_LAG_MAX + 1);
    node.receive_message(&[1, 2], slot, create_observation(EPOCH + slot, b"true"));
    for (peer, expected) in [(1, false), (2, true)] {
        node.receive_message(&[peer], slot, Body::CommitObserved);
        apply_rules_without_steps(&mut node);
        assert_eq!(node.has_committed(slot), expected, "peer={peer}");
    }
}

#[test]
fn only_a_slow_step_waits_for_a_certificate() {
    for is_slow in [false, true] {
        let mut node = start_lagging_shard(1, 17, is_slow, false);
        [1, 2]
            .into_iter()
            .for_each(|signer| node.replica.store_signature(signer, create_checkpoint(16), &PROOF).unwrap());
        apply_rules_without_steps(&mut node);
        assert_eq!(node.replica.get_waiting_loops(Priority::Decided).is_empty(), is_slow);
        node.set_time(EPOCH + 18, 5);
        apply_rules_without_steps(&mut node);
        assert_eq!(node.has_sent(18, |body| matches!(body, Body::Fetch(request) if !request.is_current)), is_slow);
    }
}

/// The replica has the frames of 3 periods, and has not observed.
fn start_late_replica() -> Node {
    let mut node = Node::start_voting(0);
    node.set_time(EPOCH + 3, 0);
    (1..=3).for_each(|offset| node.receive_frame(EPOCH + offset, b"true"));
    node
}

#[test]
fn a_digest_of_two_peers_is_adopted_first_and_then_the_newest_of_one() {
    for (observations, expected_offset) in [
        (&[(1, b"true"), (1, b"true"), (2, b"true")][..], 1),
        (&[(1, b"true"), (2, b"true")], 2),
        (&[(1, b"true"), (1, b"else"), (2, b"true")], 2),
        (&[(1, b"true"), (2, b"else")], 1),
        (&[(1, b"else"), (1, b"else")], 3),
    ] {
        let mut node = start_late_replica();
        for (peer, &(offset, readings)) in (1..).zip(observations) {
            node.receive_message(&[peer], 1, create_observation(EPOCH + offset, readings));
        }
        node.apply_rules();
        assert!(has_observed(&node, 1, EPOCH + expected_offset), "observations={observations:?}");
    }
}

#[test]
fn the_whole_value_of_two_peers_precedes_the_digest_of_one() {
    let mut node = start_late_replica();
    node.receive_observation(&[1, 2], 1, create_input(EPOCH + 1, b"else"));
    node.receive_message(&[3], 1, create_observation(EPOCH + 2, b"true"));
    node.apply_rules();
    assert!(node.has_sent(1, |body| body == create_observation(EPOCH + 1, b"else")));
}

/// The loop skips the period of the digests, so it casts no vote that would repeat the rules.
#[test]
fn commits_for_digests_decide_at_once_in_a_skipped_period() {
    let mut node = Node::start_voting(0);
    node.set_time(EPOCH + 4, 0);
    node.receive_message(&[1], 1, Body::Contested);
    node.receive_decision(1, EPOCH + 1);
    node.apply_rules();
    node.receive_frame(EPOCH + 2, b"true");
    node.set_time(EPOCH + 5, 0);
    node.receive_message(&[1, 2, 3], 2, create_observation(EPOCH + 2, b"true"));
    node.receive_message(&[1, 2, 3], 2, Body::CommitObserved);
    apply_rules_without_steps(&mut node);
    assert_eq!(node.replica.get_head(0).1, EPOCH + 2);
}

#[test]
fn many_loops_with_a_step_left_at_the_tick_propose_nothing_in_that_period() {
    for (loop_count, expected) in [(OVERLOAD_LOOP_COUNT + 1, false), (OVERLOAD_LOOP_COUNT, true)] {
        let mut node = start_lagging_shard(loop_count, 1, false, true);
        node.apply_rules();
        assert_eq!(has_observed(&node, 2, EPOCH + 2), expected, "loop_count={loop_count}");
    }
}
