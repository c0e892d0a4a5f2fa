//! Commands of the `quorumloop` binary on users' controllers and files. These tests assert no deadline.

mod controllers;
mod crafted_recordings;
mod dispatch;
mod fixture;
#[cfg(feature = "modules")]
mod modules;
mod stored_recordings;
mod traces;
