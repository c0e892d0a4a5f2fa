//! The stored state that commit f191e5d wrote for the inverter. The expected values are those that its `status` showed.

use super::release_0_2_0::get_setpoints;
use super::{Site, list_commands, wait_until};
use crate::NODE_NAMES;
use crate::virtual_hosts::HostFault;
use serde_json::Value;

/// The Unix time at which the nodes stopped.
const STOP_TIME_S: i64 = 1_799_520_379;
/// Of the command of loop 3, about an hour later.
const EXPIRY_PERIOD: i64 = 44_988_099_343;

/// Starts all nodes with clocks that are `outage_s` past the stop, and returns the status once all 4 commands are in force.
fn start_site(outage_s: i64) -> (Site, Value) {
    let mut site = Site::copy_fixture("commit-f191e5d/inverter");
    site.remove_enter_service_delay(&["0", "3"]);
    site.prepare_virtual_hosts();
    let offset_ns = (STOP_TIME_S + outage_s) * 1_000_000_000 - quorumloop_node::read_system_clock().now;
    site.set_host_fault(HostFault::WallOffsetNs, offset_ns);
    site.set_host_fault(HostFault::ClockErrorUs, 1000);
    NODE_NAMES.into_iter().for_each(|name| site.start_virtual_host(name));
    let mut status = Value::Null;
    wait_until("all replicas vote with 4 commands in force", || {
        status =
            serde_json::from_slice(&site.create_virtual_command("status --json").output().unwrap().stdout).unwrap();
        status["nodes"].as_array().unwrap().iter().filter(|node| node["state"] == "voting").count() == 4
            && list_commands(&status).len() == 4
    });
    (site, status)
}

#[test]
fn commands_trips_and_a_timed_command_survive_an_upgrade() {
    let (site, status) = start_site(60);
    let expected = [("[0]", -2000.0), ("[1]", 0.0), ("[2]", 700.0), ("[3]", 900.0)];
    assert_eq!(list_commands(&status), expected.map(|(loops, power_kw)| (loops.into(), power_kw)));
    let list_field =
        |key| Vec::from_iter(status["commands"].as_array().unwrap().iter().map(|group| group[key].as_i64()));
    assert_eq!(
        list_field("sequence"),
        [10, 1_799_520_371_447_589, 1_799_520_373_093_856, 1_799_520_373_722_952].map(Some)
    );
    assert_eq!(list_field("expiry_period"), [None, None, None, Some(EXPIRY_PERIOD)]);
    let refusal = site.run_command("dispatch --loop 0 --sequence 9 active_power_kw=5 reactive_power_kvar=0 mode=1", 1);
    assert!(refusal.contains("sequence"), "{refusal}");

    let mut applications = Vec::new();
    wait_until("loop 0 charges and loop 3 discharges over 100 kW", || {
        applications = site.list_applications("data/actuator0");
        [(0, -1.0), (3, 1.0)].into_iter().all(|(loop_id, sign)| {
            applications.iter().any(|record| record["loop"] == loop_id && sign * get_setpoints(record)[0] > 150.0)
        })
    });
    applications.retain(|application| application["loop"] == 1 || application["loop"] == 2);
    assert!(!applications.is_empty());
    applications.iter().for_each(|application| assert_eq!(get_setpoints(application)[..3], [0.0, 0.0, 3.0]));
}

#[test]
fn a_timed_command_that_expired_before_the_upgrade_gives_way_to_the_earlier_one() {
    assert_eq!(list_commands(&start_site(7200).1)[3], ("[3]".into(), 100.0));
}
