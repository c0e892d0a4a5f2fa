//! Simulates a scenario and answers questions about it. Periods and times count from time 0.

use quorumloop_analysis::report::{MissCause, Report};
use quorumloop_controller::{Plant, Registry};
use quorumloop_engine::{Block, Decision, Record};
use quorumloop_files::entry::Entry;
use quorumloop_scenario::{ACTUATOR_NODE, Scenario, get_replica_node};
use quorumloop_testbed::simulator::{Delivery, Probe, Simulator};
use quorumloop_wire::{
    Body, Certificate, DATAGRAM_SIZE_MAX, Header, Input, Kind, LoopId, Message, MessageGroup, NodeId, Period, Time,
    decode_floats, parse_datagram,
};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::LazyLock;

pub const PERIOD_NS: Time = 2_000_000;
pub const REJOIN_PERIODS_MAX: Period = 50;
pub const RECOVERY_PERIODS_MAX: Period = 250;

/// The copies share their fingerprints. Computing one forks the process, which write-protects every thread's memory.
pub fn create_registry() -> Registry {
    static REGISTRY: LazyLock<Registry> = LazyLock::new(|| {
        let mut registry = Registry::default();
        quorumloop_inverter::register_controllers(&mut registry);
        registry
    });
    REGISTRY.clone()
}

/// `keys` are top-level keys, separated by `;`, and each of `faults` is the content of an inline table. The defaults
/// are one `droop` loop and 2 workers.
pub fn format_scenario(keys: &str, faults: &[impl AsRef<str>]) -> String {
    let pairs = "loop_count = 1; controller = 'droop'; worker_count = 2".split(';').chain(keys.split(';'));
    let pairs: BTreeMap<_, _> = pairs.map(|pair| pair.trim().split_once(" = ").unwrap()).collect();
    let keys: String = pairs.iter().map(|(key, value)| format!("{key} = {value}\n")).collect();
    let faults: String = faults.iter().map(|fault| format!("  {{ {} }},\n", fault.as_ref())).collect();
    format!("{keys}fault = [\n{faults}]\n")
}

pub struct Run {
    pub report: Report,
    /// Empty unless the run came from [`Run::simulate_with_probe`].
    pub probe: Probe,
    pub blocks: Vec<(NodeId, Vec<u8>)>,
    /// The absolute period of time 0.
    pub first_period: Period,
    monotonic_offset: Time,
    text: String,
}

impl Run {
    /// Takes the arguments of [`format_scenario`]. Requires that every check of the promises ran and passed.
    #[track_caller]
    pub fn simulate(keys: &str, faults: &[impl AsRef<str>]) -> Self {
        Self::simulate_text(format_scenario(keys, faults), false, |_| ())
    }

    #[track_caller]
    pub fn simulate_with_probe(keys: &str, faults: &[impl AsRef<str>]) -> Self {
        Self::simulate_configured(keys, faults, |_| ())
    }

    /// As [`Self::simulate_with_probe`], after `configure` has changed the simulator.
    #[track_caller]
    pub fn simulate_configured(keys: &str, faults: &[impl AsRef<str>], configure: impl FnOnce(&mut Simulator)) -> Self {
        Self::simulate_text(format_scenario(keys, faults), true, configure)
    }

    #[track_caller]
    fn simulate_text(text: String, has_probe: bool, configure: impl FnOnce(&mut Simulator)) -> Self {
        Self::simulate_with_registry(&create_registry(), text, has_probe, configure)
    }

    #[track_caller]
    pub fn simulate_with_registry(
        registry: &Registry,
        text: String,
        has_probe: bool,
        configure: impl FnOnce(&mut Simulator),
    ) -> Self {
        let run = Self::simulate_unchecked(registry, text, has_probe, configure);
        let Report { violation_count, unverified_count, is_complete, .. } = run.report;
        assert_eq!((violation_count, unverified_count, is_complete), (0, 0, true), "{run}");
        run
    }

    pub fn simulate_unchecked(
        registry: &Registry,
        text: String,
        has_probe: bool,
        configure: impl FnOnce(&mut Simulator),
    ) -> Self {
        let mut simulator = Simulator::new(&Scenario::parse(&text, "test", registry).unwrap(), registry).unwrap();
        configure(&mut simulator);
        let monotonic_offset = simulator.setup.manifest.monotonic_offset.unwrap();
        let (mut probe, mut blocks, mut first_period) = (Probe::default(), Vec::new(), 0);
        let report = simulator.run_and_check(has_probe.then_some(&mut probe), |entry| match *entry {
            Entry::Block { node, bytes, .. } => blocks.push((node, bytes.to_vec())),
            Entry::Start { first_period: period } => first_period = period,
            _ => {}
        });
        Self { report: report.unwrap(), probe, blocks, first_period, monotonic_offset, text }
    }

    #[track_caller]
    pub fn expect_no_miss(self) -> Self {
        assert_eq!(self.report.missed_count, 0, "{self}");
        self
    }

    /// Requires misses under `cause`, none outside `periods`, and that the run goes on after those.
    #[track_caller]
    pub fn expect_misses(self, cause: MissCause, periods: Range<Period>) -> Self {
        assert!(self.report.miss_causes.contains_key(&cause), "expected misses under {cause:?}\n{self}");
        assert!(self.report.period_count > periods.end, "{self}");
        let outside = self.report.missed_periods.iter().find(|missed| !periods.contains(&missed.period));
        assert_eq!(outside, None, "expected misses only in {periods:?}\n{self}");
        self
    }

    /// The records of `node` from time 0 on, each with the true period in which it was made.
    pub fn get_records(&self, node: NodeId) -> impl Iterator<Item = (Period, Record<'_>)> {
        let blocks =
            self.blocks.iter().filter(move |block| block.0 == node).map(|(_, bytes)| Block::parse(bytes).unwrap());
        let records = blocks.flat_map(|block| {
            let period = (block.clock.monotonic + self.monotonic_offset) / PERIOD_NS - self.first_period;
            block.map(move |record| (period, record.unwrap()))
        });
        records.filter(|(period, _)| *period >= 0)
    }

    /// The wall clock of `node` minus true time, in each of its blocks.
    pub fn get_clock_offsets(&self, node: NodeId) -> impl Iterator<Item = Time> {
        let blocks = self.blocks.iter().filter(move |block| block.0 == node);
        let blocks = blocks.map(|block| Block::parse(&block.1).unwrap());
        blocks.map(|block| block.clock.get_offset() - block.shift - self.monotonic_offset)
    }

    pub fn get_decisions(&self, replica: usize) -> impl Iterator<Item = (Period, Decision<'_>)> {
        self.get_records(get_replica_node(replica)).filter_map(|(period, record)| match record {
            Record::Decision(decision) => Some((period, decision)),
            _ => None,
        })
    }

    /// The true periods in which `replica` signed an output of the loop.
    pub fn get_output_periods(&self, replica: usize, loop_id: LoopId) -> impl Iterator<Item = Period> {
        self.get_decisions(replica)
            .filter(move |(_, decision)| decision.is_output && decision.loop_id == loop_id)
            .map(|(period, _)| period)
    }

    /// Requires that `replica` signs nothing during `absence`, and for every loop within 50 periods of its end.
    #[track_caller]
    pub fn expect_rejoin(&self, replica: usize, absence: Range<Period>) {
        for loop_id in 0..self.report.loop_count as LoopId {
            let period = self.get_output_periods(replica, loop_id).find(|&period| period >= absence.start);
            let expected = absence.end..=absence.end + REJOIN_PERIODS_MAX;
            assert!(
                period.is_some_and(|period| expected.contains(&period)),
                "loop {loop_id} signed next in {period:?}\n{self}"
            );
        }
    }

    /// The period of each checkpoint that `replica` installed in or after `first_period`.
    pub fn get_installed_periods(&self, replica: usize, first_period: Period) -> Vec<Period> {
        let records = self.get_records(get_replica_node(replica)).filter(|(period, _)| *period >= first_period);
        let certificates = records.filter_map(|(_, record)| match record {
            Record::Installed { certificate } => Some(Certificate::parse(certificate).unwrap()),
            _ => None,
        });
        certificates.map(|certificate| certificate.checkpoint.period - self.first_period).collect()
    }

    /// What the actuator of the loop applied, by period.
    pub fn get_setpoints(&self, expected_loop: LoopId) -> BTreeMap<Period, Vec<f32>> {
        let applications = self.get_records(ACTUATOR_NODE).filter_map(|(_, record)| match record {
            Record::Applied { loop_id, period, setpoints, .. } if loop_id == expected_loop => {
                Some((period - self.first_period, decode_floats(setpoints).collect()))
            }
            _ => None,
        });
        applications.collect()
    }

    pub fn count_drops(&self, reason: &str) -> u64 {
        self.report.dropped.get(reason).copied().unwrap_or(0)
    }

    pub fn get_datagrams(&self, sender: NodeId) -> impl Iterator<Item = (&Delivery, Header, Kind, &[u8])> {
        self.probe.deliveries.iter().filter(move |delivery| delivery.sender == sender).flat_map(|delivery| {
            let datagrams =
                delivery.datagrams.chunks(DATAGRAM_SIZE_MAX).filter_map(|datagram| parse_datagram(datagram).ok());
            datagrams.map(move |(header, kind, payload)| (delivery, header, kind, payload))
        })
    }

    /// The agreement messages that `replica` got through to its peers.
    pub fn get_messages(&self, replica: usize) -> impl Iterator<Item = (&Delivery, Message<'_>)> {
        let datagrams = self.get_datagrams(get_replica_node(replica)).filter(|&(_, _, kind, _)| kind == Kind::Messages);
        datagrams.flat_map(|(delivery, _, _, payload)| {
            let messages = MessageGroup::decode_all(payload).flat_map(MessageGroup::get_messages);
            messages.map(move |message| (delivery, message))
        })
    }

    /// The observations of `replica` whose readings reached the same peer.
    pub fn get_observed_inputs(&self, replica: usize) -> Vec<(LoopId, Input<'_>)> {
        let (mut observations, mut inputs) = (BTreeSet::new(), Vec::new());
        for (delivery, Message { loop_id, slot, body }) in self.get_messages(replica) {
            match body {
                Body::Prepare(0, value) => _ = observations.insert((delivery.recipient, loop_id, slot, value)),
                Body::Readings(input)
                    if observations.contains(&(delivery.recipient, loop_id, slot, input.compute_value())) =>
                {
                    inputs.push((loop_id, input))
                }
                _ => {}
            }
        }
        inputs
    }

    /// The time from each datagram's cause to its arrival.
    pub fn get_hop_times(&self, sender: NodeId) -> impl Iterator<Item = Time> {
        let origin = self.first_period * PERIOD_NS;
        let datagrams = self.get_datagrams(sender).filter(|&(_, _, kind, _)| kind != Kind::Feedback);
        datagrams.map(move |(delivery, header, kind, payload)| {
            let caused_at = if kind == Kind::Clock {
                quorumloop_wire::ClockMessage::parse(payload).unwrap().time
            } else {
                header.caused_at
            };
            origin + delivery.arrived_at - caused_at
        })
    }
}

impl std::fmt::Display for Run {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{}\n{}", self.text, self.report)
    }
}

pub const NO_FAULT: &[&str] = &[];

/// Every channel reads the number of calls of `advance`.
pub struct CountingPlant(pub f32);

impl Plant for CountingPlant {
    fn advance(&mut self, _elapsed_s: f64, _applied: &[f32]) {
        self.0 += 1.0;
    }

    fn sample(&mut self, channels: &mut [f32]) {
        channels.fill(self.0);
    }

    fn start_event(&mut self, _kind: &str) {}
}
