//! The controller `inverter` as a WebAssembly module. `scripts/build-rust-module --package quorumloop-inverter --example inverter_module`
//! builds it. It has no plant, so a scenario runs it against that of the built-in controller.

use quorumloop_inverter::{InverterController, Settings, Tracking};

quorumloop_controller_api::export_controller!(InverterController::new(
    "inverter",
    Settings { tracking: Tracking::Predictive, ..Settings::new_ieee_1547() }
));
