//! Lies that two replicas tell at different times. The first signs false checkpoints and announces false decisions,
//! for slots that lie ahead. The accomplice keeps what it received of them, and later adds its own signature and votes.

use crate::certificate_parts::split_certificate;
use crate::decoding::{decode_datagrams, decode_messages};
use crate::extra_traffic::ExtraTraffic;
use crate::links::Route;
use quorumloop_engine::{Decision, Host, Node, Role, Shard};
use quorumloop_scenario::FaultKind;
use quorumloop_wire::{
    BATCH_SIZE_MAX, Body, Certificate, Checkpoint, CheckpointId, DATAGRAM_SIZE_MAX, DatagramBuffer, Digest, Input,
    Kind, LoopId, MerkleTree, Message, NodeId, Period, REPLICA_COUNT, SignedBatch, SlotId, Time, parse_datagram,
};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Mutex, MutexGuard};

/// Every byte of the readings in a false decision. No sensor sends them.
const FALSE_READING_BYTE: u8 = 0x42;
/// Per loop, of checkpoints and of decisions. The oldest are dropped.
const KEPT_COUNT_MAX: usize = 64;
/// The furthest slot after the open one for which a peer stores messages.
const STORED_LEAD_PERIODS: Period = 2;
/// The furthest slot of a false decision, so that the accomplice keeps those of all slots that lie ahead.
const DECISION_LEAD_PERIODS_MAX: Period = 31;

/// The first liar's signature on a false checkpoint.
struct KeptSignature {
    checkpoint: Checkpoint,
    signer: usize,
    proof: Vec<u8>,
}

#[derive(Default)]
struct LoopLies {
    /// What this replica signs, by the start of the fault. It stays the same throughout that fault.
    own_checkpoints: HashMap<Time, Checkpoint>,
    signatures: BTreeMap<CheckpointId, KeptSignature>,
    /// The slots of the false decisions.
    decisions: BTreeSet<SlotId>,
    /// This replica's last decision and its period. Messages do not carry the index of a slot.
    head: (CheckpointId, Period),
}

/// Shared by a node's workers.
#[derive(Default)]
pub struct Colluder {
    loops: Mutex<HashMap<LoopId, LoopLies>>,
}

/// A state that the loop never had.
fn create_false_state(node: &Node, loop_id: LoopId) -> Vec<u8> {
    let mut state = vec![0; node.cluster.settings.state_size];
    node.cluster.program.write_initial_state(loop_id, &mut state);
    state[0] ^= 1;
    state
}

fn create_false_readings(node: &Node) -> Vec<u8> {
    let reading_count = node.cluster.program.get_description().sources[0].channel_indexes.len();
    vec![FALSE_READING_BYTE; reading_count * size_of::<f32>()]
}

fn push_false_decision(node: &Node, loop_id: LoopId, slot: SlotId, traffic: &mut ExtraTraffic) {
    let mut input = Input { period: slot.previous_period + 1, ..Input::default() };
    let readings = create_false_readings(node);
    input.frames[0] = &readings;
    traffic.push_message(&Message { loop_id, slot, body: Body::Logged(input) });
}

/// Signs `checkpoint` alone, and returns the encoded proof.
fn sign_checkpoint(node: &Node, checkpoint: &Checkpoint, traffic: &mut ExtraTraffic) -> Vec<u8> {
    let (mut signed, mut proof) = (DatagramBuffer::new(1), Vec::new());
    traffic.batch.add_statement(|bytes| checkpoint.encode(bytes));
    traffic.batch.sign_batch(Kind::Checkpoints, &node.keyring, &mut signed);
    for (_, payload) in signed.get_payloads() {
        SignedBatch::parse(payload).expect("this worker encoded the batch").proof.encode(&mut proof);
    }
    proof
}

fn push_certificate(node: &Node, shard: &Shard, vote: &Message, kept: &KeptSignature, traffic: &mut ExtraTraffic) {
    let Some(Role::Replica(own_index)) = shard.find_role(node.get_id()) else { return };
    let (own_proof, mut proofs) = (sign_checkpoint(node, &kept.checkpoint, traffic), [&[][..]; REPLICA_COUNT]);
    (proofs[kept.signer], proofs[own_index]) = (&kept.proof, &own_proof);
    let (mut certificate, id) = (Vec::new(), kept.checkpoint.id);
    Certificate::encode(&kept.checkpoint, proofs, &create_false_state(node, vote.loop_id), &mut certificate);
    split_certificate(id, &certificate).for_each(|body| traffic.push_message(&Message { body, ..*vote }));
}

impl Colluder {
    fn lock_loops(&self) -> MutexGuard<'_, HashMap<LoopId, LoopLies>> {
        self.loops.lock().expect("a panic aborts the node")
    }

    pub fn note_decision(&self, decision: &Decision) {
        self.lock_loops().entry(decision.loop_id).or_default().head = (decision.position, decision.period);
    }

    /// Keeps the first liar's signatures and decisions among the datagrams that `peer` sent.
    pub fn keep_lies<'a>(&self, node: &Node, shard: &Shard, peer: NodeId, datagrams: impl Iterator<Item = &'a [u8]>) {
        let Some(Role::Replica(signer)) = shard.find_role(peer) else { return };
        for (_, kind, payload) in datagrams.filter_map(|datagram| parse_datagram(datagram).ok()) {
            match kind {
                Kind::Checkpoints => _ = self.keep_signatures(node, shard, signer, payload),
                Kind::Messages => decode_messages(payload).for_each(|message| self.keep_decision(node, &message)),
                _ => {}
            }
        }
    }

    fn keep_signatures(&self, node: &Node, shard: &Shard, signer: usize, payload: &[u8]) -> Option<()> {
        let (batch, mut tree) = (SignedBatch::parse(payload).ok()?, MerkleTree::default());
        batch.compute_root(&mut tree).ok()?;
        for (index, statement) in batch.get_statements().enumerate() {
            let checkpoint = Checkpoint::parse(statement).ok()?;
            shard.find_loop_index(checkpoint.loop_id)?;
            if checkpoint.state_digest == Digest::compute(&[&create_false_state(node, checkpoint.loop_id)]) {
                let mut proof = Vec::new();
                batch.select_range(index..index + 1, &tree, |single| single.proof.encode(&mut proof));
                let mut loops = self.lock_loops();
                let signatures = &mut loops.entry(checkpoint.loop_id).or_default().signatures;
                signatures.insert(checkpoint.id, KeptSignature { checkpoint, signer, proof });
                if signatures.len() > KEPT_COUNT_MAX {
                    signatures.pop_first();
                }
            }
        }
        Some(())
    }

    fn keep_decision(&self, node: &Node, message: &Message) {
        if let Body::Logged(input) = message.body
            && input.frames[0] == create_false_readings(node)
        {
            let mut loops = self.lock_loops();
            let decisions = &mut loops.entry(message.loop_id).or_default().decisions;
            decisions.insert(message.slot);
            if decisions.len() > KEPT_COUNT_MAX {
                decisions.pop_first();
            }
        }
    }

    /// Adds the lies of each loop whose first vote of a slot is in `datagrams`, so they are told once per period.
    pub fn send_lies(&self, route: Route, datagrams: &[u8], traffic: &mut ExtraTraffic, host: &mut dyn Host) {
        let node = route.node;
        let shard = node.cluster.get_shard(route.header.shard);
        let (mut loops, mut signed) = (self.lock_loops(), Vec::new());
        for vote in decode_datagrams(datagrams.chunks(DATAGRAM_SIZE_MAX)) {
            let Some(period) = vote.body.find_observed_period() else { continue };
            let (lies, SlotId { epoch, previous_period }) = (loops.entry(vote.loop_id).or_default(), vote.slot);
            // The record of the last decision may follow this vote.
            let (head_id, head_period) =
                if lies.head.0.epoch == epoch { lies.head } else { (CheckpointId { epoch, slot: 0 }, previous_period) };
            let open_id = CheckpointId { epoch, slot: head_id.slot + 1 + (previous_period - head_period).signum() };
            for fault in route.active.0.iter().filter(|fault| fault.loops.contains(vote.loop_id)) {
                match fault.kind {
                    FaultKind::FutureCheckpoint { lead_periods, claims_new_epoch } => {
                        let base = if claims_new_epoch { CheckpointId { epoch: period, slot: 0 } } else { open_id };
                        signed.push(*lies.own_checkpoints.entry(fault.interval.start).or_insert_with(|| Checkpoint {
                            loop_id: vote.loop_id,
                            id: CheckpointId { slot: base.slot + lead_periods, ..base },
                            period: period + lead_periods,
                            state_digest: Digest::compute(&[&create_false_state(node, vote.loop_id)]),
                        }));
                        for lead_max in [STORED_LEAD_PERIODS, DECISION_LEAD_PERIODS_MAX] {
                            let slot = SlotId { epoch, previous_period: period + lead_periods.min(lead_max) - 1 };
                            push_false_decision(node, vote.loop_id, slot, traffic);
                        }
                    }
                    FaultKind::Accomplice => {
                        // A peer assembles one certificate at a time, so they take turns.
                        let turn = period as usize % lies.signatures.len().max(1);
                        if let Some(kept) = lies.signatures.values().nth(turn) {
                            push_certificate(node, shard, &vote, kept, traffic);
                            signed.push(kept.checkpoint);
                        }
                        for &slot in lies.decisions.range(vote.slot..) {
                            push_false_decision(node, vote.loop_id, slot, traffic);
                        }
                    }
                    _ => {}
                }
            }
        }
        drop(loops);
        traffic.finish_group();
        for checkpoints in signed.chunks(BATCH_SIZE_MAX) {
            checkpoints.iter().for_each(|checkpoint| traffic.batch.add_statement(|bytes| checkpoint.encode(bytes)));
            traffic.batch.sign_batch(Kind::Checkpoints, &node.keyring, &mut traffic.buffer);
        }
        traffic.send_buffer(route, host);
    }
}
