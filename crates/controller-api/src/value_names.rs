//! Names for the values of a mode or another enumeration.

use serde::{Deserialize, Serialize};

use crate::Description;

/// The most value names that a controller can declare.
pub const VALUE_NAME_COUNT_MAX: usize = 256;

/// A name that operators can type and read in place of a number, as in `mode=run`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValueName {
    /// It applies to each command field, setpoint and channel that has this name.
    pub signal: String,
    /// The number that it stands for.
    pub value: f32,
    /// A lowercase ASCII letter, then such letters, digits and underscores.
    pub name: String,
}

impl ValueName {
    /// Gives `value` of `signal` the `name`.
    pub fn new(signal: impl Into<String>, value: f32, name: impl Into<String>) -> Self {
        Self { signal: signal.into(), value, name: name.into() }
    }
}

/// The value names of one controller.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ValueNames(Vec<ValueName>);

impl ValueNames {
    /// Checks `names` against `description`, and returns the first defect.
    pub fn new(names: Vec<ValueName>, description: &Description) -> Result<Self, String> {
        if names.len() > VALUE_NAME_COUNT_MAX {
            return Err(format!("value name count is {}, expected at most {VALUE_NAME_COUNT_MAX}", names.len()));
        }
        let Description { channels, setpoints, command_fields, .. } = description;
        let signals = (channels.iter().map(|channel| &channel.name))
            .chain(setpoints.iter().map(|setpoint| &setpoint.name))
            .chain(command_fields.iter().map(|field| &field.name));
        for (index, ValueName { signal, value, name }) in names.iter().enumerate() {
            let is_identifier = name.starts_with(|letter: char| letter.is_ascii_lowercase())
                && name.chars().all(|letter| matches!(letter, 'a'..='z' | '0'..='9' | '_'));
            let is_repeated =
                |other: &ValueName| other.signal == *signal && (other.name == *name || other.value == *value);
            let defect = if !signals.clone().any(|other| other == signal) {
                "no command field, setpoint or channel has that name"
            } else if !is_identifier {
                "expected a lowercase letter, then lowercase letters, digits and underscores"
            } else if !value.is_finite() {
                "expected a finite value"
            } else if names[..index].iter().any(is_repeated) {
                "the name or the value is used twice"
            } else {
                continue;
            };
            return Err(format!("value name {name:?} for {signal} = {value}: {defect}"));
        }
        Ok(Self(names))
    }

    /// Lists the names for `signal`, in their declared order.
    pub fn list_names<'a>(&'a self, signal: &str) -> impl Iterator<Item = &'a ValueName> {
        self.0.iter().filter(move |entry| entry.signal == signal)
    }

    /// Returns the name of `value` of `signal`, if it has one.
    pub fn find_name(&self, signal: &str, value: f32) -> Option<&str> {
        self.list_names(signal).find(|entry| entry.value == value).map(|entry| &*entry.name)
    }

    /// Returns the value of `signal` that has `name`, in any case.
    pub fn find_value(&self, signal: &str, name: &str) -> Option<f32> {
        self.list_names(signal).find(|entry| entry.name.eq_ignore_ascii_case(name)).map(|entry| entry.value)
    }

    /// Returns one of these that `other` lacks, although it names values of that signal.
    pub fn find_conflict(&self, other: &Self) -> Option<&ValueName> {
        self.list_conflicts(other).next()
    }

    /// Lists all results that [`Self::find_conflict`] could have.
    pub fn list_conflicts<'a>(&'a self, other: &Self) -> impl Iterator<Item = &'a ValueName> {
        self.0.iter().filter(|entry| other.list_names(&entry.signal).next().is_some() && !other.0.contains(entry))
    }

    /// Returns the name of `value` of `signal`, or else the number.
    pub fn format_value(&self, signal: &str, value: f32) -> String {
        self.find_name(signal, value).map_or_else(|| value.to_string(), String::from)
    }

    /// Parses a name or a finite number as a value of `signal`. The error lists the names.
    pub fn parse_value(&self, signal: &str, text: &str) -> Result<f32, String> {
        let parse_number = || text.parse().ok().filter(|value: &f32| value.is_finite());
        self.find_value(signal, text).or_else(parse_number).ok_or_else(|| self.describe_invalid_value(signal, text))
    }

    /// Returns the error for a `text` that is no value of `signal`.
    pub fn describe_invalid_value(&self, signal: &str, text: &str) -> String {
        let names = Vec::from_iter(self.list_names(signal).map(|entry| &*entry.name)).join(", ");
        let conjunction = if names.is_empty() { "" } else { " or one of: " };
        format!("{signal} is {text:?}, expected a finite number{conjunction}{names}")
    }
}
