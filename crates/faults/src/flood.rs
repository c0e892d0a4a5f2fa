//! Floods peers with garbage, truncated, badly signed and far-future messages, and with checkpoint requests. A
//! device node also sends input that would change the loops of other devices.

use crate::outgoing::Outgoing;
use fastrand::Rng;
use quorumloop_engine::Role;
use quorumloop_wire::{
    Body, Checkpoint, ClockMessage, Kind, Message, OutputStatement, PAYLOAD_SIZE_MAX, Proof, Request, Sample, SlotId,
    Time, Value,
};

/// Datagrams are sent in bursts of this many, and a worker that has fallen behind does not make up for it.
const BURST_COUNT: usize = 4;
const MESSAGE_COUNT_MAX: usize = 24;

#[derive(Default)]
pub struct Flooder {
    /// Monotonic.
    due_at: Time,
}

impl Flooder {
    pub fn get_due_time(&self) -> Time {
        self.due_at
    }

    pub fn take_due_count(&mut self, rate_per_s: f64, now: Time) -> usize {
        if now < self.due_at {
            return 0;
        }
        let interval = (BURST_COUNT as f64 * 1e9 / rate_per_s) as Time;
        self.due_at = self.due_at.max(now - 4 * interval) + interval;
        BURST_COUNT
    }

    /// Adds one datagram that will pass the MAC check.
    pub fn push_datagram(&mut self, outgoing: &mut Outgoing) {
        let is_for_actuator = outgoing.shard.find_role(outgoing.peer) == Some(Role::Actuator);
        let own_device = outgoing.shard.find_device_index(outgoing.node.get_id());
        match outgoing.random.u8(..4) {
            2 | 3 if outgoing.shard.devices.len() > 1 && own_device.is_some() => push_foreign_input(outgoing),
            0 => {
                let mut garbage = vec![0; outgoing.random.usize(..=PAYLOAD_SIZE_MAX)];
                outgoing.random.fill(&mut garbage);
                outgoing.buffer.push_datagram(if is_for_actuator { Kind::Outputs } else { Kind::Messages }, &garbage);
            }
            choice if choice == 1 || is_for_actuator => push_badly_signed_batch(is_for_actuator, outgoing),
            choice => {
                for _ in 0..MESSAGE_COUNT_MAX {
                    let far = outgoing.random.i64(1 << 40..1 << 62);
                    let (slot, body) = match choice {
                        2 => (SlotId::default(), Body::Fetch(Request::default())),
                        _ => (SlotId { epoch: far, previous_period: far }, create_far_vote(far)),
                    };
                    let loop_id = outgoing.random.u32(outgoing.shard.loops.clone());
                    outgoing.push_message(&Message { loop_id, slot, body });
                }
            }
        }
    }

    /// Truncates or overwrites a share of the sealed datagrams.
    pub fn damage_datagram(datagram: &mut Vec<u8>, random: &mut Rng) {
        match random.u8(..8) {
            0 => datagram.truncate(random.usize(1..datagram.len())),
            1 => random.fill(datagram),
            _ => {}
        }
    }
}

/// From an actuator node, a time that is up to an hour ahead. From a sensor node, frames for another device's loops.
fn push_foreign_input(outgoing: &mut Outgoing) {
    let (cluster, node_id) = (&outgoing.node.cluster, outgoing.node.get_id());
    if outgoing.shard.find_role(node_id) == Some(Role::Actuator) {
        let time = cluster.settings.timing.get_tick(outgoing.period + 3) + outgoing.random.i64(0..3_600_000_000_000);
        return ClockMessage { time, ..ClockMessage::default() }.encode_in_buffer(outgoing.buffer);
    }
    let devices = outgoing.shard.devices.iter().filter(|device| !device.has_sensor(node_id));
    let loop_id = outgoing.random.choice(Vec::from_iter(devices)).expect("the shard has another device").loops.start;
    for (source, declared) in cluster.program.get_description().sources.iter().enumerate() {
        let (key, value_count) = ((loop_id, outgoing.period + 1, source), declared.channel_indexes.len());
        Sample::encode_in_buffer(outgoing.buffer, Kind::Frames, key, value_count, |values| values.fill([0; _]));
    }
}

/// An observation or a `COMMIT`, selected by `number`, which is also its ballot and period.
fn create_far_vote(number: i64) -> Body<'static> {
    match number % 4 {
        0 => Body::Prepare(0, Value::create_empty(number)),
        1 => Body::CommitObserved,
        _ => Body::Commit(number, Value::create_empty(number)),
    }
}

/// A plausible statement for the current period, under a signature that costs a full verification to reject.
fn push_badly_signed_batch(is_output: bool, outgoing: &mut Outgoing) {
    let (loop_id, period) = (outgoing.random.u32(outgoing.shard.loops.clone()), outgoing.period);
    let mut payload = vec![1, 0];
    let is_early = is_output && outgoing.node.cluster.settings.early_votes && outgoing.random.bool();
    if is_output {
        OutputStatement::encode(
            loop_id,
            1,
            period + 1,
            Default::default(),
            is_early.then_some(1),
            &outgoing.node.cluster.program.get_default_setpoints(),
            &mut payload,
        );
    } else {
        Checkpoint { loop_id, period, ..Checkpoint::default() }.encode(&mut payload);
    }
    payload[1] = payload.len() as u8 - 2;
    let mut signature = [0; 64];
    outgoing.random.fill(&mut signature[..63]);
    Proof { leaf_count: 1, first_index: 0, signature: &signature, path: &[] }.encode(&mut payload);
    let vote_kind = if is_early { Kind::EarlyOutputs } else { Kind::Outputs };
    outgoing.buffer.push_datagram(if is_output { vote_kind } else { Kind::Checkpoints }, &payload);
}
