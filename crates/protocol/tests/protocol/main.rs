//! Scripted tests of single rules. `crates/verification` checks the same code under random faults.

mod actuator;
mod agreement;
mod ballots;
mod bit_set;
mod candidates;
mod cluster;
mod deferral;
mod digests;
mod documented_trace;
mod early_votes;
mod epochs;
mod evidence;
mod fetch_window;
mod fixture;
mod later_states;
mod leftovers;
mod observed_votes;
mod overload;
mod ranges;
mod readings;
mod references;
mod rejoin;
mod shard;
mod state_transfer;
mod statuses;
mod timeline;
