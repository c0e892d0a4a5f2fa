//! A node's UDP sockets: one per lane, peer and network, so that a flooding or unreachable peer fills only its own buffers.
//!
//! Lane `i` of a node uses the port of the node's address plus `i`. The lane's sockets on one network share that port, and each
//! is connected to one peer, so the kernel sorts the datagrams and drops those of strangers.

use crate::network_path::{NetworkPath, bind_udp_socket};
use arrayvec::ArrayVec;
use quorumloop_engine::{ALL_NETWORKS, LinkSet, NETWORK_COUNT_MAX, NetworkSet, Node, Reception, Shard};
use quorumloop_wire::{NodeId, PAYLOAD_SIZE_MAX, SOURCE_COUNT_MAX, Sample, ShardId, Time};
use rustix::event::{PollFd, PollFlags, Timespec, epoll};
use std::io;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};

/// Up to this many links, `poll` takes about a microsecond.
const DIRECT_POLL_LINK_COUNT_MAX: usize = 8;
/// One of two networks counts as blocked once it has had unsent datagrams for this many periods.
const BLOCKED_PERIODS: Time = 2;

#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    #[error("cannot use the address {address}: {cause}")]
    Socket { address: SocketAddr, cause: io::Error },
    #[error("the address {address} leaves no room for {port_count} consecutive ports")]
    PortRange { address: SocketAddr, port_count: usize },
}

struct Link {
    peer: NodeId,
    /// The position of the link's port in the peer's range.
    port_offset: u16,
    /// By network.
    paths: ArrayVec<NetworkPath, NETWORK_COUNT_MAX>,
    /// The network that the next read tries first.
    next_network: AtomicUsize,
}

struct Lane {
    /// By network.
    local_addresses: Vec<SocketAddr>,
    links: Vec<Arc<Link>>,
    /// Of each link. Searching them touches a few cache lines instead of one per link.
    peers: Vec<NodeId>,
    epoll: OwnedFd,
    /// See [`Network::enable_direct_polling`].
    is_polled_directly: AtomicBool,
}

#[derive(Default)]
pub struct Network {
    lanes: Vec<Arc<Lane>>,
    /// By shard id, with `usize::MAX` for the shards of other nodes.
    lane_indexes: Vec<usize>,
    period_ns: Time,
    send_error_count: Arc<AtomicU64>,
}

fn add_port_offset(address: SocketAddr, offset: u16) -> Result<SocketAddr, NetworkError> {
    let port = address.port().checked_add(offset);
    Ok(SocketAddr::new(
        address.ip(),
        port.ok_or(NetworkError::PortRange { address, port_count: usize::from(offset) + 1 })?,
    ))
}

/// Returns the address of `node_id` in `shard` on each network.
fn list_addresses(
    addresses: &[Vec<SocketAddr>],
    shard: &Shard,
    node_id: NodeId,
) -> Result<Vec<SocketAddr>, NetworkError> {
    addresses
        .iter()
        .map(|network| add_port_offset(network[usize::from(node_id)], shard.port_offsets[&node_id]))
        .collect()
}

/// False on a link of a device whose frames of a period fit into one datagram. Its votes and its feedback then rarely need more.
fn has_bursts(node: &Node, shard: &Shard, peer: NodeId) -> bool {
    let device_index = shard.find_device_index(peer).or(shard.find_device_index(node.get_id()));
    let loop_size = node.cluster.settings.frame_layout.get_total_size() + SOURCE_COUNT_MAX * Sample::HEADER_SIZE;
    device_index.is_none_or(|index| shard.devices[index].loops.len() * loop_size > PAYLOAD_SIZE_MAX)
}

impl Link {
    fn open(
        peer: NodeId,
        port_offset: u16,
        locals: &[SocketAddr],
        remotes: &[SocketAddr],
        has_bursts: bool,
    ) -> Result<Self, NetworkError> {
        let open_path = |(&address, &remote)| {
            NetworkPath::open(address, remote, locals.len() > 1, has_bursts)
                .map_err(|cause| NetworkError::Socket { address, cause })
        };
        let paths = locals.iter().zip(remotes).map(open_path).collect::<Result<_, _>>()?;
        Ok(Self { peer, port_offset, paths, next_network: 0.into() })
    }
}

impl Lane {
    fn new(local_addresses: Vec<SocketAddr>, links: Vec<Arc<Link>>) -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let peers = links.iter().map(|link| link.peer).collect();
        let lane = Self { local_addresses, links, peers, epoll, is_polled_directly: false.into() };
        for (link_index, network, socket) in lane.list_sockets() {
            let data = epoll::EventData::new_u64((link_index * NETWORK_COUNT_MAX + network) as u64);
            epoll::add(&lane.epoll, socket, data, epoll::EventFlags::IN)?;
        }
        Ok(lane)
    }

    fn list_sockets(&self) -> impl Iterator<Item = (usize, usize, BorrowedFd<'_>)> {
        self.links.iter().enumerate().flat_map(|(link_index, link)| {
            link.paths.iter().enumerate().map(move |(network, path)| (link_index, network, path.socket.as_fd()))
        })
    }

    /// Passes the link index and the network of each readable socket to `note_socket`.
    #[inline]
    fn poll_sockets(&self, mut note_socket: impl FnMut(usize, usize)) {
        let timeout = Some(&Timespec::default());
        if self.is_polled_directly.load(Relaxed) {
            let mut sockets = ArrayVec::<_, { DIRECT_POLL_LINK_COUNT_MAX * NETWORK_COUNT_MAX }>::new();
            for link in &self.links {
                sockets.extend(link.paths.iter().map(|path| PollFd::new(&path.socket, PollFlags::IN)));
            }
            // After a failure no socket has an event.
            if rustix::event::poll(&mut sockets, timeout).is_ok_and(|count| count > 0) {
                let network_count = self.local_addresses.len();
                let readable = sockets.iter().enumerate().filter(|(_, socket)| !socket.revents().is_empty());
                readable.for_each(|(index, _)| note_socket(index / network_count, index % network_count));
            }
            return;
        }
        let mut events = [MaybeUninit::uninit(); LinkSet::BITS as usize * NETWORK_COUNT_MAX];
        for event in epoll::wait(&self.epoll, &mut events, timeout).into_iter().flat_map(|(events, _)| events) {
            let index = event.data.u64() as usize;
            note_socket(index / NETWORK_COUNT_MAX, index % NETWORK_COUNT_MAX);
        }
    }
}

impl Network {
    /// `addresses` has the address of each node's first port, by network and node id. A peer whose IP address is unspecified or
    /// has no route is unreachable on that network until [`Self::move_peer`].
    pub fn open(node: &Node, addresses: &[Vec<SocketAddr>]) -> Result<Self, NetworkError> {
        Self::default().open_successor(node, addresses)
    }

    /// As [`Self::open`], but shares the sockets of the shards that the successor `node` continues.
    pub(crate) fn open_successor(&self, node: &Node, addresses: &[Vec<SocketAddr>]) -> Result<Self, NetworkError> {
        let mut network = Self {
            lanes: Vec::new(),
            lane_indexes: vec![usize::MAX; node.cluster.get_shard_id_end()],
            period_ns: node.cluster.settings.timing.period_ns,
            send_error_count: self.send_error_count.clone(),
        };
        for shard in node.get_shards() {
            network.lane_indexes[usize::from(shard.id)] = network.lanes.len();
            network.lanes.push(self.open_lane(node, shard, addresses)?);
        }
        Ok(network)
    }

    /// An inherited shard keeps the sockets of the peers that stay, and its whole lane if all do.
    fn open_lane(&self, node: &Node, shard: &Shard, addresses: &[Vec<SocketAddr>]) -> Result<Arc<Lane>, NetworkError> {
        let former = node.runtimes.is_inherited(shard.id).then(|| &self.lanes[self.get_lane_index(shard.id)]);
        let locals = list_addresses(addresses, shard, node.get_id())?;
        // The links share the port with each other, and briefly with a shard that stops, but never with another process.
        for &address in locals.iter().filter(|it| self.lanes.iter().all(|lane| !lane.local_addresses.contains(it))) {
            bind_udp_socket(address, locals.len() > 1).map_err(|cause| NetworkError::Socket { address, cause })?;
        }
        let open_link = |peer: NodeId| {
            let (port_offset, mut former_links) =
                (shard.port_offsets[&peer], former.iter().flat_map(|lane| &lane.links));
            match former_links.find(|link| (link.peer, link.port_offset) == (peer, port_offset)) {
                Some(link) => Ok(link.clone()),
                None => {
                    let remotes = list_addresses(addresses, shard, peer)?;
                    Link::open(peer, port_offset, &locals, &remotes, has_bursts(node, shard, peer)).map(Arc::new)
                }
            }
        };
        let links = shard.get_peers(node.get_id()).into_iter().map(open_link).collect::<Result<Vec<_>, _>>()?;
        if let Some(lane) = former.filter(|lane| lane.links.iter().map(Arc::as_ptr).eq(links.iter().map(Arc::as_ptr))) {
            return Ok(lane.clone());
        }
        let address = locals[0];
        Lane::new(locals, links).map(Arc::new).map_err(|cause| NetworkError::Socket { address, cause })
    }

    fn get_links(&self) -> impl Iterator<Item = &Arc<Link>> {
        self.lanes.iter().flat_map(|lane| &lane.links)
    }

    /// Connects the links of `peer` to `address`, which is that of its first port on `network`. Workers may use them meanwhile.
    pub fn move_peer(&self, peer: NodeId, network: usize, address: SocketAddr) -> Result<(), NetworkError> {
        for link in self.get_links().filter(|link| link.peer == peer) {
            let result = link.paths[network].connect_socket(add_port_offset(address, link.port_offset)?);
            result.map_err(|cause| NetworkError::Socket { address, cause })?;
        }
        Ok(())
    }

    /// Makes `peer` unreachable on `network` until [`Self::move_peer`], so that another peer's links receive from its former address.
    pub fn disconnect_peer(&self, peer: NodeId, network: usize) -> io::Result<()> {
        self.get_links().filter(|link| link.peer == peer).try_for_each(|link| link.paths[network].disconnect_socket())
    }

    /// Replaces `epoll` by `poll` in the lanes with few links, whose descriptors then never become readable. That spares each
    /// datagram a callback which contends with the polling worker; see `journal/critical-path.md`.
    pub(crate) fn enable_direct_polling(&self) {
        for lane in self.lanes.iter().filter(|lane| lane.links.len() <= DIRECT_POLL_LINK_COUNT_MAX) {
            lane.is_polled_directly.store(true, Relaxed);
            // A socket that stays registered is only slower.
            lane.list_sockets().for_each(|(.., socket)| _ = epoll::delete(&lane.epoll, socket));
        }
    }

    /// Sends that failed, mostly because a peer was unreachable or its buffer full. With two networks, a send fails if both do.
    pub fn get_send_error_count(&self) -> u64 {
        self.send_error_count.load(Relaxed)
    }

    /// Of all datagrams that were read, with their headers.
    pub fn count_received_bytes(&self) -> u64 {
        self.get_links().flat_map(|link| &link.paths).map(|path| path.received_byte_count.load(Relaxed)).sum()
    }

    #[inline]
    pub(crate) fn get_lane_index(&self, shard: ShardId) -> usize {
        self.lane_indexes[usize::from(shard)]
    }

    /// Each lane's descriptor, which is readable while one of its sockets is.
    pub(crate) fn get_lane_descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.lanes.iter().map(|lane| lane.epoll.as_fd())
    }

    /// Each socket of a lane, after its link index and its network.
    pub(crate) fn list_sockets(&self, lane_index: usize) -> impl Iterator<Item = (usize, usize, BorrowedFd<'_>)> {
        self.lanes[lane_index].list_sockets()
    }

    #[inline]
    pub(crate) fn get_link_index(&self, shard: ShardId, peer: NodeId) -> usize {
        let peers = &self.lanes[self.get_lane_index(shard)].peers;
        peers.iter().position(|&other| other == peer).expect("the engine uses only the shard's links")
    }

    #[inline]
    fn get_link(&self, shard: ShardId, peer: NodeId) -> &Link {
        &self.lanes[self.get_lane_index(shard)].links[self.get_link_index(shard, peer)]
    }

    #[inline]
    pub fn poll_links(&self, shard: ShardId) -> LinkSet {
        let (lane, mut readable) = (&self.lanes[self.get_lane_index(shard)], [0 as LinkSet; NETWORK_COUNT_MAX]);
        lane.poll_sockets(|link_index, network| readable[network] |= 1 << link_index);
        // This spares the next read a call on the empty socket.
        let mut links = if lane.local_addresses.len() > 1 { readable[0] ^ readable[1] } else { 0 };
        while links != 0 {
            let link_index = links.trailing_zeros() as usize;
            lane.links[link_index].next_network.store((readable[1] >> link_index & 1) as usize, Relaxed);
            links &= links - 1;
        }
        readable[0] | readable[1]
    }

    #[inline]
    pub fn receive_datagrams(&self, shard: ShardId, peer: NodeId, buffer: &mut [u8]) -> Option<Reception> {
        Some(self.receive_from_networks(shard, peer, ALL_NETWORKS, buffer)?.1)
    }

    #[inline]
    pub fn receive_from_networks(
        &self,
        shard: ShardId,
        peer: NodeId,
        networks: NetworkSet,
        buffer: &mut [u8],
    ) -> Option<(usize, Reception)> {
        let link = self.get_link(shard, peer);
        if let [path] = &link.paths[..] {
            return Some((0, path.receive_datagrams(buffer)?));
        }
        let first_network = link.next_network.load(Relaxed);
        [first_network, first_network ^ 1].into_iter().filter(|network| networks >> network & 1 == 1).find_map(
            |network| {
                let reception = link.paths[network].receive_datagrams(buffer)?;
                link.next_network.store(network ^ 1, Relaxed);
                Some((network, reception))
            },
        )
    }

    /// True while a datagram that was sent on the link has not left a network card, unless only a blocked one of two has it.
    /// False if only another generation has `shard`.
    pub fn has_unsent_datagrams(&self, shard: ShardId, peer: NodeId, now: Time) -> bool {
        let lane = self.lane_indexes.get(usize::from(shard)).and_then(|&index| self.lanes.get(index));
        let Some(link) = lane.and_then(|lane| lane.links.iter().find(|link| link.peer == peer)) else { return false };
        let durations: ArrayVec<_, NETWORK_COUNT_MAX> =
            link.paths.iter().filter_map(|path| path.measure_unsent_duration(now)).collect();
        durations.len() == link.paths.len()
            || durations.iter().any(|&duration| duration < BLOCKED_PERIODS * self.period_ns)
    }

    #[inline]
    pub fn send_datagrams(&self, shard: ShardId, peer: NodeId, datagrams: &[u8]) {
        let paths = self.get_link(shard, peer).paths.iter();
        self.count_send_errors(paths.map(|path| path.send_datagrams(datagrams)).min().unwrap_or(0));
    }

    pub fn send_on_network(&self, shard: ShardId, peer: NodeId, network: usize, datagrams: &[u8]) {
        self.count_send_errors(self.get_link(shard, peer).paths[network].send_datagrams(datagrams));
    }

    #[inline]
    fn count_send_errors(&self, error_count: u64) {
        if error_count > 0 {
            self.send_error_count.fetch_add(error_count, Relaxed);
        }
    }
}
