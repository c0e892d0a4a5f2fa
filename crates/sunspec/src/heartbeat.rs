//! Follows `802.Hb`. An inverter that has lost its link to the battery can keep serving the battery's last values.

use crate::points::get_point;
use anyhow::{Result, ensure};
use std::time::Duration;
use tokio::time::Instant;

pub const BATTERY_MODEL_IDS: [u16; 2] = [802, 803];

/// The heartbeat may have been frozen before its first read. That raises no alarm until the timeout.
#[derive(Debug, thiserror::Error)]
#[error("802.Hb has not changed yet")]
pub struct HeartbeatPending;

pub struct Heartbeat {
    timeout: Option<Duration>,
    /// The last implemented value, and when it was first read.
    count: Option<(i128, Instant)>,
    has_changed: bool,
}

impl Heartbeat {
    pub fn new(timeout: Option<Duration>) -> Self {
        Self { timeout, count: None, has_changed: false }
    }

    /// `model` is model 802. A heartbeat that is no longer implemented has stopped.
    pub fn record_response(&mut self, model: &[u16]) {
        let Some(count) = get_point(802, "Hb").decode_integer(model) else { return };
        self.has_changed |= self.count.take_if(|(previous_count, _)| *previous_count != count).is_some();
        self.count.get_or_insert_with(|| (count, Instant::now()));
    }

    /// Fails unless the battery's readings are valid.
    pub fn check_progress(&self) -> Result<()> {
        let Some((timeout, (_, changed_at))) = self.timeout.zip(self.count) else { return Ok(()) };
        let timeout_s = timeout.as_secs();
        ensure!(changed_at.elapsed() < timeout, "802.Hb has not changed within heartbeat_timeout_s = {timeout_s}");
        ensure!(self.has_changed, HeartbeatPending);
        Ok(())
    }
}
