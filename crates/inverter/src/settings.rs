//! The two grid-code profiles: the controller's structure, and the defaults of its parameters.

use crate::signal::Limits;

/// The number of trip limits in a profile.
pub(crate) const TRIP_LIMIT_COUNT: usize = 8;

/// The points `(x, y)` of a piecewise linear curve, in increasing order of x. The curve is flat beyond its ends.
pub type Curve = Vec<(f64, f64)>;

/// Start from a profile and change fields. A configuration can override most numbers as parameters.
#[derive(Clone, Debug, PartialEq)]
pub struct Settings {
    pub nominal_frequency_hz: f64,
    pub tracking: Tracking,
    pub frequency_response: FrequencyResponse,
    /// Reactive power against voltage. When set, it replaces the dispatched reactive power.
    pub volt_var: Option<VoltageResponse>,
    /// The upper limit of active power against voltage.
    pub volt_watt: Option<VoltageResponse>,
    pub trip_limits: [Option<TripLimit>; TRIP_LIMIT_COUNT],
    /// Output ceases while any phase is outside these limits.
    pub cessation_voltage_pu: Limits,
    pub enter_service: EnterService,
    pub battery: BatterySettings,
    pub dispatch_ramp_pu_per_s: f64,
    /// Limits every change of the power setpoints in run mode.
    pub output_ramp_pu_per_s: f64,
    /// After missed periods or stale input for at most this long, the site returns to its previous power at the output
    /// ramp. After a longer interruption it starts from 0 at the dispatch ramp.
    pub resume_timeout_ms: u32,
    /// The age limit of electrical, status and feedback channels.
    pub fast_age_max_ms: u32,
    /// The age limit of battery and thermal channels.
    pub slow_age_max_ms: u32,
}

/// How the active power setpoint follows its reference.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tracking {
    /// Model predictive control; see [`mpc`](crate::mpc).
    Predictive,
    /// The reference, plus a small correction in proportion to the measured error.
    Proportional,
}

#[derive(Clone, Debug, PartialEq)]
pub struct FrequencyResponse {
    /// Added active power in pu against the deviation from the nominal frequency in Hz. A `droop_percent` above 0 replaces it.
    pub curve: Curve,
    /// The time to 90 % of a step.
    pub response_time_s: f64,
    /// Whether dispatch stops changing outside the deadband, so that the response adds to the pre-disturbance power.
    pub is_dispatch_frozen: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct VoltageResponse {
    /// Power in pu against the grid voltage in pu.
    pub curve: Curve,
    /// The time to 90 % of a step.
    pub response_time_s: f64,
}

impl VoltageResponse {
    /// The IEEE 1547 Category B volt-var curve.
    pub fn new_volt_var() -> Self {
        Self { curve: vec![(0.92, 0.44), (0.98, 0.0), (1.02, 0.0), (1.08, -0.44)], response_time_s: 5.0 }
    }

    /// The IEEE 1547 volt-watt curve.
    pub fn new_volt_watt() -> Self {
        Self { curve: vec![(1.06, 1.0), (1.10, 0.0)], response_time_s: 10.0 }
    }
}

/// The site trips when `condition` has held for `duration_ms`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct TripLimit {
    pub condition: TripCondition,
    pub duration_ms: u32,
}

/// A voltage condition is met if any phase meets it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum TripCondition {
    VoltageAbovePu(f64),
    VoltageBelowPu(f64),
    FrequencyAboveHz(f64),
    FrequencyBelowHz(f64),
}

/// When and how a tripped site returns to service.
#[derive(Clone, Debug, PartialEq)]
pub struct EnterService {
    pub voltage_pu: Limits,
    pub frequency_hz: Limits,
    /// How long voltage and frequency must stay within their limits.
    pub delay_ms: u32,
    /// The time in which the limit on dispatch then rises from 0 to 1 pu.
    pub ramp_time_s: f64,
}

/// A factor that is 1 up to `start`, falls linearly, and is 0 from `end`. `end` may be below `start`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Derating {
    pub start: f64,
    pub end: f64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct BatterySettings {
    pub discharge_state_of_charge_percent: Derating,
    pub charge_state_of_charge_percent: Derating,
    pub discharge_cell_voltage_v: Derating,
    pub charge_cell_voltage_v: Derating,
    pub hottest_cell_celsius: Derating,
    pub charge_coldest_cell_celsius: Derating,
    /// Limits reactive power too.
    pub heatsink_celsius: Derating,
    /// The cell voltages times this count bound the DC voltage by which a current limit is converted to power.
    pub series_cell_count: u32,
    /// A lower bound of AC power over DC power, so that the losses do not take the current above the discharge limit.
    pub discharge_efficiency_min: f64,
    /// Cooling in percent against the temperature of the hottest cell.
    pub cooling_curve: Curve,
    /// The site trips below this value.
    pub insulation_min_megohm: f64,
    /// The site trips above this value.
    pub hydrogen_max_ppm: f64,
}

impl Default for BatterySettings {
    fn default() -> Self {
        Self {
            discharge_state_of_charge_percent: Derating { start: 10.0, end: 5.0 },
            charge_state_of_charge_percent: Derating { start: 90.0, end: 95.0 },
            discharge_cell_voltage_v: Derating { start: 2.7, end: 2.5 },
            charge_cell_voltage_v: Derating { start: 3.55, end: 3.65 },
            hottest_cell_celsius: Derating { start: 45.0, end: 55.0 },
            charge_coldest_cell_celsius: Derating { start: 10.0, end: 0.0 },
            heatsink_celsius: Derating { start: 90.0, end: 105.0 },
            series_cell_count: 416,
            discharge_efficiency_min: 0.97,
            cooling_curve: vec![(20.0, 0.0), (40.0, 100.0)],
            insulation_min_megohm: 0.1,
            hydrogen_max_ppm: 1000.0,
        }
    }
}

impl Settings {
    /// IEEE 1547-2018 at 60 Hz: frequency droop and Category III trip limits. Volt-var and volt-watt are disabled, as
    /// they are by default in that standard.
    pub fn new_ieee_1547() -> Self {
        use TripCondition::{FrequencyAboveHz, FrequencyBelowHz, VoltageAbovePu, VoltageBelowPu};
        Self {
            nominal_frequency_hz: 60.0,
            tracking: Tracking::Predictive,
            frequency_response: FrequencyResponse {
                curve: create_standard_droop_curve(),
                response_time_s: 5.0,
                is_dispatch_frozen: true,
            },
            volt_var: None,
            volt_watt: None,
            trip_limits: [
                create_trip_limit(VoltageAbovePu(1.20), 160),
                create_trip_limit(VoltageAbovePu(1.10), 13_000),
                create_trip_limit(VoltageBelowPu(0.88), 21_000),
                create_trip_limit(VoltageBelowPu(0.50), 2_000),
                create_trip_limit(FrequencyAboveHz(62.0), 160),
                create_trip_limit(FrequencyAboveHz(61.2), 300_000),
                create_trip_limit(FrequencyBelowHz(58.5), 300_000),
                create_trip_limit(FrequencyBelowHz(56.5), 160),
            ],
            cessation_voltage_pu: Limits { lower: 0.5, upper: 1.1 },
            enter_service: EnterService {
                voltage_pu: Limits { lower: 0.917, upper: 1.05 },
                frequency_hz: Limits { lower: 59.5, upper: 60.1 },
                delay_ms: 300_000,
                ramp_time_s: 300.0,
            },
            battery: BatterySettings::default(),
            dispatch_ramp_pu_per_s: 0.1,
            output_ramp_pu_per_s: 5.0,
            resume_timeout_ms: 1_000,
            fast_age_max_ms: 100,
            slow_age_max_ms: 3_000,
        }
    }

    /// Great Britain at 50 Hz: Dynamic Containment with the rated power contracted. The voltage functions are those of
    /// the IEEE profile.
    pub fn new_gb() -> Self {
        let mut settings = Self::new_ieee_1547();
        settings.nominal_frequency_hz = 50.0;
        settings.frequency_response = FrequencyResponse {
            curve: vec![(-0.5, 1.0), (-0.2, 0.05), (-0.015, 0.0), (0.015, 0.0), (0.2, -0.05), (0.5, -1.0)],
            response_time_s: 0.0,
            is_dispatch_frozen: false,
        };
        settings.trip_limits[4..].copy_from_slice(&[
            create_trip_limit(TripCondition::FrequencyAboveHz(52.0), 500),
            create_trip_limit(TripCondition::FrequencyBelowHz(47.0), 500),
            None,
            None,
        ]);
        settings.enter_service.frequency_hz = Limits { lower: 49.5, upper: 50.1 };
        settings
    }
}

pub(crate) fn create_standard_droop_curve() -> Curve {
    const DEADBAND_HZ: f64 = 0.036;
    // A droop of 5 % is 3 Hz per pu, and a battery has a range of 2 pu.
    const SATURATION_HZ: f64 = DEADBAND_HZ + 2.0 * 3.0;
    vec![(-SATURATION_HZ, 2.0), (-DEADBAND_HZ, 0.0), (DEADBAND_HZ, 0.0), (SATURATION_HZ, -2.0)]
}

fn create_trip_limit(condition: TripCondition, duration_ms: u32) -> Option<TripLimit> {
    Some(TripLimit { condition, duration_ms })
}
