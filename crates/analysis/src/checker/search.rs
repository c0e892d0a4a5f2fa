//! Finds a slot or a period in a sorted queue.

use std::collections::VecDeque;

/// A binary search for keys that are mostly consecutive and mostly near the end.
#[inline(always)]
pub fn search_sequence<T>(items: &VecDeque<T>, key: i64, get_key: impl Fn(&T) -> i64) -> Result<usize, usize> {
    match items.back().map_or(-1, |last| get_key(last) - key) {
        ..0 => Err(items.len()),
        0 => Ok(items.len() - 1),
        distance => search_earlier_items(items, key, distance as usize, get_key),
    }
}

#[inline(never)]
fn search_earlier_items<T>(
    items: &VecDeque<T>,
    key: i64,
    distance: usize,
    get_key: impl Fn(&T) -> i64,
) -> Result<usize, usize> {
    let index = items.len().checked_sub(distance + 1).filter(|&index| get_key(&items[index]) == key);
    index.map_or_else(|| items.binary_search_by_key(&key, get_key), Ok)
}
