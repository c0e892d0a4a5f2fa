//! Checks on a configuration that its types do not express.

use super::file::{NodeTable, RootTable};
use super::{NodeConfiguration, NodeKind};
use crate::keys::OPERATOR_NAME;
use anyhow::{Result, bail, ensure};
use quorumloop_engine::Cluster;
use quorumloop_wire::{PublicKey, REPLICA_COUNT};
use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::ops::RangeInclusive;

/// Fails with an error that names `key`, its value and the range.
pub fn check_range<T: PartialOrd + Display>(key: &str, value: T, range: RangeInclusive<T>) -> Result<()> {
    ensure!(range.contains(&value), "{key} is {value}, expected {} to {}", range.start(), range.end());
    Ok(())
}

pub fn check_table_counts(table: &RootTable) -> Result<()> {
    check_range("the number of [[replica]] tables", table.replica.len(), REPLICA_COUNT..=256)?;
    check_range("the number of [[site]] tables", table.site.len(), 1..=8192)
}

pub fn check_node(kind: NodeKind, table: &NodeTable) -> Result<()> {
    // The name becomes a file name, a systemd instance name and a metric label.
    let is_valid = table.name.chars().all(|character| character.is_ascii_alphanumeric() || "-_".contains(character));
    ensure!(is_valid && (1..=64).contains(&table.name.len()), "a name must be 1 to 64 letters, digits, - or _");
    ensure!(table.name != OPERATOR_NAME, "this name is reserved for the operator's key");
    ensure!(kind == NodeKind::Sensor || table.sources.is_none(), "only a sensor node has the key `sources`");
    ensure!(
        kind != NodeKind::Replica || table.device.is_none(),
        "only a sensor or an actuator node has the key `device`"
    );
    ensure!(table.sources.as_ref().is_none_or(|names| !names.is_empty()), "sources is empty");
    let core_count = table.cores.len();
    let worker_count = table.worker_count.unwrap_or(core_count.max(1));
    check_range("worker_count", worker_count, 1..=64)?;
    ensure!(
        [0, worker_count].contains(&core_count),
        "cores has {core_count} entries, but worker_count is {worker_count}"
    );
    Ok(())
}

/// A key that two nodes share would let one host vote twice.
pub fn check_identities(nodes: &[NodeConfiguration], operator_public_key: &PublicKey) -> Result<()> {
    let (mut names, mut owners) = (HashSet::new(), HashMap::from([(operator_public_key.signing, OPERATOR_NAME)]));
    for NodeConfiguration { name, public_key, .. } in nodes {
        ensure!(names.insert(name), "the node name {name:?} is used twice");
        if let Some(owner) = owners.insert(public_key.signing, name) {
            bail!("{owner} and {name} have the same public key");
        }
    }
    Ok(())
}

pub fn check_ports(nodes: &[NodeConfiguration], cluster: &Cluster) -> Result<()> {
    // One port per shard, and one for probes.
    let count_ports = |node: &NodeConfiguration| cluster.get_shards_of(node.id).count() + 1;
    let mut ranges: Vec<_> =
        nodes.iter().map(|node| (node, usize::from(node.address.port) + count_ports(node) - 1)).collect();
    ranges.sort_by_key(|(node, _)| &node.address);
    for (index, &(NodeConfiguration { name, address, .. }, last_port)) in ranges.iter().enumerate() {
        ensure!(last_port <= u16::MAX.into(), "{name} at {address} needs the ports up to {last_port}, above 65535");
        if let Some((next, _)) = ranges.get(index + 1).filter(|(next, _)| next.address.host == address.host) {
            ensure!(next.address != *address, "{name} and {} have the same address {address}", next.name);
            ensure!(
                usize::from(next.address.port) > last_port,
                "{name} at {address} needs the ports up to {last_port}, which overlap {} at {}",
                next.name,
                next.address
            );
        }
    }
    Ok(())
}
