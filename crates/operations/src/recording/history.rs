//! The recent past of a node, compressed in memory, in blocks of one second that can each be read by themselves.

use super::IncidentFile;
use crate::Configuration;
use anyhow::Result;
use quorumloop_files::compression::Compressor;
use quorumloop_files::recording::{CHUNK_SIZE, MAIN_STREAM, decode_entries};
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

/// The entries that were drained in one second of the wall clock, or in a part of it. So all nodes cut at the same times.
pub struct Second {
    /// Consecutive seconds have consecutive numbers.
    pub number: u64,
    pub time_s: i64,
    pub configuration: Arc<Configuration>,
    pub chunks: Vec<Vec<u8>>,
    /// Set if it must be saved.
    pub incident: Option<Arc<IncidentFile>>,
}

impl Second {
    pub fn get_size(&self) -> usize {
        self.chunks.iter().map(Vec::len).sum()
    }
}

pub struct History {
    compressor: Compressor,
    /// Complete and not saved, oldest first.
    pub seconds: VecDeque<Second>,
    open_second: Option<Second>,
    next_number: u64,
    /// The last incident, whose interval may include seconds to come.
    incident: Option<Arc<IncidentFile>>,
}

impl History {
    pub fn new() -> Self {
        let compressor = Compressor::new(MAIN_STREAM);
        Self { compressor, seconds: VecDeque::new(), open_second: None, next_number: 0, incident: None }
    }

    pub fn push_entries(&mut self, entries: &[u8], time_s: i64, configuration: &Arc<Configuration>) -> Result<()> {
        if self.open_second.as_ref().is_some_and(|second| second.time_s != time_s) {
            self.close_second();
        }
        if entries.is_empty() {
            return Ok(());
        }
        let second = self.open_second.get_or_insert_with(|| {
            self.next_number += 1;
            let incident = self.incident.clone().filter(|incident| incident.interval_s.contains(&time_s));
            Second {
                number: self.next_number,
                time_s,
                configuration: configuration.clone(),
                chunks: Vec::new(),
                incident,
            }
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
    /// was paused still has the time before the pause.
    pub fn close_second(&mut self) {
        let Some(mut second) = self.open_second.take() else { return };
        second.chunks.push(self.compressor.finish_chunk());
        self.compressor.restart_stream();
        let settings = &second.configuration.flight_recorder;
        let mut size = self.seconds.iter().chain([&second]).map(Second::get_size).sum::<usize>();
        while (size > settings.memory_mib << 20 || self.seconds.len() >= settings.history_s)
            && let Some(oldest) = self.seconds.pop_front()
        {
            size -= oldest.get_size();
        }
        self.seconds.push_back(second);
    }

    /// Returns how many seconds of `interval_s` no incident covers yet, up to the last one that is to come.
    pub fn count_new_seconds(&self, interval_s: &Range<i64>, now_s: i64) -> usize {
        let seconds = self.seconds.iter().chain(&self.open_second);
        let past_count =
            seconds.filter(|second| second.incident.is_none() && interval_s.contains(&second.time_s)).count();
        let is_covered =
            |time_s: &i64| self.incident.as_ref().is_some_and(|incident| incident.interval_s.contains(time_s));
        past_count + (interval_s.start.max(now_s + 1)..interval_s.end).filter(|time_s| !is_covered(time_s)).count()
    }

    /// Marks the seconds of `incident` to be saved, also those to come.
    pub fn mark_incident(&mut self, incident: IncidentFile, now_s: i64) {
        let incident = Arc::new(incident);
        for second in self.seconds.iter_mut().chain(&mut self.open_second) {
            if incident.interval_s.contains(&second.time_s) {
                second.incident.get_or_insert(incident.clone());
            }
        }
        // The previous incident is far ahead only if the clock has stepped back.
        let is_extended = |previous: &Arc<IncidentFile>| {
            previous.interval_s.end < incident.interval_s.end || previous.interval_s.start > now_s
        };
        if self.incident.as_ref().is_none_or(is_extended) {
            self.incident = Some(incident);
        }
    }
}
