//! The present reading of each measurement and alarm. A reading that is not renewed in time becomes outdated.

use crate::asdu::{Quality, Reading};
use crate::settings::{Settings, SignalKind};
use quorumloop_wire::Time;
use std::time::Instant;

/// What the nodes have reported of one point.
#[derive(Clone, Copy, Debug)]
pub struct Update {
    pub point_index: usize,
    /// `None` is invalid.
    pub value: Option<f32>,
    pub time: Time,
    pub is_time_valid: bool,
    pub expires_at: Instant,
}

#[derive(Clone)]
struct PointState {
    reading: Reading,
    /// At the last change that was reported.
    reported_value: f32,
    /// `None` once it is outdated.
    expires_at: Option<Instant>,
}

pub struct PointTable(Vec<PointState>);

impl PointTable {
    pub fn new(point_count: usize, time: Time) -> Self {
        let reading = Reading { value: 0.0, quality: Quality::Outdated, time, is_time_valid: true };
        Self(vec![PointState { reading, reported_value: 0.0, expires_at: None }; point_count])
    }

    pub fn get_reading(&self, point_index: usize) -> Reading {
        self.0[point_index].reading
    }

    /// Returns true if the control centres must be told. An invalid reading keeps the last valid value.
    pub fn store_update(&mut self, settings: &Settings, update: Update, now: Instant) -> bool {
        let Update { point_index, value, time, is_time_valid, expires_at } = update;
        let state = &mut self.0[point_index];
        if now >= expires_at {
            return false;
        }
        let deadband = match settings.get_signal(point_index).kind {
            SignalKind::Measurement { deadband } => deadband,
            _ => 0.0,
        };
        let quality = if value.is_some() { Quality::Good } else { Quality::Invalid };
        let value = value.unwrap_or(state.reading.value);
        let has_changed = quality != state.reading.quality || (value - state.reported_value).abs() > deadband;
        (state.reading, state.expires_at) = (Reading { value, quality, time, is_time_valid }, Some(expires_at));
        if has_changed {
            state.reported_value = value;
        }
        has_changed
    }

    /// Returns the indexes of the points that have become outdated at `time`.
    pub fn expire_readings(&mut self, now: Instant, time: Time) -> Vec<usize> {
        let expire_reading = |(point_index, state): (usize, &mut PointState)| {
            state.expires_at.take_if(|expires_at| now >= *expires_at)?;
            state.reading = Reading { quality: Quality::Outdated, time, is_time_valid: true, ..state.reading };
            Some(point_index)
        };
        self.0.iter_mut().enumerate().filter_map(expire_reading).collect()
    }
}
