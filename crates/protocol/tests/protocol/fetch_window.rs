//! How many loops ask for a certificate and a log at once.

use crate::fixture::{EPOCH, Node, create_input};
use quorumloop_protocol::TRANSFER_COUNT_MAX;
use quorumloop_wire::{Body, LoopId, Period};

const WINDOW: LoopId = TRANSFER_COUNT_MAX as LoopId;

/// The loops of a shard of 3 windows miss all messages of 8 periods.
fn start_lagging_shard() -> Node {
    let mut node = Node::start_voting_shard(0..3 * WINDOW, 0);
    (1..=8).for_each(|age| node.advance_time(EPOCH + age, 4));
    node
}

/// Runs the periods in which `leaders` vote in a later slot of every loop. Returns the loops that have sent `FETCH`.
fn run_periods(node: &mut Node, ages: std::ops::RangeInclusive<Period>, leaders: &[usize]) -> Vec<LoopId> {
    for age in ages {
        node.set_time(EPOCH + age, 0);
        node.receive_message(leaders, age, Body::Prepare(0, create_input(EPOCH + age, b"true").compute_value()));
        [1, 4].into_iter().for_each(|hop_count| node.advance_time(EPOCH + age, hop_count));
    }
    take_fetching_loops(node)
}

fn take_fetching_loops(node: &mut Node) -> Vec<LoopId> {
    let fetches = node.get_sent_messages().filter(|message| matches!(message.body, Body::Fetch(_)));
    let loop_ids = fetches.map(|message| message.loop_id).collect();
    node.recorder.sent.clear();
    loop_ids
}

#[test]
fn each_reply_admits_one_more_request_and_a_period_without_replies_a_whole_window() {
    let mut node = Node::start_voting_shard(0..3 * WINDOW, 0);
    node.apply_rules();
    take_fetching_loops(&mut node);
    assert_eq!(run_periods(&mut node, 9..=9, &[1, 2]), Vec::from_iter(0..WINDOW));
    node.loop_ids = 0..2;
    node.receive_decision(1, EPOCH + 1);
    node.apply_rules();
    node.loop_ids = 0..3 * WINDOW;
    assert_eq!(take_fetching_loops(&mut node), [WINDOW, WINDOW + 1]);
    assert_eq!(run_periods(&mut node, 10..=10, &[1, 2]), []);
    assert_eq!(run_periods(&mut node, 11..=11, &[1, 2]), Vec::from_iter(WINDOW + 2..2 * WINDOW + 2));
}

/// No reply would come for a loop that has stalled on every replica.
#[test]
fn one_peer_cannot_make_stalled_loops_wait_for_the_window() {
    for (leaders, is_limited) in [(&[3][..], false), (&[2, 3], true)] {
        let mut node = start_lagging_shard();
        take_fetching_loops(&mut node);
        let request_count = run_periods(&mut node, 9..=12, leaders).len() as LoopId;
        assert_eq!(request_count < 3 * WINDOW, is_limited, "request_count={request_count}");
    }
}
