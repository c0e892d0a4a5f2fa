//! Tests of the configuration, the stored state and the management channel.

mod apply;
mod configuration;
mod deployment;
mod device_pairs;
mod file_edits;
mod fixture;
mod management;
mod management_faults;
mod member_replacement;
mod stored_state;
