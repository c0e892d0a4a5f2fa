//! Differences between the fast path and the general rules that the swarm finds too rarely.

use crate::fixture::{EPOCH, Node, create_input};
use quorumloop_wire::Body;

/// The replica is stopped between storing a peer's digests and applying its rules, until the frames are replaced.
#[test]
fn readings_that_no_vote_carried_are_lost_with_the_local_frames() {
    let value = create_input(EPOCH + 1, b"true").compute_value();
    for uses_fast_path in [true, false] {
        let mut node = Node::start_voting(0);
        node.apply_rules();
        if !uses_fast_path {
            node.replica.disable_fast_path();
        }
        node.replica.store_frame(EPOCH + 1, 0, b"true").unwrap();
        node.receive_message(&[1], 1, Body::Prepare(0, value));
        node.set_time(EPOCH + 9, 0);
        node.replica.store_frame(EPOCH + 9, 0, b"next").unwrap();
        node.receive_message(&[1, 2, 3], 1, Body::Commit(0, value));
        node.apply_rules();
        assert_eq!(node.recorder.executions, [], "uses_fast_path={uses_fast_path}");
    }
}
