//! Measures whether a host and its links can hold the configured period and delay bound.

mod findings;
pub(crate) mod probe;
mod setup;

pub use findings::{Finding, Findings, HostMeasurements, Outcome, evaluate_host, evaluate_link};
pub use probe::{LinkMeasurements, ProbeSample};

use crate::daemon::plan_workers;
use crate::unit_costs::measure_signing;
use anyhow::{Context, Result, ensure};
use findings::create_finding;
use probe::{Prober, get_probe_address, start_responder};
use quorumloop_configuration::parallel::map_in_parallel;
use quorumloop_configuration::{Address, Configuration, NodeConfiguration, NodeKind};
use quorumloop_controller::{ClosedLoop, INITIALIZATION_TIMEOUT, PlantSettings, Program, Step, StepError};
use quorumloop_engine::Timing;
use quorumloop_node::{Polling, Scheduling, count_cores, pin_thread, read_system_clock};
use quorumloop_wire::Time;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

const PROBE_INTERVAL: Duration = Duration::from_millis(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
const WAKE_INTERVAL: Duration = Duration::from_micros(500);
/// A peer that has sent no probe for this long has finished.
const PEER_IDLE_TIMEOUT: Time = 1_000_000_000;
/// Any timed step can be the first to need a table.
const STEP_TIMEOUT: Time = INITIALIZATION_TIMEOUT;
/// A run of timed steps has at least this many, and goes on for [`TIMED_RUN_DURATION`] or up to the maximum.
const TIMED_STEP_COUNT_MIN: usize = 101;
const TIMED_STEP_COUNT_MAX: usize = 2000;
const TIMED_RUN_DURATION: Duration = Duration::from_millis(250);
/// The steps are repeated once, and further for [`TIMED_RUN_DURATION`] or up to this many times.
const REPETITION_COUNT_MAX: usize = 15;
/// The timed commands have each field at this share of its range.
const COMMAND_SHARES: [f32; 4] = [0.0, 1.0 / 3.0, 2.0 / 3.0, 1.0];
const TIMED_SIGNATURE_COUNT: u32 = 2000;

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

/// Measures on the cores that the workers are pinned to, if there are any.
fn measure_worker_stalls(scheduling: &Scheduling, duration: Duration) -> Vec<Time> {
    if scheduling.cores.is_empty() {
        return measure_stalls(scheduling.polling, duration);
    }
    let measure_core = |&core: &usize| {
        // The check of the pinned cores reports a failure.
        _ = pin_thread(core);
        measure_stalls(scheduling.polling, duration)
    };
    map_in_parallel(&scheduling.cores, usize::MAX, measure_core).concat()
}

/// Runs one period as a replica does, so that a crash does not end this process. Returns the duration of its step.
fn measure_period(program: &Program, closed_loop: &mut ClosedLoop, command: Option<&[f32]>) -> Result<Time> {
    closed_loop.sample_plant();
    let frames = closed_loop.encode_frames();
    let frames = std::array::from_fn(|index| frames.get(index).map_or(&[][..], Vec::as_slice));
    let step = Step::new(closed_loop.context, frames, &mut closed_loop.state, &mut closed_loop.applied);
    let (result, duration) = program.finish_step_with_command(STEP_TIMEOUT, step, command);
    result?;
    (closed_loop.context.previous_period, closed_loop.context.is_state_lost) = (closed_loop.context.period, false);
    closed_loop.finish_period();
    Ok(duration)
}

/// Returns the longest time of a control step on the simulated plant, without a command or with one of several.
fn measure_step(configuration: &Configuration) -> Result<Time> {
    let (program, period_ns) = (&configuration.cluster.program, configuration.cluster.settings.timing.period_ns);
    let start_run = || {
        let plant = configuration.registration.create_plant(&PlantSettings { loop_id: 0, seed: 1, noise_scale: 1.0 });
        ClosedLoop::new(program.clone(), plant, 0, period_ns)
    };
    let is_timeout = |error: &anyhow::Error| matches!(error.downcast_ref(), Some(StepError::Timeout));
    let measure_command = |command: Option<&[f32]>| {
        let (mut closed_loop, end) = (start_run(), Instant::now() + TIMED_RUN_DURATION);
        let mut durations = Vec::new();
        while durations.len() < if Instant::now() < end { TIMED_STEP_COUNT_MAX } else { TIMED_STEP_COUNT_MIN } {
            match measure_period(program, &mut closed_loop, command) {
                Err(error) if durations.len() >= TIMED_STEP_COUNT_MIN && !is_timeout(&error) => break,
                result => durations.push(result?),
            }
        }
        // The same steps are timed again, so that neither a stall of the host nor a table that is computed on first use counts.
        // Among thousands of steps, some are disturbed in two runs, so fast ones get more.
        let end = Instant::now() + TIMED_RUN_DURATION;
        for _ in (0..REPETITION_COUNT_MAX).take_while(|&index| index == 0 || Instant::now() < end) {
            let mut closed_loop = start_run();
            for duration in &mut durations {
                *duration = measure_period(program, &mut closed_loop, command)?.min(*duration);
            }
        }
        // Only a loop's start has the first step.
        anyhow::Ok(durations[1..].iter().copied().fold(0, Time::max))
    };
    let fields = &program.get_description().command_fields;
    let create_command = |share: f32| {
        Vec::from_iter(fields.iter().map(|field| (1.0 - share) * field.range.start() + share * field.range.end()))
    };
    let commands = COMMAND_SHARES.map(create_command).into_iter().filter(|command| !command.is_empty());
    // A command under which the step fails has no time, unless it times out. `check-controller` reports it.
    let times = commands.filter_map(|command| match measure_command(Some(&command)) {
        Err(error) if is_timeout(&error) => Some(STEP_TIMEOUT),
        result => result.ok(),
    });
    Ok(times.fold(measure_command(None)?, Time::max))
}

fn read_socket_limit(name: &str) -> Option<usize> {
    std::fs::read_to_string(format!("/proc/sys/net/core/{name}")).ok()?.trim().parse().ok()
}

fn measure_host(
    configuration: &Configuration,
    node: &NodeConfiguration,
    worker_count: usize,
    scheduling: &Scheduling,
    duration: Duration,
) -> Result<HostMeasurements> {
    let is_replica = node.kind == NodeKind::Replica;
    let is_sharing = |other: &&NodeConfiguration| {
        other.kind == NodeKind::Replica && other.address.is_same_host(&node.address) && node.cores.is_empty()
    };
    let longest_step_time = if is_replica { measure_step(configuration)? } else { 0 };
    Ok(HostMeasurements {
        // Pinned cores may be isolated, and so outside the affinity of this process.
        core_count: count_cores().max(node.cores.len()),
        worker_count,
        polling: scheduling.polling,
        loop_count: configuration.cluster.count_loops_of(node.id),
        shard_count: if is_replica { configuration.cluster.get_shards_of(node.id).count() } else { 0 },
        sharing_node_count: configuration.nodes.iter().filter(is_sharing).count().max(1),
        longest_step_time,
        signing_time: measure_signing(TIMED_SIGNATURE_COUNT),
        stalls: measure_worker_stalls(scheduling, duration),
        socket_buffer_size: read_socket_limit("rmem_max").min(read_socket_limit("wmem_max")),
    })
}

fn measure_link(prober: &Prober, options: &PreflightOptions, interval: Duration) -> LinkMeasurements {
    let started_at = Instant::now();
    while prober.send_probe().is_none() {
        if started_at.elapsed() >= options.peer_timeout || prober.find_insufficient_mtu().is_some() {
            return LinkMeasurements::default();
        }
        std::thread::sleep(RETRY_INTERVAL);
    }
    prober.measure_link(options.duration, interval)
}

fn connect_prober(local: IpAddr, remote: SocketAddr) -> Result<Prober> {
    let prober =
        Prober::connect_socket(local, remote).with_context(|| format!("cannot reach {remote} from {local}"))?;
    prober.forbid_fragmentation()?;
    Ok(prober)
}

/// The kernel chooses the interface by the destination alone, so both networks could share one without any other sign.
fn check_route(locals: &[SocketAddr], network: usize, remote: SocketAddr) -> Result<()> {
    let Some(other) = locals.get(network ^ 1).filter(|_| !remote.ip().is_loopback()) else { return Ok(()) };
    let unspecified = if remote.is_ipv4() { IpAddr::from(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((unspecified, 0))?;
    socket.connect(remote).with_context(|| format!("cannot reach {remote}"))?;
    let source = socket.local_addr()?.ip();
    ensure!(
        source != other.ip(),
        "the route to {} leaves from {source}, which is on network {}",
        remote.ip(),
        network ^ 1
    );
    Ok(())
}

fn check_link(
    timing: Timing,
    peer_name: &str,
    prober: &Result<Prober>,
    measure_link: impl Fn(&Prober) -> LinkMeasurements,
) -> Finding {
    let create_failure = |measurement, advice: &str| {
        create_finding(&format!("link to {peer_name}"), measurement, Some((Outcome::Fail, advice.into())))
    };
    let prober = match prober {
        Ok(prober) => prober,
        Err(error) => {
            return create_failure(format!("{error:#}"), "correct its address, its DNS record or the route to it");
        }
    };
    let link = measure_link(prober);
    match prober.find_insufficient_mtu() {
        Some(mtu) => create_failure(format!("the path MTU is {mtu}"), "raise the MTU to 1500 on every hop"),
        None => evaluate_link(timing, peer_name, &link),
    }
}

/// Every peer must run its node or `preflight` meanwhile.
pub fn run_preflight(
    configuration: &Configuration,
    node: &NodeConfiguration,
    options: &PreflightOptions,
) -> Result<Findings> {
    configuration.check_shard_sizes()?;
    configuration.check_trips()?;
    configuration.check_loops()?;
    let resolve_probe_address = |node: &NodeConfiguration, address: &Address| {
        address.resolve_host().map(|address| get_probe_address(configuration, node.id, address))
    };
    let locals =
        node.list_addresses().map(|address| resolve_probe_address(node, address)).collect::<Result<Vec<_>>>()?;
    let peers = configuration.get_peers(node.id);
    let paths = Vec::from_iter(peers.flat_map(|peer| peer.list_addresses().enumerate().map(move |path| (peer, path))));
    let remotes = map_in_parallel(&paths, usize::MAX, |(peer, (_, address))| resolve_probe_address(peer, address));
    let peer_ips: Vec<_> = remotes.iter().flatten().map(SocketAddr::ip).collect();
    let answered_at = match start_responder(&locals, move |ip| peer_ips.contains(&ip)).map(|it| it.answered_at) {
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
    let (timing, interval) = (configuration.cluster.settings.timing, PROBE_INTERVAL * paths.len().div_ceil(8) as u32);
    let probers = paths.iter().zip(remotes).map(|(&(peer, (network, _)), remote)| {
        let name = if locals.len() > 1 { format!("{} on network {network}", peer.name) } else { peer.name.clone() };
        let check_remote = |remote| check_route(&locals, network, remote).map(|()| remote);
        (name, remote.and_then(check_remote).and_then(|remote| connect_prober(locals[network].ip(), remote)))
    });
    let links = map_in_parallel(&Vec::from_iter(probers), usize::MAX, |(name, prober)| {
        check_link(timing, name, prober, |prober| measure_link(prober, options, interval))
    });
    let (worker_count, scheduling) = plan_workers(configuration, node, count_cores());
    let mut findings = setup::check_setup(configuration, node, &scheduling);
    findings
        .extend(evaluate_host(timing, measure_host(configuration, node, worker_count, &scheduling, options.duration)?));
    findings.extend(links);
    while answered_at
        .as_ref()
        .is_some_and(|time| read_system_clock().monotonic - time.load(Relaxed) < PEER_IDLE_TIMEOUT)
    {
        std::thread::sleep(RETRY_INTERVAL);
    }
    Ok(Findings { timing, findings })
}
