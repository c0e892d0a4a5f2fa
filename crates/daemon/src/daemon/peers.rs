//! Keeps the addresses of a running node's peers current. A peer without an address or a route never stops the node.

use super::address_file::AddressFile;
use super::failure::{StartCancelled, TransientError};
use crate::preflight::probe::get_probe_address;
use anyhow::{Result, anyhow, bail, ensure};
use parking_lot::Mutex;
use quorumloop_configuration::lookup::{
    Lookup, expire_lookups, forget_address, get_address_class, poll_lookup, wait_for_lookups,
};
use quorumloop_configuration::{Address, Configuration, NodeConfiguration};
use quorumloop_node::{SystemHost, bind_udp_socket};
use quorumloop_wire::NodeId;
use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

const UNRESOLVED_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 1);
/// How long a start waits for DNS before it uses the cached addresses. It counts towards the time to rejoin.
const LOOKUP_TIMEOUT: Duration = Duration::from_millis(10);

/// Returns the reserved address that a node binds on a network where its own name does not resolve. It connects no peer there.
fn get_absent_ip(node_id: NodeId) -> IpAddr {
    Ipv4Addr::from_bits(0xF001_0000 + u32::from(node_id)).into()
}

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
    /// By network and node id.
    addresses: Arc<Mutex<Vec<Vec<SocketAddr>>>>,
    address_file: AddressFile,
    /// By node id and network: the peers, and the node itself.
    links: BTreeMap<(NodeId, usize), LinkState>,
}

/// A node on one network.
#[derive(Clone, Copy)]
struct Endpoint<'a> {
    id: NodeId,
    name: &'a str,
    network: usize,
    address: &'a Address,
}

impl<'a> Endpoint<'a> {
    fn find(node: &'a NodeConfiguration, network: usize) -> Option<Self> {
        Some(Self { id: node.id, name: &node.name, network, address: node.list_addresses().nth(network)? })
    }
}

fn check_compatibility(node: Endpoint, local: SocketAddr, peer: Endpoint, remote: SocketAddr) -> Result<()> {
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

/// Resolves an address of the node itself. If DNS has not answered yet, the cached address is used, provided that this host still
/// has it or that it `may_be_absent`. Without one there is nothing to bind, so this waits for the lookup.
pub fn resolve_own_address(
    address: &Address,
    may_be_absent: bool,
    is_stopping: impl Fn() -> bool,
) -> Result<SocketAddr> {
    let can_bind = |ip: IpAddr| bind_udp_socket((ip, 0).into(), may_be_absent).is_ok();
    while !is_stopping() {
        match poll_lookup(&address.host) {
            Lookup { preferred_ip: Some(ip), .. } if can_bind(ip) => return Ok(SocketAddr::new(ip, address.port)),
            Lookup { ip: Some(ip), result, .. } if result == Some(Ok(())) || can_bind(ip) => {
                return Ok(SocketAddr::new(ip, address.port));
            }
            Lookup { result: Some(Err(reason)), .. } => bail!(TransientError(anyhow!(reason))),
            _ => wait_for_lookups(LOOKUP_TIMEOUT),
        }
    }
    bail!(StartCancelled)
}

/// Returns the addresses of `node` and its peers on `network`, by node id.
fn resolve_network(
    configuration: &Configuration,
    node: &NodeConfiguration,
    (network, may_be_unresolved): (usize, bool),
    is_stopping: impl Fn() -> bool,
) -> Result<Vec<SocketAddr>> {
    let mut addresses = vec![UNRESOLVED_ADDRESS; configuration.get_node_id_end()];
    let Some(own) = Endpoint::find(node, network) else { return Ok(addresses) };
    let local = match resolve_own_address(own.address, node.second_address.is_some(), is_stopping) {
        Err(error) if error.is::<TransientError>() && may_be_unresolved => {
            addresses[usize::from(node.id)] = SocketAddr::new(get_absent_ip(node.id), own.address.port);
            return Ok(addresses);
        }
        result => result?,
    };
    addresses[usize::from(node.id)] = local;
    for peer in configuration.get_peers(node.id).filter_map(|peer| Endpoint::find(peer, network)) {
        let Some(ip) = poll_usable_address(peer.address, local).ip else { continue };
        let remote = SocketAddr::new(ip, peer.address.port);
        match check_compatibility(own, local, peer, remote) {
            Ok(()) => addresses[usize::from(peer.id)] = remote,
            // The answer for the node's own name can be partial, or that of a host whose network is not up yet.
            Err(error) if own.address.parse_ip().is_none() && get_address_class(ip) < get_address_class(local.ip()) => {
                bail!(TransientError(error))
            }
            // Otherwise the mistake may be in the peer's DNS record, and the first refresh logs it.
            Err(error) if peer.address.parse_ip().is_some() || local.ip().is_loopback() => return Err(error),
            Err(_) => {}
        }
    }
    Ok(addresses)
}

fn list_node_ids(configuration: &Configuration, node_id: NodeId) -> impl Iterator<Item = NodeId> {
    configuration.get_peers(node_id).map(|peer| peer.id).chain([node_id])
}

impl Peers {
    /// Waits only for the node's own addresses; see [`resolve_own_address`].
    pub fn resolve_addresses(
        configuration: &Arc<Configuration>,
        node: &NodeConfiguration,
        data_directory: &Path,
        is_stopping: impl Fn() -> bool,
    ) -> Result<Self> {
        let address_file = AddressFile::load_addresses(data_directory);
        let link_addresses =
            list_node_ids(configuration, node.id).flat_map(|id| configuration.get_node(id).list_addresses());
        link_addresses.chain(&node.metrics_address).for_each(|address| _ = poll_lookup(&address.host));
        wait_for_lookups(LOOKUP_TIMEOUT);
        let (mut addresses, network_count) = (Vec::<Vec<SocketAddr>>::new(), node.list_addresses().count());
        for network in 0..network_count {
            let may_be_unresolved =
                network_count > 1 && addresses.iter().all(|it| it[usize::from(node.id)].ip() != get_absent_ip(node.id));
            addresses.push(resolve_network(configuration, node, (network, may_be_unresolved), &is_stopping)?);
        }
        let peers = Self {
            configuration: configuration.clone(),
            node_id: node.id,
            addresses: Arc::new(addresses.into()),
            address_file,
            links: BTreeMap::new(),
        };
        if let [first, second] = peers.list_node_addresses(node.id)[..]
            && [first, second].iter().all(|address| UdpSocket::bind((address.ip(), 0)).is_err())
        {
            bail!(TransientError(anyhow!("this host has neither address of {}, {first} and {second}", node.name)));
        }
        Ok(peers)
    }

    /// Takes the peers and their addresses from `configuration`, and looks their names up again.
    pub fn replace_configuration(&mut self, configuration: Arc<Configuration>) {
        *self.addresses.lock() = self.list_addresses_in(&configuration);
        let node_ids = BTreeSet::from_iter(list_node_ids(&configuration, self.node_id));
        self.links.retain(|(node_id, _), _| node_ids.contains(node_id));
        self.configuration = configuration;
        expire_lookups();
    }

    /// Returns the present addresses of the node and its peers in `configuration`, by network and node id. A refresh connects the
    /// new peers.
    pub fn list_addresses_in(&self, configuration: &Configuration) -> Vec<Vec<SocketAddr>> {
        let select_addresses = |known: &Vec<SocketAddr>| {
            let mut addresses = vec![UNRESOLVED_ADDRESS; configuration.get_node_id_end()];
            for index in list_node_ids(configuration, self.node_id).map(usize::from) {
                addresses[index] = known.get(index).copied().unwrap_or(UNRESOLVED_ADDRESS);
            }
            addresses
        };
        self.addresses.lock().iter().map(select_addresses).collect()
    }

    /// By network and node id.
    pub fn get_addresses(&self) -> Vec<Vec<SocketAddr>> {
        self.addresses.lock().clone()
    }

    /// Returns the address of `node_id` on each network with which this node has started.
    pub fn list_node_addresses(&self, node_id: NodeId) -> Vec<SocketAddr> {
        self.addresses.lock().iter().map(|addresses| addresses[usize::from(node_id)]).collect()
    }

    pub fn list_probe_addresses(&self, node_id: NodeId) -> Vec<SocketAddr> {
        let addresses = self.list_node_addresses(node_id).into_iter();
        addresses.map(|address| get_probe_address(&self.configuration, node_id, address)).collect()
    }

    /// Returns a function that tells whether an IP address is currently that of a peer.
    pub fn create_host_filter(&self) -> impl Fn(IpAddr) -> bool + use<> {
        let addresses = self.addresses.clone();
        move |ip| addresses.lock().iter().flatten().any(|address| address.ip() == ip)
    }

    /// Connects each peer that has a new address, or that had no route. It does not block.
    pub fn refresh_addresses(&mut self, host: &SystemHost) {
        let (mut links, network_count) = (std::mem::take(&mut self.links), host.get_node().network_count);
        for network in 0..network_count {
            for peer in self.list_endpoints(network) {
                let link = links.entry((peer.id, network)).or_default();
                let problem = self.connect_peer(peer, link, host).err().map(|error| format!("{error:#}"));
                if let Some(problem) = problem.as_ref().filter(|_| problem != link.problem) {
                    let suffix = if network_count > 1 { format!(" on network {network}") } else { String::new() };
                    tracing::warn!("{} is unreachable{suffix}: {problem}", peer.name);
                }
                link.problem = problem;
            }
        }
        self.links = links;
        self.address_file.save_addresses();
    }

    /// The peers and the node itself.
    fn list_endpoints(&self, network: usize) -> impl Iterator<Item = Endpoint<'_>> {
        let node_ids = list_node_ids(&self.configuration, self.node_id);
        node_ids.filter_map(move |node_id| Endpoint::find(self.configuration.get_node(node_id), network))
    }

    /// Returns the node whose name resolves to `remote`, if `peer` has that address only from an earlier lookup. Of two links
    /// with one address, the kernel delivers to only one.
    fn find_new_owner(&self, peer: Endpoint, remote: SocketAddr) -> Option<Endpoint<'_>> {
        let is_owner = |node: &Endpoint| {
            node.address.port == remote.port()
                && matches!(poll_lookup(&node.address.host), Lookup { ip: Some(ip), result: Some(Ok(())), .. } if ip == remote.ip())
        };
        if peer.id == self.node_id || is_owner(&peer) {
            return None;
        }
        self.list_endpoints(peer.network).find(is_owner)
    }

    /// A peer keeps its address while its name does not resolve, unless another node has it.
    fn connect_peer(&self, peer: Endpoint, link: &mut LinkState, host: &SystemHost) -> Result<()> {
        let Some(own) = Endpoint::find(self.configuration.get_node(self.node_id), peer.network) else { return Ok(()) };
        let local = self.addresses.lock()[peer.network][usize::from(self.node_id)];
        if local.ip() == get_absent_ip(self.node_id) {
            let is_resolved = poll_lookup(&own.address.host).ip.is_some();
            let advice = if is_resolved { "it does now, so restart the node" } else { "restart the node once it does" };
            ensure!(peer.id != self.node_id, "{} did not resolve at the start; {advice}", own.address);
            return Ok(());
        }
        let replace_address =
            |address| std::mem::replace(&mut self.addresses.lock()[peer.network][usize::from(peer.id)], address);
        let remote = match poll_usable_address(peer.address, local) {
            Lookup { ip: Some(ip), .. } => SocketAddr::new(ip, peer.address.port),
            Lookup { result: Some(Err(reason)), .. } => bail!(reason),
            Lookup { .. } => return Ok(()),
        };
        if peer.id == self.node_id && remote != local {
            bail!("it runs at {local}, but {} is now {remote}; restart it", peer.address);
        }
        if let Some(owner) = self.find_new_owner(peer, remote) {
            host.get_network().disconnect_peer(peer.id, peer.network)?;
            forget_address(&peer.address.host);
            link.connected = None;
            replace_address(UNRESOLVED_ADDRESS);
            bail!("{} does not resolve, and its last address {remote} is now that of {}", peer.address, owner.name);
        }
        if peer.id == self.node_id || link.connected == Some(remote) {
            return Ok(());
        }
        check_compatibility(own, local, peer, remote)?;
        link.connected = None;
        host.get_network().move_peer(peer.id, peer.network, remote)?;
        link.connected = Some(remote);
        if replace_address(remote) != remote || link.problem.is_some() {
            tracing::info!("{} is now at {remote}", peer.name);
        }
        Ok(())
    }
}
