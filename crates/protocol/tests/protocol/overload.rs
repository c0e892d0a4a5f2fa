//! What a replica leaves out when it is late, so that an overload does not sustain itself.

use crate::fixture::{EPOCH, Node, TIMING};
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
