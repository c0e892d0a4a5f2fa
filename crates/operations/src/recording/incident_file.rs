//! The file in a segment that says why the flight recorder saved it. A segment of a continuous recording has none.

use super::json_file::read_json_file;
use anyhow::Result;
use quorumloop_node::write_atomically;
use serde::{Deserialize, Serialize};
use std::io;
use std::ops::Range;
use std::path::Path;

const FILE_NAME: &str = "incident.json";
const VERSION: u32 = 1;

/// Times are Unix times on the node's wall clock.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IncidentFile {
    version: u32,
    pub cause: String,
    /// The second in which the cause occurred.
    pub trigger_s: i64,
    /// Covers the segment's records.
    pub interval_s: Range<i64>,
}

impl IncidentFile {
    pub fn new(cause: String, trigger_s: i64, interval_s: Range<i64>) -> Self {
        Self { version: VERSION, cause, trigger_s, interval_s }
    }

    pub fn read_from(segment: &Path) -> Result<Option<Self>> {
        read_json_file(&segment.join(FILE_NAME), VERSION, |file: &Self| file.version)
    }

    pub(super) fn write_to(&self, segment: &Path) -> io::Result<()> {
        write_atomically(&segment.join(FILE_NAME), &serde_json::to_vec(self)?)
    }
}
