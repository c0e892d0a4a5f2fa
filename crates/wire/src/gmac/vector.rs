//! GMAC of one datagram with 512-bit carry-less multiplication. `journal/hashing.md` has the measurements.
//!
//! GHASH is a polynomial in the hash key, whose coefficients are the blocks. A datagram is short enough to store every
//! power of that key, so all products are independent and their sum is reduced once. Field elements are in the POLYVAL
//! form of RFC 8452, appendix A. No branch or address depends on a secret.

use super::{NONCE_SIZE, TAG_SIZE};
use crate::DATAGRAM_SIZE_MAX;
use fearless_simd::{Avx512, kernel, prelude::*, u8x16, u8x64};
use std::arch::x86_64::{
    _mm512_clmulepi64_epi128 as multiply_halves, _mm512_set1_epi64, _mm512_shuffle_epi32, _mm512_xor_si512 as add,
};

const BLOCK_SIZE: usize = 16;
const VECTOR_SIZE: usize = 64;
/// One per block of a datagram, and one for the block that holds its size.
const POWER_COUNT: usize = DATAGRAM_SIZE_MAX.div_ceil(BLOCK_SIZE) + 1;
/// The field's modulus without its term `x^128`.
const MODULUS: u128 = 0xc200_0000_0000_0000_0000_0000_0000_0001;

type Block = [u8; BLOCK_SIZE];

pub struct VectorKey {
    simd: Avx512,
    cipher: BlockCipher,
    /// From the highest power down to the first, then zeros, so that a vector can be loaded from any power.
    powers: [Block; POWER_COUNT + VECTOR_SIZE / BLOCK_SIZE],
}

impl VectorKey {
    pub fn new(simd: Avx512, key: &[u8; 16]) -> Self {
        let cipher = BlockCipher::new(key);
        let hash_key = u128::from_be_bytes(cipher.encrypt_block([0; _]));
        let first_power = (hash_key << 1 ^ MODULUS & (hash_key >> 127).wrapping_neg()).to_le_bytes();
        let mut powers = [[0; _]; _];
        powers[POWER_COUNT - 1] = first_power;
        for index in (1..POWER_COUNT).rev() {
            let coefficient = reverse_block(powers[index]);
            let product = sum_products(simd, &[], &[], coefficient, powers[POWER_COUNT - 1..].as_flattened());
            powers[index - 1] = reverse_block(product);
        }
        Self { simd, cipher, powers }
    }

    #[inline]
    pub fn compute_tag(&self, nonce: [u8; NONCE_SIZE], bytes: &[u8]) -> [u8; TAG_SIZE] {
        let mut counter = 1_u128.to_be_bytes();
        counter[..NONCE_SIZE].copy_from_slice(&nonce);
        let mask = self.cipher.encrypt_block(counter);
        let size_block = ((8 * bytes.len() as u128) << 64).to_be_bytes();
        let powers = self.powers[POWER_COUNT - 1 - bytes.len().div_ceil(BLOCK_SIZE)..].as_flattened();
        let first_power = self.powers[POWER_COUNT - 1..].as_flattened();
        let hash = sum_products(self.simd, bytes, powers, size_block, first_power);
        (u128::from_ne_bytes(hash) ^ u128::from_ne_bytes(mask)).to_ne_bytes()
    }
}

fn reverse_block(block: Block) -> Block {
    u128::from_le_bytes(block).to_be_bytes()
}

kernel!(
    /// Multiplies the blocks of `bytes`, padded with zeros, by `powers`, and `last_block` by the first of `last_power`.
    /// The blocks and the result are in the byte order of GHASH.
    fn sum_products(simd: Avx512, bytes: &[u8], powers: &[u8], last_block: Block, last_power: &[u8]) -> Block {
        let reversal = u8x16::from_fn(simd, |index| (BLOCK_SIZE - 1 - index) as u8);
        let zero = u8x64::splat(simd, 0).into();
        let (mut low, mut middle, mut high) = (zero, zero, zero);
        let mut add_products = |blocks: &[u8; VECTOR_SIZE], powers: &[u8]| {
            let blocks = u8x64::from_slice(simd, blocks).swizzle_dyn_within_blocks(u8x64::block_splat(reversal)).into();
            let powers = u8x64::from_slice(simd, &powers[..VECTOR_SIZE]).into();
            low = add(low, multiply_halves::<0x00>(blocks, powers));
            middle = add(middle, add(multiply_halves::<0x01>(blocks, powers), multiply_halves::<0x10>(blocks, powers)));
            high = add(high, multiply_halves::<0x11>(blocks, powers));
        };
        let (vectors, remainder) = bytes.as_chunks();
        let [mut padded_remainder, mut padded_block] = [[0; VECTOR_SIZE]; 2];
        padded_remainder[..remainder.len()].copy_from_slice(remainder);
        padded_block[..BLOCK_SIZE].copy_from_slice(&last_block);
        vectors.iter().zip(powers.chunks_exact(VECTOR_SIZE)).for_each(|(blocks, powers)| add_products(blocks, powers));
        if !remainder.is_empty() {
            add_products(&padded_remainder, &powers[size_of_val(vectors)..]);
        }
        add_products(&padded_block, last_power);

        // Montgomery reduction: each step divides by `x^64`. The shuffle exchanges the halves of each block.
        let modulus = _mm512_set1_epi64((MODULUS >> 64) as i64);
        let divide = |value| add(_mm512_shuffle_epi32::<0b01_00_11_10>(value), multiply_halves::<0x00>(value, modulus));
        let sums: u8x64<_> = add(high, divide(add(middle, divide(low)))).simd_into(simd);
        let (left, right) = sums.split();
        let (left, right) = (left ^ right).split();
        (left ^ right).reverse().into()
    }
);

/// AES-128 on single blocks, which the safe interface of `aws-lc-rs` offers only with an allocation per call.
struct BlockCipher(aws_lc_sys::AES_KEY);

#[allow(unsafe_code)]
impl BlockCipher {
    fn new(key: &[u8; 16]) -> Self {
        let mut schedule = aws_lc_sys::AES_KEY::default();
        // SAFETY: the function reads the 128 bits of `key` and writes `schedule`.
        let result = unsafe { aws_lc_sys::AES_set_encrypt_key(key.as_ptr(), 128, &raw mut schedule) };
        assert_eq!(result, 0, "AES_set_encrypt_key failed");
        Self(schedule)
    }

    #[inline]
    fn encrypt_block(&self, block: Block) -> Block {
        let mut output = [0; BLOCK_SIZE];
        // SAFETY: the function reads one block and the key schedule, and writes one block to `output`.
        unsafe { aws_lc_sys::AES_encrypt(block.as_ptr(), output.as_mut_ptr(), &raw const self.0) };
        output
    }
}
