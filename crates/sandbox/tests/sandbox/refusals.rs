//! Modules that the rewriter refuses.

use quorumloop_sandbox::{ENTRY_NAME, MODULE_SIZE_MAX, rewrite_module};

fn encode_module(items: &str) -> Vec<u8> {
    wat::parse_str(format!("(module {items} (func (export \"{ENTRY_NAME}\") (param i32) (result i32) (local.get 0)))"))
        .unwrap()
}

#[track_caller]
fn assert_refused(bytes: &[u8], expected: &str) {
    let reason = rewrite_module(bytes).err();
    assert!(reason.as_ref().is_some_and(|reason| reason.contains(expected)), "{reason:?}, expected {expected:?}");
}

#[test]
fn each_refusal_names_its_cause() {
    let globals = "(global (mut i32) (i32.const 0))".repeat(64);
    let operands = format!("(func {} unreachable)", "i32.const 0 ".repeat(20_000));
    let long_function = format!("(func {})", "nop ".repeat(600_000));
    for (items, expected) in [
        ("(import \"wasi\" \"clock_time_get\" (func)) (memory 1)", "imports \"clock_time_get\" from \"wasi\""),
        ("", "no memory"),
        ("(memory 257)", "the memory size in pages of 64 KiB is 257"),
        ("(memory 1) (memory 1)", "multiple memories"),
        ("(memory 1 1 shared)", "threads"),
        ("(memory i64 1)", "memory64"),
        ("(memory 1) (table 70000 funcref)", "function table is 70000"),
        ("(memory 1) (data (i32.const 65535) \"ab\")", "the end of a data segment is 65537"),
        ("(memory 1) (data (i32.const -1) \"ab\")", "the end of a data segment is 4294967297"),
        ("(memory 1) (func $start) (start $start)", "start function"),
        ("(memory 1) (data \"a\") (func (data.drop 0))", "DataDrop"),
        ("(memory 1) (table 1 funcref) (func (table.copy (i32.const 0) (i32.const 0) (i32.const 0)))", "TableCopy"),
        ("(memory 1) (table 1 funcref) (func (table.set (i32.const 0) (ref.null func)))", "reference types"),
        ("(memory 1) (func (param v128) (drop (f32x4.relaxed_min (local.get 0) (local.get 0))))", "relaxed SIMD"),
        ("(memory 1) (func $self (return_call $self))", "tail calls"),
        // The rewriter adds the items with these indexes.
        ("(memory 1) (func (global.set 0 (i64.const 1)))", "unknown global"),
        ("(memory 1) (func (local.set 8 (i64.const 1)))", "unknown local 8"),
        ("(memory 1) (func (i32.store8 1 (i32.const 0) (i32.const 0)))", "not a valid"),
        (&format!("(memory 1) {globals}"), "mutable globals is 64"),
        (&format!("(memory 1) {operands}"), "operand stack is 16385"),
        (&format!("(memory 1) {long_function}"), "the size in bytes of function 0"),
    ] {
        assert_refused(&encode_module(items), expected);
    }
    assert_refused(
        &wat::parse_str(format!("(module (memory 1) (func (export \"{ENTRY_NAME}\")))")).unwrap(),
        "does not export",
    );
    assert_refused(&vec![0; MODULE_SIZE_MAX + 1], "over 4 MiB");
    assert_refused(b"\0asm\x0d\0\x01\0", "not a valid");
}

#[test]
fn no_truncation_and_no_changed_byte_of_a_module_panics() {
    let bytes = encode_module(
        "(memory 1) (table 1 funcref) (elem (i32.const 0) 0) (global (mut i32) (i32.const 0)) (data (i32.const 0) \"a\")",
    );
    assert!(rewrite_module(&bytes).is_ok());
    assert_refused(&bytes[..bytes.len() - 1], "not a valid");
    for index in 0..bytes.len() {
        _ = rewrite_module(&bytes[..index]);
        for value in 0..=u8::MAX {
            _ = rewrite_module(&[&bytes[..index], &[value], &bytes[index + 1..]].concat());
        }
    }
}
