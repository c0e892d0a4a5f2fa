//! Runs a scenario on this machine: in one process per replica and a few for the devices, on real UDP sockets, with the recording checked as it goes.

mod activity;
mod child;
mod collector;
mod cores;
mod hosting;
mod meters;
mod namespaces;
mod plan;
mod process;
mod reservation;
mod resources;
mod scoped_thread;
mod stall_monitor;
mod workload;

pub use activity::{Activity, ActivityTimes, INTERVAL_COUNT, ProcessActivity};
pub use child::{CHILD_COMMAND, run_child};
pub use cores::{list_allowed_cores, restrict_thread};
pub use plan::{DEFAULT_LOOP_COUNT_MAX, Plan, format_default_scenario, get_default_loop_count};
pub use resources::{MemorySeries, Resources};

use activity::ActivityMeters;
use anyhow::{Context, Result};
use child::{Launch, ORIGIN_WORD};
use collector::Collector;
use meters::Meters;
use namespaces::Namespaces;
use process::NodeProcess;
use quorumloop_analysis::manifest::{Driver, Manifest, Setup};
use quorumloop_analysis::monitor::{Monitor, Progress};
use quorumloop_analysis::report::Report;
use quorumloop_controller::Registry;
use quorumloop_files::entry::{Entry, Usage};
use quorumloop_node::ProcessUsage;
use quorumloop_node::{
    RecordRings, SAVE_INTERVAL, count_cores, draw_random_bytes, raise_descriptor_limit, read_system_clock,
    set_idle_policy,
};
use quorumloop_scenario::{Disk, FaultKind, Scenario};
use quorumloop_testbed::orchestration::{self, ProcessAction};
use quorumloop_wire::{NodeId, REPLICA_COUNT, SecretKey, Time};
use resources::MachineTime;
use scoped_thread::run_on_thread;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, TryRecvError, channel};
use std::time::Duration;

const SAMPLE_INTERVAL: Time = 200_000_000;
/// From choosing time 0 until then, so that every node and the checker learn it in time.
const START_NOTICE: Time = 30_000_000;

/// A replica's exit, start and rejoin end within this time.
const RESTART_DURATION: Time = 60_000_000;

/// The progress of a run.
#[derive(Clone, Copy)]
pub struct Status {
    /// From time 0; `None` while the loops start.
    pub elapsed: Option<Time>,
    pub progress: Progress,
}

pub struct RunResult {
    pub report: Report,
    pub resources: Resources,
}

/// Runs `scenario` until its end, or until `is_interrupted` is set, and leaves no process behind.
pub fn run_scenario(
    scenario: &Scenario,
    registry: &Registry,
    plan: Plan,
    output_directory: &Path,
    is_interrupted: &AtomicBool,
    show_status: impl FnMut(Status) + Send,
) -> Result<RunResult> {
    scenario.registration.program.check_trips()?;
    anyhow::ensure!(scenario.changes.is_empty(), "only `simulate` runs a scenario with a [[change]]");
    let program = scenario.registration.program.with_period(scenario.timing.period_ns);
    program.check_loops(0..scenario.loop_count as u32)?;
    raise_descriptor_limit();
    let process_plans = hosting::plan_processes(scenario, &plan);
    let allowed_cores = list_allowed_cores()?;
    let reservation = reservation::CoreReservation::reserve_cores(&process_plans, plan.shares_cores);
    let secret_keys = (0..scenario.get_node_count()).map(|_| draw_random_bytes().map(SecretKey));
    let secret_keys = secret_keys.collect::<Result<Vec<_>, _>>()?;
    let (shard_count, clock_offset) =
        (scenario.get_shard_count_min(plan.replica_worker_count), read_system_clock().get_offset());
    let manifest =
        Manifest::new(Driver::Run, scenario, draw_random_bytes()?, &secret_keys, shard_count, Some(clock_offset));
    let manifest = Manifest { shard_size: plan.shard_size, sensor_delay_ns: plan.sensor_delay_ns, ..manifest };
    let setup = Setup::new_trusted(manifest, registry)?;
    let variant_count = count_frame_variants(scenario);
    let lower_priority = || if plan.shares_cores { set_idle_policy() } else { Ok(()) };
    // The monitor's threads inherit the priority. After the reservation, only the cores without a worker are counted.
    let monitor = run_on_thread(|| {
        lower_priority()?;
        Monitor::new(&setup, Some(output_directory), plan.checker_thread_count.min(count_cores()))
    })?;
    let rings = (0..secret_keys.len() as NodeId)
        .map(|node| RecordRings::create_for_variants(&setup.cluster, node, variant_count));
    let rings = rings.collect::<Result<Vec<_>, _>>().context("cannot allocate the record rings")?;
    rings.iter().for_each(RecordRings::touch_pages);

    let namespaces = plan.has_namespaces.then(|| Namespaces::create(scenario));
    let (namespaces, meters) = (namespaces.transpose()?, Meters::create(process_plans.len())?);
    let addresses = namespaces.as_ref().map_or(choose_addresses(scenario)?, |all| all.addresses.clone());
    let activity = plan.measures_activity.then(|| ActivityMeters::create(process_plans.len())).transpose()?;
    let memory = MemorySeries::new(scenario, process_plans.iter().map(|process| process.name.clone()));
    // Faults delete and replace the files in it, so it must be no directory that a deployment can have.
    let data_directory = tempfile::Builder::new().prefix("run-data").tempdir_in(output_directory);
    let data_directory = data_directory.with_context(|| format!("cannot write in {}", output_directory.display()))?;
    let create_process = |(index, process): (usize, hosting::ProcessPlan)| {
        let indexes = process.node_ids.iter().map(|&node_id| usize::from(node_id));
        let launch = Launch {
            launcher_pid: std::process::id(),
            output_directory: output_directory.into(),
            data_directory: data_directory.path().join(&process.name),
            secret_keys: indexes.clone().map(|index| secret_keys[index].0).collect(),
            process_index: index,
            meters_descriptor: meters.file.as_raw_fd(),
            activity_descriptor: activity.as_ref().map(|activity| activity.file.as_raw_fd()),
            rings_descriptors: indexes.clone().map(|index| rings[index].get_file().as_raw_fd()).collect(),
            namespace_descriptors: indexes
                .flat_map(|index| Some(namespaces.as_ref()?.files[index].as_raw_fd()))
                .collect(),
            addresses: addresses.clone(),
            process,
            plan,
            placement: reservation
                .as_ref()
                .map(|reservation| reservation.placements[index].clone())
                .unwrap_or_default(),
        };
        NodeProcess::new(launch)
    };
    let processes = process_plans.into_iter().enumerate().map(create_process).collect::<Result<_>>()?;

    let (is_ready, (entries, received_entries)) = (AtomicBool::new(false), channel());
    let is_finished = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        for &core in allowed_cores.iter().filter(|_| plan.monitors_cores) {
            let entries = entries.clone();
            scope.spawn(move || stall_monitor::monitor_core(core, scenario.timing, clock_offset, entries, is_finished));
        }
        let checking = scope.spawn(|| {
            let check = || check_records(&setup, &rings, monitor, received_entries, &is_ready, show_status);
            let result = lower_priority().map_err(Into::into).and_then(|()| check());
            is_interrupted.fetch_or(result.is_err(), Relaxed);
            result
        });
        // The nodes die with the thread that started them, so that must be this one.
        let supervisor = Supervisor {
            scenario,
            clock_offset,
            processes,
            entries,
            is_interrupted,
            sample_at: 0,
            return_at: Time::MAX,
            origin: None,
            memory,
            activity,
        };
        let result = supervisor.run_timeline(&rings, &meters, &is_ready);
        is_finished.store(true, Relaxed);
        let report = checking.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        let (resources, report) = (result?, report?);
        resources.memory.write_to(output_directory)?;
        Ok(RunResult { report, resources })
    })
}

/// A divergent sensor records each frame as sampled, and again for each replica.
fn count_frame_variants(scenario: &Scenario) -> usize {
    let is_divergent = scenario.faults.iter().any(|fault| matches!(fault.kind, FaultKind::DivergentSensor { .. }));
    if is_divergent { 1 + REPLICA_COUNT } else { 1 }
}

/// Gives each node a random loopback address of its own on each network, so that runs on one machine never compete for ports.
fn choose_addresses(scenario: &Scenario) -> Result<Vec<Vec<SocketAddr>>> {
    let [high, low, port] = draw_random_bytes()?;
    let port = 20_000 + 32 * u16::from(port);
    let list_addresses = |network: usize| {
        let get_ip =
            |node: usize| [127, 1 + high % 240 + (node / 250) as u8, low ^ network as u8, 1 + (node % 250) as u8];
        (0..scenario.get_node_count()).map(|node| (get_ip(node), port).into()).collect()
    };
    Ok((0..scenario.network_count).map(list_addresses).collect())
}

/// Feeds the monitor until the supervisor drops its end of `entries`.
fn check_records(
    setup: &Setup,
    rings: &[RecordRings],
    mut monitor: Monitor,
    entries: Receiver<Entry<'static>>,
    is_ready: &AtomicBool,
    mut show_status: impl FnMut(Status),
) -> Result<Report> {
    let mut collector = Collector::new(&setup.cluster, rings);
    let (mut first_tick, mut end, mut is_finished) = (None, None, false);
    while !is_finished {
        collector.wait_for_batch();
        let clock = read_system_clock();
        loop {
            match entries.try_recv() {
                Ok(entry @ Entry::End(_)) => end = Some(entry),
                Ok(entry) => {
                    if let Entry::Start { first_period } = entry {
                        first_tick = Some(setup.scenario.timing.get_tick(first_period));
                    }
                    monitor.push_entry(entry)?;
                }
                Err(error) => break is_finished = error == TryRecvError::Disconnected,
            }
        }
        collector.drain_rings(clock.monotonic, &mut monitor)?;
        is_ready.store(collector.have_loops_started(), Relaxed);
        show_status(Status { elapsed: first_tick.map(|tick| clock.now - tick), progress: monitor.get_progress() });
    }
    collector.drain_remaining_blocks(&mut monitor)?;
    end.map(|entry| monitor.push_entry(entry)).transpose()?;
    monitor.finish_report()
}

/// Applies the scenario's process faults on time.
struct Supervisor<'a> {
    scenario: &'a Scenario,
    /// The shared clock minus the monotonic clock.
    clock_offset: Time,
    processes: Vec<NodeProcess>,
    entries: Sender<Entry<'static>>,
    is_interrupted: &'a AtomicBool,
    sample_at: Time,
    /// The monotonic time at which the processes that [`Self::vacate_core`] has moved return to their cores.
    return_at: Time,
    /// The monotonic time of time 0, once it is set.
    origin: Option<Time>,
    memory: MemorySeries,
    activity: Option<ActivityMeters>,
}

fn read_monotonic_time() -> Time {
    read_system_clock().monotonic
}

impl Supervisor<'_> {
    fn run_timeline(mut self, rings: &[RecordRings], meters: &Meters, is_ready: &AtomicBool) -> Result<Resources> {
        let timing = self.scenario.timing;
        for node in 0..self.scenario.get_node_count() as NodeId {
            self.apply_action(node, ProcessAction::Start(Disk::Empty))?;
        }
        let timeout_at = read_monotonic_time() + timing.get_tick(orchestration::START_TIMEOUT_PERIODS);
        while !is_ready.load(Relaxed)
            && read_monotonic_time() < timeout_at
            && self.wait_until(read_monotonic_time() + 2_000_000)?
        {}
        // An `old` disk must hold a checkpoint, and the first is written within this time.
        let has_old_disk = self.scenario.faults.iter().any(|fault| fault.kind == FaultKind::Restart(Disk::Old));
        if has_old_disk {
            self.wait_until(read_monotonic_time() + 2 * SAVE_INTERVAL.as_nanos() as Time)?;
            // A busy disk can block a read for long, so this precedes the choice of time 0.
            self.processes.iter_mut().for_each(NodeProcess::remember_old_disk);
        }

        let first_period = timing.get_period(read_monotonic_time() + self.clock_offset + START_NOTICE) + 1;
        let origin = timing.get_tick(first_period) - self.clock_offset;
        self.origin = Some(origin);
        rings.iter().for_each(|rings| rings.get_mailbox()[ORIGIN_WORD].store(origin as u64, Relaxed));
        meters.set_first_period(first_period);
        self.activity.iter().for_each(|activity| activity.set_first_period(first_period));
        self.send_entry(Entry::Start { first_period });
        self.wait_until(origin - START_NOTICE / 4)?;
        for process in &mut self.processes {
            process.sample_usage()?;
            process.cpu_s = 0.0;
        }
        let (measured_at, machine_time) = (read_monotonic_time(), MachineTime::read_from_kernel());
        let counters = Vec::from_iter((0..self.processes.len()).map(|index| meters.get_process_work(index)));
        let other_counters = meters.get_device_work().into_iter().chain([meters.get_received_byte_count()]);
        counters.iter().copied().chain(other_counters).for_each(|counter| counter.store(0, Relaxed));
        let read_launcher_cpu_s = || ProcessUsage::read_from_kernel(std::process::id()).map(|usage| usage.cpu_s);
        let launcher_cpu_s = read_launcher_cpu_s()?;

        for (at, node, action) in orchestration::plan_process_actions(self.scenario) {
            if self.wait_until(origin + at)? {
                self.apply_action(node, action)?;
            }
        }
        if self.wait_until(origin + self.scenario.duration + timing.get_tick(orchestration::TRAILING_PERIODS))? {
            self.processes.iter_mut().try_for_each(NodeProcess::sample_usage)?;
            self.send_entry(Entry::End(self.get_usage(read_monotonic_time() - measured_at)));
        }
        let duration = (read_monotonic_time() - measured_at) as f64;
        let work_times = counters.iter().map(|counter| counter.load(Relaxed) as f64);
        let work_times = work_times.chain([(read_launcher_cpu_s()? - launcher_cpu_s) * 1e9]);
        let work_core_counts = work_times.map(|time| time / duration).collect();
        let device_work_core_counts = meters.get_device_work().map(|time| time.load(Relaxed) as f64 / duration);
        let period_work = meters.get_period_work().iter().take(self.scenario.get_period_count() as usize);
        let period_work_us = period_work.map(|time| time.load(Relaxed) as f64 / 1e3).collect();
        let received_bytes_per_s = meters.get_received_byte_count().load(Relaxed) as f64 * 1e9 / duration;
        let stolen_ratio = MachineTime::read_from_kernel().get_stolen_ratio(machine_time);
        // All at once, or the survivors would record the others' absence.
        self.processes.iter_mut().for_each(NodeProcess::kill_process);
        let (activities, memory) = (self.read_activities(), self.memory);
        Ok(Resources {
            work_core_counts,
            device_work_core_counts,
            period_work_us,
            received_bytes_per_s,
            stolen_ratio,
            memory,
            activities,
        })
    }

    fn read_activities(&self) -> Vec<ProcessActivity> {
        let read_activity = |(index, name): (usize, &String)| {
            let [intervals, periods] =
                self.activity.as_ref()?.read_rows(index, self.scenario.get_period_count() as usize);
            Some(ProcessActivity { name: name.clone(), intervals, periods })
        };
        self.memory.process_names[..self.processes.len()].iter().enumerate().filter_map(read_activity).collect()
    }

    fn send_entry(&self, entry: Entry<'static>) {
        // If the checking thread has failed, it has interrupted the run and reports why.
        _ = self.entries.send(entry);
    }

    /// The nodes of a process have the same actions, so only those of its first node are applied.
    fn apply_action(&mut self, node: NodeId, action: ProcessAction) -> Result<()> {
        let Some(index) = self.processes.iter().position(|process| process.get_node_ids()[0] == node) else {
            return Ok(());
        };
        if matches!(action, ProcessAction::Kill | ProcessAction::Start(_)) && self.origin.is_some() {
            self.vacate_core(index)?;
        }
        let process = &mut self.processes[index];
        let node_ids = process.get_node_ids().to_vec();
        process.apply_action(action, |change| {
            let at = read_monotonic_time() + self.clock_offset;
            node_ids.into_iter().for_each(|node| _ = self.entries.send(Entry::Process { node, change, at }));
        })
    }

    /// Moves the other processes off the core of the replica at `index`, whose exit and start keep it for whole time slices.
    fn vacate_core(&mut self, index: usize) -> Result<()> {
        let process = &self.processes[index];
        let Some(core) = process.find_contended_core().filter(|_| process.is_replica()) else { return Ok(()) };
        let other_cores = Vec::from_iter(list_allowed_cores()?.into_iter().filter(|&other_core| other_core != core));
        for (other_index, other) in self.processes.iter().enumerate() {
            if other_index != index && other.find_contended_core() == Some(core) && !other_cores.is_empty() {
                other.move_to_cores(&other_cores);
            }
        }
        self.return_at = read_monotonic_time() + RESTART_DURATION;
        Ok(())
    }

    /// Samples the processes while it waits. Returns false if the run was interrupted.
    fn wait_until(&mut self, time: Time) -> Result<bool> {
        while !self.is_interrupted.load(Relaxed) {
            let now = read_monotonic_time();
            if now >= time {
                return Ok(true);
            }
            if now >= self.return_at {
                self.return_at = Time::MAX;
                for process in &self.processes {
                    process.find_contended_core().inspect(|&core| process.move_to_cores(&[core]));
                }
            } else if now >= self.sample_at {
                self.sample_at = now + SAMPLE_INTERVAL;
                self.processes.iter_mut().try_for_each(NodeProcess::sample_usage)?;
                if let Some(origin) = self.origin {
                    self.memory.add_sample(now - origin, self.processes.iter().map(NodeProcess::get_memory_mib))?;
                }
            } else {
                std::thread::sleep(Duration::from_nanos((time.min(self.sample_at).min(self.return_at) - now) as u64));
            }
        }
        Ok(false)
    }

    fn get_usage(&self, duration: Time) -> Usage {
        let processes = || self.processes.iter();
        Usage {
            cpu_core_count: processes().map(|process| process.cpu_s).sum::<f64>() / (duration as f64 / 1e9),
            memory_mib_max: processes().map(|process| process.memory_mib_max).fold(0.0, f64::max),
            memory_growth_mib_max: processes().map(|process| process.memory_growth_mib_max).fold(0.0, f64::max),
        }
    }
}
