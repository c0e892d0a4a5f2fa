//! Tests of the configuration, the management channel, and status and metrics in virtual time.

mod configuration;
mod fixture;
mod flight_recorder;
mod management;
mod preflight;
mod status;
mod stored_state;
