//! Executes a WebAssembly module so that the result of a call depends only on a memory snapshot and the call's input.
//!
//! [`rewrite_module`] adds what WebAssembly leaves to the engine: a fuel count, a call depth and the bits of NaN. It also makes
//! each store mark a *card*, so that an [`Instance`] returns to its [`Snapshot`] by copying only the written memory. Nothing
//! in this crate knows about controllers.

#![warn(missing_docs)]

mod cache;
mod code;
mod instance;
mod layout;
mod resumable;
mod rewriter;
mod snapshot;

pub use cache::Cache;
pub use code::{Code, Compiler, compile_module, hash_compiler};
pub use instance::{CallError, CallResult, Instance, Return};
pub use layout::{MEMORY_SIZE_MAX, WASM_PAGE_SIZE};
pub use resumable::{ResumableCall, ResumableInstance};
pub use rewriter::{ENTRY_NAME, MODULE_SIZE_MAX, RULE_VERSION, RewrittenModule, rewrite_module};
pub use snapshot::Snapshot;
