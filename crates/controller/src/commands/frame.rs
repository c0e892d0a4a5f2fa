//! A command, and its frame in the agreed input.
//!
//! A frame is a header of fixed size, whose first byte is the kind, then the values and the fallback values. The header
//! ends with a body of 32 bytes whose meaning depends on the kind. A frame that names an artifact has its hash there, and
//! a UTC in place of the first values.

use std::fmt;
use std::ops::RangeInclusive;

use arrayvec::ArrayVec;
use zerocopy::little_endian::{F32, I64, U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned, transmute};

use super::values::{CommandValues, NO_SIGNER, SignerId, decode_values, encode_value_pair};
use super::{Continuation, RowWindow};
use crate::{ArtifactHash, COMMAND_FIELD_COUNT_MAX, TimeOffer};

/// The bytes of an encoded [`Command`].
pub type CommandFrame = ArrayVec<u8, { get_frame_size(COMMAND_FIELD_COUNT_MAX) }>;
/// More keys than a state can name. Unused elements are [`NO_SIGNER`].
pub type SignerIds = [SignerId; BODY_SIZE / size_of::<SignerId>()];

/// A change to one loop's commands. It takes effect at most once, in a step of one of `periods`.
#[derive(Clone, Debug, PartialEq)]
pub struct Command {
    /// Not 0. Its sender chooses it, and an operator's has the time of issue. See [`Self::compute_receipt_id`].
    pub id: u64,
    /// It is from the management channel, which accepts no other. Replicas and a scenario's operator trust each other's ids.
    pub is_operator_request: bool,
    /// The key that has signed it.
    pub signer: SignerId,
    /// The state that the sender has read. A scenario's operator reads none: its command needs an `id` above those of the
    /// earlier ones instead. The management channel accepts no such command.
    pub base: Option<Base>,
    /// The periods in which a step accepts it. The times in `action` count from the tick of the first.
    pub periods: RangeInclusive<i64>,
    /// What it changes.
    pub action: Action,
}

/// What a [`Command`] requires of the state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Base {
    /// The period of the epoch's first step.
    pub epoch: i64,
    /// Each accepted command changes it.
    pub version: u64,
    /// An immediate trip requires only that this has not grown.
    pub trip_count: u32,
}

/// The kinds of [`Command`].
#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    /// Gives the controller new values, now or later.
    Set(Setting),
    /// Starts an operator's trip, under which the loop outputs the controller's declared trip setpoints.
    Trip,
    /// Ends an operator's trip, and leaves the loop without a command.
    Reset,
    /// Removes the commands that have not started.
    CancelPending,
    /// Gives a loop whose time is unknown the UTC of the first period's tick, in nanoseconds since 1970.
    SetTime(i64),
    /// From replicas that no longer accept a key: removes the pending commands and the schedule of every signer but these
    /// and the frame's.
    Revoke(SignerIds),
    /// Makes the loop follow a schedule whenever no command is in force. From its first row, it replaces the started
    /// commands that have no expiry.
    LoadSchedule {
        /// Of the schedule's artifact.
        hash: ArtifactHash,
        /// As [`Setting::utc`].
        utc: Option<i64>,
        /// What gives the rows until its first.
        continuation: Continuation,
    },
    /// Removes the schedule.
    ClearSchedule,
    /// Makes the loop execute the [`ProgramArtifact`](crate::ProgramArtifact) with this hash, from the step that accepts it.
    Switch(ArtifactHash),
    /// Leaves the program as it is, and so withdraws the earlier requests for another that still wait for the loop.
    KeepProgram,
    /// From replicas that have the schedule which the command with the frame's id has loaded. It has no base or receipt.
    ScheduleRows(RowWindow),
    /// From replicas whose clocks are synchronized. The loop's time interprets it, and it has no base or receipt.
    TimeOffer(TimeOffer),
}

impl fmt::Display for Action {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Self::Set(Setting { sequence, target, .. }) => {
                return write!(formatter, "sequence={sequence} values={:?}", target.values);
            }
            Self::Trip => "trip",
            Self::Reset => "reset",
            Self::CancelPending => "cancel-pending",
            Self::SetTime(_) => "set-time",
            Self::Revoke(_) => "revoke",
            Self::LoadSchedule { hash, .. } => return write!(formatter, "schedule load {hash:.12}"),
            Self::ClearSchedule => "schedule clear",
            Self::Switch(hash) => return write!(formatter, "switch to program {hash:.12}"),
            Self::KeepProgram => "keep the program",
            Self::ScheduleRows(window) => return write!(formatter, "schedule rows={:?}", window.values),
            Self::TimeOffer(_) => "time-offer",
        })
    }
}

/// The arguments of [`Action::Set`].
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Setting {
    /// What the steps get from the start until the expiry.
    pub target: Target,
    /// What they get afterwards. With `None`, the loop returns to the previous command.
    pub fallback: Option<Target>,
    /// Periods until the start. With 0, it is in force from the step that accepts it; otherwise it is pending first.
    pub delay_period_count: u64,
    /// Without a delay: the periods by which the first one follows the start that the operator has requested.
    pub late_period_count: u64,
    /// Periods from the start until the expiry.
    pub duration_period_count: Option<u64>,
    /// The number by which the operator knows it.
    pub sequence: u64,
    /// What `sequence` must be.
    pub sequence_rule: SequenceRule,
    /// It also removes the commands that have not started.
    pub cancels_pending: bool,
    /// As [`Action::SetTime`], if the loop's time is unknown and none of its commands has a start or an expiry ahead.
    pub utc: Option<i64>,
}

/// Values for the controller.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Target {
    /// In the order of the declared fields.
    pub values: CommandValues,
    /// The controller declares them as latching, so they start an operator's trip when they come in force.
    pub is_latching: bool,
}

/// How [`Setting::sequence`] relates to the loop's last explicit sequence number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum SequenceRule {
    /// It is only a label.
    #[default]
    Label,
    /// It must exceed that number, and replaces it.
    Increase,
    /// It replaces that number.
    Restart,
    /// As `Label`, for a command that only prolongs the one in force. It is no later request than one that waits.
    Renewal,
}

const BODY_SIZE: usize = 32;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    kind: u8,
    flags: u8,
    id: U64,
    signer: U32,
    epoch: I64,
    version: U64,
    trip_count: U32,
    first_period: I64,
    /// From the first period to the last.
    period_span: U32,
    body: [u8; BODY_SIZE],
}

/// The body of [`Action::Set`] and [`Action::SetTime`]. A time or a duration of 0 is none.
#[derive(FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct SettingBody {
    utc: I64,
    /// The low 32 bits of the delay, or of the negated [`Setting::late_period_count`].
    start_offset_low: U32,
    duration_period_count: U64,
    sequence: U64,
    sequence_rule: u8,
    /// The next 24 bits, with the sign.
    start_offset_high: [u8; 3],
}

impl SettingBody {
    const START_OFFSET_MAX: u64 = (1 << 55) - 1;

    fn write_start_offset(&mut self, setting: &Setting) {
        let offset = match setting.delay_period_count {
            0 => -(setting.late_period_count.min(Self::START_OFFSET_MAX) as i64),
            count => count.min(Self::START_OFFSET_MAX) as i64,
        };
        self.start_offset_low = (offset as u32).into();
        self.start_offset_high.copy_from_slice(&offset.to_le_bytes()[4..7]);
    }

    fn read_start_offset(&self) -> i64 {
        let [first, second, third] = self.start_offset_high;
        let high_bits = i32::from_le_bytes([0, first, second, third]) >> 8;
        i64::from(high_bits) << 32 | i64::from(self.start_offset_low.get())
    }
}

const SET: u8 = 1;
const TRIP: u8 = 2;
const RESET: u8 = 3;
const CANCEL_PENDING: u8 = 4;
const SET_TIME: u8 = 5;
const REVOKE: u8 = 6;
const TIME_OFFER: u8 = 7;
const LOAD_SCHEDULE: u8 = 8;
const CLEAR_SCHEDULE: u8 = 9;
const SCHEDULE_ROWS: u8 = 10;
const SWITCH: u8 = 11;
const KEEP_PROGRAM: u8 = 12;

const HAS_BASE: u8 = 1;
const IS_LATCHING: u8 = 2;
const HAS_FALLBACK: u8 = 4;
const IS_FALLBACK_LATCHING: u8 = 8;
const CANCELS_PENDING: u8 = 16;
const CONTINUES_PRESENT: u8 = 32;
const CONTINUES_KEPT: u8 = 64;
const IS_OPERATOR_REQUEST: u8 = 128;

/// Returns the size of every frame of a controller with `field_count` command fields.
pub const fn get_frame_size(field_count: usize) -> usize {
    size_of::<Header>() + 2 * field_count * size_of::<F32>()
}

/// `numbers` is the result of [`encode_value_pair`]. The times show which rows exist. A `kept_until` of 0 is none.
pub(super) fn decode_window(times: [I64; 3], kept_until: i64, numbers: &[u8]) -> RowWindow {
    let (times, (current, next)) = (times.map(I64::get), numbers.split_at(numbers.len() / 2));
    let decode_row = |start, bytes| (![0, i64::MAX].contains(&start)).then(|| decode_values(bytes));
    let kept_until = (kept_until != 0).then_some(kept_until);
    RowWindow { times, values: [decode_row(times[0], current), decode_row(times[1], next)], kept_until }
}

impl Command {
    /// Returns the frame of a replica's time offer.
    pub fn from_time_offer(offer: TimeOffer) -> Self {
        Self::from_action(0, 0..=0, Action::TimeOffer(offer))
    }

    /// Returns the frame with which a replica offers `window` of the schedule that the command `id` has loaded.
    pub fn from_rows(id: u64, window: RowWindow) -> Self {
        Self::from_action(id, 0..=0, Action::ScheduleRows(window))
    }

    /// Returns a command that has neither a signer nor a base.
    pub fn from_action(id: u64, periods: RangeInclusive<i64>, action: Action) -> Self {
        Self { id, is_operator_request: false, signer: NO_SIGNER, base: None, periods, action }
    }

    /// Returns the number by which receipts, entries and schedules name it. For an operator's request, that is a digest of
    /// its frame, so that no other key or action can take its receipt. The digest omits the base, so loops share it.
    /// It is even only for a switch.
    pub fn compute_receipt_id(&self) -> u64 {
        if !self.is_operator_request {
            return self.id;
        }
        let frame = Self { base: None, ..self.clone() }.encode(COMMAND_FIELD_COUNT_MAX);
        let [digest, ..]: [U64; 4] = transmute!(ArtifactHash::compute(&frame).0);
        digest.get() << 1 | u64::from(!matches!(self.action, Action::Switch(_)))
    }

    /// True if `frame` has the kind of an [`Action::Switch`].
    #[inline]
    pub fn is_switch_frame(frame: &[u8]) -> bool {
        frame.first() == Some(&SWITCH)
    }

    /// True if it starts an operator's trip in the step that accepts it.
    pub fn is_immediate_trip(&self) -> bool {
        match &self.action {
            Action::Set(setting) => setting.target.is_latching && setting.delay_period_count == 0,
            action => *action == Action::Trip,
        }
    }

    /// Returns the frame for a controller with `field_count` command fields.
    pub fn encode(&self, field_count: usize) -> CommandFrame {
        let (mut flags, mut body) = (u8::from(self.base.is_some()) * HAS_BASE, SettingBody::new_zeroed());
        flags |= u8::from(self.is_operator_request) * IS_OPERATOR_REQUEST;
        let mut frame = CommandFrame::from_iter(std::iter::repeat_n(0, get_frame_size(field_count)));
        let (header, numbers) = Header::mut_from_prefix(&mut frame[..]).expect("a frame has a header");
        let kind = match &self.action {
            Action::Set(setting) => {
                let fallback = setting.fallback.as_ref();
                encode_value_pair([Some(&setting.target), fallback].map(|target| Some(&target?.values)), numbers);
                flags |= (u8::from(setting.target.is_latching) * IS_LATCHING)
                    | (u8::from(fallback.is_some()) * HAS_FALLBACK)
                    | (u8::from(fallback.is_some_and(|fallback| fallback.is_latching)) * IS_FALLBACK_LATCHING)
                    | (u8::from(setting.cancels_pending) * CANCELS_PENDING);
                body.utc = setting.utc.unwrap_or(0).into();
                body.write_start_offset(setting);
                body.duration_period_count = setting.duration_period_count.map_or(0, |count| count.max(1)).into();
                (body.sequence, body.sequence_rule) = (setting.sequence.into(), setting.sequence_rule as u8);
                SET
            }
            Action::Trip => TRIP,
            Action::Reset => RESET,
            Action::CancelPending => CANCEL_PENDING,
            Action::SetTime(utc) => {
                body.utc = (*utc).into();
                SET_TIME
            }
            Action::Revoke(signers) => {
                body = transmute!(signers.map(U32::new));
                REVOKE
            }
            Action::LoadSchedule { hash, utc, continuation } => {
                flags |= (u8::from(*continuation == Continuation::Present) * CONTINUES_PRESENT)
                    | (u8::from(*continuation == Continuation::Kept) * CONTINUES_KEPT);
                body = transmute!(hash.0);
                // Only a controller without fields has no room, and it takes no schedule.
                _ = I64::new(utc.unwrap_or(0)).write_to_prefix(numbers);
                LOAD_SCHEDULE
            }
            Action::ClearSchedule => CLEAR_SCHEDULE,
            Action::KeepProgram => KEEP_PROGRAM,
            Action::Switch(hash) => {
                body = transmute!(hash.0);
                SWITCH
            }
            Action::ScheduleRows(RowWindow { times: [start, next_start, end], values, kept_until }) => {
                body = transmute!([*start, *next_start, *end, kept_until.unwrap_or(0)].map(I64::new));
                encode_value_pair(values.each_ref().map(Option::as_ref), numbers);
                SCHEDULE_ROWS
            }
            Action::TimeOffer(offer) => {
                offer.write_to_prefix(body.as_mut_bytes()).expect("an offer fits the body");
                TIME_OFFER
            }
        };
        let (base, (first_period, last_period)) = (self.base.unwrap_or_default(), self.periods.clone().into_inner());
        *header = Header {
            kind,
            flags,
            id: self.id.into(),
            signer: self.signer.into(),
            epoch: base.epoch.into(),
            version: base.version.into(),
            trip_count: base.trip_count.into(),
            first_period: first_period.into(),
            period_span: (last_period.saturating_sub(first_period).clamp(0, u32::MAX.into()) as u32).into(),
            body: transmute!(body),
        };
        frame
    }

    /// Returns `None` if `frame` has an unknown kind, or not the size for up to [`COMMAND_FIELD_COUNT_MAX`] fields.
    pub fn decode(frame: &[u8]) -> Option<Self> {
        let (header, numbers) = Header::ref_from_prefix(frame).ok()?;
        (0..=COMMAND_FIELD_COUNT_MAX).find(|&field_count| get_frame_size(field_count) == frame.len())?;
        let (values, fallback) = numbers.split_at(numbers.len() / 2);
        let (body, has_flag): (SettingBody, _) = (transmute!(header.body), |flag: u8| header.flags & flag != 0);
        let decode_target = |bytes, flag| Target { values: decode_values(bytes), is_latching: has_flag(flag) };
        let action = match header.kind {
            SET => Action::Set(Setting {
                target: decode_target(values, IS_LATCHING),
                fallback: has_flag(HAS_FALLBACK).then(|| decode_target(fallback, IS_FALLBACK_LATCHING)),
                delay_period_count: body.read_start_offset().max(0) as u64,
                late_period_count: body.read_start_offset().min(0).unsigned_abs(),
                duration_period_count: Some(body.duration_period_count.get()).filter(|&count| count != 0),
                sequence: body.sequence.get(),
                sequence_rule: *[
                    SequenceRule::Label,
                    SequenceRule::Increase,
                    SequenceRule::Restart,
                    SequenceRule::Renewal,
                ]
                .get(usize::from(body.sequence_rule))?,
                cancels_pending: has_flag(CANCELS_PENDING),
                utc: Some(body.utc.get()).filter(|&utc| utc != 0),
            }),
            TRIP => Action::Trip,
            RESET => Action::Reset,
            CANCEL_PENDING => Action::CancelPending,
            SET_TIME => Action::SetTime(body.utc.get()),
            REVOKE => Action::Revoke(<[U32; _]>::map(transmute!(header.body), U32::get)),
            LOAD_SCHEDULE => Action::LoadSchedule {
                hash: ArtifactHash(header.body),
                utc: Some(I64::read_from_prefix(numbers).ok()?.0.get()).filter(|&utc| utc != 0),
                continuation: match (has_flag(CONTINUES_PRESENT), has_flag(CONTINUES_KEPT)) {
                    (true, _) => Continuation::Present,
                    (_, true) => Continuation::Kept,
                    _ => Continuation::Nothing,
                },
            },
            CLEAR_SCHEDULE => Action::ClearSchedule,
            KEEP_PROGRAM => Action::KeepProgram,
            SWITCH => Action::Switch(ArtifactHash(header.body)),
            SCHEDULE_ROWS => {
                let [times @ .., kept_until]: [I64; 4] = transmute!(header.body);
                Action::ScheduleRows(decode_window(times, kept_until.get(), numbers))
            }
            TIME_OFFER => Action::TimeOffer(TimeOffer::read_from_prefix(&header.body).ok()?.0),
            _ => return None,
        };
        let (epoch, version, trip_count) = (header.epoch.get(), header.version.get(), header.trip_count.get());
        let first_period = header.first_period.get();
        Some(Self {
            id: header.id.get(),
            is_operator_request: has_flag(IS_OPERATOR_REQUEST),
            signer: header.signer.get(),
            base: has_flag(HAS_BASE).then_some(Base { epoch, version, trip_count }),
            periods: first_period..=first_period.saturating_add(header.period_span.get().into()),
            action,
        })
    }
}
