//! Runs a scenario in virtual time: the production engine and real signatures, on simulated cores, links and disks.
//! The result depends only on the scenario.

mod changes;
mod costs;
mod disk;
mod host;
mod machine;
mod mode_selector;
mod polls;
mod preemption;
mod probe;
mod replacements;
mod threads;
mod windows;

pub use host::SlowLink;
pub use probe::{Delivery, ExecutedStep, Probe};

use crate::assembly::{assemble_workers, create_process_cluster};
use crate::orchestration::{self, ProcessAction, StartDetector};
use anyhow::Result;
use fastrand::Rng;
use host::{CLOCK_OFFSET, Peripherals, VirtualHost};
use machine::{EventKey, Machine, Process};
use mode_selector::ModeSelector;
use polls::PollHistory;
use quorumloop_analysis::manifest::{Driver, Manifest, Setup};
use quorumloop_analysis::monitor::Monitor;
use quorumloop_analysis::report::Report;
use quorumloop_controller::Registry;
use quorumloop_engine::{Cluster, Node};
use quorumloop_faults::Injector;
use quorumloop_faults::origin::{Origin, get_scenario_time};
use quorumloop_files::entry::{Entry, ProcessChange, Usage};
use quorumloop_node::{CheckpointFile, SAVE_INTERVAL};
use quorumloop_scenario::Scenario;
use quorumloop_wire::{NodeId, SecretKey, ShardId, Time};
use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};
use std::time::Instant;
use threads::MachineThreads;

const FIRST_TIME: Time = 100_000_000_000_000;
/// Between the datagrams of one send that arrive one by one, as at 10 Gbit/s.
const DATAGRAM_INTERVAL: Time = 1_100;
/// From the creation of a process until its workers run.
const STARTUP_TIME: RangeInclusive<Time> = 5_000_000..=15_000_000;
/// From a worker's request for a save until the file is on a healthy disk.
const SAVE_TIME: Time = 5_000_000;

/// An event of the driver. Polls and arrivals are queued in their [`Machine`].
enum Event {
    Act(NodeId, ProcessAction),
    /// The process created at this time starts its workers.
    Boot(NodeId, Time),
    /// The operator tries to issue the change of this index.
    Issue(usize),
    /// This generation reaches the node.
    Deliver(NodeId, u32),
    Redeliver(NodeId),
    SaveCheckpoints,
    /// Sets time 0 once the loops are running.
    CheckStart,
    End,
}

/// A scenario that is ready to be simulated.
pub struct Simulator {
    pub setup: Setup,
    /// Nodes whose configuration differs from that of `setup`, as during a rolling change of a setting.
    pub cluster_overrides: HashMap<NodeId, Arc<Cluster>>,
    /// The nodes that send, and those that receive, at a limited speed. A sender sees only the queue of its uplink.
    /// A downlink serves datagrams in the order of their sends, so a run should not have both.
    pub uplinks: HashMap<NodeId, SlowLink>,
    pub downlinks: HashMap<NodeId, SlowLink>,
    /// The replicas whose hosts boot at each restart.
    pub booting_nodes: BTreeSet<NodeId>,
    secret_keys: Vec<SecretKey>,
    random: Rng,
    now: Time,
    events: BTreeMap<EventKey, Event>,
    event_count: u64,
    /// The writes that workers have requested, by the time at which they finish.
    requested_saves: BTreeSet<(Time, NodeId)>,
    machines: Vec<Machine>,
    /// The last arrival on each link and network, since only injected jitter reorders datagrams.
    last_arrivals: HashMap<(NodeId, NodeId, ShardId, usize), Time>,
    origin: Arc<OnceLock<Time>>,
    start_detector: StartDetector,
    polls: PollHistory,
    /// The workers' total busy time from time 0.
    busy_time: Time,
    probe: Option<Probe>,
    threads: Option<(MachineThreads, ModeSelector)>,
}

type Sink<'a> = &'a mut dyn FnMut(Entry) -> Result<()>;

impl Simulator {
    pub fn new(scenario: &Scenario, registry: &Registry) -> Result<Self> {
        scenario.registration.program.check_trips()?;
        let program = scenario.registration.program.with_period(scenario.timing.period_ns);
        program.check_loops(0..scenario.loop_count as u32)?;
        let mut random = Rng::with_seed(scenario.seed);
        let secret_keys: Vec<_> =
            (0..scenario.get_node_count()).map(|_| SecretKey(std::array::from_fn(|_| random.u8(..)))).collect();
        let worker_count = scenario.get_simulated_worker_count();
        let shard_count = scenario.get_shard_count_min(worker_count);
        let cluster_id = random.u128(..).to_le_bytes();
        let manifest =
            Manifest::new(Driver::Simulate, scenario, cluster_id, &secret_keys, shard_count, Some(CLOCK_OFFSET));
        let setup = Setup::new_trusted(manifest, registry)?;
        Ok(Self {
            start_detector: StartDetector::new(&setup.create_cluster(0)?.shards, &setup.cluster.program),
            machines: secret_keys.iter().map(|_| Machine::default()).collect(),
            setup,
            secret_keys,
            now: FIRST_TIME + random.i64(0..64 * scenario.timing.period_ns),
            random,
            events: BTreeMap::new(),
            event_count: 0,
            requested_saves: BTreeSet::new(),
            cluster_overrides: HashMap::new(),
            uplinks: HashMap::new(),
            downlinks: HashMap::new(),
            booting_nodes: BTreeSet::new(),
            last_arrivals: HashMap::new(),
            origin: Arc::default(),
            polls: PollHistory::default(),
            busy_time: 0,
            probe: None,
            threads: None,
        })
    }

    /// Checks the run without writing a file. `observe_entry` sees the recording, and `probe` is filled from time 0 on.
    pub fn run_and_check(mut self, probe: Option<&mut Probe>, mut observe_entry: impl FnMut(&Entry)) -> Result<Report> {
        let mut monitor = Monitor::new(&self.setup, None, 0)?;
        self.probe = probe.as_ref().map(|_| Probe::default());
        self.handle_events(&mut |entry| {
            observe_entry(&entry);
            monitor.push_entry(entry)
        })?;
        if let Some((output, probe)) = probe.zip(self.probe) {
            *output = probe;
        }
        monitor.finish_report()
    }

    /// Passes the whole recording to `sink`.
    pub fn run_to_end(mut self, sink: Sink) -> Result<()> {
        self.handle_events(sink)
    }

    /// As [`Self::run_to_end`], with the same entries, on up to `thread_count` threads and at most one per node.
    pub fn run_in_parallel(mut self, thread_count: usize, mut sink: impl FnMut(Entry) -> Result<()>) -> Result<()> {
        if thread_count > 1 {
            let selector = ModeSelector::new(Instant::now(), self.setup.scenario.timing.get_period(self.now));
            self.threads = Some((MachineThreads::start_threads(thread_count.min(self.machines.len()))?, selector));
        }
        self.handle_events(&mut sink)
    }

    fn get_origin(&self) -> Option<Time> {
        self.origin.get().copied()
    }

    fn create_origin(&self) -> Origin {
        let origin = self.origin.clone();
        Arc::new(move || origin.get().copied())
    }

    fn get_scenario_time(&self) -> Time {
        get_scenario_time(self.get_origin(), self.now)
    }

    fn handle_events(&mut self, sink: Sink) -> Result<()> {
        for node in 0..self.machines.len() as NodeId {
            self.schedule_event(self.now, Event::Deliver(node, 0));
        }
        self.schedule_event(self.now, Event::SaveCheckpoints);
        self.schedule_event(self.now, Event::CheckStart);
        while let Some((key, event)) = self.events.pop_first() {
            self.run_machines(key, sink)?;
            self.now = key.0;
            match event {
                Event::Act(node, action) => self.apply_action(node, action, sink)?,
                Event::Boot(node, created_at) => self.boot_process(node, created_at)?,
                Event::Issue(index) => self.issue_change(index, sink)?,
                Event::Deliver(node, generation) => self.deliver_generation(node, generation, sink)?,
                Event::Redeliver(node) => {
                    self.machines[usize::from(node)].is_delivery_pending = false;
                    self.deliver_generation(node, 0, sink)?
                }
                Event::SaveCheckpoints => self.save_checkpoints(sink)?,
                Event::CheckStart => self.check_start(sink)?,
                Event::End => break,
            }
        }
        let cpu_core_count = self.busy_time as f64 / (self.now - self.origin.get().unwrap_or(&FIRST_TIME)) as f64;
        sink(Entry::End(Usage { cpu_core_count, ..Usage::default() }))
    }

    fn schedule_event(&mut self, at: Time, event: Event) {
        self.event_count += 1;
        self.events.insert((at, self.event_count), event);
    }

    fn check_start(&mut self, sink: Sink) -> Result<()> {
        let scenario = self.setup.scenario.clone();
        let timing = scenario.timing;
        let first_period = timing.get_period(self.now + CLOCK_OFFSET) + 1;
        let origin = timing.get_tick(first_period) - CLOCK_OFFSET;
        if !self.start_detector.is_ready()
            && self.now < FIRST_TIME + timing.get_tick(orchestration::START_TIMEOUT_PERIODS)
        {
            self.schedule_event(origin + timing.period_ns / 2, Event::CheckStart);
            return Ok(());
        }
        self.origin.get_or_init(|| origin);
        for (at, node, action) in orchestration::plan_process_actions(&scenario) {
            self.schedule_event(origin + at, Event::Act(node, action));
        }
        self.schedule_change(0, origin);
        self.schedule_event(origin + scenario.duration + timing.get_tick(orchestration::TRAILING_PERIODS), Event::End);
        for node in 0..self.machines.len() as NodeId {
            self.save_checkpoints_of(node, sink)?;
            let disk = &mut self.machines[usize::from(node)].disk;
            disk.old_contents = disk.contents.clone();
            // The workers must learn when their faults start.
            self.wake_workers(node);
        }
        sink(Entry::Start { first_period })
    }

    fn apply_action(&mut self, node: NodeId, action: ProcessAction, sink: Sink) -> Result<()> {
        let machine = &mut self.machines[usize::from(node)];
        let stop_time = machine.process.as_ref().map_or(self.now, |process| process.get_stop_time(self.now));
        let change = match action {
            _ if machine.disk.installed_generation.is_none() => return Ok(()),
            ProcessAction::Start(disk) => {
                machine.disk.prepare_restart(disk);
                (machine.created_at, machine.process) = (Some(self.now), None);
                let boot_at = self.now + self.random.i64(STARTUP_TIME);
                self.schedule_event(boot_at, Event::Boot(node, self.now));
                ProcessChange::Created
            }
            _ if machine.created_at.is_none() => return Ok(()),
            ProcessAction::Kill => {
                (machine.created_at, machine.process, machine.is_paused) = (None, None, false);
                machine.disk.abort_write(self.now);
                ProcessChange::Killed
            }
            ProcessAction::Pause | ProcessAction::Resume if machine.is_paused == (action == ProcessAction::Pause) => {
                return Ok(());
            }
            ProcessAction::Pause => {
                machine.is_paused = true;
                ProcessChange::Paused
            }
            ProcessAction::Resume => {
                machine.is_paused = false;
                self.wake_workers(node);
                ProcessChange::Resumed
            }
        };
        let at = if matches!(change, ProcessChange::Killed | ProcessChange::Paused) { stop_time } else { self.now };
        sink(Entry::Process { node, change, at: at + CLOCK_OFFSET })?;
        if change == ProcessChange::Created {
            self.record_generation(node, self.machines[usize::from(node)].disk.generation, self.now, sink)?;
            self.repeat_delivery(node);
        }
        Ok(())
    }

    fn boot_process(&mut self, node_id: NodeId, created_at: Time) -> Result<()> {
        let origin = self.create_origin();
        let (setup, machine) = (&self.setup, &mut self.machines[usize::from(node_id)]);
        if machine.created_at != Some(created_at) || machine.process.is_some() {
            return Ok(());
        }
        // Each of several devices is a machine with one core.
        let has_several_devices = setup.scenario.initial_counts.1 > 1;
        let is_small = setup.scenario.find_device(node_id).is_some_and(|(_, index)| has_several_devices || index > 0);
        let worker_count = if is_small { 1 } else { setup.scenario.get_simulated_worker_count() };
        let secret_key = &self.secret_keys[usize::from(node_id)];
        let cluster = self.cluster_overrides.get(&node_id).cloned();
        let cluster = cluster.map_or_else(|| setup.create_cluster(machine.disk.generation), Ok)?;
        let cluster = create_process_cluster(&setup.scenario, &cluster, worker_count)?;
        let mut node = Node::new(cluster, node_id, secret_key, worker_count, self.random.u128(..))?;
        node.network_count = setup.scenario.network_count;
        node.saved_timelines =
            machine.disk.read_timelines(setup.scenario.timing, self.booting_nodes.contains(&node_id)).into();
        let injector = Injector::new(&node, &setup.scenario, origin.clone(), true);
        let saved = machine
            .disk
            .contents
            .as_ref()
            .and_then(|bytes| CheckpointFile::decode(bytes, &setup.cluster.id).ok())
            .unwrap_or_default();
        let uplink = self.uplinks.get(&node_id).copied();
        let mut peripherals = Peripherals { sockets: Vec::new(), checkpoints: saved.clone(), uplink };
        let host = &mut VirtualHost::new(self.now, origin(), &setup.scenario, &mut peripherals);
        let workers = assemble_workers(setup, &node, &origin, &injector, &saved, host);
        let busy_until = host.now;
        machine.process = Some(Process::new(node, &setup.scenario, injector, workers, busy_until, peripherals));
        self.wake_workers(node_id);
        Ok(())
    }

    fn save_checkpoints_of(&mut self, node: NodeId, sink: Sink) -> Result<()> {
        let fault = orchestration::find_disk_fault(&self.setup.scenario, node, self.get_scenario_time());
        let Machine { process, is_paused, disk, .. } = &mut self.machines[usize::from(node)];
        let had_alarm = disk.has_alarm;
        if let Some(process) =
            process.as_ref().filter(|process| !*is_paused && !process.peripherals.checkpoints.certificates.is_empty())
        {
            disk.save_file(process.peripherals.checkpoints.encode(&self.setup.cluster.id), fault, self.now);
            disk.save_timelines(if fault.is_none() { &process.node.timelines } else { &[] }, self.now);
            let decode_file = |bytes| CheckpointFile::decode(bytes, &self.setup.cluster.id).ok();
            let saved = LazyCell::new(|| disk.contents.as_deref().and_then(decode_file).unwrap_or_default());
            process.node.note_saved_certificates(|loop_id| saved.find_certificate(loop_id));
        }
        if disk.has_alarm && !had_alarm {
            sink(Entry::Process { node, change: ProcessChange::DiskAlarm, at: self.now + CLOCK_OFFSET })?;
        }
        Ok(())
    }

    fn save_checkpoints(&mut self, sink: Sink) -> Result<()> {
        (0..self.machines.len() as NodeId).try_for_each(|node| self.save_checkpoints_of(node, sink))?;
        self.schedule_event(self.now + SAVE_INTERVAL.as_nanos() as Time, Event::SaveCheckpoints);
        Ok(())
    }

    fn wake_workers(&mut self, node: NodeId) {
        if let Some(process) = &mut self.machines[usize::from(node)].process {
            process.wake_workers(self.now, &mut self.event_count);
        }
    }
}
