//! Runs with `early_votes`, clean and with planted violations.

use crate::fixture::{Origin, Trace, flip_bit, format_scenario};
use quorumloop_analysis::report::Check::*;
use quorumloop_engine::Record;
use std::collections::BTreeSet;
use std::sync::LazyLock;

const PERIOD: i64 = 20;
/// Makes the hop of the `COMMIT`s longer than the way of an early vote, so that applications precede decisions.
pub const SLOW_LINKS: &str = "at_ms = 0, kind = 'link', delay_us = 120, \
    from = ['replica0', 'replica1', 'replica2', 'replica3'], to = ['replica0', 'replica1', 'replica2', 'replica3']";

fn simulate_early(duration_ms: u32, loop_count: u32, faults: &[&str]) -> Trace {
    Trace::simulate_text(&(format_scenario(duration_ms, loop_count, faults) + "early_votes = true"))
}

static HEALTHY: LazyLock<Trace> = LazyLock::new(|| simulate_early(60, 1, &[SLOW_LINKS]));

fn is_late_decision(origin: Origin, record: &Record) -> bool {
    origin.period >= PERIOD && matches!(record, Record::Decision(_))
}

#[test]
fn early_votes_save_the_hop_of_the_commits() {
    let (report, baseline) = (HEALTHY.expect_clean(), Trace::simulate(60, &[SLOW_LINKS]).expect_clean());
    assert_eq!((report.early_applied_count, baseline.early_applied_count), (report.loop_period_count, 0));
    assert!(report.latency_us.p50 + 80 < baseline.latency_us.p50, "{report}\n{baseline}");
    assert_eq!(report.latency_histogram_us.values().sum::<u64>(), report.loop_period_count);
}

#[test]
fn no_single_fault_gives_a_violation_or_a_miss() {
    let kinds = ["'crash'", "'pause'", "'corrupt_state'", "'equivocate'", "'withhold'", "'false_output'", "'replay'"];
    for kind in kinds.into_iter().chain(["'flood', rate_per_s = 10000"]) {
        let fault = format!("at_ms = 20.3, duration_ms = 80, node = 'replica2', kind = {kind}");
        let report = simulate_early(200, 3, &[SLOW_LINKS, &fault]).expect_clean();
        assert_eq!(report.missed_count, 0, "{fault}\n{report}");
        assert!(report.early_applied_count > report.applied_count * 9 / 10, "{fault}: {}", report.early_applied_count);
    }
}

#[test]
fn promise_1_rejects_two_early_votes() {
    let trace = HEALTHY.edit_records(|origin, record| match record {
        Record::Applied { voters, .. } if origin.period == PERIOD => *voters = voters.iter().take(2).collect(),
        _ => {}
    });
    assert_eq!(trace.expect_violations(&[VoteQuorum]).violation_count, 1);
}

#[test]
fn promise_1_rejects_early_votes_of_different_slots() {
    let mut is_planted = false;
    let trace = HEALTHY.edit_records(|origin, record| match record {
        // The slot of the first statement.
        Record::Votes { payload, .. } if origin.period == PERIOD && !is_planted => {
            (*payload, is_planted) = (flip_bit(payload, 31), true);
        }
        _ => {}
    });
    trace.expect_violations(&[VoteSignature, VoteQuorum]);
}

#[test]
fn promise_1_compares_an_application_with_a_later_decision() {
    let mut is_decided = false;
    let trace = HEALTHY.edit_records(|origin, record| match record {
        Record::Decision(_) => is_decided |= origin.period == PERIOD,
        Record::Applied { setpoints, .. } if origin.period == PERIOD => {
            assert!(!is_decided, "the application must precede every decision");
            *setpoints = flip_bit(setpoints, 0);
        }
        _ => {}
    });
    trace.expect_violations(&[VoteQuorum, DecidedOutput, StaleFeedback]);
}

#[test]
fn promise_1_rejects_an_application_whose_slot_decides_another_period() {
    let trace = HEALTHY.edit_records(|origin, record| match record {
        Record::Decision(decision) if origin.period == PERIOD => decision.period += 1000,
        _ => {}
    });
    assert!(
        trace
            .create_report()
            .violations
            .iter()
            .any(|violation| (violation.check, violation.period) == (DecidedOutput, PERIOD))
    );
}

#[test]
fn an_application_whose_slot_is_never_decided_is_unverified() {
    let report = HEALTHY.remove_records(is_late_decision).create_report();
    assert_eq!((report.violation_count, report.unverified_count as i64), (0, report.period_count - PERIOD), "{report}");
}

#[test]
fn false_and_withheld_early_votes_are_never_counted() {
    let get_voters = |trace: &Trace| {
        let mut all_voters = BTreeSet::new();
        trace.edit_records(|origin, record| match record {
            Record::Applied { voters, .. } if origin.period > 0 => all_voters.extend(voters.iter()),
            _ => {}
        });
        Vec::from_iter(all_voters)
    };
    assert_eq!(get_voters(&HEALTHY), [0, 1, 2, 3]);
    for kind in ["false_output", "withhold"] {
        let fault = format!("at_ms = 0, node = 'replica2', kind = '{kind}'");
        assert_eq!(get_voters(&simulate_early(60, 1, &[SLOW_LINKS, &fault])), [0, 1, 3], "{kind}");
    }
}

/// Steps that finish one by one ask for more early roots than a replica may sign.
#[test]
fn a_correct_replica_stays_within_the_actuators_budgets() {
    let settings = "early_votes = true\nshard_count = 1\nload = [{ extra_step_us = 35 }]";
    let report = Trace::simulate_text(&(format_scenario(100, 16, &[SLOW_LINKS]) + settings)).expect_clean();
    assert!((1..report.applied_count).contains(&report.early_applied_count), "{}", report.early_applied_count);
    assert_eq!((report.missed_count, report.dropped.get("over_budget")), (0, None));
}
