//! Messages of several loops under one header: a type, a slot, a ballot and a mask, then one row per loop of the mask.
//!
//! Loops usually send the same message in the same slot, so a `COMMIT` of 64 loops takes only the header.

use crate::{
    Ballot, Body, DecodeError, Digest, Input, LoopId, Message, MessageType, PAYLOAD_SIZE_MAX, Reader, SOURCE_COUNT_MAX,
    SlotId, Status, ValueDigest, ValueView,
};

pub const GROUP_HEADER_SIZE: usize = 39;

/// What the messages of a group share.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GroupHeader {
    pub message_type: MessageType,
    pub slot: SlotId,
    /// 0 for a type that belongs to no ballot.
    pub ballot: Ballot,
}

#[derive(Clone, Copy, Debug)]
pub struct MessageGroup<'a> {
    pub header: GroupHeader,
    pub first_loop_id: LoopId,
    /// Bit `i` represents the loop `first_loop_id + i`.
    pub mask: u64,
    pub rows: &'a [u8],
}

impl<'a> MessageGroup<'a> {
    #[inline]
    pub fn decode(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        let (message_type, first_loop_id) = (MessageType::decode(reader)?, reader.read_u32()?);
        let mask = u64::from_le_bytes(reader.read_array()?);
        let slot = SlotId { epoch: reader.read_number("epoch")?, previous_period: reader.read_number("period")? };
        let header = GroupHeader { message_type, slot, ballot: reader.read_number("ballot")? };
        Ok(Self { header, first_loop_id, mask, rows: reader.read_sized_bytes()? })
    }

    /// Writes the [`GROUP_HEADER_SIZE`] bytes before the rows.
    #[inline]
    pub fn encode_header(&self) -> [u8; GROUP_HEADER_SIZE] {
        let (mut bytes, GroupHeader { message_type, slot, ballot }) = ([0; _], self.header);
        bytes[0] = message_type as u8;
        bytes[1..5].copy_from_slice(&self.first_loop_id.to_le_bytes());
        bytes[5..13].copy_from_slice(&self.mask.to_le_bytes());
        bytes[13..37].copy_from_slice([slot.epoch, slot.previous_period, ballot].map(i64::to_le_bytes).as_flattened());
        bytes[37..].copy_from_slice(&(self.rows.len() as u16).to_le_bytes());
        bytes
    }

    /// Returns the groups of a payload. It ends at the first malformed one.
    pub fn decode_all(payload: &'a [u8]) -> impl Iterator<Item = Self> + Clone {
        let mut reader = Reader::new(payload);
        std::iter::from_fn(move || Self::decode(&mut reader).ok())
    }

    /// Passes each message's position in the mask and its body to `consume`, up to the first malformed row.
    #[inline(always)]
    pub fn decode_rows(&self, consume: impl FnMut(u32, Body<'a>)) -> Result<(), DecodeError> {
        self.read_rows(|reader| Body::decode_row(self.header.message_type, self.header.ballot, reader), consume)
    }

    /// As [`Self::decode_rows`] for a group of [`Body::Prepare`], [`Body::Commit`] or [`Body::Decided`].
    #[inline(always)]
    pub fn decode_values(&self, consume: impl FnMut(u32, ValueView<'a>)) -> Result<(), DecodeError> {
        self.read_rows(ValueView::decode, consume)
    }

    /// As [`Self::decode_rows`] for a group of [`Body::Readings`] or [`Body::Logged`].
    #[inline(always)]
    pub fn decode_inputs(&self, consume: impl FnMut(u32, Input<'a>)) -> Result<(), DecodeError> {
        self.read_rows(Input::decode, consume)
    }

    /// As [`Self::decode_rows`] for a group of [`Body::Status`].
    #[inline(always)]
    pub fn decode_statuses(&self, consume: impl FnMut(u32, Status<'a>)) -> Result<(), DecodeError> {
        self.read_rows(Status::decode_own, consume)
    }

    /// As [`Self::decode_rows`] for a group of [`Body::Relay`].
    #[inline(always)]
    pub fn decode_relays(&self, consume: impl FnMut(u32, [Option<Status<'a>>; 2])) -> Result<(), DecodeError> {
        self.read_rows(Status::decode_pair, consume)
    }

    #[inline(always)]
    fn read_rows<Row>(
        &self,
        read_row: impl Fn(&mut Reader<'a>) -> Result<Row, DecodeError>,
        mut consume: impl FnMut(u32, Row),
    ) -> Result<(), DecodeError> {
        let (reader, mut mask) = (&mut Reader::new(self.rows), self.mask);
        while mask != 0 {
            consume(mask.trailing_zeros(), read_row(reader)?);
            mask &= mask - 1;
        }
        reader.check_end()
    }

    /// Returns the body of all messages, if their type has no rows.
    #[inline]
    pub fn find_common_body(&self) -> Option<Body<'a>> {
        let decode_body = || Body::decode_row(self.header.message_type, self.header.ballot, &mut Reader::new(&[])).ok();
        self.rows.is_empty().then(decode_body).flatten()
    }

    /// As [`Self::decode_rows`] for a group of [`Body::Observed`], whose rows have one size. It passes on none if one is malformed.
    #[inline(always)]
    pub fn decode_digests(&self, mut consume: impl FnMut(u32, ValueDigest)) -> Result<(), DecodeError> {
        let (rows, remainder) = self.rows.as_chunks::<{ 1 + Digest::SIZE }>();
        let is_complete = rows.len() == self.mask.count_ones() as usize && remainder.is_empty();
        DecodeError::check_field(is_complete, "rows_size", self.rows.len())?;
        let all_sources = rows.iter().fold(0, |sources, row| sources | row[0]);
        DecodeError::check_field(all_sources >> SOURCE_COUNT_MAX == 0, "source_mask", all_sources)?;
        let mut mask = self.mask;
        for &[sources, ref digest @ ..] in rows {
            consume(
                mask.trailing_zeros(),
                ValueDigest { period: self.header.ballot, sources, digest: Digest(*digest) },
            );
            mask &= mask - 1;
        }
        Ok(())
    }

    /// Returns each message's position in the mask and its encoded row, up to the first malformed one.
    pub fn split_rows(self) -> impl Iterator<Item = (u32, &'a [u8])> {
        let mut reader = Reader::new(self.rows);
        (0..u64::BITS).filter(move |bit| self.mask >> bit & 1 == 1).map_while(move |bit| {
            let remainder = reader.get_remainder();
            Body::decode_row(self.header.message_type, self.header.ballot, &mut reader).ok()?;
            Some((bit, &remainder[..remainder.len() - reader.get_remainder().len()]))
        })
    }

    /// Returns the messages up to the first malformed row.
    pub fn get_messages(self) -> impl Iterator<Item = Message<'a>> + Clone {
        let (mut reader, GroupHeader { message_type, slot, ballot }) = (Reader::new(self.rows), self.header);
        (0..u64::BITS).filter(move |bit| self.mask >> bit & 1 == 1).map_while(move |bit| {
            let body = Body::decode_row(message_type, ballot, &mut reader).ok()?;
            Some(Message { loop_id: self.first_loop_id.wrapping_add(bit), slot, body })
        })
    }
}

/// Joins consecutive messages into groups. Each group fits in one datagram.
#[derive(Clone)]
pub struct GroupWriter {
    header: Option<GroupHeader>,
    first_loop_id: LoopId,
    mask: u64,
    /// Room for the header, then the rows.
    bytes: Vec<u8>,
}

impl Default for GroupWriter {
    fn default() -> Self {
        let mut bytes = Vec::with_capacity(2 * PAYLOAD_SIZE_MAX);
        bytes.resize(GROUP_HEADER_SIZE, 0);
        Self { header: None, first_loop_id: 0, mask: 0, bytes }
    }
}

impl GroupWriter {
    /// If `message` does not fit into the unfinished group, that group is first passed to `consume`.
    #[inline(always)]
    pub fn push_message(&mut self, message: &Message, consume: impl FnOnce(&[u8])) {
        let (body, row_offset) = (&message.body, self.bytes.len());
        let header =
            Some(GroupHeader { message_type: body.get_type(), slot: message.slot, ballot: body.get_header_ballot() });
        body.encode_row(&mut self.bytes);
        let bit = message.loop_id.wrapping_sub(self.first_loop_id);
        if header == self.header && self.mask.checked_shr(bit) == Some(0) && self.bytes.len() <= PAYLOAD_SIZE_MAX {
            self.mask |= 1 << bit;
        } else {
            self.split_group(row_offset, consume);
            (self.header, self.first_loop_id, self.mask) = (header, message.loop_id, 1);
        }
    }

    /// Passes the unfinished group, if there is one, to `consume`.
    #[inline]
    pub fn finish_group(&mut self, consume: impl FnOnce(&[u8])) {
        self.split_group(self.bytes.len(), consume);
    }

    /// Ends the group at the offset `size`. A row after it stays for the next group.
    fn split_group(&mut self, size: usize, consume: impl FnOnce(&[u8])) {
        let Some(header) = self.header.take() else { return };
        let bytes = &mut self.bytes[..size];
        let (header_bytes, rows) = bytes.split_at_mut(GROUP_HEADER_SIZE);
        let group = MessageGroup { header, first_loop_id: self.first_loop_id, mask: self.mask, rows };
        header_bytes.copy_from_slice(&group.encode_header());
        consume(bytes);
        self.bytes.drain(GROUP_HEADER_SIZE..size);
    }
}

impl Message<'_> {
    /// Appends a group of only this message.
    pub fn encode(&self, output: &mut Vec<u8>) {
        let mut writer = GroupWriter::default();
        writer.push_message(self, |_| {});
        writer.finish_group(|group| output.extend_from_slice(group));
    }
}
