//! The limit of a loop's pending commands.

use crate::cluster::TIMING;
use quorumloop_controller::{Command, Registry};
use quorumloop_engine::{Cluster, CommandRefusal, ExecutionMode, Node, place_loops};
use quorumloop_wire::SecretKey;

#[test]
fn scheduled_trips_do_not_keep_an_earlier_trip_out_of_a_full_queue() {
    const RUN_MODE: f32 = 1.0;
    const TRIP_MODE: f32 = 3.0;
    let mut registry = Registry::default();
    quorumloop_inverter::register_controllers(&mut registry);
    let program = registry.get("droop").unwrap().program.with_fingerprint(1);
    let shards = place_loops(1, 1, 1, &[0, 1, 2, 3], &vec![4; program.get_description().sources.len()], 5);
    let keys = (0..6).map(|node_id| SecretKey([node_id; 32]).derive_public_key()).collect();
    let cluster = Cluster::new([1; 16], program, TIMING, ExecutionMode::Eager, 8, shards, keys).unwrap();
    let node = Node::new(cluster.into(), 0, &SecretKey([0; 32]), 1, 1).unwrap();
    let submit_command = |activation_period, mode| {
        let (values, issue) = ([0.0, 0.0, mode].into_iter().collect(), Some(Default::default()));
        let command =
            Command { sequence: 1, activation_period, expiry_period: i64::MAX, values, fallback: None, issue };
        node.command_mailbox.submit_command(0, &command, 1)
    };
    assert_eq!(submit_command(200, TRIP_MODE), Ok(()));
    (100..116).for_each(|period| submit_command(period, RUN_MODE).unwrap());
    for (period, mode) in [(50, RUN_MODE), (201, TRIP_MODE)] {
        assert_eq!(submit_command(period, mode), Err(CommandRefusal::TooManyPending));
    }
    let accepted_count = (2..50).rev().take_while(|&period| submit_command(period, TRIP_MODE).is_ok()).count();
    assert_eq!(accepted_count, 15);
}
