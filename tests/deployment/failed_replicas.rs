//! Which replicas `status` and the metrics name when the loops have lost their quorum.

use super::{NODE_NAMES, Site, wait_until};
use rustix::process::Signal;

impl Site {
    /// Returns the replicas for which the node at `host` has a sample of `metric` above 0.
    fn list_named_replicas(&self, host: u8, metric: &str) -> Vec<&str> {
        let metrics = self.scrape_metrics(host);
        let is_named = |name: &&str| {
            metrics
                .lines()
                .any(|line| line.starts_with(metric) && line.contains(&format!("{name}\"}}")) && !line.ends_with(" 0"))
        };
        NODE_NAMES[2..].iter().copied().filter(is_named).collect()
    }

    fn fetch_replica_states(&self) -> Vec<serde_json::Value> {
        NODE_NAMES[2..].iter().map(|name| self.fetch_node_status(name)["state"].take()).collect()
    }
}

#[test]
fn the_survivors_of_two_and_of_three_failed_replicas_are_not_blamed() {
    let mut site = Site::new(2);
    site.start_nodes();
    ["replica1", "replica2"].into_iter().for_each(|name| site.stop_node(name, Signal::KILL));
    wait_until("2 replicas wait", || {
        site.fetch_replica_states() == ["waiting", "unreachable", "unreachable", "waiting"]
    });
    for host in [1, 4] {
        wait_until("only the failed replicas are distrusted", || {
            site.list_named_replicas(host, "quorumloop_peer_distrusted") == ["replica1", "replica2"]
        });
    }
    let absent_replicas = site.list_named_replicas(6, "quorumloop_replica_absent_loops");
    assert!(absent_replicas.iter().all(|name| !site.processes.contains_key(name)), "{absent_replicas:?}");

    site.stop_node("replica0", Signal::KILL);
    wait_until("1 replica waits", || {
        site.fetch_replica_states() == ["unreachable", "unreachable", "unreachable", "waiting"]
    });
}
