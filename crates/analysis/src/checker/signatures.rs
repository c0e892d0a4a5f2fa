//! Verifies the signatures of one shard's replicas, each root once.
//!
//! Ed25519 would take half of the checker's time, so the roots of votes are verified many at a time. See
//! `journal/checker.md`.

use super::digest_cache::DigestCache;
use crate::manifest::Setup;
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::{CompressedEdwardsY, EdwardsPoint};
use curve25519_dalek::scalar::Scalar;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use quorumloop_engine::Shard;
use quorumloop_wire::{
    Certificate, ClusterId, KeyError, MerkleTree, NodeId, Period, Proof, Root, SignedBatch, VerifyingKey,
};
use sha2::{Digest, Sha256, Sha512};
use std::collections::VecDeque;
use std::ops::Range;

/// Roots remembered per replica. The datagrams and certificates that share a root arrive close together.
const RECENT_ROOT_COUNT: usize = 8;
/// A longer queue saves little, and its verification would keep a worker from a shared core; see `journal/hosting.md`.
const QUEUE_CAPACITY: usize = 32;

struct Signer {
    node: NodeId,
    key: VerifyingKey,
    /// Of a replaced host. Their signatures fail the sum of equations, and are then verified one by one.
    alternative_keys: Vec<VerifyingKey>,
    key_bytes: [u8; 32],
    key_point: EdwardsPoint,
    /// Roots that are verified or queued.
    recent_roots: VecDeque<Root>,
}

impl Signer {
    /// Returns true if `root` is new.
    fn remember_root(&mut self, root: Root) -> bool {
        let is_new = !self.recent_roots.contains(&root);
        if is_new {
            self.recent_roots.truncate(RECENT_ROOT_COUNT - 1);
            self.recent_roots.push_front(root);
        }
        is_new
    }
}

/// The root of votes that an actuator stored in `period`.
pub struct QueuedRoot {
    pub replica: usize,
    /// The member of that index whose key the actuator node had at its last entry. It may have had a later one's since.
    signer_index: usize,
    pub period: Period,
    root: Root,
}

pub struct SignatureVerifier {
    cluster_id: ClusterId,
    /// By replica index, and then by member index.
    signers: Vec<Signer>,
    /// By replica index: its part of `signers`.
    signer_indexes: Vec<Range<usize>>,
    tree: MerkleTree,
    digest_cache: DigestCache,
    queue: Vec<QueuedRoot>,
}

impl SignatureVerifier {
    pub fn new(setup: &Setup, shard: &Shard) -> Result<Self, KeyError> {
        let cluster = &setup.cluster;
        let (mut nodes, mut signer_indexes) = (Vec::new(), Vec::new());
        for replica in 0..shard.replicas.len() {
            let first_index = nodes.len();
            nodes.extend(setup.get_members(shard.id).get_members(replica).iter().map(|member| member.node));
            signer_indexes.push(first_index..nodes.len());
        }
        let signers = nodes.into_iter().map(|node| {
            let public_key = &cluster.public_keys[usize::from(node)];
            Ok(Signer {
                node,
                key: VerifyingKey::new(node, public_key)?,
                alternative_keys: setup
                    .get_alternative_keys(node)
                    .map(|keys| VerifyingKey::new(node, &keys.into()))
                    .collect::<Result<_, _>>()?,
                key_bytes: public_key.signing,
                key_point: CompressedEdwardsY(public_key.signing)
                    .decompress()
                    .ok_or(KeyError::InvalidPublicKey(node))?,
                recent_roots: VecDeque::new(),
            })
        });
        let signers = signers.collect::<Result<_, _>>()?;
        Ok(Self {
            cluster_id: cluster.id,
            signers,
            signer_indexes,
            tree: MerkleTree::default(),
            digest_cache: DigestCache::default(),
            queue: Vec::new(),
        })
    }

    /// Returns false if `batch` has no root. Otherwise [`Self::take_invalid_roots`] gives the verdict.
    pub fn queue_votes(&mut self, replica: usize, member_index: usize, period: Period, batch: &SignedBatch) -> bool {
        let root = self.digest_cache.compute_root(batch, &mut self.tree);
        let (Some(indexes), Some(root)) = (self.signer_indexes.get(replica), root) else {
            return false;
        };
        let signer_index = indexes.start + member_index;
        let is_new = self.signers[signer_index].remember_root(root);
        self.queue.extend(is_new.then_some(QueuedRoot { replica, signer_index, period, root }));
        true
    }

    pub fn is_queue_full(&self) -> bool {
        self.queue.len() >= QUEUE_CAPACITY
    }

    /// Empties the queue.
    pub fn take_invalid_roots(&mut self) -> Vec<QueuedRoot> {
        if self.sum_equations().is_some_and(|sum| sum.is_identity()) {
            self.queue.clear();
        }
        let mut roots: Vec<_> = self.queue.drain(..).collect();
        roots.retain(|QueuedRoot { replica, signer_index, root, .. }| {
            !(*signer_index..self.signer_indexes[*replica].end).any(|index| self.verify_root(index, root))
        });
        roots
    }

    /// Returns the sum of `z * (R + h * A - s * B)` over the queue, where each `z` has 128 bits and depends on all the
    /// signatures. Each term is zero for a valid signature `(R, s)`. Terms of one key `A` share one multiplication.
    fn sum_equations(&self) -> Option<EdwardsPoint> {
        let hashes: Vec<_> = self.queue.iter().map(|queued| self.compute_challenge(queued)).collect();
        let transcript = self.queue.iter().zip(&hashes).fold(Sha256::new(), |hasher, (queued, hash)| {
            hasher.chain_update(hash.as_bytes()).chain_update(queued.root.signature)
        });
        let seed = transcript.finalize();

        let keys = self.signers.iter().map(|signer| signer.key_point);
        let mut points: Vec<_> = keys.chain([-ED25519_BASEPOINT_POINT]).collect();
        let mut scalars = vec![Scalar::ZERO; points.len()];
        for ((queued, hash), index) in self.queue.iter().zip(hashes).zip(0u32..) {
            let random_bytes = Sha256::new().chain_update(seed).chain_update(index.to_le_bytes()).finalize();
            let weight = Scalar::from(u128::from_le_bytes(*random_bytes.first_chunk()?));
            let (commitment, response) = (queued.root.signature.first_chunk()?, queued.root.signature.last_chunk()?);
            scalars[queued.signer_index] += weight * hash;
            scalars[self.signers.len()] += weight * Scalar::from_canonical_bytes(*response).into_option()?;
            scalars.push(weight);
            points.push(CompressedEdwardsY(*commitment).decompress()?);
        }
        Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
    }

    /// The scalar `h` of RFC 8032.
    fn compute_challenge(&self, queued: &QueuedRoot) -> Scalar {
        let signer = &self.signers[queued.signer_index];
        let message = queued.root.get_signed_bytes(&self.cluster_id, signer.node);
        let hasher = Sha512::new().chain_update(&queued.root.signature[..32]).chain_update(signer.key_bytes);
        Scalar::from_bytes_mod_order_wide(&hasher.chain_update(message).finalize().into())
    }

    fn verify_root(&self, signer_index: usize, root: &Root) -> bool {
        let Signer { node, key, alternative_keys, .. } = &self.signers[signer_index];
        std::iter::once(key).chain(alternative_keys).any(|key| root.verify_signature(&self.cluster_id, *node, key))
    }

    fn verify_statement(&mut self, replica: usize, proof: &Proof, statement: &[u8]) -> bool {
        let root = proof.compute_root([statement].into_iter(), &mut self.tree);
        let (Some(indexes), Ok(root)) = (self.signer_indexes.get(replica), root) else { return false };
        let has_signed =
            |&index: &usize| self.signers[index].recent_roots.contains(&root) || self.verify_root(index, &root);
        let signer_index = indexes.clone().find(has_signed);
        signer_index.inspect(|&index| _ = self.signers[index].remember_root(root)).is_some()
    }

    /// True if a quorum of the signatures is valid. Parsing has checked the state's digest.
    pub fn verify_certificate(&mut self, certificate: &Certificate) -> bool {
        let mut valid_proofs = certificate.proofs.iter().enumerate().filter(|(replica, proof)| {
            proof.is_some_and(|proof| self.verify_statement(*replica, &proof, certificate.statement))
        });
        valid_proofs.nth(certificate.checkpoint.get_quorum() - 1).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::manifest::{Driver, Manifest};
    use quorumloop_scenario::Scenario;
    use quorumloop_wire::{Digest, Keyring, SecretKey};

    #[test]
    fn the_sum_is_zero_only_if_every_signature_is_valid() {
        let mut registry = quorumloop_controller::Registry::default();
        quorumloop_inverter::register_controllers(&mut registry);
        let scenario = Scenario::parse("loop_count = 1", "test", &registry).unwrap();
        let secret_keys: Vec<_> = (0..scenario.get_node_count()).map(|node| SecretKey([node as u8; 32])).collect();
        let setup =
            Setup::new(Manifest::new(Driver::Simulate, &scenario, [0; _], &secret_keys, 1, None), &registry).unwrap();
        let cluster = &setup.cluster;
        let mut verifier = SignatureVerifier::new(&setup, &cluster.shards[0]).unwrap();
        for index in 0..12 {
            let (replica, node) = (index % 4, cluster.shards[0].replicas[index % 4]);
            let keyring = Keyring::new(cluster.id, node, &secret_keys[usize::from(node)], []).unwrap();
            let mut root = Root { leaf_count: 1, digest: Digest([index as u8; _]), signature: [0; _] };
            root.signature = keyring.sign_bytes(&root.get_signed_bytes(&cluster.id, node));
            verifier.queue.push(QueuedRoot { replica, signer_index: replica, period: index as Period, root });
        }
        assert!(verifier.sum_equations().unwrap().is_identity());

        for byte_index in 0..64 {
            verifier.queue[5].root.signature[byte_index] ^= 1;
            assert!(verifier.sum_equations().is_none_or(|sum| !sum.is_identity()), "byte {byte_index}");
            verifier.queue[5].root.signature[byte_index] ^= 1;
        }
        verifier.queue[7].root.digest.0[0] ^= 1;
        assert_eq!(verifier.take_invalid_roots().iter().map(|queued| queued.period).collect::<Vec<_>>(), [7]);
    }
}
