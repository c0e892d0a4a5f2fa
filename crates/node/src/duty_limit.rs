//! Keeps a real-time thread below the kernel's throttling limit.
//!
//! A worker serves a flood whenever it is idle, so a faulty peer could keep it running. The kernel would then stop it for
//! 50 ms in every second. Many short pauses cost no deadline.

use quorumloop_engine::Host;
use quorumloop_wire::Time;
use std::time::Duration;

/// Running time per unit of sleep. The kernel's default allows 19.
const RUN_TO_SLEEP_RATIO: Time = 9;
/// Shorter pauses would consist mostly of the context switches.
const PAUSE_DURATION: Time = 20_000;

/// Times are monotonic.
pub struct DutyLimit {
    /// The thread may run until this time without a pause.
    run_until: Time,
    /// The most running time that sleeping can earn.
    credit_max: Time,
}

impl DutyLimit {
    pub fn new(period_ns: Time, now: Time) -> Self {
        Self { run_until: now + period_ns, credit_max: period_ns }
    }

    pub fn note_sleep(&mut self, started_at: Time, now: Time) {
        let earned = (now - started_at) * (1 + RUN_TO_SLEEP_RATIO);
        self.run_until = (self.run_until + earned).clamp(now - self.credit_max, now + self.credit_max);
    }

    pub fn pause_if_due(&mut self, host: &mut impl Host) {
        let now = host.read_clock().monotonic;
        if now > self.run_until {
            std::thread::sleep(Duration::from_nanos(PAUSE_DURATION as u64));
            self.note_sleep(now, host.read_clock().monotonic);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_that_runs_for_over_nine_tenths_of_the_time_is_paused() {
        for (run_duration, is_paused) in [(800, false), (900, false), (910, true), (1000, true)] {
            let mut limit = DutyLimit::new(1000, 0);
            let mut is_overdue = |period: Time| {
                let is_overdue = period * 1000 + run_duration > limit.run_until;
                limit.note_sleep(period * 1000 + run_duration, (period + 1) * 1000);
                is_overdue
            };
            assert_eq!((0..100).any(&mut is_overdue), is_paused, "run_duration={run_duration}");
        }
    }
}
