//! Admission control: limits how many stalled loops a worker recovers at once.
//!
//! A recovery ballot costs 3 times as much as a usual period, and the next one supersedes it a period later. If a
//! loaded worker ran one for every loop, none would finish, and the overload would never end. See
//! `journal/overload.md`.

use super::loop_set::LoopSet;
use crate::Node;
use quorumloop_wire::{LoopId, Period, Time};

/// About what a recovery ballot costs one replica.
const BALLOT_DURATION: Time = 30_000;
/// Under overload, a loop may retry in one of this many periods.
const RETRY_PERIODS: Period = 8;
/// Consecutive loops that retry together, and so share datagrams.
const GROUP_SIZE: LoopId = 16;

pub struct Admission {
    /// The loops that are not in the fast path.
    pub slow_path_loops: LoopSet,
    /// The shard's share of the ballots that a worker can run in a period.
    slow_path_count_max: u32,
}

impl Admission {
    pub fn new(node: &Node) -> Self {
        let lane_count = node.get_shards().count().div_ceil(node.worker_count) as Time;
        let count_max = node.cluster.settings.timing.period_ns / BALLOT_DURATION / lane_count;
        Self { slow_path_loops: LoopSet::EMPTY, slow_path_count_max: count_max.try_into().unwrap_or(u32::MAX) }
    }

    /// Returns whether a loop may retry in `period`. The clock selects the loops, so their replicas agree.
    pub fn create_retry_filter(&self, period: Period) -> impl Fn(LoopId) -> bool + use<> {
        let is_overloaded = self.slow_path_loops.get_member_count() > self.slow_path_count_max;
        move |loop_id| !is_overloaded || (period + Period::from(loop_id / GROUP_SIZE)) % RETRY_PERIODS == 0
    }
}
