//! Chooses a node's workers and polling mode from the cores of its host.

use quorumloop_configuration::{Configuration, NodeConfiguration};
use quorumloop_node::{Polling, Scheduling};

/// Cores that stay free for the kernel and the node's other threads. Polling on every core multiplies the stalls.
const RESERVED_CORE_COUNT: usize = 2;
const WORKER_COUNT_MAX: usize = 8;

/// Returns the worker count and the scheduling. The nodes on one host share its `core_count` cores equally.
pub fn plan_workers(configuration: &Configuration, node: &NodeConfiguration, core_count: usize) -> (usize, Scheduling) {
    let node_count = configuration.nodes.iter().filter(|other| other.address.is_same_host(&node.address)).count();
    let polling_count = core_count.saturating_sub(RESERVED_CORE_COUNT) / node_count;
    // Even one shard gains from a second worker, which takes over when the first stalls.
    let useful_count = configuration.cluster.get_shards_of(node.id).count().clamp(2, WORKER_COUNT_MAX);
    let default_count = if node.cores.is_empty() { polling_count.clamp(1, useful_count) } else { node.cores.len() };
    let worker_count = node.worker_count.unwrap_or(default_count);
    let polling = node.polling.unwrap_or(if worker_count <= polling_count { Polling::Busy } else { Polling::Sleep });
    (worker_count, Scheduling { polling, cores: node.cores.clone(), is_real_time: true })
}
