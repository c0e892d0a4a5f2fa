//! The audit entries and the telemetry of a removed site outlast its replicas.

use crate::changes::HOST_FILE;
use crate::dispatch_proxy::{read_message, write_message};
use crate::lying_replica::create_generation_report;
use crate::{NODE_NAMES, Site};
use rustix::process::Signal;
use serde_json::json;
use std::fs;
use std::net::TcpStream;

const SECOND_REPLICAS: [&str; 4] = ["replica4", "replica5", "replica6", "replica7"];

/// A running deployment whose file no longer has the site `north`, which has replicas of its own.
struct Removal {
    site: Site,
    /// The options of `telemetry` that select `rows`.
    range: String,
    rows: String,
}

impl Removal {
    /// `further_names` are the nodes that `site` has besides the usual ones. `north` becomes its last site, and gets `loop_id`.
    fn start_nodes(mut site: Site, further_names: &[&'static str], loop_id: u32) -> Self {
        (20..).zip(SECOND_REPLICAS).for_each(|(host, name)| site.add_replica(name, host));
        let first_text = site.read_file("quorumloop.toml");
        fs::write(site.get_path("quorumloop.toml"), format!("{first_text}\n{}", site.create_second_site())).unwrap();
        for name in [HOST_FILE, "former.toml"] {
            fs::copy(site.get_path("quorumloop.toml"), site.get_path(name)).unwrap();
        }
        site.start_hosts(&[&NODE_NAMES[..], further_names, &SECOND_REPLICAS, &["sensor1", "actuator1"]].concat());
        site.wait_for_recovery();
        site.command_loop("north/0", 777, 1);
        let range = site.wait_for_range();
        let rows = site.run_to_end(&format!("telemetry --loop north/0 {range}"), 0).0;
        assert!(rows.lines().count() > 2, "{rows}");
        fs::write(site.get_path("quorumloop.toml"), first_text).unwrap();
        Self { site, range, rows: rows.replace("north/0", &loop_id.to_string()) }
    }

    fn start_two_sites() -> Self {
        Self::start_nodes(Site::new(1), &[], 1)
    }

    fn remove_replicas(&self) {
        SECOND_REPLICAS.into_iter().for_each(|name| self.site.remove_replica(name));
        self.site.run_command("apply --allow-removal", 0);
    }

    #[track_caller]
    fn expect_data(&self) {
        let Self { site, range, rows } = self;
        assert_eq!(site.read_configuration().nodes.len(), NODE_NAMES.len());
        let audit_log = site.run_to_end("audit", 0).0;
        assert!(audit_log.lines().any(|line| line.contains("=777") && !line.contains("UNVERIFIED")), "{audit_log}");
        assert_eq!(&site.run_to_end(&format!("telemetry --removed-loop 1 {range}"), 0).0, rows);
    }
}

#[test]
fn the_data_of_a_removed_site_outlasts_the_later_removal_of_its_replicas() {
    for options in ["", " --defer"] {
        let removal = Removal::start_two_sites();
        removal.site.run_command(&format!("apply --allow-removal{options}"), 0);
        removal.remove_replicas();
        removal.expect_data();
    }
}

#[test]
fn the_data_of_a_site_that_is_removed_with_its_replicas_outlasts_them() {
    let removal = Removal::start_two_sites();
    removal.remove_replicas();
    removal.expect_data();
}

#[test]
fn a_request_without_a_key_starts_no_copy_and_prevents_none() {
    let mut removal = Removal::start_two_sites();
    let site = &mut removal.site;
    site.run_command("apply --allow-removal", 0);
    SECOND_REPLICAS.into_iter().for_each(|name| site.stop_node(name, Signal::TERM));
    let forged_order = json!({ "json": r#"{"nonce":1,"spare_ids":[]}"#, "signature": "00".repeat(64) });
    for name in &NODE_NAMES[..4] {
        let address = site.read_configuration().get_node_by_name(name).unwrap().address.to_string();
        for arguments in [json!(null), forged_order.clone()] {
            let mut stream = TcpStream::connect(&address).unwrap();
            let request = json!({ "nonce": "00".repeat(16), "name": "archive", "arguments": arguments });
            write_message(&mut stream, request.to_string().as_bytes()).unwrap();
            let response = read_message(&mut stream).unwrap();
            assert!(response[64..].starts_with(br#"{"Err""#), "{}", String::from_utf8_lossy(&response[64..]));
        }
    }
    site.start_hosts(&SECOND_REPLICAS);
    removal.remove_replicas();
    removal.expect_data();
}

#[test]
fn a_spare_that_hides_its_data_does_not_block_its_removal() {
    for stopped_names in [&["replica7"][..], &["replica6", "replica7"]] {
        let mut removal = Removal::start_two_sites();
        removal.site.run_command("apply --allow-removal", 0);
        stopped_names.iter().for_each(|name| removal.site.stop_node(name, Signal::TERM));
        removal.site.start_named_liar("replica4", |name, _| match name {
            "generation" => create_generation_report(Some(1)),
            "change" => json!({ "Ok": "Stop" }),
            "apply" => json!({ "Ok": {} }),
            _ => json!({ "Err": "no" }),
        });
        removal.remove_replicas();
        // What only one correct spare has is unconfirmed.
        if stopped_names.len() == 1 {
            removal.expect_data();
        }
    }
}

#[test]
fn the_telemetry_of_a_removed_site_outlasts_the_shard_that_has_copied_it() {
    let (site, further_replicas) = (Site::new(1), ["replica10", "replica11", "replica12", "replica13"]);
    (30..).zip(further_replicas).for_each(|(host, name)| site.add_replica(name, host));
    let text = format!("{}\n{}", site.read_file("quorumloop.toml"), site.create_site_table("south", 2));
    fs::write(site.get_path("quorumloop.toml"), text).unwrap();
    let removal = Removal::start_nodes(site, &[&further_replicas[..], &["sensor2", "actuator2"]].concat(), 2);
    removal.remove_replicas();
    let Removal { site, range, rows } = removal;
    let mut document: toml::Table = site.read_file("quorumloop.toml").parse().unwrap();
    document["site"].as_array_mut().unwrap().remove(0);
    fs::write(site.get_path("quorumloop.toml"), document.to_string()).unwrap();
    site.run_command("apply --allow-removal", 0);
    assert_eq!(site.run_to_end(&format!("telemetry --config former.toml --removed-loop 2 {range}"), 0).0, rows);
}
