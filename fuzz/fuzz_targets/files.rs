//! Every decoder of recordings and checkpoint files.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| quorumloop_verification::fuzzing::exercise_file_decoders(bytes));
