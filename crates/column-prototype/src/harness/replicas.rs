//! Both cores behind one interface. Each copies what it receives and what it sends once, as a socket would.

use super::{Core, Scenario, Transmission};
use crate::settings::{HOP_NS, PERIOD_NS};
use crate::shard::{ACTUATOR, Effects, SENSOR, Shard};
use crate::value::Value;
use quorumloop_controller::Program;
use quorumloop_engine::{
    Clock, Cluster, ExecutionMode, Host, LinkSet, Node, Poll, RECEIVE_SIZE_MAX, Reception, SHARD_SIZE_MAX, Timing,
    Worker, create_replica_workers, place_loops,
};
use quorumloop_wire::{DATAGRAM_SIZE_MAX, Keyring, LoopId, NodeId, Period, SecretKey, ShardId, Time};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

const SLOW_STEP_NS: Time = 300_000;
const REPLICAS: [NodeId; 4] = [0, 1, 2, 3];

pub fn create_keyring(node_id: NodeId) -> Keyring {
    let public_keys = (0..=ACTUATOR).map(|id| (id, SecretKey([id as u8; 32]).derive_public_key()));
    Keyring::new([1; 16], node_id, &SecretKey([node_id as u8; 32]), public_keys).expect("the keys are valid")
}

pub fn create_old_cluster(program: &Program, loop_count: usize) -> Arc<Cluster> {
    let shards = place_loops(loop_count, SHARD_SIZE_MAX, 1, &REPLICAS, &[SENSOR; 3], ACTUATOR);
    let keys = (0..=ACTUATOR).map(|id| SecretKey([id as u8; 32]).derive_public_key()).collect();
    let timing = Timing::new(PERIOD_NS, HOP_NS);
    let cluster = Cluster::new([1; 16], program.clone(), timing, ExecutionMode::Eager, 8, shards, keys);
    Arc::new(cluster.expect("the cluster is valid"))
}

/// What a replica has received and not read, and what it has sent and recorded since the harness last looked.
#[derive(Default)]
pub struct Ports {
    pub node_id: NodeId,
    pub now: Time,
    /// By shard and sender.
    pub inboxes: Vec<[VecDeque<Vec<u8>>; 6]>,
    pub bytes: Vec<u8>,
    /// Ranges of `bytes`.
    pub sends: Vec<(ShardId, NodeId, Range<usize>)>,
    pub old_records: Vec<Range<usize>>,
    pub decisions: Vec<(LoopId, Period, Value, u64)>,
    /// Freed outside the measured time.
    pub read_buffers: Vec<Vec<u8>>,
}

impl Ports {
    pub fn new(node_id: NodeId, now: Time, cluster: &Cluster) -> Self {
        Self { node_id, now, inboxes: vec![Default::default(); cluster.shards.len()], ..Self::default() }
    }

    pub fn store_arrival(&mut self, (shard, sender, _, bytes): Transmission) {
        self.inboxes[usize::from(shard)][usize::from(sender)].push_back(bytes);
    }

    pub fn clear_effects(&mut self) {
        self.bytes.clear();
        self.sends.clear();
        self.old_records.clear();
        self.decisions.clear();
        self.read_buffers.clear();
    }

    fn append_bytes(&mut self, bytes: &[u8]) -> Range<usize> {
        self.bytes.extend_from_slice(bytes);
        self.bytes.len() - bytes.len()..self.bytes.len()
    }
}

impl Host for Ports {
    fn read_clock(&mut self) -> Clock {
        Clock { now: self.now, monotonic: self.now }
    }

    fn poll_links(&mut self, shard: ShardId) -> LinkSet {
        let peers = [SENSOR].into_iter().chain(REPLICAS.into_iter().filter(|&id| id != self.node_id));
        let inboxes = &self.inboxes[usize::from(shard)];
        peers.enumerate().map(|(link, peer)| LinkSet::from(!inboxes[usize::from(peer)].is_empty()) << link).sum()
    }

    fn receive_datagrams(&mut self, shard: ShardId, peer: NodeId, buffer: &mut [u8]) -> Option<Reception> {
        let bytes = self.inboxes[usize::from(shard)][usize::from(peer)].pop_front()?;
        let size = bytes.len();
        buffer[..size].copy_from_slice(&bytes);
        self.read_buffers.push(bytes);
        Some(Reception { size, segment_size: DATAGRAM_SIZE_MAX })
    }

    fn send_datagrams(&mut self, shard: ShardId, peer: NodeId, datagrams: &[u8]) {
        let range = self.append_bytes(datagrams);
        self.sends.push((shard, peer, range));
    }

    fn record_block(&mut self, _: ShardId, block: &[u8]) {
        let range = self.append_bytes(block);
        self.old_records.push(range);
    }

    fn save_certificate(&mut self, _: LoopId, _: &[u8]) -> bool {
        true
    }
}

impl Effects for Ports {
    fn send_datagrams(&mut self, recipient: NodeId, datagrams: &[u8]) {
        Host::send_datagrams(self, 0, recipient, datagrams);
    }

    fn record_decision(&mut self, loop_id: LoopId, previous_period: Period, value: &Value, state_hash: u64) {
        self.decisions.push((loop_id, previous_period, *value, state_hash));
    }
}

pub enum Replica {
    Old(Box<dyn Worker>),
    Columns { shard: Box<Shard>, buffer: Vec<u8>, slow_step_at: Time },
}

impl Replica {
    pub fn new(scenario: &Scenario, cluster: &Arc<Cluster>, ports: &mut Ports) -> Self {
        let node_id = ports.node_id;
        if scenario.core == Core::Old {
            let node = Node::new(cluster.clone(), node_id, &SecretKey([node_id as u8; 32]), 1, 1);
            return Self::Old(create_replica_workers(node.expect("the keys are valid"), ports, |_| None).remove(0));
        }
        let Scenario { loop_count, switches, is_slow, .. } = *scenario;
        let shard =
            Shard::new(&cluster.program, create_keyring(node_id), loop_count, ports.now / PERIOD_NS, switches, is_slow);
        let slow_step_at = if (0..loop_count).any(is_slow) { ports.now + SLOW_STEP_NS } else { Time::MAX };
        Self::Columns { shard: Box::new(shard), buffer: vec![0; RECEIVE_SIZE_MAX], slow_step_at }
    }

    /// Returns the time of the next timer.
    pub fn poll_until_idle(&mut self, ports: &mut Ports) -> Time {
        match self {
            Self::Old(worker) => loop {
                if let Poll::Idle { wake_at, .. } = worker.poll(ports) {
                    return wake_at;
                }
            },
            Self::Columns { shard, buffer, slow_step_at } => {
                let wake_at = shard.set_clock(ports.now);
                for sender in (0..=SENSOR).rev() {
                    while let Some(Reception { size, segment_size }) = ports.receive_datagrams(0, sender, buffer) {
                        buffer[..size]
                            .chunks(segment_size)
                            .for_each(|datagram| shard.receive_datagram(sender, datagram));
                    }
                }
                if ports.now >= *slow_step_at {
                    *slow_step_at += SLOW_STEP_NS;
                    shard.execute_slow_step(ports);
                }
                shard.process_input(ports);
                wake_at.min(*slow_step_at)
            }
        }
    }
}
