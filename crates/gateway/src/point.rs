//! One value of a piece of equipment, in any protocol.

use std::fmt::Display;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum PointKind {
    Measurement,
    Enumeration,
    BitField,
}

/// It displays as its name in the configuration.
pub trait Point: Display {
    fn get_kind(&self) -> PointKind;
    fn get_unit(&self) -> &str;
}
