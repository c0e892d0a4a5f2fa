//! Counts an actuator node's applications and misses, in total and over the last seconds.

use quorumloop_client::report::{Deadlines, LATENCY_BUCKET_COUNT, RECENT_DURATION_S};
use quorumloop_wire::{LoopId, Time};
use std::collections::BTreeMap;

#[derive(Clone, Copy, Default)]
struct Second {
    index: i64,
    applied_count: u64,
    missed_count: u64,
    recurring_miss_count: u64,
    latency_max: Option<Time>,
}

#[derive(Default)]
pub struct DeadlineCounter {
    totals: Deadlines,
    seconds: [Second; RECENT_DURATION_S],
    /// By loop: the monotonic times of the first and the last application that ended one of its recent interruptions.
    resumption_times: BTreeMap<LoopId, (Time, Time)>,
    /// The monotonic time of the process's start, if that was part of a restart loop.
    pub looping_start_time: Option<Time>,
}

/// Of `period_count` periods that end at `monotonic`, returns a time in each recent second and that second's share.
fn divide_into_seconds(period_count: u64, period_ns: Time, monotonic: Time) -> impl Iterator<Item = (Time, u64)> {
    let start_times = (0..=monotonic / 1_000_000_000).rev().take(RECENT_DURATION_S).map(|index| index * 1_000_000_000);
    start_times.scan(0, move |later_count, start_time| {
        let count = period_count.min(((monotonic - start_time) / period_ns + 1) as u64);
        (*later_count < period_count).then(|| (start_time, count - std::mem::replace(later_count, count)))
    })
}

fn is_recent(time: Time, monotonic: Time) -> bool {
    monotonic - time < RECENT_DURATION_S as Time * 1_000_000_000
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
        second.applied_count += 1;
        second.latency_max = second.latency_max.max(Some(latency));
    }

    pub fn note_resumption(&mut self, loop_id: LoopId, monotonic: Time) {
        let times = self.resumption_times.entry(loop_id).or_insert((monotonic, monotonic));
        *times = (if is_recent(times.1, monotonic) { times.0 } else { monotonic }, monotonic);
    }

    /// Counts `period_count` consecutive misses of one loop, of which the last was at `monotonic`.
    pub fn count_misses(&mut self, loop_id: LoopId, period_count: u64, period_ns: Time, monotonic: Time) {
        // A pair counts the misses of an interruption after the resumption that ends it.
        let follows_resumption =
            |&(first_at, last_at): &(Time, Time)| first_at < monotonic && is_recent(last_at, monotonic);
        let is_recurring = self.resumption_times.get(&loop_id).is_some_and(follows_resumption);
        self.totals.missed_count += period_count;
        // The misses of a pair of actuator nodes are counted later, when a newer second may have taken an entry.
        let newest_index = self.seconds.iter().map(|second| second.index).fold(0, i64::max);
        let is_stored = |&(time, _): &(Time, u64)| newest_index - time / 1_000_000_000 < RECENT_DURATION_S as i64;
        for (time, count) in divide_into_seconds(period_count, period_ns, monotonic).filter(is_stored) {
            let second = self.open_second(time);
            second.missed_count += count;
            second.recurring_miss_count += if is_recurring { count } else { 0 };
        }
    }

    /// Counts the `period_count` periods before `monotonic` as misses of `loop_count` loops.
    pub fn count_downtime(&mut self, loop_count: u64, period_count: u64, period_ns: Time, monotonic: Time) {
        self.totals.missed_count += period_count.saturating_mul(loop_count);
        for (time, count) in divide_into_seconds(period_count, period_ns, monotonic) {
            self.open_second(time).missed_count += count * loop_count;
        }
    }

    pub fn summarize_deadlines(&self, period_ns: Time, monotonic: Time) -> Deadlines {
        let recent =
            self.seconds.iter().filter(|second| monotonic / 1_000_000_000 - second.index < RECENT_DURATION_S as i64);
        let period_count: u64 = recent.clone().map(|second| second.applied_count + second.missed_count).sum();
        let recurring_miss_count: u64 = recent.clone().map(|second| second.recurring_miss_count).sum();
        Deadlines {
            is_restart_loop: self.looping_start_time.is_some_and(|time| is_recent(time, monotonic)),
            recurring_miss_ppm: recurring_miss_count.saturating_mul(1_000_000) / period_count.max(1),
            recent_missed_count: recent.clone().map(|second| second.missed_count).sum(),
            recent_margin_us: recent
                .filter_map(|second| second.latency_max)
                .max()
                .map(|latency| (period_ns - latency) / 1000),
            ..self.totals.clone()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn misses_that_are_counted_after_their_resumption_recur_only_from_the_second_interruption_on() {
        let (mut counter, period_ns) = (DeadlineCounter::default(), 50_000_000);
        let shares = [100, 102].map(|time_s: Time| {
            counter.note_resumption(0, time_s * 1_000_000_000);
            counter.count_misses(0, 4, period_ns, time_s * 1_000_000_000);
            counter.summarize_deadlines(period_ns, time_s * 1_000_000_000).recurring_miss_ppm
        });
        assert_eq!(shares, [0, 500_000]);
    }

    #[test]
    fn the_recent_misses_of_an_outage_or_a_downtime_are_those_of_the_last_10_s() {
        let (period_ns, end_time) = (50_000_000, 100_990_000_000);
        let (mut outage, mut downtime) = (DeadlineCounter::default(), DeadlineCounter::default());
        outage.count_misses(0, 301, period_ns, end_time);
        downtime.count_downtime(1, 301, period_ns, end_time);
        for counter in [outage, downtime] {
            let summaries =
                [0, 5, 10].map(|age_s| counter.summarize_deadlines(period_ns, end_time + age_s * 1_000_000_000));
            let counts = summaries.map(|summary| (summary.missed_count, summary.recent_missed_count));
            assert_eq!(counts, [(301, 200), (301, 100), (301, 0)]);
        }
    }
}
