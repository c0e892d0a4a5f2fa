//! The recent past of a node, compressed in memory, in blocks of one second that can each be read by themselves.

use super::{IncidentFile, Severity};
use anyhow::Result;
use quorumloop_configuration::Configuration;
use quorumloop_files::compression::Compressor;
use quorumloop_files::recording::{CHUNK_SIZE, MAIN_STREAM, decode_entries};
use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::path::PathBuf;
use std::sync::Arc;

/// The entries that were drained in one second of the timeline, or in a part of it. So all nodes cut at the same times.
pub struct Second {
    /// Consecutive seconds have consecutive numbers.
    pub number: u64,
    pub time_s: i64,
    /// The replicas have corrected the clock since.
    pub has_wrong_time: bool,
    pub configuration: Arc<Configuration>,
    /// Empty once they are synchronized.
    pub chunks: Vec<Vec<u8>>,
    /// The most severe incident that covers it.
    pub incident: Option<Arc<IncidentFile>>,
    /// The segment that has it, and the severity with which it was last saved.
    pub saved: Option<(PathBuf, Severity)>,
}

impl Second {
    pub fn get_size(&self) -> usize {
        self.chunks.iter().map(Vec::len).sum()
    }

    pub fn get_severity(&self) -> Option<Severity> {
        self.incident.as_ref().map(|incident| incident.severity)
    }

    /// Its records, or a higher severity, must still be written.
    fn is_pending(&self) -> bool {
        self.get_severity() > self.saved.as_ref().map(|&(_, severity)| severity)
    }

    /// Pending seconds are dropped in ascending order of this.
    fn get_priority(&self) -> impl Ord + use<> {
        (self.get_severity(), Reverse(self.number))
    }
}

pub struct History {
    compressor: Compressor,
    /// Complete, oldest first.
    seconds: VecDeque<Second>,
    open_second: Option<Second>,
    next_number: u64,
    /// The last incident of each severity, whose interval may include seconds to come.
    incidents: BTreeMap<Severity, Arc<IncidentFile>>,
    /// Seconds of incidents that were dropped before they could be saved.
    pub lost_second_count: u64,
}

impl History {
    pub fn new() -> Self {
        let (seconds, open_second, next_number, incidents, lost_second_count) = Default::default();
        Self {
            compressor: Compressor::new(MAIN_STREAM),
            seconds,
            open_second,
            next_number,
            incidents,
            lost_second_count,
        }
    }

    fn find_incident(&self, time_s: i64) -> Option<&Arc<IncidentFile>> {
        self.incidents.values().rfind(|incident| incident.interval_s.contains(&time_s))
    }

    pub fn push_entries(&mut self, entries: &[u8], time_s: i64, configuration: &Arc<Configuration>) -> Result<()> {
        if self.open_second.as_ref().is_some_and(|second| second.time_s != time_s) {
            self.close_second();
        }
        if entries.is_empty() {
            return Ok(());
        }
        let incident = self.find_incident(time_s).cloned();
        let second = self.open_second.get_or_insert_with(|| {
            self.next_number += 1;
            let (number, configuration) = (self.next_number, configuration.clone());
            Second { number, time_s, has_wrong_time: false, configuration, chunks: Vec::new(), incident, saved: None }
        });
        decode_entries(entries, |entry| {
            self.compressor.push_entry(&entry);
            second
                .chunks
                .extend((self.compressor.get_pending_size() >= CHUNK_SIZE).then(|| self.compressor.finish_chunk()));
            Ok(())
        })
    }

    /// Completes the open second, and drops the oldest ones beyond the limits. They are counted, not aged, so a node that
    /// was paused still has the time before the pause. Pending seconds have `memory_mib` to themselves, and no age limit.
    pub fn close_second(&mut self) {
        let Some(mut second) = self.open_second.take() else { return };
        second.chunks.push(self.compressor.finish_chunk());
        self.compressor.restart_stream();
        let settings = &second.configuration.flight_recorder;
        let (size_max, count_max) = (settings.memory_mib << 20, settings.history_s);
        self.seconds.push_back(second);

        let (mut size, mut count) = (0, 0);
        let first_kept = self.seconds.iter().rev().take_while(|second| {
            (size, count) = (size + if second.is_pending() { 0 } else { second.get_size() }, count + 1);
            count == 1 || size <= size_max && count <= count_max
        });
        let first_number = first_kept.last().map_or(0, |second| second.number);
        self.seconds.retain(|second| second.number >= first_number || second.is_pending());

        // The first one always stays, so the alarm lasts until the disk takes incidents again.
        while self.list_pending_seconds().count() > 1
            && self.list_pending_seconds().map(Second::get_size).sum::<usize>() > size_max
        {
            let unsaved = self.list_pending_seconds().filter(|second| second.saved.is_none());
            let number = unsaved.min_by_key(|second| second.get_priority()).map(|second| second.number);
            self.seconds.retain(|second| Some(second.number) != number);
            self.lost_second_count += 1;
        }
    }

    fn list_pending_seconds(&self) -> impl Iterator<Item = &Second> {
        self.seconds.iter().filter(|second| second.is_pending())
    }

    /// Returns the seconds to write: the most severe first, and among those the oldest.
    pub fn sort_pending_seconds(&mut self) -> Vec<&mut Second> {
        let mut seconds: Vec<_> = self.seconds.iter_mut().filter(|second| second.is_pending()).collect();
        seconds.sort_by_key(|second| Reverse(second.get_priority()));
        seconds
    }

    /// Drops the seconds that no incident waits for, and the incidents whose intervals refer to the former times.
    pub fn discard_seconds(&mut self) {
        self.close_second();
        self.seconds.retain(Second::is_pending);
        self.seconds.iter_mut().for_each(|second| second.has_wrong_time = true);
        self.incidents.clear();
        // The next second continues no segment.
        self.next_number += 1;
    }

    /// The earliest time in memory.
    pub fn find_start_s(&self) -> Option<i64> {
        self.seconds.iter().chain(&self.open_second).map(|second| second.time_s).min()
    }

    /// Marks the seconds of `incident` to be saved, also those to come. Returns how many had no equally severe incident.
    pub fn mark_incident(&mut self, incident: IncidentFile, now_s: i64) -> usize {
        let (severity, interval_s, incident) = (incident.severity, incident.interval_s.clone(), Arc::new(incident));
        let is_new = |time_s: &i64| self.find_incident(*time_s).is_none_or(|other| other.severity < severity);
        let mut count = (interval_s.start.max(now_s + 1)..interval_s.end).filter(is_new).count();
        for second in self.seconds.iter_mut().chain(&mut self.open_second) {
            if interval_s.contains(&second.time_s) && second.get_severity() < Some(severity) {
                second.incident = Some(incident.clone());
                count += 1;
            }
        }
        // The previous incident is far ahead only if the clock has stepped back.
        let is_extended = |previous: &Arc<IncidentFile>| {
            previous.interval_s.end < interval_s.end || previous.interval_s.start > now_s
        };
        if self.incidents.get(&severity).is_none_or(is_extended) {
            self.incidents.insert(severity, incident);
        }
        count
    }
}
