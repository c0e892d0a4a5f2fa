//! The nodes of a configuration, and the checks on them that their types do not express.

use super::file::{NodeKind, NodeTable, ReplicaState, RootTable};
use super::plan::Plan;
use crate::Address;
use crate::keys::OPERATOR_NAME;
use anyhow::{Context, Result, bail, ensure};
use quorumloop_engine::Cluster;
use quorumloop_files::toml_file::check_range;
use quorumloop_node::Polling;
use quorumloop_wire::{NodeId, PublicKey};
use std::collections::{HashMap, HashSet};

/// The settings of one node.
#[derive(Clone, Debug, PartialEq)]
pub struct NodeConfiguration {
    /// The node's number in messages. It never changes, and no later node gets it.
    pub id: NodeId,
    /// The name in the configuration file.
    pub name: String,
    /// The node's role.
    pub kind: NodeKind,
    /// The node uses UDP ports from this one up, one per shard, and this TCP port for management.
    pub address: Address,
    /// The same on a second network. Either all nodes have one, or none.
    pub second_address: Option<Address>,
    /// The key by which its peers authenticate it.
    pub public_key: PublicKey,
    /// Where it serves metrics, if that is not the default address.
    pub metrics_address: Option<Address>,
    /// The number of worker threads, if it is not the default.
    pub worker_count: Option<usize>,
    /// How the workers wait for datagrams, if that is not the default.
    pub polling: Option<Polling>,
    /// The cores to which the workers are pinned; empty if they are not.
    pub cores: Vec<usize>,
    /// The settings of the user's own devices.
    pub device: Option<toml::Table>,
    /// Present while `quorumloop apply` moves the shards off this replica.
    pub state: Option<ReplicaState>,
}

impl NodeConfiguration {
    pub(crate) fn new(id: NodeId, kind: NodeKind, table: &NodeTable) -> Self {
        let NodeTable { name, address, public_key, metrics_address, worker_count, polling, cores, .. } = table.clone();
        let (device, second_address) = (table.device.clone(), table.second_address.clone());
        Self {
            id,
            name,
            kind,
            address,
            second_address,
            public_key,
            metrics_address,
            worker_count,
            polling,
            cores,
            device,
            state: table.state,
        }
    }

    /// Returns the node's address on each network.
    pub fn list_addresses(&self) -> impl Iterator<Item = &Address> + Clone {
        std::iter::once(&self.address).chain(&self.second_address)
    }
}

impl NodeConfiguration {
    /// True if the operator has declared that this replica never runs again, so that no client need ask it.
    pub fn is_lost(&self) -> bool {
        self.state == Some(ReplicaState::Lost)
    }
}

/// Returns all nodes of the file, with the ids of generation 0.
pub fn list_nodes(table: &RootTable) -> Result<Vec<NodeConfiguration>> {
    table.check_table_counts()?;
    let convert_node = |(id, (kind, table)): (NodeId, (NodeKind, &NodeTable))| {
        check_node(kind, table).with_context(|| format!("{kind} {:?}", table.name))?;
        Ok(NodeConfiguration::new(id, kind, table))
    };
    let nodes = (0..).zip(table.list_node_tables()).map(convert_node).collect::<Result<Vec<_>>>()?;
    check_network_counts(&nodes)?;
    check_identities(&nodes, &table.operator_public_key).map(|()| nodes)
}

/// Returns those of `nodes` that `plan` has, with their ids in it, in the order of those.
pub fn list_planned_nodes(plan: &Plan, nodes: Vec<NodeConfiguration>) -> Result<Vec<NodeConfiguration>> {
    let mut nodes: HashMap<_, _> = nodes.into_iter().map(|node| (node.name.clone(), node)).collect();
    let take_node = |(name, &id): (&String, _)| {
        let node = nodes.remove(name).with_context(|| format!("the file lacks node {name}"))?;
        Ok(NodeConfiguration { id, ..node })
    };
    let mut nodes = plan.node_ids.iter().map(take_node).collect::<Result<Vec<_>>>()?;
    nodes.sort_by_key(|node| node.id);
    Ok(nodes)
}

/// The name of a node or a loop becomes a file name, a systemd instance name, a metric label and an argument.
pub fn is_valid_name(name: &str) -> bool {
    (1..=64).contains(&name.len())
        && name.chars().all(|character| character.is_ascii_alphanumeric() || "-_".contains(character))
}

fn check_node(kind: NodeKind, table: &NodeTable) -> Result<()> {
    ensure!(is_valid_name(&table.name), "a name must be 1 to 64 letters, digits, - or _");
    ensure!(table.name != OPERATOR_NAME, "this name is reserved for the operator's key");
    ensure!(kind == NodeKind::Sensor || table.sources.is_none(), "only a sensor node has the key `sources`");
    ensure!(
        kind != NodeKind::Replica || table.device.is_none(),
        "only a sensor or an actuator node has the key `device`"
    );
    ensure!(
        table.second_address.as_ref().is_none_or(|second| second.host != table.address.host),
        "address and second_address both have the host {}, expected one on each network",
        table.address.host
    );
    ensure!(kind == NodeKind::Replica || table.state.is_none(), "only a replica has the key `state`");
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

/// A node without a second address would make the first switch a single point of failure again.
fn check_network_counts(nodes: &[NodeConfiguration]) -> Result<()> {
    let find_name =
        |has_second| nodes.iter().find(|node| node.second_address.is_some() == has_second).map(|node| &node.name);
    if let (Some(name), Some(other)) = (find_name(true), find_name(false)) {
        bail!("{name} has a second_address, but {other} has none: give all nodes one, or none");
    }
    Ok(())
}

/// A key that two nodes share would let one host vote twice.
fn check_identities(nodes: &[NodeConfiguration], operator_public_key: &PublicKey) -> Result<()> {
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
    let count_ports = |node: &NodeConfiguration| cluster.count_ports_of(node.id) + 1;
    let addresses = nodes.iter().flat_map(|node| node.list_addresses().map(move |address| (node, address)));
    let mut ranges: Vec<_> = addresses
        .map(|(node, address)| (&node.name, address, usize::from(address.port) + count_ports(node) - 1))
        .collect();
    ranges.sort_by_key(|&(_, address, _)| address);
    for (index, &(name, address, last_port)) in ranges.iter().enumerate() {
        ensure!(last_port <= u16::MAX.into(), "{name} at {address} needs the ports up to {last_port}, above 65535");
        if let Some(&(next_name, next_address, _)) = ranges.get(index + 1).filter(|next| next.1.host == address.host) {
            ensure!(next_address != address, "{name} and {next_name} have the same address {address}");
            ensure!(
                usize::from(next_address.port) > last_port,
                "{name} at {address} needs the ports up to {last_port}, which overlap {next_name} at {next_address}"
            );
        }
    }
    Ok(())
}
