//! Turns entries into the chunks of one stream.

use super::model::Model;
use super::{COLUMN_COUNT, Coder, Column, EXPONENT_BIT_COUNT, truncate_bits, update_checksum};
use crate::entry::{Entry, encode_entry};
use std::cell::RefCell;

/// The columns are under a third of a chunk, so a higher level has little to gain.
const ZSTD_LEVEL: i32 = 1;

thread_local! {
    /// A thread may serve many streams, and one context stays in its cache.
    static ZSTD: RefCell<zstd::bulk::Compressor<'static>> =
        RefCell::new(zstd::bulk::Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
}

/// Bits that are stored as they are.
#[derive(Default)]
struct Noise {
    /// Zeros follow the last bit to the end of its byte.
    bytes: Vec<u8>,
    bit_count: usize,
}

impl Noise {
    /// Appends each value with its bit count, which is at most 56.
    #[inline(always)]
    fn push_bits(&mut self, values: impl ExactSizeIterator<Item = (u64, u32)>) {
        let (mut size, mut pending_count) = (self.bit_count / 8, self.bit_count as u32 % 8);
        if self.bytes.len() < size + 8 * values.len() + 8 {
            self.bytes.resize(2 * size + 8 * values.len() + 8, 0);
        }
        let (mut pending, bytes) = (u64::from(self.bytes[size]), &mut self.bytes[..]);
        for (value, bit_count) in values {
            let (word, total_count) = (pending | value << pending_count, pending_count + bit_count);
            bytes[size..size + 8].copy_from_slice(&word.to_le_bytes());
            (size, pending, pending_count) =
                (size + total_count as usize / 8, word >> (total_count & 56), total_count % 8);
        }
        self.bit_count = 8 * size + pending_count as usize;
    }

    /// `bit_count` is at most 64.
    #[inline(always)]
    fn push_word(&mut self, value: u64, bit_count: u32) {
        let low_count = bit_count.min(32);
        let halves = [(value, low_count), (value >> 32, bit_count - low_count)];
        self.push_bits(halves.map(|(value, bit_count)| (truncate_bits(value, bit_count), bit_count)).into_iter());
    }

    fn move_bytes(&mut self, output: &mut Vec<u8>) {
        self.push_bits(std::iter::empty());
        output.extend_from_slice(&self.bytes[..=std::mem::take(&mut self.bit_count) / 8]);
        self.bytes[0] = 0;
    }
}

#[derive(Default)]
struct Encoder {
    entry: Vec<u8>,
    position: usize,
    columns: [Vec<u8>; COLUMN_COUNT],
    noise: Noise,
}

impl Encoder {
    #[inline(always)]
    fn advance_position(&mut self, size: usize) -> std::ops::Range<usize> {
        self.position += size;
        if self.position > self.entry.len() {
            self.pad_entry();
        }
        self.position - size..self.position
    }

    #[cold]
    fn pad_entry(&mut self) {
        self.entry.resize(self.position, 0);
    }

    #[inline(always)]
    fn read_number<const SIZE: usize>(&mut self) -> u64 {
        let (range, mut bytes) = (self.advance_position(SIZE), [0; 8]);
        bytes[..SIZE].copy_from_slice(&self.entry[range]);
        u64::from_le_bytes(bytes)
    }

    /// Passes the difference of each 32-bit word from that of `values` to `encode`, which returns the bits to store.
    #[inline(always)]
    fn push_differences(
        &mut self,
        values: &mut [u8],
        encode: impl Fn(u64, &mut [Vec<u8>; COLUMN_COUNT]) -> (u64, u32),
    ) {
        let range = self.advance_position(values.len());
        let ((actual, remainder), (words, last_bytes)) = (self.entry[range].as_chunks(), values.as_chunks_mut());
        self.noise.push_bits(actual.iter().zip(words).map(|(&actual, word)| {
            let difference =
                i32::from_le_bytes(actual).wrapping_sub(i32::from_le_bytes(std::mem::replace(word, actual)));
            encode(u64::from((difference << 1 ^ difference >> 31) as u32), &mut self.columns)
        }));
        if !remainder.is_empty() {
            self.columns[Column::Literals as usize].extend_from_slice(remainder);
            last_bytes.copy_from_slice(remainder);
        }
    }

    /// The highest bit of `value` follows from its length.
    #[inline(always)]
    fn push_number(&mut self, column: Column, value: u64) {
        let length = u64::BITS - value.leading_zeros();
        self.columns[column as usize].push(length as u8);
        if length > 1 {
            self.noise.push_word(value, length - 1);
        }
    }
}

impl Coder for Encoder {
    #[inline(always)]
    fn get_position(&self) -> usize {
        self.position
    }

    #[inline(always)]
    fn get_bytes_from(&self, position: usize) -> &[u8] {
        &self.entry[position..self.position]
    }

    #[inline(always)]
    fn transfer_byte(&mut self) -> u8 {
        let byte = self.read_number::<1>() as u8;
        self.columns[Column::Structure as usize].push(byte);
        byte
    }

    #[inline(always)]
    fn transfer_number<const SIZE: usize>(&mut self, column: Column, prediction: u64) -> u64 {
        let (value, unused_count) = (self.read_number::<SIZE>(), 64 - 8 * SIZE);
        let difference = (value.wrapping_sub(prediction) << unused_count) as i64 >> unused_count;
        self.push_number(column, (difference << 1 ^ difference >> 63) as u64);
        value
    }

    #[inline(always)]
    fn transfer_floats(&mut self, column: Column, values: &mut [u8]) {
        self.push_differences(values, |value, columns| {
            let bit_count = (value | 1).ilog2();
            columns[column as usize].push(bit_count as u8 + u8::from(value != 0));
            (truncate_bits(value, bit_count), bit_count)
        })
    }

    #[inline(always)]
    fn transfer_noisy_floats(&mut self, values: &mut [u8]) {
        self.push_differences(values, |value, _| {
            let exponent = (value | 1).ilog2();
            let low_bits = value ^ (1 << exponent & !1);
            (low_bits << EXPONENT_BIT_COUNT | u64::from(exponent), EXPONENT_BIT_COUNT + exponent.max(1))
        })
    }

    #[inline(always)]
    fn transfer_match(&mut self, prediction: &[u8]) -> bool {
        let is_match = has_prefix(&self.entry[self.position..], prediction);
        self.columns[Column::Structure as usize].push(is_match.into());
        self.position += if is_match { prediction.len() } else { 0 };
        is_match
    }

    #[inline(always)]
    fn transfer_equal_rows(&mut self, rows: &[u8], row_size: usize, end: usize) -> usize {
        let actual = self.entry.get(self.position..end.min(self.entry.len())).unwrap_or_default();
        let pairs = actual.chunks_exact(row_size).zip(rows.chunks_exact(row_size));
        let row_count = pairs.take_while(|(actual, expected)| actual == expected).count();
        self.push_number(Column::Structure, row_count as u64);
        self.position += row_count * row_size;
        row_count
    }

    #[inline(always)]
    fn transfer_hash(&mut self) {
        let hash = self.read_number::<8>();
        self.noise.push_word(hash, u64::BITS);
    }

    #[inline(always)]
    fn transfer_literal(&mut self, size: usize) {
        let range = self.advance_position(size);
        self.columns[Column::Literals as usize].extend_from_slice(&self.entry[range]);
    }
}

/// False for an empty `prefix`. Most differ in their first word or have only two, and then need no call to `memcmp`.
#[inline(always)]
fn has_prefix(bytes: &[u8], prefix: &[u8]) -> bool {
    let Some(bytes) = bytes.get(..prefix.len()).filter(|bytes| !bytes.is_empty()) else { return false };
    bytes.first_chunk::<8>() == prefix.first_chunk()
        && match prefix.len() {
            8..=16 => bytes.last_chunk::<8>() == prefix.last_chunk(),
            _ => bytes == prefix,
        }
}

pub struct Compressor {
    stream: u16,
    model: Model,
    encoder: Encoder,
    is_restart: bool,
    pending_size: usize,
    checksum: u64,
}

impl Compressor {
    /// Each compressor that contributes to a file needs a `stream` number of its own.
    pub fn new(stream: u16) -> Self {
        Self {
            stream,
            model: Model::default(),
            encoder: Encoder::default(),
            is_restart: true,
            pending_size: 0,
            checksum: 0,
        }
    }

    /// The size of the entries of the next chunk, before compression.
    pub fn get_pending_size(&self) -> usize {
        self.pending_size
    }

    /// Makes the following chunks readable without the earlier ones. No entry may be pending.
    pub fn restart_stream(&mut self) {
        assert_eq!(self.pending_size, 0, "the pending entries depend on the model");
        (self.model, self.is_restart) = (Model::default(), true);
    }

    pub fn push_entry(&mut self, entry: &Entry) {
        let encoder = &mut self.encoder;
        encoder.entry.clear();
        encode_entry(entry, &mut encoder.entry);
        let size = encoder.entry.len();
        self.checksum = update_checksum(self.checksum, &encoder.entry);
        encoder.position = 0;
        encoder.push_number(Column::Times, size as u64);
        self.model.transfer_entry(encoder, size);
        self.pending_size += size;
    }

    /// Returns the chunk of the pending entries, which must have at most 16 MiB. It is empty if there are none.
    pub fn finish_chunk(&mut self) -> Vec<u8> {
        if self.pending_size == 0 {
            return Vec::new();
        }
        let Encoder { columns, noise, .. } = &mut self.encoder;
        let compress = |column| ZSTD.with_borrow_mut(|zstd| zstd.compress(column)).expect("the output has room");
        let frames = columns.each_ref().map(|column| compress(column));
        let mut chunk = Vec::with_capacity(64 + frames.iter().map(Vec::len).sum::<usize>() + noise.bit_count / 8);
        chunk.extend(self.stream.to_le_bytes());
        chunk.push(std::mem::take(&mut self.is_restart).into());
        chunk.extend((std::mem::take(&mut self.pending_size) as u32).to_le_bytes());
        chunk.extend(std::mem::take(&mut self.checksum).to_le_bytes());
        for (column, frame) in columns.iter_mut().zip(frames) {
            chunk.extend([column.len(), frame.len()].map(|size| (size as u32).to_le_bytes()).as_flattened());
            chunk.extend(frame);
            column.clear();
        }
        noise.move_bytes(&mut chunk);
        chunk
    }
}
