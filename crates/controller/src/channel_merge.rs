//! Merges one period's frames into the held value and age of each channel.

use std::ops::RangeInclusive;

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
struct Segment<const LENGTH: usize> {
    source_index: usize,
    first_reading: usize,
    first_channel: usize,
    /// The ends of each channel's plausible range. They are finite, so no range contains NaN or infinity.
    minimums: [f32; LENGTH],
    maximums: [f32; LENGTH],
}

/// The channel index, the source index and the position in that source's frame of a channel with one source.
type SoleReading = (usize, usize, usize);

impl<const LENGTH: usize> Segment<LENGTH> {
    fn new((first_channel, source_index, first_reading): SoleReading, ranges: &[RangeInclusive<f32>]) -> Self {
        let minimums = std::array::from_fn(|index| *ranges[first_channel + index].start());
        let maximums = std::array::from_fn(|index| *ranges[first_channel + index].end());
        Self { source_index, first_reading, first_channel, minimums, maximums }
    }

    #[inline]
    fn store_valid_readings(&self, frames: &[&[F32]; SOURCE_COUNT_MAX], held: &mut HeldChannels) -> Option<()> {
        let readings = frames[self.source_index].get(self.first_reading..)?.first_chunk::<LENGTH>()?;
        let values = held.values[self.first_channel..].first_chunk_mut::<LENGTH>()?;
        let ages = held.ages[self.first_channel..].first_chunk_mut::<LENGTH>()?;
        let readings = readings.map(|reading| clear_zero_sign(reading.get()));
        let is_valid =
            |index: usize| (self.minimums[index] <= readings[index]) & (readings[index] <= self.maximums[index]);
        if (0..LENGTH).fold(true, |are_valid, index| are_valid & is_valid(index)) {
            (*values, *ages) = (readings.map(F32::new), [U16::ZERO; LENGTH]);
        } else {
            for index in (0..LENGTH).filter(|&index| is_valid(index)) {
                (values[index], ages[index]) = (F32::new(readings[index]), U16::ZERO);
            }
        }
        Some(())
    }
}

/// A channel with several sources.
#[derive(Debug)]
struct SharedChannel {
    channel_index: usize,
    plausible_range: RangeInclusive<f32>,
    /// Source index and position in that source's frame.
    suppliers: Vec<(usize, usize)>,
}

/// The mapping from frames to channels, precomputed as segments so that the merge vectorises.
#[derive(Debug, Default)]
pub(crate) struct MergePlan {
    reading_counts: Vec<usize>,
    vectors: Vec<Segment<VECTOR_LENGTH>>,
    scalars: Vec<Segment<1>>,
    shared_channels: Vec<SharedChannel>,
}

impl MergePlan {
    pub fn new(description: &Description, plausible_ranges: &[RangeInclusive<f32>]) -> Self {
        let reading_counts = description.sources.iter().map(|source| source.channel_indexes.len()).collect();
        let (mut plan, mut sole_readings) = (Self { reading_counts, ..Self::default() }, Vec::new());
        for (channel_index, plausible_range) in plausible_ranges.iter().cloned().enumerate() {
            let suppliers = find_suppliers(description, channel_index);
            match suppliers[..] {
                [(source_index, position)] => sole_readings.push((channel_index, source_index, position)),
                _ => plan.shared_channels.push(SharedChannel { channel_index, plausible_range, suppliers }),
            }
        }
        let is_next = |&(channel, source, position): &SoleReading, next: &SoleReading| {
            *next == (channel + 1, source, position + 1)
        };
        for run in sole_readings.chunk_by(is_next) {
            if let Some(last_start) = run.len().checked_sub(VECTOR_LENGTH) {
                // The last vector overlaps the one before, so no remainder is left.
                let starts = (0..run.len()).step_by(VECTOR_LENGTH).map(|start| start.min(last_start));
                plan.vectors.extend(starts.map(|start| Segment::new(run[start], plausible_ranges)));
            } else {
                plan.scalars.extend(run.iter().map(|&reading| Segment::new(reading, plausible_ranges)));
            }
        }
        plan
    }

    /// Stores each valid reading with age 0. A frame of the wrong length counts as absent.
    pub fn merge_frames(&self, frames: &[&[u8]], held: &mut HeldChannels) {
        let mut readings: [&[F32]; SOURCE_COUNT_MAX] = Default::default();
        for ((readings, frame), &count) in readings.iter_mut().zip(frames).zip(&self.reading_counts) {
            *readings = <[F32]>::ref_from_bytes_with_elems(frame, count).unwrap_or_default();
        }
        self.vectors.iter().for_each(|segment| _ = segment.store_valid_readings(&readings, held));
        self.scalars.iter().for_each(|segment| _ = segment.store_valid_readings(&readings, held));
        for channel in &self.shared_channels {
            let supplied = channel.suppliers.iter().filter_map(|&(source, position)| readings[source].get(position));
            let valid =
                supplied.map(|reading| reading.get()).filter(|reading| channel.plausible_range.contains(reading));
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
