//! Adds the fuel count, the call depth and the card marks to one function.
//!
//! A function pays for all its instructions outside loops when it starts, and a loop for its own in each iteration. The count
//! is that of the original instructions, so it depends neither on the compiler nor on the processor.

use wasm_encoder::reencode::Reencode;
use wasm_encoder::{BlockType, BranchHint, Function, InstructionSink, ValType};
use wasmparser::Operator::{self, *};

use super::cards::find_covered_stores;
use super::items::{AddedItems, ItemEncoder, REFILL_FUNCTION_INDEX, Result, create_control_argument};
use super::nan;
use super::survey::SurveyedFunction;
use crate::layout::{CALL_DEPTH_MAX, CARD_SHIFT, CARDS_OFFSET, DEPTH_FLAG_OFFSET};

/// `memory.copy` and `memory.fill` cost one unit of fuel per `1 << BULK_COST_SHIFT` bytes.
const BULK_COST_SHIFT: i32 = 3;

/// The locals that follow a function's own.
#[derive(Clone, Copy)]
enum Local {
    I32,
    I64,
    F32,
    F64,
    V128,
    Address,
    Length,
    Depth,
    Fuel,
}

const LOCAL_TYPES: [ValType; Local::Fuel as usize + 1] = {
    use ValType::{F32, F64, I32, I64, V128};
    [I32, I64, F32, F64, V128, I32, I32, I32, I64]
};

/// Returns the offset and the value type of a store.
fn decode_store(operator: &Operator) -> Option<(u32, ValType)> {
    let (argument, value_type) = match *operator {
        I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => (memarg, ValType::I32),
        I64Store { memarg } | I64Store8 { memarg } | I64Store16 { memarg } | I64Store32 { memarg } => {
            (memarg, ValType::I64)
        }
        F32Store { memarg } => (memarg, ValType::F32),
        F64Store { memarg } => (memarg, ValType::F64),
        V128Store { memarg }
        | V128Store8Lane { memarg, .. }
        | V128Store16Lane { memarg, .. }
        | V128Store32Lane { memarg, .. }
        | V128Store64Lane { memarg, .. } => (memarg, ValType::V128),
        _ => return None,
    };
    Some((argument.offset as u32, value_type))
}

/// Returns the instruction count of the function and then of each loop, all without their nested loops.
fn count_instructions(operators: &[Operator]) -> Vec<i64> {
    let (mut counts, mut count_indexes) = (vec![0], vec![0]);
    for operator in operators {
        let index = *count_indexes.last().expect("the function is valid");
        counts[index] += 1;
        match operator {
            Loop { .. } => {
                count_indexes.push(counts.len());
                counts.push(0);
            }
            Block { .. } | If { .. } => count_indexes.push(index),
            End => _ = count_indexes.pop(),
            _ => {}
        }
    }
    counts
}

struct Emitter {
    function: Function,
    hints: Vec<BranchHint>,
    first_local: u32,
    added: AddedItems,
}

impl Emitter {
    fn get_sink(&mut self) -> InstructionSink<'_> {
        self.function.instructions()
    }

    fn get_local(&self, local: Local) -> u32 {
        self.first_local + local as u32
    }

    fn get_scratch_local(&self, value_type: ValType) -> u32 {
        self.get_local(match value_type {
            ValType::I32 => Local::I32,
            ValType::I64 => Local::I64,
            ValType::F32 => Local::F32,
            ValType::F64 => Local::F64,
            _ => Local::V128,
        })
    }

    /// The hint moves the block out of line, so that its call forces no loop to keep its values on the stack.
    fn emit_unlikely_if(&mut self) -> InstructionSink<'_> {
        self.hints.push(BranchHint { branch_func_offset: self.function.byte_len() as u32, branch_hint_value: 0 });
        self.get_sink().if_(BlockType::Empty);
        self.get_sink()
    }

    fn emit_fuel_charge(&mut self, cost: i64) {
        let fuel = self.get_local(Local::Fuel);
        self.get_sink().local_get(fuel).i64_const(cost).i64_sub().local_set(fuel);
    }

    fn emit_fuel_check(&mut self) {
        let fuel = self.get_local(Local::Fuel);
        self.get_sink().local_get(fuel).i64_const(0).i64_lt_s();
        self.emit_unlikely_if().local_get(fuel).call(REFILL_FUNCTION_INDEX).local_set(fuel).end();
    }

    fn emit_fuel_load(&mut self) {
        let (fuel, global) = (self.get_local(Local::Fuel), self.added.fuel_global);
        self.get_sink().global_get(global).local_set(fuel);
    }

    fn emit_fuel_store(&mut self) {
        let (fuel, global) = (self.get_local(Local::Fuel), self.added.fuel_global);
        self.get_sink().local_get(fuel).global_set(global);
    }

    fn emit_depth_check(&mut self, frame_weight: u32) {
        let (depth, global) = (self.get_local(Local::Depth), self.added.depth_global);
        self.get_sink().global_get(global).i32_const(frame_weight as i32).i32_add().local_tee(depth);
        self.get_sink().i32_const(CALL_DEPTH_MAX as i32).i32_gt_u();
        let flag = create_control_argument(DEPTH_FLAG_OFFSET);
        self.emit_unlikely_if().i32_const(0).i32_const(1).i32_store8(flag).unreachable().end();
    }

    fn emit_operator(&mut self, operator: &Operator) -> Result<()> {
        self.function.instruction(&ItemEncoder.instruction(operator.clone())?);
        Ok(())
    }

    fn emit_call(&mut self, operator: &Operator) -> Result<()> {
        let (depth, global) = (self.get_local(Local::Depth), self.added.depth_global);
        self.get_sink().local_get(depth).global_set(global);
        self.emit_fuel_store();
        self.emit_operator(operator)?;
        self.emit_fuel_load();
        Ok(())
    }

    /// The mark follows the store, so its address is within the memory, and its card within the table.
    fn emit_store(&mut self, operator: &Operator, offset: u32, value_type: ValType) -> Result<()> {
        let (address, value) = (self.get_local(Local::Address), self.get_scratch_local(value_type));
        self.get_sink().local_set(value).local_tee(address).local_get(value);
        self.emit_operator(operator)?;
        let mut code = self.get_sink();
        code.local_get(address).i32_const(offset as i32).i32_add().i32_const(CARD_SHIFT as i32).i32_shr_u();
        code.i32_const(1).i32_store8(create_control_argument(CARDS_OFFSET));
        Ok(())
    }

    /// `memory.copy` or `memory.fill`, which write nothing if they trap. `constant_length` is the length, if it is known.
    fn emit_bulk_operator(&mut self, operator: &Operator, constant_length: Option<u32>) -> Result<()> {
        let [address, source, length, fuel] =
            [Local::Address, Local::I32, Local::Length, Local::Fuel].map(|local| self.get_local(local));
        let is_short = constant_length.is_some_and(|length| length <= 1 << CARD_SHIFT);
        let mut code = self.get_sink();
        code.local_set(length).local_set(source).local_set(address);
        code.local_get(fuel).local_get(length).i32_const(BULK_COST_SHIFT).i32_shr_u().i64_extend_i32_u();
        code.i64_sub().local_set(fuel);
        if !is_short {
            self.emit_fuel_check();
        }
        self.get_sink().local_get(address).local_get(source).local_get(length);
        self.emit_operator(operator)?;
        let mut code = self.get_sink();
        code.local_get(address).i32_const(CARD_SHIFT as i32).i32_shr_u();
        if is_short {
            code.i32_const(0x0101).i32_store16(create_control_argument(CARDS_OFFSET));
        } else {
            code.i32_const(CARDS_OFFSET as i32).i32_add().i32_const(1);
            code.local_get(length).i32_const(CARD_SHIFT as i32).i32_shr_u().i32_const(2).i32_add().memory_fill(1);
        }
        Ok(())
    }

    fn rewrite_operator(&mut self, operator: &Operator, previous_operator: Option<&Operator>) -> Result<()> {
        if let Some((offset, value_type)) = decode_store(operator) {
            return self.emit_store(operator, offset, value_type);
        }
        let AddedItems { page_count_global, grow_function, .. } = self.added;
        match operator {
            Call { .. } | CallIndirect { .. } => self.emit_call(operator)?,
            MemoryCopy { .. } | MemoryFill { .. } => match previous_operator {
                Some(&I32Const { value }) => self.emit_bulk_operator(operator, Some(value as u32))?,
                _ => self.emit_bulk_operator(operator, None)?,
            },
            MemorySize { .. } => _ = self.get_sink().global_get(page_count_global),
            MemoryGrow { .. } => _ = self.get_sink().call(grow_function),
            Return => {
                self.emit_fuel_store();
                self.get_sink().return_();
            }
            MemoryInit { .. } | DataDrop { .. } | TableInit { .. } | TableCopy { .. } | ElemDrop { .. } => {
                return Err(format!("it uses {operator:?}, expected no instruction on segments or tables").into());
            }
            _ => self.emit_operator(operator)?,
        }
        Ok(())
    }
}

/// `body_type` has no parameters, and the function's results. Also returns the hints for the added branches.
pub fn rewrite_function(
    surveyed: &SurveyedFunction,
    body_type: BlockType,
    added: AddedItems,
) -> Result<(Function, Vec<BranchHint>)> {
    let mut locals = Vec::new();
    for declaration in surveyed.body.get_locals_reader()? {
        let (count, value_type) = declaration?;
        locals.push((count, value_type.try_into()?));
    }
    let function =
        Function::new(locals.into_iter().chain(LOCAL_TYPES.map(|value_type| (1, value_type))).collect::<Vec<_>>());
    let mut emitter = Emitter { function, hints: Vec::new(), first_local: surveyed.local_count, added };
    let operators = surveyed.body.get_operators_reader()?.into_iter().collect::<wasmparser::Result<Vec<_>>>()?;
    let mut costs = count_instructions(&operators).into_iter();
    let covered_stores = find_covered_stores(&operators, |operator| Some(decode_store(operator)?.0));

    emitter.emit_fuel_load();
    emitter.emit_fuel_charge(costs.next().expect("the first count is the function's"));
    // A leaf function adds one bounded frame, and between its loops a bounded number of instructions.
    if operators.iter().any(|operator| matches!(operator, Call { .. } | CallIndirect { .. })) {
        emitter.emit_fuel_check();
        emitter.emit_depth_check(surveyed.frame_weight);
    }
    // The function's own `end` closes this block, so a branch to the outermost label passes the store of the fuel too.
    emitter.get_sink().block(body_type);
    for (index, (operator, nan_format)) in operators.iter().zip(nan::find_observed_results(&operators)).enumerate() {
        match covered_stores[index] {
            true => emitter.emit_operator(operator)?,
            false => emitter.rewrite_operator(operator, operators[..index].last())?,
        }
        if let Some(format) = nan_format {
            let local = emitter.get_scratch_local(format.get_value_type());
            nan::emit_canonicalization(&mut emitter.get_sink(), format, local);
        }
        if matches!(operator, Loop { .. }) {
            emitter.emit_fuel_charge(costs.next().expect("each loop has a count"));
            emitter.emit_fuel_check();
        }
    }
    emitter.emit_fuel_store();
    emitter.get_sink().end();
    Ok((emitter.function, emitter.hints))
}
