//! Compares the file of an `apply` with what has been edited only on the hosts, and taken at a start or a reload.

use super::survey::Survey;
use crate::configuration::file::RootTable;
use crate::configuration::list_examples;
use crate::configuration::parameters::{hash_parameters, list_loop_parameters};
use crate::configuration::plan::Plan;
use crate::configuration::settings::SettingsFile;
use crate::configuration::stored::AppliedFile;
use anyhow::{Result, bail, ensure};
use quorumloop_controller::ParameterValues;
use quorumloop_wire::WEAK_QUORUM_SIZE;
use std::cell::LazyCell;
use std::collections::BTreeSet;

/// Describes each value of the replica's file `text` that `plan` would replace, unless `base` has signed the values of that file.
fn list_conflicts(text: &str, base: &Plan, plan: &Plan, table: &RootTable) -> Option<Vec<String>> {
    let host_table = RootTable::parse_text(text).ok()?;
    host_table.applied.as_ref()?.parse_plan().ok().filter(|other| other.generation == base.generation)?;
    let sites = plan.list_sites();
    let (host_parameters, parameters) =
        (list_loop_parameters(&host_table, &base.list_sites()), list_loop_parameters(table, &sites));
    let mut conflicts = Vec::new();
    if base.parameters_hash == Some(hash_parameters(&host_parameters)) {
        return Some(conflicts);
    }
    for (loop_id, loop_name) in sites.get_names() {
        let Some((host_values, values)) = host_parameters.get(&loop_id).zip(parameters.get(&loop_id)) else { continue };
        // Generation 0 has signed no values, so nothing else shows an edit of the file. It only may not omit a value.
        let names = host_values.keys().chain(values.keys());
        for name in BTreeSet::from_iter(names.filter(|&name| base.generation > 0 || !values.contains_key(name))) {
            let format_value = |values: &ParameterValues| values.get(name).map_or("unset".into(), f64::to_string);
            if let [host_value, value] = [host_values, values].map(format_value)
                && host_value != value
            {
                conflicts
                    .push(format!("{} of {loop_name} is {host_value} there and {value} here", name.escape_debug()));
            }
        }
    }
    Some(conflicts)
}

/// Returns those of the replicas' `texts` that have the plan `base`.
pub fn select_texts_of<'a>(base: &Plan, texts: &'a [String]) -> Vec<&'a str> {
    let has_plan =
        |text: &&str| AppliedFile::parse_text(text).is_ok_and(|it| it.is_some_and(|file| file.plan == *base));
    // Most are equal, and large ones take long to parse.
    let mut distinct_texts = BTreeSet::from_iter(texts.iter().map(String::as_str));
    distinct_texts.retain(has_plan);
    texts.iter().map(String::as_str).filter(|text| distinct_texts.contains(text)).collect()
}

/// True if a reload has given one of `base_texts` other settings than `text` has. A node ignores a file of its own generation,
/// so only a new generation changes those, such as a key that is being revoked.
pub fn has_reloaded_settings(base_texts: &[&str], text: &str) -> Result<bool> {
    let (file, other_texts) = (SettingsFile::parse_text(text)?, base_texts.iter().filter(|&&other| other != text));
    let mut others = other_texts.filter_map(|other| SettingsFile::parse_text(other).ok());
    Ok(others.any(|other| !file.has_same_reloadable_settings(&other)))
}

/// Refuses a table `[[operator]]` that `base` has signed or the replicas have had, and that 2 replicas have since revoked or changed at a reload.
/// `list_logged_names` returns the keys that the audit log shows as revoked.
pub fn check_revoked_keys(
    base_texts: &[&str],
    (base, survey): (&Plan, &Survey),
    (table, source_hash): (&RootTable, u64),
    list_logged_names: impl FnOnce() -> BTreeSet<String>,
) -> Result<()> {
    let logged_names = LazyCell::new(list_logged_names);
    let host_tables = Vec::from_iter(base_texts.iter().filter_map(|text| RootTable::parse_text(text).ok()));
    for operator in &table.operator {
        let hash = operator.compute_hash();
        let is_signed = source_hash == base.source_hash || base.lineage.operator_hashes.contains(&hash);
        let revoking_count = host_tables.iter().filter(|host_table| !host_table.operator.contains(operator)).count();
        if revoking_count < WEAK_QUORUM_SIZE {
            continue;
        }
        let is_known = is_signed || survey.count_revocations(hash) >= WEAK_QUORUM_SIZE;
        // A plan that this release has signed lists all of its keys, and reading the log can take long.
        let is_logged = || base.lineage.source_digest.is_none() && logged_names.contains(&operator.name);
        ensure!(
            !is_known && !is_logged(),
            "the key {} has been revoked or changed on the replicas' hosts, and this file would make it valid again. Make the \
             same edit in the file, or pass --supersede",
            operator.name.escape_debug()
        );
    }
    Ok(())
}

/// `texts` has each replica's file. One faulty replica can make up an edit, so it takes 2 unless only one has answered.
pub fn check_host_edits(texts: &[String], base: &Plan, plan: &Plan, table: &RootTable) -> Result<()> {
    let results = Vec::from_iter(texts.iter().filter_map(|text| list_conflicts(text, base, plan, table)));
    let conflicts = Vec::from_iter(results.iter().filter(|conflicts| !conflicts.is_empty()));
    if conflicts.len() < WEAK_QUORUM_SIZE.min(results.len()).max(1) {
        return Ok(());
    }
    bail!(
        "the replicas have parameters that no `apply` has signed, and this file would replace them: {}. Put their values into \
         the file, or pass --supersede to replace them",
        list_examples(conflicts[0].iter().cloned())
    )
}
