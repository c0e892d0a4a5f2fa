//! An operator command, and its frame in the agreed input.

use std::ops::Range;

use arrayvec::ArrayVec;
use zerocopy::little_endian::{F32, I64, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned};

use crate::channel_merge::clear_zero_sign;
use crate::{COMMAND_FIELD_COUNT_MAX, CommandField, SOURCE_COUNT_MAX};

/// The index of the command's frame in a step's input, after those of the sensors.
pub const COMMAND_SOURCE: usize = SOURCE_COUNT_MAX;

/// Periods from its activation in which a command can enter the input. A loop recovers from any outage in fewer, and
/// the limit ends the disagreement that a command causes if it reached only one replica.
const ENTRY_PERIOD_COUNT: i64 = 256;

/// One value per declared field.
pub type CommandValues = ArrayVec<f32, COMMAND_FIELD_COUNT_MAX>;
/// The bytes of an encoded [`Command`].
pub type CommandFrame = ArrayVec<u8, { get_frame_size(COMMAND_FIELD_COUNT_MAX) }>;

/// An operator's command for one loop.
#[derive(Clone, Debug, PartialEq)]
pub struct Command {
    /// At least 1. It orders commands with the same activation.
    pub sequence: u64,
    /// The first period in which the command can take effect.
    pub activation_period: i64,
    /// The first period in which `fallback` replaces `values`.
    pub expiry_period: i64,
    /// The values that the steps get until the expiry.
    pub values: CommandValues,
    /// With `None`, the loop returns to the previous command after the expiry.
    pub fallback: Option<CommandValues>,
}

/// Commands take effect in this order, one per period. Among those with one activation, a latching one is last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CommandOrder {
    activation_period: i64,
    is_latching: bool,
    sequence: u64,
}

/// A command that does not match the controller's declared fields.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum CommandError {
    /// The number of values is wrong.
    #[error("the command has {count} values, but the controller declares {expected} fields")]
    FieldCount {
        /// The number of values in the command.
        count: usize,
        /// The number of declared fields.
        expected: usize,
    },
    /// A value is outside its field's range.
    #[error("{name} = {value} is out of range: expected {minimum} to {maximum}")]
    OutOfRange {
        /// The field's name.
        name: String,
        /// The command's value.
        value: f32,
        /// The start of the range.
        minimum: f32,
        /// The inclusive end of the range.
        maximum: f32,
    },
}

/// A frame is this header, the values, and the fallback values or as many zeros.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
pub(crate) struct Header {
    pub sequence: U64,
    pub activation_period: I64,
    pub expiry_period: I64,
    has_fallback: u8,
}

impl Header {
    /// The first period in which the command gives no values.
    #[inline]
    pub fn get_end_period(&self) -> i64 {
        if self.has_fallback == 0 { self.expiry_period.get() } else { i64::MAX }
    }
}

pub(crate) const fn get_frame_size(field_count: usize) -> usize {
    if field_count == 0 { 0 } else { size_of::<Header>() + 2 * field_count * size_of::<F32>() }
}

impl Command {
    /// The periods in which replicas offer the command as input, until one is decided with it.
    pub fn get_entry_periods(&self) -> Range<i64> {
        self.activation_period..self.expiry_period.min(self.activation_period.saturating_add(ENTRY_PERIOD_COUNT))
    }

    pub(crate) fn create_order(&self, is_latching: bool) -> CommandOrder {
        CommandOrder { activation_period: self.activation_period, is_latching, sequence: self.sequence }
    }

    /// Returns the values that the command gives in `period`, which must not precede its activation.
    #[inline]
    pub fn find_values(&self, period: i64) -> Option<&CommandValues> {
        if period < self.expiry_period { Some(&self.values) } else { self.fallback.as_ref() }
    }

    /// Checks the values and the fallback against the declared `fields`.
    pub fn validate(&self, fields: &[CommandField]) -> Result<(), CommandError> {
        [&self.values].into_iter().chain(&self.fallback).try_for_each(|values| validate_values(values, fields))
    }

    /// Returns the frame that an operator signs.
    pub fn encode(&self) -> CommandFrame {
        let header = Header {
            sequence: self.sequence.into(),
            activation_period: self.activation_period.into(),
            expiry_period: self.expiry_period.into(),
            has_fallback: self.fallback.is_some().into(),
        };
        let fallback = self.fallback.iter().flatten().chain(std::iter::repeat(&0.0)).take(self.values.len());
        let values = self.values.iter().chain(fallback).flat_map(|&value| clear_zero_sign(value).to_le_bytes());
        header.as_bytes().iter().copied().chain(values).collect()
    }

    /// Returns `None` unless `frame` has the size for 1 to [`COMMAND_FIELD_COUNT_MAX`] fields.
    pub fn decode(frame: &[u8]) -> Option<Self> {
        let (header, rest) = Header::ref_from_prefix(frame).ok()?;
        let numbers = <[F32]>::ref_from_bytes(rest).ok()?;
        let (values, fallback) = numbers.split_at(numbers.len() / 2);
        let is_valid = (1..=COMMAND_FIELD_COUNT_MAX).contains(&values.len()) && values.len() == fallback.len();
        let convert = |numbers: &[F32]| numbers.iter().map(|number| number.get()).collect();
        is_valid.then(|| Self {
            sequence: header.sequence.get(),
            activation_period: header.activation_period.get(),
            expiry_period: header.expiry_period.get(),
            values: convert(values),
            fallback: (header.has_fallback != 0).then(|| convert(fallback)),
        })
    }
}

#[inline]
pub(crate) fn validate_values(values: &[f32], fields: &[CommandField]) -> Result<(), CommandError> {
    if values.len() != fields.len() {
        return Err(CommandError::FieldCount { count: values.len(), expected: fields.len() });
    }
    match fields.iter().zip(values).find(|(field, value)| !field.range.contains(value)) {
        None => Ok(()),
        Some((CommandField { name, range }, &value)) => {
            Err(CommandError::OutOfRange { name: name.clone(), value, minimum: *range.start(), maximum: *range.end() })
        }
    }
}
