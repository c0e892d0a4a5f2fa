//! Decides what the replicas' responses prove. One member of each shard may lie, so only a shard's own members count, once each.

use quorumloop_wire::{NodeId, WEAK_QUORUM_SIZE};
use std::collections::BTreeMap;

/// Returns the last of each member's `reports`.
fn list_member_values<T>(member_ids: &[NodeId], reports: impl IntoIterator<Item = (NodeId, T)>) -> Vec<T> {
    let member_reports = reports.into_iter().filter(|(node_id, _)| member_ids.contains(node_id));
    BTreeMap::from_iter(member_reports).into_values().collect()
}

/// Returns the value that most of `member_ids` report, if at least 2 do. A correct replica has then reported it.
pub fn find_confirmed_value<T: PartialEq>(
    member_ids: &[NodeId],
    reports: impl IntoIterator<Item = (NodeId, T)>,
) -> Option<T> {
    let mut values = list_member_values(member_ids, reports);
    let counts = values.iter().map(|value| values.iter().filter(|other| *other == value).count());
    let (index, count) = counts.enumerate().max_by_key(|&(_, count)| count)?;
    (count >= WEAK_QUORUM_SIZE).then(|| values.swap_remove(index))
}

/// Returns the second greatest value that `member_ids` report. A correct replica has reported at least that, and with 3 reports
/// another has reported at most that.
pub fn find_confirmed_maximum<T: Ord>(
    member_ids: &[NodeId],
    reports: impl IntoIterator<Item = (NodeId, T)>,
) -> Option<T> {
    let mut values = list_member_values(member_ids, reports);
    values.sort_unstable();
    values.into_iter().nth_back(WEAK_QUORUM_SIZE - 1)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBER_IDS: &[NodeId] = &[1, 2, 3, 4];

    #[test]
    fn neither_a_repeated_report_nor_another_shard_confirms_a_value() {
        assert_eq!(find_confirmed_value(MEMBER_IDS, [(1, 'a'), (1, 'a'), (5, 'a'), (2, 'b')]), None);
        assert_eq!(find_confirmed_value(MEMBER_IDS, [(1, 'a'), (2, 'b'), (3, 'b')]), Some('b'));
        assert_eq!(find_confirmed_maximum(MEMBER_IDS, [(1, 99), (5, 99)]), None);
        assert_eq!(find_confirmed_maximum(MEMBER_IDS, [(1, 99), (2, 7), (3, 8), (5, 99)]), Some(8));
    }
}
