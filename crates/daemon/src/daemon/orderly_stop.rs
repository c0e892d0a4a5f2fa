//! What a replica node does between SIGTERM and its last save.

use quorumloop_engine::Node;
use quorumloop_wire::Period;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Enough for a loop that has lost its quorum to certify its last slot, and for this node to get that certificate.
const STOP_PERIOD_COUNT: Period = 32;
const STOP_DURATION_MAX: Duration = Duration::from_secs(3);

fn compute_stop_duration(node: &Node) -> Duration {
    // A replica that restarts for the generation of its peers has not voted, and the wait would delay its rejoin.
    let mut loops = node.get_shards().flat_map(|shard| shard.loops.clone());
    if !loops.any(|loop_id| node.start_conditions.has_started(loop_id)) {
        return Duration::ZERO;
    }
    STOP_DURATION_MAX.min(Duration::from_nanos(node.cluster.settings.timing.get_tick(STOP_PERIOD_COUNT) as u64))
}

/// Ends the voting of the node's replicas, and lets its workers run until no slot with their votes is uncertified.
pub fn stop_replicas(node: &Node) {
    node.is_stopping.store(true, Relaxed);
    std::thread::sleep(compute_stop_duration(node));
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorumloop_configuration::init::{DeploymentParameters, create_deployment};
    use quorumloop_configuration::keys::{get_key_path, read_secret_key};
    use quorumloop_controller::Registry;

    #[test]
    fn a_replica_that_has_joined_no_loop_stops_without_waiting() {
        let (directory, mut registry) = (tempfile::tempdir().unwrap(), Registry::default());
        quorumloop_inverter::register_controllers(&mut registry);
        let parameters = DeploymentParameters {
            controller: "droop".into(),
            controller_parameters: Default::default(),
            period_us: 50_000.0,
            delay_bound_us: 200.0,
            loop_count: 2,
            replicas: (0..4).map(|index| format!("r{index}.invalid")).collect(),
            sites: vec![["s.invalid", "t.invalid"].map(String::from)],
        };
        let configuration = create_deployment(directory.path(), &parameters, &registry).unwrap();
        let key = read_secret_key(&get_key_path(directory.path(), "replica0")).unwrap();
        let node_id = configuration.get_node_by_name("replica0").unwrap().id;
        let node = Node::new(configuration.cluster, node_id, &key, 1, 0).unwrap();
        assert_eq!(compute_stop_duration(&node), Duration::ZERO);
    }
}
