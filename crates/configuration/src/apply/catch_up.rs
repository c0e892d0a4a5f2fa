//! Takes the configuration from the replicas, for a node that has started with an earlier one.

use super::messages::GenerationRequest;
use super::running::fetch_confirmed_answer;
use super::survey::{download_text, send_node_request};
use crate::configuration::stored::AppliedFile;
use crate::{Configuration, NodeConfiguration};
use anyhow::{Context, Result, ensure};
use quorumloop_engine::Shard;
use quorumloop_wire::NodeId;
use std::collections::BTreeSet;

/// Returns the file that 2 members of one of the node's shards run, or `None` if 2 of them run no later generation than
/// `configuration`. The operator's signature covers neither keys nor addresses, so one replica's word is not enough.
pub fn fetch_later_file(configuration: &Configuration, node_id: NodeId) -> Result<Option<AppliedFile>> {
    fetch_member_file(configuration, node_id, configuration.plan.generation.saturating_add(1), true)
}

/// As [`fetch_later_file`], for a replica that has run `generation`. Its peers may only have stored that, if it was deferred.
pub fn fetch_lost_file(configuration: &Configuration, node_id: NodeId, generation: u32) -> Result<Option<AppliedFile>> {
    match fetch_member_file(configuration, node_id, generation, true) {
        Ok(Some(file)) => Ok(Some(file)),
        _ => fetch_member_file(configuration, node_id, generation, false),
    }
}

fn fetch_member_file(
    configuration: &Configuration,
    node_id: NodeId,
    generation_min: u32,
    selects_running: bool,
) -> Result<Option<AppliedFile>> {
    let cluster = &configuration.cluster;
    // A spare of this file may have become a member of any shard since.
    let is_spare = cluster.get_shards_of(node_id).next().is_none();
    let shards = cluster.shards.iter().filter(|shard| is_spare || shard.find_role(node_id).is_some());
    let mut member_sets = BTreeSet::new();
    let mut result = Ok(None);
    for shard in shards.filter(|shard| member_sets.insert(BTreeSet::from_iter(&shard.replicas))) {
        result = fetch_shard_file(configuration, shard, node_id, generation_min, selects_running);
        if result.is_ok() {
            break;
        }
    }
    result
}

fn fetch_shard_file(
    configuration: &Configuration,
    shard: &Shard,
    node_id: NodeId,
    generation_min: u32,
    selects_running: bool,
) -> Result<Option<AppliedFile>> {
    let members = shard.replicas.iter().filter(|&&id| id != node_id).map(|&id| configuration.get_node(id).clone());
    let cluster_id = configuration.cluster.id;
    let fetch_text = move |member: &NodeConfiguration| {
        let report = send_node_request(&cluster_id, member, &GenerationRequest)?;
        let generation = if selects_running { report.running_generation } else { Some(report.generation) };
        (generation >= Some(generation_min)).then(|| download_text(&cluster_id, member, selects_running)).transpose()
    };
    let Some(text) = fetch_confirmed_answer(members, fetch_text)? else { return Ok(None) };
    let file = AppliedFile::parse_text(&text)?.context("the replicas' file has no table `applied`")?;
    ensure!(file.cluster_id == cluster_id, "the replicas' file has another cluster_id");
    Ok(Some(file))
}
