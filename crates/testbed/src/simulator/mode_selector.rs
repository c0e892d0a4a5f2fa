//! Chooses between one thread and several by measuring both. The result of a simulation is the same either way, but
//! threads only slow it down if its windows hold little work, or if other programs occupy the cores.

use quorumloop_wire::Period;
use std::time::{Duration, Instant};

/// A measurement covers whole periods, and at least this much real time.
const MEASUREMENT_DURATION: Duration = Duration::from_millis(50);
/// The faster mode runs for this many times as long as the trial of the slower one took.
const TRIAL_INTERVAL_FACTOR: u32 = 16;

pub struct ModeSelector {
    is_parallel: bool,
    /// The start of the current measurement, and its minimum duration.
    started_at: (Instant, Period),
    duration_min: Duration,
    last_period: Period,
    /// During a trial: the periods per second of the other mode.
    rate_to_exceed: Option<f64>,
}

impl ModeSelector {
    pub fn new(now: Instant, period: Period) -> Self {
        Self {
            is_parallel: true,
            started_at: (now, period),
            duration_min: MEASUREMENT_DURATION,
            last_period: period,
            rate_to_exceed: None,
        }
    }

    /// Returns true if a window in `period` should use several threads.
    pub fn select_parallel_mode(&mut self, period: Period, read_clock: impl FnOnce() -> Instant) -> bool {
        if std::mem::replace(&mut self.last_period, period) != period {
            self.update_mode(read_clock(), period);
        }
        self.is_parallel
    }

    fn update_mode(&mut self, now: Instant, period: Period) {
        let duration = now - self.started_at.0;
        if duration < self.duration_min {
            return;
        }
        let rate = (period - self.started_at.1) as f64 / duration.as_secs_f64();
        self.started_at = (now, period);
        if let Some(other_rate) = self.rate_to_exceed.take() {
            self.is_parallel ^= rate < other_rate;
            // A trial can win by chance, so a change of mode is tested again soon.
            self.duration_min = duration * if rate < other_rate { TRIAL_INTERVAL_FACTOR } else { 2 };
        } else {
            (self.is_parallel, self.rate_to_exceed) = (!self.is_parallel, Some(rate));
            self.duration_min = MEASUREMENT_DURATION;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn most_of_the_time_is_spent_in_the_faster_mode() {
        for [serial_ms, parallel_ms] in [[6, 2], [2, 6], [1, 100], [100, 30]] {
            let started_at = Instant::now();
            let (mut selector, mut now) = (ModeSelector::new(started_at, 0), started_at);
            for period in 0..10_000 {
                let is_parallel = selector.select_parallel_mode(period, || now);
                now += Duration::from_millis(if is_parallel { parallel_ms } else { serial_ms });
            }
            let optimum = Duration::from_millis(10_000 * serial_ms.min(parallel_ms));
            assert!(now - started_at < optimum.mul_f64(1.1), "serial_ms={serial_ms}, parallel_ms={parallel_ms}");
        }
    }
}
