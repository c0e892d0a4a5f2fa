//! The work that is not urgent, and which of it an idle worker takes.

use super::ReplicaService;
use crate::schedule::{Service, WorkerContext};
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
    /// The tick of the first period that a loop with a quick step has not decided.
    pub busy_from: AtomicI64,
    pub background_at: AtomicI64,
    /// The last slot of most loops needed a recovery ballot.
    pub is_contested: AtomicBool,
}

impl Default for Backlog {
    fn default() -> Self {
        let [slow_step_at, alternative_at, busy_from, background_at] = [Time::MAX, Time::MAX, 0, 0].map(AtomicI64::new);
        let (has_likely_step, is_contested) = Default::default();
        Self { slow_step_at, has_likely_step, alternative_at, busy_from, background_at, is_contested }
    }
}

pub struct Backlogs {
    pub lanes: Vec<CachePadded<Backlog>>,
    /// Workers that are executing a slow step, decided or not.
    slow_step_count: AtomicUsize,
}

impl Backlogs {
    pub fn new(lane_count: usize) -> Self {
        Self { lanes: (0..lane_count).map(|_| Default::default()).collect(), slow_step_count: 0.into() }
    }
}

impl ReplicaService {
    /// A slow candidate cannot be interrupted, so a worker must stay free for whatever is decided meanwhile.
    fn start_slow_step(&mut self, priority: Priority, worker_count: usize) -> bool {
        let admit = |count| (priority == Priority::Decided || count + 1 < worker_count).then_some(count + 1);
        self.slow_priority = self.backlogs.slow_step_count.fetch_update(Relaxed, Relaxed, admit).ok().map(|_| priority);
        self.slow_priority.is_some()
    }

    pub(super) fn end_slow_step(&mut self) {
        if self.slow_priority.take().is_some() {
            self.backlogs.slow_step_count.fetch_sub(1, Relaxed);
        }
    }

    /// True if the quick loops of this worker's usual lanes have decided the current period.
    pub(super) fn is_finished(&self, context: &WorkerContext<()>, now: Time) -> bool {
        context.assignment.usual_lanes.iter().all(|&index| now < self.backlogs.lanes[index].busy_from.load(Relaxed))
    }

    /// Returns the most important work that is not urgent or, if there is none, the time at which there will be.
    pub(super) fn find_background_work(
        &mut self,
        context: &WorkerContext<()>,
        now: Time,
    ) -> Result<(usize, Purpose), Time> {
        self.end_slow_step();
        let (pool, assignment) = (&*context.pool, &context.assignment);
        // A slow step would delay the agreement of this worker's other loops, so a finished worker should take it.
        let is_finished = self.is_finished(context, now);
        let backlogs =
            self.backlogs.lanes.iter().enumerate().filter(|(index, _)| !self.is_lane_in_use(pool, *index, now));
        let slow_step = backlogs.clone().map(|(index, backlog)| (backlog.slow_step_at.load(Relaxed), index)).min();
        let (slow_step_at, slow_lane_index) = slow_step.unwrap_or((Time::MAX, 0));
        if slow_step_at <= if is_finished { Time::MAX - 1 } else { now } {
            self.start_slow_step(Priority::Decided, pool.node.worker_count);
            return Ok((slow_lane_index, Purpose::SlowStep(Priority::Decided)));
        }
        // No alternative takes a worker while the likely step of any loop waits, even in a lane that is in use.
        let has_likely_step = |backlog: &CachePadded<Backlog>| backlog.has_likely_step.load(Relaxed);
        let priority =
            if self.backlogs.lanes.iter().any(has_likely_step) { Priority::Likely } else { Priority::Alternative };
        let candidates = backlogs.filter_map(|(index, backlog)| match priority {
            Priority::Likely => has_likely_step(backlog).then_some((now, index)),
            _ => Some((backlog.alternative_at.load(Relaxed), index)),
        });
        let (candidate_at, lane_index) = candidates.min().unwrap_or((Time::MAX, 0));
        if now >= candidate_at && is_finished && self.start_slow_step(priority, pool.node.worker_count) {
            return Ok((lane_index, Purpose::SlowStep(priority)));
        }
        let wake_at = if now < candidate_at { candidate_at.min(slow_step_at) } else { slow_step_at };
        let lanes = assignment.get_available_lanes(pool, now).filter(|&index| !self.is_lane_in_use(pool, index, now));
        match lanes.map(|index| (self.backlogs.lanes[index].background_at.load(Relaxed), index)).min() {
            Some((background_at, lane_index)) if now >= background_at => Ok((lane_index, Purpose::Background)),
            next => Err(next.map_or(wake_at, |(background_at, _)| background_at.min(wake_at))),
        }
    }
}
