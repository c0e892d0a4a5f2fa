//! The command in force on each loop, from the replicas' reports.

use super::verdict::NodeReports;
use crate::dispatch::{CommandReport, describe_loops};
use crate::report::{NodeReport, fetch_reports};
use quorumloop_configuration::Configuration;
use quorumloop_engine::Shard;
use quorumloop_wire::{LoopId, NodeId, Period, QUORUM_SIZE, Time, WEAK_QUORUM_SIZE};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// Loops that have the same command in force.
#[derive(Debug, Serialize)]
pub struct CommandGroup {
    /// Ascending.
    pub loops: Vec<LoopId>,
    #[serde(skip)]
    label: String,
    #[serde(flatten)]
    pub state: CommandState,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum CommandState {
    /// No 2 replicas report the same command, and those that report none may lag.
    Unknown,
    None,
    InForce {
        sequence: u64,
        effect_period: Period,
        /// See [`CommandInForce::issue_time`](crate::dispatch::CommandInForce::issue_time).
        issue_time: Option<Time>,
        /// The name and the value of each command field.
        values: Vec<(String, f32)>,
        expiry_period: Option<Period>,
        remaining_s: Option<i64>,
        /// At least 3 replicas report it on their disks.
        is_saved: bool,
    },
}

/// Asks only the replicas of `loops`. The state of another loop may be unknown.
pub fn fetch_commands(configuration: &Configuration, loops: impl Iterator<Item = LoopId>) -> Vec<CommandGroup> {
    let shards = loops.filter_map(|loop_id| configuration.cluster.find_shard(loop_id));
    let node_ids: BTreeSet<_> = shards.flat_map(|shard| shard.replicas.iter().copied()).collect();
    let nodes: Vec<_> = node_ids.into_iter().map(|node_id| configuration.get_node(node_id)).collect();
    let responses = fetch_reports(configuration, &nodes);
    let mut reports = vec![None; configuration.get_node_id_end()];
    for (node, response) in nodes.iter().zip(&responses) {
        reports[usize::from(node.id)] = response.as_ref().ok();
    }
    group_commands(configuration, &reports)
}

/// `reports` is indexed by node id. The result is empty if the controller takes no commands.
pub(super) fn group_commands(configuration: &Configuration, reports: &[Option<&NodeReport>]) -> Vec<CommandGroup> {
    let fields = &configuration.cluster.program.get_description().command_fields;
    let names: Vec<_> = fields.iter().map(|field| field.name.clone()).collect();
    let mut groups = BTreeMap::new();
    for shard in configuration.cluster.shards.iter().filter(|_| !fields.is_empty()) {
        for loop_id in shard.loops.clone() {
            let state = find_agreed_state(shard, loop_id, reports, &names);
            groups.entry(state.format_identity()).or_insert((Vec::new(), state)).0.push(loop_id);
        }
    }
    let create_group =
        |(loops, state): (Vec<_>, _)| CommandGroup { label: describe_loops(configuration, &loops), loops, state };
    let mut groups: Vec<_> = groups.into_values().map(create_group).collect();
    groups.sort_by_key(|group| group.loops[0]);
    groups
}

fn find_agreed_state(
    shard: &Shard,
    loop_id: LoopId,
    reports: &[Option<&NodeReport>],
    names: &[String],
) -> CommandState {
    // A replica that has not rejoined may lack a command that its peers have stored.
    let votes_without_command = |&&node_id: &&NodeId| {
        NodeReports(reports).claims_to_vote(shard, node_id)
            && reports[usize::from(node_id)].is_some_and(|report| !report.commands.contains_key(&loop_id))
    };
    let voting_absent_count = shard.replicas.iter().filter(votes_without_command).count();
    let reports = shard.replicas.iter().filter_map(|&node_id| reports[usize::from(node_id)]);
    let claims: Vec<_> = reports.map(|report| report.commands.get(&loop_id)).collect();
    let list_matching = |claim: &CommandReport| -> Vec<_> {
        claims.iter().flatten().copied().filter(|other| other.command == claim.command).collect()
    };
    // Of two commands with 2 reports each, the older one is from replicas that lag.
    let agreed =
        claims.iter().flatten().map(|claim| list_matching(claim)).filter(|same| same.len() >= WEAK_QUORUM_SIZE);
    let Some(matching) = agreed.max_by_key(|matching| matching[0].command.effect_period) else {
        let is_absent = voting_absent_count >= WEAK_QUORUM_SIZE
            || (claims.len() >= QUORUM_SIZE && claims.iter().all(Option::is_none));
        return if is_absent { CommandState::None } else { CommandState::Unknown };
    };
    let command = &matching[0].command;
    let mut remaining_ms: Vec<_> = matching.iter().map(|claim| claim.remaining_ms).collect();
    remaining_ms.sort_unstable();
    CommandState::InForce {
        sequence: command.sequence,
        effect_period: command.effect_period,
        issue_time: command.issue_time,
        values: names.iter().cloned().zip(command.values.iter().copied()).collect(),
        expiry_period: command.expiry_period,
        remaining_s: remaining_ms[1].map(|remaining_ms| remaining_ms / 1000),
        is_saved: matching.iter().filter(|claim| claim.is_saved).count() >= QUORUM_SIZE,
    }
}

impl CommandState {
    /// Equal for the loops of one group. The remaining time is left out, since each loop's is read at another moment.
    fn format_identity(&self) -> String {
        let mut state = self.clone();
        if let Self::InForce { remaining_s, .. } = &mut state {
            *remaining_s = None;
        }
        format!("{state:?}")
    }
}

impl CommandGroup {
    pub(super) const HEADER: [&str; 5] = ["LOOPS", "COMMAND IN FORCE", "SEQUENCE", "EXPIRES", "SAVED"];

    pub(super) fn format_row(&self) -> [String; 5] {
        let loops = self.label.clone();
        let CommandState::InForce { sequence, values, remaining_s, is_saved, .. } = &self.state else {
            let text = if self.state == CommandState::None { "none" } else { "unknown" };
            return [loops, text.into(), "-".into(), "-".into(), "-".into()];
        };
        [
            loops,
            values.iter().map(|(name, value)| format!("{name}={value}")).collect::<Vec<_>>().join(" "),
            sequence.to_string(),
            remaining_s.map_or("never".into(), |remaining_s| format!("in {remaining_s} s")),
            if *is_saved { "yes" } else { "NO" }.into(),
        ]
    }
}
