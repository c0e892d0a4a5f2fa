//! Resends old messages and votes, as they were or relabelled as new.

use crate::decoding::decode_messages;
use crate::outgoing::Outgoing;
use arrayvec::ArrayVec;
use fastrand::Rng;
use quorumloop_wire::{Body, Kind, Message, MessageGroup, NodeId, PAYLOAD_SIZE_MAX, ShardId, SlotId};
use std::collections::HashMap;
use std::sync::Mutex;

/// Payloads kept per link. A new one replaces a random old one, so their ages vary widely.
const HISTORY_SIZE: usize = 64;

type Entry = (Kind, ArrayVec<u8, PAYLOAD_SIZE_MAX>);

/// Shared by a node's workers. With one history each, memory would grow whenever a worker first serves another lane.
#[derive(Default)]
pub struct Replayer {
    histories: Mutex<HashMap<(ShardId, NodeId), Vec<Entry>>>,
}

impl Replayer {
    /// Stores `entry` in the history of `link`, and returns the one that it replaces.
    fn exchange_entry(&self, link: (ShardId, NodeId), entry: Entry, random: &mut Rng) -> Entry {
        let mut histories = self.histories.lock().expect("a panic aborts the node");
        let history = histories.entry(link).or_insert_with(|| Vec::with_capacity(HISTORY_SIZE));
        if history.len() < HISTORY_SIZE {
            history.push(entry.clone());
        }
        let index = random.usize(..history.len());
        std::mem::replace(&mut history[index], entry)
    }

    /// Remembers `payload`, and sends an older one of the same link, both unchanged and relabelled.
    pub fn replay_payload(&self, kind: Kind, payload: &[u8], outgoing: &mut Outgoing) {
        let entry = (kind, payload.try_into().expect("a datagram's payload is at most PAYLOAD_SIZE_MAX"));
        let (old_kind, mut old_payload) =
            self.exchange_entry((outgoing.shard.id, outgoing.peer), entry, outgoing.random);
        let current = decode_messages(payload).next().filter(|_| kind == Kind::Messages);
        outgoing.buffer.push_datagram(old_kind, &old_payload);
        match (old_kind, current) {
            (Kind::Messages, Some(current)) => {
                MessageGroup::decode_all(&old_payload)
                    .for_each(|old| push_relabelled_group(old, current.slot, outgoing));
            }
            (Kind::Outputs | Kind::EarlyOutputs, _) => {
                // The period of the first statement, which its signature then no longer covers.
                old_payload[15..23].copy_from_slice(&outgoing.period.to_le_bytes());
                outgoing.buffer.push_datagram(old_kind, &old_payload);
            }
            _ => {}
        }
    }
}

/// Moves `old` to random loops, to the current or the next slot, and to the current period.
fn push_relabelled_group(old: MessageGroup, current: SlotId, outgoing: &mut Outgoing) {
    let loops = outgoing.shard.loops.clone();
    let loop_offset = outgoing.random.u32(0..loops.end - loops.start);
    let slot = SlotId { previous_period: current.previous_period + outgoing.random.i64(0..2), ..current };
    for Message { loop_id, mut body, .. } in old.get_messages() {
        match &mut body {
            Body::Observed(digest) => digest.period = outgoing.period,
            Body::Readings(input) | Body::Logged(input) => input.period = outgoing.period,
            Body::Prepare(_, value) | Body::Commit(_, value) | Body::Decided(value) => value.period = outgoing.period,
            _ => {}
        }
        let loop_id = loops.start + (loop_id + loop_offset) % (loops.end - loops.start);
        outgoing.push_message(&Message { loop_id, slot, body });
    }
}
