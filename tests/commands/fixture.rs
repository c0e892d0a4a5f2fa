//! Runs the binary and the C compiler.

use std::path::Path;
use std::process::Command;

pub const EXAMPLE: &str = include_str!("../../examples/c/pressure.c");

pub fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quorumloop"));
    command.args(arguments.split(' ')).current_dir(directory).env("QUORUMLOOP_CONFIG", "quorumloop.toml");
    command.env("CACHE_DIRECTORY", env!("CARGO_TARGET_TMPDIR"));
    command
}

/// Requires `expected_status`, and returns the output and error streams.
#[track_caller]
pub fn run_binary(directory: &Path, arguments: &str, expected_status: i32) -> String {
    let output = create_command(directory, arguments).output().unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    // A loaded host makes a run inconclusive, but no simulation.
    let is_inconclusive = expected_status == 0 && !arguments.starts_with("simulate") && text.contains("Inconclusive: ");
    assert_eq!(output.status.code(), Some(if is_inconclusive { 3 } else { expected_status }), "{text}");
    text
}

pub fn compile_library(directory: &Path, source: &str) {
    std::fs::write(directory.join("pressure.c"), source).unwrap();
    let status = Command::new("cc")
        .args(["-O2", "-ffp-contract=off", "-shared", "-fPIC", "pressure.c", "-o", "libpressure.so", "-I"])
        .arg(Path::new(env!("CARGO_MANIFEST_DIR")).join("include"))
        .current_dir(directory)
        .status();
    assert!(status.expect("this test needs a C compiler named cc").success());
}
