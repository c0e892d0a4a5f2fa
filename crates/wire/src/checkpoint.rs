//! Checkpoints and the certificates that make them safe to adopt from a single peer or from a disk.

use crate::{
    DecodeError, Digest, Epoch, LoopId, PROOF_SIZE_MAX, Period, Proof, QUORUM_SIZE, REPLICA_COUNT, Reader, ReplicaSet,
    SlotIndex, WEAK_QUORUM_SIZE,
};

/// A position in a loop's history. Later positions compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CheckpointId {
    pub epoch: Epoch,
    pub slot: SlotIndex,
}

impl CheckpointId {
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.epoch.to_le_bytes());
        output.extend(self.slot.to_le_bytes());
    }

    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        Ok(Self { epoch: reader.read_number("epoch")?, slot: reader.read_number("slot")? })
    }
}

/// The signed statement that a loop has this state after a slot. For slot 0 it is a `RESET`: a vote for a new epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Checkpoint {
    pub loop_id: LoopId,
    pub id: CheckpointId,
    pub period: Period,
    pub state_digest: Digest,
}

impl Checkpoint {
    pub const ENCODED_SIZE: usize = 1 + 4 + 3 * 8 + Digest::SIZE;
    const TYPE: u8 = 2;

    pub fn is_reset(&self) -> bool {
        self.id.slot == 0
    }

    /// Two signers include a correct one. An epoch needs three, so that any two quorums share a correct replica.
    pub fn get_quorum(&self) -> usize {
        if self.is_reset() { QUORUM_SIZE } else { WEAK_QUORUM_SIZE }
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&self.to_bytes());
    }

    #[inline]
    pub fn to_bytes(&self) -> [u8; Self::ENCODED_SIZE] {
        let mut bytes = [Self::TYPE; _];
        bytes[1..5].copy_from_slice(&self.loop_id.to_le_bytes());
        bytes[5..29].copy_from_slice([self.id.epoch, self.id.slot, self.period].map(i64::to_le_bytes).as_flattened());
        bytes[29..].copy_from_slice(&self.state_digest.0);
        bytes
    }

    #[inline]
    pub fn parse(statement: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(statement);
        let statement_type = reader.read_u8()?;
        DecodeError::check_field(statement_type == Self::TYPE, "statement_type", statement_type)?;
        let checkpoint = Self {
            loop_id: reader.read_u32()?,
            id: CheckpointId::decode(reader)?,
            period: reader.read_number("period")?,
            state_digest: Digest(reader.read_array()?),
        };
        reader.check_end().map(|()| checkpoint)
    }
}

/// A checkpoint, its state and a quorum of signatures.
#[derive(Clone, Copy, Debug)]
pub struct Certificate<'a> {
    pub checkpoint: Checkpoint,
    /// The encoding of `checkpoint`, which is what the proofs sign.
    pub statement: &'a [u8],
    /// Indexed by replica, so a signer cannot appear twice.
    pub proofs: [Option<Proof<'a>>; REPLICA_COUNT],
    pub state: &'a [u8],
}

impl<'a> Certificate<'a> {
    pub const fn get_size_max(state_size: usize) -> usize {
        Checkpoint::ENCODED_SIZE + REPLICA_COUNT * (2 + PROOF_SIZE_MAX) + state_size
    }

    /// `proofs` holds each replica's encoded [`Proof`], or nothing.
    pub fn encode(checkpoint: &Checkpoint, proofs: [&[u8]; REPLICA_COUNT], state: &[u8], output: &mut Vec<u8>) {
        let start = output.len();
        output.resize(start + Self::get_head_size(proofs), 0);
        Self::write_head(checkpoint, proofs, &mut output[start..]);
        output.extend_from_slice(state);
    }

    /// The *head* of an encoded certificate is all but its state.
    #[inline]
    pub fn get_head_size(proofs: [&[u8]; REPLICA_COUNT]) -> usize {
        proofs.iter().fold(Checkpoint::ENCODED_SIZE, |size, proof| size + size_of::<u16>() + proof.len())
    }

    /// `head` must have [`Self::get_head_size`] bytes.
    #[inline]
    pub fn write_head(checkpoint: &Checkpoint, proofs: [&[u8]; REPLICA_COUNT], mut head: &mut [u8]) {
        let mut write_bytes =
            |bytes: &[u8]| head.split_off_mut(..bytes.len()).expect("head has its size").copy_from_slice(bytes);
        write_bytes(&checkpoint.to_bytes());
        for proof in proofs {
            write_bytes(&(proof.len() as u16).to_le_bytes());
            write_bytes(proof);
        }
    }

    /// Reads only the checkpoint with which an encoded certificate starts.
    pub fn parse_checkpoint(bytes: &[u8]) -> Result<Checkpoint, DecodeError> {
        Checkpoint::parse(Reader::new(bytes).read_bytes(Checkpoint::ENCODED_SIZE)?)
    }

    /// Returns only the state with which an encoded certificate ends.
    pub fn parse_state(bytes: &[u8]) -> Result<&[u8], DecodeError> {
        let reader = &mut Reader::new(bytes);
        reader.read_bytes(Checkpoint::ENCODED_SIZE)?;
        (0..REPLICA_COUNT).try_for_each(|_| reader.read_sized_bytes().map(drop))?;
        Ok(reader.get_remainder())
    }

    /// Checks the number of signers and the state's digest. The caller must verify the signatures.
    pub fn parse(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(bytes);
        let statement = reader.read_bytes(Checkpoint::ENCODED_SIZE)?;
        let checkpoint = Checkpoint::parse(statement)?;
        let mut proofs = [None; REPLICA_COUNT];
        for proof in &mut proofs {
            *proof =
                Some(reader.read_sized_bytes()?).filter(|bytes| !bytes.is_empty()).map(Proof::parse).transpose()?;
        }
        let certificate = Self { checkpoint, statement, proofs, state: reader.get_remainder() };
        let signer_count = certificate.get_signers().len();
        DecodeError::check_field(signer_count >= checkpoint.get_quorum(), "signer_count", signer_count)?;
        DecodeError::check_field(Digest::compute(&[certificate.state]) == checkpoint.state_digest, "state", 0)?;
        Ok(certificate)
    }

    pub fn get_signers(&self) -> ReplicaSet {
        ReplicaSet::from_predicate(|replica| self.proofs[replica].is_some())
    }
}
