//! `check` on a deployment's recording, whose manifest names no fault.

use crate::fixture::{Trace, create_registry, format_scenario};
use quorumloop_analysis::manifest::Deployment;
use quorumloop_analysis::monitor::check_directory;
use quorumloop_analysis::report::Report;
use quorumloop_files::entry::{Entry, ProcessChange};
use quorumloop_files::recording::RecordingWriter;
use quorumloop_wire::NodeId;

fn check_as_deployment(faults: &[&str]) -> Report {
    check_without_nodes(faults, &[])
}

fn check_without_nodes(faults: &[&str], missing_nodes: &[NodeId]) -> Report {
    check_trace(&Trace::simulate(200, faults), missing_nodes)
}

fn check_trace(trace: &Trace, missing_nodes: &[NodeId]) -> Report {
    let (loop_count, directory) = (trace.setup.cluster.get_loop_count(), tempfile::tempdir().unwrap());
    let duration_ms = 2 * trace.setup.scenario.get_period_count() as u32;
    let mut manifest = trace.setup.manifest.clone();
    let shards = trace.setup.cluster.shards.clone();
    manifest.deployment = Some(Deployment { shards, ..Deployment::default() });
    (manifest.scenario, manifest.monotonic_offset) = (format_scenario(duration_ms, loop_count, &[]), None);
    manifest.write_to(directory.path()).unwrap();
    let mut writer = RecordingWriter::create(directory.path(), 64).unwrap();
    for &node in missing_nodes {
        writer.push_entry(&Entry::Process { node, change: ProcessChange::Killed, at: 0 }).unwrap();
    }
    let is_missing = |entry: &Entry| matches!(entry, Entry::Block { node, .. } | Entry::Process { node, .. } if missing_nodes.contains(node));
    trace.get_entries().iter().filter(|entry| !is_missing(entry)).for_each(|entry| writer.push_entry(entry).unwrap());
    writer.flush_chunk().unwrap();
    check_directory(directory.path(), &create_registry()).unwrap()
}

fn format_corruption(name: &str) -> String {
    format!("at_ms = 20, kind = 'corrupt_state', node = '{name}', interval_periods = 1")
}

#[test]
fn one_faulty_replica_is_named_and_is_no_violation() {
    for name in ["replica0", "replica2"] {
        let report = check_as_deployment(&[&format_corruption(name)]);
        assert_eq!(
            (report.faulty_replica.as_deref(), report.violation_count, report.applied_count),
            (Some(name), 0, 100)
        );
        assert!(report.to_string().contains(&format!("{name} was faulty, and the promises held")), "{report}");
    }
    assert_eq!(check_as_deployment(&[]).faulty_replica, None);
}

#[test]
fn two_faulty_replicas_remain_violations() {
    let report = check_as_deployment(&[&format_corruption("replica0"), &format_corruption("replica2")]);
    assert!(report.faulty_replica.is_none() && report.violation_count > 0, "{report}");
}

#[test]
fn a_replica_is_accused_only_if_two_others_have_recorded_the_disputed_period() {
    // replica0 is node 2.
    for (missing_nodes, expected) in [(&[5][..], Some("replica0")), (&[3, 4, 5], None)] {
        let report = check_without_nodes(&[&format_corruption("replica0")], missing_nodes);
        assert_eq!((report.faulty_replica.as_deref(), report.violation_count == 0), (expected, expected.is_some()));
    }
}

#[test]
fn successive_faulty_replicas_are_named_and_overlapping_ones_remain_violations() {
    let second = format_corruption("replica2").replace("at_ms = 20", "at_ms = 150");
    let report = check_as_deployment(&[&format!("{}, duration_ms = 10", format_corruption("replica0")), &second]);
    assert_eq!((report.faulty_replica.as_deref(), report.violation_count), (Some("replica0 and then replica2"), 0));
    let report = check_as_deployment(&[&format_corruption("replica0"), &second]);
    assert!(report.faulty_replica.is_none() && report.violation_count > 0, "{report}");
}

#[test]
fn each_shard_may_have_its_own_faulty_replica() {
    for (second, expected) in [("replica2", "replica0, and in other shards replica2"), ("replica0", "replica0")] {
        let faults = [(0, "replica0"), (1, second)]
            .map(|(loop_id, name)| format!("{}, loops = [{loop_id}]", format_corruption(name)));
        let trace = Trace::simulate_text(&(format_scenario(200, 2, &[&faults[0], &faults[1]]) + "shard_size = 1"));
        let report = check_trace(&trace, &[]);
        assert_eq!((report.faulty_replica.as_deref(), report.violation_count), (Some(expected), 0));
    }
}

#[test]
fn any_number_of_successive_faulty_replicas_is_named() {
    let names = Vec::from_iter((0..10).map(|index| format!("replica{}", index % 4)));
    let faults = Vec::from_iter(names.iter().enumerate().map(|(index, name)| {
        format_corruption(name).replace("at_ms = 20", &format!("at_ms = {}, duration_ms = 10", 20 + 200 * index))
    }));
    let report = check_trace(&Trace::simulate(2000, &Vec::from_iter(faults.iter().map(String::as_str))), &[]);
    assert_eq!((report.faulty_replica, report.violation_count), (Some(names.join(" and then ")), 0));
}
