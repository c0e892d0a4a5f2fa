//! The differential test of the rewriter. `SEED_COUNT` in the environment sets its length.

use crate::comparison::{Coverage, compare_generated_module};
use crate::fixture::list_compilers;

#[test]
fn a_rewritten_module_gives_the_results_of_the_original_and_returns_to_its_snapshot() {
    let seed_count = std::env::var("SEED_COUNT").map_or(150, |text| text.parse().unwrap());
    let mut coverage = Coverage::default();
    for seed in 0..seed_count {
        println!("seed={seed}");
        let mut generator = fastrand::Rng::with_seed(seed as u64);
        // A function ends at the first byte that is 0.
        compare_generated_module(&Vec::from_iter((0..20_000).map(|_| generator.u8(1..))), &mut coverage);
    }
    let Coverage { return_count, trap_count, write_count } = coverage;
    println!("{coverage:?}");
    let run_count = seed_count * list_compilers().count();
    assert!(return_count > run_count && trap_count > run_count / 2 && write_count > run_count / 10, "{coverage:?}");
}
