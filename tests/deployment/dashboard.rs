//! The queries of the Grafana dashboard, in a Prometheus server that scrapes running nodes.

use super::{Site, run_with_timeout, wait_until};
use serde_json::Value;
use std::process::Command;

const DASHBOARD: &str = include_str!("../../packaging/grafana/dashboard.json");

impl Site {
    fn start_prometheus(&mut self) {
        let mut text = include_str!("../../packaging/prometheus/prometheus.yml").replace("15s", "1s");
        for (name, host) in ["a", "b", "c", "d", "s", "t"].into_iter().zip(1..) {
            text = text.replace(&format!("\"{name}:7401"), &format!("\"{}.{host}:7401", self.subnet));
        }
        // No alert must leave the test.
        text.replace_range(text.find("rule_files").unwrap()..text.find("scrape_configs").unwrap(), "");
        std::fs::write(self.get_path("prometheus.yml"), text).unwrap();
        let mut command = Command::new("prometheus");
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", "--log.level=error"]);
        command.arg(format!("--web.listen-address={}.9:9090", self.subnet)).current_dir(&self.directory);
        self.processes.insert("prometheus", command.spawn().expect("prometheus must be in PATH"));
    }

    /// Returns the labels and the value of each series, or none if the query fails.
    fn evaluate_query(&self, query: &str) -> Vec<(Value, f64)> {
        let variables = [
            ("$deployment", "north"),
            ("$site", ".*"),
            ("$channel", "active_power"),
            ("$setpoint", "active_power"),
            ("$__rate_interval", "5s"),
        ];
        let query = variables.iter().fold(query.to_owned(), |query, (name, value)| query.replace(name, value));
        let server = format!("http://{}.9:9090", self.subnet);
        let output = run_with_timeout(
            Command::new("promtool").args(["query", "instant", "-o", "json", &server, &query]).env("NO_PROXY", "*"),
        );
        print!("{}", String::from_utf8_lossy(&output.stderr));
        let series = serde_json::from_slice::<Vec<Value>>(&output.stdout).unwrap_or_default();
        series.iter().map(|it| (it["metric"].clone(), it["value"][1].as_str().unwrap().parse().unwrap())).collect()
    }
}

#[test]
#[ignore = "needs prometheus and promtool"]
fn each_query_has_data_and_each_legend_and_variable_has_its_labels() {
    let mut site = Site::new(2);
    site.start_nodes();
    site.start_prometheus();
    for command in
        ["dispatch --all active_power_kw=500 reactive_power_kvar=0 mode=run", "trip --loop 1", "reset --loop 1"]
    {
        site.run_command(command, 0);
    }
    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    for panel in dashboard["panels"].as_array().unwrap() {
        let [title, query, legend] =
            [&panel["title"], &panel["targets"][0]["expr"], &panel["targets"][0]["legendFormat"]]
                .map(|it| it.as_str().unwrap());
        let is_expected = |(labels, value): &(Value, f64)| {
            let has_value = match title {
                "Tripped loops" => *value == 1.0,
                "$channel" | "Setpoints" => labels["loop"] == "site0/0" && (value - 500.0).abs() < 25.0,
                "Time until a reconnection" => labels["loop"] == "site0/1" && (1.0..=300.0).contains(value),
                _ => value.is_finite(),
            };
            has_value && legend.split("{{").skip(1).all(|part| labels[part.split_once("}}").unwrap().0].is_string())
        };
        wait_until(title, || site.evaluate_query(query).iter().any(is_expected));
    }
    for variable in &dashboard["templating"]["list"].as_array().unwrap()[1..] {
        let arguments = variable["query"].as_str().unwrap().trim_start_matches("label_values(").trim_end_matches(')');
        let (query, label) = arguments.rsplit_once(", ").unwrap();
        let values = Vec::from_iter(site.evaluate_query(query).into_iter().map(|(labels, _)| labels[label].clone()));
        assert!(values.iter().any(Value::is_string), "{label}");
        assert!(
            variable["current"]["value"].as_array().into_iter().flatten().all(|value| values.contains(value)),
            "{label}"
        );
    }
}
