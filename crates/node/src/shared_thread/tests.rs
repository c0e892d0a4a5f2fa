//! The tests pass the time to each call, and loopback delivers a datagram within its send, so nothing depends on the machine's load.

use super::*;
use crate::{Network, RecordRings};
use quorumloop_controller::Registry;
use quorumloop_engine::{Cluster, Device, ExecutionMode, Node, RECEIVE_SIZE_MAX, place_devices};
use quorumloop_wire::{LoopId, NodeId, SecretKey};
use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc::{Receiver, Sender, channel};

const TIMING: Timing = Timing::new(2_000_000, 200_000);
const START: Time = 1_000_000_000;
const TICK: Time = START + TIMING.period_ns;
/// The replicas are the nodes 0 to 3.
const SENSORS: [NodeId; 2] = [4, 5];
const ACTUATORS: [NodeId; 2] = [6, 7];
/// A [`TestWorker`] reads the link of the first replica at once, and that of the second in idle time.
const URGENT_PEER: NodeId = 0;
const SURPLUS_PEER: NodeId = 1;

/// The node, the worker, and the sender of the datagram that a poll has read.
type PollEvent = (NodeId, usize, Option<NodeId>);

struct TestWorker {
    node_id: NodeId,
    index: usize,
    events: Sender<PollEvent>,
}

impl Worker for TestWorker {
    fn poll(&mut self, host: &mut dyn Host) -> Poll {
        // The link to the other node of the device is the first one of an actuator node.
        let replica_links = host.poll_links(0) >> usize::from(ACTUATORS.contains(&self.node_id));
        let sender = [URGENT_PEER, SURPLUS_PEER].into_iter().find(|&peer| {
            replica_links >> peer & 1 == 1
                && (peer == URGENT_PEER || !host.defer_idle_work())
                && host.receive_datagrams(0, peer, &mut [0; RECEIVE_SIZE_MAX]).is_some()
        });
        self.events.send((self.node_id, self.index, sender)).unwrap();
        sender.map_or(Poll::Idle { wake_at: TICK, is_throttled: false }, |_| Poll::Busy)
    }
}

struct Fixture {
    threads: Vec<SharedThread>,
    addresses: Vec<SocketAddr>,
    replica_sockets: [UdpSocket; 2],
    events: Receiver<PollEvent>,
}

impl Fixture {
    /// Each node has one worker per thread, and has had its first poll.
    fn new(first_port: u16, thread_count: usize) -> Self {
        let mut registry = Registry::default();
        quorumloop_inverter::register_controllers(&mut registry);
        let program = registry.get("droop").unwrap().program.clone();
        let devices = [0, 1].map(|index| {
            let sources = vec![SENSORS[index]; program.get_description().sources.len()];
            Device::new(index as LoopId..index as LoopId + 1, sources, ACTUATORS[index])
        });
        let shards = place_devices(&devices, 2, 1, &[0, 1, 2, 3]);
        let keys = Vec::from_iter((0..8).map(|byte| SecretKey([byte; 32])));
        let public_keys = keys.iter().map(SecretKey::derive_public_key).collect();
        let cluster =
            Arc::new(Cluster::new([1; 16], program, TIMING, ExecutionMode::Eager, 8, shards, public_keys).unwrap());
        // A loopback address per process keeps the ports free of other test runs.
        let [_, high, middle, low] = (std::process::id() | 1 << 23).to_be_bytes();
        let addresses =
            Vec::from_iter((first_port..first_port + 8).map(|port| ([127, high, middle, low], port).into()));
        let (sender, events) = channel();
        let create_node = |node_id: NodeId| {
            let node = Node::new(cluster.clone(), node_id, &keys[usize::from(node_id)], thread_count, 0).unwrap();
            let network = Network::open(&node, std::slice::from_ref(&addresses)).unwrap();
            let host = SystemHost::new(&node, network, RecordRings::create(&cluster, node_id).unwrap()).unwrap();
            let create_worker =
                |index| -> Box<dyn Worker> { Box::new(TestWorker { node_id, index, events: sender.clone() }) };
            (host, (0..thread_count).map(create_worker).collect())
        };
        let threads =
            share_threads(SENSORS.into_iter().chain(ACTUATORS).map(create_node).collect(), thread_count).unwrap();
        let replica_sockets = [0, 1].map(|index| UdpSocket::bind(addresses[index]).unwrap());
        let mut fixture = Self { threads, addresses, replica_sockets, events };
        for Progress { heartbeat, sampling_at } in fixture.threads.iter().map(|thread| &**thread.progress) {
            [heartbeat, sampling_at].iter().for_each(|time| time.store(START, Relaxed));
        }
        (0..thread_count).for_each(|index| _ = fixture.poll_until_idle(index, START));
        fixture
    }

    fn send_datagram(&self, sender: NodeId, recipient: NodeId) {
        self.replica_sockets[usize::from(sender)].send_to(b"input", self.addresses[usize::from(recipient)]).unwrap();
    }

    fn poll_until_idle(&mut self, thread_index: usize, now: Time) -> Vec<PollEvent> {
        while self.threads[thread_index].poll_next_worker(now) {}
        self.events.try_iter().collect()
    }
}

/// Returns the recipient and the sender of each datagram that was read.
fn list_reads(events: Vec<PollEvent>) -> Vec<(NodeId, NodeId)> {
    events.into_iter().filter_map(|(node_id, _, sender)| Some((node_id, sender?))).collect()
}

#[test]
fn a_node_is_polled_only_for_its_input_or_its_timer() {
    let mut fixture = Fixture::new(7400, 1);
    assert_eq!(fixture.poll_until_idle(0, TICK - 2), []);
    // Both datagrams cause one event.
    (0..2).for_each(|_| fixture.send_datagram(URGENT_PEER, ACTUATORS[1]));
    let senders = [Some(URGENT_PEER), Some(URGENT_PEER), None];
    assert_eq!(fixture.poll_until_idle(0, TICK - 1), senders.map(|sender| (ACTUATORS[1], 0, sender)));
    assert!(fixture.threads[0].poll_next_worker(TICK));
    assert_eq!(fixture.events.try_recv(), Ok((SENSORS[0], 0, None)));
}

#[test]
fn feedback_and_surplus_input_wait_for_the_urgent_input_of_all_nodes() {
    let mut fixture = Fixture::new(7410, 1);
    let inputs = [(SENSORS[0], URGENT_PEER), (ACTUATORS[0], SURPLUS_PEER), (ACTUATORS[1], URGENT_PEER)];
    inputs.iter().for_each(|&(recipient, sender)| fixture.send_datagram(sender, recipient));
    assert_eq!(list_reads(fixture.poll_until_idle(0, START)), [inputs[2], inputs[0], inputs[1]]);
}

#[test]
fn a_flood_of_one_node_leaves_urgent_and_idle_time_to_the_others() {
    let mut fixture = Fixture::new(7420, 1);
    for sender in [URGENT_PEER, SURPLUS_PEER] {
        fixture.send_datagram(sender, ACTUATORS[1]);
        for now in START..START + 10 {
            (0..2).for_each(|_| fixture.send_datagram(SURPLUS_PEER, ACTUATORS[0]));
            assert!(fixture.threads[0].poll_next_worker(now + 10 * Time::from(sender)));
        }
        assert!(list_reads(fixture.events.try_iter().collect()).contains(&(ACTUATORS[1], sender)), "sender={sender}");
    }
}

#[test]
fn a_node_that_always_has_urgent_work_delays_a_later_one_by_its_share_at_most() {
    let mut fixture = Fixture::new(7450, 1);
    let (share, poll_duration) = (TIMING.period_ns / 4, 50_000);
    fixture.send_datagram(URGENT_PEER, ACTUATORS[1]);
    for now in (START..=START + share + 3 * poll_duration).step_by(poll_duration as usize) {
        fixture.send_datagram(URGENT_PEER, ACTUATORS[0]);
        assert!(fixture.threads[0].poll_next_worker(now));
    }
    let reads = list_reads(fixture.events.try_iter().collect());
    assert_eq!(reads[reads.len() - 2..], [(ACTUATORS[1], URGENT_PEER), (ACTUATORS[0], URGENT_PEER)]);
}

#[test]
fn a_standby_worker_is_polled_only_while_the_usual_thread_has_stalled() {
    let mut fixture = Fixture::new(7430, 2);
    let takeover_at = START + TIMING.delay_bound_ns;
    fixture.send_datagram(URGENT_PEER, ACTUATORS[0]);
    assert_eq!(fixture.poll_until_idle(1, takeover_at - 1), []);
    assert!(fixture.poll_until_idle(1, takeover_at).contains(&(ACTUATORS[0], 1, Some(URGENT_PEER))));
    fixture.send_datagram(URGENT_PEER, ACTUATORS[0]);
    let polled_at = takeover_at + TIMING.delay_bound_ns / POLL_INTERVAL_DIVISOR;
    assert_eq!(list_reads(fixture.poll_until_idle(1, polled_at)), [(ACTUATORS[0], URGENT_PEER)]);
    assert_eq!(list_reads(fixture.poll_until_idle(0, polled_at)), []);
    assert_eq!(fixture.poll_until_idle(1, polled_at + TIMING.delay_bound_ns - 1), []);
}

#[test]
fn a_standby_worker_samples_for_a_thread_that_is_running_but_late() {
    let mut fixture = Fixture::new(7440, 2);
    let late_at = TICK + TIMING.delay_bound_ns;
    fixture.threads[0].progress.heartbeat.store(late_at, Relaxed);
    let mut list_standby_polls = |now| {
        // A test worker's timer stays due, so the thread never becomes idle.
        fixture.threads[1].urgent_times[0] = Time::MAX;
        fixture.threads[1].poll_next_worker(now);
        Vec::from_iter(fixture.events.try_iter().filter(|&(_, worker_index, _)| worker_index == 1))
    };
    assert_eq!(list_standby_polls(late_at - 1), []);
    assert_eq!(list_standby_polls(late_at), [(SENSORS[0], 1, None)]);
}

#[test]
fn the_standby_workers_of_one_thread_are_on_all_others() {
    let node_indexes = (0..12).filter(|&index| select_thread(index, 0, 4) == 2);
    assert_eq!(Vec::from_iter(node_indexes.map(|index| select_thread(index, 1, 4))), [3, 0, 1]);
}

#[test]
fn a_worker_that_has_waited_for_a_period_precedes_those_with_a_higher_priority() {
    let times = [Time::MAX, 95, 90, 80];
    assert_eq!([70, 85].map(|starved_at| select_due_index(&times, 100, starved_at)), [Some(1), Some(3)]);
}
