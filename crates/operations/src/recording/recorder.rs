//! Passes a node's entries to the disk: all of them, or only the seconds around each incident.

use super::history::History;
use super::limit::IncidentLimit;
use super::segments::SegmentWriter;
use super::{IncidentFile, Severity, Trigger};
use crate::Configuration;
use anyhow::Result;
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

pub enum RecorderInput {
    /// Encoded entries, possibly none, and the Unix time at which they were drained.
    Entries(Vec<u8>, i64),
    /// A reload has changed the configuration.
    Configuration(Arc<Configuration>),
    Trigger {
        trigger: Trigger,
        is_from_peer: bool,
    },
    /// Gets the cause of the alarm, if there is one, once everything that was triggered before is on the disk.
    Confirmation(SyncSender<Option<String>>),
}

pub struct Recorder {
    configuration: Arc<Configuration>,
    writer: SegmentWriter,
    history: History,
    limit: IncidentLimit,
    started_at: Instant,
    /// Of the last entries.
    now_s: i64,
    failure: Option<(String, Instant)>,
    is_over_limit: bool,
}

impl Recorder {
    pub fn new(configuration: Arc<Configuration>, data_directory: PathBuf) -> Self {
        Self {
            writer: SegmentWriter::new(data_directory),
            history: History::new(),
            limit: IncidentLimit::new(configuration.flight_recorder.incidents_per_day),
            configuration,
            started_at: Instant::now(),
            now_s: 0,
            failure: None,
            is_over_limit: false,
        }
    }

    /// Why the recording currently has a gap, or an incident could not be saved.
    pub fn find_alarm(&self) -> Option<&str> {
        self.failure.as_ref().map(|(cause, _)| cause.as_str())
    }

    /// Returns a trigger that has extended the saved time, so that the peers must save it too.
    pub fn record_input(&mut self, input: RecorderInput) -> Option<Trigger> {
        match input {
            RecorderInput::Entries(entries, _) if self.configuration.flight_recorder.continuous => {
                if !entries.is_empty() {
                    self.attempt_write(|recorder| recorder.writer.write_entries(&entries, &recorder.configuration))
                }
            }
            RecorderInput::Entries(entries, time_s) => {
                self.history.push_entries(&entries, time_s, &self.configuration).expect("this process encoded them");
                if std::mem::replace(&mut self.now_s, time_s) != time_s {
                    self.attempt_write(Self::save_marked_seconds);
                }
            }
            RecorderInput::Configuration(configuration) => {
                self.history.close_second();
                self.configuration = configuration;
            }
            RecorderInput::Trigger { trigger, is_from_peer } => return self.start_incident(trigger, is_from_peer),
            RecorderInput::Confirmation(sender) => {
                self.save_all_marked();
                _ = sender.send(self.find_alarm().map(String::from));
            }
        }
        None
    }

    /// Saves the history, which would otherwise end with the process.
    pub fn finish(mut self) -> Option<String> {
        let trigger = Trigger { severity: Severity::Request, cause: "a node was stopped".into(), time_s: self.now_s };
        self.start_incident(trigger, false);
        self.save_all_marked();
        self.failure.map(|(cause, _)| cause)
    }

    fn save_all_marked(&mut self) {
        self.history.close_second();
        self.failure = None;
        self.attempt_write(Self::save_marked_seconds);
    }

    /// A failure raises the alarm. The next attempt starts a new segment.
    fn attempt_write(&mut self, write: impl FnOnce(&mut Self) -> Result<()>) {
        if self.failure.as_ref().is_none_or(|(_, failed_at)| failed_at.elapsed() >= RETRY_INTERVAL) {
            self.failure = write(self).err().map(|error| (format!("{error:#}"), Instant::now()));
        }
    }

    /// A second that cannot be written stays in the history.
    fn save_marked_seconds(&mut self) -> Result<()> {
        self.writer.check_directory(&self.configuration)?;
        while let Some(index) = self.history.seconds.iter().position(|second| second.incident.is_some()) {
            self.writer.write_second(&self.history.seconds[index])?;
            self.history.seconds.remove(index);
        }
        self.writer.sync_segment()
    }

    fn start_incident(&mut self, trigger: Trigger, is_from_peer: bool) -> Option<Trigger> {
        if self.configuration.flight_recorder.continuous {
            return None;
        }
        let Trigger { severity, ref cause, time_s } = trigger;
        let lead_s = (self.configuration.cluster.settings.timing.get_tick(LEAD_PERIODS) / 1_000_000_000 + 1)
            .clamp(LEAD_DURATIONS_S.start, LEAD_DURATIONS_S.end);
        let interval_s = match severity {
            Severity::Request => 0..time_s + 1,
            _ => time_s - lead_s..time_s + 1 + TRAIL_DURATION_S,
        };
        let second_count = self.history.count_new_seconds(&interval_s, self.now_s);
        if second_count == 0 {
            return None;
        }
        let count = second_count as f64 / (interval_s.end - interval_s.start) as f64;
        let is_allowed = self.limit.take_incidents(count, severity, is_from_peer, self.started_at.elapsed());
        if !std::mem::replace(&mut self.is_over_limit, !is_allowed) && !is_allowed {
            tracing::warn!("not saving incidents because of flight_recorder.incidents_per_day, starting with: {cause}");
        }
        if !is_allowed {
            return None;
        }
        if count > 0.5 || severity == Severity::Request {
            tracing::info!("saving the recording: {cause}");
        }
        self.history.mark_incident(IncidentFile::new(cause.clone(), time_s, interval_s), self.now_s);
        self.attempt_write(Self::save_marked_seconds);
        (severity != Severity::Request).then_some(trigger)
    }
}
