//! What a step knows: which readings are recent, and how much of the time since the previous step was observed.

use quorumloop_controller_api::{AGE_UNKNOWN, Input};
use std::ops::Range;

use crate::settings::Settings;
use crate::site::channel;

/// A channel may always be this many periods old, so that one lost frame is tolerated at any period length.
const AGE_LIMIT_MIN: u32 = 2;

/// The time from the previous step to this one.
#[derive(Clone, Copy)]
pub(crate) struct Interval {
    pub start_ns: i64,
    pub end_ns: i64,
    /// At least 1. Unlike `Input::elapsed_periods`, it includes the gap before a step with lost state.
    pub period_count: u32,
    /// False after lost state, and after a gap that is longer than a fast channel may be old.
    pub is_observed: bool,
    /// The whole interval if it was observed, and otherwise its last period.
    pub observed_s: f64,
}

impl Interval {
    pub fn new(settings: &Settings, input: &Input, start_ns: i64) -> Self {
        let end_ns = input.period.saturating_mul(input.period_ns);
        let period_count = if input.is_state_lost {
            end_ns.saturating_sub(start_ns).checked_div(input.period_ns).unwrap_or(1).clamp(1, u32::MAX.into()) as u32
        } else {
            input.elapsed_periods
        };
        let is_observed = !input.is_state_lost && is_age_within(period_count - 1, input, settings.fast_age_max_ms);
        let observed_s = if is_observed { input.get_elapsed_s() } else { input.get_period_s() };
        Self { start_ns, end_ns, period_count, is_observed, observed_s }
    }
}

/// Returns whether every channel that a control function reads is within its age limit.
#[inline]
pub(crate) fn are_inputs_recent(settings: &Settings, input: &Input) -> bool {
    are_channels_recent(input, channel::USED_FAST, settings.fast_age_max_ms)
        && are_channels_recent(input, channel::USED_SLOW, settings.slow_age_max_ms)
}

#[inline(always)]
fn are_channels_recent<const COUNT: usize>(input: &Input, ranges: [Range<usize>; COUNT], age_max_ms: u32) -> bool {
    let age = ranges.into_iter().fold(0, |age, range| input.get_age_max(range).max(age));
    is_age_recent(age, input, age_max_ms)
}

#[inline(always)]
pub(crate) fn is_age_recent(age: u16, input: &Input, age_max_ms: u32) -> bool {
    age != AGE_UNKNOWN && is_age_within(age.into(), input, age_max_ms)
}

fn is_age_within(age: u32, input: &Input, age_max_ms: u32) -> bool {
    age <= AGE_LIMIT_MIN || i64::from(age).saturating_mul(input.period_ns) <= i64::from(age_max_ms) * 1_000_000
}

/// Returns a channel's last valid reading, however stale, unless it has had none since the state was lost.
#[inline]
pub(crate) fn find_reading(input: &Input, channel_index: usize) -> Option<f32> {
    input.get_recent_value(channel_index, AGE_UNKNOWN)
}
