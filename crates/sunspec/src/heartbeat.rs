//! Follows `802.Hb`. An inverter that has lost its link to the battery can keep serving the battery's last values.

use crate::configuration::EquipmentGroup;
use crate::points::get_point;
use crate::records::EquipmentRecord;
use anyhow::{Result, ensure};
use std::time::Duration;
use tokio::time::Instant;

/// The heartbeat may have been frozen before its first read. That raises no alarm until the timeout.
#[derive(Debug, thiserror::Error)]
#[error("802.Hb has not changed yet")]
pub struct HeartbeatPending;

pub struct Heartbeat {
    timeout: Option<Duration>,
    /// Commissioning has found `802.Hb` implemented, so "not implemented" is a stopped heartbeat from the first response on.
    is_required: bool,
    /// The last implemented value.
    count: Option<i128>,
    /// When `count` was first read, or before that when the first response lacked a required heartbeat.
    changed_at: Option<Instant>,
    has_changed: bool,
}

impl Heartbeat {
    pub fn new(group: &EquipmentGroup, record: &EquipmentRecord) -> Self {
        let is_required = record.has_battery_heartbeat == Some(true);
        Self { timeout: group.heartbeat_timeout, is_required, count: None, changed_at: None, has_changed: false }
    }

    /// `model` is model 802. A heartbeat that is no longer implemented has stopped.
    pub fn record_response(&mut self, model: &[u16]) {
        match get_point(802, "Hb").decode_integer(model) {
            Some(count) if self.count != Some(count) => {
                self.has_changed |= self.count.replace(count).is_some();
                self.changed_at = Some(Instant::now());
            }
            None if self.is_required => _ = self.changed_at.get_or_insert_with(Instant::now),
            _ => {}
        }
    }

    /// Fails unless the battery's readings are valid.
    pub fn check_progress(&self) -> Result<()> {
        let Some(timeout) = self.timeout else { return Ok(()) };
        let Some(changed_at) = self.changed_at else {
            // Model 803 can be read before model 802.
            ensure!(!self.is_required, HeartbeatPending);
            return Ok(());
        };
        let timeout_s = timeout.as_secs();
        ensure!(changed_at.elapsed() < timeout, "802.Hb has not changed within heartbeat_timeout_s = {timeout_s}");
        ensure!(self.has_changed, HeartbeatPending);
        Ok(())
    }
}
