//! Checks the range of a key, and converts its unit.

use quorumloop_wire::Time;
use std::fmt::Display;
use std::ops::RangeInclusive;

pub const DURATION_MS_MAX: f64 = 7.0 * 24.0 * 3600e3;
pub type Checked<T> = Result<T, String>;

pub fn check_range<T: PartialOrd + Display>(key: &str, value: T, range: RangeInclusive<T>) -> Checked<T> {
    if range.contains(&value) {
        return Ok(value);
    }
    Err(format!("{key} = {value} is out of range: expected {} to {}", range.start(), range.end()))
}

pub fn check_optional<T: PartialOrd + Display>(
    key: &str,
    value: Option<T>,
    range: RangeInclusive<T>,
) -> Checked<Option<T>> {
    value.map(|value| check_range(key, value, range)).transpose()
}

/// Converts to nanoseconds from the unit that ends `key`.
pub fn convert_time(key: &str, value: f64, range: RangeInclusive<f64>) -> Checked<Time> {
    Ok((check_range(key, value, range)? * if key.ends_with("_ms") { 1e6 } else { 1e3 }).round() as Time)
}

pub fn convert_duration(duration_ms: Option<f64>) -> Checked<Time> {
    duration_ms.map_or(Ok(Time::MAX), |value| convert_time("duration_ms", value, 0.001..=DURATION_MS_MAX))
}
