//! Measures round trips and clock offsets with UDP probes, which a running node and `preflight` both answer.
//!
//! A probe has the size of the largest datagram, so that it can test the MTU. An answer is no larger than its request, and
//! goes only to the configured hosts. Probes are not authenticated: they inform a person, and no node acts on them.

use super::LinkMeasurements;
use crate::{Configuration, NodeConfiguration};
use anyhow::{Context, Result};
use parking_lot::Mutex;
use quorumloop_node::read_system_clock;
use quorumloop_wire::{DATAGRAM_SIZE_MAX, Time};
use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery, Ipv6PathMtuDiscovery};
use std::collections::BTreeSet;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, Instant};

const REQUEST: Time = Time::from_le_bytes(*b"QLPROBE?");
/// In a request's third word: a running node compares clocks, so `preflight` need not wait for the sender to finish.
const CLOCK_PROBE: Time = 1;
const ANSWER: Time = Time::from_le_bytes(*b"QLPROBE!");
const PROBE_TIMEOUT: Duration = Duration::from_millis(100);

/// A probe's first words: its type, the sender's monotonic time, and the responder's shared clock.
type Words = [Time; 3];

#[derive(Clone, Copy, Debug)]
pub struct ProbeSample {
    pub round_trip: Time,
    /// The peer's clock minus this host's, if both directions took equally long.
    pub clock_offset: Time,
}

fn encode_probe(words: Words) -> [u8; DATAGRAM_SIZE_MAX] {
    let mut bytes = [0; DATAGRAM_SIZE_MAX];
    bytes[..size_of::<Words>()].copy_from_slice(words.map(Time::to_le_bytes).as_flattened());
    bytes
}

fn receive_probe(socket: &UdpSocket) -> io::Result<(Option<Words>, SocketAddr)> {
    let mut bytes = [0; DATAGRAM_SIZE_MAX];
    let (size, sender) = socket.recv_from(&mut bytes)?;
    let words = std::array::from_fn(|index| Time::from_le_bytes(bytes.as_chunks().0[index]));
    Ok(((size == DATAGRAM_SIZE_MAX).then_some(words), sender))
}

/// The UDP port after those of the node's shards.
pub fn get_probe_address(configuration: &Configuration, node: &NodeConfiguration, ip: IpAddr) -> SocketAddr {
    SocketAddr::new(ip, node.address.port + configuration.cluster.get_shards_of(node.id).count() as u16)
}

/// Answers the probes of the hosts that `is_allowed` until the process exits. Returns the monotonic time of the last.
pub fn start_responder(
    address: SocketAddr,
    is_allowed: impl Fn(IpAddr) -> bool + Send + 'static,
) -> Result<Arc<AtomicI64>> {
    let socket =
        UdpSocket::bind(address).with_context(|| format!("cannot use the UDP address {address} for probes"))?;
    let answered_at = Arc::new(AtomicI64::new(0));
    let published = answered_at.clone();
    std::thread::Builder::new().name("probes".into()).spawn(move || {
        loop {
            if let Ok((Some([REQUEST, sent_at, purpose]), sender)) = receive_probe(&socket)
                && is_allowed(sender.ip())
            {
                let clock = read_system_clock();
                _ = socket.send_to(&encode_probe([ANSWER, sent_at, clock.now]), sender);
                if purpose != CLOCK_PROBE {
                    published.store(clock.monotonic, Relaxed);
                }
            }
        }
    })?;
    Ok(answered_at)
}

pub struct Prober(UdpSocket);

impl Prober {
    pub fn connect_socket(local: IpAddr, remote: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind((local, 0))?;
        socket.connect(remote)?;
        socket.set_read_timeout(Some(PROBE_TIMEOUT))?;
        Ok(Self(socket))
    }

    /// Otherwise a probe crosses a link with a small MTU in fragments.
    pub fn forbid_fragmentation(&self) -> io::Result<()> {
        Ok(match self.0.peer_addr()? {
            SocketAddr::V4(_) => sockopt::set_ip_mtu_discover(&self.0, Ipv4PathMtuDiscovery::DO),
            SocketAddr::V6(_) => sockopt::set_ipv6_mtu_discover(&self.0, Ipv6PathMtuDiscovery::DO),
        }?)
    }

    /// Returns the MTU of the route, or the smaller one that a router has reported, if the largest datagram exceeds it.
    pub fn find_insufficient_mtu(&self) -> Option<u32> {
        let (mtu, header_size) = match self.0.peer_addr().ok()? {
            SocketAddr::V4(_) => (sockopt::ip_mtu(&self.0), 28),
            SocketAddr::V6(_) => (sockopt::ipv6_mtu(&self.0), 48),
        };
        mtu.ok().filter(|&mtu| (mtu as usize) < DATAGRAM_SIZE_MAX + header_size)
    }

    /// Returns `None` if the probe or its answer is lost.
    pub fn send_probe(&self) -> Option<ProbeSample> {
        self.exchange_probe(0)
    }

    /// As [`Self::send_probe`], for a running node.
    pub fn send_clock_probe(&self) -> Option<ProbeSample> {
        self.exchange_probe(CLOCK_PROBE)
    }

    /// Sends probes for `duration` without waiting for their answers, so that an outage counts with its share of the time.
    /// They are `interval` plus the shortest round trip apart, which does not overload a slow link. That starts as
    /// `first_round_trip`.
    pub fn measure_link(
        &self,
        duration: Duration,
        interval: Duration,
        first_round_trip: Time,
    ) -> io::Result<LinkMeasurements> {
        let (unanswered_times, round_trip_min) = (Mutex::new(BTreeSet::new()), AtomicI64::new(first_round_trip));
        let (end, mut link) = (Instant::now() + duration, LinkMeasurements::default());
        let send_probes = || {
            while Instant::now() < end {
                let sent_at = read_system_clock().monotonic;
                unanswered_times.lock().insert(sent_at);
                _ = self.0.send(&encode_probe([REQUEST, sent_at, 0]));
                std::thread::sleep(interval + Duration::from_nanos(round_trip_min.load(Relaxed) as u64));
            }
        };
        std::thread::scope(|scope| {
            let (sender, mut sampled_at) = (std::thread::Builder::new().spawn_scoped(scope, send_probes)?, 0);
            loop {
                let is_sending = !sender.is_finished();
                match receive_probe(&self.0) {
                    Ok((Some([ANSWER, sent_at, peer_time]), _)) if unanswered_times.lock().remove(&sent_at) => {
                        let received = read_system_clock();
                        let round_trip = received.monotonic - sent_at;
                        round_trip_min.fetch_min(round_trip, Relaxed);
                        if sent_at < sampled_at {
                            link.overlapping_count += 1;
                            continue;
                        }
                        let clock_offset = peer_time.saturating_sub(received.now - round_trip / 2);
                        link.samples.push(ProbeSample { round_trip, clock_offset });
                        sampled_at = received.monotonic;
                    }
                    Err(_) if !is_sending => break,
                    _ => {}
                }
            }
            link.probe_count = link.samples.len() + link.overlapping_count + unanswered_times.lock().len();
            Ok(link)
        })
    }

    fn exchange_probe(&self, purpose: Time) -> Option<ProbeSample> {
        let sent = read_system_clock();
        self.0.send(&encode_probe([REQUEST, sent.monotonic, purpose])).ok()?;
        loop {
            if let (Some([ANSWER, sent_at, peer_time]), _) = receive_probe(&self.0).ok()?
                && sent_at == sent.monotonic
            {
                let round_trip = read_system_clock().monotonic - sent_at;
                return Some(ProbeSample {
                    round_trip,
                    clock_offset: peer_time.saturating_sub(sent.now + round_trip / 2),
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The responder sends each answer twice, except to the probes whose time of sending `is_lost`.
    fn measure_lost_share(is_lost: fn(Time) -> bool) -> f64 {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        std::thread::spawn(move || {
            while let Ok((Some([_, sent_at, _]), sender)) = receive_probe(&socket) {
                for _ in (0..2).filter(|_| !is_lost(sent_at)) {
                    _ = socket.send_to(&encode_probe([ANSWER, sent_at, 0]), sender);
                }
            }
        });
        let prober = Prober::connect_socket(address.ip(), address).unwrap();
        let link = prober.measure_link(Duration::from_secs(2), Duration::from_millis(1), 0).unwrap();
        link.count_lost_probes() as f64 / link.probe_count as f64
    }

    #[test]
    fn an_outage_of_a_link_counts_with_its_share_of_the_time() {
        let lost_share = measure_lost_share(|sent_at| sent_at % 500_000_000 < 200_000_000);
        assert!((0.15..0.85).contains(&lost_share), "lost_share={lost_share}, expected about 0.4");
    }
}
