//! The controller `inverter-50hz` as a WebAssembly module. See `inverter_module.rs`.

use quorumloop_inverter::{InverterController, Settings, Tracking};

quorumloop_controller_api::export_controller!(InverterController::new(
    "inverter-50hz",
    Settings { tracking: Tracking::Predictive, ..Settings::new_gb() }
));
