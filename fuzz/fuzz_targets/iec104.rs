#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    quorumloop_iec104::fuzzing::fuzz_station(input);
});
