//! Checks a command's values against the fields that a controller declares.

use super::{Action, Command, Target};
use crate::CommandField;

/// A command that does not match the controller's declared fields.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CommandError {
    /// The controller takes no values.
    #[error("the controller declares no command fields")]
    NoFields,
    /// The number of values is wrong.
    #[error("the command has {count} values, but the controller declares {expected} fields")]
    FieldCount {
        /// The number of values in the command.
        count: usize,
        /// The number of declared fields.
        expected: usize,
    },
    /// A value is outside its field's range.
    #[error("{name} = {value} is out of range: expected {minimum} to {maximum}")]
    OutOfRange {
        /// The field's name.
        name: String,
        /// The command's value.
        value: f32,
        /// The start of the range.
        minimum: f32,
        /// The inclusive end of the range.
        maximum: f32,
    },
    /// A field that takes only integers has a fraction.
    #[error("{name} = {value} is not an integer")]
    NotInteger {
        /// The field's name.
        name: String,
        /// The command's value.
        value: f32,
    },
}

impl Command {
    /// Lists its values and its fallback values.
    pub fn list_targets(&self) -> impl Iterator<Item = &Target> {
        let setting = if let Action::Set(setting) = &self.action { Some(setting) } else { None };
        setting.into_iter().flat_map(|setting| std::iter::once(&setting.target).chain(&setting.fallback))
    }

    /// Checks the values and the fallback against the declared `fields`.
    pub fn validate(&self, fields: &[CommandField]) -> Result<(), CommandError> {
        self.list_targets().try_for_each(|target| validate_values(&target.values, fields))
    }
}

pub(crate) fn validate_values(values: &[f32], fields: &[CommandField]) -> Result<(), CommandError> {
    if fields.is_empty() {
        return Err(CommandError::NoFields);
    }
    if values.len() != fields.len() {
        return Err(CommandError::FieldCount { count: values.len(), expected: fields.len() });
    }
    match fields.iter().zip(values).find(|(field, value)| !field.range.contains(value)) {
        None => Ok(()),
        Some((CommandField { name, range }, &value)) => {
            Err(CommandError::OutOfRange { name: name.clone(), value, minimum: *range.start(), maximum: *range.end() })
        }
    }
}
