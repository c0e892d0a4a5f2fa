//! The recurring cost of checkpoints: copying, hashing, signing, and verifying one peer. Nothing installs them.

use quorumloop_wire::{
    BATCH_SIZE_MAX, BatchBuilder, Checkpoint, CheckpointId, DatagramBuffer, Digest, Keyring, Kind, LoopId, MerkleTree,
    NodeId, Period, Root, SignedBatch,
};

pub struct Checkpoints {
    state_size: usize,
    states: Vec<u8>,
    certified_states: Vec<u8>,
    periods: Vec<Period>,
    unsigned_loops: Vec<LoopId>,
    /// Per loop, the signed statement that no peer has confirmed.
    uncertified: Vec<Option<[u8; Checkpoint::ENCODED_SIZE]>>,
    verified_root: Option<(NodeId, Root)>,
    tree: MerkleTree,
    pub certified_count: usize,
}

impl Checkpoints {
    pub fn new(loop_count: usize, state_size: usize) -> Self {
        Self {
            state_size,
            states: vec![0; loop_count * state_size],
            certified_states: vec![0; loop_count * state_size],
            periods: vec![0; loop_count],
            unsigned_loops: Vec::with_capacity(loop_count),
            uncertified: vec![None; loop_count],
            verified_root: None,
            tree: MerkleTree::default(),
            certified_count: 0,
        }
    }

    pub fn take_checkpoint(&mut self, loop_id: LoopId, period: Period, state: &[u8]) {
        let index = loop_id as usize;
        self.states[index * self.state_size..][..self.state_size].copy_from_slice(state);
        self.uncertified[index] = None;
        if std::mem::replace(&mut self.periods[index], period) == 0 {
            self.unsigned_loops.push(loop_id);
        }
    }

    pub fn sign_checkpoints(&mut self, batch: &mut BatchBuilder, keyring: &Keyring, output: &mut DatagramBuffer) {
        for loops in self.unsigned_loops.chunks(BATCH_SIZE_MAX) {
            for &loop_id in loops {
                let (index, period) = (loop_id as usize, std::mem::take(&mut self.periods[loop_id as usize]));
                let state_digest = Digest::compute(&[&self.states[index * self.state_size..][..self.state_size]]);
                batch.add_statement(|bytes| {
                    Checkpoint { loop_id, id: CheckpointId { epoch: 0, slot: period }, period, state_digest }
                        .encode(bytes);
                    self.uncertified[index] = bytes.last_chunk().copied();
                });
            }
            batch.sign_batch(Kind::Checkpoints, keyring, output);
        }
        self.unsigned_loops.clear();
    }

    /// Verifies `payload` only if it confirms an uncertified checkpoint. `budget` counts verifications.
    pub fn store_signatures(&mut self, keyring: &Keyring, signer: NodeId, payload: &[u8], budget: &mut usize) {
        let Ok(batch) = SignedBatch::parse(payload) else { return };
        let find_index = |uncertified: &[Option<[u8; Checkpoint::ENCODED_SIZE]>], statement: &[u8]| {
            let index = LoopId::from_le_bytes(*statement.get(1..)?.first_chunk()?) as usize;
            (uncertified.get(index)?.as_ref()? == statement).then_some(index)
        };
        if *budget == 0 || !batch.get_statements().any(|statement| find_index(&self.uncertified, statement).is_some()) {
            return;
        }
        let Ok(root) = batch.compute_root(&mut self.tree) else { return };
        if self.verified_root != Some((signer, root)) {
            *budget -= 1;
            if !root.verify_signature(&keyring.cluster_id, signer, keyring.get_verifying_key(signer)) {
                return;
            }
            self.verified_root = Some((signer, root));
        }
        for statement in batch.get_statements() {
            if let Some(index) = find_index(&self.uncertified, statement) {
                let range = index * self.state_size..(index + 1) * self.state_size;
                self.certified_states[range.clone()].copy_from_slice(&self.states[range]);
                self.uncertified[index] = None;
                self.certified_count += 1;
            }
        }
    }
}
