//! The audit entries and the telemetry of a removed site outlast its replicas.

use crate::changes::HOST_FILE;
use crate::{NODE_NAMES, Site};
use std::fs;

const SECOND_REPLICAS: [&str; 4] = ["replica4", "replica5", "replica6", "replica7"];

/// Removes a site that has replicas of its own, and removes those with it or by a second `apply`.
fn check_removal(is_one_change: bool) {
    let mut site = Site::new(1);
    (10..).zip(SECOND_REPLICAS).for_each(|(host, name)| site.add_replica(name, host));
    let first_text = site.read_file("quorumloop.toml");
    fs::write(site.get_path("quorumloop.toml"), format!("{first_text}\n{}", site.create_second_site())).unwrap();
    fs::copy(site.get_path("quorumloop.toml"), site.get_path(HOST_FILE)).unwrap();
    site.start_hosts(&[&NODE_NAMES[..], &SECOND_REPLICAS, &["sensor1", "actuator1"]].concat());
    site.wait_for_recovery();
    site.command_loop("north/0", 777, 1);
    let range = site.wait_for_range();
    let read_rows = |site: &Site, selection: &str| {
        let text = site.run_to_end(&format!("telemetry {selection} {range}"), 0).0;
        text.replace("north/0", "1")
    };
    let rows = read_rows(&site, "--loop north/0");
    assert!(rows.lines().count() > 2, "{rows}");

    fs::write(site.get_path("quorumloop.toml"), first_text).unwrap();
    if !is_one_change {
        site.run_command("apply --allow-removal", 0);
    }
    SECOND_REPLICAS.into_iter().for_each(|name| site.remove_replica(name));
    site.run_command("apply --allow-removal", 0);
    assert_eq!(site.read_configuration().nodes.len(), NODE_NAMES.len());
    let audit_log = site.run_to_end("audit", 0).0;
    assert!(audit_log.lines().any(|line| line.contains("=777") && !line.contains("UNVERIFIED")), "{audit_log}");
    assert_eq!(read_rows(&site, "--removed-loop 1"), rows);
}

#[test]
fn the_data_of_a_removed_site_outlasts_the_later_removal_of_its_replicas() {
    check_removal(false);
}

#[test]
fn the_data_of_a_site_that_is_removed_with_its_replicas_outlasts_them() {
    check_removal(true);
}
