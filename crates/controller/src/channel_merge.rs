//! Merges one period's frames into the held value and age of each channel.

use std::ops::{Range, RangeInclusive};

use zerocopy::FromBytes;
use zerocopy::little_endian::{F32, U16};

use crate::{Description, SOURCE_COUNT_MAX};

/// Bytes of state per channel: its value and its age.
pub(crate) const CHANNEL_STATE_SIZE: usize = size_of::<F32>() + size_of::<U16>();

/// The number of `f32` in a vector register that every 64-bit processor has.
const VECTOR_LENGTH: usize = 4;

/// The channels' part of a loop's state: all values, then all ages.
pub(crate) struct HeldChannels<'a> {
    pub values: &'a mut [F32],
    pub ages: &'a mut [U16],
}

impl<'a> HeldChannels<'a> {
    /// Splits `state` into the held channels and the controller's own bytes.
    pub fn split_state(state: &'a mut [u8], channel_count: usize) -> (Self, &'a mut [u8]) {
        let (values, rest) = <[F32]>::mut_from_prefix_with_elems(state, channel_count).expect("state holds the values");
        let (ages, rest) = <[U16]>::mut_from_prefix_with_elems(rest, channel_count).expect("state holds the ages");
        (Self { values, ages }, rest)
    }

    pub fn increase_ages(&mut self, period_count: u16) {
        for age in self.ages.iter_mut() {
            age.set(age.get().saturating_add(period_count));
        }
    }
}

/// Consecutive readings of one frame that go to consecutive channels, each of which has no other source.
#[derive(Debug)]
struct Run {
    source_index: usize,
    first_reading: usize,
    first_channel: usize,
    length: usize,
}

/// A channel with several sources.
#[derive(Debug)]
struct SharedChannel {
    channel_index: usize,
    /// Source index and position in that source's frame.
    suppliers: Vec<(usize, usize)>,
}

/// The mapping from frames to channels, precomputed as runs so that the merge vectorises.
#[derive(Debug)]
pub(crate) struct MergePlan {
    reading_counts: Vec<usize>,
    runs: Vec<Run>,
    shared_channels: Vec<SharedChannel>,
    /// The ends of each channel's plausible range. They are finite, so no range contains NaN or infinity.
    minimums: Vec<f32>,
    maximums: Vec<f32>,
}

impl MergePlan {
    pub fn new(description: &Description, plausible_ranges: &[RangeInclusive<f32>]) -> Self {
        let reading_counts = description.sources.iter().map(|source| source.channel_indexes.len()).collect();
        let (minimums, maximums) = plausible_ranges.iter().map(|range| (*range.start(), *range.end())).unzip();
        let mut plan = Self { reading_counts, runs: Vec::new(), shared_channels: Vec::new(), minimums, maximums };
        for channel_index in 0..description.channels.len() {
            let suppliers = find_suppliers(description, channel_index);
            match suppliers[..] {
                [(source_index, position)] => plan.add_to_runs(source_index, position, channel_index),
                _ => plan.shared_channels.push(SharedChannel { channel_index, suppliers }),
            }
        }
        plan
    }

    fn add_to_runs(&mut self, source_index: usize, position: usize, channel_index: usize) {
        match self.runs.last_mut() {
            Some(run)
                if run.source_index == source_index
                    && run.first_reading + run.length == position
                    && run.first_channel + run.length == channel_index =>
            {
                run.length += 1;
            }
            _ => self.runs.push(Run { source_index, first_reading: position, first_channel: channel_index, length: 1 }),
        }
    }

    /// Stores each valid reading with age 0. A frame of the wrong length counts as absent.
    pub fn merge_frames(&self, frames: &[&[u8]], held: &mut HeldChannels) {
        let mut readings: [&[F32]; SOURCE_COUNT_MAX] = Default::default();
        for ((readings, frame), &count) in readings.iter_mut().zip(frames).zip(&self.reading_counts) {
            *readings = <[F32]>::ref_from_bytes_with_elems(frame, count).unwrap_or_default();
        }
        for run in &self.runs {
            if let Some(readings) = readings[run.source_index].get(run.first_reading..run.first_reading + run.length) {
                let mut channels = Channels {
                    values: held.values,
                    ages: held.ages,
                    minimums: &self.minimums,
                    maximums: &self.maximums,
                };
                channels.select_range(run.first_channel..run.first_channel + run.length).store_valid_readings(readings);
            }
        }
        for channel in &self.shared_channels {
            let supplied = channel.suppliers.iter().filter_map(|&(source, position)| readings[source].get(position));
            let range = self.minimums[channel.channel_index]..=self.maximums[channel.channel_index];
            let valid = supplied.map(|reading| reading.get()).filter(|reading| range.contains(reading));
            if let Some(median) = compute_median(valid) {
                held.values[channel.channel_index].set(clear_zero_sign(median));
                held.ages[channel.channel_index].set(0);
            }
        }
    }
}

fn find_suppliers(description: &Description, channel_index: usize) -> Vec<(usize, usize)> {
    let sources = description.sources.iter().enumerate();
    sources
        .filter_map(|(source_index, source)| {
            Some((source_index, source.channel_indexes.iter().position(|&index| index == channel_index)?))
        })
        .collect()
}

/// The held values, the ages and the plausible ranges of consecutive channels.
struct Channels<'a> {
    values: &'a mut [F32],
    ages: &'a mut [U16],
    minimums: &'a [f32],
    maximums: &'a [f32],
}

impl Channels<'_> {
    #[inline(always)]
    fn select_range(&mut self, range: Range<usize>) -> Channels<'_> {
        Channels {
            values: &mut self.values[range.clone()],
            ages: &mut self.ages[range.clone()],
            minimums: &self.minimums[range.clone()],
            maximums: &self.maximums[range],
        }
    }

    #[inline(always)]
    fn is_valid(&self, index: usize, reading: f32) -> bool {
        (self.minimums[index] <= reading) & (reading <= self.maximums[index])
    }

    /// Stores [`VECTOR_LENGTH`] readings at a time. The last vector overlaps the one before, so no remainder is left.
    #[inline(always)]
    fn store_valid_readings(mut self, readings: &[F32]) {
        let Some(last_start) = readings.len().checked_sub(VECTOR_LENGTH) else {
            return self.store_each_valid_reading(readings);
        };
        for start in (0..readings.len()).step_by(VECTOR_LENGTH).map(|start| start.min(last_start)) {
            let range = start..start + VECTOR_LENGTH;
            let (readings, channels) = (&readings[range.clone()], self.select_range(range));
            let vector: [f32; VECTOR_LENGTH] = std::array::from_fn(|index| readings[index].get());
            if (0..VECTOR_LENGTH).fold(true, |are_valid, index| are_valid & channels.is_valid(index, vector[index])) {
                channels.values.copy_from_slice(&vector.map(|reading| F32::new(clear_zero_sign(reading))));
                channels.ages.fill(U16::ZERO);
            } else {
                channels.store_each_valid_reading(readings);
            }
        }
    }

    #[inline(always)]
    fn store_each_valid_reading(self, readings: &[F32]) {
        for (index, reading) in readings.iter().map(|reading| reading.get()).enumerate() {
            if self.is_valid(index, reading) {
                (self.values[index], self.ages[index]) = (F32::new(clear_zero_sign(reading)), U16::ZERO);
            }
        }
    }
}

/// Returns the median of `readings`; for an even count, the mean of the middle two.
fn compute_median(readings: impl Iterator<Item = f32>) -> Option<f32> {
    let mut valid = [0.0; SOURCE_COUNT_MAX];
    let mut count = 0;
    for reading in readings {
        valid[count] = reading;
        count += 1;
    }
    valid[..count].sort_unstable_by(f32::total_cmp);
    let (lower, upper) = (valid[count.checked_sub(1)? / 2], valid[count / 2]);
    Some(((f64::from(lower) + f64::from(upper)) / 2.0) as f32)
}

/// Maps -0.0 to 0.0 and every other number to itself.
#[inline]
pub(crate) fn clear_zero_sign(value: f32) -> f32 {
    value + 0.0
}
