//! A raw Ethernet socket on one interface.

#![allow(unsafe_code, reason = "no library wraps these calls of packet sockets")]

use anyhow::{Context, Result, ensure};
use iec61850_rs::MacAddr;
use iec61850_rs::proto::ethernet::{ETHERTYPE_GOOSE, ETHERTYPE_SV, ETHERTYPE_VLAN};
use quorumloop_daemon::DeviceSettingsError;
use quorumloop_wire::Time;
use socket2::{Domain, SockFilter, Socket, Type};
use std::collections::BTreeSet;
use std::ffi::CString;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::time::Duration;

/// The kernel lowers it to `net.core.rmem_max` or `wmem_max`.
const BUFFER_SIZE: usize = 4 << 20;
const ETHERTYPE_OFFSET: u32 = 12;
/// Of the last 4 bytes of the source address.
const SOURCE_OFFSET: u32 = 8;

/// The frames that a socket receives. The kernel discards all others.
pub enum Selection<'a> {
    Nothing,
    Sources(u16, &'a [MacAddr]),
    /// All GOOSE and Sampled Values, also those that this host sends.
    Everything,
}

pub struct PacketSocket {
    socket: Socket,
    pub interface: String,
    ethertype: u16,
}

fn check_status(status: isize) -> io::Result<usize> {
    usize::try_from(status).map_err(|_| io::Error::last_os_error())
}

/// Returns a program that accepts a frame if it has one of `values` at `offset`.
fn create_filter(size: u32, offset: u32, values: &BTreeSet<u32>) -> Vec<SockFilter> {
    let create_return = |length| SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, length);
    let comparisons = values.iter().flat_map(|&value| {
        [SockFilter::new((libc::BPF_JMP | libc::BPF_JEQ | libc::BPF_K) as u16, 0, 1, value), create_return(u32::MAX)]
    });
    let load = SockFilter::new((libc::BPF_LD | size | libc::BPF_ABS) as u16, 0, 0, offset);
    [load].into_iter().chain(comparisons).chain([create_return(0)]).collect()
}

impl PacketSocket {
    /// A missing capability is a [`DeviceSettingsError`]. A missing interface is not, since it may still appear.
    pub fn open(interface: &str, selection: Selection) -> Result<Self> {
        let socket = match Socket::new(Domain::PACKET, Type::RAW, None) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Err(DeviceSettingsError(anyhow::anyhow!(
                "IEC 61850 on {interface} needs the capability CAP_NET_RAW: use the packaged systemd unit, or run as root"
            )))?,
            result => result.context("cannot open a packet socket")?,
        };
        let (ethertype, filter) = match selection {
            Selection::Nothing => (0, create_filter(libc::BPF_H, ETHERTYPE_OFFSET, &BTreeSet::new())),
            Selection::Sources(ethertype, sources) => {
                let values = sources.iter().map(|&MacAddr([_, _, bytes @ ..])| u32::from_be_bytes(bytes));
                (ethertype, create_filter(libc::BPF_W, SOURCE_OFFSET, &values.collect()))
            }
            Selection::Everything => {
                let values = [ETHERTYPE_GOOSE, ETHERTYPE_SV, ETHERTYPE_VLAN].map(u32::from);
                (libc::ETH_P_ALL as u16, create_filter(libc::BPF_H, ETHERTYPE_OFFSET, &values.into()))
            }
        };
        socket.attach_filter(&filter).context("cannot attach a socket filter")?;
        socket.set_recv_buffer_size(BUFFER_SIZE).and(socket.set_send_buffer_size(BUFFER_SIZE))?;
        let socket = Self { socket, interface: interface.into(), ethertype };
        if ethertype != 0 {
            socket.set_option(libc::SOL_SOCKET, libc::SO_TIMESTAMPNS, &1_i32)?;
        }
        socket.bind_interface().with_context(|| format!("cannot use the interface {interface}"))?;
        Ok(socket)
    }

    fn set_option<T>(&self, level: i32, name: i32, value: &T) -> io::Result<()> {
        let (pointer, size) = (std::ptr::from_ref(value).cast(), size_of::<T>() as libc::socklen_t);
        // SAFETY: `pointer` is valid for `size` bytes, which the call only reads.
        check_status(unsafe { libc::setsockopt(self.socket.as_raw_fd(), level, name, pointer, size) } as isize)
            .map(drop)
    }

    fn read_address(&self) -> io::Result<libc::sockaddr_ll> {
        // SAFETY: the structure is plain data, for which zero is valid.
        let mut address: libc::sockaddr_ll = unsafe { std::mem::zeroed() };
        let mut size = size_of_val(&address) as libc::socklen_t;
        // SAFETY: the call writes at most `size` bytes to `address`.
        let status = unsafe { libc::getsockname(self.socket.as_raw_fd(), (&raw mut address).cast(), &mut size) };
        check_status(status as isize).map(|_| address)
    }

    fn bind_interface(&self) -> io::Result<()> {
        let (name, mut address) = (CString::new(&*self.interface)?, self.read_address()?);
        // SAFETY: `name` is a C string that outlives the call.
        let index = unsafe { libc::if_nametoindex(name.as_ptr()) } as i32;
        if index == 0 {
            return Err(io::Error::last_os_error());
        } else if index == address.sll_ifindex {
            return Ok(());
        }
        (address.sll_ifindex, address.sll_protocol) = (index, self.ethertype.to_be());
        let size = size_of_val(&address) as libc::socklen_t;
        // SAFETY: `address` is valid for `size` bytes, which the call only reads.
        check_status(unsafe { libc::bind(self.socket.as_raw_fd(), (&raw const address).cast(), size) } as isize)?;
        let mr_type = libc::PACKET_MR_ALLMULTI as u16;
        let membership = libc::packet_mreq { mr_ifindex: index, mr_type, mr_alen: 0, mr_address: [0; 8] };
        if self.ethertype == 0 {
            Ok(())
        } else {
            self.set_option(libc::SOL_PACKET, libc::PACKET_ADD_MEMBERSHIP, &membership)
        }
    }

    /// Fails while the interface is missing or has no link. It follows an interface that was removed and added again.
    pub fn check_link(&self) -> Result<()> {
        let read_flags = || {
            self.bind_interface()?;
            // SAFETY: the structure is plain data, for which zero is valid.
            let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
            let name = request.ifr_name.iter_mut().take(libc::IFNAMSIZ - 1);
            name.zip(self.interface.bytes()).for_each(|(character, byte)| *character = byte as libc::c_char);
            // SAFETY: `request` has a terminated name, and outlives the call.
            let status = unsafe { libc::ioctl(self.socket.as_raw_fd(), libc::SIOCGIFFLAGS as _, &mut request) };
            check_status(status as isize)?;
            // SAFETY: that request writes this member.
            io::Result::Ok(i32::from(unsafe { request.ifr_ifru.ifru_flags }))
        };
        let flags = read_flags().with_context(|| format!("cannot use the interface {}", self.interface))?;
        ensure!(flags & libc::IFF_RUNNING != 0, "the interface {} has no link", self.interface);
        Ok(())
    }

    pub fn read_mac_address(&self) -> io::Result<MacAddr> {
        self.read_address().map(|address| MacAddr(std::array::from_fn(|index| address.sll_addr[index])))
    }

    pub fn set_receive_timeout(&self, timeout: Duration) -> io::Result<()> {
        self.socket.set_read_timeout(Some(timeout))
    }

    /// It never blocks.
    pub fn send_frame(&self, frame: &[u8]) -> io::Result<()> {
        self.socket.send_with_flags(frame, libc::MSG_DONTWAIT).map(drop)
    }

    /// Returns a frame with the kernel's time of day at its arrival, or `None` after the timeout.
    pub fn receive_frame<'a>(&self, buffer: &'a mut [u8]) -> io::Result<Option<(&'a [u8], Time)>> {
        #[repr(C)]
        struct TimestampMessage(libc::cmsghdr, libc::timespec);
        // SAFETY: both structures are plain data, for which zero is valid.
        let (mut header, mut control): (libc::msghdr, TimestampMessage) = unsafe { std::mem::zeroed() };
        let mut vector = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
        (header.msg_iov, header.msg_iovlen) = (&mut vector, 1);
        (header.msg_control, header.msg_controllen) = ((&raw mut control).cast(), size_of_val(&control) as _);
        // SAFETY: `header` points to `buffer` and `control` with their sizes, and all outlive the call.
        match check_status(unsafe { libc::recvmsg(self.socket.as_raw_fd(), &mut header, 0) }) {
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Ok(None),
            size => Ok(Some((&buffer[..size?], control.1.tv_sec as Time * 1_000_000_000 + control.1.tv_nsec as Time))),
        }
    }
}
