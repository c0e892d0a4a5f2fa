//! The command in force on each loop, as a replica reports it to `status`.

use super::service::read_loop_period;
use quorumloop_engine::Node;
use quorumloop_wire::{LoopId, Period, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Equal on all correct replicas.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommandInForce {
    /// The command's sequence number.
    pub sequence: u64,
    /// The period of the first step with the command.
    pub effect_period: Period,
    /// The signed time of issue in nanoseconds on the replicas' timeline; `None` if release 0.3.0 stored the command.
    pub issue_time: Option<Time>,
    /// In the order of the controller's command fields. After the expiry, these are the fallback values.
    pub values: Vec<f32>,
    /// `None` if the values stay until the next command.
    pub expiry_period: Option<Period>,
}

/// A loop's command as `status` shows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommandReport {
    /// The command that the replicas report.
    pub command: CommandInForce,
    /// The replica's disk holds the command.
    pub is_saved: bool,
    /// The time until its expiry, if it has one.
    pub remaining_ms: Option<i64>,
}

/// Returns an entry for each of the replica node's loops that has a command in force.
pub fn list_commands_in_force(node: &Node) -> BTreeMap<LoopId, CommandReport> {
    let period_ns = node.cluster.settings.timing.period_ns;
    let create_entry = |loop_id| {
        let (status, period) = (node.command_mailbox.read_status(loop_id)?, read_loop_period(node, loop_id));
        let accepted = status.certified.find_command_in_force(period)?;
        let expiry_period =
            Some(accepted.command.expiry_period).filter(|expiry| (period + 1..Period::MAX).contains(expiry));
        let command = CommandInForce {
            sequence: accepted.command.sequence,
            effect_period: accepted.effect_period,
            issue_time: accepted.command.find_issue_time(period_ns),
            values: accepted.command.find_values(period)?.to_vec(),
            expiry_period,
        };
        let remaining_ms =
            expiry_period.map(|expiry| node.cluster.settings.timing.get_tick(expiry - period) / 1_000_000);
        let is_saved = status.saved.find_effect_period(&accepted.command, period_ns) == Some(accepted.effect_period);
        Some((loop_id, CommandReport { command, is_saved, remaining_ms }))
    };
    node.get_shards().flat_map(|shard| shard.loops.clone()).filter_map(create_entry).collect()
}
