//! The frames that one loop's sensors sent, in every variant, until their periods are decided.

use super::search::search_sequence;
use quorumloop_wire::{Frames, Period, SOURCE_COUNT_MAX, Sample, hash_frame, truncate_frame_digest};
use std::collections::VecDeque;
use std::ops::Range;

/// Periods for which frames outlast their slot, so that re-execution can resume from a slightly older checkpoint.
const RETENTION_PERIODS: Period = 48;
/// The oldest periods are no longer in the cache, so several are discarded at once.
const DISCARD_INTERVAL_PERIODS: Period = 16;

struct PeriodFrames {
    period: Period,
    /// For each frame: its readings, its source and its size.
    bytes: Vec<u8>,
    is_released: bool,
}

/// Adds the frames in `bytes` that have `names` to `frames`, and returns true if none is missing. The newest comes first,
/// because a variant overrides the frame before it. So most variants of a divergent sensor are never hashed.
#[inline(always)]
fn select_frames<'a>(
    mut bytes: &'a [u8],
    names: &[u64; SOURCE_COUNT_MAX],
    frames: &mut Frames<'a>,
    name_frame: impl Fn(usize, &[u8]) -> u64,
) -> bool {
    while let Some((remainder, &[source, size])) = bytes.split_last_chunk() {
        let source = usize::from(source);
        let readings;
        (bytes, readings) = remainder.split_at(remainder.len() - usize::from(size));
        if names[source] != 0 && frames[source].is_empty() && name_frame(source, readings) == names[source] {
            frames[source] = readings;
        }
    }
    names.iter().zip(frames).all(|(&name, frame)| name == 0 || !frame.is_empty())
}

pub struct FrameStore {
    /// In period order.
    periods: VecDeque<PeriodFrames>,
    capacity: usize,
    spare_buffer: Vec<u8>,
    /// The newest period whose frames were dropped after [`RETENTION_PERIODS`].
    discarded_period: Period,
    /// The last period whose frames were dropped because the store was full.
    evicted_period: Period,
    next_discard_period: Period,
    /// Consecutive periods that were released and have left `periods`.
    released_periods: Range<Period>,
}

impl FrameStore {
    pub fn new(capacity: usize) -> Self {
        Self {
            periods: VecDeque::new(),
            capacity,
            spare_buffer: Vec::new(),
            discarded_period: 0,
            evicted_period: 0,
            next_discard_period: 0,
            released_periods: 0..0,
        }
    }

    #[inline]
    fn search_period(&self, period: Period) -> Result<usize, usize> {
        search_sequence(&self.periods, period, |frames| frames.period)
    }

    #[inline]
    pub fn store_frame(&mut self, sample: &Sample) {
        let index = self.search_period(sample.period).unwrap_or_else(|index| {
            let bytes = std::mem::take(&mut self.spare_buffer);
            let frames = PeriodFrames { period: sample.period, bytes, is_released: false };
            if index == self.periods.len() {
                self.periods.push_back(frames)
            } else {
                self.periods.insert(index, frames)
            }
            index
        });
        let bytes = &mut self.periods[index].bytes;
        bytes.extend_from_slice(sample.values);
        bytes.extend_from_slice(&[sample.source as u8, sample.values.len() as u8]);
        if self.periods.len() > self.capacity {
            // After a long outage, the open slot gets a period from its start or from its end.
            let evicted = self.periods.remove(self.capacity / 4).expect("the store is full");
            self.evicted_period = evicted.period;
            self.recycle_buffer(evicted.bytes);
        }
    }

    fn recycle_buffer(&mut self, mut bytes: Vec<u8>) {
        if self.spare_buffer.capacity() == 0 {
            bytes.clear();
            self.spare_buffer = bytes;
        }
    }

    /// Returns the readings of each frame that a decision names, or none if it is not here.
    #[inline]
    pub fn find_frames(&self, period: Period, names: &[u64; SOURCE_COUNT_MAX]) -> Frames<'_> {
        let bytes = self.search_period(period).map_or(&[][..], |index| &self.periods[index].bytes);
        let mut frames = Frames::default();
        if !select_frames(bytes, names, &mut frames, |source, readings| hash_frame(period, source, readings)) {
            select_frames(bytes, names, &mut frames, |source, readings| {
                truncate_frame_digest(period, source, readings)
            });
        }
        frames
    }

    /// True if the sensors may have sent frames for `period` that the store no longer has.
    pub fn may_have_dropped(&self, period: Period) -> bool {
        self.released_periods.contains(&period)
            || match self.search_period(period) {
                Ok(index) => self.periods[index].is_released,
                Err(_) => period <= self.discarded_period.max(self.evicted_period),
            }
    }

    /// Drops the frames of `period`, so that the next period reuses their buffer while it is in the cache.
    #[inline]
    pub fn release_frames(&mut self, period: Period) {
        if let Ok(index) = self.search_period(period) {
            self.periods[index].is_released = true;
            let bytes = std::mem::take(&mut self.periods[index].bytes);
            self.recycle_buffer(bytes);
        }
        while let Some(&PeriodFrames { period: oldest, is_released: true, .. }) = self.periods.front() {
            if oldest != self.released_periods.end {
                if self.released_periods.end > period - RETENTION_PERIODS {
                    break;
                }
                self.discarded_period = self.discarded_period.max(self.released_periods.end - 1);
                self.released_periods.start = oldest;
            }
            self.released_periods.end = oldest + 1;
            self.periods.pop_front();
        }
        if self.periods.is_empty() {
            // The next period then uses the start of the ring, which is in the cache.
            self.periods.clear();
        }
    }

    #[inline]
    pub fn note_decided_period(&mut self, period: Period) {
        if period < self.next_discard_period {
            return;
        }
        self.next_discard_period = period + DISCARD_INTERVAL_PERIODS;
        while let Some(oldest) = self.periods.pop_front_if(|frames| frames.period < period - RETENTION_PERIODS) {
            self.discarded_period = oldest.period;
            self.recycle_buffer(oldest.bytes);
        }
    }
}
