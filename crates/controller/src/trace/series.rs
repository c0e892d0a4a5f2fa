//! One quantity against time.

use super::table::Table;

/// A longer distance between samples, in median sample intervals, is not interpolated.
const GAP_INTERVAL_COUNT_MAX: f64 = 10.0;
const INITIAL_SAMPLE_COUNT: usize = 9;
/// Besides NaN, which parses as a number.
const MISSING_VALUE_MARKERS: [&str; 7] = ["", "-", "na", "n/a", "#n/a", "null", "none"];

#[derive(Clone, Debug, PartialEq)]
pub struct Series {
    /// Time and value; at least two, all finite.
    samples: Vec<(f64, f64)>,
    gap_max_s: f64,
}

impl Series {
    pub fn read(table: &Table, column: usize, times_s: &[f64]) -> Result<Self, String> {
        let name = &table.names[column];
        let mut samples = Vec::new();
        for (row, &time_s) in table.rows.iter().zip(times_s) {
            let cell = row.get_cell(column);
            match table.parse_number(cell) {
                Some(value) if value.is_finite() => samples.push((time_s, value)),
                Some(_) => {}
                None if MISSING_VALUE_MARKERS.iter().any(|marker| marker.eq_ignore_ascii_case(cell)) => {}
                None => return Err(format!("line {}: {cell:?} in column {name:?} is not a number", row.line)),
            }
        }
        if samples.len() < 2 {
            return Err(format!("column {name:?} has {} numbers, expected at least 2", samples.len()));
        }
        let interval_s = compute_median(samples.array_windows().map(|[earlier, later]| later.0 - earlier.0));
        Ok(Self { samples, gap_max_s: GAP_INTERVAL_COUNT_MAX * interval_s })
    }

    /// Returns the median of the first samples.
    pub fn compute_initial_level(&self) -> f64 {
        compute_median(self.samples.iter().take(INITIAL_SAMPLE_COUNT).map(|&(_, value)| value))
    }

    pub fn interpolate(&self, time_s: f64) -> f64 {
        let next_index = self.samples.partition_point(|&(sample_time_s, _)| sample_time_s <= time_s);
        let (start_s, start_value) = self.samples[next_index.saturating_sub(1)];
        match self.samples.get(next_index) {
            Some(&(end_s, _)) if time_s > start_s && end_s - start_s > self.gap_max_s => f64::NAN,
            Some(&(end_s, end_value)) if time_s > start_s => {
                start_value + (end_value - start_value) * (time_s - start_s) / (end_s - start_s)
            }
            _ => start_value,
        }
    }
}

/// Returns the lower median of at least one value.
fn compute_median(values: impl Iterator<Item = f64>) -> f64 {
    let mut values: Vec<f64> = values.collect();
    let middle = (values.len() - 1) / 2;
    *values.select_nth_unstable_by(middle, f64::total_cmp).1
}
