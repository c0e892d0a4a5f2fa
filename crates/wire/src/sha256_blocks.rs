//! SHA-256 of up to 16 messages of equal size, block by block.
//!
//! The rounds of one message depend on each other, so a short one is bound by latency. Taking one block of each message in turn
//! lets the processor overlap them; see `journal/hashing.md`.

use sha2::digest::generic_array::GenericArray;
use std::ops::Range;

/// The most messages that are hashed at once.
pub const LANE_COUNT: usize = 16;
pub const BLOCK_SIZE: usize = 64;
pub const INITIAL_STATE: [u32; 8] =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

/// Pads `prefix` and each of `bodies`, which must not be empty and have equal sizes. Passes their first blocks to `compress`,
/// then their second blocks, and so on.
#[inline(always)]
pub fn split_messages(prefix: &[u8], bodies: &[&[u8]], mut compress: impl FnMut(&[[u8; BLOCK_SIZE]; LANE_COUNT])) {
    let message_size = prefix.len() + bodies[0].len();
    let padded_size = (message_size + 1 + size_of::<u64>()).next_multiple_of(BLOCK_SIZE);
    let mut blocks = [[0; BLOCK_SIZE]; LANE_COUNT];
    for block_start in (0..padded_size).step_by(BLOCK_SIZE) {
        let mut template = [0; BLOCK_SIZE];
        copy_overlap(&mut template, block_start, prefix, 0);
        copy_overlap(&mut template, block_start, &[0x80], message_size);
        copy_overlap(&mut template, block_start, &(8 * message_size as u64).to_be_bytes(), padded_size - 8);
        let (block_range, body_range) = find_overlap(block_start, prefix.len()..message_size);
        for (block, body) in blocks.iter_mut().zip(bodies) {
            // A copy of a constant size needs no call.
            if let Ok(bytes) = body[body_range.clone()].try_into() {
                *block = bytes;
            } else {
                *block = template;
                block[block_range.clone()].copy_from_slice(&body[body_range.clone()]);
            }
        }
        compress(&blocks);
    }
}

/// Returns the bytes that a block and `part` have in common, as a range of each. Both are given by offsets in the padded message.
#[inline(always)]
fn find_overlap(block_start: usize, part: Range<usize>) -> (Range<usize>, Range<usize>) {
    let (start, end) = (block_start.max(part.start), (block_start + BLOCK_SIZE).min(part.end));
    if start < end {
        (start - block_start..end - block_start, start - part.start..end - part.start)
    } else {
        (0..0, 0..0)
    }
}

#[inline(always)]
fn copy_overlap(block: &mut [u8; BLOCK_SIZE], block_start: usize, bytes: &[u8], bytes_start: usize) {
    let (block_range, range) = find_overlap(block_start, bytes_start..bytes_start + bytes.len());
    if !range.is_empty() {
        block[block_range].copy_from_slice(&bytes[range]);
    }
}

/// Returns the hash of `prefix` and each of `bodies`, with the library's compression function.
pub fn compute_hashes(prefix: &[u8], bodies: &[&[u8]]) -> [[u32; 8]; LANE_COUNT] {
    let mut states = [INITIAL_STATE; LANE_COUNT];
    split_messages(prefix, bodies, |blocks| {
        for (state, block) in states.iter_mut().zip(&blocks[..bodies.len()]) {
            sha2::compress256(state, std::slice::from_ref(GenericArray::from_slice(block)));
        }
    });
    states
}
