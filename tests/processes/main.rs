//! `run` and its companion commands, through the binary and on real processes. The machine may be overloaded, so only
//! the tests of faults, whose period is 50 ms, assert deadlines.

mod benchmark;
mod commands;
mod device_pairs;
mod faults;
mod fixture;
mod host_stalls;
mod lifecycle;
mod stalls;
mod time_offers;
