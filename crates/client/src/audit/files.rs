//! The files of a replica's audit log: `NUMBER.jsonl`, each with one record per line.

use super::record::{AuditRequest, Position, Record};
use crate::service_context::wait_for_disk;
use parking_lot::Mutex;
use quorumloop_configuration::management::Handlers;
use quorumloop_node::{create_directory_durably, sync_parent_directory};
use quorumloop_wire::Time;
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const FILE_SIZE: u64 = 8 << 20;
/// The oldest file beyond these is deleted, which limits the log to 1 GiB.
pub(super) const FILE_COUNT_MAX: usize = 128;
/// The bytes that one request reads.
const CHUNK_SIZE: u64 = 1 << 20;

/// Readers request at most this many chunks for one range of times. A log has under 10 in each file.
pub(super) const CHUNK_COUNT_MAX: usize = 16 * FILE_COUNT_MAX;

/// A file's size and modification time.
pub(super) type FileVersion = (u64, SystemTime);

/// What readers have seen of one file, so that later ones can skip it.
#[derive(Clone)]
struct FileIndex {
    version: FileVersion,
    /// `times` covers the records before this offset.
    indexed_size: u64,
    times: Range<Time>,
}

#[derive(Clone)]
pub(super) struct LogFiles {
    pub directory: PathBuf,
    /// By the file's number.
    indexes: Arc<Mutex<BTreeMap<u64, FileIndex>>>,
}

impl LogFiles {
    pub fn new(directory: PathBuf) -> Self {
        Self { directory, indexes: Arc::default() }
    }

    /// Returns the log in `data_directory`, and makes the node answer requests for it. `flush_log` precedes a reader's first.
    pub fn serve_directory(
        handlers: &mut Handlers,
        data_directory: &Path,
        flush_log: impl Fn() + Send + Sync + 'static,
    ) -> Self {
        let files = Self::new(data_directory.join("audit"));
        let served_files = Mutex::new(files.clone());
        handlers.add_handler(move |AuditRequest { times, position }| {
            let files = wait_for_disk(&served_files)?;
            if position == Position::default() {
                flush_log();
            }
            Ok(files.read_records(&times, position))
        });
        files
    }

    pub fn get_path(&self, number: u64) -> PathBuf {
        self.directory.join(format!("{number:08}.jsonl"))
    }

    /// In ascending order.
    pub fn list_numbers(&self) -> Vec<u64> {
        let entries = self.directory.read_dir().into_iter().flatten().flatten();
        let mut numbers = Vec::from_iter(
            entries.filter_map(|entry| entry.file_name().to_str()?.strip_suffix(".jsonl")?.parse().ok()),
        );
        numbers.sort_unstable();
        numbers
    }

    pub fn read_version(&self, number: u64) -> io::Result<FileVersion> {
        let metadata = self.get_path(number).metadata()?;
        Ok((metadata.len(), metadata.modified()?))
    }

    /// Returns the time before which the size limit may have deleted records.
    pub fn find_retention_start(&self) -> Option<Time> {
        let numbers = self.list_numbers();
        let first_number = numbers.first().filter(|_| numbers.len() >= FILE_COUNT_MAX)?;
        let (_, modified_at) = self.read_version(*first_number).ok()?;
        modified_at.duration_since(UNIX_EPOCH).ok()?.as_nanos().try_into().ok()
    }

    /// Creates the file for the next records, unless the last one has room. A record then takes one sync, and a checkpoint two.
    pub fn prepare_file(&self) -> io::Result<PathBuf> {
        let numbers = self.list_numbers();
        let has_room = |&number: &u64| self.read_version(number).is_ok_and(|(size, _)| size < FILE_SIZE);
        if let Some(number) = numbers.last().copied().filter(has_room) {
            return Ok(self.get_path(number));
        }
        let path = self.get_path(numbers.last().map_or(1, |number| number.saturating_add(1)));
        create_directory_durably(&self.directory)?;
        File::options().append(true).create(true).open(&path)?;
        sync_parent_directory(&path)?;
        for &number in numbers.iter().rev().skip(FILE_COUNT_MAX - 1) {
            std::fs::remove_file(self.get_path(number))?;
            self.indexes.lock().remove(&number);
        }
        Ok(path)
    }

    /// Returns once `records` are on the disk. After a failure, some of them may be.
    pub fn append_records(&self, records: &[Record]) -> io::Result<()> {
        let (mut file, mut last_byte) = (File::options().read(true).append(true).open(self.prepare_file()?)?, [b'\n']);
        if file.seek(SeekFrom::End(-1)).is_ok() {
            file.read_exact(&mut last_byte)?;
        }
        // A power loss or a full disk may have cut off the last line.
        let mut bytes = if last_byte == [b'\n'] { Vec::new() } else { vec![b'\n'] };
        for record in records {
            serde_json::to_writer(&mut bytes, record)?;
            bytes.push(b'\n');
        }
        file.write_all(&bytes)?;
        file.sync_data()
    }

    /// True unless the file `number` certainly has no record within `times`.
    fn may_have_times(&self, number: u64, times: &Range<Time>) -> bool {
        // A file's time is coarser than those of its records.
        let start = UNIX_EPOCH + Duration::from_nanos(times.start.max(0) as u64).saturating_sub(Duration::from_secs(2));
        let Ok(version @ (size, modified_at)) = self.read_version(number) else { return false };
        let index = self.indexes.lock().get(&number).cloned();
        let index = index.filter(|index| index.version == version && index.indexed_size == size);
        modified_at >= start && index.is_none_or(|index| index.times.start < times.end && times.start < index.times.end)
    }

    /// Passes the records of one chunk to `visit_record`. Returns the offset after them, unless that is the end of the file.
    fn read_chunk(
        &self,
        (number, start_offset): Position,
        mut visit_record: impl FnMut(Record),
    ) -> io::Result<Option<u64>> {
        let version = self.read_version(number)?;
        let (mut reader, mut offset) = (BufReader::new(File::open(self.get_path(number))?), start_offset);
        reader.seek(SeekFrom::Start(offset))?;
        let (mut line, mut first_time, mut last_time) = (Vec::new(), Time::MAX, Time::MIN);
        while offset - start_offset < CHUNK_SIZE && offset < version.0 {
            line.clear();
            match reader.by_ref().take(FILE_SIZE).read_until(b'\n', &mut line)? {
                0 => return Ok(None),
                size => offset += size as u64,
            }
            if let Ok(record) = serde_json::from_slice::<Record>(&line) {
                (first_time, last_time) = (first_time.min(record.time), last_time.max(record.time));
                visit_record(record);
            }
        }
        let mut indexes = self.indexes.lock();
        let empty_index = FileIndex { version, indexed_size: 0, times: Range { start: Time::MAX, end: Time::MIN } };
        let index = indexes.get(&number).filter(|index| index.version == version).unwrap_or(&empty_index);
        if index.indexed_size == start_offset {
            let times = index.times.start.min(first_time)..index.times.end.max(last_time.saturating_add(1));
            indexes.insert(number, FileIndex { version, indexed_size: offset, times });
        }
        Ok((offset < version.0).then_some(offset))
    }

    /// Returns the next records from `position` on whose time is in `times`, and the position after them unless that is the end.
    pub fn read_records(&self, times: &Range<Time>, position: Position) -> (Vec<Record>, Option<Position>) {
        let later_numbers = self.list_numbers().into_iter().filter(|&number| number >= position.0);
        let mut numbers = later_numbers.filter(|&number| self.may_have_times(number, times));
        let Some(number) = numbers.next() else { return (Vec::new(), None) };
        let (mut records, offset) = (Vec::new(), if number == position.0 { position.1 } else { 0 });
        let add_record = |record: Record| records.extend(times.contains(&record.time).then_some(record));
        // An unreadable file is like a damaged one, whose records the repair copies again.
        let next_offset = self.read_chunk((number, offset), add_record).unwrap_or_else(|error| {
            tracing::debug!("cannot read {}: {error}", self.get_path(number).display());
            None
        });
        (records, next_offset.map(|offset| (number, offset)).or_else(|| numbers.next().map(|number| (number, 0))))
    }

    /// Lists the records from `position` on whose time is in `times`, with one chunk in memory.
    pub fn list_records(&self, times: Range<Time>, position: Position) -> impl Iterator<Item = Record> {
        let mut next_position = Some(position);
        let read_chunk = move || {
            let (records, position) = self.read_records(&times, next_position?);
            next_position = position;
            Some(records)
        };
        std::iter::from_fn(read_chunk).flatten()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::audit::AuditResult;

    fn create_record(id: u64, size: usize) -> Record {
        Record {
            time: id as Time,
            id,
            receipt_id: None,
            key: "alice".into(),
            action: "x".repeat(size),
            loops: Vec::new(),
            result: AuditResult::Applied,
        }
    }

    fn read_ids(files: &LogFiles, times: Range<Time>) -> Vec<u64> {
        files.list_records(times, (0, 0)).map(|record| record.id).collect()
    }

    #[test]
    fn records_survive_a_torn_line_and_span_chunks_and_files() {
        let directory = tempfile::tempdir().unwrap();
        let files = LogFiles::new(directory.path().join("audit"));
        assert!(read_ids(&files, 0..100).is_empty());
        files.append_records(&[create_record(0, 1)]).unwrap();
        File::options().append(true).open(files.get_path(1)).unwrap().write_all(b"{\"time\":1,\"i").unwrap();
        (1..20).for_each(|id| files.append_records(&[create_record(id, 600_000)]).unwrap());
        assert_eq!(files.list_numbers(), [1, 2]);
        assert_eq!(read_ids(&files, 0..100), Vec::from_iter(0..20));
        assert_eq!(read_ids(&files, 12..17), Vec::from_iter(12..17));
        assert_eq!([1, 2].map(|number| files.may_have_times(number, &(16..18))), [false, true]);
        files.append_records(&[create_record(3, 1)]).unwrap();
        assert_eq!(read_ids(&files, 3..4), [3, 3]);
    }

    #[test]
    fn a_new_file_beyond_the_limit_replaces_the_oldest() {
        let directory = tempfile::tempdir().unwrap();
        let files = LogFiles::new(directory.path().into());
        (1..=128).for_each(|number| File::create(files.get_path(number)).unwrap().set_len(FILE_SIZE).unwrap());
        files.append_records(&[create_record(0, 1)]).unwrap();
        assert_eq!(files.list_numbers(), Vec::from_iter(2..=129));
    }
}
