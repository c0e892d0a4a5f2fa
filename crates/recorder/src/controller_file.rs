//! The file beside a recording that says which controller its node ran. Version 0.1.0 wrote none.

use super::json_file::read_json_file;
use anyhow::Result;
use quorumloop_controller::{Description, Program};
use quorumloop_node::write_atomically;
use serde::{Deserialize, Serialize};
use std::io;
use std::path::Path;

const FILE_NAME: &str = "controller.json";
const VERSION: u32 = 2;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ControllerFile {
    /// The format of the segment.
    version: u32,
    #[serde(with = "hex")]
    pub fingerprint: [u8; 8],
    pub description: Description,
}

impl ControllerFile {
    pub fn new(program: &Program) -> Self {
        let (fingerprint, description) = (program.get_fingerprint().to_be_bytes(), program.get_description().clone());
        Self { version: VERSION, fingerprint, description }
    }

    /// Returns `None` for a segment of version 0.1.0.
    pub fn read_from(segment: &Path) -> Result<Option<Self>> {
        read_json_file(&segment.join(FILE_NAME), VERSION..=VERSION, |file: &Self| file.version)
    }

    pub(super) fn write_to(&self, segment: &Path) -> io::Result<()> {
        write_atomically(&segment.join(FILE_NAME), &serde_json::to_vec(self)?)
    }
}
