//! Writes a node's entries to rotating segments.

use super::free_space::make_room;
use super::history::Second;
use super::{ControllerFile, DIRECTORY_NAME, IncidentFile, list_segments};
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

struct Segment {
    directory: PathBuf,
    configuration: Arc<Configuration>,
    writer: RecordingWriter,
    /// Of the files besides the recording.
    metadata_size: u64,
    synced_size: u64,
    synced_at: Instant,
    /// The incident, and the number of its last second. `None` in a continuous recording.
    incident: Option<(IncidentFile, u64)>,
}

/// After an error, the next write starts a new segment.
pub struct SegmentWriter {
    data_directory: PathBuf,
    segment: Option<Segment>,
    has_directory: bool,
}

fn measure_directory(directory: &Path) -> u64 {
    let files = fs::read_dir(directory).into_iter().flatten().flatten();
    files.filter_map(|file| file.metadata().ok()).map(|metadata| metadata.len()).sum()
}

impl Segment {
    fn sync_file(&mut self) -> Result<()> {
        if self.synced_size != self.writer.get_size() {
            File::open(self.directory.join(FILE_NAME))?.sync_data()?;
        }
        (self.synced_size, self.synced_at) = (self.writer.get_size(), Instant::now());
        Ok(())
    }
}

impl SegmentWriter {
    pub fn new(data_directory: PathBuf) -> Self {
        Self { data_directory, segment: None, has_directory: false }
    }

    /// Fails if an incident could not be saved, as far as that shows without writing.
    pub fn check_directory(&mut self, configuration: &Configuration) -> Result<()> {
        let path = self.data_directory.join(DIRECTORY_NAME);
        fs::create_dir_all(&path).with_context(|| format!("cannot write in {}", path.display()))?;
        if !std::mem::replace(&mut self.has_directory, true) {
            // The directory shows after a power loss that the node has run here.
            File::open(&self.data_directory)?.sync_all()?;
        }
        self.make_room(0, configuration)
    }

    pub fn sync_segment(&mut self) -> Result<()> {
        self.segment.as_mut().map_or(Ok(()), Segment::sync_file).inspect_err(|_| self.segment = None)
    }

    /// Appends encoded entries to a continuous recording.
    pub fn write_entries(&mut self, entries: &[u8], configuration: &Arc<Configuration>) -> Result<()> {
        let mut segment = self.take_segment(entries.len() as u64, configuration, None, |_| true)?;
        decode_entries(entries, |entry| segment.writer.push_entry(&entry))?;
        // What the kernel has survives a crash of the process.
        segment.writer.flush_chunk()?;
        if segment.synced_size == 0 || segment.synced_at.elapsed() >= SYNC_INTERVAL {
            segment.sync_file()?;
        }
        self.segment = Some(segment);
        Ok(())
    }

    /// Writes a second that has an incident. A segment holds only consecutive ones, and names the incident of its first.
    pub fn write_second(&mut self, second: &Second) -> Result<()> {
        let mut incident = (**second.incident.as_ref().context("the second has no incident")?).clone();
        incident.interval_s.start = second.time_s;
        let is_continued = |segment: &Segment| {
            segment.incident.as_ref().is_some_and(|(previous, number)| {
                number + 1 == second.number
                    && (previous.interval_s.start..=previous.interval_s.end).contains(&second.time_s)
            })
        };
        let size = second.get_size() as u64;
        let mut segment = self.take_segment(size, &second.configuration, Some(&incident), is_continued)?;
        let (file, number) = segment.incident.get_or_insert((incident.clone(), 0));
        *number = second.number;
        if file.interval_s.end < incident.interval_s.end {
            file.interval_s.end = incident.interval_s.end;
            file.write_to(&segment.directory)
                .with_context(|| format!("cannot write in {}", segment.directory.display()))?;
        }
        second.chunks.iter().try_for_each(|chunk| segment.writer.write_chunk(chunk))?;
        self.segment = Some(segment);
        Ok(())
    }

    /// Frees the disk space for `size` bytes and the checkpoints, at the cost of the oldest segments.
    fn make_room(&mut self, size: u64, configuration: &Configuration) -> Result<()> {
        let cluster = &configuration.cluster;
        let certificate_size = Certificate::get_size_max(cluster.settings.state_size) as u64;
        make_room(
            &self.data_directory.join(DIRECTORY_NAME),
            size + configuration.text.len() as u64,
            u64::from(cluster.get_loop_count()) * certificate_size,
            || DiskSpace::measure_at(&self.data_directory),
            |path| _ = self.segment.take_if(|segment| segment.directory == path),
        )
    }

    /// Returns the open segment if `size` more bytes belong in it, and otherwise a new one.
    fn take_segment(
        &mut self,
        size: u64,
        configuration: &Arc<Configuration>,
        incident: Option<&IncidentFile>,
        is_continued: impl Fn(&Segment) -> bool,
    ) -> Result<Segment> {
        self.make_room(size, configuration).inspect_err(|_| self.segment = None)?;
        let budget = configuration.recording_budget_mib << 20;
        let size_max = budget.min(DiskSpace::measure_at(&self.data_directory)?.total) / SEGMENT_COUNT;
        if let Some(mut segment) = self.segment.take() {
            let has_room = segment.metadata_size + segment.writer.get_size() + size <= size_max;
            if has_room && Arc::ptr_eq(&segment.configuration, configuration) && is_continued(&segment) {
                return Ok(segment);
            }
            segment.sync_file()?;
        }
        self.create_segment(size, configuration, incident)
    }

    /// Deletes the oldest segments until the new one fits in the budget when it is full.
    fn create_segment(
        &self,
        first_size: u64,
        configuration: &Arc<Configuration>,
        incident: Option<&IncidentFile>,
    ) -> Result<Segment> {
        let budget = configuration.recording_budget_mib << 20;
        let parent = self.data_directory.join(DIRECTORY_NAME);
        let describe_failure = || format!("cannot write in {}", parent.display());
        let segments =
            fs::create_dir_all(&parent).and_then(|()| list_segments(&parent)).with_context(describe_failure)?;
        // The second share covers the headers of chunks.
        let mut total_size = configuration.text.len() as u64 + 2 * first_size.max(budget / SEGMENT_COUNT);
        for (_, path) in segments.iter().rev() {
            total_size += measure_directory(path);
            if total_size > budget {
                fs::remove_dir_all(path).with_context(describe_failure)?;
            }
        }
        let directory = parent.join(format!("{:08}", segments.last().map_or(0, |(number, _)| number + 1)));
        // A segment with a configuration but no controller file would pass for one of version 0.1.0.
        let result = fs::create_dir(&directory)
            .and_then(|()| ControllerFile::new(&configuration.cluster.program).write_to(&directory))
            .and_then(|()| incident.map_or(Ok(()), |incident| incident.write_to(&directory)))
            .and_then(|()| write_atomically(&directory.join(init::FILE_NAME), configuration.text.as_bytes()));
        result.inspect_err(|_| _ = fs::remove_dir_all(&directory)).with_context(describe_failure)?;
        let writer = RecordingWriter::create(&directory, configuration.recording_budget_mib)?;
        for path in [&directory, &parent] {
            File::open(path).and_then(|file| file.sync_all()).with_context(describe_failure)?;
        }
        Ok(Segment {
            metadata_size: measure_directory(&directory),
            directory,
            configuration: configuration.clone(),
            writer,
            synced_size: 0,
            synced_at: Instant::now(),
            incident: None,
        })
    }
}
