//! Measures what each worker thread does at each time of a period, in memory that the nodes share with the launcher.

use quorumloop_controller::{Program, Step, StepLimits};
use quorumloop_engine::{Clock, Host, LinkSet, NetworkSet, Poll, Reception, Work, Worker};
use quorumloop_node::{Mapping, StolenTimeMeter, read_thread_cpu_time};
use quorumloop_wire::{LoopId, NodeId, Period, ShardId, Time};
use rustix::fs::{MemfdFlags, memfd_create};
use serde::Serialize;
use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A period has this many equal intervals.
pub const INTERVAL_COUNT: usize = 100;
/// Only so many periods from time 0 are measured.
const PERIOD_COUNT_MAX: usize = 1 << 15;
/// A shorter absence from the core counts as the activity that it interrupts.
const ABSENCE_DURATION_MIN: Time = 20_000;
/// The periods between two publications of a thread's intervals, each of which takes some microseconds.
const PUBLICATION_PERIOD_COUNT: Period = 64;
/// Word offsets. Each process has a row per interval, followed by a row per period.
const FIRST_PERIOD: usize = 0;
const FIRST_ROW: usize = 16;
const PROCESS_WORD_COUNT: usize = (INTERVAL_COUNT + PERIOD_COUNT_MAX) * Activity::ALL.len();

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Activity {
    Steps,
    /// All other work, such as agreement, hashes, signatures and the calls of devices.
    Computing,
    Sending,
    Receiving,
    /// Off the core during work, or at any time if the thread has its own core. A wait for a disk would count here.
    Preempted,
    /// Off a shared core between two polls: asleep, or behind another thread.
    Descheduled,
    /// Polling, until work that starts with a datagram of a device node or of a replica, or with no datagram.
    WaitingForDevice,
    WaitingForReplica,
    WaitingForTimer,
    /// Polling, with no further work in this period.
    Finished,
}

impl Activity {
    pub const ALL: [Self; 10] = [
        Self::Steps,
        Self::Computing,
        Self::Sending,
        Self::Receiving,
        Self::Preempted,
        Self::Descheduled,
        Self::WaitingForDevice,
        Self::WaitingForReplica,
        Self::WaitingForTimer,
        Self::Finished,
    ];
}

/// Nanoseconds by [`Activity`].
pub type ActivityTimes = [u64; Activity::ALL.len()];

/// The sums over the threads of one process.
pub struct ProcessActivity {
    pub name: String,
    /// By interval of the period, summed over the periods.
    pub intervals: Vec<ActivityTimes>,
    /// By period from time 0.
    pub periods: Vec<ActivityTimes>,
}

pub(crate) struct ActivityMeters {
    pub file: File,
    mapping: Mapping,
}

impl ActivityMeters {
    pub fn create(process_count: usize) -> io::Result<Self> {
        let file = File::from(memfd_create("quorumloop-activity", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?);
        file.set_len(8 * (FIRST_ROW + process_count * PROCESS_WORD_COUNT) as u64)?;
        Self::open(file).inspect(|meters| meters.mapping.touch_pages())
    }

    pub fn open(file: File) -> io::Result<Self> {
        Ok(Self { mapping: Mapping::new(&file)?, file })
    }

    pub fn set_first_period(&self, period: Period) {
        self.mapping.get_words()[FIRST_PERIOD].store(period as u64, Relaxed);
    }

    fn get_row(&self, process_index: usize, row_index: usize) -> &[AtomicU64] {
        let start = FIRST_ROW + process_index * PROCESS_WORD_COUNT + row_index * Activity::ALL.len();
        &self.mapping.get_words()[start..start + Activity::ALL.len()]
    }

    fn publish_times(&self, process_index: usize, row_index: usize, times: &mut ActivityTimes) {
        let words = self.get_row(process_index, row_index).iter().zip(std::mem::take(times));
        words.filter(|&(_, time)| time > 0).for_each(|(word, time)| _ = word.fetch_add(time, Relaxed));
    }

    /// Returns the rows of the intervals, and those of the first `period_count` periods.
    pub fn read_rows(&self, process_index: usize, period_count: usize) -> [Vec<ActivityTimes>; 2] {
        let read_row = |row| std::array::from_fn(|index| self.get_row(process_index, row)[index].load(Relaxed));
        [0..INTERVAL_COUNT, INTERVAL_COUNT..INTERVAL_COUNT + period_count.min(PERIOD_COUNT_MAX)]
            .map(|rows| rows.map(read_row).collect())
    }
}

#[derive(Clone)]
pub(crate) struct ActivityTarget {
    pub meters: Arc<ActivityMeters>,
    pub process_index: usize,
    pub period_ns: Time,
    pub replica_nodes: Range<NodeId>,
}

impl ActivityTarget {
    pub fn wrap_worker(&self, inner: Box<dyn Worker>) -> Box<dyn Worker> {
        Box::new(TimedWorker { inner, target: self.clone() })
    }
}

/// Assigns each instant of one thread to an activity. The workers of several nodes may share the thread.
struct ThreadMeter {
    target: ActivityTarget,
    stolen_time: StolenTimeMeter,
    has_own_core: bool,
    /// The time up to which everything is assigned, or in `waits`.
    assigned_until: Time,
    /// The intervals and durations of the polling in this period whose end is not known yet.
    waits: Vec<(usize, Time)>,
    intervals: Vec<ActivityTimes>,
    period_times: ActivityTimes,
}

thread_local! {
    static THREAD_METER: RefCell<Option<ThreadMeter>> = const { RefCell::new(None) };
}

impl ThreadMeter {
    fn new(target: ActivityTarget, now: Time, has_own_core: bool) -> Self {
        Self {
            target,
            stolen_time: StolenTimeMeter::new(now, read_thread_cpu_time(), ABSENCE_DURATION_MIN),
            has_own_core,
            assigned_until: now,
            waits: Vec::with_capacity(INTERVAL_COUNT),
            intervals: vec![ActivityTimes::default(); INTERVAL_COUNT],
            period_times: ActivityTimes::default(),
        }
    }

    /// Assigns the time until `now` to `activity`, or to polling if that is `None`.
    fn assign_time(&mut self, now: Time, activity: Option<Activity>) {
        let absence = self.stolen_time.measure_stall(now, read_thread_cpu_time);
        let is_preempted = activity.is_some() || self.has_own_core;
        self.add_range(self.assigned_until..now - absence, activity);
        self.add_range(
            now - absence..now,
            Some(if is_preempted { Activity::Preempted } else { Activity::Descheduled }),
        );
        self.assigned_until = now;
    }

    fn add_range(&mut self, mut range: Range<Time>, activity: Option<Activity>) {
        let (period_ns, interval_count) = (self.target.period_ns, INTERVAL_COUNT as Time);
        while !range.is_empty() {
            let (period, offset) = (range.start / period_ns, range.start % period_ns);
            let index = offset * interval_count / period_ns;
            let end_offset = ((index + 1) * period_ns + interval_count - 1) / interval_count;
            let (index, duration) = (index as usize, (end_offset - offset).min(range.end - range.start));
            match (activity, self.waits.last_mut()) {
                (Some(activity), _) => self.add_duration(index, duration, activity),
                (None, Some(wait)) if wait.0 == index => wait.1 += duration,
                (None, _) => self.waits.push((index, duration)),
            }
            range.start += duration;
            if offset + duration == period_ns {
                self.finish_period(period);
            }
        }
    }

    fn add_duration(&mut self, interval_index: usize, duration: Time, activity: Activity) {
        self.intervals[interval_index][activity as usize] += duration as u64;
        self.period_times[activity as usize] += duration as u64;
    }

    fn finish_wait(&mut self, activity: Activity) {
        while let Some((index, duration)) = self.waits.pop() {
            self.add_duration(index, duration, activity);
        }
    }

    fn finish_period(&mut self, period: Period) {
        self.finish_wait(Activity::Finished);
        let ActivityTarget { meters, process_index, .. } = &self.target;
        let index = period - meters.mapping.get_words()[FIRST_PERIOD].load(Relaxed) as Period;
        if !(0..PERIOD_COUNT_MAX as Period).contains(&index) {
            self.period_times = ActivityTimes::default();
            return self.intervals.fill(ActivityTimes::default());
        }
        meters.publish_times(*process_index, INTERVAL_COUNT + index as usize, &mut self.period_times);
        if index % PUBLICATION_PERIOD_COUNT == 0 {
            let rows = self.intervals.iter_mut().enumerate();
            rows.for_each(|(row_index, times)| meters.publish_times(*process_index, row_index, times));
        }
    }
}

struct TimedWorker {
    inner: Box<dyn Worker>,
    target: ActivityTarget,
}

impl Worker for TimedWorker {
    fn try_retire(&mut self, host: &mut dyn Host) -> bool {
        self.inner.try_retire(host)
    }

    fn poll(&mut self, host: &mut dyn Host) -> Poll {
        THREAD_METER.with_borrow_mut(|meter| {
            let now = host.read_clock().now;
            let meter = meter.get_or_insert_with(|| ThreadMeter::new(self.target.clone(), now, host.has_own_core()));
            meter.assign_time(now, None);
            let result = self.inner.poll(&mut TimedHost { host, meter });
            if result == Poll::Busy {
                meter.finish_wait(Activity::WaitingForTimer);
                meter.assign_time(host.read_clock().now, Some(Activity::Computing));
            }
            result
        })
    }
}

struct TimedHost<'a> {
    host: &'a mut dyn Host,
    meter: &'a mut ThreadMeter,
}

impl TimedHost<'_> {
    /// If the thread was polling, that counts as `wait`.
    fn time_call<T>(&mut self, wait: Activity, activity: Activity, call: impl FnOnce(&mut dyn Host) -> T) -> T {
        self.meter.finish_wait(wait);
        self.meter.assign_time(self.host.read_clock().now, Some(Activity::Computing));
        let result = call(self.host);
        self.meter.assign_time(self.host.read_clock().now, Some(activity));
        result
    }

    fn time_reception<T>(&mut self, peer: NodeId, call: impl FnOnce(&mut dyn Host) -> T) -> T {
        let is_replica = self.meter.target.replica_nodes.contains(&peer);
        let wait = if is_replica { Activity::WaitingForReplica } else { Activity::WaitingForDevice };
        self.time_call(wait, Activity::Receiving, call)
    }
}

#[deny(clippy::missing_trait_methods)]
impl Host for TimedHost<'_> {
    fn receive_datagrams(&mut self, shard: ShardId, peer: NodeId, buffer: &mut [u8]) -> Option<Reception> {
        self.time_reception(peer, |host| host.receive_datagrams(shard, peer, buffer))
    }

    fn receive_from_networks(
        &mut self,
        shard: ShardId,
        peer: NodeId,
        networks: NetworkSet,
        buffer: &mut [u8],
    ) -> Option<(usize, Reception)> {
        self.time_reception(peer, |host| host.receive_from_networks(shard, peer, networks, buffer))
    }

    fn send_on_network(&mut self, shard: ShardId, peer: NodeId, network: usize, datagrams: &[u8]) {
        self.time_call(Activity::WaitingForTimer, Activity::Sending, |host| {
            host.send_on_network(shard, peer, network, datagrams)
        })
    }

    fn send_datagrams(&mut self, shard: ShardId, peer: NodeId, datagrams: &[u8]) {
        self.time_call(Activity::WaitingForTimer, Activity::Sending, |host| host.send_datagrams(shard, peer, datagrams))
    }

    fn execute_steps(&mut self, program: &Program, limits: &StepLimits, steps: &mut [Step]) {
        self.time_call(Activity::WaitingForTimer, Activity::Steps, |host| host.execute_steps(program, limits, steps))
    }

    fn read_clock(&mut self) -> Clock {
        self.host.read_clock()
    }

    fn read_clock_error_bound(&mut self) -> Option<Time> {
        self.host.read_clock_error_bound()
    }

    fn read_clock_lead(&mut self) -> Time {
        self.host.read_clock_lead()
    }

    fn poll_links(&mut self, shard: ShardId) -> LinkSet {
        self.host.poll_links(shard)
    }

    fn has_unsent_datagrams(&mut self, shard: ShardId, peer: NodeId) -> bool {
        self.host.has_unsent_datagrams(shard, peer)
    }

    fn record_block(&mut self, shard: ShardId, block: &[u8]) {
        self.host.record_block(shard, block)
    }

    fn save_certificate(&mut self, loop_id: LoopId, certificate: &[u8]) -> bool {
        self.host.save_certificate(loop_id, certificate)
    }

    fn request_save(&mut self) {
        self.host.request_save()
    }

    fn interrupt_steps(&mut self) {
        self.host.interrupt_steps()
    }

    fn has_own_core(&self) -> bool {
        self.host.has_own_core()
    }

    fn take_stall_duration(&mut self) -> Time {
        self.host.take_stall_duration()
    }

    fn defer_idle_work(&mut self) -> bool {
        self.host.defer_idle_work()
    }

    fn wake_workers(&mut self) {
        self.host.wake_workers()
    }

    fn report_divergence(&mut self) {
        self.host.report_divergence()
    }

    fn defer_allocation(&mut self, allocate: Box<dyn FnOnce() + Send>) {
        self.host.defer_allocation(allocate)
    }

    fn note_work(&mut self, work: Work) {
        self.host.note_work(work)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn polling_counts_as_a_wait_for_the_next_work_of_its_period_and_otherwise_as_finished() {
        let meters = Arc::new(ActivityMeters::create(1).unwrap());
        meters.set_first_period(7);
        let target = ActivityTarget { meters: meters.clone(), process_index: 0, period_ns: 1000, replica_nodes: 2..6 };
        let mut meter = ThreadMeter::new(target, 6500, true);
        meter.add_range(6500..7015, None);
        meter.finish_wait(Activity::WaitingForDevice);
        meter.add_range(7015..7040, Some(Activity::Steps));
        meter.add_range(7040..8200, None);

        let [intervals, periods] = meters.read_rows(0, 2);
        assert_eq!(periods, [[25, 0, 0, 0, 0, 0, 15, 0, 0, 960], [0; 10]]);
        assert_eq!(intervals[1], [5, 0, 0, 0, 0, 0, 5, 0, 0, 0]);
        assert!(intervals.iter().all(|times| times.iter().sum::<u64>() == 10));
    }
}
