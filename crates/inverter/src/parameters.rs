//! The numbers that a configuration can set for each loop. [`Settings`] gives their defaults, and everything else.

use std::ops::Deref;

use quorumloop_controller_api::Parameter;
use zerocopy::{FromBytes, Immutable, KnownLayout};

use crate::power::Ratings;
use crate::settings::{Derating, Settings, TripCondition, TripLimit, create_standard_droop_curve};
use crate::signal::Limits;
use crate::site::{
    NOMINAL_PHASE_VOLTAGE_V, RATED_APPARENT_POWER_KVA, RATED_POWER_KW, REACTIVE_POWER_MAX_KVAR, SERIES_CELL_COUNT,
    channel,
};

/// A day.
const DURATION_MAX_S: f64 = 86_400.0;
const DROOP_MIN_PERCENT: f64 = 0.1;
/// The default of IEEE 1547.
pub(crate) const DROOP_DEADBAND_HZ: f64 = 0.036;

macro_rules! declare_parameters {
    ($settings:ident; $($name:ident: $unit:literal, $range:expr, $default:expr;)*) => {
        /// The start of a loop's parameter values. A limit and a duration for each trip limit follow.
        #[derive(FromBytes, Immutable, KnownLayout)]
        #[repr(C)]
        pub(crate) struct Parameters {
            $(pub $name: f64),*
        }

        fn list_fixed_parameters($settings: &Settings) -> Vec<Parameter> {
            vec![$(Parameter::new(stringify!($name), $unit, $range, $default)),*]
        }
    };
}

declare_parameters! {
    settings;
    rated_power_kw: "kW", 1.0..=1e6, RATED_POWER_KW;
    rated_apparent_power_percent: "%", 100.0..=200.0, 100.0 * RATED_APPARENT_POWER_KVA / RATED_POWER_KW;
    reactive_power_max_percent: "%", 0.0..=100.0, 100.0 * REACTIVE_POWER_MAX_KVAR / RATED_APPARENT_POWER_KVA;
    nominal_phase_voltage_v: "V", 50.0..=500e3, NOMINAL_PHASE_VOLTAGE_V;
    series_cell_count: "", 1.0..=10_000.0, settings.battery.series_cell_count.into();

    droop_percent: "%", 0.0..=100.0, if has_standard_droop(settings) { 5.0 } else { 0.0 };
    droop_deadband_hz: "Hz", 0.0..=2.0, DROOP_DEADBAND_HZ;
    droop_during_ramp: "", 0.0..=1.0, settings.frequency_response.is_dispatch_frozen.into();
    frequency_response_time_s: "s", 0.0..=600.0, settings.frequency_response.response_time_s;

    dispatch_ramp_pu_per_s: "pu/s", 1e-4..=1e3, settings.dispatch_ramp_pu_per_s;
    output_ramp_pu_per_s: "pu/s", 1e-4..=1e3, settings.output_ramp_pu_per_s;
    limit_recovery_ramp_pu_per_s: "pu/s", 1e-5..=1e3, 0.001;
    resume_timeout_s: "s", 0.0..=DURATION_MAX_S, f64::from(settings.resume_timeout_ms) / 1e3;

    enter_service_delay_s: "s", 0.0..=DURATION_MAX_S, f64::from(settings.enter_service.delay_ms) / 1e3;
    enter_service_ramp_s: "s", 0.0..=DURATION_MAX_S, settings.enter_service.ramp_time_s;
    enter_service_voltage_min_pu: "pu", 0.0..=1.0, settings.enter_service.voltage_pu.lower;
    enter_service_voltage_max_pu: "pu", 1.0..=2.0, settings.enter_service.voltage_pu.upper;
    enter_service_frequency_min_hz: "Hz", 40.0..=settings.nominal_frequency_hz, settings.enter_service.frequency_hz.lower;
    enter_service_frequency_max_hz: "Hz", settings.nominal_frequency_hz..=70.0, settings.enter_service.frequency_hz.upper;
    cessation_voltage_min_pu: "pu", 0.0..=1.0, settings.cessation_voltage_pu.lower;
    cessation_voltage_max_pu: "pu", 1.0..=2.0, settings.cessation_voltage_pu.upper;

    insulation_min_megohm: "Mohm", 0.0..=1000.0, settings.battery.insulation_min_megohm;
    hydrogen_max_ppm: "ppm", 0.0..=1e6, settings.battery.hydrogen_max_ppm;
    reverse_power_percent: "%", 0.5..=100.0, 3.0;
    reverse_power_s: "s", 0.1..=DURATION_MAX_S, 2.0;

    discharge_derating_start_percent: "%", 0.0..=100.0, settings.battery.discharge_state_of_charge_percent.start;
    discharge_derating_end_percent: "%", 0.0..=100.0, settings.battery.discharge_state_of_charge_percent.end;
    charge_derating_start_percent: "%", 0.0..=100.0, settings.battery.charge_state_of_charge_percent.start;
    charge_derating_end_percent: "%", 0.0..=100.0, settings.battery.charge_state_of_charge_percent.end;
    discharge_derating_start_v: "V", 0.0..=5.0, settings.battery.discharge_cell_voltage_v.start;
    discharge_derating_end_v: "V", 0.0..=5.0, settings.battery.discharge_cell_voltage_v.end;
    charge_derating_start_v: "V", 0.0..=5.0, settings.battery.charge_cell_voltage_v.start;
    charge_derating_end_v: "V", 0.0..=5.0, settings.battery.charge_cell_voltage_v.end;

    reading_age_max_ms: "ms", 1.0..=1e6, settings.fast_age_max_ms.into();
    battery_reading_age_max_ms: "ms", 1.0..=1e6, settings.slow_age_max_ms.into();
}

/// With the curve of IEEE 1547, the droop's parameters describe the whole frequency response.
pub(crate) fn has_standard_droop(settings: &Settings) -> bool {
    settings.frequency_response.curve == create_standard_droop_curve()
}

impl TripCondition {
    /// Returns the start of its parameters' names, the limit's unit, and the limit.
    fn describe_limit(self) -> (&'static str, &'static str, f64) {
        match self {
            Self::VoltageAbovePu(limit) => ("overvoltage", "pu", limit),
            Self::VoltageBelowPu(limit) => ("undervoltage", "pu", limit),
            Self::FrequencyAboveHz(limit) => ("overfrequency", "Hz", limit),
            Self::FrequencyBelowHz(limit) => ("underfrequency", "Hz", limit),
        }
    }
}

/// Returns the parameters for the limit and the duration of each trip limit that `settings` has. As in IEEE 1547, number 1 of a
/// kind is the limit that is nearest to the nominal value.
pub(crate) fn list_trip_parameters(settings: &Settings) -> Vec<[Parameter; 2]> {
    let limits = Vec::from_iter(settings.trip_limits.iter().flatten());
    let create_parameters = |(index, &&TripLimit { condition, duration_ms }): (usize, &&TripLimit)| {
        let (kind, unit, limit) = condition.describe_limit();
        let (nominal, minimum, maximum) =
            if unit == "pu" { (1.0, 0.0, 2.0) } else { (settings.nominal_frequency_hz, 40.0, 70.0) };
        let is_nearer = |&(other_index, other): &(usize, &&TripLimit)| {
            let (other_kind, _, other_limit) = other.condition.describe_limit();
            other_kind == kind && ((other_limit - nominal).abs(), other_index) < ((limit - nominal).abs(), index)
        };
        let prefix = format!("{kind}_{}", 1 + limits.iter().enumerate().filter(is_nearer).count());
        let range = if kind.starts_with("over") { nominal..=maximum } else { minimum..=nominal };
        [
            Parameter::new(format!("{prefix}_{}", unit.to_lowercase()), unit, range, limit),
            Parameter::new(format!("{prefix}_s"), "s", 0.0..=DURATION_MAX_S, f64::from(duration_ms) / 1e3),
        ]
    };
    limits.iter().enumerate().map(create_parameters).collect()
}

pub(crate) fn list_parameters(settings: &Settings) -> Vec<Parameter> {
    list_fixed_parameters(settings).into_iter().chain(list_trip_parameters(settings).into_iter().flatten()).collect()
}

impl Parameters {
    /// Returns the fixed parameters, and the limit and the duration of each trip limit.
    #[inline]
    pub fn split_values(values: &[f64]) -> Option<(&Self, &[[f64; 2]])> {
        let (fixed, trip_values) = values.split_at_checked(size_of::<Self>() / size_of::<f64>())?;
        Some((Self::ref_from_bytes(zerocopy::IntoBytes::as_bytes(fixed)).ok()?, trip_values.as_chunks().0))
    }

    #[inline]
    pub fn compute_ratings(&self) -> Ratings {
        Ratings {
            active_kw: self.rated_power_kw,
            apparent_kva: self.rated_power_kw * self.rated_apparent_power_percent / 100.0,
            reactive_max_pu: self.reactive_power_max_percent / 100.0,
        }
    }

    pub fn get_enter_service_voltage_pu(&self) -> Limits {
        Limits { lower: self.enter_service_voltage_min_pu, upper: self.enter_service_voltage_max_pu }
    }

    pub fn get_enter_service_frequency_hz(&self) -> Limits {
        Limits { lower: self.enter_service_frequency_min_hz, upper: self.enter_service_frequency_max_hz }
    }

    pub fn get_cessation_voltage_pu(&self) -> Limits {
        Limits { lower: self.cessation_voltage_min_pu, upper: self.cessation_voltage_max_pu }
    }

    /// Returns those of the state of charge and of the cell voltage.
    pub fn get_discharge_deratings(&self) -> [Derating; 2] {
        [
            Derating { start: self.discharge_derating_start_percent, end: self.discharge_derating_end_percent },
            Derating { start: self.discharge_derating_start_v, end: self.discharge_derating_end_v },
        ]
    }

    /// Returns those of the state of charge and of the cell voltage.
    pub fn get_charge_deratings(&self) -> [Derating; 2] {
        [
            Derating { start: self.charge_derating_start_percent, end: self.charge_derating_end_percent },
            Derating { start: self.charge_derating_start_v, end: self.charge_derating_end_v },
        ]
    }
}

/// Returns each channel's reading at a site with `parameters`, over that at the reference site in the same state per unit.
pub(crate) fn compute_channel_scales(parameters: &Parameters) -> [f32; channel::COUNT] {
    let active = parameters.rated_power_kw / RATED_POWER_KW;
    let apparent = parameters.compute_ratings().apparent_kva / RATED_APPARENT_POWER_KVA;
    let ac_voltage = parameters.nominal_phase_voltage_v / NOMINAL_PHASE_VOLTAGE_V;
    let dc_voltage = parameters.series_cell_count / SERIES_CELL_COUNT;
    let mut scales = [1.0; channel::COUNT];
    scales[channel::PHASE_VOLTAGES].fill(ac_voltage);
    scales[channel::PHASE_CURRENTS].fill(apparent / ac_voltage);
    (scales[channel::ACTIVE_POWER], scales[channel::REACTIVE_POWER]) = (active, apparent);
    scales[channel::DC_VOLTAGE] = dc_voltage;
    scales[channel::DC_CURRENT..channel::RACK_CURRENTS.end].fill(active / dc_voltage);
    scales[channel::CHARGE_CURRENT_LIMIT..=channel::DISCHARGE_CURRENT_LIMIT].fill(active / dc_voltage);
    scales.map(|scale| scale as f32)
}

/// Everything that configures one loop. It dereferences to the loop's [`Parameters`].
pub(crate) struct LoopSettings<'a> {
    /// For what is no parameter.
    pub profile: &'a Settings,
    pub ratings: Ratings,
    parameters: &'a Parameters,
    trip_values: &'a [[f64; 2]],
}

impl Deref for LoopSettings<'_> {
    type Target = Parameters;

    #[inline]
    fn deref(&self) -> &Parameters {
        self.parameters
    }
}

/// Fails unless the first parameter is below the second, and names both.
macro_rules! check_order {
    ($settings:ident, $($lower:ident $operator:tt $upper:ident),*) => {$(
        let is_ordered = $settings.$lower $operator $settings.$upper;
        if !is_ordered {
            let (lower, upper, operator) = (stringify!($lower), stringify!($upper), stringify!($operator));
            return Err(format!("{lower} = {} and {upper} = {}: expected {lower} {operator} {upper}", $settings.$lower, $settings.$upper));
        }
    )*};
}

impl<'a> LoopSettings<'a> {
    /// `values` are those of [`list_parameters`] for `profile`.
    #[inline]
    pub fn new(profile: &'a Settings, values: &'a [f64]) -> Self {
        let (parameters, trip_values) = Parameters::split_values(values).expect("each parameter has a value");
        Self { profile, ratings: parameters.compute_ratings(), parameters, trip_values }
    }

    /// Returns the index of each trip limit in [`Settings::trip_limits`], its condition, and its duration in seconds.
    #[inline]
    pub fn list_trip_limits(&self) -> impl Iterator<Item = (usize, TripCondition, f64)> {
        let limits = self.profile.trip_limits.iter().enumerate();
        let conditions = limits.filter_map(|(index, limit)| Some((index, limit.as_ref()?.condition)));
        conditions.zip(self.trip_values).map(|((index, condition), &[limit, duration_s])| {
            let condition = match condition {
                TripCondition::VoltageAbovePu(_) => TripCondition::VoltageAbovePu(limit),
                TripCondition::VoltageBelowPu(_) => TripCondition::VoltageBelowPu(limit),
                TripCondition::FrequencyAboveHz(_) => TripCondition::FrequencyAboveHz(limit),
                TripCondition::FrequencyBelowHz(_) => TripCondition::FrequencyBelowHz(limit),
            };
            (index, condition, duration_s)
        })
    }

    /// Refuses values with which the site could not run, or would act on outdated readings.
    pub fn check_consistency(&self, period_ns: i64) -> Result<(), String> {
        check_order!(
            self,
            discharge_derating_end_percent < discharge_derating_start_percent,
            charge_derating_start_percent < charge_derating_end_percent,
            discharge_derating_end_percent < charge_derating_end_percent,
            discharge_derating_end_v < discharge_derating_start_v,
            charge_derating_start_v < charge_derating_end_v,
            discharge_derating_end_v < charge_derating_end_v,
            enter_service_voltage_min_pu < enter_service_voltage_max_pu,
            enter_service_frequency_min_hz < enter_service_frequency_max_hz,
            cessation_voltage_min_pu <= enter_service_voltage_min_pu,
            enter_service_voltage_max_pu <= cessation_voltage_max_pu,
            dispatch_ramp_pu_per_s <= output_ramp_pu_per_s
        );
        for (name, value) in
            [("series_cell_count", self.series_cell_count), ("droop_during_ramp", self.droop_during_ramp)]
        {
            if value.fract() != 0.0 {
                return Err(format!("{name} = {value} is not an integer"));
            }
        }
        if self.droop_percent != 0.0 && self.droop_percent < DROOP_MIN_PERCENT {
            return Err(format!(
                "droop_percent = {} is out of range: expected 0, or at least {DROOP_MIN_PERCENT} %",
                self.droop_percent
            ));
        }
        for ((_, condition, _), [Parameter { name, .. }, _]) in
            self.list_trip_limits().zip(list_trip_parameters(self.profile))
        {
            let (voltage_pu, frequency_hz) =
                (self.get_enter_service_voltage_pu(), self.get_enter_service_frequency_hz());
            let (is_inside, bound_name, bound) = match condition {
                TripCondition::VoltageAbovePu(limit) => (limit < voltage_pu.upper, "voltage_max_pu", voltage_pu.upper),
                TripCondition::VoltageBelowPu(limit) => (limit > voltage_pu.lower, "voltage_min_pu", voltage_pu.lower),
                TripCondition::FrequencyAboveHz(limit) => {
                    (limit < frequency_hz.upper, "frequency_max_hz", frequency_hz.upper)
                }
                TripCondition::FrequencyBelowHz(limit) => {
                    (limit > frequency_hz.lower, "frequency_min_hz", frequency_hz.lower)
                }
            };
            if is_inside {
                let limit = condition.describe_limit().2;
                return Err(format!(
                    "{name} = {limit} is within enter_service_{bound_name} = {bound}, so the site would enter service and trip again"
                ));
            }
        }
        let age_limits = [
            ("reading_age_max_ms", self.reading_age_max_ms),
            ("battery_reading_age_max_ms", self.battery_reading_age_max_ms),
        ];
        let minimum_ms = 2.0 * period_ns as f64 / 1e6;
        match age_limits.into_iter().find(|&(_, limit_ms)| limit_ms < minimum_ms) {
            Some((name, limit_ms)) => Err(format!(
                "{name} = {limit_ms} is under 2 periods, so lost readings would stop the site. Shorten the period, or set \
                 that parameter to at least {minimum_ms} if the site may run on readings of that age"
            )),
            None => Ok(()),
        }
    }
}
