//! A node's UDP sockets: one per lane and peer, so that a flooding or unreachable peer fills only its own buffers.
//!
//! Lane `i` of a node uses the port of the node's address plus `i`. The lane's sockets share that port, and each is
//! connected to one peer, so the kernel sorts the datagrams and drops those of strangers.

use crate::system::udp;
use arrayvec::ArrayVec;
use quorumloop_engine::{LinkSet, Node, Reception};
use quorumloop_wire::{DATAGRAM_SIZE_MAX, NodeId, ShardId};
use rustix::event::{PollFd, PollFlags, Timespec, epoll};
use rustix::io::Errno;
use socket2::{Domain, Socket, Type};
use std::io;
use std::mem::MaybeUninit;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed};

/// The kernel caps this at `net.core.rmem_max` and `net.core.wmem_max`.
pub const SOCKET_BUFFER_SIZE: usize = 1 << 20;
/// The kernel doubles the buffer size, and charges each datagram at least 256 bytes.
const QUEUED_DATAGRAM_COUNT_MAX: usize = 2 * SOCKET_BUFFER_SIZE / 256;
/// Datagrams per send, which is limited to 65,507 bytes.
pub const SEGMENT_COUNT_MAX: usize = 44;
/// After its route has refused segmentation, a link does this many sends without it, and then tries again.
pub const SEGMENTATION_RETRY_SEND_COUNT: u32 = 1000;
/// Up to this many sockets, `poll` takes under a microsecond.
const DIRECT_POLL_LINK_COUNT_MAX: usize = 8;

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
    socket: Socket,
    /// Otherwise the socket receives from any host, so its input is discarded.
    is_connected: AtomicBool,
    /// False on a kernel without segmentation.
    can_segment: bool,
    /// The sends that remain until segmentation is tried again.
    unsegmented_send_count: AtomicU32,
    received_byte_count: AtomicU64,
}

struct Lane {
    local: SocketAddr,
    links: Vec<Link>,
    epoll: OwnedFd,
    /// See [`Network::enable_direct_polling`].
    is_polled_directly: AtomicBool,
}

#[derive(Default)]
pub struct Network {
    lanes: Vec<Arc<Lane>>,
    /// By shard id, with `usize::MAX` for the shards of other nodes.
    lane_indexes: Vec<usize>,
    send_error_count: Arc<AtomicU64>,
}

impl Link {
    fn open(peer: NodeId, port_offset: u16, local: SocketAddr, remote: SocketAddr) -> io::Result<Self> {
        let socket = Socket::new(Domain::for_address(local), Type::DGRAM.nonblocking(), None)?;
        socket.set_reuse_port(true)?;
        socket.set_recv_buffer_size(SOCKET_BUFFER_SIZE)?;
        socket.set_send_buffer_size(SOCKET_BUFFER_SIZE)?;
        socket.bind(&local.into())?;
        // Both offloads only save system calls, so a kernel without them still works.
        _ = udp::enable_coalescing(socket.as_fd());
        let can_segment = udp::supports_segmentation(socket.as_fd());
        let link = Self {
            peer,
            port_offset,
            socket,
            is_connected: false.into(),
            can_segment,
            unsegmented_send_count: 0.into(),
            received_byte_count: 0.into(),
        };
        if !remote.ip().is_unspecified() {
            // Without a route to the peer, the link stays unconnected until `Network::move_peer` succeeds.
            _ = link.connect_socket(remote);
        }
        Ok(link)
    }

    fn connect_socket(&self, remote: SocketAddr) -> io::Result<()> {
        self.socket.connect(&remote.into())?;
        if !self.is_connected.load(Relaxed) {
            let receptions = std::iter::from_fn(|| self.socket.recv(&mut [MaybeUninit::uninit()]).ok());
            receptions.take(QUEUED_DATAGRAM_COUNT_MAX).for_each(drop);
            self.is_connected.store(true, Relaxed);
        }
        Ok(())
    }

    /// A single datagram is cheaper without segmentation, which puts it into a page that the receiver shares.
    fn send_bytes(&self, bytes: &[u8]) -> io::Result<usize> {
        let send = || match bytes.len() {
            ..=DATAGRAM_SIZE_MAX => self.socket.send(bytes),
            _ => udp::send_segments(self.socket.as_fd(), bytes, DATAGRAM_SIZE_MAX as u16),
        };
        // A pending error is about an earlier datagram, sent while the peer was down.
        send().or_else(|error| if error.kind() == io::ErrorKind::ConnectionRefused { send() } else { Err(error) })
    }

    /// Returns the number of failed sends.
    fn send_datagrams(&self, datagrams: &[u8]) -> u64 {
        let is_suspended = self.unsegmented_send_count.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1));
        if !self.can_segment || is_suspended.is_ok() {
            return self.send_separately(datagrams);
        }
        datagrams.chunks(SEGMENT_COUNT_MAX * DATAGRAM_SIZE_MAX).map(|chunk| self.send_segments(chunk)).sum()
    }

    fn send_separately(&self, datagrams: &[u8]) -> u64 {
        datagrams.chunks(DATAGRAM_SIZE_MAX).filter(|datagram| self.send_bytes(datagram).is_err()).count() as u64
    }

    fn send_segments(&self, datagrams: &[u8]) -> u64 {
        let Err(error) = self.send_bytes(datagrams) else { return 0 };
        // These errors can mean that the route's device cannot segment, or that its MTU is too small for that. They
        // have other causes too, such as a blackhole route, but then a single datagram fails as well.
        let (first, others) = datagrams.split_at(datagrams.len().min(DATAGRAM_SIZE_MAX));
        if matches!(Errno::from_io_error(&error), Some(Errno::IO | Errno::INVAL | Errno::MSGSIZE))
            && self.send_bytes(first).is_ok()
        {
            self.unsegmented_send_count.store(SEGMENTATION_RETRY_SEND_COUNT, Relaxed);
            return 1 + self.send_separately(others);
        }
        1
    }
}

impl Lane {
    fn open(local: SocketAddr, remotes: Vec<(NodeId, u16, SocketAddr)>) -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let mut lane = Self { local, links: Vec::new(), epoll, is_polled_directly: false.into() };
        for (peer, port_offset, remote) in remotes {
            let link = Link::open(peer, port_offset, local, remote)?;
            epoll::add(
                &lane.epoll,
                &link.socket,
                epoll::EventData::new_u64(lane.links.len() as u64),
                epoll::EventFlags::IN,
            )?;
            lane.links.push(link);
        }
        Ok(lane)
    }
}

impl Network {
    /// `addresses` has each node's first address, by node id. A peer whose IP address is unspecified or has no route
    /// is unreachable until [`Self::move_peer`].
    pub fn open(node: &Node, addresses: &[SocketAddr]) -> Result<Self, NetworkError> {
        Self::default().open_successor(node, addresses)
    }

    /// As [`Self::open`], but shares the sockets of the shards that the successor `node` continues.
    pub(crate) fn open_successor(&self, node: &Node, addresses: &[SocketAddr]) -> Result<Self, NetworkError> {
        let lane_indexes = vec![usize::MAX; node.cluster.get_shard_id_end()];
        let mut network = Self { lanes: Vec::new(), lane_indexes, send_error_count: self.send_error_count.clone() };
        for shard in node.get_shards() {
            network.lane_indexes[usize::from(shard.id)] = network.lanes.len();
            if node.runtimes.is_inherited(shard.id) {
                network.lanes.push(self.lanes[self.get_lane_index(shard.id)].clone());
                continue;
            }
            let get_address = |node_id: NodeId| {
                let (address, offset) = (addresses[usize::from(node_id)], shard.port_offsets[&node_id]);
                let port = address.port().checked_add(offset);
                let port = port.ok_or(NetworkError::PortRange { address, port_count: usize::from(offset) + 1 })?;
                Ok(SocketAddr::new(address.ip(), port))
            };
            let (address, peers) = (get_address(node.get_id())?, shard.get_peers(node.get_id()).into_iter());
            let remotes = peers.map(|peer| Ok((peer, shard.port_offsets[&peer], get_address(peer)?)));
            let (remotes, create_error) =
                (remotes.collect::<Result<_, _>>()?, |cause| NetworkError::Socket { address, cause });
            // The links share the port with each other, and briefly with a shard that stops, but never with another process.
            if self.lanes.iter().all(|lane| lane.local != address) {
                UdpSocket::bind(address).map_err(create_error)?;
            }
            network.lanes.push(Lane::open(address, remotes).map_err(create_error)?.into());
        }
        Ok(network)
    }

    /// Connects the links of `peer` to its first address. Workers may use them meanwhile.
    pub fn move_peer(&self, peer: NodeId, address: SocketAddr) -> Result<(), NetworkError> {
        for link in self.lanes.iter().flat_map(|lane| &lane.links).filter(|link| link.peer == peer) {
            let port = address.port().checked_add(link.port_offset);
            let port =
                port.ok_or(NetworkError::PortRange { address, port_count: usize::from(link.port_offset) + 1 })?;
            let result = link.connect_socket(SocketAddr::new(address.ip(), port));
            result.map_err(|cause| NetworkError::Socket { address, cause })?;
        }
        Ok(())
    }

    /// Makes `peer` unreachable until [`Self::move_peer`], so that another peer's links receive from its former address.
    pub fn disconnect_peer(&self, peer: NodeId) -> io::Result<()> {
        for link in self.lanes.iter().flat_map(|lane| &lane.links).filter(|link| link.peer == peer) {
            link.is_connected.store(false, Relaxed);
            rustix::net::connect_unspec(&link.socket)?;
        }
        Ok(())
    }

    /// Replaces `epoll` by `poll` in the lanes with few links, whose descriptors then never become readable. That spares each
    /// datagram a callback which contends with the polling worker; see `journal/critical-path.md`.
    pub(crate) fn enable_direct_polling(&self) {
        for lane in self.lanes.iter().filter(|lane| lane.links.len() <= DIRECT_POLL_LINK_COUNT_MAX) {
            lane.is_polled_directly.store(true, Relaxed);
            // A socket that stays registered is only slower.
            lane.links.iter().for_each(|link| _ = epoll::delete(&lane.epoll, &link.socket));
        }
    }

    /// Sends that failed, mostly because a peer was unreachable or its buffer full.
    pub fn get_send_error_count(&self) -> u64 {
        self.send_error_count.load(Relaxed)
    }

    /// Of all datagrams that were read, with their headers.
    pub fn count_received_bytes(&self) -> u64 {
        self.lanes.iter().flat_map(|lane| &lane.links).map(|link| link.received_byte_count.load(Relaxed)).sum()
    }

    #[inline]
    pub(crate) fn get_lane_index(&self, shard: ShardId) -> usize {
        self.lane_indexes[usize::from(shard)]
    }

    /// Each lane's descriptor, which is readable while one of its sockets is.
    pub(crate) fn get_lane_descriptors(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.lanes.iter().map(|lane| lane.epoll.as_fd())
    }

    /// The sockets of those of a lane's links that are in `links`.
    pub(crate) fn get_link_descriptors(
        &self,
        lane_index: usize,
        links: LinkSet,
    ) -> impl Iterator<Item = BorrowedFd<'_>> {
        let selected =
            self.lanes[lane_index].links.iter().enumerate().filter(move |(index, _)| links >> index & 1 == 1);
        selected.map(|(_, link)| link.socket.as_fd())
    }

    #[inline]
    fn get_link(&self, shard: ShardId, peer: NodeId) -> &Link {
        let mut links = self.lanes[self.get_lane_index(shard)].links.iter();
        links.find(|link| link.peer == peer).expect("the engine uses only the shard's links")
    }

    #[inline]
    pub fn poll_links(&self, shard: ShardId) -> LinkSet {
        let (lane, timeout) = (&self.lanes[self.get_lane_index(shard)], Some(&Timespec::default()));
        if lane.is_polled_directly.load(Relaxed) {
            let mut sockets: ArrayVec<_, DIRECT_POLL_LINK_COUNT_MAX> =
                lane.links.iter().map(|link| PollFd::new(&link.socket, PollFlags::IN)).collect();
            // After a failure no socket has an event.
            _ = rustix::event::poll(&mut sockets, timeout);
            return sockets.iter().rfold(0, |links, socket| links << 1 | LinkSet::from(!socket.revents().is_empty()));
        }
        let mut events = [MaybeUninit::uninit(); LinkSet::BITS as usize];
        let result = epoll::wait(&lane.epoll, &mut events, timeout);
        result.map_or(0, |(events, _)| events.iter().map(|event| 1 << event.data.u64()).sum())
    }

    #[inline]
    pub fn receive_datagrams(&self, shard: ShardId, peer: NodeId, buffer: &mut [u8]) -> Option<Reception> {
        let link = self.get_link(shard, peer);
        let is_connected = link.is_connected.load(Relaxed);
        let reception = udp::receive_segments(link.socket.as_fd(), buffer).ok().filter(|_| is_connected)?;
        // Ethernet, IPv4 and UDP headers take 42 bytes.
        link.received_byte_count.fetch_add((reception.size + 42 * reception.get_datagram_count()) as u64, Relaxed);
        Some(reception)
    }

    /// True while a datagram that was sent on the link has not left the network card. False if only another generation has `shard`.
    pub fn has_unsent_datagrams(&self, shard: ShardId, peer: NodeId) -> bool {
        self.lane_indexes.get(usize::from(shard)).is_some_and(|&index| index < self.lanes.len())
            && udp::read_send_queue_size(self.get_link(shard, peer).socket.as_fd()).is_ok_and(|size| size > 0)
    }

    #[inline]
    pub fn send_datagrams(&self, shard: ShardId, peer: NodeId, datagrams: &[u8]) {
        let error_count = self.get_link(shard, peer).send_datagrams(datagrams);
        if error_count > 0 {
            self.send_error_count.fetch_add(error_count, Relaxed);
        }
    }
}
