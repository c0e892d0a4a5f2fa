//! Limits the incidents that a node saves, so that they neither wear out its disk nor displace each other soon.
//!
//! The unit is an incident, not a byte, so that all nodes reach the limit together and an incident has the records of all.

use super::Severity;
use std::time::Duration;

const DAY: Duration = Duration::from_secs(86_400);

/// A token bucket that holds half of a day's incidents.
pub struct IncidentLimit {
    daily_count: f64,
    remaining_count: f64,
    /// Any monotonic time.
    refilled_at: Duration,
}

impl IncidentLimit {
    pub fn new(daily_count: u32) -> Self {
        Self {
            daily_count: daily_count.into(),
            remaining_count: f64::from(daily_count) / 2.0,
            refilled_at: Duration::ZERO,
        }
    }

    /// Takes `count` incidents, which can be a fraction, if the limit allows. Minor ones leave half of the bucket to the
    /// others. A node overdraws by an eighth for a peer, whose bucket may be slightly fuller.
    pub fn take_incidents(&mut self, count: f64, severity: Severity, is_from_peer: bool, now: Duration) -> bool {
        let (capacity, elapsed) = (self.daily_count / 2.0, now - std::mem::replace(&mut self.refilled_at, now));
        self.remaining_count = capacity.min(self.remaining_count + self.daily_count * elapsed.div_duration_f64(DAY));
        let reserved_count = match severity {
            Severity::Minor => capacity / 2.0,
            Severity::Major => 0.0,
            Severity::Request => return true,
        };
        let overdraft_count = if is_from_peer { capacity / 8.0 } else { 0.0 };
        let is_allowed = self.remaining_count + overdraft_count - count >= reserved_count;
        self.remaining_count -= if is_allowed { count } else { 0.0 };
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_incidents(limit: &mut IncidentLimit, severity: Severity, is_from_peer: bool, hours: [u64; 2]) -> usize {
        let times = (hours[0] * 3600..hours[1] * 3600).map(Duration::from_secs);
        times.filter(|&now| limit.take_incidents(1.0, severity, is_from_peer, now)).count()
    }

    #[test]
    fn endless_minor_incidents_stay_within_the_limit_and_leave_room_for_major_ones() {
        let limit = &mut IncidentLimit::new(32);
        assert_eq!(count_incidents(limit, Severity::Minor, true, [0, 24]), 8 + 2 + 31);
        assert_eq!(count_incidents(limit, Severity::Minor, true, [24, 48]), 32);
        assert_eq!(count_incidents(limit, Severity::Major, false, [48, 49]), 6 + 2);
        assert!(!limit.take_incidents(1.0, Severity::Major, false, Duration::from_secs(49 * 3600)));
        assert!(limit.take_incidents(1.0, Severity::Request, false, Duration::from_secs(49 * 3600)));
    }
}
