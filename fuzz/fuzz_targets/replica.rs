//! Arbitrary messages, clock readings and jobs at one replica.
#![no_main]

use quorumloop_verification::fuzzing::ReplicaFuzzer;

libfuzzer_sys::fuzz_target!(|script: &[u8]| {
    let mut fuzzer = ReplicaFuzzer::default();
    let allocations = allocation_counter::measure(|| _ = fuzzer.run_script(script));
    assert_eq!(allocations.count_total, 0);
});
