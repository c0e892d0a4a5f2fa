//! Statuses, relays and votes of recovery ballots that name the observation of their recipient.

use crate::fixture::{EPOCH, Node, create_input, create_value, decode_message};
use quorumloop_wire::{Ballot, Body, History, LoopId, Status, Value, get_relayed_origins};
use std::collections::BTreeSet;

const BALLOT: Ballot = EPOCH + 1;
const PLAIN: Status = Status::create_reference(false);
const COMMITTED: Status = Status::create_reference(true);

/// Replica 0 has observed "true", and has sent its status.
fn start_ballot(loop_count: LoopId) -> Node {
    let mut node = Node::start_voting_shard(0..loop_count, 0);
    node.receive_message(&[1], 1, Body::Contested);
    node.observe_slot(1);
    node.advance_time(BALLOT, 3);
    node
}

#[test]
fn a_ballot_on_equal_observations_sends_no_value() {
    let mut node = Node::start_voting_shard(0..100, 0);
    node.observe_slot(1);
    node.receive_message(&[1, 2, 3], 1, Body::Observed(create_input(BALLOT, b"true").compute_digest()));
    node.apply_rules();
    node.set_time(BALLOT, 3);
    node.recorder.sent.clear();
    for (senders, body) in [
        (&[1, 2, 3][..], Body::Status(BALLOT, PLAIN)),
        (&[1, 2, 3], Body::Relay(BALLOT, [Some(PLAIN); 2])),
        (&[1, 2], Body::PrepareShared(BALLOT)),
        (&[1, 2], Body::CommitShared(BALLOT)),
    ] {
        node.receive_message(senders, 1, body);
        node.apply_rules();
    }
    let mut bodies = Vec::from_iter(node.get_encoded_messages().map(|message| message.body));
    assert_eq!(bodies.len(), 100 * 8);
    bodies.dedup();
    let (status, relay) = (Body::Status(BALLOT, COMMITTED), Body::Relay(BALLOT, [Some(PLAIN); 2]));
    let (prepare, commit) = (Body::PrepareShared(BALLOT), Body::CommitShared(BALLOT));
    assert_eq!(bodies, [Body::Contested, status, relay, prepare, commit, Body::DecidedObserved]);
    assert_eq!((node.recorder.output_periods.len(), node.step_count), (100, 100));
}

fn encode_history(readings: &[u8; 4], has_commit: bool) -> Vec<u8> {
    let (observation, mut bytes) = (create_value(BALLOT, readings), Vec::new());
    History { observation, commit: has_commit.then_some((0, observation)), ..History::default() }.encode(&mut bytes);
    bytes
}

/// Replica 1 has observed the same, replica 2 something else, and the observation of replica 3 is unknown.
#[test]
fn only_a_peer_that_has_observed_the_same_gets_references() {
    let (mut node, value) = (Node::start_voting(0), create_value(BALLOT, b"true"));
    node.observe_slot(1);
    node.receive_message(&[1], 1, Body::Prepare(0, value));
    node.receive_message(&[2], 1, Body::Prepare(0, create_value(BALLOT, b"else")));
    node.set_time(BALLOT, 4);
    node.receive_message(&[1, 2, 3], 1, Body::Status(BALLOT, PLAIN));
    node.receive_message(&[1, 2, 3], 1, Body::Relay(BALLOT, [Some(PLAIN); 2]));
    node.receive_message(&[1, 2], 1, Body::PrepareShared(BALLOT));
    node.apply_rules();
    let bytes = encode_history(b"true", false);
    for peer in 1..4 {
        let (status, prepare, commit) = match peer {
            1 => (PLAIN, Body::PrepareShared(BALLOT), Body::CommitShared(BALLOT)),
            _ => (Status::from_bytes(&bytes), Body::Prepare(BALLOT, value), Body::Commit(BALLOT, value)),
        };
        let sent = node.recorder.sent.iter().filter(|(recipients, _)| recipients.contains(peer));
        let votes = sent.map(|(_, bytes)| decode_message(bytes).body).filter(|body| body.get_ballot() == Some(BALLOT));
        let expected = [Body::Status(BALLOT, status), Body::Relay(BALLOT, [Some(status); 2]), prepare, commit];
        assert_eq!(Vec::from_iter(votes), expected, "peer={peer}");
    }
}

/// A peer's observation, and whether it has committed that.
type PeerVotes = (&'static [u8; 4], bool);

/// Replica 3 sends `lie` in place of each status in its relay. The other relays are true.
fn run_ballot(votes: [PeerVotes; 3], lie: Option<PeerVotes>, uses_references: bool) -> Vec<Value> {
    let encode_status = |(readings, has_commit): PeerVotes| match uses_references && readings == b"true" {
        true => Status::create_reference(has_commit).as_bytes().to_vec(),
        false => encode_history(readings, has_commit),
    };
    let mut node = start_ballot(1);
    for (sender, sender_votes) in (1..).zip(votes) {
        let copies =
            get_relayed_origins(sender, 0).map(|origin| lie.filter(|_| sender == 3).unwrap_or(votes[origin - 1]));
        let copies = copies.map(encode_status);
        node.receive_message(
            &[sender],
            1,
            Body::Relay(BALLOT, copies.each_ref().map(|bytes| Some(Status::from_bytes(bytes)))),
        );
        node.receive_message(&[sender], 1, Body::Status(BALLOT, Status::from_bytes(&encode_status(sender_votes))));
        node.receive_message(&[sender], 1, Body::Readings(create_input(BALLOT, sender_votes.0)));
    }
    node.apply_rules();
    node.get_prepares()
}

#[test]
fn references_lead_to_the_same_choice_as_whole_statuses() {
    let forms = [(b"true", false), (b"true", true), (b"left", false), (b"left", true), (b"rite", false)];
    let mut choices = BTreeSet::new();
    for number in 0..forms.len().pow(3) {
        let votes = [0, 1, 2].map(|digit| forms[number / forms.len().pow(digit) % forms.len()]);
        for lie in [None, Some(forms[0]), Some(forms[1]), Some(forms[2])] {
            let expected = run_ballot(votes, None, false);
            for uses_references in [false, true] {
                assert_eq!(run_ballot(votes, lie, uses_references), expected, "votes={votes:?}, lie={lie:?}");
            }
            choices.insert(expected);
        }
    }
    assert_eq!(choices.len(), 3, "choices={choices:?}, expected each of the 3 frames");
}

#[test]
fn two_equal_observations_do_not_outweigh_a_supported_commit() {
    let prepares = run_ballot([(b"true", false), (b"left", true), (b"left", true)], None, true);
    assert_eq!(prepares, [create_value(BALLOT, b"left")]);
}

/// The replica may have observed before a restart.
#[test]
fn a_vote_for_the_observation_counts_only_in_a_recovery_ballot_of_an_observed_slot() {
    for (ballot, has_observed) in [(BALLOT, true), (BALLOT, false), (0, true)] {
        let mut node = Node::start_voting(0);
        if has_observed {
            node.observe_slot(1);
        }
        node.receive_message(&[1, 2, 3], 1, Body::CommitShared(ballot));
        node.observe_slot(1);
        assert_eq!(node.recorder.values.len(), usize::from(ballot > 0 && has_observed), "ballot={ballot}");
    }
}

#[test]
fn a_whole_status_replaces_the_whole_observation() {
    let mut node = Node::start_voting(0);
    node.observe_slot(1);
    for (peer, readings) in [(1, b"left"), (2, b"rite")] {
        node.receive_message(&[peer], 1, Body::Status(BALLOT, Status::from_bytes(&encode_history(readings, false))));
    }
    node.apply_rules();
    // The two observations have started the ballot early.
    assert!(node.has_sent(1, |body| matches!(body, Body::Status(..))));
    assert!(node.has_sent(1, |body| matches!(body, Body::Readings(_))));
    assert!(!node.has_sent(1, |body| matches!(body, Body::Prepare(0, _))));
}

/// A peer may have committed the value in the first ballot, and needs this replica's support.
#[test]
fn a_status_after_a_prepare_is_no_reference() {
    let mut node = start_ballot(1);
    node.receive_message(&[1, 2, 3], 1, Body::Status(BALLOT, PLAIN));
    node.receive_message(&[1, 2, 3], 1, Body::Relay(BALLOT, [Some(PLAIN); 2]));
    node.apply_rules();
    node.advance_time(BALLOT + 1, 0);
    let is_supporting = |history: History| history.supports_commit(BALLOT, &create_value(BALLOT, b"true"));
    assert!(node.has_sent(
        1,
        |body| matches!(body, Body::Status(_, status) if status.decode_history().is_some_and(is_supporting))
    ));
}
