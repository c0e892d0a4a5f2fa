//! The segments of a deployment's recordings that can be checked together.

use super::generations::Generations;
use quorumloop_analysis::manifest::DamagedSegment;
use quorumloop_analysis::utc_time::UtcTime;
use quorumloop_configuration::Configuration;
use quorumloop_files::recording::GENERATION_VERSION;
use quorumloop_recorder::{ControllerFile, IncidentFile};
use quorumloop_wire::Time;
use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

/// Segments of nodes that accepted each other.
#[derive(Clone)]
pub struct Part {
    /// That of one segment. The others differ from it at most in keys, in settings that concern one node and in live changes.
    pub configuration: Configuration,
    /// `None` for version 0.1.0.
    pub controller: Option<ControllerFile>,
    /// The version of the segments' `recording.bin`.
    pub records_version: u32,
    pub(super) generations: Generations,
    /// By the index of the recording, oldest first.
    pub segments: BTreeMap<usize, Vec<PathBuf>>,
    /// Those of sensor and actuator nodes that ran with these settings, but with another build of the controller.
    pub device_segments: BTreeMap<usize, Vec<PathBuf>>,
    pub start_time: Time,
    /// `None` for a continuous recording.
    pub incident: Option<IncidentFile>,
    /// The times of `incident` minus those of the actuator node's wall clock.
    pub(crate) shift_s: i64,
    /// The index of a recording and the time marker of its segments, if the replicas never confirmed their clock.
    pub(crate) unconfirmed_clock: Option<(usize, String)>,
    /// It is merged only if an actuator node applied setpoints in it.
    pub(crate) needs_application: bool,
    /// Segments of its time of which nothing can be read.
    pub(super) unreadable_segments: Vec<DamagedSegment>,
    pub(super) has_replica: bool,
    /// It has only the records from `start_time` on, of a timeline that a new one has replaced and not yet reached.
    pub(super) is_former_timeline: bool,
}

impl fmt::Display for Part {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let cluster = &self.configuration.cluster;
        let start = UtcTime::from_seconds(self.start_time / 1_000_000_000);
        let clock = if self.unconfirmed_clock.is_some() { " on a clock that the replicas did not confirm" } else { "" };
        let clock = if self.is_former_timeline { " on a former timeline" } else { clock };
        write!(formatter, "from {start}{clock}, {:?}", cluster.program.get_description().name)?;
        match &self.controller {
            Some(ControllerFile { description, fingerprint, .. }) => {
                write!(formatter, " version {} ({:016x})", description.version, u64::from_be_bytes(*fingerprint))?;
            }
            None => write!(formatter, " on quorumloop 0.1.0")?,
        }
        let (period_us, loop_count) = (cluster.settings.timing.period_ns as f64 / 1e3, cluster.get_loop_count());
        write!(formatter, ", period_us {period_us}, {loop_count} loops, {} nodes", self.segments.len())?;
        let mut numbers = self.generations.get_numbers();
        if let Some((first, last)) = numbers.next().zip(numbers.next_back()) {
            write!(formatter, ", generations {first} to {last}")?;
        }
        self.describe_incident().map_or(Ok(()), |text| write!(formatter, "; {text}"))
    }
}

impl Part {
    pub fn describe_incident(&self) -> Option<String> {
        let IncidentFile { cause, trigger_s, .. } = self.incident.as_ref()?;
        let time = UtcTime::from_seconds(*trigger_s);
        Some(format!("saved at {time}: {}", cause.replace(char::is_control, " ")))
    }

    pub(super) fn has_settings_of(&self, other: &Configuration) -> bool {
        self.generations.accepts_configuration(other, self.records_version >= GENERATION_VERSION)
    }
}
