//! The work of each lane that is not urgent.

use super::worker_loads::WorkerLoads;
use crossbeam_utils::CachePadded;
use quorumloop_protocol::Priority;
use quorumloop_wire::Time;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering::Relaxed};

/// Why a worker visits a lane, which decides the work that it takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// Outputs, and quick steps of values that are decided or likely.
    Urgent,
    /// One slow step of at least this priority.
    SlowStep(Priority),
    /// Replies to `FETCH`, checkpoints, and quick steps of alternative values.
    Background,
}

/// A lane's less urgent work, published so that idle workers find it without the lock.
/// Times are monotonic.
pub struct Backlog {
    /// From this time a decided slow step may take any worker that has nothing urgent; [`Time::MAX`] if there is none.
    pub slow_step_at: AtomicI64,
    /// A slow step of at least [`Priority::Likely`] waits.
    pub has_likely_step: AtomicBool,
    /// From this time a slow alternative may start; [`Time::MAX`] if there is none.
    pub alternative_at: AtomicI64,
    /// A waiting slow candidate may miss its deadline unless it starts before a recovery ballot has ended.
    pub needs_early_start: AtomicBool,
    pub slow_loop_count: AtomicUsize,
    /// The last slot of a slow loop needed a recovery ballot.
    pub has_contested_slow_loop: AtomicBool,
    /// The tick of the first period that a loop with a quick step has not decided.
    pub busy_from: AtomicI64,
    pub background_at: AtomicI64,
    /// From this time the lane's checkpoints precede the background work of all lanes.
    pub overdue_signing_at: AtomicI64,
    /// The last slot of most loops needed a recovery ballot.
    pub is_contested: AtomicBool,
}

impl Default for Backlog {
    fn default() -> Self {
        let [slow_step_at, alternative_at, busy_from, background_at] = [Time::MAX, Time::MAX, 0, 0].map(AtomicI64::new);
        let (has_likely_step, needs_early_start, slow_loop_count, has_contested_slow_loop, is_contested) =
            Default::default();
        Self {
            slow_step_at,
            has_likely_step,
            alternative_at,
            needs_early_start,
            slow_loop_count,
            has_contested_slow_loop,
            busy_from,
            background_at,
            overdue_signing_at: Time::MAX.into(),
            is_contested,
        }
    }
}

impl Backlog {
    /// Whether a decided, a likely and an alternative slow step wait.
    #[inline]
    pub fn get_waiting_priorities(&self) -> [bool; 3] {
        let [is_decided, is_alternative] =
            [&self.slow_step_at, &self.alternative_at].map(|at| at.load(Relaxed) < Time::MAX);
        [is_decided, self.has_likely_step.load(Relaxed), is_alternative]
    }
}

pub struct Backlogs {
    pub lanes: Vec<CachePadded<Backlog>>,
    /// Workers that are executing a slow step, decided or not.
    pub slow_step_count: AtomicUsize,
    pub loads: WorkerLoads,
}

impl Backlogs {
    pub fn new(lane_count: usize, worker_count: usize) -> Self {
        Self {
            lanes: (0..lane_count).map(|_| Default::default()).collect(),
            slow_step_count: 0.into(),
            loads: WorkerLoads::new(lane_count, worker_count),
        }
    }

    pub fn has_likely_step(&self) -> bool {
        self.lanes.iter().any(|backlog| backlog.has_likely_step.load(Relaxed))
    }
}
