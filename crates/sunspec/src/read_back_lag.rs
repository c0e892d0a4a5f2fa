//! Learns by how many cycles a function's read-back lags its writes, to tell a lag from a silent clamp.

use std::collections::VecDeque;

/// The lag is learned from this many changes of the read-back.
const SAMPLE_COUNT: usize = 8;
/// This many of the largest samples do not count. The end of a clamp gives one.
const OUTLIER_COUNT: usize = 2;
/// A write is ignored once the read-back has stood still for more than this many lags.
const LAG_FACTOR: usize = 2;
/// Bounds the lag that a ramp can show, in cycles.
const WRITE_COUNT_MAX: usize = 256;

#[derive(Clone, Default)]
pub struct ReadBackLag {
    /// The last written value before each read, newest first.
    writes: VecDeque<f32>,
    read_back: Option<f32>,
    /// The reads in a row that have shown neither a change nor the last write.
    pending_count: usize,
    /// In cycles, newest first.
    samples: VecDeque<usize>,
}

impl ReadBackLag {
    /// The lag counts as `initial_cycle_count` until samples show another.
    pub fn new(initial_cycle_count: usize) -> Self {
        Self { samples: [initial_cycle_count; OUTLIER_COUNT + 1].into(), ..Self::default() }
    }

    /// Takes each cycle's `read_back`, and the value that was `written` before it.
    pub fn record_read(&mut self, read_back: f32, written: f32) {
        self.writes.push_front(written);
        self.writes.truncate(WRITE_COUNT_MAX);
        if self.read_back.replace(read_back).is_none_or(|previous| previous == read_back) {
            self.pending_count = if read_back == written { 0 } else { self.pending_count + 1 };
            return;
        }
        let age = self.writes.iter().position(|&value| value == read_back).unwrap_or(0);
        self.samples.push_front(age.max(std::mem::take(&mut self.pending_count)));
        self.samples.truncate(SAMPLE_COUNT);
    }

    /// Returns whether the read-back should have changed by now.
    pub fn is_write_ignored(&self) -> bool {
        self.samples.iter().filter(|&&lag| LAG_FACTOR * lag >= self.pending_count).count() <= OUTLIER_COUNT
            && self.pending_count > 0
    }

    pub fn is_zero(&self) -> bool {
        self.samples == [0; SAMPLE_COUNT]
    }
}
