//! The encoding of a [`CommandHistory`] in a loop's replicated state.
//!
//! ```text
//! version 1 = 4 x (i64 effect period + frame)
//! version 2 = i64 complement of the highest sequence's time of issue + u64 highest sequence
//!             + 4 x (u31 periods from the activation to the effect + 1 bit is ended + frame)
//! ```
//!
//! Records are newest first, and unused ones are zeros. Both versions have one size, and only version 2 starts with a
//! negative number. So a state of release 0.3.0 stays valid with its signatures; it becomes version 2 with the first
//! command that has a time of issue.

use zerocopy::little_endian::{I64, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::command::{ENTRY_PERIOD_COUNT, get_frame_size};
use crate::command_history::UsedSequence;
use crate::{
    AcceptedCommand, COMMAND_HISTORY_LENGTH, Command, CommandError, CommandField, CommandHistory, CommandRules,
    CommandValues, Conversion,
};

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct StateHeader {
    issue_time_complement: I64,
    highest_sequence: U64,
}

/// [`IS_ENDED`], and below it the periods from the activation to the effect.
type RecordHeader = U32;
const IS_ENDED: u32 = 1 << 31;
const _: () = assert!(ENTRY_PERIOD_COUNT <= IS_ENDED as i64);

const _: () = assert!(
    size_of::<StateHeader>() + COMMAND_HISTORY_LENGTH * size_of::<RecordHeader>()
        == COMMAND_HISTORY_LENGTH * size_of::<I64>()
);

/// A controller that takes no command has no records.
pub(crate) const fn get_state_size(field_count: usize) -> usize {
    if field_count == 0 { 0 } else { COMMAND_HISTORY_LENGTH * (size_of::<I64>() + get_frame_size(field_count)) }
}

/// Returns the header and the records if `state` has version 2.
#[inline]
fn split_header(state: &[u8]) -> Option<(&StateHeader, &[u8])> {
    StateHeader::ref_from_prefix(state).ok().filter(|(header, _)| header.issue_time_complement.get() < 0)
}

/// Both versions have a nonzero byte within the size of a header: a sequence number, or the complement of a time.
#[inline]
pub(crate) fn has_records(state: &[u8]) -> bool {
    state.first_chunk().is_some_and(|bytes| *bytes != [0; size_of::<StateHeader>()])
}

/// Newest first.
#[inline]
pub(crate) fn decode_records(state: &[u8]) -> impl Iterator<Item = AcceptedCommand> {
    let (is_version_2, records) = split_header(state).map_or((false, state), |(_, records)| (true, records));
    let decode_frame =
        |frame: &[u8]| (frame.first_chunk() != Some(&[0; size_of::<U64>()])).then(|| Command::decode(frame))?;
    records.chunks((records.len() / COMMAND_HISTORY_LENGTH).max(1)).map_while(move |record| {
        if is_version_2 {
            let (header, frame) = RecordHeader::ref_from_prefix(record).ok()?;
            let command = decode_frame(frame)?;
            let effect_period = command.activation_period.saturating_add((header.get() & !IS_ENDED).into());
            Some(AcceptedCommand { command, effect_period, is_ended: header.get() & IS_ENDED != 0 })
        } else {
            let (effect_period, frame) = I64::ref_from_prefix(record).ok()?;
            Some(AcceptedCommand { command: decode_frame(frame)?, effect_period: effect_period.get(), is_ended: false })
        }
    })
}

impl CommandHistory {
    pub(crate) fn decode_state(state: &[u8]) -> Self {
        let highest_sequence = split_header(state).map(|(header, _)| UsedSequence {
            sequence: header.highest_sequence.get(),
            issue_time: !header.issue_time_complement.get(),
        });
        Self {
            records: decode_records(state).collect(),
            highest_sequence: highest_sequence.filter(|used| used.sequence != 0),
        }
    }

    pub(crate) fn encode_state(&self, mut state: &mut [u8]) {
        state.fill(0);
        let mut write_bytes = |bytes: &[u8]| {
            state.split_off_mut(..bytes.len()).expect("the state has room for all records").copy_from_slice(bytes);
        };
        let is_version_2 = self.highest_sequence.is_some()
            || self.records.iter().any(|accepted| accepted.is_ended || accepted.command.issue.is_some());
        if is_version_2 {
            let UsedSequence { sequence, issue_time } = self.highest_sequence.unwrap_or_default();
            let issue_time_complement = (!issue_time.max(0)).into();
            write_bytes(StateHeader { issue_time_complement, highest_sequence: sequence.into() }.as_bytes());
        }
        for AcceptedCommand { command, effect_period, is_ended } in &self.records {
            if is_version_2 {
                let effect_delay =
                    effect_period.saturating_sub(command.activation_period).clamp(0, ENTRY_PERIOD_COUNT - 1);
                write_bytes(RecordHeader::new(effect_delay as u32 | (u32::from(*is_ended) * IS_ENDED)).as_bytes());
            } else {
                write_bytes(&effect_period.to_le_bytes());
            }
            write_bytes(&command.encode());
        }
    }
}

/// Adds the command in `frame` to `state`, if it is valid and [`CommandRules::apply_command`] accepts it.
#[cold]
pub(crate) fn accept_command(
    frame: &[u8],
    period: i64,
    fields: &[CommandField],
    rules: &CommandRules<impl Fn(&[f32]) -> bool>,
    state: &mut [u8],
) {
    if let Some(command) = Command::decode(frame)
        && command.validate(fields).is_ok()
        && let Some(history) = rules.apply_command(&CommandHistory::decode_state(state), &command, period)
    {
        history.encode_state(state);
    }
}

/// Returns the values that the controller gets in `period`.
#[inline]
pub(crate) fn find_values_in_force(state: &[u8], period: i64) -> Option<CommandValues> {
    decode_records(state).find(|accepted| period < accepted.get_end_period())?.command.find_values(period).cloned()
}

/// Copies the command part of a state of release 0.1.0, which is one record, into the zeroed `state`.
pub(crate) fn import_version_1_state(stored: &[u8], state: &mut [u8]) {
    state[..stored.len()].copy_from_slice(stored);
}

/// Replaces every period number in `state`, and keeps the times of issue.
pub(crate) fn convert_periods(state: &mut [u8], conversion: &Conversion) {
    let mut history = CommandHistory::decode_state(state);
    for AcceptedCommand { command, effect_period, .. } in &mut history.records {
        let issue_time = command.find_issue_time(conversion.stored_period_ns);
        for period in [effect_period, &mut command.activation_period, &mut command.expiry_period] {
            *period = conversion.convert_period(*period);
        }
        issue_time.into_iter().for_each(|time| command.set_issue_time(time, conversion.period_ns));
    }
    history.encode_state(state);
}

/// Checks the commands in `state` against the declared `fields`. It removes an invalid one that is never in force again.
pub(crate) fn validate_state(state: &mut [u8], fields: &[CommandField]) -> Result<(), CommandError> {
    let (mut history, mut covered_until) = (CommandHistory::decode_state(state), None);
    history.records.retain(|accepted| {
        let is_obsolete = Some(accepted.get_end_period()) <= covered_until;
        covered_until = covered_until.max(Some(accepted.get_end_period().max(accepted.effect_period)));
        !is_obsolete || accepted.command.validate(fields).is_ok()
    });
    history.encode_state(state);
    history.records.iter().try_for_each(|accepted| accepted.command.validate(fields))
}
