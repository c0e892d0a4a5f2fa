//! Divides the segments of a deployment's recordings by the settings and the controller under which they were written.

use super::incidents::split_incidents;
use super::source::Source;
use anyhow::{Context, Result};
use quorumloop_controller::Registry;
use quorumloop_operations::recording::{ControllerFile, IncidentFile};
use quorumloop_operations::{Configuration, NodeKind, init};
use quorumloop_testbed::manifest::NodeKeys;
use quorumloop_testbed::recorded_controller::select_recorded_controller;
use quorumloop_testbed::utc_time::UtcTime;
use quorumloop_wire::{NodeId, Time};
use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

/// Segments of nodes that accepted each other.
#[derive(Clone)]
pub struct Part {
    /// That of one segment. The others differ from it at most in keys and in settings that concern one node.
    pub configuration: Configuration,
    /// `None` for version 0.1.0.
    pub controller: Option<ControllerFile>,
    /// Each other key that a node has in any segment.
    pub alternative_keys: Vec<(NodeId, NodeKeys)>,
    /// By the index of the recording, oldest first.
    pub segments: BTreeMap<usize, Vec<PathBuf>>,
    /// Those of sensor and actuator nodes that ran with these settings, but with another build of the controller.
    pub device_segments: BTreeMap<usize, Vec<PathBuf>>,
    pub start_time: Time,
    /// `None` for a continuous recording.
    pub incident: Option<IncidentFile>,
    pub(super) has_replica: bool,
}

impl fmt::Display for Part {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let cluster = &self.configuration.cluster;
        let start = UtcTime::from_seconds(self.start_time / 1_000_000_000);
        write!(formatter, "from {start}, {:?}", cluster.program.get_description().name)?;
        match &self.controller {
            Some(ControllerFile { description, fingerprint, .. }) => {
                write!(formatter, " version {} ({:016x})", description.version, u64::from_be_bytes(*fingerprint))?;
            }
            None => write!(formatter, " on quorumloop 0.1.0")?,
        }
        let (period_us, loop_count) = (cluster.settings.timing.period_ns as f64 / 1e3, cluster.get_loop_count());
        write!(formatter, ", period_us {period_us}, {loop_count} loops, {} nodes", self.segments.len())?;
        self.describe_incident().map_or(Ok(()), |text| write!(formatter, "; {text}"))
    }
}

impl Part {
    pub fn describe_incident(&self) -> Option<String> {
        let IncidentFile { cause, trigger_s, .. } = self.incident.as_ref()?;
        let time = UtcTime::from_seconds(*trigger_s);
        Some(format!("saved at {time}: {}", cause.replace(char::is_control, " ")))
    }

    fn has_settings_of(&self, other: &Configuration) -> bool {
        self.configuration.find_incompatibility(other).is_none()
    }

    fn note_keys(&mut self, other: &Configuration) {
        for node in other.nodes.iter().filter(|node| node.public_key != self.configuration.get_node(node.id).public_key)
        {
            if !self
                .alternative_keys
                .iter()
                .any(|(id, keys)| (*id, keys.signing_key) == (node.id, node.public_key.signing))
            {
                self.alternative_keys.push((node.id, node.public_key.into()));
            }
        }
    }
}

/// Parsed configurations, by their text and the recorded fingerprint.
type ConfigurationCache = BTreeMap<(String, Option<[u8; 8]>), Configuration>;

fn read_settings<'a>(
    segment: &Path,
    registry: &Registry,
    cache: &'a mut ConfigurationCache,
) -> Result<(&'a Configuration, Option<ControllerFile>)> {
    let (path, controller) = (segment.join(init::FILE_NAME), ControllerFile::read_from(segment)?);
    let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))?;
    let key = (text, controller.as_ref().map(|file| file.fingerprint));
    if !cache.contains_key(&key) {
        let mut registry = registry.clone();
        if let Some(ControllerFile { description, fingerprint, .. }) = &controller {
            let (registration, _) = select_recorded_controller(&registry, description, *fingerprint)?;
            registry = Registry::default();
            registry.insert(registration)?;
        }
        cache.insert(key.clone(), Configuration::parse(&key.0, &path, &registry)?);
    }
    Ok((&cache[&key], controller))
}

/// Returns the parts in which a replica recorded, oldest first. A segment that cannot be interpreted is left out with a
/// warning, unless none can.
pub fn split_recordings(recordings: &[Vec<PathBuf>], registry: &Registry) -> Result<Vec<Part>> {
    let (mut parts, mut cache, mut errors) = (Vec::<Part>::new(), ConfigurationCache::new(), Vec::new());
    let (mut device_segments, mut actuator_segments, mut incident_files) = (Vec::new(), Vec::new(), BTreeMap::new());
    for (recording_index, segment) in recordings.iter().enumerate().flat_map(|(i, all)| all.iter().map(move |s| (i, s)))
    {
        let Some((node, time)) = Source::new([segment.clone()]).peek_entry().map(|first| (first.node, first.time))
        else {
            continue;
        };
        let incident_file = IncidentFile::read_from(segment)
            .map(|file| incident_files.extend(file.map(|file| (segment.clone(), file))));
        let (configuration, controller) =
            match incident_file.and_then(|()| read_settings(segment, registry, &mut cache)) {
                Ok(settings) => settings,
                Err(error) => {
                    errors.push((segment, error));
                    continue;
                }
            };
        let index = parts.iter().position(|part| part.controller == controller && part.has_settings_of(configuration));
        let index = index.unwrap_or_else(|| {
            let (alternative_keys, segments, device_segments) = Default::default();
            let (configuration, start_time, has_replica) = (configuration.clone(), time, false);
            parts.push(Part {
                configuration,
                controller,
                alternative_keys,
                segments,
                device_segments,
                start_time,
                incident: None,
                has_replica,
            });
            parts.len() - 1
        });
        let part = &mut parts[index];
        part.note_keys(configuration);
        part.segments.entry(recording_index).or_default().push(segment.clone());
        part.start_time = part.start_time.min(time);
        let kind = configuration.nodes.get(usize::from(node)).map(|node| node.kind);
        actuator_segments.extend((kind == Some(NodeKind::Actuator)).then_some(segment));
        if kind == Some(NodeKind::Replica) {
            part.has_replica = true;
        } else {
            device_segments.push((index, recording_index, segment));
        }
    }
    if parts.is_empty() {
        return Err(errors.pop().map_or(
            anyhow::anyhow!("no node has saved a recording: there was no incident, and no `save-recording`"),
            |(_, error)| error,
        ));
    }
    errors.iter().for_each(|(segment, error)| tracing::warn!("leaving out {}: {error:#}", segment.display()));

    // Only replicas compare their controllers.
    for (owner, recording_index, segment) in device_segments {
        for index in 0..parts.len() {
            if !parts[index].segments.contains_key(&recording_index)
                && parts[index].has_settings_of(&parts[owner].configuration)
            {
                parts[index].device_segments.entry(recording_index).or_default().push(segment.clone());
            }
        }
    }
    if parts.iter().any(|part| part.has_replica) {
        parts.retain(|part| part.has_replica);
    }
    let mut parts: Vec<_> =
        parts.into_iter().flat_map(|part| split_incidents(part, &incident_files, &actuator_segments)).collect();
    parts.sort_by_key(|part| part.start_time);
    Ok(parts)
}
