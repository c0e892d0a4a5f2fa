//! Reads one node's segments as a single stream of entries.

use anyhow::Result;
use quorumloop_engine::Block;
use quorumloop_files::entry::{Entry, ProcessChange};
use quorumloop_files::recording::{RecordingReader, encode_entry};
use quorumloop_wire::{NodeId, Time};
use std::collections::VecDeque;
use std::path::PathBuf;

/// An encoded entry, with its time on the node's timeline.
pub struct TimedEntry {
    pub time: Time,
    pub node: NodeId,
    pub is_creation: bool,
    pub bytes: Vec<u8>,
}

pub struct Source {
    segments: VecDeque<PathBuf>,
    reader: Option<RecordingReader>,
    entries: VecDeque<TimedEntry>,
    /// The node and the time of the last entry, unless that ended the process.
    running: Option<(NodeId, Time)>,
    last_block_at: Time,
}

impl Source {
    pub fn new(segments: impl IntoIterator<Item = PathBuf>) -> Self {
        let segments = segments.into_iter().collect();
        Self { segments, reader: None, entries: VecDeque::new(), running: None, last_block_at: 0 }
    }

    pub fn peek_entry(&mut self) -> Option<&TimedEntry> {
        while self.entries.is_empty() && (self.reader.is_some() || !self.segments.is_empty()) {
            // A power loss or a full disk damages the end of a segment. The checker counts the gap as unverified.
            if let Err(error) = self.read_chunk() {
                tracing::warn!("skipping the rest of a segment: {error:#}");
            }
        }
        if self.entries.is_empty() {
            self.end_process();
        }
        self.entries.front()
    }

    pub fn take_entry(&mut self) -> Option<TimedEntry> {
        self.peek_entry()?;
        self.entries.pop_front()
    }

    fn read_chunk(&mut self) -> Result<()> {
        let Some(mut reader) = self.reader.take() else {
            self.reader = self.segments.pop_front().map(|path| RecordingReader::open(&path)).transpose()?;
            return Ok(());
        };
        self.reader = reader.read_chunk(|entry| self.push_entry(entry))?.then_some(reader);
        Ok(())
    }

    fn push_entry(&mut self, mut entry: Entry) -> Result<()> {
        match &mut entry {
            Entry::Block { bytes, .. } => self.last_block_at = Block::parse(bytes)?.clock.now,
            // A process change has its time on the wall clock, which is behind a shifted timeline.
            Entry::Process { at, .. } => *at = self.last_block_at.max(*at),
            _ => {}
        }
        let (node, time, change) = match entry {
            Entry::Block { node, .. } => (node, self.last_block_at, None),
            Entry::Process { node, change, at } => (node, at, Some(change)),
            Entry::Lost { node, .. } if let Some((_, time)) = self.running => (node, time, None),
            _ => return Ok(()),
        };
        let is_creation = change == Some(ProcessChange::Created);
        if is_creation {
            self.end_process();
        }
        let mut bytes = Vec::new();
        encode_entry(&entry, &mut bytes);
        self.entries.push_back(TimedEntry { time, node, is_creation, bytes });
        self.running = (change != Some(ProcessChange::Killed)).then_some((node, time));
        Ok(())
    }

    /// A process that crashed could not record its own end.
    fn end_process(&mut self) {
        if let Some((node, at)) = self.running {
            let result = self.push_entry(Entry::Process { node, change: ProcessChange::Killed, at });
            result.expect("only a block can be malformed");
        }
    }
}
