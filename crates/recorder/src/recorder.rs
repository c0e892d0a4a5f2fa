//! Passes a node's entries to the disk: all of them, or only the seconds around each incident.

use super::history::History;
use super::retention::DAY_S;
use super::segments::{SegmentWriter, measure_seconds};
use super::{Announcement, IncidentFile, Severity, Trigger, has_recording_directory};
use quorumloop_alarm::AlarmKind;
use quorumloop_configuration::Configuration;
use quorumloop_configuration::read_text;
use quorumloop_configuration::settings::SettingsFile;
use quorumloop_controller::Program;
use quorumloop_files::entry::Entry;
use quorumloop_files::recording::decode_entries;
use quorumloop_wire::LoopId;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

/// The time between attempts while the disk fails.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// An incident starts this long before its trigger. That holds a certified state of each loop, from which `replay` can
/// execute: replicas record one every 512 periods.
const LEAD_PERIODS: i64 = 768;
const LEAD_DURATIONS_S: Range<i64> = 5..30;
/// An incident ends this many whole seconds after that of its trigger.
const TRAIL_DURATION_S: i64 = 2;
/// Single misses can be routine, so minor triggers count only while they have written less than this share of the budget
/// in a day.
const MINOR_BUDGET_SHARE: f64 = 0.25;

pub enum RecorderInput {
    /// Encoded entries, possibly none, and the time on the timeline at which they were drained.
    Entries(Vec<u8>, i64),
    /// The replicas have corrected the time with which the node started, so the entries so far have wrong periods.
    TimeCorrection {
        /// The node has signaled misses for longer than a cold start takes, so those entries are saved.
        is_outage: bool,
    },
    /// The replicas have confirmed the time of the entries since the start or the last correction.
    TimeConfirmation,
    /// A reload has changed the configuration.
    Configuration(Arc<Configuration>),
    Trigger {
        trigger: Trigger,
        /// It concerns their sites.
        loops: Vec<LoopId>,
        is_from_peer: bool,
    },
    /// Gets `None` once the operator's request is on the disk, and otherwise the cause.
    Confirmation(SyncSender<Option<String>>),
}

/// An interval without records.
struct Gap {
    /// Its last second. `None` if the next entries end it.
    end_s: Option<i64>,
    cause: String,
}

pub struct Recorder {
    configuration: Arc<Configuration>,
    /// That of the start. Every generation of the node shares its added programs, which a revised configuration lacks.
    program: Program,
    writer: SegmentWriter,
    history: History,
    /// Of the last entries.
    now_s: i64,
    /// The bytes that minor incidents have written. It falls at the rate that [`MINOR_BUDGET_SHARE`] allows.
    minor_size: f64,
    is_ignoring_minor_triggers: bool,
    /// From lost blocks, or from a failed write or a restart of a continuous recording.
    last_gap: Option<Gap>,
    /// Why the disk cannot be written, or a continuous recording has a gap.
    disk_failure: Option<String>,
    /// The most severe incident that waits in memory, and why it does.
    unsaved_incident: Option<(Severity, String)>,
    failed_at: Option<Instant>,
}

impl Recorder {
    pub fn new(configuration: Arc<Configuration>, data_directory: PathBuf) -> Self {
        // The downtime follows every gap of the earlier process, so those need not be stored.
        let is_resumed = configuration.flight_recorder.continuous && has_recording_directory(&data_directory);
        Self {
            writer: SegmentWriter::new(data_directory, configuration.recording_budget_mib),
            history: History::new(),
            program: configuration.cluster.program.clone(),
            configuration,
            now_s: 0,
            minor_size: 0.0,
            is_ignoring_minor_triggers: false,
            last_gap: is_resumed.then(|| Gap { end_s: None, cause: "the node was restarted".into() }),
            disk_failure: None,
            unsaved_incident: None,
            failed_at: None,
        }
    }

    /// Stored incidents age only by this time. While it is `None`, all count as new.
    pub fn set_confirmed_time(&mut self, time_s: Option<i64>) {
        self.writer.now_s = time_s;
    }

    /// Returns the cause of each of the recorder's alarms, or `None` if it is not raised.
    pub fn list_alarms(&self) -> [(AlarmKind, Option<String>); 2] {
        let incident_cause = self.unsaved_incident.as_ref().map(|(_, cause)| cause.clone());
        [(AlarmKind::RecordingFailed, self.disk_failure.clone()), (AlarmKind::IncidentUnsaved, incident_cause)]
    }

    /// Returns a trigger that peers may have to save too.
    pub fn record_input(&mut self, input: RecorderInput) -> Option<Announcement> {
        let is_continuous = self.configuration.flight_recorder.continuous;
        let may_write = self.failed_at.is_none_or(|failed_at| failed_at.elapsed() >= RETRY_INTERVAL);
        if let RecorderInput::Entries(_, time_s) = input {
            let first_s = self.history.find_start_s().unwrap_or(time_s);
            self.writer.programs.follow_program(&self.program, first_s, time_s);
        }
        match input {
            RecorderInput::Entries(entries, time_s) if is_continuous => {
                self.now_s = time_s;
                self.note_gap(&entries, time_s, self.disk_failure.clone());
                if !entries.is_empty() && may_write {
                    let result = self.writer.write_entries(&entries, &self.configuration);
                    self.note_continuous_write(result);
                }
            }
            RecorderInput::Entries(entries, time_s) => {
                self.note_gap(&entries, time_s, None);
                self.history.push_entries(&entries, time_s, &self.configuration).expect("this process encoded them");
                let elapsed_s = time_s - std::mem::replace(&mut self.now_s, time_s);
                let recovered_size = self.get_minor_size_max() * elapsed_s.max(0) as f64 / DAY_S as f64;
                self.minor_size = (self.minor_size - recovered_size).max(0.0);
                if elapsed_s != 0 && may_write {
                    self.save_pending_seconds();
                }
            }
            RecorderInput::TimeCorrection { is_outage } => {
                if is_outage {
                    self.mark_history(Severity::Major, "an outage before the replicas corrected the clock");
                }
                self.history.close_second();
                self.save_pending_seconds();
                self.history.discard_seconds();
                self.writer.note_time_correction();
                // Its `end_s` is on the former clock.
                if self.find_recent_gap().is_some() {
                    self.last_gap.iter_mut().for_each(|gap| gap.end_s = None);
                }
            }
            RecorderInput::TimeConfirmation => self.writer.confirm_time(),
            RecorderInput::Configuration(configuration) => {
                self.history.close_second();
                self.writer.budget_mib = configuration.recording_budget_mib;
                self.configuration = configuration;
            }
            RecorderInput::Trigger { trigger, loops, .. } if !is_continuous => {
                let is_new = self.start_incident(&trigger)?;
                let is_announced = trigger.severity != Severity::Request && (is_new || !loops.is_empty());
                return is_announced.then_some(Announcement { trigger, loops, is_new });
            }
            RecorderInput::Trigger { .. } => {}
            RecorderInput::Confirmation(sender) => {
                self.history.close_second();
                self.save_pending_seconds();
                let unsaved_request =
                    self.unsaved_incident.clone().filter(|(severity, _)| *severity >= Severity::Request);
                let gap = self.disk_failure.clone().filter(|_| is_continuous).or_else(|| self.find_recent_gap());
                _ = sender.send(unsaved_request.map(|(_, cause)| cause).or(gap));
            }
        }
        None
    }

    fn note_continuous_write(&mut self, result: anyhow::Result<()>) {
        self.disk_failure = result.err().map(|error| format!("{error:#}"));
        self.failed_at = self.disk_failure.is_some().then(Instant::now);
    }

    /// Notes a gap at `time_s` if there is a `write_failure`, or if `entries` report lost blocks.
    fn note_gap(&mut self, entries: &[u8], time_s: i64, write_failure: Option<String>) {
        let mut has_lost_blocks = false;
        let visit_entry = |entry| {
            has_lost_blocks |= matches!(entry, Entry::Lost { .. });
            Ok(())
        };
        decode_entries(entries, visit_entry).expect("this process encoded them");
        let cause = write_failure.or_else(|| has_lost_blocks.then(|| "the disk or the host was too slow".into()));
        self.last_gap = cause.map(|cause| Gap { end_s: None, cause }).or(self.last_gap.take());
        if let Some(gap) = &mut self.last_gap {
            gap.end_s.get_or_insert(time_s);
        }
    }

    /// Returns why the recording lacks records of the last `history_s`, which a request asks for.
    fn find_recent_gap(&self) -> Option<String> {
        let Gap { end_s, cause } = self.last_gap.as_ref()?;
        // A gap is in the future if the clock has been corrected since.
        let age_s = end_s.map_or(0, |end_s| self.now_s.abs_diff(end_s));
        (age_s < self.configuration.flight_recorder.history_s as u64)
            .then(|| format!("the recording has a gap that ended {age_s} s ago: {cause}"))
    }

    /// Marks all seconds in memory to be saved. The peers are not told.
    fn mark_history(&mut self, severity: Severity, cause: &str) {
        self.history.close_second();
        let trigger = Trigger { severity, cause: cause.into(), time_s: self.now_s };
        let interval_s = self.get_history_interval(self.now_s);
        self.history.mark_incident(IncidentFile::new(trigger, interval_s), self.now_s);
    }

    /// Saves the history, which would otherwise end with the process.
    pub fn finish(mut self) {
        self.mark_history(Severity::Minor, "a node was stopped");
        // The operator may have raised the budget for a waiting incident, and be restarting the node to apply that.
        if self.unsaved_incident.is_some() {
            self.writer.budget_mib = self.writer.budget_mib.max(self.read_configured_budget_mib().unwrap_or(0));
        }
        self.save_pending_seconds();
        for (kind, cause) in self.list_alarms() {
            cause.inspect(|cause| tracing::warn!("{}: {cause}", kind.get_definition().subject));
        }
    }

    fn read_configured_budget_mib(&self) -> Option<u64> {
        let text = read_text(&self.configuration.path).ok()?;
        Some(SettingsFile::parse_text(&text).ok()?.get_recording_budget_mib())
    }

    fn get_history_interval(&self, time_s: i64) -> Range<i64> {
        self.history.find_start_s().unwrap_or(time_s).min(time_s)..time_s + 1
    }

    fn get_minor_size_max(&self) -> f64 {
        MINOR_BUDGET_SHARE * (self.configuration.recording_budget_mib << 20) as f64
    }

    /// Sets the alarms. A second that cannot be written stays in the history.
    fn save_pending_seconds(&mut self) {
        self.unsaved_incident = None;
        for seconds in
            self.history.sort_pending_seconds().chunk_by_mut(|first, second| first.incident == second.incident)
        {
            let incident = seconds[0].incident.clone().expect("it is pending");
            let (size, future_count) = (measure_seconds(seconds), incident.interval_s.end - self.now_s);
            let result =
                self.writer.save_seconds(seconds, &incident, future_count.clamp(0, 1 + TRAIL_DURATION_S) as u64);
            if incident.severity == Severity::Minor {
                self.minor_size += (size - measure_seconds(seconds)) as f64;
            }
            if let Err(error) = result {
                let cause = format!("{:?} waits in memory: {error:#}", incident.cause);
                self.unsaved_incident.get_or_insert((incident.severity, cause));
            }
        }
        if !self.configuration.flight_recorder.continuous {
            let result = self.writer.check_directory(&self.configuration);
            self.disk_failure = result.err().map(|error| format!("{error:#}"));
            self.failed_at = self.unsaved_incident.is_some().then(Instant::now);
        } else if let result @ Err(_) = self.writer.sync_open_segment() {
            self.note_continuous_write(result);
        }
        if self.unsaved_incident.is_none()
            && let count @ 1.. = std::mem::take(&mut self.history.lost_second_count)
        {
            tracing::warn!("{count} seconds of incidents were lost, because they exceeded flight_recorder.memory_mib");
        }
    }

    /// Returns whether it has extended the saved time or raised its severity, or `None` if it is ignored.
    fn start_incident(&mut self, trigger: &Trigger) -> Option<bool> {
        let Trigger { severity, ref cause, time_s } = *trigger;
        if severity == Severity::Minor {
            let is_ignored = self.minor_size >= self.get_minor_size_max();
            if !std::mem::replace(&mut self.is_ignoring_minor_triggers, is_ignored) && is_ignored {
                tracing::warn!("ignoring minor triggers, which have used their share of recording_budget_mib: {cause}");
            }
            if is_ignored {
                return None;
            }
        }
        let lead_s = (self.configuration.cluster.settings.timing.get_tick(LEAD_PERIODS) / 1_000_000_000 + 1)
            .clamp(LEAD_DURATIONS_S.start, LEAD_DURATIONS_S.end);
        let interval_s = match severity {
            Severity::Request => self.get_history_interval(time_s),
            _ => time_s - lead_s..time_s + 1 + TRAIL_DURATION_S,
        };
        let second_count = self.history.mark_incident(IncidentFile::new(trigger.clone(), interval_s), self.now_s);
        if second_count == 0 {
            return Some(false);
        }
        if second_count as i64 > TRAIL_DURATION_S || severity >= Severity::Request {
            tracing::info!("saving the recording: {cause}");
        }
        self.save_pending_seconds();
        Some(true)
    }
}
