//! Packs the messages of a visit into groups and datagrams, and sends them.

use crate::lane::Lane;
use crate::link::Sender;
use crate::receipts::ReceiptOutbox;
use crate::{Host, Node};
use quorumloop_protocol::{Settings, allocate_vector};
use quorumloop_wire::{
    DatagramBuffer, GroupWriter, Kind, Message, MessageGroup, PAYLOAD_SIZE_MAX, REPLICA_COUNT, ReplicaSet, Time,
};

/// A worker's unsent messages.
pub struct Outbox {
    writer: GroupWriter,
    /// Those of the writer's unfinished group.
    recipients: ReplicaSet,
    /// By recipient, in increasing order without `sender`.
    buffers: [DatagramBuffer; REPLICA_COUNT - 1],
    /// The replica index of this node in the visited shard.
    pub sender: usize,
    /// The buffers hold a vote that a peer's decision may be waiting for.
    pub is_urgent: bool,
    pub scratch: Vec<u8>,
    pub receipts: ReceiptOutbox,
}

fn push_group(buffers: &mut [DatagramBuffer], sender: usize, recipients: ReplicaSet, group: &[u8]) {
    recipients.iter().for_each(|peer| buffers[peer - usize::from(peer > sender)].push_message(Kind::Messages, group));
}

impl Outbox {
    pub fn new(settings: &Settings, shard_size: usize) -> Self {
        // Every loop can send its readings and a recovery round in one visit.
        let datagram_count = 64 + shard_size * (600 + settings.frame_layout.get_total_size()) / PAYLOAD_SIZE_MAX;
        Self {
            writer: GroupWriter::default(),
            recipients: ReplicaSet::EMPTY,
            buffers: std::array::from_fn(|_| DatagramBuffer::new(datagram_count)),
            sender: 0,
            is_urgent: false,
            scratch: allocate_vector(PAYLOAD_SIZE_MAX),
            receipts: ReceiptOutbox::new(settings, shard_size),
        }
    }

    fn finish_group(&mut self) {
        self.writer.finish_group(|group| push_group(&mut self.buffers, self.sender, self.recipients, group));
    }

    pub fn get_payloads(&mut self) -> impl Iterator<Item = &[u8]> {
        self.finish_group();
        self.buffers.iter().flat_map(|buffer| buffer.get_payloads().map(|(_, payload)| payload))
    }

    pub fn clear(&mut self) {
        self.finish_group();
        self.buffers.iter_mut().for_each(DatagramBuffer::clear);
        self.receipts.clear();
    }

    pub fn count_datagrams(&mut self, peer: usize) -> usize {
        self.finish_group();
        self.buffers[peer - usize::from(peer > self.sender)].get_datagram_count()
    }

    #[inline(always)]
    pub fn push_message(&mut self, recipients: ReplicaSet, message: &Message) {
        self.is_urgent |= message.body.get_ballot().is_some();
        if recipients != self.recipients {
            self.finish_group();
            self.recipients = recipients;
        }
        self.writer.push_message(message, |group| push_group(&mut self.buffers, self.sender, recipients, group));
    }

    #[inline]
    pub fn push_group(&mut self, recipients: ReplicaSet, group: &MessageGroup) {
        self.is_urgent |= group.get_messages().next().is_some_and(|message| message.body.get_ballot().is_some());
        self.finish_group();
        let header = group.encode_header();
        for peer in recipients.iter() {
            let buffer = &mut self.buffers[peer - usize::from(peer > self.sender)];
            if let Some(bytes) = buffer.reserve_message(Kind::Messages, header.len() + group.rows.len()) {
                bytes[..header.len()].copy_from_slice(&header);
                bytes[header.len()..].copy_from_slice(group.rows);
            }
        }
    }

    pub fn send_messages<State>(
        &mut self,
        node: &Node,
        lane: &Lane<State>,
        sender: &mut Sender,
        caused_at: Time,
        host: &mut dyn Host,
    ) {
        self.finish_group();
        self.is_urgent = false;
        for ((link_index, ..), buffer) in
            lane.get_replica_links().zip(&mut self.buffers).filter(|(_, buffer)| !buffer.is_empty())
        {
            sender.send_on_links(node, lane, buffer, caused_at, host, 1 << link_index);
        }
        self.receipts.send_receipts((node, lane), sender, caused_at, host);
    }
}
