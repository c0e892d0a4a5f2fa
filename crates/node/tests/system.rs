//! The node against the kernel: unreachable peers, links without offloads, and an inherited real-time policy.
//! Most tests need root, `ip` and `ethtool`, so they run only with `--ignored`.

use quorumloop_controller::Registry;
use quorumloop_engine::{Cluster, ExecutionMode, Host, Node, Poll, RECEIVE_SIZE_MAX, Timing, Worker, place_loops};
use quorumloop_node::{Network, Polling, RecordRings, Runtime, SEGMENTATION_RETRY_SEND_COUNT, Scheduling, SystemHost};
use quorumloop_wire::{DATAGRAM_SIZE_MAX, NodeId, SecretKey};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use std::net::SocketAddr;
use std::os::fd::AsFd;
use std::process::Command;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, RwLock};
use std::time::{Duration, Instant};

/// Replica nodes. Node `i` has the address 192.0.2.(i + 1).
const SENDER: NodeId = 0;
const HEALTHY_PEER: NodeId = 1;
const VANISHING_PEER: NodeId = 2;
const TIMEOUT: Duration = Duration::from_secs(10);

/// Until its `exec`, a child has a copy of the socket with which another test's `Network::open` checks that its port is free.
static SOCKET_LOCK: RwLock<()> = RwLock::new(());

fn run_command(command: &str) {
    let _guard = SOCKET_LOCK.read();
    let mut words = command.split(' ');
    let output = Command::new(words.next().unwrap()).args(words).output().expect(command);
    assert!(output.status.success(), "{command}: {}", String::from_utf8_lossy(&output.stderr));
}

fn create_node(node_id: NodeId) -> Node {
    create_node_with_workers(node_id, 1)
}

fn create_node_with_workers(node_id: NodeId, worker_count: usize) -> Node {
    let mut registry = Registry::default();
    quorumloop_inverter::register_controllers(&mut registry);
    let program = registry.get("droop").unwrap().program.clone();
    let shards = place_loops(1, 1, 1, &[0, 1, 2, 3], &vec![4; program.get_description().sources.len()], 5);
    let keys = [0, 1, 2, 3, 4, 5].map(|byte| SecretKey([byte; 32]));
    let (timing, public_keys) = (Timing::new(2_000_000, 200_000), keys.iter().map(SecretKey::derive_public_key));
    let cluster = Cluster::new([1; 16], program, timing, ExecutionMode::Eager, 8, shards, public_keys.collect());
    Node::new(Arc::new(cluster.unwrap()), node_id, &keys[usize::from(node_id)], worker_count, 0).unwrap()
}

/// Two network namespaces on a veth pair: one with the sender's address, and one with both peers'.
struct Hosts([String; 2]);

impl Hosts {
    fn create(test_name: &str) -> Self {
        let hosts =
            Self(["sender", "peers"].map(|side| format!("quorumloop-{}-{test_name}-{side}", std::process::id())));
        let [sender, peers] = &hosts.0;
        hosts.0.iter().for_each(|name| run_command(&format!("ip netns add {name}")));
        run_command(&format!("ip -n {sender} link add wire type veth peer name wire netns {peers}"));
        for (name, number) in [(sender, 1), (peers, 2), (peers, 3)] {
            run_command(&format!("ip -n {name} address add 192.0.2.{number}/24 dev wire"));
        }
        hosts.run_on_both("ip link set wire up");
        hosts
    }

    fn run_on_both(&self, command: &str) {
        self.0.iter().for_each(|name| run_command(&format!("ip netns exec {name} {command}")));
    }

    /// A socket stays in the namespace of the thread that opened it.
    fn open_network(&self, node_id: NodeId) -> Network {
        let namespace = std::fs::File::open(format!("/run/netns/{}", self.0[usize::from(node_id != SENDER)])).unwrap();
        let open_sockets = move || {
            move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Network)).unwrap();
            let addresses = [1, 2, 3, 4, 5, 6].map(|number| SocketAddr::from(([192, 0, 2, number], 7000)));
            Network::open(&create_node(node_id), &[addresses.into()]).unwrap()
        };
        let _guard = SOCKET_LOCK.write();
        std::thread::spawn(open_sockets).join().unwrap()
    }
}

impl Drop for Hosts {
    fn drop(&mut self) {
        let _guard = SOCKET_LOCK.read();
        self.0.iter().for_each(|name| _ = Command::new("ip").args(["netns", "delete", name]).status());
    }
}

/// Distinct full datagrams, and a short last one.
fn create_burst(datagram_count: usize) -> Vec<u8> {
    (0..datagram_count * DATAGRAM_SIZE_MAX - 1000).map(|index| (index % 251) as u8).collect()
}

/// Requires that `burst` arrives whole, in order and in the datagrams in which it was sent. Returns the number of
/// receptions: a segmented send crosses a veth pair in one piece.
#[track_caller]
fn transfer_burst(sender: &Network, peer_id: NodeId, peer: &Network, burst: &[u8]) -> usize {
    sender.send_datagrams(0, peer_id, burst);
    let mut reception_count = 0;
    let (mut expected, mut buffer, started_at) =
        (burst.chunks(DATAGRAM_SIZE_MAX), vec![0; RECEIVE_SIZE_MAX], Instant::now());
    while expected.len() > 0 {
        assert!(started_at.elapsed() < TIMEOUT, "{} datagrams did not arrive", expected.len());
        let Some(reception) = peer.receive_datagrams(0, SENDER, &mut buffer) else { continue };
        reception_count += 1;
        for datagram in buffer[..reception.size].chunks(reception.segment_size) {
            assert!(Some(datagram) == expected.next(), "a datagram of {} bytes differs", datagram.len());
        }
    }
    reception_count
}

#[test]
#[ignore = "needs root, for network namespaces"]
fn a_peer_whose_address_vanishes_costs_the_others_nothing() {
    let hosts = Hosts::create("arp");
    let [sender, healthy, vanishing] = [SENDER, HEALTHY_PEER, VANISHING_PEER].map(|id| hosts.open_network(id));
    let burst = create_burst(20);
    transfer_burst(&sender, VANISHING_PEER, &vanishing, &burst);

    // With this queue length, the datagrams that wait for ARP fill the socket's whole send buffer.
    run_command(&format!("ip -n {} ntable change name arp_cache dev wire queue 100000", hosts.0[0]));
    run_command(&format!("ip -n {} address delete 192.0.2.3/24 dev wire", hosts.0[1]));
    run_command(&format!("ip -n {} neighbour flush dev wire", hosts.0[0]));
    for _ in 0..500 {
        sender.send_datagrams(0, VANISHING_PEER, &burst);
        let error_count = sender.get_send_error_count();
        transfer_burst(&sender, HEALTHY_PEER, &healthy, &burst);
        assert_eq!(sender.get_send_error_count(), error_count);
    }
    assert!(sender.get_send_error_count() > 100, "the send buffer never filled, or a send blocked until it drained");
}

#[test]
#[ignore = "needs root, for network namespaces"]
fn the_largest_bursts_cross_a_link_without_offloads() {
    // At an MTU of 1,500 only older kernels refuse to segment. Below a datagram's size, all do.
    for (mtu, expected_error_counts) in [(1500, 0..=1), (1280, 1..=1)] {
        let hosts = Hosts::create(&format!("mtu{mtu}"));
        hosts.run_on_both(&format!("ip link set wire mtu {mtu}"));
        hosts.run_on_both("ethtool --offload wire tx off rx off sg off gso off gro off tx-udp-segmentation off");
        let [sender, peer] = [SENDER, HEALTHY_PEER].map(|id| hosts.open_network(id));
        // One send takes at most 44 datagrams.
        for datagram_count in [1, 44, 45, 64, 2, 64] {
            transfer_burst(&sender, HEALTHY_PEER, &peer, &create_burst(datagram_count));
        }
        let error_count = sender.get_send_error_count();
        assert!(expected_error_counts.contains(&error_count), "mtu={mtu}: error_count={error_count}");
    }
}

#[test]
#[ignore = "needs root, for network namespaces"]
fn segmentation_resumes_after_a_blackhole_route_and_after_a_small_mtu() {
    let hosts = Hosts::create("resume");
    let ([sender, peer], burst) = ([SENDER, HEALTHY_PEER].map(|id| hosts.open_network(id)), create_burst(20));
    let count_receptions = || transfer_burst(&sender, HEALTHY_PEER, &peer, &burst);
    assert_eq!(count_receptions(), 1);

    // A send over this route fails with EINVAL.
    run_command(&format!("ip -n {} route add blackhole 192.0.2.2", hosts.0[0]));
    sender.send_datagrams(0, HEALTHY_PEER, &burst);
    assert_eq!(sender.get_send_error_count(), 1);
    run_command(&format!("ip -n {} route delete blackhole 192.0.2.2", hosts.0[0]));
    assert_eq!(count_receptions(), 1);

    hosts.run_on_both("ip link set wire mtu 1280");
    assert_eq!(count_receptions(), 20);
    hosts.run_on_both("ip link set wire mtu 1500");
    (0..SEGMENTATION_RETRY_SEND_COUNT).for_each(|_| assert_eq!(count_receptions(), 20));
    assert_eq!(count_receptions(), 1);
}

/// Reports its thread's id once.
struct IdleWorker(Option<Sender<rustix::process::Pid>>);

impl Worker for IdleWorker {
    fn poll(&mut self, _: &mut dyn Host) -> Poll {
        self.0.take().map(|sender| sender.send(rustix::thread::gettid()));
        Poll::Idle { wake_at: i64::MAX, is_throttled: false }
    }
}

#[test]
#[ignore = "needs root, for real-time priority"]
fn a_busy_worker_leaves_an_inherited_real_time_policy_that_would_be_throttled() {
    let (hosts, node) = (Hosts::create("policy"), create_node(SENDER));
    let rings = RecordRings::create(&node.cluster, SENDER).unwrap();
    let host = SystemHost::new(&node, hosts.open_network(SENDER), rings).unwrap();
    run_command(&format!("chrt --fifo --pid 1 {}", rustix::thread::gettid().as_raw_pid()));
    for (polling, expected_report, expected_policy) in [
        (Polling::Sleep, "sleep polling, real-time priority", "SCHED_FIFO"),
        (Polling::Busy, "busy polling, normal priority", "SCHED_OTHER"),
    ] {
        let ((sender, thread_ids), scheduling) =
            (channel(), Scheduling { polling, cores: Vec::new(), is_real_time: false });
        let runtime = Runtime::start_workers(&host, vec![Box::new(IdleWorker(Some(sender)))], &scheduling).unwrap();
        let thread_id = thread_ids.recv().unwrap().as_raw_pid().to_string();
        let _guard = SOCKET_LOCK.read();
        let policy = String::from_utf8(Command::new("chrt").args(["--pid", &thread_id]).output().unwrap().stdout);
        assert!(policy.as_ref().unwrap().contains(expected_policy), "{policy:?}");
        assert_eq!(runtime.policy, expected_report);
    }
}

#[test]
fn only_a_busy_worker_gets_the_lowest_nice_value() {
    let (hosts, node) = (Hosts::create("weight"), create_node(SENDER));
    let rings = RecordRings::create(&node.cluster, SENDER).unwrap();
    let host = SystemHost::new(&node, hosts.open_network(SENDER), rings).unwrap();
    let own_value = rustix::process::getpriority_process(None).unwrap();
    let is_permitted = std::thread::spawn(|| rustix::process::setpriority_process(None, -20).is_ok()).join().unwrap();
    let raised = if is_permitted { (-20, "high") } else { (own_value, "normal") };
    for (polling, is_real_time, (expected_value, expected_name)) in [
        (Polling::Busy, true, raised),
        (Polling::Busy, false, (own_value, "normal")),
        (Polling::Yield, true, (own_value, "normal")),
    ] {
        let ((sender, thread_ids), scheduling) = (channel(), Scheduling { polling, cores: Vec::new(), is_real_time });
        let runtime = Runtime::start_workers(&host, vec![Box::new(IdleWorker(Some(sender)))], &scheduling).unwrap();
        let values = [Some(thread_ids.recv().unwrap()), None].map(rustix::process::getpriority_process);
        assert_eq!(values, [Ok(expected_value), Ok(own_value)]);
        assert_eq!(runtime.policy, format!("{polling} polling, {expected_name} priority"));
    }
}

#[test]
fn a_link_without_an_address_receives_nothing() {
    let (local, mut addresses) = (get_loopback_address(7000), [SocketAddr::from(([0; 4], 1)); 6]);
    addresses[usize::from(SENDER)] = local;
    let network = Network::open(&create_node(SENDER), &[addresses.into()]).unwrap();
    let [stranger, peer] = [(); 2].map(|()| std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    let receive_sizes = || {
        Vec::from_iter(
            (1..6).filter_map(|peer| Some(network.receive_datagrams(0, peer, &mut [0; RECEIVE_SIZE_MAX])?.size)),
        )
    };
    let send_bytes = |socket: &std::net::UdpSocket, bytes: &[u8]| {
        socket.send_to(bytes, local).unwrap();
        let started_at = Instant::now();
        while network.poll_links(0) == 0 {
            assert!(started_at.elapsed() < TIMEOUT);
        }
    };
    send_bytes(&stranger, b"stranger");
    assert!(receive_sizes().is_empty());
    send_bytes(&stranger, b"stranger");
    (1..6).for_each(|node_id| network.move_peer(node_id, 0, peer.local_addr().unwrap()).unwrap());
    send_bytes(&peer, b"peer");
    assert_eq!(receive_sizes(), [4]);
}

/// During a change, a worker asks for the link of the last reply, which a worker of another generation may have sent.
#[test]
fn a_shard_of_another_generation_has_no_unsent_datagrams() {
    let addresses = [7300, 7301, 7302, 7303, 7304, 7305].map(get_loopback_address);
    let _guard = SOCKET_LOCK.write();
    assert!(!Network::open(&create_node(SENDER), &[addresses.into()]).unwrap().has_unsent_datagrams(
        1,
        HEALTHY_PEER,
        0
    ));
}

struct ClosureWorker<F>(F);

impl<F: FnMut(&mut dyn Host) -> Poll + Send> Worker for ClosureWorker<F> {
    fn poll(&mut self, host: &mut dyn Host) -> Poll {
        self.0(host)
    }
}

/// Returns the runtime, and a peer's socket that is connected to the node's only lane.
fn start_sleeping_workers(port: u16, workers: Vec<Box<dyn Worker>>) -> (Runtime, std::net::UdpSocket) {
    let (node, peer) =
        (create_node_with_workers(SENDER, workers.len()), std::net::UdpSocket::bind("127.0.0.1:0").unwrap());
    let mut addresses = [1, 2, 3, 4, 5, 6].map(|offset| get_loopback_address(port + offset));
    addresses[usize::from(HEALTHY_PEER)] = peer.local_addr().unwrap();
    peer.connect(addresses[usize::from(SENDER)]).unwrap();
    let rings = RecordRings::create(&node.cluster, SENDER).unwrap();
    let host = SystemHost::new(&node, Network::open(&node, &[addresses.into()]).unwrap(), rings).unwrap();
    let scheduling = Scheduling { polling: Polling::Sleep, cores: Vec::new(), is_real_time: false };
    (Runtime::start_workers(&host, workers, &scheduling).unwrap(), peer)
}

/// A loopback address per process keeps `port` free of other test runs.
fn get_loopback_address(port: u16) -> SocketAddr {
    let [_, high, middle, low] = (std::process::id() | 1 << 23).to_be_bytes();
    SocketAddr::from(([127, high, middle, low], port))
}

#[test]
fn unread_input_of_a_locked_lane_does_not_end_a_sleep() {
    let (sender, polls) = channel();
    let worker = ClosureWorker(move |_: &mut dyn Host| {
        _ = sender.send(Instant::now());
        Poll::Idle { wake_at: i64::MAX, is_throttled: true }
    });
    let (_runtime, peer) = start_sleeping_workers(7010, vec![Box::new(worker)]);
    peer.send(b"vote").unwrap();
    let sent_at = Instant::now();
    // Each full sleep lasts 50 ms, and load only makes it longer.
    let duration = polls.iter().filter(|&time| time > sent_at).nth(20).unwrap() - sent_at;
    assert!(duration > Duration::from_millis(200), "20 polls took {duration:?}");
}

#[test]
fn input_of_a_lane_that_was_taken_over_ends_a_sleep() {
    let (sender, receptions) = channel();
    let substitute = ClosureWorker(move |host: &mut dyn Host| {
        if host.poll_links(0) != 0 && host.receive_datagrams(0, HEALTHY_PEER, &mut [0; RECEIVE_SIZE_MAX]).is_some() {
            // The usual worker, which reads nothing, falls asleep meanwhile.
            std::thread::sleep(Duration::from_millis(1));
            _ = sender.send(());
        }
        Poll::Idle { wake_at: i64::MAX, is_throttled: false }
    });
    let (_runtime, peer) = start_sleeping_workers(7020, vec![Box::new(IdleWorker(None)), Box::new(substitute)]);
    let (started_at, mut prompt_count) = (Instant::now(), 0);
    // The timer of 50 ms cannot end 20 consecutive sleeps this soon.
    while prompt_count < 20 {
        assert!(started_at.elapsed() < TIMEOUT, "only the timer wakes the worker");
        let sent_at = Instant::now();
        peer.send(b"vote").unwrap();
        receptions.recv_timeout(TIMEOUT).unwrap();
        prompt_count = if sent_at.elapsed() < Duration::from_millis(40) { prompt_count + 1 } else { 0 };
    }
}
