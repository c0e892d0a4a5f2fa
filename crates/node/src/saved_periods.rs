//! The file `periods`: the newest certified period of each shard. A restarted shard's timeline resumes 2 s after the
//! newest period on its replicas' disks, and the checkpoints can be much older. `docs/stored-state.md` has the format.

use crate::{CheckpointFile, write_atomically};
use quorumloop_engine::{Cluster, Node, Shard};
use quorumloop_wire::{Certificate, ClusterId, DecodeError, LoopId, Period, Reader, ShardId};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: &[u8; 8] = b"QLPERIOD";
const VERSION: u32 = 1;
/// Each copy fills whole blocks of this size, so that a torn write cannot damage the other.
const BLOCK_SIZE: usize = 4096;

/// By the binding of a shard's first loop, which covers its name and the length of a period.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SavedPeriods(BTreeMap<u64, Period>);

impl SavedPeriods {
    pub fn get_path(data_directory: &Path) -> PathBuf {
        data_directory.join("periods")
    }

    /// Returns the highest period of each of the node's shards. An unusable file, copy or entry counts as absent.
    pub(crate) fn read_shard_periods(path: &Path, node: &Node) -> BTreeMap<ShardId, Period> {
        let (cluster, saved) = (&node.cluster, Self::read_file(path, &node.cluster.id));
        let find_period = |shard: &Shard| {
            let periods = shard.loops.clone().filter_map(|loop_id| saved.0.get(&cluster.get_loop_binding(loop_id)));
            // The tick of a higher period would overflow.
            let valid_periods = 0..(1 << 62) / cluster.settings.timing.period_ns;
            Some((shard.id, periods.copied().filter(|period| valid_periods.contains(period)).max()?))
        };
        node.get_shards().filter_map(find_period).collect()
    }

    fn read_file(path: &Path, cluster_id: &ClusterId) -> Self {
        let (bytes, mut saved) = (std::fs::read(path).unwrap_or_default(), Self::default());
        let copies = <[_; 2]>::from(bytes.split_at(bytes.len() / 2));
        for copy in copies.into_iter().filter_map(|copy| Self::decode(copy, cluster_id).ok().flatten()) {
            copy.0.into_iter().for_each(|(binding, period)| saved.raise_period(binding, period));
        }
        saved
    }

    /// Returns, for each shard, the higher of the period that `node` started with and those certified in `file`.
    pub(crate) fn collect_periods(node: &Node, file: &CheckpointFile) -> Self {
        let (cluster, mut saved) = (&*node.cluster, Self::default());
        for shard in node.get_shards() {
            let certified_periods = shard.loops.clone().filter_map(|id| find_certified_period(cluster, file, id));
            if let Some(period) = certified_periods.chain(node.saved_periods.get(&shard.id).copied()).max() {
                saved.raise_period(cluster.get_loop_binding(shard.loops.start), period);
            }
        }
        saved
    }

    fn raise_period(&mut self, binding: u64, period: Period) {
        self.0.entry(binding).and_modify(|saved| *saved = period.max(*saved)).or_insert(period);
    }

    /// Returns `None` for a wrong checksum, version or cluster id.
    fn decode(bytes: &[u8], cluster_id: &ClusterId) -> Result<Option<Self>, DecodeError> {
        let reader = &mut Reader::new(bytes);
        let checksum = u64::from_le_bytes(reader.read_array()?);
        if checksum != xxh3_64(&bytes[size_of_val(&checksum)..])
            || (&reader.read_array()?, reader.read_u32()?, &reader.read_array()?) != (MAGIC, VERSION, cluster_id)
        {
            return Ok(None);
        }
        let entries = (0..reader.read_u32()?)
            .map(|_| Ok((u64::from_le_bytes(reader.read_array()?), Period::from_le_bytes(reader.read_array()?))));
        Ok(Some(Self(entries.collect::<Result<_, DecodeError>>()?)))
    }

    fn encode(&self, cluster_id: &ClusterId) -> Vec<u8> {
        let entry_count = (self.0.len() as u32).to_le_bytes();
        let mut bytes = [&[0; 8][..], MAGIC, &VERSION.to_le_bytes(), cluster_id, &entry_count].concat();
        bytes.extend(
            self.0.iter().flat_map(|(binding, period)| [binding.to_le_bytes(), period.to_le_bytes()]).flatten(),
        );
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
    /// The size of a copy and the index of the older one, while the file is known to have two valid ones.
    next_copy: Option<(usize, usize)>,
}

impl PeriodWriter {
    pub fn new(path: PathBuf, cluster_id: ClusterId) -> Self {
        Self { path, cluster_id, next_copy: None }
    }

    pub fn write_periods(&mut self, periods: &SavedPeriods) -> io::Result<()> {
        let bytes = periods.encode(&self.cluster_id);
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
        SavedPeriods((0..shard_count).map(|binding| (binding, period)).collect())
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
            assert_eq!(SavedPeriods::read_file(path, &CLUSTER_ID), create_periods(3, period));
            let mut bytes = std::fs::read(path).unwrap();
            let index = bytes.iter().zip(&previous_bytes).position(|(new, old)| new != old).unwrap();
            bytes[index + 60] ^= 0x40;
            std::fs::write(torn_path, bytes).unwrap();
            assert_eq!(SavedPeriods::read_file(torn_path, &CLUSTER_ID), create_periods(3, period - 1));
        }
    }

    #[test]
    fn an_unusable_file_counts_as_empty_and_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = &SavedPeriods::get_path(directory.path());
        let mut writer = PeriodWriter::new(path.clone(), CLUSTER_ID);
        assert_eq!(SavedPeriods::read_file(path, &CLUSTER_ID), SavedPeriods::default());
        let foreign_bytes = create_periods(1, 99).encode(&[2; 16]).repeat(2);
        let truncated_bytes = create_periods(1, 99).encode(&CLUSTER_ID)[..100].to_vec();
        for (shard_count, bytes) in [(1, foreign_bytes), (1, truncated_bytes), (300, vec![]), (1, vec![7; 16384])] {
            std::fs::write(path, bytes).unwrap();
            assert_eq!(SavedPeriods::read_file(path, &CLUSTER_ID), SavedPeriods::default());
            writer.write_periods(&create_periods(shard_count, 5)).unwrap();
            assert_eq!(SavedPeriods::read_file(path, &CLUSTER_ID), create_periods(shard_count, 5));
        }
    }
}
