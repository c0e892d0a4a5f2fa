//! Takes the configuration from the replicas, for a node that has started with an earlier one.

use super::downloads::{compute_plausible_size, find_applied_table, read_chunks};
use super::messages::GenerationRequest;
use super::running::fetch_confirmed_answer;
use super::survey::{download_text, send_node_request};
use crate::configuration::plan::compute_source_digest;
use crate::configuration::stored::AppliedFile;
use crate::{Configuration, NodeConfiguration, NodeKind};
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

/// Returns a later generation from `member`, if the operator has signed all of its text. It can be outdated, so it only names the
/// members to ask next.
fn fetch_signed_configuration(configuration: &Configuration, member: &NodeConfiguration) -> Result<Configuration> {
    let Configuration { cluster, plan, operator_public_key, .. } = configuration;
    let report = send_node_request(&cluster.id, member, &GenerationRequest)?;
    ensure!(report.running_generation > Some(plan.generation), "it runs no later generation");
    let size_max = compute_plausible_size(configuration.text.len());
    let text = read_chunks(true, size_max, |request| send_node_request(&cluster.id, member, request))?;
    find_applied_table(&text)
        .context("its file has no table `applied`")?
        .verify_signature(&cluster.id, operator_public_key)?;
    let later = Configuration::parse_without_controller(&text, &configuration.path)?;
    ensure!(later.plan.generation > plan.generation, "its file is of no later generation");
    ensure!(later.plan.lineage.source_digest == Some(compute_source_digest(&text)?), "its file has been edited");
    Ok(later)
}

/// If fewer than 2 members of `configuration` are left, it asks the successors that one of them names.
fn fetch_member_file(
    configuration: &Configuration,
    node_id: NodeId,
    generation_min: u32,
    selects_running: bool,
) -> Result<Option<AppliedFile>> {
    fetch_from_shards(configuration, node_id, generation_min, selects_running).or_else(|error| {
        let ask_successors = |peer: &NodeConfiguration| {
            let later = fetch_signed_configuration(configuration, peer).ok()?;
            let later_id = *later.plan.node_ids.get(&configuration.get_node(node_id).name)?;
            fetch_from_shards(&later, later_id, generation_min, selects_running).ok()?
        };
        let mut peers = configuration.get_peers(node_id).filter(|peer| peer.kind == NodeKind::Replica);
        peers.find_map(ask_successors).map(Some).ok_or(error)
    })
}

fn fetch_from_shards(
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
