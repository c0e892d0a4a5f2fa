//! Finds the nominal frequency and voltage of a trace, and checks that every sample is plausible for them.

use std::ops::RangeInclusive;

use super::columns::split_words;
use super::series::{MISSING_VALUE_ADVICE, Series, compute_median};
use super::source::Source;

pub const NOMINAL_FREQUENCIES_HZ: [f64; 2] = [50.0, 60.0];
/// A trace must start within this distance of its nominal frequency.
const INITIAL_FREQUENCY_TOLERANCE_HZ: f64 = 4.0;
/// No grid operates further from its nominal frequency, and meters commonly end their range there.
const FREQUENCY_TOLERANCE_HZ: f64 = 10.0;

/// A voltage in this range is normal. A trace that starts outside it does not show its nominal value.
const NORMAL_VOLTAGES_PU: RangeInclusive<f64> = 0.9..=1.1;
/// Below this, a voltage belongs to an outage.
const ENERGIZED_VOLTAGE_MIN_PU: f64 = 0.2;
const VOLTAGE_MAX_PU: f64 = 2.0;
/// If every phase exceeds this multiple of the initial level, the trace may have started in a sag. A ground fault raises
/// only the healthy phases, by a factor of up to 1.73.
const INFERRED_VOLTAGE_MAX_PU: f64 = 1.4;

/// Returns the nominal frequency near which `frequency` starts, if there is one.
pub fn find_initial_frequency(frequency: &Series) -> Option<f64> {
    let level_hz = frequency.compute_initial_level();
    NOMINAL_FREQUENCIES_HZ
        .into_iter()
        .find(|nominal_hz| (level_hz - nominal_hz).abs() <= INITIAL_FREQUENCY_TOLERANCE_HZ)
}

pub fn find_nominal_frequency(source: &dyn Source, frequency: &Series) -> Result<f64, String> {
    let nominal_hz = find_initial_frequency(frequency).ok_or_else(|| {
        format!(
            "{} starts the frequency, expected a value in Hz near 50 or 60; set frequency_column or missing_values",
            describe_level(source, frequency, frequency.compute_initial_level())
        )
    })?;
    let (lowest_hz, highest_hz) = (nominal_hz - FREQUENCY_TOLERANCE_HZ, nominal_hz + FREQUENCY_TOLERANCE_HZ);
    check_range(source, frequency, lowest_hz..=highest_hz, &format!("{lowest_hz} to {highest_hz} Hz"))?;
    Ok(nominal_hz)
}

#[derive(Clone, Copy, PartialEq)]
enum VoltageUnit {
    PerUnit,
    Percent,
    Absolute(&'static str),
    Unnamed,
}

fn find_voltage_unit(column_name: &str) -> VoltageUnit {
    let words = split_words(column_name);
    let has_word = |candidates: &[&str]| words.iter().any(|word| candidates.contains(&&**word));
    // A leading `V` is the quantity's symbol.
    let has_volts = words.iter().skip(1).any(|word| ["v", "volt", "volts"].contains(&&**word));
    if has_word(&["pu", "vpu", "upu"]) || [" p u", " per unit"].iter().any(|unit| words.join(" ").ends_with(unit)) {
        VoltageUnit::PerUnit
    } else if column_name.contains('%') || has_word(&["percent", "pct"]) {
        VoltageUnit::Percent
    } else if has_word(&["kv", "kilovolt", "kilovolts"]) {
        VoltageUnit::Absolute("kV")
    } else if has_word(&["mv"]) {
        VoltageUnit::Absolute("mV")
    } else if has_volts {
        VoltageUnit::Absolute("V")
    } else {
        VoltageUnit::Unnamed
    }
}

/// Returns the value that means 1 pu, and a description of where it came from. `voltages` must not be empty.
pub fn find_nominal_voltage(
    source: &dyn Source,
    voltages: &[Series],
    configured: Option<f64>,
) -> Result<(f64, String), String> {
    let get_label = |series: &Series| source.get_label(series.column);
    let unit = find_voltage_unit(&get_label(&voltages[0]));
    // A phase that is labelled V looks like a unit.
    let get_scale =
        |unit| Some(unit).filter(|&unit| unit != VoltageUnit::Absolute("V") && unit != VoltageUnit::Unnamed);
    if let Some(other) =
        voltages.iter().find(|&series| get_scale(find_voltage_unit(&get_label(series))) != get_scale(unit))
    {
        let names = [&voltages[0], other].map(|series| &source.get_names()[series.column]);
        return Err(format!("columns {names:?} have different units; set voltage_columns"));
    }
    let level = voltages.iter().map(Series::compute_initial_level).sum::<f64>() / voltages.len() as f64;
    let (nominal, origin, highest_pu) = match (configured, unit) {
        (Some(nominal), _) => (nominal, "nominal_voltage", VOLTAGE_MAX_PU),
        (None, VoltageUnit::PerUnit) => (1.0, "the unit pu", VOLTAGE_MAX_PU),
        (None, VoltageUnit::Percent) => (100.0, "the unit %", VOLTAGE_MAX_PU),
        (None, VoltageUnit::Unnamed) if NORMAL_VOLTAGES_PU.contains(&level) => (1.0, "a start near 1", VOLTAGE_MAX_PU),
        (None, VoltageUnit::Unnamed) if level <= VOLTAGE_MAX_PU => {
            let cell = describe_level(source, &voltages[0], voltages[0].compute_initial_level());
            return Err(format!("{cell} could be in pu or in kV; set nominal_voltage"));
        }
        (None, _) => {
            check_initial_level(source, voltages, level)?;
            let has_risen = voltages.iter().all(|series| series.compute_extremes().1 > INFERRED_VOLTAGE_MAX_PU * level);
            (level, "the initial level", if has_risen { INFERRED_VOLTAGE_MAX_PU } else { VOLTAGE_MAX_PU })
        }
    };
    let symbol = if let VoltageUnit::Absolute(symbol) = unit { format!(" {symbol}") } else { String::new() };
    let description = format!("1 pu = {}{symbol}, from {origin}", nominal as f32);
    let range_text = format!("0 to {highest_pu} pu ({description}; nominal_voltage sets it)");
    voltages.iter().try_for_each(|series| check_range(source, series, 0.0..=highest_pu * nominal, &range_text))?;
    if !voltages.iter().flat_map(Series::get_values).any(|value| value >= ENERGIZED_VOLTAGE_MIN_PU * nominal) {
        let cell = describe_level(source, &voltages[0], voltages[0].compute_initial_level());
        return Err(format!(
            "{cell} and all other voltages are below {ENERGIZED_VOLTAGE_MIN_PU} pu ({description}); \
             set nominal_voltage in the unit of the column"
        ));
    }
    Ok((nominal, description))
}

/// The initial `level` is the nominal value only if each phase starts there, and the phases are not all on one side of it
/// for most of their energized samples. A fault record starts before its fault, so its phases may stay below.
fn check_initial_level(source: &dyn Source, voltages: &[Series], level: f64) -> Result<(), String> {
    let is_normal =
        |series: &&Series| level > 0.0 && NORMAL_VOLTAGES_PU.contains(&(series.compute_initial_level() / level));
    if let Some(series) = voltages.iter().find(|series| !is_normal(series)) {
        return Err(describe_doubt(source, series, series.compute_initial_level(), level));
    }
    let medians =
        Vec::from_iter(voltages.iter().map(|series| {
            compute_median(series.get_values().filter(|&value| value >= ENERGIZED_VOLTAGE_MIN_PU * level))
        }));
    let is_above = medians.iter().all(|median| median / level > *NORMAL_VOLTAGES_PU.end());
    let is_below = medians.iter().all(|median| median / level < *NORMAL_VOLTAGES_PU.start());
    if is_above || is_below && !source.is_fault_record() {
        return Err(describe_doubt(source, &voltages[0], medians[0], level));
    }
    // The recovery from a sag looks like the start of a swell. Only a return to the initial level tells them apart.
    let may_have_recovered = |series: &Series| {
        let final_pu = series.compute_final_level() / level;
        let has_fallen = final_pu < *NORMAL_VOLTAGES_PU.start() && !source.is_fault_record();
        (if has_fallen { series.compute_extremes().1 / level } else { final_pu }) > *NORMAL_VOLTAGES_PU.end()
    };
    if voltages.iter().all(may_have_recovered) {
        return Err(describe_doubt(source, &voltages[0], voltages[0].compute_extremes().1, level));
    }
    Ok(())
}

fn describe_doubt(source: &dyn Source, series: &Series, value: f64, level: f64) -> String {
    format!(
        "{} does not confirm that the initial voltage {} is the nominal one; set nominal_voltage",
        describe_level(source, series, value),
        level as f32
    )
}

/// `level` is a median of `series`, and so one of its values.
fn describe_level(source: &dyn Source, series: &Series, level: f64) -> String {
    describe_first_cell(source, series, |value| value == level).unwrap_or_default()
}

/// The start of an error message about the first sample that `predicate` accepts.
fn describe_first_cell(source: &dyn Source, series: &Series, predicate: impl Fn(f64) -> bool) -> Option<String> {
    series.find_sample(predicate).map(|(row_index, value)| source.describe_cell(row_index, series.column, value))
}

/// `range_text` names `range` in the error.
fn check_range(
    source: &dyn Source,
    series: &Series,
    range: RangeInclusive<f64>,
    range_text: &str,
) -> Result<(), String> {
    let outlier = describe_first_cell(source, series, |value| !range.contains(&value));
    outlier.map_or(Ok(()), |cell| Err(format!("{cell} is outside {range_text}; {MISSING_VALUE_ADVICE}")))
}
