//! Reduces the replicas' responses to the rows that 2 of them have.

use crate::query::{SamplesRequest, SamplesResponse};
use crate::series::{ABSENT_CELL, STAMP_WIDTH, Series, Stamp};
use anyhow::{Result, ensure};
use quorumloop_wire::{Time, WEAK_QUORUM_SIZE};

/// A change of a loop's UTC offset can put further rows into a slot.
const ROW_COUNT_TOLERANCE: usize = 4;

/// Returns a sorted series without repetitions for each requested loop, whatever the replica has sent.
pub fn decode_response(request: &SamplesRequest, response: &SamplesResponse) -> Result<Vec<Series>> {
    let (count, expected_count) = (response.series.len(), request.loops.len());
    ensure!(count == expected_count, "the response has {count} series, expected {expected_count}");
    let row_count_max = request.slots.clone().count() * SamplesRequest::get_slot_row_count_max(request.rate_hz);
    let decode_series = |bytes: &[u8]| {
        let mut series = Series::decode_bytes(bytes, request.column_names.len(), ROW_COUNT_TOLERANCE * row_count_max)?;
        series.sort_rows();
        Ok(series)
    };
    response.series.iter().map(|series| decode_series(&series.0)).collect()
}

pub struct MergedSeries {
    pub series: Series,
    /// Of the rows with a cell that only one replica has.
    pub unconfirmed_times: Vec<Time>,
}

/// `claims` are from different replicas. Each cell has its own vote, since replicas reload their columns at different times.
/// If two pairs contradict each other, neither counts.
pub fn merge_series(column_count: usize, claims: &[&Series]) -> MergedSeries {
    let list_rows = |index: usize| claims[index].list_rows().map(move |row| (row, index));
    let mut rows = Vec::from_iter((0..claims.len()).flat_map(list_rows));
    rows.sort();
    let (mut words, mut unconfirmed_times, mut cells) = (Vec::new(), Vec::new(), Vec::new());
    for copies in rows.chunk_by(|left, right| left.0[..STAMP_WIDTH] == right.0[..STAMP_WIDTH]) {
        let (first_row, start) = (copies[0].0, words.len());
        words.extend(first_row);
        if copies.len() >= WEAK_QUORUM_SIZE && copies.iter().all(|copy| copy.0 == first_row) {
            continue;
        }
        let (mut has_agreement, mut has_contradiction, mut has_unconfirmed_cell) = (false, false, false);
        for column in STAMP_WIDTH..first_row.len() {
            cells.clear();
            cells.extend(copies.iter().map(|&(row, index)| (row[column], index)));
            cells.sort_unstable();
            cells.dedup();
            let votes = cells.chunk_by(|left, right| left.0 == right.0).filter(|votes| votes.len() >= WEAK_QUORUM_SIZE);
            has_agreement |= votes.clone().next().is_some();
            let mut values = votes.map(|votes| votes[0].0).filter(|&value| value != ABSENT_CELL);
            words[start + column] = values.next().unwrap_or(ABSENT_CELL);
            has_contradiction |= values.next().is_some();
            has_unconfirmed_cell |= words[start + column] == ABSENT_CELL && cells[0].0 != ABSENT_CELL;
        }
        if has_contradiction || !has_agreement {
            words.truncate(start);
        }
        if has_unconfirmed_cell {
            unconfirmed_times.push(Stamp::read_from(first_row).time);
        }
    }
    let series = Series::from_rows(column_count, words.chunks_exact(STAMP_WIDTH + column_count));
    MergedSeries { series, unconfirmed_times }
}

/// Returns the first later slot in which 2 replicas may have samples.
pub fn find_next_slot<'a>(responses: impl Iterator<Item = &'a SamplesResponse>) -> i64 {
    let mut slots = Vec::from_iter(responses.map(|response| response.next_slot));
    slots.sort_unstable();
    slots.get(WEAK_QUORUM_SIZE - 1).copied().unwrap_or(i64::MAX)
}
