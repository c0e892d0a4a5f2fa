//! Schedules, their artifacts, and commands with a time of day, on real processes.

use super::loop_time::{PERMANENT_KW, SAFE_KW, TimedSite};
use super::{NODE_NAMES, Site, wait_until};
use quorumloop_client::artifacts::upload_to_shards;
use quorumloop_client::times::format_timestamp;
use quorumloop_controller::commands::{Row, Schedule};
use quorumloop_node::read_system_clock;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

const SECOND: i64 = 1_000_000_000;
const HOUR: i64 = 3600 * SECOND;
const PERIOD_NS: i64 = 20_000_000;

fn read_whole_seconds() -> i64 {
    read_system_clock().now / SECOND * SECOND
}

impl TimedSite {
    /// Each of `rows` is a time and a power.
    fn load_schedule(&self, rows: impl IntoIterator<Item = (i64, f64)>, expected_status: i32) -> String {
        let lines = rows.into_iter().map(|(time, power)| format!("{},{power}\n", format_timestamp(time)));
        fs::write(self.site.get_path("schedule.csv"), format!("time,power\n{}", String::from_iter(lines))).unwrap();
        self.run_on_host("schedule load schedule.csv --all", expected_status)
    }

    fn show_schedule(&self) -> Value {
        serde_json::from_str(&self.run_on_host("schedule show --json", 0)).unwrap()
    }

    fn get_artifact_path(&self, name: &str) -> PathBuf {
        let hash = self.show_schedule()["loops"][0]["schedule"].as_str().unwrap().to_owned();
        self.site.get_path(&format!("data/{name}/artifacts/{hash}"))
    }

    /// Checks that each application has the power of its time. The timeline is at the hosts' time.
    #[track_caller]
    fn expect_rows(&self, rows: &[(i64, f64)], first_time: i64) {
        let applications = self.list_applications().into_iter().filter(|&(period, _)| period * PERIOD_NS >= first_time);
        let find_power = |period: i64| rows.iter().rfind(|row| row.0 <= period * PERIOD_NS).map(|row| row.1);
        let (right, wrong): (Vec<_>, Vec<_>) =
            applications.partition(|&(period, power)| find_power(period) == Some(power));
        assert!(wrong.is_empty() && !right.is_empty(), "wrong={wrong:?}, rows={rows:?}");
    }
}

#[test]
fn a_schedule_does_not_wait_for_the_replicas_of_another_site() {
    let mut site = crate::trip_delivery::start_separate_sites();
    let load_schedule = |site: &Site, hour_count| {
        let time = format_timestamp(read_whole_seconds() + hour_count * HOUR);
        fs::write(
            site.get_path("schedule.csv"),
            format!("time,active_power_kw,reactive_power_kvar,mode\n{time},5,0,1"),
        )
        .unwrap();
        let output = site.create_command("schedule load schedule.csv --all --json").output().unwrap();
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["loops"].take()
    };
    site.stop_node("replica7", Signal::KILL);
    let loops = load_schedule(&site, 1);
    let periods = [0, 1].map(|index| loops[index]["period"].as_i64().unwrap());
    // The second site waits for 10 s.
    assert!(periods[0] + 2 * SECOND / PERIOD_NS < periods[1], "{loops}");

    ["replica5", "replica6"].into_iter().for_each(|name| site.stop_node(name, Signal::KILL));
    let loops = load_schedule(&site, 2);
    assert_eq!([&loops[0]["outcome"], &loops[1]["outcome"]], ["in_effect", "unreachable"], "{loops}");
}

#[test]
fn a_site_follows_each_row_from_its_period_through_an_empty_disk_and_a_power_loss() {
    let mut site = TimedSite::start(0, true);
    let start = read_whole_seconds() + 3 * SECOND;
    let rows = Vec::from_iter((0..600).map(|index| (start + index * SECOND, index as f64 + 1.0)));
    site.load_schedule(rows.clone(), 0);
    let (loaded_at, path) = (read_system_clock().now, site.get_artifact_path("replica0"));
    let artifact = fs::read(&path).unwrap();
    let wait_for_rows = |site: &TimedSite| {
        let power = ((read_system_clock().now - start) / SECOND + 4) as f64;
        wait_until("3 more rows", || {
            site.list_powers().last().is_some_and(|&last| (power..PERMANENT_KW).contains(&last))
        });
    };

    // Only replica 3 has an intact copy for the empty disk.
    ["replica1", "replica2"].iter().for_each(|name| fs::write(site.get_artifact_path(name), b"corrupt").unwrap());
    site.site.stop_node("replica0", Signal::KILL);
    fs::remove_dir_all(site.site.get_path("data/replica0")).unwrap();
    site.site.start_virtual_host("replica0");
    wait_until("the fetch", || fs::read(&path).is_ok_and(|bytes| bytes == artifact));
    wait_for_rows(&site);
    site.expect_rows(&[&[(0, PERMANENT_KW)], &rows[..]].concat(), loaded_at);

    site.site.stop_all_nodes(Signal::KILL);
    site.site.run_command("merge data --output-directory merged --controller-library libfollower.so", 0);
    site.site.run_command("check merged --controller-library libfollower.so", 0);
    site.site.run_command("replay merged --loop 0 --controller-library libfollower.so", 0);
    std::thread::sleep(Duration::from_secs(2));
    site.boot_hosts(0, true);
    wait_for_rows(&site);
    wait_until("the repair", || fs::read(site.get_artifact_path("replica1")).unwrap() == artifact);
    let first_row = site.list_applications().into_iter().find(|&(_, power)| power != SAFE_KW).unwrap();
    site.expect_rows(&rows, first_row.0 * PERIOD_NS);
}

#[test]
fn commands_override_a_schedule_the_next_one_continues_it_and_a_trip_removes_it() {
    let (site, now) = (TimedSite::start(0, false), read_whole_seconds());
    let get_state = || site.show_schedule()["loops"][0]["state"].take();
    site.load_schedule([(now - 2 * HOUR, 1.0), (now - HOUR, 2.0), (now + HOUR, 3.0), (now + 3 * HOUR, 4.0)], 0);
    assert_eq!(site.show_schedule()["loops"][0]["row"], 1);
    assert!(site.run_on_host("schedule show", 0).lines().any(|line| line.ends_with("Z  2      <- in force")));

    let until = format_timestamp(read_whole_seconds() + 6 * SECOND);
    site.run_on_host(&format!("dispatch --all power=50 --until {until}"), 0);
    wait_until("the expiry", || site.list_powers().ends_with(&[50.0, 2.0]));

    let output = site.load_schedule([(now + 2 * HOUR, 5.0)], 0);
    assert!(output.contains("the previous schedule continues on loop 0"), "{output}");
    let status = site.show_schedule();
    let rows = status["schedules"].as_object().unwrap().values().next().unwrap().as_array().unwrap();
    assert_eq!(Vec::from_iter(rows.iter().map(|row| &row["values"]["power"])), [2.0, 3.0, 5.0]);

    site.run_on_host(&format!("dispatch --all power=55 --at {}", format_timestamp(now + HOUR)), 0);
    assert!(site.load_schedule([(now + 2 * HOUR, 5.0)], 1).contains("would override both schedules"));
    site.run_on_host("dispatch --all power=60 --cancel-pending", 0);
    assert_eq!(get_state(), "superseded");
    site.load_schedule([(now - HOUR, 6.0), (now + HOUR, 7.0)], 0);
    site.wait_for_power(6.0);
    assert!(site.list_powers().ends_with(&[PERMANENT_KW, 2.0, 50.0, 2.0, 60.0, 6.0]), "{:?}", site.list_powers());

    site.run_on_host("schedule clear --all", 0);
    site.wait_for_power(SAFE_KW);
    site.load_schedule([(now - HOUR, 8.0)], 0);
    site.run_on_host("trip --all", 0);
    assert!(site.load_schedule([(now - HOUR, 9.0)], 1).contains("operator's trip"));
    site.run_on_host("reset --all", 0);
    assert_eq!(get_state(), "none");
    assert!(site.load_schedule([(now, 1001.0)], 2).contains("line 2: power = 1001 is out of range"));
}

#[test]
fn after_a_boot_without_synchronized_clocks_no_row_is_in_force_until_the_operator_gives_the_time() {
    let (mut site, now) = (TimedSite::start(0, false), read_whole_seconds());
    site.load_schedule([(now - HOUR, 1.0), (now + HOUR, 2.0), (now + 3 * HOUR, 3.0)], 0);
    site.boot_hosts(2 * HOUR, false);
    site.wait_for_time_alarm();
    assert_eq!(site.show_schedule()["loops"][0]["state"], "time_unknown");
    assert!(site.run_on_host("dispatch --all power=5 --duration-ms 9000", 1).contains("set-time"));
    assert_eq!(site.list_powers(), [SAFE_KW]);
    site.run_on_host("set-time --all", 0);
    site.wait_for_power(2.0);
    assert_eq!(site.list_powers(), [SAFE_KW, 2.0]);
    // This host's own clock is now 2 hours behind the loop's.
    for arguments in [
        "schedule load schedule.csv --all",
        &format!("dispatch --all power=5 --at {}", format_timestamp(now + 5 * HOUR)),
    ] {
        assert!(site.site.run_command(arguments, 1).contains("this host's clock differs from the loop's time"));
    }
}

#[test]
fn an_upload_needs_3_replicas_and_waits_for_the_fourth_which_later_fetches_it() {
    let (mut site, now) = (TimedSite::start(0, true), read_whole_seconds());
    site.site.stop_node("replica3", Signal::TERM);
    let started_at = read_system_clock().now;
    let output = site.load_schedule((0..10_000).map(|index| (now + (index - 1) * HOUR, 1.0)), 0);
    assert!(output.contains("Waiting up to 10s") && read_system_clock().now - started_at > 10 * SECOND, "{output}");

    // The collection at the start deletes only what is old and unused.
    let (directory, needed_path) = (site.site.get_path("data/replica3/artifacts"), site.get_artifact_path("replica3"));
    let [old_path, recent_path] = ["0", "1"].map(|digit| directory.join(digit.repeat(64)));
    fs::create_dir_all(&directory).unwrap();
    for (path, age_h) in [(&old_path, 25), (&recent_path, 23)] {
        fs::File::create(path).unwrap().set_modified(SystemTime::now() - Duration::from_secs(age_h * 3600)).unwrap();
    }
    site.site.start_virtual_host("replica3");
    wait_until("the fetch and the collection", || needed_path.exists() && !old_path.exists());
    assert!(recent_path.exists());

    for name in ["replica0", "replica1"] {
        let directory = site.site.get_path(&format!("data/{name}/artifacts"));
        fs::remove_dir_all(&directory).and_then(|()| fs::write(&directory, "")).unwrap();
    }
    let output = site.load_schedule([(now - HOUR, 2.0)], 1);
    assert!(output.contains("fewer than 3 replicas have saved it") && output.contains("cannot write"), "{output}");
    assert_eq!(site.list_powers().last(), Some(&1.0));
}

#[test]
fn a_command_for_a_time_of_day_starts_in_that_period_and_a_distant_one_needs_no_waiting() {
    let site = TimedSite::start(0, true);
    let [start, end, distant_start] = [5 * SECOND, 7 * SECOND, 5 * HOUR].map(|delay| read_whole_seconds() + delay);
    // The time of day in a zone that is 2 hours ahead of UTC.
    let format_clock = |time: i64| format_timestamp(time + 2 * HOUR)[11..19].to_owned();
    let arguments = format!(
        "dispatch --all power=7 --at {}+02:00 --until {} --time-zone +02:00",
        format_clock(start),
        format_clock(end)
    );
    site.run_on_host(&arguments, 0);
    wait_until("the expiry", || site.list_powers().ends_with(&[7.0, PERMANENT_KW]));
    site.expect_rows(&[(0, PERMANENT_KW), (start, 7.0), (end, PERMANENT_KW)], start - SECOND);

    let output = site.run_on_host(&format!("dispatch --all power=8 --json --at {}+02", format_clock(distant_start)), 0);
    let result = &serde_json::from_str::<Value>(&output).unwrap()["loops"][0];
    assert_eq!([&result["outcome"], &result["period"]], [&json!("scheduled"), &json!(distant_start / PERIOD_NS)]);
    for (time, expected_status, expected) in [
        (format_clock(distant_start), 2, "the time has no zone"),
        (format_clock(start) + "+02", 2, "is not after the present"),
        (format_timestamp(start + 200 * HOUR), 1, "over 7 days ahead"),
    ] {
        let output = site.run_on_host(&format!("dispatch --all power=9 --at {time}"), expected_status);
        assert!(output.contains(expected), "{output}");
    }
}

#[test]
fn a_spreadsheet_of_48_hours_with_named_modes_loads_into_the_inverters() {
    let (mut site, start) = (Site::new(3), read_whole_seconds() / HOUR * HOUR);
    site.start_nodes();
    let format_row = |index: i64| {
        let text = format_timestamp(start + index * HOUR / 12);
        format!("{}.{}.{} {};{index},5;0;Run\r\n", &text[8..10], &text[5..7], &text[..4], &text[11..16])
    };
    let header = "\u{feff}Time;active_power_kw;reactive_power_kvar;mode\r\n";
    fs::write(site.get_path("days.csv"), header.to_owned() + &String::from_iter((0..577).map(format_row))).unwrap();
    assert!(site.run_command("schedule load days.csv --all", 2).contains("give --time-zone"));
    let output = site.run_command("schedule load days.csv --site site0 --time-zone UTC", 0);
    assert!(output.contains("The schedule of 577 rows") && output.contains("took effect on loops 0 to 2"), "{output}");
    let output = site.run_command("schedule show --loop site0/1", 0);
    assert!(
        output.lines().count() == 579 && output.lines().any(|line| line.ends_with("run   <- in force")),
        "{output}"
    );
    NODE_NAMES[3..].iter().for_each(|name| site.stop_node(name, Signal::TERM));
    assert!(site.run_command("schedule show", 1).contains("replica3 did not answer"));
}

#[test]
fn a_schedule_continues_rows_that_are_out_of_range_since_a_set() {
    let mut site = Site::new(1);
    site.start_nodes();
    let load_row = |time: i64, power: i32, expected_status| {
        let text = format!("time,active_power_kw,reactive_power_kvar,mode\n{},{power},0,run", format_timestamp(time));
        fs::write(site.get_path("schedule.csv"), text).unwrap();
        site.run_command("schedule load schedule.csv --all", expected_status)
    };
    load_row(read_whole_seconds() - HOUR, 1500, 0);
    site.run_command("set rated_power_kw=1000 --all", 0);
    assert!(load_row(read_whole_seconds() + HOUR, 1200, 1).contains("1200 is out of range"));
    assert!(load_row(read_whole_seconds() + HOUR, 900, 0).contains("the previous schedule continues"));
}

#[test]
fn the_rows_of_a_schedule_cause_no_write_of_the_checkpoints() {
    let mut site = Site::new(1);
    site.edit_configuration("\ncluster_id", "\ncheckpoint_interval_ms = 600000\ncluster_id");
    site.start_nodes();
    let start = read_whole_seconds() - SECOND;
    let rows = (0..600).map(|index| format!("{},{index},0,run\n", format_timestamp(start + index * SECOND)));
    let text = format!("time,active_power_kw,reactive_power_kvar,mode\n{}", String::from_iter(rows));
    fs::write(site.get_path("schedule.csv"), text).unwrap();
    site.run_command("schedule load schedule.csv --all", 0);
    let (end, mut periods) = (read_system_clock().now + 6 * SECOND, std::collections::BTreeSet::new());
    wait_until("6 rows", || {
        periods.insert(site.read_saved_period("replica0"));
        read_system_clock().now > end
    });
    // This replica may be the last to save the command and the first row, and a stall of the host may start an epoch.
    assert!(periods.len() <= 4, "periods={periods:?}");
}

#[test]
fn many_schedules_are_uploaded_to_slow_disks() {
    let mut site = Site::new(1);
    site.prepare_virtual_hosts();
    NODE_NAMES.into_iter().for_each(|name| site.start_virtual_host(name));
    site.wait_for_recovery();
    // The second round takes about 13 s, which exceeds the timeout of one upload.
    site.set_host_fault(super::virtual_hosts::HostFault::SyncDelayMs, 100);
    let configuration = site.read_configuration();
    let key = quorumloop_configuration::keys::read_secret_key(&site.get_path("keys/operator.key")).unwrap();
    let create_upload = |index: i64| {
        let names = ["active_power_kw", "reactive_power_kvar", "mode"].map(String::from).into();
        let row = Row { time: HOUR + index, values: [0.0; 3].into_iter().collect() };
        (Schedule::new(names, vec![row]).unwrap().encode().into(), &configuration.cluster.shards[0])
    };
    let (started_at, mut upload_count) = (std::time::Instant::now(), 0);
    // The duration of one upload depends on the depth of the directory, so the first round measures it.
    for round in 0..2 {
        let count = if round == 0 { 1 } else { (13.0 / started_at.elapsed().as_secs_f64()).ceil() as i64 };
        let uploads = Vec::from_iter((upload_count..upload_count + count).map(create_upload));
        let results = upload_to_shards(&configuration, &key, &uploads, |_| ()).unwrap();
        assert!(results.iter().all(Result::is_ok), "{results:?}");
        upload_count += count;
    }
}

#[test]
fn a_workstation_that_is_ahead_continues_the_present_schedule() {
    let site = TimedSite::start(0, true);
    site.load_schedule([(read_whole_seconds() - HOUR, 1.0)], 0);
    // A first row that has only just passed on this host may still be ahead for the loop. A stalled client gets another attempt.
    wait_until("a load that continues the schedule", || {
        site.load_schedule([(read_system_clock().now - SECOND / 10, 2.0)], 0)
            .contains("the previous schedule continues")
    });
}
