//! Selects the plan from which a change starts: that of the file, that of another `apply`, or the one that still runs.

use super::options::ApplyOptions;
use super::survey::Survey;
use crate::configuration::file::RootTable;
use crate::configuration::plan::Plan;
use crate::configuration::read_text;
use crate::configuration::revision::RevisionOptions;
use crate::configuration::sites::SiteRequest;
use crate::configuration::stored::AppliedFile;
use crate::{Configuration, NodeKind};
use anyhow::{Context, Result, bail, ensure};
use quorumloop_controller::Registry;
use quorumloop_engine::{LoopName, Shard};
use std::collections::{BTreeMap, BTreeSet};

/// A node that has `other` may have left a shard, and can return to it only through a replacement.
fn has_same_members(plan: &Plan, other: &Plan) -> bool {
    let shards = BTreeMap::from_iter(other.descriptors.iter().map(|it| (it.shard.id, &it.shard)));
    let is_unchanged = |shard: &Shard, other: &Shard| {
        // Two changes can each start a shard with the same id, on other replicas.
        let has_first_members = shard.member_generation == 0 && other.member_generation == 0;
        has_first_members || (&shard.replicas, shard.replacement) == (&other.replicas, other.replacement)
    };
    plan.descriptors.iter().all(|it| shards.get(&it.shard.id).is_none_or(|other| is_unchanged(&it.shard, other)))
}

/// Returns `plan` as the base of a change that the nodes which have `other` take too, and that reuses none of its ids.
fn supersede_plan(mut plan: Plan, other: &Plan) -> Plan {
    plan.lineage = plan.extend_lineage();
    plan.lineage.add_ancestors_of(&other.extend_lineage());
    if other.generation < plan.generation {
        return plan;
    }
    plan.removed_names = plan.find_removed_names();
    plan.generation = other.generation;
    let (ids, other_ids) = (&mut plan.next_ids, other.next_ids);
    (ids.node, ids.shard, ids.r#loop) =
        (ids.node.max(other_ids.node), ids.shard.max(other_ids.shard), ids.r#loop.max(other_ids.r#loop));
    // The nodes that have `other` need a new generation, even if the file is that of `plan`.
    plan.source_hash = 0;
    plan
}

/// Returns the base of a change that replaces `rival`. The loops have their commands and trips under the plan of a quorum.
fn select_superseding_base(rival: Plan, own_plan: Option<&Plan>, survey: &Survey) -> Plan {
    let mut plan = match survey.find_quorum_plan().filter(|it| *it != rival && has_same_members(it, &rival)) {
        Some(plan) => supersede_plan(plan, &rival),
        None => rival,
    };
    if let Some(own_plan) = own_plan {
        plan = supersede_plan(plan, own_plan);
    }
    for (generation, digest) in survey.list_reported_plans().into_iter().filter(|&(it, _)| it <= plan.generation) {
        plan.lineage.add_ancestor(generation, digest);
    }
    plan
}

/// Returns the base of an edit that replaces `deferred`, if no loop can have taken a step under that. `holder_names` are the
/// replicas that still have `running`. With 3 of them in a shard, one correct and one faulty member are left, which is no quorum.
pub fn select_running_base(deferred: &Plan, running: &Plan, holder_names: &BTreeSet<&str>) -> Option<Plan> {
    let has_not_run = [deferred, running].iter().all(|plan| plan.has_quorums_in(holder_names.iter().copied()));
    // The states and trips of a restore stand, whatever is edited after it.
    let is_restore = deferred.get_restore_id() != running.get_restore_id();
    (has_not_run && !is_restore && has_same_members(running, deferred))
        .then(|| supersede_plan(running.clone(), deferred))
}

/// True if `options` gives a loop of `running` another name than `deferred` does, so that it asks for another change.
pub fn has_other_renames(options: &RevisionOptions, deferred: &Plan, running: &Plan) -> bool {
    let deferred_sites = deferred.list_sites();
    running.list_sites().get_names().any(|(loop_id, name)| {
        let deferred_name = deferred_sites.find_name(loop_id).map(|it| it.name);
        options.renames.get(&name.to_string()).is_some_and(|new_name| Some(&**new_name) != deferred_name)
    })
}

/// True if an actuator node may have run `deferred`, and so have given up a loop of `running`. That loop must return tripped.
pub fn has_removed_loop(deferred: &Plan, running: &Plan, survey: &Survey) -> bool {
    let views = survey.views.iter().filter(|view| view.node.kind == NodeKind::Actuator);
    let restarted_views = views.filter(|view| view.may_have_run_after(running.generation));
    let node_ids = BTreeSet::from_iter(restarted_views.filter_map(|view| running.node_ids.get(&view.node.name)));
    let devices = running.descriptors.iter().flat_map(|descriptor| &descriptor.shard.devices);
    let devices = devices.filter(|device| device.get_nodes().any(|node_id| node_ids.contains(&node_id)));
    let (running_sites, deferred_sites) = (running.list_sites(), deferred.list_sites());
    let is_removed =
        |loop_id| running_sites.find_name(loop_id).is_some() && deferred_sites.find_name(loop_id).is_none();
    devices.flat_map(|device| device.loops.clone()).any(is_removed)
}

/// Returns `options`, whose renames start at the names of `deferred`, for a change from `running`. A loop that `deferred` has
/// renamed keeps its state under whichever of its names `requests` has.
pub fn rebase_renames(
    options: &RevisionOptions,
    deferred: &Plan,
    running: &Plan,
    requests: &[SiteRequest],
) -> RevisionOptions {
    let (mut rebased, running_sites) = (options.clone(), running.list_sites());
    let requested =
        BTreeSet::from_iter(requests.iter().flat_map(|site| site.loop_names.iter().map(|name| (site.id, &**name))));
    for (loop_id, name) in deferred.list_sites().get_names() {
        let Some(running_name) = running_sites.find_name(loop_id).filter(|&it| it != name) else { continue };
        let deferred_name = requested.contains(&(name.site_id, name.name)).then(|| name.name.to_string());
        let new_name = rebased.renames.remove(&name.to_string()).or(deferred_name);
        if let Some(new_name) = new_name.filter(|new_name| new_name != running_name.name) {
            rebased.renames.entry(running_name.to_string()).or_insert(new_name);
        }
    }
    rebased
}

/// Refuses a file of generation 0 from `--from` that numbers the loops or the nodes otherwise than the replicas do.
fn check_initial_base(base: &Plan, survey: &Survey) -> Result<()> {
    let Some(initial) = (base.generation == 0).then(|| survey.find_initial_plan().ok()).flatten() else {
        return Ok(());
    };
    ensure!(
        (initial.list_sites(), &initial.node_ids) == (base.list_sites(), &base.node_ids),
        "the file of --from has other loops or nodes than the replicas have run with. Pass their file, or leave out --from"
    );
    Ok(())
}

/// Returns the plan that the change starts from.
pub fn select_base(
    file: Option<&AppliedFile>,
    table: &RootTable,
    survey: &Survey,
    options: &ApplyOptions,
    registry: &Registry,
) -> Result<Plan> {
    let named_file = options.base_path.as_ref().map(|path| {
        let applied = AppliedFile::parse_text(&read_text(path)?).with_context(|| path.display().to_string())?;
        let file = applied.map_or_else(|| Configuration::read_file(path, registry)?.create_applied_file(), Ok)?;
        ensure!(file.cluster_id == table.cluster_id, "{} has another cluster_id", path.display());
        Ok(file)
    });
    let named_file = named_file.transpose()?;
    let own_plan = file.map(|file| &file.plan);
    let file = named_file.as_ref().or(file);
    match (survey.find_rival(file, &table.operator_public_key), file) {
        // The nodes have `own_plan` if this repeats an `apply` with `--from`.
        (Some((_, rival)), _) if own_plan == Some(&rival) => Ok(rival),
        (Some((_, rival)), _) if options.supersedes => Ok(select_superseding_base(rival, own_plan, survey)),
        (Some((name, rival)), _) => bail!(
            "{name} has generation {} from another `apply`, and this file is based on generation {}. Make your edit in the \
             file of that `apply`, or pass --supersede to replace its changes",
            rival.generation,
            file.map_or(0, |file| file.plan.generation)
        ),
        // Changes to an outdated file would reach a higher generation than the nodes', and reuse their loop ids.
        (None, Some(_)) if named_file.is_none() && !survey.has_report() => bail!(
            "no node reports its generation, so this file may be outdated. Start a replica, or pass a replica's \
             applied.toml with --from"
        ),
        (None, Some(file)) => check_initial_base(&file.plan, survey).map(|()| file.plan.clone()),
        (None, None) => survey.find_initial_plan(),
    }
}

/// Returns `options` without the renames that `base` has already, so that the command which made `base` can be repeated.
pub fn remove_applied_renames(options: &RevisionOptions, base: &Plan, source_hash: u64) -> RevisionOptions {
    let (mut options, sites) = (options.clone(), base.list_sites());
    options.renames.retain(|former_name, name| {
        let site_id = former_name.rsplit_once('/').map_or("", |(site_id, _)| site_id);
        // A loop that `base` has removed was not renamed, even if an added one has the new name.
        let is_removed = base.removed_names.as_ref().is_some_and(|names| names.contains(former_name));
        source_hash != base.source_hash || is_removed || sites.find_loop(LoopName::new(site_id, name)).is_none()
    });
    options
}
