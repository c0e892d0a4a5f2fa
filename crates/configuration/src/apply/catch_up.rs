//! Finds the generation that the replicas run, for a node that has started with an earlier one.

use super::survey::{NodeView, Survey};
use crate::Configuration;
use crate::configuration::stored::AppliedFile;
use anyhow::{Context, Result};
use quorumloop_wire::{NodeId, WEAK_QUORUM_SIZE};

/// Returns the file that 2 members of the node's first shard run, or `None` if 2 of them run no later generation than
/// `configuration`. The operator's signature covers neither keys nor addresses, so one replica's word is not enough.
pub fn fetch_later_file(configuration: &Configuration, node_id: NodeId) -> Result<Option<AppliedFile>> {
    let shard = configuration.cluster.get_shards_of(node_id).next().context("the node has no shard")?;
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
    let count_copies = |file: &AppliedFile| files.iter().filter(|other| other.text == file.text).count();
    let file = files.iter().find(|file| count_copies(file) >= WEAK_QUORUM_SIZE);
    Ok(Some(file.context("no 2 replicas run the same file")?.clone()))
}
