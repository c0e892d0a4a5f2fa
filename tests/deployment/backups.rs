//! `backup` on running nodes, and `restore` after the loss of their disks.

use crate::virtual_hosts::HostFault;
use crate::{NODE_NAMES, Site, wait_until};
use quorumloop_configuration::stored::AppliedFile;
use quorumloop_node::{CheckpointFile, read_stored_generation};
use quorumloop_wire::{Certificate, Checkpoint, CheckpointId, ClusterId};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

/// Outputs its command, and the largest one that it has had.
pub const CONTROLLER: &str = r#"
#include "quorumloop.h"
static void compute_step(void *state, const quorumloop_input *input, float *setpoints) {
    float *power_max = state;
    setpoints[0] = input->command ? input->command[0] : 0;
    setpoints[1] = *power_max = setpoints[0] > *power_max ? setpoints[0] : *power_max;
}
static const quorumloop_controller CONTROLLER = {
    .abi_version = QUORUMLOOP_ABI_VERSION, .version = 1, .name = "maximum", .state_size = 4, .step = compute_step,
    .channels = (const quorumloop_channel[]){{.name = "power", .unit = "kW"}}, .channel_count = 1,
    .sources = (const quorumloop_source[]){{"meter", (const uint32_t[]){0}, 1}}, .source_count = 1,
    .setpoints = (const quorumloop_setpoint[]){{"power", "kW", -1}, {"power_max", "kW", -1}}, .setpoint_count = 2,
    .command_fields = (const quorumloop_command_field[]){{"power", 0, 1000}}, .command_field_count = 1,
};
const quorumloop_controller *quorumloop_get_controller(void) { return &CONTROLLER; }
"#;

impl Site {
    /// Returns running nodes whose loops have the commands 100 and 200, and the directory `backup` with those.
    fn create_with_backup() -> Self {
        let mut site = Self::new(2);
        site.compile_library("maximum", CONTROLLER);
        site.edit_configuration("\"inverter\"", "'maximum'\ncontroller_library = 'libmaximum.so'");
        site.start_nodes();
        site.run_command("dispatch --loop 0 power=100", 0);
        site.run_command("dispatch --loop 1 power=200", 0);
        let summary: Value = site.read_json_output("backup backup --json");
        assert_eq!(summary["files"], json!(["quorumloop.toml", "applied.toml", "libmaximum.so", "states.json"]));
        site
    }

    fn scrape_setpoint(&self, loop_name: &str, setpoint_name: &str) -> Option<f64> {
        let labels = [format!("loop=\"site0/{loop_name}\""), format!("\"{setpoint_name}\"")];
        let is_selected =
            |line: &&str| line.starts_with("quorumloop_setpoint{") && labels.iter().all(|label| line.contains(label));
        self.scrape_metrics(6).lines().find(is_selected)?.rsplit(' ').next()?.parse().ok()
    }

    /// Checks that each loop is tripped, and that it has no command and the maximum `expected_maxima` after a reset.
    fn check_restored_loops(&self, expected_maxima: &[f64]) {
        let status = self.wait_for_recovery();
        assert_eq!(status["tripped_loops"].as_array().unwrap().len(), expected_maxima.len(), "{status}");
        assert_eq!(status["initial_state_loops"], json!([]));
        let refusal = self.run_command("dispatch --all power=5", 1);
        assert!(refusal.contains("operator's trip"), "{refusal}");
        self.run_command("reset --all", 0);
        for (index, &expected) in expected_maxima.iter().enumerate() {
            let read_setpoints = || ["power", "power_max"].map(|name| self.scrape_setpoint(&index.to_string(), name));
            wait_until("the restored state is in force", || read_setpoints() == [Some(0.0), Some(expected)]);
        }
    }

    fn start_all_nodes(&mut self) {
        NODE_NAMES.into_iter().for_each(|name| self.start_node(name));
    }
}

#[test]
fn a_restore_onto_new_hosts_keeps_the_controllers_state_and_trips_every_loop() {
    let mut site = Site::create_with_backup();
    site.run_command("dispatch --loop 0 power=900", 0);
    site.stop_all_nodes(Signal::KILL);
    fs::remove_dir_all(site.get_path("data")).unwrap();
    for index in 0..4 {
        site.run_command(&format!("replace replica{index} --address {}.{}", site.subnet, index + 1), 0);
    }
    site.edit_configuration("loop_count = 2", "loop_count = 3");
    let output = site.run_command("restore backup", 0);
    assert!(output.contains("loops that the backup lacks: site0/2"), "{output}");
    site.start_all_nodes();
    site.check_restored_loops(&[100.0, 200.0, 0.0]);

    site.run_command("dispatch --loop 0 power=300", 0);
    site.stop_all_nodes(Signal::TERM);
    site.start_all_nodes();
    wait_until("the later command is in force", || {
        site.wait_for_recovery();
        site.scrape_setpoint("0", "power") == Some(300.0)
    });
    site.stop_all_nodes(Signal::TERM);
    assert!(site.run_command("check data --controller-library libmaximum.so", 0).contains("violations 0"));
}

#[test]
fn no_surviving_disk_brings_back_a_command_from_before_a_restore() {
    let mut site = Site::create_with_backup();
    site.run_command("dispatch --all power=900", 0);
    site.stop_all_nodes(Signal::TERM);
    site.run_command("restore backup", 0);
    // A further change before the first start keeps the restored states.
    site.edit_configuration("period_us = 20000", "period_us = 25000");
    site.run_command("apply --keep everything", 0);
    site.start_all_nodes();
    site.check_restored_loops(&[100.0, 200.0]);
}

#[test]
fn a_restore_keeps_the_ids_of_the_backup_if_a_file_of_generation_0_was_edited() {
    let mut site = Site::create_with_backup();
    site.stop_all_nodes(Signal::KILL);
    fs::remove_dir_all(site.get_path("data")).unwrap();
    site.edit_configuration("loop_count = 2", "loops = ['2', '0', '1']");
    site.run_command("restore backup", 0);
    site.start_all_nodes();
    site.check_restored_loops(&[100.0, 200.0, 0.0]);
}

#[test]
fn a_restore_needs_no_option_if_only_the_replicas_are_lost() {
    let mut site = Site::create_with_backup();
    for name in &NODE_NAMES[2..] {
        site.stop_node(name, Signal::KILL);
        fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap();
    }
    assert!(site.run_command("restore backup", 1).contains("replica0 lacks it"));
    site.stop_all_nodes(Signal::TERM);
    site.start_all_nodes();
    site.check_restored_loops(&[100.0, 200.0]);
}

#[test]
fn a_loop_that_was_renamed_since_the_backup_gets_its_state() {
    let mut site = Site::create_with_backup();
    site.stop_all_nodes(Signal::TERM);
    // Another period gives the shard the new name as its bound name.
    site.edit_configuration("period_us = 20000", "period_us = 25000");
    site.edit_configuration("loop_count = 2", "loops = ['0', 'west']");
    site.run_command("apply --rename site0/1=west --keep everything", 0);
    let output = site.run_command("restore backup --keep everything", 0);
    assert!(output.contains("their new names: site0/1 to site0/west"), "{output}");
    site.start_all_nodes();
    site.wait_for_recovery();
    site.run_command("reset --all", 0);
    wait_until("the restored state is in force", || site.scrape_setpoint("west", "power_max") == Some(200.0));
}

#[test]
fn a_generation_that_the_backup_lacks_does_not_undo_a_restore() {
    let mut site = Site::create_with_backup();
    for loop_count in 2..4 {
        site.edit_configuration(&format!("loop_count = {loop_count}"), &format!("loop_count = {}", loop_count + 1));
        site.run_command("apply", 0);
    }
    site.run_command("dispatch --all power=900", 0);
    // The stopped hosts keep generation 2. The workstation has only the backup, and a clock that has not been set.
    site.prepare_virtual_hosts();
    site.set_host_fault(HostFault::WallOffsetNs, -quorumloop_node::read_system_clock().now);
    let restore_without_hosts = |site: &mut Site| {
        site.stop_all_nodes(Signal::TERM);
        fs::rename(site.get_path("data"), site.get_path("hosts")).unwrap();
        fs::copy(site.get_path("backup/quorumloop.toml"), site.get_path("quorumloop.toml")).unwrap();
        assert!(site.create_virtual_command("restore backup").output().unwrap().status.success());
        fs::rename(site.get_path("hosts"), site.get_path("data")).unwrap();
    };
    restore_without_hosts(&mut site);
    site.start_all_nodes();
    site.check_restored_loops(&[100.0, 200.0]);

    // After a second loss, the same backup gives a generation that the sensor and actuator nodes have passed.
    site.edit_configuration("loop_count = 2", "loop_count = 3");
    site.run_command("apply", 0);
    restore_without_hosts(&mut site);
    NODE_NAMES[2..].iter().for_each(|name| fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap());
    let refusal = site.run_command("apply --supersede --allow-removal", 2);
    assert!(refusal.contains("does not follow from the last `restore`"), "{refusal}");
    site.run_command("restore backup --supersede --allow-removal", 0);
    site.start_all_nodes();
    site.check_restored_loops(&[100.0, 200.0]);
}

#[test]
fn a_backup_during_a_deferred_change_has_the_running_generation() {
    let mut site = Site::create_with_backup();
    site.edit_configuration("period_us = 20000", "period_us = 25000");
    site.run_command("apply --keep everything --defer", 0);
    assert_eq!(site.read_json_output("backup deferred --json")["generation"], 0);
    site.stop_all_nodes(Signal::TERM);
    site.run_command("restore deferred --keep everything", 0);
    site.start_all_nodes();
    site.check_restored_loops(&[100.0, 200.0]);
}

#[test]
fn a_certificate_from_before_a_restore_is_invalid_after_it() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.run_command("backup backup", 0);
    site.stop_all_nodes(Signal::TERM);
    let former = site.read_configuration().cluster;
    let file = CheckpointFile::decode(&fs::read(site.get_path("data/replica0/checkpoints")).unwrap(), &former.id);
    let certificate = &file.unwrap().certificates[&0];
    site.run_command("restore backup", 0);
    let cluster = site.read_configuration().cluster;
    assert!(former.is_current_certificate(0, certificate) && !cluster.is_current_certificate(0, certificate));
    assert_eq!(cluster.predecessors, []);
}

#[test]
fn a_backup_of_stopped_nodes_ignores_a_forged_checkpoint() {
    let mut site = Site::new(1);
    site.start_nodes();
    site.run_command("backup first", 0);
    site.stop_all_nodes(Signal::TERM);
    let (path, cluster_id) = (site.get_path("data/replica0/checkpoints"), site.read_configuration().cluster.id);
    let mut file = CheckpointFile::decode(&fs::read(&path).unwrap(), &cluster_id).unwrap();
    let bytes = file.certificates.get_mut(&0).unwrap();
    let (checkpoint, mut forged) = (Certificate::parse_checkpoint(bytes).unwrap(), Vec::new());
    Checkpoint { id: CheckpointId { slot: 1 << 40, ..checkpoint.id }, ..checkpoint }.encode(&mut forged);
    bytes[..forged.len()].copy_from_slice(&forged);
    fs::write(path, file.encode(&cluster_id)).unwrap();
    site.run_command("backup second", 0);
    let states: Value = serde_json::from_slice(&fs::read(site.get_path("second/states.json")).unwrap()).unwrap();
    let bytes = hex::decode(states["certificates"]["0"].as_str().unwrap()).unwrap();
    assert!(Certificate::parse_checkpoint(&bytes).unwrap().id.slot < 1 << 40);
}

#[test]
fn each_mistake_with_a_backup_is_refused_and_changes_nothing() {
    let site = Site::create_with_backup();
    let read_configuration = || fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();
    let (text, states) = (read_configuration(), fs::read_to_string(site.get_path("backup/states.json")).unwrap());
    assert!(site.run_command("backup backup", 2).contains("is not an empty directory"));
    assert!(site.run_command("restore data/replica0", 2).contains("expected a directory that `quorumloop backup`"));
    let (start, end) = states.split_at(states.len() - 30);
    let flipped = format!("{start}{}{}", if end.starts_with('0') { '1' } else { '0' }, &end[1..]);
    let cluster_id = &states.split_once("\"cluster_id\":\"").unwrap().1[..32];
    for (edited, expected) in [
        (start.into(), "it is damaged"),
        (flipped, "the state of site0/1 is damaged"),
        (states.replacen("\"version\":1", "\"version\":9", 1), "its format version is 9"),
        (states.replace(cluster_id, &"0".repeat(32)), "another cluster_id"),
    ] {
        fs::write(site.get_path("backup/states.json"), edited).unwrap();
        let refusal = site.run_command("restore backup", 2);
        assert!(refusal.contains(expected), "{refusal}");
    }
    assert_eq!(read_configuration(), text);

    site.edit_configuration("loop_count = 2", "loop_count = 1");
    assert!(site.run_command("backup partial", 2).contains("has other loops or settings than the replicas"));
    assert!(!site.get_path("partial").exists());
}

#[test]
fn a_second_restore_with_the_backups_file_outranks_the_generations_since_the_first() {
    let mut site = Site::create_with_backup();
    site.run_command("restore backup", 0);
    site.check_restored_loops(&[100.0, 200.0]);
    site.apply_live("recording_budget_mib = 1024", "recording_budget_mib = 512", "");
    site.stop_all_nodes(Signal::TERM);
    let generation = read_stored_generation(&site.get_path("data/replica0"), &read_cluster_id(&site));
    wait_until("a second has passed per generation", || UNIX_EPOCH.elapsed().unwrap().as_secs() > generation.into());
    fs::rename(site.get_path("data"), site.get_path("remote")).unwrap();
    fs::copy(site.get_path("backup/quorumloop.toml"), site.get_path("quorumloop.toml")).unwrap();
    site.run_command("restore backup", 0);
    fs::rename(site.get_path("remote"), site.get_path("data")).unwrap();
    site.start_all_nodes();
    site.check_restored_loops(&[100.0, 200.0]);
}

fn read_cluster_id(site: &Site) -> ClusterId {
    AppliedFile::parse_text(&site.read_file("backup/applied.toml")).unwrap().unwrap().cluster_id
}

#[test]
fn restored_replicas_start_beside_one_that_has_missed_the_restore() {
    let mut site = Site::create_with_backup();
    fs::copy(site.get_path("quorumloop.toml"), site.get_path(crate::changes::HOST_FILE)).unwrap();
    site.stop_all_nodes(Signal::TERM);
    site.run_command("restore backup", 0);
    // It can store no file, and so stays in generation 0 with its state.
    fs::remove_file(site.get_path("data/replica3/applied.toml")).unwrap();
    fs::create_dir_all(site.get_path("data/replica3/applied.toml/blocked")).unwrap();
    site.start_hosts(&["replica3"]);
    NODE_NAMES[2..5].iter().for_each(|name| fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap());
    NODE_NAMES[..5].iter().for_each(|name| site.start_node(name));
    wait_until("replica0 is voting", || site.fetch_node_status("replica0")["state"] == "voting");
}

#[test]
fn a_backup_in_an_existing_directory_has_a_library_at_its_relative_path() {
    let site = Site::create_with_backup();
    ["controllers", "volume"].iter().for_each(|name| fs::create_dir(site.get_path(name)).unwrap());
    fs::rename(site.get_path("libmaximum.so"), site.get_path("controllers/libmaximum.so")).unwrap();
    site.edit_configuration("'libmaximum.so'", "'controllers/libmaximum.so'");
    site.run_command("apply --allow-restart", 0);
    // No rename can replace a mount point.
    let read_inode = || site.get_path("volume").metadata().unwrap().ino();
    let inode = read_inode();
    site.run_command("backup volume", 0);
    assert_eq!(read_inode(), inode);
    site.run_command("restore volume --dry-run --config volume/quorumloop.toml --key-file keys/operator.key", 0);
}

#[test]
fn a_restore_onto_emptied_nodes_that_run_an_older_file_keeps_the_loops_of_the_backup() {
    let mut site = Site::create_with_backup();
    let initial_text = site.read_file("quorumloop.toml");
    site.apply_live("loop_count = 2", "loop_count = 3", "");
    site.run_command("dispatch --loop 2 power=300", 0);
    site.run_command("backup later", 0);
    site.stop_all_nodes(Signal::KILL);
    fs::remove_dir_all(site.get_path("data")).unwrap();
    fs::write(site.get_path("quorumloop.toml"), initial_text).unwrap();
    site.start_nodes();
    assert!(site.run_command("restore later", 2).contains("the change removes site0/2"));
    site.edit_configuration("loop_count = 2", "loops = ['0', '1', '3', '2']");
    site.run_command("restore later", 0);
    site.check_restored_loops(&[100.0, 200.0, 300.0, 0.0]);
}

#[test]
fn a_restore_whose_file_is_too_large_for_running_nodes_takes_effect_at_their_restart() {
    let mut site = Site::create_with_backup();
    site.edit_configuration("[[site]]", &format!("# {}\n[[site]]", "x".repeat(64 << 20)));
    assert!(site.run_command("restore backup", 1).contains("Stop all nodes, copy"));
    site.edit_configuration(&"x".repeat(64 << 20), "");
    site.stop_all_nodes(Signal::TERM);
    site.start_all_nodes();
    site.check_restored_loops(&[100.0, 200.0]);
}

#[test]
fn a_false_claim_of_a_state_stops_no_restored_loop() {
    let mut site = Site::create_with_backup();
    site.start_liar(
        |name, _| if name == "stored_loops" { json!({ "Ok": [0, 1] }) } else { json!({ "Err": "unknown" }) },
    );
    let correct_names = &NODE_NAMES[..5];
    correct_names.iter().for_each(|name| site.stop_node(name, Signal::TERM));
    site.run_command("restore backup", 0);
    correct_names.iter().for_each(|name| site.start_node(name));
    wait_until("the reset", || site.create_command("reset --all").output().unwrap().status.success());
    wait_until("the restored state is applied", || site.scrape_setpoint("1", "power_max") == Some(200.0));
}
