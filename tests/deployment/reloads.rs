//! Reloads of files that a node must not apply.

use super::{Site, wait_until};
use std::fs;

#[test]
fn a_reload_takes_no_key_from_an_invalid_or_foreign_file() {
    let mut site = Site::new(1);
    site.start_node("replica0");
    site.wait_for_log("replica0", "is running");
    site.run_command("replace replica1", 0);
    let path = &site.get_path("quorumloop.toml");
    let text = fs::read_to_string(path).unwrap();
    let settings: toml::Table = text.parse().unwrap();
    let reload_text = |text: String, expected: &str| {
        let read_log = || fs::read_to_string(site.get_path("replica0.log")).unwrap();
        fs::write(path, text).unwrap();
        site.reload_nodes();
        wait_until(expected, || read_log().contains(expected) || read_log().contains("has a new key"));
        read_log().contains("has a new key")
    };
    let (zeros, exchange_key) = ("0".repeat(64), &settings["replica"][3]["public_key"].as_str().unwrap()[64..]);
    for (old, new, expected) in [
        ("\"inverter\"", "\"inverterx\"", "inverterx"),
        ("\"inverter\"", "\"droop\"\nunknown_key = 1", "unknown_key"),
        (settings["cluster_id"].as_str().unwrap(), &zeros[..32], "is of another cluster"),
        (exchange_key, &zeros, "cannot replace the key of replica3"),
    ] {
        assert!(!reload_text(text.replace(old, new), expected), "{expected}");
    }
    assert!(reload_text(text.replace("\"inverter\"", "\"droop\""), "has a new key"));
}
