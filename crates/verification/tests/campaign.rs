//! The first seeds of the full-stack campaign.

use clap::ValueEnum;
use quorumloop_verification::campaign::{Family, run_cases};

const SEED_COUNT: u64 = 20;

#[test]
fn every_family_passes_its_first_seeds() {
    for &family in Family::value_variants() {
        let summary = run_cases(family, 0..SEED_COUNT, 2);
        assert!(
            summary.failures.is_empty(),
            "{family:?}:\n{}",
            Vec::from_iter(summary.failures.into_values()).concat()
        );
        assert_eq!(summary.case_count, SEED_COUNT);
        assert!(summary.rejoin_periods_max > 0, "no fault of {family:?} made a replica rejoin");
        assert_eq!(summary.missed_count == 0, family.is_within_fault_limit(), "{family:?}");
    }
}
