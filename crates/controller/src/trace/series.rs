//! One quantity against time.

use std::ops::RangeInclusive;

use super::table::Table;
use super::{GapPolicy, MissingValue, TraceOptions};

/// A longer distance between samples, in median sample intervals, is a gap.
pub const GAP_INTERVAL_COUNT_MAX: f64 = 10.0;
const INITIAL_SAMPLE_COUNT: usize = 9;
const MISSING_VALUE_MARKERS: [&str; 8] = ["", "-", "nan", "na", "n/a", "#n/a", "null", "none"];
const MISSING_VALUE_ADVICE: &str = "correct it, or add it to missing_values if it marks a missing sample";

#[derive(Clone, Copy, Debug, PartialEq)]
struct Sample {
    time_s: f64,
    value: f64,
    row_index: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Series {
    pub column: usize,
    /// At least two, all finite.
    samples: Vec<Sample>,
    row_count: usize,
    /// The time of the last row, which may have no sample.
    end_s: f64,
    gap_max_s: f64,
}

impl Series {
    pub fn read(table: &Table, column: usize, times_s: &[f64], options: &TraceOptions) -> Result<Self, String> {
        let mut samples = Vec::new();
        for (row_index, (row, &time_s)) in table.rows.iter().zip(times_s).enumerate() {
            let cell = row.get_cell(column);
            let number = table.parse_number(cell);
            let is_configured = options.missing_values.iter().any(|marker| match marker {
                MissingValue::Number(marker) => number == Some(*marker),
                MissingValue::Text(marker) => marker.trim().eq_ignore_ascii_case(cell),
            });
            if is_configured || MISSING_VALUE_MARKERS.iter().any(|marker| marker.eq_ignore_ascii_case(cell)) {
                continue;
            }
            let value = number.filter(|number| number.is_finite()).ok_or_else(|| {
                format!("{} is not a number; {MISSING_VALUE_ADVICE}", table.describe_cell(row_index, column))
            })?;
            samples.push(Sample { time_s, value, row_index });
        }
        if samples.len() < 2 {
            return Err(format!(
                "line {}: column {:?} has {} numbers, expected at least 2; set frequency_column or voltage_columns",
                table.header_line,
                table.names[column],
                samples.len()
            ));
        }
        let interval_s = compute_median_interval(&Vec::from_iter(samples.iter().map(|sample| sample.time_s)));
        let is_interpolated = options.gaps == Some(GapPolicy::Interpolate);
        let gap_max_s = if is_interpolated { f64::INFINITY } else { GAP_INTERVAL_COUNT_MAX * interval_s };
        Ok(Self { column, samples, row_count: times_s.len(), end_s: times_s[times_s.len() - 1], gap_max_s })
    }

    pub fn get_values(&self) -> impl Iterator<Item = f64> {
        self.samples.iter().map(|sample| sample.value)
    }

    /// Returns the median of the first samples.
    pub fn compute_initial_level(&self) -> f64 {
        compute_median(self.get_values().take(INITIAL_SAMPLE_COUNT))
    }

    /// The start of an error message about the first sample that `predicate` accepts.
    pub fn describe_first(&self, table: &Table, predicate: impl Fn(f64) -> bool) -> Option<String> {
        let sample = self.samples.iter().find(|sample| predicate(sample.value))?;
        Some(table.describe_cell(sample.row_index, self.column))
    }

    /// `range_text` names `range` in the error.
    pub fn check_range(&self, table: &Table, range: RangeInclusive<f64>, range_text: &str) -> Result<(), String> {
        let outlier = self.describe_first(table, |value| !range.contains(&value));
        outlier.map_or(Ok(()), |cell| Err(format!("{cell} is outside {range_text}; {MISSING_VALUE_ADVICE}")))
    }

    /// Describes the range of the values, in multiples of `scale`, and the samples that are missing.
    pub fn describe_values(&self, scale: f64, unit: &str) -> String {
        let (lowest, highest) = self.get_values().fold((f64::MAX, f64::MIN), |(lowest, highest), value| {
            (crate::math::min(lowest, value), crate::math::max(highest, value))
        });
        let mut text = format!("{:.3} to {:.3} {unit}", lowest / scale, highest / scale);
        if self.samples.len() < self.row_count {
            text += &format!(", {} rows without a sample", self.row_count - self.samples.len());
        }
        let times_s = Vec::from_iter(self.samples.iter().map(|sample| sample.time_s));
        let bounds_s = [&[0.0], &times_s[..], &[self.end_s]].concat();
        let intervals_s = bounds_s.array_windows().map(|[earlier, later]| later - earlier);
        let invalid_s: f64 = intervals_s.filter(|&interval_s| interval_s > self.gap_max_s).sum();
        if invalid_s > 0.0 {
            text += &format!(", invalid for {} s", invalid_s as f32);
        }
        text
    }

    pub fn interpolate(&self, time_s: f64) -> f64 {
        let next_index = self.samples.partition_point(|sample| sample.time_s <= time_s);
        let (previous, next) =
            (next_index.checked_sub(1).map(|index| &self.samples[index]), self.samples.get(next_index));
        let (interval_s, value) = match (previous, next) {
            (Some(previous), _) if previous.time_s == time_s => (0.0, previous.value),
            (Some(previous), Some(next)) => {
                let interval_s = next.time_s - previous.time_s;
                (interval_s, previous.value + (next.value - previous.value) * (time_s - previous.time_s) / interval_s)
            }
            (Some(last), None) => (self.end_s - last.time_s, last.value),
            (None, _) => (self.samples[0].time_s, self.samples[0].value),
        };
        if interval_s > self.gap_max_s { f64::NAN } else { value }
    }
}

/// Returns the lower median of at least one value.
pub fn compute_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<f64> = values.collect();
    let middle = (values.len() - 1) / 2;
    *values.select_nth_unstable_by(middle, f64::total_cmp).1
}

/// Needs at least two times.
pub fn compute_median_interval(times: &[f64]) -> f64 {
    compute_median(times.array_windows().map(|[earlier, later]| later - earlier))
}
