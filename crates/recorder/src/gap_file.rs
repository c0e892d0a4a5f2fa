//! The last gap of a recording. A file in the data directory keeps that of a continuous recording across a restart.

use super::json_file::read_json_file;
use anyhow::Result;
use quorumloop_node::write_atomically;
use serde::{Deserialize, Serialize};
use std::io;
use std::path::Path;

const FILE_NAME: &str = "last_gap.json";
const VERSION: u32 = 1;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GapFile {
    version: u32,
    /// The last second in which records were lost.
    pub end_s: i64,
    pub cause: String,
}

impl GapFile {
    pub fn new(end_s: i64, cause: String) -> Self {
        Self { version: VERSION, end_s, cause }
    }

    pub fn read_from(data_directory: &Path) -> Result<Option<Self>> {
        read_json_file(&data_directory.join(FILE_NAME), 1..=VERSION, |file: &Self| file.version)
    }

    pub fn write_to(&self, data_directory: &Path) -> io::Result<()> {
        write_atomically(&data_directory.join(FILE_NAME), &serde_json::to_vec(self)?)
    }
}
