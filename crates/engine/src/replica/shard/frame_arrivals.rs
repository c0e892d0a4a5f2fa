//! Lets the devices of a shard share their rounds of agreement.
//!
//! Their frames arrive one by one. If the rules ran for each, it would get its own observations, commits and signature, which cost
//! more than its loops do; see `journal/many-devices.md`. So the rules wait for the others until the sensor delay has passed, and
//! while frames keep arriving in the first Δ. They do not wait for a sensor node that was silent in the previous period.

use crate::LinkSet;
use quorumloop_protocol::Timing;
use quorumloop_wire::{Period, Time};

/// Frames keep arriving while each further link follows within the delay bound divided by this.
const ARRIVAL_GAP_DIVISOR: Time = 2;

#[derive(Clone, Default)]
pub struct FrameArrivals {
    period: Period,
    /// The links on which frames have arrived in `period`, and in the one before it.
    links: LinkSet,
    previous_links: LinkSet,
    /// Of the first frames of the latest link. A link's further frames do not prolong the wait.
    arrived_at: Time,
}

impl FrameArrivals {
    /// `now` is on the shared clock.
    #[inline]
    pub fn note_frames(&mut self, link_index: usize, timing: Timing, now: Time) {
        let period = timing.get_period(now);
        if period != self.period {
            let previous_links = if period == self.period + 1 { self.links } else { 0 };
            *self = Self { period, links: 0, previous_links, arrived_at: now };
        }
        if self.links >> link_index & 1 == 0 {
            (self.links, self.arrived_at) = (self.links | 1 << link_index, now);
        }
    }

    /// Returns the time until which the rules wait for further frames, if they do at `now`. Both are on the shared clock.
    #[inline]
    pub fn find_wait_end(&self, timing: Timing, now: Time) -> Option<Time> {
        let tick = timing.get_tick(self.period);
        let pause_end = self.arrived_at + timing.delay_bound_ns / ARRIVAL_GAP_DIVISOR;
        let times = tick..pause_end.min(tick + timing.delay_bound_ns).max(tick + timing.sensor_delay_ns);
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
            arrivals.note_frames(link_index, timing, now);
            arrivals.find_wait_end(timing, now)
        };
        assert_eq!([0, 1, 2].map(|link_index| receive_frames(link_index, 10_100)), [None; 3]);
        assert_eq!([2, 0, 1].map(|link_index| receive_frames(link_index, 12_100)), [Some(12_300), Some(12_300), None]);
        // Link 2 falls silent, which delays the others in one period.
        assert_eq!([receive_frames(0, 14_100), receive_frames(1, 14_100)], [Some(14_300); 2]);
        assert_eq!([receive_frames(0, 16_100), receive_frames(1, 16_100)], [Some(16_300), None]);
    }

    #[test]
    fn each_further_link_prolongs_the_wait_within_the_delay_bound() {
        let timing = Timing { period_ns: 2_000, delay_bound_ns: 200, sensor_delay_ns: 0 };
        let mut arrivals = FrameArrivals::default();
        (0..4).for_each(|link_index| arrivals.note_frames(link_index, timing, 10_000));
        let wait_ends = [(0, 12_020), (0, 12_060), (0, 12_120), (1, 12_150), (2, 12_200)].map(|(link_index, now)| {
            arrivals.note_frames(link_index, timing, now);
            arrivals.find_wait_end(timing, now)
        });
        assert_eq!(wait_ends, [Some(12_120), Some(12_120), None, Some(12_200), None]);
    }
}
