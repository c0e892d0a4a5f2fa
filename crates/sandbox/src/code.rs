//! Compiles a rewritten module to machine code, and loads that.

use std::hash::{Hash, Hasher};
use std::sync::LazyLock;

use wasmtime::{Config, Engine, Module, Strategy, WasmFeatures};

use crate::layout::CALL_DEPTH_MAX;

/// Four times what the deepest call needs if each of its values takes 16 bytes. A calling thread must have this much stack left.
const STACK_SIZE: usize = 64 * CALL_DEPTH_MAX as usize;
/// For Wasmtime's own functions on the stack of a resumable call.
const HOST_STACK_SIZE: usize = 256 << 10;
/// More gain little, because one thread compiles the largest function.
const BASELINE_THREAD_COUNT_MAX: usize = 4;

/// The code of both gives the same results and uses the same fuel, because the rewritten module leaves nothing open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Compiler {
    /// Cranelift.
    Optimizing,
    /// Winch, which takes a tenth of the time for slower code, and uses threads. It refuses vector instructions on some processors.
    Baseline,
}

impl Compiler {
    /// The baseline compiler's results have been compared only on x86-64.
    pub fn is_available(self) -> bool {
        self == Self::Optimizing || cfg!(target_arch = "x86_64")
    }
}

fn create_engine(strategy: Strategy) -> wasmtime::Result<Engine> {
    let mut config = Config::new();
    let features = WasmFeatures::LIME1 | WasmFeatures::BULK_MEMORY | WasmFeatures::SIMD | WasmFeatures::MULTI_MEMORY;
    config.wasm_features(WasmFeatures::all(), false).wasm_features(features, true).gc_support(false);
    config.max_wasm_stack(STACK_SIZE).async_stack_size(STACK_SIZE + HOST_STACK_SIZE).wasm_branch_hinting(true);
    config.wasm_backtrace_max_frames(None).generate_address_map(false);
    // Winch refuses this setting.
    if strategy == Strategy::Cranelift {
        config.native_unwind_info(false);
    }
    config.parallel_compilation(strategy == Strategy::Winch);
    Engine::new(config.memory_may_move(false).strategy(strategy))
}

fn get_engine(compiler: Compiler) -> Result<&'static Engine, String> {
    static OPTIMIZING: LazyLock<wasmtime::Result<Engine>> = LazyLock::new(|| create_engine(Strategy::Cranelift));
    static BASELINE: LazyLock<wasmtime::Result<Engine>> = LazyLock::new(|| create_engine(Strategy::Winch));
    let engine = match compiler {
        Compiler::Optimizing => &*OPTIMIZING,
        Compiler::Baseline => &*BASELINE,
    };
    engine.as_ref().map_err(|error| format!("cannot start Wasmtime: {error:#}"))
}

/// Returns a hash of all that optimized machine code depends on besides its module, such as the processor's features.
pub fn hash_compiler() -> Result<u64, String> {
    let mut hasher = std::hash::DefaultHasher::new();
    get_engine(Compiler::Optimizing)?.precompile_compatibility_hash().hash(&mut hasher);
    Ok(hasher.finish())
}

/// Returns the machine code of a [rewritten](crate::rewrite_module) module. Neither its time nor its memory is bounded.
pub fn compile_module(rewritten: &[u8], compiler: Compiler) -> Result<Vec<u8>, String> {
    let engine = get_engine(compiler)?;
    let compile = || engine.precompile_module(rewritten).map_err(|error| format!("it cannot be compiled: {error:#}"));
    if compiler == Compiler::Optimizing {
        return compile();
    }
    // The caller can be a forked process, which lacks the threads of the global pool.
    let thread_count = std::thread::available_parallelism().map_or(1, usize::from).min(BASELINE_THREAD_COUNT_MAX);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build();
    pool.map_err(|error| format!("cannot start the compiler's threads: {error}"))?.install(compile)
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
    pub unsafe fn load_bytes(machine_code: &[u8], compiler: Compiler) -> Result<Self, String> {
        // SAFETY: guaranteed by the caller.
        let module = unsafe { Module::deserialize(get_engine(compiler)?, machine_code) };
        module.map(Self).map_err(|error| format!("cannot load its machine code: {error:#}"))
    }
}
