//! The parameter values that a file gives its loops. Reading them needs no controller.

use super::Configuration;
use super::file::RootTable;
use quorumloop_controller::ParameterValues;
use quorumloop_engine::{Sites, hash_state};
use quorumloop_wire::LoopId;
use std::collections::{BTreeMap, HashMap};

/// By loop id. A parameter that the file does not set is absent.
pub type LoopParameters = BTreeMap<LoopId, ParameterValues>;

/// Leaves out the loops of `sites` whose site `table` lacks.
pub fn list_loop_parameters(table: &RootTable, sites: &Sites) -> LoopParameters {
    let tables: HashMap<_, _> = table.site.iter().map(|site| (site.get_id(), site)).collect();
    let loops = sites.get_names().filter_map(|(loop_id, name)| {
        let site = tables.get(name.site_id)?;
        let values = site.parameters.iter().chain(site.loop_parameters.get(name.name).into_iter().flatten());
        Some((loop_id, values.map(|(name, &value)| (name.clone(), value)).collect()))
    });
    loops.collect()
}

impl Configuration {
    /// Returns the values that the file states for each loop, also those that equal their defaults.
    pub fn list_stated_parameters(&self) -> anyhow::Result<LoopParameters> {
        Ok(list_loop_parameters(&RootTable::parse_text(&self.text)?, self.cluster.get_sites()))
    }
}

pub fn hash_parameters(parameters: &LoopParameters) -> u64 {
    let mut bytes = Vec::new();
    for (loop_id, values) in parameters {
        for (name, value) in values {
            bytes.extend([&loop_id.to_le_bytes()[..], name.as_bytes(), &[0], &value.to_le_bytes()].concat());
        }
    }
    hash_state(&bytes)
}
