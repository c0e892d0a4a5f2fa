//! UDP segmentation and receive offload, with which one system call moves dozens of datagrams.

use quorumloop_engine::Reception;
use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};

fn set_udp_option(socket: BorrowedFd, name: libc::c_int, value: libc::c_int) -> io::Result<()> {
    let size = size_of_val(&value) as libc::socklen_t;
    // SAFETY: `value` outlives the call and has `size` bytes.
    let result = unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_UDP, name, (&raw const value).cast(), size) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// A kernel without segmentation would ignore the request of [`send_segments`], and send one large datagram.
pub fn supports_segmentation(socket: BorrowedFd) -> bool {
    set_udp_option(socket, libc::UDP_SEGMENT, 0).is_ok()
}

/// Lets the kernel deliver consecutive datagrams of equal size together.
pub fn enable_coalescing(socket: BorrowedFd) -> io::Result<()> {
    set_udp_option(socket, libc::UDP_GRO, 1)
}

/// Makes the kernel split `datagrams` every `segment_size` bytes.
pub fn send_segments(socket: BorrowedFd, datagrams: &[u8], segment_size: u16) -> io::Result<usize> {
    let mut vector = libc::iovec { iov_base: datagrams.as_ptr().cast_mut().cast(), iov_len: datagrams.len() };
    // SAFETY: both are plain data, for which zero is valid.
    let (mut message, mut control): (libc::msghdr, SegmentControl<u16>) = unsafe { std::mem::zeroed() };
    (control.header.cmsg_level, control.header.cmsg_type) = (libc::SOL_UDP, libc::UDP_SEGMENT);
    control.header.cmsg_len = (size_of::<libc::cmsghdr>() + size_of::<u16>()) as _;
    control.segment_size = segment_size;
    (message.msg_iov, message.msg_iovlen) = (&raw mut vector, 1);
    (message.msg_control, message.msg_controllen) = ((&raw mut control).cast(), size_of_val(&control) as _);
    // SAFETY: `message` points to `datagrams` and `control`, which outlive the call and which the kernel only reads.
    let result = unsafe { libc::sendmsg(socket.as_raw_fd(), &message, 0) };
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

/// Returns the bytes of kernel memory that hold the socket's unsent datagrams.
pub fn read_send_queue_size(socket: BorrowedFd) -> io::Result<usize> {
    let mut size: libc::c_int = 0;
    // SAFETY: on a socket, `TIOCOUTQ` is `SIOCOUTQ`, which writes one `c_int`. `size` outlives the call.
    let result = unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut size) };
    if result == 0 { Ok(size as usize) } else { Err(io::Error::last_os_error()) }
}

/// Room for one control message: the segment size of a send or a reception.
#[repr(C)]
struct SegmentControl<Size> {
    header: libc::cmsghdr,
    segment_size: Size,
}

/// For a socket without [coalescing](enable_coalescing).
#[inline]
pub fn receive_datagram(socket: BorrowedFd, buffer: &mut [u8]) -> io::Result<Reception> {
    let (size, _) = rustix::net::recv(socket, buffer, rustix::net::RecvFlags::DONTWAIT)?;
    Ok(Reception { size, segment_size: size })
}

#[inline]
pub fn receive_segments(socket: BorrowedFd, buffer: &mut [u8]) -> io::Result<Reception> {
    let mut vector = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
    // SAFETY: both are plain data, for which zero is valid.
    let (mut message, mut control): (libc::msghdr, SegmentControl<libc::c_int>) = unsafe { std::mem::zeroed() };
    (message.msg_iov, message.msg_iovlen) = (&raw mut vector, 1);
    (message.msg_control, message.msg_controllen) = ((&raw mut control).cast(), size_of_val(&control) as _);
    // SAFETY: `message` points to `buffer` and `control`, which outlive the call and have the stated sizes.
    let result = unsafe { libc::recvmsg(socket.as_raw_fd(), &mut message, libc::MSG_DONTWAIT) };
    let size = usize::try_from(result).map_err(|_| io::Error::last_os_error())?;
    let is_coalesced = (control.header.cmsg_level, control.header.cmsg_type) == (libc::SOL_UDP, libc::UDP_GRO);
    Ok(Reception { size, segment_size: if is_coalesced { control.segment_size as usize } else { size } })
}
