//! Restores the entries of the chunks of all streams of a file.

use super::model::Model;
use super::{CHUNK_SIZE_MAX, COLUMN_COUNT, Coder, Column, EXPONENT_BIT_COUNT, truncate_bits, update_checksum};
use anyhow::{Context, Result, ensure};
use quorumloop_wire::Reader;
use std::collections::BTreeMap;

/// Of all columns together, which have at most one byte per field and one per failed match.
const COLUMNS_SIZE_MAX: usize = 4 * CHUNK_SIZE_MAX;

struct Decoder<'a> {
    entries: &'a mut Vec<u8>,
    entry_start: usize,
    /// The unread bytes.
    columns: [&'a [u8]; COLUMN_COUNT],
    noise: &'a [u8],
    noise_bit_index: usize,
    /// A column has ended early, so zeros were read.
    is_truncated: bool,
}

impl Decoder<'_> {
    #[inline(always)]
    fn read_byte(&mut self, column: Column) -> u8 {
        let byte = self.columns[column as usize].split_off_first().copied();
        self.is_truncated |= byte.is_none();
        byte.unwrap_or(0)
    }

    /// `bit_count` is at most 56.
    #[inline(always)]
    fn read_noise(&mut self, bit_count: u32) -> u64 {
        let bytes = self.noise.get(self.noise_bit_index / 8..).unwrap_or_default();
        let word = bytes.first_chunk().copied().unwrap_or_else(|| pad_word(bytes));
        let value = truncate_bits(u64::from_le_bytes(word) >> (self.noise_bit_index % 8), bit_count);
        self.noise_bit_index += bit_count as usize;
        value
    }

    /// `bit_count` is at most 64.
    fn read_long_noise(&mut self, bit_count: u32) -> u64 {
        self.read_noise(bit_count.min(32)) | self.read_noise(bit_count.saturating_sub(32)) << 32
    }

    #[inline(always)]
    fn add_differences(&mut self, values: &mut [u8], read_difference: impl Fn(&mut Self) -> u64) {
        let (words, remainder) = values.as_chunks_mut();
        for word in words {
            *word = (add_difference(u32::from_le_bytes(*word).into(), read_difference(self)) as u32).to_le_bytes();
        }
        remainder.fill_with(|| self.read_byte(Column::Literals));
        self.entries.extend_from_slice(values);
    }

    #[inline(always)]
    fn read_number(&mut self, column: Column) -> u64 {
        match u32::from(self.read_byte(column)).min(u64::BITS) {
            length @ 0..=1 => length.into(),
            length => 1 << (length - 1) | self.read_long_noise(length - 1),
        }
    }
}

#[cold]
fn pad_word(bytes: &[u8]) -> [u8; 8] {
    std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0))
}

#[inline(always)]
fn add_difference(prediction: u64, difference: u64) -> u64 {
    prediction.wrapping_add(difference >> 1 ^ (difference & 1).wrapping_neg())
}

impl Coder for Decoder<'_> {
    #[inline(always)]
    fn get_position(&self) -> usize {
        self.entries.len() - self.entry_start
    }

    #[inline(always)]
    fn get_bytes_from(&self, position: usize) -> &[u8] {
        &self.entries[self.entry_start + position..]
    }

    #[inline(always)]
    fn transfer_byte(&mut self) -> u8 {
        let byte = self.read_byte(Column::Structure);
        self.entries.push(byte);
        byte
    }

    #[inline(always)]
    fn transfer_number<const SIZE: usize>(&mut self, column: Column, prediction: u64) -> u64 {
        let value = add_difference(prediction, self.read_number(column)) & u64::MAX >> (64 - 8 * SIZE);
        self.entries.extend_from_slice(&value.to_le_bytes()[..SIZE]);
        value
    }

    #[inline(always)]
    fn transfer_floats(&mut self, column: Column, values: &mut [u8]) {
        self.add_differences(values, |decoder| {
            let length = u32::from(decoder.read_byte(column)).min(u32::BITS);
            1 << length >> 1 | decoder.read_noise(length.saturating_sub(1))
        })
    }

    #[inline(always)]
    fn transfer_noisy_floats(&mut self, values: &mut [u8]) {
        self.add_differences(values, |decoder| {
            let exponent = decoder.read_noise(EXPONENT_BIT_COUNT) as u32;
            1 << exponent & !1 | decoder.read_noise(exponent.max(1))
        })
    }

    #[inline(always)]
    fn transfer_match(&mut self, prediction: &[u8]) -> bool {
        let is_match = self.read_byte(Column::Structure) != 0;
        if is_match {
            self.entries.extend_from_slice(prediction);
        }
        is_match
    }

    #[inline(always)]
    fn transfer_equal_rows(&mut self, rows: &[u8], row_size: usize, end: usize) -> usize {
        let row_count_max = rows.len().min(end.saturating_sub(self.get_position())) / row_size;
        let row_count = (self.read_number(Column::Structure) as usize).min(row_count_max);
        self.entries.extend_from_slice(&rows[..row_count * row_size]);
        row_count
    }

    #[inline(always)]
    fn transfer_hash(&mut self) {
        let hash = self.read_long_noise(u64::BITS);
        self.entries.extend_from_slice(&hash.to_le_bytes());
    }

    #[inline(always)]
    fn transfer_literal(&mut self, size: usize) {
        match self.columns[Column::Literals as usize].split_off(..size) {
            Some(bytes) => self.entries.extend_from_slice(bytes),
            None => self.is_truncated = true,
        }
    }
}

#[derive(Default)]
pub struct Decompressor {
    /// By stream.
    models: BTreeMap<u16, Model>,
    zstd: zstd::bulk::Decompressor<'static>,
    columns: [Vec<u8>; COLUMN_COUNT],
    entries: Vec<u8>,
}

impl Decompressor {
    /// Returns the encoded entries of `chunk`. The chunks of a stream must be passed in order.
    pub fn decompress_chunk(&mut self, chunk: &[u8]) -> Result<&[u8]> {
        let reader = &mut Reader::new(chunk);
        let (stream, is_restart, size) = (reader.read_u16()?, reader.read_u8()? != 0, reader.read_u32()? as usize);
        ensure!(size <= CHUNK_SIZE_MAX, "its entries have {size} bytes, expected at most {CHUNK_SIZE_MAX}");
        let (expected_checksum, mut checksum) = (u64::from_le_bytes(reader.read_array()?), 0);
        if is_restart {
            self.models.insert(stream, Model::default());
        }
        let model = self.models.get_mut(&stream).with_context(|| format!("the start of stream {stream} is missing"))?;
        let mut size_max = COLUMNS_SIZE_MAX;
        for column in &mut self.columns {
            let (size, frame_size) = (reader.read_u32()? as usize, reader.read_u32()? as usize);
            ensure!(size <= size_max, "a column has {size} bytes, expected at most {size_max}");
            size_max -= size;
            column.clear();
            column.reserve_exact(size);
            self.zstd.decompress_to_buffer(reader.read_bytes(frame_size)?, column)?;
        }
        self.entries.clear();
        let decoder = &mut Decoder {
            entries: &mut self.entries,
            entry_start: 0,
            columns: self.columns.each_ref().map(Vec::as_slice),
            noise: reader.get_remainder(),
            noise_bit_index: 0,
            is_truncated: false,
        };
        while decoder.entry_start < size {
            let (entry_size, size_max) = (decoder.read_number(Column::Times) as usize, size - decoder.entry_start);
            ensure!((1..=size_max).contains(&entry_size), "an entry has {entry_size} bytes, expected 1 to {size_max}");
            model.transfer_entry(decoder, entry_size);
            ensure!(!decoder.is_truncated, "a column ends early");
            decoder.entries.truncate(decoder.entry_start + entry_size);
            checksum = update_checksum(checksum, decoder.get_bytes_from(0));
            decoder.entry_start += entry_size;
        }
        let (noise_size, expected_size) = (decoder.noise.len(), decoder.noise_bit_index / 8 + 1);
        ensure!(noise_size == expected_size, "it has {noise_size} bytes of noise, expected {expected_size}");
        ensure!(checksum == expected_checksum, "the checksum of its entries does not match");
        Ok(&self.entries)
    }
}
