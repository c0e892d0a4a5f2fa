//! Discards implausible responses, by the same rule on the sensor nodes and the actuator node. The poller still
//! passes on the flags that such a response raises.

use crate::channels::{ModelMapping, create_decoder};
use crate::configuration::EquipmentGroup;
use crate::points::{Kind, POINTS, get_point};
use anyhow::{Context, Result, ensure};
use quorumloop_gateway::LimitSource;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// A response with an implausible reading is discarded, unless that reading has been implausible for this long.
/// It is then a real state, and the status bits beside it must reach the protection.
const IMPLAUSIBLE_TIMEOUT: Duration = Duration::from_secs(1);
const GRID_VOLTAGES: [&str; 5] = ["LLV", "LNV", "VL1", "VL2", "VL3"];
/// At this share of its peak or less, a voltage explains why the equipment measures no frequency.
const DEAD_GRID_RATIO: f64 = 0.5;
const VOLTAGE_NOISE_MAX_V: f64 = 10.0;
/// A reading within this share of the last plausible one is no sign of a corrupt response. The controller judges it, since `set`
/// may have widened its range beyond that of the file.
const CONTINUITY_SHARE: f32 = 0.1;

/// Adds up the time between successive implausible responses. The time of failed reads does not count.
#[derive(Clone, Default)]
struct ImplausibleDuration(Option<Duration>);

impl ImplausibleDuration {
    /// Returns `plausibility` until it has been an error for [`IMPLAUSIBLE_TIMEOUT`].
    fn filter_error(&mut self, plausibility: Result<()>, elapsed: Duration) -> Result<()> {
        self.0 = plausibility.is_err().then(|| self.0.map_or(Duration::ZERO, |duration| duration + elapsed));
        if self.0 < Some(IMPLAUSIBLE_TIMEOUT) { plausibility } else { Ok(()) }
    }
}

pub struct ResponseFilter {
    group: Arc<EquipmentGroup>,
    limit_source: LimitSource,
    /// One per channel of `group`, whichever node supplies it.
    channel_durations: Vec<ImplausibleDuration>,
    /// Likewise: the last reading that was plausible or continuous, or NaN.
    plausible_values: Vec<f32>,
    battery_state_duration: ImplausibleDuration,
    /// By model id, unless its last read failed.
    received_at: BTreeMap<u16, Instant>,
    /// Of [`GRID_VOLTAGES`], in plausible responses.
    peak_voltages: [f64; 5],
}

fn check_battery_state(model: &[u16]) -> Result<()> {
    let Some(state) = get_point(802, "State").decode_integer(model) else { return Ok(()) };
    ensure!(matches!(state, 1..=6 | 99), "802.State is {state}, expected 1 to 6 or 99");
    Ok(())
}

/// Returns whether `model`, which is 701, has voltages and all of them are noise.
pub fn lacks_voltage(model: &[u16]) -> bool {
    let voltages_v = GRID_VOLTAGES.iter().filter_map(|name| get_point(701, name).decode_value(model).ok());
    voltages_v.reduce(f64::max).is_some_and(|voltage_v| voltage_v <= VOLTAGE_NOISE_MAX_V)
}

/// A bridge's zeros look like a dead grid, so the status points of model 701 that read 0 become "not implemented".
fn mask_zero_status(model: &mut [u16]) {
    for point in POINTS.iter().filter(|point| point.model_id == 701) {
        if matches!(point.kind, Kind::Enum16 | Kind::Bitfield32) && point.decode_integer(model) == Some(0) {
            point.store_integer(-1, model);
        }
    }
}

impl ResponseFilter {
    pub fn new(group: Arc<EquipmentGroup>, limit_source: LimitSource) -> Self {
        Self {
            channel_durations: vec![ImplausibleDuration::default(); group.channels.len()],
            plausible_values: vec![f32::NAN; group.channels.len()],
            group,
            limit_source,
            battery_state_duration: ImplausibleDuration::default(),
            received_at: BTreeMap::new(),
            peak_voltages: [0.0; 5],
        }
    }

    /// Takes the result of each read of a model, and returns the registers that may be used.
    pub fn filter_response(&mut self, model_id: u16, response: Result<Vec<u16>>) -> Result<Vec<u16>> {
        let elapsed = self.received_at.remove(&model_id).map_or(Duration::ZERO, |received_at| received_at.elapsed());
        let (mut model, mut result) = (response?, Ok(()));
        self.received_at.insert(model_id, Instant::now());
        let decode_voltage = |name| (model_id == 701).then(|| get_point(701, name).decode_value(&model).ok())?;
        let voltages = GRID_VOLTAGES.map(decode_voltage);
        // A point that is always 0, such as that of an absent phase, says nothing once another has had a voltage.
        let has_peak = self.peak_voltages != [0.0; 5];
        let has_voltage_collapsed =
            (voltages.iter().zip(self.peak_voltages).filter(|&(_, peak)| peak > 0.0 || !has_peak))
                .any(|(voltage, peak)| voltage.is_some_and(|voltage| voltage <= DEAD_GRID_RATIO * peak));
        let (mut is_plausible, mut is_grid_dead) = (true, false);
        let limits = self.limit_source.get_limits();
        let histories = self.channel_durations.iter_mut().zip(&mut self.plausible_values);
        for (mapping, (duration, plausible_value)) in self.group.channels.iter().zip(histories) {
            if mapping.list_model_ids().any(|id| id != model_id) {
                continue;
            }
            let Ok(value) = mapping.decode_value(create_decoder(|_| Ok(&model))) else { continue };
            let plausibility = limits
                .check_plausibility(mapping.channel_index, value)
                .with_context(|| format!("channel {}", mapping.name));
            let is_continuous = (value - *plausible_value).abs() <= CONTINUITY_SHARE * plausible_value.abs();
            let plausibility = if is_continuous { Ok(()) } else { plausibility };
            if plausibility.is_ok() {
                *plausible_value = value;
            }
            is_plausible &= plausibility.is_ok();
            let plausibility = duration.filter_error(plausibility, elapsed);
            if has_voltage_collapsed && mapping.list_points().any(|point| point.name == "Hz") {
                is_grid_dead |= plausibility.is_err();
            } else {
                result = result.and(plausibility);
            }
        }
        if model_id == 802 {
            result = result.and(self.battery_state_duration.filter_error(check_battery_state(&model), elapsed));
        }
        for (peak, voltage) in self.peak_voltages.iter_mut().zip(voltages).filter(|_| is_plausible) {
            *peak = peak.max(voltage.unwrap_or(0.0));
        }
        if is_grid_dead {
            mask_zero_status(&mut model);
        }
        result.map(|()| model)
    }
}
