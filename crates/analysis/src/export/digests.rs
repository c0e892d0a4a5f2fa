//! A decision's record names a frame by its fast hash, and the export by its digest.

use quorumloop_wire::{Period, REPLICA_COUNT, Sample, hash_frame, truncate_frame_digest};
use std::collections::BTreeMap;

/// A replica executes no slot that is further from both the newest period and its last one.
const RETENTION_PERIODS: Period = 512;

/// The frames of one loop that a decision may still name.
#[derive(Default)]
pub struct FrameDigests {
    /// By period and hash.
    digests: BTreeMap<(Period, u64), u64>,
    decided_periods: [Period; REPLICA_COUNT],
    next_eviction_period: Period,
}

impl FrameDigests {
    pub fn store_frame(&mut self, &Sample { period, source, values, .. }: &Sample) {
        let key = (period, hash_frame(period, source, values));
        self.digests.entry(key).or_insert_with(|| truncate_frame_digest(period, source, values));
        if period >= self.next_eviction_period {
            self.next_eviction_period = period + RETENTION_PERIODS;
            let anchors = self.decided_periods.iter().chain([&period]);
            self.digests.retain(|(stored, _), _| anchors.clone().any(|last| (stored - last).abs() < RETENTION_PERIODS));
        }
    }

    pub fn note_decision(&mut self, replica: usize, period: Period) {
        self.decided_periods[replica] = period;
    }

    /// Returns `hash` itself if no node recorded the frame, or if it is a digest already.
    pub fn get_digest(&self, period: Period, hash: u64) -> u64 {
        self.digests.get(&(period, hash)).copied().unwrap_or(hash)
    }
}
