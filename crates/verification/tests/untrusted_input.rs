//! No input from a peer or a recording causes a panic, an overflow or an allocation.

use proptest::collection::vec;
use proptest::prelude::*;
use quorumloop_verification::fuzzing::{ReplicaFuzzer, exercise_file_decoders, exercise_wire_decoders};

/// Mostly small bytes, which pass the checks on types, sizes and the high bits of numbers.
fn generate_bytes(size_max: usize) -> impl Strategy<Value = Vec<u8>> {
    vec(prop_oneof![4 => Just(0), 3 => 1..13_u8, 1 => 16..29_u8, 1 => any::<u8>()], 0..size_max)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 20_000, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn decoders_accept_or_reject_any_bytes(bytes in generate_bytes(200)) {
        exercise_wire_decoders(&bytes);
        exercise_file_decoders(&bytes);
    }
}

#[test]
fn a_replica_never_allocates_or_panics_on_any_messages() {
    let mut execution_count = 0;
    for seed in 0..1000 {
        let (mut fuzzer, mut script) = (ReplicaFuzzer::default(), vec![0; 20_000]);
        fastrand::Rng::with_seed(seed).fill(&mut script);
        let allocations = allocation_counter::measure(|| execution_count += fuzzer.run_script(&script));
        assert_eq!(allocations.count_total, 0, "seed={seed}");
    }
    assert!(execution_count > 10_000, "the scripts must reach execution: execution_count={execution_count}");
}
