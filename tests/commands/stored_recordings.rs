//! Recordings and incidents of every format version, as the version that wrote them reads them.

use crate::fixture::{create_command, run_binary};
use quorumloop_wire::Digest;
use std::path::Path;

/// The directory, the start of its export's SHA-256 hash, and the steps of loop 0 that `replay` reproduces. Those of version 1
/// are of a controller with other setpoints.
const RECORDINGS: [(&str, &str, usize); 8] = [
    ("version-1/simulation", "2a990f52", 0),
    ("version-1/inverter/data", "372ed0b0", 0),
    ("version-2/simulation", "c61c0afb", 30),
    ("release-0.2.0/simulation", "bbe4a0f9", 30),
    ("release-0.2.0/inverter/data", "59c953da", 210),
    ("version-3/simulation", "2a61b28d", 50),
    ("version-3/incident", "65204420", 65),
    ("version-4/simulation", "d0d4c644", 50),
];

#[test]
fn every_version_is_checked_exported_and_replayed_whole() {
    let directory = &Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data");
    for (name, expected_digest, step_count) in RECORDINGS {
        assert!(run_binary(directory, &format!("check {name}"), 0).contains("violations 0"), "{name}");
        let export = create_command(directory, &format!("export {name}")).output().unwrap().stdout;
        assert_eq!(format!("{:?}", Digest::compute(&[&export])), expected_digest, "{name}");
        let replay = run_binary(directory, &format!("replay {name} --loop 0"), 0);
        assert!(replay.contains(&format!(" {step_count} steps reproduced bit for bit, 0 differ")), "{name}: {replay}");
    }
}
