//! The commands in a loop's replicated state.
//!
//! That part of the state is a list of records, newest first. A record is the effect period and the frame of a command,
//! or all zeros. The newest command that gives values in a period is in force, so an expired one uncovers the previous.

use arrayvec::ArrayVec;
use zerocopy::little_endian::I64;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::command::{Header, get_frame_size};
use crate::{Command, CommandError, CommandField, CommandValues};

/// The commands that a loop keeps. Each one adds to the state that every step copies and hashes.
pub const COMMAND_HISTORY_LENGTH: usize = 4;

/// A command that has taken effect.
#[derive(Clone, Debug, PartialEq)]
pub struct AcceptedCommand {
    /// The command as it was decided.
    pub command: Command,
    /// The first period whose step used it.
    pub effect_period: i64,
}

/// The commands in one state, newest first.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct CommandHistory(pub ArrayVec<AcceptedCommand, COMMAND_HISTORY_LENGTH>);

impl CommandHistory {
    pub(crate) fn decode_state(state: &[u8], fields: &[CommandField]) -> Self {
        Self(split_records(state, fields).filter_map(decode_record).collect())
    }

    pub(crate) fn decode_newest(state: &[u8], fields: &[CommandField]) -> Option<AcceptedCommand> {
        split_records(state, fields).find_map(decode_record)
    }

    /// Returns the command that was accepted last. It may have expired.
    pub fn find_newest(&self) -> Option<&AcceptedCommand> {
        self.0.first()
    }

    /// Returns the period in which `command` took effect.
    pub fn find_effect_period(&self, command: &Command) -> Option<i64> {
        self.0.iter().find(|accepted| accepted.command == *command).map(|accepted| accepted.effect_period)
    }

    /// Returns the command that gives the values of `period`.
    pub fn find_command_in_force(&self, period: i64) -> Option<&AcceptedCommand> {
        self.0.iter().find(|accepted| accepted.command.find_values(period).is_some())
    }

    /// Returns the command that a new one must follow to take effect in `period`.
    pub(crate) fn find_last_command(&self, period: i64) -> Option<&Command> {
        // An activation in the future is from an earlier time base, and must not block new commands.
        self.find_newest().map(|newest| &newest.command).filter(|command| command.activation_period <= period)
    }

    /// True if `command` can take effect in `period` without evicting a command to which the loop would return.
    pub fn has_room_for(&self, command: &Command, period: i64) -> bool {
        self.find_free_index(command, period).is_some()
    }

    /// True if each of `commands`, in this order, has room at its activation.
    pub fn has_room_for_all(mut self, commands: &[Command]) -> bool {
        commands.iter().all(|command| {
            let Some(index) = self.find_free_index(command, command.activation_period) else { return false };
            self.0.pop_at(index);
            self.0.insert(0, AcceptedCommand { command: command.clone(), effect_period: command.activation_period });
            true
        })
    }

    /// Returns the index of the record that `next` can use: an empty one, or else that of an obsolete command.
    fn find_free_index(&self, next: &Command, period: i64) -> Option<usize> {
        if self.0.is_full() { self.find_obsolete_index(next, period) } else { Some(COMMAND_HISTORY_LENGTH - 1) }
    }

    /// Returns the index of the oldest command that is never in force again once `next` takes effect in `period`.
    fn find_obsolete_index(&self, next: &Command, period: i64) -> Option<usize> {
        let get_end = |command: &Command| if command.fallback.is_some() { i64::MAX } else { command.expiry_period };
        let (mut covered_until, mut obsolete_index) = (get_end(next).max(period), None);
        for (index, accepted) in self.0.iter().enumerate() {
            match get_end(&accepted.command) {
                end if end <= covered_until => obsolete_index = Some(index),
                end => covered_until = end,
            }
        }
        obsolete_index
    }
}

/// The start of a record. The frame's values follow.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct RecordHeader {
    effect_period: I64,
    frame: Header,
}

#[inline]
const fn get_record_size(field_count: usize) -> usize {
    size_of::<I64>() + get_frame_size(field_count)
}

/// A controller that takes no command has no records.
pub(crate) const fn get_state_size(field_count: usize) -> usize {
    if field_count == 0 { 0 } else { COMMAND_HISTORY_LENGTH * get_record_size(field_count) }
}

#[inline]
fn find_header(record: &[u8]) -> Option<&RecordHeader> {
    RecordHeader::ref_from_prefix(record).ok().map(|(header, _)| header).filter(|header| header.frame.sequence != 0)
}

#[inline]
fn split_records<'a>(state: &'a [u8], fields: &[CommandField]) -> impl Iterator<Item = &'a [u8]> + use<'a> {
    state.chunks(get_record_size(fields.len())).take_while(|record| find_header(record).is_some())
}

#[inline]
fn decode_record(record: &[u8]) -> Option<AcceptedCommand> {
    let (effect_period, frame) = I64::ref_from_prefix(record).ok()?;
    Some(AcceptedCommand { command: Command::decode(frame)?, effect_period: effect_period.get() })
}

/// Adds the command in `frame` to `state`, if it is valid, due in `period`, ordered after the newest one, and evicts no
/// command that can be in force again.
#[cold]
pub(crate) fn accept_command(
    frame: &[u8],
    period: i64,
    fields: &[CommandField],
    is_latching: impl Fn(&[f32]) -> bool,
    state: &mut [u8],
) {
    let get_order = |command: &Command| command.create_order(is_latching(&command.values));
    let history = CommandHistory::decode_state(state, fields);
    if let Some(command) = Command::decode(frame)
        && command.sequence != 0
        && command.get_entry_periods().contains(&period)
        && command.validate(fields).is_ok()
        && Some(get_order(&command)) > history.find_last_command(period).map(get_order)
        && let Some(free_index) = history.find_free_index(&command, period)
    {
        let record_size = get_record_size(fields.len());
        state.copy_within(..free_index * record_size, record_size);
        let (effect_period, stored_frame) = state[..record_size].split_at_mut(size_of::<I64>());
        effect_period.copy_from_slice(&period.to_le_bytes());
        stored_frame.copy_from_slice(frame);
    }
}

/// Returns the values that the controller gets in `period`.
#[inline]
pub(crate) fn find_values_in_force(state: &[u8], fields: &[CommandField], period: i64) -> Option<CommandValues> {
    let gives_values =
        |record: &&[u8]| find_header(record).is_some_and(|header| period < header.frame.get_end_period());
    decode_record(split_records(state, fields).find(gives_values)?)?.command.find_values(period).cloned()
}

/// Copies the command part of a version 1 state, which is one record, into the zeroed `state`.
pub(crate) fn import_version_1_state(stored: &[u8], state: &mut [u8]) {
    state[..stored.len()].copy_from_slice(stored);
}

/// Replaces every period number in `state`.
pub(crate) fn convert_periods(state: &mut [u8], convert: impl Fn(i64) -> i64) {
    let records = state.chunks_mut((state.len() / COMMAND_HISTORY_LENGTH).max(1));
    let headers = records.filter_map(|record| RecordHeader::mut_from_prefix(record).ok());
    for (RecordHeader { effect_period, frame }, _) in headers.filter(|(header, _)| header.frame.sequence != 0) {
        for period in [effect_period, &mut frame.activation_period, &mut frame.expiry_period] {
            period.set(convert(period.get()));
        }
    }
}

/// Checks every command in `state` against the declared `fields`.
pub(crate) fn validate_state(state: &[u8], fields: &[CommandField]) -> Result<(), CommandError> {
    CommandHistory::decode_state(state, fields).0.iter().try_for_each(|accepted| accepted.command.validate(fields))
}
