//! Runs a scenario with faults, on real processes or in virtual time, and checks the promises against the recording.

pub mod entry;
pub mod manifest;
pub mod scenario;
