//! Records and checks a stream of entries, while a run goes on or from its directory afterwards.
//!
//! The unit of work is a batch of one shard's entries: any thread can take it, and the shard's state stays in that
//! thread's cache until the batch ends.

use crate::checker::{Checker, Coverage, Statistics};
use crate::html::{self, Stops, TimeSeries};
use crate::manifest::Setup;
use crate::recorder::{Recorder, StopReason};
use crate::report::{self, Report, Violation};
use anyhow::{Context, Result};
use quorumloop_controller::Registry;
use quorumloop_engine::{Block, Record, Shard};
use quorumloop_files::compression::Compressor;
use quorumloop_files::entry::{Entry, ProcessChange};
use quorumloop_files::recording::{MAIN_STREAM, RecordingReader, RecordingWriter, decode_entries, encode_entry};
use quorumloop_node::{count_cores, yield_if_idle};
use quorumloop_wire::{LoopId, NodeId, Period, Time};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

pub use crate::html::FILE_NAME as PAGE_FILE_NAME;

/// Pushed entries are checked once a shard has this many bytes of them.
const BATCH_SIZE: usize = 512 << 10;
/// Pulled entries end a chunk at this size, so that its columns stay in the cache.
const PULLED_CHUNK_SIZE: usize = 1 << 20;
/// Two faults are successive only if this many periods lie between their first violations.
const FAULT_GAP_PERIODS: Period = 8;

pub use crate::checker::Progress;

/// Yields the `Block` and `Lost` entries of one shard.
pub trait ShardSource: Send {
    /// Yields the entries up to the monotonic time `cutoff`.
    fn drain_entries(&mut self, cutoff: Time, sink: impl FnMut(Entry) -> Result<()>) -> Result<()>;
}

struct ShardMonitor {
    checker: Checker,
    /// Of the entries from a [`ShardSource`].
    coverage: Coverage,
    compressor: Compressor,
    /// The encoded entries that were pushed and are not checked yet.
    batch: Vec<u8>,
}

impl ShardMonitor {
    fn new(setup: &Setup, shard: &Shard, plotted_loop: Option<LoopId>) -> Result<Self> {
        let checker = Checker::new(setup, shard, plotted_loop.map(|loop_id| TimeSeries::new(setup, loop_id)))?;
        let compressor = Compressor::new(MAIN_STREAM + 1 + shard.id);
        Ok(Self { checker, coverage: Coverage::new(setup)?, compressor, batch: Vec::new() })
    }

    fn check_batch(&mut self) -> Result<()> {
        decode_entries(&self.batch, |entry| self.checker.check_entry(entry))?;
        self.batch.clear();
        Ok(())
    }

    /// Returns the compressed chunks of the entries, or none unless `is_recording`. Each entry is checked and compressed
    /// while it is in the cache.
    fn pull_entries(
        &mut self,
        source: &mut impl ShardSource,
        cutoff: Time,
        is_recording: bool,
    ) -> Result<Vec<Vec<u8>>> {
        self.check_batch()?;
        let (Self { checker, coverage, compressor, .. }, mut chunks) = (self, Vec::new());
        source.drain_entries(cutoff, |entry| {
            yield_if_idle();
            coverage.note_entry(&entry)?;
            if is_recording {
                compressor.push_entry(&entry);
                chunks.extend((compressor.get_pending_size() >= PULLED_CHUNK_SIZE).then(|| compressor.finish_chunk()));
            }
            yield_if_idle();
            checker.check_entry(entry)
        })?;
        chunks.push(compressor.finish_chunk());
        Ok(chunks)
    }
}

/// The report depends only on the entries, not on the thread count.
pub struct Monitor {
    setup: Setup,
    coverage: Coverage,
    /// By shard id.
    shards: Vec<ShardMonitor>,
    /// Only for the page of a deployment. That of a scenario shows its faults instead.
    stops: Option<Stops>,
    pool: Option<ThreadPool>,
    output: Option<Output>,
}

struct Output {
    directory: PathBuf,
    recorder: Recorder,
}

impl Monitor {
    /// With a `thread_count` of 0, [`Self::push_entry`] checks each entry at once, on the caller's thread.
    pub fn new(setup: &Setup, output_directory: Option<&Path>, thread_count: usize) -> Result<Self> {
        let plotted_loop = output_directory.map(|_| html::get_default_loop(setup));
        let output = output_directory.map(|directory| create_output(setup, directory)).transpose()?;
        Ok(Self { output, ..Self::without_output(setup, plotted_loop, thread_count)? })
    }

    /// With a `plotted_loop`, it collects what a page needs.
    fn without_output(setup: &Setup, plotted_loop: Option<LoopId>, thread_count: usize) -> Result<Self> {
        let coverage = Coverage::new(setup)?;
        let shards = setup.cluster.shards.iter().map(|shard| ShardMonitor::new(setup, shard, plotted_loop));
        let shards: Vec<_> = shards.collect::<Result<_>>()?;
        let builder = ThreadPoolBuilder::new().num_threads(thread_count.min(shards.len()));
        let pool = (thread_count > 0).then(|| builder.thread_name(|_| "checker".into()).build());
        let pool = pool.transpose().context("cannot start the checker threads")?;
        let stops = plotted_loop.and(setup.manifest.deployment.as_ref()).map(|_| Stops::default());
        Ok(Self { setup: setup.clone(), coverage, shards, stops, pool, output: None })
    }

    pub fn push_entry(&mut self, entry: Entry) -> Result<()> {
        self.note_entry(entry)?;
        self.send_to_shards(entry, self.get_shard_indexes(entry))
    }

    fn note_entry(&mut self, entry: Entry) -> Result<()> {
        self.coverage.note_entry(&entry)?;
        self.stops.iter_mut().for_each(|stops| stops.note_entry(&entry));
        if let Some(Output { recorder, .. }) = &mut self.output {
            recorder.push_entry(&entry)?;
        }
        Ok(())
    }

    fn get_shard_indexes(&self, entry: Entry) -> Range<usize> {
        match entry {
            Entry::Block { shard, .. } | Entry::Lost { shard, .. } => {
                self.setup.cluster.find_shard_index(shard).map_or(0..0, |index| index..index + 1)
            }
            _ => 0..self.shards.len(),
        }
    }

    fn send_to_shards(&mut self, entry: Entry, shard_indexes: Range<usize>) -> Result<()> {
        let shards = &mut self.shards[shard_indexes];
        if self.pool.is_none() {
            return shards.iter_mut().try_for_each(|shard| shard.checker.check_entry(entry));
        }
        shards.iter_mut().for_each(|shard| encode_entry(&entry, &mut shard.batch));
        if shards.iter().any(|shard| shard.batch.len() >= BATCH_SIZE) { self.check_batches() } else { Ok(()) }
    }

    fn check_batches(&mut self) -> Result<()> {
        let Some(pool) = &self.pool else { return Ok(()) };
        let shards = self.shards.par_iter_mut().with_max_len(1);
        // Collecting all results makes the error that of the first shard, whichever thread fails first.
        pool.install(|| shards.map(ShardMonitor::check_batch).collect::<Vec<_>>()).into_iter().collect()
    }

    /// Records and checks what `sources`, one per shard, yield up to each of `cutoffs`.
    /// A free thread takes the shard that has waited longest, and may
    /// start its next batch before the other shards finish theirs. The file gets the batches in order.
    pub fn pull_entries(&mut self, sources: &mut [impl ShardSource], cutoffs: &[Time]) -> Result<()> {
        let pool = self.pool.as_ref().context("thread_count is 0, expected at least 1 to pull entries")?;
        self.output.as_mut().map(|output| output.recorder.flush_entries()).transpose()?;
        let recorder = self.output.as_ref().map(|output| &output.recorder).filter(|recorder| !recorder.is_stopped());
        let queue =
            Mutex::new(self.shards.iter_mut().zip(sources).map(|task| (task, cutoffs)).collect::<VecDeque<_>>());
        let lock_queue = || queue.lock().expect("no holder panics");
        let take_task = || lock_queue().pop_front();
        let pull_batches = |_| {
            let mut batches = Vec::new();
            while let Some(((shard, source), cutoffs)) = take_task() {
                let Some((&cutoff, later_cutoffs)) = cutoffs.split_first() else { continue };
                batches.push((cutoff, shard.pull_entries(source, cutoff, recorder.is_some())?));
                lock_queue().push_back(((shard, source), later_cutoffs));
            }
            Ok(batches)
        };
        let threads = (0..pool.current_num_threads()).into_par_iter().with_max_len(1);
        let mut batches: Vec<_> =
            pool.install(|| threads.map(pull_batches).collect::<Result<Vec<_>>>())?.into_iter().flatten().collect();
        batches.sort_by_key(|&(cutoff, _)| cutoff);
        if let Some(recorder) = recorder {
            batches.into_iter().flat_map(|(_, chunks)| chunks).for_each(|chunk| recorder.send_chunk(chunk));
        }
        Ok(())
    }

    /// Leaves the CPU time of compression to the checks. The report says that the recording is truncated.
    pub fn stop_recording(&self) {
        self.output.iter().for_each(|output| output.recorder.stop_recording());
    }

    pub fn get_progress(&self) -> Progress {
        self.shards.iter().map(|shard| shard.checker.get_progress()).fold(Progress::default(), |sum, part| Progress {
            applied_count: sum.applied_count + part.applied_count,
            missed_count: sum.missed_count + part.missed_count,
            violation_count: sum.violation_count + part.violation_count,
        })
    }

    /// Completes the checks, and writes `report.json` and `report.html` if there is an output directory.
    pub fn finish_report(mut self) -> Result<Report> {
        let (setup, output) = (self.setup.clone(), self.output.take());
        let CheckResult { mut report, time_series, .. } = self.finish_checks()?;
        if let Some((Output { directory, recorder }, mut time_series)) = output.zip(time_series) {
            let stop_reason = recorder.finish_recording()?;
            report.is_recording_over_budget = stop_reason == Some(StopReason::OverBudget);
            report.is_recording_truncated = stop_reason == Some(StopReason::Backlog);
            report.write_to(&directory)?;
            html::write_page(&setup, &report, &mut time_series, &directory.join(html::FILE_NAME))?;
        }
        Ok(report)
    }

    fn finish_checks(mut self) -> Result<CheckResult> {
        self.check_batches()?;
        self.shards.iter().for_each(|shard| self.coverage.merge_blocks(&shard.coverage));
        let finish_shard = |shard: ShardMonitor| shard.checker.finish_checks(&self.coverage);
        let parts: Vec<_> = match &self.pool {
            Some(pool) => pool.install(|| self.shards.into_par_iter().map(finish_shard).collect()),
            None => self.shards.into_iter().map(finish_shard).collect(),
        };
        let first_violations = parts.iter().map(|part| part.violations.iter().min().cloned()).collect();
        let mut statistics =
            parts.into_iter().reduce(Statistics::merge_statistics).expect("there is at least one shard");
        let time_series = statistics.time_series.take().map(|series| series.with_stops(self.stops.unwrap_or_default()));
        Ok(CheckResult { report: statistics.create_report(&self.setup, &self.coverage), time_series, first_violations })
    }
}

fn create_output(setup: &Setup, directory: &Path) -> Result<Output> {
    std::fs::create_dir_all(directory).with_context(|| format!("cannot create {}", directory.display()))?;
    // If this run is killed, the report of an earlier one must not remain beside its recording. Usually there is none.
    for file_name in [report::FILE_NAME, html::FILE_NAME] {
        _ = std::fs::remove_file(directory.join(file_name));
    }
    setup.manifest.write_to(directory)?;
    let writer = RecordingWriter::create(directory, setup.scenario.recording_budget_mib)?;
    Ok(Output { directory: directory.into(), recorder: Recorder::start_thread(writer)? })
}

/// Checks the recording in `directory`, and writes nothing. A truncated recording gives a report that is not complete.
pub fn check_directory(directory: &Path, registry: &Registry) -> Result<Report> {
    Ok(read_recording(directory, &Setup::read_from(directory, registry)?, None)?.report)
}

/// Checks the recording in `directory`, and writes its page to `page_path`, with the signals of `loop_id`.
pub fn write_page_of_directory(
    directory: &Path,
    registry: &Registry,
    loop_id: Option<LoopId>,
    page_path: &Path,
) -> Result<Report> {
    let setup = &Setup::read_from(directory, registry)?;
    let loop_id = loop_id.unwrap_or(html::get_default_loop(setup));
    setup.get_shard(loop_id)?;
    let CheckResult { report, time_series, .. } = read_recording(directory, setup, Some(loop_id))?;
    html::write_page(setup, &report, &mut time_series.expect("a loop is plotted"), page_path)?;
    Ok(report)
}

struct CheckResult {
    report: Report,
    time_series: Option<TimeSeries>,
    /// By shard id, with absolute periods.
    first_violations: Vec<Option<Violation>>,
}

/// From this absolute period on, a shard is checked without the records of this replica instead of the previous one's.
type Exclusion = (Period, NodeId);

/// A deployment has no scenario that names its faulty replicas. So if a shard's records contradict each other, they are checked
/// again without those of each suspect. A replica was faulty if two others have recorded the disputed period, and it is the
/// only one without which that violation is gone. The promises held if no violation remains after successive faults.
fn read_recording(directory: &Path, setup: &Setup, plotted_loop: Option<LoopId>) -> Result<CheckResult> {
    let shards = &setup.cluster.shards;
    let mut exclusions = vec![Vec::<Exclusion>::new(); shards.len()];
    let result = check_entries(directory, setup, plotted_loop, &exclusions)?;
    if result.report.violation_count == 0 || setup.manifest.deployment.is_none() {
        return Ok(result);
    }
    let mut violations = result.first_violations.clone();
    let members = Vec::from_iter(shards.iter().map(|shard| setup.get_members(shard.id).list_nodes()));
    // Each iteration moves every remaining violation ahead by at least `FAULT_GAP_PERIODS`.
    loop {
        let witnesses = find_witnesses(directory, setup, &violations)?;
        let mut explanations = vec![Vec::new(); shards.len()];
        for rank in 0..members.iter().map(Vec::len).max().unwrap_or(0) {
            let suspects = Vec::from_iter(violations.iter().enumerate().filter_map(|(index, violation)| {
                Some((index, violation.as_ref()?.period, *members[index].get(rank)?))
            }));
            let mut extended = exclusions.clone();
            for &(index, period, suspect) in &suspects {
                extended[index].push((period - FAULT_GAP_PERIODS / 2, suspect));
            }
            let remaining = check_entries(directory, setup, None, &extended)?.first_violations;
            for (index, period, suspect) in suspects {
                if remaining[index].as_ref().is_none_or(|next| next.period >= period + FAULT_GAP_PERIODS)
                    && witnesses[index].iter().filter(|&&witness| witness != suspect).count() >= 2
                {
                    explanations[index].push((extended[index].clone(), remaining[index].clone()));
                }
            }
        }
        for (index, explanations) in explanations.into_iter().enumerate() {
            match <[_; 1]>::try_from(explanations) {
                Ok([explanation]) => (exclusions[index], violations[index]) = explanation,
                Err(_) if violations[index].is_some() => return Ok(result),
                Err(_) => {}
            }
        }
        if violations.iter().all(Option::is_none) {
            let mut result = check_entries(directory, setup, plotted_loop, &exclusions)?;
            result.report.faulty_replica = Some(format_faulty_replicas(setup, &exclusions));
            return Ok(result);
        }
    }
}

fn format_faulty_replicas(setup: &Setup, exclusions: &[Vec<Exclusion>]) -> String {
    let sequences = exclusions
        .iter()
        .filter(|sequence| !sequence.is_empty())
        .map(|sequence| Vec::from_iter(sequence.iter().map(|&(_, node)| setup.get_node_name(node))).join(" and then "));
    Vec::from_iter(BTreeSet::from_iter(sequences)).join(", and in other shards ")
}

/// Returns, by shard id, the replicas that recorded a decision of the violation's loop in its period, or in one next to it.
fn find_witnesses(directory: &Path, setup: &Setup, violations: &[Option<Violation>]) -> Result<Vec<BTreeSet<NodeId>>> {
    let (mut reader, mut witnesses) = (RecordingReader::open(directory)?, vec![BTreeSet::new(); violations.len()]);
    while reader.read_chunk(|entry| {
        if let Entry::Block { node, shard, bytes } = entry
            && let Some(index) = setup.cluster.find_shard_index(shard)
            && let Some(Some(violation)) = violations.get(index)
        {
            let is_disputed = |record| {
                matches!(record, Ok(Record::Decision(decision))
                    if decision.loop_id == violation.loop_id && decision.period.abs_diff(violation.period) <= 1)
            };
            witnesses[index].extend(Block::parse(bytes)?.any(is_disputed).then_some(node));
        }
        Ok(())
    })? {}
    Ok(witnesses)
}

/// `exclusions` is indexed by shard id. The first of each shard applies from the start of the recording.
fn check_entries(
    directory: &Path,
    setup: &Setup,
    plotted_loop: Option<LoopId>,
    exclusions: &[Vec<Exclusion>],
) -> Result<CheckResult> {
    let mut reader = RecordingReader::open(directory)?;
    let mut monitor = Monitor::without_output(setup, plotted_loop, count_cores())?;
    for (index, exclusions) in exclusions.iter().enumerate() {
        if let Some(&(_, node)) = exclusions.first() {
            monitor.send_to_shards(Entry::Process { node, change: ProcessChange::Killed, at: 0 }, index..index + 1)?;
        }
    }
    let (mut exclusions, mut returning_nodes) = (Vec::from_iter(exclusions.iter().map(Vec::as_slice)), BTreeSet::new());
    while reader.read_chunk(|entry| {
        monitor.note_entry(entry)?;
        for index in monitor.get_shard_indexes(entry) {
            let mut send_entry = |entry| monitor.send_to_shards(entry, index..index + 1);
            if let Entry::Block { node, bytes, .. } = entry
                && let [(_, ignored_node), later_exclusions @ ..] = exclusions[index]
                && node != *ignored_node
            {
                let at = Block::parse(bytes).context("malformed block header")?.clock.now;
                let period = setup.scenario.timing.get_period(at);
                if let Some(&(_, next)) = later_exclusions.first().filter(|(start, _)| period >= *start) {
                    returning_nodes.insert((index, *ignored_node));
                    exclusions[index] = later_exclusions;
                    send_entry(Entry::Process { node: next, change: ProcessChange::Killed, at })?;
                } else if returning_nodes.remove(&(index, node)) {
                    send_entry(Entry::Process { node, change: ProcessChange::Resumed, at })?;
                }
            }
            let ignored_node = exclusions[index].first().map(|&(_, node)| node);
            match entry {
                Entry::Block { node, .. } | Entry::Process { node, .. } | Entry::Generation { node, .. }
                    if Some(node) == ignored_node => {}
                _ => send_entry(entry)?,
            }
        }
        Ok(())
    })? {}
    let mut result = monitor.finish_checks()?;
    result.report.is_recording_over_budget = reader.is_over_budget;
    Ok(result)
}
