//! What the rewritten module and its host agree on. The *control memory* is a second memory that the original code cannot name.

/// The unit in which a WebAssembly memory grows.
pub const WASM_PAGE_SIZE: usize = 1 << 16;
/// The most bytes that a module's memory can have.
pub const MEMORY_SIZE_MAX: usize = 16 << 20;

/// A byte of the card table marks `1 << CARD_SHIFT` bytes of the memory as written.
pub const CARD_SHIFT: u32 = 8;
/// A mark stands for the stores whose first byte is in its card, or at most this far from it.
pub const MARK_REACH: usize = 128;
/// A store has at most this many bytes after its first.
pub const STORE_OVERHANG: usize = 15;

/// In the control memory: a byte that is set before the trap of a call that is too deep.
pub const DEPTH_FLAG_OFFSET: usize = 0;
/// In the control memory: the page count that `memory.size` gives, and then the mutable globals. A call loads them at its start,
/// and stores them if it returns.
pub const GLOBALS_OFFSET: usize = 64;
pub const GLOBAL_SLOT_SIZE: usize = 16;
pub const GLOBAL_SLOT_COUNT_MAX: usize = 64;
/// In the control memory: the card table.
pub const CARDS_OFFSET: usize = 4096;
pub const CONTROL_MEMORY_SIZE: usize = 2 * WASM_PAGE_SIZE;

/// The limit on the summed weights of the active frames. A weight counts values, of at most 16 bytes each.
pub const CALL_DEPTH_MAX: u32 = 16384;

/// The export `(argument: i32, fuel: i64) -> (result: i32, fuel: i64)`.
pub const RUN_EXPORT: &str = "run";
pub const MEMORY_EXPORT: &str = "memory";
pub const CONTROL_EXPORT: &str = "control";
