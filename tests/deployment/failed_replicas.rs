//! Which replicas `status`, the metrics and `check` name when some have failed.

use super::{NODE_NAMES, Site, wait_until};
use rustix::process::Signal;
use std::fs;

impl Site {
    /// Returns the replicas for which the node at `host` has a sample of `metric` above 0.
    fn list_named_replicas(&self, host: u8, metric: &str) -> Vec<&str> {
        let metrics = self.scrape_metrics(host);
        let is_named = |name: &&str| {
            metrics
                .lines()
                .any(|line| line.starts_with(metric) && line.contains(&format!("{name}\"}}")) && !line.ends_with(" 0"))
        };
        NODE_NAMES[2..].iter().copied().filter(is_named).collect()
    }

    fn fetch_replica_states(&self) -> Vec<serde_json::Value> {
        NODE_NAMES[2..].iter().map(|name| self.fetch_node_status(name)["state"].take()).collect()
    }
}

#[test]
fn the_survivors_of_two_and_of_three_failed_replicas_are_not_blamed() {
    let mut site = Site::new(2);
    site.start_nodes();
    ["replica1", "replica2"].into_iter().for_each(|name| site.stop_node(name, Signal::KILL));
    wait_until("2 replicas wait", || {
        site.fetch_replica_states() == ["waiting", "unreachable", "unreachable", "waiting"]
    });
    for host in [1, 4] {
        wait_until("only the failed replicas are distrusted", || {
            site.list_named_replicas(host, "quorumloop_peer_distrusted") == ["replica1", "replica2"]
        });
    }
    let absent_replicas = site.list_named_replicas(6, "quorumloop_replica_absent_loops");
    assert!(absent_replicas.iter().all(|name| !site.processes.contains_key(name)), "{absent_replicas:?}");

    site.stop_node("replica0", Signal::KILL);
    wait_until("1 replica waits", || {
        site.fetch_replica_states() == ["unreachable", "unreachable", "unreachable", "waiting"]
    });
}

#[test]
fn check_names_a_replica_that_computes_wrong_results_and_finds_no_violation() {
    let mut site = Site::new(1);
    let fault = r#"if (getenv("IS_FAULTY") && access("fault", F_OK) == 0) state->integral = 0.123f;"#;
    let source =
        include_str!("../../examples/c/pressure.c").replace("    float error_bar", &format!("{fault} float error_bar"));
    site.compile_library("pressure", &format!("#include <stdlib.h>\n#include <unistd.h>\n{source}"));
    site.edit_configuration("\"inverter\"", "'pressure'\ncontroller_library = 'libpressure.so'");
    NODE_NAMES.into_iter().filter(|&name| name != "replica1").for_each(|name| site.start_node(name));
    let mut command = site.create_command("replica replica1");
    command.env("IS_FAULTY", "1").stderr(fs::File::create(site.get_path("replica1.log")).unwrap());
    site.processes.insert("replica1", command.spawn().unwrap());
    site.wait_for_recovery();
    site.run_command("dispatch --loop 0 target_bar=4", 0);
    // `check` and `export` refuse recordings that share only a few periods.
    wait_until("10 periods are applied", || {
        let output = site.create_command("export data/actuator0 --controller-library libpressure.so").output().unwrap();
        String::from_utf8_lossy(&output.stdout).matches(r#""type":"applied""#).count() >= 10
    });
    fs::write(site.get_path("fault"), "").unwrap();
    wait_until("replica1 has failed", || site.fetch_node_status("replica1")["state"] == "disagreeing");
    NODE_NAMES.into_iter().for_each(|name| site.stop_node(name, Signal::TERM));
    let text = site.run_command("check data --controller-library libpressure.so", 0);
    assert!(text.contains("replica1 was faulty, and the promises held") && text.contains("violations 0"), "{text}");
}

/// One site needs far fewer than 1,024 descriptors, so only the reservation at the start grows the table that far.
#[test]
fn a_replica_reserves_the_descriptors_of_many_sites() {
    let mut site = Site::new(1);
    site.start_node("replica0");
    site.wait_for_log("replica0", "is running");
    let status = fs::read_to_string(format!("/proc/{}/status", site.processes["replica0"].id())).unwrap();
    let table_size = status.lines().find_map(|line| line.strip_prefix("FDSize:")?.trim().parse::<usize>().ok());
    assert!(table_size >= Some(1024), "table_size={table_size:?}");
}

#[test]
fn a_node_and_preflight_refuse_a_shard_that_is_too_large_for_the_period() {
    let site = Site::new(1);
    let text = fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();
    for (key, value) in [("period_us", "2000"), ("delay_bound_us", "200"), ("loop_count", "512\nshard_size = 512")] {
        site.edit_configuration(text.lines().find(|line| line.starts_with(key)).unwrap(), &format!("{key} = {value}"));
    }
    for command in ["preflight replica0 --wait-s 1 --duration-s 1", "replica replica0"] {
        let output = site.run_command(command, 2);
        assert!(output.contains("set shard_size to at most 128 or period_us to at least 8000"), "{output}");
    }
}
