//! A replica whose disk is damaged, full or slow follows its peers, also after changes and a restore.

use crate::changes::HOST_FILE;
use crate::virtual_hosts::HostFault;
use crate::{NODE_NAMES, Site, wait_until};
use quorumloop_configuration::stored::read_stored_text;
use rustix::io::Errno;
use rustix::process::Signal;
use std::fs;
use std::path::{Path, PathBuf};

/// Leaves out the recording, which a start does not read.
fn list_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::from_iter(directory.read_dir().unwrap().map(|entry| entry.unwrap().path()));
    paths
        .retain(|path| !path.ends_with("recording") && path.extension().is_none_or(|it| it != "new" && it != "backup"));
    paths.sort();
    paths.into_iter().flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

fn damage_file(path: &Path, generator: &mut fastrand::Rng) {
    let Some(mut bytes) = fs::read(path).ok().filter(|bytes| !bytes.is_empty()) else { return };
    let index = generator.usize(..bytes.len());
    match generator.u8(..4) {
        0 => return fs::remove_file(path).unwrap(),
        1 => bytes.truncate(index),
        _ => bytes[index] ^= 1 << generator.u8(..8),
    }
    fs::write(path, bytes).unwrap();
}

impl Site {
    /// Also waits until it has saved its state and its file under the generation of the operator's file.
    fn wait_for_rejoin(&self, name: &str) {
        let configuration = self.read_configuration();
        let directory = self.get_path(&format!("data/{name}"));
        let generation_field = format!("\"plan\":{{\"generation\":{},", configuration.plan.generation);
        wait_until(&format!("{name} votes and has saved"), || {
            // The operator's file differs from the nodes' once it has a `settled_generation`.
            let expected_text = match configuration.plan.lineage.settled_generation {
                None => Some(configuration.text.clone()),
                Some(_) => {
                    read_stored_text(&self.get_path("data/replica0")).filter(|it| it.contains(&generation_field))
                }
            };
            self.fetch_node_status(name)["state"] == "voting"
                && expected_text.is_some()
                && read_stored_text(&directory) == expected_text
                && quorumloop_node::read_stored_generation(&directory, &configuration.cluster.id)
                    == configuration.plan.generation
        });
    }

    fn restart_damaged_replica(&mut self, damage: impl FnOnce(&Path)) {
        self.stop_node("replica3", Signal::KILL);
        damage(&self.get_path("data/replica3"));
        self.start_hosts(&["replica3"]);
        self.wait_for_rejoin("replica3");
    }
}

#[test]
fn a_replica_rejoins_with_any_damaged_file_after_a_change_and_after_a_restore() {
    let (mut site, generator) = (Site::install_hosts(1), &mut fastrand::Rng::with_seed(57));
    site.apply_live("loop_count = 1", "loop_count = 2", "");
    site.run_command("set --loop site0/0 rated_power_kw=3000", 0);
    site.run_command("backup backup", 0);
    for arguments in ["trip --all", "restore backup"] {
        site.run_command(arguments, 0);
        site.wait_for_rejoin("replica3");
        let paths = list_files(&site.get_path("data/replica3"));
        for path in &paths {
            println!("after `{arguments}`: {}", path.display());
            site.restart_damaged_replica(|_| damage_file(path, generator));
        }
        site.restart_damaged_replica(|_| paths.iter().for_each(|path| damage_file(path, generator)));
        assert_eq!(site.fetch_operator_trips(), [0, 1]);
    }
}

#[test]
fn a_replica_rejoins_with_a_damaged_file_that_still_parses() {
    let mut site = Site::install_hosts(1);
    site.apply_live("loop_count = 1", "loop_count = 2", "");
    site.wait_for_rejoin("replica3");
    wait_until("replica3 has saved the generation", || site.get_path("data/replica3/saved_generation").exists());
    for (name, old, new) in [
        ("saved_generation", "1 ", "3 "),
        ("applied.toml", ".4:7400", ".4:7401"),
        ("applied.toml", "\"plan\":{\"generation\":1", "\"plan\":{\"generation\":3"),
    ] {
        site.restart_damaged_replica(|directory| {
            let text = fs::read_to_string(directory.join(name)).unwrap();
            assert!(text.contains(old), "{name}: {text}");
            fs::write(directory.join(name), text.replacen(old, new, 1)).unwrap();
        });
    }
}

#[test]
fn a_replica_without_its_file_waits_for_peers_that_start_later() {
    let mut site = Site::install_hosts(1);
    site.apply_live("loop_count = 1", "loop_count = 2", "");
    site.wait_for_rejoin("replica3");
    site.stop_all_nodes(Signal::TERM);
    fs::remove_file(site.get_path("data/replica3/applied.toml")).unwrap();
    // A supervisor repeats the start after this status.
    let message = site.run_command(&format!("replica replica3 --config {HOST_FILE}"), 75);
    assert!(message.contains("or start the other replicas"), "{message}");
    site.start_hosts(&NODE_NAMES);
    site.wait_for_recovery();
}

#[test]
fn a_replica_with_an_empty_disk_that_is_full_or_hangs_takes_the_generation_of_its_peers() {
    let mut site = Site::install_hosts(1);
    site.prepare_virtual_hosts();
    site.apply_live("loop_count = 1", "loop_count = 2", "");
    for (fault, value) in [(HostFault::WriteErrno, Errno::NOSPC.raw_os_error()), (HostFault::SyncDelayMs, 3_600_000)] {
        site.stop_node("replica3", Signal::KILL);
        fs::remove_dir_all(site.get_path("data/replica3")).unwrap();
        site.set_host_fault(fault, value);
        let mut command = site.create_virtual_command("replica replica3 --config");
        let log = fs::File::create(site.get_path("replica3.log")).unwrap();
        site.processes.insert("replica3", command.arg(site.get_path(HOST_FILE)).stderr(log).spawn().unwrap());
        site.wait_for_log("replica3", "runs generation 1");
        wait_until("replica3 is voting", || site.fetch_node_status("replica3")["state"] == "voting");
        if value == Errno::NOSPC.raw_os_error() {
            site.set_host_fault(HostFault::WriteErrno, 0);
            site.wait_for_rejoin("replica3");
        }
    }
}

#[test]
fn a_spare_with_an_empty_disk_takes_the_file_from_any_shard() {
    let mut site = Site::new(2);
    (4..8).for_each(|index| site.add_replica(&format!("replica{index}"), 3 + index));
    site.edit_configuration("loop_count = 2", "loop_count = 2\nshard_size = 1\nshard_count = 1");
    site.copy_file_to_hosts();
    site.add_replica("replica8", 11);
    site.sign_without_nodes();
    site.copy_file_to_hosts();
    site.edit_configuration("recording_budget_mib = 1024", "recording_budget_mib = 512");
    site.sign_without_nodes();
    // Only members of the second shard run.
    ["replica4", "replica5"].into_iter().for_each(|name| site.start_node(name));
    site.start_hosts(&["replica8"]);
    site.wait_for_log("replica8", "runs generation 2");
}
