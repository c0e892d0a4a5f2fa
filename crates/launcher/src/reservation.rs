//! Gives each worker a core. Otherwise the kernel now and then puts a new, resumed or woken worker on the core of another, and
//! both miss deadlines; see `journal/polling.md` and `journal/hosting.md`.

use crate::cores::{list_cores, lock_cores, restrict_thread};
use crate::hosting::ProcessPlan;
use quorumloop_node::Polling;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};
use std::os::unix::net::UnixDatagram;

/// Where the workers of one process run.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Placement {
    /// The core of each worker; empty to let the kernel choose.
    pub cores: Vec<usize>,
    /// No two workers of any processes share one of these cores.
    is_exclusive: bool,
    /// A worker of another process, which is a replica, has one of these cores too.
    pub shares_replica_core: bool,
}

impl Placement {
    /// Returns how the workers of `process` wait on these cores. See `journal/few-cores.md`.
    pub fn select_polling(&self, process: &ProcessPlan, shard_count: usize) -> Polling {
        // A woken actuator node preempts the replica, which may still have to agree on another shard.
        let may_sleep = !process.is_replica && self.shares_replica_core && shard_count == 1;
        match process.polling {
            // The replica keeps the core from halting. Some kernels give an idle thread that yields as much time as a busy one.
            Polling::Yield | Polling::Hybrid if may_sleep => Polling::Sleep,
            Polling::Hybrid if self.is_exclusive => Polling::ExclusiveHybrid,
            polling => polling,
        }
    }
}

fn count_pinned_workers(process: &ProcessPlan) -> usize {
    if process.polling == Polling::Sleep { 0 } else { process.thread_count }
}

/// Returns the placement of each process on `cores`. The replicas get theirs first.
fn place_workers(processes: &[ProcessPlan], cores: &[usize]) -> Vec<Placement> {
    // The way back pairs the sensor node with the actuator node if it can, which work at different times.
    let mut next_cores = cores.iter().rev().chain(cores).copied().cycle();
    let mut worker_cores = vec![Vec::new(); processes.len()];
    let mut indexes = Vec::from_iter((0..processes.len()).rev());
    indexes.sort_by_key(|&index| !processes[index].is_replica);
    for index in indexes {
        worker_cores[index].extend(next_cores.by_ref().take(count_pinned_workers(&processes[index])));
    }
    let count_workers = |core: &usize| worker_cores.iter().flatten().filter(|&other_core| other_core == core).count();
    let create_placement = |(index, cores): (usize, &Vec<usize>)| {
        let mut other_replicas = (0..processes.len()).filter(|&other| other != index && processes[other].is_replica);
        Placement {
            cores: cores.clone(),
            is_exclusive: !cores.is_empty() && cores.iter().all(|core| count_workers(core) == 1),
            shares_replica_core: other_replicas
                .any(|other| worker_cores[other].iter().any(|core| cores.contains(core))),
        }
    };
    worker_cores.iter().enumerate().map(create_placement).collect()
}

pub(crate) struct CoreReservation {
    /// By process.
    pub placements: Vec<Placement>,
    allowed_cores: CpuSet,
    _lock: UnixDatagram,
}

impl CoreReservation {
    /// Unless `shares_cores`, moves the calling thread, and so all that it starts, to the cores that no worker gets. Returns
    /// `None` if the plan needs no cores, if there are too few, or if another run has them.
    pub fn reserve_cores(processes: &[ProcessPlan], shares_cores: bool) -> Option<Self> {
        let worker_count: usize = processes.iter().map(count_pinned_workers).sum();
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
        Some(Self { placements: place_workers(processes, &cores), allowed_cores, _lock: lock })
    }
}

impl Drop for CoreReservation {
    fn drop(&mut self) {
        // This fails only if the cores were taken offline meanwhile.
        _ = sched_setaffinity(None, &self.allowed_cores);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use Polling::{Busy, ExclusiveHybrid, Hybrid, Sleep, Yield};

    #[test]
    fn a_device_node_sleeps_beside_a_replica_of_one_shard_and_only_a_worker_that_shares_its_core_yields() {
        // The sensor node, the actuator node and 4 replicas.
        for (polling, core_count, shard_count, expected) in [
            (Hybrid, 2, 1, [Sleep, Sleep, Hybrid, Hybrid, Hybrid, Hybrid]),
            (Hybrid, 4, 1, [Sleep, Sleep, Hybrid, Hybrid, ExclusiveHybrid, ExclusiveHybrid]),
            (Hybrid, 5, 1, [Hybrid, Hybrid, ExclusiveHybrid, ExclusiveHybrid, ExclusiveHybrid, ExclusiveHybrid]),
            (Hybrid, 4, 2, [Hybrid, Hybrid, Hybrid, Hybrid, ExclusiveHybrid, ExclusiveHybrid]),
            (Yield, 1, 1, [Sleep, Sleep, Yield, Yield, Yield, Yield]),
            (Busy, 6, 1, [Busy; 6]),
        ] {
            let processes: [_; 6] = std::array::from_fn(|index| ProcessPlan {
                name: String::new(),
                node_ids: Vec::new(),
                is_replica: index >= 2,
                thread_count: 1,
                node_worker_count: 1,
                polling,
            });
            let placements = place_workers(&processes, &Vec::from_iter(0..core_count));
            let pollings: [_; 6] =
                std::array::from_fn(|index| placements[index].select_polling(&processes[index], shard_count));
            assert_eq!(pollings, expected, "{polling} on {core_count} cores");
        }
    }
}
