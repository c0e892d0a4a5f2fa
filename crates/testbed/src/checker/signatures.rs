//! Verifies the signatures of one shard's replicas, each root once.

use quorumloop_engine::{Cluster, Shard};
use quorumloop_wire::{Certificate, ClusterId, KeyError, MerkleTree, NodeId, Proof, Root, VerifyingKey};
use std::collections::VecDeque;

/// Verified roots kept per replica. The datagrams and certificates that share a root arrive close together.
const ROOT_COUNT_MAX: usize = 8;

struct Signer {
    node: NodeId,
    key: VerifyingKey,
    roots: VecDeque<Root>,
}

pub struct SignatureVerifier {
    cluster_id: ClusterId,
    /// By replica index.
    signers: Vec<Signer>,
    tree: MerkleTree,
}

impl SignatureVerifier {
    pub fn new(cluster: &Cluster, shard: &Shard) -> Result<Self, KeyError> {
        let signers = shard.replicas.iter().map(|&node| {
            let key = VerifyingKey::new(node, &cluster.public_keys[usize::from(node)])?;
            Ok(Signer { node, key, roots: VecDeque::new() })
        });
        Ok(Self { cluster_id: cluster.id, signers: signers.collect::<Result<_, _>>()?, tree: MerkleTree::default() })
    }

    pub fn verify_statements<'a>(
        &mut self,
        replica: usize,
        proof: &Proof,
        statements: impl ExactSizeIterator<Item = &'a [u8]>,
    ) -> bool {
        let (Some(signer), Ok(root)) = (self.signers.get_mut(replica), proof.compute_root(statements, &mut self.tree))
        else {
            return false;
        };
        if !signer.roots.contains(&root) {
            if !root.verify_signature(&self.cluster_id, signer.node, &signer.key) {
                return false;
            }
            signer.roots.truncate(ROOT_COUNT_MAX - 1);
            signer.roots.push_front(root);
        }
        true
    }

    /// Parsing has checked the number of signers and the state's digest.
    pub fn verify_certificate(&mut self, certificate: &Certificate) -> bool {
        certificate.proofs.iter().enumerate().all(|(replica, proof)| {
            proof.is_none_or(|proof| self.verify_statements(replica, &proof, [certificate.statement].into_iter()))
        })
    }
}
