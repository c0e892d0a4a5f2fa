//! The start of a command that names none, which all sites of a fleet share.

use super::{Member, UNREACHABLE_TIMEOUT};
use crate::dispatch::compute_lead_time;
use parking_lot::{Condvar, Mutex};
use quorumloop_node::read_system_clock;
use quorumloop_wire::Time;
use std::collections::BTreeSet;
use std::time::Duration;

/// A site needs a read of its state and a submission. Each takes about as long as its probe.
const REQUEST_COUNT: u32 = 2;
/// A whole second is the tick of most periods.
const START_STEP: u64 = 1_000_000_000;

/// Selects a time by which each site that has answered can have the command, once all have answered or failed to.
pub struct CommonStart {
    state: Mutex<State>,
    is_complete: Condvar,
    issued_at: Time,
}

struct State {
    awaited_names: BTreeSet<String>,
    /// Of the slowest site, until the first period in which it can start the command.
    delivery_time_max: Duration,
    /// A site has answered its first probe.
    has_first_answer: bool,
    start: Option<Time>,
}

impl CommonStart {
    pub fn new(members: &[Member]) -> Self {
        let awaited_names = members.iter().map(|member| member.name.clone()).collect();
        let state = State { awaited_names, delivery_time_max: Duration::ZERO, has_first_answer: false, start: None };
        Self { state: state.into(), is_complete: Condvar::new(), issued_at: read_system_clock().now }
    }

    /// Ends the wait for `member`.
    pub fn release_member(&self, member: &Member) {
        let mut state = self.state.lock();
        if state.awaited_names.remove(&member.name) && state.awaited_names.is_empty() {
            self.is_complete.notify_all();
        }
    }

    /// Returns the same time to every caller. It is `delay` after the slowest site can start the command. If every site
    /// has needed a retry, `delay` counts from the issue, so that the command does not start after ones that were issued later.
    pub fn wait_for_start(&self, member: &Member, probe_duration: Duration, period: Duration, delay: Duration) -> Time {
        {
            let (mut state, delivery_time) =
                (self.state.lock(), REQUEST_COUNT * probe_duration + compute_lead_time(period));
            state.delivery_time_max = state.delivery_time_max.max(delivery_time);
            state.has_first_answer |= state.awaited_names.contains(&member.name);
        }
        self.release_member(member);
        let mut state = self.state.lock();
        self.is_complete.wait_while_for(&mut state, |state| !state.awaited_names.is_empty(), 2 * UNREACHABLE_TIMEOUT);
        let now = read_system_clock().now;
        let time = match state.has_first_answer {
            true => {
                (now as u64 + (delay + state.delivery_time_max).as_nanos() as u64).next_multiple_of(START_STEP) as Time
            }
            false => self.issued_at + delay.as_nanos() as Time,
        };
        *state.start.get_or_insert(time)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_delay_counts_from_the_issue_if_no_site_has_answered_at_first() {
        let members = [Member { name: "north".into(), path: "north".into() }];
        let start = CommonStart { issued_at: 0, ..CommonStart::new(&members) };
        start.release_member(&members[0]);
        let time = start.wait_for_start(&members[0], Duration::ZERO, Duration::from_millis(2), Duration::from_secs(60));
        assert_eq!(time, 60_000_000_000);
    }

    #[test]
    fn the_delay_is_left_after_the_periods_that_the_site_with_the_longest_period_needs() {
        let members = ["fast", "slow"].map(|name| Member { name: name.into(), path: name.into() });
        let (start, delay, now) = (&CommonStart::new(&members), Duration::from_millis(1500), read_system_clock().now);
        let wait_for_start = |index: usize, period_ms| {
            start.wait_for_start(&members[index], Duration::ZERO, Duration::from_millis(period_ms), delay)
        };
        let times = std::thread::scope(|scope| {
            let thread = scope.spawn(|| wait_for_start(0, 2));
            [wait_for_start(1, 1000), thread.join().unwrap()]
        });
        assert!(times[0] == times[1] && times[0] - now >= 6_500_000_000, "times={times:?}, now={now}");
    }
}
