//! Loads a configuration without its `controller_library`, so that a broken file blocks neither `dispatch` nor `status`.

use super::{Configuration, RootTable, read_text};
use anyhow::{Result, ensure};
use quorumloop_controller::{
    Channel, CommandField, Controller, Description, Input, NoisePlant, Registration, Registry, Setpoint, Source,
    ValueNames,
};
use quorumloop_engine::Cluster;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::path::Path;

/// What a command needs of the controller that the replicas execute.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunningController {
    /// The name in its description.
    pub name: String,
    /// A command's signature covers it.
    pub fingerprint: u64,
    /// In the order of a command's values.
    pub field_names: Vec<String>,
    /// The version in its description.
    #[serde(default)]
    pub version: u32,
    /// In the order of its description.
    #[serde(default)]
    pub source_names: Vec<String>,
    /// What commands and schedules may give in place of numbers.
    #[serde(default)]
    pub value_names: ValueNames,
}

impl RunningController {
    /// Describes the controller of `cluster`.
    pub fn new(cluster: &Cluster) -> Self {
        let description = cluster.program.get_description();
        Self {
            name: description.name.clone(),
            fingerprint: cluster.program.get_fingerprint(),
            field_names: description.command_fields.iter().map(|field| field.name.clone()).collect(),
            version: description.version,
            source_names: description.sources.iter().map(|source| source.name.clone()).collect(),
            value_names: cluster.program.get_value_names().clone(),
        }
    }
}

/// Has only the names and the version of a controller.
struct Placeholder(Description);

impl Controller for Placeholder {
    type State = ();

    fn get_description(&self) -> Description {
        self.0.clone()
    }

    fn get_initial_state(&self, _loop_id: u32) {}

    fn step(&self, _state: &mut (), _input: &Input, _setpoints: &mut [f32]) {}
}

impl Configuration {
    /// Like [`read_file`](Self::read_file), but does not load the `controller_library`, and
    /// ignores the tables that only the controller can validate. No node can run with the result.
    pub fn read_file_without_library(path: &Path) -> Result<Self> {
        let text = read_text(path)?;
        ensure!(
            RootTable::parse_text(&text)?.controller_library.is_some(),
            "{} has no controller_library",
            path.display()
        );
        Self::parse_without_controller(&text, path)
    }

    /// As [`Self::read_file_without_library`], for a file `path` that has `text`.
    #[doc(hidden)]
    pub fn parse_without_controller(text: &str, path: &Path) -> Result<Self> {
        let table = RootTable::parse_text(text)?;
        let sensors = table.site.iter().flat_map(|site| &site.sensor);
        let mut source_names = BTreeSet::from_iter(sensors.flat_map(|sensor| sensor.sources.iter().flatten()));
        source_names.extend(source_names.is_empty().then_some(&table.controller));
        let controller = RunningController {
            name: table.controller.clone(),
            fingerprint: 0,
            field_names: Vec::new(),
            version: 0,
            value_names: ValueNames::default(),
            source_names: source_names.into_iter().cloned().collect(),
        };
        Self::parse_with_placeholder(text, path, controller)
    }

    /// Like [`parse`](Self::parse), with only the names of `controller`. No node can run with the result.
    pub fn parse_with_placeholder(text: &str, path: &Path, controller: RunningController) -> Result<Self> {
        let table = RootTable::parse_text(text)?;
        super::check_site_names(&table)?;
        let description = Description {
            name: controller.name,
            version: controller.version,
            channels: vec![Channel::new("unknown", "")],
            sources: controller.source_names.iter().map(|name| Source::new(name, [0])).collect(),
            setpoints: vec![Setpoint::new("unknown", "", 0.0)],
            command_fields: controller.field_names.iter().map(|name| CommandField::new(name, 0.0..=1.0)).collect(),
        };
        let mut registry = Registry::default();
        registry.register(Placeholder(description), NoisePlant::new, &[])?;
        let mut registration = registry.get(&table.controller)?.clone();
        registration.program = registration.program.with_fingerprint(controller.fingerprint);
        Self::convert_with_placeholder(table, text, path, &registration)
    }

    /// Ignores the tables that only the controller can validate.
    pub(super) fn convert_with_placeholder(
        mut table: RootTable,
        text: &str,
        path: &Path,
        registration: &Registration,
    ) -> Result<Self> {
        (table.ride_through, table.flight_recorder, table.telemetry) = Default::default();
        table.ignores_parameters = true;
        Ok(Self { has_placeholder: true, ..Self::convert_table(table, text, path, registration)? })
    }
}
