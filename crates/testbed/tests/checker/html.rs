//! `report.html` of simulated runs.

use crate::fixture::{Trace, format_scenario};
use quorumloop_files::entry::Entry;

fn render_page(trace: &Trace) -> String {
    let page = std::fs::read_to_string(trace.write_directory().path().join("report.html")).unwrap();
    assert!(!page.contains("NaN") && !page.contains("inf"), "a coordinate is not finite");
    page
}

fn count_drawn_misses(page: &str) -> u64 {
    let tooltips = page.split("<title>").filter_map(|text| text.split_once(" missed in periods"));
    tooltips.map(|(count, _)| count.parse::<u64>().unwrap()).sum()
}

#[test]
fn the_timeline_has_the_reported_misses_with_two_actuator_nodes_and_with_an_added_loop() {
    let fault = "at_ms = 40, duration_ms = 20, kind = 'fail_step', failure = 'non_finite_setpoint', loops = [0]";
    for setting in ["actuator_node_count = 2", "change = [{ at_ms = 100, add_loop_count = 1 }]"] {
        let trace = Trace::simulate_text(&(format_scenario(400, 4, &[fault]) + setting));
        assert_eq!(
            [count_drawn_misses(&render_page(&trace)), trace.create_report().missed_count],
            [10; 2],
            "{setting}"
        );
    }
}

#[test]
fn the_timeline_shows_each_fault_rejoin_and_miss() {
    let faults = [
        "at_ms = 20, kind = 'restart', node = 'replica2'",
        "at_ms = 100, duration_ms = 20, kind = 'crash', node = 'actuators'",
    ];
    let trace = Trace::simulate_text(&format_scenario(200, 3, &faults));
    let page = render_page(&trace);
    for expected in
        ["crash: 0.1 to 0.12 s", "loops that rejoined by period", "measured frequency in Hz", "actuator_down"]
    {
        assert!(page.contains(expected), "the page lacks {expected:?}");
    }
    let drawn_count = count_drawn_misses(&page);
    assert!(drawn_count >= 30, "drawn_count is {drawn_count}");
    assert_eq!(drawn_count, trace.create_report().missed_count);
}

#[test]
fn the_page_loads_nothing_and_keeps_the_scenario_as_text() {
    let page = render_page(&Trace::simulate_text(&(format_scenario(2, 1, &[]) + "# </pre><script>a & b</script>")));
    assert!(page.contains("# &lt;/pre&gt;&lt;script&gt;a &amp; b&lt;/script&gt;"));
    for forbidden in ["<script", "<link", "src=", "href=", "url(", "@import"] {
        assert!(!page.contains(forbidden), "the page contains {forbidden:?}");
    }
}

#[test]
fn the_page_of_a_longer_run_is_no_larger() {
    let [short_size, long_size] = [2000, 8000].map(|duration_ms| render_page(&Trace::simulate(duration_ms, &[])).len());
    assert!(long_size < short_size * 11 / 10, "{short_size} bytes for 2 s, {long_size} for 8 s");
}

#[test]
fn a_run_that_never_started_claims_no_verdict() {
    let trace = Trace::simulate(10, &[]);
    let entries = trace.get_entries().into_iter().take_while(|entry| !matches!(entry, Entry::Start { .. }));
    assert!(render_page(&trace.replace_entries(entries)).contains("No period was checked"));
}

#[test]
fn the_page_names_the_cause_of_a_trip_in_any_loop() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("frequency.csv");
    std::fs::write(&path, "time (s),frequency\n0,60\n1,60\n1.05,56\n3,56\n").unwrap();
    let keys = "duration_ms = 3000\nloop_count = 3\nperiod_us = 50000\n";
    assert!(!render_page(&Trace::simulate_text(keys)).contains("Conditions"));
    let events = format!("event = [{{ kind = 'trace', file = {path:?}, loops = [2] }}]");
    let page = render_page(&Trace::simulate_text(&format!("{keys}{events}")));
    let row = page.split("<tr>").find(|row| row.contains("tripped: frequency below 56.5 Hz")).expect("no cause");
    assert!(row.contains(">loop 2<") && row.contains(">1.") && row.contains(">3 s<"), "{row}");
}
