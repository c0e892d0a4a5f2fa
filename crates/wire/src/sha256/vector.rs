//! SHA-256 with one message in each lane of a 512-bit vector.
//!
//! Every function is inlined into [`Simd::vectorize`], so that it is compiled for that instruction set.

use super::{INITIAL_STATE, PaddedMessage, State};
use fearless_simd::{Avx512, prelude::*, u8x64, u32x16};

pub const LANE_COUNT: usize = 16;

#[rustfmt::skip]
const ROUND_CONSTANTS: [u32; 64] = [
    0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
    0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
    0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
    0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
    0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
    0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
    0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
    0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,
];

/// The result for a message that was never set is not meaningful.
pub fn compute_states(simd: Avx512, messages: &[PaddedMessage; LANE_COUNT]) -> impl Iterator<Item = State> + use<> {
    let words = simd.vectorize(
        #[inline(always)]
        || compress_blocks(simd, messages),
    );
    (0..LANE_COUNT).map(move |lane| std::array::from_fn(|index| words[index][lane]))
}

/// Returns the states by word and then by lane.
#[inline(always)]
fn compress_blocks<S: Simd>(simd: S, messages: &[PaddedMessage; LANE_COUNT]) -> [u32x16<S>; 8] {
    let zero = u32x16::splat(simd, 0);
    let (mut state, mut schedule) = ([zero; 8], [zero; 64]);
    for (words, initial_word) in state.iter_mut().zip(INITIAL_STATE) {
        *words = u32x16::splat(simd, initial_word);
    }
    let block_counts = u32x16::from_fn(simd, |lane| messages[lane].block_count as u32);
    for block_index in 0..block_counts.reduce_max() {
        schedule[..16].copy_from_slice(&load_block(simd, messages, block_index as usize));
        let (increments, has_block) = (run_rounds(state, &mut schedule), block_counts.simd_gt(block_index));
        for (words, increment) in state.iter_mut().zip(increments) {
            *words = has_block.select(*words + increment, *words);
        }
    }
    state
}

/// Returns the 16 words of one block of each message, by word and then by lane.
#[inline(always)]
fn load_block<S: Simd>(simd: S, messages: &[PaddedMessage; LANE_COUNT], block_index: usize) -> [u32x16<S>; 16] {
    let mut rows = [u32x16::splat(simd, 0); 16];
    for (row, message) in rows.iter_mut().zip(messages) {
        *row = u8x64::load_array_ref(simd, &message.blocks[block_index]).bitcast::<u32x16<S>>().swap_bytes();
    }
    // Four perfect shuffles transpose a 16 by 16 matrix.
    for _ in 0..4 {
        let previous = rows;
        for index in 0..8 {
            (rows[2 * index], rows[2 * index + 1]) = previous[index].interleave(previous[index + 8]);
        }
    }
    rows
}

#[inline(always)]
fn rotate_right<S: Simd>(words: u32x16<S>, bit_count: u32) -> u32x16<S> {
    words >> bit_count | words << (32 - bit_count)
}

/// FIPS 180-4, section 6.2.2, whose letters these are. Each round also extends the schedule `w`, which fills the
/// cycles in which the round waits for its operands.
#[inline(always)]
fn run_rounds<S: Simd>(mut state: [u32x16<S>; 8], w: &mut [u32x16<S>; 64]) -> [u32x16<S>; 8] {
    // Summed one round ahead, where the compiler cannot move it into the dependency chain.
    let mut addend = state[7] + w[0] + ROUND_CONSTANTS[0];
    for t in 0..64 {
        if t + 16 < w.len() {
            let sigma0 = rotate_right(w[t + 1], 7) ^ rotate_right(w[t + 1], 18) ^ w[t + 1] >> 3;
            let sigma1 = rotate_right(w[t + 14], 17) ^ rotate_right(w[t + 14], 19) ^ w[t + 14] >> 10;
            w[t + 16] = w[t] + sigma0 + w[t + 9] + sigma1;
        }
        let [a, b, c, d, e, f, g, _] = state;
        let sum1 = rotate_right(e, 6) ^ rotate_right(e, 11) ^ rotate_right(e, 25);
        let sum0 = rotate_right(a, 2) ^ rotate_right(a, 13) ^ rotate_right(a, 22);
        let t1 = addend + (e & f ^ !e & g) + sum1;
        let t2 = sum0 + (a & b ^ a & c ^ b & c);
        state = [t1 + t2, a, b, c, d + t1, e, f, g];
        addend = g + w[(t + 1) % 64] + ROUND_CONSTANTS[(t + 1) % 64];
    }
    state
}
