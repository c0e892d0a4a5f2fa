//! Validates a module against the limits, and collects its items.

use wasm_encoder::ValType;
use wasmparser::{
    ConstExpr, Data, DataKind, Element, ExternalKind, FuncValidator, FunctionBody, Global, Operator, Parser, Payload,
    Table, ValidPayload, Validator, ValidatorResources, WasmFeatures,
};

use super::items::Result;
use crate::Snapshot;
use crate::layout::{GLOBAL_SLOT_COUNT_MAX, GLOBAL_SLOT_SIZE, MEMORY_SIZE_MAX, WASM_PAGE_SIZE};

/// The most bytes that a module's file can have.
pub const MODULE_SIZE_MAX: usize = 4 << 20;
/// The only export that is used: a function from `i32` to `i32`.
pub const ENTRY_NAME: &str = "quorumloop_call_v1";

/// Only with these can no instruction have an unspecified result, apart from the bits of NaN.
const FEATURES: WasmFeatures = WasmFeatures::LIME1.union(WasmFeatures::BULK_MEMORY).union(WasmFeatures::SIMD);
const FUNCTION_SIZE_MAX: usize = 512 << 10;
const TABLE_LENGTH_MAX: u64 = 1 << 16;
/// The values that a frame's return address and saved registers count as.
const FRAME_WEIGHT_MIN: u32 = 8;
const PAGE_COUNT_MAX: u64 = (MEMORY_SIZE_MAX / WASM_PAGE_SIZE) as u64;

pub struct SurveyedFunction<'a> {
    pub type_index: u32,
    pub body: FunctionBody<'a>,
    /// Including the parameters.
    pub local_count: u32,
    /// Its share of the call depth: its locals, and its operand stack at the highest.
    pub frame_weight: u32,
}

pub struct MutableGlobal {
    pub index: u32,
    pub value_type: ValType,
    initial_value: [u8; GLOBAL_SLOT_SIZE],
}

#[derive(Default)]
pub struct Survey<'a> {
    /// The parameters and the results of each type.
    pub signatures: Vec<(Vec<ValType>, Vec<ValType>)>,
    pub functions: Vec<SurveyedFunction<'a>>,
    pub tables: Vec<Table<'a>>,
    pub globals: Vec<Global<'a>>,
    pub mutable_globals: Vec<MutableGlobal>,
    pub elements: Vec<Element<'a>>,
    pub entry_index: u32,
    pub page_count_max: u32,
    /// With the data segments.
    memory: Vec<u8>,
}

fn ensure_at_most(quantity: &str, value: u64, limit: u64) -> Result<()> {
    if value > limit { Err(format!("{quantity} is {value}, expected at most {limit}").into()) } else { Ok(()) }
}

/// Returns the little-endian bytes of a constant.
fn evaluate_constant(expression: &ConstExpr) -> Result<[u8; GLOBAL_SLOT_SIZE]> {
    let operators = expression.get_operators_reader().into_iter().take(3);
    let value = match operators.collect::<wasmparser::Result<Vec<_>>>()?[..] {
        [Operator::I32Const { value }, Operator::End] => (value as u32).into(),
        [Operator::I64Const { value }, Operator::End] => (value as u64).into(),
        [Operator::F32Const { value }, Operator::End] => value.bits().into(),
        [Operator::F64Const { value }, Operator::End] => value.bits().into(),
        [Operator::V128Const { value }, Operator::End] => value.i128() as u128,
        _ => return Err("a data offset or a mutable global is computed, expected one constant".into()),
    };
    Ok(u128::to_le_bytes(value))
}

fn survey_function(
    mut validator: FuncValidator<ValidatorResources>,
    type_index: u32,
    body: FunctionBody,
) -> Result<SurveyedFunction> {
    let quantity = format!("the size in bytes of function {}", validator.index());
    ensure_at_most(&quantity, body.as_bytes().len() as u64, FUNCTION_SIZE_MAX as u64)?;
    validator.read_locals(&mut body.get_binary_reader())?;
    let (mut reader, mut operand_count_max) = (body.get_operators_reader()?, 0);
    while !reader.eof() {
        let (operator, offset) = reader.read_with_offset()?;
        validator.op(offset, &operator)?;
        operand_count_max = operand_count_max.max(validator.operand_stack_height());
        ensure_at_most(
            "the height of an operand stack",
            operand_count_max.into(),
            crate::layout::CALL_DEPTH_MAX.into(),
        )?;
    }
    reader.finish()?;
    let local_count = validator.len_locals();
    Ok(SurveyedFunction {
        type_index,
        body,
        local_count,
        frame_weight: FRAME_WEIGHT_MIN + local_count + operand_count_max,
    })
}

impl<'a> Survey<'a> {
    /// Validates `bytes` in full, because invalid code could name the globals, locals and memory that the rewriter adds.
    pub fn read_module(bytes: &'a [u8]) -> Result<Self> {
        if bytes.len() > MODULE_SIZE_MAX {
            return Err(format!("it has over {} MiB; strip its debug information", MODULE_SIZE_MAX >> 20).into());
        }
        if !bytes.starts_with(b"\0asm") {
            return Err("it is not a valid WebAssembly module: it does not start with the bytes \\0asm".into());
        }
        let (mut survey, mut validator, mut parser) =
            (Self::default(), Validator::new_with_features(FEATURES), Parser::new(0));
        let (mut entry_index, mut has_memory) = (None, false);
        parser.set_features(FEATURES);
        let describe_defect = |error| format!("it is not a valid WebAssembly module: {error}");
        for payload in parser.parse_all(bytes) {
            let payload = payload.map_err(describe_defect)?;
            if let ValidPayload::Func(function, body) = validator.payload(&payload).map_err(describe_defect)? {
                let type_index = function.ty;
                let function = survey_function(function.into_validator(Default::default()), type_index, body);
                survey.functions.push(function.map_err(|error| match error.downcast() {
                    Ok(error) => describe_defect(*error).into(),
                    Err(error) => error,
                })?);
            }
            match payload {
                Payload::ExportSection(section) => {
                    let exports = section.into_iter().collect::<wasmparser::Result<Vec<_>>>()?;
                    let entry = exports.iter().find(|item| item.name == ENTRY_NAME && item.kind == ExternalKind::Func);
                    entry_index = entry.map(|entry| entry.index);
                }
                Payload::MemorySection(section) => {
                    for memory in section {
                        let memory = memory?;
                        ensure_at_most("the memory size in pages of 64 KiB", memory.initial, PAGE_COUNT_MAX)?;
                        survey.memory = vec![0; memory.initial as usize * WASM_PAGE_SIZE];
                        survey.page_count_max = memory.maximum.unwrap_or(u64::MAX).min(PAGE_COUNT_MAX) as u32;
                        has_memory = true;
                    }
                }
                payload => survey.add_items(payload)?,
            }
        }
        let has_entry_type = |&index: &u32| {
            let (parameters, results) = &survey.signatures[survey.functions[index as usize].type_index as usize];
            parameters[..] == [ValType::I32] && results[..] == [ValType::I32]
        };
        survey.entry_index = entry_index.filter(has_entry_type).ok_or_else(|| {
            format!(
                "it does not export the function {ENTRY_NAME}; build it with `quorumloop build-controller`, or in Rust with \
                 `export_controller!`"
            )
        })?;
        if has_memory { Ok(survey) } else { Err("it has no memory, expected one".into()) }
    }

    fn add_items(&mut self, payload: Payload<'a>) -> Result<()> {
        match payload {
            Payload::TypeSection(section) => {
                let convert_types = |types: &[wasmparser::ValType]| {
                    types.iter().map(|&value_type| Ok(value_type.try_into()?)).collect::<Result<Vec<ValType>>>()
                };
                for signature in section.into_iter_err_on_gc_types() {
                    let signature = signature?;
                    self.signatures.push((convert_types(signature.params())?, convert_types(signature.results())?));
                }
            }
            Payload::ImportSection(section) => {
                if let Some(wasmparser::Import { module, name, .. }) = section.into_imports().next().transpose()? {
                    let reason = "a controller can do no I/O, and read no clock, environment or random source";
                    return Err(format!("it imports {name:?} from {module:?}, expected no imports: {reason}").into());
                }
            }
            Payload::TableSection(section) => {
                for table in section {
                    let table = table?;
                    ensure_at_most("the length of the function table", table.ty.initial, TABLE_LENGTH_MAX)?;
                    self.tables.push(table);
                }
            }
            Payload::GlobalSection(section) => section.into_iter().try_for_each(|global| self.add_global(global?))?,
            Payload::ElementSection(section) => {
                self.elements = section.into_iter().collect::<wasmparser::Result<_>>()?
            }
            Payload::DataSection(section) => section.into_iter().try_for_each(|data| self.write_data(data?))?,
            Payload::StartSection { .. } => return Err("it has a start function, expected none".into()),
            _ => {}
        }
        Ok(())
    }

    fn add_global(&mut self, global: Global<'a>) -> Result<()> {
        if global.ty.mutable {
            let (index, value_type) = (self.globals.len() as u32, global.ty.content_type.try_into()?);
            let initial_value = evaluate_constant(&global.init_expr)?;
            self.mutable_globals.push(MutableGlobal { index, value_type, initial_value });
            let count = self.mutable_globals.len() as u64;
            ensure_at_most("the number of mutable globals", count, GLOBAL_SLOT_COUNT_MAX as u64 - 1)?;
        }
        self.globals.push(global);
        Ok(())
    }

    /// A passive segment is ignored, because the instructions that use one are refused.
    fn write_data(&mut self, data: Data) -> Result<()> {
        let DataKind::Active { offset_expr, .. } = data.kind else { return Ok(()) };
        let start = u128::from_le_bytes(evaluate_constant(&offset_expr)?) as usize;
        ensure_at_most("the end of a data segment", (start + data.data.len()) as u64, self.memory.len() as u64)?;
        self.memory[start..][..data.data.len()].copy_from_slice(data.data);
        Ok(())
    }

    pub fn create_snapshot(&self) -> Snapshot {
        let page_count = ((self.memory.len() / WASM_PAGE_SIZE) as u128).to_le_bytes();
        let slots = [page_count].into_iter().chain(self.mutable_globals.iter().map(|global| global.initial_value));
        Snapshot::new(&slots.flatten().collect::<Vec<_>>(), &self.memory)
    }
}
