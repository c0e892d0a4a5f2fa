//! Readings from a sensor, and setpoints that an actuator reports back.

use crate::value::read_readings;
use crate::{DatagramBuffer, DecodeError, Kind, LoopId, Period, Reader, SOURCE_COUNT_MAX};

/// One frame in a [`Kind::Frames`](crate::Kind) datagram, or the setpoints in force in a
/// [`Kind::Feedback`](crate::Kind) datagram, where `source` is the kind of report.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sample<'a> {
    pub loop_id: LoopId,
    pub period: Period,
    pub source: usize,
    /// Little-endian `f32`.
    pub values: &'a [u8],
}

impl<'a> Sample<'a> {
    /// Bytes before the values.
    pub const HEADER_SIZE: usize = 15;

    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&encode_header(self.loop_id, self.period, self.source, self.values.len()));
        output.extend_from_slice(self.values);
    }

    /// Encodes a sample of `value_count` values directly into `buffer`, where `write_values` writes them. Returns
    /// `None` if the buffer is full.
    #[inline]
    pub fn encode_in_buffer(
        buffer: &'a mut DatagramBuffer,
        kind: Kind,
        (loop_id, period, source): (LoopId, Period, usize),
        value_count: usize,
        write_values: impl FnOnce(&mut [[u8; size_of::<f32>()]]),
    ) -> Option<Self> {
        let message = buffer.reserve_message(kind, Self::HEADER_SIZE + value_count * size_of::<f32>())?;
        let (header, values) = message.split_first_chunk_mut()?;
        *header = encode_header(loop_id, period, source, values.len());
        write_values(values.as_chunks_mut().0);
        Some(Self { loop_id, period, source, values })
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

    /// Decodes the next sample if it is well-formed and has the same loop and period. Otherwise `reader` stays as it is.
    #[inline(always)]
    pub fn decode_sibling(&self, reader: &mut Reader<'a>) -> Option<Self> {
        let (loop_id, period, mut rest) = (self.loop_id, self.period, *reader);
        (rest.read_u32().ok()? == loop_id && rest.read_array().ok()? == period.to_le_bytes()).then_some(())?;
        let (source, values) = (rest.read_index("source", SOURCE_COUNT_MAX).ok()?, read_readings(&mut rest).ok()?);
        *reader = rest;
        Some(Self { loop_id, period, source, values })
    }
}

#[inline]
fn encode_header(loop_id: LoopId, period: Period, source: usize, values_size: usize) -> [u8; Sample::HEADER_SIZE] {
    let mut header = [0; _];
    header[..4].copy_from_slice(&loop_id.to_le_bytes());
    header[4..12].copy_from_slice(&period.to_le_bytes());
    header[12] = source as u8;
    header[13..].copy_from_slice(&(values_size as u16).to_le_bytes());
    header
}
