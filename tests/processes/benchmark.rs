//! `benchmark` and `plot`, with long periods and short runs.

use crate::fixture::Workspace;

const LIGHT_BENCHMARK: &str = "benchmark --run-count 1 --output-directory output --csv rows.csv --set period_us=20000 \
                               --set delay_bound_us=2500 --set polling='sleep'";

fn read_rows(workspace: &Workspace) -> Vec<Vec<String>> {
    let text = std::fs::read_to_string(workspace.get_path().join("rows.csv")).unwrap();
    text.lines().map(|line| line.split(',').map(String::from).collect()).collect()
}

#[test]
fn the_rows_of_a_sweep_are_written_and_plotted() {
    let workspace = Workspace::new(0, &[]);
    workspace.run_binary(&format!("{LIGHT_BENCHMARK} --duration-s 1 loops/1 loops/20"), 0);
    let rows = read_rows(&workspace);
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row[..2].join(" "))), ["case loops", "loops/1 1", "loops/20 20"]);
    for (name, cell) in rows[0].iter().zip(&rows[2]).filter(|(name, _)| name.ends_with("_mib") || *name == "work_cores")
    {
        assert!(cell.parse::<f64>().unwrap() > 0.0, "{name} is {cell}");
    }
    // Each of 4 charts has 2 series, with a point per run and one in the legend.
    assert_eq!(workspace.run_binary("plot rows.csv", 0).matches("<circle").count(), 4 * 2 * 3);

    let [header, row] = [0, 1].map(|index| rows[index].join(","));
    workspace.write_file("joined.csv", format!("\u{feff}{header}\r\n{row}\r\n{header}\r\n{row}\r\n"));
    assert_eq!(workspace.run_binary("plot joined.csv", 0).matches("<circle").count(), 4 * 2 * 3);
    workspace.write_file("empty.csv", &header);
    assert!(workspace.run_binary("plot empty.csv", 2).contains("empty.csv: no row has a case named loops/N"));
    workspace.write_file("bad.csv", format!("{header}\n{}", row.replace("/1,1,", "/1,x,")));
    assert!(workspace.run_binary("plot bad.csv", 2).contains("line: 2"));
}

/// Returns the figure `name` of the row at `index`.
fn get_figure(rows: &[Vec<String>], index: usize, name: &str) -> f64 {
    rows[1 + index][rows[0].iter().position(|column| column == name).unwrap()].parse().unwrap()
}

#[test]
fn recovery_ballots_show_in_the_work_and_the_received_bytes() {
    let workspace = Workspace::new(0, &[]);
    workspace.run_binary(&format!("{LIGHT_BENCHMARK} --duration-s 0.6 --set loop_count=8 site/none divergent/none"), 0);
    let rows = read_rows(&workspace);
    let get_figures = |name| [0, 1].map(|index| get_figure(&rows, index, name));
    for name in ["work_us", "work_p50_us", "sensor_work_us", "actuator_work_us", "received_mbit_s"] {
        assert!(get_figures(name).iter().all(|&figure| figure > 0.0), "{name}: {rows:?}");
    }
    assert!(get_figures("ballot_period_count")[1] > 0.0 && get_figures("ballot_work_us")[1] > 0.0, "{rows:?}");
    assert!(get_figures("received_mbit_s").is_sorted_by(|consistent, divergent| consistent < divergent), "{rows:?}");
}

#[test]
fn the_phases_show_the_steps_of_a_replica_and_the_sends_of_a_sensor_node() {
    let workspace = Workspace::new(0, &[]);
    let output = workspace.run_binary(&format!("{LIGHT_BENCHMARK} --duration-s 2 --phases loops/20"), 0);
    assert!(output.contains("loops/20: us from the tick at 50/90/99/100%: Observation"), "{output}");
    let text = std::fs::read_to_string(workspace.get_path().join("output/loops-20-1/phases.json")).unwrap();
    let phases: serde_json::Value = serde_json::from_str(&text).unwrap();
    let get_percent = |process: &str, activity: &str| phases["activity_percent"][process][activity].as_f64().unwrap();
    assert!(get_percent("replica0", "steps") > 0.0 && get_percent("sensors", "sending") > 0.0, "{text}");
    assert_eq!(get_percent("sensors", "steps"), 0.0, "{text}");
    let [observed_us, applied_us] =
        ["observation", "application"].map(|stage| phases["stage_end_us"][stage]["p50"].as_u64());
    assert!(Some(0) < observed_us && observed_us < applied_us, "{text}");
}

#[test]
#[ignore = "needs root, for network namespaces"]
fn nodes_in_their_own_network_namespaces_apply_setpoints() {
    let workspace = Workspace::new(0, &[]);
    workspace.run_binary(
        &format!("{LIGHT_BENCHMARK} --duration-s 0.6 --set loop_count=20 --set device_count=2 network/"),
        0,
    );
    let rows = read_rows(&workspace);
    assert!((0..2).all(|index| get_figure(&rows, index, "missed_ppm") < 1e6), "{rows:?}");
}
