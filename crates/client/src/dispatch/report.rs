//! Each loop's commands, as a replica reports them to `status`.

use super::service::read_loop_time;
use crate::programs::ProgramReport;
use quorumloop_controller::ArtifactHash;
use quorumloop_controller::commands::{CommandState, Entry};
use quorumloop_engine::Node;
use quorumloop_wire::{LoopId, Period, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The command whose values the steps get.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommandInForce {
    /// The command's sequence number.
    pub sequence: u64,
    /// The period of the first step with these values.
    pub effect_period: Period,
    /// In the order of the controller's command fields. After the expiry, these are the fallback values.
    pub values: Vec<f32>,
    /// `None` if the values stay until the next command.
    pub expiry_period: Option<Period>,
}

/// A command that has not started, or that is not in force because the loop's time is unknown.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PendingCommand {
    /// The command's sequence number.
    pub sequence: u64,
    /// In the order of the controller's command fields.
    pub values: Vec<f32>,
    /// `None` while the loop's time is unknown.
    pub start_period: Option<Period>,
}

/// A loop's schedule.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScheduleReport {
    /// Of its artifact.
    pub hash: ArtifactHash,
    /// Those of the row that the steps get; `None` before the first row, under a command, and without a time.
    pub values: Option<Vec<f32>>,
    /// When the next row starts, in nanoseconds since 1970; `None` once the last has.
    pub next_row_at: Option<Time>,
    /// A later command without an expiry keeps it from ever giving values.
    pub is_superseded: bool,
}

/// Equal on all correct replicas.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct LoopCommands {
    /// The period of the last accepted command.
    pub change_period: Period,
    /// The loop is in an operator's trip.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_tripped: bool,
    /// The steps get no command, because that depends on the time and the loop has none.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub is_time_unknown: bool,
    /// Under a trip, its latching values.
    pub in_force: Option<CommandInForce>,
    /// In the order of their starts.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub pending: Vec<PendingCommand>,
    /// It gives the values while no command is in force.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub schedule: Option<ScheduleReport>,
}

/// A loop's commands as `status` shows them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommandReport {
    /// Those in the replica's newest certified state.
    pub commands: LoopCommands,
    /// The replica's disk holds them.
    pub is_saved: bool,
    /// The loop's current period, if a command has a start or an expiry ahead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub period: Option<Period>,
    /// Present if the controller or a parameter is not the configured one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub program: Option<ProgramReport>,
}

/// Returns an entry for each of the replica node's loops that has had a command.
pub fn list_commands(node: &Node) -> BTreeMap<LoopId, CommandReport> {
    let (timing, configured, mut programs) = (node.cluster.settings.timing, &node.cluster.program, BTreeMap::new());
    let create_entry = |loop_id| {
        let status = node.command_mailbox.read_status(loop_id)?;
        let (state, time) = (status.certified.decode_commands()?, status.certified.time);
        let compare_programs = || {
            ProgramReport::compare_programs(
                &*configured.find_program(loop_id, state.program.hash)?,
                configured,
                loop_id,
            )
        };
        let hashes = (state.program.hash, configured.get_profile(loop_id).program_hash);
        let program = programs.entry(hashes).or_insert_with(compare_programs).clone();
        // No command has caused the trip or the program of an initial state.
        let initial_period = (state.is_tripped || program.is_some()).then_some(0);
        let change_period = state.find_last_change().map(|(period, _)| period).or(initial_period)?;
        let find_period =
            |utc: Option<Time>| Some(timing.get_period(utc? - time.find_offset()? + timing.period_ns - 1));
        let in_force = state.find_entry_in_force(time.get_interval()).map(|entry| CommandInForce {
            sequence: entry.sequence,
            effect_period: entry.effect_period.unwrap_or(change_period),
            values: entry.target.values.to_vec(),
            expiry_period: find_period(state.find_expiry(entry)),
        });
        let is_time_unknown = state.lacks_time(time.get_interval());
        let suspended = state.started.first().filter(|_| is_time_unknown);
        let create_pending = |entry: &Entry| PendingCommand {
            sequence: entry.sequence,
            values: entry.target.values.to_vec(),
            start_period: find_period(entry.start),
        };
        let pending = suspended.into_iter().chain(&state.pending).map(create_pending).collect();
        let schedule = state.schedule.as_ref().map(|schedule| ScheduleReport {
            hash: schedule.hash,
            values: state.find_row_in_force(time.get_interval()).map(|values| values.to_vec()),
            next_row_at: schedule.window.find_next_start(time.get_interval().earliest),
            is_superseded: state.is_schedule_superseded(),
        });
        let commands =
            LoopCommands { change_period, is_tripped: state.is_tripped, is_time_unknown, in_force, pending, schedule };
        let is_saved = CommandState::decode(&status.saved_bytes)
            .is_some_and(|saved| saved.get_base().version == state.get_base().version);
        let period = state.find_next_change().map(|_| timing.get_period(read_loop_time(node, loop_id)));
        Some((loop_id, CommandReport { commands, is_saved, period, program }))
    };
    node.get_shards().flat_map(|shard| shard.loops.clone()).filter_map(create_entry).collect()
}
