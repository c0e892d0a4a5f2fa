//! The UDP socket that connects one lane to one peer over one network.

use crate::system::udp;
use quorumloop_engine::Reception;
use quorumloop_wire::{DATAGRAM_SIZE_MAX, Time};
use rustix::io::Errno;
use rustix::net::SendFlags;
use socket2::{Domain, Socket, Type};
use std::io;
use std::mem::MaybeUninit;
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU32, AtomicU64, Ordering::Relaxed};

/// The kernel caps this at `net.core.rmem_max` and `net.core.wmem_max`.
pub const SOCKET_BUFFER_SIZE: usize = 1 << 20;
/// The kernel doubles the buffer size, and charges each datagram at least 256 bytes.
const QUEUED_DATAGRAM_COUNT_MAX: usize = 2 * SOCKET_BUFFER_SIZE / 256;
/// Datagrams per send, which is limited to 65,507 bytes.
pub const SEGMENT_COUNT_MAX: usize = 44;
/// After its route has refused segmentation, a link does this many sends without it, and then tries again.
pub const SEGMENTATION_RETRY_SEND_COUNT: u32 = 1000;
const LISTEN_BACKLOG: i32 = 128;

/// Returns a socket at `address`. With `may_be_absent`, this host need not have that address yet: a network manager removes it
/// while the switch is down, and a node with two networks must start then too.
fn bind_socket(
    address: SocketAddr,
    socket_type: Type,
    may_be_absent: bool,
    configure: impl FnOnce(&Socket) -> io::Result<()>,
) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), socket_type, None)?;
    if may_be_absent {
        if address.is_ipv4() { socket.set_freebind_v4(true)? } else { socket.set_freebind_v6(true)? }
    }
    configure(&socket)?;
    socket.bind(&address.into()).map(|()| socket)
}

/// Binds a port that no other socket shares. With `may_be_absent`, this host need not have the IP address yet.
pub fn bind_udp_socket(address: SocketAddr, may_be_absent: bool) -> io::Result<std::net::UdpSocket> {
    bind_socket(address, Type::DGRAM, may_be_absent, |_| Ok(())).map(Into::into)
}

/// As [`bind_udp_socket`], with the options of [`std::net::TcpListener::bind`].
pub fn bind_tcp_listener(address: SocketAddr, may_be_absent: bool) -> io::Result<std::net::TcpListener> {
    let socket = bind_socket(address, Type::STREAM, may_be_absent, |socket| socket.set_reuse_address(true))?;
    socket.listen(LISTEN_BACKLOG).map(|()| socket.into())
}

/// A pending error is about an earlier datagram, sent while the peer was down. The first send or read after it fails.
#[inline]
fn retry_if_refused<T>(mut call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    call().or_else(|error| if error.kind() == io::ErrorKind::ConnectionRefused { call() } else { Err(error) })
}

pub struct NetworkPath {
    pub socket: Socket,
    /// Otherwise the socket receives from any host, so its input is discarded.
    is_connected: AtomicBool,
    /// False on a kernel without segmentation.
    can_segment: bool,
    can_coalesce: bool,
    /// The sends that remain until segmentation is tried again.
    unsegmented_send_count: AtomicU32,
    pub received_byte_count: AtomicU64,
    /// See [`Self::measure_unsent_duration`].
    unsent_since: AtomicI64,
}

impl NetworkPath {
    /// With `has_bursts`, a read returns many datagrams at once. Without, it takes a quarter less time.
    pub fn open(local: SocketAddr, remote: SocketAddr, may_be_absent: bool, has_bursts: bool) -> io::Result<Self> {
        let socket = bind_socket(local, Type::DGRAM.nonblocking(), may_be_absent, |socket| {
            socket.set_reuse_port(true)?;
            socket.set_recv_buffer_size(SOCKET_BUFFER_SIZE)?;
            socket.set_send_buffer_size(SOCKET_BUFFER_SIZE)
        })?;
        // Both offloads only save system calls, so a kernel without them still works.
        let can_coalesce = has_bursts && udp::enable_coalescing(socket.as_fd()).is_ok();
        let can_segment = udp::supports_segmentation(socket.as_fd());
        let path = Self {
            socket,
            is_connected: false.into(),
            can_segment,
            can_coalesce,
            unsegmented_send_count: 0.into(),
            received_byte_count: 0.into(),
            unsent_since: Time::MAX.into(),
        };
        if !remote.ip().is_unspecified() {
            // Without a route to the peer, the socket stays unconnected until `Network::move_peer` succeeds.
            _ = path.connect_socket(remote);
        }
        Ok(path)
    }

    pub fn connect_socket(&self, remote: SocketAddr) -> io::Result<()> {
        self.socket.connect(&remote.into())?;
        if !self.is_connected.load(Relaxed) {
            let receptions = std::iter::from_fn(|| self.socket.recv(&mut [MaybeUninit::uninit()]).ok());
            receptions.take(QUEUED_DATAGRAM_COUNT_MAX).for_each(drop);
            self.is_connected.store(true, Relaxed);
        }
        Ok(())
    }

    pub fn disconnect_socket(&self) -> io::Result<()> {
        self.is_connected.store(false, Relaxed);
        Ok(rustix::net::connect_unspec(&self.socket)?)
    }

    #[inline]
    pub fn receive_datagrams(&self, buffer: &mut [u8]) -> Option<Reception> {
        let is_connected = self.is_connected.load(Relaxed);
        let receive = if self.can_coalesce { udp::receive_segments } else { udp::receive_datagram };
        let reception = retry_if_refused(|| receive(self.socket.as_fd(), buffer)).ok().filter(|_| is_connected)?;
        // Ethernet, IPv4 and UDP headers take 42 bytes.
        self.received_byte_count.fetch_add((reception.size + 42 * reception.get_datagram_count()) as u64, Relaxed);
        Some(reception)
    }

    /// Returns `None` if all datagrams have left the network card, and otherwise the time since a call first found some.
    pub fn measure_unsent_duration(&self, now: Time) -> Option<Time> {
        if udp::read_send_queue_size(self.socket.as_fd()).is_ok_and(|size| size > 0) {
            return Some(now - self.unsent_since.fetch_min(now, Relaxed).min(now));
        }
        self.unsent_since.store(Time::MAX, Relaxed);
        None
    }

    /// A single datagram is cheaper without segmentation, which puts it into a page that the receiver shares.
    fn send_bytes(&self, bytes: &[u8]) -> io::Result<usize> {
        retry_if_refused(|| match bytes.len() {
            ..=DATAGRAM_SIZE_MAX => Ok(rustix::net::send(&self.socket, bytes, SendFlags::empty())?),
            _ => udp::send_segments(self.socket.as_fd(), bytes, DATAGRAM_SIZE_MAX as u16),
        })
    }

    /// Returns the number of failed sends.
    pub fn send_datagrams(&self, datagrams: &[u8]) -> u64 {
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
