//! The parameter values that a file gives its loops. Reading them needs no controller.

use super::Configuration;
use super::file::RootTable;
use super::plan::Plan;
use anyhow::Context;
use quorumloop_controller::{
    ControllerIdentity, Parameter, ParameterValues, Program, Registry, ValueNames, partition_by_defaults,
};
use quorumloop_engine::{Sites, hash_state};
use quorumloop_wire::LoopId;
use std::collections::{BTreeMap, HashMap};
use std::path::Path;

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

/// The parameters of a signed file that is not loaded.
#[derive(Clone, Debug, PartialEq)]
pub struct FileParameters {
    pub controller: ControllerIdentity,
    /// The values that the file states.
    pub by_loop: LoopParameters,
    /// Those of the file's controller, if this host has it.
    pub defaults: Option<ParameterValues>,
    /// Those of the same controller. They are empty without `defaults`.
    pub value_names: ValueNames,
    /// Those of the same controller. They are empty without `defaults`.
    pub declarations: Vec<Parameter>,
}

impl RootTable {
    pub(crate) fn parse_applied_plan(&self) -> anyhow::Result<Plan> {
        self.applied.as_ref().context("the file has no table `applied`")?.parse_plan()
    }
}

impl FileParameters {
    fn new(table: &RootTable, plan: &Plan) -> Self {
        let by_loop = list_loop_parameters(table, &plan.list_sites());
        Self {
            controller: plan.get_program().controller.clone(),
            by_loop,
            defaults: None,
            value_names: Default::default(),
            declarations: Vec::new(),
        }
    }

    /// `text` has the table `applied`.
    pub(crate) fn parse_text(text: &str) -> anyhow::Result<Self> {
        let table = RootTable::parse_text(text)?;
        Ok(Self::new(&table, &table.parse_applied_plan()?))
    }

    /// Returns those of the former `table` and `plan` beside `path`. It loads their controller, unless that is the present `program`.
    pub(crate) fn load_former(
        (table, plan): (&RootTable, &Plan),
        path: &Path,
        program: &Program,
        registry: &Registry,
    ) -> Self {
        let former = Self::new(table, plan).with_defaults_of(program);
        // The former library may have left this host.
        let registration = former.defaults.is_none().then(|| super::load_registration(table, path, registry).ok());
        registration.flatten().into_iter().fold(former, |former, it| former.with_defaults_of(&it.program))
    }

    /// Takes the parameters and the value names of `program`, if that is the file's controller.
    fn with_defaults_of(self, program: &Program) -> Self {
        if program.get_identity() != self.controller {
            return self;
        }
        let (value_names, declarations) = (program.get_value_names().clone(), program.get_parameters().to_vec());
        Self { defaults: Some(program.list_defaults()), value_names, declarations, ..self }
    }

    /// Returns the stated values of `loop_id` that equal their defaults. If those are unknown, any value may.
    pub fn list_stated_defaults(&self, loop_id: LoopId) -> ParameterValues {
        let stated = self.by_loop.get(&loop_id).cloned().unwrap_or_default();
        self.defaults.as_ref().map_or(stated.clone(), |defaults| partition_by_defaults(&stated, defaults).1)
    }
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
