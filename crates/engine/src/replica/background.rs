//! Which of the work that is not urgent an idle worker takes.

use super::ReplicaService;
use super::backlog::Purpose;
use super::suspended_steps::{BackgroundWork, Rank, SuspendedStep, Urgency};
use super::time_slices::{get_candidate_slice, get_default_slice};
use crate::Host;
use crate::constants::{CHEAP_SLICE_MIN, LOOP_ROUND_DURATION};
use crate::schedule::{Service, WorkerContext};
use quorumloop_controller::Preemption;
use quorumloop_protocol::{Clock, DECISION_HOP_COUNT, Priority, StepFailure};
use quorumloop_wire::Time;
use std::sync::atomic::Ordering::Relaxed;

impl ReplicaService {
    /// A candidate never takes the last free worker, which serves the lanes and whatever is decided meanwhile.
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

    /// True if the workers without a slow step can serve all lanes without this one.
    fn is_dispensable(&self, context: &WorkerContext<()>) -> bool {
        let (node, lanes) = (&context.pool.node, &context.pool.lanes);
        let busy_count = self.backlogs.slow_step_count.load(Relaxed) + usize::from(self.slow_priority.is_none());
        let free_count = node.worker_count.saturating_sub(busy_count);
        let loop_count: usize = lanes.iter().map(|lane| lane.shard.loops.len()).sum();
        loop_count as Time * LOOP_ROUND_DURATION <= free_count as Time * node.cluster.settings.timing.delay_bound_ns
    }

    /// True if a worker without a slow step is certainly finished.
    fn has_spare_worker(&self, worker_count: usize, now: Time) -> bool {
        let busy_lanes = self.backlogs.lanes.iter().filter(|backlog| now >= backlog.busy_from.load(Relaxed));
        busy_lanes.count() + self.backlogs.slow_step_count.load(Relaxed) < worker_count
    }

    /// Returns how the slow candidate for which this worker is counted gives up the worker. Short time slices cost a step much time, so
    /// they are avoided if no decided step should need the worker: because the others suffice, or because no recovery ballot is
    /// likely, and the candidate ends before the decision of one is due. If one is decided earlier nevertheless, it interrupts.
    pub(super) fn select_preemption(&self, context: &WorkerContext<()>, clock: Clock) -> Preemption {
        let (node, backlogs, timing) = (&context.pool.node, &*self.backlogs, context.pool.node.cluster.settings.timing);
        let slow_loop_count: usize = backlogs.lanes.iter().map(|backlog| backlog.slow_loop_count.load(Relaxed)).sum();
        let has_quick_loops = backlogs.lanes.iter().any(|backlog| backlog.busy_from.load(Relaxed) < Time::MAX);
        let needed_count = backlogs.slow_step_count.load(Relaxed) + slow_loop_count + usize::from(has_quick_loops);
        let decided_at = timing.get_hop_time(timing.get_period(clock.now), DECISION_HOP_COUNT);
        let ends_in_time = clock.now + self.visit.steps.get_expected_duration() <= decided_at
            && !backlogs.lanes.iter().any(|backlog| backlog.has_contested_slow_loop.load(Relaxed));
        let avoids_slices = get_candidate_slice(timing) < CHEAP_SLICE_MIN && self.is_finished(context, clock.monotonic);
        match avoids_slices {
            true if needed_count <= node.worker_count => Preemption::Never,
            true if ends_in_time => Preemption::Interrupt,
            _ => Preemption::TimeSlices,
        }
    }

    /// True if no further candidate may start.
    pub(super) fn are_workers_occupied(&self, worker_count: usize) -> bool {
        self.backlogs.slow_step_count.load(Relaxed) + 1 >= worker_count
    }

    /// Returns the rank of the held step if it gets its next time slice before this worker serves a lane.
    pub(super) fn find_continued_rank(&self, context: &WorkerContext<()>, now: Time) -> Option<Rank> {
        let node = &context.pool.node;
        let rank = self.suspended_steps.held_step.as_ref()?.get_rank(node.cluster.settings.timing, now);
        let may_yield = rank.urgency == Urgency::Timely(Priority::Alternative)
            && (self.suspended_steps.has_waiting_steps() || self.backlogs.has_likely_step());
        let is_continued = !may_yield
            && matches!(rank, Rank { urgency: Urgency::Timely(_), is_within_estimate: true })
            && self.backlogs.slow_step_count.load(Relaxed) < node.worker_count
            && self.is_finished(context, now);
        is_continued.then_some(rank)
    }

    /// Gives the held step, which has `rank`, one time slice.
    #[cold]
    pub(super) fn resume_step(&mut self, context: &mut WorkerContext<()>, rank: Rank, now: Time, host: &mut dyn Host) {
        let is_finished = self.is_finished(context, now);
        let is_dispensable = is_finished || self.is_dispensable(context);
        let WorkerContext { pool, assignment, .. } = context;
        let (node, timing) = (&pool.node, pool.node.cluster.settings.timing);
        let mut step = self.suspended_steps.held_step.take().expect("the worker holds a step");
        let is_uninterrupted = rank.is_within_estimate && is_finished && node.worker_count > 1;
        let (time_slice, keeps_lease) = match rank.urgency {
            Urgency::Expired => return self.suspended_steps.expire_step(step, node.worker_count, now),
            Urgency::Timely(Priority::Decided) if is_uninterrupted => (step.get_remaining_time(timing), false),
            Urgency::Timely(Priority::Decided) => (get_default_slice(timing), !is_dispensable),
            Urgency::Timely(_) | Urgency::Discarded => (get_candidate_slice(timing), false),
            Urgency::Late => (get_default_slice(timing), true),
        };
        match keeps_lease || node.worker_count == 1 {
            true => assignment.renew_lease(pool, now),
            false => assignment.release_lease(pool, host),
        }
        let overdue_at = match rank.urgency {
            Urgency::Timely(_) => now + timing.delay_bound_ns + 2 * time_slice,
            Urgency::Late => now + timing.period_ns,
            Urgency::Discarded | Urgency::Expired => Time::MAX,
        };
        assignment.announce_work(pool, step.lane_index, overdue_at);
        step.run_slice(node, time_slice, overdue_at, host);
        if rank.urgency == Urgency::Late && step.is_retry() {
            self.retry_at = host.read_clock().monotonic + time_slice;
        }
        if step.step.is_suspended() {
            self.suspended_steps.held_step = Some(step);
        } else if rank.urgency != Urgency::Discarded {
            self.unfinished_lane = Some(step.lane_index);
            self.visit.steps.set_result(step.step);
        } else if step.step.job.failure.is_some_and(StepFailure::is_abort) {
            self.suspended_steps.suspend_retention(timing, now);
        }
    }

    /// Holds a suspended step that has no deadline. If there is none, returns the time at which there will be.
    pub(super) fn find_idle_step(&mut self, context: &WorkerContext<()>, now: Time) -> Result<Rank, Time> {
        let (node, timing) = (&context.pool.node, context.pool.node.cluster.settings.timing);
        if self.suspended_steps.is_empty() {
            return Err(Time::MAX);
        }
        let is_finished = self.is_finished(context, now + get_default_slice(timing));
        let (retry_at, mut wake_at) = (self.retry_at, Time::MAX);
        let rank = self.suspended_steps.hold_step(timing, now, |step, rank| {
            let is_own = step.worker_index == context.assignment.index;
            match rank.urgency {
                Urgency::Late if step.is_retry() && now < retry_at => {
                    wake_at = retry_at;
                    false
                }
                Urgency::Late => is_own || is_finished && !step.is_retry(),
                urgency => urgency == Urgency::Discarded && is_finished,
            }
        });
        rank.filter(|rank| {
            rank.urgency == Urgency::Late
                || node.worker_count == 1
                || self.start_slow_step(Priority::Alternative, node.worker_count)
        })
        .ok_or(wake_at)
    }

    /// Holds a step without a deadline once per period, while an overload leaves no idle time. Its loop could otherwise take no trip.
    #[inline]
    pub(super) fn find_starved_step(&mut self, context: &WorkerContext<()>, now: Time) -> Option<Rank> {
        if now < self.starved_at || self.suspended_steps.is_empty() {
            return None;
        }
        self.starved_at = now + context.pool.node.cluster.settings.timing.period_ns;
        self.end_slow_step();
        self.find_idle_step(context, now).ok()
    }

    /// Returns the most important work that is not urgent or, if there is none, the time at which there will be.
    pub(super) fn find_background_work(
        &mut self,
        context: &WorkerContext<()>,
        now: Time,
    ) -> Result<BackgroundWork, Time> {
        self.end_slow_step();
        let (pool, assignment) = (&*context.pool, &context.assignment);
        // A slow step would delay the agreement of this worker's other loops, so a finished worker should take it.
        let is_finished = self.is_finished(context, now);
        let (timing, worker_count) = (pool.node.cluster.settings.timing, pool.node.worker_count);
        let backlogs =
            self.backlogs.lanes.iter().enumerate().filter(|(index, _)| !self.is_lane_in_use(pool, *index, now));
        let slow_step = backlogs.clone().map(|(index, backlog)| (backlog.slow_step_at.load(Relaxed), index)).min();
        let (slow_step_at, slow_lane_index) = slow_step.unwrap_or((Time::MAX, 0));
        // In a recovery ballot no worker may be finished before it is too late for a long step.
        let may_start_early = !is_finished
            && slow_step_at == Time::MAX
            && self.is_dispensable(context)
            && !self.has_spare_worker(worker_count, now);
        let backlogs =
            backlogs.filter(|(_, backlog)| is_finished || may_start_early && backlog.needs_early_start.load(Relaxed));
        // No alternative takes a worker while the likely step of any loop waits, even in a lane that is in use.
        let priority = if self.backlogs.has_likely_step() { Priority::Likely } else { Priority::Alternative };
        let candidates = backlogs.filter_map(|(index, backlog)| match priority {
            Priority::Likely => backlog.has_likely_step.load(Relaxed).then_some((now, index)),
            _ => Some((backlog.alternative_at.load(Relaxed), index)),
        });
        let (candidate_at, lane_index) = candidates.min().unwrap_or((Time::MAX, 0));
        let lanes = assignment.get_available_lanes(pool, now).filter(|&index| !self.is_lane_in_use(pool, index, now));
        let get_order = |index: usize| {
            let backlog = &self.backlogs.lanes[index];
            match backlog.overdue_signing_at.load(Relaxed) {
                overdue_at if now >= overdue_at => (false, overdue_at, index),
                _ => (true, backlog.background_at.load(Relaxed).min(pool.lanes[index].get_reply_time(now)), index),
            }
        };
        let (_, background_at, background_lane_index) = lanes.map(get_order).min().unwrap_or((true, Time::MAX, 0));
        let background_visit =
            (now >= background_at).then_some(BackgroundWork::Visit(background_lane_index, Purpose::Background));

        let new_step = match slow_step_at <= if is_finished { Time::MAX - 1 } else { now } {
            true => Some((Priority::Decided, slow_lane_index)),
            false => (now >= candidate_at).then_some((priority, lane_index)),
        };
        let is_eligible = |SuspendedStep { step, .. }: &SuspendedStep, rank: Rank| match rank.urgency {
            Urgency::Expired | Urgency::Timely(Priority::Decided) => true,
            Urgency::Timely(_) => {
                is_finished || may_start_early && (!rank.is_within_estimate || step.estimate.needs_early_start(timing))
            }
            Urgency::Late | Urgency::Discarded => false,
        };
        let new_priority = new_step.map(|(priority, _)| priority);
        let rank = self.suspended_steps.hold_step(timing, now, |step, rank| {
            is_eligible(step, rank) && new_priority.is_none_or(|priority| rank.precedes_new_step(priority))
        });
        let slow_work = match rank {
            // A step that may be hung must not hold up checkpoints and replies.
            Some(Rank { urgency: Urgency::Timely(_), is_within_estimate: false }) if background_visit.is_some() => None,
            Some(rank @ Rank { urgency: Urgency::Timely(priority), .. }) => {
                Some((priority, BackgroundWork::Resume(rank)))
            }
            Some(rank) => return Ok(BackgroundWork::Resume(rank)),
            None => {
                new_step.map(|(priority, index)| (priority, BackgroundWork::Visit(index, Purpose::SlowStep(priority))))
            }
        };
        let wake_at = if now < candidate_at { candidate_at.min(slow_step_at) } else { slow_step_at };
        match slow_work {
            Some((priority, work)) if self.start_slow_step(priority, worker_count) => Ok(work),
            _ => background_visit.ok_or(wake_at.min(background_at)),
        }
    }
}
