//! A generation's number proves neither that it follows from another, nor that two nodes run the same file.

use crate::changes::HOST_FILE;
use crate::dispatch_proxy::ProxiedRequest;
use crate::{NODE_NAMES, Site};
use quorumloop_configuration::keys::format_public_key;
use quorumloop_configuration::stored::AppliedFile;
use rustix::process::Signal;
use std::fs;

impl Site {
    /// Signs the edits of the operator's file into it as an `apply` does that reaches no node.
    pub fn sign_without_nodes(&self) {
        let text = self.read_file("quorumloop.toml");
        let base_text =
            if AppliedFile::parse_text(&text).unwrap().is_some() { text } else { self.read_file(HOST_FILE) };
        let edits = [(":7400", ":7600"), ("data_directory = \"data\"", "data_directory = \"absent\"")];
        edits.iter().for_each(|(old, new)| self.edit_configuration(old, new));
        fs::write(self.get_path("base.toml"), edits.iter().fold(base_text, |text, (old, new)| text.replace(old, new)))
            .unwrap();
        self.run_command("apply --from base.toml", 0);
        edits.iter().for_each(|(old, new)| self.edit_configuration(new, old));
    }

    /// Gives the running nodes the operator's file by a reload.
    fn reload_copied_file(&self) {
        let count_reloads = |name| self.read_file(&format!("{name}.log")).matches("reloaded").count();
        let former_counts = NODE_NAMES.map(count_reloads);
        self.copy_file_to_hosts();
        self.reload_nodes();
        crate::wait_until("the nodes reload", || NODE_NAMES.map(count_reloads) == former_counts.map(|count| count + 1));
    }
}

#[test]
fn a_higher_generation_does_not_replace_the_change_of_another_workstation() {
    let site = Site::install_hosts(1);
    site.apply_live("loop_count = 1", "loops = ['0', 'a']", "");
    let common_text = site.read_file("quorumloop.toml");
    for (old, new) in [("'a'", "'a', 'p'"), ("'p'", "'p', 'q'")] {
        site.edit_configuration(old, new);
        site.sign_without_nodes();
    }
    let higher_text = site.read_file("quorumloop.toml");
    fs::write(site.get_path("quorumloop.toml"), common_text).unwrap();
    site.apply_live("'a'", "'a', 'b'", "");
    site.run_command("trip --loop site0/b", 0);

    fs::write(site.get_path("quorumloop.toml"), higher_text).unwrap();
    assert!(site.run_command("apply", 2).contains("has generation 2 from another `apply`"));
    assert!(site.run_command("apply --supersede", 2).contains("the change removes site0/b"));
    site.edit_configuration("'q']", "'q', 'b']");
    assert!(site.run_command("apply --supersede", 0).contains("They run generation 4"));
    assert_eq!(site.fetch_operator_trips(), [2]);
}

#[test]
fn nodes_that_have_missed_three_generations_need_no_supersede() {
    let site = Site::install_hosts(1);
    site.apply_live("loop_count = 1", "loop_count = 2", "");
    for count in 2..5 {
        site.edit_configuration(&format!("loop_count = {count}"), &format!("loop_count = {}", count + 1));
        site.sign_without_nodes();
    }
    site.run_command("apply", 0);
    assert_eq!(site.wait_for_recovery()["sites"][0]["loop_count"], 5);
}

#[test]
fn apply_revokes_a_key_that_a_reload_has_added() {
    let site = Site::install_hosts(1);
    site.apply_live("loop_count = 1", "loop_count = 2", "");
    site.run_command("key add alice --actions trip", 0);
    site.reload_copied_file();
    let trip = format!("trip --all --key-file keys/alice.key --config {HOST_FILE}");
    site.run_command(&trip, 0);
    site.run_command("key revoke alice", 0);
    assert!(site.run_command("apply", 0).contains("They run generation 2"));
    assert!(!site.create_command(&trip).output().unwrap().status.success());
}

#[test]
fn neither_apply_nor_backup_brings_back_a_key_that_a_reload_has_revoked() {
    let site = Site::install_hosts(1);
    site.run_command("key add alice --actions trip", 0);
    site.run_command("apply", 0);
    let earlier_text = site.read_file("quorumloop.toml");
    site.run_command("key revoke alice", 0);
    site.reload_copied_file();
    for text in [earlier_text.clone(), earlier_text.replace("loop_count = 1", "loop_count = 2")] {
        fs::write(site.get_path("quorumloop.toml"), text).unwrap();
        assert!(site.run_command("apply", 2).contains("the key alice has been revoked"));
    }
    site.edit_configuration("loop_count = 2", "loop_count = 1\nparameters.rated_power_kw = 9000");
    site.run_command("backup backup", 0);
    assert_eq!(site.read_file("backup/quorumloop.toml"), site.read_file(HOST_FILE));
}

#[test]
fn the_first_apply_takes_a_new_key_but_none_that_a_reload_has_revoked() {
    let site = Site::new(1);
    site.run_command("key add alice --actions trip", 0);
    let mut site = site.start_installed_hosts();
    let earlier_text = site.read_file("quorumloop.toml");
    site.run_command("key revoke alice", 0);
    site.reload_copied_file();
    site.stop_all_nodes(Signal::TERM);
    site.start_hosts(&crate::NODE_NAMES);
    site.wait_for_recovery();
    fs::write(site.get_path("quorumloop.toml"), earlier_text.replace("loop_count = 1", "loop_count = 2")).unwrap();
    assert!(site.run_command("apply", 2).contains("the key alice has been revoked"));
    // Release 0.5.0 has recorded a revocation only in the audit log.
    site.stop_all_nodes(Signal::TERM);
    for name in crate::NODE_NAMES {
        fs::remove_file(site.get_path(&format!("data/{name}/revoked_keys"))).unwrap();
    }
    site.start_hosts(&crate::NODE_NAMES);
    assert!(site.run_command("apply", 2).contains("the key alice has been revoked"));
    fs::copy(site.get_path(HOST_FILE), site.get_path("quorumloop.toml")).unwrap();
    site.run_command("key add bob --actions trip", 0);
    _ = fs::remove_file(site.get_path("keys/alice.key"));
    site.run_command("key add alice --actions trip", 0);
    site.run_command("apply", 0);
}

#[test]
fn the_actuator_node_of_a_removed_site_returns_tripped_under_another_site_name() {
    let mut site = Site::install_hosts(1);
    let table = site.create_second_site();
    site.apply_live("[[site]]", &format!("{table}[[site]]"), "");
    site.edit_configuration(&table, "");
    site.run_command("apply --allow-removal", 0);
    site.apply_live("loop_count = 1", "loop_count = 2", "");
    site.apply_live("[[site]]", &format!("{}[[site]]", table.replace("north", "south")), "");
    ["sensor1", "actuator1"].into_iter().for_each(|name| site.start_node(name));
    assert_eq!(site.fetch_operator_trips(), [3]);
}

#[test]
fn a_wrong_former_file_discards_no_state() {
    let mut site = Site::install_hosts(3);
    site.run_command("trip --loop site0/2", 0);
    site.edit_configuration("loop_count = 3", "loops = ['1', '2']");
    let edited_text = site.read_file("quorumloop.toml");
    assert!(site.run_command("apply --from quorumloop.toml", 2).contains("other loops or nodes than the replicas"));

    site.stop_all_nodes(Signal::TERM);
    fs::rename(site.get_path("data"), site.get_path("remote")).unwrap();
    site.run_command("apply --from quorumloop.toml", 0);
    fs::rename(site.get_path("remote"), site.get_path("data")).unwrap();
    let refusal = site.run_command("replica replica0", 2);
    assert!(refusal.contains("gives the id 0 of loop site0/0 to site0/1"), "{refusal}");

    fs::write(site.get_path("quorumloop.toml"), edited_text).unwrap();
    site.run_command("apply --allow-removal --from data/replica0/applied.toml", 0);
    site.copy_file_to_hosts();
    site.start_hosts(&NODE_NAMES);
    assert_eq!(site.fetch_operator_trips(), [2]);
}

#[test]
fn a_replica_cannot_pass_an_upload_on_to_another_node() {
    let site = Site::install_hosts(1);
    let (sender, uploads) = std::sync::mpsc::channel();
    site.start_proxies(move |request| {
        if String::from_utf8_lossy(&request.bytes).contains("Upload") {
            _ = sender.send(request.clone());
        }
        request.forward_to_replica()
    });
    site.run_command("apply --defer --config proxied.toml", 0);
    let upload = uploads.try_iter().find(|request| request.replica == 0).unwrap();
    let response = ProxiedRequest { replica: 1, ..upload }.forward_to_replica().unwrap();
    assert!(String::from_utf8_lossy(&response).contains("the order is for another node"));
}

#[test]
fn nodes_that_have_missed_an_apply_take_a_new_operator_key() {
    let site = Site::install_hosts(1);
    site.edit_configuration("loop_count = 1", "loop_count = 2");
    site.sign_without_nodes();
    let key = site.read_json_output("create-key successor --json")["public_key"].take();
    let former_key = format_public_key(&site.read_configuration().operator_public_key);
    site.edit_configuration(&former_key, key.as_str().unwrap());
    site.reload_copied_file();
    site.run_command("apply --key-file keys/successor.key", 0);
}
