//! Turns the GOOSE messages of one publisher into the values of its points.

use crate::sequence::{Message, MessageClass, Position, Sequence};
use crate::subscriber::{Fault, MILLISECOND, PointValue, PointValues, Subscriber};
use crate::tables::{GoosePoint, Publisher, ValueType};
use iec61850_rs::ber::Cursor;
use iec61850_rs::proto::data::DataView;
use iec61850_rs::proto::ethernet::Frame;
use iec61850_rs::proto::goose::GoosePduView;
use quorumloop_wire::Time;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// An Ethernet frame has no room for more.
pub const VALUE_COUNT_MAX: usize = 750;
/// The common data classes nest 4 deep.
const DEPTH_MAX: usize = 8;
/// Twice the longest retransmission interval that is in use.
const TIME_ALLOWED_TO_LIVE_MAX_MS: u32 = 120_000;

/// One value of a data set that is no structure.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Leaf {
    Float(f64),
    Integer(i64),
    Boolean(bool),
    /// A double point: 0 intermediate, 1 off, 2 on, 3 bad.
    Position(u8),
    /// Its 13 bits, with the first one as the most significant of 16.
    Quality(u16),
    Time,
    Other,
}

fn append_leaves(members: Cursor, depth: usize, leaves: &mut Vec<Leaf>) -> Option<()> {
    for member in members {
        let leaf = match DataView::from_tlv(member.ok()?).ok()? {
            DataView::Structure(members) | DataView::Array(members) => {
                append_leaves(members, Some(depth + 1).filter(|&depth| depth <= DEPTH_MAX)?, leaves)?;
                continue;
            }
            DataView::Float32(value) => Leaf::Float(value.into()),
            DataView::Float64(value) => Leaf::Float(value),
            DataView::Integer(value) => Leaf::Integer(value),
            DataView::Unsigned(value) => value.try_into().map_or(Leaf::Other, Leaf::Integer),
            DataView::Boolean(value) => Leaf::Boolean(value),
            DataView::BitString { unused: 6, bytes: &[byte] } => Leaf::Position(byte >> 6),
            DataView::BitString { unused: 0..=3, bytes: &[high, low] } => {
                Leaf::Quality(u16::from_be_bytes([high, low & 0xf8]))
            }
            DataView::UtcTime(_) => Leaf::Time,
            _ => Leaf::Other,
        };
        (leaves.len() < VALUE_COUNT_MAX).then(|| leaves.push(leaf))?;
    }
    Some(())
}

/// Replaces `leaves` with the values of the data set, depth first.
pub fn decode_leaves(message: &GoosePduView, leaves: &mut Vec<Leaf>) -> Result<(), Fault> {
    leaves.clear();
    let result = append_leaves(Cursor::new(message.all_data_bytes()), 0, leaves);
    result.filter(|()| message.member_count_matches()).ok_or(Fault::Malformed)
}

/// Any bit of the quality makes a value invalid: also test, substituted and operatorBlocked.
fn decode_point(point: &GoosePoint, leaves: &[Leaf]) -> PointValue {
    let value = match (point.value_type, leaves.get(point.value)) {
        (ValueType::Float, Some(&Leaf::Float(value))) => value,
        (ValueType::Integer | ValueType::Enumeration | ValueType::Bits, Some(&Leaf::Integer(value))) => value as f64,
        (ValueType::Boolean, Some(&Leaf::Boolean(value))) => value.into(),
        (ValueType::Position, Some(&Leaf::Position(value))) => value.into(),
        _ => return Err(Fault::Type(point.value)),
    };
    match point.quality.map(|index| (index, leaves.get(index))) {
        None | Some((_, Some(Leaf::Quality(0)))) => {}
        Some((_, Some(&Leaf::Quality(bits)))) => return Err(Fault::Quality(bits.into())),
        Some((index, _)) => return Err(Fault::Type(index)),
    }
    Some(value * point.scale.unwrap_or(1.0)).filter(|&value| (value as f32).is_finite()).ok_or(Fault::NotFinite)
}

pub struct GooseSubscriber {
    publisher: Publisher,
    points: Arc<[GoosePoint]>,
    leaves: Vec<Leaf>,
    sequence: Sequence,
    values: PointValues,
}

impl GooseSubscriber {
    pub fn new(publisher: Publisher, points: Arc<[GoosePoint]>) -> Self {
        let (leaves, values) = (Vec::with_capacity(VALUE_COUNT_MAX), PointValues::new(points.len()));
        Self { publisher, points, leaves, sequence: Sequence::new(), values }
    }

    /// An error is the reason to ignore the frame. A test set may send simulated frames beside the real ones.
    fn take_message(&mut self, frame: &Frame, now: Time) -> Result<(), Fault> {
        let message = GoosePduView::parse(frame.apdu).map_err(|_| Fault::Malformed)?;
        if message.gocb_ref != self.publisher.id {
            return Err(Fault::OtherId);
        } else if message.simulation || frame.simulation() {
            return Err(Fault::Simulated);
        }
        let (expected, lifetime_ms) = (self.publisher.conf_rev, message.time_allowed_to_live);
        let fault = match () {
            () if message.conf_rev != expected => Some(Fault::ConfRev { actual: message.conf_rev, expected }),
            () if message.nds_com => Some(Fault::NeedsCommissioning),
            () if !(1..=TIME_ALLOWED_TO_LIVE_MAX_MS).contains(&lifetime_ms) => {
                Some(Fault::TimeAllowedToLive(lifetime_ms))
            }
            () => None,
        };
        if let Some(fault) = fault {
            self.values.invalidate_values(fault, now);
            return Ok(());
        }
        let position = Position {
            changed_at_ns: message.t.to_unix_nanos(),
            state_number: message.st_num,
            sequence_number: message.sq_num,
        };
        decode_leaves(&message, &mut self.leaves)?;
        let (data_hash, expires_at) = (xxh3_64(message.all_data_bytes()), now + Time::from(lifetime_ms) * MILLISECOND);
        let class = self.sequence.classify_message(Message { position, data_hash, arrived_at: now, expires_at });
        let values = self.points.iter().map(|point| decode_point(point, &self.leaves));
        match class {
            MessageClass::Duplicate => return Err(Fault::Outdated),
            MessageClass::Current => {
                self.values.values.iter_mut().zip(values).for_each(|(value, new_value)| *value = new_value);
                (self.values.expires_at, self.values.ignored) = (expires_at, None);
            }
            MessageClass::Reordered => self.values.unsequenced_values.extend(values),
            MessageClass::Conflicting => {
                self.values.unsequenced_values.extend(values);
                self.values.invalidate_values(Fault::SequenceConflict, now);
            }
        }
        Ok(())
    }
}

impl Subscriber for GooseSubscriber {
    fn receive_frame(&mut self, frame: &Frame, arrived_at: Time, _now: Time) -> bool {
        self.values.unsequenced_values.clear();
        let result = self.take_message(frame, arrived_at);
        result.inspect_err(|&fault| self.values.ignored = Some((fault, arrived_at))).is_ok()
    }

    fn get_values(&self) -> &PointValues {
        &self.values
    }
}
