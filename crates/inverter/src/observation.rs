//! What a step knows: which readings are recent, and how much of the time since the previous step was observed.

use quorumloop_controller_api::{AGE_UNKNOWN, Input};
use std::ops::Range;

use crate::parameters::LoopSettings;
use crate::site::channel;

/// The time from the previous step to this one.
#[derive(Clone, Copy)]
pub(crate) struct Interval {
    pub start_ns: i64,
    pub end_ns: i64,
    /// At least 1, and [`u32::MAX`] for a gap of unknown length.
    pub period_count: u32,
    /// False after lost state, and after a gap that is longer than a fast channel may be old.
    pub is_observed: bool,
    /// The whole interval if it was observed, and otherwise its last period.
    pub observed_s: f64,
}

impl Interval {
    pub fn new(settings: &LoopSettings, input: &Input, start_ns: i64) -> Self {
        let end_ns = input.period.saturating_mul(input.period_ns);
        let period_count = input.elapsed_periods;
        let is_observed = is_age_within(period_count - 1, input, settings.reading_age_max_ms);
        let observed_s = if is_observed { input.get_elapsed_s() } else { input.get_period_s() };
        let interval = Self { start_ns, end_ns, period_count, is_observed, observed_s };
        if input.is_gap_unknown { interval.with_unknown_gap(input) } else { interval }
    }

    pub fn with_unknown_gap(self, input: &Input) -> Self {
        Self { period_count: u32::MAX, is_observed: false, observed_s: input.get_period_s(), ..self }
    }

    pub fn is_gap_unknown(self) -> bool {
        self.period_count == u32::MAX
    }
}

/// Returns whether every channel that a control function reads is within its age limit.
#[inline]
pub(crate) fn are_inputs_recent(settings: &LoopSettings, input: &Input) -> bool {
    are_channels_recent(input, channel::USED_FAST, settings.reading_age_max_ms)
        && are_channels_recent(input, channel::USED_SLOW, settings.battery_reading_age_max_ms)
}

#[inline(always)]
fn are_channels_recent<const COUNT: usize>(input: &Input, ranges: [Range<usize>; COUNT], age_max_ms: f64) -> bool {
    let age = ranges.into_iter().fold(0, |age, range| input.get_age_max(range).max(age));
    is_age_recent(age, input, age_max_ms)
}

#[inline(always)]
pub(crate) fn is_age_recent(age: u16, input: &Input, age_max_ms: f64) -> bool {
    age != AGE_UNKNOWN && is_age_within(age.into(), input, age_max_ms)
}

fn is_age_within(age: u32, input: &Input, age_max_ms: f64) -> bool {
    f64::from(age) * input.period_ns as f64 <= age_max_ms * 1e6
}

/// Returns a channel's last valid reading, however stale, unless it has had none since the state was lost.
#[inline]
pub(crate) fn find_reading(input: &Input, channel_index: usize) -> Option<f32> {
    input.get_recent_value(channel_index, AGE_UNKNOWN)
}
