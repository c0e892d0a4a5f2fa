//! Device nodes that hear no replica.

use crate::cluster::{ACTUATOR, SENSORS, TIMING};
use quorumloop_controller::Registry;
use quorumloop_engine::*;
use quorumloop_wire::*;
use std::sync::{Arc, Mutex};

const START: Time = 1_000 * TIMING.period_ns;

/// Each clock reading takes `reading_duration`.
struct SilentHost {
    now: Time,
    reading_duration: Time,
    sent_kinds: Vec<Kind>,
}

impl SilentHost {
    fn new(reading_duration: Time) -> Self {
        Self { now: START, reading_duration, sent_kinds: Vec::new() }
    }

    fn run_worker(&mut self, worker: &mut dyn Worker, period_count: Period) {
        let end = self.now + TIMING.get_tick(period_count);
        while self.now < end {
            if let Poll::Idle { wake_at, .. } = worker.poll(self) {
                self.now = self.now.max(wake_at);
            }
        }
    }
}

impl Host for SilentHost {
    fn read_clock(&mut self) -> Clock {
        self.now += self.reading_duration;
        Clock { now: self.now, monotonic: self.now }
    }

    fn poll_links(&mut self, _: ShardId) -> LinkSet {
        0
    }

    fn receive_datagrams(&mut self, _: ShardId, _: NodeId, _: &mut [u8]) -> Option<Reception> {
        None
    }

    fn send_datagrams(&mut self, _: ShardId, _: NodeId, datagrams: &[u8]) {
        self.sent_kinds.push(parse_datagram(datagrams).unwrap().1);
    }

    fn record_block(&mut self, _: ShardId, _: &[u8]) {}

    fn save_certificate(&mut self, _: LoopId, _: &[u8]) -> bool {
        true
    }
}

/// Appends its loop id to the shared list at each call.
struct LoggingDevice(LoopId, Arc<Mutex<Vec<LoopId>>>);

impl ActuatorDevice for LoggingDevice {
    fn apply_setpoints(&mut self, _: Period, _: &[f32]) {
        unreachable!("no replica votes");
    }

    fn signal_miss(&mut self, _: Period, _: &[f32]) {
        self.1.lock().unwrap().push(self.0);
    }
}

impl SensorDevice for LoggingDevice {
    fn read_channels(&mut self, _: Period, _: &[f32], _: &mut [f32]) -> bool {
        self.1.lock().unwrap().push(self.0);
        true
    }
}

/// Returns the only worker of a node with one loop per shard, and the list of its devices' calls.
fn create_worker(node_id: NodeId, shard_count: usize, clock: Clock) -> (Box<dyn Worker>, Arc<Mutex<Vec<LoopId>>>) {
    let mut registry = Registry::default();
    quorumloop_inverter::register_controllers(&mut registry);
    let program = registry.get("inverter").unwrap().program.clone();
    let sources = vec![SENSORS; program.get_description().sources.len()];
    let shards = place_loops(shard_count, 1, 1, &[0, 1, 2, 3], &sources, ACTUATOR);
    let keys = (0..=ACTUATOR).map(|node_id| SecretKey([node_id as u8; 32]).derive_public_key()).collect();
    let cluster = Cluster::new([1; 16], program, TIMING, ExecutionMode::Eager, 8, shards, keys).unwrap();
    let node = Node::new(cluster.into(), node_id, &SecretKey([node_id as u8; 32]), 1, 1).unwrap();
    let calls = Arc::new(Mutex::new(Vec::new()));
    let create_device = |loop_id| Box::new(LoggingDevice(loop_id, calls.clone()));
    let mut workers = match node_id {
        ACTUATOR => create_actuator_workers(node, clock, |loop_id| create_device(loop_id)),
        _ => create_sensor_workers(node, clock, |loop_id| create_device(loop_id)),
    };
    (workers.remove(0), calls)
}

#[test]
fn an_overloaded_device_node_serves_its_shards_in_turn() {
    const SHARD_COUNT: usize = 12;
    for node_id in [SENSORS, ACTUATOR] {
        // A visit reads the clock several times, so one round takes over 3 periods.
        let mut host = SilentHost::new(TIMING.period_ns / 8);
        let (mut worker, calls) = create_worker(node_id, SHARD_COUNT, host.read_clock());
        host.run_worker(&mut *worker, 1_000);
        let mut calls = calls.lock().unwrap().clone();
        calls.dedup();
        assert!(calls.len() > 10 * SHARD_COUNT, "node_id={node_id}: {calls:?}");
        for round in calls[SHARD_COUNT..].windows(SHARD_COUNT) {
            assert!((0..SHARD_COUNT as LoopId).all(|loop_id| round.contains(&loop_id)), "node_id={node_id}: {round:?}");
        }
    }
}

/// The periods of its wall clock may be in the future, where a delayed datagram would count as current.
#[test]
fn a_sensor_node_sends_no_frame_until_its_time_is_confirmed() {
    let mut host = SilentHost::new(100);
    let (mut worker, calls) = create_worker(SENSORS, 1, host.read_clock());
    host.run_worker(&mut *worker, 100);
    assert!(calls.lock().unwrap().len() >= 99);
    assert!(host.sent_kinds.contains(&Kind::Clock) && !host.sent_kinds.contains(&Kind::Frames));
}
