//! One quantity against time.

use quorumloop_controller::math;

/// A longer distance between the samples of a CSV column, in median sample intervals, is a gap.
pub const GAP_INTERVAL_COUNT_MAX: f64 = 10.0;
pub const MISSING_VALUE_ADVICE: &str = "correct it, or add it to missing_values if it marks a missing sample";
const INITIAL_SAMPLE_COUNT: usize = 9;
/// A time this close to a sample's differs from it only by rounding.
const TIME_TOLERANCE_S: f64 = 1e-10;
/// The longest distance between samples within an RMS value. Recorders take at least 4 samples per cycle.
const RMS_INTERVAL_MAX_CYCLES: f64 = 0.3;

#[derive(Clone, Copy, Debug, PartialEq)]
struct Sample {
    time_s: f64,
    value: f64,
    row_index: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Series {
    pub column: usize,
    /// At least two have a number. A value is NaN if its sample is missing.
    samples: Vec<Sample>,
    row_count: usize,
    /// The time of the last row, which may have no sample.
    end_s: f64,
    gap_max_s: f64,
}

impl Series {
    /// `values` has one entry per row, which is NaN if the sample is missing.
    pub fn new(names: &[String], column: usize, times_s: &[f64], values: &[f64]) -> Result<Self, String> {
        let rows = times_s.iter().zip(values).enumerate();
        let samples = rows.map(|(row_index, (&time_s, &value))| Sample { time_s, value, row_index }).collect();
        let (row_count, end_s) = (times_s.len(), times_s[times_s.len() - 1]);
        let series = Self { column, samples, row_count, end_s, gap_max_s: f64::INFINITY };
        match series.get_values().count() {
            count @ ..2 => Err(format!("column {:?} has {count} numbers, expected at least 2", names[column])),
            _ => Ok(series),
        }
    }

    /// Interpolates across missing samples, for at most `interval_count_max` median intervals between rows.
    pub fn bridge_missing_samples(mut self, interval_count_max: f64) -> Self {
        // A gap is a whole number of intervals, so half of one keeps rounding and jitter from deciding.
        self.gap_max_s = (interval_count_max + 0.5) * compute_median_interval(&self.get_times_s());
        self.samples.retain(|sample| !sample.value.is_nan());
        self
    }

    /// Replaces each value with the root mean square of the cycle that ends there, or of the first cycle. That is
    /// invalid if the cycle has too few samples.
    pub fn compute_rms(mut self, frequency_hz: f64) -> Result<Self, String> {
        let (cycle_s, first_s) = (1.0 / frequency_hz, self.samples[0].time_s);
        let present = Vec::from_iter(self.samples.iter().filter(|sample| !sample.value.is_nan()).copied());
        let describe_error =
            || format!("an RMS value needs a whole cycle of {frequency_hz} Hz with at least 4 samples");
        let mut previous = *present.first().ok_or_else(describe_error)?;
        let (mut integral, mut gaps_s) = (Self { samples: present, ..self.clone() }, Vec::new());
        let mut sum = 0.0;
        gaps_s.push(f64::MIN..previous.time_s);
        for sample in &mut integral.samples {
            let interval_s = sample.time_s - previous.time_s;
            if interval_s > RMS_INTERVAL_MAX_CYCLES * cycle_s {
                gaps_s.push(previous.time_s..sample.time_s);
            }
            sum += interval_s * (previous.value * previous.value + sample.value * sample.value) / 2.0;
            previous = *sample;
            sample.value = sum;
        }
        gaps_s.push(previous.time_s..f64::MAX);
        for sample in &mut self.samples {
            let end_s = math::max(sample.time_s, first_s + cycle_s);
            let start_s = end_s - cycle_s;
            let next_gap = &gaps_s[gaps_s.partition_point(|gap_s| gap_s.end <= start_s + TIME_TOLERANCE_S)];
            let mean_square = (integral.interpolate_value(end_s) - integral.interpolate_value(start_s)) / cycle_s;
            sample.value = if next_gap.start < end_s - TIME_TOLERANCE_S { f64::NAN } else { mean_square.sqrt() };
        }
        if self.get_values().count() < 2 {
            return Err(describe_error());
        }
        Ok(self)
    }

    /// Returns the line-to-line waveform that completes `self` and `other` to a sum of zero. Consecutive ones, such as AB
    /// and BC, are 120 degrees apart. A positive correlation in the first cycle shows that one is reversed, as CB is.
    pub fn compute_third_waveform(&self, other: &Self, frequency_hz: f64) -> Self {
        let products =
            self.samples.iter().map(|sample| (sample.time_s, sample.value * other.interpolate_value(sample.time_s)));
        let products = Vec::from_iter(products.filter(|(_, product)| !product.is_nan()));
        let first_cycle = products.iter().take_while(|(time_s, _)| time_s - products[0].0 < 1.0 / frequency_hz);
        let sign = first_cycle.map(|(_, product)| product).sum::<f64>().signum();
        let mut third = self.clone();
        third
            .samples
            .iter_mut()
            .for_each(|sample| sample.value = sign * other.interpolate_value(sample.time_s) - sample.value);
        third
    }

    pub fn scale_values(&mut self, scale: f64, offset: f64) {
        self.samples.iter_mut().for_each(|sample| sample.value = scale * sample.value + offset);
    }

    fn get_times_s(&self) -> Vec<f64> {
        self.samples.iter().map(|sample| sample.time_s).collect()
    }

    /// Skips missing samples.
    pub fn get_values(&self) -> impl DoubleEndedIterator<Item = f64> {
        self.samples.iter().map(|sample| sample.value).filter(|value| !value.is_nan())
    }

    /// Returns the lowest and the highest value.
    pub fn compute_extremes(&self) -> (f64, f64) {
        self.get_values().fold((f64::MAX, f64::MIN), |(lowest, highest), value| {
            (math::min(lowest, value), math::max(highest, value))
        })
    }

    /// Returns the median of the first samples.
    pub fn compute_initial_level(&self) -> f64 {
        compute_median(self.get_values().take(INITIAL_SAMPLE_COUNT))
    }

    /// Returns the median of the last samples.
    pub fn compute_final_level(&self) -> f64 {
        compute_median(self.get_values().rev().take(INITIAL_SAMPLE_COUNT))
    }

    /// Returns the row index and the value of the first sample that `predicate` accepts.
    pub fn find_sample(&self, predicate: impl Fn(f64) -> bool) -> Option<(usize, f64)> {
        let sample = self.samples.iter().find(|sample| !sample.value.is_nan() && predicate(sample.value))?;
        Some((sample.row_index, sample.value))
    }

    /// Describes the range of the values, in multiples of `scale`, and the samples that are missing.
    pub fn describe_values(&self, scale: f64, unit: &str) -> String {
        let (lowest, highest) = self.compute_extremes();
        let mut text = format!("{:.3} to {:.3} {unit}", lowest / scale, highest / scale).trim_end().to_owned();
        let missing_count = self.row_count - self.get_values().count();
        if missing_count > 0 {
            text += &format!(", {missing_count} rows without a sample");
        }
        let bounds_s = [&[0.0], &self.get_times_s()[..], &[self.end_s]].concat();
        let intervals_s = bounds_s.array_windows().map(|[earlier, later]| later - earlier);
        let invalid_s: f64 = intervals_s.filter(|&interval_s| interval_s > self.gap_max_s).sum();
        if invalid_s > 0.0 {
            text += &format!(", invalid for {} s", invalid_s as f32);
        }
        text
    }

    pub fn interpolate_value(&self, time_s: f64) -> f64 {
        self.compute_value(time_s, false)
    }

    /// Returns the latest sample if `is_held`, and otherwise interpolates linearly.
    pub fn compute_value(&self, time_s: f64, is_held: bool) -> f64 {
        let next_index = self.samples.partition_point(|sample| sample.time_s <= time_s + TIME_TOLERANCE_S);
        let (previous, next) =
            (next_index.checked_sub(1).map(|index| &self.samples[index]), self.samples.get(next_index));
        let (interval_s, value) = match (previous, next) {
            (Some(previous), _) if time_s - previous.time_s <= TIME_TOLERANCE_S => (0.0, previous.value),
            (Some(previous), Some(next)) if is_held => (next.time_s - previous.time_s, previous.value),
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
