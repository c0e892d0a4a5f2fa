//! Verifies checkpoint signatures and certificates, outside the lock, and holds them until the next visit.

use crate::lane::{Lane, Link};
use crate::link::Inbox;
use crate::{CertificateOpener, DropReason, Host, LinkSet, Node, OpenError, Role, Shard, Work};
use quorumloop_protocol::{OpenedCertificate, Settings, allocate_vector};
use quorumloop_wire::{
    BATCH_SIZE_MAX, Certificate, Checkpoint, DatagramBuffer, Kind, LoopId, PROOF_SIZE_MAX, REPLICA_COUNT, ReplicaSet,
    SignedBatch,
};
use std::ops::Range;

const CERTIFICATE_COUNT_MAX: usize = 16;
/// Signed batches verified per link, visit and 128 loops. They precede the visit's votes, and a peer can sign any number.
const VISIT_ROOT_COUNT_MAX: u8 = 2;
/// A key's table is worth its start-up time for a peer that signs the checkpoints of this many shards.
const PRECOMPUTED_SHARD_COUNT_MIN: usize = 8;

/// Shortens the verification of the peers' checkpoints, which on a fully loaded worker delays another shard's votes.
pub fn precompute_peer_keys(node: &Node) {
    let mut peers: Vec<_> = node.get_shards().flat_map(|shard| &shard.replicas).copied().collect();
    peers.retain(|&peer| peer != node.get_id());
    peers.sort_unstable();
    for repetitions in peers.chunk_by(|left, right| left == right) {
        if repetitions.len() >= PRECOMPUTED_SHARD_COUNT_MIN {
            node.keyring.get_verifying_key(repetitions[0]).precompute_multiples();
        }
    }
}

pub struct Signature {
    pub loop_index: usize,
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
    /// Per signer and visit.
    signature_count_max: usize,
    proof_bytes: Vec<u8>,
    certificates: Vec<ReceivedCertificate>,
    /// The opened state of each of `certificates`.
    states: Vec<Box<[u8]>>,
    certificate_bytes: Vec<u8>,
    /// The replica that sent `certificates`.
    pub certificate_sender: usize,
}

impl Verifier {
    pub fn new(settings: &Settings, shard_size: usize) -> Self {
        let signature_count_max = 2 * shard_size.max(BATCH_SIZE_MAX);
        Self {
            signature_count_max,
            opener: CertificateOpener::default(),
            states: vec![vec![0; settings.state_size].into(); CERTIFICATE_COUNT_MAX],
            signatures: Vec::with_capacity(REPLICA_COUNT * signature_count_max),
            signature_counts: [0; _],
            proof_bytes: allocate_vector(REPLICA_COUNT * signature_count_max * PROOF_SIZE_MAX),
            certificate_sender: 0,
            certificates: Vec::with_capacity(CERTIFICATE_COUNT_MAX),
            certificate_bytes: allocate_vector(CERTIFICATE_COUNT_MAX * Certificate::get_size_max(settings.state_size)),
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

    /// Each verified certificate with its loop index.
    pub fn get_certificates(&self) -> impl Iterator<Item = (usize, OpenedCertificate<'_>)> {
        self.certificates.iter().zip(&self.states).filter_map(|(received, state)| {
            let ((checkpoint, signers), bytes) = (received.opened?, &self.certificate_bytes[received.bytes.clone()]);
            Some((received.loop_index, OpenedCertificate { checkpoint, state, signers, bytes }))
        })
    }

    #[inline]
    pub fn verify_signature_batches<State>(
        &mut self,
        node: &Node,
        lane: &Lane<State>,
        inbox: &Inbox,
        host: &mut dyn Host,
    ) {
        let mut root_counts = [0; LinkSet::BITS as usize];
        for datagram in inbox.get_datagrams().filter(|datagram| datagram.kind == Kind::Checkpoints) {
            let (link, root_count) = (&lane.links[datagram.link_index], &mut root_counts[datagram.link_index]);
            if let Err(reason) =
                self.verify_signature_batch(node, &lane.shard, link, datagram.payload, root_count, host)
            {
                reject_signature(lane, link, reason, host);
            }
        }
    }

    fn verify_signature_batch(
        &mut self,
        node: &Node,
        shard: &Shard,
        link: &Link,
        payload: &[u8],
        root_count: &mut u8,
        host: &mut dyn Host,
    ) -> Result<(), DropReason> {
        let Role::Replica(signer) = link.role else { return Err(DropReason::Malformed) };
        let batch = SignedBatch::parse(payload)?;
        let (now, statement_count) = (host.read_clock().monotonic, batch.get_statements().len());
        let is_new_root = !self.opener.roots.has_signature(link.peer, batch.proof.signature);
        let can_verify = *root_count < VISIT_ROOT_COUNT_MAX * shard.get_batch_count() as u8
            && now >= link.verify_budget.get_ready_time();
        if (is_new_root && !can_verify) || now < link.hash_budget.get_ready_time() {
            return Err(DropReason::OverBudget);
        }
        link.hash_budget.spend_tokens(statement_count.max(1), now);
        host.note_work(Work::Hashes(statement_count));
        let root = batch.compute_root(&mut self.opener.tree)?;
        if !self.opener.roots.has_root(link.peer, &root) {
            // Another digest under a verified signature is as costly to reject as a new root.
            if !can_verify {
                return Err(DropReason::OverBudget);
            }
            *root_count += 1;
        }
        self.opener.roots.verify_root(node, link.peer, &root, Some(&link.verify_budget), host)?;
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
            let loop_index = shard.find_loop_index(checkpoint.loop_id).ok_or(DropReason::OutOfRange)?;
            if self.signature_counts[signer] == self.signature_count_max {
                return Err(DropReason::OverBudget);
            }
            self.signature_counts[signer] += 1;
            let start = self.proof_bytes.len();
            batch
                .select_range(index..index + 1, &self.opener.tree, |single| single.proof.encode(&mut self.proof_bytes));
            self.signatures.push(Signature { loop_index, signer, checkpoint, proof: start..self.proof_bytes.len() });
        }
        Ok(())
    }

    pub fn has_room_for_certificate(&self) -> bool {
        self.certificates.len() < CERTIFICATE_COUNT_MAX
    }

    /// [`Self::verify_certificates`] must follow before the certificates are used.
    pub fn push_certificate(&mut self, loop_index: usize, certificate: &[u8]) {
        let start = self.certificate_bytes.len();
        self.certificate_bytes.extend_from_slice(certificate);
        self.certificates.push(ReceivedCertificate {
            loop_index,
            bytes: start..self.certificate_bytes.len(),
            opened: None,
        });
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
        for (received, state) in self.certificates.iter_mut().zip(&mut self.states) {
            let loop_id = lane.shard.loops.start + received.loop_index as LoopId;
            let may_verify = &mut || {
                let has_budget = link.verify_budget.try_spend_token(host.read_clock().monotonic);
                has_budget.then(|| host.note_work(Work::Verify)).is_some()
            };
            let bytes = &self.certificate_bytes[received.bytes.clone()];
            match self.opener.open_certificate(node, loop_id, bytes, state, may_verify) {
                Ok(opened) => received.opened = Some(opened),
                Err(OpenError::Invalid(reason)) => reject_signature(lane, link, reason, host),
                Err(OpenError::Discarded | OpenError::NotConverted(..)) => {
                    lane.count_drops(link, DropReason::OutOfRange, 1)
                }
            }
        }
    }
}

/// The budget allows a burst of verifications for a rejoin, which takes longer than the delay bound. Only a faulty peer
/// sends an invalid signature, so it loses that burst.
fn reject_signature<State>(lane: &Lane<State>, link: &Link, reason: DropReason, host: &mut dyn Host) {
    if reason == DropReason::InvalidSignature {
        link.verify_budget.empty_bucket(host.read_clock().monotonic);
    }
    lane.count_drops(link, reason, 1);
}
