//! The battery: charge, terminal voltage and temperature.

use quorumloop_controller_api::math;

use crate::signal::apply_lag;
use crate::site::SERIES_CELL_COUNT;

pub(super) const AMBIENT_CELSIUS: f64 = 25.0;
const CAPACITY_A_S: f64 = 3750.0 * 3600.0;
const RESISTANCE_OHM: f64 = 0.02;
const HEAT_CAPACITY_J_PER_K: f64 = 40e6;
const CONDUCTANCE_W_PER_K: f64 = 5e3;
const INVERTER_EFFICIENCY: f64 = 0.98;
/// How far full cooling lowers the coolant below the ambient temperature.
const COOLING_RANGE_K: f64 = 10.0;

pub(super) struct Battery {
    /// From 0 to 1.
    pub state_of_charge: f64,
    pub voltage_v: f64,
    /// Positive when discharging.
    pub current_a: f64,
    pub cell_celsius: f64,
    pub coolant_celsius: f64,
}

impl Battery {
    pub fn new(state_of_charge: f64) -> Self {
        Self {
            state_of_charge,
            voltage_v: compute_open_circuit_voltage(state_of_charge),
            current_a: 0.0,
            cell_celsius: AMBIENT_CELSIUS + 3.0,
            coolant_celsius: AMBIENT_CELSIUS,
        }
    }

    /// `cooling` is from 0 to 1.
    pub fn advance_time(&mut self, elapsed_s: f64, ac_power_w: f64, cooling: f64) {
        let dc_power_w = ac_power_w * if ac_power_w > 0.0 { 1.0 / INVERTER_EFFICIENCY } else { INVERTER_EFFICIENCY };
        // The resistive drop is at most 3 % of the voltage, so the previous step's voltage is accurate enough here.
        self.current_a = dc_power_w / self.voltage_v;
        let discharged_share = self.current_a * elapsed_s * (1.0 / CAPACITY_A_S);
        self.state_of_charge = math::clamp(self.state_of_charge - discharged_share, 0.0, 1.0);
        self.voltage_v = compute_open_circuit_voltage(self.state_of_charge) - RESISTANCE_OHM * self.current_a;

        self.coolant_celsius = AMBIENT_CELSIUS - COOLING_RANGE_K * cooling;
        let steady_rise_k = self.current_a * self.current_a * (RESISTANCE_OHM / CONDUCTANCE_W_PER_K);
        let time_constant_count = elapsed_s * (CONDUCTANCE_W_PER_K / HEAT_CAPACITY_J_PER_K);
        self.cell_celsius = apply_lag(self.cell_celsius, self.coolant_celsius + steady_rise_k, time_constant_count);
    }
}

fn compute_open_circuit_voltage(state_of_charge: f64) -> f64 {
    SERIES_CELL_COUNT * (3.1 + 0.3 * state_of_charge)
}
