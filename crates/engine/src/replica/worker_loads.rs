//! The late loops of each worker's usual lanes, which decide whether those lanes are overloaded.

use crate::Node;
use crate::constants::SHARD_OVERHEAD_LOOP_COUNT;
use crossbeam_utils::CachePadded;
use quorumloop_protocol::Load;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Each word is the `late_count` of a [`Load`].
pub struct WorkerLoads {
    lanes: Vec<AtomicU64>,
    workers: Vec<CachePadded<AtomicU64>>,
}

impl WorkerLoads {
    pub fn new(lane_count: usize, worker_count: usize) -> Self {
        Self {
            lanes: (0..lane_count).map(|_| AtomicU64::default()).collect(),
            workers: (0..worker_count).map(|_| CachePadded::default()).collect(),
        }
    }

    #[inline]
    pub fn set_load(&self, node: &Node, lane_index: usize, load: Load, is_worker_busy: bool) {
        let overhead = if is_worker_busy && load.late_count > 0 { SHARD_OVERHEAD_LOOP_COUNT } else { 0 };
        let (word, lane) = ((load.late_count + overhead) as u64, &self.lanes[lane_index]);
        if lane.load(Relaxed) != word {
            let difference = word.wrapping_sub(lane.swap(word, Relaxed));
            self.workers[node.get_usual_worker(lane_index)].fetch_add(difference, Relaxed);
        }
    }

    /// Returns the load of the other lanes that have the same usual worker. A concurrent update can make it too low.
    #[inline]
    pub fn get_other_load(&self, node: &Node, lane_index: usize) -> Load {
        let words = [&*self.workers[node.get_usual_worker(lane_index)], &self.lanes[lane_index]];
        let [total, own] = words.map(|word| word.load(Relaxed));
        Load { late_count: (total.wrapping_sub(own) as i64).max(0) as usize }
    }
}
