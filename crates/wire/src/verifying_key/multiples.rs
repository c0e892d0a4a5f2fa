//! Tables that turn the multiplication of a fixed point by a scalar into one addition per digit of the scalar.

use curve25519_dalek::Scalar;
use std::iter::successors;

/// Digits are signed bytes.
const DIGIT_COUNT: usize = 32;
const MAGNITUDE_MAX: usize = 128;

/// `magnitude * 256^position * P` for every position and magnitude: 530 or 660 kB.
pub struct Multiples<Entry>(Vec<[Entry; MAGNITUDE_MAX + 1]>);

/// An entry of a table, and whether it must be subtracted.
pub type Term<'a, Entry> = (&'a Entry, bool);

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

    /// Returns the terms whose sum is `[scalar]P`.
    #[inline(always)]
    pub fn get_terms(&self, scalar: &Scalar) -> [Term<'_, Entry>; DIGIT_COUNT] {
        // A scalar is below 2^253, so the last digit leaves no carry.
        let mut carry = 0;
        std::array::from_fn(|position| {
            let sum = i16::from(scalar[position]) + carry;
            carry = (sum + 127) >> 8;
            let digit = sum - (carry << 8);
            (&self.0[position][usize::from(digit.unsigned_abs())], digit < 0)
        })
    }
}

/// Returns `terms` in groups of `N`, and prefetches each group while the caller adds the one before. An entry is used too
/// rarely to stay in the cache.
#[inline(always)]
pub fn list_groups<'a, Entry: Copy, const N: usize>(
    terms: &'a [Term<'a, Entry>],
) -> impl Iterator<Item = &'a [Term<'a, Entry>; N]> {
    let groups = terms.as_chunks::<N>().0;
    let prefetch_group = |index: usize| groups.get(index).into_iter().flatten().for_each(|term| prefetch_entry(term.0));
    prefetch_group(0);
    groups.iter().enumerate().inspect(move |(index, _)| prefetch_group(index + 1)).map(|(_, group)| group)
}

#[cfg(target_arch = "x86_64")]
#[inline(always)]
fn prefetch_entry<Entry>(entry: &Entry) {
    crate::PrefetchRange::from_value(entry).prefetch_lines();
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_entry<Entry: Copy>(entry: &Entry) {
    std::hint::black_box(*entry);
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
