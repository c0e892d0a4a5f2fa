//! The recording file: a header, then checksummed chunks of compressed entries. `README.md` has the layout.

use crate::compression::{CHUNK_SIZE_MAX, Compressor, Decompressor};
pub use crate::entry::encode_entry;
use crate::entry::{Entry, decode_entry};
use anyhow::{Context, Result, ensure};
use quorumloop_wire::Reader;
use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::{Xxh3, xxh3_64_with_seed};

pub const FILE_NAME: &str = "recording.bin";
const MAGIC: &[u8; 8] = b"QLRECORD";
pub const VERSION: u32 = 9;
/// The first version whose records have the present layout of command frames, and states that can be re-executed.
pub const STATE_LAYOUT_VERSION: u32 = 6;
/// The first version whose states name their program. Earlier ones are those of checkpoint version 4.
pub const PROGRAM_VERSION: u32 = 8;
/// The first version that has [`Entry::Generation`].
pub const GENERATION_VERSION: u32 = 7;
/// Earlier versions have the encoded entries as they are. Versions 2, 4, 5 and 7 only add types of records.
const FIRST_COMPRESSED_VERSION: u32 = 3;
/// The stream of [`RecordingWriter::push_entry`].
pub const MAIN_STREAM: u16 = 0;
const FILE_HEADER_SIZE: usize = MAGIC.len() + size_of::<u32>();
const CHUNK_HEADER_SIZE: usize = size_of::<u32>() + size_of::<u64>();
/// A chunk is written once its entries have this size.
pub const CHUNK_SIZE: usize = 256 << 10;

/// Passes each entry of `bytes`, a sequence of [`encode_entry`] outputs, to `visit`.
pub fn decode_entries<'a>(bytes: &'a [u8], mut visit: impl FnMut(Entry<'a>) -> Result<()>) -> Result<()> {
    let mut reader = Reader::new(bytes);
    while !reader.is_empty() {
        visit(decode_entry(&mut reader).context("malformed entry")?)?;
    }
    Ok(())
}

/// False if the file in `directory` is missing or ends within its header, as after a crash during its creation.
pub fn has_header_size(directory: &Path) -> bool {
    directory.join(FILE_NAME).metadata().is_ok_and(|metadata| metadata.len() >= FILE_HEADER_SIZE as u64)
}

pub struct RecordingWriter {
    path: PathBuf,
    file: File,
    compressor: Compressor,
    chunk_index: u64,
    size: u64,
    /// `None` once a chunk did not fit.
    remaining_size: Option<u64>,
}

impl RecordingWriter {
    pub fn create(directory: &Path, budget_mib: u64) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let header = [&MAGIC[..], &VERSION.to_le_bytes()].concat();
        let file = File::create(&path).and_then(|mut file| file.write_all(&header).map(|()| file));
        let file = file.with_context(|| format!("cannot write {}", path.display()))?;
        let remaining_size = (budget_mib << 20).saturating_sub((FILE_HEADER_SIZE + CHUNK_HEADER_SIZE) as u64);
        let compressor = Compressor::new(MAIN_STREAM);
        Ok(Self {
            path,
            file,
            compressor,
            chunk_index: 0,
            size: header.len() as u64,
            remaining_size: Some(remaining_size),
        })
    }

    /// The bytes that are written.
    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub fn is_over_budget(&self) -> bool {
        self.remaining_size.is_none()
    }

    pub fn push_entry(&mut self, entry: &Entry) -> Result<()> {
        if !self.is_over_budget() {
            self.compressor.push_entry(entry);
        }
        if self.compressor.get_pending_size() >= CHUNK_SIZE { self.flush_chunk() } else { Ok(()) }
    }

    /// Writes the buffered entries.
    pub fn flush_chunk(&mut self) -> Result<()> {
        let chunk = self.compressor.finish_chunk();
        self.write_chunk(&chunk)
    }

    /// Writes a result of [`Compressor::finish_chunk`] ahead of any buffered entries. If it exceeds the budget, it writes the
    /// empty chunk that marks the cut.
    pub fn write_chunk(&mut self, chunk: &[u8]) -> Result<()> {
        let Some(remaining_size) = self.remaining_size.filter(|_| !chunk.is_empty()) else { return Ok(()) };
        self.remaining_size = remaining_size.checked_sub((CHUNK_HEADER_SIZE + chunk.len()) as u64);
        let chunk = if self.is_over_budget() { &[] } else { chunk };
        let checksum = xxh3_64_with_seed(chunk, self.chunk_index);
        let header = [&(chunk.len() as u32).to_le_bytes()[..], &checksum.to_le_bytes()].concat();
        let result = self.file.write_all(&header).and_then(|()| self.file.write_all(chunk));
        self.chunk_index += 1;
        self.size += (header.len() + chunk.len()) as u64;
        result.with_context(|| format!("cannot write {}", self.path.display()))
    }
}

fn has_prefix_with_checksum(bytes: &[u8], seed: u64, checksum: u64) -> bool {
    let mut hasher = Xxh3::with_seed(seed);
    hasher.digest() == checksum
        || bytes.iter().any(|&byte| {
            hasher.update(&[byte]);
            hasher.digest() == checksum
        })
}

pub struct RecordingReader {
    path: PathBuf,
    file: File,
    buffer: Vec<u8>,
    chunk_index: u64,
    pub version: u32,
    /// `None` if the file's version has no compression.
    decompressor: Option<Decompressor>,
    /// The writer stopped here because of its budget.
    pub is_over_budget: bool,
    /// The file ends within a chunk.
    pub is_truncated: bool,
}

impl RecordingReader {
    pub fn open(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let file = File::open(&path).with_context(|| format!("cannot read {}", path.display()))?;
        let mut reader = Self {
            path,
            file,
            buffer: Vec::new(),
            chunk_index: 0,
            version: 0,
            decompressor: None,
            is_over_budget: false,
            is_truncated: false,
        };
        let has_magic = reader.fill_buffer(FILE_HEADER_SIZE)? && reader.buffer.starts_with(MAGIC);
        ensure!(has_magic, "{} is not a recording: it does not start with the header", reader.path.display());
        let version = Reader::new(&reader.buffer[MAGIC.len()..]).read_u32()?;
        ensure!(
            (1..=VERSION).contains(&version),
            "{}: version is {version}, expected 1 to {VERSION}",
            reader.path.display()
        );
        reader.version = version;
        reader.decompressor = (version >= FIRST_COMPRESSED_VERSION).then(Decompressor::default);
        Ok(reader)
    }

    /// Returns false if the file ends before `size` bytes.
    fn fill_buffer(&mut self, size: usize) -> Result<bool> {
        self.buffer.clear();
        let result = (&self.file).take(size as u64).read_to_end(&mut self.buffer);
        Ok(result.with_context(|| format!("cannot read {}", self.path.display()))? == size)
    }

    /// Passes the entries of the next chunk to `visit`. Returns false at the end, which may be in a truncated chunk.
    pub fn read_chunk(&mut self, visit: impl FnMut(Entry) -> Result<()>) -> Result<bool> {
        if !self.fill_buffer(CHUNK_HEADER_SIZE)? {
            self.is_truncated = !self.buffer.is_empty();
            return Ok(false);
        }
        let header = &mut Reader::new(&self.buffer);
        let (size, checksum) = (header.read_u32()? as usize, u64::from_le_bytes(header.read_array()?));
        let location = format!("{}, chunk {}", self.path.display(), self.chunk_index);
        ensure!(size <= CHUNK_SIZE_MAX, "{location} is corrupt: its size is {size}, expected at most {CHUNK_SIZE_MAX}");
        if !self.fill_buffer(size)? {
            // The checksum does not cover the size. If the contents are complete, the size is damaged and not the file cut.
            ensure!(
                !has_prefix_with_checksum(&self.buffer, self.chunk_index, checksum),
                "{location} is corrupt: its size is {size}, but its contents end earlier"
            );
            self.is_truncated = true;
            return Ok(false);
        }
        let is_intact = xxh3_64_with_seed(&self.buffer, self.chunk_index) == checksum;
        ensure!(is_intact, "{location} is corrupt: its checksum does not match");
        self.chunk_index += 1;
        self.is_over_budget = size == 0;
        let entries = match self.decompressor.as_mut().filter(|_| size > 0) {
            Some(decompressor) => {
                decompressor.decompress_chunk(&self.buffer).with_context(|| format!("{location} is corrupt"))?
            }
            None => &self.buffer,
        };
        decode_entries(entries, visit).context(location)?;
        Ok(!self.is_over_budget)
    }
}
