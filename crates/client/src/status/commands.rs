//! Each loop's commands, from the replicas' reports.

use super::verdict::NodeReports;
use crate::dispatch::{CommandReport, LoopCommands};
use crate::report::NodeReport;
use crate::times::format_timestamp;
use quorumloop_configuration::Configuration;
use quorumloop_controller::{ArtifactHash, ValueNames};
use quorumloop_engine::Shard;
use quorumloop_wire::{LoopId, NodeId, Period, QUORUM_SIZE, WEAK_QUORUM_SIZE};
use serde::Serialize;
use std::collections::BTreeMap;

/// The name and the value of each command field.
type NamedValues = Vec<(String, f32)>;

/// Loops that have the same commands.
#[derive(Debug, Serialize)]
pub struct CommandGroup {
    /// Ascending.
    pub loops: Vec<LoopId>,
    #[serde(flatten)]
    pub commands: AgreedCommands,
}

/// What 2 replicas report of a loop.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct AgreedCommands {
    #[serde(flatten)]
    pub state: CommandState,
    /// The loop is in an operator's trip, which only `reset` ends.
    pub is_tripped: bool,
    /// The steps get no command, because that depends on the time and the loop has none.
    pub is_time_unknown: bool,
    pub pending: Vec<PendingState>,
    pub schedule: Option<ScheduleState>,
    /// At least 3 replicas report the last accepted command on their disks.
    pub is_saved: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum CommandState {
    /// No 2 replicas report the same commands, and those that report none may lag.
    #[default]
    Unknown,
    None,
    /// An operator's trip without values.
    Tripped,
    /// A row of the schedule gives the values.
    Scheduled {
        values: NamedValues,
    },
    InForce {
        sequence: u64,
        effect_period: Period,
        values: NamedValues,
        expiry_period: Option<Period>,
        remaining_s: Option<i64>,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ScheduleState {
    pub hash: ArtifactHash,
    /// In UTC; `None` once the last row has started.
    pub next_row_at: Option<String>,
    /// A command without an expiry has replaced it.
    pub is_superseded: bool,
}

/// A command that has not started, or that waits for the loop's time.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct PendingState {
    pub sequence: u64,
    pub values: NamedValues,
    /// `None` while the loop's time is unknown.
    pub start_period: Option<Period>,
    pub starts_in_s: Option<i64>,
}

/// `reports` is indexed by node id. If the controller takes no commands, the result has only the loops that are or may be tripped.
pub(super) fn group_commands(configuration: &Configuration, reports: &[Option<&NodeReport>]) -> Vec<CommandGroup> {
    let fields = &configuration.cluster.program.get_description().command_fields;
    let names: Vec<_> = fields.iter().map(|field| field.name.clone()).collect();
    let (mut groups, period_ns) = (BTreeMap::new(), configuration.cluster.settings.timing.period_ns);
    for shard in &configuration.cluster.shards {
        for loop_id in shard.get_active_loops() {
            let commands = find_agreed_commands(shard, loop_id, reports, &names, period_ns);
            if commands.state != CommandState::None || !fields.is_empty() {
                groups.entry(commands.format_identity()).or_insert((Vec::new(), commands)).0.push(loop_id);
            }
        }
    }
    let mut groups: Vec<_> = groups.into_values().map(|(loops, commands)| CommandGroup { loops, commands }).collect();
    groups.sort_by_key(|group| group.loops[0]);
    groups
}

fn find_agreed_commands(
    shard: &Shard,
    loop_id: LoopId,
    reports: &[Option<&NodeReport>],
    names: &[String],
    period_ns: i64,
) -> AgreedCommands {
    // A replica that has not rejoined may lack a command that its peers have stored.
    let votes_without_command = |&&node_id: &&NodeId| {
        NodeReports(reports).claims_to_vote(shard, node_id)
            && reports[usize::from(node_id)].is_some_and(|report| !report.commands.contains_key(&loop_id))
    };
    let voting_absent_count = shard.replicas.iter().filter(votes_without_command).count();
    let reports = shard.replicas.iter().filter_map(|&node_id| reports[usize::from(node_id)]);
    let claims: Vec<_> = reports.map(|report| report.commands.get(&loop_id)).collect();
    let list_matching = |claim: &CommandReport| -> Vec<_> {
        claims.iter().flatten().copied().filter(|other| other.commands == claim.commands).collect()
    };
    // Of two states with 2 reports each, the older one is from replicas that lag.
    let agreed =
        claims.iter().flatten().map(|claim| list_matching(claim)).filter(|same| same.len() >= WEAK_QUORUM_SIZE);
    let Some(matching) = agreed.max_by_key(|matching| matching[0].commands.change_period) else {
        let is_absent = voting_absent_count >= WEAK_QUORUM_SIZE
            || (claims.len() >= QUORUM_SIZE && claims.iter().all(Option::is_none));
        let state = if is_absent { CommandState::None } else { CommandState::Unknown };
        return AgreedCommands { state, ..AgreedCommands::default() };
    };
    let LoopCommands { is_tripped, is_time_unknown, ref in_force, ref pending, ref schedule, .. } =
        matching[0].commands;
    let mut periods: Vec<_> = matching.iter().map(|claim| claim.period).collect();
    periods.sort_unstable();
    let measure_until = |period: Option<Period>| {
        Some(period?.saturating_sub(periods[1]?).max(0).saturating_mul(period_ns) / 1_000_000_000)
    };
    let name_values = |values: &[f32]| names.iter().cloned().zip(values.iter().copied()).collect();
    let state = match in_force {
        Some(command) => CommandState::InForce {
            sequence: command.sequence,
            effect_period: command.effect_period,
            values: name_values(&command.values),
            expiry_period: command.expiry_period,
            remaining_s: measure_until(command.expiry_period),
        },
        None if is_tripped => CommandState::Tripped,
        None => (schedule.as_ref().and_then(|schedule| schedule.values.as_ref()))
            .map_or(CommandState::None, |values| CommandState::Scheduled { values: name_values(values) }),
    };
    let schedule = schedule.as_ref().map(|schedule| ScheduleState {
        hash: schedule.hash,
        next_row_at: schedule.next_row_at.map(format_timestamp),
        is_superseded: schedule.is_superseded,
    });
    let pending = pending.iter().map(|command| PendingState {
        sequence: command.sequence,
        values: name_values(&command.values),
        start_period: command.start_period,
        starts_in_s: measure_until(command.start_period),
    });
    let is_saved = matching.iter().filter(|claim| claim.is_saved).count() >= QUORUM_SIZE;
    AgreedCommands { state, is_tripped, is_time_unknown, pending: pending.collect(), schedule, is_saved }
}

impl AgreedCommands {
    /// Equal for the loops of one group. Remaining times are left out, since each loop's is read at another moment.
    fn format_identity(&self) -> String {
        let mut commands = self.clone();
        if let CommandState::InForce { remaining_s, .. } = &mut commands.state {
            *remaining_s = None;
        }
        commands.pending.iter_mut().for_each(|pending| pending.starts_in_s = None);
        format!("{commands:?}")
    }
}

fn format_values(values: &NamedValues, names: &ValueNames) -> String {
    Vec::from_iter(values.iter().map(|(name, value)| format!("{name}={}", names.format_value(name, *value)))).join(" ")
}

impl AgreedCommands {
    pub(super) fn format_command(&self, names: &ValueNames) -> String {
        match &self.state {
            CommandState::InForce { values, .. } | CommandState::Scheduled { values } => format_values(values, names),
            CommandState::Tripped | CommandState::None => "none".into(),
            CommandState::Unknown => "unknown".into(),
        }
    }

    /// Says what will replace the command in force, and what is wrong with it.
    pub(super) fn list_notes(&self, names: &ValueNames) -> Vec<String> {
        let has_command = !matches!(self.state, CommandState::None | CommandState::Unknown)
            || !self.pending.is_empty()
            || self.schedule.is_some();
        let mut notes = Vec::from_iter((has_command && !self.is_saved).then(|| "NOT SAVED".into()));
        notes.extend(self.is_time_unknown.then(|| "the time is unknown".into()));
        if let CommandState::InForce { remaining_s: Some(remaining_s), .. } = self.state {
            notes.push(format!("expires in {remaining_s} s"));
        }
        notes.extend(self.schedule.iter().map(|schedule| match (&self.state, &schedule.next_row_at) {
            _ if schedule.is_superseded => "has replaced the schedule".into(),
            (CommandState::InForce { .. }, _) => "overrides the schedule".into(),
            (CommandState::Scheduled { .. }, Some(time)) => format!("by schedule, until {time}"),
            (CommandState::Scheduled { .. }, None) => "by the schedule's last row".into(),
            (_, Some(time)) if !self.is_time_unknown => format!("the schedule starts at {time}"),
            _ => "the schedule waits".into(),
        }));
        notes.extend(self.pending.iter().map(|PendingState { values, starts_in_s, .. }| match starts_in_s {
            Some(start_s) => format!("pending, in {start_s} s: {}", format_values(values, names)),
            None => format!("waits for the time: {}", format_values(values, names)),
        }));
        notes
    }
}
