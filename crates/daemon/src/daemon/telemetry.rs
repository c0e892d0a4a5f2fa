//! Drains a node's record rings into its observer and its recording, on normal-priority threads.

use super::alarms::RaisedAlarm;
use super::backlog::{Backlog, QUEUE_CAPACITY};
use super::trip_changes::TripChanges;
use crate::observer::{Observer, add_samples};
use crate::serial_thread::serialize_calls;
use quorumloop_alarm::AlarmKind;
use quorumloop_client::report::{NodeReport, SharedSettings};
use quorumloop_configuration::management::Handlers;
use quorumloop_configuration::settings::NodeSettings;
use quorumloop_configuration::{Configuration, NodeKind};
use quorumloop_engine::Block;
use quorumloop_files::entry::{Entry, ProcessChange};
use quorumloop_files::recording::encode_entry;
use quorumloop_history::{History, HistoryThreads, RecentSamplesRequest};
use quorumloop_node::{STOP_TIMEOUT, SystemHost, read_system_clock};
use quorumloop_recorder::{
    NoticeExchange, Recorder, RecorderInput, RecordingClock, Trigger, TriggerDetector, get_cold_start_duration_max,
};
use quorumloop_wire::{LoopId, Period, ShardId, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

/// Records from before a larger correction of the starting time are not on the timeline.
const START_ERROR_MAX: Time = 500_000_000;
const DRAIN_INTERVAL: Duration = Duration::from_millis(10);
/// A state is certified within half this many periods.
const CERTIFICATION_PERIODS: Period = 48;

/// The observer, shared by the threads that feed it and those that report from it. No worker takes this lock.
#[derive(Clone)]
pub struct SharedObserver {
    observer: Arc<Mutex<Observer>>,
    /// Only on a replica.
    pub history: Option<Arc<History>>,
}

impl SharedObserver {
    pub fn lock_observer(&self) -> MutexGuard<'_, Observer> {
        self.observer.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn set_alarm(&self, kind: AlarmKind, cause: Option<String>) {
        self.lock_observer().alarms.set_alarm(kind, cause);
    }

    pub fn create_report(&self) -> NodeReport {
        if let Some(history) = &self.history {
            self.set_alarm(AlarmKind::HistoryUnsaved, history.create_report().failure);
        }
        self.lock_observer().create_report(read_system_clock())
    }

    /// For `status` and the metrics.
    pub fn create_report_with_samples(&self) -> NodeReport {
        match &self.history {
            Some(history) => {
                let cluster = self.lock_observer().get_node().cluster.clone();
                add_samples(self.create_report(), &cluster.program, history)
            }
            None => self.create_report(),
        }
    }
}

struct Drain {
    host: SystemHost,
    clock: RecordingClock,
    /// The monotonic time of the process's creation.
    created_at: Time,
    /// The offset of `clock`, until the replicas have confirmed the time.
    tentative_offset: Option<Time>,
    has_recorded_creation: bool,
    has_sent_confirmation: bool,
    observer: SharedObserver,
    recorder: Option<SyncSender<RecorderInput>>,
    backlog: Arc<Backlog>,
    configuration: Arc<Configuration>,
    /// The generation that all workers run. `None` during a change.
    generation: Option<u32>,
    /// By lane: blocks that are missing from the recording since its last entry.
    lost_counts: Vec<u64>,
    detector: TriggerDetector,
    unsent_trigger: Option<(Trigger, BTreeSet<LoopId>)>,
    trip_changes: TripChanges,
    trip_saves: TripSaves,
    unsent_configuration: Option<Arc<Configuration>>,
}

/// The monotonic times at which to save the checkpoints after recent trips, in order.
#[derive(Default)]
struct TripSaves(VecDeque<Time>);

impl TripSaves {
    /// Returns true if a save is due at `now`. A new trip gets one after `delay`, unless one follows in its second half.
    fn update_schedule(&mut self, now: Time, delay: Time, has_new_trip: bool) -> bool {
        if has_new_trip && self.0.back().is_none_or(|&due_at| due_at < now + delay / 2) {
            self.0.push_back(now + delay);
        }
        self.0.front().is_some_and(|&due_at| now >= due_at) && self.0.pop_front().is_some()
    }
}

impl Drain {
    /// It follows a correction only once the recorder has been told of that.
    fn read_offset(&self) -> Time {
        self.tentative_offset.unwrap_or_else(|| self.clock.read_offset())
    }

    fn read_time_s(&self) -> i64 {
        (read_system_clock().monotonic + self.read_offset()) / 1_000_000_000
    }

    fn record_change(&self, change: ProcessChange, monotonic: Time) {
        let (mut bytes, at) = (Vec::new(), monotonic + self.read_offset());
        encode_entry(&Entry::Process { node: self.host.get_node().get_id(), change, at }, &mut bytes);
        if let Some(recorder) = &self.recorder {
            self.backlog.add_drain(bytes.len());
            _ = recorder.send(RecorderInput::Entries(bytes, self.read_time_s()));
        }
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

    /// Without this, a power loss on all replicas could undo a trip that is as old as the interval between checkpoints.
    fn save_trips(&mut self, has_new_trip: bool) {
        let (now, timing) = (read_system_clock().monotonic, self.host.get_node().cluster.settings.timing);
        if self.trip_saves.update_schedule(now, timing.get_tick(CERTIFICATION_PERIODS), has_new_trip) {
            self.host.get_store().request_save();
        }
    }

    /// Starts the recording again, and returns true, if the time of the start has turned out to be wrong.
    fn restart_after_correction(&mut self) -> bool {
        let Some(previous_offset) = self.tentative_offset else { return false };
        let (is_confirmed, offset) = (self.clock.read_confirmed_time_s().is_some(), self.clock.read_offset());
        let send_input = |input| self.recorder.as_ref().is_some_and(|recorder| recorder.try_send(input).is_ok());
        let is_restarted = (offset - previous_offset).abs() > START_ERROR_MAX;
        let is_outage = self.configuration.get_node(self.host.get_node().get_id()).kind == NodeKind::Actuator
            && read_system_clock().monotonic - self.created_at > get_cold_start_duration_max(&self.configuration);
        if is_restarted && !send_input(RecorderInput::TimeCorrection { is_outage }) {
            return false;
        }
        self.has_sent_confirmation = self.has_sent_confirmation
            || self.clock.is_offset_confirmed(offset, START_ERROR_MAX) && send_input(RecorderInput::TimeConfirmation);
        self.tentative_offset = (!is_confirmed || !self.has_sent_confirmation).then_some(offset);
        self.has_recorded_creation &= !is_restarted;
        is_restarted
    }

    fn drain_rings(&mut self) {
        // In this order, no block from after a correction precedes it in the recording.
        let mut blocks = self.read_blocks();
        let is_restarted = self.restart_after_correction();
        if !std::mem::replace(&mut self.has_recorded_creation, true) {
            self.record_change(ProcessChange::Created, self.created_at);
        }
        let mut has_new_trip = false;
        for block in blocks.iter().flat_map(|(.., bytes)| Block::parse(bytes)) {
            self.detector.observe_block(block);
            has_new_trip |= self.trip_changes.observe_block(&self.configuration.cluster.program, block);
        }
        self.save_trips(has_new_trip);
        let (node, time_s) = (self.host.get_node(), self.read_time_s());
        let mut observer = self.observer.lock_observer();
        for (_, shard, bytes) in &blocks {
            observer.observe_block(*shard, bytes).expect("this process encoded the block");
        }
        let Some(recorder) = &self.recorder else { return };
        self.unsent_configuration.take_if(|new| recorder.try_send(RecorderInput::Configuration(new.clone())).is_ok());
        // A trigger goes first, and waits while the queue is full.
        let triggers = self.detector.take_trigger(time_s).into_iter().chain(self.unsent_trigger.take());
        let trigger = triggers.reduce(|(new, new_loops), (old, old_loops)| {
            (if new.severity > old.severity { new } else { old }, &new_loops | &old_loops)
        });
        self.unsent_trigger = trigger.filter(|(trigger, loops)| {
            let (trigger, loops) = (trigger.clone(), loops.iter().copied().collect());
            recorder.try_send(RecorderInput::Trigger { trigger, loops, is_from_peer: false }).is_err()
        });
        if is_restarted {
            let get_error = |shard: ShardId, block: Block| {
                block.clock.get_offset() - node.timelines[usize::from(shard)].get_offset()
            };
            blocks.retain(|(_, shard, bytes)| {
                Block::parse(bytes).is_ok_and(|block| get_error(*shard, block).abs() <= START_ERROR_MAX)
            });
        }
        let mut drop_blocks = |blocks: &mut Vec<(usize, ShardId, Vec<u8>)>, lost_counts: &mut [u64]| {
            observer.totals.counters.lost_block_count += blocks.len() as u64;
            blocks.drain(..).for_each(|(lane_index, ..)| lost_counts[lane_index] += 1);
        };
        // The recorder must have the configuration of a block's shard.
        if self.backlog.is_full(self.configuration.flight_recorder.memory_mib) || self.unsent_configuration.is_some() {
            drop_blocks(&mut blocks, &mut self.lost_counts);
        }
        let mut entries = Vec::with_capacity(blocks.iter().map(|(.., bytes)| bytes.len() + 16).sum());
        for (shard, &block_count) in node.get_shards().zip(&self.lost_counts).filter(|(_, count)| **count > 0) {
            encode_entry(&Entry::Lost { node: node.get_id(), shard: shard.id, block_count }, &mut entries);
        }
        for &(_, shard, ref bytes) in &blocks {
            encode_entry(&Entry::Block { node: node.get_id(), shard, bytes }, &mut entries);
        }
        if let Some(generation) = self.generation.filter(|_| self.unsent_configuration.is_none()) {
            let at = read_system_clock().monotonic + self.read_offset();
            encode_entry(&Entry::Generation { node: node.get_id(), generation, at }, &mut entries);
        }
        let size = entries.len();
        self.backlog.add_drain(size);
        let is_sent = recorder.try_send(RecorderInput::Entries(entries, time_s)).is_ok();
        if is_sent {
            self.lost_counts.fill(0);
        } else {
            self.backlog.remove_drain(size);
            drop_blocks(&mut blocks, &mut self.lost_counts);
        }
        if !is_sent || self.backlog.is_disk_slow() {
            observer.alarms.set_alarm(AlarmKind::RecordingFailed, Some("the disk is too slow".into()));
        }
    }
}

fn run_recorder(
    mut recorder: Recorder,
    inputs: Receiver<RecorderInput>,
    backlog: Arc<Backlog>,
    observer: SharedObserver,
    notices: NoticeExchange,
    is_replica: bool,
    clock: RecordingClock,
) {
    for input in inputs {
        if let RecorderInput::Entries(entries, _) = &input {
            backlog.remove_drain(entries.len());
        }
        recorder.set_confirmed_time(clock.read_confirmed_time_s());
        // Every node has replicas as peers, so only those need to pass a notice on.
        let is_announced = is_replica || !matches!(input, RecorderInput::Trigger { is_from_peer: true, .. });
        if let Some(announcement) = recorder.record_input(input).filter(|_| is_announced) {
            notices.announce_trigger(announcement);
        }
        for (kind, cause) in recorder.list_alarms() {
            // The drain's alarm lasts until the backlog is short again.
            if kind != AlarmKind::RecordingFailed || !backlog.is_disk_slow() {
                observer.set_alarm(kind, cause);
            }
        }
    }
    recorder.finish();
}

/// Dropping it drains the rings once more and completes the recording.
pub struct Telemetry {
    pub observer: SharedObserver,
    pub notices: NoticeExchange,
    recorder: Option<SyncSender<RecorderInput>>,
    drain: Arc<parking_lot::Mutex<Drain>>,
    /// That of the observer's reports, while it is locked.
    pub configuration: Arc<parking_lot::Mutex<Arc<Configuration>>>,
    history_threads: Option<HistoryThreads>,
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
        let (node_id, samples) = (host.get_node().get_id(), host.get_node().samples.clone());
        let is_replica = configuration.get_node(node_id).kind == NodeKind::Replica;
        let start_history = || History::start_threads(node_id, samples, configuration.clone(), data_directory.clone());
        let history_threads = is_replica.then(start_history).transpose()?;
        let history = history_threads.as_ref().map(|threads| threads.history.clone());
        let observer = SharedObserver { observer: Arc::new(Observer::new(host.get_node()).into()), history };
        let (sender, inputs) = sync_channel(QUEUE_CAPACITY);
        let (node, recorder) = (host.get_node(), (configuration.recording_budget_mib > 0).then_some(sender));
        let clock = RecordingClock::new(node);
        let notices = NoticeExchange::start_thread(configuration.clone(), clock.clone(), recorder.clone())?;
        let drain = Drain {
            host: host.clone(),
            clock: clock.clone(),
            created_at: created_at - read_system_clock().get_offset(),
            tentative_offset: Some(read_system_clock().get_offset()),
            has_recorded_creation: false,
            has_sent_confirmation: false,
            observer: observer.clone(),
            recorder: recorder.clone(),
            backlog: Arc::default(),
            configuration: configuration.clone(),
            lost_counts: vec![0; node.get_shards().count()],
            detector: TriggerDetector::new(configuration),
            unsent_trigger: None,
            trip_changes: TripChanges::default(),
            trip_saves: TripSaves::default(),
            generation: Some(node.cluster.generation),
            unsent_configuration: None,
        };
        let (backlog, drain) = (drain.backlog.clone(), Arc::new(parking_lot::Mutex::new(drain)));
        let mut telemetry = Self {
            observer,
            notices,
            recorder,
            history_threads,
            drain: drain.clone(),
            configuration: Arc::new(configuration.clone().into()),
            is_stopping: Arc::default(),
            threads: Vec::new(),
        };
        if telemetry.recorder.is_some() {
            let (observer, notices) = (telemetry.observer.clone(), telemetry.notices.clone());
            let recorder = Recorder::new(configuration.clone(), data_directory);
            let run = move || run_recorder(recorder, inputs, backlog, observer, notices, is_replica, clock);
            telemetry.threads.push(quorumloop_node::spawn_service_thread("recorder", run)?);
        }
        let is_stopping = telemetry.is_stopping.clone();
        telemetry.threads.push(quorumloop_node::spawn_service_thread("observer", move || {
            while !is_stopping.load(Relaxed) {
                drain.lock().drain_rings();
                std::thread::sleep(DRAIN_INTERVAL);
            }
            let mut drain = drain.lock();
            drain.drain_rings();
            drain.record_change(ProcessChange::Killed, read_system_clock().monotonic);
            // The recorder's thread ends with the last sender.
            drain.recorder = None;
        })?);
        Ok(telemetry)
    }

    pub fn add_handlers(&self, handlers: &mut Handlers) -> io::Result<()> {
        self.notices.add_handlers(handlers);
        if let Some(history) = self.observer.history.clone() {
            let recent = history.clone();
            handlers.add_handler(move |request: RecentSamplesRequest| request.create_response(&recent));
            history.clone().start_repair()?;
            let compared = history.clone();
            handlers.add_handler(serialize_calls("compare", move |request| compared.answer_repair_request(&request))?);
            handlers.add_handler(serialize_calls("export", move |request| history.answer_request(&request))?);
        }
        Ok(())
    }

    /// Saves the recording around an alarm. It does not block.
    pub fn trigger_incident(&self, RaisedAlarm { severity, cause, loops }: RaisedAlarm) {
        let trigger = Trigger { severity, cause, time_s: self.notices.read_time_s() };
        let input = RecorderInput::Trigger { trigger, loops, is_from_peer: false };
        _ = self.recorder.as_ref().map(|recorder| recorder.try_send(input));
    }

    pub fn note_configuration(&self, configuration: &Arc<Configuration>, node_settings: NodeSettings) {
        self.observer.lock_observer().totals.node_settings = node_settings;
        self.observer.lock_observer().totals.settings = SharedSettings::new(&configuration.cluster);
        self.notices.replace_configuration(configuration.clone());
        self.observer.history.iter().for_each(|history| history.replace_configuration(configuration.clone()));
        *self.configuration.lock() = configuration.clone();
        // It reaches the recorder with the next drain, so that no reload waits for the disk.
        let mut drain = self.drain.lock();
        (drain.configuration, drain.unsent_configuration) = (configuration.clone(), Some(configuration.clone()));
    }

    /// Call it before the workers change, and [`Self::replace_host`] after that.
    pub fn suspend_generation(&self) {
        self.drain.lock().generation = None;
    }

    /// Drains the rings of the former host, and continues with those of `host`, whose workers all run `configuration`.
    pub fn replace_host(&self, host: &SystemHost, configuration: &Arc<Configuration>, node_settings: NodeSettings) {
        let (node, mut reported_configuration, mut drain) =
            (host.get_node(), self.configuration.lock(), self.drain.lock());
        drain.drain_rings();
        let former_ids = drain.host.get_node().get_shards().map(|shard| shard.id);
        let lost_counts = BTreeMap::from_iter(former_ids.zip(drain.lost_counts.iter().copied()));
        drain.lost_counts = node.get_shards().map(|shard| lost_counts.get(&shard.id).copied().unwrap_or(0)).collect();
        drain.detector.replace_configuration(configuration);
        drain.clock.replace_node(node);
        (drain.host, drain.generation) = (host.clone(), Some(node.cluster.generation));
        (drain.configuration, drain.unsent_configuration) = (configuration.clone(), Some(configuration.clone()));
        self.observer.lock_observer().replace_node(node);
        *reported_configuration = configuration.clone();
        drop((reported_configuration, drain));
        self.note_configuration(configuration, node_settings);
    }
}

impl Drop for Telemetry {
    fn drop(&mut self) {
        self.recorder = None;
        self.notices.disconnect_recorder();
        self.is_stopping.store(true, Relaxed);
        let (started_at, timeout) = (Instant::now(), 2 * STOP_TIMEOUT);
        self.history_threads = None;
        while !self.threads.iter().all(JoinHandle::is_finished) {
            if started_at.elapsed() > timeout {
                return tracing::error!(
                    "the recording is incomplete: its last write has not finished after {timeout:?}"
                );
            }
            std::thread::sleep(DRAIN_INTERVAL);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_two_trips_is_saved_after_its_certification_and_within_the_delay() {
        for second_trip_at in 1..100 {
            let mut saves = TripSaves::default();
            let is_due = |&now: &Time| saves.update_schedule(now, 48, now == 0 || now == second_trip_at);
            let save_times: Vec<_> = (0..200).filter(is_due).collect();
            for trip_at in [0, second_trip_at] {
                assert!(
                    save_times.iter().any(|time| (24..=48).contains(&(time - trip_at))),
                    "{trip_at}: {save_times:?}"
                );
            }
        }
    }
}
