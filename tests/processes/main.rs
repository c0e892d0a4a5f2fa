//! `run` and its companion commands, through the binary and on real processes. The machine may be overloaded, so these
//! tests assert safety and recovery, and no deadline.

mod benchmark;
mod commands;
mod faults;
mod fixture;
mod lifecycle;
