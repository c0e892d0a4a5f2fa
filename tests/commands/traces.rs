//! Trace files, through the `quorumloop` binary.

use crate::fixture::create_command;
use serde_json::Value;
use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;

/// The dispatch of 750 kW, plus the 68.3 % of 2,500 kW that Dynamic Containment gives at 49.6 Hz.
const RESPONSE_KW: f64 = 2460.0;
const PERIODS_PER_S: i64 = 20;

/// Simulates `duration_s` on a trace event with `keys`. Returns the error stream, and the power after `duration_s - 1`
/// if the scenario was accepted.
fn simulate_trace(csv: &str, keys: &str, duration_s: i64) -> (String, Option<f64>) {
    let directory = tempfile::tempdir().unwrap();
    let scenario = format!(
        "duration_ms = {duration_s}000\nloop_count = 1\nperiod_us = 50000\ndelay_bound_us = 1000\nworker_count = 1\n\
         [[event]]\nkind = 'trace'\nfile = 'trace.csv'\n{keys}"
    );
    std::fs::write(directory.path().join("trace.csv"), csv).unwrap();
    std::fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
    let run_binary = |arguments| create_command(directory.path(), arguments).output().unwrap();
    let output = run_binary("simulate scenario.toml --output-directory run");
    let messages = String::from_utf8(output.stderr).unwrap();
    if output.status.code() == Some(2) {
        return (messages, None);
    }
    assert!(output.status.success(), "{messages}");
    let export = String::from_utf8(run_binary("export run").stdout).unwrap();
    let mut records = export.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let period = (duration_s - 1) * PERIODS_PER_S;
    let record = records.find(|record| record["period"] == period && record["votes"].is_array());
    (messages, Some(record.unwrap()["setpoints"][0].as_f64().unwrap()))
}

/// 30 rows with a frequency of 49.6 Hz in rows 10 to 14.
fn format_dip(header: &str, format_row: impl Fn(usize, f64) -> String) -> String {
    let rows = (0..30).map(|row| format_row(row, if (10..15).contains(&row) { 49.6 } else { 50.0 }) + "\n");
    format!("{header}\n{}", rows.collect::<String>())
}

#[track_caller]
fn expect_response(csv: &str, keys: &str) -> String {
    let (messages, power_kw) = simulate_trace(csv, keys, 13);
    assert!(power_kw.is_some_and(|power_kw| (power_kw - RESPONSE_KW).abs() < 20.0), "{power_kw:?}: {messages}");
    messages
}

#[track_caller]
fn expect_refusal(csv: &str, keys: &str, expected_parts: &[&str]) {
    let (messages, power_kw) = simulate_trace(csv, keys, 13);
    assert!(power_kw.is_none() && expected_parts.iter().all(|part| messages.contains(part)), "{messages}");
}

#[test]
fn compact_timestamps_are_read_as_dates_and_the_run_prints_what_it_read() {
    let csv = format_dip("time,frequency,note", |row, hz| format!("202503011000{row:02},{hz},"));
    let expected = "trace.csv: 30 rows, 29 s, one per 1 s
  time       \"time\" as %Y%m%d%H%M%S%.f
  frequency  \"frequency\": 49.600 to 50.000 Hz; nominal 50 Hz
  ignored    \"note\"
  replayed   from 0 to 13 s of the run, with inverter-50hz
";
    let messages = expect_response(&csv, "");
    assert!(messages.ends_with(expected), "{messages}");
}

#[test]
fn the_start_of_daylight_saving_time_is_refused_until_a_key_explains_it() {
    let format_time = |row| if row < 5 { format!("01:59:{}", 55 + row) } else { format!("03:00:{:02}", row - 5) };
    let csv = format_dip("time,frequency", |row, hz| format!("2025-03-30 {},{hz}", format_time(row)));
    expect_refusal(&csv, "", &["line 7", "daylight saving time", "sample_interval_s"]);
    expect_response(&csv, "sample_interval_s = 1");
    let (messages, power_kw) = simulate_trace(&csv, "gaps = 'invalid'", 13);
    assert!(messages.contains("invalid for 3601 s") && power_kw == Some(0.0), "{power_kw:?}: {messages}");
}

#[test]
fn a_voltage_in_kilovolts_is_not_read_as_per_unit() {
    let csv = format_dip("Time,Frequency,Voltage (kV)", |row, _| format!("{row},50.0,0.69"));
    // At 0.69 pu the site trips after 21 s.
    let (messages, power_kw) = simulate_trace(&csv, "", 25);
    assert!(power_kw.is_some_and(|power_kw| (power_kw - 750.0).abs() < 20.0), "{power_kw:?}: {messages}");
    assert!(messages.contains("1.000 to 1.000 pu; 1 pu = 0.69 kV"), "{messages}");
}

#[test]
fn a_marker_for_a_missing_sample_is_refused_until_it_is_declared() {
    for marker in ["99999", "'#DIV/0!'"] {
        let format_cell = |row, hz: f64| if row == 5 { marker.replace('\'', "") } else { hz.to_string() };
        let csv = format_dip("frequency,time", |row, hz| format!("{},{row}", format_cell(row, hz)));
        expect_refusal(&csv, "", &["line 7", &format_cell(5, 0.0), "missing_values"]);
        let messages = expect_response(&csv, &format!("missing_values = [{marker}]"));
        assert!(messages.contains("1 rows without a sample"), "{messages}");
    }
}

#[test]
fn the_voltage_of_a_solar_string_is_not_taken_for_that_of_the_grid() {
    let csv =
        format_dip("time,frequency,PV1 Voltage", |row, hz| format!("{row},{hz},{}", if row < 5 { 600 } else { 0 }));
    expect_refusal(&csv, "", &["PV1 Voltage", "set voltage_columns"]);
    expect_response(&csv, "voltage_columns = []");
}

/// Runs the C example with `command` on two traces, and returns its decided pressure readings by period.
fn replay_pressure(command: &str, timing: &str) -> BTreeMap<i64, f64> {
    let (directory, root) = (tempfile::tempdir().unwrap(), Path::new(env!("CARGO_MANIFEST_DIR")));
    let record = root.join("tests/data/comtrade/sample-2013-ascii.cfg");
    let scenario = format!(
        "controller_library = 'libpressure.so'\nloop_count = 2\nworker_count = 1\nduration_ms = 2000\n{timing}\n\
         [[event]]\nkind = 'trace'\nfile = {record:?}\nchannels.pressure = {{ column = 'ia', scale = 2 }}\n\
         [[event]]\nkind = 'trace'\nfile = 'ramp.csv'\nat_ms = 100\n\
         [[event]]\nkind = 'trace'\nfile = 'ramp.csv'\nloops = [1]\n"
    );
    std::fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
    std::fs::write(directory.path().join("ramp.csv"), "Time (ms),Pressure (bar)\n0,0\n2000,2000\n").unwrap();
    let run_program = |program: &str, arguments: &[&str]| {
        let output = Command::new(program).args(arguments).current_dir(&directory).output().unwrap();
        // A loaded host makes a run inconclusive, but no simulation or replay.
        let is_inconclusive =
            arguments[0] == "run" && String::from_utf8_lossy(&output.stdout).contains("Inconclusive: ");
        assert_eq!(output.status.code(), Some(if is_inconclusive { 3 } else { 0 }), "{output:?}");
    };
    let [source, include] = ["examples/c/pressure.c", "include"].map(|path| root.join(path).display().to_string());
    run_program("cc", &["-ffp-contract=off", "-shared", "-fPIC", &source, "-I", &include, "-o", "libpressure.so"]);
    for arguments in [
        &format!("{command} scenario.toml --output-directory output"),
        "replay output --loop 0 --controller-library libpressure.so --csv loop.csv",
    ] {
        run_program(env!("CARGO_BIN_EXE_quorumloop"), &Vec::from_iter(arguments.split(' ')));
    }
    let text = std::fs::read_to_string(directory.path().join("loop.csv")).unwrap();
    let column = text.split(',').position(|name| name == "input.sensor_a.pressure").unwrap();
    let parse_row = |row: &str| Some((row.split_once(',')?.0.parse().ok()?, row.split(',').nth(column)?.parse().ok()?));
    text.lines().filter_map(parse_row).collect()
}

#[test]
fn a_comtrade_record_and_then_a_csv_file_feed_a_c_controller_in_virtual_time() {
    let readings = replay_pressure("simulate", "period_us = 2500");
    // The record has 3 samples per period. The file holds what the Python package reads.
    let rows = include_str!("../data/comtrade/sample-2013-ascii.csv").lines().step_by(3);
    for (period, row) in (0..).zip(rows) {
        let expected = 2.0 * row.split(',').nth(1).unwrap().parse::<f64>().unwrap();
        assert!((readings[&period] - expected).abs() < 1e-5, "{} in period {period}", readings[&period]);
    }
    assert_eq!(readings[&39], readings[&13]);
    assert!((40..800).all(|period| readings[&period] == (period - 40) as f64 * 2.5), "{readings:?}");
}

#[test]
fn real_processes_get_the_reading_of_each_period_from_a_trace() {
    let readings = replay_pressure("run", "period_us = 50000\ndelay_bound_us = 6000\npolling = 'sleep'").split_off(&2);
    assert!(!readings.is_empty());
    assert!(readings.iter().all(|(period, &reading)| reading == (period - 2) as f64 * 50.0), "{readings:?}");
}
