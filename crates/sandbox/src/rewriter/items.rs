//! How the rewritten module numbers its own items and the added ones.

use wasm_encoder::MemArg;
use wasm_encoder::reencode::{self, Reencode};

/// The import `(fuel: i64) -> i64`, which is called with a negative count. It precedes the module's own functions.
pub const REFILL_FUNCTION_INDEX: u32 = 0;

pub type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

/// Copies items of the module, whose functions follow the added import.
pub struct ItemEncoder;

impl Reencode for ItemEncoder {
    type Error = std::convert::Infallible;

    fn function_index(&mut self, index: u32) -> std::result::Result<u32, reencode::Error> {
        Ok(index + 1)
    }
}

/// The indexes of the items that follow the module's own.
#[derive(Clone, Copy)]
pub struct AddedItems {
    pub fuel_global: u32,
    pub depth_global: u32,
    pub page_count_global: u32,
    pub grow_function: u32,
}

pub fn create_control_argument(offset: usize) -> MemArg {
    MemArg { offset: offset as u64, align: 0, memory_index: 1 }
}
