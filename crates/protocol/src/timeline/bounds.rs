//! Asks the replicas for their time, and keeps the bounds that their answers put on it.

use crate::{
    ANSWER_TIME_MAX, CLOCK_REQUEST_PERIODS, Clock, FRESH_ANSWER_PERIODS, Timing, UNANSWERED_REQUEST_COUNT_MAX,
};
use quorumloop_wire::{ClockMessage, Period, QUORUM_SIZE, REPLICA_COUNT, ReplicaSet, Time, WEAK_QUORUM_SIZE};

/// What one replica has answered.
#[derive(Clone, Copy)]
pub struct Answer {
    /// The local offsets between which its timeline lies. Delay only widens them.
    pub lowest: Time,
    pub highest: Time,
    pub is_tentative: bool,
    pub is_resumed: bool,
    pub is_verified: bool,
    pub has_stored_timeline: bool,
    pub is_blank: bool,
    pub has_moved_back: bool,
    pub timeline_id: u32,
    pub shift: Time,
    /// The monotonic time of the request.
    sent_at: Time,
    pub received_at: Time,
}

impl Answer {
    /// True if the time may be only that of a wrong wall clock.
    pub fn is_from_wall_clock(&self) -> bool {
        self.is_tentative && !self.is_resumed
    }
}

/// Times are monotonic.
#[derive(Clone, Copy)]
struct Peer {
    answer: Option<Answer>,
    requested_at: Time,
    request_at: Time,
    /// In periods. It doubles up to [`CLOCK_REQUEST_PERIODS`], so that a slow or lost first answer is soon replaced.
    interval: Period,
    unanswered_count: i64,
}

#[derive(Clone)]
pub struct ReplicaBounds {
    timing: Timing,
    replicas: ReplicaSet,
    peers: [Peer; REPLICA_COUNT],
    /// A token is this plus the monotonic time of its request.
    token_base: i64,
    phase: Period,
    started_at: Time,
    request_at: Time,
}

/// Returns the highest number that `count` of `numbers` have reached.
fn find_highest_common(numbers: impl Iterator<Item = Time>, count: usize) -> Option<Time> {
    let mut sorted = [None; REPLICA_COUNT];
    sorted.iter_mut().zip(numbers).for_each(|(entry, number)| *entry = Some(number));
    sorted.sort_unstable();
    sorted[REPLICA_COUNT - count.max(1)]
}

impl ReplicaBounds {
    pub fn new(timing: Timing, replicas: ReplicaSet, now: Time, seed: u64, phase: Period) -> Self {
        let peer = Peer { answer: None, requested_at: Time::MIN, request_at: now, interval: 1, unanswered_count: 0 };
        let (token_base, request_at) = ((seed >> 4) as i64 + 1, if replicas.is_empty() { Time::MAX } else { now });
        Self { timing, replicas, peers: [peer; _], token_base, phase, started_at: now, request_at }
    }

    /// The answers that include a correct replica's. The unreplicated baseline has only one.
    pub fn get_weak_quorum(&self) -> usize {
        WEAK_QUORUM_SIZE.min(self.replicas.len())
    }

    pub fn get_quorum(&self) -> usize {
        QUORUM_SIZE.min(self.replicas.len())
    }

    #[inline]
    pub fn find_answer(&self, replica: usize) -> Option<&Answer> {
        self.peers[replica].answer.as_ref()
    }

    pub fn get_answers(&self) -> impl Iterator<Item = &Answer> + Clone {
        self.peers.iter().filter_map(|peer| peer.answer.as_ref())
    }

    pub fn retain_answers(&mut self, is_retained: impl Fn(&Answer) -> bool) {
        self.peers.iter_mut().for_each(|peer| peer.answer = peer.answer.filter(&is_retained));
    }

    /// True if a weak quorum of *fresh* answers calls for the move from `offset` to `target`: they have just arrived, to recent
    /// requests, so they are not those of successive liars. If only older ones do, it asks all replicas again in one round.
    pub fn check_move(&mut self, offset: Time, target: Time, needs_established_peers: bool, now: Time) -> bool {
        let [received_at_min, sent_at_min] =
            [FRESH_ANSWER_PERIODS, CLOCK_REQUEST_PERIODS].map(|age| now - self.timing.get_tick(age));
        let answers = self.get_answers().filter(|answer| {
            let distance = if target > offset { target - answer.highest } else { answer.lowest - target };
            distance <= self.timing.delay_bound_ns && !(needs_established_peers && answer.is_tentative)
        });
        let fresh_answers =
            answers.clone().filter(|answer| answer.received_at >= received_at_min && answer.sent_at >= sent_at_min);
        let (fresh_count, answer_count) = (fresh_answers.count(), answers.count());
        let is_confirmed = fresh_count >= self.get_weak_quorum();
        if !is_confirmed && answer_count >= self.get_weak_quorum() {
            self.schedule_all_requests(now);
        }
        is_confirmed
    }

    /// Returns the answers whose bounds are within Δ of `offset`.
    pub fn select_supporters(&self, offset: Time) -> impl Iterator<Item = &Answer> {
        self.get_answers().filter(move |answer| self.is_supporter(answer, offset))
    }

    pub fn is_supporter(&self, answer: &Answer, offset: Time) -> bool {
        let tolerance = self.timing.delay_bound_ns;
        (answer.lowest - tolerance..=answer.highest + tolerance).contains(&offset)
    }

    /// True if `offset` has reached the time of every replica, or that of a weak quorum whose times are verified.
    pub fn verify_offset(&self, offset: Time) -> bool {
        let answers = self.get_answers().filter(|answer| answer.lowest <= offset + self.timing.delay_bound_ns);
        self.replicas.len() == answers.clone().count()
            || answers.filter(|answer| answer.is_verified).count() >= self.get_weak_quorum()
    }

    /// Returns the highest value of `get_number` that a weak quorum has reached, so no single replica can raise it.
    pub fn find_common_value(&self, get_number: impl Fn(&Answer) -> Time) -> Option<Time> {
        find_highest_common(self.get_answers().map(get_number), self.get_weak_quorum())
    }

    /// Returns the lowest offset that is at or above the upper bounds of a quorum.
    pub fn find_quorum_bound(&self) -> Option<Time> {
        Some(-find_highest_common(self.get_answers().map(|answer| -answer.highest), self.get_quorum())?)
    }

    /// Returns the lowest and the highest offset that no weak quorum excludes.
    pub fn find_range(&self) -> Option<(Time, Time)> {
        let lowest = self.find_common_value(|answer| answer.lowest)?;
        let highest = -self.find_common_value(|answer| -answer.highest)?;
        // The replicas' clocks may differ by more than a round trip.
        Some((lowest.min(highest), highest.max(lowest)))
    }

    /// Adds the offsets to `range` with which both a request and its answer would have kept the delay bound.
    pub fn widen_range(&self, (lowest, highest): (Time, Time)) -> (Time, Time) {
        (lowest.min(highest - self.timing.delay_bound_ns), highest.max(lowest + self.timing.delay_bound_ns))
    }

    /// Returns a shift that a weak quorum shares. It is a correct replica's, so a faulty one cannot steer the timeline by
    /// small moves. A replica passes its `own_shift`, so that all replicas select the same.
    pub fn find_common_shift(&self, own_shift: Option<Time>) -> Option<Time> {
        let shifts = self.get_answers().map(|answer| answer.shift).chain(own_shift);
        let is_common = |&shift: &Time| {
            shifts.clone().filter(|&other| self.timing.is_same_offset(shift, other)).count() >= self.get_weak_quorum()
        };
        shifts.clone().filter(is_common).min_by_key(|shift| shift.unsigned_abs())
    }

    /// True if a quorum has answered with `shift`. A faulty replica cannot make two shifts take turns in that.
    pub fn is_quorum_shift(&self, shift: Time) -> bool {
        self.get_answers().filter(|answer| self.timing.is_same_offset(answer.shift, shift)).count() >= self.get_quorum()
    }

    /// True if `candidate` is in `range`, and if one replica's wide bounds do not take it far from `offset` or from the
    /// nearer end of `range`.
    pub fn is_plausible(&self, candidate: Time, range: (Time, Time), offset: Time) -> bool {
        let is_near = candidate.abs_diff(offset.clamp(range.0, range.1)) <= self.timing.delay_bound_ns as u64;
        (range.0..=range.1).contains(&candidate)
            && (is_near || self.select_supporters(candidate).count() >= self.get_weak_quorum())
    }

    /// True if all replicas have answered, and the middle of each one's bounds is at least Δ/8 nearer to `candidate` than to `offset`.
    pub fn is_better_offset(&self, candidate: Time, offset: Time) -> bool {
        let middles = self.get_answers().map(|answer| answer.lowest.midpoint(answer.highest));
        let is_nearer = |middle: &Time| {
            middle.abs_diff(candidate) + self.timing.delay_bound_ns as u64 / 8 <= middle.abs_diff(offset)
        };
        middles.filter(is_nearer).count() == self.replicas.len()
    }

    /// Returns the end of the range that is nearer to `offset`, and passes it by an estimate of the answer's delay.
    pub fn estimate_offset(&self, (lowest, highest): (Time, Time), offset: Time) -> Time {
        let delay = highest.saturating_sub(lowest).min(self.timing.delay_bound_ns) / 2;
        offset.clamp(lowest + delay, highest - delay)
    }

    /// Returns true if `message`, which arrived by `now`, answers a request of this process that is newer than the last.
    pub fn store_message(&mut self, replica: usize, message: &ClockMessage, now: Time) -> bool {
        if message.token == 0 {
            self.schedule_request(replica, now);
            return false;
        }
        let stored = self.peers[replica].answer;
        let is_same_timeline = stored.is_some_and(|answer| answer.timeline_id == message.timeline_id);
        let (peer, sent_at) = (&mut self.peers[replica], message.token - self.token_base);
        let age_max = self.timing.get_tick(UNANSWERED_REQUEST_COUNT_MAX * CLOCK_REQUEST_PERIODS);
        let sent_at_min = stored.map_or(self.started_at, |answer| answer.sent_at + 1).max(now - age_max);
        // So a faulty replica causes at most 2 evaluations per request.
        let is_awaited = peer.unanswered_count > 0 || sent_at == peer.requested_at;
        if !is_awaited || !(sent_at_min..=peer.requested_at).contains(&sent_at) || message.time > ANSWER_TIME_MAX {
            return false;
        }
        let ClockMessage { time, shift, timeline_id, is_tentative, is_resumed, is_unverified, .. } = *message;
        let mut answer = Answer {
            lowest: time - now,
            highest: time - sent_at,
            is_tentative,
            is_resumed,
            is_verified: !is_tentative && !is_unverified,
            has_stored_timeline: message.has_stored_timeline,
            is_blank: message.is_blank,
            has_moved_back: message.has_moved_back,
            timeline_id,
            shift,
            sent_at,
            received_at: now,
        };
        if let Some(stored) = stored.filter(|_| is_same_timeline) {
            // Two free-running clocks drift apart by less than 244 ppm. Bounds that contradict the new ones are outdated.
            let drift = (sent_at - stored.sent_at) / 4096;
            let common = (answer.lowest.max(stored.lowest - drift), answer.highest.min(stored.highest + drift));
            if common.0 <= common.1 {
                (answer.lowest, answer.highest) = common;
            }
        }
        (peer.answer, peer.unanswered_count) = (Some(answer), 0);
        true
    }

    /// Asks `replica` again soon. It can so cause at most 2 requests per period, and only to itself.
    #[cold]
    pub fn schedule_request(&mut self, replica: usize, now: Time) {
        let peer = &mut self.peers[replica];
        (peer.request_at, peer.interval) =
            (peer.request_at.min(now.max(peer.requested_at + self.timing.period_ns / 2)), 1);
        self.request_at = self.request_at.min(peer.request_at);
    }

    pub fn schedule_all_requests(&mut self, now: Time) {
        self.replicas.iter().for_each(|replica| self.schedule_request(replica, now));
    }

    /// Allows for a gain of `slew` by the local clock since the answers. The replicas' clocks may have had the same.
    pub fn widen_answers(&mut self, slew: Time) {
        for answer in self.peers.iter_mut().filter_map(|peer| peer.answer.as_mut()) {
            answer.lowest -= slew.max(0);
            answer.highest -= slew.min(0);
        }
    }

    #[inline]
    pub fn get_request_time(&self) -> Time {
        self.request_at
    }

    #[cold]
    pub fn create_request(&mut self, clock: Clock) -> (ReplicaSet, ClockMessage) {
        let (now, period) = (clock.monotonic, self.timing.get_period(clock.now));
        let recipients: ReplicaSet =
            self.replicas.iter().filter(|&replica| now >= self.peers[replica].request_at).collect();
        for replica in recipients.iter() {
            let peer = &mut self.peers[replica];
            // A replica that has failed may be repaired, so its last answer must not add to the next one's lies.
            peer.answer = peer.answer.filter(|_| peer.unanswered_count < UNANSWERED_REQUEST_COUNT_MAX);
            // In the last Δ of a period no vote is on its way.
            let period_count = 1 + peer.interval - (period + 1 + self.phase).rem_euclid(peer.interval);
            let elapsed = clock.now.rem_euclid(self.timing.period_ns) + self.timing.delay_bound_ns;
            (peer.requested_at, peer.request_at) = (now, now - elapsed + self.timing.get_tick(period_count));
            (peer.interval, peer.unanswered_count) =
                ((2 * peer.interval).min(CLOCK_REQUEST_PERIODS), peer.unanswered_count + 1);
        }
        self.request_at = self.replicas.iter().map(|replica| self.peers[replica].request_at).min().unwrap_or(Time::MAX);
        (recipients, ClockMessage { time: clock.now, token: self.token_base + now, ..ClockMessage::default() })
    }
}
