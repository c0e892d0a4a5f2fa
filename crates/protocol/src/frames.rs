//! Storage of sensor readings: by period as received from the sources, and by digest within a slot.

use crate::memory::{allocate_interleaved, prefetch_bytes};
use crate::{Rejection, allocate_bytes};
use quorumloop_wire::{Digest, Frames, Input, Period, SOURCE_COUNT_MAX, ShortValue, Value};
use std::ops::Range;
use std::sync::OnceLock;

/// The size of each source's frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct FrameLayout {
    offsets: [u16; SOURCE_COUNT_MAX + 1],
    /// Bit mask of the sources that a period waits for.
    required_sources: u8,
}

impl FrameLayout {
    /// The first `required_count` sources are sensors. No period waits for the others.
    pub fn new(frame_sizes: &[usize], required_count: usize) -> Self {
        let offsets = std::array::from_fn(|source| frame_sizes.iter().take(source).sum::<usize>() as u16);
        Self { offsets, required_sources: (1 << required_count) - 1 }
    }

    #[inline]
    fn get_range(&self, source: usize) -> Range<usize> {
        self.offsets[source].into()..self.offsets[source + 1].into()
    }

    pub fn get_total_size(&self) -> usize {
        self.offsets[SOURCE_COUNT_MAX].into()
    }

    #[inline]
    pub fn check_frame(&self, source: usize, readings: &[u8]) -> Result<(), Rejection> {
        let is_valid = readings.is_empty() || readings.len() == self.get_range(source).len();
        if is_valid { Ok(()) } else { Err(Rejection::Malformed) }
    }

    #[inline]
    pub fn check_frames(&self, frames: &Frames) -> Result<(), Rejection> {
        frames.iter().enumerate().try_for_each(|(source, readings)| self.check_frame(source, readings))
    }
}

/// An owned [`Input`].
#[derive(Clone, Debug)]
pub struct InputBuffer {
    layout: FrameLayout,
    period: Period,
    /// Bit mask of the sources whose frame is present.
    sources: u8,
    bytes: Box<[u8]>,
}

impl InputBuffer {
    pub fn new(layout: FrameLayout) -> Self {
        Self { layout, period: 0, sources: 0, bytes: allocate_bytes(layout.get_total_size()) }
    }

    fn has_frame(&self, source: usize) -> bool {
        self.sources >> source & 1 == 1
    }

    #[inline]
    fn set_frame(&mut self, source: usize, readings: &[u8]) {
        if !readings.is_empty() {
            self.bytes[self.layout.get_range(source)].copy_from_slice(readings);
            self.sources |= 1 << source;
        }
    }

    #[inline]
    pub fn set_input(&mut self, input: &Input) {
        (self.period, self.sources) = (input.period, 0);
        input.frames.iter().enumerate().for_each(|(source, readings)| self.set_frame(source, readings));
    }

    #[inline]
    pub fn prefetch_readings(&self) {
        prefetch_bytes(&self.bytes);
    }

    #[inline]
    pub fn copy_from(&mut self, other: &Self) {
        (self.period, self.sources) = (other.period, other.sources);
        self.bytes.copy_from_slice(&other.bytes);
    }

    #[inline]
    pub fn get_input(&self) -> Input<'_> {
        let get_frame =
            |source| if self.has_frame(source) { &self.bytes[self.layout.get_range(source)] } else { &[][..] };
        Input { period: self.period, frames: std::array::from_fn(get_frame) }
    }
}

/// The first frame received from each source for one period, and their digests.
#[derive(Clone, Debug)]
#[repr(C)]
pub struct LocalValue {
    pub input: InputBuffer,
    pub value: Value,
    /// Computed on first use, and reset by each new frame.
    short_value: OnceLock<ShortValue>,
}

impl LocalValue {
    #[inline]
    pub fn get_short_value(&self) -> &ShortValue {
        self.short_value.get_or_init(|| ShortValue::compute(&self.value))
    }
}

/// The local values of recent periods.
#[derive(Clone, Debug)]
pub struct LocalFrames([Box<LocalValue>; Self::CAPACITY]);

impl LocalFrames {
    /// Covers [`FRAME_PERIODS`](crate::FRAME_PERIODS) and the next period.
    pub(crate) const CAPACITY: usize = 8;

    pub fn new(layout: FrameLayout) -> Self {
        Self::create_for_loops(layout, 1).remove(0)
    }

    pub(crate) fn create_for_loops(layout: FrameLayout, loop_count: usize) -> Vec<Self> {
        let create_value = || {
            Box::new(LocalValue {
                input: InputBuffer::new(layout),
                value: Value::default(),
                short_value: OnceLock::new(),
            })
        };
        let loops = allocate_interleaved(loop_count, Self::CAPACITY, create_value);
        loops.into_iter().map(|values| Self(values.try_into().expect("there are CAPACITY values"))).collect()
    }

    /// `period` must be recent or the next one, and `readings` must fit the layout.
    #[inline]
    pub fn store_hashed_frame(&mut self, period: Period, source: usize, readings: &[u8], digest: &Digest) {
        let LocalValue { input, value, short_value } = &mut *self.0[period as usize % Self::CAPACITY];
        if input.period != period {
            (input.period, input.sources, *value) = (period, 0, Value::create_empty(period));
        }
        if !input.has_frame(source) {
            input.set_frame(source, readings);
            (value.frames[source], *short_value) = (*digest, OnceLock::new());
        }
    }

    /// True if storing a frame of `period` and `source` would alter or replace the local value of `stored_period`.
    #[inline]
    pub fn would_change(&self, stored_period: Period, period: Period, source: usize) -> bool {
        let input = &self.get_local_value(period).input;
        input.period == stored_period && (period != stored_period || !input.has_frame(source))
    }

    /// The result is of another period unless a frame of `period` is stored.
    #[inline]
    pub(crate) fn get_local_value(&self, period: Period) -> &LocalValue {
        &self.0[period as usize % Self::CAPACITY]
    }

    #[inline]
    fn find_local_value(&self, period: Period) -> Option<&LocalValue> {
        Some(self.get_local_value(period)).filter(|local| local.input.period == period)
    }

    #[inline]
    pub fn get_input(&self, period: Period) -> Input<'_> {
        self.find_local_value(period).map_or(Input { period, ..Input::default() }, |local| local.input.get_input())
    }

    #[inline]
    pub(crate) fn get_value(&self, period: Period) -> Value {
        self.find_local_value(period).map_or(Value::create_empty(period), |local| local.value)
    }

    pub(crate) fn get_values(&self) -> impl Iterator<Item = Value> {
        self.0.iter().map(|local| local.value)
    }

    /// Returns the local value of `period` if it has a frame of every sensor.
    #[inline]
    pub(crate) fn find_complete_value(&self, period: Period) -> Option<&LocalValue> {
        self.find_local_value(period).filter(|local| !local.input.sources & local.input.layout.required_sources == 0)
    }

    #[inline]
    pub fn is_complete(&self, period: Period) -> bool {
        self.find_complete_value(period).is_some()
    }

    /// Returns the complete local value that `short_value` names.
    #[inline]
    pub(crate) fn expand_value(&self, short_value: &ShortValue) -> Option<&Value> {
        let local = self.find_complete_value(short_value.period)?;
        (local.get_short_value() == short_value).then_some(&local.value)
    }

    /// The inverse of [`Self::expand_value`].
    #[inline]
    pub(crate) fn shorten_value(&self, value: &Value) -> Option<&ShortValue> {
        self.find_complete_value(value.period).filter(|local| local.value == *value).map(LocalValue::get_short_value)
    }
}

/// The distinct frames seen in one slot. Each is hashed once; later copies are recognized by comparing bytes.
#[derive(Clone, Debug)]
#[repr(C)]
pub struct FrameTable {
    bytes: Box<[u8]>,
    layout: FrameLayout,
    counts: [u8; SOURCE_COUNT_MAX],
    /// Row 0 holds each source's first frame, so an uncontested slot touches contiguous memory.
    keys: [[(Period, Digest); SOURCE_COUNT_MAX]; Self::ROW_COUNT],
}

impl FrameTable {
    /// Per source: 4 observations, a true and a false `DECIDED`, and 2 observations that a restart erased.
    const ROW_COUNT: usize = 8;

    pub fn new(layout: FrameLayout) -> Self {
        let bytes = allocate_bytes(Self::ROW_COUNT * layout.get_total_size());
        Self { layout, counts: [0; _], keys: Default::default(), bytes }
    }

    pub fn clear(&mut self) {
        self.counts = [0; _];
    }

    /// `is_needed` takes a source and a digest.
    pub fn retain_frames(&mut self, is_needed: impl Fn(usize, &Digest) -> bool) {
        for source in 0..SOURCE_COUNT_MAX {
            let mut kept_count = 0;
            for row in self.get_rows(source) {
                if is_needed(source, &self.keys[row][source].1) {
                    let (range, destination) =
                        (self.get_byte_range(row, source), self.get_byte_range(kept_count, source));
                    self.bytes.copy_within(range, destination.start);
                    self.keys[kept_count][source] = self.keys[row][source];
                    kept_count += 1;
                }
            }
            self.counts[source] = kept_count as u8;
        }
    }

    #[inline]
    fn get_byte_range(&self, row: usize, source: usize) -> Range<usize> {
        let (row_offset, range) = (row * self.layout.get_total_size(), self.layout.get_range(source));
        row_offset + range.start..row_offset + range.end
    }

    /// Returns the period, digest and readings of each stored frame of `source`.
    pub fn get_frames(&self, source: usize) -> impl Iterator<Item = (Period, &Digest, &[u8])> {
        self.get_rows(source)
            .map(move |row| (self.keys[row][source].0, &self.keys[row][source].1, self.get_readings(row, source)))
    }

    #[inline]
    fn get_rows(&self, source: usize) -> Range<usize> {
        0..usize::from(self.counts[source])
    }

    /// A faulty peer can pair `period` with the digest of another period's frame, and no input has that value.
    #[inline]
    fn find_row(&self, period: Period, source: usize, digest: &Digest) -> Option<usize> {
        self.get_rows(source).find(|&row| self.keys[row][source].0 == period && self.keys[row][source].1 == *digest)
    }

    #[inline]
    fn get_readings(&self, row: usize, source: usize) -> &[u8] {
        &self.bytes[self.get_byte_range(row, source)]
    }

    /// Returns the digest of `readings`, which are not empty, and stores the frame if there is room.
    #[inline]
    pub fn store_frame(&mut self, period: Period, source: usize, readings: &[u8]) -> Digest {
        for row in self.get_rows(source) {
            if self.keys[row][source].0 == period && self.get_readings(row, source) == readings {
                return self.keys[row][source].1;
            }
        }
        let digest = Digest::compute_for_frame(period, source, readings);
        self.push_frame(period, source, digest, readings);
        digest
    }

    /// Returns false if there is no room.
    #[inline]
    fn push_frame(&mut self, period: Period, source: usize, digest: Digest, readings: &[u8]) -> bool {
        let row = usize::from(self.counts[source]);
        if row < Self::ROW_COUNT {
            self.counts[source] += 1;
            self.keys[row][source] = (period, digest);
            let range = self.get_byte_range(row, source);
            self.bytes[range].copy_from_slice(readings);
        }
        row < Self::ROW_COUNT
    }

    /// Copies the missing frames of `value` from `local`, where they match. Returns true if none is missing then.
    #[inline]
    pub fn complete_value(&mut self, value: &Value, local: &LocalFrames) -> bool {
        let mut is_complete = true;
        for (source, digest) in value.frames.iter().enumerate().filter(|(_, digest)| !digest.is_absent()) {
            if self.find_row(value.period, source, digest).is_none() {
                is_complete &= local.get_value(value.period).frames[source] == *digest
                    && self.push_frame(value.period, source, *digest, local.get_input(value.period).frames[source]);
            }
        }
        is_complete
    }

    #[inline]
    pub fn store_input(&mut self, input: &Input) -> Value {
        let mut value = Value::create_empty(input.period);
        for (source, readings) in input.frames.iter().enumerate().filter(|(_, readings)| !readings.is_empty()) {
            value.frames[source] = self.store_frame(input.period, source, readings);
        }
        value
    }

    /// Stores those frames of `input` that are missing, if there is room. `value` has their digests.
    pub fn store_hashed_input(&mut self, value: &Value, input: &Input) {
        for (source, readings) in input.frames.iter().enumerate().filter(|(_, readings)| !readings.is_empty()) {
            if self.find_row(value.period, source, &value.frames[source]).is_none() {
                self.push_frame(value.period, source, value.frames[source], readings);
            }
        }
    }

    /// Returns `None` unless every frame of `value` is stored.
    #[inline]
    pub fn find_input(&self, value: &Value) -> Option<Input<'_>> {
        let mut input = Input { period: value.period, ..Input::default() };
        for (source, digest) in value.frames.iter().enumerate().filter(|(_, digest)| !digest.is_absent()) {
            input.frames[source] = self.get_readings(self.find_row(value.period, source, digest)?, source);
        }
        Some(input)
    }
}
