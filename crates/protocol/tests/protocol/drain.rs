//! When the late loops of an overloaded worker open their next slots.

use crate::fixture::{EPOCH, Node, create_input};
use quorumloop_protocol::{DRAIN_PERIODS_MAX, FRAME_WAIT_PERIODS, LATE_CUTOFF_HOP_COUNT, Load, OVERLOAD_LOOP_COUNT};
use quorumloop_wire::{Body, LoopId, Period, SlotId};

const OVERLOADED: Load = Load { late_count: OVERLOAD_LOOP_COUNT + 1, unfinished_count: 0 };
const DRAINING: Load = Load { unfinished_count: OVERLOAD_LOOP_COUNT + 1, ..OVERLOADED };

/// Loop 0 decides slot 1 in the next period, and the other `loop_count - 1` loops leave it open.
fn decide_first_loop_late(loop_count: usize, other_load: Load) -> Node {
    let mut node = Node::start_voting_shard(0..loop_count as LoopId, 0);
    node.observe_slot(1);
    node.replica.set_worker_load(other_load, true);
    node.advance_time(EPOCH + 2, 0);
    node.loop_ids = 0..1;
    node.receive_decision(1, EPOCH + 1);
    node.apply_rules();
    node
}

/// Returns true if the replica observes `period` when its frame arrives.
fn observes_period(node: &mut Node, period: Period) -> bool {
    node.set_time(period, 1);
    node.receive_frame(period, b"true");
    node.apply_rules();
    has_observed(node, period)
}

fn has_observed(node: &Node, period: Period) -> bool {
    node.get_sent_messages().any(|message| matches!(message.body, Body::Observed(digest) if digest.period == period))
}

fn decide_period(node: &mut Node, previous_period: Period, period: Period) {
    let slot = SlotId { epoch: EPOCH, previous_period };
    node.receive_named_message(&[1, 2], slot, Body::Logged(create_input(period, b"true")));
    node.apply_rules();
}

#[test]
fn a_late_loop_resumes_at_the_tick_after_the_others_have_decided() {
    assert!(observes_period(&mut decide_first_loop_late(OVERLOAD_LOOP_COUNT, Load::default()), EPOCH + 2));
    let loop_count = OVERLOAD_LOOP_COUNT + 2;
    let mut node = decide_first_loop_late(loop_count, Load::default());
    assert!((2..=4).all(|offset| !observes_period(&mut node, EPOCH + offset)));
    node.loop_ids = 1..loop_count as LoopId;
    node.receive_decision(1, EPOCH + 1);
    node.loop_ids = 0..loop_count as LoopId;
    assert!(!observes_period(&mut node, EPOCH + 4));
    assert!(observes_period(&mut node, EPOCH + 5));
    let observations = node.get_sent_messages().filter(|message| message.slot.previous_period == EPOCH + 1);
    assert_eq!(observations.filter(|message| matches!(message.body, Body::Observed(_))).count(), loop_count);
}

#[test]
fn a_waiting_loop_sends_nothing_until_it_adopts_the_observation_of_a_peer() {
    let mut node = decide_first_loop_late(1, DRAINING);
    node.recorder.sent.clear();
    for period in EPOCH + 2..=EPOCH + 12 {
        observes_period(&mut node, period);
        node.advance_time(period, 6);
    }
    assert_eq!(node.recorder.sent, []);
    node.receive_message(&[1], 2, Body::Observed(create_input(EPOCH + 12, b"true").compute_digest()));
    node.apply_rules();
    assert!(has_observed(&node, EPOCH + 12));
}

#[test]
fn a_late_loop_waits_for_other_shards_for_a_limited_time() {
    let mut node = decide_first_loop_late(1, DRAINING);
    let period = (EPOCH + 2..EPOCH + 100).find(|&period| observes_period(&mut node, period));
    assert_eq!(period, Some(EPOCH + 2 + DRAIN_PERIODS_MAX));
}

#[test]
fn no_loop_waits_beyond_the_tick_if_the_worker_has_little_work() {
    let mut node = decide_first_loop_late(1, DRAINING);
    node.replica.set_worker_load(DRAINING, false);
    assert_eq!([2, 3].map(|offset| observes_period(&mut node, EPOCH + offset)), [false, true]);
}

#[test]
fn a_timely_loop_does_not_wait() {
    let mut node = Node::start_voting(0);
    node.run_slots(1..=1);
    node.replica.set_worker_load(DRAINING, true);
    for period in EPOCH + 2..EPOCH + 10 {
        assert!(observes_period(&mut node, period), "period={period}");
        decide_period(&mut node, period - 1, period);
    }
}

/// Returns the hop at which the replica observes `period` without a frame.
fn find_cutoff(node: &mut Node, period: Period) -> Option<i64> {
    (0..8).find(|&hop_count| {
        node.advance_time(period, hop_count);
        has_observed(node, period)
    })
}

#[test]
fn the_cutoff_is_later_after_an_overload_until_a_frame_misses_it() {
    let mut node = decide_first_loop_late(1, OVERLOADED);
    assert_eq!(find_cutoff(&mut node, EPOCH + 2), Some(LATE_CUTOFF_HOP_COUNT));
    node.advance_time(EPOCH + 3, 0);
    decide_period(&mut node, EPOCH + 1, EPOCH + 2);
    assert_eq!(find_cutoff(&mut node, EPOCH + 3), Some(1));
}

#[test]
fn the_later_cutoff_expires() {
    for (period_count, expected) in [(FRAME_WAIT_PERIODS, LATE_CUTOFF_HOP_COUNT), (2 * FRAME_WAIT_PERIODS, 1)] {
        let mut node = decide_first_loop_late(1, OVERLOADED);
        for period in EPOCH + 2..EPOCH + 2 + period_count {
            assert!(observes_period(&mut node, period));
            decide_period(&mut node, period - 1, period);
        }
        assert_eq!(find_cutoff(&mut node, EPOCH + 2 + period_count), Some(expected), "period_count={period_count}");
    }
}
