//! The message with which a node learns its shard's time from the replicas.

use crate::{DatagramBuffer, DecodeError, Kind, NUMBER_MAX, Reader, Time};

/// The payload of a [`Kind::Clock`] datagram: a request, its answer, or an announcement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockMessage {
    /// The sender's shard time.
    pub time: Time,
    /// Identifies a request, and is repeated in the answer. 0 in an announcement.
    pub token: i64,
    /// The sender's shard time minus its wall clock.
    pub shift: Time,
    /// Changes when the sender restarts or moves its shard time. It is 0 in a request, and only there.
    pub timeline_id: u32,
    /// The sender's time is only a proposal, which no other replicas have confirmed.
    pub is_tentative: bool,
    /// The tentative time continues a confirmed one, because the sender's host has not booted since or the actuator nodes have not.
    pub is_resumed: bool,
    /// The confirmed time may be behind periods that were used before a loss of disks. Only replicas may get this.
    pub is_unverified: bool,
}

impl ClockMessage {
    pub fn is_request(&self) -> bool {
        self.timeline_id == 0
    }

    pub fn encode_in_buffer(&self, buffer: &mut DatagramBuffer) {
        let [time, token] = [self.time, self.token].map(|number| number.clamp(0, NUMBER_MAX));
        let tentative =
            if self.is_tentative { 1 + i64::from(self.is_resumed) } else { 3 * i64::from(self.is_unverified) };
        let status = i64::from(self.timeline_id) | tentative << 32;
        buffer.push_datagram(Kind::Clock, [time, token, self.shift, status].map(i64::to_le_bytes).as_flattened());
    }

    pub fn parse(payload: &[u8]) -> Result<Self, DecodeError> {
        let reader = &mut Reader::new(payload);
        let message = Self {
            time: reader.read_number("time")?,
            token: reader.read_number("token")?,
            shift: Time::from_le_bytes(reader.read_array()?),
            timeline_id: reader.read_u32()?,
            ..Self::default()
        };
        let (is_tentative, is_resumed, is_unverified) = match reader.read_u32()? {
            value @ 4.. => return Err(DecodeError::InvalidField { name: "tentative", value: value.into() }),
            value => (value == 1 || value == 2, value == 2, value == 3),
        };
        reader.check_end().map(|()| Self { is_tentative, is_resumed, is_unverified, ..message })
    }
}
