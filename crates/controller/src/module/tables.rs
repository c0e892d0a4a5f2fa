//! Lets a module fill its tables for one period, in the snapshot from which its steps start.
//!
//! All loops share the snapshot, so the call that produces it gets nothing but the period. No parameter, loop id, reading or
//! command can then reach another step through it.

use std::io;

use quorumloop_controller_api::module_abi::{Function, Header};
use quorumloop_sandbox::{MEMORY_SIZE_MAX, ResumableInstance, Snapshot};

use super::INITIALIZATION_FUEL;
use super::image::Image;
use crate::StepError;
use crate::warm_up::read_thread_time;

/// Returns the snapshot from which steps with a period of `period_ns` start.
pub fn compute_tables(image: &Image, period_ns: i64, timeout: i64) -> Result<Snapshot, TableError> {
    let mut resumable = ResumableInstance::new(&image.code, image.snapshot.clone(), MEMORY_SIZE_MAX)?;
    image.layout.write_header(&mut resumable.instance, &Header { period_ns, ..image.layout.header });
    // Fuel alone bounds the time only loosely.
    let ends_at = read_thread_time() + timeout;
    let call = resumable.start_call(Function::PrepareModule as u32, INITIALIZATION_FUEL);
    let output = call.continue_call(|| read_thread_time() >= ends_at);
    let (result, resumable) = output.map_err(|_| TableError::Module(StepError::Timeout))?;
    result.map_err(|error| TableError::Module(image.layout.convert_error(&resumable.instance, error)))?;
    Ok(resumable.instance.take_snapshot())
}

#[derive(Debug, thiserror::Error)]
pub enum TableError {
    /// Another attempt would fail alike.
    #[error("the module's function prepare_module fails: {0}")]
    Module(StepError),
    #[error(transparent)]
    Host(#[from] io::Error),
}
