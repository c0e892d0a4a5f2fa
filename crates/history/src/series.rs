//! The samples of one loop, and their lossless compression.

use anyhow::{Result, ensure};
use quorumloop_wire::Time;
use std::cell::RefCell;
use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::CParameter;

/// The words at the start of a row that hold its [`Stamp`].
pub const STAMP_WIDTH: usize = 5;
/// The bits of a cell whose column was not kept at that time. It is a NaN that no arithmetic produces.
pub const ABSENT_CELL: u32 = u32::MAX;
const UNKNOWN_OFFSET: Time = Time::MIN;
const COMPRESSION_LEVEL: i32 = 1;

/// When a sample was taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stamp {
    /// The tick of its period in UTC, or without `utc_offset` on the timeline.
    pub time: Time,
    pub utc_offset: Option<Time>,
    pub period_ns: Time,
}

impl Stamp {
    pub fn read_from(row: &[u32]) -> Self {
        let read_time = |index: usize| Time::from(row[index]) << 32 | Time::from(row[index + 1]);
        let utc_offset = Some(read_time(2)).filter(|&offset| offset != UNKNOWN_OFFSET);
        Self { time: read_time(0), utc_offset, period_ns: row[4].max(1).into() }
    }

    /// Rows with these words sort by their time.
    fn encode_words(self) -> [u32; STAMP_WIDTH] {
        let offset = self.utc_offset.unwrap_or(UNKNOWN_OFFSET);
        [self.time >> 32, self.time, offset >> 32, offset, self.period_ns].map(|word| word as u32)
    }

    pub fn get_period(self) -> i64 {
        self.time.saturating_sub(self.utc_offset.unwrap_or(0)).div_euclid(self.period_ns)
    }
}

/// Rows of a stamp and the bits of an `f32` per column. Correct replicas have equal rows.
#[derive(Clone, Debug, PartialEq)]
pub struct Series {
    width: usize,
    words: Vec<u32>,
}

thread_local! {
    static CONTEXTS: RefCell<(Compressor<'static>, Decompressor<'static>)> = {
        let mut compressor = Compressor::new(COMPRESSION_LEVEL).expect("the level is valid");
        compressor.set_parameter(CParameter::ChecksumFlag(true)).expect("the parameter is valid");
        RefCell::new((compressor, Decompressor::default()))
    };
}

impl Series {
    pub fn new(column_count: usize) -> Self {
        Self { width: STAMP_WIDTH + column_count, words: Vec::new() }
    }

    /// `values` must have one item per column. A repetition of the last row is left out.
    pub fn push_row(&mut self, stamp: Stamp, values: impl Iterator<Item = f32>) {
        let start = self.words.len();
        self.words.extend(stamp.encode_words().into_iter().chain(values.map(f32::to_bits)));
        assert_eq!(self.words.len() - start, self.width, "values must have one item per column");
        if self.words[..start].ends_with(&self.words[start..]) {
            self.words.truncate(start);
        }
    }

    pub fn list_rows(&self) -> std::slice::ChunksExact<'_, u32> {
        self.words.chunks_exact(self.width)
    }

    pub fn from_rows<'a>(column_count: usize, rows: impl Iterator<Item = &'a [u32]>) -> Self {
        Self { words: rows.flatten().copied().collect(), ..Self::new(column_count) }
    }

    /// Sorts the rows by time, and joins those with one stamp unless a cell differs.
    pub fn sort_rows(&mut self) {
        if self.list_rows().is_sorted_by(|left, right| left[..STAMP_WIDTH] < right[..STAMP_WIDTH]) {
            return;
        }
        let (mut rows, mut words) = (Vec::from_iter(self.list_rows()), Vec::<u32>::with_capacity(self.words.len()));
        rows.sort();
        for row in rows {
            let last_start = words.len().saturating_sub(self.width);
            let last_row = &mut words[last_start..];
            let is_compatible = |(&left, &right): (&u32, &u32)| left == right || left.max(right) == ABSENT_CELL;
            if last_row.starts_with(&row[..STAMP_WIDTH]) && last_row.iter().zip(row).all(is_compatible) {
                last_row.iter_mut().zip(row).for_each(|(cell, &other)| *cell = other.min(*cell));
            } else {
                words.extend(row);
            }
        }
        self.words = words;
    }

    /// Returns the rows with a stamp or a cell that `other` lacks. Both series must be sorted.
    pub fn list_rows_missing_in<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a [u32]> {
        let mut other_rows = other.list_rows().peekable();
        self.list_rows().filter(move |row| {
            let has_cell = |(&cell, &other): (&u32, &u32)| cell == other || cell == ABSENT_CELL;
            let mut is_missing = true;
            while let Some(other) = other_rows.next_if(|other| other[..STAMP_WIDTH] <= row[..STAMP_WIDTH]) {
                is_missing &= !(other.starts_with(&row[..STAMP_WIDTH]) && row.iter().zip(other).all(has_cell));
            }
            is_missing
        })
    }

    /// Each word becomes its difference from the previous row's. Bytes of equal significance in one column then stand together.
    pub fn encode_bytes(&self) -> Vec<u8> {
        let row_count = self.list_rows().len();
        let mut planes = vec![0; 4 * self.words.len()];
        for (column, bytes) in planes.chunks_exact_mut(4 * row_count.max(1)).enumerate() {
            let mut previous = 0;
            for (index, row) in self.list_rows().enumerate() {
                let difference = row[column].wrapping_sub(std::mem::replace(&mut previous, row[column])) as i32;
                for (plane, byte) in (difference << 1 ^ difference >> 31).to_le_bytes().into_iter().enumerate() {
                    bytes[plane * row_count + index] = byte;
                }
            }
        }
        CONTEXTS
            .with_borrow_mut(|(compressor, _)| compressor.compress(&planes))
            .expect("the buffer has the bound's size")
    }

    /// Fails unless `bytes` are intact and have at most `row_count_max` rows.
    pub fn decode_bytes(bytes: &[u8], column_count: usize, row_count_max: usize) -> Result<Self> {
        let width = STAMP_WIDTH + column_count;
        let size = zstd::zstd_safe::get_frame_content_size(bytes).ok().flatten().unwrap_or(u64::MAX) as usize;
        let row_count = size / (4 * width);
        ensure!(
            size.is_multiple_of(4 * width) && row_count <= row_count_max,
            "a series has {size} bytes, expected at most {row_count_max} rows of {width} words"
        );
        let planes = CONTEXTS.with_borrow_mut(|(_, decompressor)| decompressor.decompress(bytes, size))?;
        let mut words = vec![0; size / 4];
        for (column, bytes) in planes.chunks_exact(4 * row_count.max(1)).enumerate() {
            let mut word = 0_u32;
            for (index, row) in words.chunks_exact_mut(width).enumerate() {
                let code = u32::from_le_bytes(std::array::from_fn(|plane| bytes[plane * row_count + index]));
                word = word.wrapping_add(code >> 1 ^ (code & 1).wrapping_neg());
                row[column] = word;
            }
        }
        Ok(Self { width, words })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_bits_survive_the_encoding_and_a_damaged_or_oversized_series_is_refused() {
        let mut generator = fastrand::Rng::with_seed(1);
        for row_count in [0, 1, 2, 600] {
            let mut series = Series::new(3);
            for _ in 0..row_count {
                let utc_offset = generator.bool().then(|| generator.i64(-1 << 62..1 << 62));
                let stamp = Stamp { time: generator.i64(0..), utc_offset, period_ns: 1_000_000_000 };
                series.push_row(stamp, (0..3).map(|_| f32::from_bits(generator.u32(..))));
                assert_eq!(Stamp::read_from(series.list_rows().last().unwrap()), stamp);
            }
            let mut bytes = series.encode_bytes();
            assert_eq!(Series::decode_bytes(&bytes, 3, row_count).unwrap(), series);
            assert!(row_count == 0 || Series::decode_bytes(&bytes, 3, row_count - 1).is_err());
            let index = bytes.len() * 3 / 4;
            bytes[index] ^= 1;
            assert!(Series::decode_bytes(&bytes, 3, row_count).is_err());
        }
    }
}
