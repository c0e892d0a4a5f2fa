//! Lies that need the faulty replica's signing key or a real certificate: false outputs and false checkpoints.

use super::equivocation::alter_input;
use super::transport::Outgoing;
use crate::scenario::FaultKind;
use quorumloop_wire::{
    BatchBuilder, Body, CHECKPOINT_PART_SIZE, Certificate, Checkpoint, CheckpointPart, Digest, Input, Kind, LoopId,
    Message, OutputStatement, REPLICA_COUNT, SignedBatch,
};
use std::collections::HashMap;

#[derive(Default)]
pub struct Forger {
    batch: BatchBuilder,
    /// The kind of the statements in `batch`.
    kind: Option<Kind>,
    certificates: HashMap<LoopId, Vec<u8>>,
}

/// The loop of an output or checkpoint statement.
pub fn get_statement_loop(statement: &[u8]) -> LoopId {
    let output = OutputStatement::parse(statement).map(|output| output.loop_id);
    output
        .or(Checkpoint::parse(statement).map(|checkpoint| checkpoint.loop_id))
        .expect("the engine signs valid statements")
}

impl Forger {
    pub fn remember_certificate(&mut self, loop_id: LoopId, certificate: &[u8]) {
        self.certificates.insert(loop_id, certificate.into());
    }

    /// Takes the statements of a signed batch, except withheld ones, and falsifies those of the faulty loops.
    pub fn collect_statements(&mut self, kind: Kind, payload: &[u8], outgoing: &mut Outgoing) {
        let lie = if kind.has_votes() { FaultKind::FalseOutput } else { FaultKind::FalseCheckpoint };
        for statement in SignedBatch::parse(payload).expect("the engine sends valid batches").get_statements() {
            let loop_id = get_statement_loop(statement);
            if !outgoing.is_withheld(loop_id) {
                self.kind = Some(kind);
                self.batch.add_statement(|bytes| {
                    bytes.extend_from_slice(statement);
                    // The end of a statement is a setpoint or a state digest.
                    let index = bytes.len() - 2;
                    bytes[index] ^= if outgoing.active.has_kind(loop_id, &lie) { 0x40 } else { 0 };
                });
            }
        }
    }

    pub fn sign_statements(&mut self, outgoing: &mut Outgoing) {
        if let Some(kind) = self.kind.take() {
            self.batch.sign_batch(kind, &outgoing.node.keyring, outgoing.buffer);
        }
    }

    /// Sends a real certificate with one field changed, and a false decision for the requested slot.
    pub fn answer_fetch(&mut self, fetch: &Message, outgoing: &mut Outgoing) {
        let Some(certificate) = self.certificates.get(&fetch.loop_id).and_then(|bytes| Certificate::parse(bytes).ok())
        else {
            return;
        };
        let (mut checkpoint, mut state) = (certificate.checkpoint, certificate.state.to_vec());
        let mut proofs: [Vec<u8>; REPLICA_COUNT] = Default::default();
        certificate
            .proofs
            .iter()
            .zip(&mut proofs)
            .for_each(|(proof, bytes)| proof.iter().for_each(|proof| proof.encode(bytes)));
        match outgoing.random.u8(..5) {
            0 => {
                *state.last_mut().expect("a state has a channel") ^= 1;
                checkpoint.state_digest = Digest::compute(&[&state]);
            }
            1 => checkpoint.period += 1,
            2 => checkpoint.id.slot = (1 << 62) - 1,
            3 => checkpoint.id.epoch += 1,
            // One signature in every signer's position.
            _ => proofs = std::array::from_fn(|_| proofs.iter().max().expect("there are 4 proofs").clone()),
        }
        let mut bytes = Vec::new();
        Certificate::encode(&checkpoint, proofs.each_ref().map(Vec::as_slice), &state, &mut bytes);
        let voters = quorumloop_wire::ReplicaSet::ALL;
        for (index, part) in bytes.chunks(CHECKPOINT_PART_SIZE).enumerate() {
            let body =
                Body::Checkpoint(CheckpointPart { index: index as u8, total_size: bytes.len() as u16, bytes: part });
            outgoing.push_message(&Message {
                epoch: checkpoint.id.epoch,
                slot: checkpoint.id.slot,
                voters,
                body,
                ..*fetch
            });
        }
        let readings = vec![0; 4 * outgoing.node.cluster.program.get_description().sources[0].channel_indexes.len()];
        let mut input = Input { period: outgoing.period, ..Input::default() };
        input.frames[0] = &readings;
        alter_input(&input, 1, |input| outgoing.push_message(&Message { voters, body: Body::Logged(input), ..*fetch }));
    }
}
