//! A recording gives the same report as the live check, and a damaged one gives an error or an incomplete report.

use crate::fixture::{Trace, create_registry, format_scenario};
use quorumloop_analysis::export::export_directory;
use quorumloop_analysis::monitor::check_directory;
use quorumloop_analysis::replay::{Request, replay_directory};
use quorumloop_analysis::report;
use quorumloop_analysis::report::Report;
use quorumloop_files::entry::Entry;
use quorumloop_files::recording::{self, RecordingReader, encode_entry};
use std::fs;
use std::path::Path;
use std::sync::LazyLock;
use tempfile::TempDir;

static TRACE: LazyLock<Trace> = LazyLock::new(|| {
    let faults = [
        "at_ms = 0, kind = 'false_output', node = 'replica3'",
        "at_ms = 50, duration_ms = 20, kind = 'pause', node = 'actuators'",
    ];
    Trace::simulate_text(&(format_scenario(300, 16, &faults) + "shard_count = 3\n"))
});

/// One shard of the built-in scenario, while its replica lies.
static LONG_TRACE: LazyLock<Trace> = LazyLock::new(|| {
    let faults = ["kind = 'equivocate', node = 'replica3'", "kind = 'false_output', node = 'replica3'"];
    Trace::simulate_text(&(format_scenario(700, 50, &faults).replace("droop", "inverter") + "shard_count = 1\n"))
});

fn read_entries(directory: &Path) -> Vec<u8> {
    let (mut reader, mut bytes) = (RecordingReader::open(directory).unwrap(), Vec::new());
    let mut append_entry = |entry: Entry| {
        encode_entry(&entry, &mut bytes);
        Ok(())
    };
    while reader.read_chunk(&mut append_entry).unwrap() {}
    bytes
}

fn record_trace(trace: &Trace) -> (TempDir, Report) {
    let directory = TempDir::new().unwrap();
    let report = trace.run_monitor(Some(directory.path()), 2).unwrap();
    (directory, report)
}

fn check_edited_file(edit: impl FnOnce(&mut Vec<u8>)) -> anyhow::Result<Report> {
    let (directory, _) = record_trace(&TRACE);
    let path = directory.path().join(recording::FILE_NAME);
    let mut bytes = fs::read(&path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
    check_directory(directory.path(), &create_registry())
}

#[test]
fn the_report_is_the_same_inline_on_threads_and_from_the_directory() {
    let (directory, report) = record_trace(&TRACE);
    assert!(report.missed_count > 0 && report.is_complete);
    assert_eq!(TRACE.expect_clean(), report);
    assert_eq!(check_directory(directory.path(), &create_registry()).unwrap(), report);
    let json = fs::read_to_string(directory.path().join(report::FILE_NAME)).unwrap();
    assert_eq!(json.trim_end(), serde_json::to_string_pretty(&report).unwrap());
}

#[test]
fn a_loop_period_takes_under_100_bytes_and_every_entry_is_restored() {
    let (directory, report) = record_trace(&LONG_TRACE);
    let size = fs::metadata(directory.path().join(recording::FILE_NAME)).unwrap().len();
    assert!(size < 100 * report.loop_period_count, "{size} bytes for {} loop periods", report.loop_period_count);
    let mut expected = Vec::new();
    LONG_TRACE.get_entries().iter().for_each(|entry| encode_entry(entry, &mut expected));
    assert!(read_entries(directory.path()) == expected);
}

#[test]
fn stored_recordings_of_versions_2_and_3_have_the_same_entries() {
    let data = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/data");
    let report = check_directory(&data.join("version-2/simulation"), &create_registry()).unwrap();
    assert!(report.is_complete && report.violation_count == 0 && report.missed_count > 0, "{report}");
    assert_eq!(report.applied_count + report.missed_count, 60);
    assert!(read_entries(&data.join("version-3")) == read_entries(&data.join("version-2/simulation")));
}

#[test]
fn a_manifest_without_shard_size_has_shards_of_up_to_64_loops() {
    let trace = Trace::simulate_text(&(format_scenario(2, 512, &[]) + "shard_count = 1"));
    assert_eq!(trace.setup.cluster.shards.len(), 6);
    let released = trace.edit_manifest(|manifest| {
        let mut json = serde_json::to_value(&*manifest).unwrap();
        json.as_object_mut().unwrap().remove("shard_size").unwrap();
        *manifest = serde_json::from_value(json).unwrap();
    });
    assert_eq!(released.setup.cluster.shards.len(), 8);
}

#[test]
fn checking_goes_on_past_the_budget() {
    let trace = LONG_TRACE.edit_manifest(|manifest| manifest.scenario += "recording_budget_mib = 1");
    let (directory, live) = record_trace(&trace);
    assert!(fs::metadata(directory.path().join(recording::FILE_NAME)).unwrap().len() <= 1 << 20);
    assert_eq!(live, Report { is_recording_over_budget: true, ..LONG_TRACE.create_report() });

    let report = check_directory(directory.path(), &create_registry()).unwrap();
    assert!(report.is_recording_over_budget && !report.is_complete && report.violation_count == 0, "{report}");
    assert!((1..live.period_count).contains(&report.period_count));
    assert!(report.to_string().contains("recording_budget_mib"));
}

#[test]
fn a_truncated_recording_is_incomplete() {
    for divisor in [2, 1000] {
        let report = check_edited_file(|bytes| bytes.truncate(bytes.len() / divisor)).unwrap();
        assert!(!report.is_complete && report.violation_count == 0 && report.period_count < 75, "{report}");
        assert_eq!(report.applied_count + report.missed_count, report.loop_period_count);
    }
}

#[test]
fn a_corrupt_recording_is_an_error_that_names_the_file() {
    for (index, expected) in
        [(0, "not a recording"), (8, "version is"), (14, "end earlier"), (15, "its size"), (100_000, "checksum")]
    {
        let error = format!("{:#}", check_edited_file(|bytes| bytes[index] ^= 0x80).unwrap_err());
        assert!(error.contains(recording::FILE_NAME) && error.contains(expected), "{error}");
    }
}

#[test]
fn malformed_entries_never_cause_a_panic() {
    let trace = Trace::simulate(20, &["at_ms = 2, kind = 'restart', node = 'replica0'"]);
    let (mut random, entries) = (fastrand::Rng::with_seed(1), trace.get_entries());
    let (directory, registry, mut error_count) = (TempDir::new().unwrap(), create_registry(), 0);
    for _ in 0..400 {
        let mut entries = entries.clone();
        let index = random.usize(..entries.len());
        let Entry::Block { node, shard, bytes } = entries[index] else { continue };
        let mut bytes = bytes.to_vec();
        let offset = random.usize(..bytes.len());
        bytes[offset..].iter_mut().take(random.usize(1..9)).for_each(|byte| *byte = random.u8(..64));
        entries[index] = Entry::Block { node: node ^ u16::from(random.u8(..) < 16), shard, bytes: &bytes };
        match trace.replace_entries(entries).run_monitor(Some(directory.path()), random.usize(..2)) {
            Ok(_) => _ = export_directory(directory.path(), &registry, None, std::io::sink()),
            Err(_) => error_count += 1,
        }
    }
    assert!(error_count > 20, "only {error_count} edits were rejected");
}

#[test]
fn a_state_is_recorded_every_20_s_at_a_long_period() {
    let trace = Trace::simulate_text(
        &(format_scenario(100_000, 1, &[]) + "period_us = 100000\nparameters.reading_age_max_ms = 200\n"),
    );
    let mut times_s = Vec::new();
    trace.edit_records(|origin, record| {
        let is_state = matches!(record, quorumloop_engine::Record::Certified { .. });
        times_s.extend(is_state.then_some(origin.clock.now / 1_000_000_000));
    });
    let gap_max_s = times_s.array_windows().map(|[earlier, later]| later - earlier).max().unwrap();
    assert!(gap_max_s <= 20, "gap_max_s = {gap_max_s}");
}

#[test]
fn reexecution_starts_at_the_first_recorded_state_at_a_long_period() {
    let trace = Trace::simulate_text(
        &(format_scenario(40_000, 1, &[]) + "period_us = 1000000\nparameters.reading_age_max_ms = 2000\n"),
    );
    let incident = trace
        .remove_records(|origin, _| origin.clock.now / 1_000_000_000 < trace.first_period + 10)
        .edit_manifest(|manifest| manifest.monotonic_offset = None);
    let summary =
        replay_directory(incident.write_directory().path(), &create_registry(), Request::default()).unwrap().summary;
    assert!((28..=31).contains(&summary.reproduced_count) && summary.difference_count == 0, "{summary}");
}
