//! Loads a configuration without its `controller_library`, so that a broken file blocks no operator command.

use super::{Configuration, RootTable, read_text};
use anyhow::{Result, ensure};
use quorumloop_controller::{Channel, Controller, Description, Input, NoisePlant, Registry, Setpoint, Source};
use std::collections::BTreeSet;
use std::path::Path;

/// Has the name and the sources that a configuration gives, and no command fields.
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
    /// Like [`read_file_for_operator`](Self::read_file_for_operator), but does not load the `controller_library`, and
    /// ignores the tables that only the controller can validate. No node can run with the result.
    pub fn read_file_without_library(path: &Path) -> Result<Self> {
        let text = read_text(path)?;
        let mut table = RootTable::parse_text(&text)?;
        (table.ride_through, table.flight_recorder) = Default::default();
        ensure!(table.controller_library.is_some(), "{} has no controller_library", path.display());
        super::placement::check_site_names(&table)?;
        let sensors = table.site.iter().flat_map(|site| &site.sensor);
        let mut source_names = BTreeSet::from_iter(sensors.flat_map(|sensor| sensor.sources.iter().flatten()));
        source_names.extend(source_names.is_empty().then_some(&table.controller));
        let description = Description {
            name: table.controller.clone(),
            channels: vec![Channel::new("unknown", "")],
            sources: source_names.into_iter().map(|name| Source::new(name, [0])).collect(),
            setpoints: vec![Setpoint::new("unknown", "", 0.0)],
            ..Description::default()
        };
        let mut registry = Registry::default();
        registry.register(Placeholder(description), NoisePlant::new, &[])?;
        let mut registration = registry.get(&table.controller)?.clone();
        registration.program = registration.program.with_fingerprint(0);
        Self::convert_table(table, &text, path, &registration)
    }
}
