//! The steps of a node that have outlasted a time slice. Any worker resumes them, in the order of their [`Urgency`], so neither
//! a slow step nor a hung one holds up other loops, and a decided step waits for a candidate for one short slice at most.

use super::backlog::Purpose;
use super::claimed_step::ClaimedStep;
use super::suspension_token::SuspensionToken;
use super::time_slices::compute_allowance;
use crate::constants::{PROCESS_REPLACEMENT_DURATION, RETAINED_STEP_COUNT_MAX, UNRETAINED_PERIODS};
use crate::{Host, Node};
use quorumloop_protocol::{Priority, Timing};
use quorumloop_wire::Time;
use spin::mutex::SpinMutex;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

/// Some microseconds. A worker that holds the lock of [`OfferedSteps`] for longer has stalled.
const LOCK_ATTEMPT_COUNT: usize = 256;

/// The order in which suspended steps are resumed; the greatest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Its result is of no use. It gets only time that nothing else needs, and only because ending it would also end its process,
    /// with the tables that earlier steps have computed.
    Discarded,
    /// It has no deadline to meet.
    Late,
    Timely(Priority),
    /// It is discarded, and may be hung or cannot finish in idle time. It must be dropped or retained.
    Expired,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    pub urgency: Urgency,
    /// It has not run for much longer than the loop's last steps, so it is probably not hung.
    pub is_within_estimate: bool,
}

impl Rank {
    /// A step that may be hung yields to a new one of its own priority.
    pub fn precedes_new_step(self, priority: Priority) -> bool {
        self > Self { urgency: Urgency::Timely(priority), is_within_estimate: false }
    }
}

/// What an idle worker does next.
pub enum BackgroundWork {
    /// With the lane's index.
    Visit(usize, Purpose),
    /// A time slice of the step that the worker holds.
    Resume(Rank),
}

pub struct SuspendedStep {
    pub step: ClaimedStep,
    pub lane_index: usize,
    /// The worker that has started it.
    pub worker_index: usize,
    token: Arc<SuspensionToken>,
    /// The sum of its time slices.
    run_time: Time,
    /// The monotonic time one period after its first slice.
    late_at: Time,
    /// Present if it is retained. See [`SuspendedSteps::expire_step`].
    retention_permit: Option<Arc<()>>,
}

impl SuspendedStep {
    pub fn new(step: ClaimedStep, token: Arc<SuspensionToken>, lane_index: usize, run_time: Time) -> Self {
        Self { step, lane_index, worker_index: 0, token, run_time, late_at: Time::MAX, retention_permit: None }
    }

    /// The loop's step before this one was aborted, so this one will probably be too.
    pub fn is_retry(&self) -> bool {
        self.step.estimate.was_aborted
    }

    /// The run time that is left until the step exceeds its estimate.
    pub fn get_remaining_time(&self, timing: Timing) -> Time {
        compute_allowance(self.step.estimate.duration, timing) - self.run_time
    }

    pub fn get_rank(&self, timing: Timing, now: Time) -> Rank {
        let estimate = &self.step.estimate;
        let may_be_hung = self.run_time >= compute_allowance(estimate.get_duration_max(), timing)
            && self.get_remaining_time(timing) <= 0;
        let is_late = now >= self.late_at || estimate.duration >= timing.period_ns;
        let can_finish = match estimate.get_duration_max() - self.run_time {
            ..=PROCESS_REPLACEMENT_DURATION => now < self.late_at + timing.period_ns,
            // The margin keeps the kernel from throttling a real-time worker.
            remaining_time => now + remaining_time < self.late_at - timing.period_ns / 5,
        };
        let urgency = match self.token.find_priority() {
            None if (may_be_hung || !can_finish) && self.retention_permit.is_none() => Urgency::Expired,
            None => Urgency::Discarded,
            Some(Priority::Carried) => Urgency::Late,
            Some(_) if is_late || self.is_retry() && may_be_hung => Urgency::Late,
            Some(priority) => Urgency::Timely(priority),
        };
        Rank { urgency, is_within_estimate: self.get_remaining_time(timing) > 0 }
    }

    /// From the monotonic time `overdue_at`, the shard lets other workers repeat the step.
    pub fn run_slice(&mut self, node: &Node, time_slice: Time, overdue_at: Time, host: &mut dyn Host) {
        self.token.set_overdue_time(overdue_at);
        self.step.resume_step(node, time_slice, host);
        self.run_time += time_slice;
    }
}

/// The suspended steps of a node that no worker holds.
#[derive(Default)]
pub struct OfferedSteps {
    steps: SpinMutex<Vec<SuspendedStep>>,
    has_steps: AtomicBool,
    /// Each retained step has a clone.
    retention_permit: Arc<()>,
    /// The monotonic time before which no step is retained.
    unretained_until: AtomicI64,
}

impl OfferedSteps {
    /// Takes `new_steps`, and then calls `update`. Returns `None` if a stalled worker holds the lock.
    fn update_steps<T>(
        &self,
        new_steps: &mut Vec<SuspendedStep>,
        update: impl FnOnce(&mut Vec<SuspendedStep>) -> T,
    ) -> Option<T> {
        let mut steps = (0..LOCK_ATTEMPT_COUNT).find_map(|_| {
            std::hint::spin_loop();
            self.steps.try_lock()
        })?;
        steps.extend(new_steps.drain(..).inspect(|step| step.token.set_overdue_time(Time::MAX)));
        let result = update(&mut steps);
        self.has_steps.store(!steps.is_empty(), Relaxed);
        Some(result)
    }
}

/// One worker's access to the suspended steps of its node.
pub struct SuspendedSteps {
    /// The step that gets this worker's next time slice, or has had its last.
    pub held_step: Option<SuspendedStep>,
    /// They wait for the lock of `offered_steps`.
    unoffered_steps: Vec<SuspendedStep>,
    offered_steps: Arc<OfferedSteps>,
    has_skipped_offers: bool,
}

impl SuspendedSteps {
    pub fn new(offered_steps: Arc<OfferedSteps>) -> Self {
        Self { held_step: None, unoffered_steps: Vec::new(), offered_steps, has_skipped_offers: false }
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.held_step.is_none() && !self.has_waiting_steps()
    }

    #[inline]
    pub fn has_waiting_steps(&self) -> bool {
        !self.unoffered_steps.is_empty() || self.offered_steps.has_steps.load(Relaxed)
    }

    /// Offers `steps`, which the worker `worker_index` has just suspended.
    #[cold]
    pub fn add_steps(&mut self, steps: &mut Vec<SuspendedStep>, worker_index: usize, late_at: Time) {
        self.unoffered_steps.extend(steps.drain(..).map(|step| SuspendedStep { worker_index, late_at, ..step }));
        self.offer_steps();
    }

    /// Lets any worker take the steps of this one. Call it before any other work, and before a sleep.
    #[inline]
    pub fn offer_steps(&mut self) {
        if self.held_step.is_some() || !self.unoffered_steps.is_empty() {
            self.unoffered_steps.extend(self.held_step.take());
            self.offered_steps.update_steps(&mut self.unoffered_steps, |_| ());
        }
    }

    /// Takes this worker's steps and the offered ones. Returns `None` if a stalled worker holds the lock.
    pub fn take_steps(&mut self) -> Option<Vec<SuspendedStep>> {
        self.unoffered_steps.extend(self.held_step.take());
        self.offered_steps.update_steps(&mut self.unoffered_steps, std::mem::take)
    }

    /// Drops `step`, which has [expired](Urgency::Expired), unless it is retained until it ends. If it is computing a table, the
    /// process that replaces its own would start that again, and be killed in turn.
    pub fn expire_step(&mut self, step: SuspendedStep, worker_count: usize, now: Time) {
        let OfferedSteps { retention_permit, unretained_until, .. } = &*self.offered_steps;
        if step.step.estimate.duration - step.run_time <= PROCESS_REPLACEMENT_DURATION
            && Arc::strong_count(retention_permit) <= RETAINED_STEP_COUNT_MAX * worker_count
            && now >= unretained_until.load(Relaxed)
        {
            self.held_step = Some(SuspendedStep { retention_permit: Some(retention_permit.clone()), ..step });
            self.offer_steps();
        }
    }

    /// Call when a discarded step has crashed or timed out. A liar could otherwise fill all idle time with hung steps.
    pub fn suspend_retention(&self, timing: Timing, now: Time) {
        self.offered_steps.unretained_until.store(now + UNRETAINED_PERIODS * timing.period_ns, Relaxed);
    }

    /// True if this worker must poll again soon, because it could not lock the offered steps.
    pub fn needs_retry(&mut self) -> bool {
        std::mem::take(&mut self.has_skipped_offers) || !self.unoffered_steps.is_empty()
    }

    /// Holds the step of the highest rank that `is_eligible`, and returns that rank.
    ///
    /// Within their estimates, steps run one after the other. Beyond, the one that has run least is next, so that a step which is
    /// only a little slow does not wait behind hung ones.
    #[inline]
    pub fn hold_step(
        &mut self,
        timing: Timing,
        now: Time,
        mut is_eligible: impl FnMut(&SuspendedStep, Rank) -> bool,
    ) -> Option<Rank> {
        if self.is_empty() {
            return None;
        }
        let mut find_key = |step: &SuspendedStep, is_held: bool| {
            let rank = step.get_rank(timing, now);
            let order = if rank.is_within_estimate { (is_held, step.run_time) } else { (false, -step.run_time) };
            is_eligible(step, rank).then_some((rank, order))
        };
        let mut best_key = self.held_step.as_ref().and_then(|step| find_key(step, true));
        let mut take_better_step = |steps: &mut Vec<SuspendedStep>| {
            let keys = steps.iter().enumerate().map(|(index, step)| (find_key(step, false), index));
            let index;
            (best_key, index) = keys.max().filter(|&(key, _)| key > best_key)?;
            Some(steps.swap_remove(index))
        };
        let result = self.offered_steps.update_steps(&mut self.unoffered_steps, &mut take_better_step);
        self.has_skipped_offers |= result.is_none();
        if let Some(step) = result.unwrap_or_else(|| take_better_step(&mut self.unoffered_steps)) {
            self.offer_steps();
            self.held_step = Some(step);
        }
        best_key.map(|(rank, _)| rank)
    }
}
