//! SHA-256 (FIPS 180-4) of up to 16 messages of equal size at once, one in each 32-bit lane of AVX-512.
//!
//! The libraries hash one message at a time, which for short ones is bound by latency; see `journal/hashing.md`.

use crate::sha256_blocks::{BLOCK_SIZE, INITIAL_STATE, LANE_COUNT, split_messages};
use fearless_simd::prelude::*;
use fearless_simd::{Avx512, Level, u8x64, u32x16};

/// With fewer messages, the SHA instructions are faster.
const MESSAGE_COUNT_MIN: usize = 7;

const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5, 0xd807aa98,
    0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174, 0xe49b69c1, 0xefbe4786,
    0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da, 0x983e5152, 0xa831c66d, 0xb00327c8,
    0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967, 0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13,
    0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85, 0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819,
    0xd6990624, 0xf40e3585, 0x106aa070, 0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a,
    0x5b9cca4f, 0x682e6ff3, 0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7,
    0xc67178f2,
];

/// One word of each message.
type Words = u32x16<Avx512>;

/// Writes the digest of `prefix` and each of `bodies`, which must have equal sizes. Returns false, without a result, if the
/// CPU lacks AVX-512 or the messages are too few.
pub fn try_compute_digests<const SIZE: usize>(prefix: &[u8], bodies: &[&[u8]], digests: &mut [[u8; SIZE]]) -> bool {
    let Some(simd) = Level::new().as_avx512().filter(|_| bodies.len() >= MESSAGE_COUNT_MIN) else { return false };
    simd.vectorize(
        #[inline(always)]
        || compute_digests(simd, prefix, bodies, digests),
    );
    true
}

#[inline(always)]
fn compute_digests<const SIZE: usize>(simd: Avx512, prefix: &[u8], bodies: &[&[u8]], digests: &mut [[u8; SIZE]]) {
    let mut state = [Words::splat(simd, 0); 8];
    for (words, initial) in state.iter_mut().zip(INITIAL_STATE) {
        *words += initial;
    }
    split_messages(
        prefix,
        bodies,
        #[inline(always)]
        |blocks| compress_blocks(&mut state, transpose_blocks(simd, blocks)),
    );
    for (index, words) in state[..SIZE / 4].iter().enumerate() {
        for (digest, word) in digests.iter_mut().zip(words.swap_bytes().as_slice()) {
            digest.as_chunks_mut().0[index] = word.to_le_bytes();
        }
    }
}

/// Returns the 16 big-endian words of all blocks. Interleaving the two halves of a matrix 4 times transposes it.
#[inline(always)]
fn transpose_blocks(simd: Avx512, blocks: &[[u8; BLOCK_SIZE]; LANE_COUNT]) -> [Words; 16] {
    let mut rows = [Words::splat(simd, 0); 16];
    for (row, block) in rows.iter_mut().zip(blocks) {
        *row = u8x64::load_array_ref(simd, block).bitcast::<Words>().swap_bytes();
    }
    for _ in 0..4 {
        let previous = rows;
        for index in 0..8 {
            (rows[2 * index], rows[2 * index + 1]) = previous[index].interleave(previous[index + 8]);
        }
    }
    rows
}

#[inline(always)]
fn rotate_right(words: Words, bit_count: u32) -> Words {
    words >> bit_count | words << (32 - bit_count)
}

/// The names are those of section 6.2.2 of the standard.
#[inline(always)]
fn compress_blocks(state: &mut [Words; 8], block: [Words; 16]) {
    let mut schedule = [block[0]; 65];
    schedule[..16].copy_from_slice(&block);
    let [mut a, mut b, mut c, mut d, mut e, mut f, mut g, mut h] = *state;
    // These terms are added one round ahead, so that they are not on the chain of dependent instructions.
    let mut early_terms = h + schedule[0] + ROUND_CONSTANTS[0];
    for t in 0..64 {
        if t < 48 {
            let (x, y) = (schedule[t + 1], schedule[t + 14]);
            let sigma_0 = rotate_right(x, 7) ^ rotate_right(x, 18) ^ x >> 3;
            let sigma_1 = rotate_right(y, 17) ^ rotate_right(y, 19) ^ y >> 10;
            schedule[t + 16] = schedule[t] + sigma_0 + schedule[t + 9] + sigma_1;
        }
        let t1 = early_terms + (g ^ e & (f ^ g)) + (rotate_right(e, 6) ^ rotate_right(e, 11) ^ rotate_right(e, 25));
        let t2 = (rotate_right(a, 2) ^ rotate_right(a, 13) ^ rotate_right(a, 22)) + (b ^ (a ^ b) & (b ^ c));
        [a, b, c, d, e, f, g, h] = [t1 + t2, a, b, c, d + t1, e, f, g];
        early_terms = h + schedule[t + 1] + ROUND_CONSTANTS[(t + 1) % 64];
    }
    for (words, addend) in state.iter_mut().zip([a, b, c, d, e, f, g, h]) {
        *words += addend;
    }
}
