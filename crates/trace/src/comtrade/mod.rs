//! A COMTRADE record (IEEE C37.111 of 1991, 1999 or 2013) as the source of a trace.

mod configuration;
mod data;
mod parts;

use configuration::Configuration;
use data::{Data, FIRST_CHANNEL_FIELD, SAMPLE_NUMBER_FIELD, TIMESTAMP_FIELD};
pub use parts::Parts;

use super::columns::{GridColumns, find_by_name, find_configured_voltages};
use super::series::Series;
use super::source::Source;
use super::text::decode_text;
use super::{GapPolicy, MissingValue, TraceOptions, TransformerSide};

/// The phase fields of three line-to-neutral voltages, or what follows `U` or `V` at the end of their names.
const PHASE_LABELS: [[&str; 3]; 5] =
    [["A", "B", "C"], ["AN", "BN", "CN"], ["L1", "L2", "L3"], ["1", "2", "3"], ["R", "S", "T"]];

pub struct Record {
    configuration: Configuration,
    data: Data,
    times_s: Vec<f64>,
}

impl Record {
    pub fn parse(parts: &Parts) -> Result<Self, String> {
        let configuration = Configuration::parse(&decode_text(&parts.configuration))?;
        let data = Data::new(&parts.data, &configuration)?;
        let times_s = read_times(&configuration, &data)?;
        Ok(Self { configuration, data, times_s })
    }

    /// `units` are in lowercase.
    fn find_by_unit(&self, units: &[&str]) -> Vec<usize> {
        (0..self.get_names().len()).filter(|&column| units.contains(&&*self.get_unit(column).to_lowercase())).collect()
    }

    /// Returns the three phases among `voltage_columns`, if there is exactly one set.
    fn find_phase_voltages(&self, voltage_columns: &[usize]) -> Option<Vec<usize>> {
        let find_phase = |phase: &&str| {
            let mut columns = voltage_columns.iter().copied().filter(|&column| {
                let name = self.get_names()[column].to_uppercase();
                self.configuration.analog_channels[column].phase == *phase
                    || name.strip_suffix(phase).is_some_and(|prefix| prefix.ends_with(['U', 'V']))
            });
            columns.next().filter(|_| columns.next().is_none())
        };
        PHASE_LABELS.iter().find_map(|phases| phases.iter().map(find_phase).collect())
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

    fn is_status(&self, column: usize) -> bool {
        column >= self.configuration.analog_channels.len()
    }

    fn read_series(&self, column: usize, options: &TraceOptions) -> Result<Series, String> {
        let mut values = self.data.read_field(FIRST_CHANNEL_FIELD + column, &self.configuration)?;
        let mut skew_s = 0.0;
        if let Some(channel) = self.configuration.analog_channels.get(column) {
            let factor = self.compute_side_factor(column, options.transformer_side)?;
            values.iter_mut().for_each(|value| *value = (channel.multiplier * *value + channel.offset) * factor);
            skew_s = channel.skew_s;
        }
        for marker in &options.missing_values {
            let MissingValue::Number(marker) = *marker else { continue };
            // Error messages show values with this precision.
            values.iter_mut().filter(|value| **value as f32 == marker as f32).for_each(|value| *value = f64::NAN);
        }
        let times_s = Vec::from_iter(self.times_s.iter().map(|time_s| time_s + skew_s));
        let series = Series::new(self, column, &times_s, &values)?;
        let is_interpolated = options.gaps == Some(GapPolicy::Interpolate);
        Ok(if is_interpolated { series.bridge_missing_samples(f64::INFINITY) } else { series })
    }

    fn select_grid_columns(&self, options: &TraceOptions) -> Result<GridColumns, String> {
        let names = self.get_names();
        let (frequencies, all_voltages) = (self.find_by_unit(&["hz"]), self.find_by_unit(&["v", "kv"]));
        let frequency = match (&options.frequency_column, &frequencies[..]) {
            (Some(name), _) => Some(find_by_name(names, "frequency_column", name)?),
            (None, [] | [_]) => frequencies.first().copied(),
            _ => return Err(format!("{} channels are in Hz; set frequency_column", frequencies.len())),
        };
        let voltages = match &options.voltage_columns {
            Some(configured) => Some(find_configured_voltages(names, configured)?),
            None if all_voltages.is_empty() => Some(Vec::new()),
            None => self.find_phase_voltages(&all_voltages),
        };
        let voltages = voltages.filter(|voltages| frequency.is_some() || !voltages.is_empty()).ok_or_else(|| {
            format!(
                "the record does not have exactly one set of three phase voltages; set voltage_columns, or feed the \
                 controller's channels with the key channels. The record's channels are {names:?}"
            )
        })?;
        Ok(GridColumns { frequency, voltages })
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
    let has_rates = !configuration.sample_rates.is_empty();
    let (field, name) = if has_rates { (SAMPLE_NUMBER_FIELD, "sample number") } else { (TIMESTAMP_FIELD, "timestamp") };
    let values = data.read_field(field, configuration)?;
    let compute_time_s = |value: f64| match has_rates {
        true => configuration.compute_sample_time_s(value),
        false => value * configuration.timestamp_unit_s,
    };
    let times_s = Vec::from_iter(values.iter().map(|&value| compute_time_s(value) - compute_time_s(values[0])));
    match times_s.array_windows().position(|[earlier, later]| !(later > earlier && later.is_finite())) {
        None => Ok(times_s),
        Some(index) => Err(format!(
            "sample {} has the {name} {} after {}, expected increasing times; check that the data belongs to the \
             configuration",
            index + 2,
            values[index + 1],
            values[index]
        )),
    }
}
