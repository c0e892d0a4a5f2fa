//! The grid frequency and voltage that a plant follows.

use super::TraceOptions;
use super::columns::{find_by_name, list_names};
use super::nominal_values::{NOMINAL_FREQUENCIES_HZ, find_nominal_frequency, find_nominal_voltage};
use super::series::Series;
use super::source::{ColumnMatch, Source};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Grid {
    pub frequency: Option<Series>,
    /// RMS values of none, one or three phases.
    pub voltages: Vec<Series>,
    pub nominal_frequency_hz: Option<f64>,
    pub nominal_voltage: f64,
}

impl Grid {
    /// Adds what was read to `lines`.
    pub fn from_source(
        source: &dyn Source,
        time_columns: &[usize],
        options: &TraceOptions,
        lines: &mut Vec<String>,
    ) -> Result<Self, String> {
        let ([frequencies, voltages], names) = (select_columns(source, time_columns, options)?, source.get_names());
        let line_frequency_hz = source.get_line_frequency_hz();
        let mut grid = Self {
            frequency: frequencies.first().map(|&column| source.read_series(column, options)).transpose()?,
            nominal_frequency_hz: line_frequency_hz
                .filter(|frequency_hz| NOMINAL_FREQUENCIES_HZ.contains(frequency_hz)),
            ..Self::default()
        };
        if let Some(series) = &grid.frequency {
            let nominal_hz = grid.nominal_frequency_hz.insert(find_nominal_frequency(source, series)?);
            let (name, values) = (&names[series.column], series.describe_values(1.0, "Hz"));
            lines.push(format!("  frequency  {name:?}: {values}; nominal {nominal_hz} Hz"));
        }
        grid.voltages = voltages.iter().map(|&column| source.read_series(column, options)).collect::<Result<_, _>>()?;
        let mut form = "";
        if let Some(frequency_hz) = line_frequency_hz.filter(|_| grid.voltages.iter().any(is_waveform)) {
            if let [first, second] = &grid.voltages[..] {
                grid.voltages.push(first.compute_third_waveform(second, frequency_hz));
            }
            let rms_values = grid.voltages.into_iter().map(|series| series.compute_rms(frequency_hz));
            (grid.voltages, form) = (rms_values.collect::<Result<_, _>>()?, " as RMS");
        }
        if grid.voltages.len() == 2 {
            return Err(format!(
                "{:?} are RMS values, from which the third voltage cannot be computed; set voltage_columns to one or \
                 three columns",
                list_names(names, &voltages)
            ));
        }
        if !grid.voltages.is_empty() {
            let (nominal, origin) = find_nominal_voltage(source, &grid.voltages, options.nominal_voltage)?;
            grid.nominal_voltage = nominal;
            let mut labels = Vec::from_iter(voltages.iter().map(|&column| format!("{:?}", names[column])));
            labels.push("the third, computed from these".into());
            lines.extend(grid.voltages.iter().zip(labels).map(|(series, label)| {
                format!("  voltage    {label}{form}: {}; {origin}", series.describe_values(nominal, "pu"))
            }));
        } else if options.nominal_voltage.is_some() {
            return Err("nominal_voltage is set, but no voltage column is selected; set voltage_columns".into());
        }
        Ok(grid)
    }

    pub fn get_columns(&self) -> impl Iterator<Item = usize> {
        self.frequency.iter().chain(&self.voltages).map(|series| series.column)
    }
}

/// Returns the column of the frequency, if any, and those of the voltages.
fn select_columns(
    source: &dyn Source,
    time_columns: &[usize],
    options: &TraceOptions,
) -> Result<[Vec<usize>; 2], String> {
    let (names, mut problems) = (source.get_names(), Vec::new());
    let mut take_known = |ColumnMatch { known, candidates }, quantity: &str, advice: &str| {
        if known.is_empty() && !candidates.is_empty() {
            let numbers = Vec::from_iter(candidates.iter().map(|column| format!("#{}", column + 1))).join(", ");
            let candidates = list_names(names, &candidates);
            problems.push(format!(
                "the names of {numbers}, {candidates:?}, do not identify the grid's {quantity}; set {advice}"
            ));
        }
        known
    };
    let frequencies = match options.frequency_column.as_deref() {
        None => take_known(source.match_frequency(), "frequency", "frequency_column to a name, or to \"\" for none"),
        Some("") => Vec::new(),
        Some(name) => vec![find_by_name(names, "frequency_column", name)?],
    };
    let voltages = match options.voltage_columns.as_deref() {
        None => take_known(source.match_voltages(), "voltage", "voltage_columns to a list of names, or to [] for none"),
        Some(keys @ [_, _, _, _, ..]) => {
            return Err(format!("voltage_columns has {} names, expected at most 3", keys.len()));
        }
        Some(keys) => keys.iter().map(|key| find_by_name(names, "voltage_columns", key)).collect::<Result<_, _>>()?,
    };
    if !problems.is_empty() {
        return Err(problems.join(". Also, "));
    }
    if frequencies.is_empty() && voltages.is_empty() {
        return Err(format!(
            "none of {names:?} is a known name of a frequency or a voltage; set frequency_column, voltage_columns or \
             channels"
        ));
    }
    let columns = [time_columns, &frequencies, &voltages].concat();
    match (1..columns.len()).find(|&index| columns[..index].contains(&columns[index])) {
        Some(index) => Err(format!(
            "column {:?} is selected twice; check time_column, frequency_column and voltage_columns",
            names[columns[index]]
        )),
        None => Ok([frequencies, voltages]),
    }
}

/// A magnitude is negative only by its noise.
fn is_waveform(series: &Series) -> bool {
    let (lowest, highest) = series.compute_extremes();
    lowest < -0.1 * highest
}
