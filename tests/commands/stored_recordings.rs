//! Recordings and incidents of every format version give the records and the figures that the last release read from them.

use crate::fixture::{create_command, run_binary};
use quorumloop_wire::Digest;
use std::path::Path;

/// The directory, the start of its export's SHA-256 hash, and its missed deadlines.
const RECORDINGS: [(&str, &str, &str); 11] = [
    ("version-1/simulation", "2a990f52", "0 of 50"),
    ("version-1/inverter/data", "372ed0b0", "2 of 96"),
    ("version-2/simulation", "c61c0afb", "6 of 60"),
    ("release-0.2.0/simulation", "bbe4a0f9", "6 of 60"),
    ("release-0.2.0/inverter/data", "59c953da", "0 of 630"),
    ("version-3/simulation", "2a61b28d", "4 of 100"),
    ("version-3/incident", "65204420", "0 of 65"),
    ("version-4/simulation", "d0d4c644", "4 of 100"),
    ("release-0.3.0/inverter/data", "be00275f", "0 of 64"),
    ("release-0.4.0/simulation", "f35e9119", "6 of 60"),
    ("release-0.4.0/inverter/data", "45d3a558", "0 of 868"),
];

#[test]
fn every_version_is_checked_exported_plotted_and_replayed() {
    let (directory, output_directory) =
        (&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data"), tempfile::tempdir().unwrap());
    let page_path = output_directory.path().join("report.html");
    for (name, expected_digest, misses) in RECORDINGS {
        let report = run_binary(directory, &format!("check {name}"), 0);
        for part in ["only that release can re-execute", &format!(" {misses} deadlines"), "violations 0"] {
            assert!(report.contains(part), "{name}: expected {part:?} in\n{report}");
        }
        let export = create_command(directory, &format!("export {name}")).output().unwrap().stdout;
        assert_eq!(format!("{:?}", Digest::compute(&[&export])), expected_digest, "{name}");
        run_binary(directory, &format!("report {name} --output {}", page_path.display()), 0);
        let page = std::fs::read_to_string(&page_path).unwrap();
        assert!(page.contains("only that release can re-execute") && page.contains("<svg"), "{name}");
        let replay = run_binary(directory, &format!("replay {name} --loop 0"), 0);
        assert!(replay.contains(" 0 steps reproduced bit for bit, 0 differ"), "{name}: {replay}");
    }
}

#[test]
fn the_steps_of_version_6_are_reexecuted() {
    let directory = &Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/version-6");
    for (name, expected_digest, misses, step_count) in
        [("simulation", "d9ec60af", "6 of 60", 30), ("incident", "0d7f1bfa", "0 of 154", 55)]
    {
        let report = run_binary(directory, &format!("check {name}"), 0);
        assert!(report.contains(&format!(" {misses} deadlines")), "{name}: {report}");
        // The inverter has had another version since, so its states are converted and only its setpoints are compared.
        assert!(report.lines().any(|line| line == "violations 0 (2 checks lacked their records)"), "{name}: {report}");
        let export = create_command(directory, &format!("export {name}")).output().unwrap().stdout;
        assert_eq!(format!("{:?}", Digest::compute(&[&export])), expected_digest, "{name}");
        let replay = run_binary(directory, &format!("replay {name} --loop 0"), 0);
        assert!(replay.contains(&format!(" {step_count} steps reproduced bit for bit, 0 differ")), "{name}: {replay}");
    }
}

#[test]
fn the_steps_of_version_7_are_reexecuted_with_their_states_and_parameters() {
    let directory = &Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data/commit-8940238b");
    let replay = run_binary(directory, "replay simulation --loop 0", 0);
    assert!(
        replay.contains(" 40 steps reproduced bit for bit, 0 differ") && !replay.contains("has changed"),
        "{replay}"
    );
}
