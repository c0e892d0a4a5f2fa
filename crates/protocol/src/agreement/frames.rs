//! The readings that a replica holds, in columns of one row per loop. A vote names frames by digest, and any row that
//! has those digests supplies them.

use crate::frame_layout::SourceSet;
use crate::{FrameLayout, LoopSet, SHARD_SIZE_MAX, STORED_FRAME_PERIODS, allocate_bytes};
use quorumloop_wire::{Digest, Input, Period, REPLICA_COUNT, SOURCE_COUNT_MAX, Value};
use std::ops::Range;

/// By period: the first frame received from each source.
const LOCAL_COLUMNS: Range<usize> = 0..STORED_FRAME_PERIODS;
/// The observation of each of a loop's two slots.
const OBSERVED_COLUMNS: Range<usize> = LOCAL_COLUMNS.end..LOCAL_COLUMNS.end + 2;
/// The other frames that the replica has prepared in the open slot. Each is from the observation of a correct peer.
const PREPARED_COLUMNS: Range<usize> = OBSERVED_COLUMNS.end..OBSERVED_COLUMNS.end + REPLICA_COUNT - 1;
/// The last readings that each peer sent for the open slot. They are hashed only if a value needs them.
const RECEIVED_COLUMNS: Range<usize> = PREPARED_COLUMNS.end..PREPARED_COLUMNS.end + REPLICA_COUNT - 1;

#[derive(Clone)]
pub struct FrameStore {
    pub layout: FrameLayout,
    loop_count: usize,
    /// By row: the period and the digests of its frames.
    values: Box<[Value]>,
    bytes: Box<[u8]>,
    /// By loop and received column: the frames whose digest has not been computed.
    unhashed_sources: Box<[[SourceSet; REPLICA_COUNT - 1]]>,
    /// By local column: a period, and the loops that have a frame of every sensor in it.
    complete_loops: [(Period, LoopSet); STORED_FRAME_PERIODS],
    /// The loops whose prepared or received rows are in use.
    disputed_loops: LoopSet,
}

fn get_local_column(period: Period) -> usize {
    period as usize % STORED_FRAME_PERIODS
}

fn get_observed_column(slot: usize) -> usize {
    OBSERVED_COLUMNS.start + slot / SHARD_SIZE_MAX
}

#[inline(always)]
fn get_present_sources(value: &Value) -> impl Iterator<Item = usize> {
    (0..SOURCE_COUNT_MAX).filter(|&source| !value.frames[source].is_absent())
}

impl FrameStore {
    pub fn new(layout: FrameLayout, loop_count: usize) -> Self {
        let row_count = RECEIVED_COLUMNS.end * loop_count;
        Self {
            layout,
            loop_count,
            values: vec![Value::default(); row_count].into(),
            bytes: allocate_bytes(row_count * layout.get_total_size()),
            unhashed_sources: vec![[0; _]; loop_count].into(),
            complete_loops: Default::default(),
            disputed_loops: LoopSet::EMPTY,
        }
    }

    #[inline(always)]
    fn get_row(&self, column: usize, index: usize) -> usize {
        column * self.loop_count + index
    }

    #[inline(always)]
    fn get_byte_range(&self, row: usize, source: usize) -> Range<usize> {
        let (row_offset, range) = (row * self.layout.get_total_size(), self.layout.get_range(source));
        row_offset + range.start..row_offset + range.end
    }

    /// `period` must be recent or the next one, and `readings` must fit the layout.
    #[inline]
    pub fn store_local_frame(&mut self, index: usize, period: Period, source: usize, readings: &[u8]) {
        let (column, row) = (get_local_column(period), self.get_row(get_local_column(period), index));
        let (range, value) = (self.get_byte_range(row, source), &mut self.values[row]);
        if value.period != period {
            *value = Value::create_empty(period);
        }
        if value.frames[source].is_absent() && !readings.is_empty() {
            value.frames[source] = Digest::compute_for_frame(period, source, readings);
            self.bytes[range].copy_from_slice(readings);
        }
        if self.complete_loops[column].0 != period {
            self.complete_loops[column] = (period, LoopSet::EMPTY);
        }
        if !value.frames[..self.layout.sensor_count].iter().rev().any(Digest::is_absent) {
            self.complete_loops[column].1.add_member(index);
        }
    }

    /// Returns the loops that have a frame of every sensor in `period`.
    #[inline]
    pub fn get_complete_loops(&self, period: Period) -> LoopSet {
        let (stored_period, loops) = &self.complete_loops[get_local_column(period)];
        loops.keep_if(*stored_period == period)
    }

    #[inline]
    pub fn get_local_value(&self, index: usize, period: Period) -> Value {
        let value = &self.values[self.get_row(get_local_column(period), index)];
        if value.period == period { *value } else { Value::create_empty(period) }
    }

    #[inline]
    pub fn is_local_value(&self, index: usize, value: &Value) -> bool {
        self.get_local_value(index, value.period) == *value
    }

    pub fn get_local_values(&self, index: usize) -> [Value; STORED_FRAME_PERIODS] {
        std::array::from_fn(|column| self.values[self.get_row(column, index)])
    }

    /// Replaces the readings of the peer that is `peer_offset` (1 to 3) after this replica. `input` must fit the layout.
    #[inline]
    pub fn store_received_input(&mut self, index: usize, peer_offset: usize, input: &Input) {
        let (row, size) = (self.get_row(RECEIVED_COLUMNS.start + peer_offset - 1, index), self.layout.get_total_size());
        self.unhashed_sources[index][peer_offset - 1] =
            self.layout.write_row(&input.frames, &mut self.bytes[row * size..][..size]);
        self.values[row] = Value::create_empty(input.period);
        self.disputed_loops.add_member(index);
    }

    /// Returns the value of the readings that [`Self::store_received_input`] has stored.
    pub fn compute_received_value(&mut self, index: usize, peer_offset: usize) -> Value {
        let column = RECEIVED_COLUMNS.start + peer_offset - 1;
        (0..SOURCE_COUNT_MAX).for_each(|source| _ = self.hash_received_frame(column, index, source));
        self.values[self.get_row(column, index)]
    }

    fn hash_received_frame(&mut self, column: usize, index: usize, source: usize) -> Digest {
        let row = self.get_row(column, index);
        let (range, value) = (self.get_byte_range(row, source), &mut self.values[row]);
        let unhashed_sources = &mut self.unhashed_sources[index][column - RECEIVED_COLUMNS.start];
        if *unhashed_sources >> source & 1 == 1 {
            *unhashed_sources ^= 1 << source;
            value.frames[source] = Digest::compute_for_frame(value.period, source, &self.bytes[range]);
        }
        value.frames[source]
    }

    /// Frees the prepared and the received rows of `loops`, whose open slots have changed.
    pub fn clear_disputes(&mut self, loops: LoopSet) {
        for index in loops & self.disputed_loops {
            for column in PREPARED_COLUMNS.chain(RECEIVED_COLUMNS) {
                self.values[column * self.loop_count + index].period = Period::MIN;
            }
        }
        self.disputed_loops -= loops;
    }

    /// A faulty peer can pair a period with the digest of another period's frame, and no row has that value.
    #[inline(always)]
    fn has_frame(&self, row: usize, value: &Value, source: usize) -> bool {
        self.values[row].period == value.period && self.values[row].frames[source] == value.frames[source]
    }

    #[inline(always)]
    fn find_row(&self, index: usize, value: &Value, source: usize) -> Option<usize> {
        let local_row = self.get_row(get_local_column(value.period), index);
        if self.has_frame(local_row, value, source) {
            return Some(local_row);
        }
        let end = if self.disputed_loops.contains(index) { RECEIVED_COLUMNS.end } else { OBSERVED_COLUMNS.end };
        let mut rows = (OBSERVED_COLUMNS.start..end).map(|column| self.get_row(column, index));
        rows.find(|&row| self.has_frame(row, value, source))
    }

    /// As [`Self::find_row`], but hashes the received frames that could match.
    #[inline(always)]
    fn search_row(&mut self, index: usize, value: &Value, source: usize) -> Option<usize> {
        self.find_row(index, value, source).or_else(|| {
            let column = RECEIVED_COLUMNS.into_iter().find(|&column| {
                self.disputed_loops.contains(index)
                    && self.values[self.get_row(column, index)].period == value.period
                    && self.hash_received_frame(column, index, source) == value.frames[source]
            })?;
            Some(self.get_row(column, index))
        })
    }

    /// True if every frame of `value` is here.
    #[inline]
    pub fn has_readings(&mut self, index: usize, value: &Value) -> bool {
        get_present_sources(value).all(|source| self.search_row(index, value, source).is_some())
    }

    /// Returns the frames of `value` that are here, and whether those are all. [`Self::has_readings`] may find more.
    #[inline]
    pub fn get_input(&self, index: usize, value: &Value) -> (Input<'_>, bool) {
        let (mut input, mut is_complete) = (Input { period: value.period, ..Input::default() }, true);
        for source in get_present_sources(value) {
            match self.find_row(index, value, source) {
                Some(row) => input.frames[source] = &self.bytes[self.get_byte_range(row, source)],
                None => is_complete = false,
            }
        }
        (input, is_complete)
    }

    #[inline(always)]
    fn copy_frame(&mut self, from_row: usize, to_row: usize, source: usize) {
        let (range, destination) = (self.get_byte_range(from_row, source), self.get_byte_range(to_row, source));
        self.bytes.copy_within(range, destination.start);
    }

    /// Keeps the readings of `value`, which must be here, for as long as `slot` is stored.
    #[inline]
    pub fn keep_observed_frames(&mut self, slot: usize, value: &Value) {
        let index = slot % SHARD_SIZE_MAX;
        let observed_row = self.get_row(get_observed_column(slot), index);
        for source in get_present_sources(value) {
            let row = self.find_row(index, value, source).expect("a replica observes only readings that it holds");
            self.copy_frame(row, observed_row, source);
        }
        self.values[observed_row] = *value;
    }

    /// Keeps the readings of `value` until the open `slot` is decided. Returns false if one is missing or has no room.
    pub fn keep_prepared_frames(&mut self, slot: usize, value: &Value) -> bool {
        let index = slot % SHARD_SIZE_MAX;
        let observed_row = self.get_row(get_observed_column(slot), index);
        let prepared_rows = [0, 1, 2].map(|offset| self.get_row(PREPARED_COLUMNS.start + offset, index));
        get_present_sources(value).all(|source| {
            if [observed_row].iter().chain(&prepared_rows).any(|&row| self.has_frame(row, value, source)) {
                return true;
            }
            let has_room = |stored: &Value| {
                stored.period <= 0 || stored.period == value.period && stored.frames[source].is_absent()
            };
            let free_row = prepared_rows.into_iter().find(|&row| has_room(&self.values[row]));
            let Some((row, free_row)) = self.search_row(index, value, source).zip(free_row) else { return false };
            if self.values[free_row].period != value.period {
                self.values[free_row] = Value::create_empty(value.period);
            }
            self.copy_frame(row, free_row, source);
            self.values[free_row].frames[source] = value.frames[source];
            self.disputed_loops.add_member(index);
            true
        })
    }
}
