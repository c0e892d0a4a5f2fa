//! Gives each polling worker a core, of its own unless it yields. Otherwise the kernel now and then puts a new or resumed process's
//! worker on the core of another, and both miss deadlines; see `journal/polling.md`.

use super::hosting::ProcessPlan;
use quorumloop_node::Polling;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::io;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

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
pub(crate) fn list_allowed_cores() -> io::Result<Vec<usize>> {
    Ok(list_cores(&sched_getaffinity(None)?))
}

/// Moves the calling thread, and so all that it starts, to `cores`.
pub(crate) fn restrict_thread(cores: &[usize]) -> io::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}

/// The lock is an abstract socket, which the kernel releases however the process ends.
fn lock_cores(cores: &CpuSet) -> Option<UnixDatagram> {
    let address = SocketAddr::from_abstract_name(format!("quorumloop-cores-{}", list_cores(cores).last()?)).ok()?;
    UnixDatagram::bind_addr(&address).ok()
}

/// False while another run on this machine polls on these cores.
pub fn are_cores_free() -> bool {
    sched_getaffinity(None).is_ok_and(|cores| lock_cores(&cores).is_some())
}

impl CoreReservation {
    /// Moves the calling thread, and so all that it starts, to the cores that no worker gets. Returns `None` if the
    /// plan needs no cores, if there are too few, or if another run has them.
    pub fn reserve_cores(processes: &[ProcessPlan]) -> Option<Self> {
        let count_cores = |plan: &ProcessPlan| if plan.polling == Polling::Sleep { 0 } else { plan.thread_count };
        let allowed_cores =
            sched_getaffinity(None).ok().filter(|_| processes.iter().any(|plan| count_cores(plan) > 0))?;
        let (lock, mut cores) = (lock_cores(&allowed_cores)?, list_cores(&allowed_cores));
        // Yielding workers take turns on the cores, of which the checker keeps one.
        let worker_count: usize = processes.iter().map(count_cores).sum();
        let is_shared = processes.iter().any(|plan| plan.polling == Polling::Yield);
        let remaining_count = cores.len().saturating_sub(worker_count).max(usize::from(is_shared));
        let reserved_cores = (1..cores.len()).contains(&remaining_count).then(|| cores.split_off(remaining_count))?;
        // The way back pairs the sensor node with the actuator node if it can, which work at different times.
        let mut next_cores = reserved_cores.iter().rev().chain(&reserved_cores).copied().cycle();
        let (replicas, devices): (Vec<_>, Vec<_>) =
            (0..processes.len()).partition(|&index| processes[index].is_replica);
        let mut worker_cores = vec![Vec::new(); processes.len()];
        for index in replicas.into_iter().chain(devices.into_iter().rev()) {
            worker_cores[index].extend(next_cores.by_ref().take(count_cores(&processes[index])));
        }
        restrict_thread(&cores).ok()?;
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
