//! The flight recorder of deployed nodes, with its default settings.

use super::{NODE_NAMES, Site, wait_until};
use rustix::process::{Pid, Signal, kill_process};
use std::fs;

impl Site {
    fn with_flight_recorder(loop_count: usize) -> Self {
        let site = Self::new(loop_count);
        site.edit_configuration("continuous = true", "");
        site
    }

    fn send_signal(&self, name: &str, signal: Signal) {
        kill_process(Pid::from_child(&self.processes[name]), signal).unwrap();
    }

    /// Returns the output of `arguments` as soon as it contains all of `expected`.
    #[track_caller]
    fn wait_for_output(&self, arguments: &str, expected: &[&str]) -> String {
        let mut text = String::new();
        wait_until(&format!("{arguments} prints {expected:?}"), || {
            text = String::from_utf8(self.create_command(arguments).output().unwrap().stdout).unwrap();
            expected.iter().all(|part| text.contains(part))
        });
        text
    }
}

fn read_utc_time() -> jiff::Timestamp {
    jiff::Timestamp::from_nanosecond(quorumloop_node::read_system_clock().now.into()).unwrap()
}

#[test]
fn a_double_fault_is_saved_by_all_nodes_and_explained_by_its_time_of_day() {
    let mut site = Site::with_flight_recorder(2);
    site.start_nodes();
    // The alarm of the cold start would otherwise pass for that of the faults.
    wait_until("the log shows no alarm about safe setpoints", || {
        let log = fs::read_to_string(site.get_path("actuator0.log")).unwrap();
        log.lines().rfind(|line| line.contains("holding safe setpoints")).is_none_or(|line| line.contains("cleared: "))
    });
    site.stop_node("replica1", Signal::KILL);
    site.send_signal("replica2", Signal::STOP);
    site.wait_for_alarm("actuator0", "holding safe setpoints", true);
    let time = read_utc_time().strftime("%T%.3f");
    std::thread::sleep(std::time::Duration::from_millis(200));
    site.send_signal("replica2", Signal::CONT);

    // No node is stopped or asked. The sensor node sees no miss, and replica2 was paused when the notices were sent.
    let explanation = site.wait_for_output(
        &format!("replay data --loop 1 --time {time}"),
        &["5 nodes; saved at", "missed its deadline", "cause     fault_limit", "sent ac=", "0 differ"],
    );
    assert!(explanation.contains("replica1   recorded no decision"), "{explanation}");
    assert!(site.run_command("check data", 0).contains("violations 0"));
    let error = site.run_command("replay data --loop 1 --time 2001-01-01T00:00Z", 2);
    assert!(error.contains("does not cover 2001") && error.contains("Part 1 of"), "{error}");

    site.run_command(&format!("report data --loop 1 --time {time}"), 0);
    let page = fs::read_to_string(site.get_path("data/report.html")).unwrap();
    for expected in ["A deployment, from", "saved at", "no records: 0 to", "fault_limit", "Signals of loop 1"] {
        assert!(page.contains(expected), "the page lacks {expected:?}");
    }
}

#[test]
fn a_trip_and_a_request_of_the_operator_are_saved_and_the_metrics_show_each_loop() {
    let mut site = Site::with_flight_recorder(2);
    site.start_nodes();
    site.run_command("dispatch --loop 1 --delay-ms 1000 active_power_kw=0 reactive_power_kvar=0 mode=3", 0);
    let sample = r#"quorumloop_setpoint{node="actuator0",site="site0",loop="site0/1",setpoint="mode",unit=""} 3"#;
    wait_until("the metrics show the trip", || site.scrape_metrics(6).contains(sample));
    let sample = r#"reading_age_seconds{node="replica0",site="site0",loop="site0/0",source="dc"} 0"#;
    wait_until("the readings are fresh", || site.scrape_metrics(1).lines().any(|line| line.ends_with(sample)));
    site.wait_for_output("check data", &["6 nodes; saved at"]);

    // A stranger who has the configuration can sign only with a key of their own.
    let stranger = Site::new(1);
    let read_key_line = |site: &Site| {
        let text = fs::read_to_string(site.get_path("quorumloop.toml")).unwrap();
        text.lines().find(|line| line.starts_with("operator_public_key")).unwrap().to_owned()
    };
    let stranger_key_line = read_key_line(&stranger);
    fs::copy(site.get_path("quorumloop.toml"), stranger.get_path("quorumloop.toml")).unwrap();
    stranger.edit_configuration(&read_key_line(&site), &stranger_key_line);
    let refusal = stranger.run_command("save-recording", 1);
    assert!(refusal.contains("0 of 6 nodes") && refusal.contains("does not verify"), "{refusal}");

    site.stop_node("sensor0", Signal::KILL);
    wait_until("the readings age", || {
        let metrics = site.scrape_metrics(1);
        let age_s = metrics.lines().find_map(|line| line.split_once(&sample[..sample.len() - 1])).unwrap().1;
        age_s.parse::<f64>().unwrap() >= 0.3
    });
    let time = read_utc_time().strftime("%FT%T%.9f%:z");
    std::thread::sleep(std::time::Duration::from_millis(200));
    assert!(site.run_command("save-recording", 1).contains("5 of 6 nodes"));
    // What was confirmed does not depend on the processes.
    NODE_NAMES.into_iter().filter(|&name| name != "sensor0").for_each(|name| site.stop_node(name, Signal::KILL));
    assert!(site.run_command(&format!("replay data --loop 1 --time {time}"), 0).contains("loop 1, period"));
}
