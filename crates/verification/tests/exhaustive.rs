//! The small bound of the exhaustive search.

use quorumloop_verification::exhaustive::{Bound, explore_slot};

#[test]
fn one_recovery_ballot_is_safe() {
    let coverage = explore_slot(Bound { ballot_count: 1, input_count: 2 }, 2).unwrap();
    assert!(
        coverage.deciding_count > 0
            && coverage.applying_count > 0
            && coverage.conflicting_count > 0
            && coverage.superseding_count > 0,
        "{coverage:?}"
    );
}
