//! The files of a replica's audit log: `NUMBER.jsonl`, each with one record per line.

use super::record::{AuditRequest, Position, Record};
use crate::service_context::wait_for_disk;
use parking_lot::Mutex;
use quorumloop_configuration::management::Handlers;
use quorumloop_node::{create_directory_durably, sync_parent_directory};
use quorumloop_wire::Time;
use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

const FILE_SIZE: u64 = 8 << 20;
/// The oldest file beyond these is deleted, which limits the log to 1 GiB.
const FILE_COUNT_MAX: usize = 128;
/// The bytes that one request reads.
const CHUNK_SIZE: u64 = 1 << 20;

#[derive(Clone)]
pub(super) struct LogFiles {
    pub directory: PathBuf,
}

impl LogFiles {
    /// Returns the log in `data_directory`, and makes the node answer requests for it. `flush_log` precedes a reader's first.
    pub fn serve_directory(
        handlers: &mut Handlers,
        data_directory: &Path,
        flush_log: impl Fn() + Send + Sync + 'static,
    ) -> Self {
        let files = Self { directory: data_directory.join("audit") };
        let served_files = Mutex::new(files.clone());
        handlers.add_handler(move |AuditRequest { times, position }| {
            let files = wait_for_disk(&served_files)?;
            if position == Position::default() {
                flush_log();
            }
            Ok(files.read_records(&times, position)?)
        });
        files
    }

    fn get_path(&self, number: u64) -> PathBuf {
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

    /// Returns once `records` are on the disk. After a failure, some of them may be.
    pub fn append_records(&self, records: &[Record]) -> io::Result<()> {
        let numbers = self.list_numbers();
        let has_room =
            |&number: &u64| self.get_path(number).metadata().is_ok_and(|metadata| metadata.len() < FILE_SIZE);
        let number = numbers.last().map_or(1, |number| number.saturating_add((!has_room(number)).into()));
        let (path, is_new) = (self.get_path(number), numbers.last() != Some(&number));
        if is_new {
            create_directory_durably(&self.directory)?;
        }
        let (mut file, mut last_byte) = (File::options().read(true).append(true).create(true).open(&path)?, [b'\n']);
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
        file.sync_data()?;
        if is_new {
            sync_parent_directory(&path)?;
            numbers
                .iter()
                .rev()
                .skip(FILE_COUNT_MAX - 1)
                .try_for_each(|&number| std::fs::remove_file(self.get_path(number)))?;
        }
        Ok(())
    }

    /// Returns the next records from `position` on whose time is in `times`, and the position after them unless that is the end.
    pub fn read_records(&self, times: &Range<Time>, position: Position) -> io::Result<(Vec<Record>, Option<Position>)> {
        // A file's time is coarser than those of its records.
        let start = UNIX_EPOCH + Duration::from_nanos(times.start.max(0) as u64).saturating_sub(Duration::from_secs(2));
        let is_recent = |number: &u64| {
            self.get_path(*number).metadata().and_then(|it| it.modified()).is_ok_and(|time| time >= start)
        };
        let mut numbers = self.list_numbers().into_iter().filter(|&number| number >= position.0).filter(is_recent);
        let Some(number) = numbers.next() else { return Ok((Vec::new(), None)) };
        let start_offset = if number == position.0 { position.1 } else { 0 };
        let (mut reader, mut offset) = (BufReader::new(File::open(self.get_path(number))?), start_offset);
        reader.seek(SeekFrom::Start(offset))?;
        let (mut records, mut line) = (Vec::new(), Vec::new());
        while offset - start_offset < CHUNK_SIZE {
            line.clear();
            match reader.read_until(b'\n', &mut line)? {
                0 => return Ok((records, numbers.next().map(|number| (number, 0)))),
                size => offset += size as u64,
            }
            records.extend(serde_json::from_slice(&line).ok().filter(|record: &Record| times.contains(&record.time)));
        }
        Ok((records, Some((number, offset))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::audit::AuditResult;

    fn create_record(id: u64, size: usize) -> Record {
        Record {
            receipt_id: None,
            time: id as Time,
            id,
            key: "alice".into(),
            action: "x".repeat(size),
            loops: Vec::new(),
            result: AuditResult::Applied,
        }
    }

    fn read_ids(files: &LogFiles, times: Range<Time>) -> Vec<u64> {
        let (mut ids, mut next_position) = (Vec::new(), Some((0, 0)));
        while let Some(position) = next_position {
            let records;
            (records, next_position) = files.read_records(&times, position).unwrap();
            ids.extend(records.iter().map(|record| record.id));
        }
        ids
    }

    #[test]
    fn records_survive_a_torn_line_and_span_chunks_and_files() {
        let directory = tempfile::tempdir().unwrap();
        let files = LogFiles { directory: directory.path().join("audit") };
        assert!(read_ids(&files, 0..100).is_empty());
        files.append_records(&[create_record(0, 1)]).unwrap();
        File::options().append(true).open(files.get_path(1)).unwrap().write_all(b"{\"time\":1,\"i").unwrap();
        (1..20).for_each(|id| files.append_records(&[create_record(id, 600_000)]).unwrap());
        assert_eq!(files.list_numbers(), [1, 2]);
        assert_eq!(read_ids(&files, 0..100), Vec::from_iter(0..20));
        assert_eq!(read_ids(&files, 12..17), Vec::from_iter(12..17));
    }

    #[test]
    fn a_new_file_beyond_the_limit_replaces_the_oldest() {
        let directory = tempfile::tempdir().unwrap();
        let files = LogFiles { directory: directory.path().into() };
        (1..=128).for_each(|number| File::create(files.get_path(number)).unwrap().set_len(FILE_SIZE).unwrap());
        files.append_records(&[create_record(0, 1)]).unwrap();
        assert_eq!(files.list_numbers(), Vec::from_iter(2..=129));
    }
}
