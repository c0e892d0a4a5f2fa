//! Merges one period's frames into the held value and age of each channel.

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
}

impl MergePlan {
    pub fn new(description: &Description) -> Self {
        let reading_counts = description.sources.iter().map(|source| source.channel_indexes.len()).collect();
        let mut plan = Self { reading_counts, runs: Vec::new(), shared_channels: Vec::new() };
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
                let channels = run.first_channel..run.first_channel + run.length;
                store_valid_readings(readings, &mut held.values[channels.clone()], &mut held.ages[channels]);
            }
        }
        for channel in &self.shared_channels {
            let supplied = channel.suppliers.iter().filter_map(|&(source, position)| readings[source].get(position));
            if let Some(median) = compute_valid_median(supplied.map(|reading| reading.get())) {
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

/// Stores [`VECTOR_LENGTH`] readings at a time. The last vector overlaps the one before, so no remainder is left.
#[inline]
fn store_valid_readings(readings: &[F32], values: &mut [F32], ages: &mut [U16]) {
    let Some(last_start) = readings.len().checked_sub(VECTOR_LENGTH) else {
        return store_each_valid_reading(readings, values, ages);
    };
    let mut store_vector = |start: usize| {
        let range = start..start + VECTOR_LENGTH;
        let (readings, values, ages) = (&readings[range.clone()], &mut values[range.clone()], &mut ages[range]);
        let vector: [f32; VECTOR_LENGTH] = std::array::from_fn(|index| readings[index].get());
        if vector.iter().fold(true, |are_finite, reading| are_finite & reading.is_finite()) {
            values.copy_from_slice(&vector.map(|reading| F32::new(clear_zero_sign(reading))));
            ages.fill(U16::ZERO);
        } else {
            store_each_valid_reading(readings, values, ages);
        }
    };
    (0..last_start.div_ceil(VECTOR_LENGTH)).for_each(|index| store_vector(index * VECTOR_LENGTH));
    store_vector(last_start);
}

#[inline]
fn store_each_valid_reading(readings: &[F32], values: &mut [F32], ages: &mut [U16]) {
    for ((reading, value), age) in readings.iter().zip(values).zip(ages) {
        if reading.get().is_finite() {
            (*value, *age) = (F32::new(clear_zero_sign(reading.get())), U16::ZERO);
        }
    }
}

/// Returns the median of the finite `readings`; for an even count, the mean of the middle two.
fn compute_valid_median(readings: impl Iterator<Item = f32>) -> Option<f32> {
    let mut valid = [0.0; SOURCE_COUNT_MAX];
    let mut count = 0;
    for reading in readings.filter(|reading| reading.is_finite()) {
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
