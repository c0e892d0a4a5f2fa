//! Lossless compression of entries, to about a tenth of their size. `README.md` has the layout of a chunk, and
//! `journal/compression.md` the alternatives.
//!
//! The model predicts each field. The bit length of the difference usually goes to a column, which Zstandard compresses. Its
//! lower bits are noise, and are stored as they are. A *stream* is a sequence of chunks that share one model.

mod decoder;
mod encoder;
mod model;

pub use decoder::Decompressor;
pub use encoder::Compressor;

/// The most bytes of entries in a chunk. A writer ends one after 1 MiB, and the largest block has under 10 MiB.
pub(crate) const CHUNK_SIZE_MAX: usize = 16 << 20;

/// Holds the index of a bit in a 32-bit word.
const EXPONENT_BIT_COUNT: u32 = 5;

/// Bytes with a similar distribution.
#[derive(Clone, Copy)]
enum Column {
    /// Types, ids, sizes and matches, which repeat from loop to loop.
    Structure,
    Readings,
    Setpoints,
    Times,
    Literals,
}

pub const COLUMN_COUNT: usize = Column::Literals as usize + 1;

/// Moves the next bytes of an entry to the columns, or from them. An entry is followed by zeros without end.
trait Coder {
    /// The bytes of the entry that are transferred.
    fn get_position(&self) -> usize;
    fn get_bytes_from(&self, position: usize) -> &[u8];
    fn transfer_byte(&mut self) -> u8;
    /// Transfers a little-endian integer of `SIZE` bytes, as its difference from `prediction`.
    fn transfer_number<const SIZE: usize>(&mut self, column: Column, prediction: u64) -> u64;
    /// Transfers `values.len()` bytes as 32-bit differences from `values`, and stores them there.
    fn transfer_floats(&mut self, column: Column, values: &mut [u8]);
    /// The same for values whose differences have random lengths, which Zstandard would hardly shorten. Each goes to the
    /// noise as the index of its highest bit, and the bits below that. A difference of 0 or 1 is an index of 0 and one bit.
    fn transfer_noisy_floats(&mut self, values: &mut [u8]);
    /// Transfers the next bytes only if they equal `prediction`.
    fn transfer_match(&mut self, prediction: &[u8]) -> bool;
    /// Transfers the next rows as long as they equal those of `rows` and end by the position `end`. Returns their count.
    fn transfer_equal_rows(&mut self, rows: &[u8], row_size: usize, end: usize) -> usize;
    /// Transfers 8 bytes that cannot be compressed.
    fn transfer_hash(&mut self);
    fn transfer_literal(&mut self, size: usize);
}

/// Returns the lowest `bit_count` bits of `value`. `bit_count` is below 64.
#[inline(always)]
fn truncate_bits(value: u64, bit_count: u32) -> u64 {
    value & ((1 << bit_count) - 1)
}

/// Covers the entries of a chunk before compression, so that a wrong model causes an error instead of wrong records.
fn update_checksum(checksum: u64, entry: &[u8]) -> u64 {
    checksum.rotate_left(1) ^ twox_hash::XxHash3_64::oneshot(entry)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::{Entry, encode_entry};

    /// Returns a block of records with valid types, small numbers and random sizes, which usually ends inside a record.
    fn create_random_block(random: &mut fastrand::Rng) -> Vec<u8> {
        let (size, zero_weight) = (random.usize(..600), random.u8(..));
        let draw_byte = |_| match random.u8(..) {
            weight if weight < zero_weight => 0,
            weight if weight % 2 == 0 => random.u8(..26),
            _ => random.u8(..),
        };
        (0..size).map(draw_byte).collect()
    }

    /// Returns the encoded entries and their chunk.
    fn compress_random_blocks(compressor: &mut Compressor, random: &mut fastrand::Rng) -> (Vec<u8>, Vec<u8>) {
        let mut entries = Vec::new();
        for _ in 0..20 {
            let bytes = &create_random_block(random);
            for entry in [Entry::Block { node: 1, shard: 2, bytes }, Entry::Start { first_period: 5 }] {
                encode_entry(&entry, &mut entries);
                compressor.push_entry(&entry);
            }
        }
        (entries, compressor.finish_chunk())
    }

    #[test]
    fn any_block_is_restored_from_interleaved_streams() {
        let (random, mut decompressor) = (&mut fastrand::Rng::with_seed(1), Decompressor::default());
        let mut compressors = [0, 7].map(Compressor::new);
        for _ in 0..300 {
            let compressor = &mut compressors[random.usize(..2)];
            if random.u8(..) < 16 {
                compressor.restart_stream();
            }
            let (entries, chunk) = compress_random_blocks(compressor, random);
            assert!(decompressor.decompress_chunk(&chunk).unwrap() == entries);
        }
    }

    #[test]
    fn a_stream_can_be_read_only_from_a_restart() {
        let (random, compressor) = (&mut fastrand::Rng::with_seed(2), &mut Compressor::new(3));
        compress_random_blocks(compressor, random);
        let (_, continuation) = compress_random_blocks(compressor, random);
        let error = Decompressor::default().decompress_chunk(&continuation).unwrap_err();
        assert!(error.to_string().contains("start of stream 3"), "{error}");
        compressor.restart_stream();
        let (entries, restart) = compress_random_blocks(compressor, random);
        assert!(Decompressor::default().decompress_chunk(&restart).unwrap() == entries);
    }

    #[test]
    fn a_damaged_chunk_never_gives_other_entries() {
        let random = &mut fastrand::Rng::with_seed(3);
        for _ in 0..1000 {
            let (entries, mut chunk) = compress_random_blocks(&mut Compressor::new(0), random);
            let index = random.usize(..chunk.len());
            chunk[index] ^= random.u8(1..);
            assert!(Decompressor::default().decompress_chunk(&chunk).ok().is_none_or(|restored| restored == entries));
            assert!(Decompressor::default().decompress_chunk(&chunk[..index]).is_err());
        }
    }
}
