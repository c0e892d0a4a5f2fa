//! Converts a loop's state that was stored under another controller, period or state format.

use zerocopy::FromBytes;

use super::Program;
use crate::channel_merge::CHANNEL_STATE_SIZE;
use crate::commands::{self, CommandState, Effect, Entry};
use crate::control_law::{BINDING_SIZE, TIME_SIZE};
use crate::failed_steps::FAILED_STEPS_SIZE;
use crate::{ControllerRevision, Conversion, ConversionError, LoopTime, Retention, StoredState};

/// The parts of a stored state that are carried over. Periods are those of the stored state.
pub struct StoredParts<'a> {
    /// The held values and their ages.
    pub channels: &'a [u8],
    /// The controller's own state.
    pub controller: &'a [u8],
    /// What the loop knew about UTC.
    pub time: LoopTime,
    /// Its commands.
    pub commands: CommandState,
}

fn split_stored_state<'a>(stored: &'a [u8], shape: &ControllerRevision) -> Option<StoredParts<'a>> {
    let command_size = commands::get_state_size(shape.command_field_count.into());
    let (channels, rest) = stored.split_at_checked(usize::from(shape.channel_count) * CHANNEL_STATE_SIZE)?;
    let (controller, rest) =
        rest.split_at(rest.len().checked_sub(FAILED_STEPS_SIZE + TIME_SIZE + command_size + BINDING_SIZE)?);
    let (time, rest) = LoopTime::read_from_prefix(&rest[FAILED_STEPS_SIZE..]).ok()?;
    Some(StoredParts { channels, controller, time, commands: CommandState::decode(&rest[..command_size])? })
}

impl Program {
    /// Overwrites `state` with what `stored` means to this program.
    pub fn convert_state(
        &self,
        conversion: &Conversion,
        stored: &[u8],
        state: &mut [u8],
    ) -> Result<(), ConversionError> {
        let shape = conversion.stored_controller.revision.as_ref().unwrap_or(self.get_revision());
        self.convert_parts(conversion, split_stored_state(stored, shape).ok_or(ConversionError::Truncated)?, state)
    }

    /// As [`Self::convert_state`], for a state that the caller has split.
    pub fn convert_parts(
        &self,
        conversion: &Conversion,
        parts: StoredParts,
        state: &mut [u8],
    ) -> Result<(), ConversionError> {
        let revision = self.get_revision();
        let shape = conversion.stored_controller.revision.as_ref().unwrap_or(revision);
        self.write_declared_state(conversion.loop_id, state);
        if !matches!(conversion.retention, Some(Retention::Commands | Retention::Nothing)) {
            self.convert_controller_state(conversion, parts.controller, self.law.split_state(state).1)?;
            if shape.channel_hash == revision.channel_hash {
                state[..parts.channels.len()].copy_from_slice(parts.channels);
            }
        }
        let has_same_fields = shape.command_field_hash == revision.command_field_hash;
        self.write_commands(&parts.time, &self.convert_commands(conversion, parts.commands, has_same_fields)?, state);
        Ok(())
    }

    /// An operator's trip outlasts every conversion. It loses only latching values that no longer apply. Values outside
    /// a narrowed range stay, because the step clamps them.
    fn convert_commands(
        &self,
        conversion: &Conversion,
        mut commands: CommandState,
        has_same_fields: bool,
    ) -> Result<CommandState, ConversionError> {
        if conversion.retention == Some(Retention::Nothing) && !commands.is_tripped {
            return Ok(CommandState { trip_count: commands.trip_count, ..CommandState::default() });
        }
        let is_latching = |entry: &Entry| has_same_fields && self.is_latching_command(&entry.target.values);
        if commands.is_tripped {
            commands.started.retain(|entry| is_latching(entry));
        } else if !has_same_fields && (commands.list_entries().next().is_some() || commands.schedule.is_some()) {
            return Err(ConversionError::CommandFields);
        }
        let effect_periods = commands.receipts.iter_mut().filter_map(|receipt| match &mut receipt.effect {
            Effect::InEffect(period) => Some(period),
            _ => None,
        });
        let entry_periods = commands.started.iter_mut().flat_map(|entry| &mut entry.effect_period);
        for period in effect_periods.chain(entry_periods).chain([&mut commands.epoch, &mut commands.change_period]) {
            *period = conversion.convert_period(*period);
        }
        Ok(commands)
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
