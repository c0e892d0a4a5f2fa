//! The small bound of the exhaustive search.

use quorumloop_verification::exhaustive::{Bound, explore_slot};

#[test]
fn one_recovery_ballot_is_safe() {
    let thread_count = std::thread::available_parallelism().map_or(2, usize::from);
    let coverage = explore_slot(Bound { ballot_count: 1, input_count: 2 }, thread_count).unwrap();
    assert!(
        coverage.deciding_count > 0
            && coverage.applying_count > 0
            && coverage.conflicting_count > 0
            && coverage.superseding_count > 0,
        "{coverage:?}"
    );
}
