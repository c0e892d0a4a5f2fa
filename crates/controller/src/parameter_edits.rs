//! Edits of parameter values, and the program with which a loop follows those of a signed file.

use std::collections::BTreeMap;

use crate::{LoopSetup, ParameterValues, Program, ProgramArtifact, ProgramHistory};

/// New values by name. `None` is the controller's default.
pub type ParameterEdits = BTreeMap<String, Option<f64>>;

/// Returns `parameters` after `edits`.
pub fn edit_parameters(parameters: &ParameterValues, edits: &ParameterEdits) -> ParameterValues {
    let kept =
        parameters.iter().filter(|(name, _)| !edits.contains_key(*name)).map(|(name, &value)| (name.clone(), value));
    // Equal sets must have equal hashes, so -0.0 becomes 0.0.
    kept.chain(edits.iter().filter_map(|(name, &value)| Some((name.clone(), value? + 0.0)))).collect()
}

/// Returns the edits that turn `former` into `present`.
pub fn list_edits(former: &ParameterValues, present: &ParameterValues) -> ParameterEdits {
    let names = former.keys().chain(present.keys()).filter(|&name| former.get(name) != present.get(name));
    names.map(|name| (name.clone(), present.get(name).copied())).collect()
}

impl Program {
    /// Returns the default of each parameter.
    pub fn list_defaults(&self) -> ParameterValues {
        self.get_parameters().iter().map(|parameter| (parameter.name.clone(), parameter.default)).collect()
    }
}

/// Lists the parameters with `defaults` that have other `values` than `former_values`. As in a switch, one that the former
/// controller is not known to have counts as unchanged.
pub fn list_changed_parameters(
    (former_values, former_defaults): (&ParameterValues, Option<&ParameterValues>),
    (values, defaults): (&ParameterValues, &ParameterValues),
) -> Vec<String> {
    let is_changed = |&(name, default): &(&String, &f64)| {
        let former_value = former_values.get(name).or(former_defaults.and_then(|it| it.get(name)));
        former_value.is_some_and(|former_value| former_value != values.get(name).unwrap_or(default))
    };
    defaults.iter().filter(is_changed).map(|(name, _)| name.clone()).collect()
}

/// Returns those of `values` that differ from `defaults`, and those that equal them.
pub fn partition_by_defaults(
    values: &ParameterValues,
    defaults: &ParameterValues,
) -> (ParameterValues, ParameterValues) {
    values.clone().into_iter().partition(|(name, value)| defaults.get(name) != Some(value))
}

impl ProgramArtifact {
    /// True if a command has given the loop another controller or other values than the file.
    pub fn differs_from_file(&self) -> bool {
        self.setup.controller.is_some() || self.setup.parameters != self.file_parameters
    }

    /// Lists the parameters to which a command has given another value than the file.
    pub fn list_overridden_names(&self) -> Vec<String> {
        list_edits(&self.file_parameters, &self.setup.parameters).into_keys().collect()
    }

    /// Returns it with the `stated_defaults` of the file that the loop has followed, unless it has them. It describes the same
    /// program, whose stated values then also hold under a controller with other defaults.
    #[must_use]
    pub fn with_stated_defaults(&self, stated_defaults: &ParameterValues) -> Self {
        let mut artifact = self.clone();
        if self.has_stated_defaults() {
            return artifact;
        }
        let mut last_change = self.find_last_change();
        for (name, &value) in stated_defaults.iter().filter(|(name, _)| !self.file_parameters.contains_key(*name)) {
            artifact.file_parameters.insert(name.clone(), value);
            let setups = [&mut artifact.setup].into_iter().chain(last_change.as_mut().map(|it| &mut it.former_setup));
            // A deployed controller has its own defaults, and has got the stated values with its `deploy`.
            for setup in setups.filter(|setup| setup.controller.is_none()) {
                setup.parameters.entry(name.clone()).or_insert(value);
            }
        }
        Self {
            history: Some(ProgramHistory { last_change, stated_defaults: Some(stated_defaults.clone()) }),
            ..artifact
        }
    }

    /// Returns the successor that has each value which a file that states `stated` has edited, or `None` if the loop needs no switch.
    /// `defaults` are those of that file's controller. `former_defaults` is for [`Self::with_stated_defaults`], if it is known.
    pub fn follow_file(
        &self,
        (stated, defaults): (&ParameterValues, &ParameterValues),
        former_defaults: Option<&ParameterValues>,
        issued_at: i64,
    ) -> Option<Self> {
        let (_, stated_defaults) = partition_by_defaults(stated, defaults);
        // A conversion gives a loop without values of its own the new file's, so the former file says nothing about it.
        let former_defaults = former_defaults.filter(|_| self.differs_from_file());
        let mut present = self.with_stated_defaults(former_defaults.unwrap_or(&stated_defaults));
        // The successor takes over this history.
        if let Some(history) = &mut present.history {
            history.stated_defaults = Some(stated_defaults);
        }
        let parameters = edit_parameters(&present.setup.parameters, &list_edits(&present.file_parameters, stated));
        let has_same_values = match self.setup.controller {
            Some(_) => parameters == self.setup.parameters,
            None => {
                partition_by_defaults(&parameters, defaults).0
                    == partition_by_defaults(&self.setup.parameters, defaults).0
            }
        };
        let setup = LoopSetup { controller: self.setup.controller, parameters };
        let successor = Self { file_parameters: stated.clone(), ..present.create_successor(setup, None) };
        if !has_same_values {
            return Some(successor.record_change(&present, issued_at));
        }
        // The first command for a loop with the file's program adds the stated defaults.
        let needs_record = self.has_stated_defaults() || self.differs_from_file();
        (needs_record && self.file_parameters != *stated).then_some(Self { history: present.history, ..successor })
    }

    /// Returns this program with the configured controller, which has become the deployed one. A rollback still undoes the last
    /// change, unless that was the `deploy`, whose former controller the file no longer names.
    #[must_use]
    pub fn with_adopted_controller(&self) -> Self {
        let mut last_change = self.find_last_change().filter(|change| change.former_setup.controller.is_some());
        if let Some(change) = &mut last_change {
            change.former_setup.controller.take_if(|hash| Some(*hash) == self.setup.controller);
        }
        let history = ProgramHistory { last_change, stated_defaults: self.find_stated_defaults().cloned() };
        Self { setup: LoopSetup { controller: None, ..self.setup.clone() }, history: Some(history), ..self.clone() }
    }
}
