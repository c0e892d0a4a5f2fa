//! Counts an actuator node's applications and misses, in total and over the last seconds.

use crate::report::{Deadlines, LATENCY_BUCKET_COUNT};
use quorumloop_wire::Time;

/// The number of seconds that the recent figures cover.
pub const RECENT_DURATION_S: usize = 10;

#[derive(Clone, Copy, Default)]
struct Second {
    index: i64,
    missed_count: u64,
    latency_max: Option<Time>,
}

#[derive(Default)]
pub struct DeadlineCounter {
    totals: Deadlines,
    seconds: [Second; RECENT_DURATION_S],
}

impl DeadlineCounter {
    fn open_second(&mut self, monotonic: Time) -> &mut Second {
        let index = monotonic / 1_000_000_000;
        let second = &mut self.seconds[index as usize % RECENT_DURATION_S];
        if second.index != index {
            *second = Second { index, ..Second::default() };
        }
        second
    }

    pub fn count_application(&mut self, latency: Time, period_ns: Time, monotonic: Time) {
        let latency = latency.clamp(0, period_ns - 1);
        self.totals.applied_count += 1;
        self.totals.latency_sum_s += latency as f64 / 1e9;
        self.totals.latency_counts[(latency * LATENCY_BUCKET_COUNT as Time / period_ns) as usize] += 1;
        let second = self.open_second(monotonic);
        second.latency_max = second.latency_max.max(Some(latency));
    }

    pub fn count_misses(&mut self, count: u64, monotonic: Time) {
        self.totals.missed_count += count;
        self.open_second(monotonic).missed_count += count;
    }

    pub fn summarize_deadlines(&self, period_ns: Time, monotonic: Time) -> Deadlines {
        let recent =
            self.seconds.iter().filter(|second| monotonic / 1_000_000_000 - second.index < RECENT_DURATION_S as i64);
        Deadlines {
            recent_missed_count: recent.clone().map(|second| second.missed_count).sum(),
            recent_margin_us: recent
                .filter_map(|second| second.latency_max)
                .max()
                .map(|latency| (period_ns - latency) / 1000),
            ..self.totals.clone()
        }
    }
}
