//! Measures whether a host and its links can hold the configured period and delay bound.

mod findings;
pub(crate) mod probe;

pub use findings::{Finding, Findings, HostMeasurements, LinkMeasurements, Outcome, evaluate_host, evaluate_link};
pub use probe::ProbeSample;

use crate::daemon::plan_workers;
use crate::{Configuration, NodeConfiguration, NodeKind};
use anyhow::Result;
use probe::{Prober, resolve_probe_address, start_responder};
use quorumloop_controller::{ClosedLoop, PlantSettings};
use quorumloop_node::{Polling, count_cores, read_system_clock};
use quorumloop_wire::Time;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

const PROBE_INTERVAL: Duration = Duration::from_millis(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const WAKE_INTERVAL: Duration = Duration::from_micros(500);
/// A peer that has sent no probe for this long has finished.
const PEER_IDLE_TIMEOUT: Time = 1_000_000_000;
const TIMED_STEP_COUNT: u32 = 500;

pub struct PreflightOptions {
    /// How long to wait for the peers to answer.
    pub peer_timeout: Duration,
    /// Of the probes, and again of the stall measurement.
    pub duration: Duration,
}

/// Returns, for each of many wake-ups, how late a thread ran that waits as the node's workers do.
fn measure_stalls(polling: Polling, duration: Duration) -> Vec<Time> {
    let (end, mut stalls) = (Instant::now() + duration, Vec::new());
    let mut due_at = Instant::now();
    while due_at < end {
        due_at += WAKE_INTERVAL;
        while let Some(remaining) = due_at.checked_duration_since(Instant::now()) {
            if polling != Polling::Busy {
                std::thread::sleep(remaining);
            }
        }
        stalls.push(due_at.elapsed().as_nanos() as Time);
    }
    stalls
}

/// Returns the mean time of a control step on the simulated plant.
fn measure_step(configuration: &Configuration) -> Result<Time> {
    let plant = configuration.registration.create_plant(&PlantSettings { loop_id: 0, seed: 1, noise_scale: 1.0 });
    let cluster = &configuration.cluster;
    let mut closed_loop = ClosedLoop::new(cluster.program.clone(), plant, 0, cluster.settings.timing.period_ns);
    let started_at = Instant::now();
    (0..TIMED_STEP_COUNT).try_for_each(|_| closed_loop.run_period())?;
    Ok((started_at.elapsed() / TIMED_STEP_COUNT).as_nanos() as Time)
}

fn read_socket_limit(name: &str) -> Option<usize> {
    std::fs::read_to_string(format!("/proc/sys/net/core/{name}")).ok()?.trim().parse().ok()
}

fn measure_host(
    configuration: &Configuration,
    node: &NodeConfiguration,
    duration: Duration,
) -> Result<HostMeasurements> {
    let core_count = count_cores();
    let (worker_count, scheduling) = plan_workers(configuration, node, core_count);
    Ok(HostMeasurements {
        core_count,
        worker_count,
        polling: scheduling.polling,
        loop_count: configuration.cluster.count_loops_of(node.id),
        step_time: if node.kind == NodeKind::Replica { measure_step(configuration)? } else { 0 },
        stalls: measure_stalls(scheduling.polling, duration),
        socket_buffer_size: read_socket_limit("rmem_max").min(read_socket_limit("wmem_max")),
    })
}

fn measure_link(prober: &Prober, options: &PreflightOptions, interval: Duration) -> LinkMeasurements {
    let (mut link, started_at) = (LinkMeasurements::default(), Instant::now());
    while prober.send_probe().is_none() {
        if started_at.elapsed() >= options.peer_timeout {
            return link;
        }
        std::thread::sleep(RETRY_INTERVAL);
    }
    let end = Instant::now() + options.duration;
    while Instant::now() < end {
        link.samples.extend(prober.send_probe());
        link.probe_count += 1;
        std::thread::sleep(interval);
    }
    link
}

/// Every peer must run its node or `preflight` meanwhile.
pub fn run_preflight(
    configuration: &Configuration,
    node: &NodeConfiguration,
    options: &PreflightOptions,
) -> Result<Findings> {
    let (local, peers) =
        (resolve_probe_address(configuration, node)?, Vec::from_iter(configuration.get_peers(node.id)));
    let remotes = peers.iter().map(|peer| resolve_probe_address(configuration, peer)).collect::<Result<Vec<_>>>()?;
    let probers = remotes.iter().map(|&remote| Prober::connect(local.ip(), remote)).collect::<Result<Vec<_>, _>>()?;
    let answered_at = match start_responder(local, move |ip| remotes.iter().any(|remote| remote.ip() == ip)) {
        // The node is running, and answers the probes itself.
        Err(error)
            if error
                .downcast_ref()
                .is_some_and(|cause: &std::io::Error| cause.kind() == std::io::ErrorKind::AddrInUse) =>
        {
            None
        }
        result => Some(result?),
    };
    let (timing, interval) = (configuration.cluster.settings.timing, PROBE_INTERVAL * peers.len().div_ceil(8) as u32);
    let links: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> =
            probers.iter().map(|prober| scope.spawn(move || measure_link(prober, options, interval))).collect();
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    });
    let mut findings = evaluate_host(timing, measure_host(configuration, node, options.duration)?);
    findings.extend(peers.iter().zip(links).map(|(peer, link)| evaluate_link(timing, &peer.name, &link)));
    while answered_at
        .as_ref()
        .is_some_and(|time| read_system_clock().monotonic - time.load(Relaxed) < PEER_IDLE_TIMEOUT)
    {
        std::thread::sleep(RETRY_INTERVAL);
    }
    Ok(Findings { timing, findings })
}
