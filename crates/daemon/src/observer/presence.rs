//! When a replica has heard an actuator node. That node counted the equipment's misses then, so its returning partner need not.

use quorumloop_wire::Time;
use std::collections::VecDeque;
use std::ops::Range;

/// Earlier intervals are forgotten, so the partner counts them as missed.
const INTERVAL_COUNT_MAX: usize = 64;
/// One of this many replicas is correct.
const WITNESS_COUNT_MIN: i32 = 2;

/// Monotonic times, in order.
#[derive(Clone, Default)]
pub struct Presence(VecDeque<Range<Time>>);

impl Presence {
    /// A silence of up to `timeout` does not end an interval.
    pub fn note_heard(&mut self, now: Time, timeout: Time) {
        match self.0.back_mut().filter(|last| now - last.end <= timeout) {
            Some(last) => last.end = now.max(last.end),
            None => self.0.push_back(now..now),
        }
        self.0.drain(..self.0.len().saturating_sub(INTERVAL_COUNT_MAX));
    }

    pub fn count_resumptions(&self, since: Time) -> usize {
        self.0.iter().skip(1).filter(|interval| interval.start >= since).count()
    }

    pub fn find_start(&self) -> Option<Time> {
        self.0.front().map(|interval| interval.start)
    }

    /// Returns the intervals relative to `now`.
    pub fn list_intervals(&self, now: Time) -> Vec<Range<Time>> {
        self.0.iter().map(|interval| interval.start - now..interval.end - now).collect()
    }
}

/// Returns the times before 0 in which fewer than 2 replicas have heard the node. `claims` has each replica's intervals.
pub fn list_absences<'a>(claims: impl Iterator<Item = &'a Vec<Range<Time>>>) -> Vec<Range<Time>> {
    const EARLIEST: Time = Time::MIN / 4;
    let mut edges = Vec::new();
    for intervals in claims {
        // A faulty replica must not count twice, by intervals that overlap.
        let mut end = EARLIEST;
        for interval in intervals.iter().take(INTERVAL_COUNT_MAX) {
            let start = interval.start.clamp(end, 0);
            end = interval.end.clamp(start, 0);
            edges.extend([(start, 1), (end, -1)]);
        }
    }
    edges.sort_unstable();
    let (mut absences, mut absent_since, mut witness_count) = (Vec::new(), EARLIEST, 0);
    for (time, change) in edges {
        witness_count += change;
        match change {
            1 if witness_count == WITNESS_COUNT_MIN => absences.push(absent_since..time),
            -1 if witness_count == WITNESS_COUNT_MIN - 1 => absent_since = time,
            _ => {}
        }
    }
    absences.push(absent_since..0);
    absences
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_was_present_only_while_two_replicas_heard_it() {
        let mut presence = Presence::default();
        (10..=30).chain(60..=70).for_each(|time| presence.note_heard(time, 5));
        let (correct, liar) = (presence.list_intervals(100), vec![Time::MIN..Time::MAX, -50..-10, -80..-5]);
        assert_eq!(correct, [-90..-70, -40..-30]);
        assert_eq!(list_absences([&correct, &liar].into_iter()), [Time::MIN / 4..-90, -70..-40, -30..0]);
        assert!(list_absences([&liar].into_iter()).into_iter().eq(std::iter::once(Time::MIN / 4..0)));
    }
}
