//! The start rule. A tentative replica is *blank* if it has neither a stored timeline nor a synchronized clock, so its time may
//! repeat used periods. It may join a timeline, but helps to start one only if no peer that answers has a stored one.

use super::Timeline;
use super::bounds::Answer;
use crate::{CLOCK_REQUEST_PERIODS, Clock};
use quorumloop_wire::Time;

/// Periods for which a blank replica stays with one peer's time. Its peers ask for its time at least twice within them.
const JOIN_PERIODS: i64 = 2 * CLOCK_REQUEST_PERIODS;

impl Timeline {
    /// True while a replica's time rests only on a wall clock that is not known to be synchronized.
    #[inline]
    pub fn is_blank(&self) -> bool {
        self.is_tentative && !self.start.has_stored_timeline && !self.start.is_clock_synchronized
    }

    /// Call on a [blank](Self::is_blank) replica if its kernel reported a bounded clock error before `wall` was read.
    pub fn accept_synchronized_clock(&mut self, wall: Clock) {
        self.start.is_clock_synchronized = true;
        let offset = self.timing.limit_start_time(wall.now) - wall.monotonic;
        if !self.timing.is_same_offset(offset, self.offset) {
            self.set_offset(offset, true);
        }
    }

    /// Beside a stored timeline, drops the answer of each blank replica that has not joined one.
    pub(super) fn drop_blank_answers(&mut self) {
        let stored_answers = self.bounds.get_answers().filter(|answer| answer.has_stored_timeline);
        let own_offset = self.start.has_stored_timeline.then_some(self.offset);
        let stored_offsets: arrayvec::ArrayVec<Time, { quorumloop_wire::REPLICA_COUNT }> =
            stored_answers.map(|answer| answer.lowest).chain(own_offset).collect();
        let (lag_max, lead_max) = (self.timing.delay_bound_ns, self.get_boot_lead_max());
        let has_joined = |answer: &Answer, offset: Time| {
            answer.highest >= offset - lag_max && answer.lowest <= offset.saturating_add(lead_max)
        };
        self.bounds.retain_answers(|answer| {
            !answer.is_blank
                || stored_offsets.is_empty()
                || stored_offsets.iter().any(|&offset| has_joined(answer, offset))
        });
    }

    /// Moves a blank replica to a peer's stored timeline if no 2 peers have confirmed its time for [`JOIN_PERIODS`].
    pub(super) fn join_stored_timeline(&mut self, now: Time) {
        let offset_max = self.get_single_peer_offset_max(now);
        let answers = self.bounds.get_answers().filter(|answer| answer.has_stored_timeline);
        let answers = answers.filter(|answer| answer.lowest <= offset_max);
        let answer_count = answers.clone().count();
        if !self.is_blank() || answer_count == 0 {
            self.start.waiting_since = None;
        } else if now - *self.start.waiting_since.get_or_insert(now) >= self.timing.get_tick(JOIN_PERIODS) {
            let answer = *{ answers }.nth(self.start.join_count % answer_count).expect("the index is below the count");
            (self.start.waiting_since, self.start.join_count) = (Some(now), self.start.join_count + 1);
            self.is_estimate = true;
            self.set_offset(self.estimate_peer_offset(&answer), true);
        }
    }
}
