//! The JSON objects of an export, and their encoding.

use quorumloop_wire::{Digest, LoopId, NodeId, Period, decode_floats};
use serde::{Serialize, Serializer};
use serde_json::ser::Formatter;
use serde_json::value::RawValue;
use std::io::{self, Write};

/// Bytes as hexadecimal digits.
pub struct Hex<T>(pub T);

impl<T: AsRef<[u8]>> Serialize for Hex<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(self.0.as_ref())
    }
}

/// Compact JSON with bytes as a hexadecimal string, which needs no scan for characters to escape.
struct HexFormatter;

impl Formatter for HexFormatter {
    fn write_byte_array<W: Write + ?Sized>(&mut self, writer: &mut W, bytes: &[u8]) -> io::Result<()> {
        let digits = &mut [0; 2 * u8::MAX as usize][..2 * bytes.len()];
        hex::encode_to_slice(bytes, digits).expect("there are two digits per byte");
        [b"\"", &*digits, b"\""].into_iter().try_for_each(|part| writer.write_all(part))
    }
}

/// Little-endian `f32`. A value that is not finite becomes `null`.
pub struct Floats<'a>(pub &'a [u8]);

impl Serialize for Floats<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(decode_floats(self.0))
    }
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
pub enum Line<'a> {
    Frame {
        r#loop: LoopId,
        period: Period,
        source: usize,
        replica: usize,
        digest: Hex<[u8; 8]>,
        readings: &'a RawValue,
    },
    Decision {
        r#loop: LoopId,
        replica: usize,
        epoch: i64,
        slot: i64,
        period: Period,
        frames: &'a [Option<Hex<[u8; 8]>>],
        #[serde(skip_serializing_if = "Option::is_none")]
        command: &'a Option<Hex<[u8; 8]>>,
        setpoints: Floats<'a>,
        state_digest: Hex<[u8; 8]>,
        time_us: i64,
    },
    Applied {
        r#loop: LoopId,
        period: Period,
        setpoints: Floats<'a>,
        time_us: i64,
        epoch: i64,
        absolute_period: Period,
        votes: Vec<SignedVote<'a>>,
    },
    Missed {
        r#loop: LoopId,
        period: Period,
        setpoints: Floats<'a>,
        time_us: i64,
    },
    Generation {
        node: String,
        generation: u32,
        time_us: i64,
    },
    Rejoined {
        r#loop: LoopId,
        replica: usize,
        checkpoint_period: Period,
        signers: Vec<usize>,
        time_us: i64,
    },
}

#[derive(Serialize)]
pub struct SignedVote<'a> {
    pub replica: usize,
    pub node_id: NodeId,
    pub public_key: Hex<&'a [u8]>,
    pub cluster_id: Hex<&'a [u8]>,
    /// Only in an early vote.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub slot: Option<i64>,
    /// Absent in recordings up to version 8.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub trips: Option<Hex<[u8; 8]>>,
    pub statement: Hex<&'a [u8]>,
    pub leaf_index: usize,
    pub leaf_count: u8,
    pub path: Vec<Hex<[u8; Digest::SIZE]>>,
    pub signature: Hex<&'a [u8]>,
}

impl Line<'_> {
    pub fn write_to(&self, output: &mut impl Write) -> io::Result<()> {
        self.serialize(&mut serde_json::Serializer::with_formatter(&mut *output, HexFormatter))?;
        output.write_all(b"\n")
    }
}
