//! Tables that turn the multiplication of a fixed point by a scalar into one addition per digit of the scalar.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use std::iter::successors;
use std::sync::LazyLock;

/// Digits are signed bytes.
const DIGIT_COUNT: usize = 32;
const MAGNITUDE_MAX: usize = 128;

/// `magnitude * 256^position * P` for every position and magnitude: 660 kB.
pub struct Multiples<Entry>(Vec<Entry>);

/// An entry of a table, and whether it must be subtracted.
pub type Term<Entry> = (Entry, bool);

impl<Entry: Copy> Multiples<Entry> {
    pub fn new<Point: Copy>(
        (identity, mut unit): (Point, Point),
        add_points: impl Fn(&Point, &Point) -> Point,
        create_entry: impl Fn(Point) -> Entry,
    ) -> Self {
        let mut entries = Vec::with_capacity(DIGIT_COUNT * (MAGNITUDE_MAX + 1));
        for _ in 0..DIGIT_COUNT {
            let mut last = identity;
            for point in successors(Some(identity), |point| Some(add_points(point, &unit))).take(MAGNITUDE_MAX + 1) {
                entries.push(create_entry(point));
                last = point;
            }
            unit = add_points(&last, &last);
        }
        Self(entries)
    }

    /// Returns the terms whose sum is `[scalar]P`. Copying them all first lets their cache misses overlap.
    #[inline(always)]
    pub fn get_terms(&self, scalar: &Scalar) -> [Term<Entry>; DIGIT_COUNT] {
        let (mut terms, mut carry) = ([(self.0[0], false); _], 0);
        // A scalar is below 2^253, so the last digit leaves no carry.
        for (position, term) in terms.iter_mut().enumerate() {
            let sum = i16::from(scalar[position]) + carry;
            carry = (sum + 127) >> 8;
            let digit = sum - (carry << 8);
            *term = (self.0[position * (MAGNITUDE_MAX + 1) + usize::from(digit.unsigned_abs())], digit < 0);
        }
        terms
    }
}

/// The tables for a key `A`.
pub trait Tables: Send + Sync {
    /// Returns the encoding of `[response]B - [challenge]A`.
    fn compute_commitment(&self, response: &Scalar, challenge: &Scalar) -> [u8; 32];
}

/// With the arithmetic of `curve25519-dalek`.
pub struct PortableTables {
    basepoint: &'static Multiples<EdwardsPoint>,
    negated_key: Multiples<EdwardsPoint>,
}

impl PortableTables {
    pub fn new(key: EdwardsPoint) -> Self {
        static BASEPOINT: LazyLock<Multiples<EdwardsPoint>> = LazyLock::new(|| create_table(ED25519_BASEPOINT_POINT));
        fn create_table(point: EdwardsPoint) -> Multiples<EdwardsPoint> {
            Multiples::new((EdwardsPoint::identity(), point), |left, right| left + right, |point| point)
        }
        Self { basepoint: &BASEPOINT, negated_key: create_table(-key) }
    }
}

impl Tables for PortableTables {
    fn compute_commitment(&self, response: &Scalar, challenge: &Scalar) -> [u8; 32] {
        let terms = [self.basepoint.get_terms(response), self.negated_key.get_terms(challenge)];
        let add_term = |sum, (point, is_negative): &Term<_>| if *is_negative { sum - point } else { sum + point };
        terms.as_flattened().iter().fold(EdwardsPoint::identity(), add_term).compress().0
    }
}
