//! Verifies the signature of a Merkle root once, however many datagrams and certificates share it.

use crate::{DropReason, Host, Node, Work};
use quorumloop_wire::{NodeId, Root};

/// One worker's recently verified roots.
pub struct RootCache {
    roots: [Option<(NodeId, Root)>; 16],
    next_index: usize,
}

impl RootCache {
    pub fn new() -> Self {
        Self { roots: [None; _], next_index: 0 }
    }

    pub fn has_root(&self, signer: NodeId, root: &Root) -> bool {
        self.roots.iter().flatten().any(|(id, verified)| *id == signer && verified == root)
    }

    /// Tells, before any hashing, whether a batch can belong to a verified root.
    pub fn has_signature(&self, signer: NodeId, signature: &[u8; 64]) -> bool {
        self.roots.iter().flatten().any(|(id, verified)| *id == signer && verified.signature == *signature)
    }

    pub fn verify_root(
        &mut self,
        node: &Node,
        signer: NodeId,
        root: &Root,
        host: &mut dyn Host,
    ) -> Result<(), DropReason> {
        if self.has_root(signer, root) {
            return Ok(());
        }
        host.note_work(Work::Verify);
        if !root.verify_signature(&node.cluster.id, signer, node.keyring.get_verifying_key(signer)) {
            return Err(DropReason::InvalidSignature);
        }
        self.remember_root(signer, root);
        Ok(())
    }

    /// The caller has verified the signature of `root`.
    pub fn remember_root(&mut self, signer: NodeId, root: &Root) {
        self.roots[self.next_index] = Some((signer, *root));
        self.next_index = (self.next_index + 1) % self.roots.len();
    }
}
