//! Sums the terms of a verification in the 8 lanes of a vector.

use super::field::{Element, ElementVector, LANE_COUNT, Limbs, join_limbs, split_element};
use super::multiples::{Multiples, Term};
use crypto_bigint::U256;
use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use curve25519_dalek::traits::Identity;
use curve25519_dalek::{EdwardsPoint, Scalar};
use fearless_simd::{Avx512, mask64x8, prelude::*, u64x8};
use std::sync::OnceLock;

const SQUARE_ROOT_OF_MINUS_ONE: Element =
    Element::new(&U256::from_be_hex("2b8324804fc1df0b2b4d00993dfbd7a72f431806ad2fe478c4ee1b274a0ea0b0"));
/// Twice the curve's parameter `d`.
const DOUBLE_D: Limbs = [0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff];

/// The extended coordinates `X`, `Y`, `Z` and `T` of RFC 8032, section 5.1.4.
type Point = [Limbs; 4];

/// `curve25519-dalek` shows only `y` and the parity of `x`. Adding a point of order 4 turns `y` into `±x * sqrt(-1)`.
fn convert_point(point: EdwardsPoint) -> Point {
    let get_y_and_parity = |point: EdwardsPoint| {
        let encoding = U256::from_le_slice(point.compress().as_bytes());
        (Element::new(&encoding.shl_vartime(1).shr_vartime(1)), encoding.bit_vartime(255))
    };
    let (y, is_odd) = get_y_and_parity(point);
    let root = get_y_and_parity(point + EIGHT_TORSION[2]).0 * SQUARE_ROOT_OF_MINUS_ONE;
    let x = if root.retrieve().bit_vartime(0) == is_odd { root } else { -root };
    [x, y, Element::ONE, x * y].map(split_element)
}

fn encode_point([x, y, z, _]: Point) -> [u8; 32] {
    let inverse = join_limbs(z).invert_vartime().expect("the addition is complete, so Z is never 0");
    let [x, y] = [x, y].map(|limbs| (join_limbs(limbs) * inverse).retrieve());
    (y | x.shl_vartime(255)).to_le_bytes().into()
}

/// A [`Point`] in each lane. The methods are inlined into [`Simd::vectorize`], to be compiled for AVX-512.
#[derive(Clone, Copy)]
struct PointVector([ElementVector; 4]);

impl PointVector {
    #[inline(always)]
    fn from_terms(simd: Avx512, terms: &[Term<Point>; LANE_COUNT]) -> Self {
        let zero = ElementVector([u64x8::splat(simd, 0); _]);
        let mut coordinates = [zero; 4];
        for (index, coordinate) in coordinates.iter_mut().enumerate() {
            *coordinate = ElementVector::from_lanes(simd, std::array::from_fn(|lane| &terms[lane].0[index]));
        }
        let negative_bits = terms.iter().rev().fold(0, |bits, &(_, is_negative)| bits << 1 | u64::from(is_negative));
        let [x, _, _, t] = &mut coordinates;
        for coordinate in [x, t] {
            let negation = zero - *coordinate;
            for (limb, negated_limb) in coordinate.0.iter_mut().zip(negation.0) {
                *limb = mask64x8::from_bitmask(simd, negative_bits).select(negated_limb, *limb);
            }
        }
        Self(coordinates)
    }

    /// The letters are those of RFC 8032. The formulas hold for any two points of the curve.
    #[inline(always)]
    fn add_points(self, other: Self, simd: Avx512) -> Self {
        let ([x1, y1, z1, t1], [x2, y2, z2, t2]) = (self.0, other.0);
        let (a, b) = ((y1 - x1) * (y2 - x2), (y1 + x1) * (y2 + x2));
        let (c, d) = (t1 * (t2 * ElementVector::from_lanes(simd, [&DOUBLE_D; _])), z1 * (z2 + z2));
        let (e, f, g, h) = (b - a, d - c, d + c, b + a);
        Self([e * f, g * h, f * g, e * h])
    }

    /// Leaves the sum of all lanes in the first.
    #[inline(always)]
    fn add_lanes(mut self, simd: Avx512) -> Self {
        for _ in 0..LANE_COUNT.ilog2() {
            let mut odd_lanes = self;
            for (even, odd) in self.0.iter_mut().zip(&mut odd_lanes.0) {
                for (even, odd) in even.0.iter_mut().zip(&mut odd.0) {
                    (*even, *odd) = even.deinterleave(*even);
                }
            }
            self = self.add_points(odd_lanes, simd);
        }
        self
    }

    #[inline(always)]
    fn get_first_lane(&self) -> Point {
        self.0.each_ref().map(ElementVector::get_first_lane)
    }
}

fn create_table(simd: Avx512, point: EdwardsPoint) -> Multiples<Point> {
    Multiples::new(convert_point(EdwardsPoint::identity()), convert_point(point), |&left, &right| {
        simd.vectorize(
            #[inline(always)]
            || {
                let left = PointVector::from_terms(simd, &[(left, false); _]);
                left.add_points(PointVector::from_terms(simd, &[(right, false); _]), simd).get_first_lane()
            },
        )
    })
}

/// The tables for a key `A`.
pub struct VectorTables {
    simd: Avx512,
    basepoint: &'static Multiples<Point>,
    negated_key: Multiples<Point>,
}

impl VectorTables {
    pub fn new(simd: Avx512, key: EdwardsPoint) -> Self {
        static BASEPOINT: OnceLock<Multiples<Point>> = OnceLock::new();
        let basepoint = BASEPOINT.get_or_init(|| create_table(simd, ED25519_BASEPOINT_POINT));
        Self { simd, basepoint, negated_key: create_table(simd, -key) }
    }

    /// The encoding of `[response]B - [challenge]A`.
    pub fn compute_commitment(&self, response: &Scalar, challenge: &Scalar) -> [u8; 32] {
        let simd = self.simd;
        encode_point(simd.vectorize(
            #[inline(always)]
            || {
                let terms = [self.basepoint.get_terms(response), self.negated_key.get_terms(challenge)];
                let groups = terms.as_flattened().as_chunks().0;
                let mut sums = PointVector::from_terms(simd, &groups[0]);
                for group in &groups[1..] {
                    sums = sums.add_points(PointVector::from_terms(simd, group), simd);
                }
                sums.add_lanes(simd).get_first_lane()
            },
        ))
    }
}
