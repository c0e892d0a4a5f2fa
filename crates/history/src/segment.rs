//! The format of a segment file. `README.md` specifies it.

use crate::series::Series;
use anyhow::{Context, Result, ensure};
use quorumloop_wire::{ClusterId, LoopId, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zerocopy::little_endian::{I64, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

const MAGIC: [u8; 8] = *b"QLHISTOR";
const VERSION: u32 = 1;
pub const SECOND: Time = 1_000_000_000;
/// The samples of one slot are written together, so a power loss costs about this much of the history.
pub const SLOT_DURATION: Time = 10 * SECOND;
pub const HOUR_SLOT_COUNT: i64 = 3600 * SECOND / SLOT_DURATION;
/// Above the rows of one loop in a slot, however often the workers have repeated them.
const ROW_COUNT_MAX: usize = 1 << 16;

/// The two resolutions of the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Tier {
    /// The fast columns at the full rate.
    Fast,
    /// All columns, once a second.
    Slow,
}

impl Tier {
    pub const ALL: [Self; 2] = [Self::Fast, Self::Slow];

    pub fn for_rate(rate_hz: u32) -> Self {
        if rate_hz > 1 { Self::Fast } else { Self::Slow }
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Fast => "fast",
            Self::Slow => "slow",
        }
    }
}

/// What the rows of a segment are.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Layout {
    #[serde(with = "hex")]
    pub cluster_id: ClusterId,
    pub column_names: Vec<String>,
}

/// Samples of one slot.
#[derive(Clone)]
pub struct Batch {
    pub tier: Tier,
    /// Its start divided by [`SLOT_DURATION`].
    pub slot: i64,
    pub layout: Arc<Layout>,
    pub series: BTreeMap<LoopId, Series>,
}

/// Starts a file and each batch. `checksum` covers the other fields and the `size` bytes that follow.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Header {
    /// [`MAGIC`], or a batch's slot.
    key: I64,
    /// [`VERSION`], or the size of the series that follow a batch's directory.
    value: U64,
    size: U32,
    checksum: U64,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct DirectoryEntry {
    loop_id: U32,
    size: U32,
}

fn parse_directory(bytes: &[u8]) -> Result<&[DirectoryEntry]> {
    <[DirectoryEntry]>::ref_from_bytes(bytes).ok().context("a directory has a partial entry")
}

impl Header {
    fn compute_checksum(&self, contents: &[u8]) -> u64 {
        xxh3_64_with_seed(contents, xxh3_64_with_seed(&self.as_bytes()[..std::mem::offset_of!(Self, checksum)], 0))
    }

    fn encode_with(key: i64, value: u64, contents: &[u8]) -> Vec<u8> {
        let mut header =
            Self { key: key.into(), value: value.into(), size: (contents.len() as u32).into(), checksum: 0.into() };
        header.checksum = header.compute_checksum(contents).into();
        [header.as_bytes(), contents].concat()
    }
}

impl Layout {
    /// Returns the start of a file.
    pub fn encode_bytes(&self) -> Vec<u8> {
        Header::encode_with(
            i64::from_le_bytes(MAGIC),
            VERSION.into(),
            &serde_json::to_vec(self).expect("it has no map"),
        )
    }
}

impl Batch {
    pub fn get_hour(&self) -> i64 {
        self.slot.div_euclid(HOUR_SLOT_COUNT)
    }

    pub fn encode_bytes(&self) -> Vec<u8> {
        let (mut directory, mut payload) = (Vec::new(), Vec::new());
        for (&loop_id, series) in &self.series {
            let bytes = series.encode_bytes();
            directory.push(DirectoryEntry { loop_id: loop_id.into(), size: (bytes.len() as u32).into() });
            payload.extend(bytes);
        }
        [Header::encode_with(self.slot, payload.len() as u64, directory.as_bytes()), payload].concat()
    }
}

/// A file that holds batches of one tier, hour and layout.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentName {
    /// In the order of creation, whatever the clocks did.
    pub sequence: u64,
    /// Since 1970.
    pub hour: i64,
    pub tier: Tier,
}

impl SegmentName {
    pub fn get_path(self, directory: &Path) -> PathBuf {
        directory.join(format!("{:010}_{}.{}", self.sequence, self.hour, self.tier.get_name()))
    }

    fn parse_name(name: &str) -> Option<Self> {
        let (stem, extension) = name.split_once('.')?;
        let (sequence, hour) = stem.split_once('_')?;
        let tier = Tier::ALL.into_iter().find(|tier| tier.get_name() == extension)?;
        let parsed = Self { sequence: sequence.parse().ok()?, hour: hour.parse::<i32>().ok()?.into(), tier };
        (parsed.get_path(Path::new("")) == Path::new(name) && parsed.sequence < 1 << 63).then_some(parsed)
    }

    /// Returns the oldest first, and none if `directory` does not exist.
    pub fn list_segments(directory: &Path) -> io::Result<Vec<Self>> {
        let mut names = Vec::new();
        match directory.read_dir() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            entries => {
                for entry in entries? {
                    names.extend(entry?.file_name().to_str().and_then(Self::parse_name));
                }
            }
        }
        names.sort();
        Ok(names)
    }
}

pub struct SegmentReader {
    file: File,
    size: u64,
    /// Of the next batch.
    offset: u64,
    pub layout: Layout,
}

/// A batch in a file, of which only the header has been read.
pub struct StoredBatch {
    header: Header,
    directory_offset: u64,
}

impl StoredBatch {
    pub fn get_slot(&self) -> i64 {
        self.header.key.get()
    }
}

impl SegmentReader {
    pub fn open_file(path: &Path) -> Result<Self> {
        let (file, layout) = (File::open(path)?, Layout { cluster_id: ClusterId::default(), column_names: Vec::new() });
        let mut reader = Self { size: file.metadata()?.len(), file, offset: size_of::<Header>() as u64, layout };
        let header = reader.read_header(0)?;
        ensure!(header.key.to_bytes() == MAGIC, "it is not a segment of the history");
        let contents = reader.read_contents(&header, reader.offset)?;
        ensure!(header.value == u64::from(VERSION), "its version is {}, expected {VERSION}", header.value);
        (reader.layout, reader.offset) = (serde_json::from_slice(&contents)?, reader.offset + contents.len() as u64);
        Ok(reader)
    }

    fn read_bytes(&self, offset: u64, size: u64) -> Result<Vec<u8>> {
        ensure!(offset.saturating_add(size) <= self.size, "it ends within a record");
        let mut bytes = vec![0; size as usize];
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes)
    }

    fn read_header(&self, offset: u64) -> Result<Header> {
        Ok(Header::read_from_bytes(&self.read_bytes(offset, size_of::<Header>() as u64)?).expect("the size matches"))
    }

    fn read_contents(&self, header: &Header, offset: u64) -> Result<Vec<u8>> {
        let contents = self.read_bytes(offset, header.size.into())?;
        ensure!(header.checksum == header.compute_checksum(&contents), "a checksum differs");
        Ok(contents)
    }

    /// Returns `None` at the end of the file, and where a write was torn.
    pub fn find_next_batch(&mut self) -> Option<StoredBatch> {
        let header = self.read_header(self.offset).ok().filter(|header| header.size != 0)?;
        let directory_offset = self.offset + size_of::<Header>() as u64;
        self.offset = (directory_offset + u64::from(header.size)).saturating_add(header.value.get());
        Some(StoredBatch { header, directory_offset })
    }

    pub fn list_loops(&self, batch: &StoredBatch) -> Result<Vec<LoopId>> {
        let directory = self.read_contents(&batch.header, batch.directory_offset)?;
        Ok(parse_directory(&directory)?.iter().map(|entry| entry.loop_id.get()).collect())
    }

    /// Returns the series of each of the ascending `loops` that `batch` has. A damaged series costs no other.
    pub fn read_series(&self, batch: &StoredBatch, loops: &[LoopId]) -> Result<Vec<(LoopId, Result<Series>)>> {
        let directory = self.read_contents(&batch.header, batch.directory_offset)?;
        let entries = parse_directory(&directory)?;
        let (mut offset, mut results) = (batch.directory_offset + directory.len() as u64, Vec::new());
        for DirectoryEntry { loop_id, size } in entries {
            if loops.binary_search(&loop_id.get()).is_ok() {
                let decode_series =
                    |bytes: Vec<u8>| Series::decode_bytes(&bytes, self.layout.column_names.len(), ROW_COUNT_MAX);
                results.push((loop_id.get(), self.read_bytes(offset, (*size).into()).and_then(decode_series)));
            }
            offset += u64::from(*size);
        }
        Ok(results)
    }
}
