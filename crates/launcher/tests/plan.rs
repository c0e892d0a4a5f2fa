//! How the launcher divides a machine's cores among the nodes, and the shards among the workers.

use quorumloop_controller::Registry;
use quorumloop_engine::place_loops;
use quorumloop_launcher::Plan;
use quorumloop_node::Polling;
use quorumloop_scenario::{ACTUATOR_NODE, SENSOR_NODE, Scenario, get_replica_node};

fn parse_scenario(text: &str) -> Scenario {
    let mut registry = Registry::default();
    quorumloop_inverter::register_controllers(&mut registry);
    Scenario::parse(text, "test", &registry).unwrap()
}

#[test]
fn the_worker_counts_follow_the_loops_and_the_cores() {
    for (text, core_count, expected) in [
        ("loop_count = 1", 32, [3, 3, 3]),
        ("loop_count = 200", 32, [3, 3, 3]),
        ("loop_count = 200", 256, [3, 3, 3]),
        ("loop_count = 400", 32, [5, 4, 3]),
        ("loop_count = 200", 16, [2, 3, 3]),
        ("loop_count = 200", 2, [1, 1, 1]),
        ("execution = 'unreplicated'", 32, [3, 3, 3]),
        ("fault = [{ kind = 'divergent_sensor' }]", 32, [5, 8, 8]),
        ("loop_count = 1\nload = [{ extra_step_us = 1000 }]", 2, [2, 1, 1]),
        ("loop_count = 1\nload = [{ extra_step_us = 1000 }]\nfault = [{ kind = 'divergent_sensor' }]", 64, [6, 3, 3]),
        ("loop_count = 64\ndevice_count = 64", 32, [3, 16, 16]),
        ("loop_count = 200\ndevice_count = 200", 32, [3, 16, 16]),
        ("loop_count = 2000", 32, [5, 8, 8]),
        ("loop_count = 2000", 64, [10, 16, 16]),
        ("loop_count = 2000\nsensor_worker_count = 1\nactuator_worker_count = 3", 32, [6, 1, 3]),
        ("replica_node_count = 8", 32, [3, 2, 2]),
        ("replica_node_count = 16", 32, [1, 3, 3]),
    ] {
        let plan = Plan::for_cores(&parse_scenario(text), core_count, true);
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
        let Plan { replica_worker_count: worker_count, shard_size, .. } = Plan::for_cores(&scenario, 32, true);
        let nodes: Vec<_> = (0..node_count).map(get_replica_node).collect();
        let shard_count_min = scenario.get_shard_count_min(worker_count);
        let shards = place_loops(loop_count, shard_size, shard_count_min, &nodes, &[SENSOR_NODE], ACTUATOR_NODE);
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
fn a_worker_has_one_shard_unless_that_exceeds_200_loops_and_the_device_nodes_have_fewer_cores_of_their_own() {
    for (text, core_count, expected) in [
        ("loop_count = 200", 4, 200),
        ("loop_count = 280", 4, 512),
        ("loop_count = 1000", 32, 200),
        ("loop_count = 2000", 32, 512),
        ("loop_count = 2000\nsensor_worker_count = 3", 32, 100),
        ("shard_size = 7", 4, 7),
    ] {
        assert_eq!(Plan::for_cores(&parse_scenario(text), core_count, true).shard_size, expected, "{text}");
    }
}

#[test]
fn only_a_load_that_cannot_saturate_the_cores_gets_real_time_priority() {
    for (text, expected) in [
        ("loop_count = 50", true),
        ("loop_count = 200", false),
        ("loop_count = 200\nperiod_us = 10000", true),
        ("loop_count = 1\npolling = 'hybrid'", false),
        ("loop_count = 1\nload = [{ extra_step_us = 100 }]", false),
        ("loop_count = 1\nfault = [{ kind = 'flood', node = 'replica0' }]", false),
        ("loop_count = 1\nfault = [{ kind = 'vote_flood', node = 'replica0' }]", false),
        ("loop_count = 1\nfault = [{ kind = 'vote_flood', node = 'replica0', rate_per_s = 2000 }]", true),
    ] {
        assert_eq!(Plan::for_cores(&parse_scenario(text), 2, true).is_real_time, expected, "{text}");
    }
}

#[test]
fn the_checker_yields_to_the_workers_only_on_few_free_cores_with_time_to_spare() {
    for (text, core_count, are_free, expected) in [
        ("loop_count = 200", 7, true, (Polling::Busy, false, 400_000)),
        ("loop_count = 200", 32, true, (Polling::Busy, false, 300_000)),
        ("loop_count = 200", 4, true, (Polling::Hybrid, true, 300_000)),
        ("loop_count = 200", 2, true, (Polling::Sleep, false, 300_000)),
        ("loop_count = 50", 2, true, (Polling::Hybrid, true, 300_000)),
        ("loop_count = 12", 2, true, (Polling::Yield, false, 300_000)),
        ("loop_count = 12", 2, false, (Polling::Sleep, false, 0)),
        ("loop_count = 12", 1, true, (Polling::Hybrid, true, 300_000)),
        ("loop_count = 100", 4, true, (Polling::Yield, false, 300_000)),
        ("loop_count = 100", 5, true, (Polling::Hybrid, true, 300_000)),
        ("loop_count = 50", 2, false, (Polling::Sleep, false, 0)),
        ("loop_count = 50", 32, false, (Polling::Sleep, false, 0)),
        ("loop_count = 50\nsensor_delay_us = 10", 2, true, (Polling::Hybrid, true, 10_000)),
        ("loop_count = 50\npolling = 'sleep'", 2, true, (Polling::Sleep, false, 0)),
    ] {
        let plan = Plan::for_cores(&parse_scenario(text), core_count, are_free);
        assert_eq!((plan.polling, plan.shares_cores, plan.sensor_delay_ns), expected, "{text} on {core_count} cores");
    }
}

#[test]
fn device_nodes_share_their_threads_only_if_they_lack_cores_and_none_is_stopped() {
    for (text, core_count, expected) in [
        ("loop_count = 200", 32, (false, 18)),
        ("loop_count = 200", 4, (false, 6)),
        ("loop_count = 2000", 32, (true, 28)),
        ("loop_count = 2000\nactuator_worker_count = 3", 32, (false, 28)),
        ("loop_count = 2000\nfault = [{ kind = 'restart', node = 'actuators', at_ms = 9 }]", 32, (false, 28)),
        ("loop_count = 2000\nfault = [{ kind = 'restart', node = 'replica0', at_ms = 9 }]", 32, (true, 28)),
    ] {
        let plan = Plan::for_cores(&parse_scenario(text), core_count, true);
        assert_eq!((plan.shares_device_threads, plan.total_worker_count), expected, "{text} on {core_count} cores");
    }
}
