//! Keeps the loops of a shard on its timeline, and from voting before a new process knows that timeline.

use super::ReplicaShard;
use crate::Host;
use crate::constants::CHALLENGE_LIFETIME_PERIODS;
use crate::lane::Lane;
use crate::link::Inbox;
use crate::replica::effects::VisitEffects;
use crate::timeline::{ClockOutbox, find_clock_error_bound};
use crate::visit_log::Choices;
use quorumloop_protocol::{CLOCK_REQUEST_PERIODS, Clock, OVERLOAD_LOOP_COUNT};
use quorumloop_wire::Period;

impl ReplicaShard {
    /// Returns the shard's clock for the reading `wall`.
    #[inline]
    pub fn update_clock(
        &mut self,
        input: (&Lane<()>, &Inbox),
        wall: Clock,
        outbox: &mut ClockOutbox,
        choices: &mut Choices,
        host: &mut dyn Host,
    ) -> Clock {
        let timeline_id = self.timeline.timeline.get_id();
        if self.timeline.timeline.is_blank()
            && input.1.has_clock_messages
            && choices.choose_value(find_clock_error_bound(host, wall).is_some().into()) != 0
        {
            self.timeline.timeline.accept_synchronized_clock(wall);
        }
        // The shift keeps a lead of -1 from meaning that no copy has chosen.
        let read_clock_lead = || choices.choose_value((host.read_clock_lead() << 1) as u64) as i64 >> 1;
        let clock =
            self.timeline.update_clock(input, wall, outbox, read_clock_lead, || self.replica.get_used_periods());
        self.shift = clock.now - wall.now;
        if self.timeline.timeline.get_id() != timeline_id {
            // A restart must not return to the earlier timeline, or to the time before an outage.
            host.request_save();
        }
        clock
    }

    /// As [`Self::update_clock`], before the clock messages of the visit.
    pub fn convert_clock(&self, wall: Clock) -> Clock {
        self.timeline.timeline.convert_clock(wall)
    }

    /// Call before a visit stores its input. After a long stop the peers' challenges may have expired, and they would drop every
    /// message. The rules then wait for the round trip of the clock requests, which renew those. A small shard just repeats its `FETCH`es.
    #[inline]
    pub fn set_clock(&mut self, clock: Clock, effects: &mut VisitEffects) {
        let stop_duration = clock.monotonic.saturating_sub(std::mem::replace(&mut self.visited_at, clock.monotonic));
        if self.estimates.len() > OVERLOAD_LOOP_COUNT
            && stop_duration > self.timing.get_tick(CHALLENGE_LIFETIME_PERIODS - CLOCK_REQUEST_PERIODS - 2)
        {
            self.resumes_at = clock.monotonic + 2 * self.timing.delay_bound_ns;
        }
        self.started_loops.0 = self.started_loops.0.keep_if(clock.monotonic < self.started_loops.1);
        if self.fence_guard.set_clock(&self.timeline.timeline, clock, &mut self.replica, effects) {
            self.wake_at = clock.monotonic;
        }
    }

    /// Returns the periods to add to a frame of `period` from a sensor node that counts on its wall clock. That clock may
    /// not have made the steps of this node's, so it is 0 unless the shift brings the frame closer to the present.
    #[inline]
    pub(super) fn get_frame_shift(&self, period: Period, clock: Clock) -> Period {
        if self.shift == 0 {
            return 0;
        }
        let (age, shift) = (self.timing.get_period(clock.now) - period, self.timing.round_to_periods(self.shift));
        if (age - shift).abs() < age.abs() { shift } else { 0 }
    }
}
