//! The file beside a recording with the programs to which its loops can have switched. A segment without a switch has none.

use super::json_file::read_json_file;
use anyhow::Result;
use quorumloop_controller::{ArtifactHash, Program, RecordedProgram};
use quorumloop_node::write_atomically;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

const FILE_NAME: &str = "programs.json";
const VERSION: u32 = 1;
/// An entry is drained at most this long after its step.
const DRAIN_DELAY_S: i64 = 5;

#[derive(Clone, Serialize, Deserialize)]
pub struct ProgramFile {
    version: u32,
    pub programs: BTreeSet<RecordedProgram>,
}

impl Default for ProgramFile {
    fn default() -> Self {
        Self { version: VERSION, programs: BTreeSet::new() }
    }
}

impl ProgramFile {
    pub fn read_from(segment: &Path) -> Result<Self> {
        Ok(read_json_file(&segment.join(FILE_NAME), VERSION..=VERSION, |file: &Self| file.version)?.unwrap_or_default())
    }

    pub(super) fn write_to(&self, segment: &Path) -> io::Result<()> {
        write_atomically(&segment.join(FILE_NAME), &serde_json::to_vec(self)?)
    }
}

/// The programs that the node has had during the records which it may still write, each with the last second in which it had it.
#[derive(Default)]
pub struct RecentPrograms(BTreeMap<ArtifactHash, (RecordedProgram, i64)>);

impl RecentPrograms {
    /// `first_s` is the time of the oldest records in memory.
    pub fn follow_program(&mut self, program: &Program, first_s: i64, now_s: i64) {
        for hash in program.list_added_hashes() {
            if let Some((_, time_s)) = self.0.get_mut(&hash) {
                *time_s = now_s;
            } else if let Some(added) = program.find_added_program(hash) {
                self.0.insert(hash, (RecordedProgram::new(&added.get_artifact(0), &added), now_s));
            }
        }
        self.0.retain(|_, (_, time_s)| *time_s >= first_s.min(now_s).saturating_sub(DRAIN_DELAY_S));
    }

    /// Returns those that `file` lacks, and the bytes that they add to it at most.
    pub fn list_missing_programs(&self, file: Option<&ProgramFile>) -> (Vec<RecordedProgram>, u64) {
        let is_missing = |program: &&RecordedProgram| file.is_none_or(|file| !file.programs.contains(program));
        let programs = self.0.values().map(|(program, _)| program).filter(is_missing).cloned().collect();
        let added = ProgramFile { programs, ..ProgramFile::default() };
        let size =
            if added.programs.is_empty() { 0 } else { serde_json::to_vec(&added).map_or(0, |bytes| bytes.len()) };
        (added.programs.into_iter().collect(), size as u64)
    }
}
