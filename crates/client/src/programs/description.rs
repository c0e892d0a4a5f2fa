//! Says which program a loop runs, and what a switch changes.

use quorumloop_controller::{
    ArtifactHash, LoopSetup, ParameterEdits, ParameterValues, Program, ProgramArtifact, Retention, list_edits,
    partition_by_defaults,
};
use quorumloop_wire::LoopId;
use serde::{Deserialize, Serialize};
use std::fmt;

/// How a loop's program differs from the one in a replica's configuration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProgramReport {
    /// The name in the controller's description.
    pub controller: String,
    /// The version in it.
    pub version: u32,
    /// Of the deployed file; `None` for the configured controller.
    pub file_hash: Option<ArtifactHash>,
    /// The values that differ from those in the configuration.
    pub changed_parameters: ParameterValues,
    /// The configuration has edits of the parameters that no `apply` has given to the loop.
    pub is_file_pending: bool,
}

impl ProgramReport {
    /// Returns `None` if `loop_id` runs with `program` as it would with `configured`.
    pub fn compare_programs(program: &Program, configured: &Program, loop_id: LoopId) -> Option<Self> {
        let [artifact, configured_artifact] = [program, configured].map(|program| program.get_artifact(loop_id));
        let [values, configured_values] = [program, configured].map(|program| {
            let names = program.get_parameters().iter().map(|parameter| parameter.name.clone());
            ParameterValues::from_iter(
                names.zip(program.get_profile(loop_id).parameter_set.get_values().iter().copied()),
            )
        });
        let is_changed = |(name, value): &(String, f64)| {
            configured_values.get(name).map_or(artifact.setup.parameters.contains_key(name), |other| other != value)
        };
        let (description, file_hash) = (program.get_description(), artifact.setup.controller);
        let report = Self {
            controller: description.name.clone(),
            version: description.version,
            file_hash,
            changed_parameters: values.into_iter().filter(is_changed).collect(),
            is_file_pending: partition_by_defaults(&artifact.file_parameters, &configured.list_defaults()).0
                != configured_artifact.file_parameters,
        };
        (file_hash.is_some() || !report.changed_parameters.is_empty()).then_some(report)
    }
}

impl fmt::Display for ProgramReport {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} version {}", self.controller.escape_debug(), self.version)?;
        self.file_hash.iter().try_for_each(|hash| write!(formatter, " (deployed as {hash:.12})"))?;
        for (index, (name, value)) in self.changed_parameters.iter().enumerate() {
            write!(formatter, "{}{}={value}", if index == 0 { " with " } else { " " }, name.escape_debug())?;
        }
        formatter.write_str(if self.is_file_pending {
            "; the file's edited parameters need `quorumloop apply`"
        } else {
            ""
        })
    }
}

fn format_edits(edits: &ParameterEdits, former: &ParameterValues) -> String {
    let format_value = |value: Option<&f64>| value.map_or("default".into(), f64::to_string);
    let format_edit = |(name, value): (&String, &Option<f64>)| {
        format!("{}={} (was {})", name.escape_debug(), format_value(value.as_ref()), format_value(former.get(name)))
    };
    Vec::from_iter(edits.iter().map(format_edit)).join(" ")
}

fn describe_parts(artifact: &ProgramArtifact, controller_name: &str) -> String {
    let LoopSetup { parameters: former, .. } = artifact.previous.clone().unwrap_or_default();
    let edits = list_edits(&former, &artifact.setup.parameters);
    let controller = artifact.changes_controller().then(|| match artifact.setup.controller {
        Some(hash) => format!("deploy {controller_name}{hash:.12}"),
        None => "deploy the configured controller".into(),
    });
    let retention = artifact.retention.map(|retention| match retention {
        Retention::Everything => "keep everything".into(),
        Retention::Commands | Retention::Nothing => "keep commands".into(),
    });
    let parameters = (!edits.is_empty()).then(|| format!("set {}", format_edits(&edits, &former)));
    let parts = Vec::from_iter([controller, retention, parameters].into_iter().flatten());
    if parts.is_empty() { "follow the file, whose values the loop has".into() } else { parts.join(", ") }
}

/// Says what the switch to `artifact` changes.
pub fn describe_change(artifact: &ProgramArtifact) -> String {
    describe_parts(artifact, "")
}

/// As [`describe_change`] for an added program, whose controller has a name.
pub(crate) fn describe_switch(program: &Program) -> String {
    let description = program.get_description();
    describe_parts(&program.get_artifact(0), &format!("{} version {} as ", description.name, description.version))
}
