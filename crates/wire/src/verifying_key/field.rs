//! Arithmetic modulo `2^255 - 19` on 8 elements at once, with the 52-bit multiplier of AVX-512.

use super::curve::PRIME;
use fearless_simd::{Avx512, kernel, mask64x8, prelude::*, u64x8};
use ruint::aliases::U256;
use std::arch::x86_64::{_mm512_madd52hi_epu64, _mm512_madd52lo_epu64};
use std::ops::{Add, Mul, Sub};

pub const LANE_COUNT: usize = 8;
const LIMB_COUNT: usize = 5;
const LIMB_WIDTH: u32 = 51;
const LIMB_MASK: u64 = (1 << LIMB_WIDTH) - 1;

/// An element in base `2^51`, from the lowest limb. Each limb is below `2^51 + 2^18`, so it fits the multiplier.
pub type Limbs = [u64; LIMB_COUNT];

/// `integer` must be below `2^255`.
pub fn split_integer(integer: U256) -> Limbs {
    std::array::from_fn(|index| (integer >> (index as u32 * LIMB_WIDTH)).as_limbs()[0] & LIMB_MASK)
}

/// The result is below [`PRIME`].
pub fn join_limbs(limbs: Limbs) -> U256 {
    limbs.iter().rev().fold(U256::ZERO, |sum, &limb| (sum << LIMB_WIDTH) + U256::from(limb)).reduce_mod(PRIME)
}

/// [`Limbs`] in each lane. The methods are inlined into [`Simd::vectorize`], to be compiled for AVX-512.
#[derive(Clone, Copy)]
pub struct Elements([u64x8<Avx512>; LIMB_COUNT]);

impl Elements {
    #[inline(always)]
    pub fn from_lanes(simd: Avx512, lanes: [&Limbs; LANE_COUNT]) -> Self {
        let mut limbs = [u64x8::splat(simd, 0); LIMB_COUNT];
        for (index, limb) in limbs.iter_mut().enumerate() {
            *limb = u64x8::from_fn(simd, |lane| lanes[lane][index]);
        }
        Self(limbs)
    }

    #[inline(always)]
    pub fn get_lane(&self, index: usize) -> Limbs {
        self.0.each_ref().map(|limb| limb[index])
    }

    /// Returns the even lanes and the odd lanes, each in the lower half of a vector.
    #[inline(always)]
    pub fn split_lanes(mut self) -> (Self, Self) {
        let mut odd_lanes = self;
        for (even, odd) in self.0.iter_mut().zip(&mut odd_lanes.0) {
            (*even, *odd) = even.deinterleave(*even);
        }
        (self, odd_lanes)
    }

    /// Exchanges the elements of `self` and `other` in `lanes`.
    #[inline(always)]
    pub fn swap_lanes(mut self, mut other: Self, lanes: mask64x8<Avx512>) -> (Self, Self) {
        for (first, second) in self.0.iter_mut().zip(&mut other.0) {
            (*first, *second) = (lanes.select(*second, *first), lanes.select(*first, *second));
        }
        (self, other)
    }

    /// Restores the bound of [`Limbs`] from any limbs. What the last one carries wraps around, as `2^255` equals 19.
    #[inline(always)]
    fn carry_limbs(mut self) -> Self {
        let mut carry = (self.0[LIMB_COUNT - 1] >> LIMB_WIDTH) * 19;
        for limb in &mut self.0 {
            (*limb, carry) = ((*limb & LIMB_MASK) + carry, *limb >> LIMB_WIDTH);
        }
        self
    }
}

impl Add for Elements {
    type Output = Self;

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        for (limb, addend) in self.0.iter_mut().zip(other.0) {
            *limb += addend;
        }
        self.carry_limbs()
    }
}

impl Sub for Elements {
    type Output = Self;

    #[inline(always)]
    fn sub(mut self, other: Self) -> Self {
        // Adding twice the prime keeps every limb positive.
        let prime_limbs = [LIMB_MASK - 18, LIMB_MASK, LIMB_MASK, LIMB_MASK, LIMB_MASK];
        for ((limb, subtrahend), prime_limb) in self.0.iter_mut().zip(other.0).zip(prime_limbs) {
            *limb = *limb + 2 * prime_limb - subtrahend;
        }
        self.carry_limbs()
    }
}

impl Mul for Elements {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        multiply_elements(self.0[0].simd, &self, &other)
    }
}

kernel!(
    #[inline(always)]
    fn multiply_elements(simd: Avx512, left: &Elements, right: &Elements) -> Elements {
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
        Elements(limbs).carry_limbs()
    }
);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn vectors_compute_as_integers_do_at_the_bounds_of_their_limbs() {
        const LIMB_MAX: u64 = (1 << LIMB_WIDTH) + (1 << 18) - 1;
        let Some(simd) = fearless_simd::Level::new().as_avx512() else { return };
        let values = [0, LIMB_MASK - 18, LIMB_MAX];
        let create_limbs = |code: usize| std::array::from_fn(|index| values[code / 3_usize.pow(index as u32) % 3]);
        let inputs: Vec<Limbs> = (0..3_usize.pow(5)).map(create_limbs).collect();
        for (left, right) in inputs.iter().flat_map(|left| inputs.iter().map(move |right| (left, right))) {
            let [a, b] = [left, right].map(|limbs| Elements::from_lanes(simd, [limbs; _]));
            let [x, y] = [*left, *right].map(join_limbs);
            let expected = [x.add_mod(y, PRIME), x.add_mod(PRIME - y, PRIME), x.mul_mod(y, PRIME)];
            let results = [a + b, a - b, a * b].map(|elements| elements.get_lane(0));
            assert_eq!(results.map(join_limbs), expected, "left={left:x?}, right={right:x?}");
            assert!(results.as_flattened().iter().all(|&limb| limb <= LIMB_MAX));
        }
    }
}
