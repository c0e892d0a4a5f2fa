//! What a node does with old or excessive input.

use crate::cluster::{ACTUATOR, SENSORS, TIMING};
use quorumloop_controller::{Program, Registry};
use quorumloop_engine::*;
use quorumloop_inverter::site::UNKNOWN_STATE_SETPOINTS;
use quorumloop_wire::*;
use std::collections::{HashMap, VecDeque};
use std::mem::take;
use std::sync::{Arc, Mutex};

const FIRST_PERIOD: Period = 1000;
const TIMELINE_ID: u32 = 7;

fn create_cluster(loop_count: usize) -> Arc<Cluster> {
    let mut registry = Registry::default();
    quorumloop_inverter::register_controllers(&mut registry);
    Arc::new(create_program_cluster(registry.get("inverter").unwrap().program.clone(), loop_count))
}

fn create_program_cluster(program: Program, loop_count: usize) -> Cluster {
    create_timed_cluster(program, loop_count, TIMING)
}

fn create_timed_cluster(program: Program, loop_count: usize, timing: Timing) -> Cluster {
    let sources = vec![SENSORS; program.get_description().sources.len()];
    let shards = place_loops(loop_count, SHARD_SIZE_MAX, 1, &[0, 1, 2, 3], &sources, ACTUATOR);
    let keys = (0..=ACTUATOR).map(|node_id| SecretKey([node_id as u8; 32]).derive_public_key()).collect();
    Cluster::new([1; 16], program, timing, ExecutionMode::Eager, 8, shards, keys).unwrap()
}

fn create_node(cluster: &Arc<Cluster>, node_id: NodeId) -> Node {
    Node::new(cluster.clone(), node_id, &SecretKey([node_id as u8; 32]), 1, 1).unwrap()
}

fn seal_buffer(mut buffer: DatagramBuffer, sender: &Node, recipient: NodeId) -> Vec<u8> {
    let interface_hash = sender.cluster.find_interface_hash(&sender.cluster.shards[0], [sender.get_id(), recipient]);
    let challenge = create_node(&sender.cluster, recipient).challenges[0].create_challenge(FIRST_PERIOD);
    let fingerprint = interface_hash
        .map_or(Fingerprint::from_challenge(challenge), |hash| Fingerprint::create_for_device(TIMELINE_ID, hash));
    let header = Header { sender: sender.get_id(), shard: 0, fingerprint, ..Header::default() };
    buffer.seal_datagrams(&header, sender.keyring.get_outgoing_key(recipient), &mut NonceSequence::new(7)).to_vec()
}

/// The host of one node, whose links the test fills. Its work takes as long as in the simulator.
#[derive(Default)]
struct QueueHost {
    now: Time,
    peers: Vec<NodeId>,
    queues: HashMap<NodeId, VecDeque<Vec<u8>>>,
    hash_count: usize,
    verification_count: usize,
    message_count: usize,
    /// They answer the clock requests of an actuator node.
    replicas: Vec<Node>,
    /// After this many clock readings a period passes at once, and the counter is reset.
    stall: Option<(usize, Arc<Mutex<usize>>)>,
    /// The period and the lateness of each [`Record::LateOutput`].
    late_outputs: Vec<(Period, Time)>,
    malformed_count: u32,
    /// Of each [`Record::Frame`].
    frame_periods: Vec<Period>,
}

impl QueueHost {
    fn new(cluster: &Cluster, node_id: NodeId) -> Self {
        let peers = cluster.shards[0].get_peers(node_id).to_vec();
        // An actuator node applies nothing in its first 8 periods.
        Self { now: TIMING.get_tick(FIRST_PERIOD - if node_id == ACTUATOR { 8 } else { 1 }), peers, ..Self::default() }
    }

    fn push_datagrams(&mut self, sender: NodeId, datagrams: &[u8]) {
        self.queues.entry(sender).or_default().extend(datagrams.chunks(40 * DATAGRAM_SIZE_MAX).map(Vec::from));
    }

    /// Queues the votes of the first 2 of `replicas` for loop 0.
    fn push_quorum(&mut self, period: Period, setpoints: &[f32]) {
        for replica in &self.replicas.clone()[..2] {
            let (mut batch, mut buffer) = (BatchBuilder::default(), DatagramBuffer::new(1));
            batch.add_statement(|bytes| {
                OutputStatement::encode(0, 1, period, Default::default(), None, setpoints, bytes)
            });
            batch.sign_batch(Kind::Outputs, &replica.keyring, &mut buffer);
            self.push_datagrams(replica.get_id(), &seal_buffer(buffer, replica, ACTUATOR));
        }
    }

    fn poll_until_idle(&mut self, worker: &mut dyn Worker, now: Time) {
        self.now = now;
        while worker.poll(self) == Poll::Busy {}
    }
}

impl Host for QueueHost {
    fn read_clock(&mut self) -> Clock {
        let clock = Clock { now: self.now, monotonic: self.now };
        self.stall.iter_mut().for_each(|(reading_count, _)| *reading_count -= 1);
        if let Some((_, counter)) = self.stall.take_if(|(reading_count, _)| *reading_count == 0) {
            (self.now, *counter.lock().unwrap()) = (self.now + TIMING.period_ns, 0);
        }
        clock
    }

    fn poll_links(&mut self, _: ShardId) -> LinkSet {
        let has_datagrams = |peer| self.queues.get(peer).is_some_and(|queue| !queue.is_empty());
        self.peers.iter().enumerate().map(|(index, peer)| LinkSet::from(has_datagrams(peer)) << index).sum()
    }

    fn receive_datagrams(&mut self, _: ShardId, peer: NodeId, buffer: &mut [u8]) -> Option<Reception> {
        let datagrams = self.queues.get_mut(&peer)?.pop_front()?;
        buffer[..datagrams.len()].copy_from_slice(&datagrams);
        Some(Reception { size: datagrams.len(), segment_size: DATAGRAM_SIZE_MAX })
    }

    fn send_datagrams(&mut self, _: ShardId, peer: NodeId, datagrams: &[u8]) {
        if let (Some(replica), Ok((_, Kind::Clock, payload))) =
            (self.replicas.get(usize::from(peer)), parse_datagram(datagrams))
        {
            let mut buffer = DatagramBuffer::new(1);
            ClockMessage { time: self.now, timeline_id: TIMELINE_ID, ..ClockMessage::parse(payload).unwrap() }
                .encode_in_buffer(&mut buffer);
            self.push_datagrams(peer, &seal_buffer(buffer, replica, ACTUATOR));
        }
    }

    fn record_block(&mut self, _: ShardId, bytes: &[u8]) {
        for record in Block::parse(bytes).unwrap() {
            match record.unwrap() {
                Record::LateOutput { period, lateness, .. } => self.late_outputs.push((period, lateness)),
                Record::Frame { sample, .. } => self.frame_periods.push(sample.period),
                Record::Dropped { reason: DropReason::Malformed, count, .. } => self.malformed_count += count,
                _ => {}
            }
        }
    }

    fn save_certificate(&mut self, _: LoopId, _: &[u8]) -> bool {
        true
    }

    fn note_work(&mut self, work: Work) {
        let (total, count, duration) = match work {
            Work::Hashes(count) => (&mut self.hash_count, count, 130),
            Work::Messages(count) => (&mut self.message_count, count, 100),
            Work::Verify => (&mut self.verification_count, 1, 25_000),
            _ => return,
        };
        *total += count;
        self.now += count as Time * duration;
    }
}

/// Keeps the first setpoint that the sensor node passed to it in the latest period.
struct FeedbackReader(Arc<Mutex<f32>>);

impl SensorDevice for FeedbackReader {
    fn read_channels(&mut self, _: Period, applied: &[f32], _: &mut [f32]) -> bool {
        *self.0.lock().unwrap() = applied[0];
        true
    }
}

/// Runs a sensor node for 20 periods. In each it receives the reports of `get_report_periods`, whose setpoints equal
/// their periods. Returns the first setpoint that the device saw at each tick.
fn read_feedback(get_report_periods: impl Fn(Period) -> Vec<Period>) -> Vec<f32> {
    let (cluster, applied) = (create_cluster(1), Arc::new(Mutex::new(f32::NAN)));
    let (actuator, host) = (create_node(&cluster, ACTUATOR), &mut QueueHost::new(&cluster, SENSORS));
    let create_device = |_| Box::new(FeedbackReader(applied.clone())) as _;
    let worker =
        &mut *create_sensor_workers(create_node(&cluster, SENSORS), host.read_clock(), create_device).remove(0);
    let run_period = |period| {
        host.poll_until_idle(worker, TIMING.get_tick(period));
        for report_period in get_report_periods(period) {
            let (mut buffer, key) = (DatagramBuffer::new(1), (0, report_period, 0));
            Sample::encode_in_buffer(&mut buffer, Kind::Feedback, key, cluster.settings.setpoint_count, |values| {
                values.fill((report_period as f32).to_le_bytes())
            });
            host.push_datagrams(ACTUATOR, &seal_buffer(buffer, &actuator, SENSORS));
        }
        host.poll_until_idle(worker, TIMING.get_tick(period) + 500_000);
        *applied.lock().unwrap()
    };
    (FIRST_PERIOD..FIRST_PERIOD + 20).map(run_period).collect()
}

#[test]
fn an_older_or_future_report_does_not_replace_the_feedback() {
    let expected = read_feedback(|period| vec![period]);
    assert_eq!(expected[10], (FIRST_PERIOD + 9) as f32);
    for offset in [-900, -5, -1, 2, 1 << 30] {
        assert_eq!(read_feedback(|period| vec![period, period + offset]), expected, "offset={offset}");
    }
}

#[test]
fn a_repeated_or_delayed_report_does_not_stand_for_a_silent_actuator() {
    let safe_setpoint = read_feedback(|_| vec![])[0];
    let repeated = read_feedback(|_| vec![FIRST_PERIOD]);
    assert_eq!(repeated[1..5], [FIRST_PERIOD as f32; 4]);
    assert_eq!(repeated[5..], [safe_setpoint; 15]);
    assert_eq!(read_feedback(|period| vec![period - 100]), [safe_setpoint; 20]);
}

struct ApplicationCounter(Arc<Mutex<usize>>);

impl ActuatorDevice for ApplicationCounter {
    fn apply_setpoints(&mut self, _: Period, _: &[f32]) {
        *self.0.lock().unwrap() += 1;
    }

    fn signal_miss(&mut self, _: Period, _: &[f32]) {}
}

/// No program can read a clock and call a device in one indivisible step.
#[test]
fn an_application_that_a_stall_has_delayed_beyond_its_deadline_is_reported() {
    let mut late_count = 0;
    let cluster = create_cluster(1);
    let (replicas, setpoints) =
        ([0, 1, 2].map(|id| create_node(&cluster, id)), cluster.program.get_default_setpoints());
    for reading_count in 1..200 {
        let (host, applied_count) = (&mut QueueHost::new(&cluster, ACTUATOR), Arc::new(Mutex::new(0)));
        host.replicas = replicas.to_vec();
        let create_device = |_| Box::new(ApplicationCounter(applied_count.clone())) as _;
        let mut worker =
            create_actuator_workers(create_node(&cluster, ACTUATOR), host.read_clock(), create_device).remove(0);
        host.poll_until_idle(&mut *worker, host.now);
        host.push_quorum(FIRST_PERIOD, &setpoints);
        host.stall = Some((reading_count, applied_count.clone()));
        host.poll_until_idle(&mut *worker, TIMING.get_tick(FIRST_PERIOD));
        let is_late = host.stall.is_none() && *applied_count.lock().unwrap() > 0;
        let is_reported = matches!(host.late_outputs[..], [(FIRST_PERIOD, 0..2_000_000)]);
        assert_eq!(is_reported, is_late, "reading_count={reading_count}: {:?}", host.late_outputs);
        late_count += usize::from(is_late);
    }
    assert_eq!(late_count, 1);
}

#[derive(Debug, PartialEq)]
enum DeviceCall {
    /// With the deadline.
    Application(Period, Time, Vec<f32>),
    Miss(Period, Vec<f32>),
}

struct CallRecorder(Arc<Mutex<Vec<DeviceCall>>>);

impl ActuatorDevice for CallRecorder {
    fn apply_setpoints(&mut self, _: Period, _: &[f32]) {
        unreachable!("the node passes the deadline");
    }

    fn apply_setpoints_before(&mut self, period: Period, deadline: Time, setpoints: &[f32]) {
        self.0.lock().unwrap().push(DeviceCall::Application(period, deadline, setpoints.into()));
    }

    fn signal_miss(&mut self, period: Period, held_setpoints: &[f32]) {
        self.0.lock().unwrap().push(DeviceCall::Miss(period, held_setpoints.into()));
    }
}

/// Runs an inverter's new actuator node up to `last_period`, and returns the calls of its device.
fn list_device_calls(
    device_kind: DeviceKind,
    last_period: Period,
    find_agreed_setpoints: impl Fn(Period) -> Option<[f32; 4]>,
) -> Vec<DeviceCall> {
    let cluster = create_cluster(1);
    let (host, calls) = (&mut QueueHost::new(&cluster, ACTUATOR), Arc::new(Mutex::new(Vec::new())));
    host.replicas = [0, 1, 2].map(|id| create_node(&cluster, id)).into();
    let (node, create_device) =
        (Node { device_kind, ..create_node(&cluster, ACTUATOR) }, |_| Box::new(CallRecorder(calls.clone())) as _);
    let worker = &mut *create_actuator_workers(node, host.read_clock(), create_device).remove(0);
    for period in TIMING.get_period(host.now)..=last_period {
        host.poll_until_idle(worker, TIMING.get_tick(period));
        find_agreed_setpoints(period).into_iter().for_each(|setpoints| host.push_quorum(period, &setpoints));
        host.poll_until_idle(worker, TIMING.get_tick(period) + TIMING.period_ns / 2);
    }
    take(&mut calls.lock().unwrap())
}

#[test]
fn every_kind_of_new_actuator_node_leaves_its_device_alone_until_the_same_first_application() {
    let running = [500.0, 0.0, 1.0, 40.0];
    for device_kind in [DeviceKind::Real, DeviceKind::Simulated, DeviceKind::Testbed] {
        let calls =
            list_device_calls(device_kind, FIRST_PERIOD + 2, |period| (period <= FIRST_PERIOD).then_some(running));
        let expected_calls = [
            DeviceCall::Application(FIRST_PERIOD, TIMING.get_tick(FIRST_PERIOD + 1), running.into()),
            DeviceCall::Miss(FIRST_PERIOD + 1, vec![0.0, 0.0, 0.0, 100.0]),
        ];
        assert_eq!(calls, expected_calls, "{device_kind:?}");
    }
}

#[test]
fn a_new_actuator_node_without_replicas_holds_the_unknown_state_setpoints_after_1_s() {
    let period = FIRST_PERIOD - 8 + 1_000_000_000 / TIMING.period_ns;
    let expected_calls = [period - 1, period].map(|period| DeviceCall::Miss(period, UNKNOWN_STATE_SETPOINTS.into()));
    assert_eq!(list_device_calls(DeviceKind::Real, period + 1, |_| None), expected_calls);
}

#[test]
fn a_new_actuator_node_with_a_long_period_leaves_its_device_alone_for_12_periods() {
    let timing = Timing::new(200_000_000, 20_000_000);
    let cluster = Arc::new(create_timed_cluster(create_cluster(1).program.clone(), 1, timing));
    let (host, calls) = (&mut QueueHost::new(&cluster, ACTUATOR), Arc::new(Mutex::new(Vec::new())));
    let (started_at, create_device) = (host.now, |_| Box::new(CallRecorder(calls.clone())) as _);
    let worker =
        &mut *create_actuator_workers(create_node(&cluster, ACTUATOR), host.read_clock(), create_device).remove(0);
    let first_call_period = (0..20).find(|&period_count| {
        host.poll_until_idle(worker, started_at + timing.get_tick(period_count));
        !calls.lock().unwrap().is_empty()
    });
    assert!(matches!(first_call_period, Some(12 | 13)), "{first_call_period:?}");
}

#[test]
fn the_worker_that_releases_the_device_of_a_removed_loop_signals_a_miss() {
    let cluster = create_cluster(2);
    let (host, calls) = (&mut QueueHost::new(&cluster, ACTUATOR), Arc::new(Mutex::new(Vec::new())));
    let (node, create_device) = (create_node(&cluster, ACTUATOR), |_| Box::new(CallRecorder(calls.clone())) as _);
    let _workers = create_actuator_workers(node.clone(), host.read_clock(), create_device);
    let (program, mut shards, keys) = (cluster.program.clone(), cluster.shards.clone(), cluster.public_keys.clone());
    shards[0].masked_loops = [1].into();
    let masked = Cluster::new(cluster.id, program, TIMING, ExecutionMode::Eager, 8, shards, keys).unwrap();
    let successor = node.create_successor(&masked, &SecretKey([ACTUATOR as u8; 32]), 2).unwrap();
    let worker = &mut *create_actuator_workers(successor, host.read_clock(), create_device).remove(0);
    host.poll_until_idle(worker, TIMING.get_tick(FIRST_PERIOD));
    assert!(matches!(calls.lock().unwrap()[..], [DeviceCall::Miss(..)]));
}

#[test]
fn a_worker_signals_a_miss_to_the_devices_of_a_shard_that_is_removed_as_a_whole() {
    let Cluster { id, program, public_keys, .. } = Cluster::clone(&create_cluster(1));
    let shards = place_loops(4, 2, 1, &[0, 1, 2, 3], &vec![SENSORS; program.get_description().sources.len()], ACTUATOR);
    let [cluster, reduced] = [&shards[..], &shards[..1]].map(|shards| {
        Cluster::new(id, program.clone(), TIMING, ExecutionMode::Eager, 8, shards.into(), public_keys.clone()).unwrap()
    });
    let (cluster, calls) = (Arc::new(cluster), Arc::new(Mutex::new(Vec::new())));
    let (host, node) = (&mut QueueHost::new(&cluster, ACTUATOR), create_node(&cluster, ACTUATOR));
    let create_device = |_| Box::new(CallRecorder(calls.clone())) as _;
    let _workers = create_actuator_workers(node.clone(), host.read_clock(), create_device);
    let successor = node.create_successor(&reduced, &SecretKey([ACTUATOR as u8; 32]), 2).unwrap();
    let worker = &mut *create_actuator_workers(successor, host.read_clock(), create_device).remove(0);
    host.poll_until_idle(worker, TIMING.get_tick(FIRST_PERIOD));
    assert!(matches!(calls.lock().unwrap()[..], [DeviceCall::Miss(..), DeviceCall::Miss(..)]));
}

#[test]
fn an_actuator_serves_correct_replicas_before_the_flood_of_a_faulty_one() {
    const LOOP_COUNT: usize = 50;
    const PERIOD_COUNT: usize = 20;
    let cluster = create_cluster(LOOP_COUNT);
    let (replicas, setpoints) =
        ([0, 1, 2, 3].map(|id| create_node(&cluster, id)), cluster.program.get_default_setpoints());
    let sign_votes = |replica: &Node, epoch, period| {
        let (mut batch, mut buffer) = (BatchBuilder::default(), DatagramBuffer::new(8));
        for loop_id in 0..LOOP_COUNT as LoopId {
            batch.add_statement(|bytes| {
                OutputStatement::encode(loop_id, epoch, period, Default::default(), None, &setpoints, bytes)
            });
        }
        batch.sign_batch(Kind::Outputs, &replica.keyring, &mut buffer);
        buffer
    };
    // Replica 3 signs with its own key, or with a key that the actuator does not expect from it.
    for signer in [3, 2] {
        let (host, applied_count) = (&mut QueueHost::new(&cluster, ACTUATOR), Arc::new(Mutex::new(0)));
        let create_device = |_| Box::new(ApplicationCounter(applied_count.clone())) as _;
        let mut workers = create_actuator_workers(create_node(&cluster, ACTUATOR), host.read_clock(), create_device);
        host.replicas = replicas.to_vec();
        host.poll_until_idle(&mut *workers[0], host.now);
        for period in (FIRST_PERIOD..).take(PERIOD_COUNT) {
            for epoch in 2..40 {
                let buffer = sign_votes(&replicas[signer], epoch, period + 1);
                host.push_datagrams(3, &seal_buffer(buffer, &replicas[3], ACTUATOR));
            }
            for replica in &replicas[..2] {
                host.push_datagrams(replica.get_id(), &seal_buffer(sign_votes(replica, 1, period), replica, ACTUATOR));
            }
            (host.now, host.hash_count, host.verification_count) = (TIMING.get_tick(period), 0, 0);
            while *applied_count.lock().unwrap() < LOOP_COUNT * (period - FIRST_PERIOD + 1) as usize {
                assert_eq!(workers[0].poll(host), Poll::Busy, "signer={signer}, period={period}");
            }
            let QueueHost { hash_count, verification_count, .. } = *host;
            assert!((LOOP_COUNT..5 * LOOP_COUNT).contains(&hash_count), "signer={signer}, hash_count={hash_count}");
            assert!(verification_count <= 6, "signer={signer}, verification_count={verification_count}");
            while host.now < TIMING.get_tick(period + 1) - 100_000 && workers[0].poll(host) == Poll::Busy {}
        }
    }
}

/// Gives replica 0 of 50 loops, in each of 20 periods, the datagrams that `sender` writes in 10 calls of `fill_buffer`. Replica 1
/// sends a datagram after every other poll. Returns the most hashes and the most messages for which such a datagram waited.
fn flood_replica(sender: NodeId, fill_buffer: impl Fn(&Node, Period, &mut DatagramBuffer)) -> (usize, usize) {
    let cluster = create_cluster(50);
    let (sender, mut host) = (create_node(&cluster, sender), QueueHost::new(&cluster, 0));
    let worker = &mut *create_replica_workers(create_node(&cluster, 0), &mut host, |_| None).remove(0);
    let (mut empty, mut counts_max) = (DatagramBuffer::new(1), (0, 0));
    empty.push_datagram(Kind::Messages, &[]);
    let empty = seal_buffer(empty, &create_node(&cluster, 1), 0);
    for period in FIRST_PERIOD..FIRST_PERIOD + 20 {
        for _ in 0..10 {
            let mut buffer = DatagramBuffer::new(40);
            fill_buffer(&sender, period, &mut buffer);
            host.push_datagrams(sender.get_id(), &seal_buffer(buffer, &sender, 0));
        }
        host.now = TIMING.get_tick(period);
        while host.now < TIMING.get_tick(period + 1) - 200_000 && worker.poll(&mut host) == Poll::Busy {
            host.push_datagrams(1, &empty);
            while !host.queues[&1].is_empty() {
                worker.poll(&mut host);
            }
            counts_max =
                (counts_max.0.max(take(&mut host.hash_count)), counts_max.1.max(take(&mut host.message_count)));
        }
    }
    counts_max
}

#[test]
fn a_peer_waits_for_at_most_one_share_of_a_flood_of_checkpoints() {
    let (hash_count, _) = flood_replica(3, |sender, period, buffer| {
        let mut batch = BatchBuilder::default();
        (0..50).for_each(|loop_id| {
            batch.add_statement(|bytes| Checkpoint { loop_id, period, ..Default::default() }.encode(bytes))
        });
        batch.sign_batch(Kind::Checkpoints, &sender.keyring, buffer);
    });
    // A share of 50 us and a quantum of 20 us, in which the first batch's signature is verified.
    assert!((1..=(70_000 - 25_000) / 130).contains(&hash_count), "hash_count={hash_count}");
}

/// Only the first frame of a source and period is hashed, so the others cost little more than their datagrams.
#[test]
fn a_peer_waits_for_at_most_8_frames_per_source_of_a_flood() {
    [1, 4].into_iter().for_each(expect_short_wait_for_frames);
}

fn expect_short_wait_for_frames(copy_count: LoopId) {
    let (_, message_count) = flood_replica(SENSORS, |sender, period, buffer| {
        for (source, declared) in sender.cluster.program.get_description().sources.iter().enumerate() {
            for key in (0..copy_count * 50).map(|index| (index % 50, period, source)) {
                Sample::encode_in_buffer(buffer, Kind::Frames, key, declared.channel_indexes.len(), |_| ());
            }
        }
    });
    let usual_count = 50 * create_cluster(1).shards[0].devices[0].sources.len();
    assert!((usual_count..=8 * usual_count).contains(&message_count), "message_count={message_count}");
}

/// Returns replica 0 at the tick of `FIRST_PERIOD`, and its host.
fn start_replica(cluster: &Arc<Cluster>) -> (Box<dyn Worker>, QueueHost) {
    let mut host = QueueHost::new(cluster, 0);
    let mut worker = create_replica_workers(create_node(cluster, 0), &mut host, |_| None).remove(0);
    host.poll_until_idle(&mut *worker, TIMING.get_tick(FIRST_PERIOD));
    (worker, host)
}

#[test]
fn a_replica_drops_a_frame_for_a_loop_of_another_device() {
    let program = create_cluster(1).program.clone();
    let sources = &program.get_description().sources;
    let (source_count, reading_count) = (sources.len(), sources[0].channel_indexes.len());
    let devices = [(0..1, SENSORS, ACTUATOR), (1..2, 6, 7)]
        .map(|(loops, sensor, actuator)| Device::new(loops, vec![sensor; source_count], actuator));
    let shards = place_devices(&devices, SHARD_SIZE_MAX, 1, &[0, 1, 2, 3]);
    let keys = (0..8).map(|node_id| SecretKey([node_id; 32]).derive_public_key()).collect();
    let cluster = Arc::new(Cluster::new([1; 16], program, TIMING, ExecutionMode::Eager, 8, shards, keys).unwrap());
    let count_drops = |loop_id| {
        let ((mut worker, mut host), mut buffer) = (start_replica(&cluster), DatagramBuffer::new(1));
        Sample::encode_in_buffer(&mut buffer, Kind::Frames, (loop_id, FIRST_PERIOD, 0), reading_count, |values| {
            values.fill([0; 4])
        });
        host.push_datagrams(SENSORS, &seal_buffer(buffer, &create_node(&cluster, SENSORS), 0));
        host.poll_until_idle(&mut *worker, host.now);
        host.malformed_count
    };
    assert_eq!([0, 1].map(count_drops), [0, 1]);
}

#[test]
fn the_frames_of_a_sensor_node_that_knows_only_its_wall_clock_are_shifted() {
    let cluster = create_cluster(1);
    let reading_count = cluster.program.get_description().sources[0].channel_indexes.len();
    for shift_periods in [1, 500, -500] {
        let saved = SavedTimeline { shift: TIMING.get_tick(shift_periods), ..Default::default() };
        let node = Node { saved_timelines: Arc::new([(0, saved)].into()), ..create_node(&cluster, 0) };
        let (mut host, mut buffer) = (QueueHost::new(&cluster, 0), DatagramBuffer::new(1));
        let mut worker = create_replica_workers(node, &mut host, |_| None).remove(0);
        Sample::encode_in_buffer(&mut buffer, Kind::Frames, (0, FIRST_PERIOD, 0), reading_count, |values| {
            values.fill([0; 4])
        });
        host.push_datagrams(SENSORS, &seal_buffer(buffer, &create_node(&cluster, SENSORS), 0));
        host.poll_until_idle(&mut *worker, TIMING.get_tick(FIRST_PERIOD));
        assert_eq!(host.frame_periods, [FIRST_PERIOD + shift_periods]);
    }
}

/// Returns one coalesced read for replica 0, with one datagram for each of `periods`. Each costs one verification.
fn sign_checkpoint_batches(sender: &Node, periods: std::ops::Range<Period>) -> Vec<u8> {
    let mut buffer = DatagramBuffer::new(40);
    for period in periods {
        let mut batch = BatchBuilder::default();
        batch.add_statement(|bytes| Checkpoint { period, ..Default::default() }.encode(bytes));
        batch.sign_batch(Kind::Checkpoints, &sender.keyring, &mut buffer);
    }
    seal_buffer(buffer, sender, 0)
}

#[test]
fn a_replica_drops_a_delayed_datagram_that_is_dated_for_its_arrival() {
    let cluster = create_cluster(1);
    let verification_counts = [30, 45, 300].map(|delay_periods| {
        let ((mut worker, mut host), period) = (start_replica(&cluster), FIRST_PERIOD + delay_periods);
        let datagram = sign_checkpoint_batches(&create_node(&cluster, 3), period..period + 1);
        (FIRST_PERIOD..period).for_each(|period| host.poll_until_idle(&mut *worker, TIMING.get_tick(period)));
        host.push_datagrams(3, &datagram);
        host.poll_until_idle(&mut *worker, TIMING.get_tick(period));
        host.verification_count
    });
    assert_eq!(verification_counts, [1, 0, 0]);
}

/// A quantum of 20 us ends within the first verification.
#[test]
fn a_coalesced_read_is_served_in_quanta_and_loses_nothing() {
    let cluster = create_cluster(50);
    let (mut worker, mut host) = start_replica(&cluster);
    host.push_datagrams(3, &sign_checkpoint_batches(&create_node(&cluster, 3), 1..41));
    let mut verification_counts = Vec::new();
    while worker.poll(&mut host) == Poll::Busy {
        verification_counts.push(take(&mut host.verification_count));
    }
    verification_counts.retain(|&count| count > 0);
    assert_eq!(verification_counts, [1; 40]);
}

#[test]
fn a_silent_replica_cannot_save_up_its_share() {
    let cluster = create_cluster(50);
    let (mut worker, mut host) = start_replica(&cluster);
    for sender in [1, 2] {
        host.push_datagrams(sender, &sign_checkpoint_batches(&create_node(&cluster, sender), 1..11));
    }
    host.poll_until_idle(&mut *worker, host.now);
    assert_eq!(take(&mut host.verification_count), 20);
    host.push_datagrams(3, &sign_checkpoint_batches(&create_node(&cluster, 3), 1..11));
    worker.poll(&mut host);
    assert_eq!(host.verification_count, 1);
}

/// Replica 1 sends an empty datagram before each poll, so the worker is never idle.
#[test]
fn input_beyond_a_share_waits_for_an_idle_worker_or_the_next_period() {
    const DATAGRAM_COUNT: usize = 200;
    let cluster = create_cluster(50);
    let create_empty_datagram = |sender, kind| {
        let mut buffer = DatagramBuffer::new(1);
        buffer.push_datagram(kind, &[]);
        seal_buffer(buffer, &create_node(&cluster, sender), 0)
    };
    let (message, frame) = (create_empty_datagram(1, Kind::Messages), create_empty_datagram(SENSORS, Kind::Frames));
    for sender in [3, SENSORS] {
        let ((mut worker, mut host), node) = (start_replica(&cluster), create_node(&cluster, sender));
        // The first read grants a device the shares of all earlier periods, which end with this one.
        host.push_datagrams(1, &message);
        host.poll_until_idle(&mut *worker, host.now);
        for period in 0..DATAGRAM_COUNT as Period {
            let batch = (sender != SENSORS).then(|| sign_checkpoint_batches(&node, period..period + 1));
            host.push_datagrams(sender, batch.as_ref().unwrap_or(&frame));
        }
        let served_counts = [FIRST_PERIOD + 1, FIRST_PERIOD + 2].map(|period| {
            let queue_length = host.queues[&sender].len();
            host.now = TIMING.get_tick(period);
            for _ in 0..DATAGRAM_COUNT {
                host.push_datagrams(1, &message);
                worker.poll(&mut host);
            }
            if sender == SENSORS {
                queue_length - host.queues[&sender].len()
            } else {
                take(&mut host.verification_count)
            }
        });
        // The last datagram exceeds the share, which is 72 datagrams for these sensors, and 50 us for a replica.
        assert_eq!(served_counts, [if sender == SENSORS { 73 } else { 2 }; 2], "sender={sender}");
        host.poll_until_idle(&mut *worker, host.now);
        assert_eq!(host.queues[&sender].len(), 0, "sender={sender}");
    }
}

/// Gives an actuator node of 200 loops the two batches of each of `senders`, after `alter_payload`. Returns the verifications
/// and the applications.
fn deliver_batches(senders: &[NodeId], alter_payload: fn(&mut [u8])) -> (usize, usize) {
    let (cluster, applied_count) = (create_cluster(200), Arc::new(Mutex::new(0)));
    let (host, setpoints) = (&mut QueueHost::new(&cluster, ACTUATOR), cluster.program.get_default_setpoints());
    let create_device = |_| Box::new(ApplicationCounter(applied_count.clone())) as _;
    let mut workers = create_actuator_workers(create_node(&cluster, ACTUATOR), host.read_clock(), create_device);
    host.replicas = (0..4).map(|id| create_node(&cluster, id)).collect();
    host.poll_until_idle(&mut *workers[0], host.now);
    for replica in senders.iter().map(|&id| create_node(&cluster, id)) {
        let (mut batch, [mut signed, mut altered]) = (BatchBuilder::default(), [16; 2].map(DatagramBuffer::new));
        for loop_id in 0..200 {
            batch.add_statement(|bytes| {
                OutputStatement::encode(loop_id, 1, FIRST_PERIOD, Default::default(), None, &setpoints, bytes)
            });
        }
        batch.sign_batch(Kind::Outputs, &replica.keyring, &mut signed);
        for (kind, mut payload) in signed.get_payloads().map(|(kind, payload)| (kind, payload.to_vec())) {
            alter_payload(&mut payload);
            altered.push_datagram(kind, &payload);
        }
        host.push_datagrams(replica.get_id(), &seal_buffer(altered, &replica, ACTUATOR));
    }
    host.poll_until_idle(&mut *workers[0], TIMING.get_tick(FIRST_PERIOD));
    (host.verification_count, *applied_count.lock().unwrap())
}

/// A quantum ends within each verification. If that postponed the rest of the batch, the other replicas would be verified too.
#[test]
fn an_actuator_verifies_each_batch_of_only_two_replicas() {
    assert_eq!(deliver_batches(&[0, 1, 2, 3], |_| ()), (4, 200));
}

#[test]
fn datagrams_with_one_signature_and_different_roots_cost_one_verification() {
    let alter_first_setpoint = |payload: &mut [u8]| payload[2 + 29] ^= 1;
    assert_eq!(deliver_batches(&[2, 3], alter_first_setpoint), (4, 0));
}
