//! Records and checks a stream of entries, while a run goes on or from its directory afterwards.

use crate::checker::{Checker, Coverage, Statistics};
use crate::html::{self, TimeSeries};
use crate::manifest::Setup;
use crate::report::{self, Report};
use anyhow::{Context, Result, anyhow};
use quorumloop_controller::Registry;
use quorumloop_files::entry::Entry;
use quorumloop_files::recording::{RecordingReader, RecordingWriter, decode_entries, encode_entry};
use quorumloop_node::count_cores;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

/// Entries are passed to a checker thread once they have this size.
const BATCH_SIZE: usize = 64 << 10;
/// Batches that may wait for one thread before [`Monitor::push_entry`] blocks.
const QUEUE_CAPACITY: usize = 512;

/// Counts so far. Periods without an actuator record, and violations of deadlines, are counted only later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub applied_count: u64,
    pub missed_count: u64,
    pub violation_count: u64,
}

/// A [`Checker`] behind a bounded queue.
struct CheckerThread {
    batch: Vec<u8>,
    sender: SyncSender<Vec<u8>>,
    progress: Arc<Mutex<Progress>>,
    handle: Option<JoinHandle<Result<Checker>>>,
}

impl CheckerThread {
    fn spawn(mut checker: Checker) -> Result<Self> {
        let (sender, receiver) = sync_channel::<Vec<u8>>(QUEUE_CAPACITY);
        let progress = Arc::new(Mutex::new(Progress::default()));
        let published = progress.clone();
        let handle = std::thread::Builder::new().name("checker".into()).spawn(move || {
            for batch in receiver {
                decode_entries(&batch, |entry| checker.check_entry(entry))?;
                *published.lock().expect("no holder panics") = checker.get_progress();
            }
            Ok(checker)
        });
        Ok(Self { batch: Vec::new(), sender, progress, handle: Some(handle.context("cannot start a checker thread")?) })
    }

    fn push_entry(&mut self, entry: &Entry) -> Result<()> {
        encode_entry(entry, &mut self.batch);
        if self.batch.len() >= BATCH_SIZE {
            let batch = std::mem::replace(&mut self.batch, Vec::with_capacity(2 * BATCH_SIZE));
            if self.sender.send(batch).is_err() {
                return join_checker(self.handle.take()).map(drop);
            }
        }
        Ok(())
    }

    fn finish(self) -> Result<Checker> {
        // Sending fails only if the thread has stopped with an error, which joining returns.
        _ = self.sender.send(self.batch);
        drop(self.sender);
        join_checker(self.handle)
    }
}

fn join_checker(handle: Option<JoinHandle<Result<Checker>>>) -> Result<Checker> {
    let handle = handle.context("a checker thread has already failed")?;
    handle.join().map_err(|_| anyhow!("a checker thread panicked"))?
}

enum Checkers {
    Inline(Box<Checker>),
    /// Thread `i` checks the shards whose id is `i` modulo the thread count.
    Threads(Vec<CheckerThread>),
}

/// The report depends only on the entries, not on the thread count.
pub struct Monitor {
    setup: Setup,
    coverage: Coverage,
    checkers: Checkers,
    output: Option<Output>,
}

struct Output {
    directory: PathBuf,
    writer: RecordingWriter,
    time_series: TimeSeries,
}

impl Monitor {
    /// With a `thread_count` of 0, [`Self::push_entry`] checks on the caller's thread.
    pub fn new(setup: &Setup, output_directory: Option<&Path>, thread_count: usize) -> Result<Self> {
        let coverage = Coverage::new(setup)?;
        let checkers = match thread_count.min(setup.cluster.shards.len()) {
            0 => Checkers::Inline(Box::new(Checker::new(setup, 0, 1)?)),
            count => {
                let threads = (0..count).map(|index| CheckerThread::spawn(Checker::new(setup, index, count)?));
                Checkers::Threads(threads.collect::<Result<_>>()?)
            }
        };
        let output = output_directory.map(|directory| create_output(setup, directory)).transpose()?;
        Ok(Self { setup: setup.clone(), coverage, checkers, output })
    }

    pub fn push_entry(&mut self, entry: Entry) -> Result<()> {
        self.coverage.note_entry(&entry)?;
        if let Some(Output { writer, time_series, .. }) = &mut self.output {
            writer.push_entry(&entry)?;
            time_series.note_entry(&entry);
        }
        match (&mut self.checkers, entry) {
            (Checkers::Inline(checker), _) => checker.check_entry(entry),
            (Checkers::Threads(threads), Entry::Block { shard, .. } | Entry::Lost { shard, .. }) => {
                let index = usize::from(shard) % threads.len();
                threads[index].push_entry(&entry)
            }
            (Checkers::Threads(threads), _) => threads.iter_mut().try_for_each(|thread| thread.push_entry(&entry)),
        }
    }

    pub fn get_progress(&self) -> Progress {
        match &self.checkers {
            Checkers::Inline(checker) => checker.get_progress(),
            Checkers::Threads(threads) => threads.iter().fold(Progress::default(), |sum, thread| {
                let part = *thread.progress.lock().expect("no holder panics");
                Progress {
                    applied_count: sum.applied_count + part.applied_count,
                    missed_count: sum.missed_count + part.missed_count,
                    violation_count: sum.violation_count + part.violation_count,
                }
            }),
        }
    }

    /// Completes the checks, and writes `report.json` and `report.html` if there is an output directory.
    pub fn finish(mut self) -> Result<Report> {
        if let Some(Output { writer, .. }) = &mut self.output {
            writer.flush_chunk()?;
        }
        let checkers = match self.checkers {
            Checkers::Inline(checker) => vec![*checker],
            Checkers::Threads(threads) => threads.into_iter().map(CheckerThread::finish).collect::<Result<_>>()?,
        };
        let parts = checkers.into_iter().map(|checker| checker.finish(&self.coverage));
        let statistics = parts.reduce(Statistics::merge).expect("there is at least one checker");
        let mut report = statistics.create_report(&self.setup, &self.coverage);
        if let Some(Output { directory, writer, time_series }) = &mut self.output {
            report.is_recording_over_budget = writer.is_over_budget();
            report.write_to(directory)?;
            html::write_page(&self.setup, &report, time_series, directory)?;
        }
        Ok(report)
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
    Ok(Output { directory: directory.into(), writer, time_series: TimeSeries::new(setup) })
}

/// Checks the recording in `directory`, and writes nothing. A truncated recording gives a report that is not complete.
pub fn check_directory(directory: &Path, registry: &Registry) -> Result<Report> {
    let setup = Setup::read_from(directory, registry)?;
    let mut reader = RecordingReader::open(directory)?;
    let mut monitor = Monitor::new(&setup, None, count_cores())?;
    while reader.read_chunk(|entry| monitor.push_entry(entry))? {}
    Ok(Report { is_recording_over_budget: reader.is_over_budget, ..monitor.finish()? })
}
