//! The message with which the nodes of a shard keep their period numbers equal.

use crate::{DatagramBuffer, DecodeError, Kind, NUMBER_MAX, Period, Reader, Time};

/// The payload of a [`Kind::Clock`] datagram: a request to the actuator node, its answer, or its announcement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockMessage {
    /// The sender's shard time.
    pub time: Time,
    /// Identifies a request, and is repeated in the answer. 0 in an announcement.
    pub token: i64,
    /// From a replica: how far its shard time is ahead of its wall clock. Otherwise 0.
    pub shift: Time,
    /// From a replica: the highest period in its logs and certificates. Otherwise 0.
    pub log_period: Period,
}

impl ClockMessage {
    pub fn encode_in_buffer(&self, buffer: &mut DatagramBuffer) {
        let numbers = [self.time, self.token, self.shift, self.log_period];
        buffer
            .push_datagram(Kind::Clock, numbers.map(|number| number.clamp(0, NUMBER_MAX).to_le_bytes()).as_flattened());
    }

    pub fn parse(payload: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(payload);
        let message = Self {
            time: reader.read_number("time")?,
            token: reader.read_number("token")?,
            shift: reader.read_number("shift")?,
            log_period: reader.read_number("log_period")?,
        };
        reader.check_end().map(|()| message)
    }
}
