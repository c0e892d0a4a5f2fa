//! SHA-256 of short messages: padded in place, and 16 at once where the CPU has AVX-512.
//!
//! The rounds of one message form a dependency chain, which leaves most of a core idle. `journal/hashing.md` has the
//! measurements.

#[cfg(target_arch = "x86_64")]
mod vector;

use crate::Digest;

const BLOCK_SIZE: usize = 64;
/// Enough for any frame or statement.
const BLOCK_COUNT_MAX: usize = 5;
/// The byte `0x80` and the size in bits.
const PADDING_SIZE_MIN: usize = 9;
pub const MESSAGE_SIZE_MAX: usize = BLOCK_COUNT_MAX * BLOCK_SIZE - PADDING_SIZE_MIN;

/// The hash is these words, big-endian.
type State = [u32; 8];
const INITIAL_STATE: State =
    [0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19];

#[repr(C, align(64))]
pub struct PaddedMessage {
    blocks: [[u8; BLOCK_SIZE]; BLOCK_COUNT_MAX],
    block_count: usize,
}

impl PaddedMessage {
    const UNSET: Self = Self { blocks: [[0; _]; _], block_count: 0 };

    /// Call it only once. `parts` have at most [`MESSAGE_SIZE_MAX`] bytes in all.
    #[inline(always)]
    pub fn set_parts(&mut self, parts: &[&[u8]]) {
        let (bytes, mut size) = (self.blocks.as_flattened_mut(), 0);
        for part in parts {
            bytes[size..][..part.len()].copy_from_slice(part);
            size += part.len();
        }
        bytes[size] = 0x80;
        self.block_count = (size + PADDING_SIZE_MIN).div_ceil(BLOCK_SIZE);
        self.blocks[self.block_count - 1][BLOCK_SIZE - 8..].copy_from_slice(&(8 * size as u64).to_be_bytes());
    }
}

#[inline]
fn truncate_state(state: State) -> Digest {
    let mut digest = Digest::ABSENT;
    digest.0.as_chunks_mut().0.iter_mut().zip(state).for_each(|(bytes, word)| *bytes = word.to_be_bytes());
    digest
}

#[inline]
pub fn compute_digest(set_message: impl FnOnce(&mut PaddedMessage)) -> Digest {
    let (mut message, mut state) = (PaddedMessage::UNSET, INITIAL_STATE);
    set_message(&mut message);
    for block in &message.blocks[..message.block_count] {
        sha2::compress256(&mut state, std::slice::from_ref(block.into()));
    }
    truncate_state(state)
}

/// Fills `digests`. `set_message` is called with each of its indexes, in order.
#[inline]
pub fn compute_digests(digests: &mut [Digest], mut set_message: impl FnMut(usize, &mut PaddedMessage)) {
    let first_index = compute_with_vectors(digests, &mut set_message);
    for (index, digest) in digests.iter_mut().enumerate().skip(first_index) {
        *digest = compute_digest(|message| set_message(index, message));
    }
}

/// Returns the number of leading digests that it has computed.
#[cfg(target_arch = "x86_64")]
#[inline]
fn compute_with_vectors(digests: &mut [Digest], mut set_message: impl FnMut(usize, &mut PaddedMessage)) -> usize {
    /// Fewer messages are faster one by one.
    const GROUP_SIZE_MIN: usize = 7;
    let Some(simd) = fearless_simd::Level::new().as_avx512() else { return 0 };
    let mut digest_count = 0;
    for group in digests.chunks_mut(vector::LANE_COUNT).filter(|group| group.len() >= GROUP_SIZE_MIN) {
        let mut messages = [PaddedMessage::UNSET; _];
        (0..group.len()).for_each(|lane| set_message(digest_count + lane, &mut messages[lane]));
        for (digest, state) in group.iter_mut().zip(vector::compute_states(simd, &messages)) {
            *digest = truncate_state(state);
        }
        digest_count += group.len();
    }
    digest_count
}

#[cfg(not(target_arch = "x86_64"))]
fn compute_with_vectors(_: &mut [Digest], _: impl FnMut(usize, &mut PaddedMessage)) -> usize {
    0
}

#[cfg(test)]
mod tests {
    use super::*;
    use sha2::{Digest as _, Sha256};

    #[test]
    fn digests_equal_those_of_the_library_for_every_size_and_count() {
        let bytes: Vec<u8> = (0..1024_u32).map(|index| (index.wrapping_mul(0x9e37_79b9) >> 24) as u8).collect();
        for (first_size, count) in (0..=MESSAGE_SIZE_MAX).flat_map(|size| (0..40).map(move |count| (size, count))) {
            // The lanes of one vector differ in their block counts.
            let get_message = |index: usize| &bytes[index..][..(first_size + 23 * index) % (MESSAGE_SIZE_MAX + 1)];
            let mut digests = vec![Digest::ABSENT; count];
            compute_digests(&mut digests, |index, message| {
                let (head, tail) = get_message(index).split_at(get_message(index).len() / 3);
                message.set_parts(&[head, tail]);
            });
            for (index, digest) in digests.iter().enumerate() {
                assert_eq!(digest.0, Sha256::digest(get_message(index))[..Digest::SIZE], "{index} of {count}");
            }
        }
    }
}
