//! Writes a node's entries to rotating segments.

use super::history::Second;
use super::program_file::{ProgramFile, RecentPrograms};
use super::retention::{StoredSegment, select_replaced_segments};
use super::time_marker::{read_time_marker, remove_time_marker, write_time_marker};
use super::{ControllerFile, DIRECTORY_NAME, IncidentFile, Severity, list_segments};
use anyhow::{Context, Result, ensure};
use quorumloop_configuration::{Configuration, init};
use quorumloop_files::recording::{FILE_NAME, RecordingWriter, decode_entries};
use quorumloop_node::{DiskSpace, write_atomically};
use quorumloop_wire::Certificate;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// A full recording has about this many segments, so deleting the oldest frees a small part of it.
const SEGMENT_COUNT: u64 = 16;
/// Bounds what a power loss takes from the recording.
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// The most that is kept free beyond the checkpoints, for other writers and the file system itself.
const SLACK_SIZE_MAX: u64 = 64 << 20;
/// Covers the headers of the chunks of one write, and the incident file.
const WRITE_OVERHEAD_SIZE: u64 = 2048;
/// A segment spans no longer jump of the time, such as that of a node which starts with a wrong clock.
const TIME_GAP_MAX_S: i64 = 600;
/// In the data directory.
const LAST_NUMBER_FILE_NAME: &str = "last_segment";
const DISK_FULL_MESSAGE: &str = "the disk is full, but for the space that is reserved for checkpoints";

struct Segment {
    directory: PathBuf,
    configuration: Arc<Configuration>,
    writer: RecordingWriter,
    program_file: ProgramFile,
    /// Of the files besides the recording.
    metadata_size: u64,
    synced_size: u64,
    synced_at: Instant,
    /// The incident, and the number of its last second. `None` in a continuous recording.
    incident: Option<(IncidentFile, u64)>,
}

#[derive(Clone, Copy)]
struct IncidentWrite<'a> {
    incident: &'a IncidentFile,
    /// The file for a new segment.
    first_file: &'a IncidentFile,
    /// What the incident still needs, with this write.
    remaining_size: u64,
    has_wrong_time: bool,
}

/// After an error, the next write starts a new segment.
pub struct SegmentWriter {
    pub data_directory: PathBuf,
    segment: Option<Segment>,
    has_directory: bool,
    /// Of all segments but the open one, when they were last listed.
    closed_size: u64,
    /// The time from which the age of an incident is measured, once the replicas have confirmed it.
    pub now_s: Option<i64>,
    /// The replicas have confirmed the clock of the current entries.
    is_time_confirmed: bool,
    /// The number and the path of each segment with that clock that still has a time marker.
    marked_segments: Vec<(u64, PathBuf)>,
    /// It also applies to seconds that were recorded under an earlier configuration.
    pub budget_mib: u64,
    pub programs: RecentPrograms,
}

fn measure_directory(directory: &Path) -> u64 {
    let files = fs::read_dir(directory).into_iter().flatten().flatten();
    files.filter_map(|file| file.metadata().ok()).map(|metadata| metadata.len()).sum()
}

impl Segment {
    fn get_size(&self) -> u64 {
        self.metadata_size + self.writer.get_size()
    }

    fn sync_file(&mut self) -> Result<()> {
        if self.synced_size != self.writer.get_size() {
            File::open(self.directory.join(FILE_NAME))?.sync_data()?;
        }
        (self.synced_size, self.synced_at) = (self.writer.get_size(), Instant::now());
        Ok(())
    }

    /// Returns once `seconds` are synchronized. `first_file` is that of a new segment.
    fn append_seconds(&mut self, seconds: &[&mut Second], first_file: IncidentFile) -> Result<()> {
        let end_s = first_file.interval_s.end;
        let (file, number) = self.incident.get_or_insert((first_file, 0));
        if file.interval_s.end < end_s {
            file.interval_s.end = end_s;
            file.write_to(&self.directory)?;
        }
        for second in seconds {
            *number = second.number;
            second.chunks.iter().try_for_each(|chunk| self.writer.write_chunk(chunk))?;
        }
        self.sync_file()
    }

    /// Removes what is not synchronized. It is written again to another segment, and must not be read twice.
    fn discard_unsynchronized_data(&self) -> io::Result<()> {
        match self.synced_size {
            0 => fs::remove_dir_all(&self.directory),
            size => File::options().write(true).open(self.directory.join(FILE_NAME))?.set_len(size),
        }
    }
}

/// The size of a segment's configuration and controller file.
fn measure_metadata(configuration: &Configuration) -> Result<u64> {
    let controller_size = serde_json::to_vec(&ControllerFile::new(&configuration.cluster.program))?.len();
    Ok((configuration.text.len() + controller_size) as u64)
}

/// The size of what they still hold in memory.
pub fn measure_seconds(seconds: &[&mut Second]) -> u64 {
    seconds.iter().map(|second| second.get_size() as u64).sum()
}

/// Returns the bytes of `space` that must stay free for a node's checkpoints.
pub fn compute_checkpoint_reserve(configuration: &Configuration, space: DiskSpace) -> u64 {
    let certificate_size = Certificate::get_size_max(configuration.cluster.settings.state_size) as u64;
    // A new checkpoint file is written beside the old one, and the first one may not exist yet.
    2 * u64::from(configuration.cluster.get_loop_count()) * certificate_size + SLACK_SIZE_MAX.min(space.total / 8)
}

impl SegmentWriter {
    pub fn new(data_directory: PathBuf, budget_mib: u64) -> Self {
        Self {
            data_directory,
            segment: None,
            has_directory: false,
            closed_size: 0,
            now_s: None,
            is_time_confirmed: false,
            marked_segments: Vec::new(),
            budget_mib,
            programs: RecentPrograms::default(),
        }
    }

    /// Fails if the disk is full or cannot be written, as far as that shows without writing. It deletes nothing.
    pub fn check_directory(&mut self, configuration: &Configuration) -> Result<()> {
        self.create_directory()?;
        ensure!(self.measure_missing_space(0, configuration)? == 0, DISK_FULL_MESSAGE);
        Ok(())
    }

    fn create_directory(&mut self) -> Result<PathBuf> {
        let path = self.data_directory.join(DIRECTORY_NAME);
        fs::create_dir_all(&path).with_context(|| format!("cannot write in {}", path.display()))?;
        if !std::mem::replace(&mut self.has_directory, true) {
            // The directory shows after a power loss that the node has run here.
            File::open(&self.data_directory)?.sync_all()?;
        }
        Ok(path)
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

    /// Returns once all that [`Self::write_entries`] has accepted is on the disk.
    pub fn sync_open_segment(&mut self) -> Result<()> {
        let Some(mut segment) = self.segment.take() else { return Ok(()) };
        segment.sync_file().with_context(|| format!("cannot write in {}", segment.directory.display()))?;
        self.segment = Some(segment);
        Ok(())
    }

    /// The segments so far keep their time markers, and the next write starts a new one.
    pub fn note_time_correction(&mut self) {
        self.segment = None;
        self.marked_segments.clear();
    }

    pub fn confirm_time(&mut self) {
        self.is_time_confirmed = true;
        self.remove_time_markers();
    }

    /// Each write repeats a removal that has failed.
    fn remove_time_markers(&mut self) {
        if self.is_time_confirmed {
            self.marked_segments.retain(|(_, segment)| remove_time_marker(segment).is_err());
        }
    }

    /// Writes the pending `seconds` of `incident`, or raises the severity of the segments that have them already. A second
    /// counts as saved only once it is synchronized. `future_count` further seconds of the incident are still to come.
    pub fn save_seconds(
        &mut self,
        seconds: &mut [&mut Second],
        incident: &IncidentFile,
        future_count: u64,
    ) -> Result<()> {
        // A failure on an earlier segment must not keep the incident's own seconds from being written.
        let (mut unsaved, mut result) = (Vec::new(), Ok(()));
        for second in seconds {
            if let Some((directory, severity)) = &mut second.saved {
                result = result.and(self.raise_severity(directory, incident).map(|()| *severity = incident.severity));
            } else {
                unsaved.push(&mut **second);
            }
        }
        let Some(first) = unsaved.first() else { return result };
        let (overhead_size, unsaved_count) =
            (measure_metadata(&first.configuration)? + WRITE_OVERHEAD_SIZE, unsaved.len() as u64);
        let (size_max, mut size) =
            (self.measure_segment_size_max(&first.configuration).saturating_sub(overhead_size), 0);
        let fits_in_batch = |previous: &&mut Second, next: &&mut Second| {
            size += previous.get_size() as u64;
            let fits = previous.number + 1 == next.number
                && (0..=TIME_GAP_MAX_S).contains(&(next.time_s - previous.time_s))
                && Arc::ptr_eq(&previous.configuration, &next.configuration)
                && size + next.get_size() as u64 <= size_max;
            size *= u64::from(fits);
            fits
        };
        let batches: Vec<_> = unsaved.chunk_by_mut(fits_in_batch).collect();
        let mut remaining_size: u64 = batches.iter().map(|batch| measure_seconds(batch) + overhead_size).sum();
        remaining_size += remaining_size * future_count / unsaved_count;
        // A segment that claimed later seconds than its own could not give way to an incident in those.
        let end_times_s =
            Vec::from_iter(batches[1..].iter().map(|next| next[0].time_s).chain([incident.interval_s.end]));
        for (batch, end_s) in batches.into_iter().zip(end_times_s) {
            let directory = self.write_seconds(batch, end_s, incident, remaining_size)?;
            remaining_size -= measure_seconds(batch) + overhead_size;
            for second in batch {
                (second.saved, second.chunks) = (Some((directory.clone(), incident.severity)), Vec::new());
            }
        }
        result
    }

    fn raise_severity(&mut self, directory: &Path, incident: &IncidentFile) -> Result<()> {
        // Its file is replaced, so the next second must not continue it.
        self.segment.take_if(|segment| segment.directory == directory);
        let Some(mut file) = IncidentFile::read_from(directory)?.filter(|file| file.severity < incident.severity)
        else {
            return Ok(());
        };
        file.join_cause(incident);
        file.write_to(directory).with_context(|| format!("cannot write in {}", directory.display()))
    }

    /// A segment holds only consecutive seconds of one severity, and names the incident of its first. Each trip starts one.
    fn write_seconds(
        &mut self,
        seconds: &[&mut Second],
        end_s: i64,
        incident: &IncidentFile,
        remaining_size: u64,
    ) -> Result<PathBuf> {
        let second = &seconds[0];
        let is_continued = |segment: &Segment| {
            segment.incident.as_ref().is_some_and(|(previous, number)| {
                (number + 1, previous.severity) == (second.number, incident.severity)
                    && (incident.severity != Severity::Trip || previous.cause == incident.cause)
                    && (previous.interval_s.start..=previous.interval_s.end).contains(&second.time_s)
            })
        };
        let (mut first_file, last_s) = (incident.clone(), seconds[seconds.len() - 1].time_s);
        first_file.interval_s = second.time_s..end_s.clamp(last_s + 1, last_s + TIME_GAP_MAX_S);
        let write =
            IncidentWrite { incident, first_file: &first_file, remaining_size, has_wrong_time: second.has_wrong_time };
        let mut segment =
            self.take_segment(measure_seconds(seconds), &second.configuration, Some(write), is_continued)?;
        let result = segment.append_seconds(seconds, first_file);
        result
            .inspect_err(|_| _ = segment.discard_unsynchronized_data())
            .with_context(|| format!("cannot write in {}", segment.directory.display()))?;
        Ok(self.segment.insert(segment).directory.clone())
    }

    /// Returns how many bytes the disk lacks for `size` more. Checkpoints hold the operator's commands, so no recording
    /// takes their space.
    fn measure_missing_space(&self, size: u64, configuration: &Configuration) -> Result<u64> {
        let space = DiskSpace::measure_at(&self.data_directory).context("cannot measure the free space")?;
        Ok((compute_checkpoint_reserve(configuration, space) + size).saturating_sub(space.available))
    }

    /// Deletes replaceable segments until `size` more bytes fit in the budget and on the disk, but none unless the rest of the
    /// incident can be made to fit too. Returns the highest number that a segment had.
    fn make_room(
        &mut self,
        size: u64,
        configuration: &Configuration,
        write: Option<IncidentWrite>,
    ) -> Result<Option<u64>> {
        let parent = self.create_directory()?;
        let mut paths = list_segments(&parent).with_context(|| format!("cannot read {}", parent.display()))?;
        let last_number = paths.last().map(|&(number, _)| number);
        paths.retain(|(_, path)| self.segment.as_ref().is_none_or(|segment| segment.directory != *path));
        let (mut segments, mut closed_size) = (Vec::new(), 0);
        for (_, path) in paths {
            let size = measure_directory(&path);
            closed_size += size;
            // A segment whose file cannot be read may be of a trip, so it is kept.
            let has_confirmed_time = read_time_marker(&path).is_none();
            segments.extend(IncidentFile::read_from(&path).map(|incident| StoredSegment {
                size,
                has_confirmed_time,
                incident,
                path,
            }));
        }
        self.closed_size = closed_size;
        let select_segments = |size| {
            let (excess_size, missing_size) =
                (self.get_excess_size(size), self.measure_missing_space(size, configuration)?);
            let incident = write.map(|write| write.incident);
            let replaced = select_replaced_segments(&segments, incident, excess_size.max(missing_size), self.now_s);
            let budget_message =
                "recording_budget_mib is used up, and too few stored incidents are less severe or old enough";
            replaced.context(if missing_size > excess_size { DISK_FULL_MESSAGE } else { budget_message })
        };
        let replaced = select_segments(size)?;
        if let Some(write) = write.filter(|_| !replaced.is_empty()) {
            select_segments(write.remaining_size)?;
        }
        for segment in replaced {
            fs::remove_dir_all(&segment.path).with_context(|| format!("cannot delete {}", segment.path.display()))?;
            self.closed_size -= segment.size;
        }
        Ok(last_number)
    }

    /// Returns by how much `size` more bytes would exceed the budget.
    fn get_excess_size(&self, size: u64) -> u64 {
        let open_size = self.segment.as_ref().map_or(0, Segment::get_size);
        (self.closed_size + open_size + size).saturating_sub(self.budget_mib << 20)
    }

    fn measure_segment_size_max(&self, configuration: &Configuration) -> u64 {
        let disk_size = DiskSpace::measure_at(&self.data_directory).map_or(0, |space| space.total);
        disk_size.min(configuration.recording_budget_mib << 20) / SEGMENT_COUNT
    }

    /// As [`Self::select_segment`], once that has the recent programs.
    fn take_segment(
        &mut self,
        size: u64,
        configuration: &Arc<Configuration>,
        write: Option<IncidentWrite>,
        is_continued: impl Fn(&Segment) -> bool,
    ) -> Result<Segment> {
        let (_, program_size) = self.programs.list_missing_programs(self.segment.as_ref().map(|it| &it.program_file));
        let mut segment = self.select_segment(size + program_size, configuration, write, is_continued)?;
        if let (programs, size @ 1..) = self.programs.list_missing_programs(Some(&segment.program_file)) {
            segment.program_file.programs.extend(programs);
            segment.metadata_size += size;
            (segment.program_file.write_to(&segment.directory))
                .inspect_err(|_| _ = segment.sync_file())
                .with_context(|| format!("cannot write in {}", segment.directory.display()))?;
        }
        Ok(segment)
    }

    /// Returns the open segment if `size` more bytes belong in it, and otherwise a new one.
    fn select_segment(
        &mut self,
        size: u64,
        configuration: &Arc<Configuration>,
        write: Option<IncidentWrite>,
        is_continued: impl Fn(&Segment) -> bool,
    ) -> Result<Segment> {
        self.remove_time_markers();
        let (size, size_max) = (size + WRITE_OVERHEAD_SIZE, self.measure_segment_size_max(configuration));
        let is_complete = |segment: &mut Segment| {
            segment.get_size() + size > size_max
                || !Arc::ptr_eq(&segment.configuration, configuration)
                || !is_continued(segment)
        };
        self.segment.take_if(is_complete).iter_mut().try_for_each(Segment::sync_file)?;
        if self.segment.is_none() {
            let size = size + measure_metadata(configuration)? + self.programs.list_missing_programs(None).1;
            // The operator may have moved all segments out, and a number that is used again would overwrite its copy.
            let number_path = self.data_directory.join(LAST_NUMBER_FILE_NAME);
            let saved_number = fs::read_to_string(&number_path).ok().and_then(|text| text.parse().ok());
            let number = self
                .make_room(size, configuration, write)?
                .max(saved_number)
                .map_or(0, |number| number.saturating_add(1));
            _ = fs::write(number_path, number.to_string());
            return self.create_segment(number, configuration, write);
        }
        if self.get_excess_size(size) > 0 || self.measure_missing_space(size, configuration)? > 0 {
            self.make_room(size, configuration, write).inspect_err(|_| self.segment = None)?;
        }
        Ok(self.segment.take().expect("it is open"))
    }

    fn create_segment(
        &mut self,
        number: u64,
        configuration: &Arc<Configuration>,
        write: Option<IncidentWrite>,
    ) -> Result<Segment> {
        let parent = self.data_directory.join(DIRECTORY_NAME);
        let describe_failure = || format!("cannot write in {}", parent.display());
        let directory = parent.join(format!("{number:08}"));
        let marker = if write.is_some_and(|write| write.has_wrong_time) {
            Some(number)
        } else if self.is_time_confirmed {
            None
        } else {
            self.marked_segments.push((number, directory.clone()));
            Some(self.marked_segments[0].0)
        };
        // A segment with a configuration but no controller file would pass for one of version 0.1.0.
        let result = fs::create_dir(&directory)
            .and_then(|()| ControllerFile::new(&configuration.cluster.program).write_to(&directory))
            .and_then(|()| marker.map_or(Ok(()), |first_number| write_time_marker(&directory, first_number)))
            .and_then(|()| write.map_or(Ok(()), |write| write.first_file.write_to(&directory)))
            .and_then(|()| write_atomically(&directory.join(init::FILE_NAME), configuration.text.as_bytes()));
        result.inspect_err(|_| _ = fs::remove_dir_all(&directory)).with_context(describe_failure)?;
        // `make_room` enforces the budget, which can change while the segment is open.
        let writer = RecordingWriter::create(&directory, u64::MAX >> 20)?;
        for path in [&directory, &parent] {
            File::open(path).and_then(|file| file.sync_all()).with_context(describe_failure)?;
        }
        Ok(Segment {
            metadata_size: measure_directory(&directory),
            directory,
            configuration: configuration.clone(),
            writer,
            program_file: ProgramFile::default(),
            synced_size: 0,
            synced_at: Instant::now(),
            incident: None,
        })
    }
}
