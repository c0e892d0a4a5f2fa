//! The state of the whole fleet, from the reports of all its nodes.

mod alarms;
mod commands;
mod loop_table;
mod loops;
mod members;
mod pairs;
mod programs;
mod stop_hazard;
mod table;
mod verdict;

pub use commands::{AgreedCommands, CommandGroup, CommandState, PendingState, ScheduleState};
pub(crate) use loop_table::format_values;
pub use loops::LoopStatus;
pub use members::list_member_faults;
pub use programs::ProgramGroup;
pub(crate) use table::write_first_rows;
pub use table::write_table;
pub use verdict::State;

use crate::report::{ColumnReport, MISS_PPM_MAX, NodeReport, Refusal, SharedSettings, fetch_reports};
use alarms::ConfirmedAlarms;
use anyhow::Result;
use quorumloop_alarm::Alarm;
use quorumloop_configuration::settings::{Difference, SettingsFile};
use quorumloop_configuration::votes::find_confirmed_value;
use quorumloop_configuration::{Configuration, NodeConfiguration, NodeKind, Site};
use quorumloop_controller::ValueNames;
use quorumloop_engine::Shard;
use quorumloop_wire::{LoopId, NodeId};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};
use stop_hazard::{find_stop_hazard, find_unlisted_work};
use verdict::NodeReports;

#[derive(Debug, Default, Serialize)]
pub struct FleetStatus {
    /// Every replica is voting, every loop is controlled and none is tripped, no site keeps missing deadlines, and no node or site has a warning or an alarm.
    pub is_healthy: bool,
    /// By node id.
    pub nodes: Vec<NodeStatus>,
    pub sites: Vec<SiteStatus>,
    /// If the controller takes no commands, only of the loops that are or may be in an operator's trip.
    pub commands: Vec<CommandGroup>,
    /// The other loops run the configured controller with the configured parameters.
    pub programs: Vec<ProgramGroup>,
    /// Loops for which 2 or more replicas have raised the stall alarm.
    pub stalled_loops: Vec<LoopId>,
    /// Loops that 2 or more replicas have recently started from the initial state, and that have had no command since.
    pub initial_state_loops: Vec<LoopId>,
    /// Loops in an operator's trip, and those whose actuator node outputs a trip or the setpoints of the unknown state.
    pub tripped_loops: Vec<LoopId>,
    /// The channels in [`LoopStatus::values`].
    pub columns: Vec<ColumnReport>,
    /// In the order of their ids.
    pub loops: Vec<LoopStatus>,
    #[serde(skip)]
    value_names: ValueNames,
}

#[derive(Debug, Serialize)]
pub struct NodeStatus {
    pub name: String,
    pub kind: NodeKind,
    pub address: String,
    pub state: State,
    pub loop_count: usize,
    /// Only for a replica node.
    pub voting_loop_count: Option<usize>,
    /// The node's own claim.
    pub version: Option<String>,
    /// Of the configuration that it runs.
    pub generation: Option<u32>,
    /// A sensor or actuator node runs the controller's simulated plant.
    pub is_simulated: bool,
    pub warnings: Vec<String>,
    /// Why a replica could not use the checkpoints on its disk when it started.
    pub checkpoint_loss: Option<String>,
    /// Why stopping the node now would cost deadlines; `None` if it would not.
    pub stop_hazard: Option<String>,
}

/// The counts are `None` if no actuator node of the site answered. Of two nodes, the higher count holds.
#[derive(Debug, Default, Serialize)]
pub struct SiteStatus {
    pub name: String,
    pub loop_count: usize,
    pub controlled_loop_count: Option<usize>,
    pub applied_count: Option<u64>,
    pub missed_count: Option<u64>,
    pub recent_missed_count: Option<u64>,
    /// Over 1,000 ppm of the recent deadlines were missed, apart from each loop's first interruption.
    pub has_recurring_misses: bool,
    pub recent_margin_us: Option<i64>,
    /// The time that defines the site's periods minus its actuator's wall clock; of several shards, the largest.
    pub timeline_shift_s: Option<f64>,
    /// Each is reported by a device node or by 2 replicas.
    pub alarms: Vec<Alarm>,
}

pub fn fetch_status(configuration: &Configuration) -> FleetStatus {
    let nodes: Vec<_> = configuration.nodes.iter().collect();
    FleetStatus::new(configuration, &fetch_reports(configuration, &nodes))
}

impl FleetStatus {
    /// `responses` has one entry for each of the configuration's nodes.
    pub fn new(configuration: &Configuration, responses: &[Result<NodeReport>]) -> Self {
        let mut reports = vec![None; configuration.get_node_id_end()];
        for (node, response) in configuration.nodes.iter().zip(responses) {
            reports[usize::from(node.id)] = response.as_ref().ok();
        }
        let (node_reports, settings) = (NodeReports(&reports), SharedSettings::new(&configuration.cluster));
        let alarms = ConfirmedAlarms::new(configuration, &reports);
        let file = SettingsFile::parse_text(&configuration.text).expect("the configuration was parsed from this text");
        let evaluate_node = |(node, response): (&NodeConfiguration, &Result<NodeReport>)| {
            let mut status = NodeStatus::new(configuration, node, response, &settings, &file, &alarms);
            match node.kind {
                NodeKind::Replica => status.evaluate_replica(configuration, node.id, node_reports),
                NodeKind::Sensor => status.evaluate_sensor(configuration, node.id, node_reports),
                NodeKind::Actuator => {}
            }
            if node.kind != NodeKind::Replica {
                status.add_device_refusals(configuration, node.id, node_reports);
                if let Some((stop_hazard, warnings)) = pairs::evaluate_pair(configuration, node.id, node_reports) {
                    status.stop_hazard = stop_hazard;
                    status.warnings.extend(warnings);
                }
            }
            status.stop_hazard =
                status.stop_hazard.or_else(|| find_unlisted_work(configuration, node.id, node_reports));
            status
        };
        let nodes: Vec<_> = configuration.nodes.iter().zip(responses).map(evaluate_node).collect();
        let create_site = |site: &Site| SiteStatus::new(site, &reports, &alarms);
        let sites: Vec<_> = configuration.sites.iter().map(create_site).collect();
        let commands = commands::group_commands(configuration, &reports);
        let tripped_loops = find_tripped_loops(configuration, &reports, &commands);
        let is_healthy = tripped_loops.is_empty()
            && nodes.iter().all(|node| node.state <= State::Voting && node.warnings.is_empty())
            && sites.iter().all(|site| site.controlled_loop_count == Some(site.loop_count) && site.alarms.is_empty())
            && !sites.iter().any(|site| site.has_recurring_misses);
        let stalled_loops = find_confirmed_loops(configuration, &reports, |report| &report.stalled_loops);
        let (loops, columns) = loops::list_loops(configuration, &reports, &commands, &tripped_loops, &stalled_loops);
        Self {
            is_healthy,
            nodes,
            sites,
            commands,
            programs: programs::group_programs(configuration, &reports),
            tripped_loops,
            stalled_loops,
            initial_state_loops: find_confirmed_loops(configuration, &reports, |report| &report.initial_state_loops),
            value_names: configuration.cluster.program.get_value_names().clone(),
            loops,
            columns,
        }
    }

    /// Warns of each node that does not run `generation` yet. A later generation only explains a node's other warnings.
    pub fn expect_generation(&mut self, generation: u32) {
        for node in &mut self.nodes {
            if let Some(running) = node.generation.filter(|&running| running < generation) {
                node.warnings
                    .insert(0, format!("it runs generation {running}, expected {generation}: run `quorumloop apply`"));
                self.is_healthy = false;
            } else if let Some(running) = node.generation.filter(|&it| it > generation && !node.warnings.is_empty()) {
                let warning =
                    format!("it runs generation {running}, so this file of generation {generation} is outdated");
                node.warnings.insert(0, warning);
            }
        }
    }
}

/// The replicas report a trip only once its state is certified, so the actuator nodes are the first to know of it.
fn find_tripped_loops(
    configuration: &Configuration,
    reports: &[Option<&NodeReport>],
    commands: &[CommandGroup],
) -> Vec<LoopId> {
    let groups = commands.iter().filter(|group| group.commands.is_tripped);
    let mut loops = BTreeSet::from_iter(groups.flat_map(|group| &group.loops));
    for site in &configuration.sites {
        let reported =
            pairs::select_serving_reports(site, reports).into_iter().flat_map(|report| &report.tripped_loops);
        loops.extend(reported.filter(|loop_id| site.loops.binary_search(loop_id).is_ok()));
    }
    loops.into_iter().copied().collect()
}

/// Returns the loops that `get_loops` gives for 2 or more members of their shards.
fn find_confirmed_loops(
    configuration: &Configuration,
    reports: &[Option<&NodeReport>],
    get_loops: fn(&NodeReport) -> &[LoopId],
) -> Vec<LoopId> {
    let mut reporters = BTreeMap::<LoopId, Vec<(NodeId, ())>>::new();
    for (node_id, report) in (0..).zip(reports) {
        for &loop_id in report.iter().flat_map(|report| get_loops(report)) {
            reporters.entry(loop_id).or_default().push((node_id, ()));
        }
    }
    let confirm_loop = |(loop_id, claims)| {
        find_confirmed_value(&configuration.cluster.find_shard(loop_id)?.replicas, claims).map(|()| loop_id)
    };
    reporters.into_iter().filter_map(confirm_loop).collect()
}

/// The differences from the file beyond [`SharedSettings`].
fn describe_other_differences(
    report: &NodeReport,
    node: &NodeConfiguration,
    file: &SettingsFile,
    generation: u32,
) -> Vec<String> {
    let configured = file.list_settings(node);
    let differences = report.node_settings.list_differences(&configured).into_iter();
    differences
        .filter(|difference| !report.node_settings.is_empty() && !report.settings.has_setting(difference.name))
        .map(|difference @ Difference { name, running, configured }| {
            let is_edit = difference.needs_apply() && report.generation == Some(generation);
            let remedy = if is_edit { ": run `quorumloop apply`" } else { "" };
            format!("its {name} is {running}, expected {configured}{remedy}")
        })
        .collect()
}

impl NodeStatus {
    fn new(
        configuration: &Configuration,
        node: &NodeConfiguration,
        response: &Result<NodeReport>,
        settings: &SharedSettings,
        file: &SettingsFile,
        alarms: &ConfirmedAlarms,
    ) -> Self {
        let warnings = match response {
            Err(error) => vec![format!("no answer: {error:#}")],
            Ok(report) => (report.settings.describe_differences(settings))
                .chain(describe_other_differences(report, node, file, configuration.plan.generation))
                .chain(alarms.list_node_alarms(report).iter().map(Alarm::to_string))
                .collect(),
        };
        Self {
            name: node.name.clone(),
            kind: node.kind,
            address: node.address.to_string(),
            state: if response.is_ok() { State::Running } else { State::Unreachable },
            loop_count: configuration.cluster.get_shards_of(node.id).map(|it| it.count_active_loops(&it.loops)).sum(),
            voting_loop_count: None,
            generation: response.as_ref().ok().and_then(|report| report.generation),
            version: response.as_ref().ok().map(|report| report.version.clone()),
            is_simulated: node.kind != NodeKind::Replica && response.as_ref().is_ok_and(|report| report.is_simulated),
            warnings,
            checkpoint_loss: response.as_ref().ok().and_then(|report| report.checkpoint_loss.clone()),
            stop_hazard: Some(format!("no other node can take over from this {}", node.kind)),
        }
    }

    fn evaluate_replica(&mut self, configuration: &Configuration, node_id: NodeId, node_reports: NodeReports) {
        let (mut worst, mut voting_loop_count) = ((State::Voting, ""), 0);
        let shards = configuration.cluster.get_shards_of(node_id);
        for shard in shards.clone() {
            let replica = shard.replicas.iter().position(|&id| id == node_id).expect("the node is a replica");
            worst = worst.max(node_reports.evaluate_replica(shard, replica));
            let votes = shard.get_active_devices().filter_map(|device| node_reports.find_votes(shard, device, replica));
            voting_loop_count += votes.map(|votes| votes.matching_loop_count).sum::<usize>();
        }
        let is_joining = |shard: &&Shard| shard.find_incoming() == Some(node_id) && !shard.has_member(node_id);
        if let Some(shard) = configuration.cluster.shards.iter().find(is_joining) {
            self.warnings
                .push(format!("it has not joined shard {}, which has 3 members: run `quorumloop apply`", shard.id));
        }
        if shards.clone().next().is_none() {
            (self.voting_loop_count, self.stop_hazard) = (Some(0), None);
            return;
        }
        (self.state, self.voting_loop_count) = (worst.0, Some(voting_loop_count));
        self.warnings.splice(..0, (worst.0 != State::Voting).then(|| worst.1.into()));
        self.stop_hazard =
            shards.filter_map(|shard| find_stop_hazard(configuration, shard, node_id, node_reports)).next();
    }

    fn add_device_refusals(&mut self, configuration: &Configuration, node_id: NodeId, node_reports: NodeReports) {
        let is_refused = |peer: &&NodeConfiguration| {
            let links = configuration
                .cluster
                .get_shards_of(node_id)
                .filter_map(|shard| node_reports.find_link(shard, node_id, peer.id));
            links.into_iter().any(|link| link.refusal == Some(Refusal::Devices))
        };
        let (own, other) = if self.is_simulated { ("simulated", "real") } else { ("real", "simulated") };
        let warnings = configuration.get_peers(node_id).filter(is_refused);
        self.warnings.splice(..0, warnings.map(|peer| format!("it is {own} and refuses the {other} {}", peer.name)));
    }

    fn evaluate_sensor(&mut self, configuration: &Configuration, node_id: NodeId, node_reports: NodeReports) {
        let is_silent = |shard: &Shard| {
            let links = shard.replicas.iter().filter_map(|&replica| node_reports.find_link(shard, replica, node_id));
            links.filter(|link| !link.is_heard).count() >= 2
        };
        if configuration.cluster.get_shards_of(node_id).any(is_silent) {
            self.state = State::Unreachable;
            self.warnings.insert(0, "the replicas get no frames from it".into());
        }
    }
}

impl SiteStatus {
    fn new(site: &Site, reports: &[Option<&NodeReport>], alarms: &ConfirmedAlarms) -> Self {
        let report = pairs::select_serving_reports(site, reports).first().copied();
        let deadlines = site.get_actuators().filter_map(|id| reports[usize::from(id)]?.deadlines.as_ref());
        let is_unpaired = site.second_actuator.is_none();
        Self {
            name: site.name.clone(),
            loop_count: site.loops.len(),
            controlled_loop_count: report
                .map(|report| report.shards.values().map(|shard| shard.controlled_loop_count).sum()),
            applied_count: deadlines.clone().map(|deadlines| deadlines.applied_count).max(),
            missed_count: deadlines.clone().map(|deadlines| deadlines.missed_count).max(),
            recent_missed_count: deadlines.clone().map(|deadlines| deadlines.recent_missed_count).max(),
            has_recurring_misses: (deadlines.clone()).any(|deadlines| {
                deadlines.recurring_miss_ppm > MISS_PPM_MAX || deadlines.is_restart_loop && is_unpaired
            }),
            recent_margin_us: deadlines.filter_map(|deadlines| deadlines.recent_margin_us).max(),
            timeline_shift_s: report
                .and_then(|report| report.shards.values().map(|shard| shard.shift_ns).max())
                .map(|shift_ns| shift_ns as f64 / 1e9),
            alarms: alarms.list_site_alarms(site),
        }
    }
}
