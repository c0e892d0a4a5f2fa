//! Schedules the workers of many device nodes on one polling thread.
//!
//! One system call finds the input of all its nodes, so a node is polled only when it has input or a timer is due. Input on which
//! no deadline depends waits until no node has urgent work. `journal/separate-sites.md` has the measurements.

use crate::SystemHost;
use crate::warm_up::WarmUp;
use crossbeam_utils::CachePadded;
use quorumloop_engine::{Host, Poll, Role, Timing, Worker};
use quorumloop_wire::Time;
use rustix::event::{Timespec, epoll};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering::Relaxed};

/// Events that one system call returns. Further ones wait for the next call.
const EVENT_COUNT_MAX: usize = 256;
/// The interval of a thread's heartbeat, and of the polls of a standby worker that has taken over, is the delay bound divided by this.
const POLL_INTERVAL_DIVISOR: Time = 10;

/// What a thread shows to the standby workers of its nodes. Times are monotonic.
#[derive(Default)]
struct Progress {
    /// When it was last running.
    heartbeat: AtomicI64,
    /// The earliest timer of its sensor nodes, which is a tick in the past while it is sampling.
    sampling_at: AtomicI64,
}

impl Progress {
    /// Returns the time from which the standby worker of a node is polled. Late frames cost a recovery ballot, so a sensor node's
    /// also takes over from a thread that is merely slow.
    #[inline]
    fn get_takeover_time(&self, is_sensor: bool, timing: Timing) -> Time {
        let stalled_at = self.heartbeat.load(Relaxed) + timing.delay_bound_ns;
        let late_at = self.sampling_at.load(Relaxed).saturating_add(timing.sensor_delay_ns.max(timing.delay_bound_ns));
        if is_sensor { stalled_at.min(late_at) } else { stalled_at }
    }
}

/// Identifies the socket of an event.
struct SocketKey {
    member_index: usize,
    link_index: usize,
    network: usize,
}

impl SocketKey {
    fn encode(&self) -> epoll::EventData {
        epoll::EventData::new_u64((self.member_index << 16 | self.link_index << 8 | self.network) as u64)
    }

    #[inline]
    fn decode(data: epoll::EventData) -> Self {
        let bits = data.u64() as usize;
        Self { member_index: bits >> 16, link_index: bits >> 8 & 0xff, network: bits & 0xff }
    }
}

struct Member {
    worker: Box<dyn Worker>,
    host: SystemHost,
    /// A sensor node needs its input only at the next tick. An actuator node applies it at once.
    is_sensor: bool,
    /// Of the thread that has the node's usual worker; `None` if this is that worker.
    usual_progress: Option<Arc<CachePadded<Progress>>>,
}

pub(crate) struct SharedThread {
    timing: Timing,
    /// In the order of their priority.
    members: Vec<Member>,
    /// By member: the monotonic time from which it has urgent work, and from which it has other work.
    urgent_times: Vec<Time>,
    idle_times: Vec<Time>,
    /// By member: the duration of its urgent polls in the current period. A standby worker's are not counted.
    service_times: Vec<Time>,
    /// The monotonic time at which that period ends.
    next_tick: Time,
    /// The wall clock minus the monotonic one.
    clock_offset: Time,
    /// The member and the start of the last poll, if that was urgent and is not yet in `service_times`.
    last_poll: Option<(usize, Time)>,
    /// The members that are usual workers.
    usual_count: usize,
    /// Has the sockets of the usual workers, and is edge-triggered.
    epoll: OwnedFd,
    progress: Arc<CachePadded<Progress>>,
    /// The usual workers of sensor nodes, which are the first members.
    sensor_count: usize,
}

/// A node with its workers, of which the first is the usual one of its only lane.
pub(crate) type NodeWorkers = (SystemHost, Vec<Box<dyn Worker>>);

/// Returns the thread of the worker `worker_index` of the node `node_index`. The standby workers of one thread's nodes are spread
/// over all other threads, so that a stall adds little to the work of each.
fn select_thread(node_index: usize, worker_index: usize, thread_count: usize) -> usize {
    let distance = match worker_index {
        0 => 0,
        _ => 1 + (node_index / thread_count + worker_index - 1) % (thread_count - 1).max(1),
    };
    (node_index + distance) % thread_count
}

/// Divides `nodes` among `thread_count` threads. Each node must have one lane. Sensor nodes have priority, then usual workers, then
/// earlier nodes.
pub(crate) fn share_threads(nodes: Vec<NodeWorkers>, thread_count: usize) -> io::Result<Vec<SharedThread>> {
    let timing = nodes[0].0.get_node().cluster.settings.timing;
    let mut threads = (0..thread_count).map(|_| SharedThread::new(timing)).collect::<io::Result<Vec<_>>>()?;
    let mut members = Vec::new();
    for (node_index, (host, workers)) in nodes.into_iter().enumerate() {
        host.get_network().enable_direct_polling();
        let node = host.get_node();
        let is_sensor = node.get_shards().all(|shard| shard.find_role(node.get_id()) == Some(Role::Sensor));
        let progress = &threads[select_thread(node_index, 0, thread_count)].progress;
        for (index, worker) in workers.into_iter().enumerate() {
            let (host, usual_progress) = (host.clone_for_worker(index), (index > 0).then(|| progress.clone()));
            let member = Member { worker, host, is_sensor, usual_progress };
            members.push((select_thread(node_index, index, thread_count), member));
        }
    }
    members.sort_by_key(|(_, member)| (!member.is_sensor, member.usual_progress.is_some()));
    members.into_iter().try_for_each(|(thread_index, member)| threads[thread_index].add_member(member))?;
    Ok(threads)
}

/// Returns the first index whose time has come. In an overload that would never reach the last ones, so a time before `starved_at`
/// precedes all later times.
#[inline]
fn select_due_index(times: &[Time], now: Time, starved_at: Time) -> Option<usize> {
    let due_indexes = (0..times.len()).filter(|&index| times[index] <= now);
    due_indexes.min_by_key(|&index| times[index].min(starved_at))
}

impl SharedThread {
    fn new(timing: Timing) -> io::Result<Self> {
        Ok(Self {
            timing,
            members: Vec::new(),
            urgent_times: Vec::new(),
            idle_times: Vec::new(),
            service_times: Vec::new(),
            next_tick: 0,
            clock_offset: 0,
            last_poll: None,
            usual_count: 0,
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            progress: Arc::default(),
            sensor_count: 0,
        })
    }

    fn add_member(&mut self, mut member: Member) -> io::Result<()> {
        if member.usual_progress.is_none() {
            member.host.signaled_links = Some([0; _]);
            self.usual_count += 1;
            self.sensor_count += usize::from(member.is_sensor);
            for (link_index, network, socket) in member.host.get_network().list_sockets(0) {
                let key = SocketKey { member_index: self.members.len(), link_index, network };
                epoll::add(&self.epoll, socket, key.encode(), epoll::EventFlags::IN | epoll::EventFlags::ET)?;
            }
        }
        self.members.push(member);
        self.urgent_times.push(0);
        self.idle_times.push(Time::MAX);
        self.service_times.push(0);
        Ok(())
    }

    pub fn run_workers(mut self, is_stopping: &AtomicBool) {
        let mut warm_up = WarmUp::new();
        while !is_stopping.load(Relaxed) {
            let clock = self.members[0].host.read_clock();
            self.clock_offset = clock.get_offset();
            if !self.poll_next_worker(clock.monotonic) {
                warm_up.prepare_period(&self.members[0].host, clock.monotonic);
            }
        }
    }

    /// Returns false if no worker has anything to do.
    fn poll_next_worker(&mut self, now: Time) -> bool {
        // Each store takes a cache line from the threads that watch it.
        if now - self.progress.heartbeat.load(Relaxed) >= self.timing.delay_bound_ns / POLL_INTERVAL_DIVISOR {
            self.progress.heartbeat.store(now, Relaxed);
        }
        let sampling_at = self.urgent_times[..self.sensor_count].iter().copied().fold(Time::MAX, Time::min);
        if sampling_at != self.progress.sampling_at.load(Relaxed) {
            self.progress.sampling_at.store(sampling_at, Relaxed);
        }
        self.read_events(now);
        self.update_service_times(now);
        let starved_at = now - self.timing.period_ns;
        // Past its share of the period, a worker gets only idle time, so that its priority cannot starve the others.
        let share = self.timing.period_ns / self.usual_count.max(1) as Time;
        while let Some(index) = select_due_index(&self.urgent_times, now, starved_at) {
            let Member { usual_progress, is_sensor, .. } = &self.members[index];
            match usual_progress.as_ref().map(|progress| progress.get_takeover_time(*is_sensor, self.timing)) {
                Some(takeover_at) if now < takeover_at => self.urgent_times[index] = takeover_at,
                _ if self.service_times[index] > share => {
                    self.idle_times[index] = self.idle_times[index].min(now);
                    self.urgent_times[index] = self.next_tick;
                }
                _ => {
                    self.last_poll = usual_progress.is_none().then_some((index, now));
                    self.poll_worker(index, true, now);
                    return true;
                }
            }
        }
        // The oldest goes first, so that a flood of one node leaves idle time to the others.
        select_due_index(&self.idle_times, now, now).map(|index| self.poll_worker(index, false, now)).is_some()
    }

    fn update_service_times(&mut self, now: Time) {
        if let Some((index, started_at)) = self.last_poll.take() {
            self.service_times[index] += now - started_at;
        }
        if now >= self.next_tick {
            self.next_tick =
                self.timing.get_tick(self.timing.get_period(now + self.clock_offset) + 1) - self.clock_offset;
            self.service_times.fill(0);
        }
    }

    fn read_events(&mut self, now: Time) {
        let mut events = [MaybeUninit::uninit(); EVENT_COUNT_MAX];
        let events = epoll::wait(&self.epoll, &mut events, Some(&Timespec::default()));
        for event in events.into_iter().flat_map(|(events, _)| events) {
            let SocketKey { member_index: index, link_index, network } = SocketKey::decode(event.data);
            let member = &mut self.members[index];
            let links = member.host.signaled_links.as_mut().expect("only the sockets of usual workers are registered");
            // The worker has already left input in a signaled socket for later, so more of it is not urgent either.
            let is_urgent = !member.is_sensor && links[network] >> link_index & 1 == 0;
            links[network] |= 1 << link_index;
            let due_at = if is_urgent { &mut self.urgent_times[index] } else { &mut self.idle_times[index] };
            *due_at = now.min(*due_at);
        }
    }

    fn poll_worker(&mut self, index: usize, is_urgent: bool, now: Time) {
        let Member { worker, host, usual_progress, .. } = &mut self.members[index];
        let (urgent_at, idle_at) = (&mut self.urgent_times[index], &mut self.idle_times[index]);
        (host.defers_idle_work, host.has_deferred_work) = (is_urgent, false);
        let Poll::Idle { wake_at, .. } = worker.poll(host) else {
            // An urgent poll finds out whether urgent work is left.
            (*urgent_at, *idle_at) = (now, Time::MAX);
            return;
        };
        let is_standby = usual_progress.is_some();
        // No event announces the input of a standby worker.
        let poll_at = if is_standby { now + self.timing.delay_bound_ns / POLL_INTERVAL_DIVISOR } else { Time::MAX };
        *urgent_at = wake_at.min(poll_at).max(now);
        *idle_at = if host.has_deferred_work { now } else { Time::MAX };
    }
}

#[cfg(test)]
mod tests;
