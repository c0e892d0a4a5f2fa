//! Where each source's frame is within a row of readings.

use crate::Rejection;
use quorumloop_wire::{Frames, Input, Period, SOURCE_COUNT_MAX};
use std::ops::Range;

/// Bit `i` represents source `i`.
pub(crate) type SourceSet = u8;

/// The readings of one loop and period, each frame at its offset. The bytes of the other sources are arbitrary.
#[derive(Clone, Copy)]
pub(crate) struct Row<'a> {
    pub period: Period,
    pub sources: SourceSet,
    pub bytes: &'a [u8],
}

/// Readings that can be copied into a row.
pub(crate) trait Readings {
    /// Returns the period and the sources that are present.
    fn write_row(&self, layout: &FrameLayout, bytes: &mut [u8]) -> (Period, SourceSet);
}

impl Readings for Input<'_> {
    #[inline]
    fn write_row(&self, layout: &FrameLayout, bytes: &mut [u8]) -> (Period, SourceSet) {
        (self.period, layout.write_row(&self.frames, bytes))
    }
}

impl Readings for Row<'_> {
    #[inline]
    fn write_row(&self, layout: &FrameLayout, bytes: &mut [u8]) -> (Period, SourceSet) {
        let used_bytes = layout.get_used_bytes(*self);
        bytes[..used_bytes.len()].copy_from_slice(used_bytes);
        (self.period, self.sources)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FrameLayout {
    offsets: [u16; SOURCE_COUNT_MAX + 1],
    sensors: SourceSet,
}

impl FrameLayout {
    /// The first `sensor_count` sources are sensors. No period waits for the others.
    pub fn new(frame_sizes: &[usize], sensor_count: usize) -> Self {
        let offsets = std::array::from_fn(|source| frame_sizes.iter().take(source).sum::<usize>() as u16);
        Self { offsets, sensors: (1 << sensor_count) - 1 }
    }

    #[inline]
    pub(crate) fn get_range(&self, source: usize) -> Range<usize> {
        self.offsets[source].into()..self.offsets[source + 1].into()
    }

    /// The size of a row.
    #[inline]
    pub fn get_total_size(&self) -> usize {
        self.offsets[SOURCE_COUNT_MAX].into()
    }

    /// Returns the bytes of `row` up to the end of its last frame.
    #[inline]
    pub(crate) fn get_used_bytes<'a>(&self, row: Row<'a>) -> &'a [u8] {
        &row.bytes[..self.offsets[(SourceSet::BITS - row.sources.leading_zeros()) as usize].into()]
    }

    /// The sensors are the first sources, so their frames are adjacent.
    #[inline]
    pub(crate) fn get_sensors(&self) -> SourceSet {
        self.sensors
    }

    #[inline]
    pub(crate) fn check_frame(&self, source: usize, readings: &[u8]) -> Result<(), Rejection> {
        let is_valid = readings.is_empty() || readings.len() == self.get_range(source).len();
        if is_valid { Ok(()) } else { Err(Rejection::Malformed) }
    }

    #[inline]
    pub(crate) fn check_frames(&self, frames: &Frames) -> Result<(), Rejection> {
        frames.iter().enumerate().try_for_each(|(source, readings)| self.check_frame(source, readings))
    }

    /// Copies `frames`, which must fit the layout, into `row`. Returns the sources that are present.
    #[inline]
    pub(crate) fn write_row(&self, frames: &Frames, row: &mut [u8]) -> SourceSet {
        let mut sources = 0;
        for (source, readings) in frames.iter().enumerate().filter(|(_, readings)| !readings.is_empty()) {
            row[self.get_range(source)].copy_from_slice(readings);
            sources |= 1 << source;
        }
        sources
    }

    /// The inverse of [`Self::write_row`].
    #[inline]
    pub(crate) fn read_row<'a>(&self, Row { period, sources, bytes }: Row<'a>) -> Input<'a> {
        let mut frames = Frames::default();
        for (source, frame) in frames.iter_mut().enumerate().filter(|(source, _)| sources >> source & 1 == 1) {
            *frame = &bytes[self.get_range(source)];
        }
        Input { period, frames }
    }
}
