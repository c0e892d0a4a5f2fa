//! Lies in agreement messages: other readings for each peer, backed by matching votes in every round.
//!
//! A liar that is late tests less than a timely one, so this is written for speed; see `journal/liar.md`.

use super::transport::{Outgoing, decode_messages};
use crate::scenario::{Fault, FaultKind};
use quorumloop_engine::LoopSet;
use quorumloop_wire::{Ballot, Body, History, Input, Message, Period, PreparedTable, REPLICA_COUNT, Status, Value};

/// Appends `readings` with `mask` applied to the low mantissa bits of the first. The change is its own inverse.
#[inline]
pub fn append_altered_readings(readings: &[u8], mask: u16, output: &mut Vec<u8>) {
    let start = output.len();
    output.extend_from_slice(readings);
    output[start..].iter_mut().zip(mask.to_le_bytes()).for_each(|(byte, mask)| *byte ^= mask);
}

/// The mask by which divergent sources alter the readings for a replica.
pub fn get_divergence(replica: usize) -> u16 {
    1 + replica as u16
}

/// Alters each frame of each input by the input's mask. The new frames are stored in `storage`.
fn alter_inputs<'a>(inputs: &mut [(Input<'a>, u16)], storage: &'a mut Vec<u8>) {
    storage.clear();
    for (input, mask) in &*inputs {
        let frames = input.frames.iter().filter(|readings| !readings.is_empty());
        frames.for_each(|readings| append_altered_readings(readings, *mask, storage));
    }
    let mut remainder = &storage[..];
    for readings in inputs.iter_mut().flat_map(|(input, _)| &mut input.frames) {
        (*readings, remainder) = remainder.split_at(readings.len());
    }
}

pub fn alter_input<'a>(input: Input<'a>, mask: u16, storage: &'a mut Vec<u8>) -> Input<'a> {
    let mut inputs = [(input, mask)];
    alter_inputs(&mut inputs, storage);
    inputs[0].0
}

/// One `equivocate` fault, as it applies to one shard and peer.
struct Lie {
    loops: LoopSet,
    variant_count: u16,
    first_variant: u16,
    withholds_commits: bool,
}

/// The faults that rewrite messages, looked up once for all messages of a send.
struct RewritePlan {
    /// The recipient's replica index.
    peer: usize,
    lies: Vec<Lie>,
    withheld_loops: LoopSet,
    false_checkpoint_loops: LoopSet,
    divergent_loops: LoopSet,
    /// Turns the readings that divergent sources gave this replica into those that they gave the peer.
    echo_mask: u16,
}

impl RewritePlan {
    fn new(outgoing: &Outgoing) -> Self {
        let [own, peer] = [outgoing.node.get_id(), outgoing.peer].map(|id| outgoing.find_replica(id).unwrap_or(0));
        let find_lie = |fault: &Fault| {
            let FaultKind::Equivocate { variant_count, withholds_commits } = fault.kind else { return None };
            let (loops, variant_count) = (fault.loops.select_in_shard(outgoing.shard), variant_count as u16);
            let first_variant = ((peer + REPLICA_COUNT - own - 1) % REPLICA_COUNT) as u16 % variant_count;
            Some(Lie { loops, variant_count, first_variant, withholds_commits })
        };
        Self {
            peer,
            lies: outgoing.active.0.iter().filter_map(find_lie).collect(),
            withheld_loops: outgoing.select_withheld_loops(),
            false_checkpoint_loops: outgoing.select_loops(&FaultKind::FalseCheckpoint),
            divergent_loops: outgoing.select_loops(&FaultKind::DivergentSensor),
            echo_mask: get_divergence(own) ^ get_divergence(peer),
        }
    }

    #[inline]
    fn is_dropped(&self, loop_index: usize, body: &Body) -> bool {
        let is_state_transfer = matches!(body, Body::Checkpoint(_) | Body::Logged(_));
        self.withheld_loops.contains(loop_index)
            || is_state_transfer && self.false_checkpoint_loops.contains(loop_index)
    }

    #[inline]
    fn find_lie(&self, loop_index: usize) -> Option<&Lie> {
        self.lies.iter().find(|lie| lie.loops.contains(loop_index))
    }

    /// When the sources diverge, half of the time the liar confirms what the peer received, which puts every frame one
    /// vote short of a quorum.
    #[inline]
    fn get_mask(&self, loop_index: usize, period: Period, variant: u16) -> u16 {
        if self.divergent_loops.contains(loop_index) && period % 2 == 0 { self.echo_mask } else { (1 + variant) << 4 }
    }

    /// Returns each observation that is falsified, with the mask of the peer's first variant.
    fn select_observations<'a>(
        &self,
        payloads: impl Iterator<Item = &'a [u8]>,
        outgoing: &Outgoing,
    ) -> Vec<(Input<'a>, u16)> {
        let mut observations = Vec::with_capacity(outgoing.shard.loops.len());
        payloads.flat_map(decode_messages).for_each(|message| {
            let loop_index = outgoing.get_loop_index(message.loop_id);
            if let Body::Observation(input) = message.body
                && !self.is_dropped(loop_index, &message.body)
                && let Some(lie) = self.find_lie(loop_index)
            {
                observations.push((input, self.get_mask(loop_index, input.period, lie.first_variant)));
            }
        });
        observations
    }
}

/// It never sees a short vote or an observation with digests, because of [`super::Injector::adapt_node`].
#[derive(Default)]
pub struct Equivocator {
    /// By the peer's replica index, then by loop id: the observation last claimed.
    claims: [Vec<Value>; REPLICA_COUNT],
    /// The frames of the first variants of one send.
    first_readings: Vec<u8>,
    readings: Vec<u8>,
    status_bytes: Vec<u8>,
}

impl Equivocator {
    /// Rewrites the messages of one send.
    pub fn rewrite_messages<'a>(&mut self, payloads: impl Iterator<Item = &'a [u8]> + Clone, outgoing: &mut Outgoing) {
        let (plan, mut storage) = (RewritePlan::new(outgoing), std::mem::take(&mut self.first_readings));
        let claim_count = self.claims[plan.peer].len().max(outgoing.shard.loops.end as usize);
        self.claims[plan.peer].resize(claim_count, Value::default());
        let mut observations = plan.select_observations(payloads.clone(), outgoing);
        alter_inputs(&mut observations, &mut storage);
        let mut first_variants = observations.iter();
        payloads.flat_map(decode_messages).for_each(|message| {
            let loop_index = outgoing.get_loop_index(message.loop_id);
            if plan.is_dropped(loop_index, &message.body) {
                return;
            }
            let Some(lie) = plan.find_lie(loop_index) else { return outgoing.push_message(&message) };
            let Body::Observation(input) = message.body else {
                return self.rewrite_vote(&message, plan.peer, lie, outgoing);
            };
            let &(altered, _) = first_variants.next().expect("the plan selected this observation");
            self.claims[plan.peer][message.loop_id as usize] = altered.compute_value();
            outgoing.push_message(&Message { body: Body::Observation(altered), ..message });
            // The peer's share of the other variants.
            for variant in (lie.first_variant..lie.variant_count).step_by(REPLICA_COUNT - 1).skip(1) {
                let altered = alter_input(input, plan.get_mask(loop_index, input.period, variant), &mut self.readings);
                outgoing.push_message(&Message { body: Body::Observation(altered), ..message });
            }
        });
        self.first_readings = storage;
    }

    /// Makes `message` support the observation that was claimed to `peer`.
    #[inline]
    fn rewrite_vote(&mut self, message: &Message, peer: usize, lie: &Lie, outgoing: &mut Outgoing) {
        let claim = self.claims[peer][message.loop_id as usize];
        let body = match message.body {
            Body::Commit(..) | Body::Decided(_) | Body::Logged(_) if lie.withholds_commits => return,
            Body::Logged(input) => Body::Logged(alter_input(input, u16::MAX, &mut self.readings)),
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
