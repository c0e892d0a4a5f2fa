//! Every decoder of the wire format.
#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| quorumloop_verification::fuzzing::exercise_wire_decoders(bytes));
