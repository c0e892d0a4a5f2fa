//! What the battery and the power electronics allow.

use quorumloop_controller::{Input, math};

use crate::settings::{BatterySettings, Derating};
use crate::signal::{Limits, interpolate, read_channel, read_extremes};
use crate::site::{RATED_POWER_KW, channel, round_to_integer};

impl Derating {
    fn compute_factor(self, value: f64) -> f64 {
        math::clamp((self.end - value) / (self.end - self.start), 0.0, 1.0)
    }
}

impl BatterySettings {
    /// Returns the allowed active power in pu. The interval always contains 0.
    pub(crate) fn compute_power_limits(&self, input: &Input) -> Limits {
        let read = |channel_index| read_channel(input, channel_index);
        let cells = read_extremes(input, channel::CELL_TEMPERATURES);
        let heatsinks = read_extremes(input, channel::HEATSINK_TEMPERATURES);
        let thermal_limit = math::min(
            self.hottest_cell_celsius.compute_factor(cells.upper),
            self.heatsink_celsius.compute_factor(heatsinks.upper),
        );
        let power_pu_per_ampere = math::max(read(channel::DC_VOLTAGE), 0.0) / (1000.0 * RATED_POWER_KW);
        let discharge_limits = [
            self.discharge_state_of_charge_percent.compute_factor(read(channel::STATE_OF_CHARGE)),
            self.discharge_cell_voltage_v.compute_factor(read(channel::CELL_VOLTAGE_MIN)),
            math::max(read(channel::DISCHARGE_CURRENT_LIMIT), 0.0) * power_pu_per_ampere,
        ];
        let charge_limits = [
            self.charge_state_of_charge_percent.compute_factor(read(channel::STATE_OF_CHARGE)),
            self.charge_cell_voltage_v.compute_factor(read(channel::CELL_VOLTAGE_MAX)),
            self.charge_coldest_cell_celsius.compute_factor(cells.lower),
            math::max(read(channel::CHARGE_CURRENT_LIMIT), 0.0) * power_pu_per_ampere,
        ];
        Limits {
            lower: -charge_limits.into_iter().fold(thermal_limit, math::min),
            upper: discharge_limits.into_iter().fold(thermal_limit, math::min),
        }
    }

    pub(crate) fn compute_cooling_percent(&self, input: &Input) -> f64 {
        interpolate(&self.cooling_curve, read_extremes(input, channel::CELL_TEMPERATURES).upper)
    }

    /// Returns whether the battery reports a condition that requires a trip.
    pub(crate) fn has_alarm(&self, input: &Input) -> bool {
        round_to_integer(input.get_value(channel::BATTERY_ALARMS)) != 0
            || read_channel(input, channel::INSULATION_RESISTANCE) < self.insulation_min_megohm
            || read_channel(input, channel::HYDROGEN) > self.hydrogen_max_ppm
    }
}
