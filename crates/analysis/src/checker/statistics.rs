//! The figures of a report. Merging is commutative, so they do not depend on how shards are spread over threads.

use super::coverage::Coverage;
use super::probe::Probe;
use crate::html::TimeSeries;
use crate::manifest::Setup;
use crate::report::{
    Alarms, Attribution, ChangeReport, Discontinuity, EXAMPLE_COUNT_MAX, HostStalls, Latency, MissCause, MissedPeriod,
    Quantiles, Report, SlowPeriod, Stage, TimedLoad, Violation, get_miss_interval_ms,
};
use hdrhistogram::Histogram;
use quorumloop_engine::DropReason;
use quorumloop_scenario::{Revision, Scenario};
use quorumloop_wire::{LoopId, NodeId, Period, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// Counts so far. Periods without an actuator record, and violations of deadlines, are counted only later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub applied_count: u64,
    pub missed_count: u64,
    pub violation_count: u64,
}

const MISSED_PERIOD_COUNT_MAX: usize = 2000;
const TIMED_PERIOD_COUNT_MAX: usize = 1 << 15;

/// In microseconds.
pub struct Durations {
    histogram: Histogram<u64>,
    /// The last value and how often it has repeated, not yet in `histogram`. The loops of a block share their times.
    run: (u64, u64),
}

impl Default for Durations {
    fn default() -> Self {
        Self { histogram: Histogram::new(3).expect("3 significant digits are supported"), run: (0, 0) }
    }
}

impl Durations {
    #[inline]
    pub fn add_samples(&mut self, duration: Time, count: u64) {
        let duration_us = duration.clamp(0, 1 << 50) as u64 / 1000;
        if duration_us != self.run.0 {
            self.flush_run();
        }
        self.run = (duration_us, self.run.1 + count);
    }

    fn flush_run(&mut self) {
        if let (duration_us, count @ 1..) = std::mem::take(&mut self.run) {
            self.histogram.record_n(duration_us, count).expect("the histogram resizes itself");
        }
    }

    fn merge_latencies(&mut self, mut other: Self) {
        other.flush_run();
        self.histogram.add(other.histogram).expect("the histogram resizes itself");
    }

    fn get_latency(&self) -> Latency {
        let [p50, p99, p999, p9999] =
            [0.5, 0.99, 0.999, 0.9999].map(|quantile| self.histogram.value_at_quantile(quantile));
        Latency { p50, p99, p999, p9999, max: self.histogram.max() }
    }

    fn get_quantiles(&self) -> Quantiles {
        let [p50, p90, p99] = [0.5, 0.9, 0.99].map(|quantile| self.histogram.value_at_quantile(quantile));
        Quantiles { p50, p90, p99, max: self.histogram.max() }
    }

    fn get_buckets(&self, width_us: u64) -> BTreeMap<u64, u64> {
        let mut buckets = BTreeMap::new();
        let values = self.histogram.iter_recorded();
        add_counts(
            &mut buckets,
            values.map(|value| (value.value_iterated_to() / width_us * width_us, value.count_at_value())),
        );
        buckets
    }
}

/// The periods of violations and discontinuities are absolute; the others count from time 0.
#[derive(Default)]
pub struct Statistics {
    pub progress: Progress,
    pub probe: Probe,
    pub time_series: Option<TimeSeries>,
    pub latency: Durations,
    pub stage_latencies: [Durations; Stage::ALL.len()],
    /// From the tick, for each stage before the application.
    pub stage_end_times: [Durations; Stage::Application as usize],
    /// By period: the latency of its last application, or 0.
    period_latencies: Vec<Time>,
    pub applied_count: u64,
    pub unrecorded_count: u64,
    /// The loop periods whose numbers an earlier timeline had used.
    pub reused_period_count: u64,
    /// The loop periods before a new loop's first setpoint and after a removal, and those of them with healthy sensors.
    pub uncounted_count: u64,
    pub healthy_uncounted_count: u64,
    /// By generation: how many of its new loops have had a setpoint, and the absolute period of the last first one.
    starts: BTreeMap<u32, (usize, Period)>,
    pub early_applied_count: u64,
    pub consecutive_miss_max: u64,
    pub miss_causes: BTreeMap<MissCause, u64>,
    pub miss_attribution: BTreeMap<(Stage, NodeId), u64>,
    missed_periods: BTreeMap<Period, u64>,
    miss_histogram_ms: BTreeMap<i64, u64>,
    pub late_count: u64,
    pub stale_input_count: u64,
    pub healthy_stale_input_count: u64,
    pub healthy_loop_count: u64,
    pub rejoin_periods_max: i64,
    pub slow_rejoin_count: u64,
    pub candidate_count_max: u64,
    pub decision_count: u64,
    pub eager_hit_count: u64,
    recovery_ballot_count: u64,
    recovery_ballot_periods: BTreeSet<Period>,
    epoch_change_count: u64,
    discontinuities: Vec<Discontinuity>,
    pub self_repair_count: u64,
    pub repeat_count: u64,
    pub inconclusive_count: u64,
    pub host_stalls: HostStalls,
    pub drop_counts: BTreeMap<DropReason, u64>,
    pub stalled_loops: BTreeSet<LoopId>,
    pub violation_count: u64,
    pub violations: Vec<Violation>,
    pub unverified_count: u64,
}

fn add_counts<Key: Ord>(counts: &mut BTreeMap<Key, u64>, others: impl IntoIterator<Item = (Key, u64)>) {
    others.into_iter().for_each(|(key, count)| *counts.entry(key).or_default() += count);
}

/// Adds `others` to `examples`, and keeps the earliest.
pub fn add_examples<T: Ord>(examples: &mut Vec<T>, others: impl IntoIterator<Item = T>) {
    examples.extend(others);
    examples.sort_unstable();
    examples.truncate(EXAMPLE_COUNT_MAX);
}

fn divide_counts(count: u64, total: u64) -> f64 {
    if total == 0 { 0.0 } else { count as f64 / total as f64 }
}

impl Statistics {
    pub fn new(time_series: Option<TimeSeries>) -> Self {
        Self { time_series, ..Self::default() }
    }

    /// `periods` are absolute.
    pub fn count_unrecorded_periods(&mut self, periods: Range<Period>, loop_count: u64) {
        self.unrecorded_count += (periods.end - periods.start) as u64 * loop_count;
        self.time_series.iter_mut().for_each(|series| series.count_unrecorded_periods(periods.clone(), loop_count));
    }

    #[inline]
    pub fn note_period_latency(&mut self, period: Period, latency: Time) {
        let index = period as usize;
        if index < TIMED_PERIOD_COUNT_MAX {
            if index >= self.period_latencies.len() {
                self.period_latencies.resize(index + 1, 0);
            }
            self.period_latencies[index] = self.period_latencies[index].max(latency);
        }
    }

    fn list_slowest_periods(&self) -> Vec<SlowPeriod> {
        let periods = (0..).zip(&self.period_latencies).filter(|&(_, &latency)| latency > 0);
        let mut periods =
            Vec::from_iter(periods.map(|(period, &latency)| SlowPeriod { period, latency_us: latency as u64 / 1000 }));
        periods.sort_by_key(|slow| std::cmp::Reverse(slow.latency_us));
        periods.truncate(periods.len().div_ceil(100));
        periods
    }

    pub fn count_missed_period(&mut self, period: Period, scenario: &Scenario, loop_count: u64) {
        self.time_series.iter_mut().for_each(|series| series.count_missed_period(period, loop_count));
        add_counts(&mut self.missed_periods, [(period, loop_count)]);
        if self.missed_periods.len() > MISSED_PERIOD_COUNT_MAX {
            self.missed_periods.pop_last();
        }
        let (time_ms, interval_ms) = (scenario.timing.get_tick(period) / 1_000_000, get_miss_interval_ms(scenario));
        add_counts(&mut self.miss_histogram_ms, [(time_ms / interval_ms * interval_ms, loop_count)]);
    }

    pub fn count_recovery_ballots(&mut self, period: Period, slot_count: u64) {
        self.recovery_ballot_count += slot_count;
        if self.recovery_ballot_periods.insert(period) && self.recovery_ballot_periods.len() > MISSED_PERIOD_COUNT_MAX {
            self.recovery_ballot_periods.pop_last();
        }
    }

    pub fn count_epoch_change(&mut self, discontinuity: Discontinuity) {
        self.epoch_change_count += 1;
        add_examples(&mut self.discontinuities, [discontinuity]);
    }

    pub fn note_start(&mut self, generation: u32, period: Period) {
        self.add_starts(generation, (1, period));
    }

    fn add_starts(&mut self, generation: u32, (loop_count, period): (usize, Period)) {
        let starts = self.starts.entry(generation).or_default();
        *starts = (starts.0 + loop_count, starts.1.max(period));
    }

    fn list_changes(&self, setup: &Setup, coverage: &Coverage) -> Vec<ChangeReport> {
        let first_period = coverage.scheduled_periods.start;
        let create_report = |revision: &Revision| {
            let times = coverage.arrival_times.get(&revision.generation).into_iter().flatten();
            let arrivals = times
                .map(|(&node, &at)| (setup.get_node_name(node), setup.scenario.timing.get_period(at) - first_period));
            let starts = self.starts.get(&revision.generation).filter(|starts| starts.0 == revision.added_loops.len());
            let start_period = starts.map(|&(_, period)| period - first_period);
            ChangeReport { revision: revision.clone(), arrival_periods: arrivals.collect(), start_period }
        };
        setup.get_revisions().map(create_report).collect()
    }

    pub fn merge_statistics(mut self, other: Self) -> Self {
        self.time_series.iter_mut().zip(other.time_series).for_each(|(sum, part)| sum.merge_series(part));
        self.latency.merge_latencies(other.latency);
        self.stage_latencies.iter_mut().zip(other.stage_latencies).for_each(|(sum, part)| sum.merge_latencies(part));
        self.stage_end_times.iter_mut().zip(other.stage_end_times).for_each(|(sum, part)| sum.merge_latencies(part));
        (0..).zip(other.period_latencies).for_each(|(period, latency)| self.note_period_latency(period, latency));
        self.applied_count += other.applied_count;
        self.unrecorded_count += other.unrecorded_count;
        self.reused_period_count += other.reused_period_count;
        self.uncounted_count += other.uncounted_count;
        self.healthy_uncounted_count += other.healthy_uncounted_count;
        other.starts.into_iter().for_each(|(generation, starts)| self.add_starts(generation, starts));
        self.early_applied_count += other.early_applied_count;
        self.consecutive_miss_max = self.consecutive_miss_max.max(other.consecutive_miss_max);
        add_counts(&mut self.miss_causes, other.miss_causes);
        add_counts(&mut self.miss_attribution, other.miss_attribution);
        add_counts(&mut self.missed_periods, other.missed_periods);
        add_counts(&mut self.miss_histogram_ms, other.miss_histogram_ms);
        self.late_count += other.late_count;
        self.slow_rejoin_count += other.slow_rejoin_count;
        self.stale_input_count += other.stale_input_count;
        self.healthy_stale_input_count += other.healthy_stale_input_count;
        self.healthy_loop_count += other.healthy_loop_count;
        self.rejoin_periods_max = self.rejoin_periods_max.max(other.rejoin_periods_max);
        self.candidate_count_max = self.candidate_count_max.max(other.candidate_count_max);
        self.decision_count += other.decision_count;
        self.eager_hit_count += other.eager_hit_count;
        self.recovery_ballot_count += other.recovery_ballot_count;
        self.recovery_ballot_periods.extend(other.recovery_ballot_periods);
        self.epoch_change_count += other.epoch_change_count;
        add_examples(&mut self.discontinuities, other.discontinuities);
        self.self_repair_count += other.self_repair_count;
        self.repeat_count += other.repeat_count;
        self.inconclusive_count += other.inconclusive_count;
        self.host_stalls.add_stalls(other.host_stalls);
        add_counts(&mut self.drop_counts, other.drop_counts);
        self.stalled_loops.extend(other.stalled_loops);
        self.violation_count += other.violation_count;
        add_examples(&mut self.violations, other.violations);
        self.unverified_count += other.unverified_count;
        self
    }

    pub fn create_report(mut self, setup: &Setup, coverage: &Coverage) -> Report {
        self.stage_latencies.iter_mut().chain([&mut self.latency]).for_each(Durations::flush_run);
        self.stage_end_times.iter_mut().for_each(Durations::flush_run);
        let end_times = self.stage_end_times.iter().chain([&self.latency]).map(Durations::get_quantiles);
        let (stage_end_us, slowest_periods) =
            (Stage::ALL.into_iter().zip(end_times).collect(), self.list_slowest_periods());
        let (periods, usage) = (coverage.get_checked_periods(), coverage.usage.unwrap_or_default());
        let (loop_count, period_count) = (setup.scenario.loop_count, periods.end - periods.start);
        let loop_period_count =
            loop_count as u64 * period_count as u64 + self.reused_period_count - self.uncounted_count;
        coverage.core_stalls.values().for_each(|&stalls| self.host_stalls.add_stalls(stalls));
        let changes = self.list_changes(setup, coverage);
        let missed_count = self.miss_causes.values().sum();
        self.violations.iter_mut().for_each(|violation| violation.period -= periods.start);
        self.discontinuities.iter_mut().for_each(|discontinuity| discontinuity.period -= periods.start);
        let attribution = self.miss_attribution.into_iter();
        let missed_periods = self.missed_periods.into_iter().take(MISSED_PERIOD_COUNT_MAX);
        let healthy_loop_period_count = self.healthy_loop_count * period_count as u64 - self.healthy_uncounted_count;
        let report = Report {
            loop_count: setup.cluster.get_loop_count() as usize,
            sensor_delay_us: setup.scenario.timing.sensor_delay_ns as f64 / 1e3,
            period_count,
            loop_period_count,
            applied_count: self.applied_count,
            unrecorded_count: self.unrecorded_count,
            early_applied_count: self.early_applied_count,
            missed_count,
            missed_ppm: divide_counts(missed_count * 1_000_000, loop_period_count),
            consecutive_miss_max: self.consecutive_miss_max,
            miss_causes: self.miss_causes,
            late_count: self.late_count,
            timed_load: None,
            changes,
            stale_input_count: self.stale_input_count,
            stale_ppm: divide_counts(self.stale_input_count * 1_000_000, loop_period_count),
            healthy_stale_input_count: self.healthy_stale_input_count,
            healthy_stale_ppm: divide_counts(self.healthy_stale_input_count * 1_000_000, healthy_loop_period_count),
            latency_us: self.latency.get_latency(),
            stage_latency_us: Stage::ALL
                .map(|stage| (stage, self.stage_latencies[stage as usize].get_latency()))
                .into(),
            stage_end_us,
            slowest_periods,
            rejoin_periods_max: self.rejoin_periods_max,
            slow_rejoin_count: self.slow_rejoin_count,
            candidate_count_max: self.candidate_count_max,
            eager_hit_ratio: divide_counts(self.eager_hit_count, self.decision_count),
            recovery_ballot_count: self.recovery_ballot_count,
            recovery_ballot_periods: Vec::from_iter(
                self.recovery_ballot_periods.iter().take(MISSED_PERIOD_COUNT_MAX).map(|period| period - periods.start),
            ),
            epoch_change_count: self.epoch_change_count,
            discontinuities: self.discontinuities,
            self_repair_count: self.self_repair_count,
            repeat_count: self.repeat_count,
            inconclusive_count: self.inconclusive_count,
            host_stalls: self.host_stalls,
            dropped: self.drop_counts.into_iter().map(|(reason, count)| (reason.get_name().into(), count)).collect(),
            alarms: Alarms {
                stalled_loops: self.stalled_loops.into_iter().collect(),
                disk: coverage.disk_alarm_nodes.iter().map(|&node| setup.get_node_name(node)).collect(),
            },
            cpu_core_count: usage.cpu_core_count,
            memory_mib_max: usage.memory_mib_max,
            memory_growth_mib_max: usage.memory_growth_mib_max,
            violation_count: self.violation_count,
            violations: self.violations,
            faulty_replica: None,
            damaged_segments: setup
                .manifest
                .deployment
                .iter()
                .flat_map(|deployment| deployment.damaged_segments.clone())
                .collect(),
            unverified_count: self.unverified_count,
            lost_block_count: coverage.lost_block_count,
            is_complete: coverage.is_complete(),
            is_recording_over_budget: false,
            is_recording_truncated: false,
            miss_attribution: attribution
                .map(|((stage, node), missed_count)| Attribution {
                    stage,
                    node: setup.get_node_name(node),
                    missed_count,
                })
                .collect(),
            missed_periods: missed_periods.map(|(period, loop_count)| MissedPeriod { period, loop_count }).collect(),
            miss_histogram_ms: self.miss_histogram_ms,
            latency_histogram_us: self.latency.get_buckets(setup.scenario.timing.period_ns as u64 / 100_000),
        };
        Report { timed_load: TimedLoad::measure_misses(&setup.scenario, &report), ..report }
    }
}
