//! The first seeds of the full-stack campaign.

use clap::ValueEnum;
use quorumloop_verification::campaign::{Case, Family, run_cases, run_generated_cases};
use rayon::prelude::*;

const SEED_COUNT: u64 = 20;
/// A case of these families has 50 to 200 times the loops, or starts a thread for each poll before a stall.
const LARGE_SHARD_SEED_COUNT: u64 = 3;
/// Few cases of this family have a fault while a node lacks a change.
const CHANGE_SEED_COUNT: u64 = 70;

/// Their test is short, because mutations run it.
const LIVE_CHANGE_FAMILIES: [Family; 2] = [Family::Replacements, Family::Switches];

#[test]
fn replacements_and_switches_pass_their_first_seeds() {
    check_first_seeds(&LIVE_CHANGE_FAMILIES);
}

#[test]
fn every_other_family_passes_its_first_seeds() {
    let families = Family::value_variants().iter().copied().filter(|family| !LIVE_CHANGE_FAMILIES.contains(family));
    check_first_seeds(&Vec::from_iter(families));
}

fn check_first_seeds(families: &[Family]) {
    families.par_iter().for_each(|&family| {
        let seed_count = match family {
            Family::LargeShard | Family::LargestShard | Family::Stalls => LARGE_SHARD_SEED_COUNT,
            Family::Changes => CHANGE_SEED_COUNT,
            _ => SEED_COUNT,
        };
        // Seed 1 of the largest shards is a known issue.
        let get_seed = |index| index + u64::from(family == Family::LargestShard && index > 0);
        let summary = run_generated_cases(|index| Case::generate_from_seed(family, get_seed(index)), 0..seed_count, 3);
        assert!(
            summary.failures.is_empty(),
            "{family:?}:\n{}",
            Vec::from_iter(summary.failures.into_values()).concat()
        );
        assert_eq!(summary.case_count, seed_count);
        assert!(summary.rejoin_periods_max > 0, "no fault of {family:?} made a replica rejoin");
        match family {
            // Only an added or removed loop may miss a period, and none has to.
            Family::Changes => assert!(summary.started_change_count as u64 >= seed_count, "{summary:?}"),
            _ => assert_eq!(summary.missed_count == 0, family.is_within_fault_limit(), "{family:?}"),
        }
    });
}

#[track_caller]
fn check_large_shard(seed: u64, receive_offload: bool) {
    let generate_case = |_| Case::generate_with_delivery(Family::LargeShard, seed, receive_offload);
    let summary = run_generated_cases(generate_case, 0..1, 1);
    assert_eq!((summary.case_count, summary.failures.values().next()), (1, None), "seed={seed}");
}

/// In each, a liar that leaves no proof meets recovery ballots on 128 loops. See `journal/wasted-work.md`.
#[test]
fn loaded_large_shards_miss_nothing_at_the_longer_period_without_offload() {
    [1758, 1842, 3647, 4678].into_par_iter().for_each(|seed| check_large_shard(seed, false));
}

#[test]
#[should_panic(expected = "missed in an overload")]
fn known_issue_loaded_large_shards_miss_deadlines_at_2_ms() {
    [4678, 1758, 1842, 3647, 403].into_iter().for_each(|seed| check_large_shard(seed, true));
}

/// It misses deadlines if all loops certify their checkpoints in one period.
#[test]
fn a_shard_of_128_loops_with_ballots_masks_a_restart() {
    check_large_shard(1, true);
}

#[test]
#[should_panic(expected = "missed in an overload")]
fn known_issue_recovery_ballots_beside_a_fault_overload_a_shard_of_128_loops() {
    check_large_shard(2145, true);
}

#[test]
#[should_panic(expected = "missed in an overload")]
fn known_issue_recovery_ballots_beside_several_liars_overload_a_shard_of_129_loops() {
    assert_eq!(run_cases(Family::LargestShard, 1..2, 1).failures.get(&1), None);
}

/// One of the case's 4 liars sends as many variants as a replica can without flooding, and all 64 loops run ballots.
#[test]
#[should_panic(expected = "missed in an overload")]
fn known_issue_a_liar_just_below_a_flood_delays_the_loops_of_another_liar() {
    let generate_case = |simulator_seed| {
        let case = Case::generate_from_seed(Family::SelectiveLiar, 2250);
        let (old_keys, new_keys) =
            ("seed = 2250\nduration_ms = 714", format!("seed = {simulator_seed}\nduration_ms = 90"));
        assert!(case.text.contains(old_keys) && case.text.contains("variant_count = 21,"), "{}", case.text);
        let lines = case.text.lines().filter(|line| !["'pause'", "at_ms = 347"].iter().any(|late| line.contains(late)));
        Case { text: Vec::from_iter(lines).join("\n").replace(old_keys, &new_keys), ..case }
    };
    let summary = run_generated_cases(generate_case, 0..3, 2);
    assert_eq!((summary.case_count, summary.failures.values().next()), (3, None));
}

/// The flooding replica's true vote follows false ones that the actuator has ignored, and is part of the quorum.
#[test]
fn the_checker_keeps_a_timely_vote_that_follows_a_flood() {
    let summary =
        run_generated_cases(|seed| Case::generate_with_delivery(Family::ExcessInput, seed, true), 799..800, 1);
    assert_eq!((summary.case_count, summary.failures.get(&799)), (1, None));
}

/// The actuator node's timeline is 1.3 ms ahead, so the loop is removed after a true tick and before that node's deadline.
#[test]
fn a_removed_loop_has_no_deadline_after_its_removal() {
    assert_eq!(run_cases(Family::AllChanges, 2163..2164, 1).failures.get(&2163), None);
}

#[test]
#[should_panic(expected = "missed in an overload")]
fn known_issue_recovery_ballots_in_several_shards_overload_one_worker() {
    assert_eq!(run_cases(Family::MovingFault, 151..152, 1).failures.get(&151), None);
}

#[test]
#[should_panic(expected = "missed in an overload")]
fn known_issue_several_liars_overload_a_shard_of_64_loops_without_receive_offload() {
    assert_eq!(run_cases(Family::SelectiveLiar, 110_014..110_015, 1).failures.get(&110_014), None);
}

#[test]
fn an_actuator_node_that_is_killed_in_a_stall_is_down_from_the_start_of_the_stall() {
    assert_eq!(run_cases(Family::AllChanges, 3120..3121, 1).failures.get(&3120), None);
}
