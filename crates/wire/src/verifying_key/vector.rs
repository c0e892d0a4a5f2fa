//! Sums the terms of a verification in the 8 lanes of a vector.

use super::curve::{Addend, DOUBLE_D, IDENTITY, Point, convert_point, encode_point};
use super::field::{Elements, LANE_COUNT, Limbs, join_limbs, split_integer};
use super::multiples::{Multiples, Tables, list_groups, list_units};
use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::{EdwardsPoint, Scalar};
use fearless_simd::{Avx512, mask64x8, prelude::*};
use ruint::aliases::U256;
use std::sync::OnceLock;

/// A point in each lane.
type Points = Point<Elements>;
/// One lane of a [`Point`] or an [`Addend`].
type Lane = [Limbs; 4];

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

#[inline(always)]
fn splat_point(simd: Avx512, point: [U256; 4]) -> Points {
    Point(gather_lanes(simd, [&point.map(split_integer); _]))
}

#[inline(always)]
fn to_addends(simd: Avx512, points: &Points) -> Addend<Elements> {
    points.to_addend(Elements::from_lanes(simd, [&split_integer(DOUBLE_D); _]))
}

/// Adds `addends`, or subtracts them in the lanes whose bit is set in `negative_lanes`.
#[inline(always)]
fn add_points(simd: Avx512, points: &Points, addends: &Addend<Elements>, negative_lanes: u64) -> Points {
    points.add_point(
        addends,
        #[inline(always)]
        |first, second| first.swap_lanes(second, mask64x8::from_bitmask(simd, negative_lanes)),
    )
}

/// Returns the sum of all lanes.
#[inline(always)]
fn add_lanes(simd: Avx512, mut points: Points) -> Lane {
    for _ in 0..LANE_COUNT.ilog2() {
        let mut odd_lanes = points;
        for (even, odd) in points.0.iter_mut().zip(&mut odd_lanes.0) {
            (*even, *odd) = even.split_lanes();
        }
        points = add_points(simd, &points, &to_addends(simd, &odd_lanes), 0);
    }
    get_lane(&points.0, 0)
}

/// Its entries are lanes of [`Addend`].
fn create_table(simd: Avx512, point: EdwardsPoint) -> Multiples<Lane> {
    let add_points = |left: &Points, right: &Points| {
        simd.vectorize(
            #[inline(always)]
            || add_points(simd, left, &to_addends(simd, right), 0),
        )
    };
    let split_entries = |points: &Points| {
        let Addend(addends) = simd.vectorize(
            #[inline(always)]
            || to_addends(simd, points),
        );
        std::array::from_fn::<_, LANE_COUNT, _>(|index| get_lane(&addends, index))
    };
    let units = list_units(splat_point(simd, convert_point(point)), add_points);
    let units: Vec<_> = units.map(|unit| get_lane(&unit.0, 0)).collect();
    let units = units.as_chunks().0.iter().map(|lanes| Point(gather_lanes(simd, lanes.each_ref())));
    Multiples::new((splat_point(simd, IDENTITY), units), add_points, split_entries)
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
        let mut sums = splat_point(self.simd, IDENTITY);
        for terms in list_groups(terms.as_flattened()) {
            let addends = Addend(gather_lanes(self.simd, terms.map(|(entry, _)| entry)));
            let negative_lanes = terms.iter().rfold(0, |bits, &(_, is_negative)| bits << 1 | u64::from(is_negative));
            sums = add_points(self.simd, &sums, &addends, negative_lanes);
        }
        add_lanes(self.simd, sums)
    }
}

impl Tables for VectorTables {
    fn compute_commitment(&self, response: &Scalar, challenge: &Scalar) -> [u8; 32] {
        let sum = self.simd.vectorize(
            #[inline(always)]
            || self.add_terms(response, challenge),
        );
        encode_point(sum.map(join_limbs))
    }
}
