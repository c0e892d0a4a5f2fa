//! An operator command, and its frame in the agreed input.

use std::cmp::Reverse;
use std::ops::Range;

use arrayvec::ArrayVec;
use zerocopy::little_endian::{F32, I32, I64, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout, Unaligned, transmute};

use crate::channel_merge::clear_zero_sign;
use crate::{COMMAND_FIELD_COUNT_MAX, CommandField, SOURCE_COUNT_MAX};

/// The index of the command's frame in a step's input, after those of the sensors.
pub const COMMAND_SOURCE: usize = SOURCE_COUNT_MAX;

/// Periods from its activation in which a command can enter the input, and so the longest outage that it outlasts. The
/// state has 31 bits for that delay.
pub(crate) const ENTRY_PERIOD_COUNT: i64 = 1 << 31;
/// The same for a command without a time of issue.
const UNDATED_ENTRY_PERIOD_COUNT: i64 = 256;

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
    /// `None` only in the states and recordings of release 0.3.0 and earlier. Replicas refuse a new command without it.
    pub issue: Option<CommandIssue>,
}

/// When and how the operator issued a [`Command`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CommandIssue {
    /// From the time of issue until the tick of the activation. [`Command::set_issue_time`] computes it.
    pub lead_time_us: i32,
    /// The command is refused if its sequence number is repeated or outdated.
    pub has_explicit_sequence: bool,
    /// An earlier attempt with the same time of issue and values arrived late. At most one attempt takes effect. A
    /// repetition keeps the sequence number, because a default one gives the activation time of the first attempt.
    pub is_repetition: bool,
    /// The true time of issue and the activation that it gives may be earlier by this many 250 ms. At most 15, which means
    /// any time. [`CommandIssue::set_uncertainty`] computes it.
    pub uncertainty_step_count: u8,
}

const UNCERTAINTY_STEP_NS: i64 = 250_000_000;
const UNCERTAINTY_STEP_COUNT_MAX: u8 = u8::MAX >> UNCERTAINTY_SHIFT;

impl CommandIssue {
    /// Notes that the time of issue may be `uncertainty_ns` too late. Less than 250 ms counts as none.
    pub fn set_uncertainty(&mut self, uncertainty_ns: i64) {
        let step_count =
            if uncertainty_ns < UNCERTAINTY_STEP_NS { 0 } else { uncertainty_ns / UNCERTAINTY_STEP_NS + 1 };
        self.uncertainty_step_count = step_count.min(UNCERTAINTY_STEP_COUNT_MAX.into()) as u8;
    }

    /// In nanoseconds.
    pub(crate) fn get_uncertainty(self) -> i64 {
        match self.uncertainty_step_count {
            UNCERTAINTY_STEP_COUNT_MAX.. => i64::MAX,
            step_count => i64::from(step_count) * UNCERTAINTY_STEP_NS,
        }
    }
}

/// Commands take effect in this order, one per period. Among those with one activation, a latching one is last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CommandOrder {
    activation_period: i64,
    pub(crate) is_latching: bool,
    sequence: u64,
    lead_time_us: Option<Reverse<i32>>,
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
    /// A field that takes only integers has a fraction.
    #[error("{name} = {value} is not an integer")]
    NotInteger {
        /// The field's name.
        name: String,
        /// The command's value.
        value: f32,
    },
}

/// A frame is this header, the values, and the fallback values or as many zeros.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    sequence: U64,
    /// Without [`HAS_ISSUE`], these bytes are the activation period and the expiry period as `i64`.
    times: Times,
    flags: u8,
}

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Times {
    activation_period: [u8; 6],
    /// The highest value means never.
    expiry_period: [u8; 6],
    lead_time_us: I32,
}

const HAS_FALLBACK: u8 = 1;
const HAS_ISSUE: u8 = 2;
const HAS_EXPLICIT_SEQUENCE: u8 = 4;
const IS_REPETITION: u8 = 8;
/// The flags' upper bits are [`CommandIssue::uncertainty_step_count`].
const UNCERTAINTY_SHIFT: u32 = 4;

/// Returns `value` as a signed little-endian integer of `SIZE` bytes, with saturation.
#[inline]
pub(crate) fn encode_integer<const SIZE: usize>(value: i64) -> [u8; SIZE] {
    let maximum = i64::MAX >> (64 - 8 * SIZE);
    let bytes = value.clamp(!maximum, maximum).to_le_bytes();
    std::array::from_fn(|index| bytes[index])
}

#[inline]
pub(crate) fn decode_integer<const SIZE: usize>(bytes: [u8; SIZE]) -> i64 {
    let mut padded = [0; 8];
    padded[8 - SIZE..].copy_from_slice(&bytes);
    i64::from_le_bytes(padded) >> (64 - 8 * SIZE)
}

pub(crate) const fn get_frame_size(field_count: usize) -> usize {
    if field_count == 0 { 0 } else { size_of::<Header>() + 2 * field_count * size_of::<F32>() }
}

impl Command {
    /// The periods in which a step accepts the command.
    pub fn get_entry_periods(&self) -> Range<i64> {
        let (end_period, period_count) = match self.issue {
            None => (self.expiry_period, UNDATED_ENTRY_PERIOD_COUNT),
            Some(_) if self.fallback.is_some() => (i64::MAX, ENTRY_PERIOD_COUNT),
            Some(_) => (self.expiry_period, ENTRY_PERIOD_COUNT),
        };
        self.activation_period..end_period.min(self.activation_period.saturating_add(period_count))
    }

    pub(crate) fn create_order(&self, is_latching: bool) -> CommandOrder {
        let lead_time_us = self.issue.map(|issue| Reverse(issue.lead_time_us));
        CommandOrder { activation_period: self.activation_period, is_latching, sequence: self.sequence, lead_time_us }
    }

    pub(crate) fn get_activation_time(&self, period_ns: i64) -> i64 {
        self.activation_period.saturating_mul(period_ns)
    }

    /// Returns the time of issue in nanoseconds on the replicas' timeline.
    pub fn find_issue_time(&self, period_ns: i64) -> Option<i64> {
        Some(self.get_activation_time(period_ns).saturating_sub(i64::from(self.issue?.lead_time_us) * 1000))
    }

    /// Sets the time of issue to `time`, in nanoseconds on the replicas' timeline. Set `activation_period` first.
    pub fn set_issue_time(&mut self, time: i64, period_ns: i64) {
        let lead_time_us = self.get_activation_time(period_ns) / 1000 - time / 1000;
        self.issue.get_or_insert_default().lead_time_us = i32::from_le_bytes(encode_integer(lead_time_us));
    }

    /// True if `other` is this command, or if one is a repetition of the other.
    pub fn is_attempt_of(&self, other: &Self, period_ns: i64) -> bool {
        self == other
            || ([self, other].iter().any(|command| command.issue.is_some_and(|issue| issue.is_repetition))
                && self.find_issue_time(period_ns) == other.find_issue_time(period_ns)
                && (&self.values, &self.fallback) == (&other.values, &other.fallback))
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
        let (times, issue_flags) = match self.issue {
            None => (transmute!([self.activation_period, self.expiry_period].map(I64::new)), 0),
            Some(CommandIssue { lead_time_us, has_explicit_sequence, is_repetition, uncertainty_step_count }) => (
                Times {
                    activation_period: encode_integer(self.activation_period),
                    expiry_period: encode_integer(self.expiry_period),
                    lead_time_us: lead_time_us.into(),
                },
                HAS_ISSUE
                    | (u8::from(has_explicit_sequence) * HAS_EXPLICIT_SEQUENCE)
                    | (u8::from(is_repetition) * IS_REPETITION)
                    | (uncertainty_step_count.min(UNCERTAINTY_STEP_COUNT_MAX) << UNCERTAINTY_SHIFT),
            ),
        };
        let flags = issue_flags | (u8::from(self.fallback.is_some()) * HAS_FALLBACK);
        let header = Header { sequence: self.sequence.into(), times, flags };
        let fallback = self.fallback.iter().flatten().chain(std::iter::repeat(&0.0)).take(self.values.len());
        let values = self.values.iter().chain(fallback).flat_map(|&value| clear_zero_sign(value).to_le_bytes());
        header.as_bytes().iter().copied().chain(values).collect()
    }

    /// Returns `None` unless `frame` has the size for 1 to [`COMMAND_FIELD_COUNT_MAX`] fields.
    #[inline]
    pub fn decode(frame: &[u8]) -> Option<Self> {
        let (header, rest) = Header::ref_from_prefix(frame).ok()?;
        let numbers = <[F32]>::ref_from_bytes(rest).ok()?;
        let (values, fallback) = numbers.split_at(numbers.len() / 2);
        let is_valid = (1..=COMMAND_FIELD_COUNT_MAX).contains(&values.len()) && values.len() == fallback.len();
        let convert = |numbers: &[F32]| numbers.iter().map(|number| number.get()).collect();
        let (times, has_flag) = (header.times, |flag: u8| header.flags & flag != 0);
        let issue = has_flag(HAS_ISSUE).then(|| CommandIssue {
            lead_time_us: times.lead_time_us.get(),
            has_explicit_sequence: has_flag(HAS_EXPLICIT_SEQUENCE),
            is_repetition: has_flag(IS_REPETITION),
            uncertainty_step_count: header.flags >> UNCERTAINTY_SHIFT,
        });
        let wide_periods: [I64; 2] = transmute!(times);
        let [activation_period, expiry_period] = match issue {
            None => wide_periods.map(I64::get),
            Some(_) if times.expiry_period == encode_integer(i64::MAX) => {
                [decode_integer(times.activation_period), i64::MAX]
            }
            Some(_) => [times.activation_period, times.expiry_period].map(decode_integer),
        };
        is_valid.then(|| Self {
            sequence: header.sequence.get(),
            activation_period,
            expiry_period,
            values: convert(values),
            fallback: has_flag(HAS_FALLBACK).then(|| convert(fallback)),
            issue,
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
