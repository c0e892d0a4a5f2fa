//! Takes the configuration from the replicas: for a node that has started with an earlier one, and for a command whose file is being edited.

use super::survey::{NodeView, Survey};
use crate::Configuration;
use crate::configuration::file::RootTable;
use crate::configuration::list_nodes;
use crate::configuration::read_text;
use crate::configuration::stored::AppliedFile;
use anyhow::{Context, Result};
use quorumloop_wire::{NodeId, WEAK_QUORUM_SIZE};
use std::path::Path;

/// Returns the file that 2 members of the node's first shard run, or `None` if 2 of them run no later generation than
/// `configuration`. The operator's signature covers neither keys nor addresses, so one replica's word is not enough.
pub fn fetch_later_file(configuration: &Configuration, node_id: NodeId) -> Result<Option<AppliedFile>> {
    let shard = configuration.cluster.get_shards_of(node_id).next().unwrap_or(&configuration.cluster.shards[0]);
    let member_ids = shard.replicas.iter().filter(|&&id| id != node_id);
    let members = Vec::from_iter(member_ids.map(|&id| configuration.get_node(id).clone()));
    let survey = Survey::new(&members, &configuration.cluster.id, &configuration.data_directory);
    let (later_views, other_views): (Vec<_>, Vec<_>) = (survey.views.iter().filter(|view| view.is_running))
        .partition(|view| view.find_running_generation() > Some(configuration.plan.generation));
    if later_views.len() < WEAK_QUORUM_SIZE && other_views.len() >= WEAK_QUORUM_SIZE {
        return Ok(None);
    }
    let download_running_file = |view: &NodeView| {
        view.download_file().ok().filter(|file| Some(file.plan.generation) == view.find_running_generation())
    };
    let files = Vec::from_iter(later_views.into_iter().filter_map(download_running_file));
    select_confirmed_file(&files).map(Some)
}

fn select_confirmed_file(files: &[AppliedFile]) -> Result<AppliedFile> {
    let count_copies = |file: &AppliedFile| files.iter().filter(|other| other.text == file.text).count();
    files
        .iter()
        .find(|file| count_copies(file) >= WEAK_QUORUM_SIZE)
        .cloned()
        .context("no 2 replicas have the same file")
}

/// Returns the file `path` as it was applied, from 2 members of its first shard.
pub fn fetch_applied_text(path: &Path) -> Result<String> {
    let text = read_text(path)?;
    let (table, edited) =
        (RootTable::parse_text(&text)?, AppliedFile::parse_text(&text)?.context("it is not applied")?);
    let (mut members, member_ids) = (list_nodes(&table)?, &edited.plan.descriptors[0].shard.replicas);
    members.retain(|node| edited.plan.node_ids.get(&node.name).is_some_and(|id| member_ids.contains(id)));
    let survey = Survey::new(&members, &edited.cluster_id, &table.get_data_directory(path));
    let files = survey.views.iter().filter(|view| view.is_running).filter_map(|view| view.download_file().ok());
    Ok(select_confirmed_file(&Vec::from_iter(files.filter(|file| file.plan == edited.plan)))?.text)
}
