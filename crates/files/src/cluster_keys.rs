//! The keys that a scenario and a deployment's configuration share, with their ranges and defaults.

use crate::toml_file::check_range;
use anyhow::{Result, ensure};
use quorumloop_wire::Time;

pub const DEFAULT_CONTROLLER: &str = "inverter";
/// Each node would have a latch of its own, which the other node bypasses.
pub const RIDE_THROUGH_PAIR_ERROR: &str = "two actuator nodes cannot share the latch of [ride_through]: remove that table, and let the equipment ride through";
pub const DEFAULT_CANDIDATE_LIMIT: usize = 8;

pub fn check_period(period_us: f64, delay_bound_us: f64) -> Result<()> {
    check_range("period_us", period_us, 100.0..=1e6)?;
    check_range("delay_bound_us", delay_bound_us, 10.0..=1e6)?;
    ensure!(
        8.0 * delay_bound_us <= period_us,
        "delay_bound_us = {delay_bound_us} does not fit period_us = {period_us}: a period must last 8 delay bounds, so \
         set delay_bound_us to at most {} or period_us to at least {}",
        period_us / 8.0,
        8.0 * delay_bound_us
    );
    Ok(())
}

pub fn convert_candidate_limit(candidate_limit: Option<usize>) -> Result<usize> {
    let candidate_limit = candidate_limit.unwrap_or(DEFAULT_CANDIDATE_LIMIT);
    check_range("candidate_limit", candidate_limit, 1..=64).map(|()| candidate_limit)
}

pub fn convert_step_timeout(step_timeout_us: Option<i64>) -> Result<Option<Time>> {
    let Some(timeout_us) = step_timeout_us else { return Ok(None) };
    check_range("step_timeout_us", timeout_us, 200..=10_000_000).map(|()| Some(timeout_us * 1000))
}
