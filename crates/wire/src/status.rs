//! What a replica reports about a slot at the start of a recovery ballot.

use crate::{Ballot, DecodeError, Digest, Reader, SOURCE_COUNT_MAX, Value};
use arrayvec::ArrayVec;

const FIELD_COUNT: usize = 1 + SOURCE_COUNT_MAX;
/// A correct replica prepares only what one of 3 correct replicas observed, or the fallback.
const CONTENT_COUNT_MAX: usize = 4;
const ENTRY_COUNT_MAX: usize = FIELD_COUNT * CONTENT_COUNT_MAX;
pub const STATUS_SIZE_MAX: usize = 2 + 8 + 2 * Value::ENCODED_SIZE_MAX + ENTRY_COUNT_MAX * (1 + Digest::SIZE + 8);

type Commit = (Ballot, Value);

/// One part of a [`Value`], with its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Field {
    /// 0 for the period, otherwise 1 plus the source.
    pub index: u8,
    /// The frame's digest, or the period padded with zeros.
    pub content: Digest,
}

impl Field {
    fn split_value(value: &Value) -> [Self; FIELD_COUNT] {
        let mut period = Digest::ABSENT;
        period.0[..8].copy_from_slice(&value.period.to_le_bytes());
        std::array::from_fn(|index| Self {
            index: index as u8,
            content: if index == 0 { period } else { value.frames[index - 1] },
        })
    }
}

/// The highest recovery ballot in which each content of each field was prepared.
///
/// Merges can produce exponentially many values, but only from a few contents per field, so this stays small.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct PreparedTable(ArrayVec<(Field, Ballot), ENTRY_COUNT_MAX>);

impl PreparedTable {
    /// Returns false, and changes nothing, if the table would overflow.
    #[must_use]
    pub fn record_prepare(&mut self, ballot: Ballot, value: &Value) -> bool {
        let fields = Field::split_value(value);
        if self.0.is_empty() {
            self.0.extend(fields.map(|field| (field, ballot)));
            return true;
        }
        let new_count = fields.iter().filter(|field| self.find_ballot(field).is_none()).count();
        if new_count > self.0.remaining_capacity() {
            return false;
        }
        for field in fields {
            match self.0.iter_mut().find(|(stored, _)| *stored == field) {
                Some((_, highest)) => *highest = ballot.max(*highest),
                None => self.0.push((field, ballot)),
            }
        }
        true
    }

    pub fn find_ballot(&self, field: &Field) -> Option<Ballot> {
        self.0.iter().find(|(stored, _)| stored == field).map(|&(_, ballot)| ballot)
    }

    pub fn clear(&mut self) {
        self.0.clear();
    }
}

/// A replica's votes in one slot.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct History {
    /// The value prepared in ballot 0.
    pub observation: Value,
    pub commit: Option<Commit>,
    pub prepared: PreparedTable,
}

impl History {
    /// True if every field of `value` was prepared in `ballot` or later.
    pub fn supports_commit(&self, ballot: Ballot, value: &Value) -> bool {
        Field::split_value(value).iter().zip(Field::split_value(&self.observation)).all(|(field, observed)| {
            self.prepared.find_ballot(field).or((*field == observed).then_some(0)) >= Some(ballot)
        })
    }

    /// Appends the encoding that [`Status::parse`] accepts.
    pub fn encode(&self, output: &mut Vec<u8>) {
        output.push(1 + u8::from(self.commit.is_some()));
        self.observation.encode(output);
        if let Some((ballot, value)) = &self.commit {
            output.extend(ballot.to_le_bytes());
            value.encode(output);
        }
        output.push(self.prepared.0.len() as u8);
        for (field, ballot) in &self.prepared.0 {
            output.push(field.index);
            output.extend_from_slice(&field.content.0);
            output.extend(ballot.to_le_bytes());
        }
    }
}

/// Decodes a status, and passes each entry of its [`PreparedTable`] to `consume_entry`. Returns the observation and the
/// commit, or `None` for an unknown status. Inlined into a caller that only validates, it copies nothing.
#[inline(always)]
fn decode_status(
    bytes: &[u8],
    mut consume_entry: impl FnMut(Field, Ballot),
) -> Result<Option<(Value, Option<Commit>)>, DecodeError> {
    let reader = &mut Reader::new(bytes);
    let form = reader.read_index("status_form", 3)?;
    if form == 0 {
        return reader.check_end().map(|()| None);
    }
    let observation = Value::decode(reader)?;
    let commit = if form == 2 { Some((reader.read_number("ballot")?, Value::decode(reader)?)) } else { None };
    for _ in 0..reader.read_index("prepared_count", ENTRY_COUNT_MAX + 1)? {
        let index = reader.read_index("field", FIELD_COUNT)? as u8;
        consume_entry(Field { index, content: Digest(reader.read_array()?) }, reader.read_number("ballot")?);
    }
    reader.check_end().map(|()| Some((observation, commit)))
}

/// An encoded [`History`], or "unknown" after a restart. Replicas store, relay and compare it as bytes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Status<'a>(&'a [u8]);

impl<'a> Status<'a> {
    pub const UNKNOWN: Self = Self(&[0]);

    pub fn parse(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        decode_status(bytes, |_, _| {}).map(|_| Self(bytes))
    }

    /// Wraps bytes that came from [`Self::as_bytes`] or [`History::encode`].
    pub fn from_trusted_bytes(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    /// Overwrites `history`, which is too large to return cheaply. Returns false for an unknown status.
    pub fn decode_into(self, history: &mut History) -> bool {
        history.prepared.clear();
        let result = decode_status(self.0, |field, ballot| history.prepared.0.push((field, ballot)));
        result.ok().flatten().map(|votes| (history.observation, history.commit) = votes).is_some()
    }

    pub fn decode_history(self) -> Option<History> {
        let mut history = History::default();
        self.decode_into(&mut history).then_some(history)
    }
}

impl std::fmt::Debug for Status<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.decode_history().fmt(formatter)
    }
}
