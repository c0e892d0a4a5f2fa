//! What a replica reports about a slot at the start of a recovery ballot.

use crate::codec::write_sized_bytes;
use crate::{Ballot, DecodeError, Digest, Period, Reader, SOURCE_COUNT_MAX, Value, ValueView};
use arrayvec::ArrayVec;

const FIELD_COUNT: usize = 1 + SOURCE_COUNT_MAX;
/// A correct replica prepares only what one of 3 correct replicas observed, or the fallback.
const CONTENT_COUNT_MAX: usize = 4;
const ENTRY_COUNT_MAX: usize = FIELD_COUNT * CONTENT_COUNT_MAX;
/// Enough for [`CONTENT_COUNT_MAX`] contents of each field, of which one is observed and one of each frame is absent.
/// Two statuses fit in one `RELAY`.
pub const STATUS_SIZE_MAX: usize = 676;
/// An entry's first byte is its field plus one of these. Only an explicit content follows the ballot.
const EXPLICIT_FORM: u8 = 0;
const OBSERVED_FORM: u8 = 8;
const ABSENT_FORM: u8 = 16;
/// A status starts with one of these, and then has the observation. It has no commit, an explicit one, or that of the observation
/// in ballot 0.
const UNCOMMITTED_FORM: u8 = 1;
const COMMIT_FORM: u8 = 2;
const COMMITTED_FORM: u8 = 5;
/// The size of a status with an explicit commit and no entry.
const COMMIT_SIZE_MAX: usize = 1 + 2 * Value::ENCODED_SIZE_MAX + size_of::<Ballot>();

type Commit = (Ballot, Value);
/// Room for a status that has only an observation.
pub type ExpansionBuffer = [u8; 1 + Value::ENCODED_SIZE_MAX];

/// One part of a [`Value`], with its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Field {
    /// 0 for the period, otherwise 1 plus the source.
    pub index: u8,
    /// The frame's digest, or the period padded with zeros.
    pub content: Digest,
}

impl Field {
    fn get_content_size(index: u8) -> usize {
        if index == 0 { size_of::<Period>() } else { Digest::SIZE }
    }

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
    pub const EMPTY: Self = Self(ArrayVec::new_const());

    /// Omits contents for which there is no room. A status then supports fewer commits, which is safe.
    pub fn record_prepare(&mut self, ballot: Ballot, value: &Value) {
        for field in Field::split_value(value) {
            match self.0.iter_mut().find(|(stored, _)| *stored == field) {
                Some((_, highest)) => *highest = ballot.max(*highest),
                None => _ = self.0.try_push((field, ballot)),
            }
        }
    }

    pub fn find_ballot(&self, field: &Field) -> Option<Ballot> {
        self.0.iter().find(|(stored, _)| stored == field).map(|&(_, ballot)| ballot)
    }

    /// True if every field of `value` was prepared in `ballot` or later. `observation` was prepared in ballot 0.
    pub fn supports_commit(&self, observation: &Value, ballot: Ballot, value: &Value) -> bool {
        Field::split_value(value)
            .iter()
            .zip(Field::split_value(observation))
            .all(|(field, observed)| self.find_ballot(field).or((*field == observed).then_some(0)) >= Some(ballot))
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
        self.prepared.supports_commit(&self.observation, ballot, value)
    }

    /// Appends the bytes of a [`Status`]. Entries of `prepared` that exceed [`STATUS_SIZE_MAX`] are omitted.
    #[inline]
    pub fn encode(&self, output: &mut Vec<u8>) {
        let end_max = output.len() + STATUS_SIZE_MAX;
        let form = match &self.commit {
            None => UNCOMMITTED_FORM,
            Some((0, value)) if *value == self.observation => COMMITTED_FORM,
            Some(_) => COMMIT_FORM,
        };
        output.push(form);
        self.observation.encode(output);
        if let (Some((ballot, value)), COMMIT_FORM) = (&self.commit, form) {
            output.extend(ballot.to_le_bytes());
            value.encode(output);
        }
        for (field, ballot) in &self.prepared.0 {
            let (form, content) = match field.content {
                Digest::ABSENT => (ABSENT_FORM, &[][..]),
                _ if Field::split_value(&self.observation).contains(field) => (OBSERVED_FORM, &[][..]),
                _ => (EXPLICIT_FORM, &field.content.0[..Field::get_content_size(field.index)]),
            };
            if output.len() + 1 + size_of::<Ballot>() + content.len() <= end_max {
                output.push(field.index + form);
                output.extend(ballot.to_le_bytes());
                output.extend_from_slice(content);
            }
        }
    }

    /// Overwrites `self`, which is too large to return cheaply.
    #[inline]
    fn decode_in_place(&mut self, reader: &mut Reader) -> Result<(), DecodeError> {
        let form = reader.read_u8()?;
        self.observation = Value::decode(reader)?;
        self.commit = match form {
            UNCOMMITTED_FORM => None,
            COMMITTED_FORM => Some((0, self.observation)),
            COMMIT_FORM => Some((reader.read_number("ballot")?, Value::decode(reader)?)),
            _ => return Err(DecodeError::InvalidField { name: "status_form", value: form.into() }),
        };
        self.prepared.0.clear();
        while !reader.is_empty() {
            let (tag, ballot) = (reader.read_u8()?, reader.read_number("ballot")?);
            let index = tag % OBSERVED_FORM;
            DecodeError::check_field(usize::from(index) < FIELD_COUNT && !self.prepared.0.is_full(), "field", tag)?;
            let (mut content, size) = (Digest::ABSENT, Field::get_content_size(index));
            match tag - index {
                EXPLICIT_FORM => content.0[..size].copy_from_slice(reader.read_bytes(size)?),
                OBSERVED_FORM => content = Field::split_value(&self.observation)[usize::from(index)].content,
                _ => {}
            }
            self.prepared.0.push((Field { index, content }, ballot));
        }
        Ok(())
    }
}

/// An encoded [`History`]. Replicas store, relay and compare it as bytes. If they are no valid encoding, the status is
/// *unknown*, which supports and rules out nothing.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Status<'a>(&'a [u8]);

impl<'a> Status<'a> {
    pub const UNKNOWN: Self = Self(&[0]);

    /// Returns a *reference*, which stands for the history of a replica that has observed what the recipient of the `STATUS` or
    /// `RELAY` has, and has cast no other vote or, with `has_commit`, only its commit in ballot 0. It decodes as unknown.
    #[inline]
    pub const fn create_reference(has_commit: bool) -> Self {
        Self(if has_commit { &[4] } else { &[3] })
    }

    /// Returns `has_commit` if this is a reference.
    #[inline]
    pub fn find_reference(self) -> Option<bool> {
        if let [form @ (3 | 4)] = self.0 { Some(*form == 4) } else { None }
    }

    /// Returns the status that this one stands for if it is a reference to `observation`, and otherwise itself.
    #[inline]
    pub fn expand_reference<'b>(
        self,
        observation: impl FnOnce() -> &'b Value,
        buffer: &'b mut ExpansionBuffer,
    ) -> Status<'b>
    where
        'a: 'b,
    {
        let Some(has_commit) = self.find_reference() else { return self };
        Status::from_observation(observation(), has_commit, buffer)
    }

    /// Returns the status of a replica that has cast no vote but `observation` and, with `has_commit`, its commit in ballot 0.
    #[inline(always)]
    pub fn from_observation(observation: &Value, has_commit: bool, buffer: &'a mut ExpansionBuffer) -> Self {
        let size = 1 + observation.encode_into(&mut buffer[1..]);
        buffer[0] = if has_commit { COMMITTED_FORM } else { UNCOMMITTED_FORM };
        Self(&buffer[..size])
    }

    /// Returns the observation, unless this is a reference or its start is malformed. Also returns `has_commit` if the status is
    /// one of [`Self::from_observation`].
    #[inline(always)]
    pub fn decode_observation(self) -> Option<(ValueView<'a>, Option<bool>)> {
        let [form @ (UNCOMMITTED_FORM | COMMIT_FORM | COMMITTED_FORM), ref bytes @ ..] = *self.0 else { return None };
        let reader = &mut Reader::new(bytes);
        let observation = ValueView::decode(reader).ok()?;
        Some((observation, (reader.is_empty() && form != COMMIT_FORM).then_some(form == COMMITTED_FORM)))
    }

    /// Returns the status, or [`Self::UNKNOWN`] if it is larger than that of a correct replica which has prepared in at most
    /// `ballot_count` recovery ballots. Each of those adds at most one entry per field.
    #[inline]
    pub fn limit_size(self, ballot_count: i64) -> Self {
        let entry_count = FIELD_COUNT * ballot_count.clamp(0, CONTENT_COUNT_MAX as i64) as usize;
        if self.0.len() <= COMMIT_SIZE_MAX + entry_count * (1 + size_of::<Ballot>() + Digest::SIZE) {
            self
        } else {
            Self::UNKNOWN
        }
    }

    /// `bytes` must have 1 to [`STATUS_SIZE_MAX`] bytes.
    #[inline]
    pub fn from_bytes(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    #[inline(always)]
    pub(crate) fn encode(status: Option<Self>, output: &mut Vec<u8>) {
        write_sized_bytes(status.map_or(&[], Self::as_bytes), output);
    }

    #[inline(always)]
    pub(crate) fn decode(reader: &mut Reader<'a>) -> Result<Option<Self>, DecodeError> {
        let bytes = reader.read_sized_bytes()?;
        DecodeError::check_field(bytes.len() <= STATUS_SIZE_MAX, "status_size", bytes.len())?;
        Ok((!bytes.is_empty()).then_some(Self(bytes)))
    }

    /// Decodes the row of a `STATUS`.
    #[inline(always)]
    pub(crate) fn decode_own(reader: &mut Reader<'a>) -> Result<Self, DecodeError> {
        Ok(Self::decode(reader)?.unwrap_or(Self::UNKNOWN))
    }

    /// Decodes the row of a `RELAY`.
    #[inline(always)]
    pub(crate) fn decode_pair(reader: &mut Reader<'a>) -> Result<[Option<Self>; 2], DecodeError> {
        Ok([Self::decode(reader)?, Self::decode(reader)?])
    }

    /// Returns false for an unknown status. `history` is then partly overwritten.
    #[inline]
    pub fn decode_into(self, history: &mut History) -> bool {
        history.decode_in_place(&mut Reader::new(self.0)).is_ok()
    }

    pub fn decode_history(self) -> Option<History> {
        let mut history = History::default();
        self.decode_into(&mut history).then_some(history)
    }
}

impl std::fmt::Debug for Status<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self.find_reference() {
            Some(has_commit) => write!(formatter, "Reference {{ has_commit: {has_commit} }}"),
            None => self.decode_history().fmt(formatter),
        }
    }
}
