//! Loss, delay, jitter and duplication, applied by the sender.

use crate::active_faults::ActiveFaults;
use crate::decoding::{decode_messages, decode_samples, get_statement_loop};
use crate::timing::draw_adversarial_delay;
use fastrand::Rng;
use quorumloop_engine::{Host, Node};
use quorumloop_scenario::{Fault, FaultKind, Link};
use quorumloop_wire::{
    DATAGRAM_SIZE_MAX, DatagramBuffer, GroupWriter, Header, Kind, LoopId, MerkleTree, NodeId, NonceSequence, ShardId,
    SignedBatch, Time, parse_datagram,
};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

/// Like a router, the queue drops what exceeds its capacity.
const DELAYED_COUNT_MAX: usize = 1 << 16;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct Delayed {
    /// Monotonic.
    pub due_at: Time,
    pub shard: ShardId,
    pub peer: NodeId,
    pub network: usize,
    pub datagrams: Vec<u8>,
}

/// Shared by a node's workers, so that a worker in a long step holds nothing back.
pub struct DelayQueue {
    queue: Mutex<BinaryHeap<Reverse<Delayed>>>,
    due_at: AtomicI64,
}

impl Default for DelayQueue {
    fn default() -> Self {
        Self { queue: Mutex::default(), due_at: Time::MAX.into() }
    }
}

impl DelayQueue {
    pub fn get_due_time(&self) -> Time {
        self.due_at.load(Relaxed)
    }

    fn push_delayed(&self, delayed: Delayed) {
        let mut queue = self.queue.lock().expect("a panic aborts the node");
        if queue.len() < DELAYED_COUNT_MAX {
            self.due_at.fetch_min(delayed.due_at, Relaxed);
            queue.push(Reverse(delayed));
        }
    }

    pub fn pop_due(&self, now: Time) -> Option<Delayed> {
        let mut queue = (now >= self.get_due_time()).then(|| self.queue.try_lock().ok())??;
        let delayed = queue.peek().is_some_and(|next| now >= next.0.due_at).then(|| queue.pop())??;
        self.due_at.store(queue.peek().map_or(Time::MAX, |next| next.0.due_at), Relaxed);
        Some(delayed.0)
    }
}

/// The destination and header of one send.
#[derive(Clone, Copy)]
pub struct Route<'a> {
    pub node: &'a Node,
    pub delay_queue: &'a DelayQueue,
    pub active: &'a ActiveFaults,
    pub peer: NodeId,
    pub header: Header,
}

impl<'a> Route<'a> {
    /// The faults that decide whether and when a datagram arrives.
    pub fn get_link_faults(self) -> impl Iterator<Item = &'a Fault> + Clone {
        self.active.0.iter().filter(move |fault| match &fault.kind {
            FaultKind::Link(link) => link.recipients.contains(&self.peer),
            kind => *kind == FaultKind::DelayVotes,
        })
    }

    fn get_loop_faults(self, loop_id: LoopId) -> impl Iterator<Item = &'a Fault> + Clone {
        self.get_link_faults().filter(move |fault| fault.loops.contains(loop_id))
    }

    pub fn has_same_link_faults(self, first_loop: LoopId, second_loop: LoopId) -> bool {
        self.get_link_faults().all(|fault| fault.loops.contains(first_loop) == fault.loops.contains(second_loop))
    }
}

/// Sends `datagrams` through each link fault of `loop_id` in turn.
pub fn impair_datagrams(route: Route, loop_id: LoopId, random: &mut Rng, datagrams: &[u8], host: &mut dyn Host) {
    let (node, faults) = (route.node, route.get_loop_faults(loop_id));
    let held_time = if faults.clone().any(|fault| fault.kind == FaultKind::DelayVotes) {
        draw_adversarial_delay(node.cluster.settings.timing, host.read_clock().now, random)
    } else {
        0
    };
    let links = faults.filter_map(|fault| if let FaultKind::Link(link) = &fault.kind { Some(link) } else { None });
    draw_deliveries(links, random, datagrams, |delay, random, datagrams| {
        send_on_networks(route, held_time + delay, random, datagrams, host)
    });
}

/// Sends `datagrams` after `delay`, through the faults of each network.
pub fn send_on_networks(route: Route, delay: Time, random: &mut Rng, datagrams: &[u8], host: &mut dyn Host) {
    for network in 0..route.node.network_count {
        let links = route.active.0.iter().filter_map(|fault| match &fault.kind {
            FaultKind::NetworkLink(index, link) if *index == network && link.recipients.contains(&route.peer) => {
                Some(link)
            }
            _ => None,
        });
        draw_deliveries(links, random, datagrams, |network_delay, _, datagrams| match delay + network_delay {
            0 => host.send_on_network(route.header.shard, route.peer, network, datagrams),
            delay => delay_on_network(route, network, delay, datagrams, host),
        });
    }
}

/// Passes each copy of `datagrams` that crosses all `links` to `deliver`, with its delay.
fn draw_deliveries<'a>(
    links: impl Iterator<Item = &'a Link> + Clone,
    random: &mut Rng,
    datagrams: &[u8],
    mut deliver: impl FnMut(Time, &mut Rng, &[u8]),
) {
    let is_random = links.clone().any(|link| link.loss > 0.0 || link.jitter > 0 || link.duplicate > 0.0);
    for datagrams in datagrams.chunks(if is_random { DATAGRAM_SIZE_MAX } else { usize::MAX }) {
        for _ in 0..1 + links.clone().filter(|link| random.f64() < link.duplicate).count() {
            if links.clone().any(|link| random.f64() < link.loss) {
                continue;
            }
            deliver(links.clone().map(|link| link.delay + random.i64(0..=link.jitter)).sum(), random, datagrams);
        }
    }
}

pub fn delay_datagrams(route: Route, delay: Time, datagrams: &[u8], host: &mut dyn Host) {
    (0..route.node.network_count).for_each(|network| delay_on_network(route, network, delay, datagrams, host));
}

fn delay_on_network(route: Route, network: usize, delay: Time, datagrams: &[u8], host: &mut dyn Host) {
    let (due_at, shard) = (host.read_clock().monotonic.saturating_add(delay), route.header.shard);
    route.delay_queue.push_delayed(Delayed { due_at, shard, peer: route.peer, network, datagrams: datagrams.into() });
    host.wake_workers();
}

/// If all `faults` name their loops and only lose datagrams, returns those that lose this send.
pub fn draw_lost_faults<'a>(
    faults: impl Iterator<Item = &'a Fault> + Clone,
    random: &mut Rng,
) -> Option<Vec<&'a Fault>> {
    let find_loss = |fault: &Fault| match &fault.kind {
        FaultKind::Link(link) if (link.delay, link.jitter, link.duplicate) == (0, 0, 0.0) => {
            fault.loops.0.as_ref().map(|_| link.loss)
        }
        _ => None,
    };
    let is_lost = |fault: &&Fault| find_loss(fault).is_some_and(|loss| random.f64() < loss);
    faults.clone().all(|fault| find_loss(fault).is_some()).then(|| faults.filter(is_lost).collect())
}

/// Takes some loops' parts out of datagrams, and seals them anew.
pub struct Splitter {
    buffer: DatagramBuffer,
    groups: GroupWriter,
    nonces: NonceSequence,
}

impl Splitter {
    pub fn new(node: &Node, worker_index: usize) -> Self {
        // The engine's workers use the nonce streams from 0, and their transports those from 128.
        let nonces = NonceSequence::new(node.nonce_seed.wrapping_add((256 + worker_index as u128) << 64));
        Self { buffer: DatagramBuffer::new(32 + 2 * node.get_shard_size_max()), groups: GroupWriter::default(), nonces }
    }

    pub fn select_loops(&mut self, route: Route, datagrams: &[u8], is_selected: impl Fn(LoopId) -> bool) -> &[u8] {
        self.buffer.clear();
        for (_, kind, payload) in
            datagrams.chunks(DATAGRAM_SIZE_MAX).filter_map(|datagram| parse_datagram(datagram).ok())
        {
            split_payload(kind, payload, &is_selected, &mut self.groups, &mut self.buffer);
        }
        let key = route.node.keyring.get_outgoing_key(route.peer);
        self.buffer.seal_datagrams(&route.header, key, &mut self.nonces)
    }
}

/// Copies the parts of `payload` whose loop `is_selected`. Signed statements keep their signature, with a new proof.
fn split_payload(
    kind: Kind,
    payload: &[u8],
    is_selected: impl Fn(LoopId) -> bool,
    groups: &mut GroupWriter,
    output: &mut DatagramBuffer,
) {
    let mut bytes = Vec::with_capacity(payload.len());
    match kind {
        Kind::Messages => {
            for message in decode_messages(payload).filter(|message| is_selected(message.loop_id)) {
                groups.push_message(&message, |group| output.push_message(kind, group));
            }
            groups.finish_group(|group| output.push_message(kind, group));
        }
        Kind::Frames | Kind::Feedback | Kind::Simulated | Kind::Receipts => decode_samples(payload)
            .filter(|sample| is_selected(sample.loop_id))
            .for_each(|sample| sample.encode(&mut bytes)),
        // It concerns the whole shard, so only a fault of all loops affects it.
        Kind::Clock => bytes.extend_from_slice(payload),
        Kind::Outputs | Kind::EarlyOutputs | Kind::Checkpoints => {
            let mut tree = MerkleTree::default();
            let Ok(batch) = SignedBatch::parse(payload).and_then(|batch| batch.compute_root(&mut tree).map(|_| batch))
            else {
                return;
            };
            let selection: Vec<bool> =
                batch.get_statements().map(|statement| is_selected(get_statement_loop(statement))).collect();
            let mut start = 0;
            for run in selection.chunk_by(|first, second| first == second) {
                if run[0] {
                    batch.select_range(start..start + run.len(), &tree, |part| part.encode(&mut bytes));
                    output.push_datagram(kind, &std::mem::take(&mut bytes));
                }
                start += run.len();
            }
        }
    }
    if !bytes.is_empty() {
        output.push_message(kind, &bytes);
    }
}
