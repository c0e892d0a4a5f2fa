//! Hosts whose wall clock is wrong.

use super::Site;
use quorumloop_operations::recording::{IncidentFile, Severity, find_node_recordings};
use std::fs;
use std::os::unix::fs::FileExt;
use std::process::Command;

impl Site {
    /// Sets the error of the wall clock in the processes of [`Self::create_offset_command`], also while they run.
    pub fn set_wall_clock_offset(&self, offset_s: i64) {
        let file = fs::File::options().create(true).truncate(false).write(true).open(self.get_path("clock-offsets"));
        file.unwrap().write_all_at([offset_s, 0].map(i64::to_le_bytes).as_flattened(), 0).unwrap();
    }

    pub fn create_offset_command(&self, arguments: &str) -> Command {
        let library_path = self.get_path("libclock_offset.so");
        if !library_path.exists() {
            self.compile_library("clock_offset", include_str!("../data/clock_offset.c"));
        }
        let mut command = self.create_command(arguments);
        command.env("LD_PRELOAD", library_path).env("CLOCK_OFFSET_FILE", self.get_path("clock-offsets"));
        command
    }
}

#[test]
fn a_request_saves_the_recordings_whatever_the_clock_of_the_operator_shows() {
    let mut site = Site::new(1);
    site.edit_configuration("continuous = true", "");
    site.start_nodes();
    for offset_s in [-3600, 3600] {
        site.set_wall_clock_offset(offset_s);
        let output = site.create_offset_command("save-recording").output().unwrap();
        assert!(output.status.success(), "{output:?}");
        let recordings = find_node_recordings(&site.get_path("data"));
        let is_request = |segment: &std::path::PathBuf| {
            IncidentFile::read_from(segment).unwrap().is_some_and(|file| file.severity == Severity::Request)
        };
        assert_eq!(recordings.iter().filter(|segments| segments.iter().any(is_request)).count(), 6);
    }
}
