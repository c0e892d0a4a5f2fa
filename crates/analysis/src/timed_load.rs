//! The misses during and after a scenario's timed load, which show whether the loops recover from an overload.

use crate::report::{Report, TimedLoad, get_miss_interval_ms};
use quorumloop_scenario::Scenario;
use quorumloop_wire::Period;
use std::fmt;

impl TimedLoad {
    /// Returns `None` if no load ends within the checked periods.
    pub fn measure_misses(scenario: &Scenario, report: &Report) -> Option<Self> {
        let timing = scenario.timing;
        let intervals = scenario.loads.iter().map(|load| &load.interval);
        let intervals = intervals.filter(|interval| interval.end < timing.get_tick(report.period_count));
        let start = timing.get_period(intervals.clone().map(|interval| interval.start).min()?.max(0));
        let end = timing.get_period(intervals.map(|interval| interval.end).max()? - 1) + 1;
        let misses = list_misses(scenario, report);
        let count_misses_from = |first| misses.iter().filter(|miss| miss.0 >= first).map(|miss| miss.1).sum::<u64>();
        Some(Self {
            loop_period_count: (end - start) as u64 * report.loop_count as u64,
            missed_count: count_misses_from(start) - count_misses_from(end),
            later_missed_count: count_misses_from(end),
            resumption_periods: find_period_without_miss(report, end).map(|period| period - end),
            recovery_periods: misses.last().map_or(0, |(period, _)| (period + 1 - end).max(0)),
        })
    }
}

fn find_period_without_miss(report: &Report, first_period: Period) -> Option<Period> {
    let listed = &report.missed_periods;
    let is_list_complete = listed.iter().map(|missed| missed.loop_count).sum::<u64>() == report.missed_count;
    let known_until = if is_list_complete { report.period_count } else { listed.last()?.period };
    (first_period..known_until).find(|period| listed.binary_search_by_key(period, |missed| missed.period).is_err())
}

/// Returns periods with their miss counts, in order. A report lists only the first missed periods, so each further miss
/// is assigned to the last period of its histogram interval.
fn list_misses(scenario: &Scenario, report: &Report) -> Vec<(Period, u64)> {
    let mut misses: Vec<_> = report.missed_periods.iter().map(|missed| (missed.period, missed.loop_count)).collect();
    let mut listed_count: u64 = misses.iter().map(|miss| miss.1).sum();
    for (start_ms, &count) in &report.miss_histogram_ms {
        if count > listed_count {
            let last_period = scenario.timing.get_period((start_ms + get_miss_interval_ms(scenario)) * 1_000_000 - 1);
            misses.push((last_period.min(report.period_count - 1), count - listed_count));
        }
        listed_count = listed_count.saturating_sub(count);
    }
    misses
}

impl fmt::Display for TimedLoad {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { loop_period_count, missed_count, later_missed_count, resumption_periods, recovery_periods } = self;
        write!(formatter, "{missed_count} of {loop_period_count} missed under it, {later_missed_count} later")?;
        if *later_missed_count > 0 {
            write!(formatter, ", the last {recovery_periods} periods after its end")?;
            if let Some(period_count) = resumption_periods {
                write!(formatter, "; a period without a miss after {period_count}")?;
            }
        }
        Ok(())
    }
}
