//! The file `periods`: the timeline and the newest certified period of each shard. The replicas resume from it after all
//! have restarted. `docs/stored-state.md` has the format.

use crate::{CheckpointFile, write_atomically};
use quorumloop_engine::{Cluster, Node, SavedTimeline, Shard};
use quorumloop_wire::{Certificate, ClusterId, DecodeError, LoopId, Period, Reader, ShardId, Time};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: &[u8; 8] = b"QLPERIOD";
/// Version 1 has no sequence number, boot id, shift or offset.
const VERSION: u32 = 2;
/// Each copy fills whole blocks of this size, so that a torn write cannot damage the other.
const BLOCK_SIZE: usize = 4096;

/// By the binding of a shard's first loop, which covers its name and the length of a period.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SavedPeriods(BTreeMap<u64, SavedTimeline>);

/// Identifies the origin of the monotonic clock; 0 if it is unknown.
fn read_boot_id() -> u64 {
    std::fs::read("/proc/sys/kernel/random/boot_id").map_or(0, |bytes| xxh3_64(&bytes))
}

impl SavedPeriods {
    pub fn get_path(data_directory: &Path) -> PathBuf {
        data_directory.join("periods")
    }

    /// Returns the timeline of each of the node's shards. An unusable file, copy or entry counts as absent.
    pub(crate) fn read_timelines(path: &Path, node: &Node) -> BTreeMap<ShardId, SavedTimeline> {
        let (cluster, saved) = (&node.cluster, Self::read_file(path, &node.cluster.id, read_boot_id()));
        let is_valid = |saved: &SavedTimeline| {
            // Other values would overflow.
            (0..(1 << 62) / cluster.settings.timing.period_ns).contains(&saved.period)
                && saved.offset.is_none_or(|offset| offset.unsigned_abs() < 1 << 62)
        };
        let find_timeline = |shard: &Shard| {
            let entries = shard.loops.clone().filter_map(|loop_id| saved.0.get(&cluster.get_loop_binding(loop_id)));
            Some((shard.id, entries.copied().filter(is_valid).max_by_key(|saved| saved.period)?))
        };
        node.get_shards().filter_map(find_timeline).collect()
    }

    /// Returns the newer valid copy.
    fn read_file(path: &Path, cluster_id: &ClusterId, boot_id: u64) -> Self {
        let bytes = std::fs::read(path).unwrap_or_default();
        let copies = <[_; 2]>::from(bytes.split_at(bytes.len() / 2));
        let copies = copies.into_iter().filter_map(|copy| Self::decode(copy, cluster_id, boot_id).ok().flatten());
        let get_period_sum = |copy: &Self| copy.0.values().map(|saved| i128::from(saved.period)).sum::<i128>();
        copies.max_by_key(|(sequence, copy)| (*sequence, get_period_sum(copy))).unwrap_or_default().1
    }

    /// Returns, for each shard, its timeline with the newest period that `node` started with or that `file` certifies.
    pub(crate) fn collect_periods(node: &Node, file: &CheckpointFile) -> Self {
        let cluster = &*node.cluster;
        let create_entry = |shard: &Shard| {
            let stored = node.saved_timelines.get(&shard.id).copied();
            let certified_periods = shard.loops.clone().filter_map(|id| find_certified_period(cluster, file, id));
            let period = certified_periods.chain(stored.map(|stored| stored.period)).max();
            let saved = node.timelines[usize::from(shard.id)].find_saved_timeline(period.unwrap_or(0)).or(stored);
            Some((
                cluster.get_loop_binding(shard.loops.start),
                saved.filter(|_| shard.replicas.contains(&node.get_id()))?,
            ))
        };
        Self(node.get_shards().filter_map(create_entry).collect())
    }

    /// Returns a copy after its sequence number, or `None` for a wrong checksum, version or cluster id.
    fn decode(bytes: &[u8], cluster_id: &ClusterId, boot_id: u64) -> Result<Option<(u64, Self)>, DecodeError> {
        let reader = &mut Reader::new(bytes);
        let read_word = |reader: &mut Reader| reader.read_array().map(u64::from_le_bytes);
        let (checksum, magic, version) = (read_word(reader)?, reader.read_array()?, reader.read_u32()?);
        if checksum != xxh3_64(&bytes[size_of_val(&checksum)..])
            || (&magic, &reader.read_array()?) != (MAGIC, cluster_id)
            || !(1..=VERSION).contains(&version)
        {
            return Ok(None);
        }
        let read_new_word = |reader: &mut Reader| if version == 1 { Ok(0) } else { read_word(reader) };
        let (sequence, is_same_boot) = (read_new_word(reader)?, read_new_word(reader)? == boot_id && boot_id != 0);
        let entries = (0..reader.read_u32()?).map(|_| {
            let (binding, period) = (read_word(reader)?, read_word(reader)? as Period);
            let (shift, offset) = (read_new_word(reader)? as Time, read_new_word(reader)? as Time);
            Ok((
                binding,
                SavedTimeline { period, shift, offset: (is_same_boot && offset != Time::MIN).then_some(offset) },
            ))
        });
        Ok(Some((sequence, Self(entries.collect::<Result<_, DecodeError>>()?))))
    }

    fn encode(&self, cluster_id: &ClusterId, sequence: u64, boot_id: u64) -> Vec<u8> {
        let mut bytes = [&[0; 8][..], MAGIC, &VERSION.to_le_bytes(), cluster_id].concat();
        bytes.extend([sequence, boot_id].map(u64::to_le_bytes).as_flattened());
        bytes.extend((self.0.len() as u32).to_le_bytes());
        for (&binding, SavedTimeline { period, shift, offset }) in &self.0 {
            bytes.extend(
                [binding as i64, *period, *shift, offset.unwrap_or(Time::MIN)].map(i64::to_le_bytes).as_flattened(),
            );
        }
        bytes.resize(bytes.len().next_multiple_of(BLOCK_SIZE), 0);
        let checksum = xxh3_64(&bytes[8..]);
        bytes[..8].copy_from_slice(&checksum.to_le_bytes());
        bytes
    }
}

/// A certificate of an earlier layout may count periods of another length.
fn find_certified_period(cluster: &Cluster, file: &CheckpointFile, loop_id: LoopId) -> Option<Period> {
    let certificate = file.find_certificate(loop_id).filter(|bytes| cluster.is_current_certificate(loop_id, bytes))?;
    Some(Certificate::parse_checkpoint(certificate).ok()?.period)
}

/// Overwrites the two copies in turn. That costs one block per write, where a rename costs about eight.
pub(crate) struct PeriodWriter {
    path: PathBuf,
    cluster_id: ClusterId,
    boot_id: u64,
    /// The first write replaces both copies, so each process can count from 0.
    sequence: u64,
    /// The size of a copy and the index of the older one, while the file is known to have two valid ones.
    next_copy: Option<(usize, usize)>,
}

impl PeriodWriter {
    pub fn new(path: PathBuf, cluster_id: ClusterId) -> Self {
        Self { path, cluster_id, boot_id: read_boot_id(), sequence: 0, next_copy: None }
    }

    pub fn write_periods(&mut self, periods: &SavedPeriods) -> io::Result<()> {
        self.sequence += 1;
        let bytes = periods.encode(&self.cluster_id, self.sequence, self.boot_id);
        let index = self.next_copy.take().filter(|&(size, _)| size == bytes.len()).map(|(_, index)| index);
        let result = match (index, File::options().write(true).open(&self.path)) {
            (Some(index), Ok(file)) if file.metadata()?.len() == 2 * bytes.len() as u64 => {
                // The page cache can hold both copies in one folio, which would be written whole.
                _ = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
                file.write_all_at(&bytes, (index * bytes.len()) as u64).and_then(|()| file.sync_data())
            }
            _ => write_atomically(&self.path, &bytes.repeat(2)),
        };
        result.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", self.path.display())))?;
        self.next_copy = Some((bytes.len(), 1 - index.unwrap_or(1)));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLUSTER_ID: ClusterId = [1; 16];

    fn create_periods(shard_count: u64, period: Period) -> SavedPeriods {
        SavedPeriods(
            (0..shard_count)
                .map(|binding| (binding, SavedTimeline { period, shift: -period, offset: Some(7) }))
                .collect(),
        )
    }

    #[test]
    fn the_offset_is_valid_only_until_the_next_boot() {
        let bytes = create_periods(1, 5).encode(&CLUSTER_ID, 1, 42);
        let decode = |boot_id| SavedPeriods::decode(&bytes, &CLUSTER_ID, boot_id).unwrap().unwrap().1.0[&0];
        assert_eq!(decode(42), SavedTimeline { period: 5, shift: -5, offset: Some(7) });
        assert_eq!(decode(43), SavedTimeline { period: 5, shift: -5, offset: None });
    }

    #[test]
    fn a_file_of_version_1_gives_the_periods_of_its_newer_copy() {
        let encode = |period: Period| {
            let words = [9, period].map(i64::to_le_bytes);
            let mut bytes = [MAGIC, &[1, 0, 0, 0][..], &CLUSTER_ID, &[1, 0, 0, 0], words.as_flattened()].concat();
            bytes.resize(BLOCK_SIZE - 8, 0);
            [&xxh3_64(&bytes).to_le_bytes()[..], &bytes].concat()
        };
        let file = tempfile::NamedTempFile::new().unwrap();
        for periods in [[5, 6], [6, 5]] {
            std::fs::write(file.path(), periods.map(encode).concat()).unwrap();
            let saved = SavedPeriods::read_file(file.path(), &CLUSTER_ID, read_boot_id());
            assert_eq!(saved.0[&9], SavedTimeline { period: 6, shift: 0, offset: None });
        }
    }

    #[test]
    fn a_torn_write_leaves_the_previous_periods() {
        let directory = tempfile::tempdir().unwrap();
        let (path, torn_path) = (&SavedPeriods::get_path(directory.path()), &directory.path().join("torn"));
        let mut writer = PeriodWriter::new(path.clone(), CLUSTER_ID);
        writer.write_periods(&create_periods(3, 0)).unwrap();
        for period in 1..5 {
            let previous_bytes = std::fs::read(path).unwrap();
            writer.write_periods(&create_periods(3, period)).unwrap();
            assert_eq!(SavedPeriods::read_file(path, &CLUSTER_ID, read_boot_id()), create_periods(3, period));
            let mut bytes = std::fs::read(path).unwrap();
            let index = bytes.iter().zip(&previous_bytes).position(|(new, old)| new != old).unwrap();
            bytes[index + 60] ^= 0x40;
            std::fs::write(torn_path, bytes).unwrap();
            assert_eq!(SavedPeriods::read_file(torn_path, &CLUSTER_ID, read_boot_id()), create_periods(3, period - 1));
        }
    }

    #[test]
    fn an_unusable_file_counts_as_empty_and_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = &SavedPeriods::get_path(directory.path());
        let mut writer = PeriodWriter::new(path.clone(), CLUSTER_ID);
        assert_eq!(SavedPeriods::read_file(path, &CLUSTER_ID, read_boot_id()), SavedPeriods::default());
        let foreign_bytes = create_periods(1, 99).encode(&[2; 16], 1, 1).repeat(2);
        let truncated_bytes = create_periods(1, 99).encode(&CLUSTER_ID, 1, 1)[..100].to_vec();
        for (shard_count, bytes) in [(1, foreign_bytes), (1, truncated_bytes), (300, vec![]), (1, vec![7; 16384])] {
            std::fs::write(path, bytes).unwrap();
            assert_eq!(SavedPeriods::read_file(path, &CLUSTER_ID, read_boot_id()), SavedPeriods::default());
            writer.write_periods(&create_periods(shard_count, 5)).unwrap();
            assert_eq!(SavedPeriods::read_file(path, &CLUSTER_ID, read_boot_id()), create_periods(shard_count, 5));
        }
    }
}
