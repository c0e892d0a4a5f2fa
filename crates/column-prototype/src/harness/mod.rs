//! Runs 4 replicas of either core over an in-memory network in virtual time, and checks what they decide.

mod checker;
mod faults;
mod replay;
mod replicas;
mod scenario;

pub use checker::Decisions;
pub use replay::Trace;
pub use scenario::{Core, Flood, Lie, Scenario, Sources};

use crate::settings::{PERIOD_NS, SOURCE_COUNT};
use crate::shard::{ACTUATOR, SENSOR};
use checker::Checker;
use fastrand::Rng;
use faults::Adversary;
use quorumloop_controller::{Plant, PlantSettings, Program, Registry};
use quorumloop_engine::{Block, Cluster, Record};
use quorumloop_wire::{
    DATAGRAM_SIZE_MAX, Header, Keyring, Kind, LoopId, NodeId, NonceSequence, Period, REPLICA_COUNT, Sample, ShardId,
    SignedBatch, Time, parse_datagram,
};
use replay::TracedPoll;
use replicas::{Ports, Replica, create_keyring, create_old_cluster};
use std::collections::BTreeMap;
use std::sync::Arc;

const FIRST_PERIOD: Period = 1 << 20;
/// The resolution of virtual time, and the shortest hop.
const STEP_NS: Time = 50_000;
/// As many as one receive call returns with segmentation offload.
const DATAGRAMS_PER_RECEPTION: usize = 44;
/// A flood arrives in the first half of a period, in parts.
const FLOOD_PART_COUNT: usize = 20;

/// One replica's totals over the measured periods.
#[derive(Clone, Debug, Default)]
pub struct Usage {
    /// To peers, with padding.
    pub sent_size: usize,
    pub send_count: usize,
    pub output_signature_count: usize,
    pub memory_size: usize,
}

pub struct Outcome {
    pub usages: [Usage; REPLICA_COUNT],
    /// By loop and period after the warm-up: when the second correct replica signed. `None` is a miss.
    pub latencies: Vec<Vec<Option<Time>>>,
    pub decisions: Decisions,
    pub certified_count: usize,
    pub trace: Trace,
}

/// The shard, the sender, the recipient and the datagrams.
type Transmission = (ShardId, NodeId, NodeId, Vec<u8>);

struct Simulation {
    scenario: Scenario,
    program: Program,
    cluster: Arc<Cluster>,
    keyrings: Vec<Keyring>,
    plants: Vec<Box<dyn Plant>>,
    /// Separate, so that the frames do not depend on the core.
    sensor_rng: Rng,
    network_rng: Rng,
    adversary: Adversary,
    checker: Checker,
    /// By arrival time.
    in_flight: BTreeMap<Time, Vec<Transmission>>,
    now: Time,
    /// Counted from the end of the warm-up.
    elapsed_periods: Period,
}

/// Panics if correct replicas disagree, or if the prototype decides a forged frame or computes a wrong state.
pub fn run_scenario(scenario: &Scenario) -> Outcome {
    let mut simulation = Simulation::new(scenario);
    let cluster = simulation.cluster.clone();
    let mut usages: [Usage; REPLICA_COUNT] = Default::default();
    let mut replicas = [0, 1, 2, 3].map(|node_id| {
        let (mut ports, mut replica) = (Ports::new(node_id, simulation.now, &cluster), None);
        let allocations = allocation_counter::measure(|| replica = Some(Replica::new(scenario, &cluster, &mut ports)));
        usages[usize::from(node_id)].memory_size = allocations.bytes_current as usize;
        ports.clear_effects();
        (replica.expect("the closure has run"), ports, 0)
    });
    let (end_period, mut polls) = (scenario.period_count + scenario.recovery_period_count, Vec::new());
    for elapsed_periods in -scenario.warmup_period_count..end_period {
        simulation.elapsed_periods = elapsed_periods;
        let is_measured = simulation.is_measured();
        simulation.adversary.stall_period = is_measured.then_some(elapsed_periods);
        simulation.send_frames();
        for step in 0..(PERIOD_NS / STEP_NS) as usize {
            if let Some(flood) = scenario.flood.filter(|_| is_measured) {
                simulation.send_flood(flood, step);
            }
            let (now, mut arrivals) = (simulation.now, Vec::new());
            for transmission in simulation.in_flight.remove(&now).unwrap_or_default() {
                arrivals.extend((transmission.2 == 0).then(|| transmission.clone()));
                let (_, ports, wake_at) = &mut replicas[usize::from(transmission.2)];
                ports.store_arrival(transmission);
                *wake_at = now;
            }
            for ((replica, ports, wake_at), usage) in replicas.iter_mut().zip(&mut usages) {
                if *wake_at <= now {
                    ports.now = now;
                    *wake_at = replica.poll_until_idle(ports);
                    if ports.node_id == 0 {
                        let output_hash = xxhash_rust::xxh3::xxh3_64(&ports.bytes);
                        polls.push(TracedPoll { now, arrivals: std::mem::take(&mut arrivals), output_hash });
                    }
                    let unmeasured = &mut Usage::default();
                    simulation.take_effects(ports, if is_measured { usage } else { unmeasured });
                }
            }
            if scenario.flood == Some(Flood::Signatures) && is_measured {
                simulation.send_invalid_signatures();
            }
            simulation.now += STEP_NS;
        }
    }
    let first_period = FIRST_PERIOD + scenario.warmup_period_count;
    let get_latencies =
        |index| (0..end_period).map(|offset| simulation.checker.find_latency(index, first_period + offset)).collect();
    let certified_count = match &replicas[0].0 {
        Replica::Columns { shard, .. } => shard.checkpoints.certified_count,
        Replica::Old(_) => 0,
    };
    let latencies = (0..scenario.loop_count).map(get_latencies).collect();
    let trace = Trace { scenario: *scenario, cluster, polls };
    Outcome { usages, latencies, decisions: simulation.checker.decisions, certified_count, trace }
}

impl Simulation {
    fn new(scenario: &Scenario) -> Self {
        let mut registry = Registry::default();
        quorumloop_inverter::register_controllers(&mut registry);
        let registration = registry.get("droop").expect("droop is registered");
        let cluster = create_old_cluster(&registration.program.with_demonstration(), scenario.loop_count);
        let create_plant = |loop_id| registration.create_plant(&PlantSettings { loop_id, seed: 1, noise_scale: 1.0 });
        Self {
            scenario: *scenario,
            program: cluster.program.clone(),
            cluster,
            keyrings: (0..=SENSOR).map(create_keyring).collect(),
            plants: (0..scenario.loop_count as LoopId).map(create_plant).collect(),
            sensor_rng: Rng::with_seed(scenario.seed),
            network_rng: Rng::with_seed(scenario.seed << 32),
            adversary: Adversary::new(scenario),
            checker: Checker::default(),
            in_flight: BTreeMap::new(),
            now: FIRST_PERIOD * PERIOD_NS,
            elapsed_periods: 0,
        }
    }

    fn is_measured(&self) -> bool {
        (0..self.scenario.period_count).contains(&self.elapsed_periods)
    }

    /// Seals the adversary's outbox, and sends it through the lossy network.
    fn send_outbox(&mut self, header: &Header, recipient: NodeId) {
        let Scenario { loss_percent, jitter, .. } = self.scenario;
        let is_disturbed = self.is_measured() && (loss_percent > 0 || jitter > 0);
        let (buffer, rng) = (self.adversary.outbox.finish_datagrams(), &mut self.network_rng);
        let key = self.keyrings[usize::from(header.sender)].get_outgoing_key(recipient);
        let datagrams = buffer.seal_datagrams(header, key, &mut NonceSequence::new(rng.u128(..)));
        for bytes in datagrams.chunks(DATAGRAM_SIZE_MAX * if is_disturbed { 1 } else { DATAGRAMS_PER_RECEPTION }) {
            // Mostly short delays, so that ballots also succeed in part.
            let delay = if is_disturbed { (jitter as f64 * rng.f64().powi(4)) as Time / STEP_NS * STEP_NS } else { 0 };
            if !is_disturbed || rng.u32(..100) >= loss_percent {
                let arrivals = self.in_flight.entry(self.now + STEP_NS + delay).or_default();
                arrivals.push((header.shard, header.sender, recipient, bytes.into()));
            }
        }
        buffer.clear();
    }

    /// The plants run open-loop, so both cores get the same frames.
    fn send_frames(&mut self) {
        let (program, cluster, period) = (self.program.clone(), self.cluster.clone(), self.now / PERIOD_NS);
        let (description, setpoints) = (program.get_description(), program.get_default_setpoints());
        let (mut channels, mut bytes) = (vec![0.0; description.channels.len()], Vec::new());
        let mut messages = vec![[const { Vec::new() }; REPLICA_COUNT]; cluster.shards.len()];
        for (index, plant) in self.plants.iter_mut().enumerate() {
            plant.advance(PERIOD_NS as f64 / 1e9, &setpoints);
            plant.sample(&mut channels);
            let (loop_id, is_faulty) = (index as LoopId, self.elapsed_periods >= 0);
            let sources = if is_faulty { (self.scenario.get_sources)(index) } else { Sources::Consistent };
            let liar = (self.scenario.find_liar)(index).filter(|_| is_faulty);
            let is_random = matches!(sources, Sources::Random | Sources::Lossy) && self.sensor_rng.bool();
            let shard =
                cluster.find_shard(loop_id).filter(|_| self.scenario.core == Core::Old).map_or(0, |shard| shard.id);
            for (replica, source) in
                (0..REPLICA_COUNT).flat_map(|replica| (0..SOURCE_COUNT).map(move |source| (replica, source)))
            {
                let variant = match sources {
                    _ if liar == Some(replica) && self.scenario.lie == Lie::Quiet => 8,
                    Sources::Divergent => replica as u8,
                    _ if is_random => match self.sensor_rng.u8(..8) {
                        0 if sources == Sources::Lossy => continue,
                        number => u8::from(number < 3),
                    },
                    _ => 0,
                };
                bytes.clear();
                bytes.extend(
                    description.sources[source].channel_indexes.iter().flat_map(|&index| channels[index].to_le_bytes()),
                );
                bytes[0] ^= variant;
                let (sample, mut message) = (Sample { loop_id, period, source, values: &bytes }, Vec::new());
                if liar != Some(replica) && self.scenario.core == Core::Columns {
                    self.checker.note_frame(&sample);
                }
                sample.encode(&mut message);
                messages[usize::from(shard)][replica].push(message);
            }
        }
        for (shard, messages) in (0..).zip(messages) {
            for (recipient, messages) in (0..).zip(messages) {
                let buffer = self.adversary.outbox.finish_datagrams();
                messages.iter().for_each(|message| buffer.push_message(Kind::Frames, message));
                let header = Header { sender: SENSOR, shard, fingerprint: cluster.fingerprint, ..Header::default() };
                self.send_outbox(&Header { caused_at: self.now, ..header }, recipient);
            }
        }
    }

    fn send_flood(&mut self, flood: Flood, step: usize) {
        for recipient in (0..3).filter(|_| step < FLOOD_PART_COUNT && flood != Flood::Signatures) {
            self.adversary.write_flood(flood, self.now / PERIOD_NS, FLOOD_PART_COUNT);
            self.send_outbox(&Header { sender: 3, ..Header::default() }, recipient);
        }
    }

    /// The signatures arrive together with the valid ones, and replica 3's link is read first.
    fn send_invalid_signatures(&mut self) {
        let Some(payload) = self.adversary.checkpoints.take() else { return };
        for recipient in 0..3 {
            self.adversary.write_invalid_signatures(&payload);
            self.send_outbox(&Header { sender: 3, ..Header::default() }, recipient);
        }
    }

    fn take_effects(&mut self, ports: &mut Ports, usage: &mut Usage) {
        let (sender, find_liar) = (usize::from(ports.node_id), self.scenario.find_liar);
        let is_faulty = self.elapsed_periods >= 0;
        let is_correct = |loop_index| !is_faulty || find_liar(loop_index) != Some(sender);
        for decision in ports.decisions.drain(..).filter(|decision| find_liar(decision.0 as usize) != Some(sender)) {
            self.checker.check_decision(&self.program, decision);
        }
        for range in ports.old_records.drain(..) {
            for record in Block::parse(&ports.bytes[range]).expect("the block is valid") {
                if let Ok(Record::Decision(decision)) = record
                    && is_correct(decision.loop_id as usize)
                {
                    let frames = *decision.frames.first_chunk().expect("a value has at least SOURCE_COUNT frames");
                    assert_eq!(
                        *self.checker.decisions.entry((decision.loop_id, decision.period)).or_insert(frames),
                        frames
                    );
                }
            }
        }
        for (shard, recipient, range) in ports.sends.drain(..) {
            usage.send_count += 1;
            usage.sent_size += if recipient == ACTUATOR { 0 } else { range.len() };
            let mut last_header = None;
            for datagram in ports.bytes[range].chunks(DATAGRAM_SIZE_MAX) {
                let (header, kind, payload) = parse_datagram(datagram).expect("a replica sends valid datagrams");
                last_header = Some(Header { shard, ..header }).filter(|_| recipient != ACTUATOR);
                match kind {
                    Kind::Outputs => {
                        let batch = SignedBatch::parse(payload).expect("a replica sends valid batches");
                        usage.output_signature_count += usize::from(batch.proof.first_index == 0);
                        self.checker.check_outputs(sender, self.now, &batch, is_correct);
                    }
                    _ if recipient == ACTUATOR => {}
                    Kind::Messages if is_faulty => match self.scenario.core {
                        Core::Old => self.adversary.rewrite_old_messages(sender, payload),
                        Core::Columns => self.adversary.rewrite_messages(sender, recipient.into(), payload),
                    },
                    _ => {
                        if kind == Kind::Checkpoints && sender == 0 {
                            self.adversary.checkpoints.get_or_insert_with(|| payload.into());
                        }
                        self.adversary.outbox.finish_datagrams().push_datagram(kind, payload);
                    }
                }
            }
            if let Some(header) = last_header {
                self.send_outbox(&header, recipient);
            }
        }
        ports.clear_effects();
    }
}
