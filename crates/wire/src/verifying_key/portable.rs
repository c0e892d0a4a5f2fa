//! Sums the terms of a verification one by one, with 64-bit words.

use super::curve::{Addend, DOUBLE_D, IDENTITY, PRIME, Point, convert_point, encode_point};
use super::multiples::{Multiples, Tables, list_groups, list_units};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::{EdwardsPoint, Scalar};
use ruint::aliases::U256;
use std::hint::select_unpredictable;
use std::ops::{Add, Mul, Sub};
use std::sync::LazyLock;

/// An integer modulo [`PRIME`] that is below `2^255 + 2^11`, from the lowest word.
#[derive(Clone, Copy)]
struct Element([u64; 4]);

impl Element {
    fn from_integer(integer: U256) -> Self {
        Self(integer.into_limbs())
    }

    /// Reduces `words + carry * 2^256` for a `carry` of at most 38, as `2^255` equals 19.
    #[inline(always)]
    fn reduce_words(mut words: [u64; 4], carry: u64) -> Self {
        let mut addend = (carry << 1 | words[3] >> 63) * 19;
        words[3] &= u64::MAX >> 1;
        for word in &mut words {
            let (sum, has_carry) = word.overflowing_add(addend);
            (*word, addend) = (sum, has_carry.into());
        }
        Self(words)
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
        Self::reduce_words(self.0, has_carry.into())
    }
}

impl Sub for Element {
    type Output = Self;

    /// Adds `2 * PRIME - other`. The addition accepts any 256 bits.
    #[inline(always)]
    fn sub(self, other: Self) -> Self {
        let (mut negation, mut has_borrow) = (const { PRIME.wrapping_add(PRIME).into_limbs() }, false);
        for (word, subtrahend) in negation.iter_mut().zip(other.0) {
            (*word, has_borrow) = word.borrowing_sub(subtrahend, has_borrow);
        }
        self.add(Self(negation))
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
        // `2^256` equals 38.
        let (mut words, mut carry) = ([0; 4], 0);
        for (index, word) in words.iter_mut().enumerate() {
            (*word, carry) = product[index + 4].carrying_mul_add(38, product[index], carry);
        }
        Self::reduce_words(words, carry)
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
}

impl Tables for PortableTables {
    fn compute_commitment(&self, response: &Scalar, challenge: &Scalar) -> [u8; 32] {
        let terms = [self.basepoint.get_terms(response), self.negated_key.get_terms(challenge)];
        let mut sum = Point(IDENTITY.map(Element::from_integer));
        for &(addend, is_negative) in list_groups::<_, 4>(terms.as_flattened()).flatten() {
            let swap_if_negative = |first, second| select_unpredictable(is_negative, (second, first), (first, second));
            sum = sum.add_point(addend, swap_if_negative);
        }
        encode_point(sum.0.map(|element| U256::from_limbs(element.0)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn elements_compute_as_integers_do_at_the_bounds_of_their_words() {
        let limit = (U256::ONE << 255_usize) + U256::from(1 << 11);
        let values = [0, 1, u64::MAX - 18, u64::MAX];
        let create_words = |code: usize| std::array::from_fn(|index| values[code >> (2 * index) & 3] >> (index / 3));
        let inputs = Vec::from_iter((0..256).map(create_words).map(U256::from_limbs).chain([limit - U256::ONE]));
        for (&x, &y) in inputs.iter().flat_map(|x| inputs.iter().map(move |y| (x, y))) {
            let [a, b] = [x, y].map(Element::from_integer);
            let expected = [x.add_mod(y, PRIME), x.add_mod(PRIME + PRIME - y, PRIME), x.mul_mod(y, PRIME)];
            let results = [a + b, a - b, a * b].map(|element| U256::from_limbs(element.0));
            assert_eq!(results.map(|result| result.reduce_mod(PRIME)), expected, "x={x:x}, y={y:x}");
            assert!(results.iter().all(|&result| result < limit), "x={x:x}, y={y:x}");
        }
    }
}
