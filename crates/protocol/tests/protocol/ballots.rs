//! When a recovery ballot starts, whom its rounds wait for, and what it prepares after a late hop.

use crate::fixture::{EPOCH, Node, create_input, create_value, encode_status};
use quorumloop_protocol::STALL_PERIODS;
use quorumloop_wire::{Ballot, Body, Status, Value};

const BALLOT: Ballot = EPOCH + 1;

/// Replica 0 observes "true" in slot 1, and then receives the observations of `peers`.
fn start_with_observations(peers: &[(usize, &[u8; 4])]) -> Node {
    let mut node = Node::start_voting(0);
    node.receive_frame(BALLOT, b"true");
    node.apply_rules();
    for &(peer, readings) in peers {
        node.receive_observation(&[peer], 1, create_input(BALLOT, readings));
    }
    node.apply_rules();
    node
}

fn has_started(node: &Node, ballot: Ballot) -> bool {
    node.has_sent(1, |body| matches!(body, Body::Status(sent, _) if sent == ballot))
}

#[test]
fn a_ballot_starts_once_no_value_can_have_three_observations() {
    assert!(has_started(&start_with_observations(&[(1, b"left"), (2, b"rite")]), BALLOT));
    assert!(has_started(&start_with_observations(&[(1, b"true"), (2, b"rite"), (3, b"rite")]), BALLOT));
}

#[test]
fn one_differing_observation_does_not_start_a_ballot_before_three_hops() {
    for peers in [&[(3, b"fake")][..], &[(1, b"true"), (3, b"fake")]] {
        let mut node = start_with_observations(peers);
        node.receive_message(&[3], 1, Body::Status(BALLOT, Status::UNKNOWN));
        for hop_count in 0..=3 {
            node.advance_time(BALLOT, hop_count);
            assert_eq!(has_started(&node, BALLOT), hop_count == 3, "peers={peers:?}, hop_count={hop_count}");
        }
    }
}

#[test]
fn a_later_ballot_starts_at_its_tick() {
    let mut node = start_with_observations(&[(3, b"fake")]);
    node.advance_time(BALLOT + 1, 0);
    assert!(has_started(&node, BALLOT + 1));
}

#[test]
fn a_replica_that_missed_the_first_round_only_follows_a_peer() {
    let mut node = start_with_observations(&[(3, b"fake")]);
    node.receive_message(&[3], 1, Body::Contested);
    node.advance_time(BALLOT, 4);
    assert!(!has_started(&node, BALLOT));
    node.receive_message(&[1], 1, Body::Status(BALLOT, Status::UNKNOWN));
    node.apply_rules();
    assert!(has_started(&node, BALLOT));
}

#[test]
fn a_round_does_not_wait_for_a_replica_that_is_not_a_voter() {
    // The second ballot follows the end of a long one.
    for (age, is_voter) in [(1, true), (STALL_PERIODS + 16, false)] {
        let (mut node, ballot) = (start_with_observations(&[(1, b"left")]), BALLOT + age);
        node.set_time(ballot, 0);
        node.receive_message(&[1, 2], 1, Body::Status(ballot, Status::UNKNOWN));
        node.apply_rules();
        assert!(has_started(&node, ballot), "age={age}");
        assert_eq!(node.has_sent(1, |body| matches!(body, Body::Relay(..))), !is_voter, "age={age}");
    }
}

/// Before V's timeout, the third observation may be a faulty replica's that the other replicas did not get. In a later
/// ballot, another value may have been decided.
#[test]
fn a_late_quorum_of_observations_is_prepared_only_after_the_timeout_of_its_own_ballot() {
    for (ballot, hop_count, is_prepared) in [(BALLOT, 4, false), (BALLOT, 5, true), (BALLOT + 1, 5, false)] {
        let mut node = start_with_observations(&[(1, b"true"), (3, b"fake")]);
        node.receive_message(&[3], 1, Body::Contested);
        node.advance_time(ballot, 3);
        node.receive_observation(&[2], 1, create_input(BALLOT, b"true"));
        node.advance_time(ballot, hop_count);
        let expected = Vec::from_iter(is_prepared.then(|| create_value(BALLOT, b"true")));
        assert_eq!(node.get_prepares(), expected, "ballot={ballot}, hop_count={hop_count}");
    }
}

/// Replica 3 confirms each replica's own frame to it, and replica 2 is late. With replica 3's status, each would merge
/// another value.
#[test]
fn the_retry_omits_a_status_that_the_relays_contradict() {
    let mut node = start_with_observations(&[(1, b"left"), (3, b"fake")]);
    let statuses = [b"true", b"left", b"rite"].map(|readings| encode_status(create_value(BALLOT, readings)));
    let [own, left, rite] = statuses.each_ref().map(|bytes| Status::from_bytes(bytes));
    node.receive_message(&[1], 1, Body::Status(BALLOT, left));
    node.receive_message(&[3], 1, Body::Status(BALLOT, own));
    node.receive_message(&[1], 1, Body::Relay(BALLOT, [None, Some(left)]));
    node.receive_message(&[3], 1, Body::Relay(BALLOT, [None, None]));
    node.advance_time(BALLOT, 5);
    assert_eq!(node.get_prepares(), []);
    node.receive_message(&[2], 1, Body::Status(BALLOT, rite));
    node.apply_rules();
    assert_eq!(node.get_prepares(), [Value::create_empty(BALLOT)]);
}

/// Slot 2 is contested and decided a period late, after a slot 1 that was timely or late.
#[test]
fn only_the_second_late_decision_in_a_row_skips_a_period() {
    for (lateness, is_skipped) in [(0, false), (1, true)] {
        let mut node = Node::start_voting(0);
        node.set_late_time(EPOCH + 1, 7, lateness);
        node.receive_decision(1, EPOCH + 1);
        node.apply_rules();
        node.set_time(EPOCH + 3, 1);
        node.receive_message(&[1], 2, Body::Contested);
        node.receive_decision(2, EPOCH + 2);
        node.apply_rules();
        assert_eq!(node.has_voted(3), !is_skipped, "lateness={lateness}");
    }
}

/// Runs 5 rounds of a timely slot and a slot that is decided a period late, all contested by `contested_sender`. Returns
/// whether replica 0 joined the period of each late decision.
fn run_late_rounds(observers: &[usize], contested_sender: usize) -> [bool; 5] {
    let mut node = Node::start_voting(0);
    let decide_slot = |node: &mut Node, slot| {
        node.receive_message(&[contested_sender], slot, Body::Contested);
        node.receive_decision(slot, EPOCH + slot);
        node.apply_rules();
    };
    [1, 4, 7, 10, 13].map(|slot| {
        node.set_time(EPOCH + slot, 1);
        node.receive_frame(EPOCH + slot, b"true");
        node.receive_observation(observers, slot, create_input(EPOCH + slot, b"true"));
        node.apply_rules();
        decide_slot(&mut node, slot);
        node.set_time(EPOCH + slot + 2, 4);
        decide_slot(&mut node, slot + 1);
        let has_joined = node.has_voted(slot + 2);
        decide_slot(&mut node, slot + 2);
        // A replica that has skipped the period observes the decided value.
        node.receive_message(&[contested_sender], slot + 2, Body::Prepare(0, create_value(EPOCH + slot + 2, b"true")));
        has_joined
    })
}

/// A replica that skips a period contests the slot without observing. A faulty one then controls every decision.
#[test]
fn the_late_join_budget_is_refilled_only_while_no_running_replica_skips() {
    assert_eq!(run_late_rounds(&[1, 2], 3), [true, true, true, false, false]);
    assert_eq!(run_late_rounds(&[1, 2, 3], 3), [true; 5]);
    assert_eq!(run_late_rounds(&[1, 2], 1), [true; 5]);
}

#[test]
fn after_a_discarded_observation_a_short_step_does_not_run_on_the_next() {
    for (is_wide, needs_ballot, expected_step_count) in [(false, true, 0), (false, false, 1), (true, true, 1)] {
        let mut node = start_with_observations(if needs_ballot { &[(1, b"left"), (2, b"rite")] } else { &[] });
        node.replica.set_speculation(0, is_wide);
        node.receive_message(&[1, 2], 1, Body::Logged(create_input(BALLOT, b"left")));
        node.apply_rules();
        node.advance_time(BALLOT + 1, 0);
        node.step_count = 0;
        node.receive_frame(BALLOT + 1, b"true");
        node.apply_rules();
        assert!(node.has_voted(2));
        assert_eq!(node.step_count, expected_step_count, "is_wide={is_wide}, needs_ballot={needs_ballot}");
        node.receive_decision(2, BALLOT + 1);
        node.apply_rules();
        assert_eq!((node.step_count, node.recorder.output_periods.last()), (1, Some(&(BALLOT + 1))));
    }
}
