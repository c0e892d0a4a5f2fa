//! How the simulator delivers the datagrams of one send.

use crate::fixture::*;
use quorumloop_scenario::{SENSOR_NODE, get_replica_node};
use quorumloop_wire::DATAGRAM_SIZE_MAX;

#[test]
fn without_receive_offload_the_same_datagrams_arrive_one_by_one() {
    let [coalesced, single] = [true, false].map(|receive_offload| {
        let keys = format!("duration_ms = 20; loop_count = 50; shard_count = 1; receive_offload = {receive_offload}");
        Run::simulate_with_probe(&keys, NO_FAULT).expect_no_miss()
    });
    let get_size_max = |run: &Run| run.probe.deliveries.iter().map(|delivery| delivery.datagrams.len()).max().unwrap();
    assert!(get_size_max(&coalesced) > 2 * DATAGRAM_SIZE_MAX);
    assert_eq!(get_size_max(&single), DATAGRAM_SIZE_MAX);
    let count_frame_bytes = |run: &Run| -> usize {
        let datagrams = run.get_datagrams(SENSOR_NODE).filter(|(delivery, _, kind, _)| {
            let is_frames = *kind == quorumloop_wire::Kind::Frames;
            is_frames && delivery.recipient == get_replica_node(0) && delivery.arrived_at < 10 * PERIOD_NS
        });
        datagrams.map(|(.., payload)| payload.len()).sum()
    };
    assert_eq!(count_frame_bytes(&single), count_frame_bytes(&coalesced));
}
