//! What the battery and the power electronics allow.

use quorumloop_controller_api::{Input, math};

use crate::cause::Cause;
use crate::observation::find_reading;
use crate::parameters::LoopSettings;
use crate::settings::Derating;
use crate::signal::{Limits, interpolate_curve, read_channel, read_extremes};
use crate::site::channel;

impl Derating {
    fn compute_factor(self, value: f64) -> f64 {
        math::clamp((self.end - value) / (self.end - self.start), 0.0, 1.0)
    }
}

impl LoopSettings<'_> {
    /// Returns the allowed active and reactive power in pu. Both intervals always contain 0.
    pub(crate) fn compute_power_limits(&self, input: &Input) -> (Limits, Limits) {
        let read = |channel_index| read_channel(input, channel_index);
        let battery = &self.profile.battery;
        let ([discharge_percent, discharge_v], [charge_percent, charge_v]) =
            (self.get_discharge_deratings(), self.get_charge_deratings());
        let cells = read_extremes(input, channel::CELL_TEMPERATURES);
        let heatsinks = read_extremes(input, channel::HEATSINK_TEMPERATURES);
        let heatsink_factor = battery.heatsink_celsius.compute_factor(heatsinks.upper);
        let thermal_limit = math::min(battery.hottest_cell_celsius.compute_factor(cells.upper), heatsink_factor);
        // Two independent measurements, so that one that reads too high does not raise the current.
        let cell_voltage_v = 0.5 * (read(channel::CELL_VOLTAGE_MIN) + read(channel::CELL_VOLTAGE_MAX));
        let dc_voltage_v = math::min(read(channel::DC_VOLTAGE), self.series_cell_count * cell_voltage_v);
        let power_pu_per_ampere = math::max(dc_voltage_v, 0.0) / (1000.0 * self.ratings.active_kw);
        let discharge_limits = [
            discharge_percent.compute_factor(read(channel::STATE_OF_CHARGE)),
            discharge_v.compute_factor(read(channel::CELL_VOLTAGE_MIN)),
            math::max(read(channel::DISCHARGE_CURRENT_LIMIT), 0.0)
                * power_pu_per_ampere
                * battery.discharge_efficiency_min,
        ];
        let charge_limits = [
            charge_percent.compute_factor(read(channel::STATE_OF_CHARGE)),
            charge_v.compute_factor(read(channel::CELL_VOLTAGE_MAX)),
            battery.charge_coldest_cell_celsius.compute_factor(cells.lower),
            math::max(read(channel::CHARGE_CURRENT_LIMIT), 0.0) * power_pu_per_ampere,
        ];
        let active_limits = Limits {
            lower: -charge_limits.into_iter().fold(thermal_limit, math::min),
            upper: discharge_limits.into_iter().fold(thermal_limit, math::min),
        };
        (active_limits, Limits::new_symmetric(heatsink_factor * self.ratings.reactive_max_pu))
    }

    pub(crate) fn compute_cooling_percent(&self, input: &Input) -> f64 {
        interpolate_curve(&self.profile.battery.cooling_curve, read_extremes(input, channel::CELL_TEMPERATURES).upper)
    }

    /// Returns whether the battery reports a condition that requires a trip.
    pub(crate) fn find_battery_alarm(&self, input: &Input) -> Option<Cause> {
        let read = |channel_index| find_reading(input, channel_index).map(f64::from);
        if read(channel::BATTERY_ALARMS).is_some_and(|alarms| alarms != 0.0) {
            Some(Cause::BATTERY_ALARM)
        } else if read(channel::INSULATION_RESISTANCE).is_some_and(|megohm| megohm < self.insulation_min_megohm) {
            Some(Cause::INSULATION)
        } else {
            read(channel::HYDROGEN).is_some_and(|ppm| ppm > self.hydrogen_max_ppm).then_some(Cause::HYDROGEN)
        }
    }
}
