//! The keys of a `trace` event.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer};

/// How to read a trace file. Without a key, only what the file states unambiguously is accepted.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct TraceOptions {
    /// The name of the column with the times. By default it is the one with a known name.
    pub time_column: Option<String>,
    /// A `strftime` format, for timestamps that are ambiguous or unusual.
    pub time_format: Option<String>,
    /// The unit of a numeric time column.
    pub time_unit: Option<TimeUnit>,
    /// The rows are evenly spaced by this interval, and no time column is read.
    pub sample_interval_s: Option<f64>,
    /// The meaning of a jump in the time column.
    pub gaps: Option<GapPolicy>,
    /// The name of the column with the grid's frequency. An empty name ignores the file's frequency.
    pub frequency_column: Option<String>,
    /// One column, one per phase, or two line-to-line waveforms. An empty list ignores the file's voltage.
    pub voltage_columns: Option<Vec<String>>,
    /// The value that means 1 pu, in the unit of the voltage columns.
    pub nominal_voltage: Option<f64>,
    /// Further texts or numbers that mark a cell without a sample.
    pub missing_values: Vec<MissingValue>,
    /// `.` or `,`. The other one may then separate thousands.
    pub decimal_mark: Option<char>,
    /// Seconds after the first row at which the replay starts.
    pub start_s: f64,
    /// The controller's channels that the trace feeds, by name.
    pub channels: Option<BTreeMap<String, FeedOptions>>,
    /// Converts the values of a COMTRADE record to this side of their transformers.
    pub transformer_side: Option<TransformerSide>,
}

/// Where one channel's readings come from. In a file, a string stands for a table with only `column`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct FeedOptions {
    /// The name of the column, or of the COMTRADE channel.
    pub column: String,
    /// By default, a status channel of a COMTRADE record is held and any other column is linear.
    pub sampling: Option<Sampling>,
    /// The reading is the column's value times `scale`, plus `offset`.
    pub scale: Option<f64>,
    /// Added to each value after it has been scaled.
    #[serde(default)]
    pub offset: f64,
}

impl FeedOptions {
    /// Feeds a channel from `column`, with the default options.
    pub fn new(column: &str) -> Self {
        Self { column: column.to_owned(), sampling: None, scale: None, offset: 0.0 }
    }
}

/// An untagged enum would not name an unknown key in its error.
impl<'de> Deserialize<'de> for FeedOptions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct FeedVisitor;
        impl<'de> Visitor<'de> for FeedVisitor {
            type Value = FeedOptions;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("the name of a column, or a table with the key column")
            }

            fn visit_str<E: Error>(self, column: &str) -> Result<FeedOptions, E> {
                Ok(FeedOptions::new(column))
            }

            fn visit_map<M: MapAccess<'de>>(self, map: M) -> Result<FeedOptions, M::Error> {
                FeedOptions::deserialize(MapAccessDeserializer::new(map))
            }
        }
        deserializer.deserialize_any(FeedVisitor)
    }
}

/// How a column becomes one reading per period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sampling {
    /// Interpolated between the two nearest samples.
    Linear,
    /// The latest sample, for states and bit fields.
    Hold,
    /// The root mean square over the latest cycle of the line frequency.
    Rms,
}

/// The side of an instrument transformer to which values refer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum TransformerSide {
    /// The values of the power system.
    Primary,
    /// The values at the instrument's terminals.
    Secondary,
}

/// The unit of a numeric time column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub enum TimeUnit {
    /// 86,400 s.
    #[serde(rename = "days")]
    Days,
    /// 3,600 s.
    #[serde(rename = "h")]
    Hours,
    /// 60 s.
    #[serde(rename = "min")]
    Minutes,
    /// 1 s.
    #[serde(rename = "s")]
    Seconds,
    /// 0.001 s.
    #[serde(rename = "ms")]
    Milliseconds,
    /// 1e-6 s.
    #[serde(rename = "us")]
    Microseconds,
    /// 1e-9 s.
    #[serde(rename = "ns")]
    Nanoseconds,
}

/// What a trace gives where samples are missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GapPolicy {
    /// The readings within a gap are NaN, like those of a failed sensor.
    Invalid,
    /// Values are interpolated linearly across the gap.
    Interpolate,
}

/// A cell that marks a missing sample.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(untagged, expecting = "expected a number or a string")]
pub enum MissingValue {
    /// Matches a cell with this numeric value.
    Number(f64),
    /// Matches a cell with this text.
    Text(String),
}

impl TraceOptions {
    pub(super) fn has_grid_key(&self) -> bool {
        let has_voltages = self.voltage_columns.as_ref().is_some_and(|names| !names.is_empty());
        self.frequency_column.as_ref().is_some_and(|name| !name.is_empty())
            || has_voltages
            || self.nominal_voltage.is_some()
    }

    pub(super) fn validate_keys(&self, is_comtrade: bool) -> Result<(), String> {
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
        if is_comtrade && (has_time_key || self.sample_interval_s.is_some()) {
            return Err(
                "time_column, time_format, time_unit and sample_interval_s do not apply to a COMTRADE record".into()
            );
        }
        match self.decimal_mark {
            Some(_) if is_comtrade => return Err("decimal_mark does not apply to a COMTRADE record".into()),
            None | Some('.' | ',') => {}
            Some(mark) => return Err(format!("decimal_mark is \"{mark}\", expected \".\" or \",\"")),
        }
        if !is_comtrade && self.transformer_side.is_some() {
            return Err("transformer_side applies to a COMTRADE record, but this is a CSV file".into());
        }
        Ok(())
    }
}
