//! Reads one node's segments as a single stream of entries.

use anyhow::Result;
use quorumloop_analysis::manifest::DamagedSegment;
use quorumloop_engine::Block;
use quorumloop_files::entry::{Entry, ProcessChange};
use quorumloop_files::recording::{RecordingReader, encode_entry, has_header_size};
use quorumloop_recorder::IncidentFile;
use quorumloop_wire::{NodeId, Time};
use std::collections::VecDeque;
use std::path::PathBuf;

/// An encoded entry, with its time on the node's timeline.
pub struct TimedEntry {
    pub time: Time,
    pub node: NodeId,
    pub is_creation: bool,
    pub is_block: bool,
    pub bytes: Vec<u8>,
}

impl TimedEntry {
    fn new(entry: &Entry, node: NodeId, time: Time) -> Self {
        let mut bytes = Vec::new();
        encode_entry(entry, &mut bytes);
        Self {
            time,
            node,
            is_block: matches!(entry, Entry::Block { .. }),
            is_creation: matches!(entry, Entry::Process { change: ProcessChange::Created, .. }),
            bytes,
        }
    }
}

pub struct Source {
    segments: VecDeque<PathBuf>,
    /// The open segment, and its reader.
    reader: Option<(PathBuf, RecordingReader)>,
    pub damaged_segments: Vec<DamagedSegment>,
    entries: VecDeque<TimedEntry>,
    /// The node and the time of the last entry, unless that ended the process.
    running: Option<(NodeId, Time)>,
    last_block_at: Time,
    /// The node recorded its own stop after its last block.
    pub has_orderly_stop: bool,
    /// The node counts as stopped, so its next block resumes it unless it starts a process.
    is_stopped: bool,
    /// The Unix time of the last block on the node's wall clock.
    last_block_s: i64,
    last_block_monotonic: Option<Time>,
}

impl Source {
    pub fn new(segments: impl IntoIterator<Item = PathBuf>) -> Self {
        let segments = segments.into_iter().collect();
        Self {
            segments,
            reader: None,
            damaged_segments: Vec::new(),
            entries: VecDeque::new(),
            running: None,
            last_block_at: 0,
            has_orderly_stop: false,
            is_stopped: false,
            last_block_s: 0,
            last_block_monotonic: None,
        }
    }

    /// Makes the first block resume the node. Call it before any entry is taken.
    pub fn resume_at_start(&mut self) {
        if let Some(&TimedEntry { node, time, is_creation: false, .. }) = self.peek_entry() {
            self.entries.push_front(TimedEntry::new(
                &Entry::Process { node, change: ProcessChange::Resumed, at: time },
                node,
                time,
            ));
        }
    }

    pub fn peek_entry(&mut self) -> Option<&TimedEntry> {
        while self.entries.is_empty() && (self.reader.is_some() || !self.segments.is_empty()) {
            // A power loss or a full disk damages the end of a segment. The checker counts the gap as unverified.
            let is_corrupt = self.reader.is_some() || self.segments.front().is_some_and(|path| has_header_size(path));
            if let Err(error) = self.read_chunk() {
                tracing::warn!("skipping the rest of a segment: {error:#}");
                self.damaged_segments.push(DamagedSegment { description: format!("{error:#}"), is_corrupt });
            }
        }
        if self.entries.is_empty() {
            self.end_process();
        }
        self.entries.front()
    }

    /// The timeline's time minus the node's wall clock, in the last block that was read.
    pub fn get_shift_s(&self) -> i64 {
        self.last_block_at / 1_000_000_000 - self.last_block_s
    }

    /// Returns the monotonic time of the last block that was read, and the Unix time at which that clock was 0.
    pub fn find_monotonic_time(&self) -> Option<(Time, i64)> {
        self.last_block_monotonic.map(|monotonic| (monotonic, self.last_block_s - monotonic / 1_000_000_000))
    }

    pub fn take_entry(&mut self) -> Option<TimedEntry> {
        self.peek_entry()?;
        self.entries.pop_front()
    }

    fn read_chunk(&mut self) -> Result<()> {
        let Some((path, mut reader)) = self.reader.take() else {
            let Some(path) = self.segments.pop_front() else { return Ok(()) };
            let follows_gap = |file: IncidentFile| {
                let last_s = if file.is_on_timeline() { self.last_block_at / 1_000_000_000 } else { self.last_block_s };
                file.interval_s.start > last_s + 1
            };
            if IncidentFile::read_from(&path)?.is_some_and(follows_gap) {
                self.end_process();
            }
            let reader = RecordingReader::open(&path)?;
            self.reader = Some((path, reader));
            return Ok(());
        };
        let read_entry = |entry: Entry| {
            self.has_orderly_stop = matches!(entry, Entry::Process { change: ProcessChange::Killed, .. });
            self.push_entry(entry)
        };
        if reader.read_chunk(read_entry)? {
            self.reader = Some((path, reader));
        } else if reader.is_truncated {
            let description = format!("{} is truncated", path.display());
            self.damaged_segments.push(DamagedSegment { description, is_corrupt: false });
        }
        Ok(())
    }

    fn push_entry(&mut self, mut entry: Entry) -> Result<()> {
        match &mut entry {
            Entry::Block { bytes, .. } => {
                let Block { clock, shift, .. } = Block::parse(bytes)?;
                (self.last_block_at, self.last_block_s) = (clock.now, clock.now.saturating_sub(shift) / 1_000_000_000);
                self.last_block_monotonic = Some(clock.monotonic);
            }
            // A process change has its time on the wall clock, which is behind a shifted timeline.
            Entry::Process { at, .. } => *at = self.last_block_at.max(*at),
            // It follows all blocks of the former generation, whatever the node's clock says.
            Entry::Generation { at, .. } if let Some((_, time)) = self.running => *at = time,
            _ => {}
        }
        let (node, time, change) = match entry {
            Entry::Block { node, .. } => (node, self.last_block_at, None),
            Entry::Process { node, change, at } => (node, at, Some(change)),
            Entry::Lost { node, .. } | Entry::Generation { node, .. } if let Some((_, time)) = self.running => {
                (node, time, None)
            }
            _ => return Ok(()),
        };
        if change == Some(ProcessChange::Created) {
            self.end_process();
        }
        if std::mem::replace(&mut self.is_stopped, change == Some(ProcessChange::Killed)) && change.is_none() {
            let resumption = Entry::Process { node, change: ProcessChange::Resumed, at: time };
            self.entries.push_back(TimedEntry::new(&resumption, node, time));
        }
        self.entries.push_back(TimedEntry::new(&entry, node, time));
        self.running = (change != Some(ProcessChange::Killed)).then_some((node, time));
        Ok(())
    }

    /// Marks the end of the records, whether the process has crashed or has only saved no more.
    fn end_process(&mut self) {
        if let Some((node, at)) = self.running {
            let result = self.push_entry(Entry::Process { node, change: ProcessChange::Killed, at });
            result.expect("only a block can be malformed");
        }
    }
}
