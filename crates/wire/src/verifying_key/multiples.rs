//! Tables that turn the multiplication of a fixed point by a scalar into one addition per byte of the scalar.

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use std::iter::successors;
use std::sync::LazyLock;

pub const DIGIT_COUNT: usize = 32;
/// Digits are signed bytes.
const MAGNITUDE_MAX: usize = 128;

/// `magnitude * 256^position * P` for every position and magnitude: 660 kB.
pub struct Multiples<Point>(Vec<Point>);

/// A point of a table, and whether it must be subtracted.
pub type Term<Point> = (Point, bool);

impl<Point: Copy> Multiples<Point> {
    pub fn new(identity: Point, mut unit: Point, add_points: impl Fn(&Point, &Point) -> Point) -> Self {
        let mut points = Vec::with_capacity(DIGIT_COUNT * (MAGNITUDE_MAX + 1));
        for _ in 0..DIGIT_COUNT {
            points.extend(successors(Some(identity), |point| Some(add_points(point, &unit))).take(MAGNITUDE_MAX + 1));
            unit = add_points(&points[points.len() - 1], &points[points.len() - 1]);
        }
        Self(points)
    }

    /// The terms whose sum is `[scalar]P`. Copying them all first lets their cache misses overlap.
    #[inline]
    pub fn get_terms(&self, scalar: &Scalar) -> [Term<Point>; DIGIT_COUNT] {
        // A scalar is below 2^253, so the last digit leaves no carry.
        let mut carry = 0;
        std::array::from_fn(|position| {
            let sum = i16::from(scalar[position]) + carry;
            carry = (sum + 127) >> 8;
            let digit = sum - (carry << 8);
            (self.0[position * (MAGNITUDE_MAX + 1) + usize::from(digit.unsigned_abs())], digit < 0)
        })
    }
}

/// The tables for a key `A`, with the arithmetic of `curve25519-dalek`.
pub struct PortableTables {
    basepoint: &'static Multiples<EdwardsPoint>,
    negated_key: Multiples<EdwardsPoint>,
}

impl PortableTables {
    pub fn new(key: EdwardsPoint) -> Self {
        static BASEPOINT: LazyLock<Multiples<EdwardsPoint>> = LazyLock::new(|| create_table(ED25519_BASEPOINT_POINT));
        fn create_table(point: EdwardsPoint) -> Multiples<EdwardsPoint> {
            Multiples::new(EdwardsPoint::identity(), point, |left, right| left + right)
        }
        Self { basepoint: &BASEPOINT, negated_key: create_table(-key) }
    }

    /// The encoding of `[response]B - [challenge]A`.
    pub fn compute_commitment(&self, response: &Scalar, challenge: &Scalar) -> [u8; 32] {
        let terms = [self.basepoint.get_terms(response), self.negated_key.get_terms(challenge)];
        let add_term = |sum, (point, is_negative): &Term<_>| if *is_negative { sum - point } else { sum + point };
        terms.as_flattened().iter().fold(EdwardsPoint::identity(), add_term).compress().0
    }
}
