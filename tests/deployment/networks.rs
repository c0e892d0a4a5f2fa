//! A site whose nodes have an address on each of two networks.

use crate::hosts::{enter_namespace, run_ip};
use crate::{NODE_NAMES, Site, wait_until};
use rustix::process::Signal;
use serde_json::Value;
use std::net::TcpListener;

const ALARM: &str = "one of two networks has failed";

impl Site {
    /// The nodes are the hosts 1 to 6 on network 0, and 11 to 16 on network 1.
    fn create_with_two_networks(subnet: Option<&str>) -> Self {
        let mut site = Self::create_empty();
        site.subnet = subnet.map_or(site.subnet.clone(), String::from);
        let hosts =
            "--replicas N.1/N.11,N.2/N.12,N.3/N.13,N.4/N.14 --site N.5/N.15,N.6/N.16".replace('N', &site.subnet);
        site.run_command(&format!("init {hosts} --period-us 20000 --delay-bound-us 2500"), 0);
        site.edit_configuration("\naddress", "\npolling = 'sleep'\nworker_count = 1\naddress");
        site
    }

    /// Waits until `name` has the alarm with `cause`, while all nodes run.
    fn wait_for_network_alarm(&self, name: &str, cause: &str) {
        wait_until(cause, || {
            let output = self.create_command("status --json").output().unwrap();
            let status: Value = serde_json::from_slice(&output.stdout).unwrap();
            let nodes = status["nodes"].as_array().unwrap();
            let warnings = nodes.iter().find(|node| node["name"] == name).unwrap()["warnings"].to_string();
            warnings.contains(&format!("{ALARM}: {cause}"))
                && nodes.iter().all(|node| matches!(node["state"].as_str(), Some("running" | "voting")))
        });
    }
}

#[test]
fn a_second_network_is_added_node_by_node_and_serves_commands_and_metrics() {
    let mut site = Site::create_with_two_networks(None);
    site.edit_configuration("\nsecond_address", "\n#second_address");
    site.start_nodes();
    site.edit_configuration("\n#second_address", "\nsecond_address");
    for name in NODE_NAMES {
        site.stop_node(name, Signal::TERM);
        site.start_node(name);
        wait_until(name, || matches!(site.fetch_node_status(name)["state"].as_str(), Some("running" | "voting")));
        if name == NODE_NAMES[0] {
            site.wait_for_log(name, &format!("{ALARM}: network 1 delivers nothing from"));
        }
    }
    site.wait_for_recovery();
    let labels = "peer=\"sensor0\",network=\"1\"}";
    assert!(
        site.scrape_metrics(11)
            .lines()
            .any(|line| line.starts_with("quorumloop_network_failed") && line.ends_with(&format!("{labels} 0")))
    );

    // For the operator, network 0 now accepts connections and never answers.
    let _listeners = [1, 2, 3, 4, 5, 6].map(|host| {
        let [old, new] = [7400, 7300].map(|port| format!("{}.{host}:{port}", site.subnet));
        site.edit_configuration(&old, &new);
        TcpListener::bind(new).unwrap()
    });
    site.dispatch_power("--delay-ms 250", 0);
    assert_eq!(site.fetch_node_status("replica2")["state"], "voting");
}

#[test]
fn addresses_for_two_networks_are_checked() {
    let site = Site::create_empty();
    for (addresses, expected) in [
        ("a/e,b/f,c/g,d --site s/t,u/v", "has a second_address, but replica3 has none"),
        ("a/a,b/f,c/g,d/h --site s/t,u/v", "address and second_address both have the host a"),
        ("a/e:7400,b/e:7400,c/g,d/h --site s/t,u/v", "have the same address e:7400"),
        ("10.0.0.1/24,b,c,d", "neither HOST nor HOST/SECOND_HOST"),
        ("a/e/i,b,c,d", "neither HOST nor HOST/SECOND_HOST"),
    ] {
        let error = site.run_command(&format!("init --replicas {addresses}"), 2);
        assert!(error.contains(expected), "{error}");
    }
    site.run_command("init --replicas a/e,b/f,c/g,d/h --site s/t,u/v+w/x:7500", 0);
    assert!(site.run_command("replace actuator1 --address y", 2).contains("HOST/SECOND_HOST"));
    site.run_command("replace actuator1 --address y/z", 0);
    let configuration = site.read_configuration();
    let addresses = configuration.get_node_by_name("actuator1").unwrap().list_addresses().map(ToString::to_string);
    assert_eq!(Vec::from_iter(addresses), ["y:7400", "z:7500"]);
}

#[test]
#[ignore = "needs root, for network namespaces"]
fn either_network_can_be_absent_at_the_start_or_fail_in_one_direction() {
    enter_namespace("networks");
    let mut site = Site::create_with_two_networks(Some("192.0.2"));
    assert!(site.run_command("replica replica0", 75).contains("this host has neither address of replica0"));
    let add_addresses = |hosts: std::ops::RangeInclusive<u8>| {
        hosts.for_each(|host| run_ip(&format!("address add 192.0.2.{host}/32 dev lo")));
    };
    add_addresses(11..=16);
    NODE_NAMES.into_iter().for_each(|name| site.start_node(name));
    site.wait_for_network_alarm(
        "replica0",
        "network 0 delivers nothing from sensor0, actuator0, replica1, replica2, replica3",
    );
    site.dispatch_power("--delay-ms 250", 0);
    add_addresses(1..=6);
    site.wait_for_recovery();

    // The table `local` precedes all other rules unless it is moved.
    ["add priority 10 table local", "delete priority 0", "add priority 5 from 192.0.2.12 to 192.0.2.11 blackhole"]
        .into_iter()
        .for_each(|rule| run_ip(&format!("rule {rule}")));
    site.wait_for_network_alarm("replica0", "network 1 delivers nothing from replica1\"");
    let table = site.run_command("preflight replica0 --duration-s 1 --wait-s 1", 1);
    let find_row = |name: &str| table.lines().find(|line| line.contains(&format!("link to {name}"))).expect(&table);
    assert!(find_row("replica1 on network 1").contains("no answer"), "{table}");
    assert!(!find_row("replica1 on network 0").contains("no answer"), "{table}");
}
