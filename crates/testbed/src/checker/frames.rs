//! The frames that one loop's sensors sent, in every variant, until their periods are decided.

use quorumloop_engine::truncate_digest;
use quorumloop_wire::{Digest, Period, Reader, Sample};
use std::collections::VecDeque;

/// Periods for which frames outlast their slot, so that re-execution can resume from a slightly older checkpoint.
const RETENTION_PERIODS: Period = 48;

struct PeriodFrames {
    period: Period,
    /// For each frame: its source, its size and its readings.
    bytes: Vec<u8>,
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
}

impl FrameStore {
    pub fn new(capacity: usize) -> Self {
        Self { periods: VecDeque::new(), capacity, spare_buffer: Vec::new(), discarded_period: 0, evicted_period: 0 }
    }

    #[inline]
    fn search_period(&self, period: Period) -> Result<usize, usize> {
        super::epoch_log::search_sequence(&self.periods, period, |frames| frames.period)
    }

    #[inline]
    pub fn store_frame(&mut self, sample: &Sample) {
        let index = self.search_period(sample.period).unwrap_or_else(|index| {
            let bytes = std::mem::take(&mut self.spare_buffer);
            self.periods.insert(index, PeriodFrames { period: sample.period, bytes });
            index
        });
        let bytes = &mut self.periods[index].bytes;
        bytes.extend([sample.source as u8, sample.values.len() as u8]);
        bytes.extend_from_slice(sample.values);
        if self.periods.len() > self.capacity {
            // After a long outage, the open slot gets a period from its start or from its end.
            let evicted = self.periods.remove(self.capacity / 4).expect("the store is full");
            self.evicted_period = evicted.period;
            self.recycle_buffer(evicted.bytes);
        }
    }

    fn recycle_buffer(&mut self, mut bytes: Vec<u8>) {
        bytes.clear();
        self.spare_buffer = bytes;
    }

    /// `digest` is from [`truncate_digest`].
    #[inline]
    pub fn find_readings(&self, period: Period, source: usize, digest: u64) -> Option<&[u8]> {
        let reader = &mut Reader::new(&self.periods[self.search_period(period).ok()?].bytes);
        loop {
            let [frame_source, size] = reader.read_array().ok()?.map(usize::from);
            let readings = reader.read_bytes(size).ok()?;
            if frame_source == source && truncate_digest(&Digest::compute_for_frame(period, source, readings)) == digest
            {
                return Some(readings);
            }
        }
    }

    /// True if the sensors may have sent frames for `period` that the store no longer has.
    pub fn may_have_dropped(&self, period: Period) -> bool {
        self.search_period(period).is_err() && period <= self.discarded_period.max(self.evicted_period)
    }

    #[inline]
    pub fn note_decided_period(&mut self, period: Period) {
        while let Some(oldest) = self.periods.pop_front_if(|frames| frames.period < period - RETENTION_PERIODS) {
            self.discarded_period = oldest.period;
            self.recycle_buffer(oldest.bytes);
        }
    }
}
