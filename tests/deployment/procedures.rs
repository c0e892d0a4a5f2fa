//! Sequences of the operator's procedures, clock steps and crashes. After each, every confirmed command is in force, the
//! timeline has counted the elapsed time, and no file lists a revoked key.

use super::virtual_hosts::HostFault;
use super::{Site, wait_until};
use Procedure::*;
use quorumloop_wire::Certificate;
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::fs;
use std::time::Instant;
use toml::{Table, Value};

const REPLICA_NAMES: [&str; 8] =
    ["replica0", "replica1", "replica2", "replica3", "replica4", "replica5", "replica6", "replica7"];
const DEVICE_NAMES: [&str; 4] = ["sensor0", "actuator0", "sensor1", "actuator1"];
const LOOP_NAMES: [&str; 2] = ["site0/0", "site1/0"];
const HOUR_NS: i64 = 3_600_000_000_000;

#[derive(Clone, Copy, Debug)]
enum Procedure {
    /// With `replace` and SIGHUP.
    ReplaceHost(usize),
    ReplaceKeyWhileStopped(usize),
    AddLoop,
    /// Adds a loop in a shard of its own, and then merges that shard with the one of site0/0.
    AddAndMergeShard,
    /// With this value of `carry_over`.
    RemoveLoop(&'static str),
    /// With 6 or more, site1/0 moves through `import/`.
    SetHostCount(usize),
    /// Adds hosts or removes them, and restores the former configuration and the backups.
    MoveAndUndo,
    ChangePeriod,
    /// By this many hours, while the nodes run.
    StepClocks(i64),
    Crash,
    /// Boots with the clocks a day behind, and then with the clocks as before.
    BootTwice,
}

struct Deployment {
    site: Site,
    replica_tables: Vec<Value>,
    wall_offset_ns: i64,
    /// By loop name.
    expected_powers_kw: BTreeMap<&'static str, f64>,
    command_count: u32,
    /// By loop name: the time of the newest checkpoint at the last check.
    checked_times: BTreeMap<&'static str, i64>,
    /// What the timelines may count beyond the elapsed time: each start without a saved offset can skip 2.5 s.
    skipped_ns: i64,
    started_at: (Instant, i64),
}

impl Deployment {
    fn new() -> Self {
        let site = Site::create_empty();
        let format_hosts =
            |hosts: std::ops::Range<u8>| Vec::from_iter(hosts.map(|host| format!("{}.{host}", site.subnet))).join(",");
        let hosts =
            format!("--replicas {} --site {} --site {}", format_hosts(1..9), format_hosts(9..11), format_hosts(11..13));
        site.run_command(&format!("init {hosts} --loop-count 1 --period-us 20000 --delay-bound-us 2500"), 0);
        site.edit_configuration("\naddress", "\npolling = 'sleep'\nworker_count = 1\naddress");
        site.prepare_virtual_hosts();
        let (replica_tables, wall_offset_ns, expected_powers_kw, command_count, checked_times, skipped_ns) =
            Default::default();
        let started_at = (Instant::now(), quorumloop_node::read_system_clock().now);
        let mut deployment = Self {
            site,
            replica_tables,
            wall_offset_ns,
            expected_powers_kw,
            command_count,
            checked_times,
            skipped_ns,
            started_at,
        };
        deployment.replica_tables = deployment.read_settings()["replica"].as_array().unwrap().clone();
        deployment.edit_settings(|settings| {
            settings.insert("sites_per_shard".into(), 1.into());
            settings.insert("carry_over".into(), Table::new().into());
            settings["site"][0].as_table_mut().unwrap().insert("shard_count".into(), 1.into());
        });
        deployment.set_host_count(4);
        deployment.start_nodes("everything");
        deployment
    }

    fn read_settings(&self) -> Table {
        fs::read_to_string(self.site.get_path("quorumloop.toml")).unwrap().parse().unwrap()
    }

    fn edit_settings(&self, edit: impl FnOnce(&mut Table)) {
        let mut settings = self.read_settings();
        edit(&mut settings);
        fs::write(self.site.get_path("quorumloop.toml"), settings.to_string()).unwrap();
    }

    fn list_replicas(&self) -> &'static [&'static str] {
        &REPLICA_NAMES[..self.read_settings()["replica"].as_array().unwrap().len()]
    }

    fn get_loop_count(&self) -> i64 {
        self.read_settings()["site"][0]["loop_count"].as_integer().unwrap()
    }

    fn set_host_count(&mut self, count: usize) {
        let tables = self.read_settings()["replica"].as_array().unwrap().clone();
        self.replica_tables[..tables.len()].clone_from_slice(&tables);
        self.edit_settings(|settings| settings["replica"] = self.replica_tables[..count].to_vec().into());
    }

    /// Follows each refusal with a `carry_over` line, whose value for a change of the settings is `retention`.
    fn start_nodes(&mut self, retention: &str) {
        self.skipped_ns += 2_500_000_000;
        for &name in DEVICE_NAMES.iter().chain(self.list_replicas()) {
            self.site.start_virtual_host(name);
        }
        for &name in self.list_replicas() {
            wait_until("a replica starts", || {
                let status = self.site.processes.get_mut(name).unwrap().try_wait().unwrap();
                let log = fs::read_to_string(self.site.get_path(&format!("{name}.log"))).unwrap();
                if let Some(status) = status {
                    assert_eq!(status.code(), Some(2), "{log}");
                    let key = log.split(' ').find_map(|word| word.strip_prefix("carry_over.")).expect(&log);
                    let value = if key.starts_with("change") { retention } else { "everything" };
                    self.edit_settings(|settings| {
                        _ = settings["carry_over"].as_table_mut().unwrap().insert(key.into(), value.into())
                    });
                    self.site.start_virtual_host(name);
                }
                log.contains("is running")
            });
        }
        self.wait_until_voting();
    }

    fn fetch_status(&self) -> serde_json::Value {
        serde_json::from_slice(&self.site.create_command("status --json").output().unwrap().stdout).unwrap()
    }

    fn wait_until_voting(&self) {
        wait_until("all replicas vote", || {
            let status = self.fetch_status();
            status["nodes"].as_array().unwrap().iter().filter(|node| node["state"] == "voting").count()
                == self.list_replicas().len()
        });
    }

    fn restart_nodes(&mut self, signal: Signal, retention: &str, edit: impl FnOnce(&mut Table)) {
        self.site.stop_all_nodes(signal);
        self.edit_settings(edit);
        self.start_nodes(retention);
    }

    fn move_loop(&mut self, signal: Signal, host_count: usize) {
        let list_holders = |count: usize| (4..8).map(move |index| REPLICA_NAMES[index % count]);
        self.site.stop_all_nodes(signal);
        for source in list_holders(self.list_replicas().len()) {
            for directory in list_holders(host_count).map(|name| self.site.get_path(&format!("data/{name}/import"))) {
                fs::create_dir_all(&directory).unwrap();
                fs::copy(self.site.get_path(&format!("data/{source}/checkpoints")), directory.join(source)).unwrap();
            }
        }
        self.set_host_count(host_count);
        self.start_nodes("everything");
    }

    fn list_backups(&self) -> Vec<std::path::PathBuf> {
        let directories = REPLICA_NAMES.iter().flat_map(|name| self.site.get_path(&format!("data/{name}")).read_dir());
        let paths = directories.flatten().map(|entry| entry.unwrap().path());
        paths.filter(|path| path.extension().is_some_and(|extension| extension == "backup")).collect()
    }

    /// `signal` stops the nodes, if the procedure needs that.
    fn run_procedure(&mut self, procedure: Procedure, signal: Signal) {
        let loop_count = self.get_loop_count();
        match procedure {
            ReplaceHost(index) => {
                self.site.stop_node(REPLICA_NAMES[index], signal);
                fs::remove_dir_all(self.site.get_path(&format!("data/replica{index}"))).unwrap();
                self.site.run_command(&format!("replace replica{index}"), 0);
                self.site.reload_nodes();
                self.site.start_virtual_host(REPLICA_NAMES[index]);
                self.wait_until_voting();
            }
            ReplaceKeyWhileStopped(index) => {
                self.site.stop_all_nodes(signal);
                self.site.run_command(&format!("replace replica{index}"), 0);
                self.start_nodes("everything");
            }
            AddLoop => self.restart_nodes(signal, "everything", |settings| {
                settings["site"][0]["loop_count"] = (loop_count + 1).into()
            }),
            AddAndMergeShard => {
                for shard_count in [2, 1] {
                    self.restart_nodes(signal, "everything", |settings| {
                        settings["site"][0]["loop_count"] = (loop_count + 1).into();
                        settings["site"][0]["shard_count"] = shard_count.into();
                    });
                    self.site.run_command("dispatch --loop site0/1 active_power_kw=0 reactive_power_kvar=0 mode=0", 0);
                }
            }
            RemoveLoop(retention) => {
                self.run_procedure(AddLoop, signal);
                self.check_promises();
                self.expected_powers_kw.retain(|_, _| retention != "nothing");
                self.restart_nodes(signal, retention, |settings| {
                    settings["site"][0]["loop_count"] = loop_count.into();
                    settings["carry_over"] = Table::new().into();
                });
            }
            SetHostCount(count) => self.move_loop(signal, count),
            MoveAndUndo => {
                let former_settings = self.read_settings();
                self.list_backups().iter().for_each(|path| fs::remove_file(path).unwrap());
                self.move_loop(signal, if self.list_replicas().len() == 8 { 4 } else { 8 });
                self.check_promises();
                self.site.stop_all_nodes(signal);
                self.list_backups()
                    .iter()
                    .for_each(|path| fs::rename(path, path.with_file_name("checkpoints")).unwrap());
                self.restart_nodes(signal, "everything", |settings| *settings = former_settings);
            }
            ChangePeriod => self.restart_nodes(signal, "everything", |settings| {
                settings["period_us"] = if settings["period_us"] == 23_000.into() { 20_000 } else { 23_000 }.into();
            }),
            StepClocks(hour_count) => {
                self.wall_offset_ns += hour_count * HOUR_NS;
                self.site.set_host_fault(HostFault::WallOffsetNs, self.wall_offset_ns);
            }
            Crash => self.restart_nodes(Signal::KILL, "everything", |_| {}),
            BootTwice => {
                for error_ns in [-24 * HOUR_NS, 0] {
                    self.site.stop_all_nodes(signal);
                    self.site.change_boot_id();
                    self.site.set_host_fault(HostFault::WallOffsetNs, self.wall_offset_ns + error_ns);
                    self.start_nodes("everything");
                    self.check_promises();
                }
            }
        }
    }

    /// Each lasts longer than a test and less than a clock step.
    fn dispatch_commands(&mut self) {
        self.command_count += 1;
        let values = format!("active_power_kw={} reactive_power_kvar=0 mode=1", self.command_count);
        self.site.run_command(&format!("dispatch --loop {} --duration-ms 3000000 {values}", LOOP_NAMES.join(",")), 0);
        self.expected_powers_kw = LOOP_NAMES.map(|name| (name, self.command_count.into())).into();
    }

    fn check_promises(&mut self) {
        for (name, loop_id) in LOOP_NAMES.into_iter().zip([0, self.get_loop_count() as u32]) {
            let mut times = Vec::new();
            wait_until("4 replicas have saved a later checkpoint, and dropped their earlier layouts", || {
                let files =
                    Vec::from_iter(self.list_replicas().iter().map(|name| self.site.read_checkpoint_file(name)));
                let current_files =
                    files.iter().filter(|file| file.earlier_layouts.is_empty() && file.layout == files[0].layout);
                times = Vec::from_iter(current_files.filter_map(|file| {
                    let checkpoint = Certificate::parse_checkpoint(file.find_certificate(loop_id)?).unwrap();
                    Some(checkpoint.period * file.layout.as_ref()?.period_ns)
                }));
                times.len() == 4 && times.iter().min() > self.checked_times.get(name)
            });
            let time = times.into_iter().max().unwrap();
            let lead_ns = time - self.started_at.1 - self.started_at.0.elapsed().as_nanos() as i64;
            assert!(lead_ns <= self.skipped_ns, "the timeline of {name} is {lead_ns} ns ahead of the elapsed time");
            self.checked_times.insert(name, time);
            wait_until("the confirmed command is in force", || {
                let status = self.fetch_status();
                let mut groups = status["commands"].as_array().unwrap().iter();
                let group = groups.find(|group| group["loops"].as_array().unwrap().contains(&loop_id.into()));
                group.is_some_and(|group| {
                    group["state"] != "unknown"
                        && group["values"][0][1].as_f64() == self.expected_powers_kw.get(name).copied()
                })
            });
        }
    }
}

fn run_procedures(procedures: impl IntoIterator<Item = (Procedure, Signal)>) {
    let mut deployment = Deployment::new();
    for (procedure, signal) in procedures {
        println!("{procedure:?} with {signal:?}");
        deployment.dispatch_commands();
        deployment.run_procedure(procedure, signal);
        deployment.check_promises();
    }
}

#[test]
fn keys_that_a_reload_has_replaced_sign_the_state_after_the_next_change() {
    run_procedures([ReplaceHost(2), ReplaceHost(3), ChangePeriod].map(|procedure| (procedure, Signal::KILL)));
}

#[test]
fn a_timeline_behind_the_clocks_survives_new_keys_a_new_period_and_a_move() {
    let procedures = [StepClocks(2), ReplaceKeyWhileStopped(1), ChangePeriod, SetHostCount(8)];
    run_procedures(procedures.map(|procedure| (procedure, Signal::TERM)));
}

#[test]
fn a_boot_with_wrong_clocks_does_not_move_the_timeline_at_the_next_boot() {
    run_procedures([(BootTwice, Signal::KILL)]);
}

#[test]
fn a_new_shard_moves_the_timed_command_of_a_shifted_one_only_with_a_carry_over_line() {
    let mut deployment = Deployment::new();
    deployment.run_procedure(StepClocks(2), Signal::TERM);
    deployment.dispatch_commands();
    deployment.run_procedure(AddAndMergeShard, Signal::TERM);
    assert!(has_timeline_decision(&deployment), "no replica has refused the merge");
}

/// Both sites have a timed command, and site1/0 runs on other hosts, with a timeline that is 2 h ahead.
fn create_deployment_with_two_timelines() -> Deployment {
    let mut deployment = Deployment::new();
    deployment.run_procedure(SetHostCount(8), Signal::TERM);
    deployment.run_procedure(StepClocks(2), Signal::TERM);
    deployment.site.stop_all_nodes(Signal::TERM);
    for name in &REPLICA_NAMES[4..] {
        fs::remove_dir_all(deployment.site.get_path(&format!("data/{name}"))).unwrap();
    }
    deployment.start_nodes("everything");
    deployment.dispatch_commands();
    deployment
}

fn merge_sites(settings: &mut Table) {
    settings["sites_per_shard"] = 2.into();
    settings["site"][0].as_table_mut().unwrap().remove("shard_count");
}

fn has_timeline_decision(deployment: &Deployment) -> bool {
    deployment.read_settings()["carry_over"].as_table().unwrap().keys().any(|key| key.starts_with("timeline-"))
}

#[test]
fn different_timelines_are_merged_only_without_a_timed_command() {
    let mut deployment = create_deployment_with_two_timelines();
    deployment.move_loop(Signal::TERM, 4);
    deployment.site.stop_all_nodes(Signal::TERM);
    let former_settings = deployment.read_settings();
    deployment.edit_settings(merge_sites);
    deployment.site.start_virtual_host("replica0");
    deployment.site.wait_for_log("replica0", "the timed commands of site0/0 would expire up to 7");
    assert_eq!(deployment.site.processes.remove("replica0").unwrap().wait().unwrap().code(), Some(2));

    deployment.restart_nodes(Signal::TERM, "everything", |settings| *settings = former_settings);
    deployment.site.run_command("dispatch --loop site0/0 active_power_kw=1 reactive_power_kvar=0 mode=1", 0);
    deployment.restart_nodes(Signal::TERM, "everything", merge_sites);
    assert!(!has_timeline_decision(&deployment));
}

#[test]
fn an_imported_timeline_moves_a_timed_command_only_with_a_carry_over_line() {
    let mut deployment = create_deployment_with_two_timelines();
    deployment.edit_settings(merge_sites);
    deployment.move_loop(Signal::TERM, 4);
    assert!(has_timeline_decision(&deployment), "no replica has refused the merge");
}

/// `PROCEDURE_SEED` selects another sequence.
#[test]
fn random_procedures_keep_every_command_and_the_timeline() {
    let random = &mut fastrand::Rng::with_seed(std::env::var("PROCEDURE_SEED").map_or(1, |seed| seed.parse().unwrap()));
    let mut procedures = [
        ReplaceHost(random.usize(..4)),
        ReplaceKeyWhileStopped(random.usize(..4)),
        AddLoop,
        RemoveLoop("everything"),
        RemoveLoop("commands"),
        RemoveLoop("nothing"),
        SetHostCount(random.usize(4..=8)),
        SetHostCount(random.usize(4..=8)),
        MoveAndUndo,
        ChangePeriod,
        StepClocks(2),
        StepClocks(-3),
        Crash,
        BootTwice,
    ];
    random.shuffle(&mut procedures);
    run_procedures(procedures.map(|procedure| (procedure, if random.bool() { Signal::TERM } else { Signal::KILL })));
}
