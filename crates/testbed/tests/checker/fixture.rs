//! A simulated run in memory, and ways to edit it.

use quorumloop_analysis::manifest::{Manifest, Setup};
use quorumloop_analysis::monitor::Monitor;
use quorumloop_analysis::report::{Check, Report, Violation};
use quorumloop_controller::Registry;
use quorumloop_engine::{Block, BlockWriter, Clock, Record};
use quorumloop_files::entry::Entry;
use quorumloop_files::recording::{decode_entries, encode_entry};
use quorumloop_scenario::Scenario;
use quorumloop_testbed::simulator::Simulator;
use quorumloop_wire::{Certificate, NodeId, Period, decode_floats};
use std::collections::BTreeSet;
use std::path::Path;
use std::sync::LazyLock;

pub const PERIOD_NS: i64 = 2_000_000;

/// The copies share their fingerprints. Computing one forks the process, which write-protects every thread's memory.
pub fn create_registry() -> Registry {
    static REGISTRY: LazyLock<Registry> = LazyLock::new(|| {
        let mut registry = Registry::default();
        quorumloop_inverter::register_controllers(&mut registry);
        registry
    });
    REGISTRY.clone()
}

/// Each of `faults` is the content of an inline TOML table.
pub fn format_scenario(duration_ms: u32, loop_count: u32, faults: &[&str]) -> String {
    let faults: String = faults.iter().map(|fault| format!("{{ {fault} }},")).collect();
    format!("duration_ms = {duration_ms}\nloop_count = {loop_count}\ncontroller = 'droop'\nfault = [{faults}]\n")
}

/// The node that recorded a block, and the block's period from time 0.
#[derive(Clone, Copy)]
pub struct Origin {
    pub node: NodeId,
    pub period: Period,
    pub clock: Clock,
}

/// What an actuator applied or held in a period, counted from time 0.
#[derive(Debug)]
pub struct Actuation {
    pub period: Period,
    pub is_applied: bool,
    pub setpoints: Vec<f32>,
}

#[derive(Clone)]
pub struct Trace {
    pub setup: Setup,
    pub first_period: Period,
    bytes: Vec<u8>,
    ignores_feedback: bool,
}

impl Trace {
    /// One loop with `faults`.
    pub fn simulate(duration_ms: u32, faults: &[&str]) -> Self {
        Self::simulate_text(&format_scenario(duration_ms, 1, faults))
    }

    pub fn simulate_text(text: &str) -> Self {
        let registry = create_registry();
        let simulator = Simulator::new(&Scenario::parse(text, "test", &registry).unwrap(), &registry).unwrap();
        let mut trace =
            Self { setup: simulator.setup.clone(), first_period: 0, bytes: Vec::new(), ignores_feedback: false };
        let result = simulator.run_to_end(&mut |entry| {
            if let Entry::Start { first_period } = entry {
                trace.first_period = first_period;
            }
            encode_entry(&entry, &mut trace.bytes);
            Ok(())
        });
        result.map(|()| trace).unwrap()
    }

    pub fn get_entries(&self) -> Vec<Entry<'_>> {
        let mut entries = Vec::new();
        let result = decode_entries(&self.bytes, |entry| {
            entries.push(entry);
            Ok(())
        });
        result.map(|()| entries).unwrap()
    }

    /// Returns the actuator's records from time 0 on.
    pub fn get_actuations(&self) -> Vec<Actuation> {
        let blocks = self.get_entries().into_iter().filter_map(|entry| match entry {
            Entry::Block { bytes, .. } => Block::parse(bytes).ok(),
            _ => None,
        });
        let actuations = blocks.flatten().filter_map(|record| {
            let (period, is_applied, setpoints) = match record.unwrap() {
                Record::Applied { period, setpoints, .. } => (period, true, setpoints),
                Record::Missed { first_period, setpoints, .. } => (first_period, false, setpoints),
                _ => return None,
            };
            let (period, setpoints) = (period - self.first_period, decode_floats(setpoints).collect());
            (period >= 0).then_some(Actuation { period, is_applied, setpoints })
        });
        actuations.collect()
    }

    pub fn replace_entries<'a>(&self, entries: impl IntoIterator<Item = Entry<'a>>) -> Self {
        let mut bytes = Vec::new();
        entries.into_iter().for_each(|entry| encode_entry(&entry, &mut bytes));
        Self { bytes, setup: self.setup.clone(), ..*self }
    }

    pub fn edit_manifest(&self, edit: impl FnOnce(&mut Manifest)) -> Self {
        let mut manifest = self.setup.manifest.clone();
        edit(&mut manifest);
        Self { setup: Setup::new(manifest, &create_registry()).unwrap(), ..self.clone() }
    }

    /// For a copy in which the actuator's records were edited. Its frames still hold the original feedback.
    pub fn ignore_feedback(self) -> Self {
        Self { ignores_feedback: true, ..self }
    }

    pub fn get_origin(&self, node: NodeId, bytes: &[u8]) -> Origin {
        let clock = Block::parse(bytes).unwrap().clock;
        let time = clock.monotonic + self.setup.manifest.monotonic_offset.unwrap();
        Origin { node, period: time / PERIOD_NS - self.first_period, clock }
    }

    /// `rewrite` writes what replaces each record.
    pub fn rewrite_records(&self, mut rewrite: impl FnMut(Origin, Record, &mut BlockWriter)) -> Self {
        let (mut output, mut writer) = (Vec::new(), BlockWriter::new(0));
        for entry in self.get_entries() {
            let Entry::Block { node, shard, bytes } = entry else {
                encode_entry(&entry, &mut output);
                continue;
            };
            let origin = self.get_origin(node, bytes);
            writer.start_block(origin.clock);
            Block::parse(bytes).unwrap().for_each(|record| rewrite(origin, record.unwrap(), &mut writer));
            if let Some(bytes) = writer.find_block() {
                encode_entry(&Entry::Block { node, shard, bytes }, &mut output);
            }
        }
        Self { bytes: output, setup: self.setup.clone(), ..*self }
    }

    pub fn edit_records(&self, mut edit: impl FnMut(Origin, &mut Record)) -> Self {
        self.rewrite_records(|origin, mut record, writer| {
            edit(origin, &mut record);
            writer.push_record(&record);
        })
    }

    pub fn remove_records(&self, mut is_removed: impl FnMut(Origin, &Record) -> bool) -> Self {
        self.rewrite_records(|origin, record, writer| {
            if !is_removed(origin, &record) {
                writer.push_record(&record);
            }
        })
    }

    pub fn run_monitor(&self, output_directory: Option<&Path>, thread_count: usize) -> anyhow::Result<Report> {
        let mut monitor = Monitor::new(&self.setup, output_directory, thread_count)?;
        decode_entries(&self.bytes, |entry| monitor.push_entry(entry))?;
        monitor.finish_report()
    }

    /// Returns the output directory of a run with these entries.
    pub fn write_directory(&self) -> tempfile::TempDir {
        let directory = tempfile::tempdir().unwrap();
        self.run_monitor(Some(directory.path()), 0).map(|_| directory).unwrap()
    }

    pub fn create_report(&self) -> Report {
        let mut report = self.run_monitor(None, 0).unwrap();
        let is_ignored = |violation: &mut Violation| self.ignores_feedback && violation.check == Check::StaleFeedback;
        report.violation_count -= report.violations.extract_if(.., is_ignored).count() as u64;
        assert_eq!(report.applied_count + report.missed_count, report.loop_period_count);
        report
    }

    /// Requires that every check ran and passed.
    #[track_caller]
    pub fn expect_clean(&self) -> Report {
        let report = self.create_report();
        let scenario = &self.setup.scenario.text;
        assert_eq!((report.violation_count, report.unverified_count), (0, 0), "{scenario}\n{report}");
        report
    }

    /// Requires that exactly the `expected` checks fail.
    #[track_caller]
    pub fn expect_violations(&self, expected: &[Check]) -> Report {
        let report = self.create_report();
        let actual: BTreeSet<_> = report.violations.iter().map(|violation| violation.check).collect();
        assert_eq!(actual, expected.iter().copied().collect(), "{:#?}", report.violations);
        report
    }
}

/// Returns a copy of `bytes` with one bit flipped in the byte at `index`. It is leaked so that a record can borrow it.
pub fn flip_bit(bytes: &[u8], index: usize) -> &'static [u8] {
    let mut bytes = bytes.to_vec();
    bytes[index] ^= 1;
    bytes.leak()
}

/// Returns a copy of `certificate` with a bit flipped in so many signatures that one fewer than a quorum stays valid.
pub fn flip_signatures(certificate: &[u8]) -> &'static [u8] {
    let (mut bytes, parsed) = (certificate.to_vec(), Certificate::parse(certificate).unwrap());
    for proof in parsed.proofs.into_iter().flatten().skip(parsed.checkpoint.get_quorum() - 1) {
        bytes[proof.signature.as_ptr().addr() - certificate.as_ptr().addr() + 16] ^= 1;
    }
    bytes.leak()
}
