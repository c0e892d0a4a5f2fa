//! Runs a scenario with faults, on real processes or in virtual time, and checks the promises against the recording.

mod assembly;
pub mod entry;
mod faults;
pub mod manifest;
pub mod scenario;
pub mod simulator;
mod timeline;
