//! Resends old messages and votes, as they were or relabelled as new.

use super::transport::{Outgoing, decode_messages};
use quorumloop_wire::{Body, Kind, Message, NodeId, ShardId};
use std::collections::HashMap;

/// Payloads kept per link. A new one replaces a random old one, so their ages vary widely.
const HISTORY_SIZE: usize = 64;

type History = Vec<(Kind, Vec<u8>)>;

#[derive(Default)]
pub struct Replayer {
    histories: HashMap<(ShardId, NodeId), History>,
}

impl Replayer {
    /// Remembers `payload`, and sends an older one of the same link, both unchanged and relabelled.
    pub fn replay_payload(&mut self, kind: Kind, payload: &[u8], outgoing: &mut Outgoing) {
        let history = self.histories.entry((outgoing.shard.id, outgoing.peer)).or_default();
        if history.len() < HISTORY_SIZE {
            history.push((kind, payload.into()));
        }
        let index = outgoing.random.usize(..history.len());
        let (old_kind, mut old_payload) = std::mem::replace(&mut history[index], (kind, payload.into()));
        let current = decode_messages(payload).next().filter(|_| kind == Kind::Messages);
        outgoing.buffer.push_datagram(old_kind, &old_payload);
        match (old_kind, current) {
            (Kind::Messages, Some(current)) => {
                for old in decode_messages(&old_payload) {
                    let relabelled = relabel_message(old, &current, outgoing);
                    outgoing.push_message(&relabelled);
                }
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

/// Moves `old` to a random loop, to the current or the next slot, and to the current period.
fn relabel_message<'a>(old: Message<'a>, current: &Message, outgoing: &mut Outgoing) -> Message<'a> {
    let mut body = old.body;
    match &mut body {
        Body::Observation(input) | Body::Logged(input) => input.period = outgoing.period,
        Body::Prepare(_, value) | Body::Commit(_, value) | Body::Decided(value) => value.period = outgoing.period,
        Body::ShortObservation(value) => value.period = outgoing.period,
        _ => {}
    }
    let loop_id = outgoing.random.u32(outgoing.shard.loops.clone());
    Message {
        loop_id,
        voters: current.voters,
        epoch: current.epoch,
        slot: current.slot + outgoing.random.i64(0..2),
        body,
    }
}
