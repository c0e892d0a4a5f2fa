//! One row for each site of a fleet, and their totals.

use super::{Member, UNREACHABLE_TIMEOUT, probe_site};
use crate::report::{ColumnReport, ReportRequest, compute_loop_timeout};
use crate::status::{FleetStatus, LoopStatus, State, format_values, write_first_rows};
use anyhow::{Context, Result};
use quorumloop_configuration::hedged_requests::send_hedged_requests;
use quorumloop_configuration::{Configuration, NodeConfiguration, NodeKind};
use quorumloop_controller::ValueNames;
use serde::Serialize;
use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::sync::Arc;

const ROW_COUNT_MAX: usize = 30;
const LISTED_NAME_COUNT_MAX: usize = 8;

/// The most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    /// No node answers. The site may still control its loops.
    Unreachable,
    /// Its configuration file cannot be used.
    Invalid,
    Degraded,
    Healthy,
}

#[derive(Debug, Serialize)]
pub struct MemberStatus {
    pub name: String,
    pub state: MemberState,
    /// The first reason why it is not healthy.
    pub cause: Option<String>,
    /// As without `--fleet`, unless the site is unreachable or invalid.
    pub status: Option<FleetStatus>,
}

/// The sum over the loops that have a value in this unit.
#[derive(Debug, Serialize)]
pub struct Total {
    pub value: f64,
    pub unit: String,
    pub loop_count: usize,
}

#[derive(Debug, Serialize)]
pub struct FleetOverview {
    pub is_healthy: bool,
    /// By the name of an additive column, to which each further unit of that name is added in parentheses.
    pub totals: BTreeMap<String, Total>,
    pub sites: Vec<MemberStatus>,
    #[serde(skip)]
    columns: Vec<ColumnReport>,
}

/// A node that has not answered after [`UNREACHABLE_TIMEOUT`] counts as unreachable, even if only its name is slow to resolve.
pub fn fetch_member_status(configuration: Configuration) -> Result<FleetStatus> {
    let timeout = UNREACHABLE_TIMEOUT + compute_loop_timeout(configuration.cluster.get_loop_count() as usize);
    let configuration = &Arc::new(configuration);
    let node_ids = configuration.nodes.iter().map(|node| node.id);
    // The requests run during the probe.
    let results = send_hedged_requests(configuration, node_ids, &ReportRequest, timeout)?;
    let probe = configuration.has_placeholder.then(|| probe_site(configuration)).transpose()?.and_then(Result::ok);
    let mut results = BTreeMap::from_iter(results);
    let take_report = |node: &NodeConfiguration| results.remove(&node.id).context("the request has panicked")?;
    let reports = Vec::from_iter(configuration.nodes.iter().map(take_report));
    let running = probe.and_then(|probe| {
        Configuration::parse_with_placeholder(&configuration.text, &configuration.path, probe.controller).ok()
    });
    let mut status = FleetStatus::new(running.as_ref().unwrap_or(configuration), &reports);
    status.expect_generation(configuration.plan.generation);
    Ok(status)
}

fn find_cause(status: &FleetStatus) -> Option<String> {
    let alarms = status.sites.iter().flat_map(|site| &site.alarms).map(ToString::to_string);
    let loops =
        status.loops.iter().filter(|it| it.find_fault_rank().is_some()).min_by_key(|it| it.find_fault_rank()).map(
            |first| match status.loops.iter().filter(|it| it.state == first.state).count() {
                1 => format!("{} is {}", first.name, first.state),
                count => format!("{} and {} more are {}", first.name, count - 1, first.state),
            },
        );
    let warnings = status.nodes.iter().filter_map(|node| Some(format!("{}: {}", node.name, node.warnings.first()?)));
    let misses =
        status.sites.iter().filter(|site| site.has_recurring_misses).map(|_| "it keeps missing deadlines".into());
    alarms.chain(loops).chain(warnings).chain(misses).next()
}

impl MemberStatus {
    pub fn new(member: &Member, result: Result<FleetStatus>) -> Self {
        let (state, cause, status) = match result {
            Err(error) => (MemberState::Invalid, Some(format!("{error:#}")), None),
            Ok(status) if status.nodes.iter().all(|node| node.version.is_none()) => {
                (MemberState::Unreachable, status.nodes[0].warnings.last().cloned(), None)
            }
            Ok(status) if status.is_healthy => (MemberState::Healthy, None, Some(status)),
            Ok(status) => (MemberState::Degraded, find_cause(&status), Some(status)),
        };
        Self { name: member.name.clone(), state, cause, status }
    }

    /// The loops whose values for `column` have its unit.
    fn list_loops(&self, column: &ColumnReport) -> &[LoopStatus] {
        self.status.as_ref().filter(|status| status.columns.contains(column)).map_or(&[], |status| &status.loops)
    }

    fn format_row(&self, columns: &[ColumnReport]) -> Vec<String> {
        let state = format!("{:?}", self.state);
        let state = if self.state == MemberState::Healthy { state.to_lowercase() } else { state.to_uppercase() };
        let counts = self.status.as_ref().map_or(["-", "-"].map(String::from), |status| {
            let mut counts = BTreeMap::<_, usize>::new();
            status.loops.iter().for_each(|it| *counts.entry(&it.state).or_default() += 1);
            let replicas = status.nodes.iter().filter(|node| node.kind == NodeKind::Replica);
            [
                format!("{}/{}", replicas.clone().filter(|node| node.state == State::Voting).count(), replicas.count()),
                Vec::from_iter(counts.iter().map(|(state, count)| format!("{count} {state}"))).join(", "),
            ]
        });
        let values =
            columns.iter().map(|column| format_values(column, self.list_loops(column).iter(), &ValueNames::default()));
        [self.name.clone(), state]
            .into_iter()
            .chain(counts)
            .chain(values)
            .chain([self.cause.clone().unwrap_or_default()])
            .collect()
    }
}

impl FleetOverview {
    pub fn new(sites: Vec<MemberStatus>) -> Self {
        let mut columns = Vec::<ColumnReport>::new();
        for column in sites.iter().flat_map(|site| &site.status).flat_map(|status| &status.columns) {
            columns.extend((!columns.contains(column)).then(|| column.clone()));
        }
        let sum_column = |column: &ColumnReport| {
            let values =
                sites.iter().flat_map(|site| site.list_loops(column)).filter_map(|it| it.values.get(&column.name));
            let (value, loop_count) = (values.clone().map(|&value| f64::from(value)).sum(), values.count());
            (column.name.clone(), Total { value, unit: column.unit.clone(), loop_count })
        };
        let mut totals = BTreeMap::new();
        for (name, total) in columns.iter().filter(|column| column.is_additive).map(sum_column) {
            let key = if totals.contains_key(&name) { format!("{name} ({})", total.unit) } else { name };
            totals.insert(key, total);
        }
        Self { is_healthy: sites.iter().all(|site| site.state == MemberState::Healthy), totals, sites, columns }
    }
}

/// Formats `3 unreachable (a, b, c)`.
pub(super) fn format_group<'a>(label: &str, names: impl Iterator<Item = &'a str>) -> Option<String> {
    let names = Vec::from_iter(names.map(|name| name.escape_debug().to_string()));
    let rest = if names.len() > LISTED_NAME_COUNT_MAX { ", ..." } else { "" };
    (!names.is_empty()).then(|| {
        format!("{} {label} ({}{rest})", names.len(), names[..names.len().min(LISTED_NAME_COUNT_MAX)].join(", "))
    })
}

/// The alternate form has a row for every site.
impl Display for FleetOverview {
    fn fmt(&self, formatter: &mut Formatter) -> fmt::Result {
        let mut sites = Vec::from_iter(&self.sites);
        sites.sort_by_key(|site| site.state);
        let names = self.columns.iter().map(|column| column.name.to_uppercase());
        let header =
            ["SITE", "STATE", "VOTING", "LOOPS"].map(String::from).into_iter().chain(names).chain(["NOTE".into()]);
        let row_count_max = if formatter.alternate() { usize::MAX } else { ROW_COUNT_MAX };
        write_first_rows(formatter, header, sites.iter().map(|site| site.format_row(&self.columns)), row_count_max)?;
        let list_names = |state| self.sites.iter().filter(move |site| site.state == state).map(|site| &*site.name);
        write!(formatter, "\n{} healthy", list_names(MemberState::Healthy).count())?;
        for state in [MemberState::Degraded, MemberState::Unreachable, MemberState::Invalid] {
            let group = format_group(&format!("{state:?}").to_lowercase(), list_names(state));
            group.iter().try_for_each(|group| write!(formatter, ", {group}"))?;
        }
        for column in self.columns.iter().filter(|column| column.is_additive) {
            let loops = Vec::from_iter(self.sites.iter().flat_map(|site| site.list_loops(column)));
            let total = format_values(column, loops.into_iter(), &ValueNames::default());
            write!(formatter, "; {}", format!("{} {total}", column.name).escape_debug())?;
        }
        let tripped_count: usize =
            self.sites.iter().flat_map(|site| &site.status).map(|it| it.tripped_loops.len()).sum();
        write!(formatter, "; {tripped_count} tripped loops.")
    }
}
