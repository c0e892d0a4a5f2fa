//! Time 0 of a scenario, from which its faults count.

use quorumloop_wire::Time;
use std::sync::Arc;

/// Returns the monotonic time of time 0, once it is set.
pub type Origin = Arc<dyn Fn() -> Option<Time> + Send + Sync>;

/// Converts the monotonic time `now` to a time from time 0, which is negative while `origin` is not set.
pub fn get_scenario_time(origin: Option<Time>, now: Time) -> Time {
    origin.map_or(-1, |origin| now - origin)
}
