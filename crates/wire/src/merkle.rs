//! Merkle trees with proofs for a range of leaves. The path of one leaf is the proof of a range of one.

use crate::{DecodeError, Digest, Reader};
use arrayvec::ArrayVec;
use std::ops::Range;
use zerocopy::IntoBytes;

/// The most leaves of one tree, and so the most statements under one signature.
pub const BATCH_SIZE_MAX: usize = 128;
pub(crate) const DEPTH_MAX: usize = BATCH_SIZE_MAX.ilog2() as usize;
/// Statements start with a nonzero type, so a leaf cannot pass for an inner node.
const INNER_NODE_PREFIX: [u8; 1] = [0];

/// The nodes of a tree that follow from a range of its leaves and their proof.
///
/// Each level pairs adjacent nodes. An unpaired last node moves up unchanged.
#[derive(Clone)]
pub struct MerkleTree {
    leaf_count: usize,
    /// Level by level from the leaves. Nodes outside the range and its proof are not meaningful.
    nodes: [Digest; 2 * BATCH_SIZE_MAX + DEPTH_MAX],
}

/// Returns the length of [`MerkleTree::get_path`] for `leaves` among `leaf_count`.
pub(crate) fn count_path_nodes(leaves: Range<usize>, leaf_count: usize) -> usize {
    get_levels(leaf_count, leaves).map(|level| level.get_siblings().count()).sum()
}

impl Default for MerkleTree {
    fn default() -> Self {
        Self { leaf_count: 0, nodes: [Digest::ABSENT; _] }
    }
}

/// One level below the root, as seen from a range of leaves.
struct Level {
    /// Index of the level's first node in `MerkleTree::nodes`.
    offset: usize,
    node_count: usize,
    /// The ancestors of the range.
    range: Range<usize>,
}

impl Level {
    /// Indexes in `MerkleTree::nodes` of the siblings that the range lacks: the left one, then the right one.
    #[inline(always)]
    fn get_siblings(&self) -> impl Iterator<Item = usize> + use<> {
        let Range { start, end } = self.range;
        let left = (start % 2 == 1).then(|| self.offset + start - 1);
        let right = (end % 2 == 1 && end < self.node_count).then_some(self.offset + end);
        [left, right].into_iter().flatten()
    }

    fn get_parent_level(&self) -> Self {
        let range = self.range.start / 2..self.range.end.div_ceil(2);
        Self { offset: self.offset + self.node_count, node_count: self.node_count.div_ceil(2), range }
    }
}

fn get_levels(leaf_count: usize, range: Range<usize>) -> impl Iterator<Item = Level> {
    let leaves = Level { offset: 0, node_count: leaf_count, range };
    std::iter::successors(Some(leaves), |level| Some(level.get_parent_level())).take_while(|level| level.node_count > 1)
}

impl MerkleTree {
    /// Computes the root of a tree of `leaf_count` leaves, of which `statements` start at `first_index`.
    pub fn compute_root<'a>(
        &mut self,
        leaf_count: usize,
        first_index: usize,
        statements: impl ExactSizeIterator<Item = &'a [u8]> + Clone,
        path: &[u8],
    ) -> Result<Digest, DecodeError> {
        let range = first_index..first_index + statements.len();
        DecodeError::check_field(leaf_count <= BATCH_SIZE_MAX, "leaf_count", leaf_count)?;
        DecodeError::check_field(!range.is_empty() && range.end <= leaf_count, "leaf_index", range.end)?;
        let statement_size = statements.clone().map(<[u8]>::len).max().unwrap_or(0);
        DecodeError::check_field(statement_size <= u8::MAX.into(), "statement_size", statement_size)?;
        self.leaf_count = leaf_count;
        Digest::compute_each(&[], statements, &mut self.nodes[range.clone()]);
        let mut path = Reader::new(path);
        let mut root_index = 0;
        for level in get_levels(leaf_count, range) {
            for index in level.get_siblings() {
                self.nodes[index] = Digest(path.read_array()?);
            }
            self.compute_parents(&level);
            root_index = level.offset + level.node_count;
        }
        path.check_end().map(|()| self.nodes[root_index])
    }

    fn compute_parents(&mut self, level: &Level) {
        let (children, parents) = self.nodes[level.offset..].split_at_mut(level.node_count);
        let (pairs, unpaired) = children.as_chunks::<2>();
        let Range { start, end } = level.get_parent_level().range;
        Digest::compute_each(
            &INNER_NODE_PREFIX,
            pairs[start..].iter().map(IntoBytes::as_bytes),
            &mut parents[start..end],
        );
        parents[pairs.len()..][..unpaired.len()].copy_from_slice(unpaired);
    }

    /// Returns the proof of `range`, which must lie within the statements given to [`Self::compute_root`].
    pub fn get_path(&self, range: Range<usize>) -> ArrayVec<[u8; Digest::SIZE], { 2 * DEPTH_MAX }> {
        let mut path = ArrayVec::new();
        for level in get_levels(self.leaf_count, range) {
            level.get_siblings().for_each(|index| path.push(self.nodes[index].0));
        }
        path
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_range_proves_the_root_and_the_paths_of_its_leaves() {
        let statements: Vec<[u8; 2]> = (0..BATCH_SIZE_MAX as u8).map(|index| [1, index]).collect();
        let select = |range: Range<usize>| statements[range].iter().map(|statement| &statement[..]);
        let (mut full, mut partial) = (MerkleTree::default(), MerkleTree::default());
        for leaf_count in [1, 2, 3, 5, 8, 13, 33, 63, 64, 65, 127, 128] {
            let root = full.compute_root(leaf_count, 0, select(0..leaf_count), &[]).unwrap();
            for (start, end) in (0..leaf_count).flat_map(|start| (start + 1..=leaf_count).map(move |end| (start, end)))
            {
                let path = full.get_path(start..end);
                assert_eq!(partial.compute_root(leaf_count, start, select(start..end), path.as_flattened()), Ok(root));
                assert_eq!(partial.get_path(end - 1..end), full.get_path(end - 1..end));
            }
        }
    }

    #[test]
    fn the_root_follows_the_documented_construction() {
        let statements: Vec<[u8; 2]> = (0..BATCH_SIZE_MAX as u8).map(|index| [1, index]).collect();
        for leaf_count in 1..=BATCH_SIZE_MAX {
            let leaves = statements[..leaf_count].iter().map(|statement| &statement[..]);
            let mut level: Vec<_> = leaves.clone().map(|statement| Digest::compute(&[statement])).collect();
            while level.len() > 1 {
                let compute_parent = |nodes: &[Digest]| match nodes {
                    [left, right] => Digest::compute(&[&[0], &left.0, &right.0]),
                    _ => nodes[0],
                };
                level = level.chunks(2).map(compute_parent).collect();
            }
            assert_eq!(MerkleTree::default().compute_root(leaf_count, 0, leaves, &[]), Ok(level[0]));
        }
    }

    #[test]
    fn an_oversized_statement_is_rejected() {
        let result = MerkleTree::default().compute_root(1, 0, [&[1; 400][..]].into_iter(), &[]);
        assert_eq!(result, Err(DecodeError::InvalidField { name: "statement_size", value: 400 }));
    }

    #[test]
    fn a_statement_does_not_prove_another_index() {
        let statements = [[1, 0], [1, 1], [1, 2]];
        let mut tree = MerkleTree::default();
        let root = tree.compute_root(3, 0, statements.iter().map(|statement| &statement[..]), &[]).unwrap();
        let path = tree.get_path(0..1);
        assert_ne!(tree.compute_root(3, 1, [&statements[0][..]].into_iter(), path.as_flattened()), Ok(root));
        assert!(tree.compute_root(3, 3, [&statements[0][..]].into_iter(), path.as_flattened()).is_err());
    }
}
