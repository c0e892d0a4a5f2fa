//! The quick set of the swarm. `quorumloop-verification trace SCENARIO SEED` replays a failure.

use quorumloop_verification::swarm::{Ending, Expectation, Scenario, get_scenarios, run_schedule, run_schedules};
use rayon::prelude::*;
use std::collections::BTreeMap;

const QUICK_SCHEDULE_COUNT: u64 = 16;

fn get_scenario(name: &str) -> Scenario {
    get_scenarios().into_iter().find(|scenario| scenario.name == name).expect("the scenario exists")
}

#[test]
fn every_scenario_passes_its_first_seeds() {
    get_scenarios().par_iter().filter(|scenario| scenario.expectation != Expectation::Unsafe).for_each(|scenario| {
        let summary = run_schedules(scenario, 0..scenario.scale_schedule_count(QUICK_SCHEDULE_COUNT), 2, 1);
        assert_eq!(summary.violations, BTreeMap::new(), "scenario={}", scenario.name);
    });
}

/// Each of these schedules fails if one particular rule is broken, as `scripts/check-mutations` shows.
#[test]
fn pinned_schedules_pass() {
    include_str!("../pinned-seeds.txt").par_lines().filter(|line| !line.starts_with('#')).for_each(|line| {
        let [mutation, scenario, seed] = line.split_whitespace().collect::<Vec<_>>()[..] else {
            panic!("line {line:?} of pinned-seeds.txt must have 3 columns");
        };
        if let Err(violation) = run_schedule(&get_scenario(scenario), seed.parse().unwrap(), false) {
            panic!("scenario={scenario}, seed={seed}, pinned for {mutation}: {violation}");
        }
    });
}

/// In the first two, a replica lags by more than rule N carries. In the third, the actuator's timeline moves back. In the fourth, a
/// stalled loop with a large state must repeat a lost request.
#[test]
fn schedules_that_once_failed_pass() {
    for (scenario, seed) in
        [("restart-byzantine-consistent", 20726), ("repair-async", 10172), ("timeline", 10304), ("links", 7300048)]
    {
        let summary = run_schedules(&get_scenario(scenario), seed..seed + 1, 1, 1);
        assert_eq!(summary.violations, BTreeMap::new(), "scenario={scenario}");
    }
}

#[test]
fn the_adversary_breaks_the_unsafe_combination() {
    let summary = run_schedules(&get_scenario("unsafe-combination"), 0..500, 1, 1);
    let (_, violation) = summary.violations.first_key_value().expect("some schedule violates safety");
    assert!(violation.property == "no forged state", "{violation}");
}

#[test]
fn a_seed_determines_its_schedule() {
    let scenario = get_scenario("restart-byzantine-long");
    assert_eq!(run_schedule(&scenario, 1, false), run_schedule(&scenario, 1, false));
    assert_ne!(run_schedule(&scenario, 1, false), run_schedule(&scenario, 2, false));
}

/// Beside a liar, the restarted replica can verify a commit that the third correct one cannot.
#[test]
fn a_replica_without_a_commit_joins_two_peers_that_carry_one() {
    let outcome = run_schedule(&get_scenario("clock-byzantine"), 700948, false).unwrap();
    assert!(outcome.ending == Ending::Completed && outcome.maxima.0["missed_periods"] <= 220, "{outcome:?}");
}

#[test]
#[should_panic(expected = "stalled until the liar was restarted")]
fn stated_limit_a_restart_beside_a_liar_can_stall_a_loop() {
    let scenario = get_scenario("leader-restart-byzantine");
    for seed in 0..1500 {
        let ending = run_schedule(&scenario, seed, false).unwrap().ending;
        assert_eq!(ending, Ending::Completed, "seed={seed} stalled until the liar was restarted");
    }
}

/// One replica is cut off, one has restarted, and one has missed the slot that only the fourth has executed.
#[test]
#[should_panic(expected = "no decided slot lost")]
fn stated_limit_a_restart_beside_a_partition_loses_an_uncertified_slot() {
    run_schedule(&get_scenario("moving-partition"), 1855, false).unwrap();
}

/// Three replicas restart while all clocks are wrong, and the fourth crashes. Their timelines move only 130 periods later.
#[test]
#[should_panic(expected = "bounded misses")]
fn known_issue_restarts_under_a_wrong_clock_beside_a_crash_exceed_the_miss_limit() {
    run_schedule(&get_scenario("timeline-async"), 4958, false).unwrap();
}

/// A replica lacks one decision of a loop, while other loops occupy its window of large requests.
#[test]
fn a_loop_that_is_one_slot_behind_does_not_wait_for_the_certificate_window() {
    run_schedule(&get_scenario("wide-async"), 4, false).unwrap();
}

/// A replica cannot tell a peer behind a failed link from one that is down.
#[test]
fn no_replica_gives_up_its_votes_for_a_lasting_link_failure() {
    for (scenario, seed) in [("restart-many-links", 248), ("restart-many-links", 463), ("restart-byzantine-long", 245)]
    {
        run_schedule(&get_scenario(scenario), seed, false).unwrap();
    }
}

/// Two replicas boot with one wrong clock while the fourth is down, and each finds the other a little behind.
#[test]
fn two_replicas_that_adjust_to_each_other_follow_the_established_one() {
    run_schedule(&get_scenario("timeline-async"), 701743, false).unwrap();
}

/// Replicas that boot under long delays end up with two shifts that are almost Δ apart.
#[test]
fn all_nodes_follow_a_replica_to_the_shift_of_a_quorum() {
    run_schedule(&get_scenario("timeline-restart-all"), 701081, false).unwrap();
}

/// A replica restarts in a stalled slot in which it has observed, with its wall clock 4 periods behind.
#[test]
fn a_restart_with_the_clock_behind_keeps_agreement() {
    run_schedule(&get_scenario("clock-async"), 5370, false).unwrap();
}

/// A few of these seeds break the rules of an overload unless those end: by observations of an expired period, or beside a source whose frames
/// arrive between the usual cutoff and the later one.
#[test]
fn a_liar_sustains_no_overload() {
    let scenarios = get_scenarios().into_iter().filter(|scenario| scenario.has_lockstep_loops);
    Vec::from_iter(scenarios).par_iter().for_each(|scenario| {
        let summary = run_schedules(scenario, 0..180, 3, 1);
        assert_eq!(summary.violations, BTreeMap::new(), "scenario={}", scenario.name);
    });
}

/// One of 200 schedules from seed 5000 on. Its misses have not been traced.
#[test]
#[should_panic(expected = "bounded misses")]
fn known_issue_a_liar_exceeds_the_miss_limit_of_a_single_loop_on_a_busy_worker() {
    run_schedule(&get_scenario("wide-busy-lockstep-async"), 5144, false).unwrap();
}
