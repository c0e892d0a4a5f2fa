//! Turns entries into the chunks of one stream.

use super::model::Model;
use super::{COLUMN_COUNT, Coder, Column, truncate_bits, update_checksum};
use crate::entry::Entry;
use crate::recording::encode_entry;
use std::cell::RefCell;

/// The columns are under a third of a chunk, so a higher level has little to gain.
const ZSTD_LEVEL: i32 = 1;
/// Values whose bits are collected on the stack.
const FLOAT_GROUP_SIZE: usize = 16;

thread_local! {
    /// A thread may serve many streams, and one context stays in its cache.
    static ZSTD: RefCell<zstd::bulk::Compressor<'static>> =
        RefCell::new(zstd::bulk::Compressor::new(ZSTD_LEVEL).expect("the level is valid"));
}

/// Up to 7 bits that do not fill a byte yet.
#[derive(Clone, Copy, Default)]
struct PendingBits {
    value: u64,
    count: u32,
}

impl PendingBits {
    /// Appends `value`, which has `bit_count` bits, at most 56. Returns 8 bytes and how many of them are complete.
    #[inline(always)]
    fn push_bits(&mut self, value: u64, bit_count: u32) -> ([u8; 8], usize) {
        let (word, total_count) = (self.value | value << self.count, self.count + bit_count);
        *self = Self { value: word >> (total_count & 56), count: total_count % 8 };
        (word.to_le_bytes(), total_count as usize / 8)
    }
}

#[derive(Default)]
struct Encoder {
    entry: Vec<u8>,
    position: usize,
    columns: [Vec<u8>; COLUMN_COUNT],
    noise: Vec<u8>,
    pending_bits: PendingBits,
    skips_digests: bool,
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

    /// `bit_count` is at most 64.
    fn push_noise(&mut self, value: u64, bit_count: u32) {
        let low_count = bit_count.min(32);
        for (value, bit_count) in [(value, low_count), (value >> 32, bit_count - low_count)] {
            let (bytes, size) = self.pending_bits.push_bits(truncate_bits(value, bit_count), bit_count);
            self.noise.extend_from_slice(&bytes);
            self.noise.truncate(self.noise.len() - bytes.len() + size);
        }
    }

    /// The highest bit of `value` follows from its length.
    #[inline(always)]
    fn push_number(&mut self, column: Column, value: u64) {
        let length = u64::BITS - value.leading_zeros();
        self.columns[column as usize].push(length as u8);
        if length > 1 {
            self.push_noise(value, length - 1);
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
        let (range, mut pending_bits) = (self.advance_position(values.len()), self.pending_bits);
        let (actual, remainder) = self.entry[range.clone()].as_chunks();
        let predicted = values.as_chunks().0;
        for (actual, predicted) in actual.chunks(FLOAT_GROUP_SIZE).zip(predicted.chunks(FLOAT_GROUP_SIZE)) {
            let (mut lengths, mut noise, mut size) = ([0; FLOAT_GROUP_SIZE], [0; 4 * FLOAT_GROUP_SIZE + 8], 0);
            for ((&actual, &predicted), length) in actual.iter().zip(predicted).zip(&mut lengths) {
                let difference = i32::from_le_bytes(actual).wrapping_sub(i32::from_le_bytes(predicted));
                let value = u64::from((difference << 1 ^ difference >> 31) as u32);
                let bit_count = (value | 1).ilog2();
                *length = bit_count as u8 + u8::from(value != 0);
                let (bytes, complete_size) = pending_bits.push_bits(truncate_bits(value, bit_count), bit_count);
                noise[size..][..bytes.len()].copy_from_slice(&bytes);
                size += complete_size;
            }
            append_prefix(&mut self.columns[column as usize], &lengths, actual.len());
            append_prefix(&mut self.noise, &noise, size);
        }
        if !remainder.is_empty() {
            self.columns[Column::Literals as usize].extend_from_slice(remainder);
        }
        values.copy_from_slice(&self.entry[range]);
        self.pending_bits = pending_bits;
    }

    #[inline(always)]
    fn transfer_match(&mut self, prediction: &[u8]) -> bool {
        let is_match = has_prefix(&self.entry[self.position..], prediction);
        self.columns[Column::Structure as usize].push(is_match.into());
        self.position += if is_match { prediction.len() } else { 0 };
        is_match
    }

    #[inline(always)]
    fn transfer_digest_match(&mut self, predict: impl FnOnce() -> [u8; 8]) -> bool {
        if self.skips_digests { self.transfer_match(&[]) } else { self.transfer_match(&predict()) }
    }

    #[inline(always)]
    fn transfer_hash(&mut self) {
        let hash = self.read_number::<8>();
        self.push_noise(hash, u64::BITS);
    }

    #[inline(always)]
    fn transfer_literal(&mut self, size: usize) {
        let range = self.advance_position(size);
        self.columns[Column::Literals as usize].extend_from_slice(&self.entry[range]);
    }
}

/// False for an empty `prefix`. Most have a few words, for which a call to `memcmp` takes twice as long.
#[inline(always)]
fn has_prefix(bytes: &[u8], prefix: &[u8]) -> bool {
    let Some(bytes) = bytes.get(..prefix.len()).filter(|bytes| !bytes.is_empty()) else { return false };
    let Some((last, expected_last)) = bytes.last_chunk::<8>().zip(prefix.last_chunk()) else { return bytes == prefix };
    last == expected_last
        && bytes.as_chunks::<8>().0.iter().zip(prefix.as_chunks().0).all(|(left, right)| left == right)
}

/// Appends the first `size` of `bytes`. A copy of constant size needs no call.
#[inline(always)]
fn append_prefix<const SIZE: usize>(output: &mut Vec<u8>, bytes: &[u8; SIZE], size: usize) {
    output.extend_from_slice(bytes);
    output.truncate(output.len() - SIZE + size);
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

    /// Predicting a decision's frame digests from the frames is on by default. It saves 8 bytes per frame, and hashes each.
    pub fn set_digest_prediction(&mut self, is_enabled: bool) {
        self.encoder.skips_digests = !is_enabled;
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
        let Encoder { columns, noise, pending_bits, .. } = &mut self.encoder;
        noise.push(std::mem::take(pending_bits).value as u8);
        let compress = |column| ZSTD.with_borrow_mut(|zstd| zstd.compress(column)).expect("the output has room");
        let frames = columns.each_ref().map(|column| compress(column));
        let mut chunk = Vec::with_capacity(64 + frames.iter().map(Vec::len).sum::<usize>() + noise.len());
        chunk.extend(self.stream.to_le_bytes());
        chunk.push(std::mem::take(&mut self.is_restart).into());
        chunk.extend((std::mem::take(&mut self.pending_size) as u32).to_le_bytes());
        chunk.extend(std::mem::take(&mut self.checksum).to_le_bytes());
        for (column, frame) in columns.iter_mut().zip(frames) {
            chunk.extend([column.len(), frame.len()].map(|size| (size as u32).to_le_bytes()).as_flattened());
            chunk.extend(frame);
            column.clear();
        }
        chunk.append(noise);
        chunk
    }
}
