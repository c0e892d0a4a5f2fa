//! Sends the datagrams that a fault adds to those of the engine.

use crate::links::{Route, delay_datagrams, impair_datagrams};
use fastrand::Rng;
use quorumloop_engine::{Host, Node};
use quorumloop_wire::{BatchBuilder, DatagramBuffer, GroupWriter, Kind, Message, NonceSequence, Time};

/// A certificate and 32 decisions for each loop of a small shard. The rest is dropped.
const DATAGRAM_COUNT_MAX: usize = 128;

pub struct ExtraTraffic {
    pub buffer: DatagramBuffer,
    pub batch: BatchBuilder,
    pub random: Rng,
    groups: GroupWriter,
    nonces: NonceSequence,
}

impl ExtraTraffic {
    /// Each instance in a node needs its own `index`.
    pub fn new(node: &Node, seed: u64, index: usize) -> Self {
        // The lower nonce streams belong to the engine's workers, their transports and their splitters.
        let stream = 384 + index as u64;
        Self {
            buffer: DatagramBuffer::new(DATAGRAM_COUNT_MAX),
            batch: BatchBuilder::default(),
            random: Rng::with_seed(seed ^ u64::from(node.get_id()) << 48 ^ stream << 32),
            groups: GroupWriter::default(),
            nonces: NonceSequence::new(node.nonce_seed.wrapping_add(u128::from(stream) << 64)),
        }
    }

    #[inline]
    pub fn push_message(&mut self, message: &Message) {
        self.groups.push_message(message, |group| self.buffer.push_message(Kind::Messages, group));
    }

    pub fn finish_group(&mut self) {
        self.groups.finish_group(|group| self.buffer.push_message(Kind::Messages, group));
    }

    /// Sends the buffer through the link faults of the shard's first loop, and empties it.
    pub fn send_buffer(&mut self, route: Route, host: &mut dyn Host) {
        self.send_copy(route, host);
        self.buffer.clear();
    }

    /// As [`Self::send_buffer`], but keeps the contents.
    pub fn send_copy(&mut self, route: Route, host: &mut dyn Host) {
        self.finish_group();
        if self.buffer.is_empty() {
            return;
        }
        let node = route.node;
        let first_loop = node.cluster.get_shard(route.header.shard).loops.start;
        let key = node.keyring.get_outgoing_key(route.peer);
        let datagrams = self.buffer.seal_datagrams(&route.header, key, &mut self.nonces);
        impair_datagrams(route, first_loop, &mut self.random, datagrams, host);
    }

    /// Sends the buffer after `delay`, whatever the link faults, and empties it.
    pub fn send_buffer_later(&mut self, route: Route, delay: Time, host: &mut dyn Host) {
        self.finish_group();
        let key = route.node.keyring.get_outgoing_key(route.peer);
        delay_datagrams(route, delay, self.buffer.seal_datagrams(&route.header, key, &mut self.nonces), host);
        self.buffer.clear();
    }
}
