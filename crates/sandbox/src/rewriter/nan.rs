//! Gives every computed NaN the same bits wherever they can be observed. Processors differ in its sign and its payload.
//!
//! Only a result of arithmetic is canonicalized. Any other value must keep its bits, because a compiler also moves integers, such
//! as those of a union, in floating-point instructions. A result that reaches only further arithmetic or comparisons needs nothing.

use std::collections::BTreeMap;

use wasm_encoder::{InstructionSink, ValType};
use wasmparser::Operator::{self, *};

use super::operands::count_operands;

/// How an instruction interprets the bits of a floating-point value.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Format {
    F32,
    F64,
    F32x4,
    F64x2,
}

/// Returns the operands' format if no result depends on the bits of a NaN among them, and the result's if it can be a NaN.
fn decode_formats(operator: &Operator) -> (Option<Format>, Option<Format>) {
    use Format::*;
    let (operand_format, result_format) = match operator {
        F32Add | F32Sub | F32Mul | F32Div | F32Min | F32Max => (F32, Some(F32)),
        F64Add | F64Sub | F64Mul | F64Div | F64Min | F64Max => (F64, Some(F64)),
        F32Sqrt | F32Ceil | F32Floor | F32Trunc | F32Nearest => (F32, Some(F32)),
        F64Sqrt | F64Ceil | F64Floor | F64Trunc | F64Nearest => (F64, Some(F64)),
        F32x4Add | F32x4Sub | F32x4Mul | F32x4Div | F32x4Min | F32x4Max => (F32x4, Some(F32x4)),
        F64x2Add | F64x2Sub | F64x2Mul | F64x2Div | F64x2Min | F64x2Max => (F64x2, Some(F64x2)),
        F32x4Sqrt | F32x4Ceil | F32x4Floor | F32x4Trunc | F32x4Nearest => (F32x4, Some(F32x4)),
        F64x2Sqrt | F64x2Ceil | F64x2Floor | F64x2Trunc | F64x2Nearest => (F64x2, Some(F64x2)),
        F32DemoteF64 => (F64, Some(F32)),
        F64PromoteF32 => (F32, Some(F64)),
        F32x4DemoteF64x2Zero => (F64x2, Some(F32x4)),
        F64x2PromoteLowF32x4 => (F32x4, Some(F64x2)),
        F32Eq | F32Ne | F32Lt | F32Gt | F32Le | F32Ge | I32TruncSatF32S | I32TruncSatF32U => (F32, None),
        F64Eq | F64Ne | F64Lt | F64Gt | F64Le | F64Ge | I32TruncSatF64S | I32TruncSatF64U => (F64, None),
        _ => return (None, None),
    };
    (Some(operand_format), result_format)
}

/// Where an operand comes from.
#[derive(Clone, Copy)]
enum Origin {
    /// The index of an instruction.
    Instruction(usize),
    Local(u32),
}

/// By origin that is used: the format in which all its uses ignore the bits of a NaN, if there is one.
struct Uses {
    instructions: Vec<Option<Option<Format>>>,
    locals: BTreeMap<u32, Option<Option<Format>>>,
}

impl Uses {
    fn get_entry(&mut self, origin: Origin) -> &mut Option<Option<Format>> {
        match origin {
            Origin::Instruction(index) => &mut self.instructions[index],
            Origin::Local(index) => self.locals.entry(index).or_default(),
        }
    }

    fn add_use(&mut self, origin: Origin, format: Option<Format>) {
        let common_format = self.get_entry(origin).get_or_insert(format);
        *common_format = format.filter(|_| *common_format == format);
    }
}

/// Returns, by instruction of a valid function, the format in which its result must be canonicalized.
pub fn find_observed_results(operators: &[Operator]) -> Vec<Option<Format>> {
    let mut uses = Uses { instructions: vec![None; operators.len()], locals: BTreeMap::new() };
    // `operands` is the top of the operand stack. Whatever is below it is canonical, or has not been computed.
    let (mut operands, mut assignments) = (Vec::new(), Vec::new());
    for (index, operator) in operators.iter().enumerate() {
        match *operator {
            LocalGet { local_index } => operands.push(Origin::Local(local_index)),
            LocalSet { local_index } | LocalTee { local_index } => {
                match operands.last() {
                    Some(&origin @ Origin::Instruction(_)) => assignments.push((origin, Origin::Local(local_index))),
                    Some(&origin) => uses.add_use(origin, None),
                    None => {}
                }
                if matches!(operator, LocalSet { .. }) {
                    operands.pop();
                }
            }
            // A NaN stays one, so the use of the result decides.
            F32Abs | F32Neg | F64Abs | F64Neg => {}
            _ => {
                let (operand_count, result_count) = count_operands(operator);
                let (format, start) = (decode_formats(operator).0, operands.len().saturating_sub(operand_count));
                operands.drain(start..).for_each(|origin| uses.add_use(origin, format));
                operands.extend((0..result_count).map(|_| Origin::Instruction(index)));
            }
        }
    }
    for (origin, local) in assignments {
        if let Some(format) = *uses.get_entry(local) {
            uses.add_use(origin, format);
        }
    }
    let find_format = |(operator, used_format): (_, Option<_>)| {
        let used_format = used_format?;
        decode_formats(operator).1.filter(|&format| Some(format) != used_format)
    };
    operators.iter().zip(uses.instructions).map(find_format).collect()
}

impl Format {
    pub fn get_value_type(self) -> ValType {
        match self {
            Self::F32 => ValType::F32,
            Self::F64 => ValType::F64,
            Self::F32x4 | Self::F64x2 => ValType::V128,
        }
    }
}

/// Canonicalizes the top operand. `local` is a scratch variable of its type.
pub fn emit_canonicalization(code: &mut InstructionSink, format: Format, local: u32) {
    code.local_tee(local);
    match format {
        Format::F32 => code.f32_const(f32::from_bits(0x7fc0_0000).into()),
        Format::F64 => code.f64_const(f64::from_bits(0x7ff8 << 48).into()),
        Format::F32x4 => code.v128_const(0x7fc00000_7fc00000_7fc00000_7fc00000),
        Format::F64x2 => code.v128_const(0x7ff8000000000000_7ff8000000000000),
    };
    code.local_get(local).local_get(local);
    match format {
        Format::F32 => code.f32_eq().select(),
        Format::F64 => code.f64_eq().select(),
        Format::F32x4 => code.f32x4_eq().v128_bitselect(),
        Format::F64x2 => code.f64x2_eq().v128_bitselect(),
    };
}
