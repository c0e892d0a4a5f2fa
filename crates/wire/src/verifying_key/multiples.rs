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
pub struct Multiples<Entry>(Vec<[Entry; MAGNITUDE_MAX + 1]>);

/// An entry of a table, and whether it must be subtracted.
pub type Term<Entry> = (Entry, bool);

impl<Entry: Copy> Multiples<Entry> {
    /// Computes `N` positions at once. `units` has `256^position * P` for `N` consecutive positions in each item, of which
    /// `split_entries` makes one entry each.
    #[inline(always)]
    pub fn new<Points: Copy, const N: usize>(
        (identity, units): (Points, impl Iterator<Item = Points>),
        add_points: impl Fn(&Points, &Points) -> Points,
        split_entries: impl Fn(&Points) -> [Entry; N],
    ) -> Self {
        let mut rows = vec![[split_entries(&identity)[0]; MAGNITUDE_MAX + 1]; DIGIT_COUNT];
        for (rows, unit) in rows.as_chunks_mut::<N>().0.iter_mut().zip(units) {
            let mut multiples = identity;
            for magnitude in 1..=MAGNITUDE_MAX {
                multiples = add_points(&multiples, &unit);
                rows.iter_mut().zip(split_entries(&multiples)).for_each(|(row, entry)| row[magnitude] = entry);
            }
        }
        Self(rows)
    }

    /// Returns the terms whose sum is `[scalar]P`. Copying them all first lets their cache misses overlap.
    #[inline(always)]
    pub fn get_terms(&self, scalar: &Scalar) -> [Term<Entry>; DIGIT_COUNT] {
        let (mut terms, mut carry) = ([(self.0[0][0], false); _], 0);
        // A scalar is below 2^253, so the last digit leaves no carry.
        for (position, term) in terms.iter_mut().enumerate() {
            let sum = i16::from(scalar[position]) + carry;
            carry = (sum + 127) >> 8;
            let digit = sum - (carry << 8);
            *term = (self.0[position][usize::from(digit.unsigned_abs())], digit < 0);
        }
        terms
    }
}

/// Returns `256^position * point` for each position.
pub fn list_units<Point>(point: Point, add_points: impl Fn(&Point, &Point) -> Point) -> impl Iterator<Item = Point> {
    let shift_point =
        move |point: &Point| (1..u8::BITS).fold(add_points(point, point), |sum, _| add_points(&sum, &sum));
    successors(Some(point), move |point| Some(shift_point(point))).take(DIGIT_COUNT)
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
            let add_points = |left: &EdwardsPoint, right: &EdwardsPoint| left + right;
            Multiples::new((EdwardsPoint::identity(), list_units(point, add_points)), add_points, |&point| [point])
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
