//! Message formats, keys, link authentication and signed batches. `docs/wire-format.md` is the specification.
//!
//! Decoders borrow from the datagram and never allocate. Encoders append to a buffer that the caller reuses.

mod batch;
mod checkpoint;
mod clock;
mod codec;
mod datagram;
mod digest;
mod frame_hash;
mod group;
mod keys;
mod merkle;
mod message;
mod prefetch;
mod public_key;
mod replica_set;
mod report;
mod sample;
mod sha256_blocks;
#[cfg(target_arch = "x86_64")]
mod sha256_lanes;
mod signing_key;
mod status;
mod trip_history;
mod value;
mod verifying_key;

pub use batch::{BUILDER_BATCH_COUNT, BatchBuilder, OutputStatement, PROOF_SIZE_MAX, Proof, Root, SignedBatch};
pub use checkpoint::{Certificate, Checkpoint, CheckpointId};
pub use clock::ClockMessage;
pub use codec::{DecodeError, NUMBER_MAX, Reader, decode_floats, encode_floats};
pub use datagram::{
    DATAGRAM_SIZE_MAX, DatagramBuffer, Fingerprint, Header, Kind, NonceSequence, PAYLOAD_SIZE_MAX, get_nonce,
    get_sequence_number, open_datagram, parse_datagram,
};
pub use digest::Digest;
pub use frame_hash::{hash_frame, truncate_digest, truncate_frame_digest};
pub use group::{GROUP_HEADER_SIZE, GroupHeader, GroupWriter, MessageGroup};
pub use keys::{ClusterId, Keyring, LinkKey, SecretKey};
pub use merkle::{BATCH_SIZE_MAX, MerkleTree};
pub use message::{
    Body, CHECKPOINT_PART_SIZE, CheckpointPart, Message, MessageType, Request, SlotId, StoredVotes, get_relayed_origins,
};
pub use prefetch::PrefetchRange;
pub use public_key::{KeyError, PublicKey};
pub use replica_set::ReplicaSet;
pub use report::{EpochProposal, REPORT_CHECKPOINT_COUNT_MAX, REPORT_TAG_COUNT_MAX, Report, ValueTag};
pub use sample::Sample;
pub use status::{ExpansionBuffer, Field, History, PreparedTable, STATUS_SIZE_MAX, Status};
pub use trip_history::{CommandHistory, TRIP_TAG_COUNT, TripHistory};
pub use value::{Frames, Input, Value, ValueDigest, ValueView};
pub use verifying_key::VerifyingKey;

/// Nanoseconds on the shared clock or on the monotonic clock.
pub type Time = i64;
/// `floor(shared clock / period length)`. The shared clock is the shard's timeline.
pub type Period = i64;
/// The period in which an epoch started; 0 before the first.
pub type Epoch = i64;
/// 0 for the two-round ballot, otherwise the period in which the recovery ballot starts.
pub type Ballot = i64;
/// Position in an epoch's log. Slot 0 is the epoch's initial state.
pub type SlotIndex = i64;
pub type LoopId = u32;
pub type NodeId = u16;
pub type ShardId = u16;

/// `3f + 1`, for `f = 1` faulty replica.
pub const REPLICA_COUNT: usize = 4;
/// `2f + 1`. Any two sets of this size share a correct replica.
pub const QUORUM_SIZE: usize = 3;
/// `f + 1`. Any set of this size includes a correct replica.
pub const WEAK_QUORUM_SIZE: usize = 2;
/// Up to 4 sensor units and the operator's command.
pub const SOURCE_COUNT_MAX: usize = 5;
/// Bytes of readings in one frame. A whole [`Input`] fits in one datagram.
pub const FRAME_SIZE_MAX: usize = 240;
