//! Converts a loop's state that was stored under another controller, period or state format.

use super::Program;
use crate::channel_merge::CHANNEL_STATE_SIZE;
use crate::command_state::{self, convert_periods, import_version_1_state, validate_state};
use crate::control_law::{BINDING_SIZE, ControlLaw};
use crate::failed_steps::FAILED_STEPS_SIZE;
use crate::trial::{compute_digest_of_loops, compute_trial_digest};
use crate::{
    COMMAND_HISTORY_LENGTH, ControllerIdentity, ControllerRevision, Conversion, ConversionError, Description,
    Retention, StoredState, math,
};

/// The parts of a stored state that are carried over.
struct StoredParts<'a> {
    channels: &'a [u8],
    controller: &'a [u8],
    commands: &'a [u8],
}

/// A version 1 state is the channels, the controller's state and one command.
fn split_stored_state<'a>(stored: &'a [u8], shape: &ControllerRevision, is_version_1: bool) -> Option<StoredParts<'a>> {
    let history_size = command_state::get_state_size(shape.command_field_count.into());
    let (failed_steps_size, command_size, binding_size) = match is_version_1 {
        true => (0, history_size / COMMAND_HISTORY_LENGTH, 0),
        false => (FAILED_STEPS_SIZE, history_size, BINDING_SIZE),
    };
    let (channels, rest) = stored.split_at_checked(usize::from(shape.channel_count) * CHANNEL_STATE_SIZE)?;
    let (controller, rest) = rest.split_at(rest.len().checked_sub(failed_steps_size + command_size + binding_size)?);
    Some(StoredParts { channels, controller, commands: &rest[failed_steps_size..][..command_size] })
}

fn compute_revision(law: &ControlLaw) -> ControllerRevision {
    let (controller, description_hash) = (&law.controller, law.description.compute_hash(&law.plausible_ranges));
    let identity = [
        description_hash,
        controller.get_state_size() as u64,
        controller.get_parameter_hash(),
        compute_trial_digest(law),
    ];
    let hash_texts = |texts: Vec<&str>| math::hash_bytes(texts.join("\0").as_bytes());
    let Description { version, channels, command_fields, .. } = &law.description;
    ControllerRevision {
        version: *version,
        fingerprint: math::hash_bytes(identity.map(u64::to_le_bytes).as_flattened()),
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

    /// Returns what identifies this build of the controller. The first call makes the trial run.
    pub fn get_revision(&self) -> &ControllerRevision {
        self.law.revision.get_or_init(|| compute_revision(&self.law))
    }

    /// Returns the name and the revision that stored files record.
    pub fn get_identity(&self) -> ControllerIdentity {
        ControllerIdentity { name: self.law.description.name.clone(), revision: Some(*self.get_revision()) }
    }

    /// True if a trial run gives other results with the first of each pair of `loop_ids` than with the second.
    pub fn depends_on_loop_numbers(&self, loop_ids: &[[u32; 2]]) -> bool {
        let compute_digest = |side: usize| compute_digest_of_loops(&self.law, loop_ids.iter().map(|pair| pair[side]));
        !loop_ids.is_empty() && compute_digest(0) != compute_digest(1)
    }

    /// Overwrites `state` with what `stored` means to this program.
    pub fn convert_state(
        &self,
        conversion: &Conversion,
        stored: &[u8],
        state: &mut [u8],
    ) -> Result<(), ConversionError> {
        let (revision, stored_revision) = (self.get_revision(), conversion.stored_controller.revision.as_ref());
        let shape = stored_revision.unwrap_or(revision);
        let parts = split_stored_state(stored, shape, stored_revision.is_none()).ok_or(ConversionError::Truncated)?;
        self.write_initial_state(conversion.loop_id, state);
        if conversion.retention == Some(Retention::Nothing) {
            return Ok(());
        }
        if conversion.retention != Some(Retention::Commands) {
            self.convert_controller_state(conversion, parts.controller, self.law.split_state(state).1)?;
            if shape.channel_hash == revision.channel_hash {
                state[..parts.channels.len()].copy_from_slice(parts.channels);
            }
        }
        if parts.commands.iter().all(|&byte| byte == 0) {
            return Ok(());
        }
        if shape.command_field_hash != revision.command_field_hash {
            return Err(ConversionError::CommandFields);
        }
        let commands = &mut state[self.law.get_command_range()];
        match stored_revision {
            Some(_) => commands.copy_from_slice(parts.commands),
            None => import_version_1_state(parts.commands, commands),
        }
        convert_periods(commands, conversion);
        Ok(validate_state(commands, &self.law.description.command_fields)?)
    }

    fn convert_controller_state(
        &self,
        conversion: &Conversion,
        bytes: &[u8],
        state: &mut [u8],
    ) -> Result<(), ConversionError> {
        let Conversion { loop_id, stored_controller, stored_period_ns, period_ns, retention } = *conversion;
        let has_same_name = stored_controller.name == self.law.description.name;
        let is_unchanged =
            |revision| has_same_name && stored_period_ns == period_ns && revision == *self.get_revision();
        if has_same_name && !stored_controller.revision.is_some_and(is_unchanged) {
            let version = stored_controller.revision.map(|revision| revision.version);
            let stored = &StoredState { loop_id, version, stored_period_ns, period_ns, bytes };
            if self.call_convert_state(stored, state) {
                return Ok(());
            }
        }
        if bytes.len() != state.len() {
            return Err(ConversionError::StateSize { stored_size: bytes.len(), size: state.len() });
        }
        // Version 1 names no revision, so only the size could show that the controller has changed.
        let revision = stored_controller.revision.unwrap_or(*self.get_revision());
        if !is_unchanged(revision) && retention != Some(Retention::Everything) {
            return Err(ConversionError::NotConverted);
        }
        state.copy_from_slice(bytes);
        Ok(())
    }
}
