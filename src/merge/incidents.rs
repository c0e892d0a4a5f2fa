//! Divides a part into the incidents that the flight recorders have saved.

use super::part::Part;
use super::source::Source;
use quorumloop_recorder::{IncidentFile, Severity};
use quorumloop_wire::Time;
use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

/// The cause of a part names further trips until it has this length.
const CAUSES_LENGTH_MAX: usize = 1000;
/// The intervals that the nodes save for one trigger differ by at most this.
const INTERVAL_TOLERANCE_S: i64 = 2;
const GAP_MIN: Time = 600_000_000_000;
/// A part begins this many periods after its first record, and blocks of different shards are out of order by fewer.
const BACKWARD_MOVE_PERIODS_MIN: Time = 8;

type Segments = BTreeMap<usize, Vec<PathBuf>>;

/// A new timeline can reuse the seconds of the former one, so only the monotonic clock orders the segments of both. Returns
/// `None` unless `paths` are of one process, so that no boot has reset that clock.
fn sort_by_monotonic_time(paths: &[PathBuf]) -> Option<Vec<PathBuf>> {
    let (mut segments, mut first_boot_s) = (Vec::new(), None);
    for path in paths {
        let mut source = Source::new([path.clone()]);
        let is_creation = source.peek_entry()?.is_creation;
        // The first chunk of a process can precede its first block.
        while source.find_monotonic_time().is_none() && source.take_entry().is_some() {}
        let (monotonic, boot_s) = source.find_monotonic_time()?;
        if boot_s.abs_diff(*first_boot_s.get_or_insert(boot_s)) > 1 {
            return None;
        }
        segments.push((monotonic, is_creation, path.clone()));
    }
    segments.sort_by_key(|&(monotonic, ..)| monotonic);
    let has_restart = segments.iter().skip(1).any(|&(_, is_creation, _)| is_creation);
    (!has_restart).then(|| segments.into_iter().map(|(.., path)| path).collect())
}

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
        if paths.len() > 1 && files.contains_key(&paths[0]) {
            paths = sort_by_monotonic_time(&paths).unwrap_or(paths);
        }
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
            let other = if later.trigger_s < joined.trigger_s { joined.clone() } else { later.clone() };
            joined.join_cause(later);
            if other.severity == Severity::Trip
                && !joined.cause.contains(&other.cause)
                && joined.cause.len() < CAUSES_LENGTH_MAX
            {
                joined.cause += &format!("; {}", other.cause);
            }
        }
        is_joined
    });
    files
}

/// Divides a continuous recording wherever no node has recorded for [`GAP_MIN`] before a start.
fn split_at_gaps(mut part: Part) -> Vec<Part> {
    let first_entries: BTreeMap<_, _> = (part.segments.values().flatten())
        .filter_map(|path| Some((path.clone(), Source::new([path.clone()]).take_entry()?)))
        .collect();
    let starts_before = |path: &PathBuf, time| first_entries.get(path).is_none_or(|first| first.time < time);
    let start_times: BTreeSet<_> =
        first_entries.values().filter(|first| first.is_creation).map(|first| first.time).collect();
    let mut parts = Vec::new();
    for time in start_times {
        let has_recent_entry = |path: &PathBuf| {
            let mut source = Source::new([path.clone()]);
            std::iter::from_fn(|| source.take_entry()).any(|entry| entry.time > time - GAP_MIN)
        };
        let mut previous =
            part.segments.values().filter_map(|paths| paths.iter().rfind(|path| starts_before(path, time)));
        if previous.clone().next().is_none() || previous.any(has_recent_entry) {
            continue;
        }
        let mut earlier = part.clone();
        for (side, is_earlier) in [(&mut earlier, true), (&mut part, false)] {
            side.segments.values_mut().for_each(|paths| paths.retain(|path| starts_before(path, time) == is_earlier));
            side.segments.retain(|_, paths| !paths.is_empty());
        }
        part.start_time = time;
        parts.push(earlier);
    }
    parts.push(part);
    parts
}

/// A continuous part ends with the last record of an actuator node. If the timeline has moved back, this returns the earlier
/// records that lie beyond that end.
fn find_former_timeline(part: &Part, actuator_segments: &[&PathBuf]) -> Option<Part> {
    let read_times = || {
        part.segments.values().filter(|paths| actuator_segments.contains(&&paths[0])).map(|paths| {
            let mut source = Source::new(paths.clone());
            std::iter::from_fn(move || source.take_entry()).filter(|entry| entry.is_block).map(|block| block.time)
        })
    };
    let (mut end_time, mut highest_time) = (0, 0);
    for times in read_times() {
        end_time = times.inspect(|&time| highest_time = highest_time.max(time)).last().unwrap_or(0).max(end_time);
    }
    if highest_time <= end_time + BACKWARD_MOVE_PERIODS_MIN * part.configuration.cluster.settings.timing.period_ns {
        return None;
    }
    // A running node may have added records beyond the end since, but the former timeline precedes them in its stream.
    let start_time = read_times().filter_map(|mut times| times.find(|&time| time > end_time)).min()?;
    Some(Part { start_time, is_former_timeline: true, ..part.clone() })
}

/// Returns one part for each stretch of continuous recording in `part`, and one for each interval that an actuator node has
/// saved, that another node has saved for more than a minor cause, or that is among `damaged_files`. If there is none, `part` is returned as it is.
pub fn split_incidents(
    part: Part,
    files: &BTreeMap<PathBuf, IncidentFile>,
    actuator_segments: &[&PathBuf],
    replica_segments: &[&PathBuf],
    damaged_files: &[IncidentFile],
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
    // Each node has its own second for one request, and those can be consecutive.
    let lacks_actuator = |file: &&IncidentFile| {
        let covers_trigger =
            |saved: &IncidentFile| (saved.interval_s.start..=saved.interval_s.end).contains(&file.trigger_s);
        file.severity > Severity::Minor && !actuator_files.clone().any(covers_trigger)
    };
    // An actuator node that has restarted has saved less than the replicas.
    let actuator_incidents = join_incidents(actuator_files.clone());
    let exceeds_actuator = |IncidentFile { severity, interval_s, .. }: &&IncidentFile| {
        let covers_interval = |saved: &IncidentFile| {
            saved.interval_s.start.saturating_sub(INTERVAL_TOLERANCE_S) <= interval_s.start
                && interval_s.end <= saved.interval_s.end.saturating_add(INTERVAL_TOLERANCE_S)
        };
        *severity > Severity::Minor && !actuator_incidents.iter().any(covers_interval)
    };
    let other_files = paths().filter_map(|path| {
        files
            .get(path)
            .filter(|file| lacks_actuator(file) || replica_segments.contains(&path) && exceeds_actuator(file))
    });
    let incidents =
        join_incidents(actuator_files.clone().chain(other_files).chain(damaged_files)).into_iter().map(Some);
    let mut parts = create_part(None).map_or(Vec::new(), split_at_gaps);
    parts.extend(Vec::from_iter(parts.iter().filter_map(|part| find_former_timeline(part, actuator_segments))));
    parts.extend(incidents.filter_map(create_part));
    if parts.is_empty() { vec![part] } else { parts }
}

#[cfg(test)]
mod tests {
    use super::*;
    use quorumloop_recorder::Trigger;

    #[test]
    fn overlapping_trips_are_each_named_once() {
        let files = [("first", 10), ("first", 10), ("second", 14), ("second", 14)].map(|(cause, time_s)| {
            IncidentFile::new(Trigger { severity: Severity::Trip, cause: cause.into(), time_s }, time_s - 5..time_s + 3)
        });
        assert_eq!(Vec::from_iter(join_incidents(files.iter()).into_iter().map(|file| file.cause)), ["first; second"]);
    }
}
