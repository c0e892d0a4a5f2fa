//! The requests for artifacts on the management channel. Uploads and fetches move one chunk, which fits the channel's size limits.

use quorumloop_configuration::management::Request;
use quorumloop_controller::commands::SignerId;
use quorumloop_controller::{ArtifactHash, CommandField};
use quorumloop_wire::{ClusterId, NodeId};
use serde::{Deserialize, Serialize};

const SIGNATURE_CONTEXT: &[u8] = b"quorumloop artifact 1";
pub(super) const UPLOAD_CHUNK_SIZE: usize = 96 << 10;
pub(super) const FETCH_CHUNK_SIZE: usize = 1 << 20;

/// The response is true once the replica has compiled the whole artifact and has it on its disk.
#[derive(Serialize, Deserialize)]
pub(super) struct UploadRequest {
    pub hash: ArtifactHash,
    pub size: usize,
    pub offset: usize,
    #[serde(with = "hex")]
    pub bytes: Vec<u8>,
    pub signer: SignerId,
    /// That key's signature of [`Self::get_signed_bytes`].
    #[serde(with = "hex")]
    pub signature: Vec<u8>,
}

impl Request for UploadRequest {
    const NAME: &'static str = "upload_artifact";
    type Response = bool;
}

impl UploadRequest {
    /// They name the `recipient`, so that a faulty replica cannot disturb a peer's upload with the chunks that it has got.
    pub fn get_signed_bytes(&self, cluster_id: &ClusterId, recipient: NodeId) -> Vec<u8> {
        let numbers = [recipient.into(), self.size, self.offset].map(|number| (number as u64).to_le_bytes());
        [SIGNATURE_CONTEXT, cluster_id, &self.hash.0, numbers.as_flattened(), &self.bytes].concat()
    }
}

/// Needs no key, like `status`.
#[derive(Serialize, Deserialize)]
pub(super) struct FetchRequest {
    pub hash: ArtifactHash,
    pub offset: usize,
}

impl Request for FetchRequest {
    const NAME: &'static str = "fetch_artifact";
    type Response = Chunk;
}

/// Only the last one is shorter than [`FETCH_CHUNK_SIZE`].
#[derive(Serialize, Deserialize)]
pub(super) struct Chunk(#[serde(with = "hex")] pub Vec<u8>);

/// Asks what the controller of each of these programs declares. It needs no key.
#[derive(Serialize, Deserialize)]
pub(crate) struct DescribeRequest(pub Vec<ArtifactHash>);

impl Request for DescribeRequest {
    const NAME: &'static str = "describe_programs";
    /// `None` for a program that the replica has not compiled.
    type Response = Vec<Option<ProgramDescription>>;
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct ProgramDescription {
    /// With the ranges that follow from the parameters.
    pub command_fields: Vec<CommandField>,
    pub parameter_names: Vec<String>,
}
