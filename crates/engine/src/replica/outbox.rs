//! Packs the messages of a visit into datagrams, and sends them.

use crate::lane::Lane;
use crate::link::Sender;
use crate::{Host, Node, Role};
use quorumloop_protocol::{Settings, allocate_vector};
use quorumloop_wire::{Body, DatagramBuffer, Kind, Message, PAYLOAD_SIZE_MAX, REPLICA_COUNT, ReplicaSet, Time};

const PEER_COUNT: usize = REPLICA_COUNT - 1;

#[derive(Clone, Copy)]
enum Contents {
    Empty,
    /// Every message so far is for all peers, and is only in the buffer of this index, the sender's.
    Broadcast(usize),
    /// Each recipient's buffer has its own messages.
    Separate,
}

/// A worker's unsent messages.
pub struct Outbox {
    /// By replica index of the recipient.
    buffers: [DatagramBuffer; REPLICA_COUNT],
    contents: Contents,
    /// The buffers hold a vote that a peer's decision may be waiting for.
    pub is_urgent: bool,
    pub scratch: Vec<u8>,
}

impl Outbox {
    pub fn new(settings: &Settings, shard_size: usize) -> Self {
        // Every loop can send two observations and a recovery round in one visit.
        let datagram_count =
            32 + shard_size * (1 + (2 * settings.frame_layout.get_total_size()).div_ceil(PAYLOAD_SIZE_MAX));
        Self {
            buffers: std::array::from_fn(|_| DatagramBuffer::new(datagram_count)),
            contents: Contents::Empty,
            is_urgent: false,
            scratch: allocate_vector(PAYLOAD_SIZE_MAX),
        }
    }

    /// The number of datagrams that are addressed to `peer` separately.
    pub fn get_datagram_count(&self, peer: usize) -> usize {
        self.buffers[peer].get_datagram_count()
    }

    #[inline]
    pub fn push_message(&mut self, recipients: ReplicaSet, message: &Message) {
        self.is_urgent |=
            !matches!(message.body, Body::Decided(_) | Body::Contested | Body::Fetch(_) | Body::Report(_));
        self.scratch.clear();
        message.encode(&mut self.scratch);
        match self.contents {
            Contents::Broadcast(index) if recipients.len() == PEER_COUNT => {
                self.buffers[index].push_message(Kind::Messages, &self.scratch);
            }
            _ => self.push_encoded_message(recipients),
        }
    }

    fn push_encoded_message(&mut self, mut recipients: ReplicaSet) {
        match self.contents {
            Contents::Empty if recipients.len() == PEER_COUNT => {
                recipients = ReplicaSet::ALL.remove_replicas(recipients);
                self.contents = recipients.iter().next().map_or(Contents::Separate, Contents::Broadcast);
            }
            Contents::Broadcast(index) => self.copy_broadcast(index),
            _ => self.contents = Contents::Separate,
        }
        recipients.iter().for_each(|index| self.buffers[index].push_message(Kind::Messages, &self.scratch));
    }

    fn copy_broadcast(&mut self, index: usize) {
        for peer in ReplicaSet::ALL.remove_replica(index).iter() {
            let [broadcast, buffer] = self.buffers.get_disjoint_mut([index, peer]).expect("a peer is another replica");
            broadcast.get_payloads().for_each(|(kind, payload)| buffer.push_datagram(kind, payload));
        }
        self.buffers[index].clear();
        self.contents = Contents::Separate;
    }

    pub fn send_messages<State>(
        &mut self,
        node: &Node,
        lane: &Lane<State>,
        sender: &mut Sender,
        caused_at: Time,
        host: &mut dyn Host,
    ) {
        self.is_urgent = false;
        let is_broadcast = matches!(std::mem::replace(&mut self.contents, Contents::Empty), Contents::Broadcast(_));
        for (index, buffer) in self.buffers.iter_mut().enumerate() {
            let is_recipient = |role| matches!(role, Role::Replica(peer) if is_broadcast || peer == index);
            sender.send_buffer(node, lane, buffer, caused_at, host, is_recipient);
        }
    }
}
