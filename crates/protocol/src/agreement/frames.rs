//! The readings that a replica holds, in columns of one row per loop. A vote names frames by digest, and any row that
//! has those digests supplies them. A frame is hashed only once a vote asks for it, which none does in a loop in lockstep.

use crate::frame_layout::{Row, SourceSet};
use crate::{FRAME_PERIODS, FrameLayout, LoopSet, Rejection, SHARD_SIZE_MAX, STORED_FRAME_PERIODS, allocate_bytes};
use quorumloop_wire::{Digest, Input, Period, REPLICA_COUNT, SOURCE_COUNT_MAX, Value, ValueDigest};
use std::cell::Cell;
use std::ops::Range;

/// By period: the first frame received from each source.
const LOCAL_COLUMNS: Range<usize> = 0..STORED_FRAME_PERIODS;
/// The observation of each of a loop's two slots.
const OBSERVED_COLUMNS: Range<usize> = LOCAL_COLUMNS.end..LOCAL_COLUMNS.end + 2;
/// The other frames that the replica has prepared in the open slot. Each is from the observation of a correct peer.
const PREPARED_COLUMNS: Range<usize> = OBSERVED_COLUMNS.end..OBSERVED_COLUMNS.end + REPLICA_COUNT - 1;
/// The last readings that each peer sent for the open slot.
const RECEIVED_COLUMNS: Range<usize> = PREPARED_COLUMNS.end..PREPARED_COLUMNS.end + REPLICA_COUNT - 1;

#[derive(Clone, Default)]
struct RowHeader {
    period: Period,
    sources: SourceSet,
    /// The frames whose digests are in [`FrameStore::digests`].
    hashed_sources: Cell<SourceSet>,
}

impl RowHeader {
    fn new(period: Period, sources: SourceSet) -> Self {
        Self { period, sources, hashed_sources: Cell::new(0) }
    }

    #[inline(always)]
    fn get_sources(&self, period: Period) -> SourceSet {
        if self.period == period { self.sources } else { 0 }
    }
}

#[derive(educe::Educe)]
#[educe(Clone)]
pub struct FrameStore {
    pub layout: FrameLayout,
    loop_count: usize,
    /// By row, as are `digests` and `bytes`.
    headers: Box<[RowHeader]>,
    digests: Box<[[Cell<Digest>; SOURCE_COUNT_MAX]]>,
    bytes: Box<[u8]>,
    /// By local column: a period, and the loops that have a frame of every sensor in it.
    complete_loops: [(Period, LoopSet); STORED_FRAME_PERIODS],
    /// The loops whose prepared or received rows are in use.
    disputed_loops: LoopSet,
}

/// Takes the frames that the sources have sent for one loop and period.
pub struct LocalRow<'a> {
    layout: &'a FrameLayout,
    index: usize,
    sources: &'a mut SourceSet,
    bytes: &'a mut [u8],
    complete_loops: &'a mut LoopSet,
}

impl LocalRow<'_> {
    /// Only the first frame of a source counts.
    #[inline(always)]
    pub fn store_frame(&mut self, source: usize, readings: &[u8]) -> Result<(), Rejection> {
        self.layout.check_frame(source, readings)?;
        if *self.sources >> source & 1 == 0 && !readings.is_empty() {
            *self.sources |= 1 << source;
            self.bytes[self.layout.get_range(source)].copy_from_slice(readings);
        }
        if self.layout.get_sensors() & !*self.sources == 0 {
            self.complete_loops.add_member(self.index);
        }
        Ok(())
    }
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
            headers: vec![RowHeader::default(); row_count].into(),
            digests: vec![Default::default(); row_count].into(),
            bytes: allocate_bytes(row_count * layout.get_total_size()),
            complete_loops: Default::default(),
            disputed_loops: LoopSet::EMPTY,
        }
    }

    #[inline(always)]
    fn get_row_index(&self, column: usize, index: usize) -> usize {
        column * self.loop_count + index
    }

    #[inline(always)]
    fn get_byte_range(&self, row_index: usize, source: usize) -> Range<usize> {
        let (row_offset, range) = (row_index * self.layout.get_total_size(), self.layout.get_range(source));
        row_offset + range.start..row_offset + range.end
    }

    #[inline(always)]
    fn get_row(&self, row_index: usize, period: Period, sources: SourceSet) -> Row<'_> {
        let size = self.layout.get_total_size();
        Row { period, sources, bytes: &self.bytes[row_index * size..][..size] }
    }

    /// `period` must be recent or the next one.
    #[inline(always)]
    pub fn open_local_row(&mut self, index: usize, period: Period) -> LocalRow<'_> {
        let (column, size) = (get_local_column(period), self.layout.get_total_size());
        let row_index = self.get_row_index(column, index);
        let (header, (complete_period, complete_loops)) =
            (&mut self.headers[row_index], &mut self.complete_loops[column]);
        if header.period != period {
            *header = RowHeader::new(period, 0);
        }
        if *complete_period != period {
            (*complete_period, *complete_loops) = (period, LoopSet::EMPTY);
        }
        let (sources, bytes) = (&mut header.sources, &mut self.bytes[row_index * size..][..size]);
        LocalRow { layout: &self.layout, index, sources, bytes, complete_loops }
    }

    /// Returns the loops that have a frame of every sensor in `period`.
    #[inline]
    pub fn get_complete_loops(&self, period: Period) -> LoopSet {
        let (stored_period, loops) = &self.complete_loops[get_local_column(period)];
        loops.keep_if(*stored_period == period)
    }

    /// Returns the readings of the local value of `period`.
    #[inline(always)]
    pub(crate) fn get_local_row(&self, index: usize, period: Period) -> Row<'_> {
        let row_index = self.get_row_index(get_local_column(period), index);
        self.get_row(row_index, period, self.headers[row_index].get_sources(period))
    }

    /// Returns the row of [`Self::keep_observed_frames`] or [`Self::keep_local_frames`].
    #[inline]
    pub(crate) fn get_observed_row(&self, slot: usize) -> Row<'_> {
        let row_index = self.get_row_index(get_observed_column(slot), slot % SHARD_SIZE_MAX);
        self.get_row(row_index, self.headers[row_index].period, self.headers[row_index].sources)
    }

    /// The row must have a frame of `source`.
    #[inline]
    fn get_digest(&self, row_index: usize, source: usize) -> Digest {
        let (RowHeader { period, hashed_sources, .. }, digest) =
            (&self.headers[row_index], &self.digests[row_index][source]);
        if hashed_sources.get() >> source & 1 == 0 {
            hashed_sources.set(hashed_sources.get() | 1 << source);
            digest.set(Digest::compute_for_frame(*period, source, &self.bytes[self.get_byte_range(row_index, source)]));
        }
        digest.get()
    }

    /// Hashes the local frames of `period` in `loops` together, which is faster than one by one when a vote asks for them.
    pub fn hash_local_frames(&self, loops: LoopSet, period: Period, buffer: &mut [Digest]) {
        self.hash_frames(get_local_column(period), loops, period, buffer);
    }

    /// As [`Self::hash_local_frames`] for the readings that the peers have sent. A row that repeats an earlier one is never searched.
    pub fn hash_received_frames(&self, loops: LoopSet, buffer: &mut [Digest]) {
        let get_readings = |column, index| {
            let row_index = self.get_row_index(column, index);
            let RowHeader { period, sources, .. } = self.headers[row_index];
            (period, sources, self.layout.get_used_bytes(self.get_row(row_index, period, sources)))
        };
        for column in RECEIVED_COLUMNS {
            let mut pending = (loops & self.disputed_loops).select_members(|index| {
                let header = &self.headers[self.get_row_index(column, index)];
                let is_repeated = |earlier| get_readings(earlier, index) == get_readings(column, index);
                header.sources & !header.hashed_sources.get() != 0 && !(RECEIVED_COLUMNS.start..column).any(is_repeated)
            });
            // A faulty peer could give each row another period.
            for _ in 0..FRAME_PERIODS {
                let Some(first_index) = pending.into_iter().next() else { break };
                let (period, ..) = get_readings(column, first_index);
                let batch = pending.select_members(|index| get_readings(column, index).0 == period);
                self.hash_frames(column, batch, period, buffer);
                pending -= batch;
            }
        }
    }

    fn hash_frames(&self, column: usize, loops: LoopSet, period: Period, buffer: &mut [Digest]) {
        let get_row_index = |index| self.get_row_index(column, index);
        for source in 0..SOURCE_COUNT_MAX {
            let unhashed = loops.select_members(|index| {
                let header = &self.headers[get_row_index(index)];
                (header.get_sources(period) & !header.hashed_sources.get()) >> source & 1 == 1
            });
            let frames =
                unhashed.into_iter().map(|index| &self.bytes[self.get_byte_range(get_row_index(index), source)]);
            Digest::compute_for_frames(period, source, frames, buffer);
            for (row_index, &digest) in unhashed.into_iter().map(get_row_index).zip(&*buffer) {
                self.digests[row_index][source].set(digest);
                self.headers[row_index].hashed_sources.update(|sources| sources | 1 << source);
            }
        }
    }

    /// Returns the value of those of `sources` that the row has for `period`.
    fn compute_value(&self, row_index: usize, period: Period, sources: SourceSet) -> Value {
        let sources = sources & self.headers[row_index].get_sources(period);
        let get_digest = |source: usize| {
            if sources >> source & 1 == 1 { self.get_digest(row_index, source) } else { Digest::ABSENT }
        };
        Value { period, frames: std::array::from_fn(get_digest) }
    }

    /// Returns the local value of `period`, without the frames that are not among `sources`.
    pub fn compute_local_value(&self, index: usize, period: Period, sources: SourceSet) -> Value {
        self.compute_value(self.get_row_index(get_local_column(period), index), period, sources)
    }

    /// Returns the value of [`Self::get_observed_row`].
    pub fn compute_observed_value(&self, slot: usize) -> Value {
        let row_index = self.get_row_index(get_observed_column(slot), slot % SHARD_SIZE_MAX);
        self.compute_value(row_index, self.headers[row_index].period, SourceSet::MAX)
    }

    #[inline]
    pub fn is_local_value(&self, index: usize, value: &Value) -> bool {
        self.compute_local_value(index, value.period, SourceSet::MAX) == *value
    }

    /// Replaces the readings of the peer that is `peer_offset` (1 to 3) after this replica. `input` must fit the layout.
    #[inline]
    pub fn store_received_input(&mut self, index: usize, peer_offset: usize, input: &Input) {
        let row_index = self.get_row_index(RECEIVED_COLUMNS.start + peer_offset - 1, index);
        let size = self.layout.get_total_size();
        let sources = self.layout.write_row(&input.frames, &mut self.bytes[row_index * size..][..size]);
        self.headers[row_index] = RowHeader::new(input.period, sources);
        self.disputed_loops.add_member(index);
    }

    /// Returns the value of the readings that [`Self::store_received_input`] has stored.
    pub fn compute_received_value(&self, index: usize, peer_offset: usize) -> Value {
        let row_index = self.get_row_index(RECEIVED_COLUMNS.start + peer_offset - 1, index);
        self.compute_value(row_index, self.headers[row_index].period, SourceSet::MAX)
    }

    /// Keeps the readings of [`Self::store_received_input`] for as long as `slot` is stored. Returns false unless they have `digest`.
    pub fn keep_received_frames(&mut self, slot: usize, peer_offset: usize, digest: &ValueDigest) -> bool {
        let [received_row, observed_row] = [RECEIVED_COLUMNS.start + peer_offset - 1, get_observed_column(slot)]
            .map(|column| self.get_row_index(column, slot % SHARD_SIZE_MAX));
        let (RowHeader { period, sources, .. }, size) =
            (self.headers[received_row].clone(), self.layout.get_total_size());
        let has_digest = self.layout.read_row(self.get_row(received_row, period, sources)).compute_digest() == *digest;
        if has_digest {
            self.bytes.copy_within(received_row * size..(received_row + 1) * size, observed_row * size);
            self.headers[observed_row] = RowHeader::new(period, sources);
        }
        has_digest
    }

    /// Frees the prepared and the received rows of `loops`, whose open slots have changed.
    pub fn clear_disputes(&mut self, loops: LoopSet) {
        for index in loops & self.disputed_loops {
            for column in PREPARED_COLUMNS.chain(RECEIVED_COLUMNS) {
                self.headers[column * self.loop_count + index].sources = 0;
            }
        }
        self.disputed_loops -= loops;
    }

    /// A faulty peer can pair a period with the digest of another period's frame, and no row has that value.
    #[inline(always)]
    fn has_frame(&self, row_index: usize, value: &Value, source: usize) -> bool {
        self.headers[row_index].get_sources(value.period) >> source & 1 == 1
            && self.get_digest(row_index, source) == value.frames[source]
    }

    #[inline(always)]
    fn find_row_index(&self, index: usize, value: &Value, source: usize) -> Option<usize> {
        let end = if self.disputed_loops.contains(index) { RECEIVED_COLUMNS.end } else { OBSERVED_COLUMNS.end };
        let columns = [get_local_column(value.period)].into_iter().chain(OBSERVED_COLUMNS.start..end);
        columns.map(|column| self.get_row_index(column, index)).find(|&row| self.has_frame(row, value, source))
    }

    /// True if every frame of `value` is here.
    #[inline]
    pub fn has_readings(&self, index: usize, value: &Value) -> bool {
        get_present_sources(value).all(|source| self.find_row_index(index, value, source).is_some())
    }

    /// Returns the frames of `value` that are here, and whether those are all.
    #[inline]
    pub fn get_input(&self, index: usize, value: &Value) -> (Input<'_>, bool) {
        let (mut input, mut is_complete) = (Input { period: value.period, ..Input::default() }, true);
        for source in get_present_sources(value) {
            match self.find_row_index(index, value, source) {
                Some(row_index) => input.frames[source] = &self.bytes[self.get_byte_range(row_index, source)],
                None => is_complete = false,
            }
        }
        (input, is_complete)
    }

    /// Copies a frame with its digest, and leaves the header of `to_row` to the caller.
    #[inline(always)]
    fn copy_frame(&mut self, from_row: usize, to_row: usize, source: usize) {
        let (range, destination) = (self.get_byte_range(from_row, source), self.get_byte_range(to_row, source));
        self.bytes.copy_within(range, destination.start);
        self.digests[to_row][source].set(self.digests[from_row][source].get());
    }

    /// Keeps the readings of `value`, which must be here, for as long as `slot` is stored.
    #[inline]
    pub fn keep_observed_frames(&mut self, slot: usize, value: &Value) {
        let (index, mut sources) = (slot % SHARD_SIZE_MAX, 0);
        let observed_row = self.get_row_index(get_observed_column(slot), index);
        for source in get_present_sources(value) {
            let row_index = self.find_row_index(index, value, source).expect("the readings are here");
            self.copy_frame(row_index, observed_row, source);
            sources |= 1 << source;
        }
        self.headers[observed_row] = RowHeader { period: value.period, sources, hashed_sources: Cell::new(sources) };
    }

    /// Keeps the local frames of `period` and `sources`, which must be here, for as long as `slot` is stored.
    pub fn keep_local_frames(&mut self, slot: usize, period: Period, sources: SourceSet) {
        let [local_row, observed_row] = [get_local_column(period), get_observed_column(slot)]
            .map(|column| self.get_row_index(column, slot % SHARD_SIZE_MAX));
        let stored_sources = self.headers[local_row].get_sources(period);
        assert!(sources & !stored_sources == 0, "sources={sources:#b}, stored_sources={stored_sources:#b}");
        (0..SOURCE_COUNT_MAX)
            .filter(|source| sources >> source & 1 == 1)
            .for_each(|source| self.copy_frame(local_row, observed_row, source));
        let hashed_sources = Cell::new(self.headers[local_row].hashed_sources.get() & sources);
        self.headers[observed_row] = RowHeader { period, sources, hashed_sources };
    }

    /// Keeps the readings of `value` until the open `slot` is decided. Returns false if one is missing or has no room.
    /// `observation` is that of the slot, whose readings are kept in any case.
    pub fn keep_prepared_frames(&mut self, slot: usize, value: &Value, observation: &Value) -> bool {
        let index = slot % SHARD_SIZE_MAX;
        let prepared_rows = [0, 1, 2].map(|offset| self.get_row_index(PREPARED_COLUMNS.start + offset, index));
        get_present_sources(value).all(|source| {
            let is_observed = (observation.period, observation.frames[source]) == (value.period, value.frames[source]);
            if is_observed || prepared_rows.iter().any(|&row_index| self.has_frame(row_index, value, source)) {
                return true;
            }
            let has_room = |header: &RowHeader| {
                header.sources == 0 || header.period == value.period && header.sources >> source & 1 == 0
            };
            let free_row = prepared_rows.into_iter().find(|&row_index| has_room(&self.headers[row_index]));
            let Some((row_index, free_row)) = self.find_row_index(index, value, source).zip(free_row) else {
                return false;
            };
            self.copy_frame(row_index, free_row, source);
            let sources = self.headers[free_row].sources | 1 << source;
            self.headers[free_row] = RowHeader { period: value.period, sources, hashed_sources: Cell::new(sources) };
            self.disputed_loops.add_member(index);
            true
        })
    }
}
