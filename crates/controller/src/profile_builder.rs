//! Gives each loop of a program its parameters.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crate::control_law::ControlLaw;
use crate::parameters::{LoopProfiles, insert_parameters};
use crate::{LoopProfile, Parameter, ParameterError, ParameterSet, ParameterValues, Program, ProgramArtifact};

impl Program {
    /// See [`Controller::get_parameters`](crate::Controller::get_parameters).
    pub fn get_parameters(&self) -> &[Parameter] {
        &self.law.parameters
    }

    /// Returns the parameters of `loop_id`, and its limits.
    #[inline]
    pub fn get_profile(&self, loop_id: u32) -> &LoopProfile {
        self.get_shared_profile(loop_id)
    }

    /// Returns the artifact that names the configured parameters of `loop_id`.
    pub fn create_configured_artifact(&self, loop_id: u32) -> ProgramArtifact {
        ProgramArtifact::from_file(self.get_profile(loop_id).parameter_set.list_changed_values(&self.law.parameters))
    }

    /// Returns the parameters that differ from their defaults, with the loops among `loop_ids` that have those values.
    pub fn list_parameter_values(&self, loop_ids: impl Iterator<Item = u32>) -> Vec<(ParameterValues, Vec<u32>)> {
        let mut groups = BTreeMap::new();
        for loop_id in loop_ids {
            let set = &self.get_profile(loop_id).parameter_set;
            let create_group = || (set.list_changed_values(&self.law.parameters), Vec::new());
            groups.entry(set.hash).or_insert_with(create_group).1.push(loop_id);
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
    by_loop: Vec<Option<Arc<LoopProfile>>>,
    first_loop_id: Option<u32>,
}

impl<'a> ProfileBuilder<'a> {
    /// Starts with the defaults for every loop, whatever `program` has.
    pub fn new(program: &'a Program, period_ns: i64) -> Self {
        Self { program, period_ns, profiles: BTreeMap::new(), by_loop: Vec::new(), first_loop_id: None }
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
            Entry::Vacant(entry) => entry.insert(law.create_profile(parameter_set, self.period_ns)?),
        };
        let length = loop_ids.iter().map(|&loop_id| loop_id as usize + 1).fold(self.by_loop.len(), usize::max);
        self.by_loop.resize(length, None);
        loop_ids.iter().for_each(|&loop_id| self.by_loop[loop_id as usize] = Some(profile.clone()));
        self.first_loop_id = loop_ids.iter().copied().chain(self.first_loop_id).min();
        Ok(())
    }

    /// Returns the program with these parameters. Its fingerprint is the same, so stored states and commands stay valid.
    pub fn build_program(self) -> Program {
        let Self { program, period_ns, profiles, by_loop, first_loop_id } = self;
        let (law, declared) = (&*program.law, program.law.profiles.declared.clone());
        let fallback = law.create_profile(declared.parameter_set.clone(), period_ns).unwrap_or(declared.clone());
        let is_declared = |profile: &Arc<LoopProfile>| Arc::ptr_eq(profile, &declared);
        if law.profiles.by_loop.is_empty()
            && profiles.values().chain([&fallback, &law.profiles.fallback]).all(is_declared)
        {
            return program.clone();
        }
        let by_loop = Vec::from_iter(by_loop.into_iter().map(|profile| profile.unwrap_or_else(|| fallback.clone())));
        let profiles = Vec::from_iter(profiles.values().map(|profile| &**profile));
        let conditions =
            law.conditions.with_texts(insert_parameters(law.controller.get_conditions(), &law.parameters, &profiles));
        let warm_up = first_loop_id.map_or(&fallback, |loop_id| &by_loop[loop_id as usize]).clone();
        program.with_law(ControlLaw {
            conditions,
            profiles: LoopProfiles { declared, fallback, by_loop, warm_up },
            ..law.clone()
        })
    }
}
