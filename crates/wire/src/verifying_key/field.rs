//! Arithmetic modulo `2^255 - 19` on 8 elements at once, with the 52-bit multiplier of AVX-512.

use crypto_bigint::modular::ConstMontyForm;
use crypto_bigint::{U256, const_monty_params};
use fearless_simd::{Avx512, kernel, prelude::*, u64x8};
use std::arch::x86_64::{_mm512_madd52hi_epu64, _mm512_madd52lo_epu64};
use std::ops::{Add, Mul, Sub};

const_monty_params!(Prime, U256, "7fffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffed");
/// One element, for what happens only once per signature or key.
pub type Element = ConstMontyForm<Prime, { U256::LIMBS }>;

pub const LANE_COUNT: usize = 8;
const LIMB_COUNT: usize = 5;
const LIMB_BITS: u32 = 51;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;

/// An element in base `2^51`, from the lowest limb. Each limb is below `2^51 + 2^18`, so it fits the multiplier.
pub type Limbs = [u64; LIMB_COUNT];

pub fn split_element(element: Element) -> Limbs {
    let integer = element.retrieve();
    std::array::from_fn(|index| integer.shr_vartime(index as u32 * LIMB_BITS).as_words()[0] & LIMB_MASK)
}

pub fn join_limbs(limbs: Limbs) -> Element {
    let append_limb = |sum: U256, &limb: &u64| sum.shl_vartime(LIMB_BITS).wrapping_add(&U256::from_u64(limb));
    Element::new(&limbs.iter().rev().fold(U256::ZERO, append_limb))
}

/// [`Limbs`] in each lane. The methods are inlined into [`Simd::vectorize`], to be compiled for AVX-512.
#[derive(Clone, Copy)]
pub struct ElementVector(pub [u64x8<Avx512>; LIMB_COUNT]);

impl ElementVector {
    #[inline(always)]
    pub fn from_lanes(simd: Avx512, lanes: [&Limbs; LANE_COUNT]) -> Self {
        let mut limbs = [u64x8::splat(simd, 0); LIMB_COUNT];
        for (index, limb) in limbs.iter_mut().enumerate() {
            *limb = u64x8::from_fn(simd, |lane| lanes[lane][index]);
        }
        Self(limbs)
    }

    #[inline(always)]
    pub fn get_first_lane(&self) -> Limbs {
        self.0.map(|limb| limb[0])
    }

    /// Restores the bound of [`Limbs`] from any limbs. What the last one carries wraps around, as `2^255` equals 19.
    #[inline(always)]
    fn carry_limbs(limbs: [u64x8<Avx512>; LIMB_COUNT]) -> Self {
        let (mut result, mut carry) = (limbs, (limbs[LIMB_COUNT - 1] >> LIMB_BITS) * 19);
        for limb in &mut result {
            (*limb, carry) = ((*limb & LIMB_MASK) + carry, *limb >> LIMB_BITS);
        }
        Self(result)
    }
}

impl Add for ElementVector {
    type Output = Self;

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        for (limb, addend) in self.0.iter_mut().zip(other.0) {
            *limb += addend;
        }
        Self::carry_limbs(self.0)
    }
}

impl Sub for ElementVector {
    type Output = Self;

    #[inline(always)]
    fn sub(mut self, other: Self) -> Self {
        // Adding twice the prime keeps every limb positive.
        const PRIME: Limbs = [LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];
        for ((limb, subtrahend), prime_limb) in self.0.iter_mut().zip(other.0).zip(PRIME) {
            *limb = *limb + 2 * prime_limb - subtrahend;
        }
        Self::carry_limbs(self.0)
    }
}

impl Mul for ElementVector {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        multiply_vectors(self.0[0].simd, &self, &other)
    }
}

kernel!(
    fn multiply_vectors(simd: Avx512, left: &ElementVector, right: &ElementVector) -> ElementVector {
        let zero = u64x8::splat(simd, 0);
        let (mut lows, mut highs) = ([zero; 2 * LIMB_COUNT], [zero; 2 * LIMB_COUNT]);
        for (i, &left) in left.0.iter().enumerate() {
            for (j, &right) in right.0.iter().enumerate() {
                let (low, high) = (&mut lows[i + j], &mut highs[i + j + 1]);
                *low = _mm512_madd52lo_epu64((*low).into(), left.into(), right.into()).simd_into(simd);
                *high = _mm512_madd52hi_epu64((*high).into(), left.into(), right.into()).simd_into(simd);
            }
        }
        // The multiplier splits at bit 52, so a high half counts twice in base `2^51`. A column is below `2^56`.
        let get_column = |index: usize| lows[index] + (highs[index] << 1);
        let mut limbs = [zero; LIMB_COUNT];
        for (index, limb) in limbs.iter_mut().enumerate() {
            *limb = get_column(index) + get_column(index + LIMB_COUNT) * 19;
        }
        ElementVector::carry_limbs(limbs)
    }
);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn vectors_compute_as_single_elements_do_at_the_bounds_of_their_limbs() {
        const LIMB_MAX: u64 = (1 << LIMB_BITS) + (1 << 18) - 1;
        let Some(simd) = fearless_simd::Level::new().as_avx512() else { return };
        let values = [0, LIMB_MASK - 18, LIMB_MAX];
        let create_limbs = |code: usize| std::array::from_fn(|index| values[code / 3_usize.pow(index as u32) % 3]);
        let inputs: Vec<Limbs> = (0..3_usize.pow(5)).map(create_limbs).collect();
        for (left, right) in inputs.iter().flat_map(|left| inputs.iter().map(move |right| (left, right))) {
            let [a, b] = [left, right].map(|limbs| ElementVector::from_lanes(simd, [limbs; _]));
            let [x, y] = [*left, *right].map(join_limbs);
            for (vector, expected) in [(a + b, x + y), (a - b, x - y), (a * b, x * y)] {
                let limbs = vector.get_first_lane();
                assert_eq!(join_limbs(limbs), expected, "{left:x?} and {right:x?}");
                assert!(limbs.iter().all(|&limb| limb <= LIMB_MAX));
            }
        }
    }
}
