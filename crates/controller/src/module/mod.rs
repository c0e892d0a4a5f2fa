//! Loads a controller from a WebAssembly module. Its steps run on the worker, each from the same memory snapshot.
//!
//! A result then depends only on the module, the period, the parameters, the state and the input. A trap or exhausted fuel
//! fails the step alike on every replica. `journal/controller-modules.md` has the alternatives and the measurements.

mod baseline;
mod compilation;
mod controller;
mod exchange;
mod image;
mod loading;
mod plant;
mod probe;
mod runner;
mod tables;

pub(crate) use compilation::compile_in_child;
pub(crate) use loading::load_registration;
pub use quorumloop_sandbox::Cache as ModuleCache;

/// Increase it when the sandbox's rules stay, but a step can have another result: with other limits below, or another snapshot.
const HOST_RULE_VERSION: u32 = 6;
const RULE_VERSION: u32 = HOST_RULE_VERSION << 16 | quorumloop_sandbox::RULE_VERSION;

/// The fuel of a step, per nanosecond of the period. A processor uses 4 to 12 units per nanosecond.
const STEP_FUEL_PER_NS: u64 = 16;
/// The fuel of a function for which a worker waits, such as `write_safe_setpoints`. It lasts about a millisecond.
const QUERY_FUEL: u64 = 1 << 22;
/// The fuel of code that runs only at a start, or only in a plant. It lasts about a second.
const INITIALIZATION_FUEL: u64 = 1 << 32;
/// The bytes by which the memory can grow in a step. Each step scans one card per 256 bytes of the whole memory.
const STEP_HEAP_SIZE: usize = 256 << 10;

fn compute_step_fuel(period_ns: i64) -> u64 {
    (period_ns.clamp(0, 1 << 40) as u64 * STEP_FUEL_PER_NS).max(QUERY_FUEL)
}
