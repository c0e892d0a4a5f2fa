//! The requests and responses of dispatch on the management channel.

use anyhow::{Context, Result, ensure};
pub use quorumloop_configuration::RunningController;
use quorumloop_configuration::management::Request;
use quorumloop_controller::Command;
use quorumloop_engine::Cluster;
use quorumloop_wire::{Keyring, LoopId, Period, SecretKey, ShardId, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const SIGNATURE_CONTEXT: &[u8] = b"quorumloop command 3";
/// The most commands in one request, which keeps it below the size limit of the management channel.
pub(super) const BATCH_SIZE_MAX: usize = 512;
/// The same for a response.
pub(super) const RESPONSE_COMMAND_COUNT_MAX: usize = 12 * BATCH_SIZE_MAX;
/// After this many invalid signatures, a replica leaves the rest of a request unanswered. They cost about as much as
/// parsing the largest request.
pub(super) const INVALID_SIGNATURE_COUNT_MAX: usize = 8;

/// A command for one loop.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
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
    /// In nanoseconds on the replicas' timeline. A replica that started later does not accept `signature`, because it
    /// may have refused the command before.
    #[serde(default)]
    pub signing_time: Time,
    /// A second signature, which a restarted replica accepts too. Keep it secret until a replica has accepted the
    /// command, so that nobody can put a refused one in force.
    #[serde(with = "hex", default)]
    pub resubmission_signature: Vec<u8>,
}

impl SignedCommand {
    /// Signs `command` for `loop_id` at its time of issue. The signature also covers the loop's name, the controller
    /// and the period.
    pub fn new(cluster: &Cluster, loop_id: LoopId, command: &Command, operator_key: &SecretKey) -> Result<Self> {
        Ok(Self::sign_all(cluster, [(loop_id, command)], operator_key)?.remove(0))
    }

    /// As [`Self::new`] for each of `commands`, but derives the signing key only once.
    pub fn sign_all<'a>(
        cluster: &Cluster,
        commands: impl IntoIterator<Item = (LoopId, &'a Command)>,
        operator_key: &SecretKey,
    ) -> Result<Vec<Self>> {
        let add_time = |(loop_id, command): (LoopId, &'a Command)| {
            let time = command.find_issue_time(cluster.settings.timing.period_ns);
            Ok((loop_id, command, time.context("the command has no time of issue: call Command::set_issue_time")?))
        };
        Self::sign_attempts(cluster, commands.into_iter().map(add_time).collect::<Result<Vec<_>>>()?, operator_key)
    }

    /// As [`Self::sign_all`], with each loop's current time. A repetition needs that, since it keeps its time of issue.
    pub fn sign_attempts<'a>(
        cluster: &Cluster,
        commands: impl IntoIterator<Item = (LoopId, &'a Command, Time)>,
        operator_key: &SecretKey,
    ) -> Result<Vec<Self>> {
        let keyring = Keyring::new(cluster.id, 0, operator_key, [(0, operator_key.derive_public_key())])?;
        let sign_command = |(loop_id, command, signing_time): (LoopId, &Command, Time)| {
            let unsigned = Self { loop_id, frame: command.encode().to_vec(), signing_time, ..Self::default() };
            let signature = keyring.sign_bytes(&unsigned.get_signed_bytes(cluster, false)?).to_vec();
            let resubmission_signature = keyring.sign_bytes(&unsigned.get_signed_bytes(cluster, true)?).to_vec();
            Ok(Self { signature, resubmission_signature, ..unsigned })
        };
        commands.into_iter().map(sign_command).collect()
    }

    /// Returns a copy with only one of the signatures.
    pub(super) fn select_signature(&self, is_resubmission: bool) -> Self {
        match is_resubmission && self.is_resubmission() {
            true => Self { signature: Vec::new(), ..self.clone() },
            false => Self { resubmission_signature: Vec::new(), ..self.clone() },
        }
    }

    pub(super) fn is_resubmission(&self) -> bool {
        !self.resubmission_signature.is_empty()
    }

    pub(super) fn get_signed_bytes(&self, cluster: &Cluster, is_resubmission: bool) -> Result<Vec<u8>> {
        let loop_id = self.loop_id;
        ensure!(cluster.find_shard(loop_id).is_some(), "loop {loop_id} is not in the configuration");
        let binding = cluster.get_loop_binding(loop_id).to_le_bytes();
        let (time, kind) = (self.signing_time.to_le_bytes(), [is_resubmission.into()]);
        Ok([SIGNATURE_CONTEXT, &cluster.id, &loop_id.to_le_bytes(), &binding, &time, &kind, &self.frame].concat())
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct ClockRequest;

impl Request for ClockRequest {
    const NAME: &'static str = "shard_times";
    type Response = ClockResponse;
}

/// The times of a replica, and the settings in which an operator's files may be outdated or ahead.
#[derive(Serialize, Deserialize)]
pub(super) struct ClockResponse {
    /// The current time of each of the node's shards, unless it has not been confirmed since the host's boot.
    pub times: BTreeMap<ShardId, Time>,
    /// The shards that `times` omits.
    #[serde(default)]
    pub unconfirmed_shard_count: usize,
    /// Of the whole cluster.
    pub loop_count: usize,
    /// By the id of each site of which the node has a loop.
    pub site_loop_counts: BTreeMap<String, usize>,
    pub controller: RunningController,
}

/// The response has, for each command, a refusal, or `None` if the replica offers the command or an attempt of it has
/// taken effect. It ends early after [`INVALID_SIGNATURE_COUNT_MAX`] invalid signatures.
#[derive(Serialize, Deserialize)]
pub(super) struct SubmitRequest(pub Vec<SignedCommand>);

impl Request for SubmitRequest {
    const NAME: &'static str = "submit_commands";
    type Response = Vec<Option<Refusal>>;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Refusal {
    pub reason: String,
    /// The command arrived after its activation or after a restart, so a repetition can succeed.
    pub is_late: bool,
    #[serde(default)]
    pub scope: RefusalScope,
    /// The replica may have accepted an earlier submission under another operator key.
    #[serde(default)]
    pub has_invalid_signature: bool,
}

/// The replicas of which a refusal says that they never put the command in force.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum RefusalScope {
    /// An earlier process of the replica may have accepted it.
    Process,
    /// The reason is its time of arrival or the replica's pending commands.
    #[default]
    Replica,
    /// The reason is the command itself or the replicated state.
    Cluster,
}

/// The response has the commands that are pending on a replica, each with the binding of its loop there.
#[derive(Serialize, Deserialize)]
pub(super) struct PendingRequest;

impl Request for PendingRequest {
    const NAME: &'static str = "pending_commands";
    type Response = Vec<(u64, SignedCommand)>;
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
    /// The replica has started since it was signed, and does not hold it.
    Lost,
    /// The certified state does not hold it, but holds one that it cannot follow.
    Replaced,
    /// The state on the disk does not hold it, but holds a later one that outlasts it, with this effect period.
    ReplacedOnDisk(Period),
    /// The certified state holds it, with this effect period.
    InEffect(Period),
    /// The certified state on the disk holds it.
    Saved(Period),
}

#[cfg(test)]
mod parser_tests {
    use super::*;
    use quorumloop_configuration::management::Handlers;

    #[test]
    fn a_mutated_submission_reaches_its_handler_only_as_valid_json() {
        const HANDLER_ERROR: &str = "the handler was called";
        let mut handlers = Handlers::default();
        handlers.add_handler(|SubmitRequest(commands)| {
            commands.iter().for_each(|command| _ = Command::decode(&command.frame));
            anyhow::bail!(HANDLER_ERROR)
        });
        let (nesting, mut call_count) = ("[".repeat(10_000), 0);
        let tokens =
            ["", "00", "ff", "-", "1e999", "18446744073709551616", "null", "\"", "\\ud800", "é", "}", &nesting];
        for seed in 0..5000 {
            let mut generator = fastrand::Rng::with_seed(seed);
            let frame = (0..generator.usize(..100)).map(|_| generator.u8(..)).collect();
            let arguments = [SignedCommand { frame, ..SignedCommand::default() }];
            let envelope =
                serde_json::json!({ "name": SubmitRequest::NAME, "nonce": "00".repeat(16), "arguments": arguments });
            let mut bytes = envelope.to_string().into_bytes();
            let index = generator.usize(..bytes.len() - 2);
            bytes.splice(index..index + generator.usize(..3), generator.choice(tokens).unwrap().bytes());
            if handlers.answer_request(&bytes).unwrap_err().to_string() == HANDLER_ERROR {
                assert!(serde_json::from_slice::<serde_json::Value>(&bytes).is_ok(), "seed {seed}");
                call_count += 1;
            }
        }
        assert!((100..2500).contains(&call_count), "call_count is {call_count}");
    }
}
