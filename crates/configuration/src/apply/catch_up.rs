//! Takes the configuration from the replicas: for a node that has started with an earlier one, and for a command whose file is being edited.

use super::messages::GenerationRequest;
use super::running::fetch_confirmed_answer;
use super::survey::{download_text, send_node_request};
use crate::configuration::file::RootTable;
use crate::configuration::list_nodes;
use crate::configuration::read_text;
use crate::configuration::stored::AppliedFile;
use crate::{Configuration, NodeConfiguration};
use anyhow::{Context, Result, ensure};
use quorumloop_wire::NodeId;
use std::path::Path;

/// Returns the file that 2 members of the node's first shard run, or `None` if 2 of them run no later generation than
/// `configuration`. The operator's signature covers neither keys nor addresses, so one replica's word is not enough.
pub fn fetch_later_file(configuration: &Configuration, node_id: NodeId) -> Result<Option<AppliedFile>> {
    let shard = configuration.cluster.get_shards_of(node_id).next().unwrap_or(&configuration.cluster.shards[0]);
    let member_ids = shard.replicas.iter().filter(|&&id| id != node_id);
    let (cluster_id, generation) = (configuration.cluster.id, configuration.plan.generation);
    let fetch_later_text = move |member: &NodeConfiguration| {
        let is_later =
            send_node_request(&cluster_id, member, &GenerationRequest)?.running_generation > Some(generation);
        is_later.then(|| download_text(&cluster_id, member, true)).transpose()
    };
    let members = member_ids.map(|&id| configuration.get_node(id).clone());
    let Some(text) = fetch_confirmed_answer(members, fetch_later_text)? else { return Ok(None) };
    Ok(Some(AppliedFile::parse_text(&text)?.context("the replicas' file has no table `applied`")?))
}

/// Returns the file `path` as it was applied, from 2 members of its first shard.
pub fn fetch_applied_text(path: &Path) -> Result<String> {
    let text = read_text(path)?;
    let (table, edited) =
        (RootTable::parse_text(&text)?, AppliedFile::parse_text(&text)?.context("it is not applied")?);
    let (mut members, member_ids) = (list_nodes(&table)?, &edited.plan.descriptors[0].shard.replicas);
    members.retain(|node| edited.plan.node_ids.get(&node.name).is_some_and(|id| member_ids.contains(id)));
    let text = fetch_confirmed_answer(members, move |member| download_text(&edited.cluster_id, member, false))?;
    ensure!(
        AppliedFile::parse_text(&text)?.is_some_and(|it| it.plan == edited.plan),
        "the replicas have another generation"
    );
    Ok(text)
}
