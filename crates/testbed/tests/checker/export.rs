//! The export, read as a third party would: with a JSON parser, SHA-256, Ed25519 and `docs/wire-format.md`.

use crate::early_votes::SLOW_LINKS;
use crate::fixture::{Trace, create_registry, format_scenario};
use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use quorumloop_analysis::export::export_directory;
use quorumloop_analysis::report::Report;
use serde_json::Value;
use sha2::{Digest, Sha256};
use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;
use std::sync::LazyLock;
use tempfile::TempDir;

const LOOP_COUNT: u32 = 11;

fn record_run() -> (TempDir, Report) {
    let faults = [
        "at_ms = 0, duration_ms = 30, kind = 'false_output', node = 'replica3'",
        "at_ms = 10, duration_ms = 10, kind = 'divergent_sensor', loops = [4]",
        "at_ms = 40, kind = 'restart', node = 'replica0'",
        "at_ms = 90, duration_ms = 10, kind = 'pause', node = 'actuators'",
    ];
    let trace = Trace::simulate_text(&(format_scenario(120, LOOP_COUNT, &faults) + "shard_count = 2"));
    let directory = TempDir::new().unwrap();
    let report = trace.run_monitor(Some(directory.path()), 0).unwrap();
    (directory, report)
}

fn export_lines(directory: &TempDir, loops: Option<&[u32]>) -> Vec<Value> {
    let mut output = Vec::new();
    export_directory(directory.path(), &create_registry(), loops, &mut output).unwrap();
    String::from_utf8(output).unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

static EXPORT: LazyLock<(Vec<Value>, Report)> = LazyLock::new(|| {
    let (directory, report) = record_run();
    (export_lines(&directory, None), report)
});

fn get_lines(line_type: &str) -> impl Iterator<Item = &'static Value> {
    EXPORT.0.iter().filter(move |line| line["type"] == line_type)
}

fn get_number(value: &Value) -> u64 {
    value.as_u64().unwrap()
}

fn decode_hex(value: &Value) -> Vec<u8> {
    hex::decode(value.as_str().unwrap()).unwrap()
}

fn encode_floats(values: &Value) -> Vec<u8> {
    values.as_array().unwrap().iter().flat_map(|value| (value.as_f64().unwrap() as f32).to_le_bytes()).collect()
}

fn hash_parts(parts: &[&[u8]]) -> Vec<u8> {
    Sha256::digest(parts.concat())[..20].to_vec()
}

/// Follows "Verifying an exported vote" step by step.
fn verify_vote(applied: &Value, vote: &Value) -> bool {
    let slot = vote["slot"].as_u64();
    let statement = [
        &[if slot.is_some() { 7 } else { 5 }][..],
        &(get_number(&applied["loop"]) as u32).to_le_bytes(),
        &get_number(&applied["epoch"]).to_le_bytes(),
        &get_number(&applied["absolute_period"]).to_le_bytes(),
        &decode_hex(&vote["trips"]),
        &Vec::from_iter(slot.into_iter().flat_map(u64::to_le_bytes)),
        &encode_floats(&applied["setpoints"]),
    ]
    .concat();

    let (mut index, mut count) = (get_number(&vote["leaf_index"]), get_number(&vote["leaf_count"]));
    let (mut node, mut path) = (hash_parts(&[&statement]), vote["path"].as_array().unwrap().iter().map(decode_hex));
    while count > 1 {
        if index % 2 == 1 {
            node = hash_parts(&[&[0], &path.next().unwrap(), &node]);
        } else if index + 1 < count {
            node = hash_parts(&[&[0], &node, &path.next().unwrap()]);
        }
        (index, count) = (index / 2, count.div_ceil(2));
    }

    let (node_id, leaf_count) = (get_number(&vote["node_id"]) as u16, get_number(&vote["leaf_count"]) as u8);
    let cluster_id = decode_hex(&vote["cluster_id"]);
    let message = [&b"quorumloop batch 1"[..], &cluster_id, &node_id.to_le_bytes(), &[leaf_count], &node].concat();
    let key = UnparsedPublicKey::new(&ED25519, decode_hex(&vote["public_key"]));
    key.verify(&message, &decode_hex(&vote["signature"])).is_ok()
        && path.next().is_none()
        && statement == decode_hex(&vote["statement"])
}

#[test]
fn every_vote_verifies_by_the_documented_recipe() {
    let mut leaf_counts = BTreeSet::new();
    for applied in get_lines("applied") {
        let votes = applied["votes"].as_array().unwrap();
        assert!(votes.iter().map(|vote| vote["public_key"].as_str()).collect::<HashSet<_>>().len() >= 2, "{applied}");
        assert!(votes.iter().all(|vote| verify_vote(applied, vote)), "{applied}");
        leaf_counts.extend(votes.iter().map(|vote| get_number(&vote["leaf_count"])));
    }
    assert!(leaf_counts.is_superset(&[5, 6].into()), "no tree had an unpaired node: {leaf_counts:?}");

    let mut applied = get_lines("applied").next().unwrap().clone();
    applied["setpoints"][0] = 0.123.into();
    assert!(!verify_vote(&applied, &applied["votes"][0]));
}

#[test]
fn an_early_application_has_three_votes_for_one_slot() {
    let trace = Trace::simulate_text(&(format_scenario(20, 3, &[SLOW_LINKS]) + "early_votes = true"));
    let mut lines = export_lines(&trace.write_directory(), None);
    lines.retain(|line| line["type"] == "applied");
    assert_eq!(lines.len(), 30);
    for applied in &lines {
        let votes = applied["votes"].as_array().unwrap();
        assert!(votes.len() >= 3 && votes[0]["slot"].is_u64(), "{applied}");
        assert!(votes.iter().all(|vote| vote["slot"] == votes[0]["slot"] && verify_vote(applied, vote)), "{applied}");
    }
}

#[test]
fn the_lines_add_up_to_the_report() {
    let report = &EXPORT.1;
    assert_eq!(get_lines("applied").count() as u64, report.applied_count);
    assert_eq!(get_lines("missed").count() as u64, report.missed_count);
    assert_eq!(get_lines("frame").count() as u64, report.loop_period_count * 3 * 4);
    assert_eq!(get_lines("rejoined").filter(|line| line["replica"] == 0).count() as u32, LOOP_COUNT);
    let latencies = get_lines("applied").map(|line| get_number(&line["time_us"]) - 2000 * get_number(&line["period"]));
    assert_eq!(latencies.max(), Some(report.latency_us.max));
}

#[test]
fn decisions_name_frames_as_they_were_sent_to_each_replica() {
    let first = get_lines("applied").next().unwrap();
    let first_period = get_number(&first["absolute_period"]) - get_number(&first["period"]);
    let mut variants: HashMap<_, HashSet<_>> = HashMap::new();
    for frame in get_lines("frame") {
        let key @ (_, period, source) = ["loop", "period", "source"].map(|name| get_number(&frame[name])).into();
        if frame["readings"].as_array().unwrap().iter().all(Value::is_number) {
            let prefix = [&(first_period + period).to_le_bytes()[..], &[source as u8]].concat();
            assert_eq!(hash_parts(&[&prefix, &encode_floats(&frame["readings"])])[..8], decode_hex(&frame["digest"]));
        }
        variants.entry(key).or_default().insert(&frame["digest"]);
    }
    let divergent = variants.iter().filter(|(_, digests)| digests.len() > 1).map(|(key, _)| (key.0, key.1));
    assert_eq!(divergent.collect::<BTreeSet<_>>(), (5..10).map(|period| (4, period)).collect());
    for decision in get_lines("decision") {
        for (digest, source) in decision["frames"].as_array().unwrap().iter().zip(0..) {
            let key = (get_number(&decision["loop"]), get_number(&decision["period"]), source);
            assert!(digest.is_null() || variants[&key].contains(digest), "{decision}");
        }
    }
}

#[test]
fn a_selection_gives_exactly_the_lines_of_its_loops() {
    let (directory, _) = record_run();
    let expected: Vec<_> = EXPORT.0.iter().filter(|line| line["loop"] == 4).cloned().collect();
    assert_eq!(export_lines(&directory, Some(&[4])), expected);
    let error = export_directory(directory.path(), &create_registry(), Some(&[11]), io::sink()).unwrap_err();
    assert_eq!(error.to_string(), "loop 11 is not in the recording: expected 0 to 10");
}

#[test]
fn a_closed_pipe_ends_the_export_but_a_full_output_is_an_error() {
    let ((directory, _), (reader, writer)) = (record_run(), io::pipe().unwrap());
    drop(reader);
    export_directory(directory.path(), &create_registry(), None, writer).unwrap();
    export_directory(directory.path(), &create_registry(), None, &mut [0; 100][..]).unwrap_err();
}

#[test]
fn times_do_not_depend_on_the_error_of_the_launchers_clock_reading() {
    let trace = Trace::simulate_text(&format_scenario(10, 1, &[]));
    let shifted = trace.edit_manifest(|manifest| *manifest.monotonic_offset.as_mut().unwrap() += 2_000);
    let lines = export_lines(&trace.write_directory(), None);
    assert!(lines.iter().any(|line| line["type"] == "applied"));
    assert_eq!(export_lines(&shifted.write_directory(), None), lines);
}

#[test]
fn times_exclude_an_injected_clock_step() {
    let fault = "at_ms = 2, kind = 'clock_offset', node = 'actuators', offset_us = -5000";
    let lines = export_lines(&Trace::simulate_text(&format_scenario(20, 1, &[fault])).write_directory(), None);
    let applied = lines.iter().filter(|line| line["type"] == "applied");
    assert_eq!(Vec::from_iter(applied.map(|line| get_number(&line["time_us"]) / 2000)), Vec::from_iter(0..10));
}

#[test]
fn pairs_of_device_nodes_lose_no_vote_and_no_decided_frame() {
    let scenario = format_scenario(200, 2, &[]) + "actuator_node_count = 2\nsensor_node_count = 2";
    let lines = export_lines(&Trace::simulate_text(&scenario).write_directory(), None);
    let select_lines = |line_type: &'static str| lines.iter().filter(move |line| line["type"] == line_type);
    let vote_counts = Vec::from_iter(select_lines("applied").map(|line| line["votes"].as_array().unwrap().len()));
    assert!(vote_counts.len() == 400 && vote_counts.iter().all(|&count| count >= 2), "{vote_counts:?}");
    let digests = HashSet::<&Value>::from_iter(select_lines("frame").map(|line| &line["digest"]));
    let decided = select_lines("decision").flat_map(|line| line["frames"].as_array().unwrap());
    let decided = HashSet::from_iter(decided.filter(|digest| !digest.is_null()));
    assert!(decided.len() >= 200 && decided.is_subset(&digests), "{:?}", decided.difference(&digests));
}
