//! Gives each restored loop the program of its backup, with the parameters that the file has edited since.
//!
//! This happens in the start states, because the nodes may be stopped, and no loop may run with a value that the file has replaced.

use super::backup::{ARTIFACT_DIRECTORY_NAME, Backup};
use crate::FileParameters;
use crate::configuration::file::RootTable;
use crate::configuration::parameters::{LoopParameters, list_loop_parameters};
use crate::configuration::plan::Plan;
use crate::configuration::read_text;
use crate::configuration::stored::AppliedFile;
use anyhow::{Context, Result};
use quorumloop_controller::commands::{ProgramOrigin, ProgramReference};
use quorumloop_controller::{
    ArtifactHash, LoopSetup, ParameterValues, Program, ProgramArtifact, Registration, Registry, Retention, list_edits,
    partition_by_defaults,
};
use quorumloop_node::{FIRST_VERSION_WITH_PROGRAMS, create_directory_durably, read_system_clock, write_atomically};
use quorumloop_wire::{LoopId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

pub struct RestoredPrograms<'a> {
    backup: &'a Backup,
    /// The configured controller, with the file's period.
    program: Program,
    /// Of the backup's file.
    former: FileParameters,
    stated: LoopParameters,
    retention: Option<Retention>,
    issued_at: Time,
    /// What the start states name, with the controllers of those programs.
    pub artifacts: BTreeMap<ArtifactHash, Vec<u8>>,
    /// The parameters of which a loop gets another value than in the backup.
    pub edited_names: BTreeSet<String>,
}

impl<'a> RestoredPrograms<'a> {
    /// `table` and `plan` are those of the restored file, whose controller is `program`.
    pub fn new(
        (backup, directory): (&'a Backup, &Path),
        (table, plan): (&RootTable, &Plan),
        program: &Program,
        retention: Option<Retention>,
        registry: &Registry,
    ) -> Result<Self> {
        let former_path = &AppliedFile::get_path(directory);
        let former_table = &RootTable::parse_text(&read_text(former_path)?)?;
        let former_plan = &former_table.parse_applied_plan()?;
        Ok(Self {
            backup,
            program: program.with_period(plan.get_program().period_ns).without_artifacts(),
            former: FileParameters::load_former((former_table, former_plan), former_path, program, registry),
            stated: list_loop_parameters(table, &plan.list_sites()),
            retention,
            issued_at: read_system_clock().now,
            artifacts: BTreeMap::new(),
            edited_names: BTreeSet::new(),
        })
    }

    fn get_bytes(&self, hash: ArtifactHash) -> Result<&'a [u8]> {
        self.backup
            .artifacts
            .get(&hash)
            .map(Vec::as_slice)
            .with_context(|| format!("the backup lacks the artifact {hash:.12}"))
    }

    /// Returns the program that the state `stored` names.
    fn read_stored_program(&self, loop_id: LoopId, stored: &[u8]) -> Result<(ProgramOrigin, ProgramArtifact)> {
        let layout = &self.backup.layout;
        let revision = layout.controller.revision.filter(|_| layout.version >= FIRST_VERSION_WITH_PROGRAMS);
        let Some(ProgramReference { hash, origin }) = revision.and_then(|it| it.find_stored_program(stored)) else {
            let stated = self.former.by_loop.get(&loop_id).cloned().unwrap_or_default();
            return Ok((ProgramOrigin::File, ProgramArtifact::from_file(stated)));
        };
        if hash == ArtifactHash::default() {
            return Ok((origin, ProgramArtifact::default()));
        }
        Ok((origin, ProgramArtifact::decode(self.get_bytes(hash)?).context("its program is malformed")?))
    }

    /// Fails if the controller refuses the parameters of `setup`.
    fn compile_setup(&self, setup: &LoopSetup) -> Result<Arc<Program>> {
        let artifact = ProgramArtifact { setup: setup.clone(), ..ProgramArtifact::default() };
        if let Some(program) = self.program.find_added_program(artifact.compute_hash()) {
            return Ok(program);
        }
        if let Some(hash) = setup.controller.filter(|&hash| !self.program.has_controller(hash)) {
            // SAFETY: the operator restores this backup, whose replicas have executed the controller.
            #[expect(unsafe_code, reason = "this is the C boundary")]
            let registration =
                unsafe { Registration::load_artifact(self.get_bytes(hash)?) }.map_err(anyhow::Error::msg)?;
            self.program.add_controller(hash, &registration.program, 0)?;
        }
        Ok(self.program.add_program(&artifact)?)
    }

    /// Adapts `state`, which is the conversion of `stored`, to the loop's parameters. Returns the program that it must name.
    pub fn restore_program(&mut self, loop_id: LoopId, stored: &[u8], state: &mut [u8]) -> Result<ProgramReference> {
        if self.retention == Some(Retention::Nothing) {
            return Ok(ProgramReference::default());
        }
        let (origin, stored) = self.read_stored_program(loop_id, stored)?;
        let keeps_state = self.retention != Some(Retention::Commands);
        let mut artifact = stored.with_stated_defaults(&self.former.list_stated_defaults(loop_id));
        let mut former_values = artifact.setup.parameters.clone();
        match origin {
            ProgramOrigin::Controller(fingerprint) if fingerprint == self.program.get_fingerprint() || !keeps_state => {
                artifact = artifact.with_adopted_controller();
            }
            ProgramOrigin::Controller(_) => {}
            _ => former_values = self.former.defaults.clone().into_iter().flatten().chain(former_values).collect(),
        }
        let (stated, defaults) =
            (&self.stated.get(&loop_id).cloned().unwrap_or_default(), &self.program.list_defaults());
        let artifact = artifact.follow_file((stated, defaults), None, self.issued_at).unwrap_or(artifact);
        let edited_names = list_changed_names(&former_values, &artifact.setup, defaults);
        let is_deployed = artifact.setup.controller.is_some();
        // The controller and the period of a deployed controller are those of the backup, or its conversion has failed.
        if !edited_names.is_empty() || (artifact.differs_from_file() && !is_deployed) {
            let program = self.compile_setup(&artifact.setup).context(
                "it keeps the parameters of a `set`, which are refused. Restore with the backup's settings and then change those, \
                 or pass --keep nothing",
            )?;
            if keeps_state {
                program.adapt_stored_state(loop_id, &former_values, state).context("its state cannot be adapted")?;
            }
        }
        self.edited_names.extend(edited_names);
        if !artifact.differs_from_file() {
            return Ok(ProgramReference::default());
        }
        for hash in artifact.list_controllers() {
            self.artifacts.insert(hash, self.get_bytes(hash)?.into());
        }
        let hash = artifact.compute_hash();
        self.artifacts.insert(hash, artifact.encode());
        Ok(ProgramReference { hash, origin: if is_deployed { origin } else { ProgramOrigin::Parameters } })
    }
}

/// `defaults` are those of the configured controller.
fn list_changed_names(former_values: &ParameterValues, setup: &LoopSetup, defaults: &ParameterValues) -> Vec<String> {
    let edits = match setup.controller {
        Some(_) => list_edits(former_values, &setup.parameters),
        None => {
            let [former, present] = [former_values, &setup.parameters].map(|it| partition_by_defaults(it, defaults).0);
            list_edits(&former, &present).into_iter().filter(|(name, _)| defaults.contains_key(name)).collect()
        }
    };
    edits.into_keys().collect()
}

/// Puts `artifacts` beside the configuration file in `directory`, where a replica finds those that it lacks.
pub fn install_artifacts(artifacts: &BTreeMap<ArtifactHash, Vec<u8>>, directory: &Path) -> Result<()> {
    let directory = &directory.join(ARTIFACT_DIRECTORY_NAME);
    let write_file = |(hash, bytes): (&ArtifactHash, &Vec<u8>)| {
        create_directory_durably(directory).and_then(|()| write_atomically(&directory.join(hash.to_string()), bytes))
    };
    artifacts.iter().try_for_each(write_file).with_context(|| format!("cannot write {}", directory.display()))
}
