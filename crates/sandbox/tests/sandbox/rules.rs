//! The fuel count, the call depth, NaN, the growth of the memory and its restoration.

use std::sync::Arc;

use quorumloop_sandbox::*;
use sha2::{Digest, Sha256};

use crate::fixture::{AMPLE_FUEL, finish_call, list_compilers, load_module};

/// `body` is that of the entry function, whose parameter is `$argument`. The module has one page of memory.
fn encode_module(items: &str, body: &str) -> Vec<u8> {
    let entry = format!("(func (export \"{ENTRY_NAME}\") (param $argument i32) (result i32) {body})");
    wat::parse_str(format!("(module (memory 1) {items} {entry})")).unwrap()
}

fn load_text(compiler: Compiler, items: &str, body: &str) -> (Code, Arc<Snapshot>) {
    load_module(&encode_module(items, body), compiler).unwrap()
}

fn create_instance(compiler: Compiler, items: &str, body: &str) -> Instance {
    let (code, snapshot) = load_text(compiler, items, body);
    Instance::new(&code, snapshot, 2 * WASM_PAGE_SIZE).unwrap()
}

/// 3 instructions outside the loop, and 9 in it.
const COUNTDOWN: &str = "(loop (i32.store (local.get $argument) (i32.const 1))
    (br_if 0 (local.tee $argument (i32.sub (local.get $argument) (i32.const 1))))) (i32.const 5)";

#[test]
fn fuel_counts_the_original_instructions_and_the_bytes_of_a_bulk_operation() {
    for compiler in list_compilers() {
        assert_eq!(
            create_instance(compiler, "", COUNTDOWN).call_entry(100, AMPLE_FUEL),
            Ok(Return { value: 5, fuel: 3 + 9 * 100 })
        );
        let mut instance = create_instance(
            compiler,
            "(func $leave (br 0)) (func $return (return))",
            "(call $leave) (call $return) (memory.fill (i32.const 0) (i32.const 0) (local.get $argument)) (i32.const 0)",
        );
        assert_eq!(instance.call_entry(8000, AMPLE_FUEL).unwrap().fuel, 2 + 2 + 8 + 1000);
    }
}

#[test]
fn endless_loops_and_exponential_calls_run_out_of_fuel() {
    for compiler in list_compilers() {
        let tree = "(func $branch (param i32) (if (local.get 0) (then
        (call $branch (i32.sub (local.get 0) (i32.const 1))) (call $branch (i32.sub (local.get 0) (i32.const 1))))))";
        for body in ["(loop (br 0))", "(call $branch (i32.const 60))", "(loop (br_table 0 0 (i32.const 1)))"] {
            let body = format!("{body} (i32.const 0)");
            assert_eq!(
                create_instance(compiler, tree, &body).call_entry(0, 1_000_000),
                Err(CallError::OutOfFuel),
                "{body}"
            );
        }
    }
}

#[test]
fn a_paused_call_continues_on_another_thread_and_an_abandoned_one_leaves_no_trace() {
    for compiler in list_compilers() {
        let (code, snapshot) = load_text(compiler, "", COUNTDOWN);
        let pause_call =
            |instance: ResumableInstance| instance.start_call(60_000, AMPLE_FUEL).continue_call(|| true).err().unwrap();
        let mut resumable = pause_call(ResumableInstance::new(&code, snapshot.clone(), 0).unwrap()).abandon_call();
        assert!(resumable.instance.get_memory() != snapshot.get_memory());
        resumable.instance.restore_snapshot();
        assert!(resumable.instance.get_memory() == snapshot.get_memory());

        let call = pause_call(resumable);
        let (result, resumable, pause_count) = std::thread::spawn(|| finish_call(call)).join().unwrap();
        assert_eq!((result, pause_count), (Ok(Return { value: 5, fuel: 540_003 }), 7));
        let (result, resumable, _) = finish_call(resumable.start_call(60_000, 540_003));
        assert_eq!([result.is_ok(), finish_call(resumable.start_call(60_000, 540_002)).0.is_ok()], [true, false]);
    }
}

/// Returns the depth at which a function traps that has `local_count` vectors in locals and `operand_count` on its stack.
fn measure_call_depth(compiler: Compiler, local_count: usize, operand_count: usize) -> u32 {
    let load_vector = |index| format!("(v128.load offset={} (i32.const 0))", 16 * index + 16);
    let sets = String::from_iter((0..local_count).map(|index| format!("(local.set {index} {})", load_vector(index))));
    let gets = String::from_iter((0..local_count).map(|index| format!("(local.get {index}) i64x2.add ")));
    let function = format!(
        "(func $recurse (result v128) (local {}) {sets} {} (i32.store (i32.const 0) (i32.add (i32.load (i32.const 0)) (i32.const 1)))
            (call $recurse) {} {gets})",
        "v128 ".repeat(local_count),
        String::from_iter((local_count..local_count + operand_count).map(load_vector)),
        "i64x2.add ".repeat(operand_count),
    );
    let (code, snapshot) = load_text(compiler, &function, "(drop (call $recurse)) (i32.const 0)");
    let mut instance = Instance::new(&code, snapshot.clone(), 0).unwrap();
    let (result, resumable, _) =
        finish_call(ResumableInstance::new(&code, snapshot, 0).unwrap().start_call(0, AMPLE_FUEL));
    assert_eq!([instance.call_entry(0, AMPLE_FUEL), result], [Err(CallError::Trap("too deep a recursion")); 2]);
    assert!(instance.get_memory() == resumable.instance.get_memory());
    u32::from_le_bytes(*instance.get_memory().first_chunk().unwrap())
}

#[test]
fn the_call_depth_counts_locals_and_operands_and_ends_before_the_stack_of_the_host() {
    for compiler in list_compilers() {
        // The entry function weighs 10, and the other 8 and 3 operands more than its vectors.
        assert_eq!(
            [
                measure_call_depth(compiler, 0, 0),
                measure_call_depth(compiler, 300, 0),
                measure_call_depth(compiler, 0, 300)
            ],
            [1488, 52, 52]
        );
    }
}

#[test]
fn calls_in_sequence_do_not_add_to_the_depth() {
    for compiler in list_compilers() {
        let body = "(loop (call $outer) (br_if 0 (local.tee $argument (i32.sub (local.get $argument) (i32.const 1))))) (i32.const 1)";
        let mut instance = create_instance(compiler, "(func $inner) (func $outer (call $inner))", body);
        assert_eq!(instance.call_entry(100_000, AMPLE_FUEL).unwrap().value, 1);
    }
}

#[test]
fn no_instruction_shows_the_bits_of_a_computed_nan() {
    for compiler in list_compilers() {
        const SINGLE: u32 = 0x7fc0_0000;
        const DOUBLE: u32 = 0x7ff8_0000;
        // Every operand is a negative NaN with a payload, which x86 propagates. Each case gives the high 32 bits of a result.
        let mut items = format!("(data (i32.const 0) \"{}\")", "\\ff".repeat(16));
        let mut cases = Vec::new();
        for (scalar, integer, vector, lanes, high_offset, expected) in
            [("f32", "i32", "f32x4", "i32x4", 0, SINGLE), ("f64", "i64", "f64x2", "i64x2", 4, DOUBLE)]
        {
            let (operand, operands) = (format!("({scalar}.load (i32.const 0))"), "(v128.load (i32.const 0))");
            let nan = format!("({scalar}.add {operand} {operand})");
            items += &format!(
                "(global ${scalar} (mut {scalar}) ({scalar}.const 0)) (func ${scalar} (param {scalar}) (result {scalar}) (local.get 0))"
            );
            let mut add_case = |store: &str, value: String, expected| {
                cases.push((
                    format!("({store}.store (i32.const 32) {value}) (i32.load (i32.const {}))", 32 + high_offset),
                    expected,
                ));
            };
            add_case(scalar, nan.clone(), expected);
            add_case(integer, format!("({integer}.reinterpret_{scalar} {nan})"), expected);
            add_case(scalar, format!("({scalar}.copysign ({scalar}.const 2) {nan})"), 0x4000_0000);
            add_case("v128", format!("({vector}.splat {nan})"), expected);
            add_case("v128", format!("({vector}.replace_lane 0 {operands} {nan})"), expected);
            // The result reaches the store through locals, a later iteration, a branch, a call or a global.
            let (local, copy) = (format!("${scalar}"), format!("${scalar}_copy"));
            for value in [
                format!("(local.set {local} {nan}) (local.set {copy} (local.get {local})) (local.get {copy})"),
                format!("(drop ({scalar}.sqrt (local.tee {local} {nan}))) (local.get {local})"),
                format!(
                    "(loop (result {scalar}) (local.get {local}) (local.set {local} {nan})
                    (br_if 0 (local.tee $argument (i32.eqz (local.get $argument)))))"
                ),
                format!("(block (result {scalar}) {nan} (br_if 0 (i32.const 1)) {scalar}.sqrt)"),
                format!("(if (result {scalar}) (i32.const 1) (then {nan}) (else {operand}))"),
                format!("{nan} (if (i32.const 0) (then unreachable {scalar}.sqrt drop))"),
                format!("(select {nan} {operand} (i32.const 1))"),
                format!("({scalar}.neg ({scalar}.neg {nan}))"),
                format!("(call ${scalar} {nan})"),
                format!("(global.set ${scalar} {nan}) (global.get ${scalar})"),
            ] {
                add_case(scalar, value, expected);
            }
            for name in ["add", "sub", "mul", "div", "min", "max"] {
                add_case(
                    "v128",
                    format!("({vector}.{name} ({vector}.mul {operands} {operands}) {operands})"),
                    expected,
                );
            }
            let conversion = if scalar == "f32" { "demote_f64x2_zero" } else { "promote_low_f32x4" };
            for name in ["sqrt", "ceil", "floor", "trunc", "nearest", conversion] {
                add_case("v128", format!("({vector}.{name} {operands})"), expected);
            }
            // The result is not an operand of the arithmetic that follows it.
            let (product, zero) = (format!("({vector}.mul {operands} {operands})"), "(local.get $vector)");
            add_case("v128", format!("({lanes}.add {product} ({vector}.add {zero} {zero}))"), expected);
            add_case("v128", format!("({lanes}.add {product} {zero})"), expected);
            add_case("v128", format!("(local.tee $vector {product}) {zero} {vector}.add drop {zero}"), expected);
        }
        for (body, expected) in cases {
            let locals =
                "(local $vector v128) (local $f32 f32) (local $f32_copy f32) (local $f64 f64) (local $f64_copy f64)";
            let result = create_instance(compiler, &items, &format!("{locals} {body}")).call_entry(0, AMPLE_FUEL);
            assert_eq!(result.unwrap().value, expected, "{body}");
        }
    }
}

/// A compiler moves a union of an integer and a float in either type, and a small negative integer has the bits of a NaN.
#[test]
fn an_integer_keeps_its_bits_in_floating_point_moves() {
    for compiler in list_compilers() {
        let single = "(select (f32.reinterpret_i32 (local.get $argument)) (f32.sqrt (f32.const -1)) (i32.const 1))";
        let double = "(f64.reinterpret_i64 (i64.extend_i32_s (local.get $argument)))";
        for body in [
            format!("(f32.store (i32.const 0) {single}) (i32.load (i32.const 0))"),
            format!("(f64.store (i32.const 0) {double}) (i32.load (i32.const 0))"),
            format!("(i32.reinterpret_f32 {single})"),
            format!("(i32x4.extract_lane 0 (f32x4.splat {single}))"),
        ] {
            assert_eq!(
                create_instance(compiler, "", &body).call_entry(-3_i32 as u32, AMPLE_FUEL).unwrap().value as i32,
                -3,
                "{body}"
            );
        }
    }
}

#[test]
fn the_memory_grows_within_its_heap_until_the_restoration() {
    for compiler in list_compilers() {
        let mut instance = create_instance(
            compiler,
            "",
            "(i32.add (i32.mul (memory.grow (local.get $argument)) (i32.const 10)) (memory.size))",
        );
        let mut grow_memory = |page_count| instance.call_entry(page_count, AMPLE_FUEL).unwrap().value as i32;
        assert_eq!([3, u32::MAX, 1, 1, 1, 0].map(&mut grow_memory), [-9, -9, 12, 23, -7, 33]);
        assert_eq!(instance.take_snapshot().get_memory().len(), 3 * WASM_PAGE_SIZE);
        instance.restore_snapshot();
        assert_eq!(instance.call_entry(2, AMPLE_FUEL).unwrap().value, 13);
    }
}

#[test]
fn every_kind_of_write_at_every_alignment_is_undone() {
    for compiler in list_compilers() {
        let address = "(local.get $argument)";
        let fill_memory = |length: &str| format!("(memory.fill {address} (i32.const 9) {length})");
        let store_at = |offset: u32| format!("(v128.store offset={offset} {address} (v128.const i64x2 -1 -1))");
        let (store, advance) = (store_at(0), format!("(local.set $argument (i32.add {address} (i32.const 4096)))"));
        let writes = [
            // A store shares the mark of an earlier one only if that is near, is on every path, and has the same address.
            [300, 172, 428].map(store_at).concat(),
            [300, 171, 429].map(store_at).concat(),
            [0, 128, 256, 384].map(store_at).concat(),
            format!("(block (br_if 0 (i32.const 1)) {store}) {store}"),
            format!("(if (global.get $count) (then {store}) (else {store}))"),
            format!("{store} {advance} {store}"),
            format!("{store} (if (i32.const 1) (then {advance})) {store}"),
            format!("{address} {advance} {store} (i32.store (i32.const -1))"),
            format!(
                "{store} (loop {store} {advance} (global.set $count (i32.eqz (global.get $count))) (br_if 0 (global.get $count)))"
            ),
            format!("(v128.store offset=1000 {address} (v128.const i64x2 -1 -1))"),
            format!("(v128.store64_lane 0 {address} (v128.const i64x2 -1 -1))"),
            format!("(f64.store {address} (f64.const 0.1))"),
            format!("(i64.store32 {address} (i64.const -1))"),
            format!("(memory.copy {address} (i32.const 0) (i32.const 200))"),
            fill_memory("(i32.const 256)"),
            fill_memory("(i32.const 511)"),
            fill_memory("(i32.add (i32.const 2047) (global.get $count))"),
        ];
        let items = format!("(global $count (mut i32) (i32.const 0)) (data (i32.const 0) \"{}\")", "\\01".repeat(5000));
        for write in writes {
            let body = format!("{write} (global.get $count) (global.set $count (i32.const 1))");
            let mut instance = create_instance(compiler, &items, &body);
            let expected = instance.get_memory().to_vec();
            // Around the borders of cards, of the words and groups of their table, of the snapshot and of the heap.
            for border in [2048, 16384, WASM_PAGE_SIZE as u32, 3 * WASM_PAGE_SIZE as u32] {
                for address in (border - 1100..border - 990).chain(border - 520..border + 20) {
                    let result = instance.call_entry(address, AMPLE_FUEL);
                    assert!(
                        result.map_or(border == 3 * WASM_PAGE_SIZE as u32, |result| result.value == 0),
                        "{write}: {result:?}"
                    );
                    instance.restore_snapshot();
                    assert!(instance.get_memory() == expected, "{write} at {address}");
                }
            }
        }
    }
}

#[test]
fn a_snapshot_keeps_memory_and_globals_through_its_encoding() {
    for compiler in list_compilers() {
        let body = "(global.set $sum (i32.add (global.get $sum) (i32.load (i32.const 9000)))) (i32.store (i32.const 9000) (i32.const 4))
        (global.get $sum)";
        let (code, snapshot) =
            load_text(compiler, "(global $sum (mut i32) (i32.const 1)) (data (i32.const 9000) \"\\02\")", body);
        let mut instance = Instance::new(&code, snapshot, 0).unwrap();
        assert_eq!(instance.call_entry(0, AMPLE_FUEL).unwrap().value, 3);
        let snapshot = Snapshot::decode_bytes(&instance.take_snapshot().encode_bytes()).unwrap();
        assert_eq!(Instance::new(&code, snapshot.into(), 0).unwrap().call_entry(0, AMPLE_FUEL).unwrap().value, 7);
    }
}

/// Replicas compare `RULE_VERSION`, and cached code is found by it.
#[test]
fn the_rewritten_code_changes_only_with_the_rule_version() {
    let body = format!(
        "(memory.copy (memory.size) (memory.grow (i32.const 0)) (call_indirect (result i32) (i32.const 0)))
        (memory.fill (i32.const 0) (i32.const 0) (i32.const 8)) (f32.store (i32.const 0) (f32.const 1))
        (v128.store (i32.const 0) (f64x2.sqrt (f64x2.splat (f64.const 1))))
        (i32.store (local.get $argument) (i32.const 0)) (i32.store (local.get $argument) (i32.const 0)) {COUNTDOWN} (return)"
    );
    let bytes =
        rewrite_module(&encode_module("(table 1 funcref) (global (mut f64) (f64.const 1))", &body)).unwrap().bytes;
    assert_eq!((RULE_VERSION, &hex::encode(Sha256::digest(bytes))[..16]), (3, "369b814984f3e59b"));
}
