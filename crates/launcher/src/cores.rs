//! Gives each worker a core. Otherwise the kernel now and then puts a new, resumed or woken worker on the core of another, and
//! both miss deadlines; see `journal/polling.md` and `journal/hosting.md`.

use crate::hosting::ProcessPlan;
use quorumloop_node::{Polling, set_idle_policy};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};

/// Several scheduler ticks.
const IDLE_PROBE_DURATION: Duration = Duration::from_millis(20);

pub struct CoreReservation {
    /// By process.
    worker_cores: Vec<Vec<usize>>,
    allowed_cores: CpuSet,
    _lock: UnixDatagram,
}

fn list_cores(cores: &CpuSet) -> Vec<usize> {
    (0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).collect()
}

/// The cores of the calling thread.
pub fn list_allowed_cores() -> io::Result<Vec<usize>> {
    Ok(list_cores(&sched_getaffinity(None)?))
}

/// Moves the calling thread, and so all that it starts, to `cores`.
pub fn restrict_thread(cores: &[usize]) -> io::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}

/// The lock is an abstract socket, which the kernel releases however the process ends.
fn lock_cores(cores: &CpuSet) -> Option<UnixDatagram> {
    let address = SocketAddr::from_abstract_name(format!("quorumloop-cores-{}", list_cores(cores).last()?)).ok()?;
    UnixDatagram::bind_addr(&address).ok()
}

/// True if a thread of the lowest priority gets over half of a core.
fn has_idle_core() -> bool {
    let (sender, receiver) = std::sync::mpsc::channel();
    // On busy cores the thread can take seconds to end, so it is not joined.
    std::thread::spawn(move || {
        set_idle_policy().ok()?;
        let started_at = Instant::now();
        while started_at.elapsed() < IDLE_PROBE_DURATION {}
        sender.send(Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).ok()?).ok()
    });
    receiver.recv_timeout(2 * IDLE_PROBE_DURATION).is_ok_and(|cpu_time| cpu_time > IDLE_PROBE_DURATION / 2)
}

/// False while another run has reserved these cores, or other programs occupy all of them.
pub fn are_cores_free() -> bool {
    sched_getaffinity(None).is_ok_and(|cores| lock_cores(&cores).is_some()) && (0..3).any(|_| has_idle_core())
}

impl CoreReservation {
    /// Unless `shares_cores`, moves the calling thread, and so all that it starts, to the cores that no worker gets. Returns
    /// `None` if the plan needs no cores, if there are too few, or if another run has them.
    pub fn reserve_cores(processes: &[ProcessPlan], shares_cores: bool) -> Option<Self> {
        let count_cores = |plan: &ProcessPlan| if plan.polling == Polling::Sleep { 0 } else { plan.thread_count };
        let worker_count: usize = processes.iter().map(count_cores).sum();
        let allowed_cores = sched_getaffinity(None).ok().filter(|_| worker_count > 0)?;
        let (lock, mut cores) = (lock_cores(&allowed_cores)?, list_cores(&allowed_cores));
        if !shares_cores {
            // Yielding workers take turns on the cores, of which the checker keeps one.
            let is_yielding = processes.iter().any(|plan| plan.polling == Polling::Yield);
            let other_count = cores.len().saturating_sub(worker_count).max(usize::from(is_yielding));
            let other_cores =
                (1..cores.len()).contains(&other_count).then(|| Vec::from_iter(cores.drain(..other_count)))?;
            restrict_thread(&other_cores).ok()?;
        }
        // The way back pairs the sensor node with the actuator node if it can, which work at different times.
        let mut next_cores = cores.iter().rev().chain(&cores).copied().cycle();
        let mut worker_cores = vec![Vec::new(); processes.len()];
        let mut indexes = Vec::from_iter((0..processes.len()).rev());
        indexes.sort_by_key(|&index| !processes[index].is_replica);
        for index in indexes {
            worker_cores[index].extend(next_cores.by_ref().take(count_cores(&processes[index])));
        }
        Some(Self { worker_cores, allowed_cores, _lock: lock })
    }

    pub fn get_worker_cores(&self, process_index: usize) -> Vec<usize> {
        self.worker_cores[process_index].clone()
    }
}

impl Drop for CoreReservation {
    fn drop(&mut self) {
        // This fails only if the cores were taken offline meanwhile.
        _ = sched_setaffinity(None, &self.allowed_cores);
    }
}
