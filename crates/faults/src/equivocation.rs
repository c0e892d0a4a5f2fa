//! Lies in agreement messages: other readings for each peer, backed by matching votes in every round.
//!
//! A liar that is late tests less than a timely one. So in most loops it sends only what a correct replica would, and
//! hashes false readings only in a few; see `journal/liar.md`.

use crate::claims::ClaimStore;
use crate::outgoing::Outgoing;
use crate::readings::{Masks, alter_input, get_divergence};
use quorumloop_protocol::LoopSet;
use quorumloop_scenario::{Fault, FaultKind, MessageClass};
use quorumloop_wire::{
    Ballot, Body, History, LoopId, Message, MessageGroup, Period, REPLICA_COUNT, SOURCE_COUNT_MAX, SlotId, Status,
    Value, ValueDigest,
};

#[inline]
fn classify_message(body: &Body) -> MessageClass {
    match body {
        Body::Observed(_) | Body::Prepare(0, _) => MessageClass::Observation,
        Body::Prepare(..) | Body::PrepareShared(_) => MessageClass::Prepare,
        Body::Commit(..) | Body::CommitObserved | Body::CommitShared(_) => MessageClass::Commit,
        Body::Decided(_) | Body::DecidedObserved | Body::Logged(_) => MessageClass::Decision,
        Body::Status(..) => MessageClass::Status,
        Body::Relay(..) | Body::Stable(_) => MessageClass::Relay,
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
    /// The loops whose false values have readings, and are backed by forged votes in statuses and relays.
    focus_loops: LoopSet,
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
            let FaultKind::Equivocate { variant_count, withholds_commits, focus_loop_count } = fault.kind else {
                return None;
            };
            let (loops, variant_count) = (fault.loops.select_in_shard(outgoing.shard), variant_count as u16);
            let first_variant = ((peer + REPLICA_COUNT - own - 1) % REPLICA_COUNT) as u16 % variant_count;
            let loop_count = outgoing.shard.loops.len();
            let focus_loops = focus_loop_count.map_or(LoopSet::ALL, |count| {
                (0..count).map(|offset| (outgoing.period as usize % loop_count * count + offset) % loop_count).collect()
            });
            Some(Lie { loops, variant_count, first_variant, withholds_commits, focus_loops })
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
    fn find_echo_masks(&self, loop_index: usize, period: Period) -> Option<Masks> {
        let get_mask = |loops: &LoopSet| if loops.contains(loop_index) { self.echo_mask } else { 0 };
        Some(self.divergent_loops.each_ref().map(get_mask)).filter(|masks| period % 2 == 0 && *masks != [0; _])
    }

    #[inline]
    fn get_masks(&self, loop_index: usize, period: Period, variant: u16) -> Masks {
        self.find_echo_masks(loop_index, period).unwrap_or([(1 + variant) << 4; _])
    }
}

#[derive(Default)]
pub struct Equivocator {
    /// The slots whose observation is in the current send, and must follow whole.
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
        for group in payloads.flat_map(MessageGroup::decode_all) {
            let rewrite_row = |bit, body| {
                let message = Message { loop_id: group.first_loop_id + bit, slot: group.header.slot, body };
                let loop_index = outgoing.get_loop_index(message.loop_id);
                if !plan.is_dropped(loop_index, &message.body) {
                    match plan.find_lie(loop_index).zip(store.as_deref_mut()) {
                        Some((lie, store)) => self.rewrite_message(&message, &plan, lie, store, outgoing),
                        None => outgoing.push_message(&message),
                    }
                }
            };
            group.decode_rows(rewrite_row).expect("the engine sends valid groups");
        }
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
        match message.body {
            Body::Commit(..) | Body::CommitObserved | Body::CommitShared(_) if lie.withholds_commits => return,
            Body::Decided(_) | Body::DecidedObserved | Body::Logged(_) if lie.withholds_commits => return,
            _ if !lie.focus_loops.contains(loop_index) => return self.push_altered_message(message, lie, outgoing),
            Body::Observed(digest) => store.store_observation(loop_index, slot, digest.period, digest.sources),
            Body::Prepare(0, value) => store.store_observation(loop_index, slot, value.period, value.get_sources()),
            _ => {}
        }
        let period = store.get_observed_period(loop_index, slot);
        let masks = plan.get_masks(loop_index, period, lie.first_variant);
        let mut compute_claim = || store.compute_claim(loop_index, slot, plan.peer, masks, &mut self.readings);
        let mut keeps_references = || outgoing.random.u8(..4) == 0;
        let body = match message.body {
            Body::Observed(digest) => {
                let is_whole = !lie.withholds_commits || lie.focus_loops == LoopSet::ALL;
                self.observed_slots.extend(is_whole.then_some((message.loop_id, slot)));
                match plan.find_echo_masks(loop_index, period) {
                    Some(_) => {
                        let input = store.get_observed_input(loop_index, slot);
                        Body::Observed(alter_input(input, masks, &mut self.readings).compute_digest())
                    }
                    None => Body::Observed(falsify_digest(digest, lie)),
                }
            }
            Body::Readings(_) => {
                Body::Readings(alter_input(store.get_observed_input(loop_index, slot), masks, &mut self.readings))
            }
            Body::Logged(input) => Body::Logged(alter_input(input, [u16::MAX; _], &mut self.readings)),
            Body::Prepare(ballot, _) => Body::Prepare(ballot, compute_claim()),
            Body::Commit(ballot, _) => Body::Commit(ballot, compute_claim()),
            Body::Decided(_) => Body::Decided(compute_claim()),
            // A reference says that the liar, or in a relay a correct replica, has observed the same as the peer.
            Body::Status(_, status) if status.find_reference().is_some() && keeps_references() => message.body,
            Body::Relay(_, statuses)
                if statuses.iter().flatten().all(|status| status.find_reference().is_some()) && keeps_references() =>
            {
                message.body
            }
            Body::Stable(_) if keeps_references() => message.body,
            Body::Status(ballot, _) => {
                self.status_bytes.clear();
                append_forged_status(ballot, &compute_claim(), outgoing, &mut self.status_bytes);
                Body::Status(ballot, Status::from_bytes(&self.status_bytes))
            }
            Body::Relay(ballot, _) | Body::Stable(ballot) => {
                let claim = compute_claim();
                self.status_bytes.clear();
                append_forged_status(ballot, &claim, outgoing, &mut self.status_bytes);
                let first_size = self.status_bytes.len();
                append_forged_status(ballot, &claim, outgoing, &mut self.status_bytes);
                let statuses: [_; 2] = self.status_bytes.split_at(first_size).into();
                Body::Relay(ballot, statuses.map(|bytes| Some(Status::from_bytes(bytes))))
            }
            // To the peer, a vote without a row names the claim or, against it, the peer's own observation.
            body => body,
        };
        outgoing.push_message(&Message { body, ..*message });
    }

    /// Sends `message` in its own form, with one byte of each digest or frame changed. That needs no hash.
    #[inline]
    fn push_altered_message(&mut self, message: &Message, lie: &Lie, outgoing: &mut Outgoing) {
        let (mut message, mask) = (*message, 1 + lie.first_variant as u8);
        match &mut message.body {
            Body::Observed(digest) => *digest = falsify_digest(*digest, lie),
            Body::Prepare(_, value) | Body::Commit(_, value) | Body::Decided(value) => value.frames[0].0[0] ^= mask,
            Body::Readings(input) | Body::Logged(input) => {
                *input = alter_input(*input, [mask.into(); _], &mut self.readings)
            }
            Body::Status(_, status) => *status = alter_status(*status, mask, &mut self.status_bytes),
            Body::Relay(_, [first, second]) => {
                *first = first.map(|status| alter_status(status, mask, &mut self.status_bytes));
                *second = second.map(|status| alter_status(status, mask, &mut self.readings));
            }
            _ => {}
        }
        outgoing.push_message(&message);
    }

    /// Adds each claim with its readings, and the peer's share of the other variants. Each pass over the loops sends one
    /// type of message, so that they form groups.
    fn push_variants(&mut self, plan: &RewritePlan, store: &ClaimStore, outgoing: &mut Outgoing) {
        outgoing.buffer.take_overflow_count();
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
            // Hashing variants that cannot be sent would only make this replica late, also in the loops in which it is correct.
            is_sent && outgoing.buffer.take_overflow_count() == 0
        };
        let mut rank = 0;
        while push_pass(rank, false, 0) && push_pass(rank, true, 0) {
            rank += 1;
        }
        // A peer keeps the first observation, but the last readings.
        push_pass(0, true, 1);
    }
}

/// Until it gets the frames, a peer cannot tell the result from the digest of false ones. In odd periods a liar that commits
/// also leaves out a source, so that the peer must hash its own frames to reject the digest.
#[inline]
fn falsify_digest(mut digest: ValueDigest, lie: &Lie) -> ValueDigest {
    digest.digest.0[0] ^= 1 + lie.first_variant as u8;
    if digest.period % 2 == 1 && !lie.withholds_commits {
        digest.sources &= digest.sources.wrapping_sub(1);
    }
    digest
}

/// Changes the first frame of the observation, if `status` has one.
#[inline]
fn alter_status<'a>(status: Status, mask: u8, storage: &'a mut Vec<u8>) -> Status<'a> {
    status.as_bytes().clone_into(storage);
    storage.iter_mut().skip(2 + size_of::<Period>()).take(1).for_each(|byte| *byte ^= mask);
    Status::from_bytes(storage)
}

/// Claims to have observed and prepared `claim` and, at random, to have committed it in the previous ballot.
#[inline]
fn append_forged_status(ballot: Ballot, claim: &Value, outgoing: &mut Outgoing, output: &mut Vec<u8>) {
    let commit = outgoing.random.bool().then_some((ballot - 1, *claim));
    let mut history = History { observation: *claim, commit, ..History::default() };
    history.prepared.record_prepare(ballot - 1, claim);
    history.encode(output);
}
