//! Messages between replicas: a header that names a slot, a ballot and a mask, then one row per loop of the mask.

use crate::mask::{Mask, iterate_loops};
use crate::settings::{PEERS, ROW_SIZE};
use crate::status::Status;
use crate::value::Value;
use quorumloop_wire::{Ballot, DatagramBuffer, Kind, PAYLOAD_SIZE_MAX, Period, REPLICA_COUNT};
use zerocopy::little_endian::{I64, U16, U64};
use zerocopy::{Immutable, IntoBytes, KnownLayout, TryFromBytes};

#[derive(Clone, Copy, Debug, PartialEq, Eq, TryFromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(u8)]
pub enum MessageType {
    /// In ballot 0, the observation.
    Prepare,
    /// In ballot [`DECIDED`](crate::value::DECIDED), the `DECIDED`.
    Commit,
    /// As [`Self::Commit`], for the sender's observation.
    ImplicitCommit,
    Contested,
    /// The status of the header's origin. It is a relay unless that is the sender.
    Status,
    /// The sender has no status of the header's origin.
    NoStatus,
    /// The header's ballot is the period of the readings.
    Readings,
    Fetch,
}

#[derive(Clone, Copy, Debug, TryFromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct MessageHeader {
    pub message_type: MessageType,
    /// Relative to the sender.
    pub origin: u8,
    pub block: U16,
    pub rows_size: U16,
    pub previous_period: I64,
    pub ballot: I64,
    pub mask: U64,
}

impl MessageHeader {
    pub fn new(message_type: MessageType, block: u16, previous_period: Period, ballot: Ballot, mask: Mask) -> Self {
        let (block, previous_period, ballot) = (block.into(), previous_period.into(), ballot.into());
        Self { message_type, origin: 0, block, rows_size: U16::ZERO, previous_period, ballot, mask: mask.into() }
    }

    pub fn has_rows(&self) -> bool {
        use MessageType::*;
        matches!(self.message_type, Prepare | Commit | Status | Readings)
    }
}

#[derive(Clone, Copy)]
pub struct Message<'a> {
    pub header: MessageHeader,
    pub rows: &'a [u8],
}

impl<'a> Message<'a> {
    /// Ends at the first malformed message.
    pub fn parse_all(mut payload: &'a [u8]) -> impl Iterator<Item = Self> {
        std::iter::from_fn(move || {
            let (header, remainder) = MessageHeader::try_read_from_prefix(payload).ok()?;
            let rows;
            (rows, payload) = remainder.split_at_checked(header.rows_size.into())?;
            Some(Self { header, rows })
        })
    }

    /// Returns each loop of the mask with its row. Ends at the first malformed row.
    #[inline]
    pub fn get_rows(&self) -> impl Iterator<Item = (usize, &'a [u8])> + use<'a> {
        let (mut rows, message_type) = (self.rows, self.header.message_type);
        iterate_loops(self.header.mask.get()).map_while(move |index| {
            let size = match message_type {
                MessageType::Prepare | MessageType::Commit => size_of::<Value>(),
                MessageType::Readings => ROW_SIZE,
                MessageType::Status => Status::find_size(rows)?,
                _ => 0,
            };
            Some((index, rows.split_off(..size)?))
        })
    }
}

/// The unsent datagrams to one peer.
pub struct Outbox {
    payload: Vec<u8>,
    datagrams: DatagramBuffer,
}

impl Outbox {
    pub fn new(datagram_count_max: usize) -> Self {
        Self { payload: Vec::with_capacity(PAYLOAD_SIZE_MAX), datagrams: DatagramBuffer::new(datagram_count_max) }
    }

    /// Splits the mask where a datagram ends, so every datagram stands alone.
    #[inline]
    pub fn push_message<'a>(&mut self, header: MessageHeader, get_row: impl Fn(usize) -> &'a [u8]) {
        let mut remaining = header.mask.get();
        while remaining != 0 {
            let first_row_size = if header.has_rows() { get_row(remaining.trailing_zeros() as usize).len() } else { 0 };
            if self.payload.len() + size_of::<MessageHeader>() + first_row_size > PAYLOAD_SIZE_MAX {
                self.finish_datagrams();
            }
            self.payload.extend_from_slice(header.as_bytes());
            let (rows_start, mut mask) = (self.payload.len(), if header.has_rows() { 0 } else { remaining });
            for index in iterate_loops(remaining & !mask) {
                let row = get_row(index);
                if self.payload.len() + row.len() > PAYLOAD_SIZE_MAX {
                    break;
                }
                self.payload.extend_from_slice(row);
                mask |= 1 << index;
            }
            let rows_size = ((self.payload.len() - rows_start) as u16).into();
            let header = MessageHeader { mask: mask.into(), rows_size, ..header };
            self.payload[rows_start - size_of::<MessageHeader>()..rows_start].copy_from_slice(header.as_bytes());
            remaining &= !mask;
        }
    }

    pub fn finish_datagrams(&mut self) -> &mut DatagramBuffer {
        if !self.payload.is_empty() {
            self.datagrams.push_datagram(Kind::Messages, &self.payload);
            self.payload.clear();
        }
        &mut self.datagrams
    }
}

/// Messages to all peers are encoded once, in an outbox of their own.
pub struct Outboxes {
    /// By relative replica index. Index 0 is for all peers.
    pub outboxes: [Outbox; REPLICA_COUNT],
    pub shares_encoding: bool,
}

impl Outboxes {
    pub fn select_all(&mut self) -> &mut [Outbox] {
        &mut self.outboxes[if self.shares_encoding { 0..1 } else { PEERS }]
    }

    pub fn select_peer(&mut self, peer: usize) -> &mut [Outbox] {
        &mut self.outboxes[peer..=peer]
    }
}
