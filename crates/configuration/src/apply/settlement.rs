//! Records in the operator's file that all loops have run a conversion or a restore. Stopped nodes cannot report that.

use super::stored_programs::list_converted_loops;
use super::survey::Survey;
use crate::configuration::plan::{AppliedTable, Plan};
use crate::file_edits::replace_text;
use crate::{Configuration, NodeKind};
use anyhow::Result;
use quorumloop_wire::{SecretKey, ShardId};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// For the first saved certificate of each loop that has started.
const SAVE_TIMEOUT: Duration = Duration::from_secs(3);

/// Returns the shards of `base` that the nodes report as settled, or that `own_plan` has recorded as such.
pub fn list_settled_shards(base: &Plan, own_plan: Option<&Plan>, survey: &Survey) -> BTreeSet<ShardId> {
    match own_plan.is_some_and(|plan| plan == base && plan.lineage.settled_generation == Some(plan.generation)) {
        true => base.descriptors.iter().map(|descriptor| descriptor.shard.id).collect(),
        false => survey.list_settled_shards(base),
    }
}

/// Waits until all shards of `configuration` have settled, and notes that in its file, unless it lists no conversion or restore.
/// Without that note, an edit of the parameters on stopped nodes needs their states.
pub fn record_settlement(configuration: &Configuration, operator_key: &SecretKey) -> Result<()> {
    let Configuration { plan, cluster, path, text, .. } = configuration;
    let has_start_states = plan.descriptors.iter().any(|descriptor| !descriptor.start_states.is_empty());
    let is_pending = has_start_states || !list_converted_loops(configuration).is_empty();
    if !is_pending || !cluster.program.has_state_adapter() || plan.lineage.settled_generation == Some(plan.generation) {
        return Ok(());
    }
    let replicas = Vec::from_iter(configuration.nodes.iter().filter(|it| it.kind == NodeKind::Replica).cloned());
    let deadline = Instant::now() + SAVE_TIMEOUT;
    loop {
        let survey =
            Survey::new(&replicas, &cluster.id, configuration.operator_public_key, &configuration.data_directory);
        if survey.list_settled_shards(plan).len() == plan.descriptors.len() {
            break;
        }
        let has_started = survey.views.iter().any(|view| view.find_running_generation() == Some(plan.generation));
        if !has_started || Instant::now() >= deadline {
            return Ok(());
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    let mut plan = Plan::clone(plan);
    plan.lineage.settled_generation = Some(plan.generation);
    replace_text(path, text, &AppliedTable::new(&plan, &cluster.id, Some(operator_key))?.insert_into(text)?)
}
