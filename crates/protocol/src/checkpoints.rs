//! Signatures on checkpoints, and the newest certified one.

use crate::certified_state::CertifiedState;
use crate::quorum::find_matching;
use crate::vouchers::Vouchers;
use crate::{
    ABANDONING_CHECKPOINT_COUNT, Clock, EVIDENCE_PERIODS, OpenedCertificate, Rejection, Timing, allocate_bytes,
};
use arrayvec::ArrayVec;
use quorumloop_wire::{
    Checkpoint, CheckpointId, Digest, LoopId, PROOF_SIZE_MAX, Period, PrefetchRange, QUORUM_SIZE, REPLICA_COUNT,
    ReplicaSet, Time, WEAK_QUORUM_SIZE,
};

/// Each replica's newest signature of one kind. The proofs lie apart, because most rules read none.
#[derive(Clone, Default)]
struct Signatures {
    checkpoints: [Option<Checkpoint>; REPLICA_COUNT],
    /// Monotonic, or 0 without a signature.
    expiry_times: [Time; REPLICA_COUNT],
    proofs: [ArrayVec<u8, PROOF_SIZE_MAX>; REPLICA_COUNT],
}

/// The checkpoints that all peers have signed in an epoch before the certified one.
#[derive(Clone, Copy, Default)]
struct EarlierEpoch {
    certified_id: CheckpointId,
    checkpoint_count: usize,
    /// The period of the last one that counts, and the monotonic time before which no other does.
    last_period: Period,
    counts_at: Time,
}

/// This replica's state at its last checkpoint slot.
#[derive(educe::Educe)]
#[educe(Clone)]
struct Snapshot {
    id: CheckpointId,
    period: Period,
    /// Computed on first use, which is after the slot's output has left.
    digest: Option<Digest>,
    state: Box<[u8]>,
    /// The replica had caught up, so it may sign this.
    is_voted: bool,
    needs_signature: bool,
}

#[derive(educe::Educe)]
#[educe(Clone)]
pub struct Checkpoints {
    timing: Timing,
    /// Before the first certificate: the initial state, in epoch 0.
    pub certified: Checkpoint,
    pub signers: ReplicaSet,
    /// With the evidence for `certified`, unless there are no `signers`.
    certified_state: CertifiedState,
    /// The certificate has changed since the caller last stored it.
    pub is_unsaved: bool,
    /// Two replicas signed a state that differs from the snapshot, or two snapshots in a row were disputed.
    pub has_diverged: bool,
    /// The peers run an earlier epoch than that of the forgotten certificate.
    pub is_abandoned: bool,
    /// See [`Self::drop_abandoned_epoch`].
    earlier_epoch: EarlierEpoch,
    /// [`Self::is_snapshot_disputed`] of the previous snapshot.
    was_disputed: bool,
    pub vouchers: Vouchers,
    /// The replica may have signed and forgotten a `RESET` below this period. It follows the fence of a restart.
    pub restart_fence: Period,
    initial_state: Box<[u8]>,
    snapshot: Snapshot,
    /// This replica's last `RESET`, until it is signed.
    unsigned_reset: Option<Checkpoint>,
    /// The state of the last `RESET` for which the replica had it, and its digest.
    reset_state: Box<[u8]>,
    reset_digest: Digest,
    signatures: Signatures,
    resets: Signatures,
}

impl Checkpoints {
    pub fn new(timing: Timing, loop_id: LoopId, initial_state: &[u8]) -> Self {
        let (id, state) = (CheckpointId::default(), allocate_bytes(initial_state.len()));
        let mut checkpoints = Self {
            timing,
            certified: Checkpoint { loop_id, ..Checkpoint::default() },
            signers: ReplicaSet::EMPTY,
            certified_state: CertifiedState::new(initial_state),
            is_unsaved: false,
            has_diverged: false,
            is_abandoned: false,
            earlier_epoch: EarlierEpoch::default(),
            was_disputed: false,
            vouchers: Vouchers::new(timing.period_ns),
            restart_fence: Period::MAX,
            initial_state: initial_state.into(),
            snapshot: Snapshot { id, period: 0, digest: None, state, is_voted: false, needs_signature: false },
            unsigned_reset: None,
            reset_state: initial_state.into(),
            reset_digest: Digest::compute(&[initial_state]),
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
        self.certified_state.set_state(&self.initial_state);
    }

    /// Keeps only the certified checkpoint, and that only if memory corruption has not reached it.
    pub fn clear(&mut self) {
        let is_intact = self.vouchers.get_own_checkpoints().contains(&self.certified)
            && Digest::compute(&[self.certified_state.get_state()]) == self.certified.state_digest;
        self.vouchers = Vouchers::new(self.timing.period_ns);
        if is_intact {
            self.vouchers.store_own_checkpoint(self.certified, self.certified)
        } else {
            self.forget_certificate()
        }
        (self.snapshot.id, self.snapshot.is_voted, self.snapshot.needs_signature) = Default::default();
        (self.has_diverged, self.was_disputed, self.unsigned_reset, self.signatures, self.resets) = Default::default();
    }

    pub fn find_certificate(&self) -> Option<&[u8]> {
        (!self.signers.is_empty()).then(|| self.certified_state.get_certificate())
    }

    /// True if the certificate is of the snapshot, and one more signature would be added to it.
    pub fn lacks_spare_signature(&self) -> bool {
        self.certified.id == self.snapshot.id && !self.certified.is_reset() && self.signers.len() == WEAK_QUORUM_SIZE
    }

    /// Returns the replicas that have signed another state for the certified slot.
    pub fn find_false_signers(&self) -> ReplicaSet {
        let is_false = |signed: &Checkpoint| signed.id == self.certified.id && *signed != self.certified;
        ReplicaSet::from_predicate(|replica| self.signatures.checkpoints[replica].as_ref().is_some_and(is_false))
    }

    /// True if 2 replicas have signed a checkpoint after both `position` and the certified one.
    pub fn has_signatures_after(&self, position: CheckpointId) -> bool {
        find_matching(&self.signatures.checkpoints, WEAK_QUORUM_SIZE)
            .is_some_and(|signed| signed.id > position.max(self.certified.id))
    }

    pub fn get_certified_state(&self) -> &[u8] {
        self.certified_state.get_state()
    }

    /// The later of the snapshot and the certified checkpoint.
    pub fn get_newest_id(&self) -> CheckpointId {
        self.snapshot.id.max(self.certified.id)
    }

    /// True if no peer has signed the snapshot's state, and 2 have signed others for its slot. One of those is correct.
    fn is_snapshot_disputed(&self) -> bool {
        let Snapshot { id, digest, .. } = self.snapshot;
        let differs = |signed: &&Checkpoint| signed.id == id && digest.is_some_and(|own| own != signed.state_digest);
        id > self.certified.id
            && self.signatures.checkpoints.iter().flatten().filter(differs).count() >= WEAK_QUORUM_SIZE
    }

    pub fn store_snapshot(&mut self, id: CheckpointId, period: Period, state: &[u8], is_voted: bool, clock: Clock) {
        // If all states differ, the loop decides but applies nothing, until restarts force a new epoch.
        let is_disputed = self.is_snapshot_disputed();
        self.has_diverged |= std::mem::replace(&mut self.was_disputed, is_disputed) && is_disputed;
        let snapshot = &mut self.snapshot;
        (snapshot.id, snapshot.period, snapshot.digest) = (id, period, None);
        (snapshot.is_voted, snapshot.needs_signature) = (is_voted, is_voted);
        snapshot.state.copy_from_slice(state);
        if self.certified.id == id {
            self.compare_snapshot(self.certified);
        }
        self.expire_signatures(clock);
        self.certify_snapshot();
    }

    /// Vouches for a state that this replica has computed, without signing it.
    pub fn vouch_for_state(&mut self, id: CheckpointId, period: Period, state: &[u8]) {
        let checkpoint = Checkpoint { id, period, state_digest: Digest::compute(&[state]), ..self.certified };
        self.vouchers.store_own_checkpoint(checkpoint, self.certified);
    }

    /// Returns the state of a snapshot that is to be signed and has not been hashed.
    pub fn find_unhashed_state(&self) -> Option<&[u8]> {
        (self.snapshot.needs_signature && self.snapshot.digest.is_none()).then_some(&self.snapshot.state)
    }

    /// True if the signature of `signer` on `checkpoint` is the second for the slot of [`Self::find_unhashed_state`].
    pub fn needs_digest_for(&self, signer: usize, checkpoint: &Checkpoint) -> bool {
        let has_signed =
            |other: usize| other != signer && self.signatures.checkpoints[other].as_ref() == Some(checkpoint);
        self.find_unhashed_state().is_some() && checkpoint.id == self.snapshot.id && (0..REPLICA_COUNT).any(has_signed)
    }

    /// Starts loading the fields that a snapshot and its signatures use. They were last used a checkpoint interval ago.
    #[inline]
    pub fn prefetch_fields(&self) {
        let Self { certified, certified_state, snapshot, signatures, resets, .. } = self;
        let ranges = [
            PrefetchRange::from_value(certified),
            PrefetchRange::from_value(certified_state),
            PrefetchRange::from_value(snapshot),
            PrefetchRange::from_value(&signatures.checkpoints),
            PrefetchRange::from_value(&signatures.expiry_times),
            PrefetchRange::from_value(&resets.expiry_times),
            PrefetchRange::from_value(&self.has_diverged),
        ];
        ranges.into_iter().chain(self.vouchers.get_own_ranges()).for_each(PrefetchRange::prefetch_lines);
    }

    /// Starts loading the memory to which the next snapshot copies its state. It reads one of [`Self::prefetch_fields`].
    #[inline]
    pub fn prefetch_snapshot(&self) {
        PrefetchRange::from_value(&*self.snapshot.state).prefetch_lines();
    }

    /// Starts loading what a signature of `signer` writes. A store that misses the cache would stall the comparisons after it.
    #[inline]
    pub fn prefetch_proof(&self, signer: usize) {
        PrefetchRange::from_value(&self.signatures.proofs[signer]).prefetch_lines();
        if self.certified.id < self.snapshot.id {
            self.certified_state.get_range().prefetch_lines();
        }
    }

    /// `state_digest` is that of the snapshot's state.
    pub fn set_snapshot_digest(&mut self, state_digest: Digest) -> Checkpoint {
        let Snapshot { id, period, .. } = self.snapshot;
        let checkpoint = Checkpoint { loop_id: self.certified.loop_id, id, period, state_digest };
        if self.snapshot.digest.replace(state_digest).is_none() {
            self.vouchers.store_own_checkpoint(checkpoint, self.certified);
        }
        checkpoint
    }

    fn get_snapshot_checkpoint(&mut self) -> Checkpoint {
        self.set_snapshot_digest(self.snapshot.digest.unwrap_or_else(|| Digest::compute(&[&self.snapshot.state])))
    }

    /// Returns true if the snapshot is of `checkpoint`, for which a correct replica vouches.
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

    /// Votes for the epoch of `reset`. Without its `state`, the replica gets the certificate from a peer.
    pub fn propose_reset(&mut self, reset: Checkpoint, state: Option<&[u8]>) {
        self.unsigned_reset = Some(reset);
        if let Some(state) = state {
            self.reset_digest = reset.state_digest;
            self.reset_state.copy_from_slice(state);
        }
    }

    pub fn has_unsigned_checkpoint(&self) -> bool {
        self.snapshot.needs_signature || self.unsigned_reset.is_some()
    }

    pub fn take_unsigned_checkpoint(&mut self) -> Option<Checkpoint> {
        (self.unsigned_reset.take())
            .or_else(|| std::mem::take(&mut self.snapshot.needs_signature).then(|| self.get_snapshot_checkpoint()))
    }

    fn expire_signatures(&mut self, clock: Clock) {
        for Signatures { checkpoints, expiry_times, .. } in [&mut self.signatures, &mut self.resets] {
            for (checkpoint, expires_at) in checkpoints.iter_mut().zip(expiry_times) {
                if *expires_at != 0 && clock.monotonic > *expires_at {
                    (*checkpoint, *expires_at) = (None, 0);
                }
            }
        }
    }

    /// `proof` must have been verified, and the period of `checkpoint` must not be in the future. Signatures are ordered by
    /// that period, so a false one cannot displace its signer's later ones.
    pub fn store_signature(
        &mut self,
        signer: usize,
        checkpoint: Checkpoint,
        proof: &[u8],
        clock: Clock,
    ) -> Result<(), Rejection> {
        if proof.len() > PROOF_SIZE_MAX {
            return Err(Rejection::Malformed);
        }
        self.expire_signatures(clock);
        let signatures = if checkpoint.is_reset() { &mut self.resets } else { &mut self.signatures };
        if signatures.checkpoints[signer].is_some_and(|stored| stored.period > checkpoint.period) {
            return Ok(());
        }
        signatures.checkpoints[signer] = Some(checkpoint);
        signatures.expiry_times[signer] = clock.monotonic + EVIDENCE_PERIODS * self.timing.period_ns;
        signatures.proofs[signer].clear();
        signatures.proofs[signer].try_extend_from_slice(proof).expect("the size is checked");
        if checkpoint.is_reset() {
            self.certify_checkpoint(checkpoint)
        } else {
            self.drop_abandoned_epoch(checkpoint, clock);
            self.certify_snapshot()
        }
        Ok(())
    }

    /// The signers of a `RESET` vote for no later period in an earlier epoch, unless a power loss has made them forget it.
    /// If 2 replicas have signed such a checkpoint, the certified epoch is abandoned, and must not outrank theirs.
    /// If it is of a timeline that was ahead, no period is later, but all 3 peers go on signing checkpoints.
    fn drop_abandoned_epoch(&mut self, signed: Checkpoint, clock: Clock) {
        if signed.id.epoch >= self.certified.id.epoch {
            return;
        }
        let signer_count = self.signatures.checkpoints.iter().filter(|&&other| other == Some(signed)).count();
        let earlier = &mut self.earlier_epoch;
        if earlier.certified_id != self.certified.id {
            *earlier = EarlierEpoch { certified_id: self.certified.id, counts_at: Time::MIN, ..Default::default() };
        }
        if signer_count >= QUORUM_SIZE && signed.period > earlier.last_period && clock.monotonic >= earlier.counts_at {
            earlier.checkpoint_count += 1;
            earlier.last_period = signed.period;
            earlier.counts_at = clock.monotonic + self.timing.get_tick(EVIDENCE_PERIODS);
        }
        self.is_abandoned |= earlier.checkpoint_count >= ABANDONING_CHECKPOINT_COUNT;
        if self.is_abandoned || signed.period > self.certified.period && signer_count >= WEAK_QUORUM_SIZE {
            self.forget_certificate();
            (self.has_diverged, self.earlier_epoch) = (true, EarlierEpoch::default());
        }
    }

    fn certify_snapshot(&mut self) {
        let Snapshot { id, period, .. } = self.snapshot;
        if self.certified.id == id {
            self.certify_checkpoint(self.certified);
            return;
        }
        let is_of_snapshot = |signed: &&Checkpoint| signed.id == id && signed.period == period;
        let signed = self.signatures.checkpoints.each_ref().map(|signed| signed.as_ref().filter(is_of_snapshot));
        if let Some(&&checkpoint) = find_matching(&signed, WEAK_QUORUM_SIZE)
            && self.compare_snapshot(checkpoint)
        {
            self.certify_checkpoint(checkpoint);
        }
    }

    /// Builds the certificate if `checkpoint` has its quorum and the replica holds its state. One later signature is added,
    /// so that the certificate stays valid when the key of one signer is replaced.
    fn certify_checkpoint(&mut self, checkpoint: Checkpoint) {
        let signatures = if checkpoint.is_reset() { &self.resets } else { &self.signatures };
        let signers = ReplicaSet::from_predicate(|replica| signatures.checkpoints[replica] == Some(checkpoint));
        let useful_count = signers.len().min(checkpoint.get_quorum() + 1);
        let is_better = (checkpoint.id, useful_count) > (self.certified.id, self.signers.len());
        if !is_better || signers.len() < checkpoint.get_quorum() {
            return;
        }
        if checkpoint.state_digest != self.certified.state_digest {
            match checkpoint.is_reset() {
                false => self.certified_state.set_state(&self.snapshot.state),
                true if checkpoint.state_digest != self.reset_digest => return,
                true => self.certified_state.set_state(&self.reset_state),
            }
        }
        let proofs =
            std::array::from_fn(|signer| if signers.contains(signer) { &signatures.proofs[signer][..] } else { &[] });
        self.certified_state.write_certificate(&checkpoint, proofs);
        self.set_certified(checkpoint, signers);
    }

    fn set_certified(&mut self, checkpoint: Checkpoint, signers: ReplicaSet) {
        // A `RESET` that this replica has signed may still replace the checkpoint, so its disk must not confirm a command in it.
        let is_final = checkpoint.period >= self.vouchers.get_last_reset_period()
            && (checkpoint.period >= self.restart_fence || self.vouchers.has_signed_reset(&checkpoint));
        (self.certified, self.signers, self.is_unsaved) = (checkpoint, signers, is_final);
        self.vouchers.store_own_checkpoint(checkpoint, checkpoint);
    }

    pub fn check_certificate(&self, certificate: &OpenedCertificate) -> Result<(), Rejection> {
        let is_valid = certificate.checkpoint.loop_id == self.certified.loop_id
            && certificate.state.len() == self.initial_state.len();
        if is_valid { Ok(()) } else { Err(Rejection::Malformed) }
    }

    /// `certificate` must have passed [`Self::check_certificate`], and a correct replica must vouch for it.
    pub fn adopt_certificate(&mut self, certificate: OpenedCertificate, is_from_disk: bool) {
        self.compare_snapshot(certificate.checkpoint);
        if certificate.checkpoint.id > self.certified.id {
            self.certified_state.adopt_certificate(certificate.bytes, certificate.state);
            self.set_certified(certificate.checkpoint, certificate.signers);
            self.is_unsaved |= is_from_disk;
        }
    }
}
