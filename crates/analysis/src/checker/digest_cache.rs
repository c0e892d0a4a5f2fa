//! Computes the Merkle root of a batch of votes once. Correct replicas usually sign the same batches.
//!
//! The actuator has a similar cache. This one shares no code with it, because the checker must catch its errors.

use quorumloop_engine::SHARD_SIZE_MAX;
use quorumloop_wire::{BATCH_SIZE_MAX, Digest, MerkleTree, Root, SignedBatch};
use std::collections::VecDeque;

/// More than the datagrams of one replica for a full shard.
const CAPACITY: usize = 12 * SHARD_SIZE_MAX.div_ceil(BATCH_SIZE_MAX);

#[derive(Default)]
pub struct DigestCache {
    /// The encoding of each recent batch with a signature of zeros, and its root. The newest is first.
    entries: VecDeque<(Vec<u8>, Digest)>,
    unsigned_bytes: Vec<u8>,
}

impl DigestCache {
    /// Returns the same as [`SignedBatch::compute_root`], but may leave `tree` unchanged.
    pub fn compute_root(&mut self, batch: &SignedBatch, tree: &mut MerkleTree) -> Option<Root> {
        let mut unsigned_batch = *batch;
        unsigned_batch.proof.signature = &[0; _];
        self.unsigned_bytes.clear();
        unsigned_batch.encode(&mut self.unsigned_bytes);
        if let Some(&(_, digest)) = self.entries.iter().find(|(bytes, _)| *bytes == self.unsigned_bytes) {
            return Some(Root { leaf_count: batch.proof.leaf_count, digest, signature: *batch.proof.signature });
        }
        let root = batch.compute_root(tree).ok()?;
        let oldest = if self.entries.len() == CAPACITY { self.entries.pop_back() } else { None };
        let bytes = std::mem::replace(&mut self.unsigned_bytes, oldest.unwrap_or_default().0);
        self.entries.push_front((bytes, root.digest));
        Some(root)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorumloop_wire::Proof;

    #[test]
    fn a_change_of_any_byte_gives_the_root_that_hashing_gives() {
        // 2 statements of 3 bytes, which are the first half of a batch.
        let mut payload = vec![2, 3, 1, 2, 3, 1, 5, 6];
        Proof { leaf_count: 4, first_index: 0, signature: &[7; _], path: &[8; Digest::SIZE] }.encode(&mut payload);
        let (mut cache, tree) = (DigestCache::default(), &mut MerkleTree::default());
        for byte_index in 0..payload.len() {
            let mut changed = payload.clone();
            changed[byte_index] ^= 2;
            assert!(cache.compute_root(&SignedBatch::parse(&payload).unwrap(), tree).is_some());
            let Ok(batch) = SignedBatch::parse(&changed) else { continue };
            assert_eq!(cache.compute_root(&batch, tree), batch.compute_root(tree).ok(), "byte {byte_index}");
        }
    }
}
