//! Ends a proof on any reading on which the nodes would end the power.

use crate::channels::create_decoder;
use crate::commissioning::trial::ControllerTrial;
use crate::configuration::EquipmentGroup;
use crate::controls::Controls;
use crate::heartbeat::{Heartbeat, HeartbeatPending};
use crate::points::get_point;
use crate::records::EquipmentRecord;
use anyhow::{Context, Result, ensure};
use quorumloop_gateway::ChannelLimits;
use std::sync::Arc;
use tokio::time::Instant;

pub struct ProofMonitor {
    trial: ControllerTrial,
    limits: ChannelLimits,
    /// One per table.
    heartbeats: Vec<Heartbeat>,
    /// Of the trial's last step.
    stepped_at: Option<Instant>,
}

impl ProofMonitor {
    /// `records` has one element for each of `groups`.
    pub fn new(
        trial: ControllerTrial,
        limits: ChannelLimits,
        groups: &[Arc<EquipmentGroup>],
        records: &[EquipmentRecord],
    ) -> Self {
        let heartbeats = groups.iter().zip(records).map(|(group, record)| Heartbeat::new(group, record)).collect();
        Self { trial, limits, heartbeats, stepped_at: None }
    }

    /// Takes each table with the models that were just read.
    pub fn check_readings<'a>(
        &mut self,
        tables: impl Iterator<Item = (&'a EquipmentGroup, &'a Controls)>,
    ) -> Result<()> {
        for ((group, controls), heartbeat) in tables.zip(&mut self.heartbeats) {
            for mapping in &group.channels {
                let reading = mapping.decode_value(create_decoder(|model_id| controls.find_model(model_id)));
                let result = reading.and_then(|value| self.limits.check_plausibility(mapping.channel_index, value));
                result.with_context(|| format!("channel {}", mapping.name))?;
            }
            if group.list_polled_models(|_| true).contains(&802) {
                heartbeat.record_response(controls.find_model(802)?);
                heartbeat
                    .check_progress()
                    .or_else(|error| if error.is::<HeartbeatPending>() { Ok(()) } else { Err(error) })?;
            }
            self.trial.store_readings(group, controls.models.clone(), true);
        }
        let duration = self.stepped_at.replace(Instant::now()).map(|time| time.elapsed()).unwrap_or_default();
        if self.trial.has_readings() { self.trial.run_steps(duration).context("the controller") } else { Ok(()) }
    }
}

/// Fails unless the battery of `model`, which is 802, permits `power_w`. The power's sign is positive for a discharge, also if its
/// magnitude is unknown and given as 0.
pub fn check_current_limit(model: &[u16], power_w: f64) -> Result<()> {
    let point = get_point(802, if power_w.is_sign_positive() { "ADisChaMax" } else { "AChaMax" });
    let Ok(limit_a) = point.decode_value(model) else { return Ok(()) };
    ensure!(limit_a > 0.0, "{point} is 0 A, so the battery permits no test power");
    let Some(voltage_v) = get_point(802, "V").decode_value(model).ok().filter(|&voltage_v| voltage_v > 0.0) else {
        return Ok(());
    };
    let current_a = power_w.abs() / voltage_v;
    ensure!(current_a <= limit_a, "{point} is {limit_a} A, but the test power needs {current_a:.0} A");
    Ok(())
}
