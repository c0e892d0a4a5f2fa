//! Validates the `[[event]]` tables of a scenario file, and reads their traces.

use crate::ranges::Checked;
use crate::{Event, Scenario};
use quorumloop_controller::{Description, GridTrace, Registry, TRACE_EVENT_KIND};
use quorumloop_trace::{FeedOptions, GapPolicy, MissingValue, TimeUnit, TraceFile, TraceOptions, TransformerSide};
use quorumloop_wire::LoopId;
use serde::Deserialize;
use std::collections::BTreeMap;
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
    time_unit: Option<TimeUnit>,
    sample_interval_s: Option<f64>,
    gaps: Option<GapPolicy>,
    frequency_column: Option<String>,
    voltage_columns: Option<Vec<String>>,
    nominal_voltage: Option<f64>,
    #[serde(default)]
    missing_values: Vec<MissingValue>,
    #[serde(default)]
    start_s: f64,
    channels: Option<BTreeMap<String, FeedOptions>>,
    transformer_side: Option<TransformerSide>,
    decimal_mark: Option<char>,
}

impl Scenario {
    pub(crate) fn convert_event(&self, table: EventTable, reads_trace: bool) -> Checked<Event> {
        let kind = table.kind;
        let event_kinds = &self.registration.event_kinds;
        if kind != TRACE_EVENT_KIND && !event_kinds.contains(&kind) {
            let other_kinds = event_kinds.iter().map(String::as_str).filter(|&kind| kind != TRACE_EVENT_KIND);
            let event_kinds = Vec::from_iter(other_kinds.chain([TRACE_EVENT_KIND]));
            return Err(format!("kind = {kind:?} is unknown: expected one of {event_kinds:?}"));
        }
        let options = TraceOptions {
            time_column: table.time_column,
            time_format: table.time_format,
            time_unit: table.time_unit,
            sample_interval_s: table.sample_interval_s,
            gaps: table.gaps,
            frequency_column: table.frequency_column,
            voltage_columns: table.voltage_columns,
            nominal_voltage: table.nominal_voltage,
            missing_values: table.missing_values,
            start_s: table.start_s,
            channels: table.channels,
            transformer_side: table.transformer_side,
            decimal_mark: table.decimal_mark,
        };
        let trace = if kind == TRACE_EVENT_KIND {
            let path = self.directory.join(table.file.ok_or("the key file is missing")?);
            let trace =
                reads_trace.then(|| TraceFile::read_for_controller(&path, &options, &self.registration).map(Arc::new));
            trace.transpose().map_err(|error| error.to_string())?
        } else if table.file.is_some() || options != TraceOptions::default() {
            return Err(format!("the key file and its options apply to kind = {TRACE_EVENT_KIND:?}, not to {kind:?}"));
        } else {
            None
        };
        Ok(Event { at: self.convert_start(table.at_ms)?, kind, loops: self.convert_loops(table.loops)?, trace })
    }

    /// Returns one text per trace: what was read from its file, and which part of it the run replays.
    pub fn describe_traces(&self) -> impl Iterator<Item = String> {
        self.events.iter().filter_map(|event| {
            let trace = event.trace.as_ref()?;
            let (start_s, end_s) = (event.at as f64 / 1e9, self.duration as f64 / 1e9);
            let trace_end_s = start_s + trace.get_duration_s();
            let remainder = if trace_end_s < end_s { ", and then its last row" } else { "" };
            let [start_s, end_s] = [start_s, trace_end_s.min(end_s)].map(|time_s| time_s as f32);
            let (description, controller) = (trace.get_description(), &self.controller);
            Some(format!(
                "{description}\n  replayed   from {start_s} to {end_s} s of the run{remainder}, with {controller}"
            ))
        })
    }

    /// Replaces the controller with its variant for the nominal frequency of the traces, if it has one.
    pub(crate) fn select_grid_profile(&mut self, registry: &Registry) -> Checked<()> {
        let traces = self.events.iter().filter_map(|event| event.trace.as_ref()?.get_nominal_frequency_hz());
        let frequencies_hz: Vec<f64> = traces.collect();
        let Some(&frequency_hz) = frequencies_hz.first() else { return Ok(()) };
        if let Some(other_hz) = frequencies_hz.iter().find(|&&other_hz| other_hz != frequency_hz) {
            return Err(format!("one trace is from a {frequency_hz} Hz grid and another from a {other_hz} Hz grid"));
        }
        if let Some(variant) = registry.find_frequency_variant(&self.controller, frequency_hz) {
            let Description { name, channels, .. } = variant.program.get_description();
            let has_feeds = self.events.iter().any(|event| event.trace.as_deref().is_some_and(TraceFile::has_channels));
            if has_feeds && *channels != self.registration.program.get_description().channels {
                return Err(format!("the trace is from a {frequency_hz} Hz grid; set controller = {name:?}"));
            }
            self.controller.clone_from(name);
            self.registration = variant.clone();
        } else if let Some(variant_hz) = find_variant_frequency_hz(&self.controller).filter(|&hz| hz != frequency_hz) {
            let name = &self.controller;
            return Err(format!(
                "the trace is from a {frequency_hz} Hz grid, but controller = {name:?} is for {variant_hz} Hz"
            ));
        }
        Ok(())
    }
}

/// The frequency in a name like `droop-50hz`.
fn find_variant_frequency_hz(controller: &str) -> Option<f64> {
    controller.strip_suffix("hz")?.rsplit_once('-')?.1.parse().ok()
}
