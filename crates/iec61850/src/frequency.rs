//! Separates the grid's frequency from the other changes of the voltage's phase.
//!
//! A phase jump is a triangular pulse of two cycles in the estimates, so the frequency is held while they do not lie on a line.
//! The site's own power turns the phase too, by the connection's reactance. A low-pass filter keeps that feedback stable.

use std::collections::VecDeque;

/// Longer than each straight edge of a jump's pulse.
const WINDOW_CYCLE_COUNT: f64 = 1.5;
/// Of an estimate from the line through the window's ends. A pulse so passes up to 3 times this, or 1 degree.
const RESIDUAL_MAX_HZ: f64 = 0.05;
/// A response of 3.2 pu/Hz on a reactance of 0.2 pu feeds back 0.1 s times the power's rate, and predictive tracking adds to that
/// around 17 Hz. Two stages keep the loop stable up to 0.3 pu, where one of 0.12 s oscillates at 0.2 pu.
const TIME_CONSTANTS_S: [f64; 2] = [0.08, 0.07];
/// A larger deviation from the nominal frequency is not filtered. The steep responses do not lie there.
const FILTERED_DEVIATION_MAX_HZ: f64 = 1.0;
/// By which the filtered frequency is moved past a trip limit. It exceeds the rounding of a reading.
const TRIP_LIMIT_MARGIN_HZ: f64 = 0.001;
/// It outlasts a fault and its clearing. Estimates that are unsteady for longer are taken as they are.
const HOLD_DURATION_MAX_S: f64 = 0.3;
/// For a voltage without a phase. The site has ceased then, and trips by default after 2 s.
const COLLAPSE_DURATION_MAX_S: f64 = 5.0;
/// After a longer time without estimates, the next ones get a whole hold to become steady.
const GAP_DURATION_MAX_S: f64 = 0.1;

/// What the last two cycles of the voltage show.
#[derive(Clone, Copy)]
pub enum Estimate {
    FrequencyHz(f64),
    /// The magnitude is in a step, which shifts the phase.
    Unsteady,
    /// The voltage is too low to have a phase.
    Collapsed,
}

/// The result of the last estimate that was taken.
#[derive(Clone, Copy)]
struct Measurement {
    time_s: f64,
    frequency_hz: f64,
    /// The output of each stage of the filter.
    deviations_hz: [f64; 2],
}

#[derive(Clone)]
pub struct FrequencyTracker {
    nominal_frequency_hz: f64,
    /// The controller's, in any order.
    pub trip_limits_hz: Vec<f64>,
    /// The time and the value of each estimate of an unbroken run, oldest first. Only the first is older than the window.
    estimates: VecDeque<(f64, f64)>,
    measurement: Option<Measurement>,
    updated_at_s: f64,
    /// When the estimates were last steady, or the voltage collapsed, or the samples began.
    hold_start_s: f64,
}

impl FrequencyTracker {
    pub fn new(nominal_frequency_hz: f64) -> Self {
        let (estimates, updated_at_s) = (VecDeque::new(), f64::NEG_INFINITY);
        Self {
            nominal_frequency_hz,
            trip_limits_hz: Vec::new(),
            estimates,
            measurement: None,
            updated_at_s,
            hold_start_s: 0.0,
        }
    }

    /// Returns true if the estimates of a whole window lie on a line.
    fn push_estimate(&mut self, time_s: f64, frequency_hz: f64) -> bool {
        let window_start_s = time_s - WINDOW_CYCLE_COUNT / self.nominal_frequency_hz;
        self.estimates.push_back((time_s, frequency_hz));
        while self.estimates.get(1).is_some_and(|&(other_time_s, _)| other_time_s <= window_start_s) {
            self.estimates.pop_front();
        }
        let (first_time_s, first_hz) = self.estimates[0];
        let rate_hz_per_s = (frequency_hz - first_hz) / (time_s - first_time_s);
        let is_on_line = |&(other_time_s, other_hz): &(f64, f64)| {
            (first_hz + rate_hz_per_s * (other_time_s - first_time_s) - other_hz).abs() <= RESIDUAL_MAX_HZ
        };
        first_time_s <= window_start_s && self.estimates.iter().all(is_on_line)
    }

    /// Moves `filtered_hz` to the same side of each trip limit as `estimate_hz`, so that the filter neither delays nor prolongs an
    /// excursion. The result stays at the limit, so it feeds nothing back.
    fn cross_trip_limits(&self, filtered_hz: f64, estimate_hz: f64) -> f64 {
        self.trip_limits_hz.iter().fold(filtered_hz, |frequency_hz, &limit_hz| match estimate_hz > limit_hz {
            true => frequency_hz.max(estimate_hz.min(limit_hz + TRIP_LIMIT_MARGIN_HZ)),
            false => frequency_hz.min(estimate_hz.max(limit_hz - TRIP_LIMIT_MARGIN_HZ)),
        })
    }

    fn take_estimate(&mut self, time_s: f64, estimate_hz: f64) {
        let offset_hz = estimate_hz - self.nominal_frequency_hz;
        let target_hz = offset_hz.clamp(-FILTERED_DEVIATION_MAX_HZ, FILTERED_DEVIATION_MAX_HZ);
        let mut deviations_hz = self.measurement.map_or([target_hz; 2], |last| last.deviations_hz);
        // An estimate may touch a pulse, so it does not stand for the whole hold before it.
        let duration_s = self.measurement.map_or(0.0, |last| time_s - last.time_s).min(1.0 / self.nominal_frequency_hz);
        let mut filtered_hz = target_hz;
        for (deviation_hz, time_constant_s) in deviations_hz.iter_mut().zip(TIME_CONSTANTS_S) {
            filtered_hz += (*deviation_hz - filtered_hz) * (-duration_s / time_constant_s).exp();
            *deviation_hz = filtered_hz;
        }
        let frequency_hz = if offset_hz == target_hz { self.nominal_frequency_hz + filtered_hz } else { estimate_hz };
        let frequency_hz = self.cross_trip_limits(frequency_hz, estimate_hz);
        self.measurement = Some(Measurement { time_s, frequency_hz, deviations_hz });
    }

    /// Returns the grid's frequency, if it has been measured recently. `time_s` must not decrease.
    pub fn track_frequency(&mut self, time_s: f64, estimate: Estimate) -> Option<f64> {
        let gap_s = time_s - std::mem::replace(&mut self.updated_at_s, time_s);
        if gap_s > GAP_DURATION_MAX_S {
            self.measurement.take_if(|measurement| time_s - measurement.time_s > HOLD_DURATION_MAX_S);
            self.hold_start_s = time_s;
        }
        // A window with a longer gap could miss the edge of a pulse.
        if gap_s * self.nominal_frequency_hz > 0.5 || !matches!(estimate, Estimate::FrequencyHz(_)) {
            self.estimates.clear();
        }
        let has_hold_ended = time_s - self.hold_start_s > HOLD_DURATION_MAX_S;
        match estimate {
            Estimate::FrequencyHz(estimate_hz) if self.push_estimate(time_s, estimate_hz) => {
                self.hold_start_s = time_s;
                self.take_estimate(time_s, estimate_hz);
            }
            Estimate::FrequencyHz(estimate_hz) if has_hold_ended => self.take_estimate(time_s, estimate_hz),
            Estimate::FrequencyHz(_) => {}
            Estimate::Unsteady => _ = self.measurement.take_if(|_| has_hold_ended),
            Estimate::Collapsed => self.hold_start_s = time_s,
        }
        self.measurement.take_if(|measurement| time_s - measurement.time_s > COLLAPSE_DURATION_MAX_S);
        self.measurement.map(|measurement| measurement.frequency_hz)
    }
}
