//! Signatures on checkpoints, and the newest certified one.

use crate::quorum::find_matching;
use crate::{OpenedCertificate, Rejection, allocate_bytes, allocate_vector};
use arrayvec::ArrayVec;
use quorumloop_wire::{
    Certificate, Checkpoint, CheckpointId, Digest, LoopId, PROOF_SIZE_MAX, Period, REPLICA_COUNT, ReplicaSet,
    WEAK_QUORUM_SIZE,
};

#[derive(Clone)]
struct Signature {
    checkpoint: Checkpoint,
    proof: ArrayVec<u8, PROOF_SIZE_MAX>,
}

/// Each replica's newest signature of one kind.
type Signatures = [Option<Signature>; REPLICA_COUNT];

/// This replica's state at its last checkpoint slot.
#[derive(Clone)]
struct Snapshot {
    id: CheckpointId,
    period: Period,
    /// Computed on first use, which is after the slot's output has left.
    digest: Option<Digest>,
    state: Box<[u8]>,
    /// The replica was voting, so it may sign this.
    is_voted: bool,
    needs_signature: bool,
}

#[derive(Clone)]
pub struct Checkpoints {
    /// Before the first certificate: the initial state, in epoch 0.
    pub certified: Checkpoint,
    pub signers: ReplicaSet,
    certified_state: Box<[u8]>,
    /// The evidence for `certified`; empty before the first certificate.
    certificate: Vec<u8>,
    /// `certificate` changed since the caller last stored it.
    pub is_unsaved: bool,
    /// Two replicas signed a state that differs from the snapshot.
    pub has_diverged: bool,
    initial_state: Box<[u8]>,
    snapshot: Snapshot,
    /// This replica's last `RESET`, and whether it still needs its signature.
    reset: Option<(Checkpoint, bool)>,
    signatures: Signatures,
    resets: Signatures,
}

impl Checkpoints {
    pub fn new(loop_id: LoopId, initial_state: &[u8]) -> Self {
        let (id, size_max) = (CheckpointId::default(), Certificate::get_size_max(initial_state.len()));
        let state = allocate_bytes(initial_state.len());
        let mut checkpoints = Self {
            certified: Checkpoint { loop_id, ..Checkpoint::default() },
            signers: ReplicaSet::EMPTY,
            certified_state: initial_state.into(),
            certificate: allocate_vector(size_max),
            is_unsaved: false,
            has_diverged: false,
            initial_state: initial_state.into(),
            snapshot: Snapshot { id, period: 0, digest: None, state, is_voted: false, needs_signature: false },
            reset: None,
            signatures: Signatures::default(),
            resets: Signatures::default(),
        };
        checkpoints.forget_certificate();
        checkpoints
    }

    fn forget_certificate(&mut self) {
        let state_digest = Digest::compute(&[&self.initial_state]);
        self.certified = Checkpoint { loop_id: self.certified.loop_id, state_digest, ..Checkpoint::default() };
        self.signers = ReplicaSet::EMPTY;
        self.certificate.clear();
        self.certified_state.copy_from_slice(&self.initial_state);
    }

    /// Keeps only the certified checkpoint, and that only if memory corruption has not reached it.
    pub fn clear(&mut self) {
        if Digest::compute(&[&self.certified_state]) != self.certified.state_digest {
            self.forget_certificate();
        }
        (self.snapshot.id, self.snapshot.is_voted, self.snapshot.needs_signature) = Default::default();
        (self.has_diverged, self.reset, self.signatures, self.resets) = Default::default();
    }

    pub fn find_certificate(&self) -> Option<&[u8]> {
        (!self.signers.is_empty()).then_some(&self.certificate)
    }

    pub fn get_certified_state(&self) -> &[u8] {
        &self.certified_state
    }

    pub fn store_snapshot(&mut self, id: CheckpointId, period: Period, state: &[u8], is_voted: bool) {
        let snapshot = &mut self.snapshot;
        (snapshot.id, snapshot.period, snapshot.digest) = (id, period, None);
        (snapshot.is_voted, snapshot.needs_signature) = (is_voted, is_voted);
        snapshot.state.copy_from_slice(state);
        if self.certified.id == id {
            self.compare_snapshot(self.certified);
        }
        self.certify_snapshot();
    }

    fn get_snapshot_checkpoint(&mut self) -> Checkpoint {
        let snapshot = &mut self.snapshot;
        let state_digest = *snapshot.digest.get_or_insert_with(|| Digest::compute(&[&snapshot.state]));
        Checkpoint { loop_id: self.certified.loop_id, id: snapshot.id, period: snapshot.period, state_digest }
    }

    /// Returns true if the snapshot is of `checkpoint`, which a correct replica signed.
    fn compare_snapshot(&mut self, checkpoint: Checkpoint) -> bool {
        let is_same_slot = checkpoint.id == self.snapshot.id;
        let is_equal = is_same_slot && checkpoint == self.get_snapshot_checkpoint();
        self.has_diverged |= is_same_slot && !is_equal;
        is_equal
    }

    /// Signs the snapshot again if its first signatures were lost. Otherwise a lagging peer could wait forever for
    /// slots that have left the log.
    pub fn repeat_signature(&mut self, current_period: Period) {
        let is_overdue = self.snapshot.id > self.certified.id && current_period > self.snapshot.period + 2;
        self.snapshot.needs_signature |= is_overdue && self.snapshot.is_voted;
    }

    /// Votes for an epoch that starts in `period`, unless the replica already has. Returns true if it is a new vote.
    pub fn propose_reset(&mut self, period: Period) -> bool {
        let is_new = self.reset.is_none_or(|(reset, _)| reset.period < period);
        if is_new {
            let id = CheckpointId { epoch: period, slot: 0 };
            self.reset = Some((Checkpoint { id, period, ..self.certified }, true));
        }
        is_new
    }

    pub fn has_unsigned_checkpoint(&self) -> bool {
        self.snapshot.needs_signature || self.reset.is_some_and(|(_, needs_signature)| needs_signature)
    }

    pub fn take_unsigned_checkpoint(&mut self) -> Option<Checkpoint> {
        if let Some((reset, needs_signature @ true)) = &mut self.reset {
            *needs_signature = false;
            return Some(*reset);
        }
        std::mem::take(&mut self.snapshot.needs_signature).then(|| self.get_snapshot_checkpoint())
    }

    /// True if 2 replicas signed a `RESET` for one period above `period`.
    pub fn has_reset_pair(&self, period: Period) -> bool {
        let periods = self.resets.each_ref().map(|reset| reset.as_ref().map(|reset| reset.checkpoint.period));
        find_matching(&periods.map(|reset| reset.filter(|&reset| reset > period)), WEAK_QUORUM_SIZE).is_some()
    }

    /// `proof` must have been verified.
    pub fn store_signature(&mut self, signer: usize, checkpoint: Checkpoint, proof: &[u8]) -> Result<(), Rejection> {
        let proof = proof.try_into().map_err(|_| Rejection::Malformed)?;
        let entry = if checkpoint.is_reset() { &mut self.resets[signer] } else { &mut self.signatures[signer] };
        if entry.as_ref().is_some_and(|stored| stored.checkpoint.id >= checkpoint.id) {
            return Ok(());
        }
        *entry = Some(Signature { checkpoint, proof });
        if !checkpoint.is_reset() {
            self.certify_snapshot();
        } else if checkpoint.state_digest == self.certified.state_digest {
            self.certify_checkpoint(checkpoint);
        }
        Ok(())
    }

    fn certify_snapshot(&mut self) {
        let signed = self.signatures.each_ref().map(|signature| signature.as_ref().map(|signed| signed.checkpoint));
        let of_snapshot = signed.map(|checkpoint| checkpoint.filter(|checkpoint| checkpoint.id == self.snapshot.id));
        if let Some(&checkpoint) = find_matching(&of_snapshot, WEAK_QUORUM_SIZE)
            && self.compare_snapshot(checkpoint)
        {
            self.certify_checkpoint(checkpoint);
        }
    }

    /// Builds the certificate if `checkpoint` is new and has its quorum. Its state is the snapshot's or, for a
    /// `RESET`, the certified one.
    fn certify_checkpoint(&mut self, checkpoint: Checkpoint) {
        let signatures = if checkpoint.is_reset() { &self.resets } else { &self.signatures };
        let proofs = signatures.each_ref().map(|signature| {
            signature
                .as_ref()
                .filter(|signature| signature.checkpoint == checkpoint)
                .map_or(&[][..], |signed| &signed.proof)
        });
        let signers = ReplicaSet::from_predicate(|replica| !proofs[replica].is_empty());
        if checkpoint.id <= self.certified.id || signers.len() < checkpoint.get_quorum() {
            return;
        }
        if !checkpoint.is_reset() {
            self.certified_state.copy_from_slice(&self.snapshot.state);
        }
        self.certificate.clear();
        Certificate::encode(&checkpoint, proofs, &self.certified_state, &mut self.certificate);
        (self.certified, self.signers, self.is_unsaved) = (checkpoint, signers, true);
    }

    pub fn store_certificate(&mut self, certificate: OpenedCertificate) -> Result<(), Rejection> {
        let checkpoint = certificate.checkpoint;
        if checkpoint.loop_id != self.certified.loop_id || certificate.state.len() != self.initial_state.len() {
            return Err(Rejection::Malformed);
        }
        self.compare_snapshot(checkpoint);
        if checkpoint.id > self.certified.id {
            self.certificate.clear();
            self.certificate.extend_from_slice(certificate.bytes);
            self.certified_state.copy_from_slice(certificate.state);
            (self.certified, self.signers, self.is_unsaved) = (checkpoint, certificate.signers, true);
        }
        Ok(())
    }
}
