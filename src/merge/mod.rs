//! Merges the recordings of a deployment's nodes into one, which `check`, `export` and `replay` read like a run's.

mod generations;
mod incidents;
mod part;
mod source;
mod split;

pub use part::Part;
pub use split::{list_damaged_segments, split_recordings};

use anyhow::{Context, Result, bail, ensure};
use quorumloop_analysis::manifest::{self, DamagedSegment, Deployment, Driver, Manifest};
use quorumloop_configuration::{Configuration, NodeConfiguration, NodeKind};
use quorumloop_engine::{Block, Record};
use quorumloop_files::entry::{Entry, ProcessChange, Usage};
use quorumloop_files::recording::{self, RecordingWriter, decode_entries};
use quorumloop_recorder::{IncidentFile, ProgramFile, get_cold_start_duration_max};
use quorumloop_scenario::Scenario;
use quorumloop_wire::{NodeId, Period, ShardId, Time};
use source::{Source, TimedEntry};
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::fs::File;
use std::path::{Path, PathBuf};

const SECOND: Time = 1_000_000_000;
/// The keys that mean the same in a configuration and in a scenario.
const SCENARIO_KEYS: [&str; 6] =
    ["controller", "period_us", "delay_bound_us", "candidate_limit", "early_votes", "ride_through"];

/// The error of a part whose recordings cannot be checked, because the nodes never controlled a loop together.
#[derive(Debug, thiserror::Error)]
#[error("the recordings share no time in which an actuator node applied setpoints")]
pub struct NothingApplied;

#[derive(Debug, thiserror::Error)]
#[error("the start is too long to be left out")]
struct LongColdStart;

/// Two copies of a recording would distort the report without any sign of the cause.
fn check_for_copies(recordings: &[Vec<PathBuf>], sources: &mut [Source]) -> Result<()> {
    let mut paths = BTreeMap::new();
    for (segments, source) in recordings.iter().zip(sources) {
        if let Some(first) = source.peek_entry()
            && let Some(other) = paths.insert((first.node, first.time), &segments[0])
        {
            bail!("{} and {} are copies of one recording: remove one", other.display(), segments[0].display());
        }
    }
    Ok(())
}

struct Merger<'a> {
    configuration: &'a Configuration,
    /// Those of all generations.
    nodes: &'a BTreeMap<NodeId, NodeConfiguration>,
    shard_ids: BTreeSet<ShardId>,
    writer: RecordingWriter,
    /// Earlier blocks are dropped, because some node has deleted its records of that time.
    start_time: Time,
    first_period: Option<Period>,
    last_actuator_period: Period,
    last_period: Period,
    /// The nodes are starting, so the periods before the first application are not checked.
    is_cold_start: bool,
    first_block_time: Option<Time>,
    has_application: bool,
    is_former_timeline: bool,
    /// On a former timeline: the processes that have no block on it yet. They may have started on the new one.
    creation_times: BTreeMap<NodeId, Time>,
}

impl Merger<'_> {
    /// Clocks differ between hosts, so a shift by a period keeps frames before decisions and those before applications.
    fn get_order(&self, entry: &TimedEntry) -> Result<Time> {
        let node = self.nodes.get(&entry.node);
        let shift = match node.with_context(|| format!("the configuration has no node {}", entry.node))?.kind {
            NodeKind::Sensor => -1,
            NodeKind::Replica => 0,
            NodeKind::Actuator => 1,
        };
        Ok(entry.time + shift * self.configuration.cluster.settings.timing.period_ns)
    }

    /// Time 0 comes shortly after the first block, or the first application of a cold start, so that it follows every block that is already written.
    fn write_entry(&mut self, entry: Entry) -> Result<()> {
        // The first segment of a generation can have the last blocks of a shard that it stops.
        if matches!(entry, Entry::Block { shard, .. } | Entry::Lost { shard, .. } if !self.shard_ids.contains(&shard)) {
            return Ok(());
        }
        if let Entry::Block { node, bytes, .. } = entry {
            let mut block = Block::parse(bytes)?;
            let period = self.configuration.cluster.settings.timing.get_period(block.clock.now);
            if block.clock.now < self.start_time {
                return Ok(());
            }
            if self.nodes[&node].kind == NodeKind::Actuator {
                self.last_actuator_period =
                    if self.is_former_timeline { period.max(self.last_actuator_period) } else { period };
                self.has_application =
                    self.has_application || block.any(|record| matches!(record, Ok(Record::Applied { .. })));
            }
            self.last_period = period;
            let duration_max = get_cold_start_duration_max(self.configuration);
            let duration = block.clock.now.saturating_sub(*self.first_block_time.get_or_insert(block.clock.now));
            ensure!(!self.is_cold_start || self.first_period.is_some() || duration <= duration_max, LongColdStart);
            if self.first_period.is_none() && (self.has_application || !self.is_cold_start) {
                self.writer.push_entry(&Entry::Start { first_period: *self.first_period.insert(period + 4) })?;
            }
        }
        match entry {
            Entry::Process { node, change: ProcessChange::Created, at } if self.is_former_timeline => {
                self.creation_times.insert(node, at);
                return Ok(());
            }
            Entry::Block { node, .. } if let Some(at) = self.creation_times.remove(&node) => {
                self.writer.push_entry(&Entry::Process { node, change: ProcessChange::Created, at })?
            }
            _ => {}
        }
        self.writer.push_entry(&entry)
    }

    /// Ends with the last entry of the first `leading_count` sources.
    fn merge_sources(&mut self, sources: &mut [Source], leading_count: usize) -> Result<()> {
        let mut heads = BinaryHeap::new();
        let mut advanced: Vec<_> = (0..sources.len()).collect();
        loop {
            for index in advanced.drain(..) {
                heads.extend(
                    sources[index]
                        .peek_entry()
                        .map(|entry| self.get_order(entry))
                        .transpose()?
                        .map(|order| Reverse((order, index))),
                );
            }
            if !heads.iter().any(|&Reverse((_, index))| index < leading_count) {
                return Ok(());
            }
            let Reverse((_, index)) = heads.pop().expect("a source has a head");
            let entry = sources[index].take_entry().expect("the source has a head");
            decode_entries(&entry.bytes, |entry| self.write_entry(entry))?;
            advanced.push(index);
        }
    }
}

/// Writes `manifest.json` and `recording.bin`. They cover the time from when every recording has started until the
/// last record of an actuator node, or of any node if the actuator nodes end early. `Killed` and `Resumed` entries enclose each time for which a node has no records.
///
/// Files of those names are replaced only once both new ones are complete.
pub fn merge_part(part: &Part, output_directory: &Path) -> Result<()> {
    let describe_failure = || format!("cannot write in {}", output_directory.display());
    let staging =
        tempfile::Builder::new().prefix(".merge").tempdir_in(output_directory).with_context(describe_failure)?;
    match write_merged_files(part, staging.path(), true) {
        Err(error) if error.is::<LongColdStart>() || error.is::<NothingApplied>() && !part.needs_application => {
            write_merged_files(part, staging.path(), false)?
        }
        result => result?,
    }
    let move_file = |name| std::fs::rename(staging.path().join(name), output_directory.join(name));
    let names = [recording::FILE_NAME, manifest::FILE_NAME];
    (names.iter().try_for_each(|name| File::open(staging.path().join(name))?.sync_all()))
        .and_then(|()| names.into_iter().try_for_each(move_file))
        .with_context(describe_failure)
}

fn write_merged_files(part: &Part, output_directory: &Path, skips_cold_start: bool) -> Result<()> {
    let Part { configuration, generations, segments, device_segments, .. } = part;
    let (nodes, (keys, deployment)) = (generations.get_nodes(), generations.describe_deployment());
    let recordings: &Vec<_> = &segments.values().chain(device_segments.values()).cloned().collect();
    let mut sources: Vec<_> = recordings.iter().cloned().map(Source::new).collect();
    check_for_copies(recordings, &mut sources)?;
    let mut truncated = BTreeMap::new();
    for (source, segments) in sources.iter_mut().zip(recordings) {
        let incidents = IncidentFile::read_from(&segments[0])?.zip(part.incident.as_ref());
        // The first segment of a new timeline can start with the last blocks of the former one, which are after the incident.
        if let Some((saved, incident)) = &incidents
            && saved.is_on_timeline()
        {
            let end_s = saved.interval_s.end.max(incident.interval_s.end);
            while source.peek_entry().is_some_and(|first| !first.is_creation && first.time / SECOND > end_s) {
                source.take_entry();
            }
        }
        // A node that saved less than the actuator nodes must not cut off the incident.
        if incidents.is_some_and(|(saved, incident)| saved.interval_s.start > incident.interval_s.start) {
            source.resume_at_start();
        } else {
            truncated
                .extend(source.peek_entry().filter(|first| !first.is_creation).map(|first| (first.node, first.time)));
        }
    }
    // The recording of a device with another build of the controller also spans other parts.
    let part_start_time = if device_segments.is_empty() && !part.is_former_timeline { 0 } else { part.start_time };
    let start_time = truncated.values().copied().fold(part_start_time, Time::max);
    let writer = RecordingWriter::create(output_directory, u64::MAX >> 20)?;
    let count_running =
        |kind| nodes.values().filter(|node| node.kind == kind && truncated.contains_key(&node.id)).count();
    let is_cold_start =
        skips_cold_start && count_running(NodeKind::Actuator) == 0 && count_running(NodeKind::Replica) < 2;
    let (first_period, last_actuator_period, last_period, has_application) = Default::default();
    let mut merger = Merger {
        configuration,
        nodes,
        shard_ids: deployment.shards.iter().map(|shard| shard.id).collect(),
        writer,
        start_time,
        first_period,
        last_actuator_period,
        last_period,
        is_cold_start,
        first_block_time: None,
        is_former_timeline: part.is_former_timeline,
        creation_times: BTreeMap::new(),
        has_application,
    };
    for node in nodes.values().filter(|node| !truncated.contains_key(&node.id)) {
        merger.write_entry(Entry::Process { node: node.id, change: ProcessChange::Killed, at: 0 })?;
    }
    merger.merge_sources(&mut sources, segments.len())?;
    merger.write_entry(Entry::End(Usage::default()))?;
    merger.writer.flush_chunk()?;

    // The nodes end one incident at slightly different times, and a replica takes seconds longer to stop than an actuator node.
    let tolerance = if sources.iter().all(|source| source.has_orderly_stop) { 5 * SECOND } else { SECOND };
    let timing = configuration.cluster.settings.timing;
    let incident_end =
        part.incident.as_ref().map_or(Time::MAX, |incident| incident.interval_s.end.saturating_mul(SECOND));
    let last_period = merger.last_period.min(timing.get_period(incident_end));
    let has_actuator_ended = last_period > merger.last_actuator_period + 1 + timing.get_period(tolerance);
    let end_period = if has_actuator_ended { last_period } else { merger.last_actuator_period };
    let period_count = merger.first_period.map_or(0, |first_period| end_period - first_period);
    let has_evidence = merger.last_actuator_period > 0 || recordings.len() > 1;
    ensure!(
        period_count > 0 && if part.needs_application { merger.has_application } else { has_evidence },
        NothingApplied
    );
    let loop_count = deployment.shards.iter().map(|shard| shard.loops.len()).sum();
    let scenario = format_scenario(configuration, loop_count, period_count)?;
    let scenario = Scenario::parse_recorded(&scenario, &configuration.registration)?;
    let (mut programs, mut damaged_programs) = (generations.list_configured_programs(), Vec::new());
    for segment in recordings.iter().flatten() {
        match ProgramFile::read_from(segment) {
            Ok(file) => programs.extend(file.programs),
            Err(error) => damaged_programs.push(DamagedSegment { description: format!("{error:#}"), is_corrupt: true }),
        }
    }
    let deployment = Deployment {
        incident: part.describe_incident(),
        damaged_segments: sources
            .into_iter()
            .flat_map(|source| source.damaged_segments)
            .chain(part.unreadable_segments.clone())
            .chain(damaged_programs)
            .collect(),
        ..deployment
    };
    let manifest = Manifest {
        nodes: keys,
        programs,
        deployment: Some(deployment),
        records_version: part.records_version,
        has_timeline: part.controller.is_some(),
        controller: part.controller.as_ref().map(|file| file.description.clone()),
        controller_fingerprint: part.controller.as_ref().map_or([0; _], |file| file.fingerprint),
        ..Manifest::new(Driver::Run, &scenario, configuration.cluster.id, &[], 1, None)
    };
    manifest.write_to(output_directory)
}

/// A scenario without faults, with the deployment's settings.
fn format_scenario(configuration: &Configuration, loop_count: usize, period_count: i64) -> Result<String> {
    let mut table: toml::Table = configuration.text.parse()?;
    let replica_node_count = table["replica"].as_array().map_or(0, Vec::len) as i64;
    table.retain(|key, _| SCENARIO_KEYS.contains(&key));
    let duration_ms = configuration.cluster.settings.timing.get_tick(period_count) as f64 / 1e6;
    table.insert("duration_ms".into(), duration_ms.into());
    // A scenario's default depends on the loop count, and a deployment's does not.
    table.insert("sensor_delay_us".into(), (configuration.cluster.settings.timing.sensor_delay_ns as f64 / 1e3).into());
    table.insert("loop_count".into(), (loop_count as i64).into());
    table.insert("replica_node_count".into(), replica_node_count.into());
    Ok(table.to_string())
}
