//! Sequences of the operator's procedures, clock steps and crashes. After each, every confirmed command is in force with
//! its real expiry, no period has repeated, and no file lists a revoked key.

use super::virtual_hosts::HostFault;
use super::{Site, wait_until};
use Procedure::*;
use quorumloop_wire::Certificate;
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;
use std::time::Instant;
use toml::{Table, Value};

const REPLICA_NAMES: [&str; 8] =
    ["replica0", "replica1", "replica2", "replica3", "replica4", "replica5", "replica6", "replica7"];
const DEVICE_NAMES: [&str; 4] = ["sensor0", "actuator0", "sensor1", "actuator1"];
const LOOP_NAMES: [&str; 2] = ["site0/0", "site1/0"];
const DURATION_S: f64 = 3000.0;
/// Each of the two offsets, at the dispatch and at the check, can have an error of 0.5 s.
const EXPIRY_TOLERANCE_S: f64 = 1.0;
const HOUR_NS: i64 = 3_600_000_000_000;

#[derive(Clone, Copy, Debug)]
enum Procedure {
    /// With `replace` and SIGHUP.
    ReplaceHost(usize),
    ReplaceKeyWhileStopped(usize),
    AddLoop,
    /// Adds a loop in a shard of its own, and then merges the shards that have the same replicas.
    AddAndMergeShard,
    /// Adds a loop, and removes it again.
    RemoveLoop,
    /// Changes between two variants of the inverter, with this value of `--keep`.
    ChangeController(&'static str),
    /// Adds or removes one host at a time.
    SetHostCount(usize),
    /// Adds hosts or removes them, and then makes the opposite change.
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
    /// When the last `dispatch` began and ended.
    dispatch_interval: Range<Instant>,
}

impl Deployment {
    fn new() -> Self {
        let site = Site::create_empty();
        let format_hosts =
            |hosts: Range<u8>| Vec::from_iter(hosts.map(|host| format!("{}.{host}", site.subnet))).join(",");
        let hosts =
            format!("--replicas {} --site {} --site {}", format_hosts(1..9), format_hosts(9..11), format_hosts(11..13));
        site.run_command(&format!("init {hosts} --loop-count 1 --period-us 20000 --delay-bound-us 2500"), 0);
        site.edit_configuration("\naddress", "\npolling = 'sleep'\nworker_count = 1\naddress");
        site.prepare_virtual_hosts();
        let (replica_tables, wall_offset_ns, expected_powers_kw, command_count, checked_times) = Default::default();
        let dispatch_interval = Instant::now()..Instant::now();
        let mut deployment = Self {
            site,
            replica_tables,
            wall_offset_ns,
            expected_powers_kw,
            command_count,
            checked_times,
            dispatch_interval,
        };
        deployment.replica_tables = deployment.read_settings()["replica"].as_array().unwrap().clone();
        deployment.edit_settings(|settings| {
            settings.insert("sites_per_shard".into(), 1.into());
            settings["site"][0].as_table_mut().unwrap().insert("shard_count".into(), 1.into());
        });
        deployment.set_host_count(4);
        deployment.start_nodes();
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
        &REPLICA_NAMES[..self.site.read_configuration().nodes.len() - DEVICE_NAMES.len()]
    }

    fn get_loop_count(&self) -> i64 {
        self.read_settings()["site"][0]["loop_count"].as_integer().unwrap()
    }

    fn set_host_count(&mut self, count: usize) {
        let tables = self.read_settings()["replica"].as_array().unwrap().clone();
        self.replica_tables[..tables.len()].clone_from_slice(&tables);
        self.edit_settings(|settings| settings["replica"] = self.replica_tables[..count].to_vec().into());
    }

    fn start_nodes(&mut self) {
        for &name in DEVICE_NAMES.iter().chain(self.list_replicas()) {
            self.site.start_virtual_host(name);
        }
        self.wait_until_voting();
        // No host's clock is synchronized, and only the operator's is right.
        self.site.run_command("set-time --all", 0);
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

    /// Applies `edit` while the nodes run, and restarts them. A command between the two must stay in force.
    fn apply_edit(&mut self, signal: Signal, options: &str, edit: impl FnOnce(&mut Table)) {
        self.edit_settings(edit);
        self.site.run_command(format!("apply --defer {options}").trim_end(), 0);
        self.dispatch_commands();
        self.site.stop_all_nodes(signal);
        self.start_nodes();
    }

    fn move_loop(&mut self, signal: Signal, host_count: usize) {
        while self.list_replicas().len() != host_count {
            let count = self.list_replicas().len();
            let tables = self.read_settings()["replica"].as_array().unwrap().clone();
            self.replica_tables[..count].clone_from_slice(&tables);
            let tables = self.replica_tables[..if count < host_count { count + 1 } else { count - 1 }].to_vec();
            self.edit_settings(|settings| settings["replica"] = tables.into());
            if count < host_count {
                // Until its host runs, the new replica gets no shard.
                self.site.create_command("apply").output().unwrap();
                self.site.start_virtual_host(REPLICA_NAMES[count]);
                self.site.wait_for_log(REPLICA_NAMES[count], "is running");
            }
            self.site.run_command("apply", 0);
            if count > host_count {
                assert!(self.site.processes.remove(REPLICA_NAMES[count - 1]).unwrap().wait().unwrap().success());
                fs::remove_dir_all(self.site.get_path(&format!("data/replica{}", count - 1))).unwrap();
            }
            self.dispatch_commands();
            self.site.stop_all_nodes(signal);
            self.start_nodes();
            self.check_promises();
        }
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
                self.start_nodes();
            }
            AddLoop => {
                self.apply_edit(signal, "", |settings| settings["site"][0]["loop_count"] = (loop_count + 1).into())
            }
            AddAndMergeShard => {
                self.run_procedure(AddLoop, signal);
                self.check_promises();
                self.apply_edit(signal, "--merge-shards", |settings| settings["sites_per_shard"] = 2.into());
            }
            RemoveLoop => {
                self.run_procedure(AddLoop, signal);
                self.check_promises();
                self.apply_edit(signal, "--allow-removal", |settings| {
                    settings["site"][0]["loop_count"] = loop_count.into()
                });
            }
            ChangeController(retention) => {
                self.apply_edit(signal, &format!("--keep {retention}"), |settings| {
                    settings["controller"] =
                        if settings["controller"] == "droop".into() { "inverter" } else { "droop" }.into();
                });
                self.expected_powers_kw.retain(|_, _| retention != "nothing");
            }
            SetHostCount(count) => self.move_loop(signal, count),
            MoveAndUndo => {
                let count = self.list_replicas().len();
                self.move_loop(signal, if count > 5 { count - 2 } else { count + 2 });
                self.move_loop(signal, count);
            }
            ChangePeriod => self.apply_edit(signal, "", |settings| {
                settings["period_us"] = if settings["period_us"] == 23_000.into() { 20_000 } else { 23_000 }.into();
            }),
            StepClocks(hour_count) => {
                self.wall_offset_ns += hour_count * HOUR_NS;
                self.site.set_host_fault(HostFault::WallOffsetNs, self.wall_offset_ns);
            }
            Crash => {
                self.site.stop_all_nodes(Signal::KILL);
                self.start_nodes();
            }
            BootTwice => {
                for error_ns in [-24 * HOUR_NS, 0] {
                    self.site.stop_all_nodes(signal);
                    self.site.change_boot_id();
                    self.site.set_host_fault(HostFault::WallOffsetNs, self.wall_offset_ns + error_ns);
                    self.start_nodes();
                    self.check_promises();
                }
            }
        }
    }

    /// Each lasts longer than a test and less than a clock step.
    fn dispatch_commands(&mut self) {
        self.command_count += 1;
        let values = format!("active_power_kw={} reactive_power_kvar=0 mode=1", self.command_count);
        let (start, loops, duration_ms) = (Instant::now(), LOOP_NAMES.join(","), DURATION_S * 1e3);
        self.site.run_command(&format!("dispatch --loop {loops} --duration-ms {duration_ms} {values}"), 0);
        self.dispatch_interval = start..Instant::now();
        self.expected_powers_kw = LOOP_NAMES.map(|name| (name, self.command_count.into())).into();
    }

    fn check_promises(&mut self) {
        for (name, loop_id) in LOOP_NAMES.into_iter().zip([0, 1]) {
            let mut times = Vec::new();
            wait_until("4 replicas have saved a later checkpoint, and dropped their predecessors", || {
                let files =
                    Vec::from_iter(self.list_replicas().iter().map(|name| self.site.read_checkpoint_file(name)));
                let current_files = files.iter().filter(|file| {
                    file.predecessors.is_empty() && file.former_keys.is_empty() && file.layout == files[0].layout
                });
                times = Vec::from_iter(current_files.filter_map(|file| {
                    let checkpoint = Certificate::parse_checkpoint(file.find_certificate(loop_id)?).unwrap();
                    Some(checkpoint.period * file.layout.as_ref()?.period_ns)
                }));
                times.len() == 4 && times.iter().min() > self.checked_times.get(name)
            });
            self.checked_times.insert(name, times.into_iter().max().unwrap());
            let (mut remaining_s, checked_at) = (None, Instant::now());
            wait_until("the confirmed command is in force", || {
                let status = self.fetch_status();
                let mut groups = status["commands"].as_array().unwrap().iter();
                let group = groups.find(|group| group["loops"].as_array().unwrap().contains(&loop_id.into()));
                remaining_s = group.and_then(|group| group["remaining_s"].as_f64());
                group.is_some_and(|group| {
                    group["state"] != "unknown"
                        && group["values"][0][1].as_f64() == self.expected_powers_kw.get(name).copied()
                })
            });
            let Range { start, end } = self.dispatch_interval;
            let expected = DURATION_S - start.elapsed().as_secs_f64() - EXPIRY_TOLERANCE_S
                ..DURATION_S - (checked_at - end).as_secs_f64() + EXPIRY_TOLERANCE_S;
            assert!(
                self.expected_powers_kw.is_empty() || remaining_s.is_some_and(|time_s| expected.contains(&time_s)),
                "the command of {name} expires in {remaining_s:?} s, expected {expected:?}"
            );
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
fn a_boot_with_wrong_clocks_moves_no_expiry() {
    run_procedures([(BootTwice, Signal::KILL)]);
}

#[test]
fn a_timed_command_survives_a_merge_with_a_shard_whose_timeline_differs() {
    run_procedures([StepClocks(2), AddAndMergeShard].map(|procedure| (procedure, Signal::TERM)));
}

/// `PROCEDURE_SEED` selects another sequence.
#[test]
fn random_procedures_keep_every_command_and_the_timeline() {
    let random = &mut fastrand::Rng::with_seed(std::env::var("PROCEDURE_SEED").map_or(1, |seed| seed.parse().unwrap()));
    let mut procedures = [
        ReplaceHost(random.usize(..4)),
        ReplaceKeyWhileStopped(random.usize(..4)),
        AddLoop,
        RemoveLoop,
        ChangeController("commands"),
        ChangeController("nothing"),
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
