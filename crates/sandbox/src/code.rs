//! Compiles a rewritten module to machine code, and loads that.

use std::hash::{Hash, Hasher};
use std::sync::LazyLock;

use wasmtime::{Config, Engine, Module, WasmFeatures};

use crate::layout::CALL_DEPTH_MAX;

/// Four times what the deepest call needs if each of its values takes 16 bytes. A calling thread must have this much stack left.
const STACK_SIZE: usize = 64 * CALL_DEPTH_MAX as usize;
/// For Wasmtime's own functions on the stack of a resumable call.
const HOST_STACK_SIZE: usize = 256 << 10;

fn get_engine() -> Result<&'static Engine, String> {
    static ENGINE: LazyLock<wasmtime::Result<Engine>> = LazyLock::new(|| {
        let mut config = Config::new();
        let features =
            WasmFeatures::LIME1 | WasmFeatures::BULK_MEMORY | WasmFeatures::SIMD | WasmFeatures::MULTI_MEMORY;
        config.wasm_features(WasmFeatures::all(), false).wasm_features(features, true).gc_support(false);
        config.max_wasm_stack(STACK_SIZE).async_stack_size(STACK_SIZE + HOST_STACK_SIZE).wasm_branch_hinting(true);
        config.wasm_backtrace_max_frames(None).generate_address_map(false).native_unwind_info(false);
        Engine::new(config.memory_may_move(false))
    });
    ENGINE.as_ref().map_err(|error| format!("cannot start Wasmtime: {error:#}"))
}

/// Returns a hash of all that the result of [`compile_module`] depends on besides its argument, such as the processor's features.
pub fn hash_compiler() -> Result<u64, String> {
    let mut hasher = std::hash::DefaultHasher::new();
    get_engine()?.precompile_compatibility_hash().hash(&mut hasher);
    Ok(hasher.finish())
}

/// Returns the machine code of a [rewritten](crate::rewrite_module) module. Neither its time nor its memory is bounded.
pub fn compile_module(rewritten: &[u8]) -> Result<Vec<u8>, String> {
    get_engine()?.precompile_module(rewritten).map_err(|error| format!("it cannot be compiled: {error:#}"))
}

/// Loaded machine code. Clones share it.
#[derive(Clone)]
pub struct Code(pub(crate) Module);

impl Code {
    /// Maps `machine_code` into this process.
    ///
    /// # Safety
    /// It must be the unchanged result of [`compile_module`] for the result of [`rewrite_module`](crate::rewrite_module).
    #[expect(unsafe_code, reason = "this is the boundary to generated machine code")]
    pub unsafe fn load_bytes(machine_code: &[u8]) -> Result<Self, String> {
        // SAFETY: guaranteed by the caller.
        let module = unsafe { Module::deserialize(get_engine()?, machine_code) };
        module.map(Self).map_err(|error| format!("cannot load its machine code: {error:#}"))
    }
}
