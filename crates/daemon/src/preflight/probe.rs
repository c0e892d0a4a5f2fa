//! Measures round trips and clock offsets with UDP probes, which a running node and `preflight` both answer.
//!
//! A probe has the size of the largest datagram, so that it can test the MTU. An answer is no larger than its request, and
//! goes only to the configured hosts. Probes are not authenticated: they inform a person, and no node acts on them.

use anyhow::{Context, Result};
use quorumloop_configuration::Configuration;
use quorumloop_node::{bind_udp_socket, read_system_clock};
use quorumloop_wire::{DATAGRAM_SIZE_MAX, NodeId, Time};
use rustix::net::sockopt::{self, Ipv4PathMtuDiscovery, Ipv6PathMtuDiscovery};
use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicI64};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

const REQUEST: Time = Time::from_le_bytes(*b"QLPROBE?");
/// In a request's third word: a running node compares clocks, so `preflight` need not wait for the sender to finish.
const CLOCK_PROBE: Time = 1;
const ANSWER: Time = Time::from_le_bytes(*b"QLPROBE!");
const PROBE_TIMEOUT: Duration = Duration::from_millis(100);
/// This many lost probes in a row are an outage. Independent losses at the tolerated ratio rarely cause so many.
const OUTAGE_PROBE_COUNT_MIN: usize = 4;

/// A probe's first words: its type, the sender's monotonic time, and the responder's shared clock.
type Words = [Time; 3];

#[derive(Clone, Copy, Debug)]
pub struct ProbeSample {
    pub round_trip: Time,
    /// The peer's clock minus this host's, if both directions took equally long.
    pub clock_offset: Time,
}

#[derive(Default)]
pub struct LinkMeasurements {
    pub probe_count: usize,
    pub samples: Vec<ProbeSample>,
    /// The time from the first to the last lost probe of the longest outage, or 0.
    pub longest_gap: Time,
}

fn encode_probe(words: Words) -> [u8; DATAGRAM_SIZE_MAX] {
    let mut bytes = [0; DATAGRAM_SIZE_MAX];
    bytes[..size_of::<Words>()].copy_from_slice(words.map(Time::to_le_bytes).as_flattened());
    bytes
}

fn receive_probe(socket: &UdpSocket) -> io::Result<(Option<Words>, SocketAddr)> {
    let mut bytes = [0; DATAGRAM_SIZE_MAX];
    // Unlike `recv_from`, this does not panic at a shutdown, which has no sender.
    let (size, _, sender) = rustix::net::recvfrom(socket, &mut bytes, rustix::net::RecvFlags::empty())?;
    let sender = sender.ok_or(io::ErrorKind::NotConnected)?.try_into()?;
    let words = std::array::from_fn(|index| Time::from_le_bytes(bytes.as_chunks().0[index]));
    Ok(((size == DATAGRAM_SIZE_MAX).then_some(words), sender))
}

/// The UDP port after those of the node's shards, which start at `address`.
pub fn get_probe_address(configuration: &Configuration, node_id: NodeId, address: SocketAddr) -> SocketAddr {
    SocketAddr::new(address.ip(), address.port() + configuration.cluster.count_ports_of(node_id) as u16)
}

pub struct Responder {
    /// The monotonic time of the last probe.
    pub answered_at: Arc<AtomicI64>,
    is_stopping: Arc<AtomicBool>,
    /// One for each network.
    threads: Vec<(Arc<UdpSocket>, JoinHandle<()>)>,
}

impl Responder {
    /// Returns once its ports are free.
    pub fn stop_thread(self) {
        self.is_stopping.store(true, SeqCst);
        for (socket, thread) in self.threads {
            // It fails for a socket that is not connected, but still ends the wait for a datagram.
            _ = rustix::net::shutdown(&*socket, rustix::net::Shutdown::Read);
            _ = thread.join();
        }
    }
}

/// Answers the probes of the hosts that `is_allowed`, until it is stopped or the process exits.
pub fn start_responder(
    addresses: &[SocketAddr],
    is_allowed: impl Fn(IpAddr) -> bool + Send + Sync + 'static,
) -> Result<Responder> {
    let bind_socket = |&address: &SocketAddr| {
        let socket = bind_udp_socket(address, addresses.len() > 1).map(Arc::new);
        socket.with_context(|| format!("cannot use the UDP address {address} for probes"))
    };
    let sockets = addresses.iter().map(bind_socket).collect::<Result<Vec<_>>>()?;
    let (answered_at, is_stopping) = (Arc::<AtomicI64>::default(), Arc::<AtomicBool>::default());
    let (is_allowed, mut threads) = (Arc::new(is_allowed), Vec::new());
    for socket in sockets {
        let shared = (socket.clone(), answered_at.clone(), is_stopping.clone(), is_allowed.clone());
        let thread = std::thread::Builder::new().name("probes".into()).spawn(move || {
            let (socket, published, is_stopping, is_allowed) = shared;
            while !is_stopping.load(SeqCst) {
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
        threads.push((socket, thread));
    }
    Ok(Responder { answered_at, is_stopping, threads })
}

/// `sent_times` identify the probes, in order. `samples` has the answered ones, by that time.
fn summarize_probes(sent_times: &[Time], samples: &BTreeMap<Time, ProbeSample>) -> LinkMeasurements {
    let lost_runs = sent_times.split(|sent_at| samples.contains_key(sent_at));
    let outages = lost_runs.filter(|run| run.len() >= OUTAGE_PROBE_COUNT_MIN);
    LinkMeasurements {
        probe_count: sent_times.len(),
        samples: sent_times.iter().filter_map(|sent_at| samples.get(sent_at).copied()).collect(),
        longest_gap: outages.map(|run| run[run.len() - 1] - run[0]).max().unwrap_or(0),
    }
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

    /// Sends probes for `duration` without waiting for their answers, so that an outage loses all that fall in it. They are
    /// `interval` plus the shortest round trip apart, so that they overload neither the link nor the peer.
    pub fn measure_link(&self, duration: Duration, interval: Duration) -> LinkMeasurements {
        let (end, shortest_round_trip) = (Instant::now() + duration, AtomicI64::new(Time::MAX));
        let send_probes = || {
            let mut sent_times = Vec::new();
            while Instant::now() < end {
                let sent_at = read_system_clock().monotonic;
                _ = self.0.send(&encode_probe([REQUEST, sent_at, 0]));
                sent_times.push(sent_at);
                std::thread::sleep(interval);
                let round_trip = Some(shortest_round_trip.load(Relaxed)).filter(|&time| time != Time::MAX);
                std::thread::sleep(Duration::from_nanos(round_trip.unwrap_or(0).max(0) as u64));
            }
            // For the last answers.
            std::thread::sleep(PROBE_TIMEOUT);
            sent_times
        };
        std::thread::scope(|scope| {
            let (sender, mut samples) = (scope.spawn(send_probes), BTreeMap::new());
            loop {
                match self.receive_answer() {
                    Ok((sent_at, sample)) => {
                        shortest_round_trip.fetch_min(sample.round_trip, Relaxed);
                        samples.entry(sent_at).or_insert(sample);
                    }
                    Err(_) if sender.is_finished() => break,
                    Err(_) => {}
                }
            }
            summarize_probes(&sender.join().expect("sending does not panic"), &samples)
        })
    }

    /// Returns the monotonic time at which the probe was sent, and its sample.
    fn receive_answer(&self) -> io::Result<(Time, ProbeSample)> {
        loop {
            if let (Some([ANSWER, sent_at, peer_time]), _) = receive_probe(&self.0)? {
                let clock = read_system_clock();
                let round_trip = clock.monotonic.saturating_sub(sent_at);
                let clock_offset = peer_time.saturating_sub(clock.now.saturating_sub(round_trip / 2));
                return Ok((sent_at, ProbeSample { round_trip, clock_offset }));
            }
        }
    }

    fn exchange_probe(&self, purpose: Time) -> Option<ProbeSample> {
        let sent_at = read_system_clock().monotonic;
        self.0.send(&encode_probe([REQUEST, sent_at, purpose])).ok()?;
        std::iter::from_fn(|| self.receive_answer().ok()).find_map(|(time, sample)| (time == sent_at).then_some(sample))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The responder answers each probe after `get_delay` of its time of sending, or else never.
    fn measure_test_link(get_delay: fn(Time) -> Option<Duration>) -> LinkMeasurements {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        std::thread::spawn(move || {
            while let Ok((Some([_, sent_at, _]), sender)) = receive_probe(&socket) {
                if let Some(delay) = get_delay(sent_at) {
                    let socket = socket.try_clone().unwrap();
                    std::thread::spawn(move || {
                        std::thread::sleep(delay);
                        _ = socket.send_to(&encode_probe([ANSWER, sent_at, 0]), sender);
                    });
                }
            }
        });
        let prober = Prober::connect_socket(address.ip(), address).unwrap();
        prober.measure_link(Duration::from_secs(2), Duration::from_millis(1))
    }

    #[test]
    fn an_outage_of_a_link_counts_with_its_share_of_the_time() {
        let link = measure_test_link(|sent_at| (sent_at % 1_000_000_000 >= 600_000_000).then_some(Duration::ZERO));
        let lost_share = 1.0 - link.samples.len() as f64 / link.probe_count as f64;
        assert!((0.15..0.95).contains(&lost_share), "lost_share={lost_share}, expected about 0.6");
    }

    #[test]
    fn a_probe_that_is_delayed_without_delaying_later_ones_is_a_sample() {
        let link =
            measure_test_link(|sent_at| Some(Duration::from_millis(if sent_at / 1000 % 3 == 0 { 30 } else { 0 })));
        let slow_count = link.samples.iter().filter(|sample| sample.round_trip >= 30_000_000).count();
        assert!(20 * slow_count > link.samples.len(), "slow_count={slow_count} of {}", link.samples.len());
    }

    #[test]
    fn an_outage_of_150_ms_is_the_longest_gap() {
        let link = measure_test_link(|sent_at| (sent_at % 500_000_000 >= 150_000_000).then_some(Duration::ZERO));
        assert!(link.longest_gap >= 100_000_000, "longest_gap={}", link.longest_gap);
    }

    #[test]
    fn only_four_or_more_lost_probes_in_a_row_are_an_outage() {
        let measure_gap = |lost_count: Time| {
            let answered_times = (0..900).filter(|sent_at| !(450..450 + lost_count).contains(sent_at));
            let samples = answered_times.map(|sent_at| (sent_at, ProbeSample { round_trip: 0, clock_offset: 0 }));
            summarize_probes(&Vec::from_iter(0..900), &samples.collect()).longest_gap
        };
        assert_eq!([0, 1, 3, 4, 100].map(measure_gap), [0, 0, 0, 3, 99]);
    }
}
