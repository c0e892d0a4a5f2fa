//! Readings from a sensor, and setpoints that an actuator reports back.

use crate::codec::write_sized_bytes;
use crate::value::read_readings;
use crate::{DecodeError, LoopId, Period, Reader, SOURCE_COUNT_MAX};

/// One frame in a [`Kind::Frames`](crate::Kind) datagram, or the setpoints in force in a
/// [`Kind::Feedback`](crate::Kind) datagram, where `source` is 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sample<'a> {
    pub loop_id: LoopId,
    pub period: Period,
    pub source: usize,
    /// Little-endian `f32`.
    pub values: &'a [u8],
}

impl<'a> Sample<'a> {
    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.extend(self.loop_id.to_le_bytes());
        output.extend(self.period.to_le_bytes());
        output.push(self.source as u8);
        write_sized_bytes(self.values, output);
    }

    #[inline]
    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(Self {
            loop_id: reader.read_u32()?,
            period: reader.read_number("period")?,
            source: reader.read_index("source", SOURCE_COUNT_MAX)?,
            values: read_readings(reader)?,
        })
    }
}
