//! Rules D, K, O, C, S and V at one replica.

use crate::fixture::{EPOCH, Node, TIMING, create_input, create_value, encode_status};
use quorumloop_wire::{Body, History, Status};

fn start_observing() -> Node {
    let mut node = Node::start_voting(0);
    node.receive_frame(EPOCH + 1, b"true");
    node.apply_rules();
    assert!(node.has_voted(1));
    node
}

#[test]
fn repeated_votes_of_one_peer_count_once() {
    let (mut node, input) = (start_observing(), create_input(EPOCH + 1, b"true"));
    for body in [
        Body::Prepare(0, input.compute_value()),
        Body::CommitObserved,
        Body::Commit(0, input.compute_value()),
        Body::Logged(input),
    ] {
        node.receive_message(&[3, 3, 3], 1, body);
    }
    node.apply_rules();
    assert!(!node.has_committed(1));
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
    node.receive_observation(&[1, 2], 1, input);
    node.apply_rules();
    assert!(node.has_sent(1, |body| body == Body::CommitObserved));
}

/// Decides a contested slot 1 at `lateness` after the start of the last hop of its period, then offers the next frame.
fn decide_contested_slot(lateness: i64) -> Node {
    let mut node = start_observing();
    node.set_late_time(EPOCH + 1, 7, lateness);
    node.receive_message(&[1], 1, Body::Contested);
    node.receive_decision(1, EPOCH + 1);
    node.apply_rules();
    node.set_time(EPOCH + 2, 1);
    node.receive_frame(EPOCH + 2, b"true");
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
    assert_eq!(node.replica.get_wake_time(), TIMING.get_tick(EPOCH + 2));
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
    assert_eq!(node.replica.get_head(0).0.slot, 0);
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
    let status = Status::from_bytes(&status);
    node.set_time(ballot, 3);
    node.receive_message(&[1, 2, 3], 1, Body::Status(ballot, status));
    node.receive_message(&[1, 2, 3], 1, Body::Relay(ballot, [Some(status); 2]));
    node.apply_rules();
    assert!(!node.has_sent(1, |body| matches!(body, Body::Prepare(1.., _))));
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
    let [first, third] = [&true_status, &false_status].map(|bytes| Status::from_bytes(bytes));
    node.set_time(ballot, 5);
    node.receive_message(&[3], 1, Body::Prepare(0, forged));
    for (sender, status, copies) in [(1, first, [None, Some(third)]), (3, third, [Some(first), None])] {
        node.receive_message(&[sender], 1, Body::Status(ballot, status));
        node.receive_message(&[sender], 1, Body::Relay(ballot, copies));
    }
    node.apply_rules();
    assert_eq!(node.get_prepares(), []);
    // A third equal observation would be a choice by itself.
    let late_status = crate::fixture::encode_status(create_input(ballot, b"else").compute_value());
    for _ in 0..2 {
        node.receive_message(&[2], 1, Body::Status(ballot, Status::from_bytes(&late_status)));
        node.apply_rules();
        assert_eq!(node.get_prepares(), [observation]);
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

#[test]
fn conflicting_decisions_contest_the_slot() {
    let mut node = start_observing();
    for (sender, readings, is_contested) in [(3, b"fake", false), (1, b"true", true)] {
        node.receive_message(&[sender], 1, Body::Logged(create_input(EPOCH + 1, readings)));
        node.apply_rules();
        assert_eq!(node.has_sent(1, |body| body == Body::Contested), is_contested);
    }
}

/// After 2 equal `DECIDED`s the replica takes part in no ballot, so it must decide once the readings arrive.
#[test]
fn a_faulty_peer_cannot_withdraw_the_second_decided() {
    let [input, forged] = [b"else", b"fake"].map(|readings| create_input(EPOCH + 1, readings));
    for lie in [Body::Decided(forged.compute_value()), Body::Logged(forged), Body::DecidedObserved] {
        let mut node = start_observing();
        node.receive_message(&[3], 1, Body::Prepare(0, forged.compute_value()));
        node.receive_message(&[1, 3], 1, Body::Decided(input.compute_value()));
        node.apply_rules();
        node.receive_message(&[3], 1, lie);
        node.apply_rules();
        node.receive_message(&[1], 1, Body::Readings(input));
        node.apply_rules();
        assert_eq!(node.recorder.values, [(0, input.compute_value())], "lie={lie:?}");
    }
}

/// A `DECIDED` counts as a `COMMIT` of any ballot, but does not join those of two ballots. Slot 3 uses the memory of
/// slot 1, in which all commits were equal.
#[test]
fn a_decided_completes_only_the_commits_of_one_ballot() {
    let value = create_value(EPOCH + 3, b"true");
    for (announcer, committers) in [(1, [2, 3]), (3, [1, 2])] {
        let mut node = start_observing();
        node.receive_observation(&[1, 2, 3], 1, create_input(EPOCH + 1, b"true"));
        node.apply_rules();
        node.receive_message(&[1, 2, 3], 1, Body::CommitObserved);
        node.run_slots(2..=2);
        node.observe_slot(3);
        node.receive_message(&[announcer], 3, Body::Decided(value));
        for (committer, ballot, decision_count) in [(0, 0, 2), (1, EPOCH + 3, 2), (0, EPOCH + 3, 3)] {
            node.receive_message(&[committers[committer]], 3, Body::Commit(ballot, value));
            node.apply_rules();
            assert_eq!(node.recorder.values.len(), decision_count, "announcer={announcer}, ballot={ballot}");
        }
    }
}

/// Each new value of replica 3 takes an entry of the slot's table of values, which is reused once it is full.
#[test]
fn a_full_table_of_values_keeps_the_votes_the_choice_and_the_decision() {
    let (mut node, ballot) = (Node::start_voting(0), EPOCH + 1);
    let flood_values = |node: &mut Node| {
        for number in 0..64_u32 {
            node.receive_message(&[3], 1, Body::Decided(create_value(ballot, &number.to_le_bytes())));
            node.apply_rules();
        }
    };
    flood_values(&mut node);
    node.observe_slot(1);
    // The peers' statuses would otherwise count as their observations.
    (1..=3).for_each(|peer| node.receive_message(&[peer], 1, Body::Prepare(0, create_value(ballot, &[peer as u8; 4]))));
    let (input, status) = (create_input(ballot, b"else"), encode_status(create_value(ballot, b"else")));
    node.set_time(ballot, 3);
    node.receive_message(&[1, 2, 3], 1, Body::Status(ballot, Status::from_bytes(&status)));
    node.receive_message(&[1, 2, 3], 1, Body::Relay(ballot, [Some(Status::from_bytes(&status)); 2]));
    node.apply_rules();
    flood_values(&mut node);
    node.receive_message(&[1], 1, Body::Readings(input));
    node.apply_rules();
    assert_eq!(node.get_prepares(), [input.compute_value()]);
    flood_values(&mut node);
    node.advance_time(ballot + 1, 0);
    let is_true = |history: History| {
        history.observation == create_value(ballot, b"true") && history.supports_commit(ballot, &input.compute_value())
    };
    assert!(
        node.has_sent(
            1,
            |body| matches!(body, Body::Status(_, status) if status.decode_history().is_some_and(is_true))
        )
    );

    // The votes for the decision are replaced before the slot is contested.
    let (mut node, input) = (start_observing(), create_input(ballot, b"else"));
    node.receive_message(&[1], 1, Body::Readings(input));
    node.receive_message(&[1, 2, 3], 1, Body::Commit(0, input.compute_value()));
    node.apply_rules();
    node.receive_message(&[1, 2], 1, Body::Commit(ballot, create_value(ballot, b"true")));
    flood_values(&mut node);
    node.receive_message(&[3], 1, Body::Contested);
    node.apply_rules();
    assert!(node.has_sent(1, |body| body == Body::Decided(input.compute_value())));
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
                0 => Body::Prepare(0, value),
                1 => Body::Prepare(ballot, value),
                2 => Body::Commit(ballot, value),
                3 => Body::Decided(value),
                4 => Body::Status(ballot, Status::UNKNOWN),
                5 => Body::Relay(ballot, [None, Some(Status::UNKNOWN)]),
                6 => Body::Logged(input),
                _ => Body::Readings(input),
            };
            node.receive_message(&[3], [round % 40, round % 4, round][round as usize % 3], body);
        }
    });
    assert_eq!(allocations.count_total, 0);
    node.apply_rules();
    node.receive_observation(&[1, 2], 1, true_input);
    node.receive_message(&[1, 2], 1, Body::Commit(0, true_input.compute_value()));
    node.apply_rules();
    assert_eq!((node.recorder.output_periods, node.step_count), (vec![EPOCH + 1], 1));
}
