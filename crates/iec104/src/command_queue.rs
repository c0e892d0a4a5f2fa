//! Decides when each loop's commands go to the replicas, and when a command is renewed.

use crate::asdu::Request;
use quorumloop_client::dispatch::Outcome;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Per loop.
pub const WAITING_COUNT_MAX: usize = 8;
/// A command that has waited this long is refused.
const WAITING_TIMEOUT: Duration = Duration::from_secs(10);
/// Of each kind of job. With the gateway's readers, that is the 8 connections that a replica serves per client.
const BATCH_COUNT_MAX: usize = 2;

pub type ConnectionId = u64;

#[derive(Clone, Copy, Debug, PartialEq)]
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
}

/// Jobs for different loops, which share a signature.
#[derive(Debug)]
pub struct Batch {
    pub kind: JobKind,
    pub jobs: Vec<Job>,
    pub started_at: Instant,
}

/// The gateway's command in force on a loop.
#[derive(Clone, Copy)]
struct Lease {
    centre_index: usize,
    renews_at: Instant,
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
    lease: Option<Lease>,
}

pub struct CommandQueue {
    command_duration: Duration,
    loops: Vec<LoopQueue>,
    /// By kind.
    batch_counts: [usize; 3],
}

impl LoopQueue {
    /// `is_connected` takes a control centre's index.
    fn take_order(
        &mut self,
        kind: JobKind,
        now: Instant,
        is_connected: impl Fn(usize) -> bool,
    ) -> Option<Option<Order>> {
        if kind == JobKind::Trip {
            let order = self.trips.pop_front_if(|_| !self.has_running_trip)?;
            self.has_running_trip = true;
            return Some(Some(order));
        }
        if self.has_running_command || self.has_running_trip || !self.trips.is_empty() {
            return None;
        }
        let is_due =
            |lease: Lease| (lease.renews_at..lease.expires_at).contains(&now) && is_connected(lease.centre_index);
        let order = match kind {
            JobKind::Setpoint => Some(self.setpoints.pop_front()?),
            _ => (self.setpoints.is_empty() && self.lease.is_some_and(is_due)).then_some(None)?,
        };
        self.has_running_command = true;
        Some(order)
    }
}

impl CommandQueue {
    pub fn new(loop_count: usize, command_duration: Duration) -> Self {
        Self { command_duration, loops: vec![LoopQueue::default(); loop_count], batch_counts: [0; _] }
    }

    /// Returns false if too many are waiting.
    pub fn add_order(&mut self, loop_index: usize, order: Order) -> bool {
        let queue = &mut self.loops[loop_index];
        let orders = if order.value.is_some() { &mut queue.setpoints } else { &mut queue.trips };
        (orders.len() < WAITING_COUNT_MAX).then(|| orders.push_back(order)).is_some()
    }

    /// Removes and returns the orders that have waited too long, and the setpoints whose connection is no longer started.
    pub fn take_outdated_orders(&mut self, now: Instant, is_started: impl Fn(ConnectionId) -> bool) -> Vec<Order> {
        let is_outdated = |order: &Order| {
            now >= order.received_at + WAITING_TIMEOUT || order.value.is_some() && !is_started(order.connection_id)
        };
        let mut outdated = Vec::new();
        for orders in self.loops.iter_mut().flat_map(|queue| [&mut queue.trips, &mut queue.setpoints]) {
            outdated.extend(orders.iter().filter(|order| is_outdated(order)).cloned());
            orders.retain(|order| !is_outdated(order));
        }
        outdated
    }

    /// Each batch must be passed to [`Self::finish_batch`]. `is_connected` takes a control centre's index.
    pub fn take_batches(&mut self, now: Instant, is_connected: impl Fn(usize) -> bool) -> Vec<Batch> {
        let mut batches = Vec::new();
        for kind in [JobKind::Trip, JobKind::Setpoint, JobKind::Renewal] {
            if self.batch_counts[kind as usize] < BATCH_COUNT_MAX {
                let take_job = |(loop_index, queue): (usize, &mut LoopQueue)| {
                    Some(Job { loop_index, order: queue.take_order(kind, now, &is_connected)? })
                };
                let jobs = Vec::from_iter(self.loops.iter_mut().enumerate().filter_map(take_job));
                self.batch_counts[kind as usize] += usize::from(!jobs.is_empty());
                batches.extend((!jobs.is_empty()).then_some(Batch { kind, jobs, started_at: now }));
            }
        }
        batches
    }

    /// `outcomes` has one entry per job.
    pub fn finish_batch(&mut self, Batch { kind, jobs, started_at }: &Batch, outcomes: &[Outcome], now: Instant) {
        self.batch_counts[*kind as usize] -= 1;
        let duration = self.command_duration;
        let create_lease =
            |centre_index| Lease { centre_index, renews_at: *started_at + duration / 3, expires_at: now + duration };
        for (Job { loop_index, order }, outcome) in jobs.iter().zip(outcomes) {
            let queue = &mut self.loops[*loop_index];
            if *kind == JobKind::Trip {
                queue.has_running_trip = false;
                continue;
            }
            queue.has_running_command = false;
            queue.lease = match (order, outcome) {
                (Some(order), _) if outcome.is_confirmed() => Some(create_lease(order.centre_index)),
                (Some(_), Outcome::Refused { .. } | Outcome::Unreachable { .. }) => queue.lease,
                // It may be in force despite its negative confirmation, and must then expire.
                (Some(_), _) => None,
                (None, Outcome::InEffect { .. } | Outcome::Unsaved { .. }) => {
                    queue.lease.map(|it| create_lease(it.centre_index))
                }
                (None, _) => queue.lease.map(|lease| Lease { renews_at: now + duration / 12, ..lease }),
            };
        }
    }
}
