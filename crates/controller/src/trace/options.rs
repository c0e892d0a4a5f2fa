//! The keys of a `trace` event.

use serde::Deserialize;

/// How to read a trace file. Without a key, only what the file states unambiguously is accepted.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TraceOptions {
    pub time_column: Option<String>,
    /// A `strftime` format, for timestamps that are ambiguous or unusual.
    pub time_format: Option<String>,
    /// The unit of a numeric time column.
    pub time_unit: Option<TimeUnit>,
    /// The rows are evenly spaced by this interval, and no time column is read.
    pub sample_interval_s: Option<f64>,
    /// The meaning of a jump in the time column.
    pub gaps: Option<GapPolicy>,
    pub frequency_column: Option<String>,
    /// One column, or one per phase. An empty list ignores the file's voltage.
    pub voltage_columns: Option<Vec<String>>,
    /// The value that means 1 pu, in the unit of the voltage columns.
    pub nominal_voltage: Option<f64>,
    /// Further texts or numbers that mark a cell without a sample.
    pub missing_values: Vec<MissingValue>,
    /// Seconds after the first row at which the replay starts.
    pub start_s: f64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum TimeUnit {
    #[serde(rename = "days")]
    Days,
    #[serde(rename = "h")]
    Hours,
    #[serde(rename = "min")]
    Minutes,
    #[serde(rename = "s")]
    Seconds,
    #[serde(rename = "ms")]
    Milliseconds,
    #[serde(rename = "us")]
    Microseconds,
    #[serde(rename = "ns")]
    Nanoseconds,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GapPolicy {
    /// The readings within a gap are NaN, like those of a failed sensor.
    Invalid,
    Interpolate,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(untagged, expecting = "expected a number or a string")]
pub enum MissingValue {
    Number(f64),
    Text(String),
}

impl TraceOptions {
    pub(super) fn validate_keys(&self) -> Result<(), String> {
        for (key, value) in [("sample_interval_s", self.sample_interval_s), ("nominal_voltage", self.nominal_voltage)] {
            if let Some(value) = value.filter(|value| !(value.is_finite() && *value > 0.0)) {
                return Err(format!("{key} is {value}, expected a positive number"));
            }
        }
        if self.time_format.is_some() && self.time_unit.is_some() {
            return Err("time_format and time_unit are both set, expected at most one".into());
        }
        let has_time_key = self.time_column.is_some() || self.time_format.is_some() || self.time_unit.is_some();
        if self.sample_interval_s.is_some() && has_time_key {
            return Err("sample_interval_s excludes time_column, time_format and time_unit".into());
        }
        Ok(())
    }
}
