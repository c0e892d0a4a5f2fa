//! Authenticated datagrams: a header, a payload of whole messages, a GMAC tag and optional padding.

use crate::{DecodeError, LinkKey, NodeId, Reader, ShardId, Time};
use aws_lc_rs::constant_time::verify_slices_are_equal;

const VERSION: u8 = 1;
/// The bit of the kind byte that holds [`Header::is_shifted`].
const SHIFTED_FLAG: u8 = 0x80;
/// Fits a 1,500-byte MTU over IPv4 and IPv6.
pub const DATAGRAM_SIZE_MAX: usize = 1452;
const HEADER_SIZE: usize = 36;
const NONCE_SIZE: usize = 12;
const TAG_SIZE: usize = 16;
pub const PAYLOAD_SIZE_MAX: usize = DATAGRAM_SIZE_MAX - HEADER_SIZE - TAG_SIZE;

/// What a datagram's payload holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// [`Sample`](crate::Sample)s from a sensor node to a replica node.
    Frames = 1,
    /// [`Message`](crate::Message)s between replica nodes.
    Messages = 2,
    /// A [`SignedBatch`](crate::SignedBatch) of checkpoints between replica nodes.
    Checkpoints = 3,
    /// A [`SignedBatch`](crate::SignedBatch) of outputs from a replica node to an actuator node.
    Outputs = 4,
    /// [`Sample`](crate::Sample)s from an actuator node to a sensor node.
    Feedback = 5,
    /// As [`Self::Outputs`], for early votes. An actuator node may ignore them.
    EarlyOutputs = 6,
    /// From a simulated actuator node, as [`Self::Feedback`]. From a simulated sensor node, the current period.
    Simulated = 7,
    /// A [`ClockMessage`](crate::ClockMessage) to or from a replica node.
    Clock = 8,
    /// [`Sample`](crate::Sample)s: from a replica, the frames of a loop's last step; from a sensor node, requests for them.
    Receipts = 9,
}

impl Kind {
    pub fn has_votes(self) -> bool {
        matches!(self, Self::Outputs | Self::EarlyOutputs)
    }

    pub fn decode(value: u8) -> Result<Self, DecodeError> {
        let kinds = [
            Self::Frames,
            Self::Messages,
            Self::Checkpoints,
            Self::Outputs,
            Self::Feedback,
            Self::EarlyOutputs,
            Self::Simulated,
            Self::Clock,
            Self::Receipts,
        ];
        let kind = kinds.into_iter().find(|&kind| kind as u8 == value);
        kind.ok_or(DecodeError::InvalidField { name: "kind", value: value.into() })
    }
}

/// Hashes of the settings that replicas must share. They refuse each other's datagrams if one differs. A device
/// node's links carry [`Self::create_for_device`] instead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Fingerprint {
    pub controller: u32,
    pub timing: u16,
    pub placement: u16,
}

impl Fingerprint {
    /// Holds the sender's [timeline id](crate::ClockMessage::timeline_id) as `controller`, and then `interface_hash`.
    #[inline]
    pub fn create_for_device(timeline_id: u32, interface_hash: u32) -> Self {
        Self { controller: timeline_id, timing: interface_hash as u16, placement: (interface_hash >> 16) as u16 }
    }

    /// Messages and checkpoints hold their recipient's challenge, which a replica takes only from a peer with its fingerprint.
    #[inline]
    pub fn from_challenge(challenge: i64) -> Self {
        Self::create_for_device(challenge as u32, (challenge >> 32) as u32)
    }

    #[inline]
    pub fn get_challenge(self) -> i64 {
        i64::from(self.controller) | i64::from(self.get_interface_hash()) << 32
    }

    #[inline]
    pub fn get_interface_hash(self) -> u32 {
        u32::from(self.timing) | u32::from(self.placement) << 16
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Header {
    pub sender: NodeId,
    pub shard: ShardId,
    pub fingerprint: Fingerprint,
    /// When the input or timer that led to this datagram was handled or due, on the sender's shared clock. It serves
    /// only to measure hops. A clock message between replicas has the sender's challenge here.
    pub caused_at: Time,
    /// The sender is a device node whose periods are those of the timeline. Set only in datagrams to a replica node.
    pub is_shifted: bool,
}

/// Nonces that count up from a random 96-bit start, so that none repeats across threads or restarts.
pub struct NonceSequence(u128);

impl NonceSequence {
    pub fn new(random_start: u128) -> Self {
        Self(random_start)
    }

    fn take_nonce(&mut self) -> [u8; NONCE_SIZE] {
        self.0 = self.0.wrapping_add(1);
        *self.0.to_le_bytes().first_chunk().expect("u128 has 16 bytes")
    }
}

/// Datagrams for one destination, [`DATAGRAM_SIZE_MAX`] bytes apart, as UDP segmentation offload expects them.
pub struct DatagramBuffer {
    bytes: Box<[u8]>,
    /// Kind and payload size of each datagram.
    datagrams: Vec<(Kind, usize)>,
    overflow_count: u32,
}

impl DatagramBuffer {
    pub fn new(datagram_count_max: usize) -> Self {
        // A nonzero fill touches every page now instead of at first use.
        let bytes = vec![u8::MAX; datagram_count_max * DATAGRAM_SIZE_MAX].into();
        Self { bytes, datagrams: Vec::with_capacity(datagram_count_max), overflow_count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.datagrams.is_empty()
    }

    pub fn get_datagram_count(&self) -> usize {
        self.datagrams.len()
    }

    pub fn clear(&mut self) {
        self.datagrams.clear();
    }

    /// Returns and resets the number of messages that were dropped because the buffer was full.
    pub fn take_overflow_count(&mut self) -> u32 {
        std::mem::take(&mut self.overflow_count)
    }

    /// Appends `message` to the last datagram if it fits, otherwise to a new one.
    #[inline]
    pub fn push_message(&mut self, kind: Kind, message: &[u8]) {
        if let Some(bytes) = self.reserve_message(kind, message.len()) {
            bytes.copy_from_slice(message);
        }
    }

    /// As [`Self::push_message`], but returns the message's bytes to overwrite, or `None` if the buffer is full.
    #[inline]
    pub fn reserve_message(&mut self, kind: Kind, message_size: usize) -> Option<&mut [u8]> {
        let fits = |&(last_kind, size): &(Kind, usize)| last_kind == kind && size + message_size <= PAYLOAD_SIZE_MAX;
        if !self.datagrams.last().is_some_and(fits) {
            if self.datagrams.len() * DATAGRAM_SIZE_MAX == self.bytes.len() {
                self.overflow_count += 1;
                return None;
            }
            assert!(message_size <= PAYLOAD_SIZE_MAX, "message_size={message_size} exceeds one datagram");
            self.datagrams.push((kind, 0));
        }
        let offset = (self.datagrams.len() - 1) * DATAGRAM_SIZE_MAX + HEADER_SIZE;
        let (_, size) = self.datagrams.last_mut()?;
        *size += message_size;
        Some(&mut self.bytes[offset + *size - message_size..][..message_size])
    }

    pub fn push_datagram(&mut self, kind: Kind, payload: &[u8]) {
        let Some(datagram) = self.bytes.chunks_exact_mut(DATAGRAM_SIZE_MAX).nth(self.datagrams.len()) else {
            self.overflow_count += 1;
            return;
        };
        datagram[HEADER_SIZE..HEADER_SIZE + PAYLOAD_SIZE_MAX][..payload.len()].copy_from_slice(payload);
        self.datagrams.push((kind, payload.len()));
    }

    pub fn get_payloads(&self) -> impl Iterator<Item = (Kind, &[u8])> {
        let datagrams = self.bytes.chunks_exact(DATAGRAM_SIZE_MAX).zip(&self.datagrams);
        datagrams.map(|(datagram, &(kind, size))| (kind, &datagram[HEADER_SIZE..][..size]))
    }

    /// Writes headers and tags, and returns the datagrams, all but the last padded. Call again for each recipient.
    pub fn seal_datagrams(&mut self, header: &Header, key: &LinkKey, nonces: &mut NonceSequence) -> &[u8] {
        let mut total_size = 0;
        for (index, &(kind, size)) in self.datagrams.iter().enumerate() {
            // Padding must not disclose what the buffer held for another recipient.
            self.bytes[total_size..index * DATAGRAM_SIZE_MAX].fill(0);
            let datagram = &mut self.bytes[index * DATAGRAM_SIZE_MAX..];
            let nonce = nonces.take_nonce();
            datagram[..2].copy_from_slice(&[VERSION, kind as u8 | if header.is_shifted { SHIFTED_FLAG } else { 0 }]);
            datagram[2..4].copy_from_slice(&(size as u16).to_le_bytes());
            datagram[4..6].copy_from_slice(&header.sender.to_le_bytes());
            datagram[6..8].copy_from_slice(&header.shard.to_le_bytes());
            datagram[8..12].copy_from_slice(&header.fingerprint.controller.to_le_bytes());
            datagram[12..14].copy_from_slice(&header.fingerprint.timing.to_le_bytes());
            datagram[14..16].copy_from_slice(&header.fingerprint.placement.to_le_bytes());
            datagram[16..24].copy_from_slice(&header.caused_at.max(0).to_le_bytes());
            datagram[24..HEADER_SIZE].copy_from_slice(&nonce);
            let (covered, remainder) = datagram.split_at_mut(HEADER_SIZE + size);
            remainder[..TAG_SIZE].copy_from_slice(&key.compute_tag(nonce, covered));
            total_size = index * DATAGRAM_SIZE_MAX + HEADER_SIZE + size + TAG_SIZE;
        }
        &self.bytes[..total_size]
    }
}

/// Returns the low 32 bits of the nonce of a `datagram` that [`parse_datagram`] has accepted.
#[inline]
pub fn get_sequence_number(datagram: &[u8]) -> u32 {
    u32::from_le_bytes(*datagram[HEADER_SIZE - NONCE_SIZE..].first_chunk().expect("it has a header"))
}

/// Returns the nonce of a `datagram` that [`parse_datagram`] has accepted.
#[inline]
pub fn get_nonce(datagram: &[u8]) -> u128 {
    let bytes = datagram[..HEADER_SIZE].last_chunk().expect("it has a header");
    u128::from_le_bytes(*bytes) >> (u128::BITS as usize - 8 * NONCE_SIZE)
}

/// Splits a datagram without authenticating it.
#[inline]
pub fn parse_datagram(datagram: &[u8]) -> Result<(Header, Kind, &[u8]), DecodeError> {
    let reader = &mut Reader::new(datagram);
    let version = reader.read_u8()?;
    DecodeError::check_field(version == VERSION, "version", version)?;
    let kind_byte = reader.read_u8()?;
    let (kind, payload_size) = (Kind::decode(kind_byte & !SHIFTED_FLAG)?, usize::from(reader.read_u16()?));
    DecodeError::check_field(payload_size <= PAYLOAD_SIZE_MAX, "payload_size", payload_size)?;
    let header = Header {
        sender: reader.read_u16()?,
        shard: reader.read_u16()?,
        fingerprint: Fingerprint {
            controller: reader.read_u32()?,
            timing: reader.read_u16()?,
            placement: reader.read_u16()?,
        },
        caused_at: reader.read_number("caused_at")?,
        is_shifted: kind_byte & SHIFTED_FLAG != 0,
    };
    reader.read_bytes(NONCE_SIZE)?;
    Ok((header, kind, reader.read_bytes(payload_size)?))
}

/// Splits a datagram and checks its tag.
#[inline]
pub fn open_datagram<'a>(datagram: &'a [u8], key: &LinkKey) -> Result<(Header, Kind, &'a [u8]), DecodeError> {
    let (header, kind, payload) = parse_datagram(datagram)?;
    let (covered, remainder) = datagram.split_at(HEADER_SIZE + payload.len());
    let nonce = *covered[..HEADER_SIZE].last_chunk().expect("the header ends with the nonce");
    let tag = Reader::new(remainder).read_bytes(TAG_SIZE)?;
    verify_slices_are_equal(tag, &key.compute_tag(nonce, covered)).map_err(|_| DecodeError::InvalidTag)?;
    Ok((header, kind, payload))
}
