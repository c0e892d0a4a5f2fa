//! Rules D, K, O, C, S and V at one replica.

use crate::fixture::{EPOCH, Node, TIMING, create_input};
use quorumloop_wire::{Body, History, Status};

fn start_observing() -> Node {
    let mut node = Node::start_voting(0);
    node.replica.store_frame(EPOCH + 1, 0, b"true").unwrap();
    node.apply_rules();
    assert!(node.has_voted(1));
    node
}

#[test]
fn repeated_votes_of_one_peer_count_once() {
    let (mut node, input) = (start_observing(), create_input(EPOCH + 1, b"true"));
    for body in [Body::Observation(input), Body::Commit(0, input.compute_value()), Body::Logged(input)] {
        node.receive_message(&[3, 3, 3], 1, body);
    }
    node.apply_rules();
    assert!(!node.has_sent(1, |body| matches!(body, Body::Commit(..))));
    assert_eq!(node.recorder.executions, []);

    node.receive_message(&[2], 1, Body::Decided(input.compute_value()));
    node.apply_rules();
    assert_eq!(node.recorder.output_periods, [EPOCH + 1]);
}

/// The peer's `CONTESTED` was lost, and it needs this replica's status as its third.
#[test]
fn a_status_contests_a_decided_slot() {
    let mut node = start_observing();
    let value = create_input(EPOCH + 1, b"true").compute_value();
    node.receive_message(&[1, 2, 3], 1, Body::Commit(0, value));
    node.apply_rules();
    assert_eq!(node.recorder.output_periods, [EPOCH + 1]);

    node.set_time(EPOCH + 1, 3);
    node.receive_message(&[1], 1, Body::Status(EPOCH + 1, Status::UNKNOWN));
    node.apply_rules();
    assert!(node.has_sent(1, |body| matches!(body, Body::Status(..))));
}

/// One of the 2 `DECIDED`s may be the faulty replica's, which the third correct replica does not get.
#[test]
fn a_replica_commits_after_two_peers_have_decided() {
    let (mut node, input) = (start_observing(), create_input(EPOCH + 1, b"true"));
    node.receive_decision(1, EPOCH + 1);
    node.apply_rules();
    node.receive_message(&[1, 2], 1, Body::Observation(input));
    node.apply_rules();
    assert!(node.has_sent(1, |body| body == Body::Commit(0, input.compute_value())));
}

/// Decides a contested slot 1 at `lateness` after the start of the last hop of its period, then offers the next frame.
fn decide_contested_slot(lateness: i64) -> Node {
    let mut node = start_observing();
    node.set_late_time(EPOCH + 1, 7, lateness);
    node.receive_message(&[1], 1, Body::Contested);
    node.receive_decision(1, EPOCH + 1);
    node.apply_rules();
    node.set_time(EPOCH + 2, 1);
    node.replica.store_frame(EPOCH + 2, 0, b"true").unwrap();
    node.apply_rules();
    node
}

/// A peer may decide up to Δ later, and could then not join the next period.
#[test]
fn a_contested_decision_in_the_last_hop_skips_a_period() {
    assert!(decide_contested_slot(0).has_voted(2));
    assert!(!decide_contested_slot(1).has_voted(2));
}

/// Peers that decided earlier do not skip, and must learn that this replica will not join them.
#[test]
fn skipping_a_period_contests_the_slot() {
    assert!(!decide_contested_slot(0).has_sent(2, |body| body == Body::Contested));
    assert!(decide_contested_slot(1).has_sent(2, |body| body == Body::Contested));
}

#[test]
fn a_contested_decided_slot_keeps_its_timer() {
    let (mut node, value) = (start_observing(), create_input(EPOCH + 1, b"true").compute_value());
    node.receive_message(&[1, 2, 3], 1, Body::Commit(0, value));
    node.apply_rules();
    assert_eq!(node.replica.get_wake_time(), TIMING.get_hop_time(EPOCH + 2, 1));
    node.receive_message(&[1], 1, Body::Contested);
    node.apply_rules();
    assert!(node.replica.get_wake_time() <= TIMING.get_hop_time(EPOCH + 1, 3));
}

#[test]
fn a_replica_does_not_propose_while_execution_lags() {
    let mut node = Node::start_voting(0);
    node.set_time(EPOCH + 3, 1);
    (1..=2).for_each(|slot| node.receive_decision(slot, EPOCH + slot));
    node.replica.apply_rules(&mut node.recorder);
    assert!(!node.has_voted(3));
    node.apply_rules();
    assert!(node.has_voted(3));
}

#[test]
fn a_decision_waits_for_its_readings() {
    let (mut node, input) = (Node::start_voting(0), create_input(EPOCH + 1, b"true"));
    node.receive_message(&[1, 2], 1, Body::Decided(input.compute_value()));
    node.receive_message(&[3], 1, Body::Readings(create_input(EPOCH + 1, b"fake")));
    node.apply_rules();
    assert_eq!(node.replica.get_head().0.slot, 0);
    node.receive_message(&[3], 1, Body::Readings(input));
    node.apply_rules();
    assert_eq!(node.recorder.output_periods, [EPOCH + 1]);
}

/// Otherwise a value could be decided whose readings no correct replica holds.
#[test]
fn a_prepare_waits_for_its_readings() {
    let (mut node, ballot) = (start_observing(), EPOCH + 1);
    let (input, mut status) = (create_input(ballot, b"else"), Vec::new());
    History { observation: input.compute_value(), ..History::default() }.encode(&mut status);
    let status = Status::parse(&status).unwrap();
    node.set_time(ballot, 3);
    node.receive_message(&[1, 2, 3], 1, Body::Status(ballot, status));
    (1..4).for_each(|origin| node.receive_message(&[1, 2, 3], 1, Body::Relay { ballot, origin, status: Some(status) }));
    node.apply_rules();
    assert!(!node.has_sent(1, |body| matches!(body, Body::Prepare(..))));
    node.receive_message(&[1], 1, Body::Readings(input));
    node.apply_rules();
    assert!(node.has_sent(1, |body| body == Body::Prepare(ballot, input.compute_value())));
}

/// Replica 3 reports an invented commit and replica 2 is late, so the vector yields no value.
#[test]
fn a_late_status_repeats_the_choice() {
    let (mut node, ballot) = (start_observing(), EPOCH + 1);
    let [observation, forged] = [b"true", b"fake"].map(|readings| create_input(ballot, readings).compute_value());
    let [true_status, false_status] = [None, Some((0, forged))].map(|commit| {
        let mut bytes = Vec::new();
        History { observation, commit, ..History::default() }.encode(&mut bytes);
        bytes
    });
    let statuses = [None, Some(&true_status), None, Some(&false_status)].map(|x| x.map(|x| Status::parse(x).unwrap()));
    node.set_time(ballot, 5);
    for (origin, status) in statuses.into_iter().enumerate() {
        status.iter().for_each(|&status| node.receive_message(&[origin], 1, Body::Status(ballot, status)));
        node.receive_message(&[1, 3], 1, Body::Relay { ballot, origin, status });
    }
    let get_prepares = |node: &Node| {
        let bodies = node.get_sent_messages().map(|message| message.body);
        Vec::from_iter(bodies.filter_map(|body| if let Body::Prepare(_, value) = body { Some(value) } else { None }))
    };
    node.apply_rules();
    assert_eq!(get_prepares(&node), []);
    for _ in 0..2 {
        node.receive_message(&[2], 1, Body::Status(ballot, Status::parse(&true_status).unwrap()));
        node.apply_rules();
        assert_eq!(get_prepares(&node), [observation]);
    }
}

/// Replica 3 has been repaired and is fenced, and replica 2 is down, so no recovery ballot can decide.
#[test]
fn a_true_decision_counts_after_a_false_one() {
    let (mut node, input) = (start_observing(), create_input(EPOCH + 1, b"true"));
    node.receive_message(&[3], 1, Body::Logged(create_input(EPOCH + 1, b"fake")));
    node.receive_message(&[3, 3], 1, Body::Logged(input));
    node.apply_rules();
    assert_eq!(node.recorder.output_periods, []);
    node.receive_message(&[1, 3], 1, Body::Logged(input));
    node.apply_rules();
    assert_eq!(node.recorder.output_periods, [EPOCH + 1]);
}

/// The false one is never replaced, so only a recovery ballot can collect its sender's true vote.
#[test]
fn conflicting_decisions_contest_the_slot() {
    let mut node = start_observing();
    for (readings, is_contested) in [(b"fake", false), (b"true", true)] {
        node.receive_message(&[3], 1, Body::Logged(create_input(EPOCH + 1, readings)));
        node.apply_rules();
        assert_eq!(node.has_sent(1, |body| body == Body::Contested), is_contested);
    }
}

/// Ten million distinct slots, ballots and values from one peer.
#[test]
fn a_flood_of_distinct_votes_allocates_nothing_and_adds_no_candidate() {
    let (mut node, true_input) = (start_observing(), create_input(EPOCH + 1, b"true"));
    let mut value = true_input.compute_value();
    let allocations = allocation_counter::measure(|| {
        for number in 0..10_000_000_u32 {
            let (readings, round) = (number.to_le_bytes(), i64::from(number / 8));
            value.frames[0].0[..4].copy_from_slice(&readings);
            let (input, ballot) = (create_input(EPOCH + 1, &readings), 1 + round % (2 * EPOCH));
            let body = match number % 8 {
                0 => Body::Observation(input),
                1 => Body::Prepare(ballot, value),
                2 => Body::Commit(ballot, value),
                3 => Body::Decided(value),
                4 => Body::Status(ballot, Status::UNKNOWN),
                5 => Body::Relay { ballot, origin: 1, status: None },
                6 => Body::Logged(input),
                _ => Body::Readings(input),
            };
            node.receive_message(&[3], if round % 3 == 0 { round % 40 } else { round }, body);
        }
    });
    assert_eq!(allocations.count_total, 0);
    node.apply_rules();
    node.receive_message(&[1, 2], 1, Body::Observation(true_input));
    node.receive_message(&[1, 2], 1, Body::Commit(0, true_input.compute_value()));
    node.apply_rules();
    assert_eq!((node.recorder.output_periods, node.step_count), (vec![EPOCH + 1], 1));
}
