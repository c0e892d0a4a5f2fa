//! `set`, `deploy` and `rollback` on running nodes, with `tests/data/integrator.c`.

use crate::{NODE_NAMES, Site, wait_until};
use quorumloop_recorder::{ProgramFile, find_node_recordings};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;

pub(crate) const SOURCE: &str = include_str!("../data/integrator.c");
const REPLICA_NAMES: &[&str] = NODE_NAMES.split_at(2).1;

/// What the actuator node has applied in one period.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Application {
    pub period: i64,
    pub epoch: i64,
    pub integral: f64,
    pub version: f64,
    pub target: f64,
}

impl Site {
    /// Writes `libNAME.so`. Each of `macros` is a name and a value.
    pub fn compile_integrator(&self, name: &str, macros: &[&str]) {
        let definitions = String::from_iter(macros.iter().map(|text| format!("#define {text}\n")));
        self.compile_library(name, &(definitions + SOURCE));
    }

    pub(crate) fn start_integrators(loop_count: usize, parameters: &str) -> Self {
        let mut site = Self::new(loop_count);
        site.compile_integrator("first", &[]);
        site.compile_integrator("second", &["VERSION 2", "CONVERSION 1"]);
        site.edit_configuration("\"inverter\"", "'integrator'\ncontroller_library = 'libfirst.so'");
        site.set_parameters(parameters);
        site.start_nodes();
        site
    }

    pub(crate) fn list_integrator_outputs(&self, loop_id: u32) -> Vec<Application> {
        let arguments = format!("data/actuator0 --loops {loop_id} --controller-library libfirst.so");
        let convert_line = |line: &Value| {
            let [integral, version, target] = serde_json::from_value(line["setpoints"].clone()).unwrap();
            let [period, epoch] = ["absolute_period", "epoch"].map(|key| line[key].as_i64().unwrap());
            Application { period, epoch, integral, version, target }
        };
        self.export_lines_of_type(&arguments, "applied").iter().map(convert_line).collect()
    }

    /// Waits until two new applications of the loop show `version`, `gain` and `target`.
    #[track_caller]
    pub(crate) fn wait_for_program(&self, loop_id: u32, version: f64, gain: f64, target: f64) {
        let get_key = |application: &Application| (application.epoch, application.period);
        let former_key = self.list_integrator_outputs(loop_id).last().map(get_key);
        wait_until(&format!("loop {loop_id} has version {version}, gain {gain} and target {target}"), || {
            // After a restart of the node, the export can lack applications that it has had.
            let outputs = self.list_integrator_outputs(loop_id);
            let former_count = outputs.iter().rposition(|it| Some(get_key(it)) == former_key).map_or(0, |it| it + 1);
            matches!(outputs[former_count..], [.., before, last]
                if (last.version, last.target) == (version, target)
                    && last.integral - before.integral == gain * (last.period - before.period) as f64)
        });
    }

    /// Returns the period in which the change has taken effect on all of its loops.
    #[track_caller]
    pub(crate) fn change_program(&self, arguments: &str) -> i64 {
        let report = self.read_json_output(&format!("{arguments} --json"));
        let periods =
            Vec::from_iter(report["loops"].as_array().unwrap().iter().map(|it| it["period"].as_i64().unwrap()));
        periods[0]
    }

    #[track_caller]
    pub(crate) fn expect_refusal(&self, arguments: &str, expected: &str) {
        let text = self.run_command(arguments, 1);
        assert!(text.contains(expected), "{arguments}: expected {expected:?} in {text}");
    }

    pub(crate) fn read_programs(&self) -> Value {
        let status = self.create_command("status --json").output().unwrap().stdout;
        let groups = serde_json::from_slice::<Value>(&status).unwrap()["programs"].as_array().unwrap().clone();
        groups.iter().map(|group| json!([group["loops"], group["version"], group["changed_parameters"]])).collect()
    }
}

/// `first` is version 1 and `second` is version 2, as files that a replica can load.
pub(crate) fn check_continuous_switches(site: &Site, first: &str, second: &str) {
    site.run_command("dispatch --all target=80", 0);
    site.run_command("trip --loop 2", 0);
    let set_period = site.change_program("set --site site0 gain=3");
    let canary_period = site.change_program(&format!("deploy {second} --loop 1"));
    assert_eq!(site.read_programs(), json!([[[0, 2], 1, { "gain": 3.0 }], [[1], 2, { "gain": 3.0 }]]));
    let output = site.run_command(&format!("deploy {second} --all"), 0);
    assert!(
        output.contains("is already in effect on loop 1") && output.contains("took effect on loops 0, 2"),
        "{output}"
    );
    let output = site.run_command("set --loop 1 limit=50", 0);
    assert!(
        output.contains("the command in force is clamped: target = 80 is outside the new range of 0 to 50"),
        "{output}"
    );
    site.wait_for_program(1, 2.0, 3.0, 50.0);
    site.expect_refusal("dispatch --loop 1 target=60", "target = 60 is out of range: expected 0 to 50");
    site.change_program("rollback --loop 1");
    let return_period = site.change_program(&format!("deploy {first} gain=2 --loop 1"));
    site.wait_for_program(1, 1.0, 2.0, 80.0);

    let outputs = site.list_integrator_outputs(1);
    for output in &outputs {
        assert_eq!(output.version == 2.0, (canary_period..return_period).contains(&output.period), "{output:?}");
    }
    // A stall of the host can skip periods, and start an epoch from an earlier state.
    for pair in outputs.windows(2).filter(|pair| pair[0].epoch == pair[1].epoch) {
        let gain =
            [(return_period, 2.0), (set_period, 3.0), (0, 1.0)].iter().find(|it| pair[1].period >= it.0).unwrap().1;
        let (period_count, increase) = ((pair[1].period - pair[0].period) as f64, pair[1].integral - pair[0].integral);
        let expected = if period_count == 1.0 { gain..=gain } else { period_count..=3.0 * period_count };
        assert!(expected.contains(&increase), "{pair:?}: expected an increase of {expected:?}");
    }
    site.expect_refusal("dispatch --loop 2 target=1", "operator's trip");
    assert_eq!(site.list_integrator_outputs(2).last().unwrap().version, 0.0);
}

#[test]
fn each_switch_takes_effect_in_its_period_and_keeps_the_integral_the_command_and_the_trip() {
    let site = Site::start_integrators(3, "");
    site.compile_integrator("converting", &["CONVERSION 1"]);
    check_continuous_switches(&site, "libconverting.so", "libsecond.so");
    let log = site.run_command("audit", 0);
    for part in ["set gain=3 (was default)", "deploy integrator version 2 as ", "set limit=default (was 50)"] {
        assert!(log.contains(part), "expected {part:?} in {log}");
    }
    // The configured controller converts no state.
    let output = site.run_command("rollback --loop 0", 0);
    assert!(output.contains("it has started from its initial state"), "{output}");
    site.wait_for_program(0, 1.0, 3.0, 80.0);
    site.run_command("rollback --all --to-file", 0);
    assert_eq!(site.read_programs(), json!([]));
}

#[test]
fn a_refused_change_names_its_cause_and_changes_nothing() {
    let site = Site::start_integrators(2, "");
    site.expect_refusal("rollback --all", "no change to roll back");
    site.run_command("set --loop 1 limit=10", 0);
    for (arguments, expected) in [
        ("gain=500", "gain = 500 is out of range: expected 1 to 100"),
        ("gian=2", "unknown parameter \"gian\"; expected one of: gain, limit"),
        ("gian=default", "unknown parameter \"gian\""),
        ("gain=20", "gain must not exceed limit"),
    ] {
        site.expect_refusal(&format!("set --all {arguments}"), expected);
    }
    for (macros, expected) in [
        (&["VERSION 2"][..], "has not converted the loop's state, so the former one keeps running"),
        (&["VERSION 2", "CONVERSION 2"], "the conversion of a state fails: the controller crashed with SIG"),
        (&["VERSION 2", "CONVERSION 3"], "the conversion of a state fails: the controller crashed with SIG"),
        (&["SAFE_VALUE 5"], "it has other safe setpoints"),
        (&["FIELD_NAME \"power\""], "it has other command fields"),
        (&["VERSION 2", "PADDING_SIZE 72"], "its state has 80 bytes, and a running loop has room for 72"),
    ] {
        site.compile_integrator("refused", macros);
        site.expect_refusal("deploy librefused.so --all", expected);
    }
    site.compile_integrator("refused", &["KEEPS_GAIN", "CONVERSION 1"]);
    site.expect_refusal("deploy librefused.so gain=2 --all", "static variable");
    assert!(site.run_command("deploy first.c --all", 2).contains("neither a WebAssembly module nor a shared library"));

    site.run_command("key add tuner --actions set", 0);
    site.run_command("apply", 0);
    site.expect_refusal("deploy libsecond.so --all --key-file keys/tuner.key", "the key tuner may not deploy");
    assert_eq!(site.read_programs(), json!([[[1], 1, { "limit": 10.0 }]]));
    site.run_command("deploy libsecond.so --loop 0", 0);
    site.expect_refusal("set --loop 0 gian=default", "unknown parameter \"gian\"");
    site.expect_refusal("rollback --loop 0 --key-file keys/tuner.key", "the key tuner may not deploy");
    site.run_command("set --loop 0 gain=2 --key-file keys/tuner.key", 0);
    let outputs = site.list_integrator_outputs(1);
    assert!(outputs.iter().all(|it| it.version == 1.0), "{outputs:?}");
    assert!(site.run_command("audit", 0).contains("has not converted the loop's state"));
}

#[test]
fn a_narrower_range_keeps_a_trip_of_latching_values_and_warns_of_later_values() {
    let site = Site::start_integrators(2, "");
    site.run_command("dispatch --loop 0 target=99", 0);
    site.expect_refusal("set --loop 0 limit=50", "would no longer be a trip");
    site.run_command("trip --loop 0", 0);
    fs::write(site.get_path("schedule.csv"), "time,target\n2020-01-01T00:00Z,10\n2090-01-01T00:00Z,70\n").unwrap();
    site.run_command("dispatch --loop 1 target=20 --duration-ms 600000 --fallback target=80", 0);
    let output = site.run_command("set --all limit=50", 0);
    assert!(output.contains("a fallback is clamped: target = 80"), "{output}");
    site.run_command("rollback --loop 1", 0);
    site.run_command("schedule load schedule.csv --loop 1", 0);
    let output = site.run_command("set --loop 1 limit=50", 0);
    assert!(output.contains("a row of the schedule is clamped: target = 70"), "{output}");
}

#[test]
fn a_switch_survives_an_empty_disk_and_a_restart_of_all_nodes() {
    let mut site = Site::start_integrators(2, "gain = 2");
    site.run_command("deploy libsecond.so gain=5 --loop 0", 0);
    site.run_command("deploy libsecond.so --loop 1", 0);
    site.run_command("rollback --loop 1", 0);
    for name in REPLICA_NAMES {
        site.stop_node(name, Signal::KILL);
        fs::remove_dir_all(site.get_path(&format!("data/{name}"))).unwrap();
        site.start_node(name);
        // Those are the two programs and the library.
        let count_artifacts = || site.get_path(&format!("data/{name}/artifacts")).read_dir().map_or(0, Iterator::count);
        wait_until("the replica has all artifacts", || count_artifacts() == 3);
        site.wait_for_recovery();
    }
    site.wait_for_program(0, 2.0, 5.0, -1.0);
    site.stop_sites();
    fs::remove_file(site.get_path("libsecond.so")).unwrap();
    site.start_nodes();
    site.wait_for_program(0, 2.0, 5.0, -1.0);
    site.wait_for_program(1, 1.0, 2.0, -1.0);
    site.run_command("rollback --loop 1", 0);
    site.wait_for_program(1, 2.0, 2.0, -1.0);
}

#[test]
fn apply_gives_the_loops_the_edited_values_without_a_restart_and_keeps_the_others() {
    let site = Site::start_integrators(2, "gain = 2, limit = 90");
    site.run_command("dispatch --all target=80", 0);
    site.run_command("set --loop 1 gain=7 limit=85", 0);
    site.edit_configuration("limit = 90", "limit = 60");
    let output = site.run_command("apply", 0);
    assert!(output.contains("Parameters of loop 1: set limit=60 (was 85), in period"), "{output}");
    site.wait_for_program(0, 1.0, 2.0, 60.0);
    site.wait_for_program(1, 1.0, 7.0, 60.0);
    assert_eq!(site.read_programs(), json!([[[1], 1, { "gain": 7.0 }]]));
    assert!(!site.run_command("apply", 0).contains("Parameters of"));

    // A new loop with other parameters needs no restart of the step processes either.
    site.edit_configuration("loop_count = 2", "loop_count = 3\nloop_parameters.2.gain = 4");
    site.run_command("apply", 0);
    site.wait_for_program(2, 1.0, 4.0, -1.0);
    for name in NODE_NAMES {
        assert_eq!(
            fs::read_to_string(site.get_path(&format!("{name}.log"))).unwrap().matches(" is running at ").count(),
            1
        );
    }

    // A replica records the programs of later switches too. A device node keeps none.
    let list_programs = |name: &str| {
        let segments = find_node_recordings(&site.get_path(&format!("data/{name}"))).concat();
        let files = segments.iter().filter_map(|segment| ProgramFile::read_from(segment).ok());
        serde_json::to_string(&Vec::from_iter(files.flat_map(|file| file.programs))).unwrap()
    };
    site.run_command("set --loop 2 gain=4.5", 0);
    let gain = hex::encode(4.5f64.to_le_bytes());
    crate::wait_until("replica0 has recorded the program", || list_programs("replica0").contains(&gain));
    assert_eq!(["sensor0", "actuator0"].map(list_programs), ["[]"; 2]);

    site.edit_configuration("limit = 60", "limit = 5");
    let refusal = site.run_command("apply", 2);
    assert!(refusal.contains("for loop 1, gain must not exceed limit"), "{refusal}");
    site.wait_for_program(0, 1.0, 2.0, 60.0);
}

#[test]
fn a_change_with_a_restart_keeps_the_parameters_and_needs_the_deployed_controller_in_the_file() {
    let site = Site::start_integrators(2, "gain = 2");
    site.run_command("deploy libsecond.so gain=5 --loop 0", 0);
    site.run_command("set --loop 1 gain=7", 0);
    site.compile_integrator("third", &["CONVERSION 1"]);
    site.edit_configuration("libfirst.so", "libthird.so");
    let refusal = site.run_command("apply --allow-restart", 2);
    assert!(refusal.contains("the loop runs a deployed controller that is not the file's"), "{refusal}");
    site.edit_configuration("libthird.so", "libsecond.so");
    site.run_command("apply --allow-restart", 0);
    site.wait_for_recovery();
    assert_eq!(site.read_programs(), json!([[[0], 2, { "gain": 5.0 }], [[1], 2, { "gain": 7.0 }]]));
    site.compile_integrator("larger", &["VERSION 2", "CONVERSION 1", "PADDING_SIZE 200"]);
    site.edit_configuration("libsecond.so", "liblarger.so");
    site.run_command("apply --allow-restart", 0);
    site.wait_for_recovery();
    assert_eq!(site.read_programs(), json!([[[0], 2, { "gain": 5.0 }], [[1], 2, { "gain": 7.0 }]]));
    site.run_command("rollback --all --to-file", 0);
    assert_eq!(site.read_programs(), json!([]));
}

#[test]
fn a_backup_has_the_deployed_programs_and_a_restore_gives_them_to_running_and_to_stopped_replicas() {
    let mut site = Site::start_integrators(1, "");
    site.change_program("deploy libsecond.so gain=4 --all");
    fs::create_dir(site.get_path("volume")).unwrap();
    std::os::unix::fs::symlink("volume", site.get_path("backup")).unwrap();
    site.run_command("backup backup", 0);
    assert_eq!(site.get_path("volume/artifacts").read_dir().unwrap().count(), 2);
    let check_restored_program = |site: &Site| {
        site.wait_for_recovery();
        site.run_command("reset --all", 0);
        site.wait_for_program(0, 2.0, 4.0, -1.0);
    };

    // The nodes run on empty disks, and do not share the directory of the operator's file.
    site.stop_all_nodes(Signal::KILL);
    fs::remove_dir_all(site.get_path("data")).unwrap();
    site.start_nodes();
    fs::create_dir(site.get_path("workstation")).unwrap();
    for name in ["quorumloop.toml", "libfirst.so"] {
        fs::copy(site.get_path(name), site.get_path(&format!("workstation/{name}"))).unwrap();
    }
    let output =
        site.run_command("restore backup --config workstation/quorumloop.toml --key-file keys/operator.key", 0);
    assert!(!output.contains("Copy "), "{output}");
    fs::copy(site.get_path("workstation/quorumloop.toml"), site.get_path("quorumloop.toml")).unwrap();
    check_restored_program(&site);

    site.stop_all_nodes(Signal::KILL);
    fs::remove_dir_all(site.get_path("data")).unwrap();
    let path = site.get_path("volume/artifacts").read_dir().unwrap().next().unwrap().unwrap().path();
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[1..]).unwrap();
    assert!(site.run_command("restore backup", 2).contains("is damaged"));
    fs::write(&path, bytes).unwrap();
    assert!(site.run_command("restore backup", 0).contains("artifacts beside the configuration file"));
    NODE_NAMES.into_iter().for_each(|name| site.start_node(name));
    check_restored_program(&site);
}

#[test]
fn a_switched_loop_takes_a_schedule_in_its_own_ranges_and_has_its_own_names_for_states() {
    let site = Site::start_integrators(2, "");
    let indicators = r#"
const quorumloop_indicator *quorumloop_get_indicators(size_t *count) {
    static const quorumloop_indicator indicators[] = {{QUORUMLOOP_STATE, 1, "upgraded", 2}};
    *count = 1;
    return indicators;
}
"#;
    site.compile_library("named", &format!("#define VERSION 2\n#define CONVERSION 1\n{SOURCE}{indicators}"));
    site.change_program("deploy libnamed.so limit=200 --loop 1");
    fs::write(site.get_path("plan.csv"), "time,target\n2020-01-01T00:00Z,150\n").unwrap();
    assert!(site.run_command("schedule load plan.csv --loop 0", 2).contains("line 2: target = 150 is out of range"));
    site.run_command("schedule load plan.csv --loop 1", 0);
    wait_until("the states", || {
        let status: Value =
            serde_json::from_slice(&site.create_command("status --json").output().unwrap().stdout).unwrap();
        [&status["loops"][0]["state"], &status["loops"][1]["state"]] == ["running", "upgraded"]
    });
}

#[test]
fn a_replica_with_an_empty_disk_fetches_the_programs_of_all_loops_in_bundles() {
    const LOOP_COUNT: usize = 40;
    let mut site = Site::new(LOOP_COUNT);
    let tables = (0..LOOP_COUNT).map(|index| format!("loop_parameters.{index}.rated_power_kw = {}\n", 2000 + index));
    site.edit_configuration("[[site]]\n", &format!("[[site]]\n{}", String::from_iter(tables)));
    site.start_nodes();
    site.run_command("set --all droop_percent=4", 0);
    site.stop_node("replica3", Signal::KILL);
    fs::remove_dir_all(site.get_path("data/replica3")).unwrap();
    site.start_node("replica3");
    site.wait_for_recovery();
    wait_until("the replica has fetched a bundle", || {
        fs::read_to_string(site.get_path("replica3.log")).unwrap().contains(" programs from the peers")
    });
}
