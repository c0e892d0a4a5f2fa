//! SHA-256 of up to 16 messages of equal size, block by block.
//!
//! The rounds of one message depend on each other, so a short one is bound by latency. Taking one block of each message in turn
//! lets the processor overlap them; see `journal/hashing.md`.

use sha2::digest::generic_array::GenericArray;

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
    for block_start in (0..padded_size).step_by(BLOCK_SIZE) {
        let mut template = [0; BLOCK_SIZE];
        copy_overlap(&mut template, block_start, prefix, 0);
        copy_overlap(&mut template, block_start, &[0x80], message_size);
        copy_overlap(&mut template, block_start, &(8 * message_size as u64).to_be_bytes(), padded_size - 8);
        let mut blocks = [template; LANE_COUNT];
        for (block, body) in blocks.iter_mut().zip(bodies) {
            copy_overlap(block, block_start, body, prefix.len());
        }
        compress(&blocks);
    }
}

/// Copies those of `bytes` that lie in `block`. Both starts are offsets in the padded message.
#[inline(always)]
fn copy_overlap(block: &mut [u8; BLOCK_SIZE], block_start: usize, bytes: &[u8], bytes_start: usize) {
    let (start, end) = (block_start.max(bytes_start), (block_start + BLOCK_SIZE).min(bytes_start + bytes.len()));
    // A copy of a constant size needs no call.
    if start + BLOCK_SIZE == end {
        block.copy_from_slice(&bytes[start - bytes_start..][..BLOCK_SIZE]);
    } else if start < end {
        block[start - block_start..end - block_start].copy_from_slice(&bytes[start - bytes_start..end - bytes_start]);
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
