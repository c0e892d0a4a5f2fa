//! The result of a failed check.

use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub property: &'static str,
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}: {}", self.property, self.detail)
    }
}

/// Returns a [`Violation`] of `property` from the enclosing function unless `condition` holds.
macro_rules! check_property {
    ($condition:expr, $property:expr, $($detail:tt)+) => {
        let is_satisfied: bool = $condition;
        if !is_satisfied {
            return Err($crate::Violation { property: $property, detail: format!($($detail)+) });
        }
    };
}
pub(crate) use check_property;
