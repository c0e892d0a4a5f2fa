//! How the periods of a recording relate to its shard's period numbers and to the time of day.

use quorumloop_wire::{Period, Time};
use std::collections::BTreeMap;

/// What clock steps have made of the actuator's timeline.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Shift {
    /// The timeline minus true time. It is 0 in a deployment, which has no other time than its timeline.
    pub from_true_time: Time,
    /// The timeline minus the wall clock.
    pub from_wall_clock: Time,
}

/// By the true period from which each applies.
#[derive(Default)]
pub struct Shifts(BTreeMap<Period, Shift>);

impl Shifts {
    /// Returns true if `shift` differs from the previous one.
    pub fn note_shift(&mut self, true_period: Period, shift: Shift) -> bool {
        let is_new = shift != self.get_shift(true_period);
        if is_new {
            self.0.insert(true_period, shift);
        }
        is_new
    }

    pub fn get_shift(&self, true_period: Period) -> Shift {
        self.0.range(..=true_period).next_back().map_or(Shift::default(), |(_, &shift)| shift)
    }
}
