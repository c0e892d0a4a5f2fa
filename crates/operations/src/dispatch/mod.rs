//! Operator commands on a deployed cluster. `docs/dispatch.md` describes them.
//!
//! The operator sends a [`SignedCommand`] to each replica's management channel. Each correct replica verifies it and
//! offers it as input. A decided frame always comes from a correct replica, so the workers verify no signature.

mod client;
mod service;

pub use client::{Outcome, dispatch_command};
pub use service::add_handlers;

use crate::Configuration;
use crate::management::Request;
use anyhow::Result;
use quorumloop_controller::Command;
use quorumloop_node::read_system_clock;
use quorumloop_wire::{ClusterId, Keyring, LoopId, Period, SecretKey, Time};
use serde::{Deserialize, Serialize};

const SIGNATURE_CONTEXT: &[u8] = b"quorumloop command 1";
/// How far ahead an activation may be. A pending command is only in memory, and this also bounds the time in which a
/// command can be replayed to replicas that have all lost their sequence numbers.
const LEAD_TIME_MAX_S: Time = 60;

/// A command for one loop. The response is the reason for a refusal, or `None` if the replica will offer the command.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SignedCommand {
    #[serde(rename = "loop")]
    pub loop_id: LoopId,
    /// From [`Command::encode`].
    #[serde(with = "hex")]
    pub frame: Vec<u8>,
    #[serde(with = "hex", default)]
    pub signature: Vec<u8>,
}

impl Request for SignedCommand {
    const NAME: &'static str = "dispatch";
    type Response = Option<String>;
}

impl SignedCommand {
    pub fn new(cluster_id: ClusterId, loop_id: LoopId, command: &Command, operator_key: &SecretKey) -> Result<Self> {
        let keyring = Keyring::new(cluster_id, 0, operator_key, [(0, operator_key.derive_public_key())])?;
        let unsigned = Self { loop_id, frame: command.encode().to_vec(), signature: Vec::new() };
        Ok(Self { signature: keyring.sign_bytes(&unsigned.get_signed_bytes(&cluster_id)).to_vec(), ..unsigned })
    }

    fn get_signed_bytes(&self, cluster_id: &ClusterId) -> Vec<u8> {
        [SIGNATURE_CONTEXT, cluster_id, &self.loop_id.to_le_bytes(), &self.frame].concat()
    }
}

/// Asks for the last command that a loop accepted.
#[derive(Serialize, Deserialize)]
struct LastCommandRequest {
    #[serde(rename = "loop")]
    loop_id: LoopId,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct LastCommand {
    #[serde(with = "hex")]
    frame: Vec<u8>,
    effect_period: Period,
}

impl Request for LastCommandRequest {
    const NAME: &'static str = "last_command";
    type Response = Option<LastCommand>;
}

/// Returns the current period on this host's clock.
pub fn read_period(configuration: &Configuration) -> Period {
    configuration.cluster.settings.timing.get_period(read_system_clock().now)
}

fn read_latest_activation(configuration: &Configuration) -> Period {
    read_period(configuration) + configuration.cluster.settings.timing.get_period(LEAD_TIME_MAX_S * 1_000_000_000)
}
