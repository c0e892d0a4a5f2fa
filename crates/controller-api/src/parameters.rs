//! The numbers with which a configuration tunes a controller, and the limits that follow from them.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// The most parameters that a controller can declare.
pub const PARAMETER_COUNT_MAX: usize = 128;

/// A number that a configuration or a scenario can set for each loop.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parameter {
    /// Its key in a table `parameters`: ASCII letters, digits and `_`.
    pub name: String,
    /// The unit's symbol, such as `kW`.
    pub unit: String,
    /// The values that it may have.
    pub range: RangeInclusive<f64>,
    /// The value for a loop that sets none.
    pub default: f64,
}

impl Parameter {
    /// A parameter that accepts the values in `range`.
    pub fn new(name: impl Into<String>, unit: impl Into<String>, range: RangeInclusive<f64>, default: f64) -> Self {
        Self { name: name.into(), unit: unit.into(), range, default }
    }
}

/// Returns the first defect of a controller's declared `parameters`.
#[doc(hidden)]
pub fn validate_parameters(parameters: &[Parameter]) -> Result<(), String> {
    if parameters.len() > PARAMETER_COUNT_MAX {
        return Err(format!("parameter count is {}, expected at most {PARAMETER_COUNT_MAX}", parameters.len()));
    }
    parameters.iter().enumerate().try_for_each(|(index, Parameter { name, range, default, .. })| {
        if name.is_empty() || !name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_') {
            Err(format!("parameter {index} has the name {name:?}, expected ASCII letters, digits and _"))
        } else if parameters[..index].iter().any(|other| other.name == *name) {
            Err(format!("parameter name {name:?} is used twice"))
        } else if !(range.start().is_finite() && range.end().is_finite() && range.contains(default)) {
            Err(format!(
                "parameter {name:?} has the default {default}, expected one within a finite range; that is {range:?}"
            ))
        } else {
            Ok(())
        }
    })
}

/// The declarations that may follow a loop's parameters. See
/// [`Controller::apply_parameters`](crate::Controller::apply_parameters).
#[derive(Debug)]
pub struct LoopLimits<'a> {
    /// By command field.
    pub command_ranges: &'a mut [RangeInclusive<f32>],
    /// By channel.
    pub plausible_ranges: &'a mut [RangeInclusive<f32>],
    /// By channel.
    pub age_limits_ms: &'a mut [u32],
}
