//! What an instruction does to the operand stack, as far as that needs no module.

use wasmparser::{BlockType, ContType, FrameKind, FuncType, ModuleArity, Operator, RefType, SubType};

/// Knows no type and no label, so branches, calls and the ends of blocks have no arity.
struct UnknownModule;

impl ModuleArity for UnknownModule {
    fn sub_type_at(&self, _: u32) -> Option<&SubType> {
        None
    }

    fn tag_type_arity(&self, _: u32) -> Option<(u32, u32)> {
        None
    }

    fn type_index_of_function(&self, _: u32) -> Option<u32> {
        None
    }

    fn func_type_of_cont_type(&self, _: &ContType) -> Option<&FuncType> {
        None
    }

    fn sub_type_of_ref_type(&self, _: &RefType) -> Option<&SubType> {
        None
    }

    fn control_stack_height(&self) -> u32 {
        0
    }

    fn label_block(&self, _: u32) -> Option<(BlockType, FrameKind)> {
        None
    }
}

/// Returns how many operands `operator` pops and pushes. If that is unknown, it pops all and pushes none.
pub fn count_operands(operator: &Operator) -> (usize, usize) {
    // The code after `unreachable` can pop more operands than its block has.
    let arity = operator.operator_arity(&UnknownModule).filter(|_| !matches!(operator, Operator::Unreachable));
    arity.map_or((usize::MAX, 0), |(operand_count, result_count)| (operand_count as usize, result_count as usize))
}
