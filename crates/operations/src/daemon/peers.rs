//! Keeps the addresses of a running node's peers current.

use crate::{Configuration, NodeConfiguration};
use anyhow::{Result, bail};
use quorumloop_node::SystemHost;
use quorumloop_wire::NodeId;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};

const UNRESOLVED_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 1);

pub struct Peers {
    pub configuration: Arc<Configuration>,
    node_id: NodeId,
    /// By node id.
    addresses: Arc<Mutex<Vec<SocketAddr>>>,
}

fn check_route(
    node: &NodeConfiguration,
    local: SocketAddr,
    peer: &NodeConfiguration,
    remote: SocketAddr,
) -> Result<()> {
    let reason = match (local.ip(), remote.ip()) {
        (local, remote) if local.is_ipv4() != remote.is_ipv4() => "all nodes must use the same IP version",
        (local, remote) if local.is_loopback() && !remote.is_loopback() => {
            "other hosts cannot reach a loopback address"
        }
        _ => return Ok(()),
    };
    bail!(
        "{} at {} resolves to {local} and {} at {} to {remote}: {reason}",
        node.name,
        node.address,
        peer.name,
        peer.address
    )
}

impl Peers {
    /// A peer whose name does not resolve is only a warning: a failed host must not keep the others from starting.
    pub fn resolve_addresses(configuration: &Arc<Configuration>, node: &NodeConfiguration) -> Result<Self> {
        let local = node.address.resolve_host()?;
        let mut addresses = vec![UNRESOLVED_ADDRESS; configuration.nodes.len()];
        addresses[usize::from(node.id)] = local;
        for peer in configuration.get_peers(node.id) {
            match peer.address.resolve_host() {
                Ok(remote) => {
                    check_route(node, local, peer, remote)?;
                    addresses[usize::from(peer.id)] = remote;
                }
                Err(error) => tracing::warn!("{} is unreachable until its name resolves: {error:#}", peer.name),
            }
        }
        Ok(Self { configuration: configuration.clone(), node_id: node.id, addresses: Arc::new(addresses.into()) })
    }

    pub fn get_addresses(&self) -> Vec<SocketAddr> {
        self.addresses.lock().expect("no holder panics").clone()
    }

    pub fn get_address(&self, node_id: NodeId) -> SocketAddr {
        self.addresses.lock().expect("no holder panics")[usize::from(node_id)]
    }

    /// Returns a function that tells whether an IP address is currently that of a peer.
    pub fn create_host_filter(&self) -> impl Fn(IpAddr) -> bool + use<> {
        let addresses = self.addresses.clone();
        move |ip| addresses.lock().expect("no holder panics").iter().any(|address| address.ip() == ip)
    }

    /// Resolves the peers' names again. A peer keeps its address while its name does not resolve.
    pub fn refresh_addresses(&self, host: &SystemHost) {
        let (node, local) = (self.configuration.get_node(self.node_id), self.get_address(self.node_id));
        for peer in self.configuration.get_peers(self.node_id) {
            let current = self.get_address(peer.id);
            let Some(remote) = peer.address.resolve_host().ok().filter(|&remote| remote != current) else { continue };
            match check_route(node, local, peer, remote)
                .and_then(|()| Ok(host.get_network().move_peer(peer.id, remote)?))
            {
                Ok(()) => {
                    tracing::info!("{} is now at {remote}", peer.name);
                    self.addresses.lock().expect("no holder panics")[usize::from(peer.id)] = remote;
                }
                Err(error) => tracing::error!("cannot reach {}: {error:#}", peer.name),
            }
        }
    }
}
