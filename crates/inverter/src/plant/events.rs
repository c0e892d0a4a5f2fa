//! The disturbances that a scenario can start. Each is a function of the time since its start, so the length of the
//! plant's steps does not matter.

use crate::signal::interpolate_curve;

/// The kinds that the plant's `start_event` accepts.
pub const EVENT_KINDS: [&str; 4] = ["frequency_drop", "voltage_sag", "oscillation", "overheat"];

const GENERATION_LOSS_DURATION_S: f64 = 30.0;
const SAG_DURATION_S: f64 = 0.3;
const SAG_DEPTH_PU: f64 = 0.55;
const OSCILLATION_DURATION_S: f64 = 10.0;
const OSCILLATION_PERIOD_S: f64 = 1.25;
const OSCILLATION_AMPLITUDE_HZ: f64 = 0.2;
const OSCILLATION_AMPLITUDE_PU: f64 = 0.02;
/// The temperature rise of one zone in K against the time in s.
const OVERHEAT_PROFILE: [(f64, f64); 4] = [(0.0, 0.0), (1.0, 26.5), (30.0, 26.5), (40.0, 0.0)];

/// The combined effect of all events at one time.
#[derive(Clone, Copy, Default)]
pub(super) struct Disturbance {
    pub is_generation_lost: bool,
    pub frequency_offset_hz: f64,
    pub voltage_offset_pu: f64,
    pub hot_spot_k: f64,
}

#[derive(Default)]
pub(super) struct Events {
    /// When each of [`EVENT_KINDS`] last started.
    start_times_s: [Option<f64>; EVENT_KINDS.len()],
}

impl Events {
    /// Starts or restarts an event. The testbed has checked `kind`, so an unknown one is ignored.
    pub fn start_event(&mut self, kind: &str, time_s: f64) {
        if let Some(index) = EVENT_KINDS.iter().position(|&known_kind| known_kind == kind) {
            self.start_times_s[index] = Some(time_s);
        }
    }

    pub fn compute_disturbance(&self, time_s: f64) -> Disturbance {
        let [drop_age_s, sag_age_s, oscillation_age_s, overheat_age_s] =
            self.start_times_s.map(|start_s| start_s.map_or(f64::INFINITY, |start_s| time_s - start_s));
        let sag_pu = if sag_age_s < SAG_DURATION_S { SAG_DEPTH_PU } else { 0.0 };
        let is_oscillating = oscillation_age_s < OSCILLATION_DURATION_S;
        let wave = if is_oscillating { approximate_sine(oscillation_age_s / OSCILLATION_PERIOD_S) } else { 0.0 };
        Disturbance {
            is_generation_lost: drop_age_s < GENERATION_LOSS_DURATION_S,
            frequency_offset_hz: OSCILLATION_AMPLITUDE_HZ * wave,
            voltage_offset_pu: OSCILLATION_AMPLITUDE_PU * wave - sag_pu,
            hot_spot_k: interpolate_curve(&OVERHEAT_PROFILE, overheat_age_s),
        }
    }
}

/// Approximates `sin(2 pi cycle_count)` within 6 % by two parabolas, for a non-negative `cycle_count`.
fn approximate_sine(cycle_count: f64) -> f64 {
    let phase = 1.0 - 2.0 * (cycle_count - f64::from(cycle_count as u32));
    4.0 * phase * (1.0 - phase.abs())
}
