//! The file in a segment that says why the flight recorder saved it. A segment of a continuous recording has none.

use super::json_file::read_json_file;
use super::{Severity, Trigger};
use anyhow::Result;
use quorumloop_node::write_atomically;
use serde::{Deserialize, Serialize};
use std::io;
use std::ops::Range;
use std::path::Path;

const FILE_NAME: &str = "incident.json";
const VERSION: u32 = 3;
const FIRST_TIMELINE_VERSION: u32 = 3;

/// Times are Unix times on the timeline, or before version 3 on the node's wall clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncidentFile {
    version: u32,
    #[serde(default = "get_version_1_severity")]
    pub severity: Severity,
    pub cause: String,
    /// The second in which the cause occurred.
    pub trigger_s: i64,
    /// Covers the segment's records.
    pub interval_s: Range<i64>,
}

/// Version 1 has no severity, and may be of a trip.
fn get_version_1_severity() -> Severity {
    Severity::Request
}

impl IncidentFile {
    pub fn new(Trigger { severity, cause, time_s }: Trigger, interval_s: Range<i64>) -> Self {
        Self { version: VERSION, severity, cause, trigger_s: time_s, interval_s }
    }

    pub fn read_from(segment: &Path) -> Result<Option<Self>> {
        read_json_file(&segment.join(FILE_NAME), 1..=VERSION, |file: &Self| file.version)
    }

    pub(super) fn write_to(&self, segment: &Path) -> io::Result<()> {
        write_atomically(&segment.join(FILE_NAME), &serde_json::to_vec(self)?)
    }

    pub fn is_on_timeline(&self) -> bool {
        self.version >= FIRST_TIMELINE_VERSION
    }

    pub fn overlaps_incident(&self, other: &Self) -> bool {
        self.interval_s.start < other.interval_s.end && other.interval_s.start < self.interval_s.end
    }

    /// Takes the higher severity, and the cause of the first trip, or else of the first trigger.
    pub fn join_cause(&mut self, other: &Self) {
        let rank_cause = |file: &Self| (file.severity != Severity::Trip, file.trigger_s);
        if rank_cause(other) < rank_cause(self) {
            (self.trigger_s, self.cause) = (other.trigger_s, other.cause.clone());
        }
        self.severity = self.severity.max(other.severity);
    }
}
