//! Reduces a run to a bounded number of equal intervals, whose width doubles as the run goes on.

use super::Stops;
use super::conditions::ConditionSpans;
use crate::arbitration::OutputSelector;
use crate::manifest::Setup;
use quorumloop_controller::commands::CommandState;
use quorumloop_engine::{Cluster, Item, Record, Timing};
use quorumloop_wire::{LoopId, NodeId, Period, SOURCE_COUNT_MAX, Sample, Time, decode_floats};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

/// About one per pixel.
const BUCKET_COUNT_MAX: Period = 1024;

/// The extremes and the mean of some values. A chart draws all three, so that no spike is lost.
#[derive(Clone, Copy, Default)]
pub struct Envelope {
    pub min: f64,
    pub max: f64,
    sum: f64,
    pub count: u64,
}

impl Envelope {
    #[inline]
    fn add_value(&mut self, value: f64) {
        if value.is_finite() {
            self.merge_envelope(Self { min: value, max: value, sum: value, count: 1 });
        }
    }

    #[inline]
    pub fn merge_envelope(&mut self, other: Self) {
        if self.count == 0 {
            *self = other;
        } else if other.count > 0 {
            let (min, max) = (self.min.min(other.min), self.max.max(other.max));
            *self = Self { min, max, sum: self.sum + other.sum, count: self.count + other.count };
        }
    }

    pub fn get_mean(self) -> f64 {
        self.sum / self.count as f64
    }
}

#[derive(Clone, Default)]
pub struct Bucket {
    /// Of all loops and actuator nodes.
    pub latency_us: Envelope,
    /// Loop periods that the checker has counted as missed.
    pub missed_count: u64,
    /// Loop periods of which the actuator has no record.
    pub unrecorded_count: u64,
    /// Of the plotted loop: each channel, then each setpoint as applied or held. The last ones may be missing.
    signals: Vec<Envelope>,
    /// Loops that rejoined, by replica node.
    pub rejoin_counts: BTreeMap<NodeId, u64>,
}

impl Bucket {
    pub fn get_signal(&self, index: usize) -> Envelope {
        self.signals.get(index).copied().unwrap_or_default()
    }

    fn open_signal(&mut self, index: usize) -> &mut Envelope {
        self.signals.resize(self.signals.len().max(index + 1), Envelope::default());
        &mut self.signals[index]
    }

    fn merge_bucket(&mut self, other: &Self) {
        self.latency_us.merge_envelope(other.latency_us);
        self.missed_count += other.missed_count;
        self.unrecorded_count += other.unrecorded_count;
        other.signals.iter().enumerate().for_each(|(index, &signal)| self.open_signal(index).merge_envelope(signal));
        other.rejoin_counts.iter().for_each(|(&node, count)| *self.rejoin_counts.entry(node).or_default() += count);
    }
}

pub struct TimeSeries {
    timing: Timing,
    period_count: Period,
    /// Empty until the start.
    periods: Range<Period>,
    pub loop_id: LoopId,
    cluster: Arc<Cluster>,
    outputs: OutputSelector,
    /// By source. A divergent sensor records variants after the true frame of this period.
    sampled_periods: [Period; SOURCE_COUNT_MAX],
    stops: Stops,
    pub(super) conditions: ConditionSpans,
    buckets: Vec<Bucket>,
    /// The base-2 logarithm of the periods in a bucket.
    width_log2: u32,
}

impl TimeSeries {
    pub fn new(setup: &Setup, loop_id: LoopId) -> Self {
        Self {
            timing: setup.scenario.timing,
            period_count: setup.scenario.get_period_count(),
            periods: 0..0,
            loop_id,
            cluster: setup.cluster.clone(),
            outputs: OutputSelector::default(),
            sampled_periods: [0; _],
            stops: Stops::default(),
            conditions: ConditionSpans::default(),
            buckets: Vec::new(),
            width_log2: 0,
        }
    }

    pub fn with_stops(self, stops: Stops) -> Self {
        Self { stops, ..self }
    }

    /// Returns the node and the interval, from time 0, of each stop that overlaps the time until `end_time`.
    pub fn list_stops(&self, end_time: Time) -> Vec<(NodeId, Range<Time>)> {
        let convert_time =
            |time: Time| time.saturating_sub(self.timing.get_tick(self.periods.start)).clamp(0, end_time);
        let stops =
            self.stops.0.iter().flat_map(|(&node, intervals)| intervals.iter().map(move |interval| (node, interval)));
        let stops = stops.map(|(node, interval)| (node, convert_time(interval.start)..convert_time(interval.end)));
        stops.filter(|(_, interval)| !interval.is_empty()).collect()
    }

    /// The tick of time 0, or 0 before the start.
    pub fn get_start_time(&self) -> Time {
        self.timing.get_tick(self.periods.start)
    }

    pub fn start_periods(&mut self, first_period: Period) {
        self.periods = first_period..first_period + self.period_count;
    }

    /// Adds the series of another shard.
    pub fn merge_series(&mut self, other: Self) {
        self.conditions.merge_spans(other.conditions);
        while self.width_log2 < other.width_log2 {
            self.widen_buckets();
        }
        for (first_period, bucket) in (0..).step_by(1 << other.width_log2).zip(&other.buckets) {
            self.update_bucket(self.periods.start + first_period, |sum| sum.merge_bucket(bucket));
        }
    }

    /// `time` is that of the item's block, on a timeline that is `period_shift` periods ahead of true time.
    pub fn note_item(&mut self, node: NodeId, time: Time, period_shift: Period, item: &Item) {
        let timing = self.timing;
        match *item {
            Item::Applications(run) => {
                let (true_period, tick) = (run.period - period_shift, timing.get_tick(run.period));
                self.update_bucket(true_period, |bucket| {
                    run.for_each(|row| {
                        bucket.latency_us.add_value((time.saturating_add(row.delay) - tick) as f64 / 1e3)
                    })
                });
                run.for_each(|row| {
                    if row.loop_id == self.loop_id && self.outputs.select_application(node, run.period) {
                        self.note_setpoints(true_period..true_period + 1, row.setpoints)
                    }
                });
            }
            Item::Record(Record::Missed { loop_id, first_period, period_count, setpoints })
                if loop_id == self.loop_id && self.outputs.select_miss(node) =>
            {
                let first_period = first_period - period_shift;
                self.note_setpoints(first_period..first_period + period_count, setpoints)
            }
            Item::Record(Record::Rejoined { .. }) => self
                .update_bucket(timing.get_period(time) - period_shift, |bucket| {
                    *bucket.rejoin_counts.entry(node).or_default() += 1
                }),
            _ => {}
        }
    }

    /// `state` is the loop's after the re-executed step of `period`, which counts from time 0.
    #[inline]
    pub fn note_state(&mut self, loop_id: LoopId, period: Period, state: &[u8]) {
        if (0..self.periods.end - self.periods.start).contains(&period) {
            if let Some(program) = self.cluster.program.find_loop_program(loop_id, state) {
                self.conditions.note_state(loop_id, period, &program, state);
            }
            if CommandState::read_trip_flag(self.cluster.program.get_command_bytes(state)) {
                self.conditions.note_operator_trip(loop_id, period);
            }
        }
    }

    /// `period` counts from time 0.
    pub fn count_missed_period(&mut self, period: Period, loop_count: u64) {
        self.update_bucket(self.periods.start + period, |bucket| bucket.missed_count += loop_count);
    }

    pub fn count_unrecorded_periods(&mut self, absolute_periods: Range<Period>, loop_count: u64) {
        let (mut start, first_period) = (absolute_periods.start, self.periods.start);
        while start < absolute_periods.end {
            // A bucket only widens, so these periods stay in one.
            let bucket_end = first_period + ((((start - first_period) >> self.width_log2) + 1) << self.width_log2);
            let end = bucket_end.min(absolute_periods.end);
            self.update_bucket(start, |bucket| bucket.unrecorded_count += (end - start) as u64 * loop_count);
            start = end;
        }
    }

    /// `sample` is of the plotted loop, and has its true period.
    #[cold]
    pub fn note_frame(&mut self, sample: Sample) {
        let cluster = self.cluster.clone();
        if let Some(source) = cluster.program.get_description().sources.get(sample.source)
            && std::mem::replace(&mut self.sampled_periods[sample.source], sample.period) != sample.period
        {
            self.add_signals(sample.period, source.channel_indexes.iter().copied(), sample.values);
        }
    }

    #[inline]
    fn note_setpoints(&mut self, periods: Range<Period>, setpoints: &[u8]) {
        let description = self.cluster.program.get_description();
        let indexes = description.channels.len()..description.channels.len() + description.setpoints.len();
        for period in periods.start.max(self.periods.start)..periods.end.min(self.periods.end) {
            self.add_signals(period, indexes.clone(), setpoints);
        }
    }

    fn add_signals(&mut self, absolute_period: Period, indexes: impl Iterator<Item = usize>, values: &[u8]) {
        self.update_bucket(absolute_period, |bucket| {
            indexes
                .zip(decode_floats(values))
                .for_each(|(index, value)| bucket.open_signal(index).add_value(value.into()))
        });
    }

    /// Does nothing if `absolute_period` is outside the scenario.
    #[inline]
    fn update_bucket(&mut self, absolute_period: Period, update: impl FnOnce(&mut Bucket)) {
        if !self.periods.contains(&absolute_period) {
            return;
        }
        let period = absolute_period - self.periods.start;
        self.cover_period(period);
        update(&mut self.buckets[(period >> self.width_log2) as usize]);
    }

    /// Widens and adds buckets until one holds `period`, which counts from time 0.
    #[inline]
    pub fn cover_period(&mut self, period: Period) {
        while period >> self.width_log2 >= BUCKET_COUNT_MAX {
            self.widen_buckets();
        }
        let bucket_count = ((period >> self.width_log2) + 1) as usize;
        if bucket_count > self.buckets.len() {
            self.buckets.resize_with(bucket_count, Bucket::default);
        }
    }

    #[cold]
    fn widen_buckets(&mut self) {
        let merge_pair = |pair: &[Bucket]| {
            let mut merged = pair[0].clone();
            pair[1..].iter().for_each(|second| merged.merge_bucket(second));
            merged
        };
        self.buckets = self.buckets.chunks(2).map(merge_pair).collect();
        self.width_log2 += 1;
    }

    /// Returns each bucket with those of its periods that are below `period_count`.
    pub fn get_buckets(&self, period_count: Period) -> impl Iterator<Item = (Range<Period>, &Bucket)> {
        let get_start = move |index: Period| (index << self.width_log2).min(period_count);
        let intervals = (0..).map(move |index| get_start(index)..get_start(index + 1));
        intervals.zip(&self.buckets).filter(|(periods, _)| !periods.is_empty())
    }
}
