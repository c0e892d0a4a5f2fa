//! The ratings, channels and setpoints of one site, which the controller and the plant share.

use std::iter::repeat_n;
use std::ops::{Range, RangeInclusive};

use quorumloop_controller_api::{Channel, CommandField, Description, Setpoint, Source, UNLIMITED_RANGE};

/// The default. This and the next 3 constants describe the reference site, which parameters scale.
pub const RATED_POWER_KW: f64 = 2500.0;
pub const RATED_APPARENT_POWER_KVA: f64 = 2750.0;
pub const REACTIVE_POWER_MAX_KVAR: f64 = 1210.0;
/// Phase to neutral, for 690 V between phases.
pub const NOMINAL_PHASE_VOLTAGE_V: f64 = 398.4;
pub(crate) const SERIES_CELL_COUNT: f64 = 416.0;
/// The lag with which the delivered power follows the applied setpoint.
pub const INVERTER_TIME_CONSTANT_S: f64 = 0.02;

/// Increased whenever a change alters any output or state bit.
pub(crate) const VERSION: u32 = 7;

/// The setpoints while a trip cannot be ruled out. No other setpoints have this cooling.
pub const UNKNOWN_STATE_SETPOINTS: [f32; setpoint::COUNT] = [0.0, 0.0, Mode::GridTrip as u8 as f32, 99.0];

/// The setpoints under an operator's trip.
pub const TRIP_SETPOINTS: [f32; setpoint::COUNT] = [0.0, 0.0, Mode::Trip as u8 as f32, 100.0];

/// Channel indexes.
pub mod channel {
    use super::Range;

    pub const PHASE_VOLTAGES: Range<usize> = 0..3;
    pub const PHASE_CURRENTS: Range<usize> = 3..6;
    pub const FREQUENCY: usize = 6;
    pub const FREQUENCY_RATE: usize = 7;
    pub const ACTIVE_POWER: usize = 8;
    pub const REACTIVE_POWER: usize = 9;
    pub const GRID_VOLTAGE: usize = 10;
    pub const DC_VOLTAGE: usize = 11;
    pub const DC_CURRENT: usize = 12;
    pub const RACK_CURRENTS: Range<usize> = 13..17;
    pub const CELL_VOLTAGE_MIN: usize = 17;
    pub const CELL_VOLTAGE_MAX: usize = 18;
    pub const STATE_OF_CHARGE: usize = 19;
    pub const STATE_OF_HEALTH: usize = 20;
    pub const CHARGE_CURRENT_LIMIT: usize = 21;
    pub const DISCHARGE_CURRENT_LIMIT: usize = 22;
    pub const CELL_TEMPERATURES: Range<usize> = 23..31;
    pub const HEATSINK_TEMPERATURES: Range<usize> = 31..34;
    pub const COOLANT_TEMPERATURE: usize = 34;
    pub const AMBIENT_TEMPERATURE: usize = 35;
    pub const INSULATION_RESISTANCE: usize = 36;
    pub const HYDROGEN: usize = 37;
    /// A bit field; see [`switch`](super::switch).
    pub const SWITCH_STATUS: usize = 38;
    /// A bit field; any value other than 0 trips the site.
    pub const BATTERY_ALARMS: usize = 39;
    /// The applied or held value of each setpoint, in setpoint order.
    pub const FEEDBACK: Range<usize> = 40..44;
    pub const COUNT: usize = FEEDBACK.end;

    /// Electrical measurements, which change every period.
    pub const FAST: Range<usize> = 0..CELL_VOLTAGE_MIN;
    /// Battery and thermal measurements, which real devices update at 1 to 10 Hz.
    pub const SLOW: Range<usize> = CELL_VOLTAGE_MIN..SWITCH_STATUS;
    /// Bit fields and feedback, which have no noise.
    pub const STATUS: Range<usize> = SWITCH_STATUS..COUNT;

    /// The feedback of power and mode.
    pub(crate) const USED_FEEDBACK: Range<usize> = FEEDBACK.start..FEEDBACK.start + super::setpoint::COOLING;
    /// The channels that a control function reads, by age limit. All others are only recorded.
    pub(crate) const USED_FAST: [Range<usize>; 5] = [
        PHASE_VOLTAGES,
        FREQUENCY..FREQUENCY_RATE,
        ACTIVE_POWER..DC_CURRENT,
        SWITCH_STATUS..BATTERY_ALARMS,
        USED_FEEDBACK,
    ];
    pub(crate) const USED_SLOW: [Range<usize>; 4] = [
        CELL_VOLTAGE_MIN..STATE_OF_HEALTH,
        CHARGE_CURRENT_LIMIT..COOLANT_TEMPERATURE,
        INSULATION_RESISTANCE..SWITCH_STATUS,
        BATTERY_ALARMS..FEEDBACK.start,
    ];

    pub(crate) fn is_slow(channel_index: usize) -> bool {
        SLOW.contains(&channel_index) || channel_index == BATTERY_ALARMS
    }
}

/// Setpoint indexes. The first three are also the indexes of the operator command's fields.
pub mod setpoint {
    pub const ACTIVE_POWER: usize = 0;
    pub const REACTIVE_POWER: usize = 1;
    pub const MODE: usize = 2;
    pub const COOLING: usize = 3;
    pub const COUNT: usize = 4;
}

/// The bits of the switch status channel.
pub mod switch {
    pub const BREAKER_CLOSED: u32 = 1;
    pub const CONTACTOR_CLOSED: u32 = 2;
    pub const EMERGENCY_STOP: u32 = 4;
}

/// The operating mode, as a setpoint and as a command field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// No power. The breaker stays as it is, so this mode neither causes nor clears a trip.
    Standby = 0,
    /// Follow the power setpoints. The only mode that closes the breaker.
    Run = 1,
    /// No power during a voltage excursion; the breaker stays as it is.
    Cease = 2,
    /// No power, and the breaker opens.
    Trip = 3,
    /// No power after a grid trip or lost state; the breaker stays as it is. No command can request it.
    GridTrip = 4,
}

impl Mode {
    /// Decodes the nearest mode.
    pub fn from_value(value: f32) -> Self {
        match round_to_integer(value) {
            0 => Self::Standby,
            1 => Self::Run,
            2 => Self::Cease,
            4 => Self::GridTrip,
            _ => Self::Trip,
        }
    }

    pub fn is_trip(self) -> bool {
        matches!(self, Self::Trip | Self::GridTrip)
    }

    pub fn to_value(self) -> f32 {
        f32::from(self as u8)
    }
}

/// Decodes a mode or a bit field. Negative values become 0.
pub(crate) fn round_to_integer(value: f32) -> u32 {
    (value + 0.5) as u32
}

/// Name, unit, number of channels, plausible range and typical reading, in channel order.
///
/// A range is wider than the site's operating range, because the readings of a real fault must reach the protection,
/// and is open towards the readings that trip at once. It excludes the usual error codes, such as 6553.5 and -3276.8.
const MEASUREMENTS: [(&str, &str, usize, RangeInclusive<f32>, f32); 24] = [
    ("phase_voltage", "V", 3, -20.0..=800.0, 400.0),
    ("phase_current", "A", 3, -100.0..=6000.0, 630.0),
    ("frequency", "Hz", 1, 40.0..=70.0, 60.0),
    ("frequency_rate", "Hz/s", 1, -50.0..=50.0, 0.0),
    ("active_power", "kW", 1, -5000.0..=5000.0, 750.0),
    ("reactive_power", "kvar", 1, -5000.0..=5000.0, 0.0),
    ("grid_voltage", "pu", 1, -0.05..=2.0, 1.0),
    ("dc_voltage", "V", 1, -20.0..=1600.0, 1340.0),
    ("dc_current", "A", 1, -6000.0..=6000.0, 570.0),
    ("rack_current", "A", 4, -1500.0..=1500.0, 143.0),
    ("cell_voltage_min", "V", 1, 0.0..=5.0, 3.21),
    ("cell_voltage_max", "V", 1, 0.0..=5.0, 3.23),
    ("state_of_charge", "%", 1, -5.0..=105.0, 50.0),
    ("state_of_health", "%", 1, 0.0..=120.0, 98.0),
    ("charge_current_limit", "A", 1, -6000.0..=6000.0, 2200.0),
    ("discharge_current_limit", "A", 1, -6000.0..=6000.0, 2200.0),
    ("cell_temperature", "degC", 8, -60.0..=300.0, 28.0),
    ("heatsink_temperature", "degC", 3, -60.0..=300.0, 36.0),
    ("coolant_temperature", "degC", 1, -60.0..=150.0, 21.0),
    ("ambient_temperature", "degC", 1, -60.0..=100.0, 25.0),
    ("insulation_resistance", "Mohm", 1, f32::MIN..=5000.0, 5.0),
    ("hydrogen", "ppm", 1, -100.0..=f32::MAX, 20.0),
    ("switch_status", "", 1, UNLIMITED_RANGE, 3.0),
    ("battery_alarms", "", 1, UNLIMITED_RANGE, 0.0),
];

/// A feedback channel is unlimited: the tracker bounds it by the controller's own output.
pub(crate) fn get_plausible_range(channel_index: usize) -> RangeInclusive<f32> {
    let mut ranges = MEASUREMENTS.into_iter().flat_map(|(_, _, count, range, _)| repeat_n(range, count));
    ranges.nth(channel_index).unwrap_or(UNLIMITED_RANGE)
}

/// Returns the readings of a 60 Hz site that discharges at 750 kW.
pub(crate) fn get_typical_readings() -> Vec<f32> {
    let measured = MEASUREMENTS.into_iter().flat_map(|(_, _, count, _, reading)| repeat_n(reading, count));
    measured.chain([750.0, 0.0, Mode::Run.to_value(), 40.0]).collect()
}

pub(crate) fn build_description(name: &str) -> Description {
    let setpoints = vec![
        Setpoint::new("active_power", "kW", 0.0),
        Setpoint::new("reactive_power", "kvar", 0.0),
        Setpoint::new("mode", "", Mode::Standby.to_value()),
        Setpoint::new("cooling", "%", 100.0),
    ];
    let measured = MEASUREMENTS.into_iter().flat_map(|(name, unit, count, ..)| {
        (1..=count)
            .map(move |number| Channel::new(if count == 1 { name.into() } else { format!("{name}_{number}") }, unit))
    });
    let feedback = setpoints
        .iter()
        .enumerate()
        .map(|(index, Setpoint { name, unit, .. })| Channel::new_feedback(format!("applied_{name}"), unit, index));
    let (power_max, reactive_max) = (RATED_POWER_KW as f32, REACTIVE_POWER_MAX_KVAR as f32);
    Description {
        name: name.to_owned(),
        version: VERSION,
        channels: measured.chain(feedback).collect(),
        sources: vec![
            Source::new("ac", (0..channel::DC_VOLTAGE).chain([channel::SWITCH_STATUS]).chain(channel::FEEDBACK)),
            Source::new("dc", channel::DC_VOLTAGE..channel::FAST.end),
            Source::new("battery", channel::SLOW.chain([channel::BATTERY_ALARMS])),
        ],
        setpoints,
        command_fields: vec![
            CommandField::new("active_power_kw", -power_max..=power_max),
            CommandField::new("reactive_power_kvar", -reactive_max..=reactive_max),
            CommandField::new("mode", Mode::Standby.to_value()..=Mode::Trip.to_value()),
        ],
    }
}
