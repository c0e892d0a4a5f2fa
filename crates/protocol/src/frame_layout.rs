//! Where each source's frame is within a row of readings.

use crate::Rejection;
use quorumloop_wire::{Frames, Input, Period, SOURCE_COUNT_MAX};
use std::ops::Range;

/// Bit `i` represents source `i`.
pub(crate) type SourceSet = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FrameLayout {
    offsets: [u16; SOURCE_COUNT_MAX + 1],
    pub(crate) sensor_count: usize,
}

impl FrameLayout {
    /// The first `sensor_count` sources are sensors. No period waits for the others.
    pub fn new(frame_sizes: &[usize], sensor_count: usize) -> Self {
        let offsets = std::array::from_fn(|source| frame_sizes.iter().take(source).sum::<usize>() as u16);
        Self { offsets, sensor_count }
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
    pub(crate) fn read_row<'a>(&self, period: Period, sources: SourceSet, row: &'a [u8]) -> Input<'a> {
        let get_frame = |source: usize| if sources >> source & 1 == 1 { &row[self.get_range(source)] } else { &[][..] };
        Input { period, frames: std::array::from_fn(get_frame) }
    }
}
