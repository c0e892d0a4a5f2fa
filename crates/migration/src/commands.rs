//! Converts the commands in a state of releases 0.1.0 to 0.4.0.
//!
//! ```text
//! up to 0.3.0 = 1 or 4 x (i64 effect period + frame)
//! 0.4.0       = i64 negative number + u64 highest explicit sequence
//!               + 4 x (u31 periods from the activation to the effect + 1 bit is ended + frame)
//! frame       = u64 sequence + 16 bytes of times + u8 flags + values + fallback values
//! times       = i64 activation period + i64 expiry period, or with the flag 2: i48 + i48 + i32 that no longer matters
//! ```
//!
//! Records are newest first, and unused ones are zeros. The newest that gives values in a period was in force. Release
//! 0.4.0 kept the earlier form until a loop's first new command.

use quorumloop_controller::commands::{CommandState, CommandValues, Effect, Entry, Receipt, Target};
use quorumloop_controller::{COMMAND_FIELD_COUNT_MAX, UTC_MAX};
use quorumloop_wire::{Period, Time};
use xxhash_rust::xxh3::xxh3_64;

pub const RECORD_COUNT: usize = 4;

const FRAME_HEADER_SIZE: usize = 25;
const HAS_FALLBACK: u8 = 1;
const HAS_ISSUE: u8 = 2;
const HAS_EXPLICIT_SEQUENCE: u8 = 4;
const IS_ENDED: u32 = 1 << 31;
/// Before 0.4.0, a sequence number was a default one if it was this close to its activation time.
const DEFAULT_SEQUENCE_TOLERANCE_US: u64 = 2_000_000;

struct Record {
    sequence: u64,
    is_sequence_explicit: bool,
    /// Release 0.4.0 has accepted it, and has then marked the records that it ended.
    has_issue: bool,
    effect_period: Period,
    expiry_period: Period,
    values: CommandValues,
    fallback: Option<CommandValues>,
    is_ended: bool,
}

impl Record {
    /// The first period in which it gives no values.
    fn get_end_period(&self) -> Period {
        match (self.is_ended, &self.fallback) {
            (true, _) => Period::MIN,
            (false, Some(_)) => Period::MAX,
            (false, None) => self.expiry_period,
        }
    }

    fn find_values(&self, period: Period) -> Option<&CommandValues> {
        if period < self.expiry_period { Some(&self.values) } else { self.fallback.as_ref() }
    }
}

/// Returns the size of one record with its share of the header.
pub fn get_record_size(field_count: usize) -> usize {
    if field_count == 0 { 0 } else { size_of::<i64>() + FRAME_HEADER_SIZE + 2 * field_count * size_of::<f32>() }
}

/// Reads a signed little-endian integer of up to 8 bytes.
fn read_integer(bytes: &[u8]) -> i64 {
    let mut padded = [0; 8];
    padded[8 - bytes.len()..].copy_from_slice(bytes);
    i64::from_le_bytes(padded) >> (64 - 8 * bytes.len())
}

/// `prefix` is the effect period, or the 4 bytes of release 0.4.0. Returns `None` for an unused record.
fn decode_record(prefix: &[u8], frame: &[u8], period_ns: Time) -> Option<Record> {
    let (header, numbers) = frame.split_at(FRAME_HEADER_SIZE);
    let (sequence, has_flag) = (read_integer(&header[..8]) as u64, |flag: u8| header[24] & flag != 0);
    let width = if has_flag(HAS_ISSUE) { 6 } else { 8 };
    let [activation_period, expiry_period] = [8, 8 + width].map(|offset| read_integer(&header[offset..][..width]));
    let (values, fallback) = numbers.split_at(numbers.len() / 2);
    let decode_values = |bytes: &[u8]| bytes.as_chunks().0.iter().map(|&value| f32::from_le_bytes(value)).collect();
    let delay = (prefix.len() == size_of::<u32>()).then(|| read_integer(prefix) as u32);
    let distance_us = sequence.abs_diff(activation_period.saturating_mul(period_ns) as u64 / 1000);
    (sequence != 0).then(|| Record {
        sequence,
        is_sequence_explicit: if has_flag(HAS_ISSUE) {
            has_flag(HAS_EXPLICIT_SEQUENCE)
        } else {
            distance_us > DEFAULT_SEQUENCE_TOLERANCE_US
        },
        has_issue: has_flag(HAS_ISSUE),
        effect_period: delay
            .map_or(read_integer(prefix), |delay| activation_period.saturating_add((delay & !IS_ENDED).into())),
        expiry_period: if expiry_period == i64::MAX >> (64 - 8 * width) { Period::MAX } else { expiry_period },
        values: decode_values(values),
        fallback: has_flag(HAS_FALLBACK).then(|| decode_values(fallback)),
        is_ended: delay.is_some_and(|delay| delay & IS_ENDED != 0),
    })
}

/// Release 0.3.0 returned to a trip once the timed command that had ended it expired. This ends the newest of `records`
/// that was latching in `period`, when that command took effect, and all older ones. A fallback that a newer record
/// covered had not latched.
fn end_latched_records(records: &mut [Record], period: Period, is_latching: &impl Fn(&[f32]) -> bool) {
    let mut is_covered = false;
    let is_kept = |record: &&mut Record| {
        let is_counted = !is_covered || period < record.expiry_period;
        is_covered |= period < record.get_end_period();
        !record.is_ended && !record.find_values(period).is_some_and(|values| is_counted && is_latching(values))
    };
    records.iter_mut().skip_while(is_kept).for_each(|record| record.is_ended = true);
}

/// Returns the commands in `bytes`, the command part of a state of `period`. Latching values that are in force become an
/// operator's trip. Expiries become times on the stored timeline.
pub fn convert_commands(
    bytes: &[u8],
    field_count: usize,
    period: Period,
    period_ns: Time,
    is_latching: impl Fn(&[f32]) -> bool,
) -> Option<CommandState> {
    if bytes.iter().all(|&byte| byte == 0) {
        return Some(CommandState::default());
    }
    (field_count <= COMMAND_FIELD_COUNT_MAX).then_some(())?;
    let has_header = read_integer(&bytes[..8]) < 0;
    let (header, body) = bytes.split_at(if has_header { 16 } else { 0 });
    let prefix_size = if has_header { size_of::<u32>() } else { size_of::<i64>() };
    let chunks = body.chunks_exact(get_record_size(field_count) - size_of::<i64>() + prefix_size);
    let mut records = Vec::from_iter(
        chunks.map_while(|chunk| decode_record(&chunk[..prefix_size], &chunk[prefix_size..], period_ns)),
    );
    let highest_sequence = header.get(8..).map(|bytes| read_integer(bytes) as u64).filter(|&sequence| sequence != 0);
    let newest_sequence = records.iter().find(|record| record.is_sequence_explicit).map(|record| record.sequence);
    let mut state = CommandState {
        has_had_command: true,
        last_sequence: highest_sequence.or(newest_sequence).unwrap_or(0),
        first_version: xxh3_64(bytes),
        ..CommandState::default()
    };
    if let Some(&Record { effect_period, .. }) = records.first() {
        state.receipts.push(Receipt { id: 0, effect: Effect::InEffect(effect_period) });
        state.change_period = effect_period;
    }
    let create_target = |values: &CommandValues| Target { values: values.clone(), is_latching: is_latching(values) };
    let create_entry = |record: &Record, values: &CommandValues| Entry {
        sequence: record.sequence,
        effect_period: Some(record.effect_period),
        target: create_target(values),
        ..Entry::default()
    };
    if let Some(record) = records.iter().find(|record| period < record.get_end_period())
        && let Some(values) = record.find_values(period)
        && is_latching(values)
    {
        state.started.push(create_entry(record, values));
        return Some(CommandState { is_tripped: true, trip_count: 1, ..state });
    }
    if let [newest, earlier @ ..] = &mut records[..]
        && !newest.has_issue
    {
        end_latched_records(earlier, newest.effect_period, &is_latching);
    }
    let mut covered_until = period;
    for record in &records {
        if record.get_end_period() > covered_until && !(period < record.expiry_period && is_latching(&record.values)) {
            covered_until = record.get_end_period();
            let expiry = (record.expiry_period != Period::MAX)
                .then(|| record.expiry_period.saturating_mul(period_ns).clamp(1, UTC_MAX));
            let fallback = record.fallback.as_ref().filter(|_| expiry.is_some()).map(create_target);
            let target = Target { values: record.values.clone(), is_latching: false };
            state.started.push(Entry { target, expiry, fallback, ..create_entry(record, &record.values) });
        }
    }
    Some(state)
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorumloop_controller::LoopTime;
    use quorumloop_controller::commands::StepTime;
    use std::ops::Range;

    const PERIOD_NS: Time = 2_000_000;
    const RUN: f32 = 1.0;
    const TRIP: f32 = 3.0;
    const NEVER: Period = Period::MAX;

    /// The periods, the one value and the fallback of a command.
    type Command = (Range<Period>, f32, Option<f32>);

    /// Returns the bytes of release 0.3.0 for `commands`, which are oldest first.
    fn encode_records(commands: &[Command]) -> Vec<u8> {
        let encode_record = |(periods, value, fallback): &Command| {
            let numbers = [periods.start, 77_000_000_000, periods.start, periods.end].map(i64::to_le_bytes).concat();
            let values = [*value, fallback.unwrap_or(0.0)].map(f32::to_le_bytes).concat();
            [numbers, vec![fallback.is_some().into()], values].concat()
        };
        let mut bytes = Vec::from_iter(commands.iter().rev().flat_map(encode_record));
        bytes.resize(RECORD_COUNT * get_record_size(1), 0);
        bytes
    }

    /// Returns whether the loop is tripped, and its value, in each of `periods`. The state is that of the first.
    fn list_selections<const COUNT: usize>(
        commands: &[Command],
        periods: [Period; COUNT],
    ) -> [(bool, Option<f32>); COUNT] {
        let mut state =
            convert_commands(&encode_records(commands), 1, periods[0], PERIOD_NS, |values| values[0] == TRIP).unwrap();
        assert_eq!(state.last_sequence, 77_000_000_000);
        periods.map(|period| {
            let mut time = LoopTime::default();
            time.set_time((period, period * PERIOD_NS), period, PERIOD_NS, false).unwrap();
            state.advance_to(&time, StepTime { period, period_ns: PERIOD_NS });
            (state.is_tripped, state.find_entry_in_force(time.get_interval()).map(|entry| entry.target.values[0]))
        })
    }

    #[test]
    fn a_trip_that_release_0_3_0_has_ended_stays_ended_unless_it_has_returned_before_the_upgrade() {
        let commands = [(1..NEVER, RUN, None), (10..NEVER, TRIP, None), (20..30, RUN, None)];
        assert_eq!(list_selections(&commands, [29, 30]), [(false, Some(RUN)), (false, None)]);
        assert_eq!(list_selections(&commands, [30, 130]), [(true, Some(TRIP)); 2]);
    }

    #[test]
    fn a_trip_with_an_expiry_becomes_an_operators_trip() {
        assert_eq!(list_selections(&[(1..NEVER, RUN, None), (10..20, TRIP, None)], [15, 25]), [(true, Some(TRIP)); 2]);
    }

    #[test]
    fn nested_commands_and_fallbacks_keep_their_times() {
        let commands = [(1..50, 0.5, Some(TRIP)), (5..8, 0.25, None), (10..40, RUN, None), (20..30, 2.0, None)];
        let expected = [(false, Some(2.0)), (false, Some(RUN)), (false, Some(0.5)), (true, Some(TRIP))];
        assert_eq!(list_selections(&commands, [29, 39, 49, 50]), expected);
    }

    #[test]
    fn a_latching_fallback_trips_only_once_no_later_command_covers_it() {
        let commands = [(1..15, RUN, Some(TRIP)), (10..40, 2.0, None)];
        assert_eq!(
            list_selections(&commands, [20, 39, 40]),
            [(false, Some(2.0)), (false, Some(2.0)), (true, Some(TRIP))]
        );
    }
}
