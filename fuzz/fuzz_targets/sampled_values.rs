#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    quorumloop_iec61850::fuzzing::fuzz_sampled_values(input);
});
