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
    /// The tentative time continues a confirmed one, because the sender's host has not booted since.
    pub is_resumed: bool,
    /// The confirmed time may be behind periods that were used before a loss of disks. Only replicas may get this.
    pub is_unverified: bool,
    /// The sender's disk holds a timeline. Only replicas may get this.
    pub has_stored_timeline: bool,
    /// The tentative time rests neither on a stored timeline nor on a synchronized clock.
    pub is_blank: bool,
    /// The confirmed time has gone back, so it may be behind the slots of the epoch in which the sender votes. Only replicas may get this.
    pub has_moved_back: bool,
}

/// The flags of the field `tentative`, above the 2 bits of its state.
const HAS_STORED_TIMELINE: u32 = 4;
const IS_BLANK: u32 = 8;
const HAS_MOVED_BACK: u32 = 16;

impl ClockMessage {
    pub fn is_request(&self) -> bool {
        self.timeline_id == 0
    }

    pub fn encode_in_buffer(&self, buffer: &mut DatagramBuffer) {
        let [time, token] = [self.time, self.token].map(|number| number.clamp(0, NUMBER_MAX));
        let state = if self.is_tentative { 1 + u32::from(self.is_resumed) } else { 3 * u32::from(self.is_unverified) };
        let flags = (u32::from(self.has_stored_timeline) * HAS_STORED_TIMELINE)
            | (u32::from(self.is_blank) * IS_BLANK)
            | (u32::from(self.has_moved_back) * HAS_MOVED_BACK);
        let status = i64::from(self.timeline_id) | i64::from(state | flags) << 32;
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
        let tentative = reader.read_u32()?;
        let state = tentative & !(HAS_STORED_TIMELINE | IS_BLANK | HAS_MOVED_BACK);
        if state > 3 {
            return Err(DecodeError::InvalidField { name: "tentative", value: tentative.into() });
        }
        reader.check_end().map(|()| Self {
            is_tentative: state == 1 || state == 2,
            is_resumed: state == 2,
            is_unverified: state == 3,
            has_stored_timeline: tentative & HAS_STORED_TIMELINE != 0,
            is_blank: tentative & IS_BLANK != 0,
            has_moved_back: tentative & HAS_MOVED_BACK != 0,
            ..message
        })
    }
}
