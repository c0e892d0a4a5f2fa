//! Rewrites what faulty replicas send.

use super::{Flood, Lie, Scenario};
use crate::mask::{BLOCK_SIZE, Mask, filter_loops, iterate_loops};
use crate::message::{Message, MessageHeader, MessageType, Outbox};
use crate::settings::{BUDGET_PER_LOOP, BUDGET_PER_SHARD, DATAGRAM_CHARGE, LOOP_CHARGE, MESSAGE_CHARGE};
use crate::status::Status;
use crate::value::{DECIDED, Value, Vote};
use fastrand::Rng;
use quorumloop_wire::{Body, Kind, Period, REPLICA_COUNT, Reader, SignedBatch};
use zerocopy::{FromBytes, FromZeros, IntoBytes};

pub struct Adversary {
    scenario: Scenario,
    rng: Rng,
    /// By loop and replica: the last value that it prepared.
    prepared_values: Vec<[Value; REPLICA_COUNT]>,
    /// A datagram of the checkpoints that replica 0 has just signed.
    pub checkpoints: Option<Vec<u8>>,
    pub outbox: Outbox,
    /// The period of the measurement, while loops may be stalled.
    pub stall_period: Option<Period>,
}

impl Adversary {
    pub fn new(scenario: &Scenario) -> Self {
        Self {
            scenario: *scenario,
            rng: Rng::with_seed(!scenario.seed),
            prepared_values: vec![[Value::create_empty(0); _]; scenario.loop_count],
            checkpoints: None,
            outbox: Outbox::new(64 + 8 * scenario.loop_count),
            stall_period: None,
        }
    }

    fn is_dropped(&self, sender: usize, loop_index: usize, is_commit: bool) -> bool {
        let stall_start = (self.scenario.find_stall_start)(loop_index).filter(|_| sender >= 2);
        stall_start.is_some() && self.stall_period >= stall_start
            || is_commit && self.scenario.lie == Lie::Quiet && (self.scenario.find_liar)(loop_index) == Some(sender)
    }

    pub fn rewrite_old_messages(&mut self, sender: usize, payload: &[u8]) {
        let reader = &mut Reader::new(payload);
        while !reader.is_empty() {
            let bytes = reader.get_remainder();
            let message = quorumloop_wire::Message::decode(reader).expect("the old core sends valid messages");
            let is_commit =
                matches!(message.body, Body::Commit(..) | Body::ShortCommit | Body::Decided(_) | Body::Logged(_));
            if !self.is_dropped(sender, message.loop_id as usize, is_commit) {
                let bytes = &bytes[..bytes.len() - reader.get_remainder().len()];
                self.outbox.finish_datagrams().push_message(Kind::Messages, bytes);
            }
        }
    }

    pub fn rewrite_messages(&mut self, sender: usize, recipient: usize, payload: &[u8]) {
        for message in Message::parse_all(payload) {
            let (header, mut rows) = (message.header, [&[][..]; BLOCK_SIZE]);
            let first_loop = usize::from(header.block) * BLOCK_SIZE;
            let is_commit = matches!(header.message_type, MessageType::Commit | MessageType::ImplicitCommit);
            let mut mask: Mask = 0;
            for (index, row) in message.get_rows() {
                let loop_index = first_loop + index;
                rows[index] = row;
                if header.message_type == MessageType::Prepare {
                    self.prepared_values[loop_index][sender] = Value::read_from_bytes(row).expect("the row is a value");
                }
                let is_liar =
                    self.scenario.lie == Lie::Equivocation && (self.scenario.find_liar)(loop_index) == Some(sender);
                if is_liar && self.rng.u8(..4) > 0 {
                    self.forge_messages(MessageHeader { mask: (1 << index).into(), ..header }, loop_index, recipient);
                } else if !self.is_dropped(sender, loop_index, is_commit) {
                    mask |= 1 << index;
                }
            }
            self.outbox.push_message(MessageHeader { mask: mask.into(), ..header }, |index| rows[index]);
        }
    }

    /// Replaces one loop's part of a message by votes for a value of the recipient, of another replica, or of none.
    fn forge_messages(&mut self, header: MessageHeader, loop_index: usize, recipient: usize) {
        let (rng, values) = (&mut self.rng, &self.prepared_values[loop_index]);
        let mut value = values[if rng.bool() { recipient } else { rng.usize(..REPLICA_COUNT) }];
        match rng.u8(..12) {
            0 => value.frames[0][0] ^= 1,
            1 => value.frames[1] = values[rng.usize(..REPLICA_COUNT)].frames[1],
            2 | 3 => return,
            _ => {}
        }
        let ballot = header.ballot.get();
        match header.message_type {
            MessageType::Prepare | MessageType::Commit | MessageType::ImplicitCommit => {
                self.outbox.push_message(header, |_| value.as_bytes());
                let message_type = if rng.bool() { MessageType::Commit } else { MessageType::ImplicitCommit };
                let ballot = if rng.bool() { ballot } else { DECIDED }.into();
                let mask = filter_loops(header.mask.get(), |_| rng.bool()).into();
                self.outbox.push_message(MessageHeader { message_type, ballot, mask, ..header }, |_| value.as_bytes());
            }
            MessageType::Status => {
                let mut status = Status::new_zeroed();
                status.reset(&value);
                if rng.bool() {
                    let ballot = if rng.bool() { 0 } else { ballot - rng.i64(0..3) };
                    status.record_prepare(ballot, &value);
                    status.record_commit(Vote { ballot: ballot.into(), value });
                }
                self.outbox.push_message(header, |_| status.get_encoding());
            }
            _ => self.outbox.push_message(header, |_| &[7; crate::settings::ROW_SIZE]),
        }
    }

    /// Writes more copies of `payload` than the budget admits, each with another signature.
    pub fn write_invalid_signatures(&mut self, payload: &[u8]) {
        let batch = SignedBatch::parse(payload).expect("a replica sends valid batches");
        let (mut payload, offset) = (payload.to_vec(), 4 + batch.get_statements().flatten().count());
        for _ in 0..2 + self.scenario.loop_count / 64 {
            payload[offset + 32] = self.rng.u8(..);
            self.outbox.finish_datagrams().push_datagram(Kind::Checkpoints, &payload);
        }
    }

    /// Writes to the outbox one of `part_count` equal parts of a period's budget.
    pub fn write_flood(&mut self, flood: Flood, period: Period, part_count: usize) {
        let loop_count = self.scenario.loop_count;
        let budget = (BUDGET_PER_LOOP * loop_count + BUDGET_PER_SHARD) / part_count;
        let (mut charge, mut status) = (0, Status::new_zeroed());
        while charge < budget {
            let block = self.rng.usize(..loop_count.div_ceil(BLOCK_SIZE)) as u16;
            let create_header =
                |message_type, age, ballot| MessageHeader::new(message_type, block, period - age, ballot, Mask::MAX);
            let header = match flood {
                Flood::Masks | Flood::Datagrams => create_header(MessageType::NoStatus, 1, period),
                Flood::LaterSlots => create_header(MessageType::NoStatus, 0, period),
                Flood::Statuses => create_header(MessageType::Status, 1, period),
                Flood::Fetches => create_header(MessageType::Fetch, 8, 0),
                Flood::Signatures => return,
            };
            status.reset(&Value::create_empty(period));
            self.outbox.push_message(header, |_| status.get_encoding());
            let row_count = if header.has_rows() { iterate_loops(header.mask.get()).count() } else { 0 };
            charge += MESSAGE_CHARGE
                + LOOP_CHARGE * BLOCK_SIZE
                + size_of::<MessageHeader>()
                + row_count * status.get_encoding().len();
            if flood == Flood::Datagrams {
                self.outbox.finish_datagrams();
                charge += DATAGRAM_CHARGE;
            }
        }
    }
}
