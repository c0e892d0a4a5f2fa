//! A first recovery ballot sends relays and readings only where they can change or complete a choice.

use crate::fixture::{EPOCH, Node, create_input, create_value, decode_message, encode_status};
use quorumloop_wire::{Ballot, Body, History, Status, Value, get_relayed_origins};

const BALLOT: Ballot = EPOCH + 1;
const DIFFERING: [&[u8; 4]; 3] = [b"left", b"rite", b"else"];

/// Replica 0 has observed "true" with a quick step, and has the peers' statuses for `readings` at 2Δ.
fn exchange_statuses(readings: [&[u8; 4]; 3]) -> Node {
    let mut node = Node::start_voting(0);
    node.replica.set_speculation(0, false);
    node.observe_slot(1);
    node.set_time(BALLOT, 2);
    for (peer, readings) in (1..).zip(readings) {
        let status = encode_status(create_value(BALLOT, readings));
        node.receive_message(&[peer], 1, Body::Status(BALLOT, Status::from_bytes(&status)));
    }
    node.apply_rules();
    node
}

fn list_recipients(node: &Node, is_match: impl Fn(Body) -> bool) -> Vec<usize> {
    let sent = node.recorder.sent.iter().filter(|(_, bytes)| is_match(decode_message(bytes).body));
    let mut recipients = Vec::from_iter(sent.flat_map(|(recipients, _)| recipients.iter()));
    recipients.sort();
    recipients
}

fn list_relay_recipients(node: &Node) -> Vec<usize> {
    list_recipients(node, |body| matches!(body, Body::Relay(..)))
}

fn list_readings_recipients(node: &Node) -> Vec<usize> {
    list_recipients(node, |body| matches!(body, Body::Readings(_)))
}

/// `readings` are what `sender` has received from each peer of replica 0.
fn receive_relay(node: &mut Node, sender: usize, readings: [&[u8; 4]; 3]) {
    let copies = get_relayed_origins(sender, 0).map(|origin| encode_status(create_value(BALLOT, readings[origin - 1])));
    let statuses = copies.each_ref().map(|bytes| Some(Status::from_bytes(bytes)));
    node.receive_message(&[sender], 1, Body::Relay(BALLOT, statuses));
    node.apply_rules();
}

#[test]
fn a_ballot_on_inconsistent_sources_sends_no_relay_and_no_readings() {
    let (mut node, merge) = (exchange_statuses(DIFFERING), Value::create_empty(BALLOT));
    assert_eq!(list_recipients(&node, |body| body == Body::Stable(BALLOT)), [1, 2, 3]);
    for body in [Body::Stable(BALLOT), Body::Prepare(BALLOT, merge), Body::Commit(BALLOT, merge), Body::Decided(merge)]
    {
        node.receive_message(&[1, 2], 1, body);
        node.apply_rules();
    }
    node.advance_time(BALLOT, 4);
    assert_eq!(node.recorder.values, [(0, merge)]);
    assert_eq!((list_relay_recipients(&node), list_readings_recipients(&node)), (vec![], vec![]));
}

#[test]
fn a_choice_needs_two_stable_peers_of_its_own_ballot() {
    let mut node = exchange_statuses(DIFFERING);
    node.receive_message(&[1], 1, Body::Stable(BALLOT));
    node.receive_message(&[2, 3], 1, Body::Stable(BALLOT - 1));
    node.apply_rules();
    assert_eq!(node.get_prepares(), []);
    node.receive_message(&[3], 1, Body::Stable(BALLOT));
    node.apply_rules();
    assert_eq!(node.get_prepares(), [Value::create_empty(BALLOT)]);
}

/// One of the two may be a liar that has given the other replicas another status.
#[test]
fn a_replica_is_not_stable_if_only_two_statuses_share_a_frame_or_the_period() {
    let [own, left] = [b"true", b"left"].map(|readings| create_value(BALLOT, readings));
    let mut own_with_more = own;
    own_with_more.frames[1] = left.frames[0];
    let [early, later] = [b"rite", b"else"].map(|readings| create_value(BALLOT + 1, readings));
    let rite = create_value(BALLOT, b"rite");
    for observations in [[own, left, rite], [left, left, rite], [own_with_more, left, rite], [left, early, later]] {
        let mut node = Node::start_voting(0);
        node.observe_slot(1);
        node.set_time(BALLOT, 3);
        for (peer, observation) in (1..).zip(observations) {
            node.receive_message(&[peer], 1, Body::Status(BALLOT, Status::from_bytes(&encode_status(observation))));
        }
        node.receive_message(&[1, 2, 3], 1, Body::Stable(BALLOT));
        node.apply_rules();
        assert_eq!((list_relay_recipients(&node), node.get_prepares()), (vec![1, 2, 3], vec![]), "{observations:?}");
    }
}

#[test]
fn a_replica_is_not_stable_beside_a_commit() {
    let (mut node, observation, mut committed) = (Node::start_voting(0), create_value(BALLOT, b"else"), Vec::new());
    History { observation, commit: Some((0, observation)), ..History::default() }.encode(&mut committed);
    node.observe_slot(1);
    node.set_time(BALLOT, 3);
    let [left, rite] = [b"left", b"rite"].map(|readings| encode_status(create_value(BALLOT, readings)));
    for (peer, bytes) in (1..).zip([left, rite, committed]) {
        node.receive_message(&[peer], 1, Body::Status(BALLOT, Status::from_bytes(&bytes)));
    }
    node.apply_rules();
    assert!(!node.has_sent(1, |body| matches!(body, Body::Stable(_))));
}

#[test]
fn a_stable_replica_relays_to_a_peer_that_has_relayed_or_has_not_prepared_at_the_timeout() {
    let mut node = exchange_statuses(DIFFERING);
    receive_relay(&mut node, 1, DIFFERING);
    assert_eq!(list_relay_recipients(&node), [1]);
    node.receive_message(&[2], 1, Body::Prepare(BALLOT, Value::create_empty(BALLOT)));
    node.receive_message(&[3], 1, Body::Prepare(BALLOT - 1, Value::create_empty(BALLOT)));
    node.advance_time(BALLOT, 4);
    assert_eq!(list_relay_recipients(&node), [1, 3]);
}

/// Replica 3 has told the other two that it shares the frame of replica 0.
#[test]
fn readings_go_to_the_peers_that_lack_a_chosen_frame() {
    let mut node = exchange_statuses(DIFFERING);
    for sender in [1, 2, 3] {
        assert_eq!(list_readings_recipients(&node), []);
        receive_relay(&mut node, sender, [b"left", b"rite", b"true"]);
    }
    assert_eq!(node.get_prepares(), [create_value(BALLOT, b"true")]);
    assert_eq!(list_readings_recipients(&node), [1, 2, 3]);
}

#[test]
fn readings_leave_at_the_timeout_of_the_relays_without_a_choice() {
    let mut node = exchange_statuses(DIFFERING);
    node.advance_time(BALLOT, 3);
    assert_eq!(list_readings_recipients(&node), []);
    node.advance_time(BALLOT, 4);
    assert_eq!(list_recipients(&node, |body| body == Body::Readings(create_input(BALLOT, b"true"))), [1, 2, 3]);
}

#[test]
fn readings_leave_at_once_if_a_peer_shares_the_observation_or_the_step_is_slow() {
    assert_eq!(list_readings_recipients(&exchange_statuses([b"true", b"left", b"rite"])), [2, 3]);
    let mut node = exchange_statuses(DIFFERING);
    node.replica.set_speculation(0, true);
    node.receive_message(&[1], 1, Body::Contested);
    node.apply_rules();
    assert_eq!(list_readings_recipients(&node), [1, 2, 3]);
}

/// Each of the 9 copies names another value, as does each of the peers' votes.
#[test]
fn two_liars_that_fill_the_table_of_values_only_lose_their_statuses() {
    let mut node = Node::start_voting(0);
    node.observe_slot(1);
    node.set_time(BALLOT, 3);
    let mut values = (0..).map(|number: u32| create_value(BALLOT, &number.to_le_bytes()));
    for peer in 1..=3 {
        let [observation, prepare, commit, copies @ ..] = [(); 6].map(|()| values.next().unwrap());
        let [status, first, second] = copies.map(encode_status);
        let relay = Body::Relay(BALLOT, [&first, &second].map(|bytes| Some(Status::from_bytes(bytes))));
        let status = Body::Status(BALLOT, Status::from_bytes(&status));
        for body in
            [Body::Prepare(0, observation), Body::Prepare(BALLOT, prepare), Body::Commit(BALLOT, commit), status, relay]
        {
            node.receive_message(&[peer], 1, body);
        }
    }
    node.receive_decision(1, BALLOT);
    node.apply_rules();
    assert_eq!(node.recorder.values, [(0, create_value(BALLOT, b"true"))]);
}

/// The statuses arrive before the frame, so their value is stored before it becomes the observation.
#[test]
fn a_status_keeps_its_value_until_the_ballot_ends() {
    for readings in [b"true", b"else"] {
        let (mut node, value) = (Node::start_voting(0), create_value(BALLOT, readings));
        (1..=3).for_each(|peer| node.receive_observation(&[peer], 1, create_input(BALLOT, &[peer as u8; 4])));
        node.receive_message(&[1, 2, 3], 1, Body::Status(BALLOT, Status::from_bytes(&encode_status(value))));
        for number in 0..64_u32 {
            node.receive_message(&[3], 1, Body::Decided(create_value(BALLOT, &(1000 + number).to_le_bytes())));
        }
        node.receive_message(&[1], 1, Body::Readings(create_input(BALLOT, readings)));
        node.observe_slot(1);
        node.receive_message(&[1, 2], 1, Body::Stable(BALLOT));
        node.receive_message(&[1, 2], 1, Body::Prepare(BALLOT, value));
        node.apply_rules();
        assert_eq!(node.get_prepares(), [value]);
        assert!(node.has_sent(1, |body| body == Body::Commit(BALLOT, value)), "readings={readings:?}");
    }
}

#[test]
fn a_full_table_of_values_keeps_a_merge_that_no_status_names() {
    let mut node = exchange_statuses(DIFFERING);
    for number in 0..64_u32 {
        node.receive_message(&[3], 1, Body::Decided(create_value(BALLOT, &number.to_le_bytes())));
    }
    node.receive_message(&[1, 2], 1, Body::Stable(BALLOT));
    node.apply_rules();
    assert_eq!(node.get_prepares(), [Value::create_empty(BALLOT)]);
}

#[test]
fn statuses_that_precede_an_equal_observation_name_it() {
    let (mut node, status) = (Node::start_voting(0), encode_status(create_value(BALLOT, b"true")));
    node.receive_message(&[1, 2, 3], 1, Body::Status(BALLOT, Status::from_bytes(&status)));
    node.receive_message(&[1, 2], 1, Body::Relay(BALLOT, [Some(Status::from_bytes(&status)); 2]));
    node.observe_slot(1);
    node.advance_time(BALLOT, 5);
    assert!(node.get_encoded_messages().any(|message| message.body == Body::PrepareShared(BALLOT)));
}
