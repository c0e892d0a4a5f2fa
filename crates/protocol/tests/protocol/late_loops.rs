//! When the late loops of an overloaded worker open their next slots.

use crate::fixture::{EPOCH, Node, create_input};
use quorumloop_protocol::{
    EXEMPT_DECISION_COUNT, FRAME_WAIT_PERIODS, LATE_CUTOFF_HOP_COUNT, LONG_EXEMPT_DECISION_COUNT, Load,
    OVERLOAD_LOOP_COUNT, STRICT_DECISION_COUNT,
};
use quorumloop_wire::{Body, LoopId, Period, SlotId};

const OVERLOADED: Load = Load { late_count: OVERLOAD_LOOP_COUNT + 1 };

/// The loop decides slot 1 at `hop_count` of the next period, beside other shards of an overloaded worker.
fn decide_late(hop_count: i64, is_busy: bool) -> Node {
    let mut node = Node::start_voting(0);
    node.observe_slot(1);
    node.replica.set_worker_load(OVERLOADED, is_busy);
    node.advance_time(EPOCH + 2, 0);
    node.set_time(EPOCH + 2, hop_count);
    decide_period(&mut node, EPOCH, EPOCH + 1);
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
fn a_loop_of_a_busy_worker_that_decides_late_waits_until_the_next_tick() {
    for (hop_count, is_busy, is_waiting) in [(3, true, true), (2, true, false), (3, false, false)] {
        let mut node = decide_late(hop_count, is_busy);
        node.receive_frame(EPOCH + 2, b"true");
        node.advance_time(EPOCH + 2, 7);
        assert_eq!(!has_observed(&node, EPOCH + 2), is_waiting, "hop_count={hop_count}, is_busy={is_busy}");
        assert_eq!(observes_period(&mut node, EPOCH + 3), is_waiting);
    }
}

#[test]
fn a_waiting_loop_sends_nothing_until_it_adopts_the_observation_of_a_peer() {
    let mut node = decide_late(3, true);
    node.recorder.sent.clear();
    node.receive_frame(EPOCH + 2, b"true");
    node.advance_time(EPOCH + 2, 6);
    assert_eq!(node.recorder.sent, []);
    node.receive_message(&[1], 2, Body::Observed(create_input(EPOCH + 2, b"true").compute_digest()));
    node.apply_rules();
    assert!(has_observed(&node, EPOCH + 2));
}

/// Decides the period before `period` at 3Δ of it. Returns true if the loop then waits.
fn waits_after_late_decision(node: &mut Node, period: Period) -> bool {
    node.set_time(period, 3);
    node.receive_frame(period, b"true");
    decide_period(node, period - 2, period - 1);
    !has_observed(node, period)
}

/// Returns the lengths of the phases in which the loop waits after a late decision, and in which it does not, in turn.
fn measure_phases(node: &mut Node, periods: std::ops::Range<Period>) -> Vec<u8> {
    let waits = Vec::from_iter(periods.map(|period| waits_after_late_decision(node, period)));
    assert!(waits[0], "waits={waits:?}");
    waits.chunk_by(PartialEq::eq).map(|phase| phase.len() as u8).collect()
}

fn start_overloaded_node() -> Node {
    let mut node = Node::start_voting(0);
    node.replica.set_worker_load(OVERLOADED, true);
    node
}

#[test]
fn late_decisions_alternate_between_the_rules_of_an_overload_and_the_usual_ones() {
    let expected = [EXEMPT_DECISION_COUNT, STRICT_DECISION_COUNT, LONG_EXEMPT_DECISION_COUNT, STRICT_DECISION_COUNT, 1];
    let end_period = EPOCH + 2 + Period::from(expected.iter().sum::<u8>());
    assert_eq!(measure_phases(&mut start_overloaded_node(), EPOCH + 2..end_period), expected);
}

#[test]
fn only_a_timely_period_that_no_replica_has_skipped_renews_the_exemption() {
    for is_skipped in [false, true] {
        let (mut node, period) =
            (start_overloaded_node(), EPOCH + Period::from(EXEMPT_DECISION_COUNT + STRICT_DECISION_COUNT));
        measure_phases(&mut node, EPOCH + 2..period + 1);
        let slot = SlotId { epoch: EPOCH, previous_period: period - 1 };
        node.receive_named_message(&[1, 3], slot, Body::Observed(create_input(period, b"true").compute_digest()));
        if is_skipped {
            // It has voted lately.
            node.receive_message(&[2], 1, Body::Observed(create_input(EPOCH + 1, b"true").compute_digest()));
            node.receive_named_message(&[2], slot, Body::Contested);
        }
        decide_period(&mut node, period - 1, period);
        node.advance_time(period + 1, 0);
        let waits = [2, 3].map(|offset| waits_after_late_decision(&mut node, period + offset));
        assert_eq!(waits[1], !is_skipped, "waits={waits:?}");
    }
}

/// The shard decides 8 periods at `usual_hop_count`, and then gets no vote. Returns the hops from the tick to its first `FETCH`.
fn find_first_fetch(usual_hop_count: i64, other_load: Load, decided_count: LoopId) -> Option<i64> {
    let loop_count = OVERLOAD_LOOP_COUNT as LoopId + 1;
    let mut node = Node::start_voting_shard(0..loop_count, 0);
    node.replica.set_worker_load(other_load, true);
    for period in EPOCH + 1..=EPOCH + 8 {
        node.set_time(period, usual_hop_count);
        decide_period(&mut node, period - 1, period);
    }
    node.observe_slot(9);
    node.loop_ids = 0..decided_count;
    node.receive_decision(9, EPOCH + 9);
    node.loop_ids = decided_count..loop_count;
    (2..16).find(|&hop_count| {
        node.advance_time(EPOCH + 9, hop_count);
        node.has_sent(9, |body| matches!(body, Body::Fetch(_)))
    })
}

#[test]
fn many_undecided_loops_fetch_after_twice_their_usual_time() {
    assert_eq!(find_first_fetch(1, Load::default(), 0), Some(2));
    assert_eq!(find_first_fetch(3, Load::default(), 0), Some(6));
    assert_eq!(find_first_fetch(3, Load::default(), 1), Some(2));
    assert_eq!(find_first_fetch(1, OVERLOADED, 0), Some(2));
}

#[test]
fn a_late_loop_of_a_lasting_overload_fetches_a_period_after_its_vote() {
    for (other_load, expected) in [(OVERLOADED, [false, true]), (Load::default(), [true; 2])] {
        let mut node = Node::start_voting(0);
        node.replica.set_worker_load(other_load, true);
        node.run_slots(1..=8);
        (9..=11).for_each(|offset| node.set_time(EPOCH + offset, 0));
        node.observe_slot(12);
        let has_fetched = [(12, 7), (13, 2)].map(|(offset, hop_count)| {
            node.advance_time(EPOCH + offset, hop_count);
            node.has_sent(9, |body| matches!(body, Body::Fetch(_)))
        });
        assert_eq!(has_fetched, expected, "other_load={other_load:?}");
    }
}

#[test]
fn a_late_ballot_skips_a_period_unless_the_loop_is_exempt() {
    for is_busy in [false, true] {
        let mut node = decide_late(0, is_busy);
        node.set_time(EPOCH + 3, 1);
        node.receive_frame(EPOCH + 3, b"true");
        node.receive_message(&[1], 2, Body::Contested);
        decide_period(&mut node, EPOCH + 1, EPOCH + 2);
        assert_eq!(has_observed(&node, EPOCH + 3), is_busy);
    }
}

#[test]
fn a_timely_loop_does_not_wait() {
    let mut node = Node::start_voting(0);
    node.run_slots(1..=1);
    node.replica.set_worker_load(OVERLOADED, true);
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
    let mut node = decide_late(0, true);
    assert_eq!(find_cutoff(&mut node, EPOCH + 2), Some(LATE_CUTOFF_HOP_COUNT));
    node.advance_time(EPOCH + 3, 0);
    decide_period(&mut node, EPOCH + 1, EPOCH + 2);
    assert_eq!(find_cutoff(&mut node, EPOCH + 3), Some(1));
}

#[test]
fn the_later_cutoff_expires() {
    for (period_count, expected) in [(FRAME_WAIT_PERIODS, LATE_CUTOFF_HOP_COUNT), (2 * FRAME_WAIT_PERIODS, 1)] {
        let mut node = decide_late(0, true);
        for period in EPOCH + 2..EPOCH + 2 + period_count {
            assert!(observes_period(&mut node, period));
            decide_period(&mut node, period - 1, period);
        }
        assert_eq!(find_cutoff(&mut node, EPOCH + 2 + period_count), Some(expected), "period_count={period_count}");
    }
}

/// A frame that arrives between the two cutoffs can make a ballot miss its deadline.
#[test]
fn the_later_cutoff_ends_with_a_miss_that_no_overload_excuses() {
    for (other_load, late_count, expected) in
        [(OVERLOADED, 1, LATE_CUTOFF_HOP_COUNT), (Load::default(), 1, 1), (OVERLOADED, EXEMPT_DECISION_COUNT, 1)]
    {
        let (mut node, end_period) = (decide_late(0, true), EPOCH + 3 + Period::from(late_count));
        node.replica.set_worker_load(other_load, true);
        assert!(observes_period(&mut node, EPOCH + 2));
        (EPOCH + 3..end_period).for_each(|period| _ = waits_after_late_decision(&mut node, period));
        node.set_time(end_period, 0);
        decide_period(&mut node, end_period - 2, end_period - 1);
        assert_eq!(
            find_cutoff(&mut node, end_period),
            Some(expected),
            "other_load={other_load:?}, late_count={late_count}"
        );
    }
}

#[test]
fn a_saturated_worker_keeps_the_rules_of_an_overload() {
    let mut node = start_overloaded_node();
    node.replica.set_worker_saturation(true);
    assert_eq!(measure_phases(&mut node, EPOCH + 2..EPOCH + 22), [20]);
}
