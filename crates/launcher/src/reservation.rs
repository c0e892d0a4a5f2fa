//! Gives each worker a core. Otherwise the kernel now and then puts a new, resumed or woken worker on the core of another, and
//! both miss deadlines; see `journal/polling.md` and `journal/hosting.md`.

use crate::cores::{list_cores, lock_cores, restrict_thread};
use crate::hosting::ProcessPlan;
use quorumloop_node::Polling;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::os::unix::net::UnixDatagram;

pub struct CoreReservation {
    /// By process.
    worker_cores: Vec<Vec<usize>>,
    allowed_cores: CpuSet,
    _lock: UnixDatagram,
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
