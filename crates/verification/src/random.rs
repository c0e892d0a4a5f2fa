//! Seeded choices.

use quorumloop_wire::Time;
use std::ops::RangeInclusive;

pub struct Random(fastrand::Rng);

impl Random {
    pub fn new(seed: u64) -> Self {
        Self(fastrand::Rng::with_seed(xxhash_rust::xxh3::xxh3_64(&seed.to_le_bytes())))
    }

    /// Returns an independent generator, so that one component's draws do not shift another's.
    pub fn fork_generator(&mut self) -> Self {
        Self::new(self.draw_seed())
    }

    pub fn draw_seed(&mut self) -> u64 {
        self.0.u64(..)
    }

    pub fn draw_chance(&mut self, percent: u32) -> bool {
        percent > 0 && self.0.u32(..100) < percent
    }

    pub fn draw_index(&mut self, limit: usize) -> usize {
        self.0.u32(..limit as u32) as usize
    }

    pub fn draw_number(&mut self, range: RangeInclusive<Time>) -> Time {
        self.0.i64(range)
    }

    /// Repeating an item raises its probability.
    pub fn draw_item<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.draw_index(items.len())]
    }

    pub fn shuffle_items<T>(&mut self, items: &mut [T]) {
        self.0.shuffle(items);
    }
}
