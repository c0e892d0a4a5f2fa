//! Tests of the controller interfaces through the crate's public API.

mod c_library;
mod check;
mod command;
mod conversion;
mod program;
mod ride_through;
mod trace;
