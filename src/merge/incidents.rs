//! Divides a part into the incidents that the flight recorders have saved.

use super::part::Part;
use super::source::Source;
use quorumloop_operations::recording::IncidentFile;
use std::collections::BTreeMap;
use std::path::PathBuf;

type Segments = BTreeMap<usize, Vec<PathBuf>>;

/// Returns the segments whose incident file, or lack of one, `is_selected`. The operator's request can save older seconds
/// after newer ones, so they are sorted by time.
fn select_segments(
    segments: &Segments,
    files: &BTreeMap<PathBuf, IncidentFile>,
    is_selected: impl Fn(Option<&IncidentFile>) -> bool,
) -> Segments {
    let select = |(&index, paths): (&usize, &Vec<PathBuf>)| {
        let mut paths: Vec<_> = paths.iter().filter(|&path| is_selected(files.get(path))).cloned().collect();
        paths.sort_by_key(|path| files.get(path).map(|file| file.interval_s.start));
        (!paths.is_empty()).then_some((index, paths))
    };
    segments.iter().filter_map(select).collect()
}

/// Joins incidents that overlap or touch.
fn join_incidents<'a>(files: impl Iterator<Item = &'a IncidentFile>) -> Vec<IncidentFile> {
    let mut files: Vec<_> = files.cloned().collect();
    files.sort_by_key(|file| file.interval_s.start);
    files.dedup_by(|later, joined| {
        let is_joined = later.interval_s.start <= joined.interval_s.end;
        if is_joined {
            joined.interval_s.end = joined.interval_s.end.max(later.interval_s.end);
            joined.join_cause(later);
        }
        is_joined
    });
    files
}

/// Returns one part for the continuous recordings of `part`, and one for each interval that an actuator node has saved.
/// If there is neither, `part` is returned as it is.
pub fn split_incidents(
    part: Part,
    files: &BTreeMap<PathBuf, IncidentFile>,
    actuator_segments: &[&PathBuf],
) -> Vec<Part> {
    let paths = || part.segments.values().chain(part.device_segments.values()).flatten();
    let actuator_files = paths().filter(|path| actuator_segments.contains(path)).filter_map(|path| files.get(path));
    let create_part = |incident: Option<IncidentFile>| {
        let is_selected = |file: Option<&IncidentFile>| match (file, &incident) {
            (Some(file), Some(incident)) => file.overlaps_incident(incident),
            (file, incident) => file.is_none() && incident.is_none(),
        };
        let [segments, device_segments] =
            [&part.segments, &part.device_segments].map(|segments| select_segments(segments, files, is_selected));
        let find_first_time = |paths: &Vec<PathBuf>| Some(Source::new(paths.clone()).peek_entry()?.time);
        let start_time = match &incident {
            Some(incident) => part.start_time.max(incident.interval_s.start.saturating_mul(1_000_000_000)),
            None => segments.values().filter_map(find_first_time).min().unwrap_or(part.start_time),
        };
        (!segments.is_empty()).then(|| Part { segments, device_segments, start_time, incident, ..part.clone() })
    };
    let incidents = join_incidents(actuator_files).into_iter().map(Some);
    let parts: Vec<_> = [None].into_iter().chain(incidents).filter_map(create_part).collect();
    if parts.is_empty() { vec![part] } else { parts }
}
