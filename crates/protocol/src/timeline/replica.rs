//! How the replicas agree on their timeline. Only 2 peers together, or a certified period, move an established one.

use super::bounds::Answer;
use super::{SavedTimeline, Timeline, UsedPeriods};
use crate::{
    BOOT_DURATION_MAX, CHECKPOINT_AGE_MAX, CHECKPOINT_PERIODS, CLOCK_REQUEST_PERIODS, Clock, ISOLATION_REQUEST_COUNT,
    LATE_OUTAGE_DURATION_MAX, START_TIME_MAX,
};
use quorumloop_wire::{Period, ReplicaSet, Time};

/// Backward moves of up to one part in this many of the elapsed time only correct the drift of a clock.
const DRIFT_DIVISOR: Time = 1024;

impl Timeline {
    /// Call once on a new replica, with its default if the disk holds none.
    pub fn restore_saved_timeline(&mut self, saved: SavedTimeline, wall: Clock) {
        self.start.has_stored_timeline = saved != SavedTimeline::default();
        self.replica.saved_period = saved.period;
        let wall_time = wall.now.saturating_add(saved.shift);
        self.offset = self.timing.limit_start_time(wall_time) - wall.monotonic;
        match saved.offset {
            Some(offset) => {
                self.offset = if self.timing.is_same_offset(offset, self.offset) { self.offset } else { offset };
                self.replica.unused_time = wall.monotonic + self.offset;
                self.is_resumed = self.is_tentative;
            }
            None if saved.period == 0 => {}
            None => {
                self.replica.unused_time = self.get_unused_time(saved.period);
                // A host without a running hardware clock continues from the time of its shutdown.
                let boot_time = wall.monotonic + self.offset - wall.monotonic.min(BOOT_DURATION_MAX);
                self.replica.is_clock_behind = boot_time < self.replica.unused_time;
                self.offset = self.skip_periods(self.replica.unused_time, wall.monotonic);
            }
        }
        self.replica.saved_unused_time = self.replica.unused_time.min(self.get_unused_time(saved.period));
    }

    /// Returns the offset with the fewest whole periods added that has reached `time` at the monotonic time `now`.
    fn skip_periods(&self, time: Time, now: Time) -> Time {
        self.offset - self.timing.get_period(now + self.offset - time).min(0) * self.timing.period_ns
    }

    /// Returns a time that the timeline had not reached when a process stopped whose disk holds `saved_period`.
    fn get_unused_time(&self, saved_period: Period) -> Time {
        self.timing.get_tick(saved_period + CHECKPOINT_PERIODS) + CHECKPOINT_AGE_MAX
    }

    /// Returns the offset that the peers' answers call for, and whether it is an estimate. A difference within Δ is no
    /// fault, and correcting it by estimates could move all replicas on without end.
    fn find_peer_offset(&self) -> Option<(Time, bool)> {
        let (bounds, range) = (&self.bounds, self.bounds.find_range()?);
        let (wide_range, tolerance) = (bounds.widen_range(range), self.timing.delay_bound_ns);
        let (lowest, highest) = if self.is_tentative { wide_range } else { (range.0 - tolerance, range.1 + tolerance) };
        let is_tolerated = (lowest..=highest).contains(&self.offset);
        let find_wall_offset = |shift| {
            let offset = self.wall_offset.saturating_add(shift);
            let offset = if self.timing.is_same_offset(offset, self.offset) { self.offset } else { offset };
            bounds.is_plausible(offset, wide_range, self.offset).then_some(offset)
        };
        // A tentative shift may be that of a wrong clock.
        let common_shift = bounds.find_common_shift((!self.is_tentative).then_some(self.offset - self.wall_offset));
        Some(match common_shift.and_then(find_wall_offset) {
            _ if is_tolerated && !self.is_estimate => {
                let offset = bounds.find_common_shift(None).and_then(find_wall_offset);
                (offset.filter(|&offset| bounds.is_better_offset(offset, self.offset)).unwrap_or(self.offset), false)
            }
            Some(offset) => (offset, false),
            None if is_tolerated => (self.offset, true),
            None => {
                let peer_offset = bounds.get_answers().find_map(|answer| find_wall_offset(answer.shift));
                (peer_offset.unwrap_or(bounds.estimate_offset(range, self.offset)), true)
            }
        })
    }

    /// True if a weak quorum of peers is at `offset`.
    fn has_quorum(&self, offset: Time) -> bool {
        self.bounds.select_supporters(offset).count() >= self.bounds.get_weak_quorum()
    }

    /// True if a weak quorum of peers that are not tentative is at `offset`.
    fn is_established_offset(&self, offset: Time) -> bool {
        self.bounds.select_supporters(offset).filter(|answer| !answer.is_tentative).count()
            >= self.bounds.get_weak_quorum()
    }

    /// Returns how far a correct peer's time can be ahead after its host has booted, without an error of its clock.
    pub(super) fn get_boot_lead_max(&self) -> Time {
        self.get_unused_time(CHECKPOINT_PERIODS)
    }

    /// Returns the highest offset to take from a single peer. It may lie, and the
    /// timeline can neither go back nor run past [`crate::ANSWER_TIME_MAX`].
    pub(super) fn get_single_peer_offset_max(&self, now: Time) -> Time {
        (START_TIME_MAX - now).max(self.offset + LATE_OUTAGE_DURATION_MAX)
    }

    /// Returns the offset of the peer that has given `answer`. The wall clock is more precise if it agrees.
    pub(super) fn estimate_peer_offset(&self, answer: &Answer) -> Time {
        let tolerance = self.timing.delay_bound_ns;
        match (answer.lowest - tolerance..=answer.highest + tolerance).contains(&self.wall_offset) {
            true => self.wall_offset,
            false => self.bounds.estimate_offset((answer.lowest, answer.highest), self.offset),
        }
    }

    /// With one replica down, 2 tentative ones that share a clock error cannot move the third, so they follow it. It may
    /// lie, so they go back only to an unused time, and forward only if their own clock is no evidence against it.
    fn find_single_peer_offset(&self, now: Time, used_period: Period) -> Option<Time> {
        if !self.is_tentative
            || self.is_resumed
            || self.is_blank()
            || self.replica.has_followed_single_peer
            || self.has_quorum(self.offset)
        {
            return None;
        }
        let tolerance = self.timing.delay_bound_ns;
        self.bounds.get_answers().find_map(|answer| {
            let offset = self.estimate_peer_offset(answer);
            if offset > self.offset + tolerance {
                let is_credible = offset == self.wall_offset || self.replica.is_clock_behind;
                return (is_credible && offset <= self.get_single_peer_offset_max(now)).then_some(offset);
            }
            let offset_min = self.replica.unused_time.max(self.timing.get_tick(used_period)) - now;
            (!answer.is_from_wall_clock() && self.offset - offset > self.get_unused_time(0))
                .then_some(offset.max(offset_min))
        })
    }

    fn get_regression(&self, now: Time) -> Time {
        let (regression, moved_at) = self.replica.regression;
        (regression - (now - moved_at).max(0) / DRIFT_DIVISOR).max(0)
    }

    /// A fence allows for less than a period.
    pub(super) fn has_moved_back(&self, now: Time) -> bool {
        self.get_regression(now) > self.timing.period_ns / 2
    }

    /// Returns the *steady* peers: they have confirmed this replica's time, and have not gone back to it. A correct one has
    /// reached every slot of the epoch in which it votes.
    pub(super) fn select_steady_peers(&self) -> ReplicaSet {
        let is_steady = |answer: &Answer| {
            !answer.is_tentative && !answer.has_moved_back && self.bounds.is_supporter(answer, self.offset)
        };
        ReplicaSet::from_predicate(|peer| !self.is_tentative && self.bounds.find_answer(peer).is_some_and(is_steady))
    }

    pub(super) fn update_replica(&mut self, wall: Clock, used: UsedPeriods) {
        let (timing, now) = (self.timing, wall.monotonic);
        self.start.has_stored_timeline |= !self.is_tentative && used.logged > 0;
        self.drop_blank_answers();
        self.join_stored_timeline(now);
        let Some((peer_offset, is_estimate)) = self.find_peer_offset() else {
            self.replica.doubted_since = None;
            return;
        };
        let mut target = peer_offset;
        self.replica.is_new_timeline &= used.offered.is_some();
        // Two replicas without disks would otherwise wait for a third that cannot go back to their time.
        let is_new_timeline = self.replica.is_new_timeline || self.is_tentative && !self.is_established_offset(target);
        // A lone replica goes on saving its time, which no decision uses. Of any decision, a correct peer has saved the period too.
        let established_count = self.bounds.select_supporters(target).filter(|answer| !answer.is_tentative).count();
        if established_count == self.bounds.get_quorum() {
            self.replica.saved_period = self.replica.saved_period.min(timing.get_period(now + target));
        }
        let logged_period = used.logged.max(self.replica.saved_period);
        let used_period = logged_period.max(used.offered.filter(|_| is_new_timeline).unwrap_or(0));
        // A resumed replica may have missed a backward move, but wall clocks alone are no evidence of one.
        let shows_move =
            |answer: &Answer| !answer.is_from_wall_clock() && answer.lowest <= target + timing.delay_bound_ns;
        let has_missed_move = self.bounds.get_answers().any(shows_move);
        let unused_time = if has_missed_move { self.replica.saved_unused_time } else { self.replica.unused_time };
        let is_behind_log = |offset: Time| timing.get_period(now + offset) + 1 < used_period;
        if is_behind_log(target) {
            target = if is_behind_log(self.offset) {
                self.replica.is_clock_behind = true;
                self.skip_periods(self.get_unused_time(used_period), now)
            } else {
                self.offset
            };
        } else if now + target < unused_time && !self.is_established_offset(target) {
            target = target.max(self.offset);
        }
        // Tentative peers may share a clock error, and the timeline can never return from it. Only a certificate proves their time.
        let is_certified = timing.get_period(now + self.offset) + 1 < logged_period.max(used.offered.unwrap_or(0));
        let is_near = |answer: &&Answer| answer.lowest.abs_diff(self.offset) <= self.get_boot_lead_max() as u64;
        let has_established_peer = self.bounds.get_answers().filter(is_near).any(|answer| !answer.is_tentative);
        // A resumed replica may have missed a move, so it prevails only over wall clocks.
        let is_resumed_time = (self.is_resumed
            || self.bounds.get_answers().filter(is_near).any(|answer| answer.is_resumed))
            && self.bounds.get_answers().all(|answer| is_near(&answer) || answer.is_from_wall_clock());
        let needs_established_peers = (!self.is_tentative || is_resumed_time || has_established_peer)
            && !is_certified
            && target - self.offset > self.get_boot_lead_max();
        // Its peers may be unable to go back, and it is of no use without them.
        let is_recent = |answer: &Answer| now - answer.received_at <= timing.get_tick(2 * CLOCK_REQUEST_PERIODS);
        let is_isolated = !self.bounds.get_answers().filter(is_near).any(is_recent);
        if target != self.offset
            && !is_behind_log(peer_offset)
            && !self.bounds.check_move(self.offset, target, needs_established_peers && !is_isolated, now)
        {
            return;
        }
        // Two tentative replicas can adjust to each other without end, so a small move takes precedence only if it confirms one.
        let is_stuck = target.abs_diff(self.offset) <= timing.period_ns as u64 && !self.has_quorum(target);
        let single_peer_offset = is_stuck.then(|| self.find_single_peer_offset(now, used_period)).flatten();
        let target = single_peer_offset.unwrap_or(target);
        // Tentative peers get time to follow the others first. Going back takes longest, so that of two groups only
        // the earlier one moves. A replica that all its peers contradict is in no group.
        let is_alone = self.bounds.get_answers().count() == self.bounds.get_quorum()
            && self.bounds.select_supporters(self.offset).next().is_none();
        let request_count = match (target > self.offset, self.is_tentative, self.is_established_offset(target)) {
            _ if single_peer_offset.is_some() => 2,
            (true, _, false) if needs_established_peers && !is_behind_log(peer_offset) => ISOLATION_REQUEST_COUNT,
            // The answer of an established peer may still be on its way.
            (true, true, false)
                if target - self.offset > self.get_boot_lead_max()
                    && !is_certified
                    && self.bounds.get_answers().count() < self.bounds.get_quorum() =>
            {
                1
            }
            (true, true, _) | (true, _, true) | (_, true, true) => 0,
            (false, false, true) if is_alone => 0,
            (false, false, true) if !is_estimate && self.bounds.is_better_offset(target, self.offset) => 0,
            (true, false, false) | (false, true, false) => 1,
            (false, false, _) => 3,
        };
        let doubted_since = self.replica.doubted_since.take().unwrap_or(now);
        if target != self.offset && now - doubted_since < timing.get_tick(request_count * CLOCK_REQUEST_PERIODS) {
            self.replica.doubted_since = Some(doubted_since);
            return;
        }
        let has_quorum = self.has_quorum(target);
        if self.is_tentative && has_quorum {
            self.replica.is_new_timeline = !self.is_established_offset(target);
        }
        self.replica.has_followed_single_peer |= single_peer_offset.is_some();
        self.is_estimate = is_estimate || target != peer_offset;
        if !self.is_tentative && target != self.offset {
            self.replica.regression = ((self.get_regression(now) + self.offset - target).max(0), now);
        }
        let is_still_verified = self.is_verified && target >= self.offset;
        self.set_offset(target, self.is_tentative && !has_quorum);
        self.is_verified = is_still_verified || !self.is_tentative && self.bounds.verify_offset(target);
    }
}
