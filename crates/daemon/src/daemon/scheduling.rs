//! Chooses a node's workers and polling mode from its work and the cores of its host. `journal/worker-count.md` has the measurements.

use crate::unit_costs::{LOOP_OVERHEAD, SHARD_OVERHEAD, measure_signing, scale_overhead};
use quorumloop_configuration::{Configuration, NodeConfiguration, NodeKind};
use quorumloop_controller::DeferredOptimization;
use quorumloop_engine::{SLOW_STEP_DURATION, Timing, count_standby_workers};
use quorumloop_node::{Polling, Scheduling};
use quorumloop_wire::Time;

/// Cores that stay free for the kernel and the node's other threads. Polling on every core multiplies the stalls.
const RESERVED_CORE_COUNT: usize = 2;
/// With fewer, all workers of a node stall at once too often.
const REDUNDANT_WORKER_COUNT: usize = 3;
/// Only work that needs more gets them.
const USUAL_WORKER_COUNT_MAX: usize = 8;
const WORKER_COUNT_MAX: usize = 64;
/// They delay the start by about 0.2 ms.
const TIMED_SIGNATURE_COUNT: u32 = 15;
/// A period with a recovery ballot in every loop has this many times the usual overhead, and executions of each quick step.
const BALLOT_FACTOR: Time = 2;
/// Reading the frames of a further device of a shard, and sending its votes, beside [`SHARD_OVERHEAD`].
const DEVICE_OVERHEAD: Time = 12_000;
/// The candidates of a slow step if one source is inconsistent.
const SLOW_CANDIDATE_COUNT: usize = 5;

/// What a replica node has to do, and what it has timed.
#[derive(Clone, Copy, Debug)]
struct ReplicaWork {
    timing: Timing,
    loop_count: usize,
    shard_count: usize,
    /// Summed over the shards.
    device_count: usize,
    step_time: Time,
    signing_time: Time,
}

impl ReplicaWork {
    /// Returns the workers that keep second copies, and end a period with a recovery ballot in every loop within half of it.
    fn count_workers(self) -> usize {
        let Self { timing, loop_count, shard_count, device_count, step_time, signing_time } = self;
        // One worker at a time runs a shard's agreement and quick steps, but any worker a slow step.
        let (execution_count, useful_count) = match step_time > SLOW_STEP_DURATION {
            true => (SLOW_CANDIDATE_COUNT as Time, shard_count + SLOW_CANDIDATE_COUNT * loop_count),
            false => (BALLOT_FACTOR, shard_count),
        };
        let overhead = LOOP_OVERHEAD * loop_count as Time + SHARD_OVERHEAD * shard_count as Time;
        let overhead = BALLOT_FACTOR * overhead + DEVICE_OVERHEAD * (device_count - shard_count) as Time;
        let contested_time = scale_overhead(overhead, signing_time) + execution_count * step_time * loop_count as Time;
        let needed_count = (2 * contested_time as u64).div_ceil(timing.period_ns as u64) as usize;
        let standby_count = count_standby_workers(loop_count, timing).min(USUAL_WORKER_COUNT_MAX);
        needed_count.max(standby_count).min(useful_count).clamp(REDUNDANT_WORKER_COUNT, WORKER_COUNT_MAX)
    }
}

/// Returns the workers from which `node` gains, up to `count_max`.
fn count_useful_workers(configuration: &Configuration, node: &NodeConfiguration, count_max: usize) -> usize {
    let cluster = &configuration.cluster;
    let shard_count = cluster.get_shards_of(node.id).count();
    if node.kind != NodeKind::Replica || count_max <= REDUNDANT_WORKER_COUNT {
        return shard_count.clamp(REDUNDANT_WORKER_COUNT, USUAL_WORKER_COUNT_MAX).min(count_max);
    }
    let work = ReplicaWork {
        timing: cluster.settings.timing,
        loop_count: cluster.count_loops_of(node.id),
        shard_count,
        device_count: cluster.get_shards_of(node.id).map(|shard| shard.devices.len()).sum(),
        step_time: cluster.program.measure_step_time().unwrap_or(0),
        signing_time: measure_signing(TIMED_SIGNATURE_COUNT),
    };
    work.count_workers().min(count_max)
}

/// Returns the worker count and the scheduling. The nodes on one host share its `core_count` cores equally.
pub fn plan_workers(configuration: &Configuration, node: &NodeConfiguration, core_count: usize) -> (usize, Scheduling) {
    let node_count = configuration.nodes.iter().filter(|other| other.address.is_same_host(&node.address)).count();
    let polling_count = core_count.saturating_sub(RESERVED_CORE_COUNT) / node_count;
    let worker_count = (node.worker_count.or(Some(node.cores.len()).filter(|&count| count > 0)))
        .unwrap_or_else(|| count_useful_workers(configuration, node, polling_count.max(1)));
    (worker_count, select_scheduling(node.polling, &node.cores, worker_count <= polling_count))
}

/// `has_spare_cores` says that [`RESERVED_CORE_COUNT`] remain if all workers poll.
fn select_scheduling(polling: Option<Polling>, cores: &[usize], has_spare_cores: bool) -> Scheduling {
    let polling = polling.unwrap_or(if has_spare_cores { Polling::Busy } else { Polling::Sleep });
    // Polling workers of a high priority on every core would starve the threads that accept and save a trip.
    Scheduling { polling, cores: cores.into(), is_real_time: polling.can_sleep() || has_spare_cores }
}

/// As [`plan_workers`], for a node whose module may have baseline code. If that is too slow for the workers, it is optimized first.
pub fn plan_start(
    configuration: &Configuration,
    node: &NodeConfiguration,
    core_count: usize,
    optimization: &mut DeferredOptimization,
) -> (usize, Scheduling) {
    let (cluster, plan) = (&configuration.cluster, plan_workers(configuration, node, core_count));
    match optimization.finish_slow_modules(cluster.settings.timing.period_ns, cluster.count_loops_of(node.id), plan.0) {
        true => plan_workers(configuration, node, core_count),
        false => plan,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_workers_follow_the_time_of_a_contested_period() {
        for (loop_count, period_ms, step_us, signing_us, expected) in [
            (1, 2, 1, 12, 3),
            (200, 2, 1, 12, 3),
            (200, 2, 1, 36, 4),
            (200, 2, 10, 12, 4),
            (512, 2, 1, 12, 8),
            (512, 20, 1, 12, 3),
            (2000, 2, 1, 12, 18),
            (1, 2, 1000, 12, 6),
            (1, 20, 1000, 12, 3),
        ] {
            let work = ReplicaWork {
                timing: Timing::new(period_ms * 1_000_000, 200_000),
                loop_count,
                shard_count: loop_count.div_ceil(quorumloop_engine::DEFAULT_SHARD_SIZE),
                device_count: loop_count.div_ceil(quorumloop_engine::DEFAULT_SHARD_SIZE),
                step_time: step_us * 1000,
                signing_time: signing_us * 1000,
            };
            assert_eq!(work.count_workers(), expected, "{work:?}");
        }
    }

    #[test]
    fn polling_workers_get_a_high_priority_only_beside_spare_cores() {
        for (polling, has_spare_cores, expected) in [
            (None, true, (Polling::Busy, true)),
            (None, false, (Polling::Sleep, true)),
            (Some(Polling::Busy), false, (Polling::Busy, false)),
        ] {
            let scheduling = select_scheduling(polling, &[], has_spare_cores);
            assert_eq!((scheduling.polling, scheduling.is_real_time), expected);
        }
    }

    #[test]
    fn many_devices_need_more_workers_than_their_loops() {
        let (timing, step_time, signing_time) = (Timing::new(2_000_000, 200_000), 1_000, 12_000);
        let work = ReplicaWork { timing, loop_count: 200, shard_count: 7, device_count: 7, step_time, signing_time };
        assert_eq!([work, ReplicaWork { device_count: 200, ..work }].map(ReplicaWork::count_workers), [3, 5]);
    }
}
