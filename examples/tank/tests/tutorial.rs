//! The controller `tank` as native code, in a binary of its own.

use std::process::Command;

#[track_caller]
fn run_tank(arguments: &[&str]) -> String {
    let output = Command::new(env!("CARGO_BIN_EXE_tank")).args(arguments).output().unwrap();
    let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    // A loaded host makes a run inconclusive, and so the check of its recording.
    let is_inconclusive = matches!(arguments[0], "run" | "check") && text.contains("Inconclusive: ");
    assert_eq!(output.status.code(), Some(if is_inconclusive { 3 } else { 0 }), "{text}");
    text
}

#[test]
fn the_controller_passes_check_controller() {
    assert!(run_tank(&["check-controller", "tank"]).contains("PASS"));
}

#[test]
fn real_processes_compensate_a_leak_while_a_replica_lies() {
    let directory = format!("{}/tank-{}", env!("CARGO_TARGET_TMPDIR"), std::process::id());
    run_tank(&["run", "liar.toml", "--output-directory", &directory]);
    run_tank(&["check", &directory]);
    let export = run_tank(&["export", &directory, "--loops", "0"]);
    std::fs::remove_dir_all(directory).unwrap();

    let last_application = export.lines().rfind(|line| line.contains(r#""applied""#)).unwrap();
    let (_, setpoints) = last_application.split_once(r#""setpoints":["#).unwrap();
    let valve: f32 = setpoints.split_once(']').unwrap().0.parse().unwrap();
    // A level of 2 m needs 0.5 before the leak and 0.625 after it. Missed periods close the valve and so add to that.
    assert!((0.6..=1.0).contains(&valve), "{last_application}");
}
