//! Hashes a batch of votes once, however many replicas send it. Their batches differ only in the signature.

use crate::constants::DIGEST_CACHE_ENTRY_COUNT;
use quorumloop_protocol::allocate_vector;
use quorumloop_wire::{DecodeError, Digest, MerkleTree, PAYLOAD_SIZE_MAX, Root, SignedBatch};

/// One worker's recently computed Merkle roots, each with the bytes that determine it.
pub struct DigestCache {
    entries: [(Vec<u8>, Digest); DIGEST_CACHE_ENTRY_COUNT],
    next_index: usize,
    tree: MerkleTree,
    key: Vec<u8>,
}

impl DigestCache {
    pub fn new() -> Self {
        let entries = std::array::from_fn(|_| (allocate_vector(PAYLOAD_SIZE_MAX), Digest::ABSENT));
        Self { entries, next_index: 0, tree: MerkleTree::default(), key: allocate_vector(PAYLOAD_SIZE_MAX) }
    }

    /// Returns the same as [`SignedBatch::compute_root`]. Calls `note_hashes` with the count of leaves and path
    /// nodes that it hashed, if any.
    pub fn compute_root(&mut self, batch: &SignedBatch, note_hashes: impl FnOnce(usize)) -> Result<Root, DecodeError> {
        self.key.clear();
        batch.encode_unsigned(&mut self.key);
        if let Some(&(_, digest)) = self.entries.iter().find(|(key, _)| *key == self.key) {
            return Ok(Root { leaf_count: batch.proof.leaf_count, digest, signature: *batch.proof.signature });
        }
        note_hashes(batch.get_statements().len() + batch.proof.path.len() / Digest::SIZE);
        let root = batch.compute_root(&mut self.tree)?;
        let (key, digest) = &mut self.entries[self.next_index];
        std::mem::swap(key, &mut self.key);
        (*digest, self.next_index) = (root.digest, (self.next_index + 1) % DIGEST_CACHE_ENTRY_COUNT);
        Ok(root)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_to_any_byte_gives_the_root_that_hashing_gives() {
        // Statements 0 and 1 of 4, of 3 bytes each, then the signature and one digest of path.
        let payload = [&[2, 3, 1, 2, 3, 4, 5, 6, 4, 0][..], &[7; 64], &[8; Digest::SIZE]].concat();
        let (mut cache, mut root_count) = (DigestCache::new(), 0);
        for (index, mask) in (0..payload.len()).flat_map(|index| [(index, 0), (index, 1), (index, 2), (index, 7)]) {
            let mut changed = payload.clone();
            changed[index] ^= mask;
            let Ok(batch) = SignedBatch::parse(&changed) else { continue };
            let expected = batch.compute_root(&mut MerkleTree::default());
            assert_eq!(cache.compute_root(&batch, drop), expected, "index={index}, mask={mask}");
            root_count += usize::from(expected.is_ok());
        }
        assert!(root_count > 3 * payload.len(), "root_count={root_count}");
    }
}
