//! Decides which segments give way to new records, when the budget or the disk is full.

use super::{IncidentFile, Severity};
use quorumloop_node::read_system_clock;
use std::cmp::Ordering;
use std::path::PathBuf;

pub const DAY_S: i64 = 86_400;
/// From this age on, any incident can replace a segment. Otherwise old trips would fill the budget for good.
const PROTECTION_DURATION_S: i64 = 30 * DAY_S;

pub struct StoredSegment {
    pub path: PathBuf,
    pub size: u64,
    /// Otherwise its age is unknown.
    pub has_confirmed_time: bool,
    /// `None` for a continuous recording.
    pub incident: Option<IncidentFile>,
}

/// Returns `None` if `stored` must not be deleted for `new`, and otherwise its rank; the lowest is deleted first.
///
/// Equally severe incidents replace each other only after a day. That keeps the start of a series, and limits what a node
/// writes in a day to one budget per severity.
fn rank_segment(
    stored: Option<&IncidentFile>,
    new: Option<&IncidentFile>,
    now_s: Option<i64>,
) -> Option<Option<Severity>> {
    let Some((stored, new)) = stored.zip(new) else { return Some(None) };
    // A segment of unknown age, or from the future, counts as new.
    let age_s = now_s.map_or(0, |now_s| now_s.saturating_sub(stored.trigger_s));
    let is_replaced = match stored.severity.cmp(&new.severity) {
        _ if stored.overlaps_incident(new) => false,
        _ if age_s >= PROTECTION_DURATION_S => return Some(None),
        Ordering::Less => true,
        Ordering::Equal => age_s >= DAY_S || new.severity == Severity::Request,
        Ordering::Greater => false,
    };
    is_replaced.then_some(Some(stored.severity))
}

/// Returns those of `segments`, which are oldest first, whose deletion frees `size` bytes for `incident`. Returns `None`
/// if all that it may replace are too small together, so that nothing is deleted in vain.
pub fn select_replaced_segments<'a>(
    segments: &'a [StoredSegment],
    incident: Option<&IncidentFile>,
    mut size: u64,
    now_s: Option<i64>,
) -> Option<Vec<&'a StoredSegment>> {
    let add_rank = |segment: &'a StoredSegment| {
        // An incident from a release without a timeline in its file must also be old by the wall clock.
        let is_on_timeline = segment.incident.as_ref().is_none_or(IncidentFile::is_on_timeline);
        let now_s_max = if is_on_timeline { i64::MAX } else { read_system_clock().now / 1_000_000_000 };
        let now_s = now_s.filter(|_| segment.has_confirmed_time).map(|now_s| now_s.min(now_s_max));
        Some((rank_segment(segment.incident.as_ref(), incident, now_s)?, segment))
    };
    let mut candidates: Vec<_> = segments.iter().filter_map(add_rank).collect();
    candidates.sort_by_key(|&(rank, _)| rank);
    let (mut candidates, mut selection) = (candidates.into_iter(), Vec::new());
    while size > 0 {
        let (_, segment) = candidates.next()?;
        size = size.saturating_sub(segment.size);
        selection.push(segment);
    }
    Some(selection)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Trigger;

    #[test]
    fn a_trip_of_release_0_3_0_does_not_age_by_a_timeline_that_is_ahead_of_the_wall_clock() {
        let wall_s = read_system_clock().now / 1_000_000_000;
        let now_s = wall_s + 40 * DAY_S;
        let minor = IncidentFile::new(
            Trigger { severity: Severity::Minor, cause: String::new(), time_s: now_s },
            now_s..now_s + 1,
        );
        for (version, age_s, expected) in [(2, 60, false), (2, 31 * DAY_S, true), (3, 60, true)] {
            let trigger_s = wall_s - age_s;
            let file = serde_json::json!({
                "version": version, "severity": "trip", "cause": "", "trigger_s": trigger_s, "interval_s": trigger_s..trigger_s + 1
            });
            let incident = Some(serde_json::from_value(file).unwrap());
            let segments = [StoredSegment { path: PathBuf::new(), size: 100, has_confirmed_time: true, incident }];
            let is_replaced = select_replaced_segments(&segments, Some(&minor), 100, Some(now_s)).is_some();
            assert_eq!(is_replaced, expected, "version={version}, age_s={age_s}");
        }
    }

    #[test]
    fn nothing_is_selected_unless_it_frees_enough() {
        let create_file = |severity, time_s| {
            IncidentFile::new(Trigger { severity, cause: String::new(), time_s }, time_s..time_s + 1)
        };
        let segments =
            [(Severity::Trip, 1), (Severity::Major, 2), (Severity::Minor, 3)].map(|(severity, time_s)| StoredSegment {
                path: PathBuf::new(),
                size: 100,
                has_confirmed_time: true,
                incident: Some(create_file(severity, time_s)),
            });
        let select = |severity, size| {
            let selection = select_replaced_segments(&segments, Some(&create_file(severity, 9)), size, Some(9))?;
            Some(Vec::from_iter(selection.iter().map(|segment| segment.incident.as_ref().unwrap().trigger_s)))
        };
        assert_eq!([0, 100, 200].map(|size| select(Severity::Trip, size).unwrap()), [vec![], vec![3], vec![3, 2]]);
        assert_eq!(
            [select(Severity::Trip, 201), select(Severity::Major, 101), select(Severity::Minor, 1)],
            [None, None, None]
        );
    }
}
