//! Verifies checkpoint signatures and certificates, outside the lock, and holds them until the next visit.

use crate::lane::{Lane, Link};
use crate::link::{Datagram, Inbox};
use crate::visit_log::{Choices, EntryReader, EntryWriter};
use crate::{CertificateOpener, DropReason, Host, Node, OpenError, Role, Shard, Work};
use quorumloop_protocol::{OpenedCertificate, Settings, TRANSFER_COUNT_MAX, allocate_vector};
use quorumloop_wire::{
    BATCH_SIZE_MAX, Certificate, Checkpoint, DatagramBuffer, Kind, LoopId, PROOF_SIZE_MAX, REPLICA_COUNT, ReplicaSet,
    SignedBatch,
};
use std::ops::Range;

pub struct Signature {
    pub signer: usize,
    pub checkpoint: Checkpoint,
    proof: Range<usize>,
}

struct ReceivedCertificate {
    loop_index: usize,
    /// In `certificate_bytes`.
    bytes: Range<usize>,
    /// The checkpoint and the signers, once it has been opened.
    opened: Option<(Checkpoint, ReplicaSet)>,
}

pub struct Verifier {
    opener: CertificateOpener,
    signatures: Vec<Signature>,
    /// By signer.
    signature_counts: [usize; REPLICA_COUNT],
    /// Per signer and visit: a statement of each loop, and one more batch.
    signature_count_max: usize,
    proof_bytes: Vec<u8>,
    certificates: Vec<ReceivedCertificate>,
    /// The opened state of each of `certificates`.
    states: Vec<Box<[u8]>>,
    certificate_bytes: Vec<u8>,
    /// The replica that sent `certificates`.
    pub certificate_sender: usize,
    statement_bytes: Vec<u8>,
}

impl Verifier {
    pub fn new(settings: &Settings, shard_size: usize) -> Self {
        let signature_count_max = shard_size + shard_size.min(BATCH_SIZE_MAX) + 8;
        Self {
            signature_count_max,
            opener: CertificateOpener::default(),
            states: vec![vec![0; settings.state_size].into(); TRANSFER_COUNT_MAX],
            signatures: Vec::with_capacity(REPLICA_COUNT * signature_count_max),
            signature_counts: [0; _],
            proof_bytes: allocate_vector(REPLICA_COUNT * signature_count_max * PROOF_SIZE_MAX),
            certificate_sender: 0,
            statement_bytes: allocate_vector(Checkpoint::ENCODED_SIZE),
            certificates: Vec::with_capacity(TRANSFER_COUNT_MAX),
            certificate_bytes: allocate_vector(TRANSFER_COUNT_MAX * Certificate::get_size_max(settings.state_size)),
        }
    }

    pub fn clear(&mut self) {
        self.signatures.clear();
        self.signature_counts = [0; _];
        self.proof_bytes.clear();
        self.certificates.clear();
        self.certificate_bytes.clear();
    }

    /// Each verified signature with its encoded proof.
    pub fn get_signatures(&self) -> impl Iterator<Item = (&Signature, &[u8])> {
        self.signatures.iter().map(|signature| (signature, &self.proof_bytes[signature.proof.clone()]))
    }

    pub fn get_certificates(&self) -> impl Iterator<Item = OpenedCertificate<'_>> {
        self.certificates.iter().zip(&self.states).filter_map(|(received, state)| {
            let ((checkpoint, signers), bytes) = (received.opened?, &self.certificate_bytes[received.bytes.clone()]);
            Some(OpenedCertificate { checkpoint, state, signers, bytes })
        })
    }

    /// Writes what [`Self::get_signatures`] and [`Self::get_certificates`] return.
    pub fn write_results(&mut self, writer: &mut EntryWriter) {
        let mut write_statement =
            |writer: &mut EntryWriter, checkpoint: &Checkpoint, signers: usize, range: &Range<usize>| {
                self.statement_bytes.clear();
                checkpoint.encode(&mut self.statement_bytes);
                writer.write_bytes(&self.statement_bytes);
                writer.write_words([signers, range.start, range.end].map(|value| value as u64));
            };
        let opened = self
            .certificates
            .iter()
            .zip(&self.states)
            .filter_map(|(received, state)| Some((received.opened?, &received.bytes, state)));
        writer.write_words(
            [self.signatures.len(), opened.clone().count(), self.certificate_sender].map(|value| value as u64),
        );
        for Signature { signer, checkpoint, proof } in &self.signatures {
            write_statement(writer, checkpoint, *signer, proof);
        }
        for ((checkpoint, signers), bytes, state) in opened {
            write_statement(writer, &checkpoint, signers.to_bits().into(), bytes);
            writer.write_bytes(state);
        }
        writer.write_vector(&self.proof_bytes);
        writer.write_vector(&self.certificate_bytes);
    }

    pub fn read_results(&mut self, reader: &mut EntryReader) {
        let read_statement = |reader: &mut EntryReader| {
            let mut bytes = [0; Checkpoint::ENCODED_SIZE];
            reader.read_bytes(&mut bytes);
            let [signers, start, end] = reader.read_words().map(|value| value as usize);
            (Checkpoint::parse(&bytes).expect("this node has encoded the checkpoint"), signers, start..end)
        };
        self.clear();
        let [signature_count, certificate_count, sender] = reader.read_words().map(|value| value as usize);
        self.certificate_sender = sender;
        for _ in 0..signature_count {
            let (checkpoint, signer, proof) = read_statement(reader);
            self.signatures.push(Signature { signer, checkpoint, proof });
        }
        for state in &mut self.states[..certificate_count] {
            let (checkpoint, signers, bytes) = read_statement(reader);
            reader.read_bytes(state);
            let opened = Some((checkpoint, ReplicaSet::from_bits(signers as u8)));
            self.certificates.push(ReceivedCertificate { loop_index: 0, bytes, opened });
        }
        reader.read_vector(&mut self.proof_bytes);
        reader.read_vector(&mut self.certificate_bytes);
    }

    #[inline]
    pub fn verify_signature_batches<State>(
        &mut self,
        node: &Node,
        lane: &Lane<State>,
        inbox: &mut Inbox,
        host: &mut dyn Host,
    ) {
        let is_selected = |datagram: &Datagram| datagram.kind == Kind::Checkpoints;
        inbox.serve_datagrams(lane, host, is_selected, |datagram, host| {
            let link = &lane.links[datagram.link_index];
            if let Err(reason) = self.verify_signature_batch(node, &lane.shard, link, datagram.payload, host) {
                lane.count_drops(link, reason, 1);
            }
        });
    }

    fn verify_signature_batch(
        &mut self,
        node: &Node,
        shard: &Shard,
        link: &Link,
        payload: &[u8],
        host: &mut dyn Host,
    ) -> Result<(), DropReason> {
        let Role::Replica(signer) = link.role else { return Err(DropReason::Malformed) };
        let batch = SignedBatch::parse(payload)?;
        host.note_work(Work::Hashes(batch.get_statements().len()));
        let root = batch.compute_root(&mut self.opener.tree)?;
        self.opener.roots.verify_root(node, link.peer, &root, host)?;
        self.split_batch(shard, signer, &batch)
    }

    /// This replica's signatures count towards its own certificates.
    pub fn accept_own_signatures(&mut self, node: &Node, shard: &Shard, datagrams: &DatagramBuffer) {
        let Some(Role::Replica(signer)) = shard.find_role(node.get_id()) else { return };
        for (_, payload) in datagrams.get_payloads() {
            let batch = SignedBatch::parse(payload).expect("this worker encoded the batch");
            batch.compute_root(&mut self.opener.tree).expect("this worker built the proof");
            self.split_batch(shard, signer, &batch).expect("the batch holds this shard's checkpoints");
        }
    }

    /// Gives each statement its own proof, from the nodes in `tree`.
    fn split_batch(&mut self, shard: &Shard, signer: usize, batch: &SignedBatch) -> Result<(), DropReason> {
        for (index, statement) in batch.get_statements().enumerate() {
            let checkpoint = Checkpoint::parse(statement)?;
            shard.find_loop_index(checkpoint.loop_id).ok_or(DropReason::OutOfRange)?;
            if self.signature_counts[signer] == self.signature_count_max {
                return Err(DropReason::OverBudget);
            }
            self.signature_counts[signer] += 1;
            let start = self.proof_bytes.len();
            batch
                .select_range(index..index + 1, &self.opener.tree, |single| single.proof.encode(&mut self.proof_bytes));
            self.signatures.push(Signature { signer, checkpoint, proof: start..self.proof_bytes.len() });
        }
        Ok(())
    }

    /// [`Self::verify_certificates`] must follow before the certificates are used. Returns true if another may be added: only
    /// the last of a task may have signatures that are not yet verified, so that a forged one delays urgent work little.
    pub fn push_certificate(
        &mut self,
        shard: &Shard,
        loop_index: usize,
        certificate: &[u8],
        choices: &mut Choices,
    ) -> bool {
        let start = self.certificate_bytes.len();
        self.certificate_bytes.extend_from_slice(certificate);
        self.certificates.push(ReceivedCertificate {
            loop_index,
            bytes: start..self.certificate_bytes.len(),
            opened: None,
        });
        let is_verified = |certificate: Certificate| {
            let proofs = certificate.proofs.iter().zip(&shard.replicas);
            let verified = proofs.filter(|&(proof, &signer)| {
                proof.is_some_and(|proof| self.opener.roots.has_signature(signer, proof.signature))
            });
            verified.count() >= certificate.checkpoint.get_quorum()
        };
        self.certificates.len() < TRANSFER_COUNT_MAX
            && !choices.choose_postponement(!Certificate::parse(certificate).is_ok_and(is_verified))
    }

    /// Opens the certificates that came from one link.
    pub fn verify_certificates<State>(
        &mut self,
        node: &Node,
        lane: &Lane<State>,
        link_index: usize,
        host: &mut dyn Host,
    ) {
        let link = &lane.links[link_index];
        let Role::Replica(sender) = link.role else { return self.certificates.clear() };
        self.certificate_sender = sender;
        let mut has_verified = false;
        for (received, state) in self.certificates.iter_mut().zip(&mut self.states) {
            // The signatures of the last certificate were known, so it paired them with another statement.
            if has_verified {
                return;
            }
            let loop_id = lane.shard.loops.start + received.loop_index as LoopId;
            let may_verify = &mut || {
                host.note_work(Work::Verify);
                has_verified = true;
                true
            };
            let bytes = &self.certificate_bytes[received.bytes.clone()];
            match self.opener.open_offered_certificate(node, loop_id, bytes, state, may_verify) {
                Ok(opened) => received.opened = Some(opened),
                Err(OpenError::Invalid(reason)) => lane.count_drops(link, reason, 1),
                Err(OpenError::NotConverted(..)) => lane.count_drops(link, DropReason::OutOfRange, 1),
            }
        }
    }
}
