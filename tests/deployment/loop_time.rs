//! Timed commands on real processes whose hosts boot with wrong, unsynchronized or synchronized clocks.

use super::virtual_hosts::HostFault;
use super::{NODE_NAMES, Site, wait_until};
use quorumloop_node::read_system_clock;
use rustix::process::Signal;
use std::time::{Duration, Instant};

const HOUR_NS: i64 = 3_600_000_000_000;
/// The setpoints of the permanent command, of the timed one, and without a command.
pub const PERMANENT_KW: f64 = 900.0;
const TIMED_KW: f64 = 100.0;
pub const SAFE_KW: f64 = 0.0;
/// The most by which an expiry may differ from the real one, besides the time that `dispatch` takes.
const TOLERANCE: Duration = Duration::from_millis(400);

const CONTROLLER: &str = r#"
#include "quorumloop.h"
static void execute_step(void *state, const quorumloop_input *input, float *setpoints) {
    if (input->command) setpoints[0] = input->command[0];
}
static const quorumloop_controller CONTROLLER = {
    .abi_version = QUORUMLOOP_ABI_VERSION, .version = 1, .name = "follower",
    .channels = (const quorumloop_channel[]){{.name = "voltage"}}, .channel_count = 1,
    .sources = (const quorumloop_source[]){{"meter", (const uint32_t[]){0}, 1}}, .source_count = 1,
    .setpoints = (const quorumloop_setpoint[]){{"power", "kW", 0}}, .setpoint_count = 1,
    .command_fields = (const quorumloop_command_field[]){{"power", 0, 1000}}, .command_field_count = 1,
    .state_size = 4, .step = execute_step};
const quorumloop_controller *quorumloop_get_controller(void) { return &CONTROLLER; }
"#;

/// A site whose setpoint is its command.
pub struct TimedSite {
    pub site: Site,
    /// The timed command has started between these.
    start: [Instant; 2],
    duration: Duration,
}

impl TimedSite {
    /// Starts all nodes on hosts with one clock, and gives the loop a permanent command.
    pub fn start(wall_offset_ns: i64, is_synchronized: bool) -> Self {
        let site = Site::new(1);
        site.compile_library("follower", CONTROLLER);
        site.edit_configuration("\"inverter\"", "'follower'\ncontroller_library = 'libfollower.so'");
        site.prepare_virtual_hosts();
        let mut site = Self { site, start: [Instant::now(); 2], duration: Duration::ZERO };
        site.boot_hosts(wall_offset_ns, is_synchronized);
        site.run_on_host(&format!("dispatch --all power={PERMANENT_KW}"), 0);
        site
    }

    fn set_clocks(&self, wall_offset_ns: i64, is_synchronized: bool) {
        self.site.set_host_fault(HostFault::ClockErrorUs, 0);
        self.site.set_host_fault(HostFault::WallOffsetNs, wall_offset_ns);
        self.site.set_host_fault(HostFault::ClockErrorUs, 1000 * i64::from(is_synchronized));
    }

    /// Returns once the loop has applied setpoints again. The recording then holds only those.
    pub fn boot_hosts(&mut self, wall_offset_ns: i64, is_synchronized: bool) {
        self.site.stop_all_nodes(Signal::KILL);
        _ = std::fs::remove_dir_all(self.site.get_path("data/actuator0/recording"));
        self.site.change_boot_id();
        self.set_clocks(wall_offset_ns, is_synchronized);
        NODE_NAMES.into_iter().for_each(|name| self.site.start_virtual_host(name));
        wait_until("an application", || !self.list_powers().is_empty());
    }

    /// Runs a command with the clock of the nodes' hosts.
    #[track_caller]
    pub fn run_on_host(&self, arguments: &str, expected_status: i32) -> String {
        let output = self.site.create_virtual_command(arguments).output().unwrap();
        let text = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
        assert_eq!(output.status.code(), Some(expected_status), "{arguments}: {text}");
        text
    }

    /// A curtailment, whose early end would give more power.
    fn dispatch_timed_command(&mut self, duration_s: u64) {
        let started_at = Instant::now();
        self.run_on_host(&format!("dispatch --all --duration-ms {duration_s}000 power={TIMED_KW}"), 0);
        (self.start, self.duration) = ([started_at, Instant::now()], Duration::from_secs(duration_s));
    }

    /// Returns the period and the power of each recorded application.
    pub fn list_applications(&self) -> Vec<(i64, f64)> {
        let output =
            self.site.create_command("export data/actuator0 --controller-library libfollower.so").output().unwrap();
        let text = String::from_utf8(output.stdout).unwrap();
        let lines = text.lines().filter(|line| line.contains(r#""type":"applied""#));
        let lines = lines.map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
        lines.map(|line| (line["absolute_period"].as_i64().unwrap(), line["setpoints"][0].as_f64().unwrap())).collect()
    }

    /// Returns the powers in their order, without repetitions.
    pub fn list_powers(&self) -> Vec<f64> {
        let mut powers = Vec::from_iter(self.list_applications().into_iter().map(|(_, power)| power));
        powers.dedup();
        powers
    }

    pub fn wait_for_power(&self, expected_kw: f64) {
        wait_until(&format!("{expected_kw} kW"), || self.list_powers().last() == Some(&expected_kw));
    }

    /// Checks the real time of the first period after the timed command. `wall_offset_ns` is that of the hosts' clocks.
    #[track_caller]
    fn expect_timely_expiry(&self, wall_offset_ns: i64) {
        wait_until("the expiry", || self.list_powers().ends_with(&[TIMED_KW, PERMANENT_KW]));
        let period = self.list_applications().into_iter().rfind(|&(_, power)| power == TIMED_KW).unwrap().0 + 1;
        let metrics = self.site.scrape_metrics(1);
        let sample = metrics.lines().find(|line| line.starts_with("quorumloop_timeline_shift_seconds")).unwrap();
        let shift_ns = (sample.rsplit(' ').next().unwrap().parse::<f64>().unwrap() * 1e9) as i64;
        let age_ns = read_system_clock().now + wall_offset_ns + shift_ns - period * 20_000_000;
        let expired_at = Instant::now() - Duration::from_nanos(age_ns as u64);
        let expected = self.start[0] + self.duration - TOLERANCE..self.start[1] + self.duration + TOLERANCE;
        assert!(expected.contains(&expired_at), "expired_at={expired_at:?}, expected {expected:?}");
    }

    pub fn wait_for_time_alarm(&self) {
        wait_until("the alarm", || {
            let output = self.site.create_command("status").output().unwrap();
            let text = String::from_utf8_lossy(&output.stdout);
            !output.status.success() && text.contains("time unknown on") && text.contains("quorumloop set-time")
        });
    }
}

#[test]
fn a_timed_command_waits_for_the_operators_time_after_a_boot_with_wrong_clocks() {
    for wall_offset_ns in [-HOUR_NS, HOUR_NS] {
        let mut site = TimedSite::start(0, false);
        site.dispatch_timed_command(25);
        site.site.stop_all_nodes(Signal::KILL);
        std::thread::sleep(Duration::from_secs(5));
        site.boot_hosts(wall_offset_ns, false);
        site.wait_for_time_alarm();
        let refusal = site.run_on_host("dispatch --all --duration-ms 1000 power=1", 1);
        assert!(refusal.contains("set-time"), "{refusal}");
        if wall_offset_ns < 0 {
            assert!(site.run_on_host("set-time --all", 1).contains("before one that the loop has already reached"));
        }
        assert_eq!(site.list_powers(), [SAFE_KW]);

        (0..2).for_each(|_| _ = site.site.run_command("set-time --all", 0));
        site.run_on_host("set-time --all", 1);
        site.site.wait_for_alarm("replica0", "time unknown", false);
        site.expect_timely_expiry(wall_offset_ns);
        assert_eq!(site.list_powers(), [SAFE_KW, TIMED_KW, PERMANENT_KW]);
    }
}

#[test]
fn a_command_that_expired_in_an_outage_does_not_return_with_clocks_behind() {
    let mut site = TimedSite::start(0, true);
    site.dispatch_timed_command(6);
    site.site.stop_all_nodes(Signal::KILL);
    std::thread::sleep(Duration::from_secs(6));
    site.boot_hosts(-HOUR_NS, false);
    site.wait_for_time_alarm();
    site.set_clocks(0, true);
    site.wait_for_power(PERMANENT_KW);
    assert_eq!(site.list_powers(), [SAFE_KW, PERMANENT_KW]);
}

#[test]
fn an_actuator_node_with_a_false_time_ends_no_timed_command() {
    let mut site = TimedSite::start(0, false);
    site.dispatch_timed_command(20);
    site.site.stop_replicas(Signal::KILL);
    site.site.set_host_fault(HostFault::BoottimeOffsetNs, HOUR_NS);
    site.site.change_boot_id();
    site.set_clocks(-HOUR_NS, false);
    NODE_NAMES[2..].iter().for_each(|name| site.site.start_virtual_host(name));
    site.wait_for_time_alarm();
    site.site.run_command("set-time --all", 0);
    site.expect_timely_expiry(-HOUR_NS);
}

/// Each such boot moves the timeline ahead by up to 2 s.
#[test]
fn a_timed_command_keeps_its_expiry_through_short_outages_with_synchronized_clocks() {
    let mut site = TimedSite::start(0, true);
    site.dispatch_timed_command(25);
    (0..2).for_each(|_| site.boot_hosts(0, true));
    site.expect_timely_expiry(0);
}

#[test]
fn a_permanent_command_needs_no_time() {
    let mut site = TimedSite::start(0, false);
    site.boot_hosts(-HOUR_NS, false);
    assert_eq!(site.list_powers(), [PERMANENT_KW]);
    site.site.wait_for_recovery();
    let refusal = site.site.run_command("dispatch --all --duration-ms 1000 power=1", 1);
    assert!(refusal.contains("differs from the replicas' by over 2 s"), "{refusal}");
}

#[test]
fn a_timed_command_keeps_its_duration_when_the_wrong_clocks_that_timed_it_are_synchronized() {
    for wall_offset_ns in [-HOUR_NS, HOUR_NS] {
        let mut site = TimedSite::start(wall_offset_ns, false);
        site.dispatch_timed_command(8);
        site.set_clocks(0, true);
        site.expect_timely_expiry(0);
        site.set_clocks(wall_offset_ns, false);
        assert!(site.run_on_host("set-time --all", 1).contains("replicas with synchronized clocks"));
    }
}

/// The next boot with right clocks would end the command at once.
#[test]
fn dispatch_sets_no_time_before_one_that_the_loop_has_reached() {
    let mut site = TimedSite::start(0, true);
    site.boot_hosts(-HOUR_NS, false);
    let refusal = site.run_on_host("dispatch --all --duration-ms 20000 power=1", 1);
    assert!(refusal.contains("set-time"), "{refusal}");
}

#[test]
fn a_command_that_was_timed_by_clocks_ahead_is_not_prolonged_by_a_boot_with_synchronized_clocks() {
    let mut site = TimedSite::start(HOUR_NS, false);
    site.dispatch_timed_command(10);
    site.boot_hosts(0, true);
    site.wait_for_power(PERMANENT_KW);
    assert_eq!(site.list_powers(), [SAFE_KW, PERMANENT_KW]);
}

#[test]
fn a_key_that_may_only_dispatch_cannot_give_a_loop_another_time() {
    use quorumloop_controller::commands::{Action, Command};
    let mut site = Site::new(1);
    site.run_command("key add alice --actions dispatch", 0);
    site.prepare_virtual_hosts();
    NODE_NAMES.into_iter().for_each(|name| site.start_virtual_host(name));
    site.wait_for_recovery();
    let (sender, submissions) = std::sync::mpsc::channel();
    site.start_proxies(move |request| match request.is_submission() {
        true => sender.send(request).map_or(Ok(Vec::new()), |()| Err(std::io::ErrorKind::Other.into())),
        false => request.forward_to_replica(),
    });
    let values = "active_power_kw=1 reactive_power_kvar=0 mode=run";
    let arguments =
        format!("dispatch --config proxied.toml --all --key-file keys/alice.key --duration-ms 9000 {values}");
    let mut client = site.create_command(&arguments).spawn().unwrap();
    let request = submissions.recv().unwrap();
    client.kill().and_then(|()| client.wait()).unwrap();

    let cluster_id = site.read_configuration().cluster.id;
    let key = quorumloop_configuration::keys::read_secret_key(&site.get_path("keys/alice.key")).unwrap();
    let keyring = quorumloop_wire::Keyring::new(cluster_id, 0, &key, []).unwrap();
    for (error_ns, is_refused) in [(HOUR_NS, true), (0, false)] {
        let mut envelope: serde_json::Value = serde_json::from_slice(&request.bytes).unwrap();
        let submission = &mut envelope["arguments"]["commands"][0];
        let mut command = Command::decode(&hex::decode(submission["frame"].as_str().unwrap()).unwrap()).unwrap();
        let Action::Set(setting) = &mut command.action else { panic!("{command:?}") };
        setting.utc = setting.utc.map(|utc| utc + error_ns);
        let (frame, binding) = (command.encode(3), submission["binding"].as_u64().unwrap().to_le_bytes());
        let size = (frame.len() as u32).to_le_bytes();
        let signed_bytes = [&b"quorumloop command 4"[..], &cluster_id, &[0; 4], &binding, &size, &frame].concat();
        submission["frame"] = hex::encode(&frame).into();
        envelope["arguments"]["signature"] = hex::encode(keyring.sign_bytes(&signed_bytes)).into();
        let bytes = envelope.to_string().into();
        let answer = super::dispatch_proxy::ProxiedRequest { bytes, ..request.clone() }.fetch_answers()[0].take();
        assert_eq!(answer["reason"].as_str().map(|it| it.contains("this replica's clock")), is_refused.then_some(true));
    }
}
