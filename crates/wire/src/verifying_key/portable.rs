//! Sums the terms of a verification one by one, with 64-bit words.

use super::curve::{Addend, DOUBLE_D, IDENTITY, Point, convert_point, encode_point};
use super::multiples::{Multiples, Tables, list_groups, list_units};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ruint::aliases::U256;
use std::hint::select_unpredictable;
use std::ops::{Add, Mul, Sub};
use std::sync::LazyLock;

/// An integer modulo `2^255 - 19` with any 256 bits, from the lowest word.
#[derive(Clone, Copy)]
struct Element([u64; 4]);

/// `2^256` modulo that prime.
const CARRY_VALUE: u64 = 38;

impl Element {
    fn from_integer(integer: U256) -> Self {
        Self(integer.into_limbs())
    }

    /// Adds `carry * 2^256`. That nearly always changes only the lowest word.
    #[inline(always)]
    fn add_carry(self, carry: i64) -> Self {
        let [first, second, third, fourth] = self.0;
        match first.checked_add_signed(carry * CARRY_VALUE as i64) {
            Some(first) => Self([first, second, third, fourth]),
            None => Self::propagate_carry(first, second, third, fourth, carry),
        }
    }

    /// The words are separate parameters, so that the caller keeps them in registers.
    #[cold]
    fn propagate_carry(first: u64, second: u64, third: u64, fourth: u64, carry: i64) -> Self {
        let (element, magnitude) =
            (Self([first, second, third, fourth]), Self([carry.unsigned_abs() * CARRY_VALUE, 0, 0, 0]));
        if carry < 0 { element - magnitude } else { element + magnitude }
    }
}

impl Add for Element {
    type Output = Self;

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        let mut has_carry = false;
        for (word, addend) in self.0.iter_mut().zip(other.0) {
            (*word, has_carry) = word.carrying_add(addend, has_carry);
        }
        self.add_carry(has_carry.into())
    }
}

impl Sub for Element {
    type Output = Self;

    #[inline(always)]
    fn sub(mut self, other: Self) -> Self {
        let mut has_borrow = false;
        for (word, subtrahend) in self.0.iter_mut().zip(other.0) {
            (*word, has_borrow) = word.borrowing_sub(subtrahend, has_borrow);
        }
        self.add_carry(-i64::from(has_borrow))
    }
}

impl Mul for Element {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        let mut product = [0; 8];
        for i in 0..4 {
            for j in 0..4 {
                (product[i + j], product[i + 4]) =
                    self.0[i].carrying_mul_add(other.0[j], product[i + j], product[i + 4]);
            }
        }
        let (mut words, mut carry) = ([0; 4], 0);
        for (index, word) in words.iter_mut().enumerate() {
            (*word, carry) = product[index + 4].carrying_mul_add(CARRY_VALUE, product[index], carry);
        }
        Self(words).add_carry(carry as i64)
    }
}

fn create_table(point: EdwardsPoint) -> Multiples<Addend<Element>> {
    let to_addend = |point: &Point<_>| point.to_addend(Element::from_integer(DOUBLE_D));
    let add_points = |left: &Point<_>, right: &_| left.add_point(&to_addend(right), |first, second| (first, second));
    let [identity, unit] = [IDENTITY, convert_point(point)].map(|point| Point(point.map(Element::from_integer)));
    Multiples::new((identity, list_units(unit, add_points)), add_points, |point| [to_addend(point)])
}

pub struct PortableTables {
    basepoint: &'static Multiples<Addend<Element>>,
    negated_key: Multiples<Addend<Element>>,
}

impl PortableTables {
    pub fn new(key: EdwardsPoint) -> Self {
        static BASEPOINT: LazyLock<Multiples<Addend<Element>>> =
            LazyLock::new(|| create_table(ED25519_BASEPOINT_POINT));
        Self { basepoint: &BASEPOINT, negated_key: create_table(-key) }
    }

    #[inline(always)]
    fn add_terms(&self, response: &Scalar, challenge: &Scalar) -> [U256; 4] {
        let terms = [self.basepoint.get_terms(response), self.negated_key.get_terms(challenge)];
        let mut sum = Point(IDENTITY.map(Element::from_integer));
        for &(addend, is_negative) in list_groups::<_, 4>(terms.as_flattened()).flatten() {
            let swap_if_negative = |first, second| select_unpredictable(is_negative, (second, first), (first, second));
            sum = sum.add_point(addend, swap_if_negative);
        }
        sum.0.map(|element| U256::from_limbs(element.0))
    }
}

impl Tables for PortableTables {
    fn compute_commitment(&self, response: &Scalar, challenge: &Scalar) -> [u8; 32] {
        // That level includes `MULX`, which multiplies into any registers.
        #[cfg(target_arch = "x86_64")]
        if let Some(simd) = fearless_simd::Level::new().as_avx2() {
            return encode_point(fearless_simd::Simd::vectorize(
                simd,
                #[inline(always)]
                || self.add_terms(response, challenge),
            ));
        }
        encode_point(self.add_terms(response, challenge))
    }
}

#[cfg(test)]
mod tests {
    use super::super::curve::PRIME;
    use super::*;

    #[test]
    fn elements_compute_as_integers_do_at_the_bounds_of_their_words() {
        let values = [0, 1, u64::MAX - CARRY_VALUE, u64::MAX];
        let create_words = |code: usize| std::array::from_fn(|index| values[code >> (2 * index) & 3]);
        let inputs = Vec::from_iter((0..256).map(create_words).map(U256::from_limbs).chain([PRIME, PRIME + PRIME]));
        for (&x, &y) in inputs.iter().flat_map(|x| inputs.iter().map(move |y| (x, y))) {
            let [a, b] = [x, y].map(Element::from_integer);
            let expected = [x.add_mod(y, PRIME), x.add_mod(PRIME - y.reduce_mod(PRIME), PRIME), x.mul_mod(y, PRIME)];
            let results = [a + b, a - b, a * b].map(|element| U256::from_limbs(element.0));
            assert_eq!(results.map(|result| result.reduce_mod(PRIME)), expected, "x={x:x}, y={y:x}");
        }
    }
}
