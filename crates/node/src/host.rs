//! The engine's [`Host`] on a real machine.

use crate::{CheckpointStore, Network, RecordRings};
use crossbeam_utils::CachePadded;
use quorumloop_controller::{Program, Step, StepLimits, StepRunner};
use quorumloop_engine::{ALL_NETWORKS, Clock, Host, LinkSet, NETWORK_COUNT_MAX, NetworkSet, Node, Reception, Shard};
use quorumloop_wire::{Certificate, LoopId, NodeId, ShardId, Time};
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd};
use rustix::time::{ClockId, clock_gettime};
use spin::mutex::SpinMutex;
use std::io;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

/// Two readings further apart than this were interrupted, and say nothing about the offset between the clocks.
const CLOCK_PAIR_TOLERANCE: Time = 2_000;
/// In between, one reading of the monotonic clock gives both times.
const STEP_CHECK_INTERVAL: Time = 10_000;
/// About a microsecond, which leaves the core to its other hardware thread.
const SPIN_PAUSE_COUNT: usize = 50;

/// The engine's monotonic clock. Unlike `CLOCK_MONOTONIC`, it counts the time during which the host was suspended.
const ELAPSED_CLOCK: ClockId = ClockId::Boottime;

#[inline]
fn read_time(clock: ClockId) -> Time {
    let time = clock_gettime(clock);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

/// Reads `clock` as `now`, at the same time as [`ELAPSED_CLOCK`].
fn read_clock_pair(clock: ClockId) -> Clock {
    let mut tolerance = CLOCK_PAIR_TOLERANCE;
    loop {
        let [before, now, monotonic] = [ELAPSED_CLOCK, clock, ELAPSED_CLOCK].map(read_time);
        if monotonic - before <= tolerance {
            return Clock { now, monotonic };
        }
        tolerance *= 2;
    }
}

/// The wall clock is `CLOCK_REALTIME`, which NTP or PTP must keep within the delay bound of the other hosts.
pub fn read_system_clock() -> Clock {
    read_clock_pair(ClockId::Realtime)
}

struct Sleeper {
    is_sleeping: AtomicBool,
    wake_event: OwnedFd,
}

/// What the hosts of one node share.
struct Resources {
    node: Node,
    network: Network,
    rings: RecordRings,
    store: Arc<CheckpointStore>,
    sleepers: Arc<[CachePadded<Sleeper>]>,
    /// The calls of [`Host::wake_workers`], which end [`SystemHost::spin_if_spare`].
    wake_count: Arc<CachePadded<AtomicU32>>,
    /// By worker; empty unless the node is a replica.
    step_runners: Vec<StepRunner>,
    deferred_allocation: SpinMutex<Option<Box<dyn FnOnce() + Send>>>,
}

#[derive(Clone)]
pub struct SystemHost {
    resources: Arc<Resources>,
    worker_index: usize,
    /// The index and the shard of the worker's first usual lane.
    pub(crate) first_lane: Option<(usize, ShardId)>,
    /// The last reading of both clocks, whose offset holds until the shared clock steps.
    clock: Clock,
    /// By lane: the worker has served it in its current turn, as its usual worker or after a takeover.
    pub(crate) polled_lanes: Vec<bool>,
    /// The worker's last poll was idle, but skipped a lane that another worker was using.
    pub(crate) is_throttled: bool,
    /// All nodes read this machine's clock, which is then their reference whatever the kernel says about its error.
    pub has_exact_clock: bool,
    /// The worker polls without a pause, on a thread of its own.
    pub(crate) has_own_core: bool,
    pub(crate) stall_duration: Time,
    /// The worker has polled a lane since the last [`Self::spin_if_spare`].
    has_polled: bool,
    last_wake_count: u32,
    /// If the worker's thread watches the sockets of its only lane: by network, the links that have had an event since a read found
    /// them empty.
    pub(crate) signaled_links: Option<[LinkSet; NETWORK_COUNT_MAX]>,
    /// The result of [`Host::defer_idle_work`], and whether the worker has got true from it.
    pub(crate) defers_idle_work: bool,
    pub(crate) has_deferred_work: bool,
}

fn list_replicated_loops(node: &Node) -> impl Iterator<Item = LoopId> {
    node.get_shards().filter(|shard| shard.replicas.contains(&node.get_id())).flat_map(|shard| shard.loops.clone())
}

fn get_certificate_size_max(node: &Node) -> usize {
    Certificate::get_size_max(node.cluster.settings.state_size)
}

/// Only a replica has some.
fn create_step_runners(node: &Node) -> io::Result<Vec<StepRunner>> {
    let runner_count = list_replicated_loops(node).next().map_or(0, |_| node.worker_count);
    (0..runner_count).map(|index| Ok(StepRunner::new(&node.cluster.program)?.with_worker_index(index))).collect()
}

impl SystemHost {
    pub fn new(node: &Node, network: Network, rings: RecordRings) -> io::Result<Self> {
        let create_sleeper = |_| {
            let wake_event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
            Ok(Sleeper { is_sleeping: false.into(), wake_event }.into())
        };
        let sleepers = (0..node.worker_count).map(create_sleeper).collect::<io::Result<_>>()?;
        let store = CheckpointStore::new(list_replicated_loops(node), get_certificate_size_max(node)).into();
        let (step_runners, wake_count) = (create_step_runners(node)?, Arc::default());
        let (node, deferred_allocation) = (node.clone(), None.into());
        Ok(Self::from_resources(Resources {
            node,
            network,
            rings,
            store,
            sleepers,
            step_runners,
            deferred_allocation,
            wake_count,
        }))
    }

    fn from_resources(resources: Resources) -> Self {
        Self {
            polled_lanes: vec![false; resources.node.get_shards().count()],
            resources: resources.into(),
            worker_index: 0,
            first_lane: None,
            clock: read_system_clock(),
            is_throttled: false,
            has_exact_clock: false,
            has_own_core: false,
            stall_duration: 0,
            has_polled: false,
            last_wake_count: 0,
            signaled_links: None,
            defers_idle_work: false,
            has_deferred_work: false,
        }
    }

    /// Returns the host of `node`, which is a [successor](Node::create_successor) of this host's. `network` is its own.
    pub(crate) fn create_successor(&self, node: &Node, network: Network) -> io::Result<Self> {
        let Resources { network: former_network, rings, store, sleepers, wake_count, step_runners, .. } =
            &*self.resources;
        let find_lane =
            |shard: &Shard| node.runtimes.is_inherited(shard.id).then(|| former_network.get_lane_index(shard.id));
        Ok(Self::from_resources(Resources {
            node: node.clone(),
            network,
            rings: rings.create_successor(node, &Vec::from_iter(node.get_shards().map(find_lane)))?,
            store: store.create_successor(list_replicated_loops(node), get_certificate_size_max(node)).into(),
            sleepers: sleepers.clone(),
            wake_count: wake_count.clone(),
            // Step processes keep the tables that they have computed. A replica has none until its first shard.
            step_runners: if node.cluster.program.is_isolated() && !step_runners.is_empty() {
                step_runners.clone()
            } else {
                create_step_runners(node)?
            },
            deferred_allocation: None.into(),
        }))
    }

    /// Returns what the thread that saves needs. It may wait long for the disk, so it must not keep the sockets.
    pub(crate) fn create_saving_source(&self) -> (Node, Arc<CheckpointStore>) {
        (self.resources.node.clone(), self.resources.store.clone())
    }

    /// Drops this host once no other thread has a clone, which closes the sockets of stopped shards. Waits `timeout` at most.
    pub fn release_resources(self, timeout: Duration) {
        let deadline = Instant::now() + timeout;
        while Arc::strong_count(&self.resources) > 1 && Instant::now() < deadline {
            std::thread::sleep(timeout / 1000);
        }
    }

    pub(crate) fn clone_for_worker(&self, worker_index: usize) -> Self {
        let node = self.get_node();
        let mut lanes = node.get_shards().map(|shard| shard.id).enumerate();
        let first_lane = lanes.find(|&(index, _)| node.get_usual_worker(index) == worker_index);
        Self { worker_index, first_lane, ..self.clone() }
    }

    pub(crate) fn run_deferred_allocation(&self) {
        self.resources.deferred_allocation.lock().take().into_iter().for_each(|allocate| allocate());
    }

    pub fn get_node(&self) -> &Node {
        &self.resources.node
    }

    pub fn get_network(&self) -> &Network {
        &self.resources.network
    }

    pub fn get_rings(&self) -> &RecordRings {
        &self.resources.rings
    }

    pub fn get_store(&self) -> &CheckpointStore {
        &self.resources.store
    }

    /// See [`StepRunner::continue_initialization`].
    pub(crate) fn continue_initialization(&self, time_slice: Time) -> bool {
        let runner = self.resources.step_runners.get(self.worker_index);
        runner.is_some_and(|runner| runner.continue_initialization(time_slice))
    }

    /// If the worker serves no lane, waits until the monotonic time `until` or a wake-up. Each of its polls would take cache
    /// lines from the workers that serve one.
    pub(crate) fn spin_if_spare(&mut self, until: Time) {
        let wake_count = &self.resources.wake_count;
        if !std::mem::take(&mut self.has_polled) && !self.is_throttled {
            while wake_count.load(Relaxed) == self.last_wake_count && read_time(ELAPSED_CLOCK) < until {
                (0..SPIN_PAUSE_COUNT).for_each(|_| std::hint::spin_loop());
            }
        }
        self.last_wake_count = wake_count.load(SeqCst);
    }

    fn get_sleeper(&self) -> &Sleeper {
        &self.resources.sleepers[self.worker_index]
    }

    /// Passes the descriptors of this worker's input to `watch`. `current` is this host after its last poll. If it is
    /// throttled, links with unread datagrams would end a sleep at once, and could keep the lane's holder from a shared
    /// core. Only they are left out: a flooding peer must not delay the datagrams of the others.
    fn watch_input<'a>(&'a self, current: &Self, mut watch: impl FnMut(BorrowedFd<'a>)) {
        let Resources { node, network, sleepers, .. } = &*self.resources;
        for (lane_index, (lane, shard)) in network.get_lane_descriptors().zip(node.get_shards()).enumerate() {
            let usual_worker = node.get_usual_worker(lane_index);
            match (current.is_throttled, usual_worker == self.worker_index) {
                (true, true) => {
                    let unread_links = network.poll_links(shard.id);
                    let sockets = network.list_sockets(lane_index).filter(|(index, ..)| unread_links >> index & 1 == 0);
                    sockets.for_each(|(.., socket)| watch(socket))
                }
                (false, true) => watch(lane),
                // The lease has expired, so the usual worker may have stalled in its sleep.
                (false, false) if current.polled_lanes[lane_index] => watch(lane),
                // A worker that is awake may be busy, so its lanes are watched too.
                (false, false) if !sleepers[usual_worker].is_sleeping.load(SeqCst) => watch(lane),
                (_, false) => {}
            }
        }
    }
}

/// The host of a node's newest generation, for the threads that outlast a change.
#[derive(Clone)]
pub struct CurrentHost(Arc<Mutex<SystemHost>>);

impl CurrentHost {
    pub fn new(host: &SystemHost) -> Self {
        Self(Arc::new(host.clone().into()))
    }

    /// A clone keeps the sockets and rings of stopped shards, so drop it soon.
    pub fn get_host(&self) -> SystemHost {
        self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub(crate) fn replace_host(&self, host: &SystemHost) {
        *self.0.lock().unwrap_or_else(PoisonError::into_inner) = host.clone();
    }
}

/// Returns a function that sleeps for a duration, or until one of the workers of `hosts` is woken or gets a datagram. Its
/// second argument is the clones of `hosts` with which they were polled.
pub(crate) fn create_sleep(hosts: &[SystemHost]) -> impl FnMut(Time, &[SystemHost]) + '_ {
    let count_links = |host: &SystemHost| {
        let node = host.get_node();
        node.get_shards().map(|shard| shard.get_peers(node.get_id()).len()).sum::<usize>() * node.network_count
    };
    let mut descriptors = Vec::with_capacity(hosts.len() + hosts.iter().map(count_links).sum::<usize>());
    move |duration, current_hosts| {
        hosts.iter().for_each(|host| host.get_sleeper().is_sleeping.store(true, SeqCst));
        descriptors.clear();
        descriptors.extend(hosts.iter().map(|host| PollFd::new(&host.get_sleeper().wake_event, PollFlags::IN)));
        for (host, current) in hosts.iter().zip(current_hosts) {
            host.watch_input(current, |descriptor| {
                descriptors.push(PollFd::from_borrowed_fd(descriptor, PollFlags::IN))
            });
        }
        let timeout = Timespec { tv_sec: duration / 1_000_000_000, tv_nsec: duration % 1_000_000_000 };
        // An interrupted wait only ends the sleep early.
        _ = rustix::event::poll(&mut descriptors, Some(&timeout));
        for (sleeper, descriptor) in hosts.iter().map(SystemHost::get_sleeper).zip(&descriptors) {
            sleeper.is_sleeping.store(false, SeqCst);
            if !descriptor.revents().is_empty() {
                _ = rustix::io::read(&sleeper.wake_event, &mut [0; 8]);
            }
        }
    }
}

impl Host for SystemHost {
    #[inline]
    fn read_clock(&mut self) -> Clock {
        let monotonic = read_time(ELAPSED_CLOCK);
        if monotonic - self.clock.monotonic > STEP_CHECK_INTERVAL {
            let offset = self.clock.get_offset();
            let has_stepped = (read_time(ClockId::Realtime) - monotonic - offset).abs() > 2 * CLOCK_PAIR_TOLERANCE;
            // An interrupted reading looks like a step. The offset must stay exactly the same unless there was one.
            let clock = if has_stepped { read_system_clock() } else { Clock { now: monotonic + offset, monotonic } };
            let is_same = (clock.get_offset() - offset).abs() <= 2 * CLOCK_PAIR_TOLERANCE;
            self.clock = if is_same { Clock { now: clock.monotonic + offset, ..clock } } else { clock };
            return self.clock;
        }
        Clock { now: monotonic + self.clock.get_offset(), monotonic }
    }

    fn read_clock_error_bound(&mut self) -> Option<Time> {
        if self.has_exact_clock {
            return Some(0);
        }
        Some(crate::read_clock_error_bound().ok()??.as_nanos() as Time)
    }

    fn read_clock_lead(&mut self) -> Time {
        -read_clock_pair(ClockId::MonotonicRaw).get_offset()
    }

    #[inline]
    fn poll_links(&mut self, shard: ShardId) -> LinkSet {
        let network = &self.resources.network;
        if let Some([first_links, second_links]) = self.signaled_links {
            return first_links | second_links;
        }
        (self.polled_lanes[network.get_lane_index(shard)], self.has_polled) = (true, true);
        network.poll_links(shard)
    }

    fn receive_datagrams(&mut self, shard: ShardId, peer: NodeId, buffer: &mut [u8]) -> Option<Reception> {
        Some(self.receive_from_networks(shard, peer, ALL_NETWORKS, buffer)?.1)
    }

    fn receive_from_networks(
        &mut self,
        shard: ShardId,
        peer: NodeId,
        networks: NetworkSet,
        buffer: &mut [u8],
    ) -> Option<(usize, Reception)> {
        let result = self.resources.network.receive_from_networks(shard, peer, networks, buffer);
        if let (None, Some(signaled_links)) = (result, &mut self.signaled_links) {
            let link_index = self.resources.network.get_link_index(shard, peer);
            for (network, links) in signaled_links.iter_mut().enumerate() {
                *links &= !(LinkSet::from(networks >> network & 1) << link_index);
            }
        }
        result
    }

    fn send_on_network(&mut self, shard: ShardId, peer: NodeId, network: usize, datagrams: &[u8]) {
        self.resources.network.send_on_network(shard, peer, network, datagrams);
    }

    fn send_datagrams(&mut self, shard: ShardId, peer: NodeId, datagrams: &[u8]) {
        self.resources.network.send_datagrams(shard, peer, datagrams);
    }

    fn has_unsent_datagrams(&mut self, shard: ShardId, peer: NodeId) -> bool {
        self.resources.network.has_unsent_datagrams(shard, peer, read_time(ELAPSED_CLOCK))
    }

    fn record_block(&mut self, shard: ShardId, block: &[u8]) {
        self.resources.rings.write_block(self.resources.network.get_lane_index(shard), block);
    }

    fn save_certificate(&mut self, loop_id: LoopId, certificate: &[u8]) -> bool {
        self.resources.store.offer_certificate(loop_id, certificate)
    }

    fn request_save(&mut self) {
        self.resources.store.request_save();
    }

    fn execute_steps(&mut self, _: &Program, limits: &StepLimits, steps: &mut [Step]) {
        self.resources.step_runners[self.worker_index].execute_steps(limits, steps);
    }

    fn take_stall_duration(&mut self) -> Time {
        std::mem::take(&mut self.stall_duration)
    }

    fn has_own_core(&self) -> bool {
        self.has_own_core
    }

    fn defer_idle_work(&mut self) -> bool {
        self.has_deferred_work = self.defers_idle_work;
        self.has_deferred_work
    }

    fn interrupt_steps(&mut self) {
        self.resources.step_runners.iter().for_each(StepRunner::interrupt_step);
    }

    fn report_divergence(&mut self) {
        debug_assert!(false, "the two copies of a shard's state have diverged");
        tracing::error!("the two copies of a shard's state have diverged, which takes corrupt memory or a bug");
    }

    fn defer_allocation(&mut self, allocate: Box<dyn FnOnce() + Send>) {
        *self.resources.deferred_allocation.lock() = Some(allocate);
    }

    fn wake_workers(&mut self) {
        self.resources.wake_count.fetch_add(1, SeqCst);
        for sleeper in self.resources.sleepers.iter().filter(|sleeper| sleeper.is_sleeping.load(SeqCst)) {
            // The only failure is a counter that is already full.
            _ = rustix::io::write(&sleeper.wake_event, &1_u64.to_ne_bytes());
        }
    }
}
