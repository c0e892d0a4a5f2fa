//! Gives every NaN the same bits wherever they can be observed. Processors differ in the sign and the payload that they compute.
//!
//! A scalar is canonicalized only where its bits become an integer, a sign, a lane or memory. A vector has no lane type, so it is
//! canonicalized at the end of each arithmetic expression.

use wasm_encoder::{InstructionSink, ValType};
use wasmparser::Operator::{self, *};

/// Returns the type of the top operand, if it is a scalar whose bits `operator` makes observable.
pub fn find_observed_scalar(operator: &Operator) -> Option<ValType> {
    match operator {
        F32Store { .. } | I32ReinterpretF32 | F32Copysign | F32x4Splat | F32x4ReplaceLane { .. } => Some(ValType::F32),
        F64Store { .. } | I64ReinterpretF64 | F64Copysign | F64x2Splat | F64x2ReplaceLane { .. } => Some(ValType::F64),
        _ => None,
    }
}

/// Returns the lane type and the operand count of a vector operation whose NaN bits are unspecified.
fn decode_vector_arithmetic(operator: &Operator) -> Option<(ValType, u32)> {
    Some(match operator {
        F32x4Add | F32x4Sub | F32x4Mul | F32x4Div | F32x4Min | F32x4Max => (ValType::F32, 2),
        F64x2Add | F64x2Sub | F64x2Mul | F64x2Div | F64x2Min | F64x2Max => (ValType::F64, 2),
        F32x4Sqrt | F32x4Ceil | F32x4Floor | F32x4Trunc | F32x4Nearest | F32x4DemoteF64x2Zero => (ValType::F32, 1),
        F64x2Sqrt | F64x2Ceil | F64x2Floor | F64x2Trunc | F64x2Nearest | F64x2PromoteLowF32x4 => (ValType::F64, 1),
        _ => return None,
    })
}

/// Returns the lane type of the result of `operator`, unless that has no unspecified bits, or `next_operators` only pass it to
/// binary arithmetic on the same type.
pub fn find_observed_vector(operator: &Operator, next_operators: &[Operator]) -> Option<ValType> {
    const LOOKAHEAD_MAX: usize = 8;
    let (lane_type, _) = decode_vector_arithmetic(operator)?;
    // The operands above the result.
    let mut depth = 0;
    for next_operator in next_operators.iter().take(LOOKAHEAD_MAX) {
        match next_operator {
            LocalGet { .. } | I32Const { .. } => depth += 1,
            V128Load { .. } | LocalTee { .. } if depth >= 1 => {}
            I32Add if depth >= 2 => depth -= 1,
            _ if depth <= 1 && decode_vector_arithmetic(next_operator) == Some((lane_type, 2)) => return None,
            _ => break,
        }
    }
    Some(lane_type)
}

/// `local` is a scratch variable of `value_type`.
pub fn canonicalize_scalar(code: &mut InstructionSink, value_type: ValType, local: u32) {
    code.local_tee(local);
    match value_type {
        ValType::F32 => code.f32_const(f32::from_bits(0x7fc0_0000).into()).local_get(local).local_get(local).f32_eq(),
        _ => code.f64_const(f64::from_bits(0x7ff8 << 48).into()).local_get(local).local_get(local).f64_eq(),
    }
    .select();
}

/// `local` is a scratch vector.
pub fn canonicalize_vector(code: &mut InstructionSink, lane_type: ValType, local: u32) {
    code.local_tee(local);
    match lane_type {
        ValType::F32 => {
            code.v128_const(0x7fc00000_7fc00000_7fc00000_7fc00000).local_get(local).local_get(local).f32x4_eq()
        }
        _ => code.v128_const(0x7ff8000000000000_7ff8000000000000).local_get(local).local_get(local).f64x2_eq(),
    }
    .v128_bitselect();
}
