//! Drains a node's record rings into its observer and its recording, on normal-priority threads.

use crate::Configuration;
use crate::alarm::AlarmKind;
use crate::configuration::settings::NodeSettings;
use crate::observer::Observer;
use crate::recording::{Recorder, RecorderInput};
use crate::report::{NodeReport, SharedSettings};
use quorumloop_engine::Block;
use quorumloop_files::entry::{Entry, ProcessChange};
use quorumloop_files::recording::encode_entry;
use quorumloop_node::{SystemHost, read_system_clock};
use quorumloop_wire::{ShardId, Time};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{Builder, JoinHandle};
use std::time::Duration;

const DRAIN_INTERVAL: Duration = Duration::from_millis(10);
/// Drains that may wait for the disk, which is about 5 seconds. Further ones are missing from the recording.
const QUEUE_CAPACITY: usize = 512;

/// The observer, shared by the threads that feed it and those that report from it. No worker takes this lock.
#[derive(Clone)]
pub struct SharedObserver(Arc<Mutex<Observer>>);

impl SharedObserver {
    pub fn lock_observer(&self) -> MutexGuard<'_, Observer> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn set_alarm(&self, kind: AlarmKind, cause: Option<String>) {
        self.lock_observer().alarms.set_alarm(kind, cause);
    }

    pub fn create_report(&self) -> NodeReport {
        self.lock_observer().create_report(read_system_clock())
    }
}

struct Drain {
    host: SystemHost,
    observer: SharedObserver,
    recorder: Option<SyncSender<RecorderInput>>,
    /// By lane: blocks that are missing from the recording since its last entry.
    lost_counts: Vec<u64>,
}

impl Drain {
    fn record_change(&self, change: ProcessChange, at: Time) {
        let mut bytes = Vec::new();
        encode_entry(&Entry::Process { node: self.host.get_node().get_id(), change, at }, &mut bytes);
        self.recorder.iter().for_each(|recorder| _ = recorder.send(RecorderInput::Entries(bytes.clone())));
    }

    /// Returns the lane index, the shard and the bytes of each new block, in order of time.
    fn read_blocks(&mut self) -> Vec<(usize, ShardId, Vec<u8>)> {
        let (rings, mut blocks, mut block) = (self.host.get_rings(), Vec::new(), Vec::new());
        for (lane_index, shard) in self.host.get_node().get_shards().enumerate() {
            while rings.read_block(lane_index, &mut block) {
                blocks.push((lane_index, shard.id, std::mem::take(&mut block)));
            }
            if let count @ 1.. = rings.take_lost_count(lane_index) {
                self.lost_counts[lane_index] += count;
                self.observer.lock_observer().totals.counters.lost_block_count += count;
            }
        }
        blocks.sort_by_key(|(.., bytes)| Block::parse(bytes).map_or(0, |block| block.clock.monotonic));
        blocks
    }

    fn drain_rings(&mut self) {
        let (blocks, node) = (self.read_blocks(), self.host.get_node());
        let mut observer = self.observer.lock_observer();
        for (_, shard, bytes) in &blocks {
            observer.observe_block(*shard, bytes).expect("this process encoded the block");
        }
        let Some(recorder) = self.recorder.as_ref().filter(|_| !blocks.is_empty()) else { return };
        let mut entries = Vec::with_capacity(blocks.iter().map(|(.., bytes)| bytes.len() + 16).sum());
        for (shard, &block_count) in node.get_shards().zip(&self.lost_counts).filter(|(_, count)| **count > 0) {
            encode_entry(&Entry::Lost { node: node.get_id(), shard: shard.id, block_count }, &mut entries);
        }
        for &(_, shard, ref bytes) in &blocks {
            encode_entry(&Entry::Block { node: node.get_id(), shard, bytes }, &mut entries);
        }
        if recorder.try_send(RecorderInput::Entries(entries)).is_ok() {
            return self.lost_counts.fill(0);
        }
        blocks.iter().for_each(|&(lane_index, ..)| self.lost_counts[lane_index] += 1);
        observer.totals.counters.lost_block_count += blocks.len() as u64;
        observer.alarms.set_alarm(AlarmKind::RecordingFailed, Some("the disk is too slow".into()));
    }
}

fn run_recorder(mut recorder: Recorder, inputs: Receiver<RecorderInput>, observer: SharedObserver) {
    for input in inputs {
        recorder.record_input(input);
        observer.set_alarm(AlarmKind::RecordingFailed, recorder.find_alarm().map(String::from));
    }
    if let Err(error) = recorder.close_segment() {
        tracing::warn!("cannot record: {error:#}");
    }
}

/// Dropping it drains the rings once more and completes the recording.
pub struct Telemetry {
    pub observer: SharedObserver,
    recorder: Option<SyncSender<RecorderInput>>,
    is_stopping: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Telemetry {
    /// `created_at` must not be later than the creation of the workers, whose rejoin rules count from then.
    pub fn start_threads(
        host: &SystemHost,
        configuration: &Arc<Configuration>,
        data_directory: PathBuf,
        created_at: Time,
    ) -> io::Result<Self> {
        let observer = SharedObserver(Arc::new(Observer::new(host.get_node()).into()));
        let mut telemetry =
            Self { observer: observer.clone(), recorder: None, is_stopping: Arc::default(), threads: Vec::new() };
        if configuration.recording_budget_mib > 0 {
            let ((sender, inputs), observer) = (sync_channel(QUEUE_CAPACITY), observer.clone());
            let recorder = Recorder::new(configuration.clone(), data_directory);
            telemetry
                .threads
                .push(Builder::new().name("recorder".into()).spawn(|| run_recorder(recorder, inputs, observer))?);
            telemetry.recorder = Some(sender);
        }
        let lost_counts = vec![0; host.get_node().get_shards().count()];
        let mut drain = Drain { host: host.clone(), observer, recorder: telemetry.recorder.clone(), lost_counts };
        let is_stopping = telemetry.is_stopping.clone();
        telemetry.threads.push(Builder::new().name("observer".into()).spawn(move || {
            drain.record_change(ProcessChange::Created, created_at);
            while !is_stopping.load(Relaxed) {
                drain.drain_rings();
                std::thread::sleep(DRAIN_INTERVAL);
            }
            drain.drain_rings();
            drain.record_change(ProcessChange::Killed, read_system_clock().now);
        })?);
        Ok(telemetry)
    }

    pub fn note_configuration(&self, configuration: &Arc<Configuration>, node_settings: NodeSettings) {
        self.observer.lock_observer().totals.node_settings = node_settings;
        self.observer.lock_observer().totals.settings = SharedSettings::new(&configuration.cluster);
        self.recorder
            .iter()
            .for_each(|recorder| _ = recorder.send(RecorderInput::Configuration(configuration.clone())));
    }
}

impl Drop for Telemetry {
    fn drop(&mut self) {
        self.recorder = None;
        self.is_stopping.store(true, Relaxed);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
