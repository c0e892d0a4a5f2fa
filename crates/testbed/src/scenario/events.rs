//! Validates the `[[event]]` tables of a scenario file, and reads their traces.

use super::file::Checked;
use super::{Event, Scenario};
use quorumloop_controller::{Registry, TRACE_EVENT_KIND, Trace, TraceOptions};
use quorumloop_wire::LoopId;
use serde::Deserialize;
use std::path::PathBuf;
use std::sync::Arc;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EventTable {
    #[serde(default)]
    at_ms: f64,
    kind: String,
    loops: Option<Vec<LoopId>>,
    file: Option<PathBuf>,
    time_column: Option<String>,
    time_format: Option<String>,
    frequency_column: Option<String>,
    voltage_columns: Option<Vec<String>>,
    nominal_voltage: Option<f64>,
    #[serde(default)]
    start_s: f64,
}

impl Scenario {
    pub(super) fn convert_event(&self, table: EventTable, reads_trace: bool) -> Checked<Event> {
        let EventTable {
            kind,
            time_column,
            time_format,
            frequency_column,
            voltage_columns,
            nominal_voltage,
            start_s,
            ..
        } = table;
        let event_kinds = &self.registration.event_kinds;
        if !event_kinds.contains(&kind) {
            return Err(format!("kind = {kind:?} is unknown: expected one of {event_kinds:?}"));
        }
        let options =
            TraceOptions { time_column, time_format, frequency_column, voltage_columns, nominal_voltage, start_s };
        let trace = if kind == TRACE_EVENT_KIND {
            let path = self.directory.join(table.file.ok_or("the key file is missing")?);
            let trace = reads_trace.then(|| Trace::read_file(&path, &options).map(Arc::new));
            trace.transpose().map_err(|error| error.to_string())?
        } else if table.file.is_some() || options != TraceOptions::default() {
            return Err(format!("the key file and its options apply to kind = {TRACE_EVENT_KIND:?}, not to {kind:?}"));
        } else {
            None
        };
        Ok(Event { at: self.convert_start(table.at_ms)?, kind, loops: self.convert_loops(table.loops)?, trace })
    }

    /// Replaces the controller with its variant for the nominal frequency of the traces, if it has one.
    pub(super) fn select_grid_profile(&mut self, registry: &Registry) -> Checked<()> {
        let traces = self.events.iter().filter_map(|event| event.trace.as_ref()?.get_nominal_frequency_hz());
        let frequencies_hz: Vec<f64> = traces.collect();
        let Some(&frequency_hz) = frequencies_hz.first() else { return Ok(()) };
        if let Some(other_hz) = frequencies_hz.iter().find(|&&other_hz| other_hz != frequency_hz) {
            return Err(format!("one trace is from a {frequency_hz} Hz grid and another from a {other_hz} Hz grid"));
        }
        if let Some(variant) = registry.find_frequency_variant(&self.controller, frequency_hz) {
            self.controller.clone_from(&variant.program.get_description().name);
            self.registration = variant.clone();
        }
        Ok(())
    }
}
