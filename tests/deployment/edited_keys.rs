//! Edits each key of the configuration, wrongly and validly, by a procedure that a seed selects. After each step every node runs,
//! the loops have their command, trip and parameter, and the exit status has been true.

use crate::{NODE_NAMES, Site, run_with_timeout, wait_until};
use quorumloop_configuration::stored::{AppliedFile, read_stored_text};
use rustix::process::Signal;
use serde_json::Value as Json;
use std::fs;
use std::process::Stdio;
use std::time::Duration;
use toml::{Table, Value};

/// The path of a key, a wrong value, a valid one if `apply` alone can make one, and the options that this needs.
type Edit = (&'static str, &'static str, Option<&'static str>, &'static str);

const EDITS: &[Edit] = &[
    ("cluster_id", "'00000000000000000000000000000001'", None, ""),
    ("controller", "'absent'", None, ""),
    ("controller_library", "'libabsent.so'", Some("'libcopy.so'"), ""),
    ("period_us", "1", Some("25000"), " --keep everything"),
    ("delay_bound_us", "20000", Some("2400"), ""),
    ("sensor_delay_us", "20000", Some("0"), ""),
    ("step_timeout_us", "1", Some("2000000"), ""),
    ("candidate_limit", "0", Some("4"), ""),
    ("sites_per_shard", "0", Some("2"), ""),
    ("early_votes", "1", Some("true"), ""),
    ("operator_public_key", "'00'", None, ""),
    (
        "operator",
        "[{ name = 'a', public_key = 'KEY', actions = [] }]",
        Some("[{ name = 'a', public_key = 'KEY', actions = ['trip'] }]"),
        "",
    ),
    ("data_directory", "'other'", Some("'./data'"), ""),
    ("recording_budget_mib", "-1", Some("512"), ""),
    ("flight_recorder", "{ unknown = 1 }", Some("{ continuous = false }"), ""),
    ("telemetry", "{ unknown = 1 }", Some("{}"), ""),
    ("checkpoint_interval_ms", "1", Some("500"), ""),
    ("ride_through", "{ unknown = 1 }", None, ""),
    ("replica.0.name", "'replica1'", None, ""),
    ("replica.1.address", "'SUBNET.2:7500'", None, ""),
    ("replica.2.second_address", "'SUBNET.30:7400'", None, ""),
    ("replica.3.public_key", "'KEY'", None, ""),
    ("replica.0.metrics_address", "'192.0.2.1:9000'", Some("'SUBNET.1:7500'"), ""),
    ("replica.1.worker_count", "0", Some("2"), ""),
    ("replica.2.polling", "'never'", Some("'hybrid'"), ""),
    ("replica.3.cores", "[999]", Some("[]"), ""),
    ("replica.0.state", "'lost'", None, ""),
    ("site.0.name", "'north'", None, ""),
    ("site.0.id", "'north'", Some("'site0'"), ""),
    ("site.0.loop_count", "0", Some("3"), " --allow-removal"),
    ("site.0.loops", "['0', '0']", None, ""),
    ("site.0.shard_size", "0", Some("1"), ""),
    ("site.0.shard_count", "0", Some("2"), ""),
    ("site.0.parameters", "{ unknown = 1 }", Some("{ gain = 2 }"), ""),
    ("site.0.loop_parameters", "{ absent = { gain = 2 } }", Some("{ 1 = { gain = 4 } }"), ""),
    ("site.0.sunspec", "[{ unknown = 1 }]", None, ""),
    ("site.0.iec61850", "{ unknown = 1 }", None, ""),
    ("site.0.sensor.0.sources", "['absent']", None, ""),
    ("site.0.sensor.0.device", "{ port = 1 }", None, ""),
    ("site.0.actuator.worker_count", "65", Some("2"), ""),
];

#[derive(Clone, Copy, Debug)]
enum Procedure {
    Apply,
    /// Kills `apply`, and repeats it.
    Interrupt,
    DeferAndRestart,
    DeferAndUndo,
    /// Copies the signed file to the hosts, and reloads the nodes before `apply` has them run it.
    DeferAndReload,
    /// Applies it from a copy of the file, which the first workstation then supersedes.
    SecondWorkstation,
}

impl Site {
    /// Gives the key at `path` the value `text`, or removes it. Returns its former value.
    fn set_key(&self, file_name: &str, path: &str, text: Option<&str>) -> Option<String> {
        let mut root = Value::Table(self.read_file(file_name).parse().unwrap());
        let (parent_path, key) = path.rsplit_once('.').unwrap_or(("", path));
        let parent = parent_path.split_terminator('.').fold(&mut root, |value, part| match part.parse::<usize>() {
            Ok(index) => &mut value[index],
            Err(_) => &mut value[part],
        });
        let table = parent.as_table_mut().unwrap();
        let former = match text {
            Some(text) => {
                let text = text.replace("SUBNET", &self.subnet).replace("KEY", &self.read_file("spare.public"));
                table.insert(key.into(), format!("value = {text}").parse::<Table>().unwrap().remove("value").unwrap())
            }
            None => table.remove(key),
        };
        fs::write(self.get_path(file_name), root.as_table().unwrap().to_string()).unwrap();
        former.map(|value| value.to_string())
    }

    fn list_stored_generations(&self) -> [u32; 6] {
        NODE_NAMES.map(|name| {
            let text = read_stored_text(&self.get_path(&format!("data/{name}"))).unwrap();
            AppliedFile::parse_text(&text).unwrap().unwrap().plan.generation
        })
    }

    /// Repeats `apply` until it succeeds, as its output asks after a timeout or beside a node that is restarting.
    fn complete_apply(&self, file_name: &str, options: &str) {
        wait_until("apply succeeds", || {
            let output = run_with_timeout(&mut self.create_command(&format!("apply --config {file_name}{options}")));
            println!("{}{}", String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
            output.status.success()
        });
        let generation = AppliedFile::parse_text(&self.read_file(file_name)).unwrap().unwrap().plan.generation;
        assert_eq!(self.list_stored_generations(), [generation; _]);
    }

    fn check_loops(&self) {
        assert!(self.fetch_operator_trips().starts_with(&[1]));
        let status = self.wait_for_recovery();
        let find_group = |key: &str| {
            let has_first_loop = |group: &&Json| group["loops"].as_array().unwrap().contains(&0.into());
            status[key].as_array().unwrap().iter().find(has_first_loop).cloned().unwrap_or_default()
        };
        assert_eq!(find_group("commands")["values"][0][1], 7.0, "{status}");
        assert!(find_group("programs").to_string().contains("33.5"), "{status}");
        self.run_command("trip --loop site0/1", 0);
    }

    fn refuse_edit(&self, (path, wrong_value, ..): Edit) {
        let (text, generations) = (self.read_file("quorumloop.toml"), self.list_stored_generations());
        self.set_key("quorumloop.toml", path, Some(wrong_value));
        let edited_text = self.read_file("quorumloop.toml");
        for option in ["--allow-restart", "--defer"] {
            self.run_command(&format!("apply {option}"), 2);
            assert_eq!(
                (self.read_file("quorumloop.toml"), self.list_stored_generations()),
                (edited_text.clone(), generations)
            );
        }
        fs::write(self.get_path("quorumloop.toml"), text).unwrap();
    }

    /// Makes the edit by `procedure`, and then the opposite one.
    fn apply_edit(
        &mut self,
        (path, value, options): (&str, &str, &str),
        procedure: Procedure,
        generator: &mut fastrand::Rng,
    ) {
        let [restart_options, defer_options] = ["--allow-restart", "--defer"].map(|it| format!(" {it}{options}"));
        if let Procedure::SecondWorkstation = procedure {
            fs::copy(self.get_path("quorumloop.toml"), self.get_path("second.toml")).unwrap();
            self.set_key("second.toml", path, Some(value));
            self.complete_apply("second.toml", &restart_options);
            self.run_command("apply --allow-restart", 2);
            self.complete_apply("quorumloop.toml", &format!("{restart_options} --supersede"));
            return self.check_loops();
        }
        let former_value = self.set_key("quorumloop.toml", path, Some(value));
        if let Procedure::DeferAndRestart | Procedure::DeferAndUndo | Procedure::DeferAndReload = procedure {
            self.complete_apply("quorumloop.toml", &defer_options);
            self.run_command("trip --loop site0/1", 0);
        }
        match procedure {
            Procedure::Interrupt => {
                let mut process =
                    self.create_command(&format!("apply{restart_options}")).stdout(Stdio::null()).spawn().unwrap();
                std::thread::sleep(Duration::from_millis(generator.u64(..300)));
                process.kill().and_then(|()| process.wait()).unwrap();
            }
            Procedure::DeferAndRestart => {
                self.stop_all_nodes(Signal::KILL);
                self.start_hosts(&NODE_NAMES);
            }
            Procedure::DeferAndReload => {
                self.copy_file_to_hosts();
                self.reload_nodes();
            }
            Procedure::DeferAndUndo => {
                self.set_key("quorumloop.toml", path, former_value.as_deref());
                self.complete_apply("quorumloop.toml", "");
                return self.check_loops();
            }
            Procedure::Apply | Procedure::SecondWorkstation => {}
        }
        self.complete_apply("quorumloop.toml", &restart_options);
        self.check_loops();
        self.set_key("quorumloop.toml", path, former_value.as_deref());
        self.complete_apply("quorumloop.toml", &restart_options);
        self.check_loops();
    }
}

/// Makes every fourth edit, from `first_index` on.
fn edit_keys(first_index: usize) {
    use Procedure::*;
    let seed = std::env::var("EDIT_SEED").map_or(57, |seed| seed.parse().unwrap()) + first_index as u64;
    let (site, generator) = (Site::new(2), &mut fastrand::Rng::with_seed(seed));
    site.compile_integrator("first", &[]);
    fs::copy(site.get_path("libfirst.so"), site.get_path("libcopy.so")).unwrap();
    site.edit_configuration("\"inverter\"", "'integrator'\ncontroller_library = 'libfirst.so'");
    let key = site.read_json_output("create-key spare --json")["public_key"].take();
    fs::write(site.get_path("spare.public"), key.as_str().unwrap()).unwrap();
    let mut site = site.start_installed_hosts();
    for arguments in
        ["dispatch --loop site0/0 target=7", "set --loop site0/0 limit=33.5", "trip --loop site0/1", "apply"]
    {
        site.run_command(arguments, 0);
    }
    for &edit @ (path, _, value, options) in EDITS.iter().skip(first_index).step_by(4) {
        let procedure = generator
            .choice([Apply, Interrupt, DeferAndRestart, DeferAndUndo, DeferAndReload, SecondWorkstation])
            .unwrap();
        println!("seed={seed}, key={path}, procedure={procedure:?}");
        site.refuse_edit(edit);
        value.into_iter().for_each(|value| site.apply_edit((path, value, options), procedure, generator));
    }
    site.restart_hosts();
    site.check_loops();
}

#[test]
fn the_first_quarter_of_the_keys_keeps_every_node_and_loop() {
    edit_keys(0);
}

#[test]
fn the_second_quarter_of_the_keys_keeps_every_node_and_loop() {
    edit_keys(1);
}

#[test]
fn the_third_quarter_of_the_keys_keeps_every_node_and_loop() {
    edit_keys(2);
}

#[test]
fn the_fourth_quarter_of_the_keys_keeps_every_node_and_loop() {
    edit_keys(3);
}
