//! The importers of CSV files and COMTRADE records.
#![no_main]

use quorumloop_trace::{TraceFile, TraceOptions};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for suffix in [".csv", ".cff"] {
        let file = tempfile::NamedTempFile::with_suffix(suffix).unwrap();
        std::fs::write(&file, bytes).unwrap();
        _ = TraceFile::read_file(file.path(), &TraceOptions::default());
    }
});
