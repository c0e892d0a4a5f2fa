//! Six nodes on one thread, with a host whose own allocations are not counted.

use allocation_counter::{AllocationInfo, measure, opt_out};
use quorumloop_controller::{Plant, PlantSettings, Program, Registration, Registry, Step, StepError, StepLimits};
use quorumloop_engine::*;
use quorumloop_wire::{DATAGRAM_SIZE_MAX, LoopId, NodeId, Period, SecretKey, ShardId, Time};
use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

/// The replicas are the nodes 0 to 3.
pub const SENSORS: NodeId = 4;
pub const ACTUATOR: NodeId = 5;
/// A replica with 2 workers keeps a standby for this many loops.
pub const STANDBY_LOOP_COUNT: usize = 64;
pub const TIMING: Timing = Timing::new(2_000_000, 200_000);
const POLL_INTERVAL: Time = 50_000;
const HOUR: Time = 3_600_000_000_000;

pub struct Faults {
    /// Takes the sender and the recipient.
    pub is_lost: fn(NodeId, NodeId) -> bool,
    /// Each datagram is followed by a damaged copy, and by the link's first datagram.
    pub has_noise: bool,
    pub paused: Option<NodeId>,
    /// The usual worker of this node does not run.
    pub stalled_worker: Option<NodeId>,
    /// Ends this node's poll just before it reads a link.
    pub panics_on_receive: Option<NodeId>,
    /// How long the actuator takes to store a datagram of votes.
    pub actuator_delay: Time,
    pub corrupted: Option<NodeId>,
    pub failing: Option<NodeId>,
    /// Every step of every replica gives a NaN.
    pub has_non_finite_setpoints: bool,
    /// The controller fails in every step, which the states then show.
    pub has_failing_controller: bool,
    pub clock_ahead: Option<NodeId>,
    /// What all clocks gain on the hardware's in each poll interval.
    pub slew_ns: Time,
}

impl Default for Faults {
    fn default() -> Self {
        Self {
            is_lost: |_, _| false,
            has_noise: false,
            paused: None,
            stalled_worker: None,
            panics_on_receive: None,
            actuator_delay: 0,
            corrupted: None,
            failing: None,
            has_non_finite_setpoints: false,
            has_failing_controller: false,
            clock_ahead: None,
            slew_ns: 0,
        }
    }
}

#[derive(Default)]
struct Link {
    queue: VecDeque<Vec<u8>>,
    first_datagrams: Option<Vec<u8>>,
}

#[derive(Default)]
struct World {
    now: Time,
    /// The part of `now` that is from a slew.
    clock_lead: Time,
    /// The last one that replica 0 has queued for its disk, in loop 0.
    certificate: Vec<u8>,
    /// By sender and recipient.
    links: HashMap<(NodeId, NodeId), Link>,
    blocks: Vec<Vec<u8>>,
    /// The messages and frames that replica 0 has stored, in either copy of its state.
    stored_count: usize,
    deferred_allocations: Vec<Box<dyn FnOnce() + Send>>,
}

struct TestHost<'a> {
    node_id: NodeId,
    shard: &'a Shard,
    world: &'a mut World,
    faults: &'a Faults,
    /// Runs once, while the worker holds a lock and has handled a part of its input.
    stall: Option<&'a mut dyn FnMut(&mut World)>,
}

impl Host for TestHost<'_> {
    fn read_clock(&mut self) -> Clock {
        let error = if self.faults.clock_ahead == Some(self.node_id) { HOUR } else { 0 };
        Clock { now: self.world.now + 1000 * HOUR + error, monotonic: self.world.now + error }
    }

    fn read_clock_lead(&mut self) -> Time {
        self.world.clock_lead
    }

    fn poll_links(&mut self, _: ShardId) -> LinkSet {
        let has_datagrams =
            |peer| self.world.links.get(&(peer, self.node_id)).is_some_and(|link| !link.queue.is_empty());
        let peers = self.shard.get_peers(self.node_id).into_iter().enumerate();
        peers.map(|(index, peer)| LinkSet::from(has_datagrams(peer)) << index).sum()
    }

    fn receive_datagrams(&mut self, _: ShardId, peer: NodeId, buffer: &mut [u8]) -> Option<Reception> {
        assert_ne!(self.faults.panics_on_receive, Some(self.node_id), "injected fault");
        let datagrams = self.world.links.get_mut(&(peer, self.node_id))?.queue.pop_front()?;
        buffer[..datagrams.len()].copy_from_slice(&datagrams);
        Some(Reception { size: datagrams.len(), segment_size: DATAGRAM_SIZE_MAX })
    }

    fn send_datagrams(&mut self, _: ShardId, peer: NodeId, datagrams: &[u8]) {
        if (self.faults.is_lost)(self.node_id, peer) {
            return;
        }
        opt_out(|| {
            let Link { queue, first_datagrams } = self.world.links.entry((self.node_id, peer)).or_default();
            queue.extend(datagrams.chunks(40 * DATAGRAM_SIZE_MAX).map(Vec::from));
            let first_datagrams = first_datagrams.get_or_insert_with(|| queue[0].clone());
            if self.faults.has_noise {
                queue.extend([datagrams[..datagrams.len().min(100) - 1].into(), first_datagrams.clone()]);
            }
        });
    }

    fn record_block(&mut self, _: ShardId, block: &[u8]) {
        opt_out(|| self.world.blocks.push(block.into()));
    }

    fn save_certificate(&mut self, loop_id: LoopId, certificate: &[u8]) -> bool {
        if (self.node_id, loop_id) == (0, 0) {
            opt_out(|| self.world.certificate = certificate.into());
        }
        true
    }

    fn defer_allocation(&mut self, allocate: Box<dyn FnOnce() + Send>) {
        self.world.deferred_allocations.push(allocate);
    }

    fn note_work(&mut self, work: Work) {
        if let Work::Messages(count) = work {
            self.world.stored_count += if self.node_id == 0 { count } else { 0 };
            self.stall.take().into_iter().for_each(|stall| stall(self.world));
        }
        if self.node_id == ACTUATOR && matches!(work, Work::Messages(_)) {
            self.world.now += self.faults.actuator_delay;
        }
    }

    fn execute_steps(&mut self, program: &Program, limits: &StepLimits, steps: &mut [Step]) {
        if self.faults.has_failing_controller {
            for Step { context, frames, state, setpoints, result, .. } in steps {
                let error = StepError::NonFiniteSetpoint { index: 0, value: f32::NAN };
                *result = program.execute_failed_step(context, frames, state, setpoints, error);
            }
            return;
        }
        program.finish_steps(limits.timeout, steps);
        for step in steps {
            step.state[0] ^= u8::from(self.faults.corrupted == Some(self.node_id));
            if self.faults.has_non_finite_setpoints {
                step.result = Err(StepError::NonFiniteSetpoint { index: 0, value: f32::NAN });
            } else if self.faults.failing == Some(self.node_id) {
                step.result = Err(StepError::Crash { signal: "SIGSEGV" });
            }
        }
    }
}

#[derive(Default)]
pub struct ReceiptCounter {
    pub is_requesting: AtomicBool,
    /// Of the receipts for channel 0.
    pub count: AtomicUsize,
}

struct PlantSensors {
    plant: Box<dyn Plant>,
    receipts: Arc<ReceiptCounter>,
    /// Of channel 0, by period.
    recent_readings: [f32; 8],
}

impl SensorDevice for PlantSensors {
    fn read_channels(&mut self, period: Period, applied: &[f32], channels: &mut [f32]) -> bool {
        self.plant.advance(TIMING.period_ns as f64 / 1e9, applied);
        self.plant.sample(channels);
        self.recent_readings[period as usize % 8] = channels[0];
        true
    }

    fn needs_receipt(&self) -> bool {
        self.receipts.is_requesting.load(Relaxed)
    }

    fn store_receipt(&mut self, period: Period, find_reading: &dyn Fn(usize) -> Option<f32>) {
        if let Some(reading) = find_reading(0) {
            assert_eq!(reading, self.recent_readings[period as usize % 8]);
            self.receipts.count.fetch_add(1, Relaxed);
        }
    }
}

struct IdleActuator;

impl ActuatorDevice for IdleActuator {
    fn apply_setpoints(&mut self, _: Period, _: &[f32]) {}
    fn signal_miss(&mut self, _: Period, _: &[f32]) {}
}

pub struct TestCluster {
    /// The configuration with which a node restarts.
    pub cluster: Arc<Cluster>,
    /// The number of workers with which a node restarts.
    pub worker_count: usize,
    registration: Registration,
    /// By node id.
    workers: [Vec<Box<dyn Worker>>; 6],
    nodes: HashMap<NodeId, Node>,
    world: World,
    /// The part of `stored_count` of the second worker. Without a stall, that worker only replays visits.
    pub replayed_count: usize,
    pub receipts: Arc<ReceiptCounter>,
}

fn create_secret_key(node_id: NodeId) -> SecretKey {
    SecretKey([node_id as u8; 32])
}

impl TestCluster {
    /// One shard of the largest size, so that every buffer is as full as it gets.
    pub fn new(sensor_delay_ns: Time) -> Self {
        Self::with_loops(SHARD_SIZE_MAX, sensor_delay_ns)
    }

    pub fn with_loops(loop_count: usize, sensor_delay_ns: Time) -> Self {
        let mut registry = Registry::default();
        quorumloop_inverter::register_controllers(&mut registry);
        let registration = registry.get("inverter").unwrap().clone();
        let sources = vec![SENSORS; registration.program.get_description().sources.len()];
        let shards = place_loops(loop_count, SHARD_SIZE_MAX, 1, &[0, 1, 2, 3], &sources, ACTUATOR);
        assert_eq!(shards.len(), 1);
        let keys = (0..=ACTUATOR).map(|node_id| create_secret_key(node_id).derive_public_key()).collect();
        let timing = Timing { sensor_delay_ns, ..TIMING };
        let cluster = Cluster::new(
            [1; 16],
            registration.program.with_demonstration(),
            timing,
            ExecutionMode::Eager,
            8,
            shards,
            keys,
        );
        let world = World { now: HOUR, ..World::default() };
        let mut nodes = Self {
            cluster: Arc::new(cluster.unwrap()),
            worker_count: 2,
            registration,
            workers: Default::default(),
            nodes: HashMap::new(),
            world,
            replayed_count: 0,
            receipts: Arc::default(),
        };
        (0..=ACTUATOR).for_each(|node_id| nodes.restart_node(node_id));
        nodes
    }

    pub fn restart_node(&mut self, node_id: NodeId) {
        let secret_key = create_secret_key(node_id);
        let node = Node::new(self.cluster.clone(), node_id, &secret_key, self.worker_count, self.world.now as u128);
        self.workers[usize::from(node_id)] = self.create_workers(node.unwrap());
    }

    /// Replaces the node's workers one by one with those of its successor in [`Self::cluster`].
    pub fn change_node(&mut self, node_id: NodeId) {
        let node =
            self.nodes[&node_id].create_successor(&self.cluster, &create_secret_key(node_id), self.world.now as u128);
        for (index, worker) in self.create_workers(node.unwrap()).into_iter().enumerate() {
            let faults = &Faults::default();
            loop {
                self.run_for(POLL_INTERVAL, faults);
                let host = &mut TestHost {
                    node_id,
                    shard: &self.cluster.shards[0],
                    world: &mut self.world,
                    faults,
                    stall: None,
                };
                if self.workers[usize::from(node_id)][index].try_retire(host) {
                    break;
                }
            }
            self.workers[usize::from(node_id)][index] = worker;
            self.run_periods(3, faults);
        }
    }

    fn create_workers(&mut self, node: Node) -> Vec<Box<dyn Worker>> {
        let node_id = node.get_id();
        self.nodes.insert(node_id, node.clone());
        let (shard, world, faults) = (&self.cluster.shards[0], &mut self.world, &Faults::default());
        let host = &mut TestHost { node_id, shard, world, faults, stall: None };
        let create_sensors = |loop_id| -> Box<dyn SensorDevice> {
            let plant = self.registration.create_plant(&PlantSettings { loop_id, seed: 1, noise_scale: 1.0 });
            Box::new(PlantSensors { plant, receipts: self.receipts.clone(), recent_readings: [0.0; 8] })
        };
        match node_id {
            SENSORS => create_sensor_workers(node, host.read_clock(), create_sensors),
            ACTUATOR => create_actuator_workers(node, host.read_clock(), |_| Box::new(IdleActuator)),
            _ => create_replica_workers(node, host, |_| None),
        }
    }

    /// Delivers the first datagrams that `sender` has sent to each replica again.
    pub fn replay_first_datagrams(&mut self, sender: NodeId) {
        for replica in 0..SENSORS {
            let link = self.world.links.get_mut(&(sender, replica)).unwrap();
            link.queue.extend(link.first_datagrams.clone());
        }
    }

    /// Completes a write of replica 0, and returns its status of loop 0.
    pub fn write_certificate(&self) -> CommandStatus {
        self.nodes[&0].note_saved_certificates(|loop_id| (loop_id == 0).then_some(&self.world.certificate[..]));
        self.nodes[&0].command_mailbox.read_status(0).unwrap()
    }

    pub fn read_wall_time(&self) -> Time {
        self.world.now + 1000 * HOUR
    }

    pub fn allocate_standbys(&mut self) {
        self.world.deferred_allocations.drain(..).for_each(|allocate| allocate());
    }

    /// Returns what the workers allocated.
    pub fn run_periods(&mut self, period_count: i64, faults: &Faults) -> AllocationInfo {
        measure(|| self.run_for(period_count * TIMING.period_ns, faults))
    }

    pub fn run_for(&mut self, duration: Time, faults: &Faults) {
        for _ in 0..duration / POLL_INTERVAL {
            self.world.now += POLL_INTERVAL + faults.slew_ns;
            self.world.clock_lead += faults.slew_ns;
            for (node_id, workers) in
                (0..).zip(&mut self.workers).filter(|&(node_id, _)| faults.paused != Some(node_id))
            {
                let host = &mut TestHost {
                    node_id,
                    shard: &self.cluster.shards[0],
                    world: &mut self.world,
                    faults,
                    stall: None,
                };
                for (index, worker) in
                    workers.iter_mut().enumerate().skip((faults.stalled_worker == Some(node_id)).into())
                {
                    let stored_count = host.world.stored_count;
                    while worker.poll(host) == Poll::Busy {}
                    self.replayed_count += if index == 1 { host.world.stored_count - stored_count } else { 0 };
                }
            }
        }
    }

    /// Stops the worker at `worker_index` of replica 0 inside its next visit or replay, for `period_count` periods.
    pub fn stall_inside_lock(&mut self, worker_index: usize, period_count: i64, faults: &Faults) {
        self.stall_worker((0, worker_index), period_count * TIMING.period_ns, faults);
    }

    /// Runs one period, which a stall of `duration` inside the worker's next visit prolongs.
    pub fn stall_worker(&mut self, worker: (NodeId, usize), duration: Time, faults: &Faults) {
        self.stall_worker_during(worker, faults, |cluster| cluster.run_for(duration, faults));
    }

    /// As [`Self::stall_worker`]. The stall lasts for one call of `run_stall`, in which the node's later workers have an index less.
    pub fn stall_worker_during(
        &mut self,
        (node_id, worker_index): (NodeId, usize),
        faults: &Faults,
        run_stall: impl Fn(&mut Self),
    ) {
        let (mut worker, cluster, mut has_stalled) =
            (self.workers[usize::from(node_id)].remove(worker_index), self.cluster.clone(), false);
        for _ in 0..TIMING.period_ns / POLL_INTERVAL {
            self.run_for(POLL_INTERVAL, faults);
            let (mut world, is_armed) = (std::mem::take(&mut self.world), !has_stalled);
            let run_others: &mut dyn FnMut(&mut World) = &mut |world| {
                std::mem::swap(world, &mut self.world);
                run_stall(self);
                std::mem::swap(world, &mut self.world);
                has_stalled = true;
            };
            let stall = is_armed.then_some(run_others);
            let host = &mut TestHost { node_id, shard: &cluster.shards[0], world: &mut world, faults, stall };
            while worker.poll(host) == Poll::Busy {}
            self.world = world;
        }
        assert!(has_stalled, "worker_index={worker_index}");
        self.workers[usize::from(node_id)].insert(worker_index, worker);
    }

    /// Removes the markers of lost blocks, and returns their number.
    pub fn take_loss_count(&mut self) -> usize {
        self.world.blocks.extract_if(.., |bytes| bytes.is_empty()).count()
    }

    pub fn get_blocks(&self) -> impl Iterator<Item = Block<'_>> {
        self.world.blocks.iter().map(|bytes| Block::parse(bytes).unwrap())
    }

    /// Discards the records so far. Returns true if one of them `is_match`.
    pub fn take_records(&mut self, is_match: impl Fn(&Record) -> bool) -> bool {
        self.world.blocks.drain(..).any(|bytes| Block::parse(&bytes).unwrap().any(|record| is_match(&record.unwrap())))
    }
}
