//! The grid frequency and voltage that a plant follows.

use super::TraceOptions;
use super::nominal_values::{NOMINAL_FREQUENCIES_HZ, find_nominal_frequency, find_nominal_voltage};
use super::series::Series;
use super::source::Source;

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
    pub fn read(source: &dyn Source, options: &TraceOptions, lines: &mut Vec<String>) -> Result<Self, String> {
        let (columns, names) = (source.select_grid_columns(options)?, source.get_names());
        let line_frequency_hz = source.get_line_frequency_hz();
        let mut grid = Self {
            frequency: columns.frequency.map(|column| source.read_series(column, options)).transpose()?,
            nominal_frequency_hz: line_frequency_hz
                .filter(|frequency_hz| NOMINAL_FREQUENCIES_HZ.contains(frequency_hz)),
            ..Self::default()
        };
        if let Some(series) = &grid.frequency {
            let nominal_hz = grid.nominal_frequency_hz.insert(find_nominal_frequency(source, series)?);
            let (name, values) = (&names[series.column], series.describe_values(1.0, "Hz"));
            lines.push(format!("  frequency  {name:?}: {values}; nominal {nominal_hz} Hz"));
        }
        let voltages = columns.voltages.iter().map(|&column| source.read_series(column, options));
        grid.voltages = voltages.collect::<Result<_, _>>()?;
        let mut form = "";
        if let Some(frequency_hz) = line_frequency_hz.filter(|_| grid.voltages.iter().any(is_waveform)) {
            let rms_values = grid.voltages.into_iter().map(|series| series.compute_rms(frequency_hz));
            (grid.voltages, form) = (rms_values.collect::<Result<_, _>>()?, " as RMS");
        }
        if !grid.voltages.is_empty() {
            let (nominal, origin) = find_nominal_voltage(source, &grid.voltages, options.nominal_voltage)?;
            grid.nominal_voltage = nominal;
            lines.extend(grid.voltages.iter().map(|series| {
                let (name, values) = (&names[series.column], series.describe_values(nominal, "pu"));
                format!("  voltage    {name:?}{form}: {values}; {origin}")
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

/// A magnitude is negative only by its noise.
fn is_waveform(series: &Series) -> bool {
    let (lowest, highest) = series.compute_extremes();
    lowest < -0.1 * highest
}
