//! Converts a loop's state that was stored under another controller, period or state format.

use zerocopy::FromBytes;

use super::Program;
use super::switching::list_latching_targets;
use crate::channel_merge::CHANNEL_STATE_SIZE;
use crate::commands::{self, CommandState, Effect, PROGRAM_SIZE, ProgramOrigin, ProgramReference, Target};
use crate::control_law::{BINDING_SIZE, SPARE_SIZE, TIME_SIZE};
use crate::failed_steps::FAILED_STEPS_SIZE;
use crate::isolation::{Function, INITIALIZATION_TIMEOUT};
use crate::{ControllerIdentity, ControllerRevision, Conversion, ConversionError, LoopTime, Retention, StoredState};

/// The parts of a stored state that are carried over. Periods are those of the stored state.
pub struct StoredParts<'a> {
    /// The held values and their ages.
    pub channels: &'a [u8],
    /// The own state of the controller that was configured.
    pub controller: &'a [u8],
    /// The same with the spare bytes, which a deployed controller may use.
    pub controller_area: &'a [u8],
    /// What the loop knew about UTC.
    pub time: LoopTime,
    /// Its commands.
    pub commands: CommandState,
}

/// A state of checkpoint version 4 has neither spare bytes nor a program, and so gets 0 for both sizes.
fn split_stored_state<'a>(
    stored: &'a [u8],
    shape: &ControllerRevision,
    (spare_size, program_size): (usize, usize),
) -> Option<StoredParts<'a>> {
    let command_size = commands::get_state_size(shape.command_field_count.into()) - PROGRAM_SIZE + program_size;
    let (channels, rest) = stored.split_at_checked(usize::from(shape.channel_count) * CHANNEL_STATE_SIZE)?;
    let (controller_area, rest) =
        rest.split_at(rest.len().checked_sub(FAILED_STEPS_SIZE + TIME_SIZE + command_size + BINDING_SIZE)?);
    let (time, rest) = LoopTime::read_from_prefix(&rest[FAILED_STEPS_SIZE..]).ok()?;
    let controller = &controller_area[..controller_area.len().checked_sub(spare_size)?];
    Some(StoredParts {
        channels,
        controller,
        controller_area,
        time,
        commands: CommandState::decode(&rest[..command_size])?,
    })
}

impl ControllerRevision {
    /// The bytes that checkpoint version 5 has added to each state.
    pub const VERSION_5_GROWTH: usize = SPARE_SIZE + PROGRAM_SIZE;

    /// Returns the program that `stored` names, which this controller has written under checkpoint version 5 or later.
    pub fn find_stored_program(&self, stored: &[u8]) -> Option<ProgramReference> {
        Some(split_stored_state(stored, self, (SPARE_SIZE, PROGRAM_SIZE))?.commands.program)
    }

    /// Returns `stored`, which this controller has written under checkpoint version 4, in the present layout. It names no program.
    pub fn extend_version_4_state(&self, stored: &[u8]) -> Option<Vec<u8>> {
        let StoredParts { channels, controller, .. } = split_stored_state(stored, self, (0, 0))?;
        let (start, rest) = stored.split_at(channels.len() + controller.len());
        let (middle, binding) = rest.split_at(rest.len() - BINDING_SIZE);
        Some([start, &[0; SPARE_SIZE], middle, &[0; PROGRAM_SIZE], binding].concat())
    }
}

impl Program {
    /// Overwrites `state` with what `stored`, which has the layout of this program's states, means to this program.
    pub fn convert_state(
        &self,
        conversion: &Conversion,
        stored: &[u8],
        state: &mut [u8],
    ) -> Result<(), ConversionError> {
        let spare_size = self.law.get_controller_capacity() - self.law.controller_size;
        let sizes = (spare_size, self.law.get_command_range().end - self.law.program_offset);
        let shape = conversion.stored_controller.revision.as_ref().unwrap_or(self.get_revision());
        let parts = split_stored_state(stored, shape, sizes).ok_or(ConversionError::Truncated)?;
        self.convert_parts(conversion, parts, state)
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
        let is_converted = !matches!(conversion.retention, Some(Retention::Commands | Retention::Nothing));
        let mut program = parts.commands.program;
        if is_converted {
            match program.origin {
                ProgramOrigin::Controller(fingerprint) => {
                    self.convert_deployed_state(conversion, fingerprint, parts.controller_area, state)?
                }
                _ => self.convert_controller_state(conversion, parts.controller, self.law.split_state(state).1)?,
            }
            if shape.channel_hash == revision.channel_hash {
                state[..parts.channels.len()].copy_from_slice(parts.channels);
            }
        }
        let has_same_fields = shape.command_field_hash == revision.command_field_hash;
        let is_configured = match program.origin {
            ProgramOrigin::File => true,
            ProgramOrigin::Controller(fingerprint) if fingerprint != self.get_fingerprint() => !is_converted,
            _ => conversion.retention == Some(Retention::Nothing),
        };
        if is_configured {
            program = self.get_configured_reference(conversion.loop_id);
        }
        let commands = self.convert_commands(conversion, parts.commands, has_same_fields)?;
        self.write_commands(&parts.time, &CommandState { program, ..commands }, state);
        Ok(())
    }

    /// A conversion has no artifact. So the state of the deployed controller with `fingerprint` is kept only if nothing has changed
    /// for it, or if that controller is now the configured one.
    fn convert_deployed_state(
        &self,
        conversion: &Conversion,
        fingerprint: u64,
        stored_area: &[u8],
        state: &mut [u8],
    ) -> Result<(), ConversionError> {
        let identity: &ControllerIdentity = &self.get_identity();
        if fingerprint == self.get_fingerprint() {
            let bytes = stored_area.get(..self.law.controller_size).ok_or(ConversionError::Truncated)?;
            let conversion = &Conversion { stored_controller: identity, ..*conversion };
            return self.convert_controller_state(conversion, bytes, self.law.split_state(state).1);
        }
        let is_unchanged = conversion.stored_controller == identity
            && conversion.stored_period_ns == conversion.period_ns
            && stored_area.len() == self.law.get_controller_capacity();
        if !is_unchanged {
            return Err(ConversionError::DeployedController);
        }
        state[self.get_controller_state_offset()..][..stored_area.len()].copy_from_slice(stored_area);
        Ok(())
    }

    /// An operator's trip outlasts every conversion. It loses only latching values that no longer latch after clamping. Other values
    /// outside a narrowed range stay, because the step clamps them.
    fn convert_commands(
        &self,
        conversion: &Conversion,
        mut commands: CommandState,
        has_same_fields: bool,
    ) -> Result<CommandState, ConversionError> {
        if conversion.retention == Some(Retention::Nothing) && !commands.is_tripped {
            // Without `has_had_command` the loop would count as being commissioned, and skip a reconnection delay.
            let CommandState { trip_count, trip_tags, has_had_command, .. } = commands;
            return Ok(CommandState { trip_count, trip_tags, has_had_command, ..CommandState::default() });
        }
        let is_latching = |target: &Target| {
            let values = self.get_profile(conversion.loop_id).clamp_command(&target.values);
            has_same_fields && values.is_some_and(|values| self.is_latching_command(&values))
        };
        if commands.is_tripped {
            commands.started.retain(|entry| is_latching(&entry.target));
        } else if !has_same_fields && (commands.list_entries().next().is_some() || commands.schedule.is_some()) {
            return Err(ConversionError::CommandFields);
        } else if !commands.list_entries().flat_map(list_latching_targets).all(is_latching) {
            return Err(ConversionError::PendingTrip);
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
            if self.call_convert_state((Function::ConvertState, INITIALIZATION_TIMEOUT), stored, state) == Ok(true) {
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
