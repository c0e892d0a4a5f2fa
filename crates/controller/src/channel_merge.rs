//! Merges one period's frames into the held value and age of each channel.

use std::ops::RangeInclusive;

use zerocopy::FromBytes;
use zerocopy::little_endian::{F32, U16};

use crate::{CHANNEL_COUNT_MAX, Description, SOURCE_COUNT_MAX};

/// Bytes of state per channel: its value and its age.
pub(crate) const CHANNEL_STATE_SIZE: usize = size_of::<F32>() + size_of::<U16>();

/// The channels' part of a loop's state: all values, then all ages.
pub(crate) struct HeldChannels<'a> {
    pub values: &'a mut [F32],
    pub ages: &'a mut [U16],
}

impl<'a> HeldChannels<'a> {
    /// Splits `state` into the held channels and the controller's own bytes.
    #[inline]
    pub fn split_state(state: &'a mut [u8], channel_count: usize) -> (Self, &'a mut [u8]) {
        let (values, rest) = <[F32]>::mut_from_prefix_with_elems(state, channel_count).expect("state holds the values");
        let (ages, rest) = <[U16]>::mut_from_prefix_with_elems(rest, channel_count).expect("state holds the ages");
        (Self { values, ages }, rest)
    }
}

/// Consecutive readings of one frame that go to consecutive channels, each of which has no other source.
#[derive(Clone, Debug)]
struct Segment<const LENGTH: usize> {
    /// These three are small, so that no sum of them needs a check for overflow.
    source_index: u8,
    first_reading: u8,
    first_channel: u8,
    /// The ends of each channel's plausible range. They are finite, so no range contains NaN or infinity.
    minimums: [f32; LENGTH],
    maximums: [f32; LENGTH],
}

const _: () = assert!(CHANNEL_COUNT_MAX <= u8::MAX as usize);

/// The channel index, the source index and the position in that source's frame of a channel with one source.
type SoleReading = (usize, usize, usize);

impl<const LENGTH: usize> Segment<LENGTH> {
    /// Covers `run`, which must have at least `LENGTH` channels. The last segment overlaps the one before, so no remainder is left.
    fn cover_run(run: &[SoleReading], ranges: &[RangeInclusive<f32>]) -> impl Iterator<Item = Self> {
        (0..run.len()).step_by(LENGTH).map(|start| {
            let (channel_index, source_index, position) = run[start.min(run.len() - LENGTH)];
            Self {
                source_index: source_index as u8,
                first_reading: position as u8,
                first_channel: channel_index as u8,
                minimums: std::array::from_fn(|index| *ranges[channel_index + index].start()),
                maximums: std::array::from_fn(|index| *ranges[channel_index + index].end()),
            }
        })
    }

    #[inline(always)]
    fn store_valid_readings(&self, frames: &[&[F32]; SOURCE_COUNT_MAX], held: &mut HeldChannels) -> Option<()> {
        let (position, channel_index) = (usize::from(self.first_reading), usize::from(self.first_channel));
        let frame = frames[usize::from(self.source_index) % SOURCE_COUNT_MAX];
        let readings: &[F32; LENGTH] = frame.get(position..position + LENGTH)?.as_array()?;
        let values: &mut [F32; LENGTH] = held.values.get_mut(channel_index..channel_index + LENGTH)?.as_mut_array()?;
        let ages: &mut [U16; LENGTH] = held.ages.get_mut(channel_index..channel_index + LENGTH)?.as_mut_array()?;
        let readings = readings.map(|reading| clear_zero_sign(reading.get()));
        let is_valid =
            |index: usize| (self.minimums[index] <= readings[index]) & (readings[index] <= self.maximums[index]);
        if (0..LENGTH).fold(true, |are_valid, index| are_valid & is_valid(index)) {
            (*values, *ages) = (readings.map(F32::new), [U16::ZERO; LENGTH]);
        } else {
            self.store_some_readings(&readings, values, ages);
        }
        Some(())
    }

    /// A function of its own, so that the test of all readings stays vectorized.
    #[inline(never)]
    fn store_some_readings(&self, readings: &[f32; LENGTH], values: &mut [F32; LENGTH], ages: &mut [U16; LENGTH]) {
        for index in
            (0..LENGTH).filter(|&index| (self.minimums[index]..=self.maximums[index]).contains(&readings[index]))
        {
            (values[index], ages[index]) = (F32::new(readings[index]), U16::ZERO);
        }
    }
}

/// A channel with several sources.
#[derive(Clone, Debug)]
struct SharedChannel {
    channel_index: usize,
    plausible_range: RangeInclusive<f32>,
    /// Source index and position in that source's frame.
    suppliers: Vec<(usize, usize)>,
}

/// The mapping from frames to channels, precomputed as segments so that the merge vectorizes.
#[derive(Clone, Debug, Default)]
pub(crate) struct MergePlan {
    frame_sizes: [usize; SOURCE_COUNT_MAX],
    long_segments: Vec<Segment<8>>,
    short_segments: Vec<Segment<4>>,
    scalars: Vec<Segment<1>>,
    shared_channels: Vec<SharedChannel>,
}

impl MergePlan {
    pub fn new(description: &Description, plausible_ranges: &[RangeInclusive<f32>]) -> Self {
        let (mut plan, mut sole_readings) = (Self::default(), Vec::new());
        for (size, source) in plan.frame_sizes.iter_mut().zip(&description.sources) {
            *size = source.channel_indexes.len() * size_of::<F32>();
        }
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
            match run.len() {
                8.. => plan.long_segments.extend(Segment::cover_run(run, plausible_ranges)),
                4.. => plan.short_segments.extend(Segment::cover_run(run, plausible_ranges)),
                _ => plan.scalars.extend(Segment::cover_run(run, plausible_ranges)),
            }
        }
        plan
    }

    /// Stores each valid reading with age 0, and adds `period_count` to the other ages. A frame of the wrong length counts as absent.
    #[inline]
    pub fn merge_frames(&self, frames: &[&[u8]], period_count: u16, held: &mut HeldChannels) {
        held.ages.iter_mut().for_each(|age| age.set(age.get().saturating_add(period_count)));
        let readings: [&[F32]; SOURCE_COUNT_MAX] = std::array::from_fn(|index| match frames.get(index) {
            Some(frame) if frame.len() == self.frame_sizes[index] => zerocopy::transmute_ref!(frame.as_chunks::<4>().0),
            _ => &[][..],
        });
        self.long_segments.iter().for_each(|segment| _ = segment.store_valid_readings(&readings, held));
        self.short_segments.iter().for_each(|segment| _ = segment.store_valid_readings(&readings, held));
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
