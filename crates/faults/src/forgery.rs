//! Lies that need the faulty replica's signing key or a real certificate: false outputs and false checkpoints.

use crate::certificate_parts::split_certificate;
use crate::decoding::get_statement_loop;
use crate::outgoing::Outgoing;
use crate::readings::alter_input;
use quorumloop_scenario::{FaultKind, MessageClass};
use quorumloop_wire::{
    BatchBuilder, Body, Certificate, Digest, Input, Kind, LoopId, Message, REPLICA_COUNT, SignedBatch,
};
use std::collections::HashMap;

#[derive(Default)]
pub struct Forger {
    batch: BatchBuilder,
    certificates: HashMap<LoopId, Vec<u8>>,
}

impl Forger {
    pub fn remember_certificate(&mut self, loop_id: LoopId, certificate: &[u8]) {
        self.certificates.insert(loop_id, certificate.into());
    }

    /// Signs the statements of one batch anew, except withheld ones, and falsifies those of the faulty loops.
    pub fn rewrite_batch<'a>(&mut self, kind: Kind, payloads: impl Iterator<Item = &'a [u8]>, outgoing: &mut Outgoing) {
        let (lie, class) = match kind.has_votes() {
            true => (FaultKind::FalseOutput, MessageClass::Output),
            false => (FaultKind::FalseCheckpoint, MessageClass::Checkpoint),
        };
        let (false_loops, withheld_loops) = (outgoing.select_loops(&lie), outgoing.select_withheld_loops(class));
        let batches = payloads.map(|payload| SignedBatch::parse(payload).expect("the engine sends valid batches"));
        for statement in batches.flat_map(|batch| batch.get_statements()) {
            let loop_index = outgoing.get_loop_index(get_statement_loop(statement));
            if !withheld_loops.contains(loop_index) {
                self.batch.add_statement(|bytes| {
                    bytes.extend_from_slice(statement);
                    // The end of a statement is a setpoint or a state digest.
                    let index = bytes.len() - 2;
                    bytes[index] ^= if false_loops.contains(loop_index) { 0x40 } else { 0 };
                });
            }
        }
        if !self.batch.is_empty() {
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
        split_certificate(checkpoint.id, &bytes).for_each(|body| outgoing.push_message(&Message { body, ..*fetch }));
        let readings = vec![0; 4 * outgoing.node.cluster.program.get_description().sources[0].channel_indexes.len()];
        let mut input = Input { period: outgoing.period, ..Input::default() };
        input.frames[0] = &readings;
        outgoing.push_message(&Message { body: Body::Logged(alter_input(input, [1; _], &mut Vec::new())), ..*fetch });
    }
}
