//! What a shard does differently while many of its loops are late. A period that is started too late, or only by some replicas,
//! needs a ballot in each of them, which prolongs the overload. These are timing rules; see `journal/stall-recovery.md`.

use crate::{FRAME_PERIODS, LoopSet, OVERLOAD_LOOP_COUNT, Timing};
use quorumloop_wire::{Period, Time};

/// After this many hops, a period has too little time left for ballot 0 in the loops that have just ended a stall.
const RESUMPTION_HOP_COUNT: i64 = 2;
/// After this many hops, the replies to the first requests after a stop may arrive only in the next period.
const REQUEST_HOP_COUNT: i64 = 4;

#[derive(Clone, Default)]
pub struct Overload {
    /// Over [`OVERLOAD_LOOP_COUNT`] loops had not decided the last period when this one began.
    pub is_active: bool,
    was_active: bool,
    /// They propose no value in this period, but adopt that of a peer.
    pub resuming_loops: LoopSet,
    /// They were late when a stop of this process ended. Their peers have probably observed an earlier period.
    stopped_loops: LoopSet,
}

impl Overload {
    /// `late_loops` have not decided the last period. `period_count` periods have passed since the last call.
    pub fn enter_period(&mut self, late_loops: LoopSet, period_count: Period) {
        self.was_active = std::mem::replace(&mut self.is_active, late_loops.count_members() > OVERLOAD_LOOP_COUNT);
        self.stopped_loops |= late_loops.keep_if(self.is_active && period_count > FRAME_PERIODS);
        self.resuming_loops = LoopSet::EMPTY;
    }

    /// True if a late decision probably comes from the overload, and not from a faulty replica.
    #[inline]
    pub fn is_recent(&self) -> bool {
        self.is_active || self.was_active
    }

    /// Call before the rules apply. After a stop that can be periods later than [`Self::enter_period`], because input comes first.
    #[inline]
    pub fn delay_stopped_loops(&mut self, timing: Timing, now: Time) {
        if !(self.stopped_loops - self.resuming_loops).is_empty() {
            self.resuming_loops |= self.stopped_loops;
            self.stopped_loops = self.stopped_loops.keep_if(has_passed_hop(timing, now, REQUEST_HOP_COUNT));
        }
    }

    /// Call when `loops` have opened a slot.
    #[inline]
    pub fn remove_loops(&mut self, loops: LoopSet) {
        self.stopped_loops -= loops;
        self.resuming_loops -= loops;
    }

    /// `loops` have decided, and `stalled_loops` among them a slot that had waited for this replica's vote for over a period. Returns
    /// those that wait for the next period.
    #[inline]
    pub fn note_decisions(&mut self, loops: LoopSet, stalled_loops: LoopSet, timing: Timing, now: Time) -> LoopSet {
        let waiting_loops = stalled_loops.keep_if(has_passed_hop(timing, now, RESUMPTION_HOP_COUNT));
        self.remove_loops(loops);
        self.resuming_loops |= waiting_loops;
        waiting_loops
    }
}

#[inline]
fn has_passed_hop(timing: Timing, now: Time, hop_count: i64) -> bool {
    now > timing.get_hop_time(timing.get_period(now), hop_count)
}
