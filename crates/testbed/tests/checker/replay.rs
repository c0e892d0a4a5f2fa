//! `replay` on simulated runs and on edited copies of them.

use crate::fixture::{Trace, create_registry, flip_bit, flip_signatures, format_scenario};
use quorumloop_analysis::export::export_directory;
use quorumloop_analysis::replay::{Replay, Request, replay_directory};
use quorumloop_analysis::report::MissCause;
use quorumloop_engine::Record;
use quorumloop_scenario::get_replica_node;
use serde_json::Value;
use std::collections::HashMap;
use std::path::Path;
use std::sync::LazyLock;

const LOOP_ID: u32 = 3;

/// 100 periods. 51 to 58 are missed: two replicas are paused until 0.5 ms before the deadline of period 59.
static FAULTY_RUN: LazyLock<Trace> = LazyLock::new(|| {
    let faults = [
        "at_ms = 10, duration_ms = 10, kind = 'divergent_sensor', loops = [3]",
        "at_ms = 100.9, duration_ms = 18.6, kind = 'pause', node = 'replica1'",
        "at_ms = 100.9, duration_ms = 18.6, kind = 'pause', node = 'replica2'",
    ];
    Trace::simulate_text(&(format_scenario(200, 4, &faults) + "shard_count = 2"))
});

fn replay_loop(directory: &Path, loop_id: u32, period: Option<i64>, csv_path: Option<&Path>) -> anyhow::Result<Replay> {
    replay_directory(directory, &create_registry(), Request { loop_id, period, csv_path })
}

fn explain_period(trace: &Trace, period: i64) -> String {
    replay_loop(trace.write_directory().path(), LOOP_ID, Some(period), None).unwrap().explanation.unwrap()
}

#[track_caller]
fn expect_line(text: &str, parts: &[&str]) {
    assert!(text.lines().any(|line| parts.iter().all(|part| line.contains(part))), "no line has {parts:?}:\n{text}");
}

#[test]
fn the_csv_file_has_the_exported_inputs_and_setpoints_bit_for_bit() {
    let directory = FAULTY_RUN.write_directory();
    let csv_path = directory.path().join("loop.csv");
    let summary = replay_loop(directory.path(), LOOP_ID, None, Some(&csv_path)).unwrap().summary;
    assert_eq!((summary.period_count, summary.skipped_count, summary.difference_count), (100, 0, 0));
    assert_eq!(summary.miss_runs, [(51..59, MissCause::FaultLimit)]);
    let rows: Vec<HashMap<String, String>> =
        csv::Reader::from_path(csv_path).unwrap().deserialize().map(Result::unwrap).collect();
    assert_eq!(rows.iter().filter(|row| row["reexecution"] == "reproduced").count() as u64, summary.reproduced_count);

    let mut export = Vec::new();
    export_directory(directory.path(), &create_registry(), Some(&[LOOP_ID]), &mut export).unwrap();
    let mut comparison_count = 0;
    for line in serde_json::Deserializer::from_slice(&export).into_iter::<Value>().map(Result::unwrap) {
        let Some(period) = line["period"].as_u64() else { continue };
        let (row, line_type) = (&rows[period as usize], line["type"].as_str().unwrap());
        let (column, expected) = match line_type {
            "decision" => ("output.active_power", &line["setpoints"][0]),
            "applied" | "missed" => {
                assert_eq!(row["outcome"], line_type);
                ("actuator.cooling", &line["setpoints"][3])
            }
            "frame" if line["source"] == 0 && period > 60 => ("input.ac.frequency", &line["readings"][6]),
            _ => continue,
        };
        assert_eq!(row[column].parse::<f32>().unwrap(), expected.as_f64().unwrap() as f32, "{line}");
        comparison_count += 1;
    }
    assert!(comparison_count > 500, "comparison_count is {comparison_count}");
}

#[test]
fn a_missed_period_is_explained_by_its_cause_and_the_stopped_nodes() {
    let text = explain_period(&FAULTY_RUN, 55);
    expect_line(&text, &["cause", "fault_limit"]);
    expect_line(&text, &["-9100", "replica1", "was paused"]);
    expect_line(&text, &["replica2", "recorded no decision"]);
    expect_line(&text, &["actuators", "signalled the miss and held [0.0, 0.0, 0.0, 100.0]"]);
}

#[test]
fn an_applied_period_shows_who_got_which_frame_and_who_computed_a_wrong_result() {
    let trace = FAULTY_RUN.edit_records(|origin, record| match record {
        Record::Decision(decision) if origin.node == get_replica_node(2) && origin.period == 80 => {
            decision.setpoints = flip_bit(decision.setpoints, 0)
        }
        _ => {}
    });
    let text = explain_period(&trace, 80);
    expect_line(&text, &["loop 3, period 80", "applied after"]);
    expect_line(&text, &["replica2", "wrong setpoints"]);
    assert_eq!(text.matches("wrong").count(), 1, "{text}");
    expect_line(&explain_period(&FAULTY_RUN, 7), &["sensors", "sent ac=", "to replica"]);
}

#[test]
fn each_host_stall_that_overlaps_the_period_is_listed() {
    let trace = FAULTY_RUN.rewrite_records(|origin, record, writer| {
        if (origin.node, origin.period) == (get_replica_node(0), 31)
            && matches!(record, Record::Decision(decision) if decision.loop_id == LOOP_ID)
        {
            [1_000, 2_500_000, 4_000_000]
                .into_iter()
                .for_each(|duration| writer.push_record(&Record::HostStall { duration }));
        }
        writer.push_record(&record);
    });
    let text = explain_period(&trace, 30);
    ["for 2500 us", "for 4000 us"]
        .into_iter()
        .for_each(|duration| expect_line(&text, &["replica0", "stalled", duration]));
    assert!(!text.contains("stalled for 1 us"), "{text}");
}

#[test]
fn an_absolute_period_number_names_the_same_period() {
    assert_eq!(explain_period(&FAULTY_RUN, FAULTY_RUN.first_period + 55), explain_period(&FAULTY_RUN, 55));
}

#[test]
fn a_state_that_the_inputs_do_not_give_is_a_difference() {
    let trace = FAULTY_RUN.edit_records(|origin, record| match record {
        Record::Decision(decision) if origin.period == 30 => decision.state_hash ^= 1,
        _ => {}
    });
    let summary = replay_loop(trace.write_directory().path(), LOOP_ID, None, None).unwrap().summary;
    assert_eq!((summary.difference_count, summary.first_difference), (1, Some(30)));
}

#[test]
fn one_replica_with_wrong_records_is_outvoted_even_if_the_scenario_names_no_fault() {
    let trace = FAULTY_RUN.edit_records(|origin, record| match record {
        Record::Decision(decision) if origin.node == get_replica_node(0) && origin.period >= 0 => {
            decision.state_hash ^= 1
        }
        _ => {}
    });
    let [expected, actual] =
        [&*FAULTY_RUN, &trace].map(|trace| replay_loop(trace.write_directory().path(), LOOP_ID, None, None));
    assert_eq!(actual.unwrap().summary, expected.unwrap().summary);
    expect_line(&explain_period(&trace, 30), &["replica0", "wrong state"]);
}

#[test]
fn a_recording_that_starts_mid_run_is_replayed_from_its_first_valid_checkpoint() {
    let trace = Trace::simulate(1400, &[]).remove_records(|origin, _| origin.period < 100);
    let get_summary = |trace: &Trace| {
        let directory = trace.edit_manifest(|manifest| manifest.monotonic_offset = None).write_directory();
        replay_loop(directory.path(), 0, None, None).unwrap().summary
    };
    let summary = get_summary(&trace);
    assert_eq!((summary.reproduced_count + summary.skipped_count, summary.difference_count), (600, 0));
    assert!((1..=512).contains(&summary.skipped_count), "{summary}");

    let forged = trace.edit_records(|_, record| {
        if let Record::Certified { certificate } = record {
            *certificate = flip_signatures(certificate);
        }
    });
    assert_eq!(get_summary(&forged).skipped_count, 600);
}

#[test]
fn bad_arguments_are_errors_that_name_the_value() {
    let directory = FAULTY_RUN.write_directory();
    let (directory, recording) = (directory.path(), directory.path().join("recording.bin"));
    let cases = [
        (4, None, None, "loop 4 is not in the recording: expected 0 to 3"),
        (0, Some(100), None, "period 100 is not in the recording, which has 100 periods"),
        (0, Some(i64::MIN), None, "period -9223372036854775808 is not"),
        (0, None, Some(directory), "cannot write"),
        (0, None, Some(&*recording), "recording.bin: the file exists, and replay did not write it"),
    ];
    for (loop_id, period, csv_path, expected) in cases {
        expect_line(&format!("{:#}", replay_loop(directory, loop_id, period, csv_path).unwrap_err()), &[expected]);
    }
    assert_eq!(replay_loop(directory, 0, None, None).unwrap().summary.period_count, 100);
}

#[test]
fn an_operator_command_is_shown_and_re_executed() {
    let command = "command = [{ at_ms = 20, values = [100, 0, 1], sequence = 7 }]";
    let text = explain_period(&Trace::simulate_text(&(format_scenario(40, 4, &[]) + command)), 10);
    expect_line(&text, &["command", "sequence=7 values=[100.0, 0.0, 1.0]"]);
    expect_line(&text, &["re-execution reproduces"]);
}
