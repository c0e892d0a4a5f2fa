//! Lies in agreement messages: other readings for each peer, backed by matching votes in every round.

use super::transport::Outgoing;
use crate::scenario::FaultKind;
use arrayvec::ArrayVec;
use quorumloop_wire::{
    Ballot, Body, FRAME_SIZE_MAX, History, Input, LoopId, Message, NodeId, PreparedTable, REPLICA_COUNT, Status, Value,
};
use std::collections::HashMap;

/// Returns `readings` with `mask` applied to the low mantissa bits of the first. The change is its own inverse.
pub fn alter_readings(readings: &[u8], mask: u16) -> ArrayVec<u8, FRAME_SIZE_MAX> {
    let mut altered = ArrayVec::try_from(readings).expect("a frame has at most FRAME_SIZE_MAX bytes");
    altered.iter_mut().zip(mask.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
    altered
}

/// The mask by which divergent sources alter the readings for a replica.
pub fn get_divergence(replica: usize) -> u16 {
    1 + replica as u16
}

/// Calls `consume` with `input` after altering each of its frames.
pub fn alter_input<T>(input: &Input, mask: u16, consume: impl FnOnce(Input) -> T) -> T {
    let frames = input.frames.map(|readings| alter_readings(readings, mask));
    consume(Input { period: input.period, frames: frames.each_ref().map(|readings| &readings[..]) })
}

#[derive(Default)]
pub struct Equivocator {
    /// The observation last claimed to each peer.
    claims: HashMap<(LoopId, NodeId), Value>,
    status_bytes: Vec<u8>,
}

impl Equivocator {
    pub fn rewrite_message(&mut self, message: &Message, outgoing: &mut Outgoing) {
        let loop_id = message.loop_id;
        let is_state_transfer = matches!(message.body, Body::Checkpoint(_) | Body::Logged(_));
        if outgoing.is_withheld(loop_id)
            || (is_state_transfer && outgoing.active.has_kind(loop_id, &FaultKind::FalseCheckpoint))
        {
            return;
        }
        let parameters = outgoing.active.get_kinds(loop_id).find_map(|kind| match kind {
            &FaultKind::Equivocate { variant_count, withholds_commits } => {
                Some((variant_count as u16, withholds_commits))
            }
            _ => None,
        });
        let Some((variant_count, withholds_commits)) = parameters else { return outgoing.push_message(message) };
        let claim = self.claims.get(&(loop_id, outgoing.peer)).copied().unwrap_or_default();
        let body = match message.body {
            Body::Observation(input) => return self.send_variants(message, &input, variant_count, outgoing),
            Body::Commit(..) | Body::Decided(_) | Body::Logged(_) if withholds_commits => return,
            Body::Logged(input) => {
                return alter_input(&input, u16::MAX, |altered| {
                    outgoing.push_message(&Message { body: Body::Logged(altered), ..*message })
                });
            }
            Body::Prepare(ballot, _) => Body::Prepare(ballot, claim),
            Body::Commit(ballot, _) => Body::Commit(ballot, claim),
            Body::Decided(_) => Body::Decided(claim),
            Body::Status(ballot, _) => Body::Status(ballot, self.forge_status(ballot, claim, outgoing)),
            Body::Relay { ballot, origin, .. } => {
                Body::Relay { ballot, origin, status: Some(self.forge_status(ballot, claim, outgoing)) }
            }
            body => body,
        };
        outgoing.push_message(&Message { body, ..*message });
    }

    /// Sends the peer its share of the variants. When the sources diverge, half of the time it instead confirms what
    /// that peer received, which puts every frame one vote short of a quorum.
    fn send_variants(&mut self, message: &Message, input: &Input, variant_count: u16, outgoing: &mut Outgoing) {
        let [own, peer] = [outgoing.node.get_id(), outgoing.peer].map(|id| outgoing.find_replica(id).unwrap_or(0));
        let is_echo = outgoing.active.has_kind(message.loop_id, &FaultKind::DivergentSensor) && input.period % 2 == 0;
        let first_variant = ((peer + REPLICA_COUNT - own - 1) % REPLICA_COUNT) as u16 % variant_count;
        for variant in (first_variant..variant_count).step_by(REPLICA_COUNT - 1) {
            let mask = if is_echo { get_divergence(own) ^ get_divergence(peer) } else { (1 + variant) << 4 };
            alter_input(input, mask, |altered| {
                if variant == first_variant {
                    self.claims.insert((message.loop_id, outgoing.peer), altered.compute_value());
                }
                outgoing.push_message(&Message { body: Body::Observation(altered), ..*message });
            });
        }
    }

    /// Claims to have observed and prepared `claim` and, at random, to have committed it in the previous ballot.
    fn forge_status(&mut self, ballot: Ballot, claim: Value, outgoing: &mut Outgoing) -> Status<'_> {
        let mut prepared = PreparedTable::default();
        let commit =
            (prepared.record_prepare(ballot - 1, &claim) && outgoing.random.bool()).then_some((ballot - 1, claim));
        self.status_bytes.clear();
        History { observation: claim, commit, prepared }.encode(&mut self.status_bytes);
        Status::from_trusted_bytes(&self.status_bytes)
    }
}
