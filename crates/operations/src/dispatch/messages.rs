//! The requests and responses of dispatch on the management channel.

use crate::management::Request;
use anyhow::{Result, ensure};
use quorumloop_controller::Command;
use quorumloop_engine::Cluster;
use quorumloop_wire::{Keyring, LoopId, Period, SecretKey, ShardId, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const SIGNATURE_CONTEXT: &[u8] = b"quorumloop command 2";
/// The most commands in one request, which keeps it below the size limit of the management channel.
pub(super) const BATCH_SIZE_MAX: usize = 512;

/// A command for one loop.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedCommand {
    /// The loop's number.
    #[serde(rename = "loop")]
    pub loop_id: LoopId,
    /// From [`Command::encode`].
    #[serde(with = "hex")]
    pub frame: Vec<u8>,
    /// The operator's Ed25519 signature.
    #[serde(with = "hex", default)]
    pub signature: Vec<u8>,
}

impl SignedCommand {
    /// Signs `command` for `loop_id`. The signature also covers the loop's name, the controller and the period.
    pub fn new(cluster: &Cluster, loop_id: LoopId, command: &Command, operator_key: &SecretKey) -> Result<Self> {
        Ok(Self::sign_all(cluster, [(loop_id, command)], operator_key)?.remove(0))
    }

    /// As [`Self::new`] for each of `commands`, but derives the signing key only once.
    pub fn sign_all<'a>(
        cluster: &Cluster,
        commands: impl IntoIterator<Item = (LoopId, &'a Command)>,
        operator_key: &SecretKey,
    ) -> Result<Vec<Self>> {
        let keyring = Keyring::new(cluster.id, 0, operator_key, [(0, operator_key.derive_public_key())])?;
        let sign_command = |(loop_id, command): (LoopId, &Command)| {
            let unsigned = Self { loop_id, frame: command.encode().to_vec(), signature: Vec::new() };
            Ok(Self { signature: keyring.sign_bytes(&unsigned.get_signed_bytes(cluster)?).to_vec(), ..unsigned })
        };
        commands.into_iter().map(sign_command).collect()
    }

    pub(super) fn get_signed_bytes(&self, cluster: &Cluster) -> Result<Vec<u8>> {
        let (loop_id, loop_count) = (self.loop_id, cluster.get_loop_count());
        ensure!(loop_id < loop_count, "loop {loop_id} is not in the configuration: expected below {loop_count}");
        let binding = cluster.get_loop_binding(loop_id).to_le_bytes();
        Ok([SIGNATURE_CONTEXT, &cluster.id, &loop_id.to_le_bytes(), &binding, &self.frame].concat())
    }
}

/// The response has the current time of each of the node's shards.
#[derive(Serialize, Deserialize)]
pub(super) struct ClockRequest;

impl Request for ClockRequest {
    const NAME: &'static str = "shard_times";
    type Response = BTreeMap<ShardId, Time>;
}

/// The response has, for each command, a refusal, or `None` if the replica will offer the command.
#[derive(Serialize, Deserialize)]
pub(super) struct SubmitRequest(pub Vec<SignedCommand>);

impl Request for SubmitRequest {
    const NAME: &'static str = "submit_commands";
    type Response = Vec<Option<Refusal>>;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Refusal {
    pub reason: String,
    /// The command arrived after its activation, and has no other defect.
    pub is_late: bool,
    /// The repetition of a command that has taken effect is refused too. This tells the two cases apart.
    #[serde(default)]
    pub progress: Progress,
}

/// The response has the progress of each command.
#[derive(Serialize, Deserialize)]
pub(super) struct ProgressRequest(pub Vec<SignedCommand>);

impl Request for ProgressRequest {
    const NAME: &'static str = "command_progress";
    type Response = Vec<Progress>;
}

/// How far a command has come on one replica. Later stages compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Progress {
    #[default]
    Absent,
    /// The certified state does not hold it, but holds one with a later activation.
    Replaced,
    /// The certified state holds it, with this effect period.
    InEffect(Period),
    /// The certified state on the disk holds it.
    Saved(Period),
}
