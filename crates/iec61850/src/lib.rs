//! A gateway between loops and IEC 61850 equipment: GOOSE out, and GOOSE and Sampled Values in. `docs/iec61850.md` is its
//! manual, and `README.md` its reference.

mod actuator;
mod check;
mod configuration;
mod deadlines;
mod estimator;
mod frequency;
#[doc(hidden)]
pub mod fuzzing;
mod gateway;
mod goose;
mod sampled_values;
mod scl;
mod sensor;
mod sequence;
mod setpoint_message;
mod socket;
mod subscriber;
mod subscription;
mod survey;
mod tables;
mod template;
#[cfg(test)]
mod tests;

pub use check::{CheckResult, FrameSource, check_bus};
pub use configuration::{list_buses, parse_interface};
pub use gateway::Gateway;
pub use scl::format_scl;
pub use template::add_tables;
