//! Several sites in one shard.

use super::*;

const FURTHER_NODE_NAMES: [&str; 4] = ["actuator1", "sensor1", "actuator2", "sensor2"];

fn fetch_status(site: &Site) -> Value {
    serde_json::from_slice(&site.create_command("status --json").output().unwrap().stdout).unwrap()
}

#[test]
fn sites_that_share_a_shard_are_controlled_judged_and_recorded_apart() {
    let mut site = Site::with_site_count(2, 3);
    site.edit_configuration("sites_per_shard = 1", "sites_per_shard = 3");
    FURTHER_NODE_NAMES.into_iter().for_each(|name| site.start_node(name));
    site.start_nodes();
    wait_until("all votes", || site.fetch_node_status("replica0")["voting_loop_count"] == 6);
    wait_until("no absent vote", || site.scrape_metrics(10).contains("site=\"site2\",replica=\"replica0\"} 0"));
    site.wait_for_alarm("actuator2", "holding safe setpoints", false);

    ["actuator0", "sensor1"].into_iter().for_each(|name| site.stop_node(name, Signal::KILL));
    site.stop_node("replica3", Signal::KILL);
    site.start_node("replica3");
    wait_until("the status without one site's actuator node and another's sensor node", || {
        let status = fetch_status(&site);
        let (nodes, sites) = (status["nodes"].as_array().unwrap(), status["sites"].as_array().unwrap());
        let is_voting = |node: &&Value| node["state"] == "voting" && node["stop_hazard"].is_null();
        nodes.iter().filter(is_voting).count() == 4
            && sites.iter().map(|site| site["controlled_loop_count"].as_u64()).eq([None, Some(2), Some(2)])
            && sites[1]["alarms"][0]["name"] == "stale_input"
            && sites[2]["alarms"][0].is_null()
    });
    let metrics = site.scrape_metrics(1);
    let has_stale_loops = |name| metrics.contains(&format!("stale_loops{{node=\"replica0\",site=\"{name}\""));
    assert!(has_stale_loops("site1") && !has_stale_loops("site2"), "{metrics}");

    ["actuator0", "sensor1"].into_iter().for_each(|name| site.start_node(name));
    site.wait_for_recovery();
    NODE_NAMES.into_iter().chain(FURTHER_NODE_NAMES).for_each(|name| site.stop_node(name, Signal::TERM));
    site.run_command("merge data --output-directory merged", 0);
    let report = site.run_command("check merged", 0);
    assert!(report.contains("violations 0") && report.contains("without a record of the actuator"), "{report}");
    let is_recorded =
        |loop_id| !site.run_command(&format!("replay merged --loop {loop_id}"), 0).contains("without a record");
    assert_eq!([0, 5].map(is_recorded), [false, true]);
    let explanation = site.run_command("replay merged --loop 5 --period 10", 0);
    assert!(explanation.contains("actuator2") && !explanation.contains("actuator1"), "{explanation}");
}
