//! Each loop's state and measurements, from the newest sample that 2 of its replicas report.

use super::commands::CommandGroup;
use crate::report::{ColumnReport, LoopSample, NodeReport};
use quorumloop_configuration::Configuration;
use quorumloop_wire::{LoopId, NodeId, WEAK_QUORUM_SIZE};
use serde::Serialize;
use std::collections::{BTreeMap, HashMap};

const TRIPPED: &str = "tripped";
const STALLED: &str = "stalled";
const FAILING: &str = "failing";
const UNCONTROLLED: &str = "uncontrolled";
const UNKNOWN: &str = "unknown";
/// The states that need an operator, the most urgent first.
const FAULT_STATES: [&str; 5] = [TRIPPED, STALLED, FAILING, UNCONTROLLED, UNKNOWN];

#[derive(Clone, Debug, Serialize)]
pub struct LoopStatus {
    pub id: LoopId,
    /// `SITE/NAME`.
    pub name: String,
    /// One of [`FAULT_STATES`], `resuming` for up to a second after a trip, `controlled` without a sample, or a word of the controller.
    pub state: String,
    /// The equipment gets no agreed setpoints, which `state` does not show beside a trip.
    #[serde(skip)]
    pub is_uncontrolled: bool,
    /// By column, up to a second old. A stale reading has no entry.
    pub values: BTreeMap<String, f32>,
    /// The seconds that remain of a running delay before the controller ends its trip.
    pub reconnection_s: Option<u32>,
    /// The index in the status's `commands`.
    pub command_index: Option<usize>,
}

impl LoopStatus {
    /// Returns the index in [`FAULT_STATES`], or `None` if the state needs no operator.
    pub fn find_fault_rank(&self) -> Option<usize> {
        FAULT_STATES.iter().position(|state| *state == self.state)
    }
}

/// Returns the newest sample that 2 of `claims` have, and its columns.
fn find_agreed_sample<'a>(
    claims: &[(&'a [ColumnReport], &'a [LoopSample])],
) -> Option<(&'a [ColumnReport], &'a LoopSample)> {
    // A correct replica has fewer, so the search stays short whatever a faulty one sends.
    let list_samples = |samples: &'a [LoopSample]| samples.iter().take(8);
    let is_agreed = |&(columns, sample): &(&[ColumnReport], &LoopSample)| {
        let supporters =
            claims.iter().filter(|claim| list_samples(claim.1).any(|it| it == sample) && claim.0 == columns);
        supporters.count() >= WEAK_QUORUM_SIZE
    };
    let samples = claims.iter().flat_map(|&(columns, samples)| list_samples(samples).map(move |it| (columns, it)));
    samples.filter(is_agreed).max_by_key(|(_, sample)| sample.period)
}

/// Returns the loops and their columns. `reports` is indexed by node id, and the lists of loops are ascending.
pub fn list_loops(
    configuration: &Configuration,
    reports: &[Option<&NodeReport>],
    commands: &[CommandGroup],
    tripped_loops: &[LoopId],
    stalled_loops: &[LoopId],
) -> (Vec<LoopStatus>, Vec<ColumnReport>) {
    let (mut loops, mut all_columns) = (Vec::new(), Vec::new());
    let groups = commands.iter().enumerate();
    let command_indexes: HashMap<_, _> =
        groups.flat_map(|(index, group)| group.loops.iter().map(move |&id| (id, index))).collect();
    let find_report = |node_id: NodeId| reports[usize::from(node_id)];
    for loop_id in configuration.get_loops() {
        let (shard, site) = (configuration.cluster.find_shard(loop_id), configuration.get_site_of(loop_id));
        let replicas = shard.iter().flat_map(|shard| &shard.replicas).filter_map(|&node_id| find_report(node_id));
        let has_reports = replicas.clone().count() >= WEAK_QUORUM_SIZE;
        let claims = replicas.filter_map(|report| Some((&report.columns[..], &report.samples.get(&loop_id)?[..])));
        let (columns, sample) = find_agreed_sample(&Vec::from_iter(claims)).unzip();
        let actuators = site.get_actuators().filter_map(find_report);
        let is_controlled = actuators.map(|report| report.uncontrolled_loops.binary_search(&loop_id).is_err()).max();
        let is_tripped = tripped_loops.binary_search(&loop_id).is_ok();
        let is_stalled = stalled_loops.binary_search(&loop_id).is_ok();
        let state = match (sample.map(|sample| &*sample.state), is_controlled) {
            _ if is_tripped => TRIPPED,
            _ if is_stalled => STALLED,
            (Some(TRIPPED), Some(true)) => "resuming",
            (Some(state), _) if FAULT_STATES.contains(&state) => state,
            (_, Some(false)) => UNCONTROLLED,
            (Some(state), Some(true)) => state,
            // Without the replicas, a trip or a failing step would go unseen.
            (None, Some(true)) if has_reports => "controlled",
            _ => UNKNOWN,
        };
        let has_fault_sample = sample.is_some_and(|sample| [STALLED, FAILING, UNCONTROLLED].contains(&&*sample.state));
        let is_uncontrolled = is_stalled || has_fault_sample || is_controlled == Some(false);
        let columns = columns.unwrap_or_default();
        let new_columns = Vec::from_iter(columns.iter().filter(|column| !all_columns.contains(*column)).cloned());
        all_columns.extend(new_columns);
        let values = columns.iter().zip(sample.iter().flat_map(|sample| &sample.values));
        loops.push(LoopStatus {
            id: loop_id,
            name: configuration.get_loop_name(loop_id).to_string(),
            state: state.into(),
            is_uncontrolled,
            values: values.filter_map(|(column, &value)| Some((column.name.clone(), value?))).collect(),
            reconnection_s: sample.and_then(|sample| sample.reconnection_s).filter(|_| state == TRIPPED),
            command_index: command_indexes.get(&loop_id).copied(),
        });
    }
    (loops, all_columns)
}
