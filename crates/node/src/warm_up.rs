//! Loads into a polling worker's caches what it needs first in a period. After the idle part of a period, the first send
//! takes twice as long, and recording a sensor node's frames 10 us; see `journal/critical-path.md`.

use crate::SystemHost;
use quorumloop_wire::{Period, Time};
use std::io;
use std::net::{Ipv4Addr, UdpSocket};

pub struct WarmUp {
    /// Connected to itself. `None` without a loopback interface.
    socket: Option<UdpSocket>,
    /// The last period that was prepared.
    period: Period,
}

fn open_loopback_socket() -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?;
    socket.connect(socket.local_addr()?)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

impl WarmUp {
    pub fn new() -> Self {
        Self { socket: open_loopback_socket().ok(), period: 0 }
    }

    /// Call while the worker is idle. Acts once per period, from half of the delay bound before the tick of its first lane.
    pub fn prepare_period(&mut self, host: &SystemHost, monotonic: Time) {
        let (node, timing) = (host.get_node(), host.get_node().cluster.settings.timing);
        let Some((lane_index, shard)) = host.first_lane else { return };
        let now = monotonic + node.timelines[usize::from(shard)].get_offset();
        let period = timing.get_period(now + timing.delay_bound_ns / 2);
        if now >= timing.get_tick(period) || std::mem::replace(&mut self.period, period) == period {
            return;
        }
        host.get_rings().prefetch_period(lane_index);
        if let Some(socket) = &self.socket {
            // A failure only leaves the kernel's code cold.
            _ = socket.send(&[0]).and_then(|_| socket.recv(&mut [0]));
        }
    }
}
