//! What a stalled replica tells its peers, so that they can start a new epoch.

use crate::codec::write_sized_bytes;
use crate::{Checkpoint, CheckpointId, DecodeError, Digest, Input, Period, Reader, SOURCE_COUNT_MAX, Status, Value};

/// The most checkpoints for which one report vouches.
pub const REPORT_CHECKPOINT_COUNT_MAX: usize = 4;
/// The most values that one report names.
pub const REPORT_TAG_COUNT_MAX: usize = 16;

/// Names a value to a replica that holds its frames. It proves nothing, so 16 bits per frame suffice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ValueTag {
    pub period: Period,
    /// By source: 0 for an absent frame, and otherwise the first 2 bytes of its digest, or 1 if those are 0.
    frames: [u16; SOURCE_COUNT_MAX],
}

impl ValueTag {
    pub const ENCODED_SIZE: usize = 8 + 2 * SOURCE_COUNT_MAX;

    pub fn from_value(value: &Value) -> Self {
        let get_tag = |frame: Digest| u16::from_le_bytes([frame.0[0], frame.0[1]]).max(u16::from(!frame.is_absent()));
        Self { period: value.period, frames: value.frames.map(get_tag) }
    }

    /// Returns the input that this names, if each of its frames is in one of `inputs`, which are of its period.
    pub fn select_frames<'a>(&self, inputs: impl Iterator<Item = Input<'a>>) -> Option<Input<'a>> {
        let mut selected = Input { period: self.period, ..Input::default() };
        for input in inputs {
            let tags = Self::from_value(&input.compute_value()).frames;
            for source in (0..SOURCE_COUNT_MAX).filter(|&source| tags[source] == self.frames[source]) {
                selected.frames[source] = input.frames[source];
            }
        }
        let is_complete = selected.frames.iter().zip(self.frames).all(|(frame, tag)| frame.is_empty() == (tag == 0));
        is_complete.then_some(selected)
    }

    pub fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.period.to_le_bytes());
        output.extend(self.frames.iter().flat_map(|tag| tag.to_le_bytes()));
    }

    /// Decodes the first [`REPORT_TAG_COUNT_MAX`] tags of `bytes`, and skips those with an invalid period.
    pub fn decode_tags(bytes: &[u8]) -> impl Iterator<Item = Self> {
        bytes.chunks_exact(Self::ENCODED_SIZE).take(REPORT_TAG_COUNT_MAX).filter_map(|bytes| {
            let reader = &mut Reader::new(bytes);
            let period = reader.read_number("period").ok()?;
            Some(Self { period, frames: std::array::from_fn(|_| reader.read_u16().unwrap_or_default()) })
        })
    }
}

/// The state from which a replica would start a new epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochProposal {
    /// The last decided slot that the state includes.
    pub base: CheckpointId,
    pub state_digest: Digest,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Report<'a> {
    /// The sender's votes in its open slot; unknown if it may have forgotten some in a restart.
    pub status: Status<'a>,
    pub is_voting: bool,
    /// The sender's newest certified checkpoint.
    pub certified: CheckpointId,
    pub proposal: Option<EpochProposal>,
    /// The encodings of the sender's last checkpoints, one after the other.
    pub checkpoints: &'a [u8],
    /// The encoded [`ValueTag`]s of the slots that lead to the proposal, the oldest first.
    pub tags: &'a [u8],
    /// When it was sent. Unlike a vote, a report describes a condition that ends.
    pub period: Period,
}

impl<'a> Report<'a> {
    pub fn get_checkpoints(&self) -> impl Iterator<Item = Checkpoint> {
        let encodings = self.checkpoints.chunks_exact(Checkpoint::ENCODED_SIZE).take(REPORT_CHECKPOINT_COUNT_MAX);
        encodings.filter_map(|bytes| Checkpoint::parse(bytes).ok())
    }

    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        Status::encode(Some(self.status), output);
        output.push(self.is_voting.into());
        self.certified.encode(output);
        output.push(self.proposal.is_some().into());
        if let Some(EpochProposal { base, state_digest }) = self.proposal {
            base.encode(output);
            output.extend_from_slice(&state_digest.0);
        }
        write_sized_bytes(self.checkpoints, output);
        write_sized_bytes(self.tags, output);
        output.extend(self.period.to_le_bytes());
    }

    pub(crate) fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let status = Status::decode(reader)?.unwrap_or(Status::UNKNOWN);
        let (is_voting, certified) = (reader.read_index("is_voting", 2)? == 1, CheckpointId::decode(reader)?);
        let proposal = match reader.read_index("proposal_count", 2)? {
            0 => None,
            _ => {
                Some(EpochProposal { base: CheckpointId::decode(reader)?, state_digest: Digest(reader.read_array()?) })
            }
        };
        let (checkpoints, tags) = (reader.read_sized_bytes()?, reader.read_sized_bytes()?);
        Ok(Self { status, is_voting, certified, proposal, checkpoints, tags, period: reader.read_number("period")? })
    }
}
