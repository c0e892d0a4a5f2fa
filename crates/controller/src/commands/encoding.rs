//! The bytes of a [`CommandState`], and the step's path through them.
//!
//! A header is followed by the started entries, the pending ones, and zeros for unused ones. A schedule takes the
//! bytes of the last two, or three if it keeps another. The reference to the loop's program ends the part. All zeros is the default state.
//!
//! A step without a frame, a start or an expiry reads only the header's first fields and the values in force.

use zerocopy::little_endian::{I64, U32, U64, U128};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout, Unaligned, transmute};

use super::frame::decode_window;
use super::schedule::find_row_index;
use super::state::SCHEDULE_ENTRY_COUNT;
use super::values::{decode_values, encode_value_pair};
use super::{
    Action, Command, CommandState, CommandValues, ENTRY_COUNT_MAX, Effect, Entry, KeptSchedule, ProgramOrigin,
    ProgramReference, RECEIPT_COUNT_MAX, Receipt, RequestOrder, RowDemand, ScheduleState, StepTime, Target,
};
use crate::{ArtifactHash, COMMAND_FIELD_COUNT_MAX, CommandField, LoopTime};

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct Header {
    /// With [`HAS_REQUEST_ORDER`], these are the bytes of [`OrderedReceipts`].
    receipts: [StoredReceipt; RECEIPT_COUNT_MAX],
    first_version: U64,
    change_period: TaggedPeriod,
    last_sequence: U64,
    trip_count: U32,
    receipt_count: u8,
    pending_count: u8,
    started_count: u8,
    flags: u8,
    epoch: TaggedPeriod,
    /// [`CommandState::find_next_change`], or an earlier replacement of a covered entry, or 0.
    next_change: I64,
}

/// A period in the low 48 bits, and one of [`CommandState::trip_tags`] above them.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct TaggedPeriod(U64);

impl TaggedPeriod {
    const PERIOD_BIT_COUNT: u32 = 48;
    const PERIOD_MASK: u64 = (1 << Self::PERIOD_BIT_COUNT) - 1;

    #[inline]
    fn new(period: i64, tag: u16) -> Self {
        Self((period as u64 & Self::PERIOD_MASK | u64::from(tag) << Self::PERIOD_BIT_COUNT).into())
    }

    #[inline]
    fn get_period(self) -> i64 {
        (self.0.get() & Self::PERIOD_MASK) as i64
    }

    #[inline]
    fn get_tag(self) -> u16 {
        (self.0.get() >> Self::PERIOD_BIT_COUNT) as u16
    }
}

impl Header {
    #[inline]
    fn get_trip_tags(&self) -> [u16; 2] {
        [self.epoch.get_tag(), self.change_period.get_tag()]
    }
}

const IS_TRIPPED: u8 = 1;
const HAS_HAD_COMMAND: u8 = 2;
const HAS_SCHEDULE: u8 = 4;
const HAS_KEPT_SCHEDULE: u8 = 8;
const HAS_REQUEST_ORDER: u8 = 16;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct StoredReceipt {
    id: U64,
    /// The effect period, or one of the following.
    effect: I64,
}

const PENDING: i64 = i64::MIN;
const EXPIRED: i64 = i64::MIN + 1;
const REMOVED: i64 = i64::MIN + 2;
const FAILED: i64 = i64::MIN + 3;

/// The receipts of a loop that has accepted an operator's request. A period before [`UTC_MAX`](crate::UTC_MAX) needs at most
/// 47 bits, which leaves room for the [`RequestOrder`] in a state of the same size.
#[derive(FromBytes, IntoBytes, Immutable, Unaligned)]
#[repr(C)]
struct OrderedReceipts {
    ids: [U64; RECEIPT_COUNT_MAX],
    /// The low bytes of [`StoredReceipt::effect`], with its sign in the highest bit.
    effects: [[u8; SHORT_EFFECT_SIZE]; RECEIPT_COUNT_MAX],
    order: U128,
}

const SHORT_EFFECT_SIZE: usize = 6;
const SHORT_SIGN_BIT: i64 = 1 << (8 * SHORT_EFFECT_SIZE - 1);

fn add_request_order(receipts: [StoredReceipt; RECEIPT_COUNT_MAX], order: RequestOrder) -> OrderedReceipts {
    let shorten_effect = |StoredReceipt { effect, .. }| {
        let bits = effect.get() | (i64::from(effect.get() < 0) * SHORT_SIGN_BIT);
        std::array::from_fn(|index| bits.to_le_bytes()[index])
    };
    let ids = receipts.map(|receipt| receipt.id);
    OrderedReceipts { ids, effects: receipts.map(shorten_effect), order: order.encode().into() }
}

fn split_receipts(header: &Header) -> ([StoredReceipt; RECEIPT_COUNT_MAX], RequestOrder) {
    if header.flags & HAS_REQUEST_ORDER == 0 {
        return (header.receipts, RequestOrder::default());
    }
    let OrderedReceipts { ids, effects, order } = transmute!(header.receipts);
    let extend_receipt = |index: usize| {
        let mut bytes = [0; size_of::<i64>()];
        bytes[..SHORT_EFFECT_SIZE].copy_from_slice(&effects[index]);
        let bits = i64::from_le_bytes(bytes);
        let effect = if bits & SHORT_SIGN_BIT == 0 { bits } else { i64::MIN | (bits ^ SHORT_SIGN_BIT) };
        StoredReceipt { id: ids[index], effect: effect.into() }
    };
    (std::array::from_fn(extend_receipt), RequestOrder::decode(order.get()))
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct StoredProgram {
    hash: [u8; 32],
    /// One of the following, or the fingerprint of a deployed controller.
    origin: U64,
}

const FROM_FILE: u64 = 0;
const WITH_PARAMETERS: u64 = 1;
/// The bytes of a [`ProgramReference`]. The functions that a step calls get the command part without them.
pub(crate) const PROGRAM_SIZE: usize = size_of::<StoredProgram>();

fn decode_program(bytes: &[u8]) -> ProgramReference {
    let Ok(StoredProgram { hash, origin }) = StoredProgram::read_from_bytes(bytes) else { return Default::default() };
    let origin = match origin.get() {
        FROM_FILE => ProgramOrigin::File,
        WITH_PARAMETERS => ProgramOrigin::Parameters,
        fingerprint => ProgramOrigin::Controller(fingerprint),
    };
    ProgramReference { hash: ArtifactHash(hash), origin }
}

fn encode_program(ProgramReference { hash, origin }: ProgramReference, bytes: &mut [u8]) {
    let origin = match origin {
        ProgramOrigin::File => FROM_FILE,
        ProgramOrigin::Parameters => WITH_PARAMETERS,
        ProgramOrigin::Controller(fingerprint) => fingerprint,
    };
    _ = StoredProgram { hash: hash.0, origin: origin.into() }.write_to(bytes);
}

/// It follows the entry's values and fallback values.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct EntryTrailer {
    id: U64,
    signer: U32,
    sequence: U64,
    /// The start of a pending entry, and otherwise the effect period or [`PENDING`].
    start_or_effect: I64,
    /// 0 is none.
    expiry: I64,
    flags: u8,
}

const IS_LATCHING: u8 = 1;
const HAS_FALLBACK: u8 = 2;
const IS_FALLBACK_LATCHING: u8 = 4;
const IS_FALLBACK: u8 = 8;
const PRECEDES_SCHEDULE: u8 = 16;

/// It ends the entries, after the values of its two rows.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct ScheduleTrailer {
    times: [I64; 3],
    has_own_rows: u8,
    id: U64,
    signer: U32,
    hash: [u8; 32],
}

/// It precedes the values of the two rows.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout, Unaligned)]
#[repr(C)]
struct StoredKeptSchedule {
    until: I64,
    signer: U32,
    hash: [u8; 32],
}

const _: () = assert!(get_schedule_size(1) <= SCHEDULE_ENTRY_COUNT * get_entry_size(1));
const _: () =
    assert!(get_schedule_size(1) + size_of::<StoredKeptSchedule>() <= (SCHEDULE_ENTRY_COUNT + 1) * get_entry_size(1));

const fn get_schedule_size(field_count: usize) -> usize {
    size_of::<ScheduleTrailer>() + 2 * field_count * size_of::<f32>()
}

fn find_kept_schedule(bytes: &[u8], field_count: usize) -> Option<&StoredKeptSchedule> {
    let (_, entries) = Header::ref_from_prefix(bytes).ok().filter(|(it, _)| it.flags & HAS_KEPT_SCHEDULE != 0)?;
    let end = entries.len().checked_sub(get_schedule_size(field_count))?;
    Some(StoredKeptSchedule::ref_from_suffix(&entries[..end]).ok()?.1)
}

/// Returns the values and the trailer of the schedule in the command part `bytes`, if that has one.
#[inline]
fn find_schedule(bytes: &[u8], field_count: usize) -> Option<(&[u8], &ScheduleTrailer)> {
    let (_, entries) = Header::ref_from_prefix(bytes).ok().filter(|(header, _)| header.flags & HAS_SCHEDULE != 0)?;
    let (rest, trailer) = ScheduleTrailer::ref_from_suffix(entries).ok()?;
    Some((&rest[rest.len() - 2 * field_count * size_of::<f32>()..], trailer))
}

fn encode_schedule(schedule: &ScheduleState, field_count: usize, entries: &mut [u8]) {
    let (rest, trailer) =
        ScheduleTrailer::mut_from_suffix(entries).expect("only a controller with fields has a schedule");
    let offset = rest.len() - 2 * field_count * size_of::<f32>();
    encode_value_pair(schedule.window.values.each_ref().map(Option::as_ref), &mut rest[offset..]);
    if let Some((KeptSchedule { hash, signer }, until)) = schedule.kept.zip(schedule.window.kept_until) {
        let kept = StoredKeptSchedule { until: until.into(), signer: signer.into(), hash: hash.0 };
        kept.write_to_suffix(&mut rest[..offset]).expect("the entries have room for it");
    }
    *trailer = ScheduleTrailer {
        times: schedule.window.times.map(I64::new),
        has_own_rows: schedule.has_own_rows.into(),
        id: schedule.id.into(),
        signer: schedule.signer.into(),
        hash: schedule.hash.0,
    };
}

/// Returns the rows that the command part `bytes` needs in a step whose UTC, or lower bound on it, is `time`.
#[inline]
pub(crate) fn find_row_demand(bytes: &[u8], field_count: usize, time: i64) -> Option<RowDemand> {
    let (_, trailer) = find_schedule(bytes, field_count)?;
    let slack = match trailer.times.map(I64::get) {
        [start, ..] if trailer.has_own_rows == 0 || time < start => 0,
        [_, next_start, end] if next_start <= time && end != i64::MAX => end.saturating_sub(time),
        _ => return None,
    };
    let kept_hash = find_kept_schedule(bytes, field_count).map(|kept| ArtifactHash(kept.hash));
    Some(RowDemand { hash: ArtifactHash(trailer.hash), kept_hash, id: trailer.id.get(), time, slack })
}

const fn get_entry_size(field_count: usize) -> usize {
    size_of::<EntryTrailer>() + 2 * field_count * size_of::<f32>()
}

/// Returns the size of the command part for a controller with `field_count` command fields. One with none has no entries.
pub const fn get_state_size(field_count: usize) -> usize {
    size_of::<Header>()
        + PROGRAM_SIZE
        + if field_count == 0 { 0 } else { ENTRY_COUNT_MAX * get_entry_size(field_count) }
}

/// The inverse of [`get_state_size`], also for a `size` without the program. The second number is the offset of that.
fn find_field_count(size: usize) -> Option<(usize, usize)> {
    let mut offsets = (0..=COMMAND_FIELD_COUNT_MAX).map(|count| (count, get_state_size(count) - PROGRAM_SIZE));
    offsets.find(|&(_, offset)| [offset, offset + PROGRAM_SIZE].contains(&size))
}

fn decode_entry(bytes: &[u8], is_pending: bool) -> Option<Entry> {
    let (numbers, trailer) = EntryTrailer::ref_from_suffix(bytes).ok()?;
    let ((values, fallback), time) = (numbers.split_at(numbers.len() / 2), trailer.start_or_effect.get());
    let has_flag = |flag: u8| trailer.flags & flag != 0;
    let decode_target = |bytes, flag| Target { values: decode_values(bytes), is_latching: has_flag(flag) };
    Some(Entry {
        id: trailer.id.get(),
        signer: trailer.signer.get(),
        sequence: trailer.sequence.get(),
        start: is_pending.then_some(time),
        effect_period: (!is_pending && time != PENDING).then_some(time),
        expiry: Some(trailer.expiry.get()).filter(|&expiry| expiry != 0),
        target: decode_target(values, IS_LATCHING),
        fallback: has_flag(HAS_FALLBACK).then(|| decode_target(fallback, IS_FALLBACK_LATCHING)),
        is_fallback: has_flag(IS_FALLBACK),
        precedes_schedule: has_flag(PRECEDES_SCHEDULE),
    })
}

fn encode_entry(entry: &Entry, bytes: &mut [u8]) {
    let (numbers, trailer) = EntryTrailer::mut_from_suffix(bytes).expect("the caller has checked the size");
    let fallback = entry.fallback.as_ref();
    encode_value_pair([Some(&entry.target), fallback].map(|target| Some(&target?.values)), numbers);
    *trailer = EntryTrailer {
        id: entry.id.into(),
        signer: entry.signer.into(),
        sequence: entry.sequence.into(),
        start_or_effect: entry.start.or(entry.effect_period).unwrap_or(PENDING).into(),
        expiry: entry.expiry.unwrap_or(0).into(),
        flags: (u8::from(entry.target.is_latching) * IS_LATCHING)
            | (u8::from(fallback.is_some()) * HAS_FALLBACK)
            | (u8::from(fallback.is_some_and(|fallback| fallback.is_latching)) * IS_FALLBACK_LATCHING)
            | (u8::from(entry.is_fallback) * IS_FALLBACK)
            | (u8::from(entry.precedes_schedule) * PRECEDES_SCHEDULE),
    };
}

impl CommandState {
    /// Returns [`Self::is_tripped`] of the command part `bytes`, without decoding the rest.
    #[inline]
    pub fn read_trip_flag(bytes: &[u8]) -> bool {
        Header::ref_from_prefix(bytes).is_ok_and(|(header, _)| header.flags & IS_TRIPPED != 0)
    }

    /// Returns [`Self::trip_count`], [`Self::is_tripped`] and [`Self::trip_tags`] of the command part `bytes`.
    #[inline]
    pub fn read_trips(bytes: &[u8]) -> (u32, bool, [u16; 2]) {
        let (header, _) = Header::ref_from_prefix(bytes).expect("bytes is a command part");
        (header.trip_count.get(), header.flags & IS_TRIPPED != 0, header.get_trip_tags())
    }

    /// Returns `None` if the command part `bytes` has had no command in force, and otherwise whether it shows one from before
    /// its epoch.
    #[inline]
    pub fn read_earlier_command_flag(bytes: &[u8]) -> Option<bool> {
        let (header, _) = Header::ref_from_prefix(bytes).expect("bytes is a command part");
        let epoch = header.epoch.get_period();
        let has_earlier_receipt = || (0..epoch).contains(&split_receipts(header).0[0].effect.get());
        (header.flags & HAS_HAD_COMMAND != 0)
            .then(|| header.change_period.get_period() < epoch || has_earlier_receipt())
    }

    /// True if every step from the command part `bytes` outputs the trip setpoints, until one gets a command's frame.
    #[inline]
    pub fn is_tripped_without_values(bytes: &[u8]) -> bool {
        Header::ref_from_prefix(bytes).is_ok_and(|(it, _)| it.flags & IS_TRIPPED != 0 && it.started_count == 0)
    }

    /// Returns `None` unless `bytes` is the command part for some number of fields, that the rules can have produced.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (field_count, program_offset) = find_field_count(bytes.len())?;
        let (bytes, program) = bytes.split_at(program_offset);
        let (header, entries) = Header::ref_from_prefix(bytes).ok()?;
        let (started_count, entry_size) = (usize::from(header.started_count), get_entry_size(field_count));
        let entries = entries.get(..(started_count + usize::from(header.pending_count)) * entry_size)?;
        let (started, pending) = entries.split_at(started_count * entry_size);
        let decode_receipt = |&StoredReceipt { id, effect }: &StoredReceipt| Receipt {
            id: id.get(),
            effect: match effect.get() {
                PENDING => Effect::Pending,
                EXPIRED => Effect::Expired,
                REMOVED => Effect::Removed,
                FAILED => Effect::Failed,
                period => Effect::InEffect(period),
            },
        };
        let kept = find_kept_schedule(bytes, field_count);
        let (receipts, order) = split_receipts(header);
        let state = Self {
            epoch: header.epoch.get_period(),
            trip_count: header.trip_count.get(),
            trip_tags: header.get_trip_tags(),
            is_tripped: header.flags & IS_TRIPPED != 0,
            has_had_command: header.flags & HAS_HAD_COMMAND != 0,
            change_period: header.change_period.get_period(),
            last_sequence: header.last_sequence.get(),
            started: started.chunks(entry_size).map(|bytes| decode_entry(bytes, false)).collect::<Option<_>>()?,
            pending: pending.chunks(entry_size).map(|bytes| decode_entry(bytes, true)).collect::<Option<_>>()?,
            schedule: find_schedule(bytes, field_count).map(|(numbers, trailer)| ScheduleState {
                hash: ArtifactHash(trailer.hash),
                id: trailer.id.get(),
                signer: trailer.signer.get(),
                window: decode_window(trailer.times, kept.map_or(0, |kept| kept.until.get()), numbers),
                kept: kept.map(|kept| KeptSchedule { hash: ArtifactHash(kept.hash), signer: kept.signer.get() }),
                has_own_rows: trailer.has_own_rows != 0,
            }),
            first_version: header.first_version.get(),
            receipts: receipts.get(..header.receipt_count.into())?.iter().map(decode_receipt).collect(),
            order,
            program: decode_program(program),
        };
        let is_nested = state.started.is_sorted_by(|newer, older| newer.get_end() < older.get_end());
        (is_nested && state.started.len().max(1) + state.pending.len() <= state.get_entry_limit()).then_some(state)
    }

    /// Overwrites `bytes`. Panics unless its size is [`get_state_size`] of some number of fields, with room for the entries.
    pub fn encode(&self, bytes: &mut [u8]) {
        let (field_count, program_offset) =
            find_field_count(bytes.len()).expect("bytes has the size of a command part");
        let (bytes, program) = bytes.split_at_mut(program_offset);
        encode_program(self.program, program);
        bytes.zero();
        let (header, entries) = Header::mut_from_prefix(bytes).expect("the size is checked");
        for (stored, &Receipt { id, effect }) in header.receipts.iter_mut().zip(&self.receipts) {
            let effect = match effect {
                Effect::Pending => PENDING,
                Effect::Expired => EXPIRED,
                Effect::Removed => REMOVED,
                Effect::Failed => FAILED,
                Effect::InEffect(period) => period,
            };
            *stored = StoredReceipt { id: id.into(), effect: effect.into() };
        }
        let has_order = self.order != RequestOrder::default();
        if has_order {
            header.receipts = transmute!(add_request_order(header.receipts, self.order));
        }
        *header = Header {
            receipts: header.receipts,
            first_version: self.first_version.into(),
            change_period: TaggedPeriod::new(self.change_period, self.trip_tags[1]),
            last_sequence: self.last_sequence.into(),
            trip_count: self.trip_count.into(),
            receipt_count: self.receipts.len() as u8,
            pending_count: self.pending.len() as u8,
            started_count: self.started.len() as u8,
            flags: (u8::from(self.is_tripped) * IS_TRIPPED)
                | (u8::from(self.has_had_command) * HAS_HAD_COMMAND)
                | (u8::from(self.schedule.is_some()) * HAS_SCHEDULE)
                | (u8::from(self.schedule.as_ref().is_some_and(|it| it.kept.is_some())) * HAS_KEPT_SCHEDULE)
                | (u8::from(has_order) * HAS_REQUEST_ORDER),
            epoch: TaggedPeriod::new(self.epoch, self.trip_tags[0]),
            next_change: self
                .find_next_change()
                .into_iter()
                .chain(self.find_covered_replacement())
                .min()
                .unwrap_or(0)
                .into(),
        };
        self.schedule.iter().for_each(|schedule| encode_schedule(schedule, field_count, entries));
        let mut chunks = entries.chunks_mut(get_entry_size(field_count));
        for entry in self.list_entries() {
            encode_entry(entry, chunks.next().expect("the rules limit the entries"));
        }
    }
}

/// What the commands mean to one step.
#[derive(Clone, Debug, Default)]
pub(crate) struct Selection {
    /// The values in force.
    pub values: Option<CommandValues>,
    pub epoch: i64,
    pub is_tripped: bool,
    pub has_had_command: bool,
}

/// Advances the command part `bytes` to `step`, for which `time` has advanced, and applies `frame`, unless that is
/// empty or invalid.
#[inline]
pub(crate) fn advance_commands(
    bytes: &mut [u8],
    fields: &[CommandField],
    frame: &[u8],
    time: &mut LoopTime,
    step: StepTime,
    is_new_epoch: bool,
) -> Selection {
    let (header, _) = Header::mut_from_prefix(bytes).expect("bytes is a command part");
    if is_new_epoch {
        header.epoch = TaggedPeriod::new(step.period, header.epoch.get_tag());
    }
    if !frame.is_empty() || (1..=time.get_interval().earliest).contains(&header.next_change.get()) {
        apply_rules(bytes, fields, frame, time, step);
    }
    let (header, entries) = Header::ref_from_prefix(bytes).expect("bytes is a command part");
    let is_ambiguous = (1..=time.get_interval().latest).contains(&header.next_change.get());
    let size = fields.len() * size_of::<f32>();
    let values = match header.started_count {
        _ if is_ambiguous => None,
        0 => find_schedule(bytes, fields.len()).and_then(|(numbers, trailer)| {
            let index = find_row_index(trailer.times.map(I64::get), time.get_interval())?;
            (trailer.times[index] != 0).then(|| &numbers[index * size..][..size])
        }),
        _ => entries.get(..size),
    };
    let values = values.map(decode_values);
    let (header, _) = Header::mut_from_prefix(bytes).expect("bytes is a command part");
    header.flags |= u8::from(values.is_some()) * HAS_HAD_COMMAND;
    Selection {
        values,
        epoch: header.epoch.get_period(),
        is_tripped: header.flags & IS_TRIPPED != 0,
        has_had_command: header.flags & HAS_HAD_COMMAND != 0,
    }
}

/// A state that corrupted memory has made invalid stays as it is, until its checkpoint differs from the peers'.
#[cold]
fn apply_rules(bytes: &mut [u8], fields: &[CommandField], frame: &[u8], time: &mut LoopTime, step: StepTime) {
    let Some(mut state) = CommandState::decode(bytes) else { return };
    // A switch takes effect before the step, because it decides which controller executes that.
    let is_valid = |command: &Command| command.validate(fields).is_ok() && !matches!(command.action, Action::Switch(_));
    let command = Command::decode(frame).filter(is_valid);
    if command.is_none_or(|command| state.apply_command(&command, time, step).is_err()) {
        state.advance_to(time, step);
    }
    state.encode(bytes);
}
