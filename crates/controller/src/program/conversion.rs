//! Converts a loop's state that was stored under another controller, period or state format.

use super::Program;
use crate::channel_merge::CHANNEL_STATE_SIZE;
use crate::command_state::{self, convert_periods, import_version_1_state, validate_state};
use crate::control_law::BINDING_SIZE;
use crate::failed_steps::FAILED_STEPS_SIZE;
use crate::{COMMAND_HISTORY_LENGTH, ControllerRevision, Conversion, ConversionError, Retention, StoredState};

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

impl ControllerRevision {
    /// Returns the effect period of the newest command in `stored`, a state that this revision has written.
    pub fn find_newest_effect_period(&self, stored: &[u8]) -> Option<i64> {
        let newest = command_state::decode_records(split_stored_state(stored, self, false)?.commands).next()?;
        Some(newest.effect_period)
    }
}

impl Program {
    /// True if the controller may give other results with the first of a pair of `loop_ids` than with the second. See
    /// [`Controller::uses_loop_id`](crate::Controller::uses_loop_id).
    pub fn depends_on_loop_numbers(&self, loop_ids: &[[u32; 2]]) -> bool {
        loop_ids.iter().any(|[earlier, current]| earlier != current) && self.law.controller.uses_loop_id()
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
        Ok(validate_state(commands, self.get_command_fields(conversion.loop_id))?)
    }

    /// Applies [`CommandHistory::end_replaced_latches`](crate::CommandHistory::end_replaced_latches) to `state`, which is
    /// that of `period`. No step does, because those in a recording of release 0.3.0 must give the same states as then.
    pub fn end_replaced_latches(&self, state: &mut [u8], period: i64, period_ns: i64) -> bool {
        let mut history = self.get_command_history(state);
        let is_changed = history.end_replaced_latches(period, &self.get_command_rules(period_ns));
        if is_changed {
            history.encode_state(&mut state[self.law.get_command_range()]);
        }
        is_changed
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
            |revision| has_same_name && stored_period_ns == period_ns && *self.get_revision() == revision;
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
