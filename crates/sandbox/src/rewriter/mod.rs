//! Validates a module, and rewrites it at load time. This is trusted code: replicas agree only if it is right.

mod cards;
mod function;
mod items;
mod nan;
mod operands;
mod survey;

use wasm_encoder::reencode::Reencode;
use wasm_encoder::{
    BlockType, BranchHints, CodeSection, ConstExpr, ElementSection, EntityType, ExportKind, ExportSection, Function,
    FunctionSection, GlobalSection, GlobalType, ImportSection, MemorySection, MemoryType, TableSection, TypeSection,
    ValType,
};

use crate::Snapshot;
use crate::layout::{
    CONTROL_EXPORT, CONTROL_MEMORY_SIZE, GLOBAL_SLOT_SIZE, GLOBALS_OFFSET, MEMORY_EXPORT, MEMORY_SIZE_MAX, RUN_EXPORT,
    WASM_PAGE_SIZE,
};
use items::{AddedItems, ItemEncoder, Result, create_control_argument};
use survey::Survey;
pub use survey::{ENTRY_NAME, MODULE_SIZE_MAX};

/// Increase it with each change of the rewritten code. Fuel counts may differ between two versions, and so may cached code.
pub const RULE_VERSION: u32 = 3;
/// The result of [`rewrite_module`].
pub struct RewrittenModule {
    /// A module without data segments, for [`compile_module`](crate::compile_module).
    pub bytes: Vec<u8>,
    /// The memory and the globals before the first call.
    pub snapshot: Snapshot,
}

/// Returns the rewritten form of the module `bytes`, or the reason why it is refused. Time and memory are linear in its size.
pub fn rewrite_module(bytes: &[u8]) -> std::result::Result<RewrittenModule, String> {
    let rewrite = || {
        let survey = Survey::read_module(bytes)?;
        Result::Ok(RewrittenModule { bytes: encode_module(&survey)?, snapshot: survey.create_snapshot() })
    };
    rewrite().map_err(|error| error.to_string())
}

fn add_type(types: &mut TypeSection, parameters: &[ValType], results: &[ValType]) -> u32 {
    types.ty().function(parameters.iter().copied(), results.iter().copied());
    types.len() - 1
}

fn encode_module(survey: &Survey) -> Result<Vec<u8>> {
    let (mut types, mut functions) = (TypeSection::new(), FunctionSection::new());
    for (parameters, results) in &survey.signatures {
        add_type(&mut types, parameters, results);
    }
    // By type: that of a block around a function's body.
    let body_types = Vec::from_iter(survey.signatures.iter().map(|(_, results)| match results[..] {
        [] => BlockType::Empty,
        [result] => BlockType::Result(result),
        _ => BlockType::FunctionType(add_type(&mut types, &[], results)),
    }));
    let mut imports = ImportSection::new();
    imports.import("host", "refill_fuel", EntityType::Function(add_type(&mut types, &[ValType::I64], &[ValType::I64])));

    let (mut tables, mut globals, mut elements) = (TableSection::new(), GlobalSection::new(), ElementSection::new());
    survey.tables.iter().try_for_each(|table| ItemEncoder.parse_table(&mut tables, table.clone()))?;
    survey.globals.iter().try_for_each(|global| ItemEncoder.parse_global(&mut globals, global.clone()))?;
    survey.elements.iter().try_for_each(|element| ItemEncoder.parse_element(&mut elements, element.clone()))?;
    let mut add_global =
        |val_type, value| globals.global(GlobalType { val_type, mutable: true, shared: false }, &value).len() - 1;
    let added = AddedItems {
        fuel_global: add_global(ValType::I64, ConstExpr::i64_const(0)),
        depth_global: add_global(ValType::I32, ConstExpr::i32_const(0)),
        page_count_global: add_global(ValType::I32, ConstExpr::i32_const(0)),
        grow_function: survey.functions.len() as u32 + 1,
    };

    let (mut code, mut branch_hints) = (CodeSection::new(), BranchHints::new());
    for (index, function) in (1..).zip(&survey.functions) {
        let (body, hints) = function::rewrite_function(function, body_types[function.type_index as usize], added)?;
        functions.function(function.type_index);
        code.function(&body);
        branch_hints.function_hints(index, hints);
    }
    functions.function(add_type(&mut types, &[ValType::I32], &[ValType::I32]));
    code.function(&create_grow_function(survey, added));
    functions.function(add_type(&mut types, &[ValType::I32, ValType::I64], &[ValType::I32, ValType::I64]));
    code.function(&create_run_function(survey, added));

    let mut memories = MemorySection::new();
    for (minimum, size_max) in [(0, MEMORY_SIZE_MAX), (CONTROL_MEMORY_SIZE, CONTROL_MEMORY_SIZE)] {
        let (minimum, maximum) = ((minimum / WASM_PAGE_SIZE) as u64, Some((size_max / WASM_PAGE_SIZE) as u64));
        memories.memory(MemoryType { minimum, maximum, memory64: false, shared: false, page_size_log2: None });
    }
    let mut exports = ExportSection::new();
    exports.export(RUN_EXPORT, ExportKind::Func, added.grow_function + 1);
    exports.export(MEMORY_EXPORT, ExportKind::Memory, 0).export(CONTROL_EXPORT, ExportKind::Memory, 1);

    let mut module = wasm_encoder::Module::new();
    module.section(&types).section(&imports).section(&functions).section(&tables).section(&memories);
    module.section(&globals).section(&exports).section(&elements).section(&branch_hints).section(&code);
    Ok(module.finish())
}

/// Replaces `memory.grow`. It hands out pages that the instance already has, so a reset undoes it, and it cannot depend on the host.
fn create_grow_function(survey: &Survey, added: AddedItems) -> Function {
    let (mut function, count, count_max) = (Function::new([]), added.page_count_global, survey.page_count_max as i32);
    let code = &mut function.instructions();
    code.local_get(0).memory_size(0).i32_const(count_max).memory_size(0).i32_const(count_max).i32_lt_u().select();
    code.global_get(count).i32_sub().i32_gt_u().if_(BlockType::Empty).i32_const(-1).return_().end();
    code.global_get(count).global_get(count).local_get(0).i32_add().global_set(count).end();
    function
}

/// Sets every global, since a trap leaves them at arbitrary values, and calls the entry function.
fn create_run_function(survey: &Survey, added: AddedItems) -> Function {
    let mut function = Function::new([]);
    let code = &mut function.instructions();
    let own_globals = survey.mutable_globals.iter().map(|global| (global.index, global.value_type));
    let slots = [(added.page_count_global, ValType::I32)].into_iter().chain(own_globals);
    let slots = slots.zip((GLOBALS_OFFSET..).step_by(GLOBAL_SLOT_SIZE).map(create_control_argument));
    for ((index, value_type), slot) in slots.clone() {
        code.i32_const(0);
        match value_type {
            ValType::I32 => code.i32_load(slot),
            ValType::I64 => code.i64_load(slot),
            ValType::F32 => code.f32_load(slot),
            ValType::F64 => code.f64_load(slot),
            _ => code.v128_load(slot),
        }
        .global_set(index);
    }
    code.local_get(1).global_set(added.fuel_global).i32_const(0).global_set(added.depth_global);
    code.local_get(0).call(survey.entry_index + 1);
    for ((index, value_type), slot) in slots {
        code.i32_const(0).global_get(index);
        match value_type {
            ValType::I32 => code.i32_store(slot),
            ValType::I64 => code.i64_store(slot),
            ValType::F32 => code.f32_store(slot),
            ValType::F64 => code.f64_store(slot),
            _ => code.v128_store(slot),
        };
    }
    code.global_get(added.fuel_global).end();
    function
}
