//! Recorded grid frequency and voltage, read from CSV, for a plant to follow.

mod columns;
mod nominal_values;
mod options;
mod series;
mod table;
mod time_axis;
mod time_unit;
mod timestamps;

use std::path::{Path, PathBuf};

use columns::{Columns, count_known_names};
use nominal_values::{find_nominal_frequency, find_nominal_voltage};
pub use options::{GapPolicy, MissingValue, TimeUnit, TraceOptions};
use series::{Series, compute_median_interval};
use table::Table;
use time_axis::TimeAxis;

/// The event kind that a plant registers if it can follow a trace.
pub const TRACE_EVENT_KIND: &str = "trace";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("trace {}: {reason}", path.display())]
pub struct TraceError {
    pub path: PathBuf,
    pub reason: String,
}

/// Frequency, voltage or both against time.
///
/// Values between samples are interpolated linearly, also across rows without a number. Within a gap of more than 10
/// median sample intervals they are NaN, like the readings of a failed sensor, unless the [`GapPolicy`] is to
/// interpolate. After the end they keep the last value.
#[derive(Clone, Debug, PartialEq)]
pub struct Trace {
    frequency: Option<Series>,
    /// None, one or three phases.
    voltages: Vec<Series>,
    nominal_frequency_hz: Option<f64>,
    nominal_voltage: f64,
    start_s: f64,
    duration_s: f64,
    description: String,
}

impl Trace {
    pub fn read_file(path: &Path, options: &TraceOptions) -> Result<Self, TraceError> {
        let bytes = std::fs::read(path).map_err(|error| error.to_string());
        bytes
            .and_then(|bytes| Self::parse(&bytes, path, options))
            .map_err(|reason| TraceError { path: path.to_owned(), reason })
    }

    fn parse(bytes: &[u8], path: &Path, options: &TraceOptions) -> Result<Self, String> {
        options.validate_keys()?;
        let table = read_table(&encoding_rs::UTF_8.decode(bytes).0, options)?;
        let columns = Columns::select(&table.names, options);
        let columns = columns.map_err(|reason| format!("line {}: {reason}", table.header_line))?;
        table.validate_decimal_mark(&columns.get_indexes())?;
        let TimeAxis { times_s, description: time_description } = TimeAxis::read(&table, &columns.time, options)?;
        let (start_s, duration_s) = (options.start_s, times_s[times_s.len() - 1]);
        if !(0.0..duration_s).contains(&start_s) {
            return Err(format!("start_s is {start_s}, but the trace lasts {duration_s} s"));
        }
        let read_series = |&column: &usize| Series::read(&table, column, &times_s, options);
        let frequency = columns.frequency.as_ref().map(read_series).transpose()?;
        let voltages = columns.voltages.iter().map(read_series).collect::<Result<Vec<_>, _>>()?;

        let [shown_duration_s, interval_s] =
            [duration_s, compute_median_interval(&times_s)].map(|time_s| time_s as f32);
        let mut lines = vec![
            format!("Trace {}: {} rows, {shown_duration_s} s, one per {interval_s} s", path.display(), times_s.len()),
            format!("  time       {time_description}"),
        ];
        let (mut nominal_frequency_hz, mut nominal_voltage) = (None, 1.0);
        if let Some(series) = &frequency {
            let nominal_hz = nominal_frequency_hz.insert(find_nominal_frequency(&table, series)?);
            let (name, values) = (&table.names[series.column], series.describe_values(1.0, "Hz"));
            lines.push(format!("  frequency  {name:?}: {values}; nominal {nominal_hz} Hz"));
        }
        if !voltages.is_empty() {
            let (nominal, origin) = find_nominal_voltage(&table, &voltages, options.nominal_voltage)?;
            nominal_voltage = nominal;
            lines.extend(voltages.iter().map(|series| {
                let (name, values) = (&table.names[series.column], series.describe_values(nominal, "pu"));
                format!("  voltage    {name:?}: {values}; {origin}")
            }));
        } else if options.nominal_voltage.is_some() {
            return Err("nominal_voltage is set, but no voltage column is selected; set voltage_columns".into());
        }
        let indexes = columns.get_indexes();
        let ignored =
            table.names.iter().enumerate().filter(|(index, name)| !indexes.contains(index) && !name.is_empty());
        let ignored: Vec<_> = ignored.map(|(_, name)| format!("{name:?}")).collect();
        if !ignored.is_empty() {
            lines.push(format!("  ignored    {}", ignored.join(", ")));
        }
        let description = lines.join("\n");
        Ok(Self { frequency, voltages, nominal_frequency_hz, nominal_voltage, start_s, duration_s, description })
    }

    /// Returns several lines for the user: the file, its duration, and the columns and units that were read.
    pub fn get_description(&self) -> &str {
        &self.description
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

fn read_table(text: &str, options: &TraceOptions) -> Result<Table, String> {
    if text.lines().next().is_some_and(|line| line.contains('\0')) {
        return Err("line 1 contains a NUL byte, expected CSV in UTF-8, or in UTF-16 with a byte order mark".into());
    }
    let find_table = |known_count| Table::find_in_text(text, |names| count_known_names(names, options) >= known_count);
    let table = find_table(2).or_else(|| options.sample_interval_s.and_then(|_| find_table(1))).ok_or_else(|| {
        let first_line: String = text.lines().next().unwrap_or_default().chars().take(200).collect();
        format!(
            "no row names a time column and a frequency or voltage column (line 1 is {first_line:?}); \
             add a header or set time_column, sample_interval_s, frequency_column or voltage_columns"
        )
    })?;
    table.validate_shape()?;
    Ok(table)
}
