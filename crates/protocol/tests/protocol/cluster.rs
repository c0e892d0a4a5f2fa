//! Failures that need several real replicas. Every hop takes Δ.

use crate::fixture::{EPOCH, Node, create_input, decode_message, get_slot_id};
use quorumloop_wire::{Ballot, Body, Period, ReplicaSet, Value};

struct Cluster {
    nodes: [Node; 4],
    /// What the source sends to each replica.
    readings: [&'static [u8; 4]; 4],
    /// Hops since the tick of the first period.
    hop_count: i64,
    /// By sender: how many of its messages have been delivered or dropped.
    cursors: [usize; 4],
}

impl Cluster {
    fn new(readings: [&'static [u8; 4]; 4]) -> Self {
        Self { nodes: std::array::from_fn(Node::start_voting), readings, hop_count: 0, cursors: [0; _] }
    }

    /// `is_delivered` takes the sender, the recipient and the message.
    fn run_hops(&mut self, hop_count: i64, is_delivered: impl Fn(usize, usize, Body) -> bool) {
        for _ in 0..hop_count {
            let (period, hop) = (EPOCH + 1 + self.hop_count / 8, self.hop_count % 8);
            let sent = [0, 1, 2, 3].map(|sender| self.nodes[sender].recorder.sent[self.cursors[sender]..].to_vec());
            for (index, node) in self.nodes.iter_mut().enumerate() {
                self.cursors[index] = node.recorder.sent.len();
                node.set_time(period, hop);
                node.receive_frame(period, self.readings[index]);
                for (sender, messages) in sent.iter().enumerate() {
                    let messages = messages.iter().filter(|(recipients, _)| recipients.contains(index));
                    let messages = messages.map(|(_, bytes)| decode_message(bytes));
                    for message in messages.filter(|message| is_delivered(sender, index, message.body)) {
                        node.receive_named_message(&[sender], message.slot, message.body);
                    }
                }
                node.apply_rules();
                ReplicaSet::ALL
                    .iter()
                    .for_each(|peer| node.replica.answer_requests(peer, usize::MAX, &mut node.recorder));
            }
            self.hop_count += 1;
        }
    }

    fn find_first_commit(&self, index: usize) -> Option<(Ballot, Value)> {
        let mut messages = self.nodes[index].get_sent_messages().filter(|message| message.slot == get_slot_id(1));
        messages.find_map(|message| match message.body {
            Body::Commit(ballot, value) => Some((ballot, value)),
            Body::CommitObserved => Some((0, get_first_value(self.readings[index]))),
            _ => None,
        })
    }

    /// Asserts that `replicas` executed the same log and signed the output of `period`.
    fn assert_agreement(&self, replicas: &[usize], period: Period) {
        for &index in replicas {
            let recorder = &self.nodes[index].recorder;
            assert_eq!(recorder.executions, self.nodes[replicas[0]].recorder.executions, "replica={index}");
            assert!(recorder.output_periods.contains(&period), "replica={index}: {:?}", recorder.output_periods);
        }
    }
}

fn get_first_value(readings: &[u8; 4]) -> Value {
    create_input(EPOCH + 1, readings).compute_value()
}

fn is_prepare_or_commit(body: Body) -> bool {
    matches!(
        body,
        Body::Prepare(1.., _)
            | Body::PrepareShared(_)
            | Body::Commit(..)
            | Body::CommitObserved
            | Body::CommitShared(_)
    )
}

#[test]
fn conflicting_locks_are_resolved_without_the_faulty_replica() {
    let mut cluster = Cluster::new([b"left", b"left", b"rite", b"rite"]);
    // Replica 3 equivocates, so only replica 0 commits in ballot 0. The others then merge without it.
    cluster.nodes[0].receive_observation(&[3], 1, create_input(EPOCH + 1, b"left"));
    cluster.run_hops(2, |_, _, _| true);
    cluster.run_hops(6, |sender, recipient, body| {
        sender != 0 && recipient != 0 && (recipient == 1 || !is_prepare_or_commit(body))
    });
    assert_eq!(cluster.find_first_commit(0), Some((0, get_first_value(b"left"))));
    assert_eq!(cluster.find_first_commit(1), Some((EPOCH + 1, get_first_value(b"rite"))));

    cluster.run_hops(3 * 8, |sender, _, _| sender != 3);
    cluster.assert_agreement(&[0, 1, 2], EPOCH + 4);
    assert!(cluster.nodes[0].has_sent(1, |body| body == Body::Decided(get_first_value(b"rite"))));
}

#[test]
fn a_restart_between_two_sends_of_a_commit_keeps_agreement() {
    let mut cluster = Cluster::new([b"left", b"left", b"left", b"rite"]);
    // Only replicas 0 and 1 see the quorum of prepares, and replica 0's commit reaches only replica 1.
    cluster.run_hops(2, |_, recipient, _| recipient < 2);
    cluster.run_hops(1, |sender, recipient, _| sender != 0 || recipient == 1);
    assert_eq!(cluster.find_first_commit(0), Some((0, get_first_value(b"left"))));
    assert!(cluster.nodes.iter().all(|node| node.recorder.executions.is_empty()));

    (cluster.nodes[0], cluster.cursors[0], cluster.readings[0]) = (Node::start_at(0, EPOCH + 1, 2), 0, b"rite");
    cluster.run_hops(5 + 7 * 8, |_, _, _| true);
    assert!(!cluster.nodes[0].has_voted(1));
    cluster.assert_agreement(&[0, 1, 2, 3], EPOCH + 8);
}
