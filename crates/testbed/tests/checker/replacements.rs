//! The checks around the replacement of a member, each on an edited run that breaks a promise.

use crate::fixture::{PERIOD_NS, Trace, create_registry, format_scenario};
use quorumloop_analysis::export::export_directory;
use quorumloop_analysis::monitor::check_directory;
use quorumloop_analysis::replay::{Request, replay_directory};
use quorumloop_analysis::report::Check;
use quorumloop_engine::Record;
use quorumloop_files::entry::Entry;
use quorumloop_scenario::{ACTUATOR_NODE, get_replica_node};
use serde_json::Value;
use std::collections::BTreeSet;
use std::sync::LazyLock;

/// The replacement starts in period 20, and `replica4` is admitted in period 40. Each quorum has it from period 125 on.
static TRACE: LazyLock<Trace> = LazyLock::new(|| {
    let scenario = format_scenario(300, 1, &["at_ms = 250, kind = 'crash', node = 'replica0'"]);
    Trace::simulate_text(&(scenario + "change = [{ outgoing = 'replica3', incoming = 'replica4' }]"))
});

fn has_violation(trace: &Trace, check: Check) -> bool {
    trace.create_report().violations.iter().any(|violation| violation.check == check)
}

#[test]
fn a_vote_under_the_key_of_a_disconnected_member_is_a_violation() {
    // The actuator node seems to have had the replacement from time 0.
    let entries = TRACE.get_entries().into_iter().flat_map(|entry| match entry {
        Entry::Start { first_period } => {
            vec![entry, Entry::Generation { node: ACTUATOR_NODE, generation: 1, at: first_period * PERIOD_NS }]
        }
        _ => vec![entry],
    });
    assert!(has_violation(&TRACE.replace_entries(entries), Check::VoteSignature));
}

#[test]
fn an_incoming_member_has_the_duties_of_a_restarted_replica() {
    let remove_records = |is_removed: fn(&Record) -> bool| {
        TRACE.remove_records(|origin, record| origin.node == get_replica_node(4) && is_removed(record))
    };
    assert!(has_violation(&remove_records(|record| matches!(record, Record::Installed { .. })), Check::Certificate));
    assert!(has_violation(
        &remove_records(|record| matches!(record, Record::Rejoined { .. })),
        Check::VoteBeforeRejoin
    ));
    let is_vote = |record: &Record| matches!(record, Record::Decision(_) | Record::Votes { replica: 3, .. });
    let trace = TRACE.remove_records(|origin, record| {
        (40..125).contains(&origin.period)
            && [get_replica_node(4), ACTUATOR_NODE].contains(&origin.node)
            && is_vote(record)
    });
    let report = trace.create_report();
    assert!(report.rejoin_periods_max > 80 && report.slow_rejoin_count == 1, "{report}");
}

#[test]
fn an_incoming_member_that_runs_before_its_admission_is_a_violation() {
    let entries = TRACE.get_entries().into_iter().map(|entry| match entry {
        Entry::Generation { node, generation: 2, at } if node == get_replica_node(4) => {
            Entry::Generation { node, generation: 1, at: at + PERIOD_NS }
        }
        _ => entry,
    });
    let report = TRACE.replace_entries(entries).create_report();
    assert!(
        report.violations.iter().any(|it| it.detail.contains("before the former members had acknowledged")),
        "{report}"
    );
}

#[test]
fn a_replacement_excuses_no_miss() {
    for period in [20, 30, 41] {
        let trace =
            TRACE.remove_records(|origin, record| origin.period == period && matches!(record, Record::Applied { .. }));
        assert!(has_violation(&trace.ignore_feedback(), Check::UntouchedLoop), "period {period}");
    }
}

#[test]
fn every_view_of_a_recording_names_the_member_of_its_time() {
    let (directory, report, registry) = (TRACE.write_directory(), TRACE.expect_clean(), &create_registry());
    assert_eq!((check_directory(directory.path(), registry).unwrap(), report.missed_count), (report.clone(), 0));
    assert!(report.to_string().contains("members replaced 1"), "{report}");
    assert!(std::fs::read_to_string(directory.path().join("report.html")).unwrap().contains("replica4 starts shard 0"));

    for (period, present, absent) in [(10, "replica3", "replica4"), (140, "replica4", "replica3")] {
        let request = Request { loop_id: 0, period: Some(period), csv_path: None };
        let replay = replay_directory(directory.path(), registry, request).unwrap();
        assert_eq!(
            (replay.summary.reproduced_count, &replay.summary.changes[0][..]),
            (150, "joined by replica4 in generation 2")
        );
        let explanation = replay.explanation.unwrap();
        assert!(explanation.contains(present) && !explanation.contains(absent), "{explanation}");
    }

    let mut output = Vec::new();
    export_directory(directory.path(), registry, None, &mut output).unwrap();
    let lines = output.split(|&byte| byte == b'\n').flat_map(serde_json::from_slice::<Value>);
    let applications = lines.filter(|line| line["type"] == "applied");
    let signers = BTreeSet::from_iter(applications.flat_map(|line| {
        let votes = line["votes"].as_array().unwrap().iter();
        Vec::from_iter(votes.map(|vote| (line["period"].as_i64().unwrap() > 30, vote["replica"].as_u64().unwrap())))
    }));
    assert!(signers.contains(&(false, 3)) && signers.contains(&(true, 4)), "{signers:?}");
    assert!(!signers.contains(&(true, 3)) && !signers.contains(&(false, 4)), "{signers:?}");
}
