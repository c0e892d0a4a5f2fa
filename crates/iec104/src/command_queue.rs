//! Decides when each loop's commands go to the replicas, and when a command is renewed.

use crate::asdu::Request;
use crate::merging::MergedCommand;
use quorumloop_client::dispatch::Outcome;
use quorumloop_controller::ArtifactHash;
use quorumloop_wire::{Period, ShardId};
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

/// Per loop.
pub const WAITING_COUNT_MAX: usize = 8;
/// A setpoint that has waited this long is refused.
const WAITING_TIMEOUT: Duration = Duration::from_secs(10);
/// Of the setpoints, and of the renewals, of one [`BatchGroup`]. Trips have no limit but one at a time per loop.
const BATCH_COUNT_MAX: usize = 2;
/// How long before an early end its renewal begins. It covers the confirmation of the former and the delay of the latter.
const RENEWAL_LEAD_TIME: Duration = Duration::from_millis(1000);

pub type ConnectionId = u64;
/// A loop's schedule, if any: its hash, and whether a command without an expiry has replaced it.
pub type ScheduleSummary = Option<(ArtifactHash, bool)>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobKind {
    Trip,
    Setpoint,
    Renewal,
}

/// A command that a control centre has asked to execute.
#[derive(Clone, Debug)]
pub struct Order {
    pub centre_index: usize,
    pub connection_id: ConnectionId,
    /// How often the connection had been stopped when it arrived.
    pub stop_count: u64,
    pub point_index: usize,
    /// `None` for a trip.
    pub value: Option<f32>,
    pub request: Request,
    pub received_at: Instant,
}

#[derive(Debug)]
pub struct Job {
    pub loop_index: usize,
    /// `None` for a renewal.
    pub order: Option<Order>,
    /// The command of the loop's lease.
    pub previous: Option<MergedCommand>,
    /// The early end of `previous`, for the renewal that follows it.
    pub start_period: Option<Period>,
}

#[derive(Clone, Debug)]
pub struct JobResult {
    pub outcome: Outcome,
    /// That of the last attempt. It is the default if there was none, and for a trip.
    pub command: MergedCommand,
}

impl From<Outcome> for JobResult {
    fn from(outcome: Outcome) -> Self {
        Self { outcome, command: MergedCommand::default() }
    }
}

/// The loops whose jobs may share a batch, which ends only with its slowest job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BatchGroup {
    shard_id: Option<ShardId>,
    has_timed_out: bool,
}

/// Jobs for different loops, which share a signature.
#[derive(Debug)]
pub struct Batch {
    pub kind: JobKind,
    pub jobs: Vec<Job>,
    /// By control centre: it had a started connection.
    pub connection_flags: Vec<bool>,
    group: BatchGroup,
    started_at: Instant,
}

/// The gateway's last confirmed command on a loop.
#[derive(Clone)]
struct Lease {
    centre_index: usize,
    command: MergedCommand,
    /// `None` once a setpoint may be in force without a confirmation, since that must expire.
    renews_at: Option<Instant>,
    /// When the renewal that follows the command's early end is due, until it has been taken.
    continues_at: Option<Instant>,
    expires_at: Instant,
}

#[derive(Clone, Default)]
struct LoopQueue {
    /// A trip waits for no setpoint.
    trips: VecDeque<Order>,
    setpoints: VecDeque<Order>,
    has_running_trip: bool,
    /// A setpoint or a renewal.
    has_running_command: bool,
    /// Its last job has had no timely answer.
    has_timed_out: bool,
    lease: Option<Lease>,
    /// The last one that the replicas have reported.
    schedule: ScheduleSummary,
    /// Since the start of the last setpoint or renewal, whose values may so be outdated.
    has_schedule_changed: bool,
}

pub struct CommandQueue {
    command_duration: Duration,
    loops: Vec<LoopQueue>,
    /// Of the running ones.
    batch_counts: BTreeMap<(JobKind, BatchGroup), usize>,
}

impl LoopQueue {
    fn find_due_kind(&self, now: Instant, connection_flags: &[bool]) -> Option<JobKind> {
        let is_due = |lease: &Lease| {
            let due_at = lease.renews_at.map(|renews_at| renews_at.min(lease.continues_at.unwrap_or(renews_at)));
            let due_at = due_at.map(|due_at| if self.has_schedule_changed { now } else { due_at });
            connection_flags[lease.centre_index] && due_at.is_some_and(|it| (it..lease.expires_at).contains(&now))
        };
        match () {
            () if self.has_running_trip => None,
            () if !self.trips.is_empty() => Some(JobKind::Trip),
            () if self.has_running_command => None,
            () if !self.setpoints.is_empty() => Some(JobKind::Setpoint),
            () => self.lease.as_ref().is_some_and(is_due).then_some(JobKind::Renewal),
        }
    }

    fn take_job(&mut self, loop_index: usize, kind: JobKind, now: Instant) -> Job {
        if kind == JobKind::Trip {
            self.has_running_trip = true;
            return Job { loop_index, order: self.trips.pop_front(), previous: None, start_period: None };
        }
        (self.has_running_command, self.has_schedule_changed) = (true, false);
        self.lease.take_if(|lease| now >= lease.expires_at);
        let previous = self.lease.as_ref().map(|lease| lease.command.clone());
        let start_period = self.lease.as_mut().filter(|_| kind == JobKind::Renewal).and_then(|lease| {
            lease.continues_at.take_if(|continues_at| *continues_at <= now)?;
            lease.command.early_end_period
        });
        Job { loop_index, order: self.setpoints.pop_front(), previous, start_period }
    }
}

impl CommandQueue {
    pub fn new(loop_count: usize, command_duration: Duration) -> Self {
        Self { command_duration, loops: vec![LoopQueue::default(); loop_count], batch_counts: BTreeMap::new() }
    }

    /// Returns false if too many are waiting.
    pub fn add_order(&mut self, loop_index: usize, order: Order) -> bool {
        let queue = &mut self.loops[loop_index];
        let orders = if order.value.is_some() { &mut queue.setpoints } else { &mut queue.trips };
        (orders.len() < WAITING_COUNT_MAX).then(|| orders.push_back(order)).is_some()
    }

    /// A change makes the loop's renewal due, since the gateway's command covers the schedule.
    pub fn store_schedule(&mut self, loop_index: usize, schedule: ScheduleSummary) {
        let queue = &mut self.loops[loop_index];
        queue.has_schedule_changed |= std::mem::replace(&mut queue.schedule, schedule) != schedule;
    }

    /// Removes and returns the setpoints that have waited too long, or that can no longer be answered. No trip is dropped.
    pub fn take_outdated_orders(&mut self, now: Instant, is_answerable: impl Fn(&Order) -> bool) -> Vec<Order> {
        let is_outdated = |order: &Order| now >= order.received_at + WAITING_TIMEOUT || !is_answerable(order);
        let mut outdated = Vec::new();
        for LoopQueue { setpoints, .. } in &mut self.loops {
            outdated.extend(setpoints.iter().filter(|order| is_outdated(order)).cloned());
            setpoints.retain(|order| !is_outdated(order));
        }
        outdated
    }

    /// Each batch must be passed to [`Self::finish_batch`]. `shard_ids` is by loop, and `connection_flags` by control centre.
    pub fn take_batches(
        &mut self,
        now: Instant,
        shard_ids: &[Option<ShardId>],
        connection_flags: &[bool],
    ) -> Vec<Batch> {
        let mut jobs_by_key = BTreeMap::<_, Vec<Job>>::new();
        for (loop_index, queue) in self.loops.iter_mut().enumerate() {
            let Some(kind) = queue.find_due_kind(now, connection_flags) else { continue };
            let key = (kind, BatchGroup { shard_id: shard_ids[loop_index], has_timed_out: queue.has_timed_out });
            if kind == JobKind::Trip || self.batch_counts.get(&key).is_none_or(|&count| count < BATCH_COUNT_MAX) {
                jobs_by_key.entry(key).or_default().push(queue.take_job(loop_index, kind, now));
            }
        }
        let create_batch = |(key @ (kind, group), jobs)| {
            *self.batch_counts.entry(key).or_default() += 1;
            Batch { kind, jobs, connection_flags: connection_flags.into(), group, started_at: now }
        };
        jobs_by_key.into_iter().map(create_batch).collect()
    }

    /// `results` has one entry per job.
    pub fn finish_batch(
        &mut self,
        Batch { kind, jobs, group, started_at, .. }: &Batch,
        results: &[JobResult],
        now: Instant,
        is_answerable: impl Fn(&Order) -> bool,
    ) {
        self.batch_counts.entry((*kind, *group)).and_modify(|count| *count -= 1);
        let duration = self.command_duration;
        for (job, JobResult { outcome, command }) in jobs.iter().zip(results) {
            let queue = &mut self.loops[job.loop_index];
            queue.has_timed_out = !outcome.is_confirmed() && !matches!(outcome, Outcome::Refused { .. });
            if *kind == JobKind::Trip {
                queue.has_running_trip = false;
                continue;
            }
            queue.has_running_command = false;
            let create_lease = |centre_index| Lease {
                centre_index,
                command: command.clone(),
                renews_at: Some(*started_at + duration / 3),
                continues_at: command
                    .early_end_period
                    .map(|_| now + command.duration.saturating_sub(RENEWAL_LEAD_TIME)),
                expires_at: now + duration,
            };
            let may_be_in_force = !matches!(outcome, Outcome::Refused { .. } | Outcome::Unreachable { .. });
            match (&job.order, &mut queue.lease) {
                (Some(order), lease) if outcome.is_confirmed() && is_answerable(order) => {
                    *lease = Some(create_lease(order.centre_index));
                }
                (Some(_), lease) if may_be_in_force && command.starts_anew => *lease = None,
                (Some(_), Some(lease)) if may_be_in_force => {
                    (lease.renews_at, lease.command.has_unconfirmed_successor) = (None, true);
                }
                (None, Some(lease)) if matches!(outcome, Outcome::InEffect { .. } | Outcome::Unsaved { .. }) => {
                    *lease = create_lease(lease.centre_index);
                }
                (None, Some(lease)) => {
                    // After an early end the loop lacks the control centre's values, so the first repetition does not wait.
                    let delay = if job.start_period.is_some() { Duration::ZERO } else { duration / 12 };
                    lease.renews_at = Some(now + delay);
                    lease.command.has_unconfirmed_successor |= may_be_in_force;
                }
                _ => {}
            }
        }
    }
}
