//! The rewriter of WebAssembly modules: on any bytes, and against the original of a module that is generated from them.
#![no_main]

#[path = "../../crates/sandbox/tests/sandbox/comparison.rs"]
mod comparison;
#[path = "../../crates/sandbox/tests/sandbox/fixture.rs"]
mod fixture;

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    fixture::list_compilers().for_each(|compiler| _ = fixture::load_module(bytes, compiler));
    comparison::compare_generated_module(bytes, &mut Default::default());
});
