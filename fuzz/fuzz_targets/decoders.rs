//! Every decoder of the wire format and of recorded blocks.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| quorumloop_verification::fuzzing::exercise_decoders(bytes));
