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

/// The monotonic time at which a thread was last running.
type Heartbeat = Arc<CachePadded<AtomicI64>>;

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
    /// An actuator node applies its input at once. A sensor node needs its input only at the next tick.
    has_urgent_input: bool,
    /// Of the thread that has the node's usual worker; `None` if this is that worker.
    usual_heartbeat: Option<Heartbeat>,
}

pub(crate) struct SharedThread {
    timing: Timing,
    /// In the order of their priority.
    members: Vec<Member>,
    /// By member: the monotonic time from which it has urgent work, and from which it has other work.
    urgent_times: Vec<Time>,
    idle_times: Vec<Time>,
    /// Has the sockets of the usual workers, and is edge-triggered.
    epoll: OwnedFd,
    heartbeat: Heartbeat,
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

/// Divides `nodes` among `thread_count` threads. Each node must have one lane, and earlier ones have priority.
pub(crate) fn share_threads(nodes: Vec<NodeWorkers>, thread_count: usize) -> io::Result<Vec<SharedThread>> {
    let timing = nodes[0].0.get_node().cluster.settings.timing;
    let mut threads = (0..thread_count).map(|_| SharedThread::new(timing)).collect::<io::Result<Vec<_>>>()?;
    for (node_index, (host, workers)) in nodes.into_iter().enumerate() {
        host.get_network().enable_direct_polling();
        let heartbeat = threads[select_thread(node_index, 0, thread_count)].heartbeat.clone();
        for (index, worker) in workers.into_iter().enumerate() {
            let usual_heartbeat = (index > 0).then(|| heartbeat.clone());
            let thread = &mut threads[select_thread(node_index, index, thread_count)];
            thread.add_member(worker, host.clone_for_worker(index), usual_heartbeat)?;
        }
    }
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
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            heartbeat: Heartbeat::default(),
        })
    }

    fn add_member(
        &mut self,
        worker: Box<dyn Worker>,
        mut host: SystemHost,
        usual_heartbeat: Option<Heartbeat>,
    ) -> io::Result<()> {
        if usual_heartbeat.is_none() {
            host.signaled_links = Some([0; _]);
            for (link_index, network, socket) in host.get_network().list_sockets(0) {
                let key = SocketKey { member_index: self.members.len(), link_index, network };
                epoll::add(&self.epoll, socket, key.encode(), epoll::EventFlags::IN | epoll::EventFlags::ET)?;
            }
        }
        let node = host.get_node();
        let has_urgent_input = node.get_shards().any(|shard| shard.find_role(node.get_id()) != Some(Role::Sensor));
        self.members.push(Member { worker, host, has_urgent_input, usual_heartbeat });
        self.urgent_times.push(0);
        self.idle_times.push(Time::MAX);
        Ok(())
    }

    pub fn run_workers(mut self, is_stopping: &AtomicBool) {
        let mut warm_up = WarmUp::new();
        while !is_stopping.load(Relaxed) {
            let now = self.members[0].host.read_clock().monotonic;
            if !self.poll_next_worker(now) {
                warm_up.prepare_period(&self.members[0].host, now);
            }
        }
    }

    /// Returns false if no worker has anything to do.
    fn poll_next_worker(&mut self, now: Time) -> bool {
        // Each store takes a cache line from the threads that watch it.
        if now - self.heartbeat.load(Relaxed) >= self.timing.delay_bound_ns / POLL_INTERVAL_DIVISOR {
            self.heartbeat.store(now, Relaxed);
        }
        self.read_events(now);
        let starved_at = now - self.timing.period_ns;
        while let Some(index) = select_due_index(&self.urgent_times, now, starved_at) {
            let heartbeat = self.members[index].usual_heartbeat.as_ref();
            match heartbeat.map(|heartbeat| heartbeat.load(Relaxed) + self.timing.delay_bound_ns) {
                Some(takeover_at) if now < takeover_at => self.urgent_times[index] = takeover_at,
                _ => {
                    self.poll_worker(index, true, now);
                    return true;
                }
            }
        }
        // The oldest goes first, so that a flood of one node leaves idle time to the others.
        select_due_index(&self.idle_times, now, now).map(|index| self.poll_worker(index, false, now)).is_some()
    }

    fn read_events(&mut self, now: Time) {
        let mut events = [MaybeUninit::uninit(); EVENT_COUNT_MAX];
        let events = epoll::wait(&self.epoll, &mut events, Some(&Timespec::default()));
        for event in events.into_iter().flat_map(|(events, _)| events) {
            let SocketKey { member_index: index, link_index, network } = SocketKey::decode(event.data);
            let member = &mut self.members[index];
            let links = member.host.signaled_links.as_mut().expect("only the sockets of usual workers are registered");
            // The worker has already left input in a signaled socket for later, so more of it is not urgent either.
            let is_urgent = member.has_urgent_input && links[network] >> link_index & 1 == 0;
            links[network] |= 1 << link_index;
            let due_at = if is_urgent { &mut self.urgent_times[index] } else { &mut self.idle_times[index] };
            *due_at = now.min(*due_at);
        }
    }

    fn poll_worker(&mut self, index: usize, is_urgent: bool, now: Time) {
        let Member { worker, host, usual_heartbeat, .. } = &mut self.members[index];
        let (urgent_at, idle_at) = (&mut self.urgent_times[index], &mut self.idle_times[index]);
        (host.defers_idle_work, host.has_deferred_work) = (is_urgent, false);
        let Poll::Idle { wake_at, .. } = worker.poll(host) else {
            // An urgent poll finds out whether urgent work is left.
            *urgent_at = now;
            return;
        };
        let is_standby = usual_heartbeat.is_some();
        // No event announces the input of a standby worker.
        let poll_at = if is_standby { now + self.timing.delay_bound_ns / POLL_INTERVAL_DIVISOR } else { Time::MAX };
        *urgent_at = wake_at.min(poll_at).max(now);
        *idle_at = if host.has_deferred_work { now } else { Time::MAX };
    }
}

#[cfg(test)]
mod tests;
