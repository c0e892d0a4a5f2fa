//! Lies in agreement messages: other readings for each peer, backed by matching votes in every round.
//!
//! A liar that is late tests less than a timely one, so this is written for speed; see `journal/liar.md`.

use super::claims::ClaimStore;
use super::transport::{Outgoing, decode_messages};
use crate::scenario::{Fault, FaultKind, MessageClass};
use quorumloop_protocol::LoopSet;
use quorumloop_wire::{
    Ballot, Body, History, Input, LoopId, Message, Period, PreparedTable, REPLICA_COUNT, SOURCE_COUNT_MAX, SlotId,
    Status, Value,
};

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

/// Alters each frame of `input` by its source's mask. The new frames are stored in `storage`.
#[inline]
pub fn alter_input<'a>(input: Input, masks: [u16; SOURCE_COUNT_MAX], storage: &'a mut Vec<u8>) -> Input<'a> {
    storage.clear();
    let frames = input.frames.iter().zip(masks).filter(|(readings, _)| !readings.is_empty());
    frames.for_each(|(readings, mask)| append_altered_readings(readings, mask, storage));
    let (mut remainder, mut altered) = (&storage[..], Input { period: input.period, ..Input::default() });
    for (readings, original) in altered.frames.iter_mut().zip(input.frames) {
        (*readings, remainder) = remainder.split_at(original.len());
    }
    altered
}

#[inline]
fn classify_message(body: &Body) -> MessageClass {
    match body {
        Body::Observed(_) | Body::Prepare(0, _) => MessageClass::Observation,
        Body::Prepare(..) => MessageClass::Prepare,
        Body::Commit(..) | Body::CommitObserved => MessageClass::Commit,
        Body::Decided(_) | Body::DecidedObserved | Body::Logged(_) => MessageClass::Decision,
        Body::Status(..) => MessageClass::Status,
        Body::Relay(..) => MessageClass::Relay,
        Body::Readings(_) => MessageClass::Readings,
        Body::Checkpoint(_) => MessageClass::Checkpoint,
        _ => MessageClass::Other,
    }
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
    /// By [`MessageClass`].
    withheld_loops: [LoopSet; MessageClass::ALL.len()],
    false_checkpoint_loops: LoopSet,
    /// By source.
    divergent_loops: [LoopSet; SOURCE_COUNT_MAX],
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
            withheld_loops: MessageClass::ALL.map(|class| outgoing.select_withheld_loops(class)),
            false_checkpoint_loops: outgoing.select_loops(&FaultKind::FalseCheckpoint),
            divergent_loops: outgoing.select_divergent_loops(),
            echo_mask: get_divergence(own) ^ get_divergence(peer),
        }
    }

    #[inline]
    fn is_dropped(&self, loop_index: usize, body: &Body) -> bool {
        let is_state_transfer = matches!(body, Body::Checkpoint(_) | Body::Logged(_));
        self.withheld_loops[classify_message(body) as usize].contains(loop_index)
            || is_state_transfer && self.false_checkpoint_loops.contains(loop_index)
    }

    #[inline]
    fn find_lie(&self, loop_index: usize) -> Option<&Lie> {
        self.lies.iter().find(|lie| lie.loops.contains(loop_index))
    }

    /// When the sources diverge, half of the time the liar confirms what the peer received, which puts every frame one
    /// vote short of a quorum.
    #[inline]
    fn get_masks(&self, loop_index: usize, period: Period, variant: u16) -> [u16; SOURCE_COUNT_MAX] {
        let echo_masks =
            self.divergent_loops.each_ref().map(|loops| if loops.contains(loop_index) { self.echo_mask } else { 0 });
        if period % 2 == 0 && echo_masks != [0; _] { echo_masks } else { [(1 + variant) << 4; _] }
    }
}

#[derive(Default)]
pub struct Equivocator {
    /// The slots whose observation is in the current send.
    observed_slots: Vec<(LoopId, SlotId)>,
    readings: Vec<u8>,
    status_bytes: Vec<u8>,
}

impl Equivocator {
    /// Rewrites the messages of one send. Only a node without an `equivocate` fault has no `store`.
    pub fn rewrite_messages<'a>(
        &mut self,
        payloads: impl Iterator<Item = &'a [u8]>,
        mut store: Option<&mut ClaimStore>,
        outgoing: &mut Outgoing,
    ) {
        let plan = RewritePlan::new(outgoing);
        self.observed_slots.clear();
        payloads.flat_map(decode_messages).for_each(|message| {
            let loop_index = outgoing.get_loop_index(message.loop_id);
            if !plan.is_dropped(loop_index, &message.body) {
                match plan.find_lie(loop_index).zip(store.as_deref_mut()) {
                    Some((lie, store)) => self.rewrite_message(&message, &plan, lie, store, outgoing),
                    None => outgoing.push_message(&message),
                }
            }
        });
        if let Some(store) = store {
            self.push_variants(&plan, store, outgoing);
        }
    }

    /// Falsifies an observation, or makes `message` support the one that was claimed to the peer.
    #[inline]
    fn rewrite_message(
        &mut self,
        message: &Message,
        plan: &RewritePlan,
        lie: &Lie,
        store: &mut ClaimStore,
        outgoing: &mut Outgoing,
    ) {
        let (loop_index, slot) = (outgoing.get_loop_index(message.loop_id), message.slot);
        if let Some(observation) = &message.body.find_observation() {
            store.store_observation(loop_index, slot, observation);
            let masks = plan.get_masks(loop_index, observation.period, lie.first_variant);
            let altered = alter_input(store.get_observed_input(loop_index, slot), masks, &mut self.readings);
            *store.get_claim_mut(loop_index, slot, plan.peer) = altered.compute_value();
            self.observed_slots.extend(matches!(message.body, Body::Observed(_)).then_some((message.loop_id, slot)));
        }
        let claim = store.get_claim_mut(loop_index, slot, plan.peer);
        let body = match message.body {
            Body::Commit(..) | Body::CommitObserved if lie.withholds_commits => return,
            Body::Decided(_) | Body::DecidedObserved | Body::Logged(_) if lie.withholds_commits => return,
            // They would replace the readings of the claim.
            Body::Readings(_) => return,
            Body::Logged(input) => Body::Logged(alter_input(input, [u16::MAX; _], &mut self.readings)),
            // A peer could do less with the digest of a false value.
            Body::Observed(_) => Body::Prepare(0, *claim),
            Body::Prepare(ballot, _) => Body::Prepare(ballot, *claim),
            Body::Commit(ballot, _) => Body::Commit(ballot, *claim),
            Body::Decided(_) => Body::Decided(*claim),
            Body::Status(ballot, _) => {
                self.status_bytes.clear();
                append_forged_status(ballot, claim, outgoing, &mut self.status_bytes);
                Body::Status(ballot, Status::from_bytes(&self.status_bytes))
            }
            Body::Relay(ballot, _) => {
                self.status_bytes.clear();
                append_forged_status(ballot, claim, outgoing, &mut self.status_bytes);
                let first_size = self.status_bytes.len();
                append_forged_status(ballot, claim, outgoing, &mut self.status_bytes);
                let statuses: [_; 2] = self.status_bytes.split_at(first_size).into();
                Body::Relay(ballot, statuses.map(|bytes| Some(Status::from_bytes(bytes))))
            }
            // To the peer, `CommitObserved` and `DecidedObserved` name the claim.
            body => body,
        };
        outgoing.push_message(&Message { body, ..*message });
    }

    /// Adds the readings of each claim, and the peer's share of the other variants. Each pass over the loops sends one
    /// type of message, so that they form groups.
    fn push_variants(&mut self, plan: &RewritePlan, store: &ClaimStore, outgoing: &mut Outgoing) {
        let mut push_pass = |rank: u16, has_readings: bool, rank_min: u16| {
            let mut is_sent = false;
            for &(loop_id, slot) in &self.observed_slots {
                let loop_index = outgoing.get_loop_index(loop_id);
                let lie = plan.find_lie(loop_index).expect("the observation was falsified");
                let get_variant = |rank: u16| lie.first_variant + rank * (REPLICA_COUNT as u16 - 1);
                let class = if has_readings { MessageClass::Readings } else { MessageClass::Observation };
                let is_withheld = plan.withheld_loops[class as usize].contains(loop_index);
                if get_variant(rank.max(rank_min)) < lie.variant_count && !is_withheld {
                    let input = store.get_observed_input(loop_index, slot);
                    let masks = plan.get_masks(loop_index, input.period, get_variant(rank));
                    let altered = alter_input(input, masks, &mut self.readings);
                    let body =
                        if has_readings { Body::Readings(altered) } else { Body::Prepare(0, altered.compute_value()) };
                    outgoing.push_message(&Message { loop_id, slot, body });
                    is_sent = true;
                }
            }
            is_sent
        };
        push_pass(0, true, 0);
        let mut rank = 1;
        while push_pass(rank, false, 0) && push_pass(rank, true, 0) {
            rank += 1;
        }
        // A peer keeps the first observation, but the last readings.
        push_pass(0, true, 1);
    }
}

/// Claims to have observed and prepared `claim` and, at random, to have committed it in the previous ballot.
#[inline]
fn append_forged_status(ballot: Ballot, claim: &Value, outgoing: &mut Outgoing, output: &mut Vec<u8>) {
    let mut prepared = PreparedTable::default();
    prepared.record_prepare(ballot - 1, claim);
    let commit = outgoing.random.bool().then_some((ballot - 1, *claim));
    History { observation: *claim, commit, prepared }.encode(output);
}
