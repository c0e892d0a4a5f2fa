//! A time service that slews the wall clock also changes the rate of the monotonic clock, by up to 10%. The bounds of the
//! replicas' answers allow for much less, so each node measures its own slew against the hardware clock.

use super::Timeline;
use crate::{CLOCK_REQUEST_PERIODS, Clock};
use quorumloop_wire::Time;

/// A rate error below one part in this many is a correction of the oscillator, which the kernel limits to 500 ppm.
const RATE_ERROR_DIVISOR: Time = 1024;
/// The kernel slews by at most 10% and 500 ppm, which is less than one part in this many.
const SLEW_DIVISOR_MIN: Time = 8;
/// The error of the difference between two readings of the clock's lead.
const LEAD_ERROR_MAX: Time = 4_000;

impl Timeline {
    /// True if the caller must call [`Self::store_clock_lead`] before it uses the reading `wall`.
    #[inline]
    pub fn is_slew_check_due(&self, wall: Clock) -> bool {
        wall.monotonic >= self.slew.check_at
    }

    /// True if the timeline has lost time against the wall clock through a forward slew, at or after the monotonic time `since`.
    #[inline]
    pub fn has_subtracted_slew(&self, since: Time) -> bool {
        self.slew.subtracted_at.is_some_and(|time| time >= since)
    }

    /// `lead` is the monotonic clock minus a clock that no time service adjusts.
    pub fn store_clock_lead(&mut self, lead: Time, wall: Clock) {
        let (timing, now) = (self.timing, wall.monotonic);
        let (reference_at, reference_lead) = *self.slew.reference.get_or_insert((now, lead));
        let (duration, slew) = (now - reference_at, lead - reference_lead);
        let is_slewed = slew.abs() > duration / RATE_ERROR_DIVISOR + timing.delay_bound_ns / 8 + LEAD_ERROR_MAX;
        if is_slewed || duration >= timing.get_tick(CLOCK_REQUEST_PERIODS) {
            (self.slew.reference, self.slew.is_slewed) = (Some((now, lead)), is_slewed);
        }
        // A device node's bounds decide about deadlines. A replica's lead matters only once a slew has begun.
        let is_urgent = self.slew.is_slewed || !self.is_replica();
        self.slew.check_at = now + if is_urgent { timing.delay_bound_ns / 2 } else { timing.period_ns / 2 };
        if !is_slewed {
            return;
        }
        self.bounds.schedule_all_requests(now);
        // A larger gain is the time for which the host was suspended, which the timeline must count.
        if self.is_replica() && (1..=duration / SLEW_DIVISOR_MIN).contains(&slew) {
            // An actuator node counts no vote of a replica that is ahead. This restores the time that it knows, so the id stays.
            (self.offset, self.slew.subtracted_at) = (self.offset - slew, Some(now));
            self.bounds.widen_answers(slew);
        } else if self.is_replica() {
            // The other nodes cannot measure this slew, so they must ask again.
            self.needs_announcement = true;
        } else {
            self.bounds.widen_answers(slew);
            self.update_wall_offset(wall);
            self.update_device(now);
        }
    }
}
