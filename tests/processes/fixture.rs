//! Runs the binary in a temporary directory.

use crate::host_stalls;
use quorumloop_analysis::manifest::Setup;
use quorumloop_controller::Registry;
use quorumloop_files::entry::Entry;
use quorumloop_files::recording::RecordingReader;
use serde_json::Value;
use std::ops::Range;
use std::path::Path;
use std::process::{Command, Output};
use std::sync::{PoisonError, RwLock};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_quorumloop");
pub const RUN_COMMAND: &str = "run scenario.toml --output-directory output";
/// 100 periods per second, on sleeping workers.
const LIGHT_LOAD: &str =
    "loop_count = 2\nperiod_us = 10000\ndelay_bound_us = 1250\nworker_count = 1\npolling = 'sleep'";
/// The nodes may recover from a stall of the host for this multiple of its duration, up to [`RECOVERY_MS_MAX`].
const RECOVERY_FACTOR: i64 = 4;
const RECOVERY_MS_MAX: i64 = 1200;

/// A run whose real-time workers spin holds the write lock, because it takes the cores from the nodes of other runs.
pub static CORE_LOCK: RwLock<()> = RwLock::new(());

pub struct Workspace(TempDir);

/// Requires the exit status `expected`, and returns the output and error streams.
#[track_caller]
pub fn expect_status(output: Output, expected: i32) -> String {
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    // A loaded host makes a run inconclusive. These tests assert safety and recovery, and no deadline.
    let is_inconclusive = expected == 0 && text.contains("Inconclusive: ");
    assert_eq!(output.status.code(), Some(if is_inconclusive { 3 } else { expected }), "{text}");
    text
}

impl Workspace {
    /// Writes `scenario.toml`. Each of `faults` is the content of an inline table.
    pub fn new(duration_ms: u32, faults: &[&str]) -> Self {
        Self::with_keys(LIGHT_LOAD, duration_ms, faults)
    }

    /// `keys` are the scenario's other top-level keys, one per line.
    pub fn with_keys(keys: &str, duration_ms: u32, faults: &[&str]) -> Self {
        host_stalls::start_monitor();
        let workspace = Self(tempfile::tempdir().unwrap());
        let faults: String = faults.iter().map(|fault| format!("  {{ {fault} }},\n")).collect();
        workspace.write_file("scenario.toml", format!("{keys}\nduration_ms = {duration_ms}\nfault = [\n{faults}]\n"));
        workspace
    }

    pub fn get_path(&self) -> &Path {
        self.0.path()
    }

    pub fn write_file(&self, name: &str, contents: impl AsRef<[u8]>) {
        std::fs::write(self.get_path().join(name), contents).unwrap();
    }

    pub fn read_json(&self, name: &str) -> Value {
        serde_json::from_slice(&std::fs::read(self.get_path().join(name)).unwrap()).unwrap()
    }

    pub fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(BINARY);
        command.args(arguments.split(' ')).current_dir(self.get_path());
        command
    }

    #[track_caller]
    pub fn run_binary(&self, arguments: &str, expected_status: i32) -> String {
        expect_status(self.create_command(arguments).output().unwrap(), expected_status)
    }

    /// Runs the scenario, and requires that it is checked to its end without a violation.
    #[track_caller]
    pub fn run_scenario(&self) -> Outcome {
        let _guard = CORE_LOCK.read().unwrap_or_else(PoisonError::into_inner);
        self.run_binary(RUN_COMMAND, 0);
        self.read_outcome()
    }

    #[track_caller]
    pub fn read_outcome(&self) -> Outcome {
        let report = self.read_json("output/report.json");
        assert!(report["violation_count"] == 0 && report["is_complete"] == true, "{report:#}");
        let export = self.run_binary("export output --loops 1", 0);
        let lines = export.lines().map(|line| serde_json::from_str(line).unwrap()).collect();

        let (directory, mut registry) = (self.get_path().join("output"), Registry::default());
        quorumloop_inverter::register_controllers(&mut registry);
        let Setup { manifest, scenario, .. } = Setup::read_from(&directory, &registry).unwrap();
        let first_period = read_first_period(&directory);
        assert!(first_period.is_some() || report["is_recording_truncated"] == true, "no start entry: {report:#}");
        let origin = first_period.map(|period| scenario.timing.get_tick(period) - manifest.monotonic_offset.unwrap());
        let duration_ms = scenario.get_period_count() * scenario.timing.period_ns / 1_000_000;
        Outcome {
            report,
            lines,
            duration_ms,
            host_stalls_ms: origin.map(host_stalls::list_stalls_ms).unwrap_or_default(),
        }
    }
}

fn read_first_period(directory: &Path) -> Option<i64> {
    let (mut reader, mut result) = (RecordingReader::open(directory).unwrap(), None);
    while result.is_none() {
        let has_chunk = reader.read_chunk(|entry| {
            if let Entry::Start { first_period } = entry {
                result = Some(first_period);
            }
            Ok(())
        });
        if !has_chunk.unwrap() {
            break;
        }
    }
    result
}

pub struct Outcome {
    pub report: Value,
    /// The export of loop 1.
    pub lines: Vec<Value>,
    duration_ms: i64,
    pub host_stalls_ms: Vec<Range<i64>>,
}

impl Outcome {
    /// Reads a count of the report by its JSON pointer. An absent one is 0.
    pub fn get_count(&self, pointer: &str) -> u64 {
        self.report.pointer(pointer).map_or(0, |count| count.as_u64().unwrap())
    }

    /// The times in milliseconds of the lines of one type and, if given, of one replica.
    pub fn get_times_ms(&self, line_type: &str, replica: Option<u64>) -> Vec<i64> {
        let lines = self.lines.iter().filter(|line| line["type"] == line_type && line["replica"].as_u64() == replica);
        lines.map(|line| line["time_us"].as_f64().unwrap() as i64 / 1000).collect()
    }

    /// True if `interval_ms` overlaps a stall of the host, or the time in which the nodes process its backlog.
    pub fn overlaps_host_stall(&self, interval_ms: Range<i64>) -> bool {
        self.host_stalls_ms.iter().any(|stall| {
            let recovery_ms = RECOVERY_MS_MAX.min(RECOVERY_FACTOR * (stall.end - stall.start));
            stall.start < interval_ms.end && interval_ms.start < stall.end + recovery_ms
        })
    }

    /// Requires that setpoints are applied, and that each of `replicas` decides, after `time_ms`. If the host stalled
    /// after `time_ms`, the interval starts that much earlier, but in the run's second half.
    #[track_caller]
    pub fn expect_service_after(&self, time_ms: i64, replicas: Range<u64>) {
        let earliest_ms = time_ms.min(self.duration_ms / 2);
        let mut times_ms =
            (earliest_ms..=self.duration_ms).filter(|&time_ms| !self.overlaps_host_stall(time_ms..time_ms + 1));
        let time_ms = times_ms.nth_back((self.duration_ms - time_ms) as usize).unwrap_or(earliest_ms);
        for (line_type, replica) in replicas.map(|replica| ("decision", Some(replica))).chain([("applied", None)]) {
            let last_time_ms = self.get_times_ms(line_type, replica).into_iter().max();
            assert!(
                last_time_ms > Some(time_ms),
                "{line_type} {replica:?} ended at {last_time_ms:?}: {:#}",
                self.report
            );
        }
    }
}
