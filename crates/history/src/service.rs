//! The two local threads of a replica's history. One takes the samples and never waits for the disk, and the other writes them.

use crate::collector::{Collector, Format, RecentSample};
use crate::inventory::{LocalHistory, RepairRequest, RepairResponse, run_query};
use crate::query::{SamplesRequest, SamplesResponse};
use crate::repair::Repair;
use crate::segment::{Batch, Tier};
use crate::store::{Limits, Store, Usage};
use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use quorumloop_configuration::Configuration;
use quorumloop_engine::{SampleBuffer, SampleQueues};
use quorumloop_node::{DiskSpace, STOP_TIMEOUT, read_system_clock};
use quorumloop_recorder::compute_checkpoint_reserve;
use quorumloop_wire::{ClusterId, LoopId, NodeId, Time};
use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{JoinHandle, park_timeout};
use std::time::{Duration, Instant};

/// In a replica's data directory.
pub const DIRECTORY_NAME: &str = "history";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// The workers' queues hold the samples of this long, which is halved if standby copies repeat them.
const QUEUE_DURATION_S: f64 = 4.0;

/// The state of a replica's history.
#[derive(Clone, Debug, Default)]
pub struct HistoryReport {
    /// As of the last write.
    pub usages: Vec<(Tier, Usage)>,
    /// Why samples do not reach the disk.
    pub failure: Option<String>,
    /// The samples for which the workers' queues had no room.
    pub lost_sample_count: u64,
}

/// What the threads and the handlers share. No worker uses it.
pub struct History {
    pub(crate) node_id: NodeId,
    queues: Arc<SampleQueues>,
    configuration: Mutex<Arc<Configuration>>,
    data_directory: PathBuf,
    collector: Mutex<Collector>,
    store: Mutex<Store>,
    report: Mutex<HistoryReport>,
    saved_batch_count: AtomicU64,
    /// The progress of a handover, which holds this lock while it copies.
    pub(crate) handover: Mutex<Repair>,
    is_stopping: AtomicBool,
    is_complete: AtomicBool,
}

/// Dropping it writes the last samples.
pub struct HistoryThreads {
    pub history: Arc<History>,
    threads: Vec<JoinHandle<()>>,
}

/// The thread that takes the samples.
struct Sampler {
    history: Arc<History>,
    configuration: Arc<Configuration>,
    /// The last is current. A queue can still have samples of the one before.
    formats: Vec<Format>,
    loop_count: usize,
    spare: SampleBuffer,
}

impl Sampler {
    fn take_samples(&mut self) {
        let (history, now) = (&self.history, read_system_clock().monotonic);
        let configuration = history.read_configuration();
        if self.formats.is_empty() || !Arc::ptr_eq(&configuration, &self.configuration) {
            self.formats.extend(Some(Format::new(&configuration)).filter(|format| self.formats.last() != Some(format)));
            self.formats.drain(..self.formats.len().saturating_sub(2));
            self.loop_count = configuration.cluster.get_shards_of(history.node_id).map(|shard| shard.loops.len()).sum();
            self.configuration = configuration;
        }
        let (plan, mut collector) = (&self.formats[self.formats.len() - 1].plan, history.collector.lock());
        let cluster = &self.configuration.cluster;
        // A removed loop can stay in its shard.
        let is_removed =
            |loop_id| cluster.get_sites().find_name(loop_id).is_none() && cluster.find_shard(loop_id).is_some();
        history.queues.take_samples(&mut self.spare, (plan, self.loop_count, QUEUE_DURATION_S), |buffer| {
            if let Some(format) = self.formats.iter().find(|format| Arc::ptr_eq(&format.plan, &buffer.plan)) {
                let samples = buffer.list_samples().filter(|(header, _)| !is_removed(header.loop_id));
                samples.for_each(|(header, values)| collector.add_sample(format, header, values, now));
            }
        });
        collector.close_batches(now);
    }

    fn run_until_stopped(mut self) {
        // This allocates the queues, which takes milliseconds, while the replica goes on starting.
        self.take_samples();
        while !self.history.is_stopping() {
            park_timeout(POLL_INTERVAL);
            self.take_samples();
        }
        self.take_samples();
        self.history.collector.lock().close_batches(Time::MAX);
        self.history.is_complete.store(true, SeqCst);
    }
}

/// The history gives way to the checkpoints and, except for its newest files, to the recording.
fn compute_limits(configuration: &Configuration, data_directory: &Path) -> Result<Limits> {
    let space = DiskSpace::measure_at(data_directory).context("cannot measure the free space")?;
    // Above the recorder's, which would otherwise refuse an incident.
    let required_reserve = 2 * compute_checkpoint_reserve(configuration, space);
    Ok(Limits {
        budget: configuration.telemetry.budget_mib.map_or(space.total / 2, |budget_mib| budget_mib << 20),
        hour_count: 24 * configuration.telemetry.retention_days + 1,
        available_size: space.available,
        preferred_reserve: required_reserve + (configuration.recording_budget_mib << 20).min(space.total / 4),
        required_reserve,
    })
}

impl History {
    pub fn start_threads(
        node_id: NodeId,
        queues: Arc<SampleQueues>,
        configuration: Arc<Configuration>,
        data_directory: PathBuf,
    ) -> io::Result<HistoryThreads> {
        let history = Arc::new(Self {
            node_id,
            queues,
            configuration: configuration.clone().into(),
            store: Store::new(data_directory.join(DIRECTORY_NAME)).into(),
            data_directory,
            collector: Mutex::default(),
            report: Mutex::default(),
            saved_batch_count: 0.into(),
            handover: Mutex::default(),
            is_stopping: false.into(),
            is_complete: false.into(),
        });
        let (formats, spare) = Default::default();
        let sampler = Sampler { history: history.clone(), configuration, formats, loop_count: 0, spare };
        let mut threads = HistoryThreads { history: history.clone(), threads: Vec::new() };
        threads.threads.push(quorumloop_node::spawn_service_thread("sampler", move || sampler.run_until_stopped())?);
        threads.threads.push(quorumloop_node::spawn_service_thread("history", move || history.write_until_stopped())?);
        Ok(threads)
    }

    pub fn read_configuration(&self) -> Arc<Configuration> {
        self.configuration.lock().clone()
    }

    /// Its settings apply from the next samples on, and the queues get room for its loops.
    pub fn replace_configuration(&self, configuration: Arc<Configuration>) {
        *self.configuration.lock() = configuration;
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.is_stopping.load(SeqCst)
    }

    pub(crate) fn count_saved_batches(&self) -> u64 {
        self.saved_batch_count.load(SeqCst)
    }

    /// Returns `None` without calling `update` if a budget of 0 turns the history off, which leaves its files.
    pub(crate) fn update_store<T>(&self, update: impl FnOnce(&mut Store, Limits) -> Result<T>) -> Result<Option<T>> {
        let mut store = self.store.lock();
        let (configuration, had_deleted_early) = (self.read_configuration(), store.has_deleted_early);
        if configuration.telemetry.budget_mib == Some(0) {
            return Ok(None);
        }
        let output = update(&mut store, compute_limits(&configuration, &self.data_directory)?)?;
        if store.has_deleted_early && !had_deleted_early {
            let [fast, slow] = Tier::ALL.map(|tier| store.measure_usage(tier).hour_count);
            tracing::warn!(
                "the history has reached telemetry.budget_mib or the free space, with {fast} hours at the full rate and {slow} at 1 Hz"
            );
        }
        Ok(Some(output))
    }

    fn write_until_stopped(&self) {
        loop {
            let is_complete = self.is_complete.load(SeqCst);
            let batch = self.collector.lock().unsaved_batches.front().cloned();
            let result = batch.map(|batch| {
                self.update_store(|store, limits| store.write_batch(&batch, limits))?;
                self.saved_batch_count.fetch_add(1, SeqCst);
                let mut collector = self.collector.lock();
                collector.unsaved_batches.retain(|other| !Arc::ptr_eq(other, &batch));
                if collector.unsaved_batches.is_empty() {
                    collector.lost_batch_count = 0;
                }
                anyhow::Ok(())
            });
            if let Some(result) = &result {
                let (store, mut report) = (self.store.lock(), self.report.lock());
                report.failure = result.as_ref().err().map(|error| format!("{error:#}"));
                report.usages = Tier::ALL.map(|tier| (tier, store.measure_usage(tier))).into();
            }
            match result {
                Some(Ok(())) => {}
                _ if is_complete => return,
                Some(Err(_)) => park_timeout(RETRY_INTERVAL),
                None => park_timeout(POLL_INTERVAL),
            }
        }
    }

    pub fn create_report(&self) -> HistoryReport {
        let (mut report, is_losing_batches) = (self.report.lock().clone(), self.collector.lock().lost_batch_count > 0);
        report.failure = report.failure.or(is_losing_batches.then(|| "the disk is too slow".into()));
        HistoryReport { lost_sample_count: self.queues.count_lost_samples(), ..report }
    }

    /// Calls `visit` with the samples of the last seconds, by loop and oldest first.
    pub fn read_recent_samples<T>(&self, visit: impl FnOnce(&BTreeMap<LoopId, VecDeque<RecentSample>>) -> T) -> T {
        visit(&self.collector.lock().recent_samples)
    }

    fn check_budget(&self) -> Result<()> {
        let budget_mib = self.read_configuration().telemetry.budget_mib;
        ensure!(budget_mib != Some(0), "it keeps no history: telemetry.budget_mib is 0");
        Ok(())
    }

    pub fn answer_request(&self, request: &SamplesRequest) -> Result<SamplesResponse> {
        self.check_budget()?;
        Ok(run_query(self, request)?.create_response())
    }

    pub fn answer_repair_request(&self, request: &RepairRequest) -> Result<RepairResponse> {
        self.check_budget()?;
        request.create_response(self)
    }
}

impl LocalHistory for History {
    fn get_cluster_id(&self) -> ClusterId {
        self.read_configuration().cluster.id
    }

    fn get_directory(&self) -> PathBuf {
        self.data_directory.join(DIRECTORY_NAME)
    }

    fn visit_batches(&self, visit: &mut dyn FnMut(&Batch)) {
        self.collector.lock().list_batches().for_each(visit);
    }
}

impl Drop for HistoryThreads {
    fn drop(&mut self) {
        self.history.is_stopping.store(true, SeqCst);
        let deadline = Instant::now() + STOP_TIMEOUT;
        while !self.threads.iter().all(JoinHandle::is_finished) && Instant::now() < deadline {
            self.threads.iter().for_each(|thread| thread.thread().unpark());
            std::thread::sleep(Duration::from_millis(2));
        }
        if self.history.collector.lock().list_batches().next().is_some() {
            tracing::warn!("the last seconds of the history are not on the disk");
        }
    }
}
