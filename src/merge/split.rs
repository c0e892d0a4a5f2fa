//! Divides the segments of a deployment's recordings by the settings and the controller under which they were written.

use super::generations::Generations;
use super::incidents::split_incidents;
use super::part::Part;
use super::source::Source;
use anyhow::{Context, Result};
use quorumloop_analysis::manifest::DamagedSegment;
use quorumloop_analysis::recorded_controller::select_recorded_controller;
use quorumloop_configuration::{Configuration, NodeKind, init};
use quorumloop_controller::Registry;
use quorumloop_files::recording::RecordingReader;
use quorumloop_recorder::{ControllerFile, IncidentFile, read_time_marker};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

/// Parsed configurations, by their text, the recorded fingerprint and the version of the records.
type ConfigurationCache = BTreeMap<(String, Option<[u8; 8]>, u32), Configuration>;

fn read_settings<'a>(
    segment: &Path,
    registry: &Registry,
    cache: &'a mut ConfigurationCache,
) -> Result<(&'a Configuration, Option<ControllerFile>, u32)> {
    let (path, controller) = (segment.join(init::FILE_NAME), ControllerFile::read_from(segment)?);
    let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let records_version = RecordingReader::open(segment)?.version;
    let key = (text, controller.as_ref().map(|file| file.fingerprint), records_version);
    if !cache.contains_key(&key) {
        let mut registry = registry.clone();
        if let Some(ControllerFile { description, fingerprint, .. }) = &controller {
            let (registration, _) = select_recorded_controller(&registry, description, *fingerprint, records_version)?;
            registry = Registry::default();
            registry.insert(registration)?;
        }
        cache.insert(key.clone(), Configuration::parse_recorded(&key.0, &path, &registry)?);
    }
    Ok((&cache[&key], controller, records_version))
}

/// Reads all `recordings` to their ends.
pub fn list_damaged_segments(recordings: &[Vec<PathBuf>]) -> Vec<DamagedSegment> {
    let read_segment = |segment: &PathBuf| {
        let mut source = Source::new([segment.clone()]);
        while source.take_entry().is_some() {}
        source.damaged_segments
    };
    recordings.iter().flatten().flat_map(read_segment).collect()
}

/// Returns the parts in which a replica recorded, oldest first, and the segments that are left out because they cannot be
/// interpreted. Fails if none can.
pub fn split_recordings(recordings: &[Vec<PathBuf>], registry: &Registry) -> Result<(Vec<Part>, Vec<DamagedSegment>)> {
    let (mut parts, mut cache, mut errors) = (Vec::<Part>::new(), ConfigurationCache::new(), Vec::new());
    let (mut device_segments, mut actuator_segments, mut incident_files) = (Vec::new(), Vec::new(), BTreeMap::new());
    let (mut unreadable_segments, mut replica_segments) = (Vec::new(), Vec::new());
    for (recording_index, segment) in recordings.iter().enumerate().flat_map(|(i, all)| all.iter().map(move |s| (i, s)))
    {
        let mut source = Source::new([segment.clone()]);
        let Some((node, time)) = source.peek_entry().map(|first| (first.node, first.time)) else {
            unreadable_segments.extend(source.damaged_segments.pop().map(|damage| (segment, damage)));
            continue;
        };
        let incident_file = IncidentFile::read_from(segment)
            .map(|file| incident_files.extend(file.map(|file| (segment.clone(), file))));
        let (configuration, controller, records_version) =
            match incident_file.and_then(|()| read_settings(segment, registry, &mut cache)) {
                Ok(settings) => settings,
                Err(error) => {
                    errors.push((segment, error));
                    continue;
                }
            };
        let unconfirmed_clock = read_time_marker(segment).map(|marker| (recording_index, marker));
        let is_confirmed = unconfirmed_clock.is_none();
        let index = parts.iter().position(|part| {
            part.controller == controller
                && part.records_version == records_version
                && part.unconfirmed_clock == unconfirmed_clock
                && part.has_settings_of(configuration)
        });
        let index = index.unwrap_or_else(|| {
            let (generations, segments, device_segments) = Default::default();
            let (configuration, start_time, has_replica) = (configuration.clone(), time, false);
            parts.push(Part {
                configuration,
                controller,
                records_version,
                generations,
                segments,
                device_segments,
                start_time,
                incident: None,
                shift_s: 0,
                unconfirmed_clock,
                needs_application: false,
                unreadable_segments: Vec::new(),
                has_replica,
                is_former_timeline: false,
            });
            parts.len() - 1
        });
        let part = &mut parts[index];
        part.generations.add_configuration(configuration);
        part.segments.entry(recording_index).or_default().push(segment.clone());
        part.start_time = part.start_time.min(time);
        let kind = configuration.find_node(node).map(|node| node.kind);
        actuator_segments.extend((kind == Some(NodeKind::Actuator)).then_some(segment));
        if kind == Some(NodeKind::Replica) {
            part.has_replica = true;
            replica_segments.push(segment);
        }
        if kind != Some(NodeKind::Replica) || !is_confirmed {
            device_segments.push((index, recording_index, segment));
        }
    }
    if parts.is_empty() {
        errors.splice(
            ..0,
            unreadable_segments.pop().map(|(segment, damage)| (segment, anyhow::anyhow!(damage.description))),
        );
        return Err(errors.pop().map_or(
            anyhow::anyhow!("no node has saved a recording: there was no incident, and no `save-recording`"),
            |(_, error)| error,
        ));
    }
    for (segment, error) in errors {
        let description = format!("leaving out {}: {error:#}", segment.display());
        tracing::warn!("{description}");
        unreadable_segments.push((segment, DamagedSegment { description, is_corrupt: true }));
    }

    // Only replicas compare their controllers. An unconfirmed clock is compared only with other unconfirmed ones.
    for (owner, recording_index, segment) in device_segments {
        for index in 0..parts.len() {
            if !parts[index].segments.contains_key(&recording_index)
                && parts[index].has_settings_of(&parts[owner].configuration)
                && parts[index].unconfirmed_clock.is_some() == parts[owner].unconfirmed_clock.is_some()
            {
                parts[index].device_segments.entry(recording_index).or_default().push(segment.clone());
            }
        }
    }
    let has_confirmed_replica = parts.iter().any(|part| part.has_replica && part.unconfirmed_clock.is_none());
    let is_checked = |part: &Part| match part.unconfirmed_clock {
        None => part.has_replica || !has_confirmed_replica,
        // A node decides nothing before the confirmation, but an actuator node signals misses.
        Some(_) => part.segments.values().flatten().any(|segment| actuator_segments.contains(&segment)),
    };
    let (mut parts, other_parts): (Vec<_>, Vec<_>) = parts.into_iter().partition(is_checked);
    // All settings with which a replica has run are listed.
    for other in other_parts {
        if parts.is_empty() || other.has_replica && !parts.iter().any(|part| part.has_settings_of(&other.configuration))
        {
            parts.push(other);
        }
    }
    let read_file = |segment| IncidentFile::read_from(segment).ok().flatten();
    let corrupt_segments = unreadable_segments.iter().filter(|(_, damage)| damage.is_corrupt);
    let damaged_files = Vec::from_iter(corrupt_segments.filter_map(|(segment, _)| read_file(segment)));
    let mut parts: Vec<_> = parts
        .into_iter()
        .flat_map(|part| split_incidents(part, &incident_files, &actuator_segments, &replica_segments, &damaged_files))
        .collect();
    // Settings such as `ride_through` can differ within a part, and those of the actuator node decide.
    for part in &mut parts {
        if let Some(segment) =
            part.segments.values().flatten().find(|segment| actuator_segments.contains(segment)).cloned()
        {
            part.configuration = read_settings(&segment, registry, &mut cache)?.0.clone();
            if part.incident.as_ref().is_some_and(IncidentFile::is_on_timeline) {
                let mut source = Source::new([segment]);
                while source.take_entry().is_some() {}
                part.shift_s = source.get_shift_s();
            }
        }
        // An incident spans only some of the generations, but a stored certificate may have a key of any.
        let mut generations = Generations::default();
        for segment in part.segments.values().chain(part.device_segments.values()).flatten() {
            let configuration = read_settings(segment, registry, &mut cache)?.0;
            generations.add_configuration(configuration);
        }
        generations.add_keys(&part.generations);
        part.generations = generations;
    }
    for (segment, damage) in &unreadable_segments {
        let file = read_file(segment);
        for part in &mut parts {
            if file.as_ref().zip(part.incident.as_ref()).is_none_or(|(file, incident)| file.overlaps_incident(incident))
            {
                part.unreadable_segments.push(damage.clone());
            }
        }
    }
    parts.sort_by_key(|part| part.start_time);
    Ok((parts, unreadable_segments.into_iter().map(|(_, damage)| damage).collect()))
}
