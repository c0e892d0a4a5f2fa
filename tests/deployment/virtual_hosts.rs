//! Gives the nodes of a deployment a wall clock, a boot id and a disk that a test controls, through `host_faults.c`.

use super::Site;
use quorumloop_node::CheckpointFile;
use rustix::process::{Pid, Signal, kill_process};
use std::fs;
use std::os::unix::fs::FileExt;

/// The fields of `host_faults`, by index.
pub enum HostFault {
    WallOffsetNs = 0,
    BoottimeOffsetNs = 1,
    SyncDelayMs = 2,
    SyncErrno = 3,
    CheckpointReadErrno = 5,
    WriteErrno = 6,
    /// The kernel's bound on the clock's error; 0 if it has none.
    ClockErrorUs = 7,
}

impl Site {
    pub(crate) fn prepare_virtual_hosts(&self) {
        self.compile_library("host_faults", include_str!("../data/host_faults.c"));
        fs::write(self.get_path("host_faults"), [0; 64]).unwrap();
        self.change_boot_id();
    }

    pub(crate) fn change_boot_id(&self) {
        fs::write(self.get_path("boot_id"), fastrand::u64(..).to_string()).unwrap();
    }

    /// It applies at once to all nodes from [`Self::start_virtual_host`].
    pub(crate) fn set_host_fault(&self, fault: HostFault, value: impl Into<i64>) {
        let file = fs::File::options().write(true).open(self.get_path("host_faults")).unwrap();
        file.write_all_at(&value.into().to_ne_bytes(), 8 * fault as u64).unwrap();
    }

    pub(crate) fn create_virtual_command(&self, arguments: &str) -> std::process::Command {
        let mut command = self.create_command(arguments);
        let variables = [
            ("LD_PRELOAD", "libhost_faults.so"),
            ("HOST_FAULTS", "host_faults"),
            ("HOST_BOOT_ID", "boot_id"),
            ("QUORUMLOOP_CONFIG", "quorumloop.toml"),
        ];
        command.envs(variables.map(|(variable, file_name)| (variable, self.get_path(file_name))));
        command
    }

    /// Replaces the node's log.
    pub(crate) fn start_virtual_host(&mut self, name: &'static str) {
        let mut command = self.create_virtual_command(&format!("{} {name}", name.trim_end_matches(char::is_numeric)));
        let log = fs::File::create(self.get_path(&format!("{name}.log"))).unwrap();
        self.processes.insert(name, command.stderr(log).spawn().unwrap());
    }

    /// Signals all nodes before it waits for the first.
    pub(crate) fn stop_all_nodes(&mut self, signal: Signal) {
        for process in self.processes.values_mut() {
            if process.try_wait().unwrap().is_none() {
                kill_process(Pid::from_child(process), signal).unwrap();
            }
        }
        std::mem::take(&mut self.processes).values_mut().for_each(|process| _ = process.wait().unwrap());
    }

    /// Returns an empty one if the replica has written none.
    pub(crate) fn read_checkpoint_file(&self, name: &str) -> CheckpointFile {
        let Ok(bytes) = fs::read(self.get_path(&format!("data/{name}/checkpoints"))) else { return Default::default() };
        CheckpointFile::decode(&bytes, bytes[12..28].try_into().unwrap()).unwrap()
    }
}
