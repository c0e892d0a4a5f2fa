//! One Ed25519 signature over the Merkle root of many statements.

use crate::merkle::{BATCH_SIZE_MAX, DEPTH_MAX, count_path_nodes};
use crate::{
    ClusterId, DatagramBuffer, DecodeError, Digest, Epoch, Keyring, Kind, LoopId, MerkleTree, NodeId, PAYLOAD_SIZE_MAX,
    Period, Reader, SlotIndex, TripHistory, VerifyingKey, encode_floats,
};
use arrayvec::ArrayVec;

/// The full batches that a [`BatchBuilder`] holds without allocating.
pub const BUILDER_BATCH_COUNT: usize = 4;
const BATCH_BYTE_COUNT_MAX: usize = BATCH_SIZE_MAX * u8::MAX as usize;
const SIGNATURE_SIZE: usize = 64;
/// The bytes of a payload that its statements and their path share.
const STATEMENT_ROOM: usize = PAYLOAD_SIZE_MAX - 4 - SIGNATURE_SIZE;
/// Size of an encoded [`Proof`] of one statement.
pub const PROOF_SIZE_MAX: usize = 2 + SIGNATURE_SIZE + DEPTH_MAX * Digest::SIZE;
const SIGNATURE_CONTEXT: &[u8; 18] = b"quorumloop batch 1";

/// The signed statement that a loop's setpoints for a period are these: one vote at the actuator.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutputStatement<'a> {
    pub loop_id: LoopId,
    pub epoch: Epoch,
    pub period: Period,
    /// Of the state after the step.
    pub trips: TripHistory,
    /// Present in an early vote: the signer has committed the value in ballot 0 of this slot, but not decided it.
    pub early_slot: Option<SlotIndex>,
    /// Little-endian `f32`.
    pub setpoints: &'a [u8],
}

impl<'a> OutputStatement<'a> {
    pub const FINAL_TYPE: u8 = 5;
    /// The bit of the type that marks an early vote.
    pub const EARLY_FLAG: u8 = 2;
    /// The votes in recordings up to version 8 lack this bit, and the field `trips`.
    pub const TRIPS_FLAG: u8 = 4;

    #[inline]
    pub fn encode(
        loop_id: LoopId,
        epoch: Epoch,
        period: Period,
        trips: TripHistory,
        early_slot: Option<SlotIndex>,
        setpoints: &[f32],
        output: &mut Vec<u8>,
    ) {
        output.push(Self::FINAL_TYPE | (u8::from(early_slot.is_some()) * Self::EARLY_FLAG));
        output.extend(loop_id.to_le_bytes());
        output.extend(epoch.to_le_bytes());
        output.extend(period.to_le_bytes());
        output.extend(trips.to_bits().to_le_bytes());
        if let Some(slot) = early_slot {
            output.extend(slot.to_le_bytes());
        }
        encode_floats(setpoints, output);
    }

    #[inline]
    pub fn parse(statement: &'a [u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(statement);
        let statement_type = reader.read_u8()?;
        let [is_early, has_trips] = [Self::EARLY_FLAG, Self::TRIPS_FLAG].map(|flag| statement_type & flag != 0);
        let is_valid = (statement_type | Self::TRIPS_FLAG) & !Self::EARLY_FLAG == Self::FINAL_TYPE;
        DecodeError::check_field(is_valid, "statement_type", statement_type)?;
        Ok(Self {
            loop_id: reader.read_u32()?,
            epoch: reader.read_number("epoch")?,
            period: reader.read_number("period")?,
            trips: TripHistory::from_bits(if has_trips { u64::from_le_bytes(reader.read_array()?) } else { 0 }),
            early_slot: is_early.then(|| reader.read_number("slot")).transpose()?,
            setpoints: reader.get_remainder(),
        })
    }
}

/// A Merkle root with its signature. Equal roots verify alike, so verifiers cache them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Root {
    pub leaf_count: u8,
    pub digest: Digest,
    pub signature: [u8; SIGNATURE_SIZE],
}

impl Root {
    /// The bytes that the Ed25519 signature covers.
    pub fn get_signed_bytes(&self, cluster_id: &ClusterId, signer: NodeId) -> ArrayVec<u8, 64> {
        let parts = [SIGNATURE_CONTEXT, &cluster_id[..], &signer.to_le_bytes(), &[self.leaf_count], &self.digest.0];
        parts.into_iter().flatten().copied().collect()
    }

    pub fn verify_signature(&self, cluster_id: &ClusterId, signer: NodeId, key: &VerifyingKey) -> bool {
        key.verify_signature(&self.get_signed_bytes(cluster_id, signer), &self.signature)
    }
}

/// Shows that consecutive statements belong to a signed batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Proof<'a> {
    pub leaf_count: u8,
    pub first_index: u8,
    pub signature: &'a [u8; SIGNATURE_SIZE],
    pub path: &'a [u8],
}

impl<'a> Proof<'a> {
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.extend([self.leaf_count, self.first_index]);
        output.extend_from_slice(self.signature);
        output.extend_from_slice(self.path);
    }

    pub fn parse(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        Ok(Self {
            leaf_count: reader.read_u8()?,
            first_index: reader.read_u8()?,
            signature: reader.read_bytes(SIGNATURE_SIZE)?.try_into().expect("read_bytes returns SIGNATURE_SIZE bytes"),
            path: reader.get_remainder(),
        })
    }

    /// Returns the root whose signature must verify, and leaves the nodes in `tree`.
    pub fn compute_root<'b>(
        &self,
        statements: impl ExactSizeIterator<Item = &'b [u8]> + Clone,
        tree: &mut MerkleTree,
    ) -> Result<Root, DecodeError> {
        let digest = tree.compute_root(self.leaf_count.into(), self.first_index.into(), statements, self.path)?;
        Ok(Root { leaf_count: self.leaf_count, digest, signature: *self.signature })
    }
}

/// The payload of a datagram of outputs or checkpoints. It verifies without the rest of its batch.
#[derive(Clone, Copy, Debug)]
pub struct SignedBatch<'a> {
    statement_size: usize,
    statements: &'a [u8],
    pub proof: Proof<'a>,
}

impl<'a> SignedBatch<'a> {
    pub fn parse(payload: &'a [u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(payload);
        let (statement_count, statement_size) = (usize::from(reader.read_u8()?), usize::from(reader.read_u8()?));
        DecodeError::check_field(statement_size > 0, "statement_size", statement_size)?;
        let statements = reader.read_bytes(statement_count * statement_size)?;
        Ok(Self { statement_size, statements, proof: Proof::parse(reader.get_remainder())? })
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.extend([self.get_statements().len() as u8, self.statement_size as u8]);
        output.extend_from_slice(self.statements);
        self.proof.encode(output);
    }

    /// Appends everything that determines the root's digest: all but the signature.
    pub fn encode_unsigned(&self, output: &mut Vec<u8>) {
        let Proof { leaf_count, first_index, path, .. } = self.proof;
        output.extend([self.get_statements().len() as u8, self.statement_size as u8, leaf_count, first_index]);
        output.extend_from_slice(self.statements);
        output.extend_from_slice(path);
    }

    pub fn get_statements(&self) -> std::slice::ChunksExact<'a, u8> {
        self.statements.chunks_exact(self.statement_size)
    }

    /// True if these are the next statements under the signature of `previous`, which fill at least half of a datagram.
    pub fn is_continuation(&self, previous: &Self) -> bool {
        let next_index = usize::from(previous.proof.first_index) + previous.get_statements().len();
        (self.proof.signature, usize::from(self.proof.first_index)) == (previous.proof.signature, next_index)
            && 2 * previous.statements.len() >= PAYLOAD_SIZE_MAX
    }

    /// The statements that parse as votes. A faulty replica can sign others.
    pub fn get_votes(&self) -> impl Iterator<Item = OutputStatement<'a>> + use<'a> {
        self.get_statements().filter_map(|statement| OutputStatement::parse(statement).ok())
    }

    /// Returns the root whose signature must verify, and leaves the nodes in `tree`.
    pub fn compute_root(&self, tree: &mut MerkleTree) -> Result<Root, DecodeError> {
        self.proof.compute_root(self.get_statements(), tree)
    }

    /// Calls `consume` with the batch of only `range` of these statements. `tree` is from [`Self::compute_root`].
    pub fn select_range<T>(
        &self,
        range: std::ops::Range<usize>,
        tree: &MerkleTree,
        consume: impl FnOnce(SignedBatch) -> T,
    ) -> T {
        let first_index = usize::from(self.proof.first_index) + range.start;
        let path = tree.get_path(first_index..first_index + range.len());
        consume(SignedBatch {
            statement_size: self.statement_size,
            statements: &self.statements[range.start * self.statement_size..range.end * self.statement_size],
            proof: Proof { first_index: first_index as u8, path: path.as_flattened(), ..self.proof },
        })
    }
}

/// One of the last batches that a [`BatchBuilder`] has signed. Signing is deterministic, so an equal batch can reuse it.
struct SignedTree {
    /// From [`Keyring::get_signer`].
    signer: Option<(ClusterId, NodeId, [u8; 32])>,
    statements: Vec<u8>,
    tree: MerkleTree,
    root: Root,
}

impl SignedTree {
    fn new() -> Self {
        let root = Root { leaf_count: 0, digest: Digest::ABSENT, signature: [0; _] };
        Self { signer: None, statements: Vec::with_capacity(BATCH_BYTE_COUNT_MAX), tree: MerkleTree::default(), root }
    }

    fn has_signature(&self, statements: &[u8], leaf_count: usize, keyring: &Keyring) -> bool {
        (usize::from(self.root.leaf_count), &self.statements[..], self.signer)
            == (leaf_count, statements, Some(keyring.get_signer()))
    }

    fn sign_statements(&mut self, statements: &[u8], leaf_count: usize, keyring: &Keyring) {
        let (signer, root) = (Some(keyring.get_signer()), &mut self.root);
        let digest = self.tree.compute_root(leaf_count, 0, statements.chunks_exact(statements.len() / leaf_count), &[]);
        (root.leaf_count, root.digest) =
            (leaf_count as u8, digest.expect("a batch has 1 to BATCH_SIZE_MAX statements"));
        root.signature = keyring.sign_bytes(&root.get_signed_bytes(&keyring.cluster_id, keyring.node_id));
        self.signer = signer;
        statements.clone_into(&mut self.statements);
    }
}

/// Collects statements of equal size, signs them in batches and splits them into datagrams.
pub struct BatchBuilder {
    statements: Vec<u8>,
    statement_count: usize,
    signed_trees: Box<[SignedTree; BUILDER_BATCH_COUNT]>,
    newest_index: usize,
    payload: Vec<u8>,
}

impl Default for BatchBuilder {
    fn default() -> Self {
        Self {
            statements: Vec::with_capacity(BUILDER_BATCH_COUNT * BATCH_BYTE_COUNT_MAX),
            statement_count: 0,
            signed_trees: Box::new(std::array::from_fn(|_| SignedTree::new())),
            newest_index: 0,
            payload: Vec::with_capacity(PAYLOAD_SIZE_MAX),
        }
    }
}

impl BatchBuilder {
    pub fn clear(&mut self) {
        self.statements.clear();
        self.statement_count = 0;
    }

    pub fn is_empty(&self) -> bool {
        self.statement_count == 0
    }

    /// `encode` appends one statement.
    #[inline]
    pub fn add_statement(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        encode(&mut self.statements);
        self.statement_count += 1;
    }

    /// Removes the statements for which `is_kept` is false.
    pub fn retain_statements(&mut self, is_kept: impl Fn(&[u8]) -> bool) {
        let (size, mut kept_count) = (self.statements.len() / self.statement_count.max(1), 0);
        for start in (0..self.statement_count).map(|index| index * size) {
            if is_kept(&self.statements[start..start + size]) {
                self.statements.copy_within(start..start + size, kept_count * size);
                kept_count += 1;
            }
        }
        self.statements.truncate(kept_count * size);
        self.statement_count = kept_count;
    }

    /// Signs each [`BATCH_SIZE_MAX`] statements, appends the datagrams to `output`, and empties the builder, which must
    /// not be empty. Returns the number of signatures that it computed. It reuses its last [`BUILDER_BATCH_COUNT`].
    pub fn sign_batch(&mut self, kind: Kind, keyring: &Keyring, output: &mut DatagramBuffer) -> usize {
        let mut total_count = 0;
        self.sign_groups(kind, keyring, output, |_| 0, |_, signature_count, _| total_count += signature_count);
        total_count
    }

    /// As [`Self::sign_batch`], for statements that go to several recipients. A group is consecutive statements for which
    /// `get_recipient` is equal. It shares signatures with other groups, but no datagram, and is in as few batches as it
    /// would fill alone. `finish_group` follows its datagrams, with the recipient and the number of new signatures.
    pub fn sign_groups(
        &mut self,
        kind: Kind,
        keyring: &Keyring,
        output: &mut DatagramBuffer,
        get_recipient: impl Fn(&[u8]) -> usize,
        mut finish_group: impl FnMut(usize, usize, &mut DatagramBuffer),
    ) {
        let statement_count = std::mem::take(&mut self.statement_count);
        let statement_size = self.statements.len() / statement_count;
        let get_recipient = |index: usize| get_recipient(&self.statements[index * statement_size..][..statement_size]);
        let is_boundary = |&index: &usize| index == statement_count || get_recipient(index - 1) != get_recipient(index);
        let (mut first, mut signature_count) = (0, 0);
        while first < statement_count {
            let limit = statement_count.min(first + BATCH_SIZE_MAX);
            let leaf_count = (first + 1..=limit).rfind(is_boundary).unwrap_or(limit) - first;
            let statements = &self.statements[first * statement_size..][..leaf_count * statement_size];
            let index = self.signed_trees.iter().position(|tree| tree.has_signature(statements, leaf_count, keyring));
            if index.is_none() {
                self.newest_index = (self.newest_index + 1) % BUILDER_BATCH_COUNT;
                self.signed_trees[self.newest_index].sign_statements(statements, leaf_count, keyring);
                signature_count += 1;
            }
            let SignedTree { tree, root, .. } = &self.signed_trees[index.unwrap_or(self.newest_index)];
            let proof = Proof { leaf_count: root.leaf_count, first_index: 0, signature: &root.signature, path: &[] };
            let batch = SignedBatch { statement_size, statements, proof };
            let mut start = 0;
            while start < leaf_count {
                let statement_count_max = STATEMENT_ROOM / statement_size;
                let end_max = leaf_count.min(start + statement_count_max);
                let end_max = (start + 1..end_max).find(|end| is_boundary(&(first + end))).unwrap_or(end_max);
                let get_size =
                    |end| (end - start) * statement_size + count_path_nodes(start..end, leaf_count) * Digest::SIZE;
                let end =
                    (start + 1..=end_max).rfind(|&end| get_size(end) <= STATEMENT_ROOM).expect("one statement fits");
                self.payload.clear();
                batch.select_range(start..end, tree, |part| part.encode(&mut self.payload));
                output.push_datagram(kind, &self.payload);
                if is_boundary(&(first + end)) {
                    finish_group(get_recipient(first + end - 1), std::mem::take(&mut signature_count), output);
                }
                start = end;
            }
            first += leaf_count;
        }
        self.statements.clear();
    }
}
