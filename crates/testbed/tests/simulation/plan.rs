//! How the launcher divides a machine's cores among the nodes, and the shards among the workers.

use crate::fixture::create_registry;
use quorumloop_engine::place_loops;
use quorumloop_testbed::launcher::Plan;
use quorumloop_testbed::scenario::{ACTUATOR_NODE, SENSOR_NODE, Scenario, get_replica_node};

fn parse_scenario(text: &str) -> Scenario {
    Scenario::parse(text, "test", &create_registry()).unwrap()
}

#[test]
fn the_worker_counts_follow_the_loops_and_the_cores() {
    for (text, core_count, expected) in [
        ("loop_count = 1", 32, [2, 2, 2]),
        ("loop_count = 200", 32, [4, 4, 4]),
        ("loop_count = 200", 16, [2, 2, 2]),
        ("loop_count = 200", 2, [1, 1, 1]),
        ("execution = 'unreplicated'", 32, [4, 4, 4]),
        ("loop_count = 800", 32, [4, 4, 4]),
        ("loop_count = 1000", 32, [5, 5, 3]),
        ("loop_count = 3000", 32, [5, 5, 3]),
        ("loop_count = 1000", 64, [5, 5, 5]),
        ("loop_count = 4000", 64, [11, 8, 8]),
        ("loop_count = 2000\nsensor_worker_count = 1\nactuator_worker_count = 3", 32, [6, 1, 3]),
        ("replica_node_count = 8", 32, [2, 4, 4]),
        ("replica_node_count = 16", 32, [1, 4, 4]),
    ] {
        let plan = Plan::new(&parse_scenario(text), core_count);
        let counts = [plan.replica_worker_count, plan.sensor_worker_count, plan.actuator_worker_count];
        assert_eq!(counts, expected, "{text} on {core_count} cores");
    }
}

#[test]
fn every_replica_worker_has_the_same_shard_count() {
    for (loop_count, node_count) in
        [200, 600, 2000, 3000].into_iter().flat_map(|loops| [4, 8, 16].map(|nodes| (loops, nodes)))
    {
        let scenario = parse_scenario(&format!("loop_count = {loop_count}\nreplica_node_count = {node_count}"));
        let worker_count = Plan::new(&scenario, 32).replica_worker_count;
        let nodes: Vec<_> = (0..node_count).map(get_replica_node).collect();
        let shard_count_min = scenario.get_shard_count_min(worker_count);
        let shards =
            place_loops(loop_count, scenario.shard_size, shard_count_min, &nodes, &[SENSOR_NODE], ACTUATOR_NODE);
        for node in &nodes {
            let lane_count = shards.iter().filter(|shard| shard.replicas.contains(node)).count();
            assert_eq!(
                (lane_count * node_count, lane_count % worker_count),
                (4 * shards.len(), 0),
                "{}",
                scenario.text
            );
        }
    }
}

#[test]
fn only_a_load_that_cannot_saturate_the_cores_gets_real_time_priority() {
    for (text, expected) in [
        ("loop_count = 8", true),
        ("loop_count = 9", false),
        ("loop_count = 40\nperiod_us = 10000", true),
        ("loop_count = 1\npolling = 'hybrid'", false),
        ("loop_count = 1\n[[load]]\nextra_step_us = 100", false),
        ("loop_count = 1\n[[fault]]\nkind = 'flood'\nnode = 'replica0'", false),
    ] {
        assert_eq!(Plan::new(&parse_scenario(text), 2).is_real_time, expected, "{text}");
    }
}
