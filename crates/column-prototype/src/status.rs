//! A replica's votes in one slot, and the value that a vector of them permits (V.1 and V.2).

use crate::settings::SOURCE_COUNT;
use crate::value::{ABSENT, FrameDigest, Value, Vote};
use quorumloop_wire::{Ballot, Period, QUORUM_SIZE, WEAK_QUORUM_SIZE};
use std::mem::offset_of;
use zerocopy::little_endian::I64;
use zerocopy::{FromBytes, Immutable, IntoBytes};

/// A correct replica prepares at most 4 contents of the period and of each frame.
const ENTRY_COUNT_MAX: usize = 4 * (1 + SOURCE_COUNT);
const NO_COMMIT: Ballot = -1;

/// The highest ballot in which one content of a field was prepared.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Entry {
    field: u8,
    content: FrameDigest,
    ballot: I64,
}

/// Its encoding is the prefix that is in use.
#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Status {
    observation: Value,
    /// 0 if there is only the observation, otherwise 1 plus the number of entries.
    length: u8,
    commit: Vote,
    entries: [Entry; ENTRY_COUNT_MAX],
}

fn split_fields(value: &Value) -> impl Iterator<Item = (u8, FrameDigest)> + use<> {
    let mut period = ABSENT;
    period[..8].copy_from_slice(value.period.as_bytes());
    (0..).zip([period].into_iter().chain(value.frames))
}

impl Status {
    /// Returns the size of the encoded status with which `bytes` starts.
    #[inline]
    pub fn find_size(bytes: &[u8]) -> Option<usize> {
        let size = match usize::from(*bytes.get(offset_of!(Self, length))?) {
            0 => offset_of!(Self, commit),
            length => offset_of!(Self, entries) + (length - 1) * size_of::<Entry>(),
        };
        (size <= size_of::<Self>().min(bytes.len())).then_some(size)
    }

    #[inline]
    pub fn get_encoding(&self) -> &[u8] {
        &self.as_bytes()[..Self::find_size(self.as_bytes()).expect("a stored status has a valid length")]
    }

    pub fn reset(&mut self, observation: &Value) {
        (self.observation, self.length) = (*observation, 0);
    }

    fn get_entries(&self) -> &[Entry] {
        &self.entries[..usize::from(self.length.saturating_sub(1))]
    }

    pub fn find_commit(&self) -> Option<&Vote> {
        (self.length > 0 && self.commit.ballot != NO_COMMIT).then_some(&self.commit)
    }

    pub fn record_commit(&mut self, vote: Vote) {
        (self.commit, self.length) = (vote, self.length.max(1));
    }

    pub fn record_prepare(&mut self, ballot: Ballot, value: &Value) {
        if self.length == 0 {
            (self.commit.ballot, self.length) = (NO_COMMIT.into(), 1);
        }
        for (field, content) in split_fields(value) {
            let entries = self.get_entries();
            let index = entries.iter().position(|entry| entry.field == field && entry.content == content);
            let index = index.unwrap_or(entries.len());
            self.entries[index] = Entry { field, content, ballot: ballot.into() };
            self.length = self.length.max(index as u8 + 2);
        }
    }

    fn supports_commit(&self, commit: &Vote) -> bool {
        split_fields(&commit.value).zip(split_fields(&self.observation)).all(|(field, observed)| {
            let entry = self.get_entries().iter().find(|entry| (entry.field, entry.content) == field);
            entry.map(|entry| entry.ballot.get()).or((field == observed).then_some(0)) >= Some(commit.ballot.get())
        })
    }
}

pub fn choose_value(vector: &[&Status], previous_period: Period) -> Option<Value> {
    if vector.iter().filter(|status| status.find_commit().is_none()).count() >= QUORUM_SIZE {
        return Some(merge_observations(vector, previous_period));
    }
    let is_safe = |commit: &&Vote| {
        let is_compatible = |other: &Vote| other.ballot < commit.ballot || other == *commit;
        vector.iter().filter(|status| status.find_commit().is_none_or(is_compatible)).count() >= QUORUM_SIZE
            && vector.iter().filter(|status| status.supports_commit(commit)).count() >= WEAK_QUORUM_SIZE
    };
    vector.iter().filter_map(|status| status.find_commit()).filter(is_safe).max().map(|commit| commit.value)
}

/// The highest period that 2 observations share, with the lowest digest per source that 2 of those share.
fn merge_observations(vector: &[&Status], previous_period: Period) -> Value {
    let mut merge: Option<Value> = None;
    for (index, Status { observation: first, .. }) in vector.iter().enumerate() {
        for Status { observation: second, .. } in &vector[..index] {
            if first.period != second.period || merge.as_ref().is_some_and(|merge| merge.period > first.period) {
                continue;
            }
            merge.take_if(|merge| merge.period < first.period);
            let merge = merge.get_or_insert_with(|| Value::create_empty(first.period.get()));
            for ((merged, first), second) in merge.frames.iter_mut().zip(&first.frames).zip(&second.frames) {
                if first == second && first != merged && *first != ABSENT && (*merged == ABSENT || first < merged) {
                    *merged = *first;
                }
            }
        }
    }
    merge.unwrap_or(Value::create_empty(previous_period + 1))
}
