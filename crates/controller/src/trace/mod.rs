//! Recorded grid frequency and voltage, read from CSV, for a plant to follow.

mod columns;
mod series;
mod table;
mod timestamps;

use std::path::{Path, PathBuf};

use columns::Columns;
use series::Series;
use table::Table;

/// The event kind that a plant registers if it can follow a trace.
pub const TRACE_EVENT_KIND: &str = "trace";

const NOMINAL_FREQUENCIES_HZ: [f64; 2] = [50.0, 60.0];
/// A trace is assumed to start within this distance of its nominal frequency.
const NOMINAL_FREQUENCY_TOLERANCE_HZ: f64 = 4.0;

/// How to read a trace file. The defaults detect everything; the field names are also the keys of a `trace` event.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TraceOptions {
    pub time_column: Option<String>,
    /// A `strftime` format, for timestamps that are ambiguous or unusual.
    pub time_format: Option<String>,
    pub frequency_column: Option<String>,
    /// One column, or one per phase. An empty list ignores the file's voltage.
    pub voltage_columns: Option<Vec<String>>,
    /// The value that means 1 pu. By default it is 1 for a trace that starts between 0.5 and 1.5, and otherwise the
    /// level at which the trace starts.
    pub nominal_voltage: Option<f64>,
    /// Seconds after the first row at which the replay starts.
    pub start_s: f64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("trace {}: {reason}", path.display())]
pub struct TraceError {
    pub path: PathBuf,
    pub reason: String,
}

/// Frequency, voltage or both against time.
///
/// Values between samples are interpolated linearly, also across rows without a number. Within a gap of more than 10
/// typical sample intervals they are NaN, like the readings of a failed sensor. After the end they keep the last value.
#[derive(Clone, Debug, PartialEq)]
pub struct Trace {
    frequency: Option<Series>,
    /// None, one or three phases.
    voltages: Vec<Series>,
    nominal_frequency_hz: Option<f64>,
    nominal_voltage: f64,
    start_s: f64,
    duration_s: f64,
}

impl Trace {
    pub fn read_file(path: &Path, options: &TraceOptions) -> Result<Self, TraceError> {
        let bytes = std::fs::read(path).map_err(|error| error.to_string());
        bytes
            .and_then(|bytes| Self::parse(&bytes, options))
            .map_err(|reason| TraceError { path: path.to_owned(), reason })
    }

    fn parse(bytes: &[u8], options: &TraceOptions) -> Result<Self, String> {
        let table = Table::parse(bytes, |names| columns::is_header(names, options))?;
        let columns = Columns::select(&table.names, options)?;
        let times_s = timestamps::parse_times(&table, &columns.time, options.time_format.as_deref())?;
        let duration_s = times_s[times_s.len() - 1];
        if !(0.0..duration_s).contains(&options.start_s) {
            return Err(format!("start_s is {}, but the trace lasts {duration_s} s", options.start_s));
        }
        let read_series = |&column: &usize| Series::read(&table, column, &times_s);
        let frequency = columns.frequency.as_ref().map(read_series).transpose()?;
        let voltages = columns.voltages.iter().map(read_series).collect::<Result<Vec<_>, _>>()?;
        Ok(Self {
            nominal_frequency_hz: frequency.as_ref().map(find_nominal_frequency).transpose()?,
            nominal_voltage: find_nominal_voltage(&voltages, options.nominal_voltage)?,
            frequency,
            voltages,
            start_s: options.start_s,
            duration_s,
        })
    }

    /// Returns 50 or 60, or `None` if the trace has no frequency.
    pub fn get_nominal_frequency_hz(&self) -> Option<f64> {
        self.nominal_frequency_hz
    }

    /// Returns the time from the start of the replay to the last row.
    pub fn get_duration_s(&self) -> f64 {
        self.duration_s - self.start_s
    }

    /// Returns the frequency `time_s` after the start of the replay, if the trace has one.
    pub fn interpolate_frequency_hz(&self, time_s: f64) -> Option<f64> {
        Some(self.frequency.as_ref()?.interpolate(self.start_s + time_s))
    }

    /// Returns the three phase voltages `time_s` after the start of the replay, if the trace has any.
    pub fn interpolate_voltages_pu(&self, time_s: f64) -> Option<[f64; 3]> {
        let interpolate = |series: &Series| series.interpolate(self.start_s + time_s) / self.nominal_voltage;
        match &self.voltages[..] {
            [voltage] => Some([interpolate(voltage); 3]),
            [first, second, third] => Some([first, second, third].map(interpolate)),
            _ => None,
        }
    }
}

fn find_nominal_frequency(frequency: &Series) -> Result<f64, String> {
    let level_hz = frequency.compute_initial_level();
    let is_near = |nominal_hz: &f64| (level_hz - nominal_hz).abs() <= NOMINAL_FREQUENCY_TOLERANCE_HZ;
    let nominal_hz = NOMINAL_FREQUENCIES_HZ.into_iter().find(is_near);
    nominal_hz.ok_or_else(|| format!("the frequency starts at {level_hz}, expected values in Hz near 50 or 60"))
}

fn find_nominal_voltage(voltages: &[Series], configured: Option<f64>) -> Result<f64, String> {
    let level = voltages.iter().map(Series::compute_initial_level).sum::<f64>() / voltages.len() as f64;
    match configured {
        Some(nominal) if nominal > 0.0 && nominal.is_finite() => Ok(nominal),
        Some(nominal) => Err(format!("nominal_voltage is {nominal}, expected a positive number")),
        None if voltages.is_empty() || (0.5..=1.5).contains(&level) => Ok(1.0),
        None if level > 1.5 => Ok(level),
        None => Err(format!("the voltage starts at {level}, so its nominal value is unknown; set nominal_voltage")),
    }
}
