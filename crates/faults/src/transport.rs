//! The path of a faulty node's datagrams: first its lies rewrite them, then its links delay or lose them.

use crate::Injector;
use crate::active_faults::ActiveFaults;
use crate::decoding::{decode_datagrams, decode_samples};
use crate::equivocation::Equivocator;
use crate::flood::Flooder;
use crate::forgery::Forger;
use crate::links::{Route, Splitter, draw_lost_faults, impair_datagrams, send_on_networks};
use crate::outgoing::Outgoing;
use crate::readings::get_divergence;
use fastrand::Rng;
use quorumloop_engine::{BlockWriter, Host, Node, Record, Role};
use quorumloop_scenario::{Fault, FaultKind};
use quorumloop_wire::{
    Body, DATAGRAM_SIZE_MAX, DatagramBuffer, GroupWriter, Header, Kind, LoopId, NodeId, NonceSequence, REPLICA_COUNT,
    ReplicaSet, Sample, ShardId, Time, parse_datagram,
};

const BUFFER_DATAGRAM_COUNT: usize = 256;

/// One worker's state for all faults of the transport.
pub struct Transport {
    random: Rng,
    nonces: NonceSequence,
    buffer: DatagramBuffer,
    scratch: Vec<u8>,
    groups: GroupWriter,
    block: BlockWriter,
    equivocator: Equivocator,
    pub forger: Forger,
    flooder: Flooder,
    splitter: Splitter,
}

impl Transport {
    pub fn new(node: &Node, seed: u64, worker_index: usize) -> Self {
        let stream = u64::from(node.get_id()) << 8 | worker_index as u64;
        Self {
            random: Rng::with_seed(seed.wrapping_mul(0x1_0000_01b3) ^ stream << 32),
            nonces: NonceSequence::new(node.nonce_seed.wrapping_add((128 + worker_index as u128) << 64)),
            buffer: DatagramBuffer::new(BUFFER_DATAGRAM_COUNT.min(32 + 8 * node.get_shard_size_max())),
            scratch: Vec::new(),
            groups: GroupWriter::default(),
            block: BlockWriter::new(0),
            equivocator: Equivocator::default(),
            forger: Forger::default(),
            flooder: Flooder::default(),
            splitter: Splitter::new(node, worker_index),
        }
    }

    pub fn send_datagrams(
        &mut self,
        injector: &Injector,
        active: &ActiveFaults,
        shard: ShardId,
        peer: NodeId,
        datagrams: &[u8],
        host: &mut dyn Host,
    ) {
        let (header, kind, _) = parse_datagram(datagrams).expect("the engine sends valid datagrams");
        if active.0.is_empty() {
            return host.send_datagrams(shard, peer, datagrams);
        }
        let route = injector.get_route(active, peer, header);
        let is_rewritten = active.has_kind_anywhere(|fault| match fault {
            FaultKind::DivergentSensor { .. } => kind == Kind::Frames,
            FaultKind::Equivocate { .. } => kind == Kind::Messages,
            FaultKind::FalseOutput => kind.has_votes(),
            FaultKind::FalseCheckpoint | FaultKind::Withhold | FaultKind::Omit(_) | FaultKind::Replay => {
                !matches!(kind, Kind::Clock | Kind::Receipts)
            }
            _ => false,
        });
        if !is_rewritten {
            return send_over_link(route, datagrams, &mut self.random, &mut self.splitter, host);
        }
        self.block.start_block(host.read_clock());
        self.rewrite_datagrams(injector, route, kind, datagrams, host);
        if let Some(block) = self.block.find_block() {
            host.record_block(shard, block);
        }
        if kind.has_votes() && active.has_kind_anywhere(|fault| *fault == FaultKind::FalseOutput) {
            // A copy under each replica's name, its own included, then the batch itself. Beside a focused liar, the names take turns.
            let shard = injector.node.cluster.get_shard(shard);
            let has_focus =
                |fault: &FaultKind| matches!(fault, FaultKind::Equivocate { focus_loop_count: Some(_), .. });
            let name_count = if active.has_kind_anywhere(has_focus) { 1 } else { REPLICA_COUNT };
            let period = injector.scenario.timing.get_period(header.caused_at) as usize;
            for &sender in shard.replicas.iter().cycle().skip(period % REPLICA_COUNT).take(name_count) {
                self.send_buffer(Route { header: Header { sender, ..route.header }, ..route }, host);
            }
        }
        self.send_buffer(route, host);
    }

    /// Empties the buffer, and borrows it separately from the [`Parts`] that write to it.
    fn start_buffer<'a>(&'a mut self, route: Route<'a>, host: &mut dyn Host) -> (Outgoing<'a>, Parts<'a>) {
        let Self { random, buffer, scratch, groups, block, equivocator, forger, flooder, .. } = self;
        let node = route.node;
        buffer.clear();
        let shard = node.cluster.get_shard(route.header.shard);
        let shift = node.timelines[usize::from(shard.id)].get_shift();
        let period = node.cluster.settings.timing.get_period(host.read_clock().now + shift);
        let outgoing =
            Outgoing { node, active: route.active, random, buffer, shard, peer: route.peer, period, scratch, groups };
        (outgoing, Parts { block, equivocator, forger, flooder })
    }

    /// All datagrams of one send have the same `kind`.
    fn rewrite_datagrams(
        &mut self,
        injector: &Injector,
        route: Route,
        kind: Kind,
        datagrams: &[u8],
        host: &mut dyn Host,
    ) {
        let (mut outgoing, parts) = self.start_buffer(route, host);
        let datagrams = datagrams.chunks(DATAGRAM_SIZE_MAX).filter_map(|datagram| parse_datagram(datagram).ok());
        let payloads = datagrams.map(|(_, _, payload)| payload);
        match kind {
            Kind::Frames => rewrite_frames(payloads.clone(), &mut outgoing, parts.block),
            Kind::Messages => {
                let mut store = injector.lock_claims(route.header.shard);
                parts.equivocator.rewrite_messages(payloads.clone(), store.as_deref_mut(), &mut outgoing);
            }
            _ => parts.forger.rewrite_batch(kind, payloads.clone(), &mut outgoing),
        }
        if route.active.has_kind_anywhere(|fault| *fault == FaultKind::Replay) {
            payloads.for_each(|payload| injector.replayer.replay_payload(kind, payload, &mut outgoing));
        }
    }

    /// Answers each `FETCH` with forgeries before any correct replica can answer. A `STATUS` gets them too, because a
    /// timely recovery ballot needs no `FETCH`.
    pub fn answer_fetches<'a>(
        &mut self,
        injector: &Injector,
        active: &ActiveFaults,
        shard: ShardId,
        peer: NodeId,
        datagrams: impl Iterator<Item = &'a [u8]>,
        host: &mut dyn Host,
    ) {
        let route = injector.create_route(active, shard, peer, host.read_clock().now);
        let (mut outgoing, parts) = self.start_buffer(route, host);
        for message in decode_datagrams(datagrams) {
            if matches!(message.body, Body::Fetch(_) | Body::Status(..))
                && active.has_kind(message.loop_id, &FaultKind::FalseCheckpoint)
            {
                parts.forger.answer_fetch(&message, &mut outgoing);
            }
        }
        self.send_buffer(route, host);
    }

    /// Sends this worker's share of a flood, and returns the monotonic time at which more is due.
    pub fn send_flood(&mut self, injector: &Injector, active: &ActiveFaults, host: &mut dyn Host) -> Time {
        let find_rate =
            |fault: &Fault| if let FaultKind::Flood { rate_per_s } = fault.kind { Some(rate_per_s) } else { None };
        let Some(rate_per_s) = active.0.iter().find_map(find_rate) else { return Time::MAX };
        let (node, clock) = (&injector.node, host.read_clock());
        for _ in 0..self.flooder.take_due_count(rate_per_s / node.worker_count as f64, clock.monotonic) {
            let Some(shard) = node.get_shards().nth(self.random.usize(..node.get_shards().count().max(1))) else {
                break;
            };
            let peers =
                shard.get_peers(node.get_id()).into_iter().filter(|&id| shard.find_role(id) != Some(Role::Sensor));
            let peer = self.random.choice(peers.collect::<Vec<_>>()).expect("a node has a peer that is no sensor node");
            let route = injector.create_route(active, shard.id, peer, clock.now);
            let (mut outgoing, parts) = self.start_buffer(route, host);
            parts.flooder.push_datagram(&mut outgoing);
            self.finish_group();
            let mut datagram = self
                .buffer
                .seal_datagrams(&route.header, node.keyring.get_outgoing_key(peer), &mut self.nonces)
                .to_vec();
            Flooder::damage_datagram(&mut datagram, &mut self.random);
            impair_datagrams(route, shard.loops.start, &mut self.random, &datagram, host);
        }
        self.flooder.get_due_time()
    }

    fn finish_group(&mut self) {
        self.groups.finish_group(|group| self.buffer.push_message(Kind::Messages, group));
    }

    fn send_buffer(&mut self, route: Route, host: &mut dyn Host) {
        self.finish_group();
        if !self.buffer.is_empty() {
            let key = route.node.keyring.get_outgoing_key(route.peer);
            let datagrams = self.buffer.seal_datagrams(&route.header, key, &mut self.nonces);
            send_over_link(route, datagrams, &mut self.random, &mut self.splitter, host);
        }
    }
}

/// Splits `datagrams` if their loops have different link faults.
fn send_over_link(route: Route, datagrams: &[u8], random: &mut Rng, splitter: &mut Splitter, host: &mut dyn Host) {
    let Route { node, header, .. } = route;
    let loops = node.cluster.get_shard(header.shard).loops.clone();
    let first_loop = loops.start;
    if route.get_link_faults().all(|fault| fault.loops.0.is_none())
        || loops.clone().all(|loop_id| route.has_same_link_faults(first_loop, loop_id))
    {
        return impair_datagrams(route, first_loop, random, datagrams, host);
    }
    // Mere loss leaves the other loops in their datagrams, and usually leaves the datagrams as they are.
    if let Some(lost) = draw_lost_faults(route.get_link_faults(), random) {
        let is_kept = |loop_id| !lost.iter().any(|fault| fault.loops.contains(loop_id));
        let kept = if lost.is_empty() { datagrams } else { splitter.select_loops(route, datagrams, is_kept) };
        return send_on_networks(route, 0, random, kept, host);
    }
    // The loops that have the same faults travel together.
    let is_first_of_group = |&id: &LoopId| !(first_loop..id).any(|earlier| route.has_same_link_faults(earlier, id));
    for loop_id in loops.filter(is_first_of_group) {
        let part = splitter.select_loops(route, datagrams, |other| route.has_same_link_faults(loop_id, other));
        impair_datagrams(route, loop_id, random, part, host);
    }
}

/// The state of each kind of fault.
struct Parts<'a> {
    block: &'a mut BlockWriter,
    equivocator: &'a mut Equivocator,
    forger: &'a mut Forger,
    flooder: &'a mut Flooder,
}

/// Gives each replica its own readings, and records them as sent.
fn rewrite_frames<'a>(payloads: impl Iterator<Item = &'a [u8]>, outgoing: &mut Outgoing, block: &mut BlockWriter) {
    let replica = outgoing.find_replica(outgoing.peer).expect("frames go to replicas");
    let (divergent_loops, recipients) = (outgoing.select_divergent_loops(), ReplicaSet::from_replica(replica));
    let mask = get_divergence(replica).to_le_bytes();
    for payload in payloads {
        // Changing a copy is faster than encoding each frame anew.
        payload.clone_into(outgoing.scratch);
        for sample in decode_samples(payload) {
            if divergent_loops[sample.source].contains(outgoing.get_loop_index(sample.loop_id)) {
                let offset = sample.values.as_ptr().addr() - payload.as_ptr().addr();
                let values = &mut outgoing.scratch[offset..][..sample.values.len()];
                values.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
                block.push_record(&Record::Frame { sample: Sample { values, ..sample }, recipients });
            }
        }
        outgoing.buffer.push_datagram(Kind::Frames, outgoing.scratch);
    }
}
