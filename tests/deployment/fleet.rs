//! `--fleet`, on sites that are deployments of their own.

use super::{NODE_NAMES, Site, run_with_timeout, send_signal, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;
use std::net::{TcpListener, TcpStream};
use std::process::{Child, Stdio};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

const RUN_VALUES: &str = "reactive_power_kvar=0 mode=run";

/// A workstation with the directory `fleet`, and a test site on which each member's nodes run.
struct Fleet {
    workstation: Site,
    sites: Vec<Site>,
}

struct PausedClient(Child);

impl PausedClient {
    /// Returns the result for the first site.
    fn resume_client(self) -> Value {
        self.read_result()["sites"][0].take()
    }

    /// Resumes the client, and returns its whole result.
    fn read_result(mut self) -> Value {
        send_signal([&self.0], Signal::CONT);
        serde_json::from_reader(self.0.stdout.take().unwrap()).unwrap()
    }
}

impl Drop for PausedClient {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

impl Fleet {
    fn new(names: &[&str]) -> Self {
        Self::with_options(Site::create_empty(), names, "")
    }

    /// `options` are those of `init`.
    fn with_options(workstation: Site, names: &[&str], options: &str) -> Self {
        let create_site = |name| {
            let site = Site::create_empty();
            let hosts = format!("--replicas N.1,N.2,N.3,N.4 --site N.5,N.6 --name {name}").replace('N', &site.subnet);
            let hosts = hosts + options;
            workstation.run_command(&format!("init --fleet fleet {hosts} --period-us 20000 --delay-bound-us 2500"), 0);
            for file_name in ["quorumloop.toml", "keys", "libfirst.so"] {
                std::os::unix::fs::symlink(
                    workstation.get_path(&format!("fleet/{name}/{file_name}")),
                    site.get_path(file_name),
                )
                .unwrap();
            }
            site.edit_configuration("\naddress", "\npolling = 'sleep'\nworker_count = 1\naddress");
            fs::copy(site.get_path("quorumloop.toml"), workstation.get_path(&format!("fleet/{name}/quorumloop.toml")))
                .unwrap();
            site
        };
        Self { sites: names.iter().map(create_site).collect(), workstation }
    }

    /// Returns each site's `field`, and the whole result.
    #[track_caller]
    fn run_with_fleet(&self, arguments: &str, field: &str) -> (Value, Value) {
        let output =
            run_with_timeout(&mut self.workstation.create_command(&format!("{arguments} --fleet fleet --json")));
        let result: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
        assert_eq!(
            output.status.code(),
            Some(i32::from(result["is_confirmed"] != true && result["is_healthy"] != true))
        );
        (result["sites"].as_array().unwrap().iter().map(|site| site[field].clone()).collect(), result)
    }

    /// Starts a client for the first site, which must be down, and pauses it once it has tried to reach that.
    fn start_paused_client(&self, arguments: &str) -> PausedClient {
        let address = format!("{}.1:7400", self.sites[0].subnet);
        let listener = TcpListener::bind(&address).unwrap();
        listener.set_nonblocking(true).unwrap();
        let retry_until = jiff::Timestamp::now() + jiff::SignedDuration::from_secs(170);
        let arguments = format!("{arguments} --fleet fleet --json --retry-until {retry_until}");
        let client = PausedClient(self.workstation.create_command(&arguments).stdout(Stdio::piped()).spawn().unwrap());
        wait_until("the client's first attempt", || listener.accept().is_ok());
        send_signal([&client.0], Signal::STOP);
        // A process that another test has forked holds the listener until it executes its program.
        drop(listener);
        wait_until("the port is closed", || TcpStream::connect(&address).is_err());
        client
    }
}

#[test]
fn a_command_reaches_each_site_that_answers_and_says_what_became_of_the_others() {
    let mut fleet = Fleet::new(&["east", "north", "south", "west"]);
    for site in &mut fleet.sites[..3] {
        NODE_NAMES.into_iter().for_each(|name| site.start_node(name));
    }
    fleet.sites[..3].iter().for_each(|site| _ = site.wait_for_recovery());
    send_signal(fleet.sites[2].processes.values(), Signal::STOP);
    fs::create_dir(fleet.workstation.get_path("fleet/zero")).unwrap();

    let (outcomes, result) =
        fleet.run_with_fleet(&format!("dispatch active_power_kw=400 --delay-ms 4000 {RUN_VALUES}"), "outcome");
    assert_eq!(outcomes, json!(["confirmed", "confirmed", "unknown", "unknown", "refused"]), "{result}");
    assert_eq!(result["sites"][1]["loops"][0]["name"], "north/0");
    wait_until("the fleet delivers 800 kW", || {
        let (states, result) = fleet.run_with_fleet("status", "state");
        assert_eq!(states.as_array().unwrap()[2..], ["unreachable", "unreachable", "invalid"]);
        result["totals"]["active_power"]["value"].as_f64().is_some_and(|total| (total - 800.0).abs() < 40.0)
    });

    assert_eq!(fleet.run_with_fleet("trip --site north", "outcome").0, json!(["confirmed"]));
    let text = fleet.workstation.run_command("status --fleet fleet --site east,north,west", 1);
    assert!(text.contains(" 1 unreachable (west); active_power ") && text.contains("; 1 tripped loops."), "{text}");
    assert!(text.lines().any(|line| line.starts_with("north  DEGRADED")), "{text}");
    let text = fleet
        .workstation
        .run_command(&format!("dispatch --fleet fleet --site east,north active_power_kw=5 {RUN_VALUES}"), 1);
    assert!(text.contains("\n1 confirmed for period ") && text.ends_with(", 1 refused (north).\n"), "{text}");
    assert_eq!(fleet.run_with_fleet("reset --site north", "outcome").0, json!(["confirmed"]));

    let start = jiff::Timestamp::from_second(jiff::Timestamp::now().as_second() + 3600).unwrap();
    let text = format!("time,active_power_kw,reactive_power_kvar,mode\n{start},300,0,run\n");
    fs::write(fleet.workstation.get_path("east.csv"), text).unwrap();
    assert_eq!(
        fleet.run_with_fleet("schedule load {name}.csv --site east,north", "outcome").0,
        json!(["confirmed", "refused"])
    );

    let (loops, result) = fleet.run_with_fleet("schedule show --site east,north,south", "loops");
    assert_eq!([&loops[0][0]["state"], &loops[1][0]["state"]], ["not_started", "none"], "{result}");
    let text = fleet.workstation.run_command("schedule show --fleet fleet --site east,west", 1);
    let [east, west] = [1, 2].map(|index| text.lines().nth(index).unwrap());
    assert!(east.contains("not_started") && west.starts_with("west") && west.contains("unreachable"), "{text}");

    // One replica alone cannot take a command, so the client does not go on to read the states.
    fleet.sites[2].signal_nodes(&["replica0"], Signal::CONT);
    let (loops, result) = fleet.run_with_fleet("trip --site south", "loops");
    assert!(loops == json!([[]]) && result["sites"][0]["outcome"] == "unknown", "{result}");

    send_signal(fleet.sites[2].processes.values(), Signal::CONT);
    let commands = &fleet.sites[2].wait_for_recovery()["commands"][0];
    assert_eq!((&commands["state"], &commands["pending"]), (&json!("none"), &json!([])));
}

#[test]
fn a_site_behind_a_slow_link_that_loses_requests_starts_a_command_in_the_same_period() {
    let mut fleet = Fleet::new(&["far", "near"]);
    fleet.sites.iter_mut().for_each(Site::start_nodes);
    let request_counts = [const { AtomicUsize::new(0) }; 4];
    fleet.sites[0].start_proxies(move |request| {
        // The first request is lost. From the third on, a round trip takes 520 ms, and the handshake is one.
        let [request_delay_ms, response_delay_ms] = match request_counts[request.replica].fetch_add(1, Relaxed) {
            0 => [10_000, 0],
            1 => [0, 0],
            _ => [780, 260],
        };
        sleep(Duration::from_millis(request_delay_ms));
        request.forward_to_replica().inspect(|_| sleep(Duration::from_millis(response_delay_ms)))
    });
    fs::copy(fleet.sites[0].get_path("proxied.toml"), fleet.workstation.get_path("fleet/far/quorumloop.toml")).unwrap();
    let (loops, result) = fleet.run_with_fleet(&format!("dispatch active_power_kw=400 {RUN_VALUES}"), "loops");
    // The default sequence number is the time of the period for which it was signed. A loaded host may skip that period.
    assert!([0, 1].iter().all(|&index| result["sites"][index]["outcome"] == "confirmed"), "{result}");
    assert_eq!(loops[0][0]["sequence"], loops[1][0]["sequence"], "{result}");
    let is_late = [0, 1].iter().any(|&index| loops[index][0]["late_period_count"].is_i64());
    assert_eq!(result["is_confirmed"], !is_late, "{result}");
}

#[test]
fn a_retry_reaches_a_site_that_returns_unless_the_command_has_expired() {
    let mut fleet = Fleet::new(&["north"]);
    let retry_until = jiff::Timestamp::now() + jiff::SignedDuration::from_secs(120);
    let expiry = jiff::Timestamp::now() + jiff::SignedDuration::from_secs(5);
    let clients =
        ["active_power_kw=400".into(), format!("active_power_kw=900 --until {expiry}")].map(|values: String| {
            let arguments = format!("dispatch --fleet fleet --retry-until {retry_until} {values} {RUN_VALUES}");
            fleet.workstation.create_command(&arguments).stdout(Stdio::piped()).spawn().unwrap()
        });
    wait_until("the expiry has passed", || jiff::Timestamp::now() > expiry);
    fleet.sites[0].start_nodes();
    let [permanent, expired] =
        clients.map(|client| String::from_utf8(client.wait_with_output().unwrap().stdout).unwrap());
    assert!(permanent.starts_with("1 confirmed") && expired.contains("expired"), "{permanent}{expired}");
    assert_eq!(fleet.sites[0].wait_for_recovery()["commands"][0]["values"][0][1], 400.0);
    let message = fleet.workstation.run_command(&format!("reset --fleet fleet --retry-until {retry_until}"), 2);
    assert!(message.contains("reset takes no --retry-until"), "{message}");
}

#[test]
fn a_retry_replaces_an_earlier_command_but_no_later_command_trip_or_reset() {
    let mut fleet = Fleet::new(&["north"]);
    let plan = "time,active_power_kw,reactive_power_kvar,mode\n2020-01-01T00:00Z,500,0,run\n";
    fs::write(fleet.workstation.get_path("plan.csv"), plan).unwrap();
    let trip = fleet.start_paused_client("trip");
    let [first, second, third, fourth] = [100, 200, 300, 400]
        .map(|power| fleet.start_paused_client(&format!("dispatch active_power_kw={power} {RUN_VALUES}")));
    let schedule = fleet.start_paused_client("schedule load plan.csv");
    fleet.sites[0].start_nodes();
    let expect_refusal = |client: PausedClient| {
        let result = client.resume_client();
        assert!(result["outcome"] == "refused" && result.to_string().contains("a later command"), "{result}");
    };

    assert_eq!([first, third].map(|client| client.resume_client()["outcome"].take()), ["confirmed"; 2]);
    expect_refusal(second);
    assert_eq!(fleet.sites[0].wait_for_recovery()["commands"][0]["values"][0][1], 300.0);

    ["trip --all", "reset --all"].into_iter().for_each(|arguments| _ = fleet.sites[0].run_command(arguments, 0));
    [fourth, schedule].into_iter().for_each(expect_refusal);
    let status = fleet.run_with_fleet("status", "status").0;
    assert_eq!(status[0]["commands"][0]["state"], "none", "{status}");
    assert_eq!(trip.resume_client()["outcome"], "confirmed");
}

#[test]
fn a_set_that_changes_nothing_withdraws_an_earlier_one_but_no_waiting_command() {
    let mut fleet = Fleet::new(&["north"]);
    let change = fleet.start_paused_client("set rated_power_kw=1000");
    let command = fleet.start_paused_client(&format!("dispatch active_power_kw=100 {RUN_VALUES}"));
    fleet.sites[0].start_nodes();
    assert!(fleet.sites[0].run_command("rollback --to-file --all", 0).contains("already in effect"));
    assert_eq!([change, command].map(|client| client.resume_client()["outcome"].take()), ["refused", "confirmed"]);
}

#[test]
fn a_retry_loads_the_rows_that_its_file_had_at_the_issue() {
    let mut fleet = Fleet::new(&["north"]);
    let write_plan = |fleet: &Fleet, power: i32| {
        let plan = format!("time,active_power_kw,reactive_power_kvar,mode\n2020-01-01T00:00Z,{power},0,run\n");
        fs::write(fleet.workstation.get_path("plan.csv"), plan).unwrap();
    };
    write_plan(&fleet, 512);
    let client = fleet.start_paused_client("schedule load plan.csv");
    write_plan(&fleet, -2000);
    fleet.sites[0].start_nodes();
    assert_eq!(client.resume_client()["outcome"], "confirmed");
    let text = fleet.sites[0].run_command("schedule show", 0);
    assert!(text.contains(" 512 ") && !text.contains("-2000"), "{text}");
    assert!(
        fleet
            .workstation
            .run_command("schedule load plan.csv --fleet fleet", 0)
            .contains("Every row's time has passed")
    );
}

#[test]
fn a_repeated_command_is_not_reported_as_refused_by_a_site_that_has_it() {
    let mut fleet = Fleet::new(&["north"]);
    fleet.sites[0].start_nodes();
    for (power, expected) in [(100, "confirmed"), (100, "unknown"), (200, "refused")] {
        let arguments = format!("dispatch active_power_kw={power} {RUN_VALUES} --sequence 5");
        assert_eq!(fleet.run_with_fleet(&arguments, "outcome").0, json!([expected]));
    }
}

#[test]
fn a_copy_of_the_directory_of_a_site_is_invalid() {
    let fleet = Fleet::new(&["north"]);
    std::os::unix::fs::symlink("north", fleet.workstation.get_path("fleet/north-copy")).unwrap();
    let (states, result) = fleet.run_with_fleet("status", "state");
    assert_eq!(states, json!(["unreachable", "invalid"]));
    assert!(result["sites"][1]["cause"].as_str().unwrap().contains("the cluster_id of the site \"north\""), "{result}");
}

#[test]
fn init_gives_each_site_its_name_and_addresses_and_all_one_operator_key() {
    let site = Site::create_empty();
    site.run_command("init --fleet fleet --name a,b", 0);
    site.run_command(
        "init --fleet fleet --name c,d --replicas {name}1,{name}2,{name}3,{name}4 --site {name}5,{name}6",
        0,
    );
    let [a, b, d] = ["a", "b", "d"]
        .map(|name| fs::read_to_string(site.get_path(&format!("fleet/{name}/quorumloop.toml"))).unwrap());
    let find_line = |text: &str, key| text.lines().find(|line| line.starts_with(key)).unwrap().to_owned();
    assert_eq!(find_line(&a, "operator_public_key"), find_line(&d, "operator_public_key"));
    assert!(["cluster_id", "address"].into_iter().all(|key| find_line(&a, key) != find_line(&b, key)));
    assert!(d.contains("name = \"d\"") && d.contains("address = \"d5:7400\""), "{d}");
    assert_eq!(
        fs::read(site.get_path("fleet/d/keys/operator.key")).unwrap(),
        fs::read(site.get_path("fleet/keys/operator.key")).unwrap()
    );
    for (arguments, expected) in [
        ("init --fleet fleet --name e,a", "fleet/a exists"),
        ("init --fleet fleet --name e,e", "twice"),
        ("init --fleet fleet --name e,../f", "cannot name a site's directory"),
        ("init --fleet fleet --name e,f --replicas p,q,r,s", "all sites would have the address p"),
        ("init single --name e,f --site p,q", "there are 2 names for 1 sites"),
        ("status --fleet fleet --site e", "has no site \"e\""),
        ("trip --fleet fleet/a", "has no subdirectory with a quorumloop.toml"),
    ] {
        let message = site.run_command(arguments, 2);
        assert!(message.contains(expected) && !site.get_path("fleet/e").exists(), "{arguments}: {message}");
    }
}

/// The step of the library `faulty` fails under the C expression `failure_condition`.
fn compile_versions(workstation: &Site, failure_condition: &str) {
    workstation.compile_integrator("first", &[]);
    workstation.compile_integrator("second", &["VERSION 2", "CONVERSION 1"]);
    let failure = format!("setpoints[1] = {failure_condition} ? __builtin_nanf(\"\") : VERSION;");
    let source = crate::programs::SOURCE.replace("setpoints[1] = VERSION;", &failure);
    workstation.compile_library("faulty", &format!("#define VERSION 3\n#define CONVERSION 1\n{source}"));
}

#[test]
fn a_site_whose_conversion_fails_is_reported_with_that_cause() {
    let workstation = Site::create_empty();
    workstation.compile_integrator("first", &[]);
    workstation.compile_integrator("crashing", &["VERSION 2", "CONVERSION 2"]);
    let mut fleet = Fleet::with_options(workstation, &["a"], " --controller-library libfirst.so");
    fleet.sites[0].start_nodes();
    let (causes, result) = fleet.run_with_fleet("deploy libcrashing.so", "cause");
    assert!(causes[0].to_string().contains("the conversion of a state fails"), "{result}");
}

#[test]
fn sites_that_answer_late_get_a_controller_in_stages() {
    let workstation = Site::create_empty();
    compile_versions(&workstation, "true");
    let mut fleet = Fleet::with_options(workstation, &["a", "b", "c"], " --controller-library libfirst.so");
    let client = fleet.start_paused_client("deploy libfaulty.so --observe-s 10");
    fleet.sites.iter_mut().for_each(Site::start_nodes);
    let result = client.read_result();
    assert!(result["stage_failure"].is_string(), "{result}");
    let is_skipped = |site: &&Value| site["cause"].to_string().contains("not sent");
    assert_eq!(result["sites"].as_array().unwrap().iter().filter(is_skipped).count(), 2, "{result}");
}

#[test]
fn a_deployment_goes_in_stages_and_rolls_back_exactly_its_own_switches_when_one_fails() {
    let workstation = Site::create_empty();
    compile_versions(&workstation, "input->command && input->command[0] == 13");
    let mut fleet = Fleet::with_options(workstation, &["a", "b", "c", "d"], " --controller-library libfirst.so");
    fleet.sites[..3].iter_mut().for_each(Site::start_nodes);
    let read_programs = || {
        let statuses = fleet.run_with_fleet("status --site a,b,c", "status").0;
        let describe_program = |program: &Value| json!([program["version"], program["changed_parameters"]["gain"]]);
        Vec::from_iter(statuses.as_array().unwrap().iter().map(|status| describe_program(&status["programs"][0])))
    };
    assert_eq!(fleet.run_with_fleet("set gain=3 --site a,b,c", "outcome").0, json!(vec!["confirmed"; 3]));
    fleet.sites[1].run_command("dispatch --all target=13", 0);

    // On a loaded host, a site may be degraded and so come later.
    let (causes, result) = fleet.run_with_fleet("deploy libfaulty.so --stages 1,2 --observe-s 4", "cause");
    assert!(result["stage_failure"].is_string(), "{result}");
    let is_undone =
        |cause: &Value| ["rolled back", "not sent, because a stage has failed"].map(Value::from).contains(cause);
    assert!(causes.as_array().unwrap()[..3].iter().all(is_undone), "{result}");
    assert_eq!(result["sites"][3]["outcome"], "unknown");
    wait_until("the former programs", || read_programs() == vec![json!([1, 3.0]); 3]);

    // A killed client leaves a site like this. The next run must not take that fault for an earlier one.
    fleet.sites[1].run_command(&format!("deploy {} --all", fleet.workstation.get_path("libfaulty.so").display()), 0);
    wait_until("the failing step", || {
        fleet.run_with_fleet("status --site b", "status").0[0]["loops"][0]["state"] == "failing"
    });
    let (causes, result) = fleet.run_with_fleet("deploy libfaulty.so --stages 1 --observe-s 4", "cause");
    assert!(result["stage_failure"].to_string().starts_with("\"b:"), "{result}");
    assert!([0, 2].iter().all(|&index| causes[index].to_string().contains("not sent")), "{result}");
    assert!(causes[1].to_string().contains("may still run this controller"), "{result}");
    assert_eq!(result["sites"][1]["outcome"], "unknown");
    fleet.sites[1].run_command("rollback --all", 0);

    let (causes, result) = fleet.run_with_fleet("deploy libsecond.so gain=0 --site a,b,c", "cause");
    let skipped_count = causes.as_array().unwrap().iter().filter(|it| it.to_string().contains("not sent")).count();
    assert!(skipped_count == 2 && result["stage_failure"].to_string().contains("out of range"), "{result}");

    // An unreachable site fails no stage. The misses of a loaded host can, and the next attempt then starts from the rollback.
    wait_until("a deployment without a new fault", || {
        let (outcomes, result) = fleet.run_with_fleet("deploy libsecond.so --stages 1 --observe-s 0", "outcome");
        println!("{result}");
        if let Some(failure) = result["stage_failure"].as_str() {
            let load_causes =
                ["keeps missing deadlines", "since their switch", "is stalled", "is uncontrolled", "is unknown"];
            assert!(!failure.starts_with("d:") && load_causes.iter().any(|it| failure.ends_with(it)), "{result}");
            wait_until("the rollback", || read_programs() == vec![json!([1, 3.0]); 3]);
        }
        outcomes == json!(["confirmed", "confirmed", "confirmed", "unknown"])
    });
    fleet.run_with_fleet("rollback --site b", "outcome");
    wait_until("the new programs", || read_programs() == [json!([2, 3.0]), json!([1, 3.0]), json!([2, 3.0])]);
}

#[test]
fn a_change_of_a_fleet_reports_its_warnings() {
    let mut fleet = Fleet::new(&["north"]);
    fleet.sites[0].start_nodes();
    fleet.sites[0].run_command(&format!("dispatch --all active_power_kw=2000 {RUN_VALUES}"), 0);
    let output = fleet.workstation.run_command("set --fleet fleet rated_power_kw=1000", 0);
    assert!(output.contains("1 warned (north): the command in force is clamped: active_power_kw = 2000"), "{output}");
    let (loops, result) = fleet.run_with_fleet("set rated_power_kw=900", "loops");
    assert!(loops[0][0]["warnings"][0].as_str().is_some_and(|text| text.contains("is clamped")), "{result}");
}

#[test]
fn a_rollback_of_a_fleet_undoes_only_one_change() {
    let mut fleet = Fleet::new(&["north", "south"]);
    fleet.sites.iter_mut().for_each(Site::start_nodes);
    for arguments in
        ["set droop_percent=4", "rollback", "set rated_power_kw=1000 --site north", "set rated_power_kw=1000"]
    {
        fleet.workstation.run_command(&format!("{arguments} --fleet fleet"), 0);
    }
    let refusal = fleet.workstation.run_command("rollback --fleet fleet", 2);
    assert!(refusal.contains("south had `set rated_power_kw=1000 (was default)`; north had"), "{refusal}");
    fleet.workstation.run_command("rollback --fleet fleet --site south", 0);
    fleet.sites[0].wait_for_status("rated_power_kw=1000");
}
