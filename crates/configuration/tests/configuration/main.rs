//! Tests of the configuration, the stored state and the management channel.

mod configuration;
mod fixture;
mod management;
mod stored_state;
