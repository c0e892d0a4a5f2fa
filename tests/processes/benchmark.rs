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

#[test]
fn twenty_sites_give_one_row() {
    let workspace = Workspace::new(0, &[]);
    workspace.run_binary(&format!("{LIGHT_BENCHMARK} --duration-s 0.5 sites/20"), 0);
    let rows = read_rows(&workspace);
    assert!(rows.len() == 2 && rows[1][..2] == ["sites/20", "20"], "{rows:?}");
    let report = workspace.read_json("output/sites-20-1/site19/report.json");
    assert!(report["loop_count"] == 1 && report["is_complete"] == true, "{report:#}");
}
