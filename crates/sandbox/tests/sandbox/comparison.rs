//! Compares a generated module with its rewritten form. The fuzz target `rewriter` shares this file.
//!
//! The reference is the unmodified module, in which Cranelift's own pass canonicalizes the NaN of every arithmetic instruction.

use std::sync::LazyLock;

use arbitrary::Unstructured;
use quorumloop_sandbox::*;
use wasm_encoder::reencode::{Error, Reencode, utils};
use wasm_encoder::{
    BlockType, CodeSection, ExportKind, ExportSection, Function, FunctionSection, InstructionSink, MemArg, MemoryType,
    TypeSection, ValType,
};
use wasmparser::{Operator, Parser, Validator, types::Types};
use wasmtime::{Config, Engine, Module, Store, Trap};

use crate::fixture::{AMPLE_FUEL, finish_call, list_compilers, load_module};

/// What the comparisons have covered.
#[derive(Debug, Default)]
pub struct Coverage {
    pub return_count: usize,
    pub trap_count: usize,
    /// Calls that have written outside the page of the results.
    pub write_count: usize,
}

/// The entry function stores results and globals below this address.
const RESULT_SIZE: usize = 1024;

fn generate_module(input: &mut Unstructured, allow_floats: bool) -> arbitrary::Result<Vec<u8>> {
    let config = wasm_smith::Config {
        allow_floats,
        allow_start_export: false,
        disallow_traps: input.ratio(3, 4)?,
        custom_page_sizes_enabled: false,
        exceptions_enabled: false,
        extended_const_enabled: false,
        gc_enabled: false,
        memory64_enabled: false,
        reference_types_enabled: false,
        relaxed_simd_enabled: false,
        tail_call_enabled: false,
        threads_enabled: false,
        wide_arithmetic_enabled: false,
        max_imports: 0,
        min_types: 4,
        max_types: 8,
        min_funcs: 4,
        max_funcs: 8,
        max_globals: 8,
        min_exports: 1,
        max_exports: 2,
        max_data_segments: 2,
        max_element_segments: 2,
        max_elements: 8,
        max_table_elements: 64,
        min_memories: 1,
        max_memories: 1,
        max_memory32_bytes: 3 * WASM_PAGE_SIZE as u64,
        max_instructions: 400,
        ..Default::default()
    };
    let mut module = wasm_smith::Module::new(config, input)?;
    module.ensure_termination(200).map_err(|_| arbitrary::Error::IncorrectFormat)?;
    Ok(module.to_bytes())
}

/// Adds an entry function that calls the function with the index of its argument, and stores the results and the globals.
struct Harness {
    types: Types,
    seed: u64,
}

fn emit_constant(code: &mut InstructionSink, value_type: ValType, generator: &mut fastrand::Rng) {
    let bits = generator.u128(..) >> [0, 64, 110][generator.usize(..3)];
    match value_type {
        ValType::I32 => code.i32_const(bits as i32),
        ValType::I64 => code.i64_const(bits as i64),
        ValType::F32 => code.f32_const([0.0, f32::INFINITY, -1.5][bits as usize % 3].into()),
        ValType::F64 => code.f64_const([0.0, f64::INFINITY, -1.5][bits as usize % 3].into()),
        _ => code.v128_const([bits, 0, u128::MAX][generator.usize(..3)] as i128),
    };
}

/// The entry function has one local of each type, in this order, after its parameter.
const LOCAL_TYPES: [ValType; 5] = [ValType::I32, ValType::I64, ValType::F32, ValType::F64, ValType::V128];

fn emit_store(code: &mut InstructionSink, value_type: ValType, slot_index: usize) {
    let local = 1 + LOCAL_TYPES.iter().position(|&entry| entry == value_type).unwrap() as u32;
    let slot = MemArg { offset: (16 * slot_index % RESULT_SIZE) as u64, align: 0, memory_index: 0 };
    code.local_set(local).i32_const(0).local_get(local);
    match value_type {
        ValType::I32 => code.i32_store(slot),
        ValType::I64 => code.i64_store(slot),
        ValType::F32 => code.f32_store(slot),
        ValType::F64 => code.f64_store(slot),
        _ => code.v128_store(slot),
    };
}

impl Harness {
    fn add_entry(bytes: &[u8], seed: u64) -> (Vec<u8>, u32) {
        let types = Validator::new().validate_all(bytes).unwrap();
        let (function_count, mut module) = (types.as_ref().function_count(), wasm_encoder::Module::new());
        let mut harness = Self { types, seed };
        harness.parse_core_module(&mut module, Parser::new(0), bytes).unwrap();
        (module.finish(), function_count)
    }

    fn create_entry(&self) -> Function {
        let (types, mut generator) = (self.types.as_ref(), fastrand::Rng::with_seed(self.seed));
        let mut function = Function::new_with_locals_types(LOCAL_TYPES);
        let code = &mut function.instructions();
        for index in 0..types.function_count() {
            let signature = types[types.core_function_at(index)].unwrap_func();
            code.local_get(0).i32_const(index as i32).i32_eq().if_(BlockType::Empty);
            signature.params().iter().for_each(|&entry| emit_constant(code, entry.try_into().unwrap(), &mut generator));
            code.call(index);
            for (slot_index, &value_type) in signature.results().iter().rev().enumerate() {
                emit_store(code, value_type.try_into().unwrap(), slot_index);
            }
            code.end();
        }
        for index in 0..types.global_count() {
            emit_store(
                code.global_get(index),
                types.global_at(index).content_type.try_into().unwrap(),
                32 + index as usize,
            );
        }
        code.i32_const(7).end();
        function
    }
}

impl Reencode for Harness {
    type Error = std::convert::Infallible;

    /// The memory cannot grow, since the rewritten module's growth has a test of its own.
    fn memory_type(&mut self, memory: wasmparser::MemoryType) -> Result<MemoryType, Error> {
        let minimum = memory.initial.max(1);
        Ok(MemoryType { minimum, maximum: Some(minimum), ..utils::memory_type(self, memory) })
    }

    fn parse_type_section(
        &mut self,
        output: &mut TypeSection,
        input: wasmparser::TypeSectionReader,
    ) -> Result<(), Error> {
        utils::parse_type_section(self, output, input)?;
        output.ty().function([ValType::I32], [ValType::I32]);
        Ok(())
    }

    fn parse_function_section(
        &mut self,
        output: &mut FunctionSection,
        input: wasmparser::FunctionSectionReader,
    ) -> Result<(), Error> {
        utils::parse_function_section(self, output, input)?;
        output.function(self.types.as_ref().core_type_count_in_module());
        Ok(())
    }

    fn parse_export_section(
        &mut self,
        output: &mut ExportSection,
        _: wasmparser::ExportSectionReader,
    ) -> Result<(), Error> {
        output.export(ENTRY_NAME, ExportKind::Func, self.types.as_ref().function_count()).export(
            "memory",
            ExportKind::Memory,
            0,
        );
        Ok(())
    }

    fn parse_code_section(
        &mut self,
        output: &mut CodeSection,
        input: wasmparser::CodeSectionReader,
    ) -> Result<(), Error> {
        utils::parse_code_section(self, output, input)?;
        output.function(&self.create_entry());
        Ok(())
    }

    /// Omits the instructions that the rewriter refuses. Most generated stores are out of bounds, so it adds some that are not.
    fn parse_function_body(&mut self, output: &mut CodeSection, body: wasmparser::FunctionBody) -> Result<(), Error> {
        use Operator::*;
        let mut function = self.new_function_with_parsed_locals(&body)?;
        for operator in body.get_operators_reader()? {
            let operator = operator?;
            match operator {
                MemoryInit { .. } | TableInit { .. } | TableCopy { .. } => {
                    _ = function.instructions().drop().drop().drop()
                }
                DataDrop { .. } | ElemDrop { .. } => {}
                I32Const { value } if value % 3 == 0 => {
                    let address = (value as u32).wrapping_mul(0x9e37_79b9) >> 16;
                    let argument = MemArg { offset: (address / 2).into(), align: 0, memory_index: 0 };
                    function
                        .instructions()
                        .i32_const(address as i32 / 3)
                        .i64_const(!0)
                        .i64_store(argument)
                        .i32_const(value);
                }
                _ => _ = function.instruction(&self.instruction(operator)?),
            }
        }
        output.function(&function);
        Ok(())
    }
}

/// Returns the trap and the memory of a new instance after one call, or `None` if there is no instance.
fn call_reference(module: &Module, argument: u32) -> Option<(Option<Trap>, Vec<u8>)> {
    let mut store = Store::new(module.engine(), ());
    let instance = wasmtime::Instance::new(&mut store, module, &[]).ok()?;
    let result = instance.get_typed_func::<u32, u32>(&mut store, ENTRY_NAME).unwrap().call(&mut store, argument);
    let memory = instance.get_memory(&mut store, "memory").unwrap().data(&store).to_vec();
    Some((result.err().map(|error| error.downcast().unwrap()), memory))
}

fn is_same_outcome(trap: Option<Trap>, result: CallResult) -> bool {
    match (trap, result) {
        (None, Ok(Return { value, .. })) => value == 7,
        (Some(Trap::UnreachableCodeReached), result) => result == Err(CallError::Unreachable),
        (Some(Trap::MemoryOutOfBounds), Err(CallError::Trap(cause))) => cause.contains("memory"),
        (Some(_), Err(CallError::Trap(cause))) => !cause.contains("memory"),
        _ => false,
    }
}

#[track_caller]
fn assert_same_memory(actual: &[u8], expected: &[u8], subject: &str) {
    if actual != expected {
        panic!(
            "{subject}: the memory differs at {:?}",
            actual.iter().zip(expected).position(|(left, right)| left != right)
        );
    }
}

/// Generates a module from `bytes`, and calls each of its functions. Panics if the rewritten module behaves differently.
pub fn compare_generated_module(bytes: &[u8], coverage: &mut Coverage) {
    static ENGINE: LazyLock<Engine> =
        LazyLock::new(|| Engine::new(Config::new().cranelift_nan_canonicalization(true).gc_support(false)).unwrap());
    let mut input = Unstructured::new(bytes);
    let (has_floats, seed): (bool, u64) = input.arbitrary().unwrap_or_default();
    let Ok(generated) = generate_module(&mut input, has_floats) else { return };
    let (module, function_count) = Harness::add_entry(&generated, seed);
    let reference = Module::new(&ENGINE, &module).unwrap();
    let results = Vec::from_iter(
        list_compilers().map(|compiler| compare_calls((&module, compiler), &reference, function_count, coverage)),
    );
    assert!(results.iter().all(|other| *other == results[0]), "the compilers give {results:?}");
}

/// Returns the result of each function, with its fuel.
fn compare_calls(
    (module, compiler): (&[u8], Compiler),
    reference: &Module,
    function_count: u32,
    coverage: &mut Coverage,
) -> Vec<CallResult> {
    let mut results = Vec::new();
    let create_instances = |(code, snapshot): (Code, std::sync::Arc<Snapshot>)| {
        Some((
            Instance::new(&code, snapshot.clone(), 0).ok()?,
            ResumableInstance::new(&code, snapshot.clone(), 0).ok()?,
            snapshot,
        ))
    };
    let Some((mut instance, mut resumable, snapshot)) = load_module(module, compiler).ok().and_then(create_instances)
    else {
        assert!(call_reference(reference, 0).is_none(), "it is refused: {:?}", rewrite_module(module).err());
        return results;
    };
    for index in 0..function_count {
        let (trap, expected_memory) = call_reference(reference, index).expect("the rewritten module has an instance");
        let result = instance.call_entry(index, AMPLE_FUEL);
        results.push(result);
        // The reference has neither limit, and a bulk operation pays before it traps.
        if result != Err(CallError::Trap("too deep a recursion")) {
            assert!(is_same_outcome(trap, result), "function {index}: {result:?}, expected {trap:?}");
            assert_same_memory(instance.get_memory(), &expected_memory, "after the call");
            coverage.return_count += usize::from(result.is_ok());
            coverage.trap_count += usize::from(result.is_err());
            coverage.write_count += usize::from(expected_memory[RESULT_SIZE..] != snapshot.get_memory()[RESULT_SIZE..]);
        }
        let resumable_result;
        (resumable_result, resumable, _) = finish_call(resumable.start_call(index, AMPLE_FUEL));
        assert_eq!(resumable_result, result, "function {index}");
        assert_same_memory(resumable.instance.get_memory(), instance.get_memory(), "after the resumable call");
        resumable.instance.restore_snapshot();
        if let Ok(Return { fuel, .. }) = result {
            for (fuel_limit, expected) in
                [(fuel, result), (fuel - 1, Err(CallError::OutOfFuel)), (fuel / 2, Err(CallError::OutOfFuel))]
            {
                instance.restore_snapshot();
                assert_eq!(
                    instance.call_entry(index, fuel_limit),
                    expected,
                    "function {index}, fuel_limit={fuel_limit}"
                );
            }
        }
        instance.restore_snapshot();
        assert_same_memory(instance.get_memory(), snapshot.get_memory(), "after the restoration");
    }
    results
}
