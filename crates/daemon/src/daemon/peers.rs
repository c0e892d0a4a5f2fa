//! Keeps the addresses of a running node's peers current. A peer without an address or a route never stops the node.

use super::address_file::AddressFile;
use super::failure::{StartCancelled, TransientError};
use anyhow::{Result, anyhow, bail};
use parking_lot::Mutex;
use quorumloop_configuration::lookup::{
    Lookup, expire_lookups, forget_address, get_address_class, poll_lookup, wait_for_lookups,
};
use quorumloop_configuration::{Address, Configuration, NodeConfiguration};
use quorumloop_node::SystemHost;
use quorumloop_wire::NodeId;
use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

const UNRESOLVED_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 1);
/// How long a start waits for DNS before it uses the cached addresses. It counts towards the time to rejoin.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(10);

/// What a node last did about one address.
#[derive(Default)]
struct LinkState {
    /// The address that all of the peer's sockets are connected to.
    connected: Option<SocketAddr>,
    /// The last problem that was logged.
    problem: Option<String>,
}

pub struct Peers {
    pub configuration: Arc<Configuration>,
    pub node_id: NodeId,
    /// By node id.
    addresses: Arc<Mutex<Vec<SocketAddr>>>,
    address_file: AddressFile,
    /// The peers, and the node itself.
    links: BTreeMap<NodeId, LinkState>,
}

fn check_compatibility(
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

/// As [`poll_lookup`], but keeps an earlier address of the class of `local` while the answers have only a worse one.
fn poll_usable_address(address: &Address, local: SocketAddr) -> Lookup {
    let mut lookup = poll_lookup(&address.host);
    lookup.ip = lookup.preferred_ip.filter(|&ip| get_address_class(ip) == get_address_class(local.ip())).or(lookup.ip);
    lookup
}

impl Peers {
    /// Waits only for the node's own address; see [`Self::resolve_own_address`].
    pub fn resolve_addresses(
        configuration: &Arc<Configuration>,
        node: &NodeConfiguration,
        data_directory: &Path,
        is_stopping: impl Fn() -> bool,
    ) -> Result<Self> {
        let mut addresses = vec![UNRESOLVED_ADDRESS; configuration.get_node_id_end()];
        let node_ids = configuration.get_peers(node.id).map(|peer| peer.id).chain([node.id]);
        let mut peers = Self {
            configuration: configuration.clone(),
            node_id: node.id,
            addresses: Arc::default(),
            address_file: AddressFile::load_addresses(data_directory),
            links: node_ids.map(|node_id| (node_id, LinkState::default())).collect(),
        };
        let link_addresses = peers.links.keys().map(|&node_id| &configuration.get_node(node_id).address);
        link_addresses.chain(&node.metrics_address).for_each(|address| _ = poll_lookup(&address.host));
        wait_for_lookups(LOOKUP_TIMEOUT);
        let local = peers.resolve_own_address(&node.address, is_stopping)?;
        addresses[usize::from(node.id)] = local;
        for peer in configuration.get_peers(node.id) {
            let Some(ip) = poll_usable_address(&peer.address, local).ip else { continue };
            let remote = SocketAddr::new(ip, peer.address.port);
            match check_compatibility(node, local, peer, remote) {
                Ok(()) => addresses[usize::from(peer.id)] = remote,
                // The answer for the node's own name can be partial, or that of a host whose network is not up yet.
                Err(error)
                    if node.address.parse_ip().is_none() && get_address_class(ip) < get_address_class(local.ip()) =>
                {
                    bail!(TransientError(error))
                }
                // Otherwise the mistake may be in the peer's DNS record, and the first refresh logs it.
                Err(error) if peer.address.parse_ip().is_some() || local.ip().is_loopback() => return Err(error),
                Err(_) => {}
            }
        }
        peers.addresses = Arc::new(addresses.into());
        Ok(peers)
    }

    /// Resolves the node's `address` or `metrics_address`. If DNS has not answered yet, the cached address is used,
    /// provided that this host still has it. Without one there is nothing to bind, so this waits for the lookup.
    pub fn resolve_own_address(&self, address: &Address, is_stopping: impl Fn() -> bool) -> Result<SocketAddr> {
        while !is_stopping() {
            match poll_lookup(&address.host) {
                Lookup { preferred_ip: Some(ip), .. } if UdpSocket::bind((ip, 0)).is_ok() => {
                    return Ok(SocketAddr::new(ip, address.port));
                }
                Lookup { ip: Some(ip), result, .. } if result == Some(Ok(())) || UdpSocket::bind((ip, 0)).is_ok() => {
                    return Ok(SocketAddr::new(ip, address.port));
                }
                Lookup { result: Some(Err(reason)), .. } => bail!(TransientError(anyhow!(reason))),
                _ => wait_for_lookups(LOOKUP_TIMEOUT),
            }
        }
        bail!(StartCancelled)
    }

    /// Takes the peers and their addresses from `configuration`, and looks their names up again.
    pub fn replace_configuration(&mut self, configuration: Arc<Configuration>) {
        *self.addresses.lock() = self.list_addresses_in(&configuration);
        let node_ids = configuration.get_peers(self.node_id).map(|peer| peer.id).chain([self.node_id]);
        self.links = node_ids.map(|node_id| (node_id, self.links.remove(&node_id).unwrap_or_default())).collect();
        self.configuration = configuration;
        expire_lookups();
    }

    /// Returns the present addresses of the node and its peers in `configuration`. A refresh connects the new peers.
    pub fn list_addresses_in(&self, configuration: &Configuration) -> Vec<SocketAddr> {
        let (known, mut addresses) = (self.addresses.lock(), vec![UNRESOLVED_ADDRESS; configuration.get_node_id_end()]);
        for index in configuration.get_peers(self.node_id).map(|peer| peer.id).chain([self.node_id]).map(usize::from) {
            addresses[index] = known.get(index).copied().unwrap_or(UNRESOLVED_ADDRESS);
        }
        addresses
    }

    pub fn get_addresses(&self) -> Vec<SocketAddr> {
        self.addresses.lock().clone()
    }

    pub fn get_address(&self, node_id: NodeId) -> SocketAddr {
        self.addresses.lock()[usize::from(node_id)]
    }

    /// Returns a function that tells whether an IP address is currently that of a peer.
    pub fn create_host_filter(&self) -> impl Fn(IpAddr) -> bool + use<> {
        let addresses = self.addresses.clone();
        move |ip| addresses.lock().iter().any(|address| address.ip() == ip)
    }

    /// Connects each peer that has a new address, or that had no route. It does not block.
    pub fn refresh_addresses(&mut self, host: &SystemHost) {
        let mut links = std::mem::take(&mut self.links);
        for (&node_id, link) in &mut links {
            let peer = self.configuration.get_node(node_id);
            let problem = self.connect_peer(peer, link, host).err().map(|error| format!("{error:#}"));
            if let Some(problem) = problem.as_ref().filter(|_| problem != link.problem) {
                tracing::warn!("{} is unreachable: {problem}", peer.name);
            }
            link.problem = problem;
        }
        self.links = links;
        self.address_file.save_addresses();
    }

    /// Returns the node whose name resolves to `remote`, if `peer` has that address only from an earlier lookup. Of two links
    /// with one address, the kernel delivers to only one.
    fn find_new_owner(&self, peer: &NodeConfiguration, remote: SocketAddr) -> Option<&NodeConfiguration> {
        let is_owner = |node: &NodeConfiguration| {
            node.address.port == remote.port()
                && matches!(poll_lookup(&node.address.host), Lookup { ip: Some(ip), result: Some(Ok(())), .. } if ip == remote.ip())
        };
        if peer.id == self.node_id || is_owner(peer) {
            return None;
        }
        self.configuration
            .get_peers(self.node_id)
            .chain([self.configuration.get_node(self.node_id)])
            .find(|node| is_owner(node))
    }

    /// A peer keeps its address while its name does not resolve, unless another node has it.
    fn connect_peer(&self, peer: &NodeConfiguration, link: &mut LinkState, host: &SystemHost) -> Result<()> {
        let (node, local) = (self.configuration.get_node(self.node_id), self.get_address(self.node_id));
        let remote = match poll_usable_address(&peer.address, local) {
            Lookup { ip: Some(ip), .. } => SocketAddr::new(ip, peer.address.port),
            Lookup { result: Some(Err(reason)), .. } => bail!(reason),
            Lookup { .. } => return Ok(()),
        };
        if peer.id == self.node_id && remote != local {
            bail!("it runs at {local}, but {} is now {remote}; restart it", peer.address);
        }
        if let Some(owner) = self.find_new_owner(peer, remote) {
            host.get_network().disconnect_peer(peer.id)?;
            forget_address(&peer.address.host);
            (link.connected, self.addresses.lock()[usize::from(peer.id)]) = (None, UNRESOLVED_ADDRESS);
            bail!("{} does not resolve, and its last address {remote} is now that of {}", peer.address, owner.name);
        }
        if peer.id == self.node_id || link.connected == Some(remote) {
            return Ok(());
        }
        check_compatibility(node, local, peer, remote)?;
        link.connected = None;
        host.get_network().move_peer(peer.id, remote)?;
        link.connected = Some(remote);
        if self.get_address(peer.id) != remote || link.problem.is_some() {
            tracing::info!("{} is now at {remote}", peer.name);
        }
        self.addresses.lock()[usize::from(peer.id)] = remote;
        Ok(())
    }
}
