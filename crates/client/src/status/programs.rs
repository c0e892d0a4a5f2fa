//! The loops whose controller or parameters are not the configured ones, from the replicas' reports.

use crate::programs::ProgramReport;
use crate::report::NodeReport;
use quorumloop_configuration::Configuration;
use quorumloop_wire::{LoopId, WEAK_QUORUM_SIZE};
use serde::Serialize;
use std::collections::BTreeMap;

/// Loops that run the same program.
#[derive(Debug, Serialize)]
pub struct ProgramGroup {
    /// Ascending.
    pub loops: Vec<LoopId>,
    #[serde(flatten)]
    pub program: ProgramReport,
}

/// Returns the newest program of each loop that 2 replicas report. `reports` is indexed by node id.
pub(super) fn group_programs(configuration: &Configuration, reports: &[Option<&NodeReport>]) -> Vec<ProgramGroup> {
    let mut groups = BTreeMap::new();
    for shard in &configuration.cluster.shards {
        for loop_id in shard.get_active_loops() {
            let claims = shard.replicas.iter().filter_map(|&id| reports[usize::from(id)]?.commands.get(&loop_id));
            let claims = claims.map(|claim| (claim.commands.change_period, &claim.program));
            let agreed =
                claims.clone().filter(|claim| claims.clone().filter(|it| it == claim).count() >= WEAK_QUORUM_SIZE);
            if let Some((_, Some(program))) = agreed.max_by_key(|&(period, _)| period) {
                let create_group = || ProgramGroup { loops: Vec::new(), program: program.clone() };
                groups.entry(program.to_string()).or_insert_with(create_group).loops.push(loop_id);
            }
        }
    }
    let mut groups = Vec::from_iter(groups.into_values());
    groups.sort_by_key(|group| group.loops[0]);
    groups
}
