//! The table under "A contested period" in the crate's `README.md`, as each correct replica sees it.

use crate::fixture::{EPOCH, Node, create_input, create_value, encode_status};
use quorumloop_wire::{Body, Period, Status, get_relayed_origins};

const PERIOD: Period = EPOCH + 1;
const LIAR: usize = 3;
/// By correct replica.
const FRAMES: [&[u8; 4]; 3] = [b"aaaa", b"bbbb", b"cccc"];
const LIAR_STATUS_FRAMES: [&[u8; 4]; 3] = [b"aaaa", b"aaaa", b"cccc"];

fn encode_received_status(origin: usize, recipient: usize) -> Vec<u8> {
    let frame = if origin == LIAR { LIAR_STATUS_FRAMES[recipient] } else { FRAMES[origin] };
    encode_status(create_value(PERIOD, frame))
}

#[test]
fn the_documented_contested_period() {
    for (index, frame) in FRAMES.into_iter().enumerate() {
        let mut node = Node::start_voting(index);
        let peers = Vec::from_iter((0..LIAR).filter(|&peer| peer != index));
        let (observation, merge) = (create_value(PERIOD, frame), create_value(PERIOD, b"aaaa"));

        node.receive_frame(PERIOD, frame);
        node.advance_time(PERIOD, 1);
        assert!(node.has_sent(1, |body| body == Body::Observed(create_input(PERIOD, frame).compute_digest())));
        assert_eq!(node.step_count, 1);

        for &peer in &peers {
            node.receive_message(&[peer], 1, Body::Prepare(0, create_value(PERIOD, FRAMES[peer])));
        }
        node.receive_message(&[LIAR], 1, Body::Prepare(0, observation));
        node.advance_time(PERIOD, 2);
        assert!(node.has_sent(1, |body| body == Body::Contested));
        assert!(node.has_sent(1, |body| matches!(body, Body::Readings(_))));
        assert!(node.has_sent(1, |body| matches!(body, Body::Status(PERIOD, _))));

        for &peer in &peers {
            node.receive_message(&[peer], 1, Body::Readings(create_input(PERIOD, FRAMES[peer])));
        }
        for &origin in peers.iter().chain(&[LIAR]) {
            let status = encode_received_status(origin, index);
            node.receive_message(&[origin], 1, Body::Status(PERIOD, Status::from_bytes(&status)));
        }
        node.advance_time(PERIOD, 3);
        assert!(node.has_sent(1, |body| matches!(body, Body::Relay(PERIOD, _))));

        for &peer in &peers {
            let statuses = get_relayed_origins(peer, index).map(|origin| encode_received_status(origin, peer));
            let relay = Body::Relay(PERIOD, statuses.each_ref().map(|status| Some(Status::from_bytes(status))));
            node.receive_message(&[peer], 1, relay);
        }
        node.advance_time(PERIOD, 4);
        assert_eq!(node.get_prepares(), []);

        node.advance_time(PERIOD, 5);
        assert_eq!(node.get_prepares(), [merge]);
        let step_count = node.step_count;

        node.receive_message(&peers, 1, Body::Prepare(PERIOD, merge));
        node.advance_time(PERIOD, 6);
        assert!(node.has_sent(1, |body| body == Body::Commit(PERIOD, merge)));
        assert_eq!(node.recorder.output_periods, []);

        node.receive_message(&peers, 1, Body::Commit(PERIOD, merge));
        node.advance_time(PERIOD, 7);
        assert!(node.has_sent(1, |body| matches!(body, Body::Decided(_) | Body::DecidedObserved)));
        assert_eq!(node.recorder.values, [(0, merge)]);
        assert_eq!((&node.recorder.output_periods[..], node.step_count), (&[PERIOD][..], step_count));
    }
}
