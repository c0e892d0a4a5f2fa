//! Keeps `apply` from replacing parameters that have been edited only on the hosts.

use crate::configuration::file::RootTable;
use crate::configuration::list_examples;
use crate::configuration::parameters::{hash_parameters, list_loop_parameters};
use crate::configuration::plan::Plan;
use anyhow::{Result, bail};
use quorumloop_controller::ParameterValues;
use quorumloop_wire::WEAK_QUORUM_SIZE;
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
