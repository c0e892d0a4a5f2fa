//! An actuator node runs no state that lacks an operator's trip which it has applied.

use super::create_breaker_site;
use crate::{NODE_NAMES, Site, wait_until};
use quorumloop_node::CheckpointFile;
use quorumloop_wire::Certificate;
use rustix::process::Signal;
use std::fs;

const REPLICA_NAMES: &[&str] = NODE_NAMES.split_at(2).1;
const ALARM: &str = "lacks an operator's trip";

impl Site {
    fn wait_for_applied_setpoints(&self, setpoints: &str) {
        let is_expected = |output: (String, _, String)| output.0 == "applied" && output.2 == setpoints;
        wait_until(setpoints, || self.read_outputs().pop().is_some_and(is_expected));
    }

    fn start_breaker_at_power() -> Self {
        let mut site = create_breaker_site(&["DECLARES_TRIP_RANGE", "DECLARES_TRIP_SETPOINTS", "TRIPS_ON_OVERLOAD"]);
        site.start_devices();
        site.start_replicas();
        site.wait_for_recovery();
        site.resume_power();
        site
    }

    fn resume_power(&self) {
        self.run_command("dispatch --all power=500 mode=0", 0);
        self.wait_for_applied_setpoints("500 0");
    }

    fn trip_loop(&self) {
        self.run_command("trip --all", 0);
        self.wait_for_applied_setpoints("0 2");
    }

    /// Starts the replicas, and checks that the actuator node applies nothing until its alarm.
    fn start_replicas_without_trip(&mut self) {
        wait_until("a miss", || self.read_outputs().pop().is_some_and(|output| output.0 == "missed"));
        let output_count = self.read_outputs().len();
        self.start_replicas();
        self.wait_for_alarm("actuator0", ALARM, true);
        assert_eq!(self.read_outputs()[output_count..].iter().find(|output| output.0 == "applied"), None);
        assert!(self.run_command("status", 1).contains(ALARM));
    }

    fn recover_by_trip_and_reset(&self) {
        self.trip_loop();
        self.wait_for_alarm("actuator0", ALARM, false);
        self.run_command("reset --all", 0);
        self.resume_power();
    }
}

#[test]
fn a_trip_outlasts_old_disks_and_another_history_with_as_many_trips() {
    let mut site = Site::start_breaker_at_power();
    site.stop_replicas(Signal::TERM);
    let untripped_files = site.read_checkpoint_files();
    site.start_replicas();
    site.wait_for_recovery();
    site.recover_by_trip_and_reset();
    site.stop_replicas(Signal::TERM);
    let reset_files = site.read_checkpoint_files();

    untripped_files.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    site.start_replicas_without_trip();
    site.trip_loop();
    site.roll_back_replicas(&reset_files);
    site.wait_for_alarm("actuator0", ALARM, false);
    site.start_replicas_without_trip();
    site.recover_by_trip_and_reset();
}

#[test]
fn a_trip_outlasts_the_loss_of_all_replicas_disks_and_a_restart_of_the_actuator_node() {
    let mut site = Site::start_breaker_at_power();
    site.trip_loop();
    site.stop_replicas(Signal::KILL);
    NODE_NAMES[..2].iter().for_each(|name| site.stop_node(name, Signal::TERM));
    REPLICA_NAMES.iter().for_each(|name| fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap());
    site.start_devices();
    site.start_replicas_without_trip();
    site.recover_by_trip_and_reset();
}

#[test]
fn a_controllers_own_trip_outlasts_the_loss_of_all_replicas_disks_and_a_restart_of_the_actuator_node() {
    let mut site = Site::start_breaker_at_power();
    site.run_command("dispatch --all power=1000 mode=0", 0);
    site.wait_for_applied_setpoints("0 2");
    site.stop_replicas(Signal::KILL);
    NODE_NAMES[..2].iter().for_each(|name| site.stop_node(name, Signal::TERM));
    REPLICA_NAMES.iter().for_each(|name| fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap());
    site.start_devices();
    site.start_replicas_without_trip();
    wait_until("the held trip", || site.read_outputs().pop().is_some_and(|output| output.2 == "0 2"));
    site.recover_by_trip_and_reset();
    site.stop_all_nodes(Signal::TERM);
    assert!(site.run_command("check data/actuator0 --controller-library libbreaker.so", 0).contains("violations 0"));
}

#[test]
fn old_disks_from_within_any_earlier_trip_do_not_erase_the_last_one() {
    let mut site = Site::start_breaker_at_power();
    let read_stopped_files = |site: &mut Site| {
        site.stop_replicas(Signal::TERM);
        let files = site.read_checkpoint_files();
        site.start_replicas();
        site.wait_for_recovery();
        files
    };
    site.trip_loop();
    let tripped_files = read_stopped_files(&mut site);
    site.recover_by_trip_and_reset();
    let reset_files = read_stopped_files(&mut site);
    site.recover_by_trip_and_reset();
    site.trip_loop();
    site.roll_back_replicas(&tripped_files);
    wait_until("a miss", || site.read_outputs().pop().is_some_and(|output| output.0 == "missed"));
    site.start_replicas();
    site.wait_for_applied_setpoints("0 2");
    site.roll_back_replicas(&reset_files);
    site.start_replicas_without_trip();
    site.recover_by_trip_and_reset();
}

#[test]
fn a_replica_keeps_a_backup_of_the_trip_that_three_old_disks_lack() {
    let mut site = Site::start_breaker_at_power();
    let files = site.read_checkpoint_files();
    site.trip_loop();
    let program = site.read_configuration().cluster.program.clone();
    let is_tripped = |bytes: &[u8]| {
        let file = CheckpointFile::decode(bytes, bytes[12..28].try_into().unwrap()).unwrap();
        let state = Certificate::parse(&file.certificates[&0]).unwrap().state;
        program.get_command_state(state).is_tripped
    };
    wait_until("replica3 has saved the trip", || is_tripped(&fs::read(&files[3].0).unwrap()));
    site.roll_back_replicas(&files[..3]);
    REPLICA_NAMES[..3].iter().for_each(|name| site.start_node(name));
    site.wait_for_alarm("actuator0", ALARM, true);
    site.start_node("replica3");
    wait_until("replica3 has replaced its state", || !is_tripped(&fs::read(&files[3].0).unwrap()));
    let paths = site.get_path("data/replica3").read_dir().unwrap().map(|entry| entry.unwrap().path());
    let mut backups = paths.filter(|path| path.extension().is_some_and(|extension| extension == "backup"));
    assert!(backups.any(|path| is_tripped(&fs::read(path).unwrap())));
}

#[test]
fn a_site_returns_from_a_power_loss_after_a_reset_and_a_trip_that_its_actuator_node_has_missed() {
    let mut site = Site::start_breaker_at_power();
    site.trip_loop();
    NODE_NAMES[..2].iter().for_each(|name| site.stop_node(name, Signal::TERM));
    for command in ["reset --all", "trip --all", "reset --all", "dispatch --all power=400 mode=0"] {
        site.run_command(command, 0);
    }
    site.stop_replicas(Signal::KILL);
    site.start_devices();
    site.start_replicas();
    site.wait_for_applied_setpoints("400 0");
}

#[test]
fn an_actuator_node_that_has_stopped_during_two_distant_trips_accepts_the_reset_of_the_second() {
    let mut site = Site::start_breaker_at_power();
    site.trip_loop();
    site.stop_node("actuator0", Signal::TERM);
    ["reset --all", "trip --all", "reset --all", "trip --all"].iter().for_each(|it| _ = site.run_command(it, 0));
    let output_count = site.read_outputs().len();
    site.start_real_node("actuator0");
    wait_until("the trip", || site.read_outputs()[output_count..].iter().any(|output| output.0 == "applied"));
    site.stop_node("actuator0", Signal::TERM);
    ["reset --all", "dispatch --all power=300 mode=0"].iter().for_each(|it| _ = site.run_command(it, 0));
    site.start_real_node("actuator0");
    site.wait_for_applied_setpoints("300 0");
}

#[test]
fn an_actuator_node_that_has_missed_a_restore_and_its_reset_applies_the_restored_state() {
    restore_without_actuator_node(0);
}

#[test]
fn an_actuator_node_that_has_missed_the_restore_of_a_backup_from_before_its_trips_applies_the_restored_state() {
    restore_without_actuator_node(3);
}

/// `later_trip_count` trips follow the backup.
fn restore_without_actuator_node(later_trip_count: usize) {
    let mut site = Site::start_breaker_at_power();
    site.recover_by_trip_and_reset();
    site.run_command("backup backup", 0);
    (0..later_trip_count).for_each(|_| site.recover_by_trip_and_reset());
    site.stop_node("actuator0", Signal::TERM);
    site.run_command("restore backup --allow-restart", 1);
    site.stop_replicas(Signal::TERM);
    site.start_replicas();
    wait_until("the reset", || site.create_command("reset --all").output().unwrap().status.success());
    site.run_command("dispatch --all power=300 mode=0", 0);
    site.start_real_node("actuator0");
    site.wait_for_applied_setpoints("300 0");
}
