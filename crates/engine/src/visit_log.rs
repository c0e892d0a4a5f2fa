//! A lock-free log that keeps two copies of a deterministic state machine identical, whichever thread stalls.
//!
//! A copy may append an entry only if it has applied all earlier ones, and applies it afterwards. So both copies apply the
//! same entries in the same order, and the entries that one lacks were all written by the other. Each copy therefore has its
//! own buffer, which starts again at offset 0 whenever the other has caught up. That keeps it in the cache.
//!
//! A copy never waits for the other. If the log is full, it *detaches* the other and goes on without the log. A detached copy
//! applies no further entry until it has been overwritten with the leading one.

use crossbeam_utils::CachePadded;
#[cfg(test)]
use loom::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
#[cfg(not(test))]
use std::sync::atomic::{AtomicU64, AtomicUsize};

const WORD_SIZE: usize = size_of::<u64>();
/// The value of a choice that no copy has made.
const UNCHOSEN: u64 = u64::MAX;

/// The fields of [`VisitLog::head`].
const LEADER_MASK: u64 = 1;
const DETACHED_FLAG: u64 = 2;
const COUNT_SHIFT: u32 = 2;

/// What one copy writes.
struct Buffer {
    words: Box<[AtomicU64]>,
    /// The start of each entry in `words`, by its number modulo the length.
    offsets: Box<[AtomicUsize]>,
    applied_count: CachePadded<AtomicU64>,
}

pub struct VisitLog {
    /// The number of entries, the index of the leading copy, and whether the other is detached. The number is then 0.
    head: CachePadded<AtomicU64>,
    buffers: [Buffer; 2],
}

/// One copy's position in the log.
#[derive(Default)]
pub struct LogCursor {
    pub copy_index: usize,
    pub applied_count: u64,
    /// The log's entry count after this copy's last entry, and the offset at which that entry ends.
    appended_count: u64,
    end_offset: usize,
}

impl LogCursor {
    pub fn new(copy_index: usize) -> Self {
        Self { copy_index, ..Self::default() }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum AppendError {
    /// The other copy has appended an entry that this one has not applied.
    Outdated,
    /// The other copy has gone on alone.
    Detached,
}

impl VisitLog {
    /// One copy can be `entry_count` entries or `size` bytes behind the other. Copy 1 starts detached.
    pub fn new(entry_count: usize, size: usize) -> Self {
        let create_buffer = |_| Buffer {
            words: (0..size / WORD_SIZE).map(|_| AtomicU64::new(0)).collect(),
            offsets: (0..entry_count).map(|_| AtomicUsize::new(0)).collect(),
            applied_count: AtomicU64::new(0).into(),
        };
        Self { head: AtomicU64::new(DETACHED_FLAG).into(), buffers: std::array::from_fn(create_buffer) }
    }

    /// Returns the index of the copy that appended the last entry, or that goes on alone.
    #[inline]
    pub fn get_leader_index(&self) -> usize {
        (self.head.load(Acquire) & LEADER_MASK) as usize
    }

    /// Returns the number of entries by which the other copy is behind the leading one, or `None` if it is detached.
    #[inline]
    pub fn find_lag(&self) -> Option<u64> {
        let head = self.head.load(Acquire);
        let applied_count = self.buffers[(!head & LEADER_MASK) as usize].applied_count.load(Relaxed);
        (head & DETACHED_FLAG == 0).then_some((head >> COUNT_SHIFT).saturating_sub(applied_count))
    }

    /// Excludes the copy of `cursor`. The other must have applied every entry, or be applying the last.
    pub fn detach_copy(&self, cursor: &LogCursor) {
        self.head.store(DETACHED_FLAG | (1 - cursor.copy_index as u64), Release);
    }

    /// Call after the detached copy, that of `cursor`, has been overwritten with that of `leader`.
    pub fn attach_copy(&self, cursor: &mut LogCursor, leader: &mut LogCursor) {
        cursor.applied_count = leader.applied_count;
        self.buffers.iter().for_each(|buffer| buffer.applied_count.store(leader.applied_count, Relaxed));
        self.head.store(leader.applied_count << COUNT_SHIFT | leader.copy_index as u64, Release);
    }

    /// Appends what `write` writes, with room for `choice_count` choices, unless the other copy is or becomes detached. In
    /// both cases the caller must apply the entry, and then call [`Self::finish_entry`].
    #[inline]
    pub fn append_entry(
        &self,
        cursor: &mut LogCursor,
        choice_count: usize,
        write: impl FnOnce(&mut EntryWriter),
    ) -> Result<Choices<'_>, AppendError> {
        let (head, number, copy_index) = (self.head.load(Acquire), cursor.applied_count, cursor.copy_index as u64);
        if head & DETACHED_FLAG != 0 {
            return if head & LEADER_MASK == copy_index { Ok(Choices::default()) } else { Err(AppendError::Detached) };
        }
        if head >> COUNT_SHIFT != number {
            return Err(AppendError::Outdated);
        }
        let (buffer, other) = (&self.buffers[cursor.copy_index], &self.buffers[1 - cursor.copy_index]);
        let other_count = other.applied_count.load(Acquire);
        let replace_head = |fields: u64| {
            self.head.compare_exchange(head, fields | copy_index, AcqRel, Acquire).map_err(|_| AppendError::Outdated)
        };
        let detach_other = || replace_head(DETACHED_FLAG).map(|_| Choices::default());
        if number.saturating_sub(other_count) >= buffer.offsets.len() as u64 {
            return detach_other();
        }
        let offset = if other_count >= cursor.appended_count { 0 } else { cursor.end_offset };
        let mut writer = EntryWriter(Some(&buffer.words[offset..]));
        writer.write_word(choice_count as u64);
        let cells = writer.take_words(choice_count);
        cells.iter().for_each(|cell| cell.store(UNCHOSEN, Relaxed));
        write(&mut writer);
        let Some(remaining_count) = writer.0.map(<[_]>::len) else { return detach_other() };
        buffer.offsets[number as usize % buffer.offsets.len()].store(offset, Relaxed);
        replace_head((number + 1) << COUNT_SHIFT)?;
        (cursor.appended_count, cursor.end_offset) = (number + 1, buffer.words.len() - remaining_count);
        Ok(Choices { cells: Some(cells), is_replay: false })
    }

    /// Returns the first entry that the copy has not applied. The caller must apply it, and then call [`Self::finish_entry`].
    #[inline]
    pub fn find_entry(&self, cursor: &LogCursor) -> Option<(Choices<'_>, EntryReader<'_>)> {
        (cursor.applied_count < self.head.load(Acquire) >> COUNT_SHIFT).then(|| {
            let Buffer { words, offsets, .. } = &self.buffers[1 - cursor.copy_index];
            let mut reader =
                EntryReader(&words[offsets[cursor.applied_count as usize % offsets.len()].load(Relaxed)..]);
            let choice_count = reader.read_size();
            (Choices { cells: Some(reader.take_words(choice_count)), is_replay: true }, reader)
        })
    }

    #[inline]
    pub fn finish_entry(&self, cursor: &mut LogCursor) {
        cursor.applied_count += 1;
        self.buffers[cursor.copy_index].applied_count.store(cursor.applied_count, Release);
    }
}

/// The values that an entry needs while it is applied, and that depend on time. The first copy to reach one sets it. The
/// default is for a state machine without a second copy.
#[derive(Default)]
pub struct Choices<'a> {
    cells: Option<&'a [AtomicU64]>,
    is_replay: bool,
}

impl Choices<'_> {
    /// False if no other copy applies the entry.
    #[inline]
    pub fn are_shared(&self) -> bool {
        self.cells.is_some()
    }

    /// Returns `proposal`, unless the other copy has made this choice.
    #[inline]
    pub fn choose_value(&mut self, proposal: u64) -> u64 {
        let Some(cells) = &mut self.cells else { return proposal };
        let cell = cells.split_off_first().expect("the entry has a cell for each choice");
        cell.compare_exchange(UNCHOSEN, proposal, Relaxed, Relaxed).err().unwrap_or(proposal)
    }

    /// Chooses whether work is left for later. A replay that has overtaken the entry's author proposes to do it.
    #[inline]
    pub fn choose_postponement(&mut self, proposal: bool) -> bool {
        self.choose_value((proposal && !self.is_replay).into()) != 0
    }
}

/// Holds `None` once the entry has exceeded the buffer.
pub struct EntryWriter<'a>(Option<&'a [AtomicU64]>);

impl<'a> EntryWriter<'a> {
    #[inline]
    fn take_words(&mut self, count: usize) -> &'a [AtomicU64] {
        let parts = self.0.and_then(|words| words.split_at_checked(count));
        self.0 = parts.map(|(_, remaining)| remaining);
        parts.map_or(&[], |(taken, _)| taken)
    }

    #[inline]
    pub fn write_word(&mut self, value: u64) {
        self.write_words([value]);
    }

    #[inline]
    pub fn write_words<const COUNT: usize>(&mut self, values: [u64; COUNT]) {
        self.take_words(COUNT).iter().zip(values).for_each(|(word, value)| word.store(value, Relaxed));
    }

    /// The reader must know the size.
    #[inline]
    pub fn write_bytes(&mut self, bytes: &[u8]) {
        let (chunks, remainder) = bytes.as_chunks();
        let words = self.take_words(chunks.len());
        words.iter().zip(chunks).for_each(|(word, chunk)| word.store(u64::from_le_bytes(*chunk), Relaxed));
        self.write_word(remainder.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)));
    }

    #[inline]
    pub fn write_vector(&mut self, bytes: &[u8]) {
        self.write_word(bytes.len() as u64);
        self.write_bytes(bytes);
    }
}

pub struct EntryReader<'a>(&'a [AtomicU64]);

impl<'a> EntryReader<'a> {
    #[inline]
    fn take_words(&mut self, count: usize) -> &'a [AtomicU64] {
        self.0.split_off(..count).expect("an entry is read as it was written")
    }

    #[inline]
    pub fn read_words<const COUNT: usize>(&mut self) -> [u64; COUNT] {
        let words = self.take_words(COUNT);
        std::array::from_fn(|index| words[index].load(Relaxed))
    }

    #[inline]
    pub fn read_size(&mut self) -> usize {
        self.read_words::<1>()[0] as usize
    }

    #[inline]
    pub fn read_bytes(&mut self, bytes: &mut [u8]) {
        let (chunks, remainder) = bytes.as_chunks_mut();
        let words = self.take_words(chunks.len());
        chunks.iter_mut().zip(words).for_each(|(chunk, word)| *chunk = word.load(Relaxed).to_le_bytes());
        let [last_word] = self.read_words();
        remainder.iter_mut().zip(last_word.to_le_bytes()).for_each(|(byte, value)| *byte = value);
    }

    #[inline]
    pub fn read_vector(&mut self, bytes: &mut Vec<u8>) {
        bytes.resize(self.read_size(), 0);
        self.read_bytes(bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use loom::sync::Arc;

    /// Each entry's value with its choice.
    type History = Vec<(u64, u64)>;

    fn replay_entries(log: &VisitLog, cursor: &mut LogCursor, history: &mut History) {
        while let Some((mut choices, mut reader)) = log.find_entry(cursor) {
            history.push((reader.read_size() as u64, choices.choose_value(cursor.copy_index as u64)));
            log.finish_entry(cursor);
        }
    }

    /// Tries once to append each of `values`. Returns those that were appended too.
    fn run_copy(log: &VisitLog, mut cursor: LogCursor, values: &[u64]) -> (LogCursor, History, Vec<u64>) {
        let (copy_index, mut history, mut appended) = (cursor.copy_index, History::new(), Vec::new());
        for &value in values {
            replay_entries(log, &mut cursor, &mut history);
            if let Ok(mut choices) = log.append_entry(&mut cursor, 1, |writer| writer.write_word(value)) {
                history.push((value, choices.choose_value(copy_index as u64)));
                appended.push(value);
                log.finish_entry(&mut cursor);
            }
        }
        (cursor, history, appended)
    }

    /// The capacities make the buffers start again, the offsets wrap around, and each of them fill up.
    #[test]
    fn both_copies_apply_the_same_entries_and_choices_in_every_interleaving() {
        for (entry_count, word_count) in [(2, 9), (3, 6), (5, 15)] {
            let mut model = loom::model::Builder::new();
            model.preemption_bound = Some(3);
            model.check(move || {
                let log = Arc::new(VisitLog::new(entry_count, word_count * WORD_SIZE));
                log.attach_copy(&mut LogCursor::new(1), &mut LogCursor::new(0));
                let other_log = log.clone();
                let thread = loom::thread::spawn(move || run_copy(&other_log, LogCursor::new(1), &[21, 22]));
                let mut copies = [run_copy(&log, LogCursor::new(0), &[11, 12, 13]), thread.join().unwrap()];
                copies.iter_mut().for_each(|(cursor, history, _)| replay_entries(&log, cursor, history));
                let appended = [&copies[0].2[..], &copies[1].2].concat();
                copies.rotate_left(log.get_leader_index());
                let [(mut leader, history, _), (mut other, other_history, _)] = copies;
                let mut values: Vec<_> = history.iter().map(|entry| entry.0).collect();
                values.sort_unstable();
                assert_eq!(values, appended);
                assert!(!values.is_empty());
                if log.find_lag().is_some() {
                    return assert_eq!(history, other_history);
                }
                assert!(entry_count < 5 && history.starts_with(&other_history), "{history:?} {other_history:?}");
                assert_eq!(log.append_entry(&mut other, 0, |_| {}).err(), Some(AppendError::Detached));

                log.attach_copy(&mut other, &mut leader);
                let (expected, mut history) = (run_copy(&log, other, &[31, 32]).1, History::new());
                replay_entries(&log, &mut leader, &mut history);
                assert_eq!((history.len(), history), (2, expected));
            });
        }
    }
}
