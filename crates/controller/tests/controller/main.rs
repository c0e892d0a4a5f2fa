//! Tests of the controller interfaces through the crate's public API.

mod c_library;
mod c_linking;
mod check;
mod command;
mod conditions;
mod conversion;
mod host_failures;
mod isolation;
mod optional_items;
mod program;
mod ride_through;
mod trial;
