//! The application messages (ASDUs) that the gateway takes and sends, with the field sizes that IEC 60870-5-104 fixes.

use crate::link::ASDU_SIZE_MAX;
use anyhow::{Context, Result, bail};
use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use quorumloop_wire::Time;

pub const BROADCAST_ADDRESS: u16 = 0xffff;
pub const OBJECT_ADDRESS_MAX: u32 = 0xff_ffff;
pub const STATION_INTERROGATION: u8 = 20;
/// The objects of the largest type, M_ME_TF_1, that fit in one ASDU.
pub const OBJECT_COUNT_MAX: usize = (ASDU_SIZE_MAX - HEADER_SIZE) / 15;
const HEADER_SIZE: usize = 6;

const TEST_BIT: u8 = 0x80;
const NEGATIVE_BIT: u8 = 0x40;
const SELECT_BIT: u8 = 0x80;
const INVALID_BIT: u8 = 0x80;
const NOT_TOPICAL_BIT: u8 = 0x40;
const SUMMER_TIME_BIT: u8 = 0x80;

pub const M_SP_NA_1: u8 = 1;
pub const M_ME_NC_1: u8 = 13;
pub const M_SP_TB_1: u8 = 30;
pub const M_ME_TF_1: u8 = 36;
pub const C_SC_NA_1: u8 = 45;
pub const C_SE_NC_1: u8 = 50;
pub const C_SC_TA_1: u8 = 58;
pub const C_SE_TC_1: u8 = 63;
pub const M_EI_NA_1: u8 = 70;
pub const C_IC_NA_1: u8 = 100;
pub const C_RD_NA_1: u8 = 102;
pub const C_CS_NA_1: u8 = 103;
pub const C_TS_TA_1: u8 = 107;

/// The cause of transmission.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    Spontaneous = 3,
    Initialized = 4,
    Request = 5,
    Activation = 6,
    ActivationConfirmation = 7,
    Deactivation = 8,
    DeactivationConfirmation = 9,
    ActivationTermination = 10,
    Interrogated = 20,
    UnknownType = 44,
    UnknownCauseCode = 45,
    UnknownCommonAddress = 46,
    UnknownObjectAddress = 47,
}

/// CP56Time2a.
pub type TimeTag = [u8; 7];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    Setpoint(f32),
    Switch { is_on: bool },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Body {
    Command { operation: Operation, is_select: bool, time_tag: Option<TimeTag> },
    Interrogation { qualifier: u8 },
    Read,
    ClockSynchronization,
    Test,
    Unsupported,
}

/// An ASDU from a control centre. An answer repeats its bytes.
#[derive(Clone, Debug)]
pub struct Request {
    bytes: Vec<u8>,
    pub object_address: u32,
    pub body: Body,
}

impl Request {
    pub fn decode(bytes: Vec<u8>) -> Result<Self> {
        let ([type_id, object_count, .., low, middle, high], element) =
            bytes.split_first_chunk::<{ HEADER_SIZE + 3 }>().context("an ASDU has no information object")?;
        let create_command = |operation, qualifier: u8, time_tag: &[u8]| Body::Command {
            operation,
            is_select: qualifier & SELECT_BIT != 0,
            time_tag: time_tag.try_into().ok(),
        };
        let body = match (*type_id, object_count, element.len()) {
            (C_SC_NA_1, 1, 1) | (C_SC_TA_1, 1, 8) => {
                create_command(Operation::Switch { is_on: element[0] & 1 == 1 }, element[0], &element[1..])
            }
            (C_SE_NC_1, 1, 5) | (C_SE_TC_1, 1, 12) => {
                let value = f32::from_le_bytes(std::array::from_fn(|index| element[index]));
                create_command(Operation::Setpoint(value), element[4], &element[5..])
            }
            (C_IC_NA_1, 1, 1) => Body::Interrogation { qualifier: element[0] },
            (C_RD_NA_1, 1, 0) => Body::Read,
            (C_CS_NA_1, 1, 7) => Body::ClockSynchronization,
            (C_TS_TA_1, 1, 9) => Body::Test,
            (C_SC_NA_1 | C_SC_TA_1 | C_SE_NC_1 | C_SE_TC_1 | C_IC_NA_1 | C_RD_NA_1 | C_CS_NA_1 | C_TS_TA_1, ..) => {
                bail!("an ASDU of type {type_id} has {} bytes and the structure qualifier {object_count}", bytes.len())
            }
            _ => Body::Unsupported,
        };
        Ok(Self { object_address: u32::from_le_bytes([*low, *middle, *high, 0]), body, bytes })
    }

    /// A negative request has no cause.
    pub fn has_cause(&self, cause: Cause) -> bool {
        self.bytes[2] & !TEST_BIT == cause as u8
    }

    pub fn is_test(&self) -> bool {
        self.bytes[2] & TEST_BIT != 0
    }

    pub fn get_originator(&self) -> u8 {
        self.bytes[3]
    }

    pub fn get_common_address(&self) -> u16 {
        u16::from_le_bytes([self.bytes[4], self.bytes[5]])
    }

    /// A station answers a broadcast with its own address.
    pub fn set_common_address(&mut self, common_address: u16) {
        self.bytes[4..HEADER_SIZE].copy_from_slice(&common_address.to_le_bytes());
    }

    pub fn encode_answer(&self, cause: Cause, is_positive: bool) -> Vec<u8> {
        let mut bytes = self.bytes.clone();
        bytes[2] = bytes[2] & TEST_BIT | if is_positive { 0 } else { NEGATIVE_BIT } | cause as u8;
        bytes
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Quality {
    Good = 0,
    /// The nodes answer, but have no valid value.
    Invalid = INVALID_BIT as isize,
    /// The nodes have not supplied the point in time.
    Outdated = (INVALID_BIT | NOT_TOPICAL_BIT) as isize,
}

/// The value of a measurement, or 0 or 1 for an alarm.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reading {
    pub value: f32,
    pub quality: Quality,
    /// In nanoseconds since 1970.
    pub time: Time,
    pub is_time_valid: bool,
}

pub fn encode_header(type_id: u8, object_count: usize, cause: Cause, originator: u8, common_address: u16) -> Vec<u8> {
    let [low, high] = common_address.to_le_bytes();
    vec![type_id, object_count as u8, cause as u8, originator, low, high]
}

/// `type_id` is one of the four types of measurements and alarms.
pub fn encode_object(type_id: u8, address: u32, reading: Reading, zone: &TimeZone, bytes: &mut Vec<u8>) {
    bytes.extend(&address.to_le_bytes()[..3]);
    match type_id {
        M_SP_NA_1 | M_SP_TB_1 => bytes.push(reading.quality as u8 | u8::from(reading.value != 0.0)),
        _ => bytes.extend(reading.value.to_le_bytes().into_iter().chain([reading.quality as u8])),
    }
    if matches!(type_id, M_SP_TB_1 | M_ME_TF_1) {
        bytes.extend(encode_time_tag(reading.time, reading.is_time_valid, zone));
    }
}

pub fn encode_time_tag(time: Time, is_valid: bool, zone: &TimeZone) -> TimeTag {
    let timestamp =
        Timestamp::from_nanosecond(time.into()).expect("every 64-bit time is within the years 1677 to 2262");
    let (local, is_summer) = (zone.to_datetime(timestamp), zone.to_offset_info(timestamp).dst().is_dst());
    let [low, high] = (local.second() as u16 * 1000 + local.millisecond() as u16).to_le_bytes();
    [
        low,
        high,
        local.minute() as u8 | if is_valid { 0 } else { INVALID_BIT },
        local.hour() as u8 | if is_summer { SUMMER_TIME_BIT } else { 0 },
        local.day() as u8 | (local.weekday().to_monday_one_offset() as u8) << 5,
        local.month() as u8,
        (local.year() % 100) as u8,
    ]
}

/// Returns the times that `tag` can mean, which differ in an hour that the clocks repeat, unless it has the summer time bit. Some
/// clients never set that. `None` is an invalid tag.
pub fn decode_time_tag(tag: TimeTag, zone: &TimeZone) -> Option<[Time; 2]> {
    let [low, high, minute, hour, day, month, year] = tag;
    let is_summer_time = hour & 0x80 != 0;
    let millisecond = u16::from_le_bytes([low, high]);
    let [month, day, hour, minute] = [month & 0x0f, day & 0x1f, hour & 0x1f, minute & 0xbf].map(|field| field as i8);
    let (year, second) = (2000 + i16::from(year & 0x7f), (millisecond / 1000) as i8);
    // The invalid bit makes the minute negative.
    let local =
        DateTime::new(year, month, day, hour, minute, second, i32::from(millisecond % 1000) * 1_000_000).ok()?;
    let ambiguous = zone.to_ambiguous_timestamp(local);
    let latest = if is_summer_time { ambiguous.earlier() } else { ambiguous.later() };
    Some([ambiguous.earlier().ok()?, latest.ok()?].map(|timestamp| timestamp.as_nanosecond() as Time))
}
