//! Writes a node's entries to rotating segments.

use super::free_space::make_room;
use super::{ControllerFile, DIRECTORY_NAME, list_segments};
use crate::{Configuration, init};
use anyhow::{Context, Result};
use quorumloop_files::recording::{FILE_NAME, RecordingWriter, decode_entries};
use quorumloop_node::{DiskSpace, write_atomically};
use quorumloop_wire::Certificate;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A full recording has about this many segments, so deleting the oldest frees a small part of it.
const SEGMENT_COUNT: u64 = 16;
/// Bounds what a power loss takes from the recording.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// The time between attempts while the disk fails.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);

pub enum RecorderInput {
    /// Encoded entries.
    Entries(Vec<u8>),
    /// A reload has changed the configuration.
    Configuration(Arc<Configuration>),
}

struct Segment {
    directory: PathBuf,
    writer: RecordingWriter,
    size: u64,
    synced_at: Instant,
}

pub struct Recorder {
    configuration: Arc<Configuration>,
    data_directory: PathBuf,
    segment: Option<Segment>,
    failure: Option<(String, Instant)>,
}

fn measure_directory(directory: &Path) -> u64 {
    let files = fs::read_dir(directory).into_iter().flatten().flatten();
    files.filter_map(|file| file.metadata().ok()).map(|metadata| metadata.len()).sum()
}

impl Segment {
    fn sync_file(&mut self) -> Result<()> {
        File::open(self.directory.join(FILE_NAME))?.sync_data()?;
        self.synced_at = Instant::now();
        Ok(())
    }
}

impl Recorder {
    pub fn new(configuration: Arc<Configuration>, data_directory: PathBuf) -> Self {
        Self { configuration, data_directory, segment: None, failure: None }
    }

    /// Why the recording currently has a gap.
    pub fn find_alarm(&self) -> Option<&str> {
        self.failure.as_ref().map(|(cause, _)| cause.as_str())
    }

    /// A failure raises the alarm and drops the input. The next attempt starts a new segment.
    pub fn record_input(&mut self, input: RecorderInput) {
        let result = match input {
            RecorderInput::Entries(_)
                if self.failure.as_ref().is_some_and(|(_, failed_at)| failed_at.elapsed() < RETRY_INTERVAL) =>
            {
                return;
            }
            RecorderInput::Entries(entries) => self.write_entries(&entries),
            RecorderInput::Configuration(configuration) => {
                self.configuration = configuration;
                self.close_segment()
            }
        };
        if let Err(error) = result {
            (self.segment, self.failure) = (None, Some((format!("{error:#}"), Instant::now())));
        }
    }

    pub fn close_segment(&mut self) -> Result<()> {
        self.segment.take().map_or(Ok(()), |mut segment| segment.sync_file())
    }

    fn get_budget(&self) -> u64 {
        self.configuration.recording_budget_mib << 20
    }

    /// Frees the disk space for `size` bytes and the checkpoints, at the cost of the oldest segments.
    fn make_room(&mut self, size: u64) -> Result<()> {
        let cluster = &self.configuration.cluster;
        let certificate_size = Certificate::get_size_max(cluster.settings.state_size) as u64;
        make_room(
            &self.data_directory.join(DIRECTORY_NAME),
            size + self.configuration.text.len() as u64,
            u64::from(cluster.get_loop_count()) * certificate_size,
            || DiskSpace::measure_at(&self.data_directory),
            |path| _ = self.segment.take_if(|segment| segment.directory == path),
        )
    }

    fn write_entries(&mut self, entries: &[u8]) -> Result<()> {
        self.make_room(entries.len() as u64)?;
        let size_max = self.get_budget().min(DiskSpace::measure_at(&self.data_directory)?.total) / SEGMENT_COUNT;
        if self.segment.as_ref().is_some_and(|segment| segment.size + entries.len() as u64 > size_max) {
            self.close_segment()?;
        }
        let segment = match &mut self.segment {
            Some(segment) => segment,
            None => self.segment.insert(self.create_segment(entries.len() as u64)?),
        };
        segment.size += entries.len() as u64;
        decode_entries(entries, |entry| segment.writer.push_entry(&entry))?;
        // What the kernel has survives a crash of the process.
        segment.writer.flush_chunk()?;
        if segment.synced_at.elapsed() >= SYNC_INTERVAL || self.failure.is_some() {
            segment.sync_file()?;
            self.failure = None;
        }
        Ok(())
    }

    /// Deletes the oldest segments until the new one fits in the budget when it is full.
    fn create_segment(&self, first_size: u64) -> Result<Segment> {
        let parent = self.data_directory.join(DIRECTORY_NAME);
        let describe_failure = || format!("cannot write in {}", parent.display());
        let segments =
            fs::create_dir_all(&parent).and_then(|()| list_segments(&parent)).with_context(describe_failure)?;
        // The second share covers the headers of chunks.
        let mut total_size =
            self.configuration.text.len() as u64 + 2 * first_size.max(self.get_budget() / SEGMENT_COUNT);
        for (_, path) in segments.iter().rev() {
            total_size += measure_directory(path);
            if total_size > self.get_budget() {
                fs::remove_dir_all(path).with_context(describe_failure)?;
            }
        }
        let directory = parent.join(format!("{:08}", segments.last().map_or(0, |(number, _)| number + 1)));
        // A segment with a configuration but no controller file would pass for one of version 0.1.0.
        let result = fs::create_dir(&directory)
            .and_then(|()| ControllerFile::new(&self.configuration.cluster.program).write_to(&directory))
            .and_then(|()| write_atomically(&directory.join(init::FILE_NAME), self.configuration.text.as_bytes()));
        result.inspect_err(|_| _ = fs::remove_dir_all(&directory)).with_context(describe_failure)?;
        let writer = RecordingWriter::create(&directory, self.configuration.recording_budget_mib)?;
        Ok(Segment { size: measure_directory(&directory), directory, writer, synced_at: Instant::now() })
    }
}
