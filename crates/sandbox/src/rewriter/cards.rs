//! Finds the stores that need no card mark, because an earlier store on every path to them has marked an address nearby.
//!
//! Two stores are near if their addresses are one value of one local, plus offsets that differ by at most [`MARK_REACH`].

use std::collections::BTreeMap;

use wasmparser::Operator::{self, *};

use super::operands::count_operands;
use crate::layout::MARK_REACH;

/// Only this many of the latest marks are searched, so that the time is linear in the function's size.
const SEARCHED_MARK_COUNT: usize = 32;

/// A local's index, and the number of the assignments to it that precede in the code. Without a loop between them, equal ones
/// are equal values.
type LocalValue = (u32, u32);

/// Returns, by instruction of a valid function, whether it is such a store. `find_offset` returns the offset of a store.
pub fn find_covered_stores(operators: &[Operator], find_offset: impl Fn(&Operator) -> Option<u32>) -> Vec<bool> {
    // `operands` is the top of the operand stack. Nothing is known about what is below it.
    let (mut operands, mut assignment_counts) = (Vec::<Option<LocalValue>>::new(), BTreeMap::<u32, u32>::new());
    // The marks of the open blocks, and the first one after the start of the innermost loop.
    let (mut marks, mut first_valid) = (Vec::<(LocalValue, u32)>::new(), 0);
    // For each open block: both of those at its start.
    let mut blocks = Vec::new();
    let is_covered = |operator: &Operator| {
        let mut is_covered = false;
        if let (Some(offset), [.., Some(address), _]) = (find_offset(operator), &operands[..]) {
            let mut recent_marks = marks[first_valid..].iter().rev().take(SEARCHED_MARK_COUNT);
            is_covered =
                recent_marks.any(|(base, marked)| base == address && marked.abs_diff(offset) as usize <= MARK_REACH);
            marks.extend((!is_covered).then_some((*address, offset)));
        }
        match *operator {
            Block { .. } | If { .. } => blocks.push((marks.len(), first_valid)),
            Loop { .. } => blocks.push((marks.len(), std::mem::replace(&mut first_valid, marks.len()))),
            Else => marks.truncate(blocks.last().expect("the function is valid").0),
            End => {
                let mark_count;
                (mark_count, first_valid) = blocks.pop().unwrap_or_default();
                marks.truncate(mark_count);
            }
            LocalSet { local_index } | LocalTee { local_index } => {
                *assignment_counts.entry(local_index).or_default() += 1
            }
            _ => {}
        }
        let (operand_count, result_count) = count_operands(operator);
        operands.truncate(operands.len().saturating_sub(operand_count));
        match *operator {
            LocalGet { local_index } | LocalTee { local_index } => {
                operands.push(Some((local_index, assignment_counts.get(&local_index).copied().unwrap_or(0))))
            }
            // A block's operands can come from any of its branches.
            Block { .. } | If { .. } | Loop { .. } | Else | End => operands.clear(),
            _ => operands.extend((0..result_count).map(|_| None)),
        }
        is_covered
    };
    operators.iter().map(is_covered).collect()
}
