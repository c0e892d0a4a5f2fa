//! Reduces the replicas' responses to the rows that 2 of them have.

use crate::query::{SamplesRequest, SamplesResponse};
use crate::series::{STAMP_WIDTH, Series};
use anyhow::{Result, ensure};
use quorumloop_wire::WEAK_QUORUM_SIZE;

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

/// `claims` are from different replicas. If two pairs contradict each other, neither counts.
pub fn merge_series(column_count: usize, claims: &[&Series]) -> Series {
    let mut rows = Vec::from_iter(claims.iter().flat_map(|series| series.list_rows()));
    rows.sort();
    let agreed = rows.chunk_by(|left, right| left == right).filter(|copies| copies.len() >= WEAK_QUORUM_SIZE);
    let agreed = Vec::from_iter(agreed.map(|copies| copies[0]));
    let variants = agreed.chunk_by(|left, right| left[..STAMP_WIDTH] == right[..STAMP_WIDTH]);
    Series::from_rows(column_count, variants.filter(|variants| variants.len() == 1).map(|variants| variants[0]))
}

/// Returns the first later slot in which 2 replicas may have samples.
pub fn find_next_slot<'a>(responses: impl Iterator<Item = &'a SamplesResponse>) -> i64 {
    let mut slots = Vec::from_iter(responses.map(|response| response.next_slot));
    slots.sort_unstable();
    slots.get(WEAK_QUORUM_SIZE - 1).copied().unwrap_or(i64::MAX)
}
