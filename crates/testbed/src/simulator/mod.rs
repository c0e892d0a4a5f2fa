//! Runs a scenario in virtual time: the production engine and real signatures, on simulated cores, links and disks.
//! The result depends only on the scenario.

mod disk;
mod host;
mod probe;

pub use probe::{Delivery, ExecutedStep, Probe};

use crate::assembly::assemble_workers;
use crate::faults::{Delayed, Injector};
use crate::manifest::{Driver, Manifest, Setup};
use crate::monitor::Monitor;
use crate::orchestration::{self, Origin, ProcessAction, StartDetector};
use crate::report::Report;
use crate::scenario::{Disk, Scenario};
use anyhow::Result;
use disk::VirtualDisk;
use fastrand::Rng;
use host::{Effects, Socket, VirtualHost};
use quorumloop_controller::Registry;
use quorumloop_engine::{Node, Poll, Worker};
use quorumloop_files::entry::{Entry, ProcessChange, Usage};
use quorumloop_node::{CheckpointFile, SAVE_INTERVAL, SEGMENT_COUNT_MAX};
use quorumloop_wire::{DATAGRAM_SIZE_MAX, NodeId, SecretKey, ShardId, Time};
use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

/// The shared clock minus the monotonic clock, which is the simulator's own time.
const CLOCK_OFFSET: Time = 1_800_000_000_000_000_000;
const FIRST_TIME: Time = 100_000_000_000_000;
const HOP_TIME: RangeInclusive<Time> = 20_000..=60_000;
/// From the creation of a process until its workers run.
const STARTUP_TIME: RangeInclusive<Time> = 5_000_000..=15_000_000;
const DEFAULT_WORKER_COUNT: usize = 4;
/// Even a poll that finds nothing takes time, which also guarantees progress.
const POLL_COST: Time = 200;

struct Transmission {
    sent_at: Time,
    shard: ShardId,
    peer: NodeId,
    datagrams: Vec<u8>,
}

enum Event {
    Poll {
        node: NodeId,
        worker_index: usize,
    },
    Deliver {
        sender: NodeId,
        transmission: Transmission,
    },
    Act(NodeId, ProcessAction),
    /// The process created at this time starts its workers.
    Boot(NodeId, Time),
    SaveCheckpoints,
    /// Sets time 0 once the loops are running.
    CheckStart,
    End,
}

/// Orders events by time, then by creation.
type EventKey = (Time, u64);

struct SimulatedWorker {
    worker: Box<dyn Worker>,
    /// Until this time it is still doing its last poll.
    busy_until: Time,
    next_poll: Option<EventKey>,
}

struct Process {
    node: Node,
    injector: Arc<Injector>,
    workers: Vec<SimulatedWorker>,
    sockets: Vec<Vec<Socket>>,
    checkpoints: CheckpointFile,
}

#[derive(Default)]
struct Machine {
    /// When the current process was created; `None` if there is none.
    created_at: Option<Time>,
    process: Option<Process>,
    is_paused: bool,
    disk: VirtualDisk,
}

/// A scenario that is ready to be simulated.
pub struct Simulator {
    pub setup: Setup,
    secret_keys: Vec<SecretKey>,
    random: Rng,
    now: Time,
    events: BTreeMap<EventKey, Event>,
    event_count: u64,
    machines: Vec<Machine>,
    /// The last arrival on each link, since only injected jitter reorders datagrams.
    arrivals: HashMap<(NodeId, NodeId, ShardId), Time>,
    origin: Arc<OnceLock<Time>>,
    start_detector: StartDetector,
    /// The workers' total busy time from time 0.
    busy_time: Time,
    probe: Option<Probe>,
}

type Sink<'a> = &'a mut dyn FnMut(Entry) -> Result<()>;

impl Simulator {
    pub fn new(scenario: &Scenario, registry: &Registry) -> Result<Self> {
        let mut random = Rng::with_seed(scenario.seed);
        let secret_keys: Vec<_> =
            (0..scenario.get_node_count()).map(|_| SecretKey(std::array::from_fn(|_| random.u8(..)))).collect();
        let worker_count = scenario.worker_count.unwrap_or(DEFAULT_WORKER_COUNT);
        let shard_count = scenario.get_shard_count_min(worker_count);
        let cluster_id = random.u128(..).to_le_bytes();
        let manifest =
            Manifest::new(Driver::Simulate, scenario, cluster_id, &secret_keys, shard_count, Some(CLOCK_OFFSET));
        let setup = Setup::new_trusted(manifest, registry)?;
        Ok(Self {
            start_detector: StartDetector::new(&setup.cluster),
            machines: secret_keys.iter().map(|_| Machine::default()).collect(),
            setup,
            secret_keys,
            now: FIRST_TIME + random.i64(0..64 * scenario.timing.period_ns),
            random,
            events: BTreeMap::new(),
            event_count: 0,
            arrivals: HashMap::new(),
            origin: Arc::default(),
            busy_time: 0,
            probe: None,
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
        monitor.finish()
    }

    /// Passes the whole recording to `sink`.
    pub fn run_to_end(mut self, sink: Sink) -> Result<()> {
        self.handle_events(sink)
    }

    fn get_scenario_time(&self) -> Time {
        orchestration::get_scenario_time(self.origin.get().copied(), self.now)
    }

    fn handle_events(&mut self, sink: Sink) -> Result<()> {
        for node in 0..self.machines.len() as NodeId {
            self.schedule_event(self.now, Event::Act(node, ProcessAction::Start(Disk::Empty)));
        }
        self.schedule_event(self.now, Event::SaveCheckpoints);
        self.schedule_event(self.now, Event::CheckStart);
        let mut effects = Effects::default();
        while let Some(((now, _), event)) = self.events.pop_first() {
            self.now = now;
            match event {
                Event::Poll { node, worker_index } => self.poll_worker(node, worker_index, &mut effects, sink)?,
                Event::Deliver { sender, transmission } => self.deliver_datagrams(sender, transmission),
                Event::Act(node, action) => self.apply_action(node, action, sink)?,
                Event::Boot(node, created_at) => self.boot_process(node, created_at)?,
                Event::SaveCheckpoints => self.save_checkpoints(sink)?,
                Event::CheckStart => self.check_start(sink)?,
                Event::End => break,
            }
        }
        let cpu_core_count = self.busy_time as f64 / (self.now - self.origin.get().unwrap_or(&FIRST_TIME)) as f64;
        sink(Entry::End(Usage { cpu_core_count, ..Usage::default() }))
    }

    fn schedule_event(&mut self, at: Time, event: Event) -> EventKey {
        self.event_count += 1;
        self.events.insert((at, self.event_count), event);
        (at, self.event_count)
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
        self.schedule_event(origin + scenario.duration + timing.get_tick(orchestration::TRAILING_PERIODS), Event::End);
        for node in 0..self.machines.len() as NodeId {
            self.save_checkpoints_of(node, sink)?;
            let disk = &mut self.machines[usize::from(node)].disk;
            disk.old_contents = disk.contents.clone();
            // The workers must learn when their faults start.
            self.wake_workers(node, self.now);
        }
        sink(Entry::Start { first_period })
    }

    fn apply_action(&mut self, node: NodeId, action: ProcessAction, sink: Sink) -> Result<()> {
        let machine = &mut self.machines[usize::from(node)];
        let change = match action {
            ProcessAction::Start(disk) => {
                machine.disk.prepare_restart(disk);
                (machine.created_at, machine.process) = (Some(self.now), None);
                let boot_at = self.now + self.random.i64(STARTUP_TIME);
                self.schedule_event(boot_at, Event::Boot(node, self.now));
                ProcessChange::Created
            }
            _ if machine.created_at.is_none() => return Ok(()),
            ProcessAction::Kill => {
                let workers = machine.process.take().into_iter().flat_map(|process| process.workers);
                workers.filter_map(|worker| worker.next_poll).for_each(|key| _ = self.events.remove(&key));
                (machine.created_at, machine.is_paused) = (None, false);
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
                self.wake_workers(node, self.now);
                ProcessChange::Resumed
            }
        };
        sink(Entry::Process { node, change, at: self.now + CLOCK_OFFSET })
    }

    fn boot_process(&mut self, node_id: NodeId, created_at: Time) -> Result<()> {
        let (setup, machine) = (&self.setup, &mut self.machines[usize::from(node_id)]);
        if machine.created_at != Some(created_at) || machine.process.is_some() {
            return Ok(());
        }
        let worker_count = setup.scenario.worker_count.unwrap_or(DEFAULT_WORKER_COUNT);
        let secret_key = &self.secret_keys[usize::from(node_id)];
        let node = Node::new(setup.cluster.clone(), node_id, secret_key, worker_count, self.random.u128(..))?;
        let shared_origin = self.origin.clone();
        let origin: Origin = Arc::new(move || shared_origin.get().copied());
        let injector = Injector::new(&node, &setup.scenario, origin.clone(), true);
        let saved = machine
            .disk
            .contents
            .as_ref()
            .and_then(|bytes| CheckpointFile::decode(bytes, &setup.cluster.id).ok())
            .unwrap_or_default();
        let mut checkpoints = saved.clone();
        let effects = &mut Effects::default();
        let host = &mut VirtualHost {
            now: self.now,
            origin: origin(),
            scenario: &setup.scenario,
            sockets: &mut [],
            checkpoints: &mut checkpoints,
            effects,
        };
        let workers = assemble_workers(setup, &node, &origin, &injector, &saved, host);
        let busy_until = host.now;
        let workers =
            workers.into_iter().map(|worker| SimulatedWorker { worker, busy_until, next_poll: None }).collect();
        let sockets =
            setup.cluster.shards.iter().map(|shard| shard.get_peers(node_id).into_iter().map(Socket::new).collect());
        machine.process = Some(Process { node, injector, workers, sockets: sockets.collect(), checkpoints });
        self.wake_workers(node_id, self.now);
        Ok(())
    }

    fn save_checkpoints_of(&mut self, node: NodeId, sink: Sink) -> Result<()> {
        let fault = orchestration::find_disk_fault(&self.setup.scenario, node, self.get_scenario_time());
        let Machine { process, is_paused, disk, .. } = &mut self.machines[usize::from(node)];
        let had_alarm = disk.has_alarm;
        if let Some(process) = process.as_ref().filter(|process| !*is_paused && !process.checkpoints.0.is_empty()) {
            disk.save_file(process.checkpoints.encode(&self.setup.cluster.id), fault, self.now);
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

    fn find_worker(&mut self, node: NodeId, worker_index: usize) -> Option<&mut SimulatedWorker> {
        self.machines[usize::from(node)].process.as_mut()?.workers.get_mut(worker_index)
    }

    /// Makes the worker poll at `at`, or as soon after as it is free, unless it will poll earlier.
    fn wake_worker(&mut self, node: NodeId, worker_index: usize, at: Time) {
        let Some(worker) = self.find_worker(node, worker_index) else { return };
        let (at, replaced) = (at.max(worker.busy_until), worker.next_poll);
        if replaced.is_none_or(|(scheduled_at, _)| at < scheduled_at) {
            replaced.map(|key| self.events.remove(&key));
            let key = self.schedule_event(at, Event::Poll { node, worker_index });
            self.find_worker(node, worker_index).expect("found above").next_poll = Some(key);
        }
    }

    fn wake_workers(&mut self, node: NodeId, at: Time) {
        let worker_count = self.machines[usize::from(node)].process.as_ref().map_or(0, |process| process.workers.len());
        (0..worker_count).for_each(|worker_index| self.wake_worker(node, worker_index, at));
    }

    fn deliver_datagrams(&mut self, sender: NodeId, Transmission { shard, peer, datagrams, .. }: Transmission) {
        let arrived_at = self.get_scenario_time();
        let Some(process) = &mut self.machines[usize::from(peer)].process else { return };
        if let Some(probe) = self.probe.as_mut().filter(|_| arrived_at >= 0) {
            probe.deliveries.push(Delivery { sender, recipient: peer, arrived_at, datagrams: datagrams.clone() });
        }
        let socket = process.sockets[usize::from(shard)].iter_mut().find(|socket| socket.peer == sender);
        socket.expect("links are symmetric").push_datagrams(datagrams);
        let lane_index = process.node.get_shards().position(|lane| lane.id == shard).expect("the node has the shard");
        let worker_index = process.node.get_usual_worker(lane_index);
        if process.workers[worker_index].busy_until <= self.now {
            self.wake_worker(peer, worker_index, self.now);
        } else {
            self.wake_workers(peer, self.now);
        }
    }

    fn poll_worker(&mut self, node: NodeId, worker_index: usize, effects: &mut Effects, sink: Sink) -> Result<()> {
        let machine = &mut self.machines[usize::from(node)];
        let Some(Process { workers, sockets, checkpoints, injector, .. }) = &mut machine.process else { return Ok(()) };
        let worker = &mut workers[worker_index];
        worker.next_poll = None;
        if machine.is_paused {
            return Ok(());
        }
        let (origin, scenario) = (self.origin.get().copied(), &self.setup.scenario);
        let mut host = VirtualHost { now: self.now, origin, scenario, sockets, checkpoints, effects };
        let poll = worker.worker.poll(&mut host);
        worker.busy_until = host.now + POLL_COST;
        if orchestration::get_scenario_time(origin, self.now) >= 0 {
            self.busy_time += worker.busy_until - self.now;
        }
        let mut delayed = Vec::new();
        while let Some(Delayed { due_at, shard, peer, datagrams }) = injector.delay_queue.pop_due(Time::MAX - 1) {
            let parts = datagrams.chunks(SEGMENT_COUNT_MAX * DATAGRAM_SIZE_MAX);
            delayed.extend(parts.map(|part| Transmission { sent_at: due_at, shard, peer, datagrams: part.into() }));
        }
        self.wake_worker(node, worker_index, if let Poll::Idle { wake_at, .. } = poll { wake_at } else { self.now });
        if std::mem::take(&mut effects.wakes_workers) {
            self.wake_workers(node, self.now);
        }
        for transmission in effects.transmissions.drain(..) {
            let last_arrival = self.arrivals.entry((node, transmission.peer, transmission.shard)).or_default();
            *last_arrival = (transmission.sent_at + self.random.i64(HOP_TIME)).max(*last_arrival);
            let arrival = *last_arrival;
            self.schedule_event(arrival, Event::Deliver { sender: node, transmission });
        }
        for transmission in delayed {
            let arrival = transmission.sent_at + self.random.i64(HOP_TIME);
            self.schedule_event(arrival, Event::Deliver { sender: node, transmission });
        }
        for (context, interval) in effects.steps.drain(..) {
            if let Some(probe) = self.probe.as_mut().filter(|_| interval.start >= 0) {
                probe.steps.push(ExecutedStep { node, worker_index, context, interval });
            }
        }
        for (shard, bytes) in effects.blocks.drain(..) {
            let entry = Entry::Block { node, shard, bytes: &bytes };
            self.start_detector.observe_entry(&entry);
            sink(entry)?;
        }
        Ok(())
    }
}
