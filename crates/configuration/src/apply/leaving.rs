//! Keeps the table of a removed replica in the file, with a `state`, for as long as a shard needs that replica.

use super::survey::{NodeView, Survey};
use crate::configuration::file::{NodeTable, RootTable};
use crate::configuration::list_nodes;
use crate::configuration::plan::Plan;
use crate::{NodeConfiguration, NodeKind, ReplicaState};
use anyhow::{Context, Result, bail, ensure};
use quorumloop_engine::Shard;
use quorumloop_wire::QUORUM_SIZE;
use std::collections::BTreeSet;
use toml_edit::{DocumentMut, Item, Table, value};

/// Calls `edit` with the tables of the replicas, which may be in either notation.
fn edit_replica_tables(text: &str, edit: impl FnOnce(&mut Vec<Table>)) -> Result<String> {
    let mut document: DocumentMut = text.parse()?;
    let item = &mut document["replica"];
    let mut tables = Vec::from_iter(std::mem::take(item).into_array_of_tables().unwrap_or_default());
    edit(&mut tables);
    *item = Item::ArrayOfTables(tables.into_iter().collect());
    Ok(document.to_string())
}

fn has_name(table: &Table, name: &str) -> bool {
    table.get("name").and_then(Item::as_str) == Some(name)
}

/// Returns the table of `name` that at least `count` of `texts` have.
fn find_former_table(name: &str, texts: &[String], count: usize) -> Option<Table> {
    let find_table = |text: &String| {
        let mut root: toml::Table = text.parse().ok()?;
        let tables: Vec<toml::Table> = root.remove("replica")?.try_into().ok()?;
        tables.into_iter().find(|table| table.get("name").and_then(toml::Value::as_str) == Some(name))
    };
    let tables = Vec::from_iter(texts.iter().filter_map(find_table));
    let table = tables.iter().find(|&table| tables.iter().filter(|&other| other == table).count() >= count)?;
    let document: DocumentMut = table.to_string().parse().ok()?;
    Some(document.iter().collect())
}

/// True if an earlier `apply` has asked the replica `name` to leave, and it alone has not followed. A liar must not keep its shards
/// by answering, and a replacement without the acknowledgement of one member is safe beside one fault.
fn is_refusing_to_leave(
    name: &str,
    (base, survey): (&Plan, &Survey),
    (texts, count): (&[String], usize),
    lost_names: &[String],
) -> bool {
    let Some(node_id) = base.node_ids.get(name) else { return false };
    let is_leaving = find_former_table(name, texts, count).is_some_and(|table| table.contains_key("state"));
    let is_current = |view: &NodeView| view.find_running_generation() == Some(base.generation);
    let is_behind = survey.views.iter().any(|view| view.node.name == name && !is_current(view));
    let shards = base.descriptors.iter().map(|descriptor| &descriptor.shard);
    let is_awaited =
        shards.clone().filter_map(|it| it.replacement).any(|it| !it.is_admitted && it.outgoing == *node_id);

    // After --defer, correct replicas are behind too. And a shard tolerates only one member that goes on with a former generation.
    let replicas = survey.views.iter().filter(|view| view.node.kind == NodeKind::Replica);
    let current_views = replicas.filter(|view| is_current(view) && !lost_names.contains(&view.node.name));
    let current_ids = BTreeSet::from_iter(current_views.filter_map(|view| base.node_ids.get(&view.node.name)));
    let is_only_fault = |shard: &Shard| {
        let mut groups = shard.find_former_members().into_iter().chain([shard.replicas.clone()]);
        let members = groups.find(|members| members.contains(node_id)).unwrap_or_default();
        members.iter().all(|id| id == node_id || current_ids.contains(id))
    };
    let is_alone = current_ids.len() >= QUORUM_SIZE && shards.clone().all(is_only_fault);
    is_leaving && (is_behind || is_awaited) && is_alone
}

/// Returns `text` with the tables that `base` needs and with the declaration of `lost_names`, unless it has all that.
/// `former_texts` has the files from which the tables are taken, and the number of those that must agree. With `keeps_spares`,
/// the tables of spares are needed too.
pub fn restore_tables(
    (text, table): (&str, &RootTable),
    (base, survey): (&Plan, &Survey),
    former_texts: (&[String], usize),
    lost_names: &[String],
    keeps_spares: bool,
) -> Result<Option<String>> {
    let find_replica = |name: &str| table.replica.iter().find(|replica| replica.name == name);
    let mut restored_tables = Vec::new();
    let has_remained = |name: &str| survey.views.iter().any(|view| view.node.name == name);
    let is_kept_spare = |name: &str| {
        keeps_spares && !has_remained(name) && find_former_table(name, former_texts.0, former_texts.1).is_some()
    };
    let is_needed = |name: &str, id| base.needs_replica(id) || is_kept_spare(name);
    for (name, _) in base.node_ids.iter().filter(|&(name, &id)| find_replica(name).is_none() && is_needed(name, id)) {
        let mut former = find_former_table(name, former_texts.0, former_texts.1).with_context(|| {
            format!(
                "{name} still holds shards, and no 2 replicas of this file have its table. Put that back with the line \
                 `state = \"leaving\"`, or pass the former file with --from"
            )
        })?;
        former.entry("state").or_insert(value(ReplicaState::Leaving.to_string()));
        restored_tables.push(former);
    }
    let has_leaving_replica = !restored_tables.is_empty() || table.replica.iter().any(|it| it.state.is_some());
    let mut declared_names = Vec::new();
    for name in lost_names {
        match find_replica(name).map(|NodeTable { state, .. }| *state) {
            Some(None) => bail!("--lost {name} needs a file without that replica: delete its table"),
            Some(Some(ReplicaState::Lost)) => {}
            // The command is repeated after its end.
            None if !has_leaving_replica => {}
            None if !restored_tables.iter().any(|table| has_name(table, name)) => {
                bail!("--lost {name}: no shard has a replica of that name")
            }
            _ => declared_names.push(name),
        }
    }
    if restored_tables.is_empty() && declared_names.is_empty() {
        return Ok(None);
    }
    let text = edit_replica_tables(text, |tables| {
        tables.extend(restored_tables);
        for table in tables.iter_mut().filter(|table| declared_names.iter().any(|name| has_name(table, name))) {
            table["state"] = value(ReplicaState::Lost.to_string());
        }
    })?;
    let is_declared = |node: &&NodeConfiguration| declared_names.contains(&&node.name);
    for node in list_nodes(&RootTable::parse_text(&text)?)?.iter().filter(is_declared) {
        ensure!(
            is_refusing_to_leave(&node.name, (base, survey), former_texts, lost_names)
                || !NodeView::is_answering(node, &table.cluster_id),
            "{} answers, so it is not lost. Leave out --lost unless it alone of its shards then refuses to leave, or first stop it for good",
            node.name
        );
    }
    Ok(Some(text))
}

/// Returns `text` without the tables of the leaving replicas that `plan` no longer needs, unless it has none.
pub fn remove_tables(text: &str, plan: &Plan) -> Result<Option<String>> {
    let mut replicas = RootTable::parse_text(text)?.replica;
    replicas.retain(|it| it.state.is_some() && plan.node_ids.get(&it.name).is_none_or(|&id| !plan.needs_replica(id)));
    let remove = |tables: &mut Vec<Table>| tables.retain(|table| replicas.iter().all(|it| !has_name(table, &it.name)));
    (!replicas.is_empty()).then(|| edit_replica_tables(text, remove)).transpose()
}
