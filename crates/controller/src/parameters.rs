//! The values of a controller's parameters, and what follows from them for a loop.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use sha2::{Digest, Sha256};

use crate::channel_merge::MergePlan;
use crate::erased_controller::are_finite;
use crate::{ArtifactHash, CommandField, CommandValues, Condition, Description, Parameter, math};

/// A table `parameters` of a configuration or a scenario: values by name.
pub type ParameterValues = BTreeMap<String, f64>;

/// Why parameter values were refused. The text names the parameters.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ParameterError(pub(crate) String);

/// One value for each parameter of a controller. Sets are compared by the SHA-256 of their encoding.
///
/// ```text
/// encoding = "quorumloop-parameters-1\n" + for each parameter, in the declared order: its name + 0 + little-endian f64
/// ```
#[derive(Clone, Debug, PartialEq)]
pub struct ParameterSet {
    pub(crate) values: Vec<f64>,
    pub(crate) hash: [u8; 32],
}

impl ParameterSet {
    /// Starts from the defaults. Each of `tables` overrides those before it.
    pub(crate) fn new(declared: &[Parameter], tables: &[&ParameterValues]) -> Result<Self, ParameterError> {
        let mut values = Vec::from_iter(declared.iter().map(|parameter| parameter.default));
        for (name, &value) in tables.iter().copied().flatten() {
            let Some(index) = declared.iter().position(|parameter| parameter.name == *name) else {
                let names = Vec::from_iter(declared.iter().map(|parameter| &*parameter.name)).join(", ");
                let expected = if names.is_empty() { "the controller declares none" } else { "expected one of: " };
                return Err(ParameterError(format!("unknown parameter {name:?}; {expected}{names}")));
            };
            let Parameter { range, unit, .. } = &declared[index];
            if !range.contains(&value) {
                let text =
                    format!("{name} = {value} is out of range: expected {} to {} {unit}", range.start(), range.end());
                return Err(ParameterError(text.trim_end().into()));
            }
            values[index] = value;
        }
        Ok(Self::from_values(declared, values))
    }

    /// `values` are in the order of `declared`, and within their ranges.
    pub(crate) fn from_values(declared: &[Parameter], mut values: Vec<f64>) -> Self {
        let mut hasher = Sha256::new_with_prefix("quorumloop-parameters-1\n");
        for (parameter, value) in declared.iter().zip(&mut values) {
            // Equal sets must have equal hashes, so -0.0 becomes 0.0.
            *value += 0.0;
            hasher.update([parameter.name.as_bytes(), &[0], &value.to_le_bytes()].concat());
        }
        Self { values, hash: hasher.finalize().into() }
    }

    /// Returns the values that differ from their defaults in `declared`.
    pub(crate) fn list_changed_values(&self, declared: &[Parameter]) -> ParameterValues {
        let changed = declared.iter().zip(&self.values).filter(|(parameter, value)| parameter.default != **value);
        changed.map(|(parameter, &value)| (parameter.name.clone(), value)).collect()
    }

    /// Returns the values in the declared order.
    #[inline]
    pub fn get_values(&self) -> &[f64] {
        &self.values
    }

    /// Returns the SHA-256 that names the set.
    pub fn get_hash(&self) -> [u8; 32] {
        self.hash
    }
}

/// A [`ParameterSet`] that the controller has accepted, with the limits that it has derived from it. Loops can share one.
#[derive(Clone, Debug)]
pub struct LoopProfile {
    /// What the loop's steps get.
    pub parameter_set: ParameterSet,
    /// The declared fields, with the loop's ranges.
    pub command_fields: Vec<CommandField>,
    /// By channel.
    pub plausible_ranges: Vec<RangeInclusive<f32>>,
    /// By channel.
    pub age_limits_ms: Vec<u32>,
    /// A state with these parameters names this [`ProgramArtifact`](crate::ProgramArtifact).
    pub program_hash: ArtifactHash,
    pub(crate) merge_plan: MergePlan,
}

impl LoopProfile {
    /// Returns the profile of the defaults and the declared limits.
    pub(crate) fn new_declared(
        description: &Description,
        parameters: &[Parameter],
        plausible_ranges: Vec<RangeInclusive<f32>>,
        age_limits_ms: Vec<u32>,
    ) -> Self {
        Self {
            parameter_set: ParameterSet::new(parameters, &[]).expect("only a table can be refused"),
            command_fields: description.command_fields.clone(),
            program_hash: ArtifactHash::default(),
            merge_plan: MergePlan::new(description, &plausible_ranges),
            plausible_ranges,
            age_limits_ms,
        }
    }

    /// Returns the values that a step gets for a command, which other parameters may have admitted. It gets none unless there
    /// is one number per field.
    #[inline]
    pub fn clamp_command(&self, values: &[f32]) -> Option<CommandValues> {
        let is_valid = !values.is_empty() && values.len() == self.command_fields.len() && are_finite(values);
        let clamp_value =
            |(&value, field): (&f32, &CommandField)| math::clamp(value, *field.range.start(), *field.range.end());
        is_valid.then(|| values.iter().zip(&self.command_fields).map(clamp_value).collect())
    }
}

/// The profile of each loop.
#[derive(Clone)]
pub(crate) struct LoopProfiles {
    pub declared: Arc<LoopProfile>,
    /// That of the default parameters, whose limits can differ from the declared ones.
    pub fallback: Arc<LoopProfile>,
    /// By loop id. Any other loop has `fallback`.
    pub by_loop: Vec<Arc<LoopProfile>>,
    /// That of the first loop. If all loops have it, a step process never sees other parameters.
    pub warm_up: Arc<LoopProfile>,
}

impl LoopProfiles {
    pub fn new(declared: LoopProfile) -> Self {
        let declared = Arc::new(declared);
        Self { warm_up: declared.clone(), fallback: declared.clone(), declared, by_loop: Vec::new() }
    }

    #[inline]
    pub fn get_profile(&self, loop_id: u32) -> &Arc<LoopProfile> {
        self.by_loop.get(loop_id as usize).unwrap_or(&self.fallback)
    }
}

/// Replaces each `{NAME}` in the causes by that parameter's value if all of `profiles` agree on it, and otherwise by its name.
pub(crate) fn insert_parameters(
    mut conditions: Vec<Condition>,
    parameters: &[Parameter],
    profiles: &[&LoopProfile],
) -> Vec<Condition> {
    let mut causes = Vec::from_iter(conditions.iter_mut().map(|it| &mut it.cause).filter(|cause| cause.contains('{')));
    for (index, Parameter { name, default, .. }) in parameters.iter().enumerate() {
        let mut values = profiles.iter().map(|profile| profile.parameter_set.values[index]);
        let first_value = values.next().unwrap_or(*default);
        let text = if values.all(|value| value == first_value) { first_value.to_string() } else { name.clone() };
        let placeholder = format!("{{{name}}}");
        for cause in causes.iter_mut().filter(|cause| cause.contains(&placeholder)) {
            **cause = cause.replace(&placeholder, &text);
        }
    }
    conditions
}
