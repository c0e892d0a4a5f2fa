//! What identifies a build of a controller to other nodes, in stored state and in recordings.

use std::io;

use super::Program;
use crate::control_law::ControlLaw;
use crate::trial::{compute_first_digest, compute_trial_digest, list_former_digests};
use crate::{ControllerIdentity, ControllerRevision, Description, math};

/// The host could not execute the controller's trial run. Another attempt can succeed.
#[derive(Debug, thiserror::Error)]
#[error("cannot execute the trial run of the controller within this host's limits on memory, processes and open files")]
pub struct TrialError(#[source] io::Error);

fn hash_words<const COUNT: usize>(words: [u64; COUNT]) -> u64 {
    math::hash_bytes(words.map(u64::to_le_bytes).as_flattened())
}

/// Returns the function from a trial run's digest to the fingerprint.
fn create_fingerprint_function(law: &ControlLaw) -> impl Fn(u64) -> u64 {
    let (controller, description_hash) = (&law.controller, law.description.compute_hash(&law.plausible_ranges));
    let (state_size, parameter_hash) = (controller.get_state_size() as u64, controller.get_parameter_hash());
    move |digest| hash_words([description_hash, state_size, parameter_hash, digest])
}

fn create_revision(law: &ControlLaw, fingerprint: u64) -> ControllerRevision {
    let hash_texts = |texts: Vec<&str>| math::hash_bytes(texts.join("\0").as_bytes());
    let Description { version, channels, command_fields, .. } = &law.description;
    ControllerRevision {
        version: *version,
        fingerprint,
        channel_count: channels.len() as u16,
        channel_hash: hash_texts(channels.iter().flat_map(|channel| [&*channel.name, &channel.unit]).collect()),
        command_field_count: command_fields.len() as u8,
        command_field_hash: hash_texts(command_fields.iter().map(|field| &*field.name).collect()),
    }
}

impl Program {
    /// Returns a hash of the description, the state size, the controller's parameters and the results of a trial run.
    pub fn get_fingerprint(&self) -> u64 {
        self.get_revision().fingerprint
    }

    /// Returns what identifies this build of the controller. Panics if [`compute_revision`](Self::compute_revision) has
    /// not been called and fails.
    pub fn get_revision(&self) -> &ControllerRevision {
        let compute_revision = || self.compute_revision().unwrap_or_else(|error| panic!("{error}"));
        self.assumed_revision.as_deref().unwrap_or_else(compute_revision)
    }

    /// Makes the trial run, unless it has been made. It ignores [`with_fingerprint`](Self::with_fingerprint).
    pub fn compute_revision(&self) -> Result<&ControllerRevision, TrialError> {
        let law = &*self.law;
        if let Some(revision) = law.revision.get() {
            return Ok(revision);
        }
        let fingerprint = create_fingerprint_function(law)(compute_trial_digest(law).map_err(TrialError)?);
        Ok(law.revision.get_or_init(|| create_revision(law, fingerprint)))
    }

    /// Returns the name and the revision that stored files record.
    pub fn get_identity(&self) -> ControllerIdentity {
        ControllerIdentity { name: self.law.description.name.clone(), revision: Some(*self.get_revision()) }
    }

    /// True if `fingerprint` is this controller's, or was under a release up to 0.3.0. That can take another trial run.
    pub fn has_fingerprint(&self, fingerprint: u64) -> bool {
        fingerprint == self.get_fingerprint()
            || list_former_digests(&self.law).is_ok_and(|digests| {
                digests.iter().copied().map(create_fingerprint_function(&self.law)).any(|former| former == fingerprint)
            })
    }

    /// True if this controller has stored `revision`. See [`has_fingerprint`](Self::has_fingerprint).
    pub fn has_revision(&self, revision: &ControllerRevision) -> bool {
        *revision == create_revision(&self.law, revision.fingerprint) && self.has_fingerprint(revision.fingerprint)
    }

    /// Returns the program that has `fingerprint` without a trial run.
    pub fn with_fingerprint(&self, fingerprint: u64) -> Self {
        Self { assumed_revision: Some(create_revision(&self.law, fingerprint).into()), ..self.clone() }
    }

    /// True if the file of the controller's code determines all its results, so that no trial run need confirm the fingerprint of an equal file.
    pub fn is_self_contained(&self) -> bool {
        self.law.controller.get_trial_settings().is_self_contained
    }

    /// Returns a hash of the file that holds the controller's code, its description and its parameters. Processes in
    /// which it is equal compute the same fingerprint, but it takes at most 16 steps.
    pub fn compute_build_hash(&self) -> Result<u64, TrialError> {
        let first_digest = compute_first_digest(&self.law).map_err(TrialError)?;
        let file_hash = self.law.controller.hash_code_file().map_err(TrialError)?;
        Ok(create_fingerprint_function(&self.law)(hash_words([file_hash, first_digest])))
    }
}
