//! The threads of a node: one per worker, and two that write checkpoints.

use crate::duty_limit::DutyLimit;
use crate::host::create_sleep;
use crate::replacement::Replacement;
use crate::saving::{DiskThread, SavedData, WriteRequest, save_certificates};
use crate::shared_thread::{NodeWorkers, share_threads};
use crate::stolen_time::{StolenTimeMeter, read_thread_cpu_time};
use crate::system::scheduler::{
    has_real_time_policy, pin_thread, set_fifo_policy, set_highest_weight, set_normal_policy,
};
use crate::warm_up::WarmUp;
use crate::{CurrentHost, SystemHost};
use quorumloop_engine::{Host, Poll, Worker};
use quorumloop_wire::Time;
use rustix::thread::set_current_timer_slack;
use std::fmt;
use std::io;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, channel};
use std::thread::{Builder, JoinHandle};

/// In [`Polling::Hybrid`], how long before the tick a worker wakes.
const WAKE_MARGIN: Time = 150_000;
/// Polls in a row of one worker, before the next of its thread has a turn.
const TURN_POLL_COUNT: usize = 4;
/// Bounds the time to notice a stop request, or a step that has timed out.
const SLEEP_DURATION_MAX: Time = 50_000_000;
/// The shortest sleep after a skipped lane, whose holder may need this core. A slow poll would otherwise leave none.
const THROTTLED_SLEEP_DURATION_MIN: Time = 20_000;
const FIFO_PRIORITY: i32 = 10;

/// What a worker does when it has no work. `journal/polling.md` has the measurements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Polling {
    /// The lowest latency and miss rate. Needs a core per worker.
    Busy,
    /// Polls, and lets the other threads of its core run between its polls. For workers that share cores only with each other.
    Yield,
    /// The least CPU time. For machines with fewer cores than workers.
    Sleep,
    /// Like [`Self::Yield`] from just before the tick until the period's work is done, then sleeps.
    Hybrid,
    /// Like [`Self::Hybrid`] for the only worker of a core. It does not yield, because the kernel would then run a thread of the idle
    /// policy. Only the launcher knows that a core has no other worker, so no file can select this.
    #[serde(skip)]
    ExclusiveHybrid,
}

impl Polling {
    pub fn can_sleep(self) -> bool {
        self == Self::Sleep || self.is_hybrid()
    }

    pub fn is_yielding(self) -> bool {
        matches!(self, Self::Yield | Self::Hybrid)
    }

    fn is_hybrid(self) -> bool {
        matches!(self, Self::Hybrid | Self::ExclusiveHybrid)
    }
}

impl fmt::Display for Polling {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(match self {
            Self::Busy => "busy",
            Self::Yield => "yield",
            Self::Sleep => "sleep",
            Self::Hybrid | Self::ExclusiveHybrid => "hybrid",
        })
    }
}

#[derive(Clone, Debug)]
pub struct Scheduling {
    pub polling: Polling,
    /// The core of each worker; empty to let the kernel choose.
    pub cores: Vec<usize>,
    /// Raise the workers' priority where that is permitted. Sleeping ones get `SCHED_FIFO`. The kernel's real-time throttling
    /// would stop busy ones for whole periods, so those get the lowest nice value. Other threads then need spare cores.
    pub is_real_time: bool,
}

/// Running threads. Dropping it stops and joins them.
pub struct Runtime {
    /// Of the first node.
    pub(crate) host: CurrentHost,
    /// By thread.
    replacements: Vec<Arc<Replacement>>,
    polling: Polling,
    is_stopping: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
    last_write: Option<Receiver<io::Result<()>>>,
    /// The scheduling in effect, for the operator.
    pub policy: String,
}

/// The cores that this process may use.
pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub fn draw_random_bytes<const SIZE: usize>() -> io::Result<[u8; SIZE]> {
    let mut bytes = [0; SIZE];
    // Requests of up to 256 bytes are never short.
    const { assert!(SIZE <= 256) };
    rustix::rand::getrandom(&mut bytes, rustix::rand::GetRandomFlags::empty())?;
    Ok(bytes)
}

impl Runtime {
    pub fn start_workers(
        host: &SystemHost,
        workers: Vec<Box<dyn Worker>>,
        scheduling: &Scheduling,
    ) -> io::Result<Self> {
        let thread_count = workers.len();
        Self::start_nodes(vec![(host.clone(), workers)], thread_count, scheduling)
    }

    /// Runs the workers of one or more nodes on `thread_count` threads. The nodes share nothing else.
    pub fn start_nodes(nodes: Vec<NodeWorkers>, thread_count: usize, scheduling: &Scheduling) -> io::Result<Self> {
        let host = nodes[0].0.clone();
        let mut runtime = Self {
            host: CurrentHost::new(&host),
            replacements: (0..thread_count).map(|_| Arc::default()).collect(),
            polling: scheduling.polling,
            is_stopping: Arc::default(),
            threads: Vec::new(),
            last_write: None,
            policy: String::new(),
        };
        let (policy_sender, policies) = channel();
        for (index, run_thread) in divide_workers(nodes, thread_count, scheduling.polling)?.into_iter().enumerate() {
            let (is_stopping, replacement) = (runtime.is_stopping.clone(), runtime.replacements[index].clone());
            let (scheduling, policy_sender) = (scheduling.clone(), policy_sender.clone());
            runtime.spawn_thread(format!("worker{index}"), move || {
                _ = policy_sender.send(apply_scheduling(&scheduling, index));
                drop(policy_sender);
                run_thread(&is_stopping, &replacement);
            })?;
        }
        drop(policy_sender);
        for policy in policies {
            runtime.policy = format!("{} polling, {}", scheduling.polling, policy?);
        }
        let node = host.get_node().clone();
        runtime.spawn_thread("keys".into(), move || node.precompute_peer_keys())?;
        Ok(runtime)
    }

    /// Returns a handle that follows [`Self::replace_workers`].
    pub fn get_current_host(&self) -> &CurrentHost {
        &self.host
    }

    /// Continues with the workers of a successor, and frees the former ones on this thread. The threads must be those of
    /// [`Self::start_workers`], and `host` is from [`open_successor`](crate::open_successor).
    pub fn replace_workers(&self, host: &SystemHost, workers: Vec<Box<dyn Worker>>) {
        let node = host.get_node();
        node.precompute_peer_keys();
        host.run_deferred_allocation();
        if self.polling == Polling::Busy && node.get_shards().count() <= workers.len() {
            host.get_network().enable_direct_polling();
        }
        self.host.replace_host(host);
        host.get_store().request_save();
        assert_eq!(workers.len(), self.replacements.len(), "each thread has one worker");
        for (index, (worker, replacement)) in workers.into_iter().zip(&self.replacements).enumerate() {
            replacement.offer_worker(worker, host.clone_for_worker(index));
        }
        self.replacements.iter().for_each(|replacement| replacement.wait_for_retirement());
        node.finish_succession();
    }

    /// Passes the newest certificates and periods to `write` periodically, after a command, and once more on shutdown.
    /// `report` gets each change of the disk's health: the cause of the alarm, or `None` at its end.
    pub(crate) fn start_saving(
        &mut self,
        data: SavedData,
        mut write: impl FnMut(WriteRequest) -> io::Result<()> + Send + 'static,
        report: impl FnMut(Option<io::Error>) + Send + 'static,
    ) -> io::Result<()> {
        let (source, current_host, is_stopping) =
            (self.host.get_host().create_saving_source(), self.host.clone(), self.is_stopping.clone());
        let ((requests, pending_requests), (result_sender, results)) = (channel(), channel());
        self.spawn_thread("disk".into(), move || {
            pending_requests.iter().for_each(|request| _ = result_sender.send(write(request)))
        })?;
        // It is not joined, because a write may never return.
        self.threads.pop();
        let (disk, (last_write_sender, last_write)) = (DiskThread { requests, results }, channel());
        self.last_write = Some(last_write);
        self.spawn_thread("storage".into(), move || {
            _ = last_write_sender.send(save_certificates((source, &current_host), data, &disk, &is_stopping, report));
        })
    }

    /// Stops and joins the threads. Fails if a replica could not save its last state.
    pub fn stop_threads(mut self) -> io::Result<()> {
        let last_write = self.last_write.take();
        drop(self);
        last_write.and_then(|result| result.recv().ok()).unwrap_or(Ok(()))
    }

    /// A panic outside a control step is a broken invariant. The process then aborts, so that it can be restarted.
    fn spawn_thread(&mut self, name: String, run: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let run =
            || std::panic::catch_unwind(std::panic::AssertUnwindSafe(run)).unwrap_or_else(|_| std::process::abort());
        self.threads.push(Builder::new().name(name).spawn(run)?);
        Ok(())
    }
}

impl Drop for Runtime {
    fn drop(&mut self) {
        self.is_stopping.store(true, Relaxed);
        self.threads.iter().for_each(|thread| thread.thread().unpark());
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

/// Runs a thread's workers until its first argument is true.
type ThreadFunction = Box<dyn FnOnce(&AtomicBool, &Replacement) + Send>;

/// The workers that have a lane take turns on the threads, and a node's further ones are on the following threads. Polling threads
/// with several nodes of one lane each get [their own scheduler](crate::shared_thread).
fn divide_workers(nodes: Vec<NodeWorkers>, thread_count: usize, polling: Polling) -> io::Result<Vec<ThreadFunction>> {
    let (node_count, count_lanes) = (nodes.len(), |host: &SystemHost| host.get_node().get_shards().count());
    if polling == Polling::Busy && node_count > thread_count && nodes.iter().all(|(host, _)| count_lanes(host) == 1) {
        let threads = share_threads(nodes, thread_count)?.into_iter();
        return Ok(threads
            .map(|thread| -> ThreadFunction { Box::new(|is_stopping, _| thread.run_workers(is_stopping)) })
            .collect());
    }
    let mut shares: Vec<(Vec<_>, Vec<_>)> = (0..thread_count).map(|_| Default::default()).collect();
    let mut first_thread_index = 0;
    for (host, workers) in nodes {
        let lane_count = count_lanes(&host);
        if polling == Polling::Busy && node_count * lane_count <= thread_count {
            host.get_network().enable_direct_polling();
        }
        // With threads to spare, the workers without a lane have their own.
        let stride = lane_count.max(thread_count / node_count).min(workers.len());
        for (index, worker) in workers.into_iter().enumerate() {
            shares[(first_thread_index + index) % thread_count].extend([(worker, host.clone_for_worker(index))]);
        }
        first_thread_index += stride;
    }
    let create_function = |(workers, hosts)| -> ThreadFunction {
        Box::new(move |is_stopping, replacement| run_generations(workers, hosts, polling, is_stopping, replacement))
    };
    Ok(shares.into_iter().map(create_function).collect())
}

/// Returns the name of the policy in effect.
fn apply_scheduling(scheduling: &Scheduling, worker_index: usize) -> io::Result<&'static str> {
    // The default slack of 50 us would delay every timer.
    set_current_timer_slack(NonZero::new(1))?;
    if let Some(&core) = scheduling.cores.get(worker_index) {
        pin_thread(core)?;
    }
    // If a change is not permitted, the worker runs as it is and the result says so.
    if !scheduling.polling.can_sleep() && has_real_time_policy() {
        _ = set_normal_policy();
    } else if scheduling.polling.can_sleep() && scheduling.is_real_time {
        _ = set_fifo_policy(FIFO_PRIORITY);
    }
    if has_real_time_policy() {
        return Ok("real-time priority");
    }
    // A thread of equal weight that wakes on a busy worker's core takes it for milliseconds, even while another core is idle.
    let needs_weight = scheduling.polling == Polling::Busy && scheduling.is_real_time;
    Ok(if needs_weight && set_highest_weight().is_ok() { "high priority" } else { "normal priority" })
}

/// The worker has done no work since `started_at`. If it polls on a core of its own, only the host can have made that take
/// longer than `delay_bound`. Elsewhere the nodes' own threads can.
fn note_idle_interval(host: &mut SystemHost, started_at: Time, delay_bound: Time) {
    let duration = host.read_clock().monotonic - started_at;
    if host.has_own_core && duration > delay_bound {
        host.stall_duration = host.stall_duration.max(duration);
    }
}

fn run_generations(
    mut workers: Vec<Box<dyn Worker>>,
    mut hosts: Vec<SystemHost>,
    polling: Polling,
    is_stopping: &AtomicBool,
    replacement: &Replacement,
) {
    let period_ns = hosts[0].get_node().cluster.settings.timing.period_ns;
    let mut duty_limit = has_real_time_policy().then(|| DutyLimit::new(period_ns, hosts[0].read_clock().monotonic));
    let mut warm_up = (polling == Polling::Busy).then(WarmUp::new);
    loop {
        let should_return = |worker: &mut dyn Worker, host: &mut SystemHost| {
            is_stopping.load(Relaxed) || replacement.is_offered() && worker.try_retire(host)
        };
        run_workers((&mut workers, &mut hosts), polling, (&mut duty_limit, &mut warm_up), should_return);
        if is_stopping.load(Relaxed) {
            return;
        }
        replacement.exchange_worker(&mut workers[0], &mut hosts[0]);
    }
}

/// Polls until `should_return` holds for the first worker.
fn run_workers(
    (workers, hosts): (&mut [Box<dyn Worker>], &mut [SystemHost]),
    polling: Polling,
    (duty_limit, warm_up): (&mut Option<DutyLimit>, &mut Option<WarmUp>),
    should_return: impl Fn(&mut dyn Worker, &mut SystemHost) -> bool,
) {
    let timing = hosts[0].get_node().cluster.settings.timing;
    hosts[0].has_own_core = polling == Polling::Busy && hosts.len() == 1;
    let sleeping_hosts = hosts.to_vec();
    let mut sleep = create_sleep(&sleeping_hosts);
    // The polls of a checkpoint take over 100 us each, and the actuator node on the same core may hold votes meanwhile. With several
    // lanes, that node would delay the agreement of the later ones.
    let has_one_lane = hosts.len() == 1 && hosts[0].get_node().get_shards().count() == 1;
    let turn_poll_count = if polling.is_yielding() && has_one_lane { 1 } else { TURN_POLL_COUNT };
    let mut initialization_at = Time::MIN;
    // A step process runs in its worker's place.
    let never_waits = hosts[0].has_own_core && !hosts[0].get_node().cluster.program.is_isolated();
    let mut stolen_time = never_waits
        .then(|| StolenTimeMeter::new(hosts[0].read_clock().monotonic, read_thread_cpu_time(), timing.delay_bound_ns));
    loop {
        let (mut wake_at, mut is_busy, mut has_worked) = (Time::MAX, false, false);
        let polled_at = hosts[0].read_clock().monotonic;
        if let Some(meter) = &mut stolen_time {
            hosts[0].stall_duration = hosts[0].stall_duration.max(meter.measure_stall(polled_at, read_thread_cpu_time));
        }
        for (worker, host) in workers.iter_mut().zip(&mut *hosts) {
            host.polled_lanes.fill(false);
            let polls = (0..turn_poll_count).map(|_| worker.poll(host));
            match polls.inspect(|poll| has_worked |= *poll == Poll::Busy).find(|poll| *poll != Poll::Busy) {
                Some(Poll::Idle { wake_at: due_at, is_throttled }) => {
                    (wake_at, host.is_throttled) = (wake_at.min(due_at), is_throttled)
                }
                _ => is_busy = true,
            }
        }
        if should_return(&mut *workers[0], &mut hosts[0]) {
            return;
        }
        if !has_worked {
            note_idle_interval(&mut hosts[0], polled_at, timing.delay_bound_ns);
        }
        if let Some(limit) = duty_limit {
            limit.pause_if_due(&mut hosts[0]);
        }
        // Also while it is busy, or a replica that catches up would keep a device node from their common core.
        if polling.is_yielding() {
            std::thread::yield_now();
        }
        if is_busy || polling == Polling::Yield {
            continue;
        }
        let clock = hosts[0].read_clock();
        if clock.monotonic >= initialization_at {
            // A quarter of the idle time at most, so that the kernel does not throttle a real-time worker.
            let time_slice = timing.delay_bound_ns / 2;
            let slice_count = hosts.iter().filter(|host| host.continue_initialization(time_slice)).count() as Time;
            initialization_at =
                clock.monotonic + if slice_count > 0 { 4 * slice_count * time_slice } else { SLEEP_DURATION_MAX };
            continue;
        }
        if let Some(warm_up) = warm_up {
            warm_up.prepare_period(&hosts[0], clock.monotonic);
            if let [host] = hosts {
                let started_at = host.read_clock().monotonic;
                host.spin_if_spare(wake_at.min(clock.monotonic + timing.delay_bound_ns / 10));
                note_idle_interval(host, started_at, timing.delay_bound_ns);
            }
            continue;
        }
        let mut duration = wake_at.min(initialization_at).saturating_sub(clock.monotonic);
        if polling.is_hybrid() {
            let phase = clock.now.rem_euclid(timing.period_ns);
            duration = if phase < timing.get_hop_time(0, 3) {
                0
            } else {
                duration.min(timing.period_ns - phase - WAKE_MARGIN)
            };
        }
        if duty_limit.is_some() && hosts.iter().any(|host| host.is_throttled) {
            duration = duration.max(THROTTLED_SLEEP_DURATION_MIN);
        }
        if duration > 0 {
            sleep(duration, hosts);
            if let Some(limit) = duty_limit {
                limit.note_sleep(clock.monotonic, hosts[0].read_clock().monotonic);
            }
        }
    }
}
