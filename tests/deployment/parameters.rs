//! Parameters of the inverter on running nodes.

use crate::{NODE_NAMES, Site, wait_until};
use rustix::process::Signal;

const REPLICA_NAMES: &[&str] = NODE_NAMES.split_at(2).1;

impl Site {
    fn wait_for_setpoint(&self, loop_id: u32, name: &str, expected: f64) {
        let labels = [format!(r#"loop="site0/{loop_id}""#), format!(r#"setpoint="{name}""#)];
        wait_until(&format!("{name} of loop {loop_id} is {expected}"), || {
            let metrics = self.scrape_metrics(6);
            let mut lines = metrics.lines().filter(|line| line.starts_with("quorumloop_setpoint{"));
            let line = lines.find(|line| labels.iter().all(|label| line.contains(label)));
            line.is_some_and(|line| {
                (line.rsplit(' ').next().unwrap().parse::<f64>().unwrap() - expected).abs() <= 0.005 * expected
            })
        });
    }
}

#[test]
fn each_loop_follows_its_rating_and_an_edit_of_it_keeps_commands_and_trips() {
    let mut site = Site::new(2);
    site.set_parameters("rated_power_kw = 4200, dispatch_ramp_pu_per_s = 2");
    site.edit_configuration("[[site]]\n", "[[site]]\nloop_parameters.1.rated_power_kw = 1000\n");
    site.start_nodes();
    let values = "active_power_kw=4000 reactive_power_kvar=0";
    site.run_command(&format!("dispatch --loop 0 {values} mode=1"), 0);
    site.wait_for_setpoint(0, "active_power", 4000.0);
    let refusal = site.run_command(&format!("dispatch --loop 1 {values} mode=1"), 1);
    assert!(refusal.contains("active_power_kw = 4000") && refusal.contains("1000"), "{refusal}");
    site.run_command("dispatch --loop 1 active_power_kw=0 reactive_power_kvar=0 mode=3", 0);

    std::fs::copy(site.get_path("quorumloop.toml"), site.get_path("former.toml")).unwrap();
    site.edit_configuration("rated_power_kw = 4200", "rated_power_kw = 3000");
    // A replica with the edited file computes the setpoints of its peers, and so gives them their quorum.
    site.stop_node("replica0", Signal::TERM);
    site.start_node("replica0");
    site.run_command("status --safe-to-stop replica1 --wait-s 60", 0);
    site.stop_node("replica1", Signal::TERM);
    for power_kw in [4100, 4000] {
        let values = format!("active_power_kw={power_kw} reactive_power_kvar=0 mode=1");
        site.run_command(&format!("dispatch --config former.toml --loop 0 {values}"), 0);
        site.wait_for_setpoint(0, "active_power", power_kw.into());
    }
    site.start_node("replica1");
    site.wait_for_answers(&["replica1"]);
    REPLICA_NAMES.iter().for_each(|name| site.stop_node(name, Signal::TERM));
    site.start_replicas();
    site.wait_for_answers(REPLICA_NAMES);
    // The state names the parameters, so only `apply` changes them.
    site.wait_for_status("with rated_power_kw=4200; the file's edited parameters need `quorumloop apply`");
    site.run_command("apply", 0);
    site.wait_for_setpoint(0, "active_power", 3000.0);
    site.wait_for_setpoint(1, "mode", 3.0);
    let status =
        site.wait_for_status("command clamped: its active_power_kw is outside the present range of -3000 to 3000");
    assert!(status.contains("active_power_kw=4000"), "{status}");
    let has_condition = |line: &str| line.contains("condition=\"command clamped\"") && !line.ends_with(" 0");
    crate::wait_until("the alert has its metric", || site.scrape_metrics(1).lines().any(has_condition));
}

#[test]
fn the_steps_of_a_recording_are_executed_again_with_their_parameters() {
    let mut site = Site::new(1);
    site.set_parameters("rated_power_kw = 4200, dispatch_ramp_pu_per_s = 2");
    site.start_nodes();
    site.run_command("dispatch --loop 0 active_power_kw=4000 reactive_power_kvar=0 mode=1", 0);
    site.wait_for_setpoint(0, "active_power", 4000.0);
    NODE_NAMES.iter().for_each(|name| site.stop_node(name, Signal::TERM));
    let report = site.run_command("check data", 0);
    assert!(report.contains("violations 0") && !report.contains("has changed"), "{report}");
}

#[test]
fn a_site_returns_by_itself_after_a_total_power_loss_but_not_before_its_delay() {
    let mut site = Site::new(1);
    site.set_parameters("enter_service_delay_s = 4, enter_service_ramp_s = 1");
    site.start_nodes();
    site.dispatch_power("--delay-ms 250", 0);
    site.wait_for_setpoint(0, "active_power", 500.0);
    site.stop_all_nodes(Signal::KILL);
    let started_at = std::time::Instant::now();
    NODE_NAMES.iter().for_each(|name| site.start_node(name));
    site.wait_for_status("tripped: state was lost, and no feedback ruled out a trip");
    site.wait_for_setpoint(0, "mode", 1.0);
    assert!(started_at.elapsed().as_secs() >= 4);
    site.wait_for_setpoint(0, "active_power", 500.0);
}

#[test]
fn an_invalid_parameter_is_refused_by_name() {
    let site = Site::new(1);
    site.set_parameters("droop_percent = 500");
    let refusal = site.run_command("replica replica0", 2);
    assert!(refusal.contains("site site0: parameters: droop_percent = 500 is out of range"), "{refusal}");
}
