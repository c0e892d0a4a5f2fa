//! Scripted tests of single rules. `crates/verification` checks the same code under random faults.

mod actuator;
mod agreement;
mod ballots;
mod cluster;
mod early_votes;
mod epochs;
mod fast_path;
mod fixture;
mod leftovers;
mod overload;
mod readings;
mod rejoin;
mod short_votes;
mod state_transfer;
mod suspicion;
mod timeline;
