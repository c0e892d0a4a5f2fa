//! The frames that one loop's sensors sent, in every variant, until their periods are decided.

use quorumloop_wire::{Period, Sample, hash_frame, truncate_frame_digest};
use std::collections::VecDeque;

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
        }
    }

    #[inline]
    fn search_period(&self, period: Period) -> Result<usize, usize> {
        super::epoch_log::search_sequence(&self.periods, period, |frames| frames.period)
    }

    #[inline]
    pub fn store_frame(&mut self, sample: &Sample) {
        let index = self.search_period(sample.period).unwrap_or_else(|index| {
            let bytes = std::mem::take(&mut self.spare_buffer);
            self.periods.insert(index, PeriodFrames { period: sample.period, bytes, is_released: false });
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

    /// `digest` is as in a decision's record. Frames are hashed only here, so most variants of a divergent sensor never are.
    /// The newest comes first, because a variant overrides the frame before it.
    #[inline]
    pub fn find_readings(&self, period: Period, source: usize, digest: u64) -> Option<&[u8]> {
        self.find_frame(period, source, |readings| hash_frame(period, source, readings) == digest).or_else(|| {
            self.find_frame(period, source, |readings| truncate_frame_digest(period, source, readings) == digest)
        })
    }

    #[inline]
    fn find_frame(&self, period: Period, source: usize, is_match: impl Fn(&[u8]) -> bool) -> Option<&[u8]> {
        let mut bytes = &self.periods[self.search_period(period).ok()?].bytes[..];
        loop {
            let (remainder, &[frame_source, size]) = bytes.split_last_chunk()?;
            let readings;
            (bytes, readings) = remainder.split_at(remainder.len() - usize::from(size));
            if usize::from(frame_source) == source && is_match(readings) {
                return Some(readings);
            }
        }
    }

    /// True if the sensors may have sent frames for `period` that the store no longer has.
    pub fn may_have_dropped(&self, period: Period) -> bool {
        match self.search_period(period) {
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
