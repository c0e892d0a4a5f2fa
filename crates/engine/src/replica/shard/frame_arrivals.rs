//! Lets the devices of a shard share their rounds of agreement.
//!
//! Their frames arrive one by one. If the rules ran for each, it would get its own observations, commits and signature, which cost
//! more than its loops do; see `journal/many-devices.md`. So the rules wait for the others, but at most until the sensor delay has
//! passed, and not for a sensor node that was silent in the previous period.

use crate::LinkSet;
use quorumloop_protocol::Timing;
use quorumloop_wire::{Period, Time};

#[derive(Clone, Default)]
pub struct FrameArrivals {
    period: Period,
    /// The links on which frames have arrived in `period`, and in the one before it.
    links: LinkSet,
    previous_links: LinkSet,
}

impl FrameArrivals {
    #[inline]
    pub fn note_frames(&mut self, link_index: usize, period: Period) {
        if period != self.period {
            let previous_links = if period == self.period + 1 { self.links } else { 0 };
            *self = Self { period, links: 0, previous_links };
        }
        self.links |= 1 << link_index;
    }

    /// Returns the time until which the rules wait for further frames, if they do at `now`. Both are on the shared clock.
    #[inline]
    pub fn find_wait_end(&self, timing: Timing, now: Time) -> Option<Time> {
        let tick = timing.get_tick(self.period);
        let times = tick..tick + timing.sensor_delay_ns;
        (self.previous_links & !self.links != 0 && times.contains(&now)).then_some(times.end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rules_wait_for_the_links_of_the_previous_period_until_the_sensor_delay() {
        let timing = Timing { period_ns: 2_000, delay_bound_ns: 200, sensor_delay_ns: 300 };
        let mut arrivals = FrameArrivals::default();
        let mut receive_frames = |link_index, now| {
            arrivals.note_frames(link_index, timing.get_period(now));
            arrivals.find_wait_end(timing, now)
        };
        assert_eq!([0, 1, 2].map(|link_index| receive_frames(link_index, 10_100)), [None; 3]);
        assert_eq!([2, 0, 1].map(|link_index| receive_frames(link_index, 12_100)), [Some(12_300), Some(12_300), None]);
        // Link 2 falls silent, which delays the others in one period.
        assert_eq!([receive_frames(0, 14_100), receive_frames(1, 14_300)], [Some(14_300), None]);
        assert_eq!([receive_frames(0, 16_100), receive_frames(1, 16_100)], [Some(16_300), None]);
    }
}
