//! Tells an actuator node when its previous process ran, so that it can report its downtime and a restart loop.
//!
//! The file only feeds reports, so it is never synced, and an unreadable one counts as a first start.

use quorumloop_node::{read_boot_id, read_system_clock};
use quorumloop_wire::Time;
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::time::Duration;

const FILE_NAME: &str = "last_run";
/// The JSON is padded to this size, so that one write replaces all of it.
const FILE_SIZE: usize = 256;
/// After a crash, the downtime is overstated by up to this time.
const UPDATE_INTERVAL: Duration = Duration::from_millis(20);
/// A node is in a restart loop once [`RESTART_LOOP_RUN_COUNT`] processes in a row had a successor within this time of their start.
const SHORT_RUN_DURATION: Time = 60_000_000_000;
const RESTART_LOOP_RUN_COUNT: u32 = 3;

/// A time that a later process can compare with its own, also after a boot.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Timestamp {
    boot_id: u64,
    pub monotonic: Time,
    wall_time: Time,
}

impl Timestamp {
    pub fn read_clocks() -> Self {
        Self { boot_id: read_boot_id(), monotonic: 0, wall_time: 0 }.update_clocks()
    }

    /// Returns the present time, without reading the boot id again.
    pub fn update_clocks(self) -> Self {
        let clock = read_system_clock();
        Self { monotonic: clock.monotonic, wall_time: clock.now, ..self }
    }

    pub fn compute_time_since(self, earlier: Self) -> Time {
        match self.boot_id == earlier.boot_id {
            true => self.monotonic.saturating_sub(earlier.monotonic),
            // At least the time since the boot has passed, whatever the wall clock shows.
            false => self.wall_time.saturating_sub(earlier.wall_time).max(self.monotonic),
        }
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Run {
    /// The number of preceding processes in a row that had a successor within [`SHORT_RUN_DURATION`].
    short_run_count: u32,
    /// Monotonic.
    started_at: Time,
    #[serde(flatten)]
    updated_at: Timestamp,
}

/// Updates the file until it is dropped.
pub struct RunLog {
    /// The time from the end of the previous process to the start of this one; 0 at a first start.
    pub downtime: Time,
    pub is_restart_loop: bool,
    _stop: Sender<()>,
}

impl Run {
    /// Sets [`Self::short_run_count`], and returns the time since the end of `previous`.
    fn follow_run(&mut self, previous: Self) -> Time {
        let downtime = self.updated_at.compute_time_since(previous.updated_at);
        let start_interval = previous.updated_at.monotonic.saturating_sub(previous.started_at).saturating_add(downtime);
        if (0..SHORT_RUN_DURATION).contains(&start_interval) {
            self.short_run_count = previous.short_run_count.saturating_add(1);
        }
        downtime.max(0)
    }

    fn update_file(self, path: &Path) -> io::Result<()> {
        let json = serde_json::to_string(&Self { updated_at: self.updated_at.update_clocks(), ..self })?;
        let file = File::options().write(true).create(true).truncate(false).open(path)?;
        file.write_all_at(format!("{json:FILE_SIZE$}\n").as_bytes(), 0)
    }
}

impl RunLog {
    pub fn start_thread(data_directory: &Path) -> io::Result<Self> {
        let (path, updated_at) = (data_directory.join(FILE_NAME), Timestamp::read_clocks());
        let mut run = Run { short_run_count: 0, started_at: updated_at.monotonic, updated_at };
        let previous = fs::read(&path).ok().and_then(|bytes| serde_json::from_slice(&bytes).ok());
        let downtime = previous.map_or(0, |previous| run.follow_run(previous));
        let (stop, stop_receiver) = channel();
        quorumloop_node::spawn_service_thread("last-run", move || {
            // The writes of `periods` raise the alarm for a failed disk.
            _ = run.update_file(&path);
            while stop_receiver.recv_timeout(UPDATE_INTERVAL) == Err(RecvTimeoutError::Timeout) {
                _ = run.update_file(&path);
            }
            _ = run.update_file(&path);
        })?;
        Ok(Self { downtime, is_restart_loop: run.short_run_count >= RESTART_LOOP_RUN_COUNT, _stop: stop })
    }
}
