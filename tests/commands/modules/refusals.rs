//! Files that are no usable module. `crates/sandbox` tests the limits on the code itself.

use crate::fixture::run_binary;
use std::fs;

/// Returns a module whose exchange is at address 0. `cases` follow the call that locates it.
fn encode_module(items: &str, cases: &str) -> Vec<u8> {
    let body = format!("(if (i32.eqz (local.get 0)) (then (return (i32.const 0)))) {cases}");
    wat::parse_str(format!(
        "(module (memory 2) {items} (func (export \"quorumloop_call_v1\") (param i32) (result i32) {body}))"
    ))
    .unwrap()
}

#[track_caller]
fn assert_refused(bytes: &[u8], expected: &str) {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("controller.wasm"), bytes).unwrap();
    let output = run_binary(directory.path(), "check-controller controller.wasm", 2);
    assert!(output.contains("controller library controller.wasm: ") && output.contains(expected), "{output}");
}

#[test]
fn a_malformed_or_oversized_file_is_refused() {
    assert_refused(b"", "not a valid WebAssembly module");
    assert_refused(b"\x7fELF\x02\x01\x01\0 is never loaded under this name", "not a valid WebAssembly module");
    assert_refused(&[&b"\0asm"[..], &vec![0; 5 << 20]].concat(), "over 4 MiB");
    assert_refused(
        &wat::parse_str(
            "(module (memory 1) (func (export \"quorumloop_call_v1\") (param i32) (result i32) (i32.const -1)))",
        )
        .unwrap(),
        "exceeds its memory",
    );
}

#[test]
fn a_module_that_fails_or_never_finishes_its_initialization_is_refused() {
    assert_refused(&encode_module("", "(loop (br 0)) (i32.const 0)"), "initialization does not finish");
    assert_refused(&encode_module("", "(call 0 (i32.const 1))"), "too deep a recursion");
    assert_refused(&encode_module("", "(i32.const 1)"), "its declaration is invalid");
    let grow_memory =
        "(loop (br_if 0 (i32.ne (memory.grow (i32.const 1)) (i32.const -1)))) (i32.load (i32.const 0x1000000))";
    assert_refused(&encode_module("", grow_memory), "an access outside its memory");
}

/// Each of 6,000 variables is live across each of 6,000 branches.
#[test]
fn a_module_that_exhausts_the_compiler_is_refused() {
    const COUNT: usize = 6000;
    let format_each = |format: &dyn Fn(usize) -> String| String::from_iter((1..COUNT).map(format));
    let function = format!(
        "(func (param i32) (local {}) {} (loop {} (br 0)))",
        "i32 ".repeat(COUNT),
        format_each(&|index| format!("(local.set {index} (i32.load offset={index} (i32.const 0)))")),
        format_each(&|index| format!(
            "(local.set {index} (i32.load (local.get {index}))) (br_if 0 (local.get {index}))"
        )),
    );
    assert_refused(&encode_module(&function, "(i32.const 0)"), "compiling it takes over");
}
