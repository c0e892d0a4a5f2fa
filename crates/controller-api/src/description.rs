//! What a controller declares about its inputs and outputs, and the limits on it.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

/// The most sources that one loop can have.
pub const SOURCE_COUNT_MAX: usize = 4;
/// The most channels that one source can supply.
pub const SOURCE_CHANNEL_COUNT_MAX: usize = 60;
/// Every channel has a source, so this limit follows from the two above.
pub const CHANNEL_COUNT_MAX: usize = SOURCE_COUNT_MAX * SOURCE_CHANNEL_COUNT_MAX;
/// The most setpoints that one loop can have.
pub const SETPOINT_COUNT_MAX: usize = 32;
/// The most fields that an operator command can have.
pub const COMMAND_FIELD_COUNT_MAX: usize = 8;
/// The most bytes of state that one loop can have. That is 16 KiB for the controller's own state and 6 bytes per
/// channel, and room for the rest, which is mostly the commands.
pub const STATE_SIZE_MAX: usize = 16384 + 1024;

/// The plausible range of a channel that declares none: every finite number.
pub const UNLIMITED_RANGE: RangeInclusive<f32> = f32::MIN..=f32::MAX;
/// The trip range of a setpoint that has no trips.
pub const EMPTY_RANGE: RangeInclusive<f32> = f32::INFINITY..=f32::NEG_INFINITY;

/// The inputs and outputs of a controller.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Description {
    /// The name by which a scenario or a configuration selects the controller.
    pub name: String,
    /// Increase it whenever the control law changes: replicas with different versions refuse each other.
    pub version: u32,
    /// The inputs, in the order of their indexes in [`Input`](crate::Input).
    pub channels: Vec<Channel>,
    /// The devices that supply the channels.
    pub sources: Vec<Source>,
    /// The outputs, in the order in which a step writes them.
    pub setpoints: Vec<Setpoint>,
    /// The fields of an operator command; empty if the controller takes none.
    pub command_fields: Vec<CommandField>,
}

/// One measured quantity.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Channel {
    /// Identifies it in configurations, reports and metrics.
    pub name: String,
    /// The unit's symbol, such as `kW`.
    pub unit: String,
    /// The index of a setpoint, if the channel reports the value that the actuator applied or held for it.
    pub feedback_setpoint: Option<usize>,
}

/// A device that sends one frame per period. A channel that several sources supply gets the median of their valid
/// readings.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Source {
    /// Identifies it in configurations, reports and metrics.
    pub name: String,
    /// The channel of each reading, in frame order.
    pub channel_indexes: Vec<usize>,
}

/// One output.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Setpoint {
    /// Identifies it in configurations, reports and metrics.
    pub name: String,
    /// The unit's symbol, such as `kW`.
    pub unit: String,
    /// What the actuator holds when it has no agreed value.
    pub safe_value: f32,
}

/// One field of an operator command.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CommandField {
    /// Identifies it in configurations, reports and metrics.
    pub name: String,
    /// The values that a command may have.
    pub range: RangeInclusive<f32>,
}

impl Channel {
    /// A channel that a sensor measures.
    pub fn new(name: impl Into<String>, unit: impl Into<String>) -> Self {
        Self { name: name.into(), unit: unit.into(), feedback_setpoint: None }
    }

    /// A channel that reports the value applied or held for setpoint `setpoint_index`.
    pub fn new_feedback(name: impl Into<String>, unit: impl Into<String>, setpoint_index: usize) -> Self {
        Self { feedback_setpoint: Some(setpoint_index), ..Self::new(name, unit) }
    }
}

impl Source {
    /// A source whose frames hold the channels `channel_indexes`, in that order.
    pub fn new(name: impl Into<String>, channel_indexes: impl IntoIterator<Item = usize>) -> Self {
        Self { name: name.into(), channel_indexes: channel_indexes.into_iter().collect() }
    }
}

impl Setpoint {
    /// A setpoint that is `safe_value` whenever there is no agreed value.
    pub fn new(name: impl Into<String>, unit: impl Into<String>, safe_value: f32) -> Self {
        Self { name: name.into(), unit: unit.into(), safe_value }
    }
}

impl CommandField {
    /// A field that accepts the values in `range`.
    pub fn new(name: impl Into<String>, range: RangeInclusive<f32>) -> Self {
        Self { name: name.into(), range }
    }
}

/// A description that is inconsistent or exceeds a limit.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("controller \"{controller_name}\": {reason}")]
pub struct DescriptionError {
    /// The name in the description.
    pub controller_name: String,
    /// The first defect that was found.
    pub reason: String,
}

impl Description {
    /// Checks the description, and the total `state_size` and the ranges that go with it, against the limits.
    #[doc(hidden)]
    pub fn check_limits(
        &self,
        state_size: usize,
        plausible_ranges: &[RangeInclusive<f32>],
    ) -> Result<(), DescriptionError> {
        self.validate_counts(state_size)
            .and_then(|()| self.validate_names())
            .and_then(|()| self.validate_channel_mapping())
            .and_then(|()| self.validate_values(plausible_ranges))
            .map_err(|reason| DescriptionError { controller_name: self.name.clone(), reason })
    }

    /// Checks that `values` has one finite number per setpoint, and returns them without negative zeros.
    #[doc(hidden)]
    pub fn validate_setpoints(
        &self,
        kind: &str,
        values: Option<Vec<f32>>,
    ) -> Result<Option<Vec<f32>>, DescriptionError> {
        let (Some(values), count) = (values, self.setpoints.len()) else { return Ok(None) };
        if values.len() != count || !values.iter().all(|value| value.is_finite()) {
            let reason = format!("the {kind} setpoints are {values:?}, expected {count} finite numbers");
            return Err(DescriptionError { controller_name: self.name.clone(), reason });
        }
        Ok(Some(values.iter().map(|value| value + 0.0).collect()))
    }

    fn validate_counts(&self, state_size: usize) -> Result<(), String> {
        validate_count("source count", self.sources.len(), 1..=SOURCE_COUNT_MAX)?;
        validate_count("setpoint count", self.setpoints.len(), 1..=SETPOINT_COUNT_MAX)?;
        validate_count("command field count", self.command_fields.len(), 0..=COMMAND_FIELD_COUNT_MAX)?;
        for source in &self.sources {
            let quantity = format!("channel count of source \"{}\"", source.name);
            validate_count(&quantity, source.channel_indexes.len(), 1..=SOURCE_CHANNEL_COUNT_MAX)?;
        }
        validate_count("state size in bytes", state_size, 0..=STATE_SIZE_MAX)
    }

    fn validate_names(&self) -> Result<(), String> {
        validate_unique_names("controller", [&self.name])?;
        validate_unique_names("channel", self.channels.iter().map(|channel| &channel.name))?;
        validate_unique_names("source", self.sources.iter().map(|source| &source.name))?;
        validate_unique_names("setpoint", self.setpoints.iter().map(|setpoint| &setpoint.name))?;
        validate_unique_names("command field", self.command_fields.iter().map(|field| &field.name))
    }

    fn validate_channel_mapping(&self) -> Result<(), String> {
        for Source { name, channel_indexes } in &self.sources {
            for (position, index) in channel_indexes.iter().enumerate() {
                if *index >= self.channels.len() {
                    let count = self.channels.len();
                    return Err(format!("source \"{name}\" lists channel index {index}, but channel count is {count}"));
                }
                if channel_indexes[..position].contains(index) {
                    return Err(format!("source \"{name}\" lists channel index {index} twice"));
                }
            }
        }
        for (index, Channel { name, feedback_setpoint, .. }) in self.channels.iter().enumerate() {
            if !self.sources.iter().any(|source| source.channel_indexes.contains(&index)) {
                return Err(format!("no source supplies channel \"{name}\" (index {index})"));
            }
            let count = self.setpoints.len();
            if let Some(setpoint) = feedback_setpoint.filter(|&setpoint| setpoint >= count) {
                return Err(format!("channel \"{name}\" reports setpoint {setpoint}, but setpoint count is {count}"));
            }
        }
        Ok(())
    }

    fn validate_values(&self, plausible_ranges: &[RangeInclusive<f32>]) -> Result<(), String> {
        for Setpoint { name, safe_value, .. } in &self.setpoints {
            if !safe_value.is_finite() {
                return Err(format!("safe value of setpoint \"{name}\" is {safe_value}, expected a finite number"));
            }
        }
        for CommandField { name, range } in &self.command_fields {
            validate_range("range of command field", name, range)?;
        }
        for (Channel { name, .. }, range) in self.channels.iter().zip(plausible_ranges) {
            validate_range("plausible range of channel", name, range)?;
        }
        Ok(())
    }

    /// Hashes every field, and those of `plausible_ranges` that are limited, in an encoding that is the same for all
    /// compilers and processors.
    #[doc(hidden)]
    pub fn compute_hash(&self, plausible_ranges: &[RangeInclusive<f32>]) -> u64 {
        let mut hasher = Xxh3::new();
        let mut add_record = |kind: u8, texts: &[&str], numbers: &[u64]| {
            hasher.update(&[kind, numbers.len() as u8]);
            for text in texts {
                hasher.update(&(text.len() as u64).to_le_bytes());
                hasher.update(text.as_bytes());
            }
            numbers.iter().for_each(|number| hasher.update(&number.to_le_bytes()));
        };
        add_record(b'n', &[&self.name], &[self.version.into()]);
        for Channel { name, unit, feedback_setpoint } in &self.channels {
            add_record(b'c', &[name, unit], feedback_setpoint.map(|index| index as u64).as_slice());
        }
        for Source { name, channel_indexes } in &self.sources {
            add_record(b's', &[name], &channel_indexes.iter().map(|&index| index as u64).collect::<Vec<_>>());
        }
        for Setpoint { name, unit, safe_value } in &self.setpoints {
            add_record(b'o', &[name, unit], &[safe_value.to_bits().into()]);
        }
        for CommandField { name, range } in &self.command_fields {
            add_record(b'f', &[name], &[range.start().to_bits().into(), range.end().to_bits().into()]);
        }
        for (index, range) in plausible_ranges.iter().enumerate().filter(|(_, range)| **range != UNLIMITED_RANGE) {
            add_record(b'r', &[], &[index as u64, range.start().to_bits().into(), range.end().to_bits().into()]);
        }
        hasher.digest()
    }
}

fn validate_count(quantity: &str, count: usize, allowed: RangeInclusive<usize>) -> Result<(), String> {
    if allowed.contains(&count) {
        return Ok(());
    }
    Err(format!("{quantity} is {count}, expected {} to {}", allowed.start(), allowed.end()))
}

fn validate_range(kind: &str, name: &str, range: &RangeInclusive<f32>) -> Result<(), String> {
    if range.is_empty() || !range.start().is_finite() || !range.end().is_finite() {
        return Err(format!("{kind} \"{name}\" is {range:?}, expected finite and not empty"));
    }
    Ok(())
}

fn validate_unique_names<'a>(kind: &str, names: impl IntoIterator<Item = &'a String>) -> Result<(), String> {
    let mut seen_names = HashSet::new();
    for name in names {
        if name.is_empty() {
            return Err(format!("a {kind} name is empty"));
        }
        if !seen_names.insert(name) {
            return Err(format!("{kind} name \"{name}\" is used twice"));
        }
    }
    Ok(())
}
