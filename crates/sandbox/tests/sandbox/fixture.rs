//! Loads modules.

use std::sync::Arc;

use quorumloop_sandbox::*;

pub const AMPLE_FUEL: u64 = 1 << 30;

pub fn list_compilers() -> impl Iterator<Item = Compiler> {
    [Compiler::Optimizing, Compiler::Baseline].into_iter().filter(|compiler| compiler.is_available())
}

#[expect(unsafe_code, reason = "this is the boundary to generated machine code")]
pub fn load_module(bytes: &[u8], compiler: Compiler) -> Result<(Code, Arc<Snapshot>), String> {
    let RewrittenModule { bytes, snapshot } = rewrite_module(bytes)?;
    let machine_code = compile_module(&bytes, compiler).expect("a rewritten module is valid");
    // SAFETY: it has just been compiled.
    Ok((unsafe { Code::load_bytes(&machine_code, compiler) }?, snapshot.into()))
}

/// Runs a call that pauses after each slice of fuel. Also returns the number of pauses.
pub fn finish_call(mut call: ResumableCall) -> (CallResult, ResumableInstance, usize) {
    for pause_count in 0.. {
        match call.continue_call(|| true) {
            Ok((result, instance)) => return (result, instance, pause_count),
            Err(paused_call) => call = paused_call,
        }
    }
    unreachable!("the fuel is finite")
}
