//! Reduces a run to a bounded number of equal intervals, whose width doubles as the run goes on.

use crate::manifest::Setup;
use quorumloop_engine::{Record, Timing};
use quorumloop_wire::{LoopId, NodeId, Period, Sample, Time, decode_floats};
use std::collections::BTreeMap;
use std::ops::Range;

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
            self.merge(Self { min: value, max: value, sum: value, count: 1 });
        }
    }

    #[inline]
    pub fn merge(&mut self, other: Self) {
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
    /// Of all loops. Its count is that of the applied setpoints.
    pub latency_us: Envelope,
    /// The channel and the first setpoint, applied or held, of the plotted loop.
    pub reading: Envelope,
    pub setpoint: Envelope,
    /// Loops that rejoined, by replica node.
    pub rejoin_counts: BTreeMap<NodeId, u64>,
}

impl Bucket {
    fn merge(&mut self, other: &Self) {
        self.latency_us.merge(other.latency_us);
        self.reading.merge(other.reading);
        self.setpoint.merge(other.setpoint);
        other.rejoin_counts.iter().for_each(|(&node, count)| *self.rejoin_counts.entry(node).or_default() += count);
    }
}

pub struct TimeSeries {
    timing: Timing,
    period_count: Period,
    /// Empty until the start.
    periods: Range<Period>,
    /// The first loop that a grid event names, or else loop 0.
    pub loop_id: LoopId,
    /// The channel `frequency`, or else the first one.
    pub channel_index: usize,
    /// A source of that channel, and the channel's index in its frames.
    channel_origin: Option<(usize, usize)>,
    /// A divergent sensor records variants after the true frame of this period.
    sampled_period: Period,
    buckets: Vec<Bucket>,
    /// The base-2 logarithm of the periods in a bucket.
    width_log2: u32,
}

impl TimeSeries {
    pub fn new(setup: &Setup) -> Self {
        let description = setup.cluster.program.get_description();
        let channel_index = description.channels.iter().position(|channel| channel.name == "frequency").unwrap_or(0);
        let channel_origin = description.sources.iter().enumerate().find_map(|(source_index, source)| {
            Some((source_index, source.channel_indexes.iter().position(|&index| index == channel_index)?))
        });
        let loop_id = setup.scenario.events.iter().find_map(|event| event.loops.0.as_ref()?.first().copied());
        Self {
            timing: setup.scenario.timing,
            period_count: setup.scenario.get_period_count(),
            periods: 0..0,
            loop_id: loop_id.unwrap_or(0),
            channel_index,
            channel_origin,
            sampled_period: 0,
            buckets: Vec::new(),
            width_log2: 0,
        }
    }

    pub fn start_periods(&mut self, first_period: Period) {
        self.periods = first_period..first_period + self.period_count;
    }

    /// Adds the series of another shard.
    pub fn merge(&mut self, other: Self) {
        while self.width_log2 < other.width_log2 {
            self.widen_buckets();
        }
        for (first_period, bucket) in (0..).step_by(1 << other.width_log2).zip(&other.buckets) {
            self.update_bucket(self.periods.start + first_period, |sum| sum.merge(bucket));
        }
    }

    /// `time` is that of the record's block, on a timeline that is `period_shift` periods ahead of true time.
    #[inline]
    pub fn note_record(&mut self, node: NodeId, time: Time, period_shift: Period, record: &Record) {
        let timing = self.timing;
        match *record {
            Record::Frame { sample, .. } if sample.loop_id == self.loop_id => {
                self.note_frame(Sample { period: sample.period - period_shift, ..sample })
            }
            Record::Applied { loop_id, period, delay, setpoints, .. } => {
                let true_period = period - period_shift;
                self.update_bucket(true_period, |bucket| {
                    bucket.latency_us.add_value((time.saturating_add(delay) - timing.get_tick(period)) as f64 / 1e3)
                });
                self.note_setpoints(loop_id, true_period..true_period + 1, setpoints);
            }
            Record::Missed { loop_id, first_period, period_count, setpoints } => {
                let first_period = first_period - period_shift;
                self.note_setpoints(loop_id, first_period..first_period + period_count, setpoints)
            }
            Record::Rejoined { .. } => self.update_bucket(timing.get_period(time) - period_shift, |bucket| {
                *bucket.rejoin_counts.entry(node).or_default() += 1
            }),
            _ => {}
        }
    }

    fn note_frame(&mut self, sample: Sample) {
        if let Some((source, index)) = self.channel_origin
            && sample.source == source
            && std::mem::replace(&mut self.sampled_period, sample.period) != sample.period
            && let Some(value) = decode_floats(sample.values).nth(index)
        {
            self.update_bucket(sample.period, |bucket| bucket.reading.add_value(value.into()));
        }
    }

    #[inline]
    fn note_setpoints(&mut self, loop_id: LoopId, periods: Range<Period>, setpoints: &[u8]) {
        let Some(value) = decode_floats(setpoints).next().filter(|_| loop_id == self.loop_id) else { return };
        for period in periods.start.max(self.periods.start)..periods.end.min(self.periods.end) {
            self.update_bucket(period, |bucket| bucket.setpoint.add_value(value.into()));
        }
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
            pair[1..].iter().for_each(|second| merged.merge(second));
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
