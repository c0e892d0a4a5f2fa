//! What a stalled replica tells its peers, so that they can start a new epoch.

use crate::codec::write_sized_bytes;
use crate::{Checkpoint, CheckpointId, DecodeError, Digest, Period, Reader, Status};

/// The most checkpoints for which one report vouches.
pub const REPORT_CHECKPOINT_COUNT_MAX: usize = 4;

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
        let (checkpoints, period) = (reader.read_sized_bytes()?, reader.read_number("period")?);
        Ok(Self { status, is_voting, certified, proposal, checkpoints, period })
    }
}
