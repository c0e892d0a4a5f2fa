//! Sums the terms of a verification in the 8 lanes of a vector.

use super::field::{Elements, LANE_COUNT, Limbs, PRIME, join_limbs, split_integer};
use super::multiples::{Multiples, Tables, list_groups, list_units};
use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use curve25519_dalek::{EdwardsPoint, Scalar};
use fearless_simd::{Avx512, mask64x8, prelude::*};
use ruint::aliases::U256;
use std::sync::OnceLock;

const SQUARE_ROOT_OF_MINUS_ONE: U256 =
    ruint::uint!(0x2b8324804fc1df0b2b4d00993dfbd7a72f431806ad2fe478c4ee1b274a0ea0b0_U256);
/// Twice the curve's parameter `d`.
const DOUBLE_D: Limbs = [0x69b9426b2f159, 0x35050762add7a, 0x3cf44c0038052, 0x6738cc7407977, 0x2406d9dc56dff];
const IDENTITY: Lane = [[0; _], [1, 0, 0, 0, 0], [1, 0, 0, 0, 0], [0; _]];

/// One lane of [`Points`] or [`Addends`].
type Lane = [Limbs; 4];

/// In each lane, the extended coordinates `X`, `Y`, `Z` and `T` of RFC 8032, section 5.1.4.
#[derive(Clone, Copy)]
struct Points([Elements; 4]);

/// In each lane, a point as `Y - X`, `Y + X`, `2 Z` and `2 d T`.
struct Addends([Elements; 4]);

#[inline(always)]
fn gather_lanes(simd: Avx512, lanes: [&Lane; LANE_COUNT]) -> [Elements; 4] {
    let mut coordinates = [Elements::from_lanes(simd, [&[0; _]; _]); 4];
    for (index, coordinate) in coordinates.iter_mut().enumerate() {
        *coordinate = Elements::from_lanes(simd, lanes.map(|lane| &lane[index]));
    }
    coordinates
}

#[inline(always)]
fn get_lane(coordinates: &[Elements; 4], index: usize) -> Lane {
    coordinates.each_ref().map(|coordinate| coordinate.get_lane(index))
}

impl Points {
    #[inline(always)]
    fn splat_point(simd: Avx512, point: &Lane) -> Self {
        Self(gather_lanes(simd, [point; _]))
    }

    #[inline(always)]
    fn to_addends(self, simd: Avx512) -> Addends {
        let [x, y, z, t] = self.0;
        Addends([y - x, y + x, z + z, t * Elements::from_lanes(simd, [&DOUBLE_D; _])])
    }

    /// Adds `addends`, or subtracts them in the lanes whose bit is set in `negative_lanes`. The letters are those of RFC 8032,
    /// whose formulas hold for any two points of the curve. Negating `X` and `T` exchanges two pairs of their terms.
    #[inline(always)]
    fn add_points(self, simd: Avx512, addends: Addends, negative_lanes: u64) -> Self {
        let ([x, y, z, t], [difference, sum, double_z, scaled_t]) = (self.0, addends.0);
        let negative_lanes = mask64x8::from_bitmask(simd, negative_lanes);
        let (difference, sum) = difference.swap_lanes(sum, negative_lanes);
        let (a, b, c, d) = ((y - x) * difference, (y + x) * sum, t * scaled_t, z * double_z);
        let (e, (f, g), h) = (b - a, (d - c).swap_lanes(d + c, negative_lanes), b + a);
        Self([e * f, g * h, f * g, e * h])
    }

    /// Returns the sum of all lanes.
    #[inline(always)]
    fn add_lanes(mut self, simd: Avx512) -> Lane {
        for _ in 0..LANE_COUNT.ilog2() {
            let mut odd_lanes = self;
            for (even, odd) in self.0.iter_mut().zip(&mut odd_lanes.0) {
                (*even, *odd) = even.split_lanes();
            }
            self = self.add_points(simd, odd_lanes.to_addends(simd), 0);
        }
        get_lane(&self.0, 0)
    }
}

/// `curve25519-dalek` shows only `y` and the parity of `x`. Adding a point of order 4 turns `y` into `±x * sqrt(-1)`.
fn convert_point(point: EdwardsPoint) -> Lane {
    let get_y_and_parity = |point: EdwardsPoint| {
        let encoding = U256::from_le_bytes(point.compress().0);
        (encoding << 1_usize >> 1_usize, encoding.bit(255))
    };
    let (y, is_odd) = get_y_and_parity(point);
    let root = get_y_and_parity(point + EIGHT_TORSION[2]).0.mul_mod(SQUARE_ROOT_OF_MINUS_ONE, PRIME);
    let x = if root.bit(0) == is_odd { root } else { PRIME - root };
    [x, y, U256::ONE, x.mul_mod(y, PRIME)].map(split_integer)
}

fn encode_point([x, y, z, _]: Lane) -> [u8; 32] {
    let inverse = join_limbs(z).inv_mod(PRIME).expect("the addition is complete, so Z is never 0");
    let [x, y] = [x, y].map(|limbs| join_limbs(limbs).mul_mod(inverse, PRIME));
    (y | x << 255_usize).to_le_bytes()
}

/// Its entries are lanes of [`Addends`].
fn create_table(simd: Avx512, point: EdwardsPoint) -> Multiples<Lane> {
    let add_points = |left: &Points, right: &Points| {
        simd.vectorize(
            #[inline(always)]
            || left.add_points(simd, right.to_addends(simd), 0),
        )
    };
    let split_entries = |points: &Points| {
        let Addends(addends) = simd.vectorize(
            #[inline(always)]
            || points.to_addends(simd),
        );
        std::array::from_fn::<_, LANE_COUNT, _>(|index| get_lane(&addends, index))
    };
    let units = list_units(Points::splat_point(simd, &convert_point(point)), add_points);
    let units: Vec<_> = units.map(|unit| get_lane(&unit.0, 0)).collect();
    let units = units.as_chunks().0.iter().map(|lanes| Points(gather_lanes(simd, lanes.each_ref())));
    Multiples::new((Points::splat_point(simd, &IDENTITY), units), add_points, split_entries)
}

pub struct VectorTables {
    simd: Avx512,
    basepoint: &'static Multiples<Lane>,
    negated_key: Multiples<Lane>,
}

impl VectorTables {
    /// Returns `None` if the CPU lacks AVX-512.
    pub fn new(key: EdwardsPoint) -> Option<Self> {
        static BASEPOINT: OnceLock<Multiples<Lane>> = OnceLock::new();
        let simd = fearless_simd::Level::new().as_avx512()?;
        let basepoint = BASEPOINT.get_or_init(|| create_table(simd, ED25519_BASEPOINT_POINT));
        Some(Self { simd, basepoint, negated_key: create_table(simd, -key) })
    }

    #[inline(always)]
    fn add_terms(&self, response: &Scalar, challenge: &Scalar) -> Lane {
        let terms = [self.basepoint.get_terms(response), self.negated_key.get_terms(challenge)];
        let mut sums = Points::splat_point(self.simd, &IDENTITY);
        for terms in list_groups(terms.as_flattened()) {
            let addends = Addends(gather_lanes(self.simd, terms.map(|(entry, _)| entry)));
            let negative_lanes = terms.iter().rfold(0, |bits, &(_, is_negative)| bits << 1 | u64::from(is_negative));
            sums = sums.add_points(self.simd, addends, negative_lanes);
        }
        sums.add_lanes(self.simd)
    }
}

impl Tables for VectorTables {
    fn compute_commitment(&self, response: &Scalar, challenge: &Scalar) -> [u8; 32] {
        encode_point(self.simd.vectorize(
            #[inline(always)]
            || self.add_terms(response, challenge),
        ))
    }
}
