//! Has the nodes store a signed file.

use super::messages::{Order, split_bytes};
use super::survey::NodeView;
use crate::configuration::plan::Plan;
use crate::configuration::stored::AppliedFile;
use crate::management::CLIENT_THREAD_COUNT;
use crate::parallel::map_in_parallel;
use crate::{Configuration, NodeConfiguration, NodeKind};
use anyhow::{Result, ensure};
use quorumloop_wire::SecretKey;
use std::io::Write;
use std::path::Path;

/// Puts the members of the shards of `base` first, in an order that no edit of the file changes.
pub fn sort_views(views: &mut [&NodeView], base: &Plan) {
    views.sort_by_cached_key(|view| {
        let node_id = base.node_ids.get(&view.node.name).copied();
        (
            view.node.kind != NodeKind::Replica || !node_id.is_some_and(|id| base.needs_replica(id)),
            view.node.name.clone(),
        )
    });
}

pub fn describe_lack(node: &NodeConfiguration, path: &Path, error: &anyhow::Error) -> String {
    let (name, reason) = (&node.name, format!("{error:#}"));
    format!("{name} lacks it: {}. Run `apply` again, or copy {} to its host.", reason.escape_debug(), path.display())
}

pub fn upload_file(view: &NodeView, text: &str, operator_key: &SecretKey) -> Result<()> {
    ensure!(view.is_running, "it does not answer");
    let mut orders = split_bytes(text.as_bytes()).map(|chunk| Order::Upload(chunk.with_recipient(view.node)));
    orders.try_for_each(|order| view.send_order(&order, operator_key).map(drop))
}

/// Returns the result for each of `views`, or `None` if another plan has reached a node before any had `file`. Every
/// `apply` starts with the same node, which so decides between two of them. `stop_removed_nodes` follows that decision.
pub fn distribute_file(
    file: &AppliedFile,
    views: &[&NodeView],
    operator_key: &SecretKey,
    stop_removed_nodes: impl FnOnce(),
) -> Option<Vec<Result<()>>> {
    let mut results = Vec::new();
    while let Some(view) = views.get(results.len()).filter(|_| !results.last().is_some_and(Result::is_ok)) {
        let result = upload_file(view, &file.text, operator_key);
        let is_rival = |other: AppliedFile| file.check_succession(&other).is_err();
        if result.is_err() && view.fetch_signed_file(file).is_some_and(is_rival) {
            return None;
        }
        results.push(result);
    }
    stop_removed_nodes();
    let upload = |view: &&NodeView| upload_file(view, &file.text, operator_key);
    let other_results = map_in_parallel(&views[results.len()..], CLIENT_THREAD_COUNT, upload);
    Some(results.into_iter().chain(other_results).collect())
}

/// Returns false if only some of the nodes that were running the deployment have the file.
pub fn report_distribution(
    configuration: &Configuration,
    base: &Plan,
    views: &[&NodeView],
    results: &[Result<()>],
    output: &mut dyn Write,
) -> Result<bool> {
    let (generation, path) = (configuration.plan.generation, configuration.path.display());
    let mut is_complete = true;
    for (view, error) in views.iter().zip(results).filter_map(|(view, result)| Some((view, result.as_ref().err()?))) {
        let name = &view.node.name;
        // A replica without a shard need not be running.
        if base
            .node_ids
            .get(name)
            .is_some_and(|&id| view.node.kind != NodeKind::Replica || base.needs_replica(id) || view.is_running)
        {
            writeln!(output, "{}", describe_lack(view.node, &configuration.path, error))?;
            is_complete = false;
        } else {
            writeln!(output, "{name} is new. Install its host with {path}.")?;
        }
    }
    let stored_count = results.iter().filter(|result| result.is_ok()).count();
    writeln!(output, "{stored_count} of {} nodes have stored generation {generation}.", views.len())?;
    Ok(is_complete)
}
