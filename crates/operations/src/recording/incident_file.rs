//! The file in a segment that says why the flight recorder saved it. A segment of a continuous recording has none.

use anyhow::{Context, Result, ensure};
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
        let path = segment.join(FILE_NAME);
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let file: Self = serde_json::from_slice(&bytes).with_context(|| format!("cannot parse {}", path.display()))?;
        ensure!(file.version == VERSION, "{}: version is {}, expected {VERSION}", path.display(), file.version);
        Ok(Some(file))
    }

    pub(super) fn write_to(&self, segment: &Path) -> io::Result<()> {
        write_atomically(&segment.join(FILE_NAME), &serde_json::to_vec(self)?)
    }
}
