//! Measures how long a condition has held.

use std::time::Duration;
use tokio::time::Instant;

#[derive(Clone, Copy, Default)]
pub struct Timer(Option<Instant>);

impl Timer {
    /// Starts the timer if the condition `is_met` and it is not running, and stops it if not.
    pub fn update_condition(&mut self, is_met: bool) -> &Self {
        self.0 = is_met.then(|| self.0.unwrap_or_else(Instant::now));
        self
    }

    pub fn has_lasted(&self, duration: Duration) -> bool {
        self.0.is_some_and(|started_at| started_at.elapsed() >= duration)
    }
}
