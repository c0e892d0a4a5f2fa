//! A COMTRADE record (IEEE C37.111 of 1991, 1999 or 2013) as the source of a trace.

mod configuration;
mod data;
mod parts;

use configuration::{Calibration, Configuration};
use data::{Data, FIRST_CHANNEL_FIELD, MISMATCH_ADVICE, SAMPLE_NUMBER_FIELD, TIMESTAMP_FIELD};
pub use parts::Parts;

use super::known_names::{find_phases, is_frequency, is_phase_voltage};
use super::series::Series;
use super::source::{ColumnMatch, Source};
use super::{GapPolicy, MissingValue, TraceOptions, TransformerSide};
use quorumloop_files::csv_table::decode_text;

/// The fraction of a record's duration by which its timestamps may differ from its sample rates. Recorders add up
/// intervals that they have rounded to a microsecond, and follow the grid's frequency while they declare a fixed rate.
const DURATION_TOLERANCE: f64 = 0.1;
/// Some writers of sample rates give the timestamps in another of the units ns, us and ms than they declare.
const TIMESTAMP_UNIT_FACTORS: [f64; 4] = [1.0, 1e-3, 1e3, 1e6];

pub struct Record {
    configuration: Configuration,
    data: Data,
    times_s: Vec<f64>,
}

impl Record {
    pub fn parse_parts(parts: &Parts) -> Result<Self, String> {
        let configuration = Configuration::parse_text(&decode_text(&parts.configuration))?;
        let data = Data::new(&parts.data, &configuration)?;
        let times_s = read_times(&configuration, &data)?;
        Ok(Self { configuration, data, times_s })
    }

    /// `units` are in lowercase.
    fn find_by_unit(&self, units: &[&str]) -> Vec<usize> {
        (0..self.get_names().len()).filter(|&column| units.contains(&&*self.get_unit(column).to_lowercase())).collect()
    }

    /// Returns the factor from an analog channel's stored values to those on `side` of its transformer.
    fn compute_side_factor(&self, column: usize, side: Option<TransformerSide>) -> Result<f64, String> {
        match (side, self.configuration.analog_channels[column].transformer) {
            (Some(TransformerSide::Primary), Some((ratio, false))) => Ok(ratio),
            (Some(TransformerSide::Secondary), Some((ratio, true))) => Ok(1.0 / ratio),
            (Some(_), None) => Err(format!(
                "transformer_side is set, but the record gives no transformer ratio for {:?}",
                self.get_names()[column]
            )),
            _ => Ok(1.0),
        }
    }
}

impl Source for Record {
    fn get_names(&self) -> &[String] {
        &self.configuration.names
    }

    fn get_unit(&self, column: usize) -> &str {
        self.configuration.analog_channels.get(column).map_or("", |channel| &channel.unit)
    }

    fn get_label(&self, column: usize) -> String {
        format!("channel ({})", self.get_unit(column))
    }

    fn get_times_s(&self) -> &[f64] {
        &self.times_s
    }

    fn get_line_frequency_hz(&self) -> Option<f64> {
        Some(self.configuration.line_frequency_hz).filter(|&frequency_hz| frequency_hz > 0.0)
    }

    fn is_fault_record(&self) -> bool {
        true
    }

    fn is_status(&self, column: usize) -> bool {
        column >= self.configuration.analog_channels.len()
    }

    fn read_series(&self, column: usize, options: &TraceOptions) -> Result<Series, String> {
        let mut values = self.data.read_field(FIRST_CHANNEL_FIELD + column, &self.configuration)?;
        let mut skew_s = 0.0;
        if let Some(channel) = self.configuration.analog_channels.get(column) {
            let factor = self.compute_side_factor(column, options.transformer_side)?;
            let calibration = channel.calibration.clone();
            let Calibration { multiplier, offset, skew_s: channel_skew_s } =
                calibration.map_err(|reason| format!("channel {:?}: {reason}", self.get_names()[column]))?;
            values.iter_mut().for_each(|value| *value = (multiplier * *value + offset) * factor);
            skew_s = channel_skew_s;
        } else if let Some(index) = values.iter().position(|value| !(value.is_nan() || [0.0, 1.0].contains(value))) {
            let cell = self.describe_cell(index, column, values[index]);
            return Err(format!("{cell} is a status, expected 0 or 1; {MISMATCH_ADVICE}"));
        }
        for marker in &options.missing_values {
            let MissingValue::Number(marker) = *marker else { continue };
            // Error messages show values with this precision.
            values.iter_mut().filter(|value| **value as f32 == marker as f32).for_each(|value| *value = f64::NAN);
        }
        let times_s = Vec::from_iter(self.times_s.iter().map(|time_s| time_s + skew_s));
        let series = Series::new(self.get_names(), column, &times_s, &values)?;
        let is_interpolated = options.gaps == Some(GapPolicy::Interpolate);
        Ok(if is_interpolated { series.bridge_missing_samples(f64::INFINITY) } else { series })
    }

    fn match_frequency(&self) -> ColumnMatch {
        let candidates = self.find_by_unit(&["hz"]);
        let known =
            Vec::from_iter(candidates.iter().copied().filter(|&column| is_frequency(&self.get_names()[column])));
        ColumnMatch { known: if known.len() == 1 { known } else { Vec::new() }, candidates }
    }

    fn match_voltages(&self) -> ColumnMatch {
        let candidates = self.find_by_unit(&["v", "kv"]);
        let has_phase_field = |column: usize, phase: &str| self.configuration.analog_channels[column].phase == phase;
        let known = find_phases(&candidates, has_phase_field)
            .or_else(|| find_phases(&candidates, |column, phase| is_phase_voltage(&self.get_names()[column], phase)));
        ColumnMatch { known: known.unwrap_or_default(), candidates }
    }

    fn describe_times(&self) -> String {
        let Configuration { revision, format, sample_rates, .. } = &self.configuration;
        let rates = Vec::from_iter(sample_rates.iter().map(|rate| format!("{} Hz", rate.rate_hz)));
        let origin = if rates.is_empty() { "the timestamps".into() } else { rates.join(", then ") };
        format!("from {origin}; COMTRADE {revision}, {}", format!("{format:?}").to_uppercase())
    }

    fn describe_cell(&self, row_index: usize, column: usize, value: f64) -> String {
        format!("sample {}: {} in channel {:?}", row_index + 1, value as f32, self.get_names()[column])
    }
}

/// Returns the time of each row after the first.
fn read_times(configuration: &Configuration, data: &Data) -> Result<Vec<f64>, String> {
    let numbers = data.read_field(SAMPLE_NUMBER_FIELD, configuration)?;
    let first_number = usize::from(numbers[0] != 0.0);
    if let Some(index) = (0..numbers.len()).find(|&index| numbers[index] != (first_number + index) as f64) {
        let (row_number, number, expected) = (index + 1, numbers[index], first_number + index);
        return Err(format!(
            "sample {row_number} has the sample number {number}, expected {expected}; {MISMATCH_ADVICE}"
        ));
    }
    let timestamps = data.read_field(TIMESTAMP_FIELD, configuration)?;
    let stamped_s =
        Vec::from_iter(timestamps.iter().map(|value| (value - timestamps[0]) * configuration.timestamp_unit_s));
    if configuration.sample_rates.is_empty() {
        return find_disorder(&stamped_s).map_or(Ok(stamped_s), |index| {
            let (row_number, earlier, later) = (index + 2, timestamps[index], timestamps[index + 1]);
            Err(format!(
                "sample {row_number} has the timestamp {later} after {earlier}, expected increasing times; {MISMATCH_ADVICE}"
            ))
        });
    }
    let start_s = configuration.compute_sample_time_s(numbers[0]);
    let times_s = Vec::from_iter(numbers.iter().map(|&number| configuration.compute_sample_time_s(number) - start_s));
    if let Some(index) = find_disorder(&times_s) {
        return Err(format!("the sample rates give sample {} the time {} s", index + 2, times_s[index + 1]));
    }
    // Timestamps are optional beside sample rates, so those that do not increase are placeholders. Where the rate
    // changes, recorders differ in which of the two applies to the interval.
    let [duration_s, stamped_duration_s] = [&times_s, &stamped_s].map(|times_s| times_s[times_s.len() - 1]);
    let intervals_s: f64 = configuration.sample_rates.iter().map(|rate| 1.0 / rate.rate_hz).sum();
    let is_proportional = |factor: &f64| (factor * stamped_duration_s / duration_s - 1.0).abs() <= DURATION_TOLERANCE;
    let is_consistent =
        (duration_s - stamped_duration_s).abs() <= intervals_s || TIMESTAMP_UNIT_FACTORS.iter().any(is_proportional);
    if !is_consistent && find_disorder(&stamped_s).is_none() {
        return Err(format!(
            "the data lasts {} s by its timestamps, but {} s by the sample rates; in the configuration, set the sample \
             rate to 0 to use the timestamps, or the time multiplier to 0 to use the rates",
            stamped_duration_s as f32, duration_s as f32
        ));
    }
    Ok(times_s)
}

/// Returns the index of the first time that is not followed by a later, finite one.
fn find_disorder(times_s: &[f64]) -> Option<usize> {
    times_s.array_windows().position(|[earlier, later]| !(later > earlier && later.is_finite()))
}
