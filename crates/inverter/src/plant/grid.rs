//! The frequency of the power system: inertia, load damping and a governor.

/// The parameters of a power system.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct GridModel {
    pub nominal_frequency_hz: f64,
    /// The kinetic energy of all rotating machines.
    pub inertia_mw_s: f64,
    pub damping_mw_per_hz: f64,
    /// The generating capacity that responds with a droop of 5 %.
    pub governed_capacity_mw: f64,
    /// The generation that the `frequency_drop` event disconnects.
    pub generation_loss_mw: f64,
}

impl GridModel {
    /// A system of the size of Great Britain's, on which one site has no measurable effect.
    pub fn new_interconnected(nominal_frequency_hz: f64) -> Self {
        Self {
            nominal_frequency_hz,
            inertia_mw_s: 215_000.0,
            damping_mw_per_hz: 500.0,
            governed_capacity_mw: 10_000.0,
            generation_loss_mw: 1_900.0,
        }
    }

    /// A system small enough that one site changes its frequency.
    pub fn new_island(nominal_frequency_hz: f64) -> Self {
        Self {
            nominal_frequency_hz,
            inertia_mw_s: 100.0,
            damping_mw_per_hz: 0.5,
            governed_capacity_mw: 20.0,
            generation_loss_mw: 1.0,
        }
    }
}

const GOVERNOR_DROOP: f64 = 0.05;
const GOVERNOR_TIME_CONSTANT_S: f64 = 8.0;

pub(super) struct Grid {
    pub deviation_hz: f64,
    governor_mw: f64,
    hz_per_mw_s: f64,
    damping_mw_per_hz: f64,
    governor_mw_per_hz: f64,
}

impl Grid {
    pub fn new(model: &GridModel) -> Self {
        Self {
            deviation_hz: 0.0,
            governor_mw: 0.0,
            hz_per_mw_s: model.nominal_frequency_hz / (2.0 * model.inertia_mw_s),
            damping_mw_per_hz: model.damping_mw_per_hz,
            governor_mw_per_hz: model.governed_capacity_mw / (GOVERNOR_DROOP * model.nominal_frequency_hz),
        }
    }

    /// Takes one backward Euler step, which is stable for any `elapsed_s`. `surplus_mw` is generation minus load.
    pub fn advance_time(&mut self, elapsed_s: f64, surplus_mw: f64) {
        let retained_share = GOVERNOR_TIME_CONSTANT_S / (GOVERNOR_TIME_CONSTANT_S + elapsed_s);
        let retained_mw = retained_share * self.governor_mw;
        let response_mw_per_hz = (1.0 - retained_share) * self.governor_mw_per_hz;
        let hz_per_mw = self.hz_per_mw_s * elapsed_s;
        self.deviation_hz = (self.deviation_hz + hz_per_mw * (surplus_mw + retained_mw))
            / (1.0 + hz_per_mw * (self.damping_mw_per_hz + response_mw_per_hz));
        self.governor_mw = retained_mw - response_mw_per_hz * self.deviation_hz;
    }
}
