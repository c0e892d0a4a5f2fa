//! The values of a controller's parameters, and what follows from them for a loop.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use sha2::{Digest, Sha256};

use crate::channel_merge::MergePlan;
use crate::control_law::ControlLaw;
use crate::erased_controller::are_finite;
use crate::panics::{catch_panic, silence_panics};
use crate::{CommandField, CommandValues, Condition, Description, LoopLimits, Parameter, Program, math};

/// A table `parameters` of a configuration or a scenario: values by name.
pub type ParameterValues = BTreeMap<String, f64>;

/// Why parameter values were refused. The text names the parameters.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct ParameterError(String);

/// One value for each parameter of a controller. It is immutable, and named by the SHA-256 of its encoding.
///
/// ```text
/// encoding = "quorumloop-parameters-1\n" + for each parameter, in the declared order: its name + 0 + little-endian f64
/// ```
#[derive(Clone, Debug, PartialEq)]
pub struct ParameterSet {
    values: Vec<f64>,
    hash: [u8; 32],
}

impl ParameterSet {
    /// Starts from the defaults. Each of `tables` overrides those before it.
    fn new(declared: &[Parameter], tables: &[&ParameterValues]) -> Result<Self, ParameterError> {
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
        let mut hasher = Sha256::new_with_prefix("quorumloop-parameters-1\n");
        for (parameter, value) in declared.iter().zip(&mut values) {
            // Equal sets must have equal hashes, so -0.0 becomes 0.0.
            *value += 0.0;
            hasher.update([parameter.name.as_bytes(), &[0], &value.to_le_bytes()].concat());
        }
        Ok(Self { values, hash: hasher.finalize().into() })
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
#[derive(Debug)]
pub struct LoopProfile {
    /// What the loop's steps get.
    pub parameter_set: ParameterSet,
    /// The declared fields, with the loop's ranges.
    pub command_fields: Vec<CommandField>,
    /// By channel.
    pub plausible_ranges: Vec<RangeInclusive<f32>>,
    /// By channel.
    pub age_limits_ms: Vec<u32>,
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
    /// By loop id. Any other loop has `declared`.
    by_loop: Vec<Arc<LoopProfile>>,
}

impl LoopProfiles {
    pub fn new(declared: LoopProfile) -> Self {
        Self { declared: declared.into(), by_loop: Vec::new() }
    }

    #[inline]
    pub fn get_profile(&self, loop_id: u32) -> &LoopProfile {
        self.by_loop.get(loop_id as usize).unwrap_or(&self.declared)
    }
}

/// Replaces each `{NAME}` in the causes by that parameter's value if all of `profiles` agree on it, and otherwise by its name.
pub(crate) fn insert_parameters(
    mut conditions: Vec<Condition>,
    parameters: &[Parameter],
    profiles: &[&LoopProfile],
) -> Vec<Condition> {
    for (index, Parameter { name, default, .. }) in parameters.iter().enumerate() {
        let mut values = profiles.iter().map(|profile| profile.parameter_set.values[index]);
        let first_value = values.next().unwrap_or(*default);
        let text = if values.all(|value| value == first_value) { first_value.to_string() } else { name.clone() };
        conditions
            .iter_mut()
            .for_each(|condition| condition.cause = condition.cause.replace(&format!("{{{name}}}"), &text));
    }
    conditions
}

impl Program {
    /// See [`Controller::get_parameters`](crate::Controller::get_parameters).
    pub fn get_parameters(&self) -> &[Parameter] {
        &self.law.parameters
    }

    /// Returns the parameters of `loop_id`, and its limits.
    #[inline]
    pub fn get_profile(&self, loop_id: u32) -> &LoopProfile {
        self.law.profiles.get_profile(loop_id)
    }

    /// Returns the parameters that differ from their defaults, with the loops among `loop_ids` that have those values.
    pub fn list_parameter_values(&self, loop_ids: impl Iterator<Item = u32>) -> Vec<(ParameterValues, Vec<u32>)> {
        let mut groups = BTreeMap::new();
        for loop_id in loop_ids {
            let ParameterSet { values, hash } = &self.get_profile(loop_id).parameter_set;
            let changed =
                self.law.parameters.iter().zip(values).filter(|(parameter, value)| parameter.default != **value);
            let changed = changed.map(|(parameter, &value)| (parameter.name.clone(), value));
            groups.entry(hash).or_insert_with(|| (ParameterValues::from_iter(changed), Vec::new())).1.push(loop_id);
        }
        groups.into_values().filter(|(values, _)| !values.is_empty()).collect()
    }
}

/// Gives the loops of a program their parameters.
pub struct ProfileBuilder<'a> {
    program: &'a Program,
    period_ns: i64,
    /// By the hash of the set, so that the controller validates each set once.
    profiles: BTreeMap<[u8; 32], Arc<LoopProfile>>,
    by_loop: Vec<Arc<LoopProfile>>,
}

impl<'a> ProfileBuilder<'a> {
    /// Starts with the defaults for every loop, whatever `program` has.
    pub fn new(program: &'a Program, period_ns: i64) -> Self {
        Self { program, period_ns, profiles: BTreeMap::new(), by_loop: Vec::new() }
    }

    /// Takes the tables `parameters` and `loop_parameters` of a site or a scenario, and the name and id of each of its loops.
    /// The values of a loop without an id are only validated.
    pub fn add_site<'b>(
        &mut self,
        parameters: &ParameterValues,
        loop_parameters: &BTreeMap<String, ParameterValues>,
        loops: impl Iterator<Item = (&'b str, Option<u32>)>,
    ) -> Result<(), ParameterError> {
        let locate = |table: &str, ParameterError(reason)| ParameterError(format!("{table}: {reason}"));
        // An unknown name or a value out of range is an error of this table, even if each loop overrides it.
        ParameterSet::new(&self.program.law.parameters, &[parameters]).map_err(|error| locate("parameters", error))?;
        let (mut unused_tables, mut plain_loop_ids) = (BTreeSet::from_iter(loop_parameters.keys()), Vec::new());
        for (name, loop_id) in loops {
            let Some((name, table)) = loop_parameters.get_key_value(name) else {
                plain_loop_ids.push(loop_id);
                continue;
            };
            unused_tables.remove(name);
            self.add_loops(&[parameters, table], loop_id.as_slice())
                .map_err(|error| locate(&format!("loop_parameters.{name}"), error))?;
        }
        if let Some(name) = unused_tables.first() {
            return Err(ParameterError(format!("loop_parameters names the loop {name:?}, which does not exist")));
        }
        if plain_loop_ids.is_empty() {
            return Ok(());
        }
        let loop_ids = Vec::from_iter(plain_loop_ids.into_iter().flatten());
        self.add_loops(&[parameters], &loop_ids).map_err(|error| locate("parameters", error))
    }

    /// Gives `loop_ids` the defaults as `tables` override them, each also those before it.
    pub fn add_loops(&mut self, tables: &[&ParameterValues], loop_ids: &[u32]) -> Result<(), ParameterError> {
        let law = &self.program.law;
        let parameter_set = ParameterSet::new(&law.parameters, tables)?;
        let profile = match self.profiles.entry(parameter_set.hash) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(Self::create_profile(law, parameter_set, self.period_ns)?),
        };
        let length = loop_ids.iter().map(|&loop_id| loop_id as usize + 1).fold(self.by_loop.len(), usize::max);
        self.by_loop.resize(length, law.profiles.declared.clone());
        loop_ids.iter().for_each(|&loop_id| self.by_loop[loop_id as usize] = profile.clone());
        Ok(())
    }

    fn create_profile(
        law: &ControlLaw,
        parameter_set: ParameterSet,
        period_ns: i64,
    ) -> Result<Arc<LoopProfile>, ParameterError> {
        let declared = &law.profiles.declared;
        let (mut description, mut plausible_ranges, mut age_limits_ms) =
            (law.description.clone(), declared.plausible_ranges.clone(), declared.age_limits_ms.clone());
        let mut command_ranges = Vec::from_iter(declared.command_fields.iter().map(|field| field.range.clone()));
        let limits = LoopLimits {
            command_ranges: &mut command_ranges,
            plausible_ranges: &mut plausible_ranges,
            age_limits_ms: &mut age_limits_ms,
        };
        silence_panics(|| catch_panic(|| law.controller.apply_parameters(&parameter_set.values, period_ns, limits)))
            .unwrap_or_else(|error| Err(error.to_string()))
            .map_err(ParameterError)?;
        description.command_fields.iter_mut().zip(command_ranges).for_each(|(field, range)| field.range = range);
        (description.check_limits(law.state_size, &plausible_ranges))
            .map_err(|error| ParameterError(format!("with these parameters, the {}", error.reason)))?;
        let limits = (&description.command_fields, &plausible_ranges, &age_limits_ms);
        if parameter_set == declared.parameter_set
            && limits == (&declared.command_fields, &declared.plausible_ranges, &declared.age_limits_ms)
        {
            return Ok(declared.clone());
        }
        let merge_plan = MergePlan::new(&description, &plausible_ranges);
        let command_fields = description.command_fields;
        Ok(LoopProfile { parameter_set, command_fields, plausible_ranges, age_limits_ms, merge_plan }.into())
    }

    /// Returns the program with these parameters. Its fingerprint is the same, so stored states and commands stay valid.
    pub fn build_program(self) -> Program {
        let Self { program, profiles, by_loop, .. } = self;
        let (law, declared) = (&*program.law, program.law.profiles.declared.clone());
        if law.profiles.by_loop.is_empty() && profiles.values().all(|profile| Arc::ptr_eq(profile, &declared)) {
            return program.clone();
        }
        let profiles = Vec::from_iter(profiles.values().map(|profile| &**profile));
        let conditions =
            law.conditions.with_texts(insert_parameters(law.controller.get_conditions(), &law.parameters, &profiles));
        program.with_law(ControlLaw { conditions, profiles: LoopProfiles { declared, by_loop }, ..law.clone() })
    }
}
