//! Which lane a worker serves next: its usual ones, then those whose lease has expired or whose work is overdue.

use crate::constants::{
    BACKGROUND_SHARE_DIVISOR, LEASE_RENEWAL_INTERVAL, LOCK_RETRY_DELAY, RETIREMENT_PERIODS, STARVATION_PERIODS,
};
use crate::lane::Lane;
use crate::link::{Inbox, Sender};
use crate::parallel::map_in_parallel;
use crate::work_meter::WorkMeter;
use crate::{BlockWriter, Host, LoopSet, Node, Poll, Shard, Worker};
use crossbeam_utils::CachePadded;
use quorumloop_protocol::Timing;
use quorumloop_wire::Time;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering::Relaxed};

/// A worker's claim on its usual lanes and on its unfinished work. Every poll renews it. Times are monotonic.
struct Lease {
    /// Until this time no other worker serves its usual lanes. A takeover moves a lane's state to a cold cache, so it
    /// happens only if the worker has stalled or has released the lease.
    expires_at: AtomicI64,
    /// The lane from which it holds unfinished work.
    lane_index: AtomicUsize,
    /// [`Time::MAX`] if it holds nothing.
    overdue_at: AtomicI64,
}

/// What the workers of a node share.
pub struct WorkerPool<State> {
    pub node: Node,
    pub lanes: Vec<Arc<Lane<State>>>,
    /// By lane: the indexes of [`Shard::masked_loops`].
    pub masked_loops: Vec<LoopSet>,
    leases: Vec<CachePadded<Lease>>,
}

impl<State> WorkerPool<State> {
    #[inline]
    fn get_lease_expiry(&self, lane_index: usize) -> Time {
        self.leases[self.node.get_usual_worker(lane_index)].expires_at.load(Relaxed)
    }
}

/// The part of a worker that is the same in every role.
pub struct WorkerContext<State> {
    pub pool: Arc<WorkerPool<State>>,
    pub inbox: Inbox,
    pub sender: Sender,
    pub block: BlockWriter,
    pub assignment: LaneAssignment,
    pub work_meter: WorkMeter,
}

/// Which lanes of the [`WorkerPool`] one worker serves, and in what order.
pub struct LaneAssignment {
    /// The worker's.
    pub index: usize,
    /// The lanes that this worker usually serves.
    pub usual_lanes: Vec<usize>,
    other_lanes: Vec<usize>,
    lease_duration: Time,
    has_announced_work: bool,
}

impl LaneAssignment {
    /// Call at each poll and after a long part of one, so that only a stall loses the lease.
    #[inline]
    pub fn renew_lease<State>(&self, pool: &WorkerPool<State>, now: Time) {
        let (expires_at, renewed_until) = (&pool.leases[self.index].expires_at, now + self.lease_duration);
        if renewed_until > expires_at.load(Relaxed) + LEASE_RENEWAL_INTERVAL {
            expires_at.store(renewed_until, Relaxed);
        }
    }

    /// Asks the other workers to repeat the lane's work unless this worker is done by `overdue_at`.
    #[inline]
    pub fn announce_work<State>(&mut self, pool: &WorkerPool<State>, lane_index: usize, overdue_at: Time) {
        let lease = &pool.leases[self.index];
        lease.lane_index.store(lane_index, Relaxed);
        lease.overdue_at.store(overdue_at, Relaxed);
        self.has_announced_work = true;
    }

    /// Lets the other workers serve this worker's lanes at once. Call it before a long step.
    pub fn release_lease<State>(&self, pool: &WorkerPool<State>, host: &mut dyn Host) {
        if pool.leases[self.index].expires_at.swap(0, Relaxed) != 0 {
            host.wake_workers();
        }
    }

    fn is_available<State>(&self, pool: &WorkerPool<State>, lane_index: usize, now: Time) -> bool {
        pool.node.get_usual_worker(lane_index) == self.index || now >= pool.get_lease_expiry(lane_index)
    }

    /// The usual lanes, then those whose lease has expired.
    pub fn get_available_lanes<State>(&self, pool: &WorkerPool<State>, now: Time) -> impl Iterator<Item = usize> {
        let has_expired_lease = move |index: &&usize| now >= pool.get_lease_expiry(**index);
        self.usual_lanes.iter().chain(self.other_lanes.iter().filter(has_expired_lease)).copied()
    }
}

/// What a role does with its lanes.
pub trait Service: Send + 'static {
    type State: Send + 'static;

    /// How long a worker may go without renewing its lease before others take over its lanes.
    fn get_lease_duration(timing: Timing) -> Time;

    /// Returns how long before the lease expires this worker takes over the lane, which is another worker's.
    fn get_takeover_lead(&self, _: &WorkerContext<Self::State>, _lane_index: usize, _now: Time) -> Time {
        0
    }

    /// True while another worker keeps this one from serving the lane.
    fn is_lane_in_use(&self, pool: &WorkerPool<Self::State>, lane_index: usize, now: Time) -> bool {
        pool.lanes[lane_index].is_in_use(now)
    }

    /// Reads the lane's links, runs its timers and does its most urgent work. Returns false if there was none.
    fn serve_lane(
        &mut self,
        context: &mut WorkerContext<Self::State>,
        lane_index: usize,
        now: Time,
        host: &mut dyn Host,
    ) -> bool;

    /// Returns the lane to which the last visit must deliver results.
    fn find_unfinished_lane(&self) -> Option<usize> {
        None
    }

    /// True between two time slices of a step. The lease and the announced work then stay as the last slice has left them.
    fn holds_step(&self) -> bool {
        false
    }

    /// True if the node's workers have steps between two time slices.
    fn has_suspended_steps(&self) -> bool {
        false
    }

    /// Drops the suspended steps that this worker can reach, and has their lanes repeat them. Returns false to be called again.
    fn abandon_steps(&mut self, _: &WorkerPool<Self::State>) -> bool {
        true
    }

    /// Gives the held step its next time slice if that precedes serving the lanes, and returns true if it has.
    fn continue_step(&mut self, _: &mut WorkerContext<Self::State>, _now: Time, _: &mut dyn Host) -> bool {
        false
    }

    /// Does work that must not delay urgent work. If there is none, returns the time at which there will be.
    fn serve_background(
        &mut self,
        _: &mut WorkerContext<Self::State>,
        _now: Time,
        _: &mut dyn Host,
    ) -> Result<(), Time> {
        Err(Time::MAX)
    }
}

struct ScheduledWorker<S: Service> {
    context: WorkerContext<S::State>,
    service: S,
    /// A second reference to `context.pool`, usable while the service borrows `context` mutably.
    pool: Arc<WorkerPool<S::State>>,
    /// A worker that has not been idle for a period gives background work a share of its time, which may end the overload.
    background_due_at: Time,
    /// The last lane whose excess input it served.
    excess_lane_index: usize,
    /// The last poll skipped a lane that another worker was using.
    has_skipped_lane: bool,
    /// The start of the last poll, if it served a lane.
    served_at: Option<Time>,
    /// Of the consecutive polls that have served a lane. See [`Record::Busy`](crate::Record::Busy).
    busy_duration: Time,
    is_idle: bool,
    /// The monotonic time from which it retires even though it has work.
    retirement_due_at: Option<Time>,
}

/// It has room for a visit in which every loop of a shard installs a checkpoint, or a full inbox of votes.
pub fn create_block_writer(node: &Node) -> BlockWriter {
    BlockWriter::new((1 << 17) + node.get_shard_size_max() * (2048 + node.cluster.settings.state_size))
}

/// `new_lanes` has the lanes of [`Node::get_new_shards`].
pub fn create_workers<S: Service>(
    node: Node,
    new_lanes: Vec<Lane<S::State>>,
    create_service: impl Fn(&Node) -> S + Sync,
) -> Vec<Box<dyn Worker>> {
    let create_lease = |_| Lease { expires_at: 0.into(), lane_index: 0.into(), overdue_at: Time::MAX.into() }.into();
    let lease_duration = S::get_lease_duration(node.cluster.settings.timing);
    let list_masked = |shard: &Shard| shard.masked_loops.iter().filter_map(|&id| shard.find_loop_index(id)).collect();
    let lanes = node.share_revised_parts(new_lanes, |lane, shard| lane.create_successor(&node, shard));
    let masked_loops = node.get_shards().map(list_masked).collect();
    let leases = (0..node.worker_count).map(create_lease).collect();
    let pool = Arc::new(WorkerPool { leases, node, lanes, masked_loops });
    let create_worker = |&index: &usize| -> Box<dyn Worker> {
        let (usual_lanes, mut other_lanes): (Vec<_>, Vec<_>) =
            (0..pool.lanes.len()).partition(|&lane| pool.node.get_usual_worker(lane) == index);
        // Idle workers start at different lanes, and from the end that the usual workers reach last.
        other_lanes.reverse();
        let rotation = index.min(other_lanes.len());
        other_lanes.rotate_left(rotation);
        let context = WorkerContext {
            pool: pool.clone(),
            inbox: Inbox::new(&pool.node),
            sender: Sender,
            work_meter: WorkMeter::default(),
            block: create_block_writer(&pool.node),
            assignment: LaneAssignment { index, usual_lanes, other_lanes, lease_duration, has_announced_work: false },
        };
        Box::new(ScheduledWorker {
            context,
            service: create_service(&pool.node),
            pool: pool.clone(),
            background_due_at: Time::MAX,
            excess_lane_index: 0,
            has_skipped_lane: false,
            served_at: None,
            busy_duration: 0,
            is_idle: false,
            retirement_due_at: None,
        })
    };
    map_in_parallel(&Vec::from_iter(0..pool.node.worker_count), pool.node.get_setup_thread_count(), create_worker)
}

impl<S: Service> ScheduledWorker<S> {
    /// Returns the time of the next timer if there was nothing to do.
    fn serve_next(&mut self, now: Time, host: &mut dyn Host) -> Result<(), Time> {
        let Self { context, service, pool, background_due_at, has_skipped_lane, served_at, .. } = self;
        context.inbox.has_skipped_input = false;
        if let Some(lane_index) = service.find_unfinished_lane() {
            service.serve_lane(context, lane_index, now, host);
            *served_at = Some(now);
            return Ok(());
        }
        let next_due_at = now + pool.node.cluster.settings.timing.period_ns;
        let is_due = now >= *background_due_at;
        *background_due_at = if is_due { next_due_at } else { next_due_at.min(*background_due_at) };
        if is_due && service.serve_background(context, now, host).is_ok() {
            *background_due_at = next_due_at.min(now + BACKGROUND_SHARE_DIVISOR * (host.read_clock().monotonic - now));
            return Ok(());
        }
        let mut wake_at = request_overdue_work(pool, now);
        // The fixed order lets the first lanes meet their deadlines, but in an overload it would never reach the last.
        if let Some(lane_index) = find_starved_lane(service, context, now)
            && service.serve_lane(context, lane_index, now, host)
        {
            *served_at = Some(now);
            return Ok(());
        }
        for position in 0..pool.lanes.len() {
            let LaneAssignment { usual_lanes, other_lanes, .. } = &context.assignment;
            let lane_index =
                usual_lanes.get(position).copied().unwrap_or_else(|| other_lanes[position - usual_lanes.len()]);
            let (lane, lease_expires_at) = (&pool.lanes[lane_index], pool.get_lease_expiry(lane_index));
            let takeover_at = match position < usual_lanes.len() {
                true => Time::MIN,
                false => lease_expires_at - service.get_takeover_lead(context, lane_index, now),
            };
            if now < takeover_at {
                wake_at = wake_at.min(takeover_at);
            } else if service.is_lane_in_use(pool, lane_index, now) {
                (wake_at, *has_skipped_lane) = (wake_at.min(now + LOCK_RETRY_DELAY), true);
            } else if service.serve_lane(context, lane_index, now, host) {
                *served_at = Some(now);
                return Ok(());
            } else {
                wake_at = wake_at.min(lane.wake_at.load(Relaxed));
            }
        }
        *background_due_at = Time::MAX;
        let Err(background_at) = service.serve_background(context, now, host) else { return Ok(()) };
        if !context.inbox.has_skipped_input || host.defer_idle_work() {
            return Err(background_at.min(wake_at));
        }
        self.serve_excess(now, host);
        Ok(())
    }

    /// Adds the last poll, which has ended by `now`, to the busy duration, and has that recorded if it exceeds the delay bound.
    #[inline]
    fn update_busy_duration(&mut self, now: Time, host: &dyn Host) {
        let Timing { period_ns, delay_bound_ns: delay_bound, .. } = self.pool.node.cluster.settings.timing;
        self.served_at.inspect(|at| self.context.work_meter.add_work(now - at, now, period_ns));
        self.busy_duration = self.served_at.take().map_or(0, |at| self.busy_duration + (now - at).min(delay_bound));
        if self.busy_duration > delay_bound && host.has_own_core() {
            for &lane_index in &self.context.assignment.usual_lanes {
                self.pool.lanes[lane_index].busy_duration.fetch_max(self.busy_duration, Relaxed);
            }
        }
    }

    /// Serves one quantum of the input that has been left for an idle worker. The lanes take turns.
    fn serve_excess(&mut self, now: Time, host: &mut dyn Host) {
        let Self { context, service, pool, excess_lane_index, .. } = self;
        (context.inbox.is_idle, context.inbox.has_skipped_input) = (true, false);
        for _ in 0..pool.lanes.len() {
            *excess_lane_index = (*excess_lane_index + 1) % pool.lanes.len();
            let is_available = context.assignment.is_available(pool, *excess_lane_index, now)
                && !service.is_lane_in_use(pool, *excess_lane_index, now);
            if is_available && service.serve_lane(context, *excess_lane_index, now, host)
                || context.inbox.has_skipped_input
            {
                break;
            }
        }
        context.inbox.is_idle = false;
    }
}

/// Returns the available lane that has waited longest, if it has had no visit for [`STARVATION_PERIODS`].
#[inline]
fn find_starved_lane<S: Service>(service: &S, context: &WorkerContext<S::State>, now: Time) -> Option<usize> {
    let pool = &*context.pool;
    let get_waiting_start = |index: usize| match pool.lanes[index].visited_at.load(Relaxed) {
        Time::MAX => Time::MIN,
        visited_at => visited_at,
    };
    let starved_at = now - STARVATION_PERIODS * pool.node.cluster.settings.timing.period_ns;
    let lanes = context.assignment.get_available_lanes(pool, now);
    lanes
        .filter(|&index| get_waiting_start(index) < starved_at)
        // A lane that cannot be served now would stay the oldest, and so hide the others.
        .filter(|&index| pool.lanes[index].is_due(now) && !service.is_lane_in_use(pool, index, now))
        .min_by_key(|&index| get_waiting_start(index))
}

/// Marks the lanes whose work another worker has held for too long. Returns when to look again.
fn request_overdue_work<State>(pool: &WorkerPool<State>, now: Time) -> Time {
    let mut wake_at = Time::MAX;
    for lease in &pool.leases {
        let overdue_at = lease.overdue_at.load(Relaxed);
        if now >= overdue_at && lease.overdue_at.compare_exchange(overdue_at, Time::MAX, Relaxed, Relaxed).is_ok() {
            let lane = &pool.lanes[lease.lane_index.load(Relaxed)];
            lane.needs_repeat.fetch_or(lane.repeat_budget.try_spend_token(now), Relaxed);
        }
        wake_at = wake_at.min(overdue_at);
    }
    wake_at
}

impl<S: Service> Worker for ScheduledWorker<S> {
    fn poll(&mut self, host: &mut dyn Host) -> Poll {
        let now = host.read_clock().monotonic;
        self.update_busy_duration(now, host);
        if let duration @ 1.. = host.take_stall_duration() {
            for &lane_index in &self.context.assignment.usual_lanes {
                self.pool.lanes[lane_index].stall_duration.fetch_max(duration, Relaxed);
            }
        }
        let held_step = self.service.holds_step();
        self.is_idle = false;
        if !held_step {
            self.context.assignment.renew_lease(&self.pool, now);
        } else if self.service.continue_step(&mut self.context, now, host) {
            return Poll::Busy;
        }
        let result = self.serve_next(now, host);
        let assignment = &mut self.context.assignment;
        if held_step && result.is_err() {
            assignment.renew_lease(&self.pool, now);
        }
        if assignment.has_announced_work && self.service.find_unfinished_lane().is_none() && !self.service.holds_step()
        {
            assignment.has_announced_work = false;
            self.pool.leases[assignment.index].overdue_at.store(Time::MAX, Relaxed);
        }
        let is_throttled = std::mem::take(&mut self.has_skipped_lane);
        self.is_idle = result.is_err();
        result.map_or_else(|wake_at| Poll::Idle { wake_at, is_throttled }, |()| Poll::Busy)
    }

    fn try_retire(&mut self, host: &mut dyn Host) -> bool {
        let (now, timing) = (host.read_clock().monotonic, self.pool.node.cluster.settings.timing);
        let is_overdue = now >= *self.retirement_due_at.get_or_insert(now + timing.get_tick(RETIREMENT_PERIODS));
        // The successor's caches are cold, so it should not start within the hops of a period.
        let is_quiet = |lane: &Arc<Lane<S::State>>| {
            (now + lane.timeline.get_offset()).rem_euclid(timing.period_ns) >= timing.get_hop_time(0, 4)
        };
        let is_convenient =
            self.is_idle && !self.service.has_suspended_steps() && self.pool.lanes.first().is_none_or(is_quiet);
        (is_convenient || is_overdue)
            && self.service.find_unfinished_lane().is_none()
            && self.service.abandon_steps(&self.pool)
    }
}
