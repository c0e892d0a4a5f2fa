//! The operator's view and the telemetry history of running nodes.

use super::{NODE_NAMES, Site, run_with_timeout, wait_until};
use rustix::process::Signal;
use serde_json::Value;
use std::fs;

const RUN_COMMAND: &str = "dispatch --all active_power_kw=500 reactive_power_kvar=0 mode=run";

impl Site {
    fn fetch_loop_status(&self, index: usize) -> Value {
        let output = run_with_timeout(&mut self.create_command("status --json"));
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["loops"][index].take()
    }

    fn wait_for_measured_power(&self, index: usize) {
        wait_until("the loop delivers 500 kW", || {
            self.fetch_loop_status(index)["values"]["active_power"].as_f64().is_some_and(|it| (it - 500.0).abs() < 25.0)
        });
    }

    /// Returns the lines of standard output.
    #[track_caller]
    fn export_lines(&self, arguments: &str, expected_status: i32) -> Vec<String> {
        let output = run_with_timeout(&mut self.create_command(&format!("telemetry {arguments}")));
        assert_eq!(output.status.code(), Some(expected_status), "{}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap().lines().map(String::from).collect()
    }

    /// Returns the options of a range that has ended, and in which the nodes have run.
    pub(crate) fn wait_for_range(&self) -> String {
        let start = jiff::Timestamp::now();
        std::thread::sleep(std::time::Duration::from_secs(4));
        let end = start + jiff::SignedDuration::from_secs(2);
        let local_start =
            jiff::ZonedDateTime::new(start, jiff::tz::Offset::constant(-5).to_time_zone()).strftime("%T%.f%:z");
        format!("--from {local_start} --to {end}")
    }
}

#[test]
fn status_shows_the_power_an_operators_trip_and_the_countdown_after_its_reset() {
    let mut site = Site::new(2);
    site.start_nodes();
    site.run_command(RUN_COMMAND, 0);
    site.wait_for_measured_power(0);
    site.run_command("trip --loop 1", 0);
    let find_row = |name| {
        let text = site.run_command("status", 1);
        assert!(text.contains("\nDegraded: "), "{text}");
        Vec::from_iter(text.lines().find(|line| line.starts_with(name)).unwrap().split_whitespace()).join(" ")
    };
    let [running, tripped] = ["site0/0", "site0/1"].map(find_row);
    assert!(tripped.starts_with("site0/1 TRIPPED ") && tripped.contains("by an operator"), "{tripped}");
    assert!(running.contains(" % active_power_kw=500 reactive_power_kvar=0 mode=run"), "{running}");
    wait_until("the row has the state", || find_row("site0/0").starts_with("site0/0 running "));

    site.run_command("reset --loop 1", 0);
    wait_until("the countdown runs", || {
        site.fetch_loop_status(1)["reconnection_s"].as_u64().is_some_and(|it| it < 299)
    });
    wait_until("the row has the countdown", || find_row("site0/1").contains(" none may reconnect in 2"));
    assert!(!site.run_command("status --loop site0/1", 1).contains("site0/0"));
    let metrics = site.scrape_metrics(1);
    assert!(
        metrics.contains(r#"loop_state{node="replica0",site="site0",loop="site0/1",state="tripped"} 1"#),
        "{metrics}"
    );

    site.stop_node("actuator0", Signal::KILL);
    wait_until("no loop counts as running", || {
        ["unknown", "tripped"].contains(&site.fetch_loop_status(0)["state"].as_str().unwrap())
    });
}

#[test]
fn status_and_the_history_show_the_row_of_a_schedule_and_the_command_that_overrides_it() {
    let mut site = Site::new(1);
    site.start_nodes();
    let next_row_at = jiff::Timestamp::from_second(jiff::Timestamp::now().as_second() + 3600).unwrap();
    let first_row_at = next_row_at - jiff::SignedDuration::from_secs(3900);
    let text =
        format!("time,active_power_kw,reactive_power_kvar,mode\n{first_row_at},300,0,run\n{next_row_at},0,0,standby\n");
    fs::write(site.get_path("day.csv"), text).unwrap();
    site.run_command("schedule load day.csv --all", 0);
    let has_text =
        |text: &str| String::from_utf8(site.create_command("status").output().unwrap().stdout).unwrap().contains(text);
    let row = format!("active_power_kw=300 reactive_power_kvar=0 mode=run  by schedule, until {next_row_at}");
    wait_until(&row, || has_text(&row));
    wait_until("the history has the row", || {
        site.export_lines("--last 3s --channels command.active_power_kw", 0).iter().any(|line| line.contains(",300.0,"))
    });
    site.run_command(&format!("{RUN_COMMAND} --duration-ms 600000"), 0);
    wait_until("the command overrides the schedule", || has_text(" s; overrides the schedule"));
}

#[test]
fn an_export_is_the_same_after_a_lost_disk_a_damaged_one_and_a_restart_of_all_nodes() {
    let mut site = Site::new(2);
    site.start_nodes();
    site.run_command(RUN_COMMAND, 0);
    site.wait_for_measured_power(1);
    let arguments = format!("--loop site0/1 --rate-hz 20 --channels frequency,active_power {}", site.wait_for_range());
    let lines = site.export_lines(&arguments, 0);
    assert_eq!(lines[0], "time,loop,frequency,active_power,quality");
    // A stall of the host leaves a gap, and can make a reading stale.
    let is_plausible = |line: &&String| match line.split(',').collect::<Vec<_>>()[..] {
        [_, "site0/1", frequency, power, "ok" | "time_unknown"] => {
            (frequency.parse::<f32>().unwrap() - 60.0).abs() < 0.5
                && (-25.0..600.0).contains(&power.parse::<f32>().unwrap())
        }
        _ => false,
    };
    assert!(lines.len() <= 41 && lines.iter().filter(is_plausible).count() > 0, "{lines:?}");
    assert!(
        lines[1..].iter().all(|line| is_plausible(&line) || line.ends_with(",,,gap") || line.contains("stale")),
        "{lines:?}"
    );

    NODE_NAMES.into_iter().for_each(|name| site.stop_node(name, Signal::TERM));
    fs::remove_dir_all(site.get_path("data/replica0/history")).unwrap();
    for entry in site.get_path("data/replica1/history").read_dir().unwrap() {
        let path = entry.unwrap().path();
        let bytes = fs::read(&path).unwrap();
        fs::write(&path, &bytes[..bytes.len().min(300)]).unwrap();
    }
    assert!(site.export_lines(&arguments, 1).is_empty());
    NODE_NAMES.into_iter().for_each(|name| site.start_node(name));
    wait_until("all replicas answer", || {
        NODE_NAMES.iter().all(|name| site.fetch_node_status(name)["version"].is_string())
    });
    assert_eq!(site.export_lines(&arguments, 0), lines);
    ["replica0", "replica1"].into_iter().for_each(|name| site.stop_node(name, Signal::KILL));
    assert_eq!(site.export_lines(&arguments, 1), lines);
    let rows = site.export_lines("--json --last 1h --loop 1 --channels command.active_power_kw", 1);
    let rows = Vec::from_iter(rows.iter().map(|row| row.parse::<Value>().unwrap()));
    assert!(
        rows[0]["quality"] == "gap" && rows.iter().any(|row| row["values"]["command.active_power_kw"] == 500.0),
        "{rows:?}"
    );
}

#[test]
fn replicas_without_their_history_copy_it_from_their_peers() {
    let mut site = Site::new(1);
    site.start_nodes();
    let arguments = format!("--rate-hz 20 --channels frequency {}", site.wait_for_range());
    let lines = site.export_lines(&arguments, 0);
    assert!(lines[1..].iter().any(|line| !line.ends_with("gap")), "{lines:?}");
    // All samples are then on the disks.
    NODE_NAMES.into_iter().for_each(|name| site.stop_node(name, Signal::TERM));
    for name in ["replica0", "replica1"] {
        fs::remove_dir_all(site.get_path(&format!("data/{name}/history"))).unwrap();
    }
    NODE_NAMES.into_iter().for_each(|name| site.start_node(name));
    // With this file, only the repaired replicas answer.
    let text = fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();
    let move_host =
        |text: String, host| text.replace(&format!("{}.{host}:", site.subnet), &format!("{}.10{host}:", site.subnet));
    fs::write(site.get_path("repaired.toml"), [3, 4].into_iter().fold(text, move_host)).unwrap();
    wait_until("the repaired replicas have all rows", || {
        let output = run_with_timeout(&mut site.create_command(&format!("telemetry -c repaired.toml {arguments}")));
        output.status.code() == Some(1) && String::from_utf8(output.stdout).unwrap().lines().eq(&lines)
    });
}

#[test]
fn an_export_has_the_requested_loop_range_and_rate_whatever_the_file_says() {
    let mut site = Site::new(2);
    site.edit_configuration("loop_count = 2", "loops = ['a', 'b']");
    site.start_nodes();
    let arguments = format!("--loop site0/b --rate-hz 2 --channels state_of_charge {}", site.wait_for_range());
    let lines = site.export_lines(&arguments, 0);
    site.edit_configuration("['a', 'b']", "['b']");
    assert_eq!(site.export_lines(&arguments, 0), lines);
    site.edit_configuration("['b']", "['a', 'b']");

    let end = jiff::Timestamp::now();
    let recent_arguments = format!("--rate-hz 20 --channels frequency --to {end} --last 2s");
    let recent_lines = site.export_lines(&recent_arguments, 0);
    let first_time = recent_lines[1].split(',').next().unwrap().parse::<jiff::Timestamp>().unwrap();
    assert!(first_time >= end - jiff::SignedDuration::from_millis(2001), "{end}: {recent_lines:?}");

    site.edit_configuration("\nrecording_budget_mib", "\ntelemetry.rate_hz = 1\nrecording_budget_mib");
    wait_until("the former rate is exported", || {
        let mut command = site.create_command("telemetry --rate-hz 20 --channels frequency --last 2s");
        run_with_timeout(&mut command).status.success()
    });
}

#[test]
fn the_history_follows_a_renamed_an_added_and_a_removed_loop() {
    let mut site = Site::new(2);
    site.edit_configuration("loop_count = 2", "loops = ['a', 'b']");
    site.start_nodes();
    let range = format!("--channels state_of_charge {}", site.wait_for_range());
    let [first, second] =
        ["a", "b"].map(|name| site.export_lines(&format!("--loop site0/{name} {range}"), 0).join("\n"));
    assert_ne!(first.replace("site0/a", "site0/b"), second);

    site.edit_configuration("['a', 'b']", "['west', 'c']");
    site.run_command("apply --allow-removal --rename site0/b=west", 0);
    assert_eq!(
        site.export_lines(&format!("--loop site0/west {range}"), 0).join("\n"),
        second.replace("site0/b", "site0/west")
    );
    assert_eq!(site.export_lines(&format!("--removed-loop 0 {range}"), 0).join("\n"), first.replace("site0/a", "0"));
    let has_samples = |arguments: &str| site.export_lines(arguments, 0)[1..].iter().any(|line| !line.ends_with("gap"));
    assert!(!has_samples(&format!("--loop site0/c {range}")));
    wait_until("the added loop has samples", || has_samples("--loop site0/c --rate-hz 20"));
    wait_until("the removed loop has no more", || !has_samples("--removed-loop 0 --last 2s"));
    wait_until("status shows the added loop", || site.fetch_loop_status(1)["values"]["state_of_charge"].is_number());
    assert_eq!([0, 1].map(|index| site.fetch_loop_status(index)["name"].take()), ["site0/west", "site0/c"]);
}

#[test]
fn a_reload_changes_the_fast_channels_and_a_failing_history_raises_only_an_alarm() {
    let mut site = Site::new(1);
    fs::create_dir_all(site.get_path("data/replica0")).unwrap();
    fs::write(site.get_path("data/replica0/history"), "").unwrap();
    NODE_NAMES.into_iter().for_each(|name| site.start_node(name));
    let arguments = "--rate-hz 10 --channels hydrogen --last 2s";
    for (arguments, expected) in [
        (arguments, "the history has hydrogen only at 1 Hz"),
        ("--channels power", "the channel \"power\" is unknown, expected one of: phase_voltage_1"),
        ("--rate-hz 50", "expected a divisor of telemetry.rate_hz, which is 60"),
        ("--from 2100-01-01", "expected a start in the past"),
        ("--from noon", "expected a time such as"),
    ] {
        let message = site.run_command(&format!("telemetry {arguments}"), 2);
        assert!(message.contains(expected), "{message}");
    }
    site.wait_for_log("replica0", "cannot save the history");
    wait_until("replica0 is voting", || site.fetch_node_status("replica0")["state"] == "voting");
    fs::remove_file(site.get_path("data/replica0/history")).unwrap();
    site.edit_configuration("\nrecording_budget_mib", "\ntelemetry.fast_channels = ['hydrogen']\nrecording_budget_mib");
    site.reload_nodes();
    site.wait_for_recovery();
    wait_until("the history has the channel", || {
        site.export_lines(arguments, 0).iter().any(|line| line.contains("Z,site0/0,") && !line.contains(",,"))
    });
}
