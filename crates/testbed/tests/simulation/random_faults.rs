//! `[random_faults]` draws every kind of fault, one at a time, and none of them costs a deadline.

use crate::fixture::*;
use quorumloop_scenario::{FaultKind, Scenario, get_replica_node};
use std::collections::BTreeSet;

fn parse_scenario(text: &str) -> Result<Scenario, String> {
    Scenario::parse(text, "test", &create_registry()).map_err(|error| error.to_string())
}

#[test]
fn half_an_hour_has_a_thousand_faults_with_a_gap_after_each() {
    let scenario = parse_scenario("duration_ms = 1800e3\n[random_faults]").unwrap();
    let (restarts, faults): (Vec<_>, Vec<_>) =
        scenario.faults.iter().partition(|fault| matches!(fault.kind, FaultKind::Restart(_)));
    let mut intervals: Vec<_> = faults.iter().map(|fault| fault.interval.clone()).collect();
    intervals.dedup();
    assert!(intervals.len() > 1000 && intervals.windows(2).all(|pair| pair[1].start - pair[0].end == 1_000_000_000));
    assert_eq!(BTreeSet::from_iter(faults.iter().map(|fault| fault.kind.get_name())).len(), 13);
    assert_eq!(BTreeSet::from_iter(restarts.iter().map(|fault| format!("{:?}", fault.kind))).len(), 4);
    assert!(restarts.iter().all(|fault| fault.node != Some(get_replica_node(0))));

    let other = parse_scenario("seed = 2\nduration_ms = 1800e3\n[random_faults]").unwrap();
    assert_ne!(other.faults[0].interval, scenario.faults[0].interval);
}

#[test]
fn an_impossible_table_is_rejected() {
    for (text, expected) in [
        ("[random_faults]\ngap_ms = 0", "[random_faults]: gap_ms = 0 is out of range"),
        ("[random_faults]\nlongest_ms = -1", "[random_faults]: longest_ms = -1 is out of range"),
        ("execution = 'unreplicated'\n[random_faults]", "tolerates no fault"),
    ] {
        let error = parse_scenario(text).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn one_fault_of_each_kind_costs_no_deadline() {
    let keys = "duration_ms = 5000; loop_count = 2; random_faults = {longest_ms=120, gap_ms=180}";
    let run = Run::simulate(keys, NO_FAULT).expect_no_miss();
    assert!((1..=REJOIN_PERIODS_MAX).contains(&run.report.rejoin_periods_max), "{run}");
    assert!(run.report.self_repair_count > 0 && run.count_drops("unauthenticated") > 0, "{run}");
}
